//! The archive of a run with a flow history, and the check of its records.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use seine_cluster::message::archive::Stock;
use seine_cluster::status::{Source, Standing, Status};
use seine_cluster::{Archiver, Lot, Now, Shelf};
use seine_history::{Cause, Coverage, LONGEST_WAIT, Origin};
use seine_model::Time;

use crate::check::{Promise, Violation};
use crate::scenario::{Scenario, pick};
use crate::users::Record;
use crate::world::{Program, up_to};

/// A record's first packet, when it was due, and all of it.
pub type Shown = (Time, Time, String);

pub fn show(record: &seine_history::Record) -> Shown {
    (record.start, record.due, format!("{record:?}"))
}

#[derive(Default)]
pub struct Archive {
    coverage: BTreeMap<Origin, Coverage>,
    records: Vec<Shown>,
    /// Commits fail until then, some of them only after they have taken effect.
    pub fails_until: Duration,
}

impl Archive {
    #[cfg(test)]
    pub fn gaps(&self) -> impl Iterator<Item = &seine_history::Gap> {
        self.coverage.values().flat_map(|it| &it.gaps)
    }

    fn commit(&mut self, Lot { timeline, deliveries, .. }: &Lot) -> Coverage {
        let coverage = self.coverage.entry(timeline.origin).or_default();
        for delivery in deliveries {
            self.records.extend(coverage.admit(delivery).map(|record| show(&record)));
        }
        coverage.clone()
    }
}

impl Program for Archiver {}

pub struct SimulatedShelf {
    record: Arc<Mutex<Record>>,
    rng: Rng,
    started: Duration,
    commit: Option<(Duration, Arc<Lot>)>,
}

impl SimulatedShelf {
    pub fn new(record: Arc<Mutex<Record>>, seed: u64, started: Duration) -> Self {
        Self { record, rng: Rng::with_seed(seed), started, commit: None }
    }
}

impl Shelf for SimulatedShelf {
    fn start(&mut self, now: Now, lot: Arc<Lot>) {
        // An archiver that dies now has stored them, and never learns that.
        if self.rng.bool() {
            self.record.lock().archive.commit(&lot);
        }
        self.commit = Some((now.uptime + up_to(Duration::from_millis(400), &mut self.rng), lot));
    }

    fn finished(&mut self, now: Now) -> Option<Result<Coverage, String>> {
        let (_, lot) = self.commit.take_if(|it| it.0 <= now.uptime)?;
        let archive = &mut self.record.lock().archive;
        Some(match self.started + now.uptime < archive.fails_until {
            true => Err("the disk is full".into()),
            false => Ok(archive.commit(&lot)),
        })
    }

    fn hear_time(&mut self, _: Time, _: bool) {}

    fn stock(&self) -> Stock {
        let given_up = self.record.lock().archive.coverage.values().map(Coverage::given_up).sum();
        Stock { given_up, ..Stock::default() }
    }
}

impl Scenario {
    /// In one of four, the backlogs are so small that records are given up.
    pub fn keep_history(&mut self, rng: &mut Rng) {
        (self.archivers, self.charter.rules.history) = (rng.usize(1..=3), true);
        let tuning = &mut self.charter.shape.tuning;
        tuning.archive_after_ms = pick(rng, &[300, 1_000, 3_000]);
        tuning.unarchived_bytes = if rng.u8(..4) == 0 { rng.u64(1..2_000) } else { 1 << 30 };
    }
}

pub fn is_stored(status: &Status, end: Time) -> bool {
    status.history.as_ref().is_some_and(|it| it.stored_ns >= Some(end) && it.unarchived_bytes == 0)
}

