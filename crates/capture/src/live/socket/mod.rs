//! Captures with a packet socket and its `TPACKET_V3` ring, which sees what tcpdump sees.

mod block;
mod packet;

use std::sync::atomic::{AtomicU32, Ordering};
use std::{io, mem, slice, thread};

use libc::{c_int, c_uint};
use memmap2::{MmapOptions, MmapRaw};

pub use self::packet::PacketSocket;
use super::HANDOVER_DELAY;
use super::feed::{Feed, Found, Ring};
use super::memory::BLOCK_BYTES;

/// Room before each frame, to put back the VLAN tag that the kernel took out.
const HEADROOM_BYTES: usize = 4;
/// Where a block's header is in the block.
const BLOCK_HEADER_AT: usize = mem::offset_of!(libc::tpacket_block_desc, hdr);
const WARMED_AT_ONCE_BYTES: u64 = 64 << 20;

/// Interface 0 stands for all.
pub fn feed(interface: u32, bytes: u64) -> io::Result<Feed> {
    if bytes > 2 * WARMED_AT_ONCE_BYTES {
        warm_kernel_memory(bytes);
    }
    let socket = PacketSocket::open()?;
    let ring = Box::new(Blocks::new(&socket, bytes)?);
    socket.bind(interface)?;
    Ok(Feed { inlet: Box::new(socket), ring })
}

/// The kernel may hold its core until a whole ring is allocated, which stalls other processes for
/// seconds where a virtual machine has yet to touch that memory. So small rings touch it first, and
/// the large one gets their pages.
fn warm_kernel_memory(bytes: u64) {
    let piece = |_| Blocks::new(&PacketSocket::open().ok()?, WARMED_AT_ONCE_BYTES).ok();
    let pieces: Vec<_> = (0..bytes / WARMED_AT_ONCE_BYTES).map_while(piece).collect();
    // Each close waits for the kernel, and the host soon takes free pages back.
    thread::scope(|scope| {
        for piece in pieces {
            let _ = thread::Builder::new().name("ring".into()).spawn_scoped(scope, || drop(piece));
        }
    });
}

/// The mapping keeps its socket open.
struct Blocks {
    memory: MmapRaw,
    /// The block that is being read, or that is next.
    current: usize,
    is_reading: bool,
}

impl Blocks {
    fn new(socket: &PacketSocket, bytes: u64) -> io::Result<Self> {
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
        socket.set(libc::PACKET_RX_RING, &layout)?;
        let memory = MmapOptions::new().len(blocks * BLOCK_BYTES).map_raw(&socket.socket)?;
        Ok(Self { memory, current: 0, is_reading: false })
    }

    /// The start of the block that is so far after the current one.
    fn start(&self, ahead: usize) -> *mut u8 {
        let at = (self.current + ahead) * BLOCK_BYTES % self.memory.len();
        self.memory.as_mut_ptr().wrapping_add(at)
    }

    fn status(&self, ahead: usize) -> &AtomicU32 {
        // SAFETY: a block's header begins with this aligned word.
        unsafe { AtomicU32::from_ptr(self.start(ahead).add(BLOCK_HEADER_AT).cast()) }
    }

    fn is_ours(&self, ahead: usize) -> bool {
        self.status(ahead).load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }
}

impl Ring for Blocks {
    fn find(&mut self, _: usize, run: &mut Vec<Found>) -> io::Result<()> {
        while run.is_empty() {
            if self.is_reading {
                self.status(0).store(libc::TP_STATUS_KERNEL, Ordering::Release);
                self.current += 1;
            }
            self.is_reading = self.is_ours(0);
            if !self.is_reading {
                break;
            }
            // SAFETY: the kernel leaves the block alone until it is given back above.
            let block = unsafe { slice::from_raw_parts_mut(self.start(0), BLOCK_BYTES) };
            block::find(block, run)
                .ok_or_else(|| io::Error::other("the kernel's ring holds a malformed frame"))?;
        }
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.memory.len() as u64
    }

    fn percent_full(&self) -> u8 {
        let blocks = self.memory.len() / BLOCK_BYTES;
        (1..=100).take_while(|percent| self.is_ours((percent * blocks - 1) / 100)).count() as u8
    }
}
