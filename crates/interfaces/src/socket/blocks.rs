//! A packet socket's `TPACKET_V3` ring.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, mem, slice};

use libc::{c_int, c_uint};
use memmap2::{MmapOptions, MmapRaw};

use super::ledger::{Ledger, Place};
use super::{BLOCK_HEADER_AT, HEADROOM_BYTES, PacketSocket, block};
use crate::HANDOVER_DELAY;
use crate::adoption::KEEPS_ONE_BLOCK_IN;
use crate::feed::{Found, Ring, Safe};
use crate::memory::BLOCK_BYTES;

/// The kernel numbers the blocks from 1, as it begins to fill them.
const NUMBER_AT: usize = BLOCK_HEADER_AT + mem::offset_of!(libc::tpacket_hdr_v1, seq_num);

pub fn allocate(socket: &PacketSocket, bytes: u64) -> io::Result<()> {
    let version = libc::tpacket_versions::TPACKET_V3 as c_int;
    socket.set(libc::PACKET_VERSION, &version)?;
    socket.set(libc::PACKET_RESERVE, &(HEADROOM_BYTES as c_uint))?;
    let blocks = bytes as usize / BLOCK_BYTES;
    let layout = libc::tpacket_req3 {
        tp_block_size: BLOCK_BYTES as c_uint,
        tp_block_nr: blocks as c_uint,
        tp_frame_size: BLOCK_BYTES as c_uint,
        tp_frame_nr: blocks as c_uint,
        // However light the traffic, a block lasts no longer: a shorter time wastes the ring.
        tp_retire_blk_tov: HANDOVER_DELAY.as_millis() as c_uint,
        tp_sizeof_priv: 0,
        tp_feature_req_word: 0,
    };
    socket.set(libc::PACKET_RX_RING, &layout)
}

/// The mapping keeps its socket open.
pub struct Blocks {
    memory: MmapRaw,
    ledger: Arc<Ledger>,
    /// The end of the last block that it has found.
    found: Place,
    /// The end of each block that it has found and not given back, and how many may be kept for a crash.
    kept: VecDeque<Place>,
    most_kept: usize,
    /// What earlier readers have dealt with.
    skipped: Safe,
    /// It is done with all blocks that it has found, or with all but the last.
    is_reading: bool,
}

impl Blocks {
    /// Goes on from the ledger's bookmark.
    pub fn map(
        socket: &PacketSocket,
        bytes: u64,
        ledger: Arc<Ledger>,
        is_held: bool,
    ) -> io::Result<Self> {
        let count = bytes as usize / BLOCK_BYTES;
        let memory = MmapOptions::new().len(count * BLOCK_BYTES).map_raw(&socket.socket)?;
        let most_kept = if is_held { count / KEEPS_ONE_BLOCK_IN } else { 0 };
        let (found, kept) = (ledger.bookmark(), VecDeque::new());
        let skipped = Safe { frames: found.frames, drops: ledger.told_drops() };
        let blocks = Self { memory, ledger, found, kept, most_kept, skipped, is_reading: false };
        // A kill may have come between the bookmark's move and this.
        if let Some(last) = found.blocks.checked_sub(1).filter(|&last| blocks.is_ours(last)) {
            blocks.status(last).store(libc::TP_STATUS_KERNEL, Release);
        }
        Ok(blocks)
    }

    fn count(&self) -> u64 {
        (self.memory.len() / BLOCK_BYTES) as u64
    }

    /// The start of the block that has so many before it.
    fn start(&self, nth: u64) -> *mut u8 {
        self.memory.as_mut_ptr().wrapping_add((nth % self.count()) as usize * BLOCK_BYTES)
    }

    fn status(&self, nth: u64) -> &AtomicU32 {
        // SAFETY: a block's header begins with this aligned word.
        unsafe { AtomicU32::from_ptr(self.start(nth).add(BLOCK_HEADER_AT).cast()) }
    }

    /// Its memory may be ours for another turn of the ring.
    fn is_ours(&self, nth: u64) -> bool {
        // SAFETY: a block's header has this aligned word.
        let number = unsafe { AtomicU64::from_ptr(self.start(nth).add(NUMBER_AT).cast()) };
        self.status(nth).load(Acquire) & libc::TP_STATUS_USER != 0
            && number.load(Acquire) == nth + 1
    }

    fn give_back_while(&mut self, may_go: impl Fn(&Self, Place) -> bool) {
        while self.kept.len() > usize::from(self.is_reading) && may_go(self, self.kept[0]) {
            let end = self.kept.pop_front().expect("it has one");
            self.ledger.set_bookmark(end);
            self.status(end.blocks - 1).store(libc::TP_STATUS_KERNEL, Release);
        }
    }

    /// Whether the kernel is about to need the oldest block that is kept.
    fn is_nearly_full(&self) -> bool {
        let free = self.count() - self.kept.len() as u64;
        self.is_ours(self.found.blocks + free / 2)
    }
}

impl Ring for Blocks {
    fn find(&mut self, _: usize, run: &mut Vec<Found>) -> io::Result<()> {
        while run.is_empty() {
            self.is_reading = false;
            self.give_back_while(|it, _| it.kept.len() > it.most_kept || it.is_nearly_full());
            let next = self.found.blocks;
            if !self.is_ours(next) {
                break;
            }
            // SAFETY: the kernel leaves the block alone until it is given back, and that waits for `is_reading`.
            let block = unsafe { slice::from_raw_parts_mut(self.start(next), BLOCK_BYTES) };
            block::find(block, run)
                .ok_or_else(|| io::Error::other("the kernel's ring holds a malformed frame"))?;
            // The socket starts after its ring is mapped.
            let before = if next == 0 { self.ledger.bookmark().time } else { self.found.time };
            let time = run.last().map_or(before, |last| last.time);
            let frames = self.found.frames + run.len() as u64;
            (self.found, self.is_reading) = (Place { blocks: next + 1, frames, time }, true);
            self.kept.push_back(self.found);
        }
        Ok(())
    }

    fn release(&mut self, Safe { frames, drops }: Safe) {
        self.ledger.tell_drops(self.skipped.drops + drops);
        self.give_back_while(|it, end| end.frames <= it.skipped.frames + frames);
    }

    fn bytes(&self) -> u64 {
        self.memory.len() as u64
    }

    fn percent_full(&self) -> u8 {
        let first = self.found.blocks - u64::from(self.is_reading);
        let kept = first - self.ledger.bookmark().blocks;
        let is_used = |nth: u64| nth < kept || self.is_ours(first - kept + nth);
        match self.is_ours(first) {
            true => (1..=100).take_while(|it| is_used((it * self.count() - 1) / 100)).count() as u8,
            false => 0,
        }
    }
}
