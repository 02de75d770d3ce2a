//! Frames from a network interface.

mod block;
mod counters;
mod device;
mod hook;
mod netlink;
mod offloads;
mod ring;
mod rings;
mod socket;
mod sys;

use std::io;
use std::time::{Duration, Instant};

use self::block::Cursor;
pub use self::counters::Counters;
use self::device::{Device, Warn};
pub use self::hook::Run;
use self::ring::Ring;
pub use self::ring::{HANDOVER_DELAY, RING_BYTES};
use self::rings::Rings;
pub use self::rings::default_ring_bytes;
use crate::{Fault, Frames, Next, ReadError};

/// How often a capture looks whether interfaces have come or gone, unless its own is gone already.
const REFRESH_EVERY: Duration = Duration::from_millis(100);

/// Captures from an interface in promiscuous mode, or from all of them for `any`.
///
/// It brings the interface up and turns off the offloads that merge frames, and tells `warn` of that.
pub fn open_live(
    interface: &str,
    ring_bytes: u64,
    warn: Warn,
) -> Result<Box<dyn Frames>, ReadError> {
    let open = || match hook::open(Device::find(interface, warn)?, ring_bytes, warn) {
        Ok(hooked) => Ok(hooked),
        Err(device) => Ok(Box::new(Live::open(*device, ring_bytes, warn)?) as Box<dyn Frames>),
    };
    open().map_err(|fault: Fault| fault.of(interface))
}

struct Live {
    device: Device,
    rings: Rings,
    /// Set while the ring's current block is ours.
    cursor: Option<Cursor>,
    refreshed: Instant,
}

impl Live {
    fn open(mut device: Device, ring_bytes: u64, warn: Warn) -> Result<Self, Fault> {
        let mut rings = Rings::new(ring_bytes, warn);
        device.attach(&mut rings)?;
        Ok(Self { device, rings, cursor: None, refreshed: Instant::now() })
    }

    /// Moves on to the next block that has frames. Returns false if there is none yet.
    #[cold]
    fn next_block(&mut self) -> io::Result<bool> {
        while self.cursor.is_none_or(|cursor| cursor.is_at_end()) {
            if let Some((_, ring)) = self.cursor.take().zip(self.rings.current()) {
                ring.release();
            }
            if self.device.is_missing() || self.refreshed.elapsed() >= REFRESH_EVERY {
                self.refresh()?;
            }
            if !self.rings.has_block()? {
                return Ok(false);
            }
            self.cursor = self
                .rings
                .current()
                .and_then(Ring::block)
                .and_then(|block| Cursor::at_start(block));
        }
        Ok(true)
    }

    fn refresh(&mut self) -> io::Result<()> {
        self.refreshed = Instant::now();
        self.rings.totals();
        self.device.refresh(&mut self.rings)
    }
}

impl Frames for Live {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.cursor.is_none_or(|cursor| cursor.is_at_end())
            && !self.next_block().map_err(|error| Fault::Io(error).of(&self.device.name))?
        {
            return Ok(Next::Idle);
        }
        let place = self.cursor.as_mut().zip(self.rings.current().and_then(Ring::block));
        let frame = place.and_then(|(cursor, block)| cursor.take(block));
        let malformed = || io::Error::other("the kernel's ring holds a malformed frame");
        frame.map(Next::Frame).ok_or_else(|| Fault::Io(malformed()).of(&self.device.name))
    }

    fn counters(&mut self) -> Option<Counters> {
        // A failure that lasts is reported by `next`.
        let _ = self.refresh();
        Some(self.device.counters(&mut self.rings))
    }
}
