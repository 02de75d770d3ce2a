//! The memory that the kernel's program fills with frames.
//!
//! Each processor writes to a *lane* of its own, so no frame touches a line that another processor
//! writes. A lane is a chain of blocks from one pool, so a single busy one can use all the memory.
//! A block is filled one *shelf* at a time. On a shelf, frames go up from the start, each on a new
//! cache line, and their slots go down from the end. A *place* counts bytes from the start of the
//! first block.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{fs, io};

use seine_model::Time;

use super::bookmark::Bookmark;
use super::bpf::{self, Array};
use crate::memory::BLOCK_BYTES;

/// The pool grows by so much at a time, since the kernel can take seconds to allocate all of it.
const MOST_SEGMENT_BYTES: usize = 32 << 20;
/// A shelf fits the first cache. A frame that is too long for one makes a whole block its shelf.
pub const SHELF_BYTES: usize = 32 << 10;
/// Ends the stack of free blocks. It also masks a block's number.
pub const NO_BLOCK: u32 = (1 << 24) - 1;
/// The bit of a slot's `len` that marks a frame which this machine sent.
pub const SENT: u32 = 1 << 30;

/// The lanes follow it, then each free block's successor in the stack, and then the bookmarks.
#[repr(C, align(128))]
pub struct Control {
    /// The first free block. The high half counts changes, so that none goes unnoticed.
    pub free: AtomicU64,
    apart: [u64; 15],
    /// A program can only read the atomic clock, which is some whole seconds ahead.
    pub tai_ahead_ns: AtomicU64,
    /// Until this time, a frame for another host ends at the hook.
    pub ends_frames_until: AtomicU64,
    /// Once a lane finds no block, all drop their frames until the reader is back. The hole in the
    /// stamps tells it when frames were lost.
    pub is_full: AtomicU32,
    pub zero: u32,
}

/// Processors fetch lines in pairs.
#[repr(C, align(128))]
pub struct Lane {
    /// The frames that are in its blocks. It is written last.
    pub frames: AtomicU64,
    pub drops: AtomicU64,
    /// How many it has taken from the pool.
    pub blocks: AtomicU64,
    /// The places of the next frame and its slot.
    pub data: AtomicU64,
    pub slot: AtomicU64,
    pub shelf_end: AtomicU64,
    /// The program's room for the key of a look-up.
    pub key: AtomicU32,
}

/// One without a length ends its shelf. Its `time` is the next one's place, and its `wire_len` the size.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Slot {
    pub time: u64,
    pub wire_len: u32,
    pub len: u32,
}

pub struct Pool {
    pub control: Array,
    /// Leads the program to the segments.
    pub directory: OwnedFd,
    segments: Box<[OnceLock<Array>]>,
    pub segment_bytes: usize,
    pub lane_count: usize,
    /// With the one that each lane begins with.
    pub block_count: usize,
}

impl Pool {
    /// The next of `held` is taken in the place of each new object, in the order of [`Self::descriptors`].
    fn of(bytes: u64, mut held: impl Iterator<Item = OwnedFd>) -> io::Result<Self> {
        let lane_count = possible_processors()?;
        let block_count = lane_count + bytes as usize / BLOCK_BYTES;
        let segment_bytes = (block_count * BLOCK_BYTES).next_power_of_two().min(MOST_SEGMENT_BYTES);
        let segment_count = (block_count * BLOCK_BYTES).div_ceil(segment_bytes);
        let array = |held: Option<_>, bytes| match held {
            Some(map) => bpf::mapped(map, bytes),
            None => bpf::array(bytes),
        };
        let control_bytes = bookmarks_at(lane_count, block_count) + Bookmark::words(lane_count) * 8;
        let (control, directory) = (array(held.next(), control_bytes)?, held.next());
        let first = array(held.next(), padded(segment_bytes))?;
        let pool = Self {
            control,
            directory: directory.map_or_else(|| bpf::directory(&first, segment_count), Ok)?,
            segments: (0..segment_count).map(|_| OnceLock::new()).collect(),
            segment_bytes,
            lane_count,
            block_count,
        };
        let _ = pool.segments[0].set(first);
        for (place, map) in pool.segments[1..].iter().zip(held) {
            let _ = place.set(bpf::mapped(map, padded(segment_bytes))?);
        }
        Ok(pool)
    }

