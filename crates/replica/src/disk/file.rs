//! A directory of real files.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    num::NonZero,
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use seine_encryption::Keyring;

use super::{
    Disk, Part, Reserve,
    direct::{Appender, Buffer},
    last_block::LastBlock,
    note::Note,
};
use crate::Position;

const SPARE_SUFFIX: &str = ".spare";
const MAX_SPARES: usize = 32;
/// On a fuller disk, other groups need the room.
const SPARES_FROM_FREE_BYTES: u64 = 4 << 30;
const SPARE_LIFETIME: Duration = Duration::from_secs(30);
/// An alert waits for five commits, which can afford two such syncs each.
const QUICK_SYNC: Duration = Duration::from_millis(25);

pub struct FileDisk {
    path: PathBuf,
    keys: Keyring,
    directory: File,
    directory_changed: bool,
    buffer: Buffer,
    last_block: LastBlock,
    memo: Option<Note>,
    reserve: Option<Arc<Reserve>>,
    /// The file that has had an append since its last sync.
    unsynced: Option<String>,
    /// Spent since the last sync.
    append_time: Duration,
    /// A moving average, for one file alone.
    pub(super) sync_time: Duration,
    /// The newest file of each kind.
    appenders: Vec<(String, Appender)>,
    /// Retired files, oldest first. Writing over one needs no new blocks, so its syncs are cheaper.
    spares: VecDeque<Spare>,
}

struct Spare {
    old_name: String,
    path: PathBuf,
    retired_at: Instant,
}

