//! Frames from a network interface.
//!
//! The kernel fills a *feed*, by a program in the kernel (`hook`) or through a packet socket
//! (`socket`). The `reader` empties it, and never waits for the kernel's locks. All that can wait is
//! done by the `watcher`, a thread that follows the interface and replaces the feed when it must.

mod adoption;
mod audit;
mod card;
mod counters;
mod device;
mod ethtool;
mod fallen;
mod feed;
mod holder;
mod hook;
mod leftover;
mod lull;
mod memory;
mod mirror;
mod netlink;
mod notes;
mod overlap;
mod reader;
mod run;
mod shared;
mod socket;
mod sys;
mod time_service;
mod watcher;

use seine_capture::{Counters, Frames, HANDOVER_DELAY, ReadError};

use self::device::Device;
pub use self::device::share_frames;
pub use self::holder::{Custody, hold_ring};
pub use self::memory::{RING_BYTES, default_ring_bytes};
use self::reader::Reader;
pub use self::time_service::is_clock_synchronised;
use self::watcher::Watcher;

/// Tells the user of a change to an interface.
pub type Warn = fn(&str);

/// Captures from an interface in promiscuous mode, or from all of them for `any`.
///
/// It brings the interface up and turns off the offloads that merge frames, and tells `warn` of that.
pub fn open_live(
    interface: &str,
    ring_bytes: u64,
    warn: Warn,
) -> Result<Box<dyn Frames>, ReadError> {
    open_tap(interface, false, ring_bytes, None, warn)
}

/// The same for a tap. It waits for an interface that is gone if that `may_be_gone`. With `custody`, its
/// ring outlives this process, and it goes on in one that has outlived another.
pub fn open_tap(
    interface: &str,
    may_be_gone: bool,
    ring_bytes: u64,
    custody: Option<Custody>,
    warn: Warn,
) -> Result<Box<dyn Frames>, ReadError> {
    let device = Device::find(interface, may_be_gone, custody.as_ref().map(|it| &*it.folder), warn);
    let watcher = device.and_then(|device| Watcher::start(device, ring_bytes, custody, warn));
    Ok(Box::new(Reader::new(interface, watcher.map_err(|it| it.of(interface))?)))
}
