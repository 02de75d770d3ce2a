//! A socket with a `TPACKET_V3` receive ring.

use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{io, mem, slice};

use libc::{c_int, c_uint};
use memmap2::{MmapOptions, MmapRaw};
use seine_model::{SECOND, Time};

use super::block::Cursor;
use super::merge::Queue;
use super::socket::PacketSocket;
use super::sys::read;
use crate::Frame;
use crate::wait::Waiter;

/// The kernel hands over a block that is not full after this long, so a stamped frame is readable
/// by then. However light the traffic, a block lasts no longer: a shorter time wastes the ring.
pub const HANDOVER_DELAY: Duration = Duration::from_millis(20);
/// It must hold the 64 KiB that offload makes of a frame.
const BLOCK_BYTES: usize = 128 << 10;
/// The least and the most that a ring can have. The kernel counts its bytes in 32 bits.
pub const RING_BYTES: std::ops::RangeInclusive<u64> = 1 << 20..=(4 << 30) - BLOCK_BYTES as u64;
/// Room before each frame, to put back the VLAN tag that the kernel took out.
pub const HEADROOM_BYTES: usize = 4;
/// Where a block's header is in the block.
const BLOCK_HEADER_AT: usize = mem::offset_of!(libc::tpacket_block_desc, hdr);
/// Where the seconds of its first frame's stamp are, which the nanoseconds follow.
const FIRST_STAMP_AT: usize =
    size_of::<libc::tpacket_block_desc>() + mem::offset_of!(libc::tpacket3_hdr, tp_sec);

pub struct Ring {
    pub socket: PacketSocket,
    blocks: MmapRaw,
    /// The offset of the block that is read next.
    current: usize,
    /// Set while that block is ours.
    cursor: Option<Cursor>,
    /// No more frames come to it.
    pub is_retired: bool,
}

impl Ring {
    pub fn new(socket: PacketSocket, bytes: u64) -> io::Result<Self> {
        let version = libc::tpacket_versions::TPACKET_V3 as c_int;
        socket.set(libc::PACKET_VERSION, &version)?;
        socket.set(libc::PACKET_RESERVE, &(HEADROOM_BYTES as c_uint))?;
        let blocks = bytes.clamp(*RING_BYTES.start(), *RING_BYTES.end()) as usize / BLOCK_BYTES;
        let layout = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as c_uint,
            tp_block_nr: blocks as c_uint,
            tp_frame_size: BLOCK_BYTES as c_uint,
            tp_frame_nr: blocks as c_uint,
            tp_retire_blk_tov: HANDOVER_DELAY.as_millis() as c_uint,
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        socket.set(libc::PACKET_RX_RING, &layout)?;
        let blocks = MmapOptions::new().len(blocks * BLOCK_BYTES).map_raw(&socket.socket)?;
        Ok(Self { socket, blocks, current: 0, cursor: None, is_retired: false })
    }

    /// Moves on from a block that has been read, to the next if the kernel has handed that over.
    pub fn open(&mut self) {
        while self.open_head().is_none()
            && let Some(block) = self.block()
        {
            match self.cursor {
                None => self.cursor = Cursor::at_start(block),
                Some(_) => self.release(),
            }
        }
    }

    /// It must have an [open head](Queue::open_head). `None` means that the block makes no sense.
    #[inline(always)]
    pub fn take(&mut self) -> Option<Frame<'_>> {
        // SAFETY: the kernel leaves the block alone while there is a cursor.
        let block = unsafe { slice::from_raw_parts_mut(self.start(), BLOCK_BYTES) };
        self.cursor.as_mut()?.take(block)
    }

    /// Whether the current block has come. It waits briefly only if it said no the last time.
    pub fn has_block(&self, waiter: &mut Waiter) -> io::Result<bool> {
        while waiter.is_readable(self.socket.socket.as_fd())? {
            if self.block().is_some() {
                return Ok(true);
            }
            // A link that went down may come up again, and the capture then goes on by itself.
            match self.socket.socket.take_error()? {
                Some(error) if error.raw_os_error() != Some(libc::ENETDOWN) => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    /// The current block, if the kernel has handed it over.
    #[inline(always)]
    fn block(&self) -> Option<&[u8]> {
        let is_ours = self.cursor.is_some()
            || self.word(BLOCK_HEADER_AT).load(Ordering::Acquire) & libc::TP_STATUS_USER != 0;
        // SAFETY: the kernel leaves the block alone until `release`, which needs `&mut self`.
        is_ours.then(|| unsafe { slice::from_raw_parts(self.start(), BLOCK_BYTES) })
    }

    /// Gives the current block back and moves on.
    fn release(&mut self) {
        self.first_stamp().iter().for_each(|part| part.store(0, Ordering::Relaxed));
        self.word(BLOCK_HEADER_AT).store(libc::TP_STATUS_KERNEL, Ordering::Release);
        (self.current, self.cursor) = ((self.current + BLOCK_BYTES) % self.blocks.len(), None);
    }

    /// It is zero until the kernel has put a frame in the block.
    fn first_stamp(&self) -> [&AtomicU32; 2] {
        [FIRST_STAMP_AT, FIRST_STAMP_AT + size_of::<u32>()].map(|at| self.word(at))
    }

    #[inline(always)]
    fn start(&self) -> *mut u8 {
        self.blocks.as_mut_ptr().wrapping_add(self.current)
    }

    #[inline(always)]
    fn word(&self, at: usize) -> &AtomicU32 {
        // SAFETY: each `at` is that of an aligned word in a block's first bytes.
        unsafe { AtomicU32::from_ptr(self.start().add(at).cast()) }
    }
}

impl Queue for Ring {
    #[inline(always)]
    fn open_head(&self) -> Option<Time> {
        self.cursor?.next_stamp(self.block()?)
    }

    fn coming_head(&self) -> Option<Time> {
        let [seconds, nanos] = self.first_stamp().map(|it| Time::from(it.load(Ordering::Relaxed)));
        (seconds > 0).then_some(seconds * SECOND + nanos)
    }
}

pub fn block_header(block: &[u8]) -> Option<libc::tpacket_hdr_v1> {
    read(block, BLOCK_HEADER_AT)
}
