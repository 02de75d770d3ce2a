//! Frames from a network interface.

mod block;
mod counters;
mod device;
mod fanout;
mod hook;
mod merge;
mod netlink;
mod offloads;
mod ring;
mod rings;
mod socket;
mod sys;

use std::io;
use std::time::{Duration, Instant};

pub use self::counters::Counters;
use self::device::{Device, Warn};
pub use self::hook::Run;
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
    refreshed: Instant,
}

impl Live {
    fn open(mut device: Device, ring_bytes: u64, warn: Warn) -> Result<Self, Fault> {
        let mut rings = Rings::new(ring_bytes, warn);
        device.attach(&mut rings)?;
        Ok(Self { device, rings, refreshed: Instant::now() })
    }

    /// Returns false if no frame can be read yet.
    #[cold]
    fn next_block(&mut self) -> io::Result<bool> {
        if self.device.is_missing() || self.refreshed.elapsed() >= REFRESH_EVERY {
            self.refresh()?;
        }
        self.rings.find_frame()
    }

    fn refresh(&mut self) -> io::Result<()> {
        self.refreshed = Instant::now();
        self.rings.follow_rate();
        self.device.refresh(&mut self.rings)
    }
}

impl Frames for Live {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if !self.rings.has_frame()
            && !self.next_block().map_err(|error| Fault::Io(error).of(&self.device.name))?
        {
            return Ok(Next::Idle);
        }
        let frame = self.rings.take();
        let malformed = || io::Error::other("the kernel's ring holds a malformed frame");
        frame.map(Next::Frame).ok_or_else(|| Fault::Io(malformed()).of(&self.device.name))
    }

    fn counters(&mut self) -> Option<Counters> {
        // A failure that lasts is reported by `next`.
        let _ = self.refresh();
        Some(self.device.counters(&mut self.rings))
    }
}
