//! The folder in which a machine's ingresses spool one source.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use seine_encryption::{Header, Key, Keyring};
use seine_spool::SpoolDisk;

/// A write is safe from a loss of power after this long.
const SYNCED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
struct File {
    bytes: Vec<u8>,
    /// When each append was made, and where.
    appends: Vec<(Duration, usize)>,
    lock: Weak<()>,
}

#[derive(Default)]
pub struct SpoolState {
    files: BTreeMap<String, File>,
    pub now: Duration,
    pub full_until: Duration,
    pub is_read_only: bool,
    /// That of its disk, which a spool of the default size follows.
    pub size_bytes: Option<u64>,
    /// Its ingresses have no memory for the whole frames that do not fit in it. Otherwise each draws that.
    pub lacks_memory: Option<bool>,
    /// The most that it has held.
    pub peak_bytes: usize,
}

fn is_segment(name: &str) -> bool {
    name.ends_with(".spool") || name.ends_with(".whole")
}

impl SpoolState {
    /// Those of its segments.
    pub fn bytes(&self) -> usize {
        self.files.iter().filter(|(name, _)| is_segment(name)).map(|(_, it)| it.bytes.len()).sum()
    }

    #[cfg(test)]
    pub fn chunk_bytes(&self) -> usize {
        self.files
            .iter()
            .filter(|(name, _)| name.ends_with(".spool"))
            .map(|(_, it)| it.bytes.len())
            .sum()
    }

    /// As `cp` makes it, with no lock held.
    #[cfg(test)]
    pub fn copy(&self) -> Self {
        let copy = |it: &File| File { bytes: it.bytes.clone(), ..File::default() };
        Self {
            files: self.files.iter().map(|(name, it)| (name.clone(), copy(it))).collect(),
            ..*self
        }
    }

    pub fn lose_power(&mut self, now: Duration, rng: &mut Rng) {
        for File { bytes, appends, .. } in self.files.values_mut() {
            if let Some(&(_, synced)) = appends.iter().find(|(at, _)| now - *at < SYNCED_AFTER) {
                bytes.truncate(rng.usize(synced.min(bytes.len())..=bytes.len()));
            }
        }
    }

    /// Flips a bit in some file, and says whether there was one.
    pub fn corrupt(&mut self, rng: &mut Rng) -> bool {
        let files: Vec<_> = self.files.values_mut().filter(|file| !file.bytes.is_empty()).collect();
        let Some(File { bytes, .. }) = rng.choice(files) else { return false };
        let at = rng.usize(..bytes.len());
        bytes[at] ^= 1 << rng.u8(..8);
        true
    }

    /// Puts its segments under a key that no ingress has, and says whether there were any.
    pub fn lose_key(&mut self) -> bool {
        let lost = Keyring::from(Key::derive(b"sim", "lost"));
        let segments = self.files.iter_mut().filter(|(name, _)| is_segment(name));
        let headers =
            segments.filter_map(|(name, file)| Some((name, file.bytes.get_mut(..Header::BYTES)?)));
        let mut has_any = false;
        for (name, header) in headers {
            header.copy_from_slice(&lost.create_file(name).header().to_bytes());
            has_any = true;
        }
        has_any
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.is_read_only { Err(io::ErrorKind::ReadOnlyFilesystem.into()) } else { Ok(()) }
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.get_mut(name).ok_or(io::ErrorKind::NotFound.into())
    }
}

/// One process's way to the folder. Its locks end with it.
pub struct SpoolFolder {
    state: Arc<Mutex<SpoolState>>,
    process: Arc<()>,
}

impl SpoolFolder {
    pub fn open(state: Arc<Mutex<SpoolState>>) -> Self {
        Self { state, process: Arc::new(()) }
    }
}

impl SpoolDisk for SpoolFolder {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().files.keys().cloned().collect())
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state.lock();
        Ok(state.file(name)?.bytes.iter().skip(offset as usize).take(len).copied().collect())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.check_writable()?;
        let (is_full, file) =
            (state.now < state.full_until, state.files.entry(name.into()).or_default());
        file.appends.push((state.now, file.bytes.len()));
        file.bytes.extend_from_slice(&bytes[..if is_full { bytes.len() / 3 } else { bytes.len() }]);
        state.peak_bytes = state.peak_bytes.max(state.bytes());
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.state.lock().check_writable()?;
        self.state.lock().files.remove(name);
        self.append(name, bytes)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.state.lock().check_writable()?;
        self.state.lock().files.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        let state = self.state.lock();
        Some(state.size_bytes?.saturating_sub(state.bytes() as u64))
    }

    fn try_lock(&mut self, name: &str) -> io::Result<bool> {
        let mut state = self.state.lock();
        if !state.files.contains_key(name) {
            state.check_writable()?;
        }
        let lock = &mut state.files.entry(name.into()).or_default().lock;
        let is_free = lock.strong_count() == 0;
        if is_free {
            *lock = Arc::downgrade(&self.process);
        }
        Ok(is_free)
    }
}
