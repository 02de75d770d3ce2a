//! Spreads checkpoints evenly over time. A dial goes round once for each period, every shard has its
//! place on it, and takes a checkpoint when the dial passes. If all went at once, they would fill the
//! keepers' links and disks, and alerts would wait behind them.

use std::time::Duration;

use seine_model::Time;

use crate::message::map::{Clock, ShardId};

/// Multiples of the golden ratio scatter any run of shards evenly.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// When a shard's next checkpoint is due.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    laps: f64,
    /// The shard must have passed this packet time.
    after: Time,
}

#[derive(Default)]
pub(super) struct Stagger {
    pub laps: f64,
    /// The uptime and the journals' bytes when the present lap began.
    began: Option<(Duration, u64)>,
    /// The growth that ends it. Checkpoints that grow lengthen only the next lap.
    lap_bytes: u64,
}

impl Stagger {
    /// A lap ends after `period`, or sooner if the journals grow fast.
    pub fn follow(&mut self, now: Duration, period: Duration, clock: &Clock) {
        let worth = clock.checkpoint_after_bytes.max(1);
        self.lap_bytes = if self.began.is_some() { self.lap_bytes.min(worth) } else { worth };
        let (at, bytes) = *self.began.get_or_insert((now, clock.journal_bytes));
        let grown = clock.journal_bytes.saturating_sub(bytes) as f64;
        let share =
            (grown / self.lap_bytes as f64).max((now - at).div_duration_f64(period)).min(1.0);
        self.laps = self.laps.max(self.laps.floor() + share);
        if share == 1.0 {
            (self.began, self.lap_bytes) = (Some((now, clock.journal_bytes)), worth);
        }
    }

    /// For a shard that has just taken a checkpoint at this time.
    pub fn next(&self, shard: ShardId, time: Time) -> Turn {
        let place = (f64::from(shard) * GOLDEN_RATIO).fract();
        Turn { laps: (self.laps - place).floor() + 1.0 + place, after: time }
    }

    /// For a shard that was loaded from a checkpoint of this time. Its age counts, or nodes that die
    /// young would put the next off for ever. The replay comes first.
    pub fn first(&self, shard: ShardId, time: Time, period: Duration, clock: &Clock) -> Turn {
        let age = Duration::from_nanos(clock.horizon.saturating_sub(time));
        let latest = self.laps + 1.0 - age.div_duration_f64(period);
        let after = time.max(clock.horizon.saturating_sub(1));
        Turn { laps: self.next(shard, time).laps.min(latest), after }
    }

    /// For a shard with nothing new to save, as while time stands. If its turn waited, all shards would
    /// take theirs as a repair begins, and save next to nothing.
    pub fn skip(&self, shard: ShardId, turn: Turn, reached: Time) -> Turn {
        if reached == turn.after && self.laps >= turn.laps {
            self.next(shard, reached)
        } else {
            turn
        }
    }

    /// By how many laps the turn has passed.
    pub fn overdue(&self, turn: Turn, reached: Time) -> Option<f64> {
        (reached > turn.after && self.laps >= turn.laps).then_some(self.laps - turn.laps)
    }
}

#[cfg(test)]
mod tests {
    use seine_model::SECOND;

    use super::*;
    use crate::message::tuning::ms;

    const PERIOD: Duration = ms(30_000);

    /// How many of every other one of 200 shards take a checkpoint in each of 90 seconds.
    fn each_second(bytes_per_s: u64) -> Vec<usize> {
        let mut stagger = Stagger::default();
        let mut turns = Vec::from_iter((0..200).step_by(2).map(|id| (id, stagger.next(id, 0))));
        let taken = (0..=90).map(|second| {
            let journal_bytes = second * bytes_per_s;
            let clock = Clock { journal_bytes, checkpoint_after_bytes: 900, ..Clock::default() };
            stagger.follow(ms(1_000 * second), PERIOD, &clock);
            let due = turns.iter_mut().filter(|(_, turn)| stagger.overdue(*turn, 1).is_some());
            due.map(|(id, turn)| *turn = stagger.next(*id, 0)).count()
        });
        taken.skip(1).collect()
    }

    #[test]
    fn each_second_has_its_share_of_a_period_or_of_the_journals_growth() {
        for (bytes_per_s, laps) in [(0, 3), (29, 3), (90, 9)] {
            let taken = each_second(bytes_per_s);
            assert_eq!(taken.iter().sum::<usize>(), 100 * laps);
            assert!(taken.iter().all(|count| count.abs_diff(100 * laps / 90) <= 2), "{taken:?}");
        }
    }

    #[test]
    fn turns_that_pass_while_time_stands_do_not_all_come_as_it_goes_on() {
        let mut stagger = Stagger::default();
        let mut turns = Vec::from_iter((0..90).map(|id| (id, stagger.next(id, 5))));
        for second in 0..=70 {
            stagger.follow(ms(1_000 * second), PERIOD, &Clock::default());
            turns.iter_mut().for_each(|(id, turn)| *turn = stagger.skip(*id, *turn, 5));
        }
        let due_after = [71, 85, 90, 100].map(|second| {
            stagger.follow(ms(1_000 * second), PERIOD, &Clock::default());
            turns.iter().filter(|(_, turn)| stagger.overdue(*turn, 6).is_some()).count()
        });
        assert!(matches!(due_after, [..=5, 40..=50, _, 90]), "{due_after:?}");
    }

    #[test]
    fn an_old_checkpoint_is_replaced_as_soon_as_its_replay_is_over() {
        let (stagger, horizon) = (Stagger::default(), 100 * SECOND);
        let is_due = |time_s, reached| {
            let clock = Clock { horizon, ..Clock::default() };
            stagger.overdue(stagger.first(1, time_s * SECOND, PERIOD, &clock), reached).is_some()
        };
        let due = [is_due(69, horizon), is_due(69, horizon - 1), is_due(71, horizon)];
        assert_eq!(due, [true, false, false]);
    }
}
