//! Follows one lane from shelf to shelf.

use std::io;

use seine_model::prefetch;

use super::pool::{Pool, SENT, SHELF_BYTES, Slot};
use crate::link;
use crate::live::feed::{Found, LINE_BYTES};
use crate::live::memory::BLOCK_BYTES;

/// The most frames that are found in one step. Their slots load from the step before.
pub const STEP_FRAMES: usize = 63;

#[derive(Clone, Copy)]
pub struct Cursor {
    block: u32,
    /// The next frame and its slot. The frames end before their slots begin.
    data: *const u8,
    slot: *const Slot,
    /// How many frames are behind it.
    pub found: u64,
}

// SAFETY: it points into a pool's mappings, which any thread may read.
unsafe impl Send for Cursor {}

impl Cursor {
    pub fn new(pool: &Pool, lane: usize) -> io::Result<Self> {
        Self::at(pool, lane * BLOCK_BYTES, SHELF_BYTES, 0)
    }

    fn at(pool: &Pool, place: usize, bytes: usize, found: u64) -> io::Result<Self> {
        let data = pool.shelf(place, bytes).ok_or_else(malformed)?;
        let slot = data.wrapping_add(bytes - size_of::<Slot>()).cast();
        Ok(Self { block: (place / BLOCK_BYTES) as u32, data, slot, found })
    }

    /// Finds at least one frame, and none past the lane's count `until`. Returns how many, and adds
    /// a block that it leaves to `spent`.
    ///
    /// # Safety
    /// The lane must have counted `until` frames, which is more than have been found.
    pub unsafe fn step(
        &mut self,
        pool: &Pool,
        until: u64,
        frames: &mut [Found; STEP_FRAMES],
        spent: &mut Vec<u32>,
    ) -> io::Result<usize> {
        // SAFETY: the caller knows of another frame.
        let mut next = unsafe { self.at_next_frame(pool) }?;
        spent.extend((next.block != self.block).then_some(self.block));
        let mut count = 0;
        for found in frames.iter_mut().take((until - self.found) as usize) {
            // SAFETY: as in `at_next_frame`.
            let Slot { time, wire_len, len } = unsafe { next.slot.read() };
            if len == 0 {
                break;
            }
            let (data, is_sent, len) = (next.data, len & SENT != 0, len & !SENT);
            next.slot = next.slot.wrapping_sub(1);
            next.data = data.wrapping_add((len as usize + LINE_BYTES - 1) & !(LINE_BYTES - 1));
            if data.wrapping_add(len as usize) > next.slot.cast() {
                return Err(malformed());
            }
            *found = Found { time, data, len, wire_len, link: link::ETHERNET, is_sent };
            count += 1;
        }
        *self = Self { found: self.found + count as u64, ..next };
        if self.found < until {
            // SAFETY: there is another frame.
            let Self { slot, block, .. } = unsafe { self.at_next_frame(pool) }?;
            if block != self.block {
                (0..BLOCK_BYTES).step_by(SHELF_BYTES).for_each(|at| prefetch(slot.wrapping_byte_add(at)));
            }
            (0..STEP_FRAMES).step_by(4).for_each(|ahead| prefetch(slot.wrapping_sub(ahead)));
        }
        if count == 0 { Err(malformed()) } else { Ok(count) }
    }

    /// # Safety
    /// The lane must have counted a frame that has not been found.
    #[inline(always)]
    unsafe fn at_next_frame(self, pool: &Pool) -> io::Result<Self> {
        // SAFETY: it lies on its shelf, and the kernel wrote it before it counted the frame.
        match unsafe { self.slot.read() } {
            Slot { len: 0, time, wire_len } => {
                Self::at(pool, time as usize, wire_len as usize, self.found)
            }
            _ => Ok(self),
        }
    }
}

#[cold]
fn malformed() -> io::Error {
    io::Error::other("the kernel's ring holds a malformed frame")
}
