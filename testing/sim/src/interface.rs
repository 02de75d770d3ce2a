//! A network interface on a tap's wire, with a ring that can overflow.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use seine_capture::{Adoption, Borrower, Counters, Frame, Frames, Next, ReadError, lend};
use seine_model::Time;

use crate::traffic::Captured;

/// What an interface learns of the world before each turn of the process that reads it.
#[derive(Default)]
pub struct Surroundings {
    pub true_wall: Time,
    /// The error of the machine's clock, which stamps the frames.
    pub wall_error_ns: i64,
    /// The last read found nothing, so the next would wait.
    pub is_idle: bool,
    /// When the link is down, so that frames pass unseen.
    pub link_down: Range<Time>,
}

/// The rings that outlive their processes on one machine.
pub type Holders = Arc<Mutex<Vec<Ring>>>;

pub struct Ring {
    /// The place on the wire from which it has frames, and the clock's error as it stamped that one.
    bookmark: Arc<Mutex<(usize, i64)>>,
    owner: Weak<()>,
}

struct Held {
    holders: Holders,
    bookmark: Arc<Mutex<(usize, i64)>>,
    _owner: Arc<()>,
    /// The place of each frame that is read and not released, and how many are released.
    read: VecDeque<usize>,
    released: u64,
    adoption: Option<Adoption>,
}

pub struct Interface {
    wire: Arc<[Captured]>,
    /// Each frame's place on the wire, and its stamp.
    ring: VecDeque<(usize, Time)>,
    ring_frames: usize,
    /// The place of the next frame on the wire.
    passed: usize,
    delay: Time,
    counters: Counters,
    /// The clock's error as of the last look at the wire.
    wall_error_ns: i64,
    surroundings: Arc<Mutex<Surroundings>>,
    held: Option<Held>,
}

impl Interface {
    /// The frames that have passed by now are never seen. `series` names the machine.
    pub fn open(
        wire: &Arc<[Captured]>,
        (series, ring_frames, delay): (u64, usize, Time),
        surroundings: Arc<Mutex<Surroundings>>,
    ) -> Self {
        let Surroundings { true_wall, wall_error_ns, .. } = *surroundings.lock();
        let link_down = surroundings.lock().link_down.clone();
        let passed = wire.partition_point(|frame| frame.due() + delay < true_wall);
        let was_seen = |frame: &&Captured| !link_down.contains(&(frame.due() + delay));
        let seen = wire[..passed].iter().filter(was_seen).count() as u64;
        let named = Counters { series, port: series, ..Counters::default() };
        let counters = Counters { seen_before: seen as i64, seen, is_up: true, ..named };
        Self {
            wire: wire.clone(),
            ring: VecDeque::new(),
            ring_frames,
            passed,
            delay,
            counters,
            wall_error_ns,
            surroundings,
            held: None,
        }
    }

    /// Lets its ring outlive the process, and goes on in the newest that has. Its link must have stayed up.
    pub fn hold(&mut self, holders: Holders) {
        let owner = Arc::new(());
        let mut rings = holders.lock();
        let orphans = rings.iter_mut().filter(|ring| ring.owner.strong_count() == 0);
        let adopted = orphans.max_by_key(|ring| ring.bookmark.lock().0).map(|ring| {
            ring.owner = Arc::downgrade(&owner);
            ring.bookmark.clone()
        });
        let adoption = adopted.as_ref().map(|bookmark| self.go_back_to(*bookmark.lock()));
        let bookmark = adopted.unwrap_or_else(|| {
            let bookmark = Arc::new(Mutex::new((self.passed, self.wall_error_ns)));
            rings.push(Ring { bookmark: bookmark.clone(), owner: Arc::downgrade(&owner) });
            bookmark
        });
        drop(rings);
        let read = VecDeque::new();
        self.held = Some(Held { holders, bookmark, _owner: owner, read, released: 0, adoption });
    }

