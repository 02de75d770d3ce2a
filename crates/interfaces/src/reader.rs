//! Reads a capture's feeds one after another, as one stream in which each frame comes once.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use seine_model::BURST;

use super::feed::{Found, Ring, Safe};
use super::lull::Lull;
use super::notes::{clock_offset, is_step};
use super::overlap::Overlap;
use super::run::{Errand, Finder, Run};
use super::sys::wall_clock;
use super::watcher::{Books, End, LAPSE, Watching};
use super::{Counters, leftover};
use seine_capture::{Adoption, Borrower, Fault, Frames, Next, ReadError};

/// The borrower starts loading the later ones.
const PREFETCHED_FRAMES: usize = 16;
/// Shorter runs are read on one thread, which finds them in less time than it takes to wake another.
const FOUND_AHEAD_FROM_FRAMES: usize = 8_192;
/// A rest ends before frames at this speed would fill the ring.
const FASTEST_BYTES_PER_NS: u64 = 4;
/// One look takes less, unless the kernel's locks hold it up.
const LOOKS_WITHIN: Duration = Duration::from_millis(500);

pub struct Reader {
    name: String,
    watcher: Watching,
    /// The first is being read.
    rings: VecDeque<Box<dyn Ring>>,
    /// How many frames have been found in it.
    found: u64,
    /// The last of them, and how many of those have been read.
    run: Run,
    read: usize,
    run_frames: usize,
    /// How many frames it has given, from the rings before this one and from all.
    given: [u64; 2],
    /// The drops of the rings before this one.
    earlier_drops: u64,
    /// The clock's offset as the ring's notes have it, and a new one with the frames given before it.
    clock_offset: i64,
    stepped: Option<(u64, i64)>,
    /// The watcher's last look before the lapse that it has last waited out.
    lapsed_at: Option<Instant>,
    search: Option<JoinHandle<Vec<Box<dyn Frames>>>>,
    /// The next run and how its search ended, if it has been found already. Otherwise it is only room.
    ahead: (Run, Option<io::Result<()>>),
    finder: Option<Finder>,
    /// Its frames that the next ring may hold too.
    noted: Overlap,
    /// Those of the ring before it, and how many of its own frames may be among them.
    earlier: (Overlap, u64),
    woke: Instant,
    lull: Lull,
    has_said_idle: bool,
}

impl Reader {
    pub fn new(name: &str, watcher: Watching) -> Self {
        let (rings, found, run, read, noted, earlier, has_said_idle) = Default::default();
        let (name, woke) = (name.into(), Instant::now());
        let (run_frames, ahead, finder) = (BURST, Default::default(), None);
        let clock_offset = clock_offset() - watcher.books().adoption.map_or(0, |it| it.clock_step);
        Self {
            name,
            watcher,
            rings,
            found,
            run,
            read,
            run_frames,
            given: [0; 2],
            earlier_drops: 0,
            clock_offset,
            stepped: None,
            lapsed_at: None,
            search: None,
            ahead,
            finder,
            noted,
            earlier,
            woke,
            lull: Lull::default(),
            has_said_idle,
        }
    }

    /// The kernel wakes nobody, since that would cost it more than to copy the frames.
    fn rest(&mut self) {
        let fills_in =
            self.rings.front().map_or(u64::MAX, |ring| ring.bytes() / FASTEST_BYTES_PER_NS);
        let rest = self.lull.rest(Duration::from_nanos(fills_in));
        thread::sleep(rest.saturating_sub(self.woke.elapsed()));
        self.lull.note(rest, self.woke.elapsed());
        self.woke = Instant::now();
    }

