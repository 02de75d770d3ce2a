//! Reads a replica's log and changes nothing, so that the build which wrote it can still open it.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use seine_encryption::Keyring;

use super::LogStore;
use crate::disk::read_file;
use crate::{Committed, Config, Disk, Error, MemberId, Part, Position};

/// The snapshot and every entry after it. The last ones may not have been committed.
pub fn peruse(
    directory: &Path,
    keys: Keyring,
) -> Result<impl Iterator<Item = Result<Committed, Error>> + use<>, Error> {
    let nobody = Config::new(MemberId::MAX, vec![1], 0);
    let disk = Box::new(Untouched { directory: directory.into(), keys });
    let (mut store, snapshot) = LogStore::recover(&nobody, disk)?;
    let (base, last) = (store.metadata.base().index, store.metadata.last().index);
    let entries = (base + 1..=last).filter_map(move |index| {
        let entry = store.committed_entry(index, last);
        let users = entry.map(|it| (!it.is_membership && !it.data.is_empty()).then_some(it.data));
        Some(users.transpose()?.map(|data| Committed::Entry { index, data }))
    });
    Ok(snapshot
        .map(|data| Ok(Committed::Snapshot { index: base, data }))
        .into_iter()
        .chain(entries))
}

/// It drops the repairs that recovery makes.
struct Untouched {
    directory: PathBuf,
    keys: Keyring,
}

impl Disk for Untouched {
    fn keys(&self) -> &Keyring {
        &self.keys
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        let name = |file: fs::DirEntry| file.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.directory)?.map(|file| file.map(name)).collect()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        read_file(&self.directory.join(name), offset, len)
    }

    fn append(&mut self, _: &str, _: &[&dyn Part]) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&mut self, _: &str, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn rename(&mut self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn note_end(&mut self, _: Position) {}

    fn noted_end(&self) -> Option<Position> {
        None
    }

    fn sync(&mut self, _: &str) -> io::Result<Duration> {
        Ok(Duration::ZERO)
    }
}
