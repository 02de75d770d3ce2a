//! The memory that the kernel's program fills with frames.
//!
//! Frames lie one after another, each from the start of a cache line, and each has a slot that
//! describes it. A *place* counts lines in its high half and frames in its low half, so one addition
//! reserves both.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{fs, io};

use memmap2::MmapRaw;
use seine_model::{SECOND, Time, prefetch};

use super::bpf::{self, Array};
use crate::live::socket::Totals;
use crate::{Frame, link};

pub const LINE_BYTES: usize = 64;
/// The verifier limits an element's size, so the lines come in segments.
pub const SEGMENT_LINES: usize = 1 << 16;
/// It holds the 64 KiB that offload makes of a frame.
pub const MOST_FRAME_BYTES: usize = 128 << 10;
/// A frame that starts in a segment ends in it too, so none is ever split.
const SEGMENT_BYTES: usize = SEGMENT_LINES * LINE_BYTES + MOST_FRAME_BYTES;

/// The kernel writes one of its cache lines, and the reader another.
#[repr(C)]
pub struct Control {
    /// The place of the next frame.
    pub head: AtomicU64,
    pub drops: AtomicU64,
    apart: [u64; 14],
    /// All before this place has been read.
    pub tail: AtomicU64,
    pub tai_ahead_ns: AtomicU64,
}

#[repr(C)]
pub struct Slot {
    pub time: AtomicU64,
    pub wire_len: AtomicU32,
    /// Twice the bytes that were copied, plus one on every other lap. It is written last.
    pub mark: AtomicU32,
}

/// There is a slot for every so many lines, which is what small frames take.
const LINES_OF_A_SLOT: usize = 2;
/// Both halves of a place wrap within hours. They start this far before that, so every test meets it.
const BEFORE_WRAP: u32 = 256;
const FIRST_PLACE: u64 = BEFORE_WRAP.wrapping_neg() as u64 * (1 << 32 | 1);
/// The most frames that are given back to the kernel at once.
const RUN_FRAMES: usize = 1024;
/// A frame's headers start to load this many frames before its turn.
const PREFETCHED_FRAMES: usize = 12;
const PREFETCHED_LINES: usize = 3;

/// A frame that the kernel has finished.
#[derive(Clone, Copy)]
struct Found {
    time: Time,
    at: usize,
    len: u32,
    wire_len: u32,
}

impl Found {
    #[inline(always)]
    fn prefetch(&self, segments: &MmapRaw) {
        for line in 0..PREFETCHED_LINES {
            prefetch(segments.as_ptr().wrapping_add(self.at + line * LINE_BYTES));
        }
    }
}

/// Some frames of a ring. Those that are not taken stay unread.
pub struct Run<'a> {
    segments: &'a MmapRaw,
    found: &'a [Found],
    read: &'a mut usize,
}

impl<'a> Iterator for Run<'a> {
    type Item = Frame<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Frame<'a>> {
        let &Found { time, at, len, wire_len } = self.found.get(*self.read)?;
        if let Some(later) = self.found.get(*self.read + PREFETCHED_FRAMES) {
            later.prefetch(self.segments);
        }
        *self.read += 1;
        // SAFETY: it lies in the mapping, and the kernel leaves it alone until the ring's next run.
        let data =
            unsafe { std::slice::from_raw_parts(self.segments.as_ptr().add(at), len as usize) };
        Some(Frame { time, link: link::ETHERNET, data, wire_len, next_time: None })
    }
}

pub struct Ring {
    pub control: Array,
    pub slots: Array,
    pub segments: Array,
    /// It counts as full with this many lines in use.
    pub room_lines: usize,
    /// The frames that are ours, how many of them have been read, and the place after them.
    run: Vec<Found>,
    read: usize,
    place: u64,
    found_frames: u64,
}