    /// Frames that are read before the watcher has looked would go ahead of the news of a loss among them.
    fn await_look(&mut self) {
        let mut waiting = None;
        loop {
            let Books { looked_at, doubting_looks, .. } = *self.watcher.books();
            if looked_at.is_none_or(|at| at.elapsed() < LAPSE) || looked_at == self.lapsed_at {
                return;
            }
            waiting.take_if(|(looks, _)| *looks < doubting_looks);
            if waiting.get_or_insert((doubting_looks, Instant::now())).1.elapsed() >= LOOKS_WITHIN {
                self.lapsed_at = looked_at;
                return;
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// It must have caught up, so that all later frames are stamped by the present clock.
    fn note_clock(&mut self) {
        let offset = clock_offset();
        if is_step(offset - mem::replace(&mut self.clock_offset, offset)) {
            self.stepped = Some((self.given[1], offset));
        }
    }

    /// The run stays empty only if no frame is at hand.
    fn next_run(&mut self) -> io::Result<()> {
        self.run.clear();
        self.read = 0;
        while self.run.found.is_empty() && self.look().inspect_err(|_| self.run.clear())? {}
        if !self.run.found.is_empty() {
            self.lull = Lull::default();
        }
        self.run.found.iter().take(PREFETCHED_FRAMES).for_each(Found::prefetch);
        Ok(())
    }

    /// Says whether it got any further.
    fn look(&mut self) -> io::Result<bool> {
        if let Some(outcome) = self.ahead.1.take() {
            mem::swap(&mut self.run, &mut self.ahead.0);
            outcome?;
        } else if let Some(ring) = self.rings.front_mut() {
            ring.find(self.run_frames, &mut self.run.found)?;
        }
        // After the search, so that it knows of every feed that may hold the same frames.
        let (end, is_replaced, has_news) = {
            let mut books = self.watcher.books();
            books.failure.take().map_or(Ok(()), Err)?;
            let has_news = !books.new_rings.is_empty();
            self.rings.append(&mut books.new_rings);
            (books.ends.front().copied(), books.is_replacing || !books.ends.is_empty(), has_news)
        };
        if let Some(End { frames, drops, overlap }) = end {
            self.run.found.truncate(frames.saturating_sub(self.found) as usize);
            if self.run.found.is_empty() && self.found >= frames {
                self.run.clear();
                self.watcher.books().ends.pop_front();
                (self.found, self.earlier) = (0, (mem::take(&mut self.noted), overlap));
                (self.given[0], self.earlier_drops) = (self.given[1], self.earlier_drops + drops);
                // Unmapping takes a while.
                let spent = self.rings.pop_front();
                let _ = thread::Builder::new().name("ring".into()).spawn(|| drop(spent));
                return Ok(true);
            }
        }
        let found = self.run.found.len();
        if is_replaced || self.found < self.earlier.1 {
            self.pass_over_repeats(is_replaced);
        }
        let kept = self.run.found.len();
        if kept != self.run.frames.len() {
            // SAFETY: the first ring has found them, and keeps them until the run is cleared.
            unsafe { self.run.make_frames() };
        }
        self.found += found as u64;
        self.given[1] += kept as u64;
        self.watcher.books().read.add(kept - self.run.sent, self.run.sent, found - kept);
        Ok(found > 0 || has_news)
    }

    #[cold]
    fn pass_over_repeats(&mut self, is_replaced: bool) {
        let (earlier, overlap) = &mut self.earlier;
        let is_last = self.found + self.run.found.len() as u64 >= *overlap;
        self.run.found.retain(|found| {
            // SAFETY: the first ring has just found it.
            let frame = unsafe { found.frame() };
            if is_replaced {
                self.noted.note(&frame);
            }
            !earlier.take(&frame)
        });
        if is_last {
            *earlier = Overlap::default();
        }
    }
}

impl Frames for Reader {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.read == self.run.frames.len() {
            if self.has_said_idle {
                self.note_clock();
                self.rest();
            }
            self.next_run().map_err(|error| Fault::Io(error).of(&self.name))?;
            self.has_said_idle = self.run.frames.is_empty();
        }
        let Some(&frame) = self.run.frames.get(self.read) else { return Ok(Next::Idle) };
        self.read += 1;
        Ok(Next::Frame(frame))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let end = self.run.frames.len().min(self.read + most.min(self.run_frames));
        let (found, frames) =
            (&self.run.found[self.read..end], &mut self.run.frames[self.read..end]);
        let is_time = frames.len() >= FOUND_AHEAD_FROM_FRAMES
            && self.ahead.1.is_none()
            && self.rings.front().is_some_and(|ring| ring.has_more());
        if is_time && self.finder.is_none() {
            self.finder = Finder::start().ok();
        }
        let read = if let Some(finder) = self.finder.as_ref().filter(|_| is_time)
            && let Some(ring) = self.rings.pop_front()
        {
            let errand =
                Errand { ring, wanted: self.run_frames, run: mem::take(&mut self.ahead.0) };
            let (read, (errand, outcome)) = finder.during(errand, || borrower(frames));
            self.rings.push_front(errand.ring);
            self.ahead = (errand.run, Some(outcome));
            read
        } else if frames.is_empty() {
            0
        } else {
            borrower(frames)
        };
        for (frame, found) in frames.iter_mut().zip(found).skip(read) {
            // SAFETY: as in `look`.
            *frame = unsafe { found.frame() };
        }
        self.read += read;
        read
    }

    fn set_run_frames(&mut self, frames: usize) {
        self.run_frames = frames;
    }

    fn adoption(&self) -> Option<Adoption> {
        self.watcher.books().adoption
    }

    fn claim_leftovers(&mut self) -> Option<Vec<Box<dyn Frames>>> {
        let Some(holders) = self.watcher.holders.clone() else { return Some(Vec::new()) };
        if self.search.is_none() {
            let (books, warn) = (self.watcher.books(), self.watcher.warn);
            let own = (books.interface, books.counters.port);
            let search = move || leftover::claim(&holders, own, warn);
            self.search = thread::Builder::new().name("holder".into()).spawn(search).ok();
        }
        Some(self.search.take_if(|it| it.is_finished())?.join().expect("a panic aborts"))
    }

    fn release(&mut self, frames: u64, drops: u64) {
        let mut books = self.watcher.books();
        if let Some((_, offset)) = self.stepped.take_if(|(before, _)| frames > *before) {
            books.held().inspect(|held| held.notes.set_clock_offset(offset));
        }
        if let Some(ring) = self.rings.front_mut() {
            let its_own = drops.saturating_sub(self.earlier_drops + books.counters.kernel_drops);
            let drops = books.ends.front().map_or(its_own, |end| end.drops.min(its_own));
            ring.release(Safe { frames: frames.saturating_sub(self.given[0]), drops });
        }
        if frames >= self.given[0] && books.ends.is_empty() && !books.stopped.is_empty() {
            // Closing a feed waits for the kernel.
            let spent = mem::take(&mut books.stopped);
            let _ = thread::Builder::new().name("ring".into()).spawn(|| drop(spent));
        }
    }

    fn counters(&mut self) -> Option<Counters> {
        self.await_look();
        let mut books = self.watcher.books();
        let newest = books.new_rings.back().or(self.rings.back());
        let ring_percent = newest.map_or(0, |ring| ring.percent_full());
        let is_up = books.counters.is_up & !mem::take(&mut books.has_been_down);
        let kernel_drops = books.kernel_drops();
        let read_at = wall_clock();
        Some(Counters { kernel_drops, is_up, read_at, ring_percent, ..books.counters })
    }

    fn kernel_drops(&mut self) -> u64 {
        self.watcher.books().kernel_drops()
    }
}
