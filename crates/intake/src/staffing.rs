//! How many threads read one tap. One is the cheapest, so there are more only while it would be half busy.

use std::time::Duration;

use seine_batch::Task;
use seine_model::{BURST, Time};

use crate::actor::{Executor, Job};

/// One slow turn may only have been preempted. A wrong guess costs little, and a late one costs frames.
const SLOW_TURNS: u32 = 2;
/// A reader that keeps up has no full turns, so a pause in them also ends a row of slow ones.
const ROW_ENDS_AFTER: Duration = Duration::from_secs(1);
/// Half of its threads go once the others would have been enough for so long.
const IDLE_AFTER: Duration = Duration::from_secs(10);

/// The threads that a tap may use. By default it has only its own.
#[derive(Default)]
pub struct Threads {
    pub executor: Option<Box<dyn Executor>>,
    /// How often their number is doubled at least, and at most.
    pub least_doublings: u32,
    pub most_doublings: u32,
}

#[derive(Default)]
pub struct Staffing {
    allowed: Threads,
    doublings: u32,
    /// When the last turn began and how much packet time it read, if it never waited for frames.
    full_turn: Option<(Duration, Time)>,
    /// How many came in a row, and when the last ended.
    slow_turns: u32,
    slow_at: Duration,
    /// When it last needed all of its threads.
    needed_at: Duration,
}

impl Staffing {
    pub fn new(allowed: Threads) -> Self {
        Self { doublings: allowed.least_doublings, allowed, ..Self::default() }
    }

    pub fn threads(&self) -> usize {
        1 << self.doublings
    }

    /// How many frames to take at once. A short run stays in one core's cache.
    pub fn run_frames(&self) -> usize {
        if self.doublings > 0 { usize::MAX } else { 16 * BURST }
    }

    pub fn note_full_turn(&mut self, began: Duration, read: Time) {
        self.full_turn = Some((began, read));
    }

    pub fn begin_turn(&mut self, now: Duration) {
        let before = self.doublings;
        if let Some((began, read)) = self.full_turn.take() {
            let is_busier_than = |parts: u32| parts * (now - began) > Duration::from_nanos(read);
            let earlier = if began < self.slow_at + ROW_ENDS_AFTER { self.slow_turns } else { 0 };
            (self.slow_turns, self.slow_at) =
                (if is_busier_than(2) { earlier + 1 } else { 0 }, now);
            self.needed_at = if is_busier_than(4) { now } else { self.needed_at };
        }
        if self.slow_turns >= SLOW_TURNS && self.doublings < self.allowed.most_doublings {
            (self.doublings, self.slow_turns) = (self.doublings + 1, 0);
        } else if now >= self.needed_at + IDLE_AFTER
            && self.doublings > self.allowed.least_doublings
        {
            (self.doublings, self.slow_turns, self.needed_at) = (self.doublings - 1, 0, now);
        }
        if self.doublings != before {
            tracing::debug!(threads = self.threads(), "a tap's threads follow its load");
        }
    }

    pub(crate) fn run(&mut self, threads: usize, tasks: Vec<Task>) {
        let mut tasks = Vec::from_iter(tasks.into_iter().map(Some));
        if let Some(executor) = &mut self.allowed.executor {
            let jobs = tasks.iter_mut().map(|task| {
                Box::new(|| {
                    task.take().into_iter().for_each(|task| task());
                    Ok(())
                }) as Job
            });
            if let Err(error) = executor.run(threads, jobs.collect()) {
                tracing::warn!(%error, "cannot start threads, so one does all the work");
            }
        }
        tasks.into_iter().flatten().for_each(|task| task());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads after full turns that each read 10 ms of frames after a pause, and took so many.
    fn threads_after(pause_ms: u64, took_ms: impl IntoIterator<Item = u64>) -> usize {
        let mut staffing = Staffing::new(Threads { most_doublings: 2, ..Threads::default() });
        let mut now = Duration::ZERO;
        for took in took_ms {
            now += Duration::from_millis(pause_ms);
            staffing.note_full_turn(now, 10_000_000);
            now += Duration::from_millis(took);
            staffing.begin_turn(now);
        }
        staffing.threads()
    }

    #[test]
    fn a_reader_that_stays_half_busy_soon_gets_more_threads() {
        assert_eq!(threads_after(0, [4; 100]), 1);
        assert_eq!(threads_after(0, [1, 500, 1, 90, 1]), 1);
        assert_eq!(threads_after(60_000, [20; 100]), 1);
        assert_eq!(threads_after(0, [6, 6, 4, 4]), 2);
        assert_eq!(threads_after(0, [20; 4]), 4);
        assert_eq!(threads_after(0, [20; 100]), 4);
    }

    #[test]
    fn it_keeps_them_only_while_half_as_many_would_be_half_busy() {
        let later = |took, turns| threads_after(10, [20; 4].into_iter().chain(vec![took; turns]));
        assert_eq!([later(3, 9_000), later(2, 800), later(2, 900), later(2, 9_000)], [4, 4, 2, 1]);
    }
}
