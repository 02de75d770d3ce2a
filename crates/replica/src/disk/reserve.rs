//! Room that the replicas on one disk keep back, since a full log must be written to before it shrinks.
//!
//! The first write that finds the disk full gives the reserve up. No replica takes an entry until it
//! has been taken back, so the room goes only to votes, and to the snapshots that trim the logs.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    sync::Mutex,
};

use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
};

/// A journal's or a vault's snapshot is only an index into its log.
const RESERVE_BYTES: u64 = 4 << 20;
/// With less beside it, the next entry would cost the reserve again.
const LEAST_BESIDE_BYTES: u64 = 256 << 10;

pub struct Reserve {
    /// Its blocks lie beyond its end, so it is empty to whoever copies it.
    file: PathBuf,
    is_held: Mutex<bool>,
}

impl Reserve {
    /// It starts without the room, which the last run may have left in that file.
    pub fn new(file: PathBuf) -> Self {
        let reserve = Self { file, is_held: Mutex::new(false) };
        reserve.give_up();
        reserve
    }

    /// Returns whether it is held, now or already.
    pub fn take(&self) -> bool {
        let mut is_held = self.is_held.lock().expect("no holder panics");
        if !*is_held {
            // A disk that cannot reserve, or fails in another way, is left to the writes themselves.
            *is_held = !self.allocate().is_err_and(|error| is_lack_of_room(&error));
            if !*is_held {
                _ = fs::remove_file(&self.file);
            }
        }
        *is_held
    }

    /// What it needs of the disk's free bytes.
    pub fn lacking_bytes(&self) -> u64 {
        if self.take() { 0 } else { RESERVE_BYTES }
    }

    /// Passes on the outcome of a write.
    pub fn yield_to<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        if outcome.as_ref().is_err_and(is_lack_of_room) {
            self.give_up();
        }
        outcome
    }

    fn give_up(&self) {
        let mut is_held = self.is_held.lock().expect("no holder panics");
        *is_held = false;
        _ = fs::remove_file(&self.file);
    }

    fn allocate(&self) -> io::Result<()> {
        let file = File::options().create(true).append(true).open(&self.file)?;
        let disk = fstatvfs(&file)?;
        // A file system with no limit has no blocks.
        if disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < RESERVE_BYTES + LEAST_BESIDE_BYTES {
            return Err(Errno::NOSPC.into());
        }
        Ok(fallocate(&file, FallocateFlags::KEEP_SIZE, 0, RESERVE_BYTES)?)
    }
}

fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[test]
fn only_a_lack_of_room_frees_the_reserved_blocks() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let reserve = Reserve::new(folder.path().join("reserve"));
    let sizes = || fs::metadata(&reserve.file).map_or((0, 0), |it| (it.len(), it.blocks() * 512));
    for (error, left) in [(Errno::IO, RESERVE_BYTES), (Errno::NOSPC, 0), (Errno::DQUOT, 0)] {
        assert!(reserve.take());
        assert_eq!(sizes(), (0, RESERVE_BYTES));
        reserve.yield_to::<()>(Err(error.into())).unwrap_err();
        assert_eq!(sizes(), (0, left));
    }
}
