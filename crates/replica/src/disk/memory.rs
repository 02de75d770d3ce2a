//! A disk in memory that fails on request, for simulators.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::IndexedMutRandom};
use rand_pcg::Pcg64Mcg;
use seine_encryption::{Key, Keyring};

use super::{Disk, Part};
use crate::Position;

const SECTOR_BYTES: usize = 4096;

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: Files,
    limit_bytes: Option<u64>,
    sync_time: Duration,
    operations_until_failure: Option<u64>,
    syncs: u64,
    has_met_bad_sector: bool,
    unsynced_end: Option<Position>,
    memo: Vec<u8>,
}

#[derive(Clone, Default)]
struct Files {
    present: BTreeMap<String, File>,
    /// Removed since the last sync, so a power loss may bring them back.
    removed: BTreeMap<String, File>,
    end: Option<Position>,
}

#[derive(Clone, Default)]
struct File {
    data: Vec<u8>,
    synced_len: usize,
    name_is_synced: bool,
    bad_sector: Option<usize>,
    /// What it has taken the place of since the last sync, so a power loss may bring it back.
    replaced: Option<Box<File>>,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Loses or tears what was not synced. Drop the replica first.
    pub fn power_loss(&self, seed: u64) {
        self.state().memo.clear();
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let Files { present, removed, .. } = &mut self.state().files;
        for file in present.values_mut() {
            if let Some(replaced) = file.replaced.take().filter(|_| random.random()) {
                *file = *replaced;
            }
        }
        present.retain(|_, file| file.name_is_synced || random.random());
        for (name, file) in std::mem::take(removed) {
            if file.name_is_synced && random.random() {
                present.insert(name, file);
            }
        }
        for file in present.values_mut() {
            let len = random.random_range(file.synced_len..=file.data.len());
            file.data.truncate(if random.random() { len } else { file.synced_len });
            // Blocks reach a disk in any order, so the tail can have a hole.
            let hole = random.random_range(file.synced_len..=file.data.len());
            let hole_end = random.random_range(hole..=file.data.len());
            // Every byte of it changes, or a seed's run would depend on the random nonces.
            file.data[hole..hole_end].iter_mut().for_each(|byte| *byte = u8::from(*byte == 0));
            (file.synced_len, file.name_is_synced) = (file.data.len(), true);
        }
    }

    /// Flips a bit in some file. False if there is none.
    pub fn corrupt(&self, seed: u64) -> bool {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut state = self.state();
        let mut files: Vec<_> =
            state.files.present.values_mut().filter(|file| !file.data.is_empty()).collect();
        let byte = files.choose_mut(&mut random).and_then(|file| file.data.choose_mut(&mut random));
        byte.map(|byte| *byte ^= 1 << random.random_range(0..8)).is_some()
    }

    /// Makes this sector unreadable, counting round and round through all files. False if there is none.
    pub fn spoil_sector(&self, number: u64) -> bool {
        let present = &mut self.state().files.present;
        let sectors = |file: &File| file.data.len().div_ceil(SECTOR_BYTES);
        let all = present.values().map(sectors).sum::<usize>();
        let Some(mut sector) = (number as usize).checked_rem(all) else { return false };
        for file in present.values_mut() {
            if sector < sectors(file) {
                file.bad_sector = Some(sector);
                break;
            }
            sector -= sectors(file);
        }
        true
    }

    /// Makes all sectors readable again. False if they were.
    pub fn heal_sectors(&self) -> bool {
        self.state().files.present.values_mut().filter_map(|file| file.bad_sector.take()).count()
            > 0
    }

    /// Writes that would pass the limit fail as on a full disk.
    pub fn set_limit(&self, bytes: Option<u64>) {
        self.state().limit_bytes = bytes;
    }

    /// What each sync claims to have taken.
    pub fn set_sync_time(&self, time: Duration) {
        self.state().sync_time = time;
    }

    /// Makes one operation fail, after this many more have worked.
    pub fn fail_after(&self, operations: u64) {
        self.state().operations_until_failure = Some(operations);
    }

    /// Another disk with the same files, and none of the faults.
    pub fn deep_copy(&self) -> Self {
        let copy = Self::new();
        copy.roll_back(self);
        copy
    }

    /// Takes the files of `copy`. A new disk as the copy wipes this one.
    pub fn roll_back(&self, copy: &Self) {
        let files = copy.state().files.clone();
        let mut state = self.state();
        (state.files, state.unsynced_end) = (files, None);
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Whether a read has ever failed at one.
    pub fn has_met_bad_sector(&self) -> bool {
        self.state().has_met_bad_sector
    }

    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        let left = state.operations_until_failure;
        state.operations_until_failure = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) { Err(io::Error::other("simulated failure")) } else { Ok(state) }
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.present.values().map(|file| file.data.len() as u64).sum()
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.present.get_mut(name).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for MemoryDisk {
    fn keys(&self) -> &Keyring {
        static KEYS: LazyLock<Keyring> = LazyLock::new(|| Key::derive(b"", "memory").into());
        &KEYS
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.operate()?.files.present.keys().cloned().collect())
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut state = self.operate()?;
        let File { data, bad_sector, .. } = state.file(name)?;
        let [start, end] = [offset as usize, offset as usize + len].map(|at| at.min(data.len()));
        let sectors = start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        if start < end && bad_sector.is_some_and(|bad| sectors.contains(&bad)) {
            state.has_met_bad_sector = true;
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        Ok(Bytes::copy_from_slice(&data[start..end]))
    }

    fn append(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()> {
        let mut state = self.operate()?;
        let room = state.limit_bytes.map(|limit| limit.saturating_sub(state.used_bytes()) as usize);
        let data = &mut state.files.present.entry(name.to_owned()).or_default().data;
        let most = room.map_or(usize::MAX, |room| data.len() + room);
        for part in parts {
            let start = data.len();
            data.resize(start + part.size(), 0);
            part.fill(&mut data[start..]);
        }
        if data.len() > most {
            data.truncate(most);
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        let mut state = self.operate()?;
        let file = state.file(name)?;
        file.data.truncate(len as usize);
        file.synced_len = file.synced_len.min(file.data.len());
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let present = &mut self.operate()?.files.present;
        let file = present.remove(from).ok_or(io::ErrorKind::NotFound)?;
        let replaced = present.remove(to).map(Box::new);
        present.insert(to.to_owned(), File { replaced, ..file });
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let Files { present, removed, .. } = &mut self.operate()?.files;
        let file = present.remove(name).ok_or(io::ErrorKind::NotFound)?;
        removed.entry(name.to_owned()).or_insert(file);
        Ok(())
    }

    fn note_end(&mut self, end: Position) {
        self.state().unsynced_end = Some(end);
    }

    fn noted_end(&self) -> Option<Position> {
        self.state().files.end
    }

    fn load_memo(&mut self) -> Vec<u8> {
        self.state().memo.clone()
    }

    fn save_memo(&mut self, memo: &[u8]) -> io::Result<()> {
        memo.clone_into(&mut self.state().memo);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<Duration> {
        let mut state = self.operate()?;
        let file = state.file(name)?;
        file.synced_len = file.data.len();
        state.files.removed.clear();
        state.files.end = state.unsynced_end.take().or(state.files.end);
        for file in state.files.present.values_mut() {
            (file.name_is_synced, file.replaced) = (true, None);
        }
        state.syncs += 1;
        Ok(state.sync_time)
    }
}
