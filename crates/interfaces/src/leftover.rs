//! A ring that an ended process has left, and that this one does not go on with. It is read beside the
//! process's own, and its holder stays until it is dismissed.

use std::thread;

use seine_capture::{Adoption, Borrower, Counters, Fault, Frames, Next, ReadError};
use seine_model::BURST;

use super::Warn;
use super::adoption::{self, Adopted, Held, Orphan};
use super::device::Wear;
use super::feed::Feed;
use super::holder::Holders;
use super::run::Run;
use super::sys::wall_clock;

/// A ring that is this full has dropped its frames after those that it has.
const FULL_FROM_PERCENT: u8 = 90;

struct Leftover {
    /// `None` only as it is dropped.
    feed: Option<Feed>,
    adoption: Adoption,
    counters: Counters,
    /// How many more frames it has, unless the kernel goes on adding to them.
    left: Option<u64>,
    run: Run,
    read: usize,
}

/// Takes the index and the port of what this process captures.
pub fn claim(holders: &Holders, own: (u32, u64), warn: Warn) -> Vec<Box<dyn Frames>> {
    let orphans = adoption::orphans(holders, own.0, warn).into_iter();
    orphans.filter_map(|it| Some(Box::new(Leftover::open(it, own)?) as _)).collect()
}

impl Leftover {
    fn open(orphan: Orphan, (own_interface, own_port): (u32, u64)) -> Option<Self> {
        let interface = orphan.interface;
        let Adopted { mut feed, since, notes, .. } = orphan.resume().ok()?;
        feed.inlet.spare();
        let port = if interface.is_none_or(|it| it == own_interface) { own_port } else { 0 };
        let place = notes.place().unwrap_or(Counters { port, ..Counters::default() });
        let meanwhile = notes.meanwhile(since, interface.and_then(Wear::of));
        let totals = feed.inlet.totals();
        // What came after its last frame is a gap between two captures, which the interface counts.
        let is_full = totals.drops > 0 && feed.ring.percent_full() >= FULL_FROM_PERCENT;
        let counters = Counters {
            seen_before: place.seen_before.wrapping_add_unsigned(feed.inlet.skipped().frames),
            kernel_drops: if is_full { 0 } else { totals.drops },
            is_up: !meanwhile.has_been_down,
            partial_looks: meanwhile.has_lacked_a_link.into(),
            ..place
        };
        Some(Self {
            feed: Some(feed),
            adoption: Adoption { since, clock_step: notes.clock_step() },
            counters,
            left: (is_full || interface.is_none()).then_some(totals.frames - totals.drops),
            run: Run::default(),
            read: 0,
        })
    }

    fn feed(&mut self) -> &mut Feed {
        self.feed.as_mut().expect("it has not been dropped")
    }
}

impl Frames for Leftover {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.read == self.run.frames.len() {
            let mut run = std::mem::take(&mut self.run);
            run.clear();
            self.read = 0;
            if self.left == Some(0) {
                return Ok(Next::End);
            }
            let found = self.feed().ring.find(BURST, &mut run.found);
            found.map_err(|error| Fault::Io(error).of("a ring that a crash has left"))?;
            if let Some(left) = &mut self.left {
                run.found.truncate(*left as usize);
                *left -= run.found.len() as u64;
            }
            // SAFETY: the ring has found them, and keeps them until the run is cleared.
            unsafe { run.make_frames() };
            self.run = run;
        }
        let Some(&frame) = self.run.frames.get(self.read) else { return Ok(Next::Idle) };
        self.read += 1;
        Ok(Next::Frame(frame))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let unread = self.run.frames[self.read..].iter().copied();
        let read = seine_capture::lend(unread.take(most), borrower);
        self.read += read;
        read
    }

    fn adoption(&self) -> Option<Adoption> {
        Some(self.adoption)
    }

    fn counters(&mut self) -> Option<Counters> {
        let counters = Counters { read_at: wall_clock(), ..self.counters };
        self.counters.is_up = true;
        Some(counters)
    }

    fn dismiss(&mut self) {
        self.feed().inlet.held().into_iter().for_each(Held::dismiss);
    }
}

impl Drop for Leftover {
    fn drop(&mut self) {
        // Unmapping takes a while.
        let feed = self.feed.take();
        let _ = thread::Builder::new().name("ring".into()).spawn(|| drop(feed));
    }
}
