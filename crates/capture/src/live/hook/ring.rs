//! The memory that the kernel's program fills with frames.
//!
//! Frames lie one after another, each from the start of a cache line, and each has a slot that
//! describes it. A *place* counts lines in its high half and frames in its low half, so one addition
//! reserves both.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{fs, io};

use seine_model::SECOND;

use super::bpf::{self, Array};
use crate::link;
use crate::live::feed::{Found, LINE_BYTES};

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
pub const FIRST_PLACE: u64 = BEFORE_WRAP.wrapping_neg() as u64 * (1 << 32 | 1);
/// The most frames that are given back to the kernel at once.
const RUN_FRAMES: usize = 1024;
/// The bit of a slot's `wire_len` that marks a frame which this machine sent.
pub const SENT: u32 = 1 << 30;

pub struct Ring {
    pub control: Array,
    pub slots: Array,
    pub segments: Array,
    /// It counts as full with this many lines in use.
    pub room_lines: usize,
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

    /// Gives back all before `place`, and returns the place after the frames that it finds.
    pub fn find(&self, mut place: u64, run: &mut Vec<Found>) -> u64 {
        self.control().tail.store(place, Release);
        let (slots, segment_count) = (self.slots(), self.segment_count());
        while run.len() < RUN_FRAMES {
            let (line, number) = ((place >> 32) as usize, place as u32 as usize);
            let slot = &slots[number & (slots.len() - 1)];
            let mark = slot.mark.load(Acquire);
            if (mark & 1 == 0) == (number & slots.len() == 0) {
                break;
            }
            let segment = (line / SEGMENT_LINES) & (segment_count - 1);
            let at = segment * SEGMENT_BYTES + line % SEGMENT_LINES * LINE_BYTES;
            let (len, wire_len) =
                ((mark >> 1).min(MOST_FRAME_BYTES as u32), slot.wire_len.load(Relaxed));
            run.push(Found {
                time: slot.time.load(Relaxed),
                data: self.segments.memory.as_ptr().wrapping_add(at),
                len,
                wire_len: wire_len & !SENT,
                link: link::ETHERNET,
                is_sent: wire_len & SENT != 0,
            });
            place = place.wrapping_add(u64::from(len.div_ceil(LINE_BYTES as u32)) << 32 | 1);
        }
        place
    }

    pub fn percent_full(&self) -> u8 {
        let Control { head, tail, .. } = self.control();
        let tail = tail.load(Relaxed);
        let used = head.load(Relaxed).wrapping_sub(tail);
        let lines = ((used >> 32) as usize).max(used as u32 as usize * LINES_OF_A_SLOT);
        (100 * lines / self.room_lines).min(100) as u8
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
    pub fn control(&self) -> &Control {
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
