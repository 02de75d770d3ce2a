//! The memory of large frames, which is used again. The allocator would often give fresh pages,
//! and a page fault costs more than receiving the page.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use crate::timers::{MOMENT, SPARE_LIFETIME};

const LARGE_BYTES: usize = 64 << 10;
/// A disk can take bytes that start on a page with no copy.
const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A huge page may be three quarters empty, so a backlog of frames is kept on small ones.
const MAX_LENT_FOR_HUGE_PAGES: usize = 64 << 20;
const MAX_SPARES: usize = 32;
const MAX_SPARE_BYTES: usize = 64 << 20;
/// A log's cache lets many frames go at once, and as many then come again. So there may be this many times
/// as many spares for a moment.
const MOMENTARY_FACTOR: usize = 4;

#[derive(Default)]
struct Stock {
    /// Oldest first, each with the time when it came back.
    spares: VecDeque<(Instant, MmapMut)>,
    lent_bytes: usize,
}

#[derive(Default)]
pub struct Buffers(Arc<Mutex<Stock>>);

/// The room for one frame.
pub enum Buffer {
    Small(Vec<u8>),
    Large(Loan),
}

impl Buffers {
    /// In a large buffer, the byte at `aligned` starts a page.
    pub fn take(&self, len: usize, aligned: usize) -> io::Result<Buffer> {
        if len < LARGE_BYTES {
            return Ok(Buffer::Small(vec![0; len]));
        }
        let start = aligned.wrapping_neg() % PAGE_BYTES;
        let mut stock = self.0.lock();
        let is_huge = len > HUGE_PAGE_BYTES / 4 && stock.lent_bytes < MAX_LENT_FOR_HUGE_PAGES;
        // Address space only: pages are touched as the bytes arrive.
        let room = match is_huge {
            true => (len + PAGE_BYTES).next_multiple_of(HUGE_PAGE_BYTES),
            false => (len + PAGE_BYTES).next_power_of_two(),
        };
        let sizes = stock.spares.iter().map(|(_, spare)| spare.len()).enumerate().rev();
        let fitting = sizes.filter(|(_, size)| (room..=2 * room).contains(size));
        let spare = fitting.min_by_key(|(_, size)| *size).map(|(at, _)| at);
        let memory = match spare.and_then(|at| stock.spares.remove(at)) {
            Some((_, spare)) => spare,
            None => MmapMut::map_anon(room)?,
        };
        if is_huge && spare.is_none() {
            // A batch is cut just beyond whole huge pages, and must not clear one more for its last bytes.
            let filled = (len + HUGE_PAGE_BYTES * 3 / 4) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            // Only advice: a kernel without huge pages refuses it.
            let _ = memory.advise_range(Advice::HugePage, 0, filled);
        }
        stock.lent_bytes += memory.len();
        let (memory, stock) = (Some(memory), Arc::downgrade(&self.0));
        Ok(Buffer::Large(Loan { memory, frame: start..start + len, stock }))
    }

    pub fn free_unused(&self, now: Instant) {
        let mut stock = self.0.lock();
        stock.spares.retain(|(since, _)| now < *since + SPARE_LIFETIME);
        stock.limit_spares(1, |since| since + MOMENT <= now);
    }
}

impl Stock {
    /// Frees the oldest, while they are beyond so many times the limits.
    fn limit_spares(&mut self, factor: usize, may_go: impl Fn(Instant) -> bool) {
        let spares = &mut self.spares;
        while (spares.len() > factor * MAX_SPARES
            || spares.iter().map(|(_, spare)| spare.len()).sum::<usize>()
                > factor * MAX_SPARE_BYTES)
            && spares.pop_front_if(|(since, _)| may_go(*since)).is_some()
        {}
    }
}

impl Buffer {
    pub fn room(&mut self) -> &mut [u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Large(Loan { memory, frame, .. }) => {
                memory.as_mut().map_or(&mut [], |memory| &mut memory[frame.clone()])
            }
        }
    }

    /// A large one comes back when the last part of the frame is dropped.
    pub fn into_frame(self) -> Bytes {
        match self {
            Self::Small(bytes) => bytes.into(),
            Self::Large(loan) => Bytes::from_owner(loan),
        }
    }
}

pub struct Loan {
    /// `None` only while it is dropped.
    memory: Option<MmapMut>,
    frame: Range<usize>,
    stock: Weak<Mutex<Stock>>,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        self.memory.as_ref().map_or(&[], |memory| &memory[self.frame.clone()])
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let Some((stock, memory)) = self.stock.upgrade().zip(self.memory.take()) else { return };
        let mut stock = stock.lock();
        stock.lent_bytes -= memory.len();
        if memory.len() <= MAX_SPARE_BYTES / 2 {
            stock.spares.push_back((Instant::now(), memory));
        }
        stock.limit_spares(MOMENTARY_FACTOR, |_| true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(buffers: &Buffers, len: usize) -> Bytes {
        let frame = buffers.take(len, 100).unwrap().into_frame();
        assert_eq!((frame.len(), frame[100..].as_ptr().addr() % PAGE_BYTES), (len, 0));
        frame
    }

    #[test]
    fn a_buffer_is_used_again_only_when_all_of_its_frame_is_gone() {
        let buffers = Buffers::default();
        let start = frame(&buffers, 1 << 20).slice(..1);
        let (address, second) = (start.as_ptr(), frame(&buffers, 1 << 20));
        assert_ne!(second.as_ptr(), address);
        drop(start);
        assert_ne!(frame(&buffers, LARGE_BYTES).as_ptr(), address, "it is far too large");
        assert_eq!(buffers.0.lock().spares.len(), 2);
        let third = frame(&buffers, 5 << 18);
        assert_eq!((third.as_ptr(), buffers.0.lock().spares.len()), (address, 1));
    }

    #[test]
    fn spares_are_limited_and_expire() {
        let buffers = Buffers::default();
        for (len, kept) in [(LARGE_BYTES, MAX_SPARES), (3 << 20, MAX_SPARE_BYTES / (4 << 20))] {
            drop(Vec::from_iter((0..200).map(|_| frame(&buffers, len))));
            assert_eq!(buffers.0.lock().spares.len(), MOMENTARY_FACTOR * kept);
            buffers.free_unused(Instant::now() + MOMENT);
            assert_eq!(buffers.0.lock().spares.len(), kept);
            buffers.free_unused(Instant::now() + SPARE_LIFETIME);
            assert!(buffers.0.lock().spares.is_empty());
        }
    }
}
