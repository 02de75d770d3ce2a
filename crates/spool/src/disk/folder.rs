//! A live source's spool, as a folder.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::syncer::{Syncer, Written};
use crate::{SpoolDisk, SpoolSize};

const TRIAL_FILE: &str = "trial";

pub struct SpoolFolder {
    path: PathBuf,
    locks: HashMap<String, File>,
    /// How long the files that this process appends to must be.
    lengths: HashMap<String, u64>,
    syncer: Option<Syncer>,
}

impl SpoolFolder {
    /// The folder is made with its first file.
    pub fn new(root: &Path, source: &str) -> Self {
        Self::at(root.join(folder_name(source)))
    }

    /// No [`folder_name`] is like its own.
    pub fn of_pipes(root: &Path) -> Self {
        Self::at(root.join("all.pipes"))
    }

    fn at(path: PathBuf) -> Self {
        Self { path, locks: HashMap::new(), lengths: HashMap::new(), syncer: None }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn default_size(&mut self, sources: usize) -> SpoolSize {
        let files = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let held: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        SpoolSize::by_default(sources, self.free_bytes().unwrap_or(0), held)
    }

    fn sync_soon(&mut self, path: PathBuf) -> io::Result<()> {
        self.syncer.get_or_insert_with(Syncer::start).sync_soon(Written::Named(path))
    }

    fn create(&mut self, name: &str) -> io::Result<File> {
        // It may also have been deleted to make room.
        let path = self.path.clone();
        let named = |error| {
            let path = path.display();
            io::Error::other(format!(
                "cannot make the folder {path}: {error}; choose a place where you may write"
            ))
        };
        for made in seine_files::make_private(&path).map_err(named)? {
            self.sync_soon(made.into())?;
        }
        File::options().create(true).append(true).mode(0o600).open(self.path.join(name))
    }

    /// A lock file that showed before it was locked would look like that of a dead process.
    fn create_locked(&mut self, name: &str) -> io::Result<File> {
        let unfinished = unfinished(name);
        let (file, from) = (self.create(&unfinished)?, self.path.join(unfinished));
        file.lock()?;
        let linked = fs::hard_link(&from, self.path.join(name));
        fs::remove_file(from).and(linked)?;
        // It must also prove a death by loss of power.
        self.sync_soon(self.path.join(name)).map(|()| file)
    }

    /// Only a lock that is left behind proves to the next ingress that this one is dead.
    fn renew_deleted_locks(&mut self) -> io::Result<()> {
        let is_deleted = |file: &File| file.metadata().is_ok_and(|file| file.nlink() == 0);
        let deleted = self.locks.iter().filter(|(_, file)| is_deleted(file));
        for name in Vec::from_iter(deleted.map(|(name, _)| name.clone())) {
            let file = self.create_locked(&name)?;
            self.locks.insert(name, file);
        }
        Ok(())
    }
}

fn unfinished(name: &str) -> String {
    format!(".{name}.{:x}", getrandom::u64().expect("the system gives random numbers"))
}

/// A source's name may hold any character, and be as long as a folder's.
pub fn folder_name(source: &str) -> String {
    let is_plain = |letter: &char| letter.is_ascii_alphanumeric() || "-_".contains(*letter);
    let plain: String = source.chars().filter(is_plain).take(64).collect();
    match plain == source && !source.is_empty() {
        true => plain,
        false => format!("{plain}.{:08x}", crc32fast::hash(source.as_bytes())),
    }
}

impl SpoolDisk for SpoolFolder {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.renew_deleted_locks()?;
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().into_string().ok()));
        names.filter_map(Result::transpose).collect()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.path.join(name))?;
        let left = file.metadata()?.len().saturating_sub(offset);
        let mut bytes = vec![0; left.min(len as u64) as usize];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes).map(|()| bytes)
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.create(name)?;
        let length = file.metadata()?.len();
        if self.lengths.remove(name).is_some_and(|left| left != length) {
            return Err(io::Error::other(format!("{name} was deleted or changed")));
        }
        file.write_all(bytes)?;
        self.lengths.insert(name.into(), length + bytes.len() as u64);
        self.sync_soon(self.path.join(name))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let unfinished = self.path.join(unfinished(name));
        let written = fs::write(&unfinished, bytes);
        let renamed = written.and_then(|()| fs::rename(&unfinished, self.path.join(name)));
        renamed.inspect_err(|_| drop(fs::remove_file(&unfinished)))?;
        self.sync_soon(self.path.join(name))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let removed = fs::remove_file(self.path.join(name));
        self.locks.remove(name);
        self.lengths.remove(name);
        removed
    }

    fn free_bytes(&mut self) -> Option<u64> {
        let disk = self
            .path
            .ancestors()
            .find_map(|it| rustix::fs::statvfs(Path::new(".").join(it)).ok())?;
        Some(disk.f_bavail * disk.f_frsize)
    }

    fn probe_syncs(&mut self) -> io::Result<()> {
        let mut file = self.create(TRIAL_FILE)?;
        // Another process may have done so, for a trial of its own.
        let _ = fs::remove_file(self.path.join(TRIAL_FILE));
        file.write_all(&[0])?;
        let syncer = self.syncer.get_or_insert_with(Syncer::start);
        syncer.sync_soon(Written::Trial(file)).and_then(|()| syncer.outcome())
    }

    fn free_locks(&mut self) {
        self.locks.clear();
    }

    fn try_lock(&mut self, name: &str) -> io::Result<bool> {
        // The first try may have been answered too late.
        if self.locks.contains_key(name) {
            return Ok(true);
        }
        let file = match File::open(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => match self.create_locked(name)
            {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(false),
                created => created?,
            },
            opened => opened?,
        };
        match file.try_lock() {
            // Its last holder may have removed it after it was opened here.
            Ok(()) if file.metadata()?.nlink() == 0 => self.try_lock(name),
            Ok(()) => Ok(self.locks.insert(name.into(), file).is_none()),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::thread;

    use super::*;

    #[test]
    fn a_lock_is_never_seen_free_while_its_process_starts() {
        let root = tempfile::tempdir().unwrap();
        let [mut starting, mut running] = [(); 2].map(|()| SpoolFolder::new(root.path(), "eth1"));
        thread::scope(|scope| {
            let starts = scope
                .spawn(|| (0..300).all(|number| starting.try_lock(&number.to_string()).unwrap()));
            while !starts.is_finished() {
                for name in running.list().unwrap().iter().filter(|name| !name.starts_with('.')) {
                    assert!(!running.try_lock(name).unwrap(), "{name}");
                }
            }
            assert!(starts.join().unwrap());
        });
    }

    #[test]
    fn a_file_that_was_deleted_takes_no_bytes_at_the_wrong_place() {
        let root = tempfile::tempdir().unwrap();
        let mut folder = SpoolFolder::new(root.path(), "eth1");
        folder.append("first", b"header").unwrap();
        fs::remove_dir_all(folder.path()).unwrap();
        assert!(folder.append("first", b"chunk").is_err());
        folder.append("second", b"header").unwrap();
        folder.append("second", b", chunk").unwrap();
        assert_eq!(folder.read("second", 0, 99).unwrap(), b"header, chunk");
    }

    #[test]
    fn a_sync_that_fails_fails_the_next_probes() {
        let root = tempfile::tempdir().unwrap();
        let mut folder = SpoolFolder::new(root.path(), "eth1");
        folder.probe().unwrap();
        let mut probes = (0..6_000).map(|_| {
            // It takes every write, and no sync.
            std::os::unix::fs::symlink("/dev/null", folder.path().join(TRIAL_FILE)).unwrap();
            thread::sleep(std::time::Duration::from_millis(10));
            folder.probe()
        });
        let error = probes.find_map(Result::err).unwrap();
        assert!(error.to_string().contains("sync") && probes.next().unwrap().is_err(), "{error}");
    }

    #[test]
    fn a_lock_outlasts_the_deletion_of_its_folder() {
        let root = tempfile::tempdir().unwrap();
        let [mut running, mut next] = [(); 2].map(|()| SpoolFolder::new(root.path(), "eth1"));
        assert!(running.try_lock("lock").unwrap());
        fs::remove_dir_all(running.path()).unwrap();
        assert_eq!(running.list().unwrap(), ["lock"]);
        assert!(!next.try_lock("lock").unwrap());
        drop(running);
        assert_eq!(next.list().unwrap(), ["lock"]);
    }

    #[test]
    fn each_source_has_a_folder_of_its_own_inside_the_spool() {
        let names = ["eth1", "eth1.100", "eth1100", "../x", "", "ü"].map(folder_name);
        assert_eq!(BTreeSet::from(names.clone()).len(), names.len());
        assert!(names.iter().all(|name| !name.contains('/') && name != ".."));
    }
}
