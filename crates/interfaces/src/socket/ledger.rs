//! What a socket's next reader must know if this one is killed. The kernel keeps none of it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};
use seine_model::Time;

use crate::feed::Totals;

/// A place between two blocks.
#[derive(Clone, Copy, Default)]
pub struct Place {
    /// How many blocks and frames are before it.
    pub blocks: u64,
    pub frames: u64,
    /// The stamp of the last of those, or else when the socket was started.
    pub time: Time,
}

#[repr(C)]
struct Words {
    counted_frames: AtomicU64,
    counted_drops: AtomicU64,
    told_drops: AtomicU64,
    /// Of the bookmark. Its parity says which of the two below counts, so a kill tears neither.
    blocks: AtomicU64,
    frames_and_time: [[AtomicU64; 2]; 2],
}

pub struct Ledger {
    file: File,
    memory: MmapRaw,
}

impl Ledger {
    pub fn new() -> io::Result<Self> {
        Self::open(memfd_create("seine-ledger", MemfdFlags::CLOEXEC)?)
    }

    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        let file = File::from(descriptor);
        file.set_len(size_of::<Words>() as u64)?;
        Ok(Self { memory: MmapOptions::new().map_raw(&file)?, file })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    fn words(&self) -> &Words {
        // SAFETY: the mapping is aligned and as long, and any bits are valid atomics.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    /// Where the next reader begins.
    pub fn bookmark(&self) -> Place {
        let blocks = self.words().blocks.load(Acquire);
        let [frames, time] = &self.words().frames_and_time[blocks as usize % 2];
        Place { blocks, frames: frames.load(Relaxed), time: time.load(Relaxed) }
    }

    pub fn set_bookmark(&self, place: Place) {
        let [frames, time] = &self.words().frames_and_time[place.blocks as usize % 2];
        frames.store(place.frames, Relaxed);
        time.store(place.time, Relaxed);
        self.words().blocks.store(place.blocks, Release);
    }

    /// Returns all that the socket has ever counted.
    pub fn count(&self, new: Totals) -> Totals {
        let frames = self.words().counted_frames.fetch_add(new.frames, Relaxed);
        let drops = self.words().counted_drops.fetch_add(new.drops, Relaxed);
        Totals { frames, drops } + new
    }

    /// The drops that the next reader need not report.
    pub fn told_drops(&self) -> u64 {
        self.words().told_drops.load(Relaxed)
    }

    pub fn tell_all_drops_but(&self, untold: u64) {
        let told = self.words().counted_drops.load(Relaxed).saturating_sub(untold);
        self.words().told_drops.fetch_max(told, Relaxed);
    }
}
