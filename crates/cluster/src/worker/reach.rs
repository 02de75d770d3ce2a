//! How far one source has been fetched. A shard that arrives missed the earlier fetches, so it is
//! fetched for apart until it has caught up. To fetch for all shards again at each arrival would
//! fill the node's link for as long as a move goes on.

use std::ops::Range;

use seine_model::Time;

/// Numbers the shards in the order in which they were loaded.
pub(super) type Arrival = u64;

/// The shards from `first` up to those of the next cohort.
#[derive(Default)]
struct Cohort {
    first: Arrival,
    next_batch: u64,
    /// Every frame before this is in the lanes, or applied.
    covered: Time,
}

#[derive(Default)]
pub(super) struct Reach {
    /// The cohort that is fetched for. It never passes an earlier one, but for batches that are
    /// too old for every shard.
    newest: Cohort,
    earlier: Vec<Cohort>,
    /// The promise and size of each fetch that is not used up, and whom it was for.
    unused: Vec<(Time, usize, Arrival)>,
}

impl Reach {
    pub fn admit(&mut self, arrival: Arrival) {
        let cohort = Cohort { first: arrival, ..Cohort::default() };
        self.earlier.push(std::mem::replace(&mut self.newest, cohort));
    }

    /// Joins cohorts that have come equally far. No fetch may be on its way.
    pub fn join(&mut self) {
        let newest = &mut self.newest;
        while let Some(earlier) = self.earlier.pop_if(|c| c.next_batch <= newest.next_batch) {
            (newest.first, newest.covered) = (earlier.first, newest.covered.max(earlier.covered));
        }
    }

    /// The time before which all shards have every frame, of `batches` that reach `horizon`.
    pub fn covered(&mut self, batches: u64, horizon: Time) -> Time {
        if self.newest.next_batch >= batches {
            self.newest.covered = self.newest.covered.max(horizon);
        }
        self.newest.covered
    }

    /// The shards to fetch for, and the batches that they lack within `span`. Two fetches are
    /// kept at hand, so that one can travel while the other is worked on, or more if they are small.
    pub fn wants(
        &mut self,
        batches: u64,
        span: Range<Time>,
        fetch_bytes: u64,
    ) -> Option<(Arrival, Range<u64>)> {
        let Cohort { first, next_batch, covered } = self.newest;
        self.unused.retain(|(promised, ..)| *promised > span.start);
        let own = self.unused.iter().filter(|(.., whom)| *whom >= first);
        let bytes: usize = own.clone().map(|(_, bytes, _)| bytes).sum();
        let has_room = (bytes as u64) < 2 * fetch_bytes || own.count() < 2;
        let end = self.earlier.last().map_or(batches, |earlier| earlier.next_batch.min(batches));
        (next_batch < end && covered.max(span.start) < span.end && has_room)
            .then_some((first, next_batch..end))
    }

    pub fn record(&mut self, first: Arrival, next_batch: u64, promised: Time, bytes: usize) {
        let cohorts = self.earlier.iter_mut().chain([&mut self.newest]);
        for cohort in cohorts.filter(|cohort| cohort.first == first) {
            (cohort.next_batch, cohort.covered) = (next_batch, cohort.covered.max(promised));
        }
        let place = self.unused.partition_point(|(other, ..)| *other <= promised);
        self.unused.insert(place, (promised, bytes, first));
    }

    /// Roughly how much of what was fetched comes before `time`.
    pub fn bytes_before(&self, time: Time) -> usize {
        let whole = self.unused.partition_point(|(promised, ..)| *promised < time);
        self.unused.iter().take(whole + 1).map(|(_, bytes, _)| bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FETCH: u64 = 1_000;

    fn wants(reach: &mut Reach, from: Time) -> Option<(Arrival, Range<u64>)> {
        reach.join();
        reach.wants(100, from..1_000, FETCH)
    }

    #[test]
    fn a_shard_that_arrives_is_fetched_for_alone_until_it_has_caught_up() {
        let mut reach = Reach::default();
        reach.record(0, 20, 200, 10);
        reach.admit(7);
        // This fetch was on its way when the shard came.
        reach.record(0, 30, 300, 10);
        assert_eq!((wants(&mut reach, 50), reach.covered(100, 1_000)), (Some((7, 0..30)), 0));
        reach.record(7, 25, 250, 10);
        assert_eq!((wants(&mut reach, 50), reach.covered(100, 1_000)), (Some((7, 25..30)), 250));
        reach.record(7, 30, 300, 10);
        assert_eq!((wants(&mut reach, 50), reach.covered(100, 1_000)), (Some((0, 30..100)), 300));
    }

    #[test]
    fn what_others_have_at_hand_does_not_hold_up_a_shard_that_arrives() {
        let mut reach = Reach::default();
        reach.record(0, 10, 100, 5_000);
        reach.record(0, 20, 200, 5_000);
        reach.admit(1);
        assert_eq!(wants(&mut reach, 0), Some((1, 0..20)));
    }

    #[test]
    fn a_second_fetch_is_at_hand_however_large_the_first() {
        let mut reach = Reach::default();
        reach.record(0, 1, 10, 5_000);
        assert_eq!(wants(&mut reach, 0), Some((0, 1..100)));
        reach.record(0, 2, 20, 5_000);
        assert_eq!((wants(&mut reach, 9), wants(&mut reach, 10)), (None, Some((0, 2..100))));
    }
}
