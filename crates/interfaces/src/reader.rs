//! Reads a capture's feeds one after another, as one stream in which each frame comes once.

use std::collections::VecDeque;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, mem, thread};

use seine_model::{BURST, Time};

use super::Counters;
use super::feed::{Found, Ring, Safe};
use super::lull::Lull;
use super::overlap::Overlap;
use super::run::{Errand, Finder, Run};
use super::watcher::{End, Watching};
use seine_capture::{Borrower, Fault, Frames, Next, ReadError};

/// The borrower starts loading the later ones.
const PREFETCHED_FRAMES: usize = 16;
/// Shorter runs are read on one thread, which finds them in less time than it takes to wake another.
const FOUND_AHEAD_FROM_FRAMES: usize = 8_192;
/// A rest ends before frames at this speed would fill the ring.
const FASTEST_BYTES_PER_NS: u64 = 4;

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
    released: u64,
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
            released: 0,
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

    fn adopted_since(&self) -> Option<Time> {
        self.watcher.books().adopted_since
    }

    fn release(&mut self, frames: u64, drops: u64) {
        self.released = frames;
        let mut books = self.watcher.books();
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

    fn holds_through_a_crash(&self) -> bool {
        let books = self.watcher.books();
        // A change of feeds can leave frames with no holder.
        let is_steady = !books.is_replacing && books.ends.is_empty() && books.stopped.is_empty();
        is_steady
            && self.released >= self.given[0]
            && self.rings.front().is_some_and(|it| it.holds_through_a_crash())
            && books.is_held()
    }

    fn counters(&mut self) -> Option<Counters> {
        let mut books = self.watcher.books();
        let newest = books.new_rings.back().or(self.rings.back());
        let ring_percent = newest.map_or(0, |ring| ring.percent_full());
        let is_up = books.counters.is_up & !mem::take(&mut books.has_been_down);
        let kernel_drops = books.kernel_drops();
        let read_at = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as u64);
        Some(Counters { kernel_drops, is_up, read_at, ring_percent, ..books.counters })
    }

    fn kernel_drops(&mut self) -> u64 {
        self.watcher.books().kernel_drops()
    }
}
