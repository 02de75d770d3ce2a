//! Captures with a packet socket and its `TPACKET_V3` ring, which sees what tcpdump sees.

mod block;
mod blocks;
mod ledger;
mod packet;

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::{io, mem, thread};

use self::blocks::Blocks;
use self::ledger::{Ledger, Place};
pub use self::packet::PacketSocket;
use super::Warn;
use super::adoption::{Held, Keeping, Layout, Left};
use super::feed::{Feed, Inlet, Totals};
use super::sys::clock;

/// Room before each frame, to put back the VLAN tag that the kernel took out.
const HEADROOM_BYTES: usize = 4;
/// Where a block's header is in the block.
const BLOCK_HEADER_AT: usize = mem::offset_of!(libc::tpacket_block_desc, hdr);
const WARMED_AT_ONCE_BYTES: u64 = 64 << 20;

/// Interface 0 stands for all.
pub fn feed(interface: u32, bytes: u64, keeping: Option<Keeping>, warn: Warn) -> io::Result<Feed> {
    if bytes > 2 * WARMED_AT_ONCE_BYTES {
        warm_kernel_memory(bytes);
    }
    let (socket, ledger) = (with_ring(bytes)?, Ledger::new()?);
    socket.bind(interface)?;
    run(socket, bytes, ledger, keeping.and_then(|it| it.hold(warn)), false)
}

/// Takes the socket and the ledger, as [`Filler::keep_as`] gave them.
pub fn reopen(descriptors: Vec<OwnedFd>, bytes: u64) -> Option<Left> {
    let [socket, ledger] = descriptors.try_into().ok()?;
    let (socket, ledger) = (PacketSocket { socket: socket.into() }, Ledger::open(ledger).ok()?);
    let Place { time: since, blocks, .. } = ledger.bookmark();
    Some(Left {
        since,
        is_whole: blocks == 0,
        resume: Box::new(move |held| run(socket, bytes, ledger, Some(held), true)),
    })
}

fn run(
    socket: PacketSocket,
    bytes: u64,
    ledger: Ledger,
    held: Option<Held>,
    is_adopted: bool,
) -> io::Result<Feed> {
    let ledger = Arc::new(ledger);
    let ring = Box::new(Blocks::map(&socket, bytes, ledger.clone(), held.is_some())?);
    let drops = ledger.told_drops();
    let skipped = Totals { frames: ledger.bookmark().frames + drops, drops };
    let inlet = Filler { socket, bytes, ledger, held, skipped, is_adopted, is_spared: false };
    Ok(Feed { inlet: Box::new(inlet), ring })
}

fn with_ring(bytes: u64) -> io::Result<PacketSocket> {
    let socket = PacketSocket::open()?;
    blocks::allocate(&socket, bytes).map(|()| socket)
}

/// The kernel may hold its core until a whole ring is allocated, which stalls other processes for
/// seconds where a virtual machine has yet to touch that memory. So small rings touch it first, and
/// the large one gets their pages.
fn warm_kernel_memory(bytes: u64) {
    let piece = |_| with_ring(WARMED_AT_ONCE_BYTES).ok();
    let pieces: Vec<_> = (0..bytes / WARMED_AT_ONCE_BYTES).map_while(piece).collect();
    // Each close waits for the kernel, and the host soon takes free pages back.
    thread::scope(|scope| {
        for piece in pieces {
            let _ = thread::Builder::new().name("ring".into()).spawn_scoped(scope, || drop(piece));
        }
    });
}

struct Filler {
    socket: PacketSocket,
    bytes: u64,
    ledger: Arc<Ledger>,
    held: Option<Held>,
    /// What an earlier process has dealt with.
    skipped: Totals,
    is_adopted: bool,
    is_spared: bool,
}

impl Filler {
    fn keep_as(&self, layout: Layout) {
        let own = [self.socket.socket.as_fd(), self.ledger.descriptor()];
        self.held.iter().for_each(|held| held.keep(layout, self.bytes, own));
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        self.held.iter().filter(|_| !self.is_spared).for_each(Held::dismiss);
    }
}

impl Inlet for Filler {
    fn start(&mut self) -> io::Result<()> {
        if !self.is_adopted {
            self.socket.start()?;
            let time = clock(libc::CLOCK_REALTIME);
            self.ledger.set_bookmark(Place { time, ..Place::default() });
        }
        self.announce();
        Ok(())
    }

    fn stop(&mut self) -> bool {
        // First, so that it is never taken for one that captures.
        self.keep_as(Layout::StoppedSocket);
        self.held.is_some() && self.socket.stop().is_ok()
    }

    fn totals(&mut self) -> Totals {
        self.ledger.count(|into| self.socket.take_counts(into)) - self.skipped
    }

    fn skipped(&self) -> Totals {
        self.skipped
    }

    fn held(&self) -> Option<&Held> {
        self.held.as_ref()
    }

    fn announce(&self) {
        self.keep_as(Layout::Socket);
    }

    fn spare(&mut self) {
        self.is_spared = self.is_adopted;
    }
}