    /// One that another process has made with so many bytes.
    pub fn adopt(bytes: u64, descriptors: Vec<OwnedFd>) -> io::Result<Self> {
        Self::of(bytes, descriptors.into_iter())
    }

    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let segments = self.segments.iter().map_while(|it| Some(it.get()?.map.as_fd()));
        [self.control.map.as_fd(), self.directory.as_fd()].into_iter().chain(segments)
    }

    /// It has no room until it has [grown](Self::grow).
    pub fn new(bytes: u64, now: Time) -> io::Result<Self> {
        let (pool, mut bookmark) = (Self::of(bytes, std::iter::empty())?, Bookmark::default());
        pool.control().free.store(NO_BLOCK.into(), Relaxed);
        for (lane, start) in pool.lanes().iter().zip((0..).step_by(BLOCK_BYTES)) {
            lane.data.store(start as u64, Relaxed);
            lane.slot.store((start + SHELF_BYTES - size_of::<Slot>()) as u64, Relaxed);
            lane.shelf_end.store((start + SHELF_BYTES) as u64, Relaxed);
            bookmark.lanes.push([lane.data.load(Relaxed), lane.slot.load(Relaxed), 0]);
        }
        Bookmark { time: now, ..bookmark }.save(&pool);
        Ok(pool)
    }

    /// How many segments give it room for so many bytes, or else all.
    pub fn segments_for(&self, bytes: u64) -> usize {
        let bytes = bytes as usize + self.lane_count * BLOCK_BYTES;
        bytes.div_ceil(self.segment_bytes).min(self.segments.len())
    }

    /// Adds a segment. They must come in order, and each once. `announce` is called before it is used.
    pub fn grow(&self, number: usize, announce: impl FnOnce()) -> io::Result<()> {
        if self.segments[number].get().is_none() {
            let _ = self.segments[number].set(bpf::array(padded(self.segment_bytes))?);
        }
        announce();
        self.segments[number]
            .get()
            .map(|it| bpf::enter(&self.directory, number, it))
            .transpose()?;
        let first_block = |segment| segment * self.segment_bytes / BLOCK_BYTES;
        let blocks =
            first_block(number).max(self.lane_count)..first_block(number + 1).min(self.block_count);
        self.free(&Vec::from_iter(blocks.map(|block| block as u32)));
        self.reopen();
        Ok(())
    }

    pub fn segment_count(&self) -> usize {
        self.segments.iter().take_while(|it| it.get().is_some()).count()
    }

    /// How many blocks it has beside the lanes' own.
    pub fn spare_blocks(&self) -> usize {
        (self.segment_count() * self.segment_bytes / BLOCK_BYTES).min(self.block_count)
            - self.lane_count
    }

    /// They are the next to be used, while the caches still hold them.
    pub fn free(&self, blocks: &[u32]) {
        let (Some(&first), Some(&last)) = (blocks.first(), blocks.last()) else { return };
        let stack = self.stack();
        blocks.windows(2).for_each(|pair| stack[pair[0] as usize].store(pair[1], Relaxed));
        let _ = self.control().free.fetch_update(Release, Relaxed, |free| {
            stack[last as usize].store(free as u32, Relaxed);
            Some(((free >> 32) + 1) << 32 | u64::from(first))
        });
    }

    /// Lets the lanes try again after it was full.
    pub fn reopen(&self) {
        // To write for nothing would take the line from every lane.
        if self.control().is_full.load(Relaxed) != 0 {
            self.control().is_full.store(0, Relaxed);
        }
    }

    /// `None` if there can be no shelf of this size at this place.
    pub fn shelf(&self, place: usize, bytes: usize) -> Option<*const u8> {
        let (segment, at) = (place / self.segment_bytes, place % self.segment_bytes);
        let memory = &self.segments.get(segment)?.get()?.memory;
        let is_shelf = [SHELF_BYTES, BLOCK_BYTES].contains(&bytes) && at.is_multiple_of(bytes);
        is_shelf.then(|| memory.as_ptr().wrapping_add(at))
    }

    pub fn control(&self) -> &Control {
        // SAFETY: the mapping is aligned and begins with this, and all that changes in it is atomic.
        unsafe { &*self.control.memory.as_ptr().cast() }
    }

    pub fn lanes(&self) -> &[Lane] {
        // SAFETY: as for `control`, which they follow.
        unsafe { self.part(size_of::<Control>(), self.lane_count) }
    }

    fn stack(&self) -> &[AtomicU32] {
        // SAFETY: as for `lanes`, which it follows.
        unsafe { self.part(stack_at(self.lane_count), self.block_count) }
    }

    pub fn bookmarks(&self) -> &[AtomicU64] {
        let at = bookmarks_at(self.lane_count, self.block_count);
        // SAFETY: as for `stack`, which they follow.
        unsafe { self.part(at, Bookmark::words(self.lane_count)) }
    }

    unsafe fn part<T>(&self, at: usize, count: usize) -> &[T] {
        // SAFETY: the callers know the layout.
        unsafe { std::slice::from_raw_parts(self.control.memory.as_ptr().add(at).cast(), count) }
    }
}

/// Where the stack is in the control array.
pub fn stack_at(lane_count: usize) -> usize {
    size_of::<Control>() + lane_count.next_power_of_two() * size_of::<Lane>()
}

/// The verifier allows only what a mask has bounded.
fn bookmarks_at(lane_count: usize, block_count: usize) -> usize {
    stack_at(lane_count) + block_count.next_power_of_two() * size_of::<u32>()
}

/// The verifier does not know that a frame ends in the block where it starts.
fn padded(segment_bytes: usize) -> usize {
    segment_bytes + BLOCK_BYTES
}

fn possible_processors() -> io::Result<usize> {
    let ranges = fs::read_to_string("/sys/devices/system/cpu/possible")?;
    let last = ranges.trim().rsplit([',', '-']).next().unwrap_or_default();
    last.parse().map(|last: usize| last + 1).map_err(io::Error::other)
}