impl Ring {
    /// Its memory is the next power of two.
    pub fn new(bytes: u64) -> io::Result<Self> {
        let margin_lines = (possible_processors()? + 1) * MOST_FRAME_BYTES / LINE_BYTES;
        let wanted_lines = bytes as usize / LINE_BYTES;
        let lines = wanted_lines.max(2 * margin_lines).max(SEGMENT_LINES).next_power_of_two();
        let ring = Self {
            control: bpf::array(size_of::<Control>(), 1)?,
            slots: bpf::array(size_of::<Slot>(), lines / LINES_OF_A_SLOT)?,
            segments: bpf::array(SEGMENT_BYTES, lines / SEGMENT_LINES)?,
            room_lines: wanted_lines.min(lines - margin_lines),
            run: Vec::with_capacity(RUN_FRAMES),
            read: 0,
            place: FIRST_PLACE,
            found_frames: 0,
        };
        let Control { head, tail, .. } = ring.control();
        [head, tail].iter().for_each(|place| place.store(FIRST_PLACE, Relaxed));
        let before_wrap = ring.slots().iter().rev().take(BEFORE_WRAP as usize);
        before_wrap.for_each(|slot| slot.mark.store(1, Relaxed));
        ring.follow_leap_seconds();
        Ok(ring)
    }

    pub fn room_frames(&self) -> usize {
        self.room_lines / LINES_OF_A_SLOT
    }

    pub fn slot_count(&self) -> usize {
        self.slots.memory.len() / size_of::<Slot>()
    }

    pub fn segment_count(&self) -> usize {
        self.segments.memory.len() / SEGMENT_BYTES
    }

    /// Whether it has a frame to read. If all before have been read, the kernel gets them back.
    #[inline]
    pub fn has_frame(&mut self) -> bool {
        self.read < self.run.len() || self.next_run()
    }

    /// The frames that are ours and unread.
    #[inline]
    pub fn run(&mut self) -> Run<'_> {
        Run { segments: &self.segments.memory, found: &self.run, read: &mut self.read }
    }

    fn next_run(&mut self) -> bool {
        self.control().tail.store(self.place, Release);
        let mut run = std::mem::take(&mut self.run);
        run.clear();
        let (slots, segment_count, mut place) = (self.slots(), self.segment_count(), self.place);
        while run.len() < RUN_FRAMES {
            let (line, number) = ((place >> 32) as usize, place as u32 as usize);
            let slot = &slots[number & (slots.len() - 1)];
            let mark = slot.mark.load(Acquire);
            if (mark & 1 == 0) == (number & slots.len() == 0) {
                break;
            }
            let segment = (line / SEGMENT_LINES) & (segment_count - 1);
            let len = (mark >> 1).min(MOST_FRAME_BYTES as u32);
            run.push(Found {
                time: slot.time.load(Relaxed),
                at: segment * SEGMENT_BYTES + line % SEGMENT_LINES * LINE_BYTES,
                len,
                wire_len: slot.wire_len.load(Relaxed),
            });
            place = place.wrapping_add(u64::from(len.div_ceil(LINE_BYTES as u32)) << 32 | 1);
        }
        self.found_frames += run.len() as u64;
        (self.run, self.read, self.place) = (run, 0, place);
        self.run
            .iter()
            .take(PREFETCHED_FRAMES)
            .for_each(|found| found.prefetch(&self.segments.memory));
        !self.run.is_empty()
    }

    pub fn totals(&self) -> Totals {
        let Control { head, drops, .. } = self.control();
        let unfound = head.load(Relaxed).wrapping_sub(self.place) as u32;
        let drops = drops.load(Relaxed);
        Totals { frames: self.found_frames + u64::from(unfound) + drops, drops }
    }

    /// A program can only read the atomic clock, which is some whole seconds ahead.
    pub fn follow_leap_seconds(&self) {
        let [atomic, civil] = [libc::CLOCK_TAI, libc::CLOCK_REALTIME].map(|clock| {
            let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: the pointer is to a `timespec`. A preloaded library could shift one clock.
            unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut time) };
            time.tv_sec as f64 + time.tv_nsec as f64 / SECOND as f64
        });
        self.control().tai_ahead_ns.store((atomic - civil).round() as u64 * SECOND, Relaxed);
    }

    #[inline]
    fn control(&self) -> &Control {
        // SAFETY: the mapping is aligned and as long as this, and all that changes in it is atomic.
        unsafe { &*self.control.memory.as_ptr().cast() }
    }

    #[inline]
    fn slots(&self) -> &[Slot] {
        // SAFETY: as for `control`.
        unsafe { std::slice::from_raw_parts(self.slots.memory.as_ptr().cast(), self.slot_count()) }
    }
}

fn possible_processors() -> io::Result<usize> {
    let ranges = fs::read_to_string("/sys/devices/system/cpu/possible")?;
    let last = ranges.trim().rsplit([',', '-']).next().unwrap_or_default();
    last.parse().map(|last: usize| last + 1).map_err(io::Error::other)
}