/// Each of the reference's records is stored once, or is counted in a gap that had a cause.
pub fn check(scenario: &Scenario, record: &Record, expected: Vec<Shown>) -> Result<(), Violation> {
    let Archive { coverage, records, .. } = &record.archive;
    let gaps = Vec::from_iter(coverage.values().flat_map(|it| &it.gaps));
    let of = |cause| gaps.iter().filter(move |gap| gap.cause == cause);
    // Frames that were spooled before the history began have no gauges.
    let is_comparable = |(start, due, _): &&Shown| {
        !of(Cause::Unmeasured)
            .any(|gap| *due >= gap.span.start && start.saturating_sub(LONGEST_WAIT) < gap.span.end)
    };
    let (_, status) = record.status.as_ref().expect("the run has converged");
    // A history that ends while time stands has its last records due at an instant that has yet to come.
    let expected = Vec::from_iter(expected.into_iter().filter(|it| it.1 != status.horizon_ns));
    let mut surplus = BTreeMap::<_, i64>::new();
    records.iter().filter(is_comparable).for_each(|it| *surplus.entry(it).or_default() += 1);
    expected.iter().filter(is_comparable).for_each(|it| *surplus.entry(it).or_default() -= 1);
    let extra = surplus.iter().find(|(_, count)| **count > 0);
    Promise::Archived.holds(extra.is_none(), || {
        let near = expected.iter().filter(|it| extra.is_some_and(|extra| extra.0.0 == it.0));
        format!("stored too often or wrongly: {extra:?}; expected {:?}", Vec::from_iter(near))
    })?;
    let mut missing = surplus.iter().filter(|(_, count)| **count < 0).map(|(it, _)| it);
    let (count, counted) =
        (missing.clone().count() as u64, of(Cause::GivenUp).map(|it| it.records).sum::<u64>());
    let unlisted =
        missing.find(|(_, due, _)| !of(Cause::GivenUp).any(|gap| gap.span.contains(due)));
    Promise::Archived.holds(unlisted.is_none(), || format!("in no gap: {unlisted:?}; {gaps:?}"))?;
    let is_exact = count == counted || count < counted && of(Cause::Unmeasured).next().is_some();
    Promise::Archived.holds(is_exact, || format!("{count} are missing, and {counted} counted"))?;

    let is_whole_file = |it: &&Source| !it.live && it.standing == Standing::Ended;
    let has_ended = |source: &Source| {
        let own = status.file_ends.iter().filter(|end| end.source == source.name);
        source.accepted == 0 || own.map(|end| end.at_ns).max() == Some(source.end_ns - 1)
    };
    let endless = status.sources.iter().filter(is_whole_file).find(|it| !has_ended(it));
    Promise::Archived
        .holds(endless.is_none(), || format!("its open flows have no record: {endless:?}"))?;

    let was_ever_off = record.rules.iter().flatten().any(|it| !it.rules.history);
    let has_room =
        scenario.charter.shape.tuning.unarchived_bytes >= 1 << 30 && !scenario.is_short_of_memory();
    let has_no_cause = |cause| match cause {
        Cause::GivenUp => has_room,
        Cause::NotRecorded | Cause::Unmeasured => !was_ever_off,
        _ => false,
    };
    let needless = gaps.iter().find(|gap| has_no_cause(gap.cause));
    Promise::Archived.holds(needless.is_none(), || format!("nothing explains {needless:?}"))?;
    let is_hidden = status.withheld_events > 0 && of(Cause::LostFrames).next().is_none();
    Promise::Archived
        .holds(was_ever_off || !is_hidden, || "frames were lost, and no gap says so".into())
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::run::{HISTORY_SEEDS, Run};

    #[test]
    fn each_record_is_stored_once_through_every_fault_or_is_counted_in_a_gap() {
        let outcomes =
            Vec::from_par_iter((HISTORY_SEEDS..HISTORY_SEEDS + 24).into_par_iter().map(|seed| {
                let mut run = Run::of_seed(seed);
                let played = run.play();
                let record = run.site.record.lock();
                played
                    .and_then(|()| crate::check::check(&run.site.scenario, &record))
                    .map_err(|it| (seed, it))
                    .unwrap();
                let has_gap = |it: &Coverage| it.gaps.iter().any(|gap| gap.cause == Cause::GivenUp);
                (record.archive.records.len(), record.archive.coverage.values().any(has_gap))
            }));
        assert!(
            outcomes.iter().filter(|(records, has_gap)| *records > 50 && !has_gap).count() >= 8
        );
        assert!(outcomes.iter().any(|(_, has_gap)| *has_gap));
    }

    #[test]
    fn an_archiver_that_confirms_what_it_has_not_stored_is_caught() {
        let is_caught = |seed| {
            let outcome =
                seine_cluster::Bug::ConfirmUnstoredRecords.during(|| crate::simulate(seed));
            outcome.violation.is_some_and(|it| it.promise == Promise::Archived)
        };
        assert!((HISTORY_SEEDS..HISTORY_SEEDS + 100).into_par_iter().any(is_caught));
    }
}
