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
    /// Every frame before this is at hand, or applied.
    covered: Time,
}

#[derive(Default)]
pub(super) struct FetchProgress {
    /// The cohort that is fetched for. It never passes an earlier one, but for batches that are
    /// too old for every shard.
    newest: Cohort,
    earlier: Vec<Cohort>,
    /// The promise and size of each fetch that is not used up, and whom it was for.
    unused: Vec<(Time, usize, Arrival)>,
}

impl FetchProgress {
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
        let has_room = bytes as u64 / 2 < fetch_bytes || own.count() < 2;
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

    fn wants(progress: &mut FetchProgress, from: Time) -> Option<(Arrival, Range<u64>)> {
        progress.join();
        progress.wants(100, from..1_000, FETCH)
    }

    #[test]
    fn a_shard_that_arrives_is_fetched_for_alone_until_it_has_caught_up() {
        let mut progress = FetchProgress::default();
        progress.record(0, 20, 200, 10);
        progress.admit(7);
        // This fetch was on its way when the shard came.
        progress.record(0, 30, 300, 10);
        assert_eq!((wants(&mut progress, 50), progress.covered(100, 1_000)), (Some((7, 0..30)), 0));
        progress.record(7, 25, 250, 10);
        assert_eq!(
            (wants(&mut progress, 50), progress.covered(100, 1_000)),
            (Some((7, 25..30)), 250)
        );
        progress.record(7, 30, 300, 10);
        assert_eq!(
            (wants(&mut progress, 50), progress.covered(100, 1_000)),
            (Some((0, 30..100)), 300)
        );
    }

    #[test]
    fn what_others_have_at_hand_does_not_hold_up_a_shard_that_arrives() {
        let mut progress = FetchProgress::default();
        progress.record(0, 10, 100, 5_000);
        progress.record(0, 20, 200, 5_000);
        progress.admit(1);
        assert_eq!(wants(&mut progress, 0), Some((1, 0..20)));
    }

    #[test]
    fn a_second_fetch_is_at_hand_however_large_the_first() {
        let mut progress = FetchProgress::default();
        progress.record(0, 1, 10, 5_000);
        assert_eq!(wants(&mut progress, 0), Some((0, 1..100)));
        progress.record(0, 2, 20, 5_000);
        assert_eq!((wants(&mut progress, 9), wants(&mut progress, 10)), (None, Some((0, 2..100))));
    }

    /// Shards come and go, also while a fetch is on its way. Batch `n` holds the frames of time `n`.
    #[test]
    fn each_shard_gets_each_batch_once_and_in_order_however_shards_come_and_go() {
        const END: u64 = 100;
        struct Shard {
            arrival: Arrival,
            time: Time,
            lacks: u64,
        }
        for seed in 0..2_000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let (mut progress, mut arrivals) = (FetchProgress::default(), 1);
            let mut shards = vec![Shard { arrival: 0, time: 0, lacks: 0 }];
            let mut open: Option<(Range<Arrival>, Range<u64>, Time)> = None;
            for step in 0..2_000 {
                let base = shards.iter().map(|shard| shard.time).min().unwrap();
                match rng.u8(..8) {
                    0 if step < 200 => {
                        let time = rng.u64(..=END.min(base + 20));
                        progress.admit(arrivals);
                        shards.push(Shard { arrival: arrivals, time, lacks: time });
                        arrivals += 1;
                    }
                    1 if shards.len() > 1 => _ = shards.swap_remove(rng.usize(..shards.len())),
                    2 | 3 if open.is_none() => {
                        progress.join();
                        let wanted = progress.wants(END, base..END, FETCH);
                        open = wanted.map(|(first, batches)| (first..arrivals, batches, base));
                    }
                    4 | 5 => {
                        let Some((whom, batches, base)) = open.take() else { continue };
                        let start = batches.start.max(base);
                        let sent = start..batches.end.min(start + rng.u64(1..9)).max(start);
                        for shard in shards.iter_mut().filter(|s| whom.contains(&s.arrival)) {
                            for batch in sent.start.max(shard.time)..sent.end {
                                assert_eq!(batch, shard.lacks, "seed {seed}");
                                shard.lacks += 1;
                            }
                        }
                        let promised = if sent.is_empty() { 0 } else { sent.end };
                        progress.record(whom.start, sent.end, promised, rng.usize(..3_000));
                    }
                    _ => {
                        let to = progress.covered(END, END).min(base + rng.u64(1..9));
                        for shard in shards.iter_mut().filter(|shard| shard.time < to) {
                            assert!(to <= shard.lacks, "seed {seed} runs without a batch");
                            shard.time = to;
                        }
                    }
                }
            }
            assert!(shards.iter().all(|shard| shard.time == END), "seed {seed} stalls");
        }
    }
}
