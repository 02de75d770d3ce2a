//! Captures with an eBPF program at an interface's traffic-control hooks. That spares the kernel
//! most of what a packet socket costs it, and takes Linux 6.6 and `CAP_BPF`.

mod ring;

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use aya::programs::tc::{SchedClassifierLink, TcAttachOptions};
use aya::programs::{LinkOrder, SchedClassifier, TcAttachType};

use self::ring::Ring;
pub use self::ring::Run;
use super::device::{Capture, Device, Warn};
use super::netlink::Link;
use super::socket::{PacketSocket, Totals};
use super::{Counters, HANDOVER_DELAY, REFRESH_EVERY};
use crate::{Fault, Frames, Next, ReadError};

const PROGRAMS: [(&str, TcAttachType); 2] =
    [("seine_received", TcAttachType::Ingress), ("seine_sent", TcAttachType::Egress)];
/// A large ring can take seconds to allocate, so a capture starts on one of this size.
const FIRST_RING_BYTES: u64 = 128 << 20;
/// A rest ends before frames at this speed would fill the ring.
const FASTEST_BYTES_PER_NS: u64 = 4;
/// Far longer than a program runs for one frame.
const LONGEST_COPY: Duration = Duration::from_millis(100);

/// Gives the device back where it cannot be captured this way.
pub fn open(mut device: Device, bytes: u64, warn: Warn) -> Result<Box<dyn Frames>, Box<Device>> {
    let hook = (may_load() && device.is_ethernet()).then(|| Hook::new(bytes, warn).ok()).flatten();
    match hook.and_then(|mut hook| device.attach(&mut hook).is_ok().then_some(hook)) {
        Some(hook) => Ok(Box::new(Hooked { device, hook, refreshed: Instant::now() })),
        None => Err(device.into()),
    }
}

/// Trying is not enough, since a service manager's filter may kill the process for that.
fn may_load() -> bool {
    const SYS_ADMIN_OR_BPF: u64 = 1 << 21 | 1 << 39;

    let status = fs::read_to_string("/proc/thread-self/status").unwrap_or_default();
    let effective = status.lines().find_map(|line| line.strip_prefix("CapEff:"));
    let effective = effective.and_then(|bits| u64::from_str_radix(bits.trim(), 16).ok());
    effective.is_some_and(|bits| bits & SYS_ADMIN_OR_BPF != 0)
}

struct Hooked {
    device: Device,
    hook: Hook,
    refreshed: Instant,
}

impl Hooked {
    fn refresh(&mut self) -> io::Result<()> {
        self.refreshed = Instant::now();
        self.hook.refresh()?;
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
    /// One for each of [`PROGRAMS`], while the interface is there.
    links: Vec<SchedClassifierLink>,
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
            ring: loaded_ring(first_bytes)?,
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

    fn refresh(&mut self) -> io::Result<()> {
        // The programs would follow their interface into another namespace.
        if self.is_orphan() {
            self.links.clear();
        } else if self.links.len() < PROGRAMS.len() {
            return Err(io::Error::other("the capture's program is no longer on the interface"));
        }
        self.grown.iter().chain([&self.ring]).for_each(Ring::follow_leap_seconds);
        let grown = self.growing.take_if(|thread| thread.is_finished());
        match grown.map(|thread| thread.join().expect("a panic aborts")) {
            Some(Ok(ring)) => return self.move_to(ring),
            Some(Err(error)) => {
                let kept = FIRST_RING_BYTES >> 20;
                (self.warn)(&format!("cannot have a ring of over {kept} MiB: {error}"));
            }
            None => {}
        }
        Ok(())
    }

    /// Each frame goes to exactly one of the rings.
    fn move_to(&mut self, mut ring: Ring) -> io::Result<()> {
        for (link, (name, _)) in std::mem::take(&mut self.links).into_iter().zip(PROGRAMS) {
            let program = program(&mut ring, name)?;
            match program.attach_to_link(link).and_then(|id| program.take_link(id)) {
                Ok(link) => self.links.push(link),
                Err(_) if self.is_orphan() => {}
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        // SAFETY: the call takes no pointer. It returns once every program that had begun has ended.
        if unsafe { libc::syscall(libc::SYS_membarrier, libc::MEMBARRIER_CMD_GLOBAL, 0, 0) } < 0 {
            thread::sleep(LONGEST_COPY);
        }
        self.grown = Some(ring);
        Ok(())
    }
}

impl Capture for Hook {
    fn bind(&mut self, link: Option<&Link>) -> io::Result<()> {
        let link = link.filter(|link| link.hardware == libc::ARPHRD_ETHER);
        let link = link.ok_or_else(|| io::Error::other("the interface is not Ethernet"))?;
        self.links.clear();
        self.watcher = Some(PacketSocket::watching(link.index)?);
        for (name, direction) in PROGRAMS {
            let program = program(self.grown.as_mut().unwrap_or(&mut self.ring), name)?;
            // Another program could drop or change a frame.
            let first = TcAttachOptions::TcxOrder(LinkOrder::first());
            let attached = program.attach_with_options(&link.name, direction, first);
            match attached.and_then(|id| program.take_link(id)) {
                Ok(link) => self.links.push(link),
                Err(_) if self.is_orphan() => {
                    return Err(io::Error::from_raw_os_error(libc::ENODEV));
                }
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        if self.bytes > FIRST_RING_BYTES {
            let bytes = std::mem::take(&mut self.bytes);
            let thread = thread::Builder::new().name("ring".into());
            self.growing = Some(thread.spawn(move || loaded_ring(bytes))?);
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

fn loaded_ring(bytes: u64) -> io::Result<Ring> {
    let mut ring = Ring::new(bytes)?;
    for (name, _) in PROGRAMS {
        program(&mut ring, name)?.load().map_err(io::Error::other)?;
    }
    Ok(ring)
}

fn program<'a>(ring: &'a mut Ring, name: &str) -> io::Result<&'a mut SchedClassifier> {
    let program = ring.programs.program_mut(name).and_then(|program| program.try_into().ok());
    program.ok_or_else(|| io::Error::other(format!("the object has no program {name}")))
}
