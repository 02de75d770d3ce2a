//! The memory that `copy.c` fills with frames.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use aya::maps::Map;
use aya::{Ebpf, EbpfLoader};
use memmap2::{MmapOptions, MmapRaw};
use seine_model::{SECOND, Time, prefetch};

use crate::live::socket::Totals;
use crate::{Frame, link};

const OBJECT: &[u8] = aya::include_bytes_aligned!("copy.o");

// These and the two structures are as in `copy.c`.
const LINE_BYTES: usize = 64;
const SEGMENT_LINES: usize = 1 << 16;
const MOST_FRAME_BYTES: usize = 128 << 10;
const SEGMENT_BYTES: usize = SEGMENT_LINES * LINE_BYTES + MOST_FRAME_BYTES;

#[repr(C)]
struct Control {
    head: AtomicU64,
    drops: AtomicU64,
    unused: [u64; 6],
    tail: AtomicU64,
    tai_ahead_ns: AtomicU64,
    /// `room_lines`, `room_frames`, `slot_count`, `segment_count` and `needs_barrier`.
    settings: [AtomicU32; 5],
}

#[repr(C)]
struct Slot {
    time: AtomicU64,
    wire_len: AtomicU32,
    mark: AtomicU32,
}

/// There is a slot for every so many lines, which is what small frames take.
const LINES_OF_A_SLOT: usize = 2;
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
    /// Its two programs are loaded, and yet to be attached.
    pub programs: Ebpf,
    control: MmapRaw,
    slots: MmapRaw,
    segments: MmapRaw,
    segment_count: usize,
    /// The frames that are ours, how many of them have been read, and the place after them.
    run: Vec<Found>,
    read: usize,
    place: u64,
    found_frames: u64,
}

impl Ring {
    /// Its memory is the next power of two.
    pub fn new(bytes: u64) -> io::Result<Self> {
        let processors = aya::util::nr_cpus().map_err(|(_, error)| error)?;
        let margin_lines = (processors + 1) * MOST_FRAME_BYTES / LINE_BYTES;
        let wanted_lines = bytes as usize / LINE_BYTES;
        let lines = wanted_lines.max(2 * margin_lines).max(SEGMENT_LINES).next_power_of_two();
        let room_lines = wanted_lines.min(lines - margin_lines);
        let (slot_count, segment_count) = (lines / LINES_OF_A_SLOT, lines / SEGMENT_LINES);

        let programs = EbpfLoader::new()
            .map_max_entries("slots", slot_count as u32)
            .map_max_entries("segments", segment_count as u32)
            .load(OBJECT)
            .map_err(io::Error::other)?;
        let map = |name, bytes| match programs.map(name) {
            Some(Map::Array(array)) => MmapOptions::new().len(bytes).map_raw(&array.fd().as_fd()),
            _ => Err(io::Error::other(format!("the program has no array {name}"))),
        };
        let ring = Self {
            control: map("controls", size_of::<Control>())?,
            slots: map("slots", slot_count * size_of::<Slot>())?,
            segments: map("segments", segment_count * SEGMENT_BYTES)?,
            programs,
            segment_count,
            run: Vec::with_capacity(RUN_FRAMES),
            read: 0,
            place: 0,
            found_frames: 0,
        };
        let needs_barrier = usize::from(!cfg!(target_arch = "x86_64"));
        let room_frames = room_lines / LINES_OF_A_SLOT;
        let values = [room_lines, room_frames, slot_count, segment_count, needs_barrier];
        for (setting, value) in ring.control().settings.iter().zip(values) {
            setting.store(value as u32, Relaxed);
        }
        ring.follow_leap_seconds();
        Ok(ring)
    }

    /// Whether it has a frame to read. If all before have been read, the kernel gets them back.
    #[inline]
    pub fn has_frame(&mut self) -> bool {
        self.read < self.run.len() || self.next_run()
    }

    /// The frames that are ours and unread.
    #[inline]
    pub fn run(&mut self) -> Run<'_> {
        Run { segments: &self.segments, found: &self.run, read: &mut self.read }
    }

    fn next_run(&mut self) -> bool {
        self.control().tail.store(self.place, Release);
        let mut run = std::mem::take(&mut self.run);
        run.clear();
        let (slots, mut place) = (self.slots(), self.place);
        while run.len() < RUN_FRAMES {
            let (line, number) = ((place >> 32) as usize, place as u32 as usize);
            let slot = &slots[number & (slots.len() - 1)];
            let mark = slot.mark.load(Acquire);
            if (mark & 1 == 0) == (number & slots.len() == 0) {
                break;
            }
            let segment = (line / SEGMENT_LINES) & (self.segment_count - 1);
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
        self.run.iter().take(PREFETCHED_FRAMES).for_each(|found| found.prefetch(&self.segments));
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
        unsafe { &*self.control.as_ptr().cast() }
    }

    #[inline]
    fn slots(&self) -> &[Slot] {
        let count = self.slots.len() / size_of::<Slot>();
        // SAFETY: as for `control`.
        unsafe { std::slice::from_raw_parts(self.slots.as_ptr().cast(), count) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_object_was_made_from_this_source() {
        let source = include_bytes!("copy.c");
        assert!(OBJECT.windows(source.len()).any(|part| part == source), "see the top of copy.c");
    }
}