    /// The frames up to now are then stamped by the bookmark's clock.
    fn go_back_to(&mut self, (place, error_ns): (usize, i64)) -> Adoption {
        self.counters.seen -= (self.passed - place) as u64;
        self.counters.seen_before = self.counters.seen as i64;
        self.passed = place;
        let clock_step = std::mem::replace(&mut self.wall_error_ns, error_ns) - error_ns;
        let due = self.wire[place.saturating_sub(1)].due() + self.delay;
        Adoption { since: due.saturating_add_signed(error_ns), clock_step }
    }

    fn note_read(&mut self, frames: usize) {
        let read = self.ring.drain(..frames).map(|(place, _)| place);
        if let Some(held) = &mut self.held {
            held.read.extend(read);
        }
    }

    pub fn passed(&self) -> u64 {
        self.passed as u64
    }

    fn receive(&mut self) {
        let Surroundings { true_wall, wall_error_ns, ref link_down, .. } =
            *self.surroundings.lock();
        let error_ns = std::mem::replace(&mut self.wall_error_ns, wall_error_ns);
        while let Some(next) = self.wire.get(self.passed)
            && next.due() + self.delay <= true_wall
        {
            let is_seen = !link_down.contains(&(next.due() + self.delay));
            if is_seen && self.ring.len() < self.ring_frames {
                let stamp = (next.frame().time + self.delay).saturating_add_signed(error_ns);
                self.ring.push_back((self.passed, stamp));
            } else {
                self.counters.kernel_drops += u64::from(is_seen);
            }
            self.counters.seen += u64::from(is_seen);
            self.passed += 1;
        }
        self.counters.is_up = !link_down.contains(&true_wall);
        self.counters.ring_percent = (100 * self.ring.len() / self.ring_frames) as u8;
    }
}

fn frame(wire: &[Captured], (at, time): (usize, Time)) -> Frame<'_> {
    Frame { time, next_time: None, ..wire[at].frame() }
}

impl Frames for Interface {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        self.receive();
        self.surroundings.lock().is_idle = self.ring.is_empty();
        let next = self.ring.front().copied();
        self.note_read(next.is_some().into());
        Ok(next.map_or(Next::Idle, |held| Next::Frame(frame(&self.wire, held))))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let read = lend(self.ring.iter().take(most).map(|&held| frame(&self.wire, held)), borrower);
        self.note_read(read);
        read
    }

    fn adoption(&self) -> Option<Adoption> {
        self.held.as_ref()?.adoption
    }

    fn claim_leftovers(&mut self) -> Option<Vec<Box<dyn Frames>>> {
        let Some(Held { holders, .. }) = &self.held else { return Some(Vec::new()) };
        let orphans = holders.lock().iter().filter(|ring| ring.owner.strong_count() == 0).count();
        let claim = |_| {
            let device = (self.counters.series, self.ring_frames, self.delay);
            let mut ring = Self::open(&self.wire, device, self.surroundings.clone());
            ring.hold(holders.clone());
            Box::new(ring) as _
        };
        Some((0..orphans).map(claim).collect())
    }

    fn dismiss(&mut self) {
        if let Some(Held { holders, bookmark, .. }) = &self.held {
            holders.lock().retain(|ring| !Arc::ptr_eq(&ring.bookmark, bookmark));
        }
    }

    fn release(&mut self, frames: u64, _drops: u64) {
        let Some(held) = &mut self.held else { return };
        let more = frames - std::mem::replace(&mut held.released, frames);
        if let Some(last) = held.read.drain(..more as usize).next_back() {
            *held.bookmark.lock() = (last + 1, self.wall_error_ns);
        }
    }

    fn counters(&mut self) -> Option<Counters> {
        self.receive();
        let Surroundings { true_wall, wall_error_ns, .. } = *self.surroundings.lock();
        Some(Counters { read_at: true_wall.saturating_add_signed(wall_error_ns), ..self.counters })
    }
}
