//! How many threads read one tap. One is the cheapest, so there are more only once it is half busy.

use std::time::Duration;

use seine_model::Time;

use super::lanes::Lanes;
use crate::actor::Executor;

/// A few slow turns may only have been preempted, or have met fresh pages.
const SLOW_TURNS: u32 = 24;
/// But where a full turn spans less than this, the ring fills fast, and so few must do.
const DENSE_TURN: Time = 12_000_000;
const DENSE_SLOW_TURNS: u32 = 4;
/// A reader that keeps up has no full turns, so a pause in them also ends a row of slow ones.
const ROW_ENDS_AFTER: Duration = Duration::from_secs(1);

/// The threads that a tap may use. By default it has only its own.
#[derive(Default)]
pub struct Threads {
    pub executor: Option<Box<dyn Executor>>,
    /// How often their number is doubled at the start, and at most.
    pub first_doublings: u32,
    pub most_doublings: u32,
}

#[derive(Default)]
pub struct Staffing {
    doublings: u32,
    most_doublings: u32,
    /// When the last turn began and how much packet time it read, if it never waited for frames.
    full_turn: Option<(Duration, Time)>,
    /// How many came in a row, and when the last ended.
    slow_turns: u32,
    slow_at: Duration,
}

impl Threads {
    pub fn staff(self, lanes: &mut Lanes) -> Staffing {
        let Self { executor, first_doublings: doublings, most_doublings } = self;
        lanes.executor = executor;
        Staffing { doublings, most_doublings, ..Staffing::default() }
    }
}

impl Staffing {
    pub fn note_full_turn(&mut self, began: Duration, read: Time) {
        self.full_turn = Some((began, read));
    }

    /// The lanes for the turn that begins now. Their number never falls, since each has its own memory of flows.
    pub fn wanted(&mut self, now: Duration) -> usize {
        if let Some((began, read)) = self.full_turn.take() {
            let is_slow = 2 * (now - began) > Duration::from_nanos(read);
            let earlier = if began < self.slow_at + ROW_ENDS_AFTER { self.slow_turns } else { 0 };
            (self.slow_turns, self.slow_at) = (if is_slow { earlier + 1 } else { 0 }, now);
            let enough = if read < DENSE_TURN { DENSE_SLOW_TURNS } else { SLOW_TURNS };
            if self.slow_turns >= enough && self.doublings < self.most_doublings {
                (self.doublings, self.slow_turns) = (self.doublings + 1, 0);
                tracing::info!(threads = 1 << self.doublings, "a busy tap gets more threads");
            }
        }
        1 << self.doublings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes after full turns that each read 10 ms of frames, and took so many.
    fn lanes_after(took_ms: impl IntoIterator<Item = u64>) -> usize {
        lanes_with(10, 0, took_ms)
    }

    fn lanes_with(read_ms: u64, pause_ms: u64, took_ms: impl IntoIterator<Item = u64>) -> usize {
        let mut staffing = Staffing { most_doublings: 2, ..Staffing::default() };
        let mut now = Duration::ZERO;
        for took in took_ms {
            now += Duration::from_millis(pause_ms);
            staffing.note_full_turn(now, read_ms * 1_000_000);
            now += Duration::from_millis(took);
            staffing.wanted(now);
        }
        staffing.wanted(now)
    }

    #[test]
    fn only_a_reader_that_stays_half_busy_gets_more_threads() {
        assert_eq!(lanes_after([4; 100]), 1);
        assert_eq!(lanes_after([1, 500, 1, 90, 90, 90, 1]), 1);
        assert_eq!(lanes_after([6, 6, 6, 6, 4, 4, 4, 4]), 2);
        assert_eq!(lanes_after([20; 100]), 4);
    }

    #[test]
    fn neither_rare_stalls_nor_a_quiet_taps_cold_start_cost_threads_for_good() {
        assert_eq!(lanes_with(10, 60_000, [20; 100]), 1);
        assert_eq!(lanes_with(33, 0, [40; 12]), 1);
        assert_eq!(lanes_with(33, 0, [40; 30]), 2);
    }
}
