//! Captures with an eBPF program at an interface's traffic-control hooks. That spares the kernel
//! most of what a packet socket costs it, and takes Linux 6.6 and `CAP_BPF`.

mod assembler;
mod bpf;
mod program;
mod ring;

use std::io;
use std::os::fd::OwnedFd;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use self::bpf::Direction;
use self::program::load;
use self::ring::Ring;
pub use self::ring::Run;
use super::device::{Capture, Device, Warn};
use super::netlink::Link;
use super::socket::{PacketSocket, Totals};
use super::{Counters, HANDOVER_DELAY, REFRESH_EVERY};
use crate::{Fault, Frames, Next, ReadError};

const DIRECTIONS: [Direction; 2] = [Direction::Received, Direction::Sent];
/// A large ring can take seconds to allocate, so a capture starts on one of this size.
const FIRST_RING_BYTES: u64 = 128 << 20;
/// A rest ends before frames at this speed would fill the ring.
const FASTEST_BYTES_PER_NS: u64 = 4;
/// Far longer than a program runs for one frame.
const LONGEST_COPY: Duration = Duration::from_millis(100);

/// Gives the device back where it cannot be captured this way.
pub fn open(mut device: Device, bytes: u64, warn: Warn) -> Result<Box<dyn Frames>, Box<Device>> {
    let hook = (bpf::is_permitted() && device.is_ethernet())
        .then(|| Hook::new(bytes, warn).ok())
        .flatten();
    match hook.and_then(|mut hook| device.attach(&mut hook).is_ok().then_some(hook)) {
        Some(hook) => Ok(Box::new(Hooked { device, hook, refreshed: Instant::now() })),
        None => Err(device.into()),
    }
}

struct Hooked {
    device: Device,
    hook: Hook,
    refreshed: Instant,
}

impl Hooked {
    fn refresh(&mut self) -> io::Result<()> {
        self.refreshed = Instant::now();
        self.hook.refresh();
        self.device.refresh(&mut self.hook)
    }
}

impl Frames for Hooked {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.device.is_missing() || self.refreshed.elapsed() >= REFRESH_EVERY {
            self.refresh().map_err(|error| Fault::Io(error).of(&self.device.name))?;
        }
        let frame = self.hook.has_frame().then(|| self.hook.ring.run().next()).flatten();
        Ok(frame.map_or(Next::Idle, Next::Frame))
    }

    fn run(&mut self) -> Option<Run<'_>> {
        Some(self.hook.ring.run())
    }

    fn counters(&mut self) -> Option<Counters> {
        // A failure that lasts is reported by `next`.
        let _ = self.refresh();
        Some(self.device.counters(&mut self.hook))
    }
}

struct Hook {
    /// One for each of [`DIRECTIONS`], while the interface is there.
    links: Vec<OwnedFd>,
    /// Receives nothing, but learns when the interface is deleted or leaves the namespace.
    watcher: Option<PacketSocket>,
    ring: Ring,
    /// The large ring while it is allocated, and then while the first still holds frames.
    growing: Option<JoinHandle<io::Result<Ring>>>,
    grown: Option<Ring>,
    closed: Totals,
    /// The size of the large ring, until it has been asked for.
    bytes: u64,
    warn: Warn,
    rest: Duration,
    woke: Instant,
    has_said_idle: bool,
}

impl Hook {
    fn new(bytes: u64, warn: Warn) -> io::Result<Self> {
        let first_bytes = bytes.min(FIRST_RING_BYTES);
        Ok(Self {
            links: Vec::new(),
            watcher: None,
            ring: Ring::new(first_bytes)?,
            growing: None,
            grown: None,
            closed: Totals::default(),
            bytes,
            warn,
            rest: Duration::from_nanos(first_bytes / FASTEST_BYTES_PER_NS).min(HANDOVER_DELAY),
            woke: Instant::now(),
            has_said_idle: false,
        })
    }

    /// As [`Ring::has_frame`]. It first waits if it said no the last time, since the kernel wakes
    /// nobody: that would cost it more than the copy.
    fn has_frame(&mut self) -> bool {
        if self.has_said_idle {
            thread::sleep(self.rest.saturating_sub(self.woke.elapsed()));
            self.woke = Instant::now();
        }
        if !self.ring.has_frame()
            && let Some(grown) = self.grown.take()
        {
            let first = std::mem::replace(&mut self.ring, grown);
            self.closed = first.totals();
            let _ = thread::Builder::new().name("ring".into()).spawn(|| drop(first));
        }
        self.has_said_idle = !self.ring.has_frame();
        !self.has_said_idle
    }

    fn refresh(&mut self) {
        // The programs would follow their interface into another namespace.
        if self.is_orphan() {
            self.links.clear();
        }
        self.grown.iter().chain([&self.ring]).for_each(Ring::follow_leap_seconds);
        let grown = self.growing.take_if(|thread| thread.is_finished());
        match grown.map(|thread| thread.join().expect("a panic aborts")) {
            Some(Ok(ring)) => self.move_to(ring),
            Some(Err(error)) => {
                let kept = FIRST_RING_BYTES >> 20;
                (self.warn)(&format!("cannot have a ring of over {kept} MiB: {error}"));
            }
            None => {}
        }
    }

    /// Each frame goes to exactly one of the rings.
    fn move_to(&mut self, ring: Ring) {
        let ring = self.grown.insert(ring);
        let replace = |(link, direction)| bpf::replace(link, &load(ring, direction)?);
        if self.links.iter().zip(DIRECTIONS).try_for_each(replace).is_err() {
            // The device binds it again, and counts what it has missed.
            (self.links, self.watcher) = (Vec::new(), None);
        }
        // SAFETY: the call takes no pointer. It returns once every program that had begun has ended.
        if unsafe { libc::syscall(libc::SYS_membarrier, libc::MEMBARRIER_CMD_GLOBAL, 0, 0) } < 0 {
            thread::sleep(LONGEST_COPY);
        }
    }
}

impl Capture for Hook {
    fn bind(&mut self, link: Option<&Link>) -> io::Result<()> {
        let link = link.filter(|link| link.hardware == libc::ARPHRD_ETHER);
        let link = link.ok_or_else(|| io::Error::other("the interface is not Ethernet"))?;
        (self.links, self.watcher) = (Vec::new(), None);
        let watcher = PacketSocket::watching(link.index)?;
        for direction in DIRECTIONS {
            let program = load(self.grown.as_ref().unwrap_or(&self.ring), direction)?;
            self.links.push(bpf::attach(&program, link.index, direction)?);
        }
        self.watcher = Some(watcher);
        if self.bytes > FIRST_RING_BYTES {
            let bytes = std::mem::take(&mut self.bytes);
            let thread = thread::Builder::new().name("ring".into());
            self.growing = Some(thread.spawn(move || Ring::new(bytes))?);
        }
        Ok(())
    }

    fn is_orphan(&self) -> bool {
        self.watcher.as_ref().is_none_or(PacketSocket::is_orphan)
    }

    fn totals(&mut self) -> Totals {
        let rings = self.grown.iter().chain([&self.ring]);
        rings.fold(self.closed, |sum, ring| sum + ring.totals())
    }
}