impl FileDisk {
    /// Creates the directory if need be.
    pub fn open(directory: &Path, keys: Keyring) -> io::Result<Self> {
        let path = std::path::absolute(directory)?;
        let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        // An earlier run may have made the directory, and ended before this sync.
        for parent in path.ancestors().skip(1).take(missing.max(1)) {
            File::open(parent)?.sync_all()?;
        }
        let mut disk = Self {
            directory: File::open(&path)?,
            last_block: LastBlock::recover(&path)?,
            memo: None,
            reserve: None,
            unsynced: None,
            path,
            keys,
            directory_changed: true,
            buffer: Buffer::new()?,
            append_time: Duration::ZERO,
            sync_time: Duration::ZERO,
            appenders: Vec::new(),
            spares: VecDeque::new(),
        };
        for name in disk.list()? {
            if name.ends_with(SPARE_SUFFIX) {
                disk.remove(&name)?;
            } else {
                // After a failed sync, Linux keeps the unwritten pages and calls them clean. Where
                // writes are not direct, recovery would take them for what is on the disk.
                fadvise(File::open(disk.path.join(name))?, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(disk)
    }

    /// The file must be in memory that no reboot outlives.
    pub fn with_memo(self, file: Option<PathBuf>) -> Self {
        Self { memo: file.map(Note::new), ..self }
    }

    /// All replicas on one file system must have the same.
    pub fn with_reserve(self, reserve: Arc<Reserve>) -> Self {
        Self { reserve: Some(reserve), ..self }
    }

    fn writing<T>(&mut self, write: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        let outcome = write(self);
        match &self.reserve {
            Some(reserve) => reserve.yield_to(outcome),
            None => outcome,
        }
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.appenders.iter().position(|(open, _)| open == name)
    }

    fn start_appending(&mut self, name: &str, len: u64) -> io::Result<usize> {
        self.appenders.retain(|(open, _)| !same_kind(open, name));
        self.appenders.push((name.to_owned(), Appender::open(&self.path.join(name), len)?));
        Ok(self.appenders.len() - 1)
    }

    fn create(&mut self, name: &str) -> io::Result<usize> {
        let path = self.path.join(name);
        if path.try_exists()? {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        self.directory_changed = true;
        if self.spares.back().is_some_and(|spare| same_kind(&spare.old_name, name))
            && let Some(spare) = self.spares.pop_back()
        {
            fs::rename(spare.path, path)?;
        }
        self.start_appending(name, 0)
    }

    fn append_to_file(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()> {
        let start = Instant::now();
        self.drop_old_spare()?;
        let slot = self.find(name).map_or_else(|| self.create(name), Ok)?;
        let appender = &mut self.appenders[slot].1;
        if self.unsynced.replace(name.to_owned()).as_deref() != Some(name) {
            if !matches!(appender.tail(), (0, [])) {
                self.last_block.save(name, appender.tail())?;
            }
            if self.last_block.is_beside() {
                appender.keep_writes();
            }
        }
        appender.append(&mut self.buffer, parts)?;
        self.append_time += start.elapsed();
        Ok(())
    }

    fn sync_file(&mut self, name: &str) -> io::Result<Duration> {
        let start = Instant::now();
        let has_grown = self.unsynced.as_deref() == Some(name);
        match self.find(name) {
            Some(slot) if has_grown => self.sync_with_copy(slot)?,
            // The last run may have ended between an append and its note.
            Some(slot) => {
                self.appenders[slot].1.file().sync_data()?;
                self.last_block.catch_up(name)?;
            }
            None => File::open(self.path.join(name))?.sync_data()?,
        }
        self.unsynced.take_if(|unsynced| unsynced == name);
        if std::mem::take(&mut self.directory_changed) {
            self.directory.sync_all()?;
        }
        Ok(start.elapsed() + std::mem::take(&mut self.append_time))
    }

    /// A copy that follows the sync shows that a torn append was never confirmed. A slow disk cannot
    /// afford that order, so there the copy has the whole append.
    fn sync_with_copy(&mut self, slot: usize) -> io::Result<()> {
        let whole = self.appenders[slot].1.take_writes();
        let ((name, appender), start) = (&self.appenders[slot], Instant::now());
        let sync = || appender.file().sync_data().map(|()| start.elapsed());
        let took = match whole {
            None => sync().and_then(|it| self.last_block.save(name, appender.tail()).map(|()| it)),
            Some((offset, bytes)) => thread::scope(|scope| {
                let last_block = &mut self.last_block;
                let copy = move || last_block.save(name, (offset, &bytes));
                let copying = thread::Builder::new().spawn_scoped(scope, copy)?;
                let took = sync()?;
                copying.join().unwrap_or_else(|panic| resume_unwind(panic)).map(|()| took)
            }),
        };
        self.sync_time = (self.sync_time * 3 + took?) / 4;
        // Each change costs a sync.
        let limit = if self.last_block.is_beside() { QUICK_SYNC * 3 / 4 } else { QUICK_SYNC };
        self.last_block.confirm(self.sync_time >= limit)
    }

    fn drop_old_spare(&mut self) -> io::Result<()> {
        if self.spares.front().is_some_and(|spare| spare.retired_at.elapsed() > SPARE_LIFETIME)
            && let Some(spare) = self.spares.pop_front()
        {
            fs::remove_file(spare.path)?;
        }
        Ok(())
    }
}

pub(crate) fn read_file(path: &Path, offset: u64, len: usize) -> io::Result<Bytes> {
    let mut file = File::open(path)?;
    let len = file.metadata()?.len().saturating_sub(offset).min(len as u64);
    let mut bytes = Vec::with_capacity(len as usize);
    file.seek(SeekFrom::Start(offset))?;
    file.take(len).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

fn same_kind(one: &str, other: &str) -> bool {
    Path::new(one).extension() == Path::new(other).extension()
}

impl Disk for FileDisk {
    fn keys(&self) -> &Keyring {
        &self.keys
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|file| Ok(file?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        read_file(&self.path.join(name), offset, len)
    }

    fn expect_read(&mut self, name: &str, offset: u64, len: usize) {
        if let (Ok(file), Some(len)) = (File::open(self.path.join(name)), NonZero::new(len as u64))
        {
            _ = fadvise(file, offset, Some(len), Advice::WillNeed);
        }
    }

    fn append(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()> {
        self.writing(|disk| disk.append_to_file(name, parts))
    }

    fn has_room_for_entries(&mut self) -> bool {
        self.reserve.as_ref().is_none_or(|reserve| reserve.take())
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.last_block.forget(name)?;
        let slot = self.start_appending(name, len)?;
        self.appenders[slot].1.drop_later_blocks()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        [from, to].into_iter().try_for_each(|name| self.last_block.forget(name))?;
        self.appenders.retain(|(open, _)| open != from && open != to);
        self.directory_changed = true;
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.last_block.forget(name)?;
        self.appenders.retain(|(open, _)| open != name);
        self.directory_changed = true;
        fs::remove_file(self.path.join(name))
    }

    fn retire(&mut self, name: &str, len: u64) -> io::Result<()> {
        let path = self.path.join(name);
        let disk = rustix::fs::fstatvfs(&self.directory)?;
        let is_tight = disk.f_bavail * disk.f_frsize < SPARES_FROM_FREE_BYTES;
        // A group that has gone quiet lets go of its large files.
        if is_tight || self.spares.len() == MAX_SPARES || fs::metadata(&path)?.len() > len * 2 {
            return self.remove(name);
        }
        self.last_block.forget(name)?;
        let spare = self.path.join(format!("{name}{SPARE_SUFFIX}"));
        fs::rename(path, &spare)?;
        self.spares.push_back(Spare {
            old_name: name.to_owned(),
            path: spare,
            retired_at: Instant::now(),
        });
        Ok(())
    }

    fn note_end(&mut self, end: Position) {
        self.last_block.end = Some(end);
    }

    fn noted_end(&self) -> Option<Position> {
        self.last_block.stored_end()
    }

    fn load_memo(&mut self) -> Vec<u8> {
        self.memo.as_ref().map_or(Vec::new(), Note::read)
    }

    fn save_memo(&mut self, memo: &[u8]) -> io::Result<()> {
        self.memo.as_mut().map_or(Ok(()), |note| note.write(memo))
    }

    fn sync(&mut self, name: &str) -> io::Result<Duration> {
        self.writing(|disk| disk.sync_file(name))
    }
}
