//! A network interface on a tap's wire, with a ring that can overflow.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use seine_capture::{Borrower, Counters, Frame, Frames, Next, ReadError, lend};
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

/// The place on the wire from which a ring that outlives its process has frames, once there is one.
pub type Bookmark = Arc<Mutex<Option<usize>>>;

struct Held {
    bookmark: Bookmark,
    /// The place of each frame that is read and not released, and how many are released.
    read: VecDeque<usize>,
    released: u64,
    adopted_since: Option<Time>,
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

    /// Lets its ring outlive the process, and goes on in one that has. Its link must have stayed up.
    pub fn hold(&mut self, bookmark: Bookmark) {
        let (opened_at, adopted) = (self.passed, *bookmark.lock());
        self.passed = *bookmark.lock().get_or_insert(opened_at);
        self.counters.seen -= (opened_at - self.passed) as u64;
        self.counters.seen_before = self.counters.seen as i64;
        let stamp_before = |place: usize| {
            let due = self.wire[place.saturating_sub(1)].due() + self.delay;
            due.saturating_add_signed(self.wall_error_ns)
        };
        let adopted_since = adopted.map(stamp_before);
        self.held = Some(Held { bookmark, read: VecDeque::new(), released: 0, adopted_since });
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

    fn adopted_since(&self) -> Option<Time> {
        self.held.as_ref()?.adopted_since
    }

    fn release(&mut self, frames: u64, _drops: u64) {
        let Some(held) = &mut self.held else { return };
        let more = frames - std::mem::replace(&mut held.released, frames);
        if let Some(last) = held.read.drain(..more as usize).next_back() {
            *held.bookmark.lock() = Some(last + 1);
        }
    }

    fn holds_through_a_crash(&self) -> bool {
        self.held.is_some()
    }

    fn counters(&mut self) -> Option<Counters> {
        self.receive();
        let Surroundings { true_wall, wall_error_ns, .. } = *self.surroundings.lock();
        Some(Counters { read_at: true_wall.saturating_add_signed(wall_error_ns), ..self.counters })
    }
}
