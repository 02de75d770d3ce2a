//! Captures with an eBPF program at an interface's traffic-control hooks. That spares the kernel
//! most of what a packet socket costs it, and takes Linux 6.6 and `CAP_BPF`.

mod assembler;
mod bookmark;
mod bpf;
mod merge;
mod pool;
mod program;

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::{fs, io, thread};

use seine_model::{SECOND, Time};

use self::bookmark::Bookmark;
use self::bpf::Direction;
pub use self::bpf::is_permitted;
use self::merge::Merge;
use self::pool::Pool;
use super::Warn;
use super::adoption::{Held, Keeping, Layout, Left};
use super::feed::{Feed, Inlet, Totals};
use super::memory::{FIRST_RING_BYTES, RING_BYTES};
use super::sys::clock;

pub const DIRECTIONS: [Direction; 2] = [Direction::Received, Direction::Sent];
/// A process that is paused cannot notice that frames have become wanted, so its word runs out.
const UNWANTED_FOR: Time = SECOND / 2;

pub fn feed(interface: u32, bytes: u64, keeping: Option<Keeping>, warn: Warn) -> io::Result<Feed> {
    // A real-time kernel may interrupt the program with another run of it, in the same lane.
    if fs::read_to_string("/proc/sys/kernel/version")?.contains("PREEMPT_RT") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let pool = Arc::new(Pool::new(bytes, clock(libc::CLOCK_REALTIME))?);
    let programs = DIRECTIONS.iter().map(|&direction| program::load(&pool, direction));
    let programs = programs.collect::<io::Result<_>>()?;
    (0..pool.segments_for(FIRST_RING_BYTES)).try_for_each(|segment| pool.grow(segment, || ()))?;
    let held = keeping.and_then(|keeping| keeping.hold(warn));
    run(interface, programs, Attached { pool, bytes, links: Mutex::default(), held }, warn)
}

/// Takes the links and the pool, as [`Attached::announce`] gave them.
pub fn reopen(links: Vec<OwnedFd>, pool: Vec<OwnedFd>, bytes: u64, warn: Warn) -> Option<Left> {
    let pool = Arc::new(Pool::adopt(bytes, Some(pool).filter(|it| it.len() > 2)?).ok()?);
    let since = Bookmark::load(&pool).time;
    let resume = Box::new(move |held| {
        let attached = Attached { pool, bytes, links: links.into(), held: Some(held) };
        run(0, Vec::new(), attached, warn)
    });
    Some(Left { since, is_whole: false, resume })
}

fn run(interface: u32, programs: Vec<OwnedFd>, attached: Attached, warn: Warn) -> io::Result<Feed> {
    let (pool, is_held) = (attached.pool.clone(), attached.held.is_some());
    let from = Bookmark::load(&pool);
    let skipped = Totals { frames: from.frames() + from.drops, drops: from.drops };
    let mut hook =
        Hook { interface, programs, attached: attached.into(), skipped, is_spared: false };
    let (growing, rest) = (
        Arc::downgrade(&hook.attached),
        pool.segment_count()..pool.segments_for(*RING_BYTES.end()),
    );
    // A process without the right can still read what another has left.
    if is_permitted() {
        thread::Builder::new().name("ring".into()).spawn(move || grow(&growing, rest, warn))?;
    }
    hook.tend(false);
    Ok(Feed { ring: Box::new(Merge::new(pool, is_held)?), inlet: Box::new(hook) })
}

fn grow(attached: &Weak<Attached>, segments: impl Iterator<Item = usize>, warn: Warn) {
    let pool = || Some(attached.upgrade()?.pool.clone());
    for (segment, pool) in segments.map_while(|segment| Some((segment, pool()?))) {
        if let Err(error) =
            pool.grow(segment, || attached.upgrade().iter().for_each(|it| it.announce()))
        {
            let kept = (segment * pool.segment_bytes) >> 20;
            return warn(&format!("cannot have a ring of over {kept} MiB: {error}"));
        }
    }
}

/// Whether an interface is known to have a program that is not a Seine's.
pub fn has_stranger(interface: u32) -> bool {
    is_permitted() && DIRECTIONS.iter().any(|&direction| bpf::has_stranger(interface, direction))
}

/// Whether only one program sees what a hooked interface receives.
pub fn is_alone(interface: u32) -> bool {
    bpf::programs(interface, Direction::Received).count() == 1
}

/// All that the kernel needs to go on filling a pool.
struct Attached {
    pool: Arc<Pool>,
    bytes: u64,
    links: Mutex<Vec<OwnedFd>>,
    held: Option<Held>,
}

impl Attached {
    /// Gives the holder all that there is so far.
    fn announce(&self) {
        let links = self.links.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(held) = self.held.as_ref().filter(|_| !links.is_empty()) {
            let links = links.iter().map(AsFd::as_fd);
            held.keep(Layout::Hook, self.bytes, links.chain(self.pool.descriptors()));
        }
    }
}

struct Hook {
    /// One for each of [`DIRECTIONS`], and where they go, unless it is adopted.
    interface: u32,
    programs: Vec<OwnedFd>,
    attached: Arc<Attached>,
    /// What an earlier process has dealt with.
    skipped: Totals,
    is_spared: bool,
}

impl Drop for Hook {
    fn drop(&mut self) {
        self.attached.held.iter().filter(|_| !self.is_spared).for_each(Held::dismiss);
    }
}

impl Inlet for Hook {
    fn start(&mut self) -> io::Result<()> {
        let attach = |(program, direction)| bpf::attach(program, self.interface, direction);
        let links =
            self.programs.iter().zip(DIRECTIONS).map(attach).collect::<io::Result<Vec<_>>>()?;
        self.attached.links.lock().unwrap_or_else(PoisonError::into_inner).extend(links);
        self.attached.announce();
        Ok(())
    }

    fn stop(&mut self) -> bool {
        let Attached { pool, bytes, links, held: Some(held) } = &*self.attached else {
            return false;
        };
        let mut links = links.lock().unwrap_or_else(PoisonError::into_inner);
        held.keep(Layout::StoppedHook, *bytes, pool.descriptors());
        // Detaching waits for the kernel.
        let links = std::mem::take(&mut *links);
        let _ = thread::Builder::new().name("ring".into()).spawn(|| drop(links));
        true
    }

    fn totals(&mut self) -> Totals {
        let all = self.attached.pool.lanes().iter().fold(Totals::default(), |sum, lane| {
            let drops = lane.drops.load(Relaxed);
            sum + Totals { frames: lane.frames.load(Relaxed) + drops, drops }
        });
        all - self.skipped
    }

    fn skipped(&self) -> Totals {
        self.skipped
    }

    fn held(&self) -> Option<&Held> {
        self.attached.held.as_ref()
    }

    fn announce(&self) {
        self.attached.announce();
    }

    fn spare(&mut self) {
        self.is_spared = self.programs.is_empty();
    }

    fn tend(&mut self, are_frames_unwanted: bool) {
        let [atomic, civil] = [libc::CLOCK_TAI, libc::CLOCK_REALTIME].map(clock);
        let control = self.attached.pool.control();
        let ahead_s = (atomic.wrapping_sub(civil) as i64 as f64 / SECOND as f64).round() as u64;
        control.tai_ahead_ns.store(ahead_s * SECOND, Relaxed);
        let until = if are_frames_unwanted { civil + UNWANTED_FOR } else { 0 };
        control.ends_frames_until.store(until, Relaxed);
    }
}
