//! Pulls the node's slices from the journals, by one path in normal running and in recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_batch::Cursor;
use seine_detect::Loss;
use seine_model::Time;

use super::fetch_progress::{Arrival, FetchProgress};
use super::run::RunCall;
use super::{Slots, WorkerTag};
use crate::actor::calls::Calls;
use crate::message::journal::{Pull, PulledBatch, PulledSource, Query};
use crate::message::layout::Step;
use crate::message::map::{Clock, GroupId, SourceId, View};
use crate::message::scout::{PREVIEW, ScoutId};
use crate::message::wire::{WireError, pack};
use crate::timers::{LONGEST_SPAN, SLOW_TRIP};

/// The round trips to one journal.
#[derive(Default)]
struct Trips {
    asked_at: Option<Duration>,
    last_two: [Duration; 2],
    /// The shards that the last one was for.
    asked_for: Range<Arrival>,
    /// See [`Pull::is_wary`].
    is_wary: bool,
}

impl Trips {
    /// The packet time that a pull must bring for the node to gain ground. One slow trip is only
    /// a failover.
    fn least_span(&self) -> Time {
        let trip = self.last_two[0].min(self.last_two[1]);
        if trip < SLOW_TRIP { 0 } else { (3 * trip).min(LONGEST_SPAN).as_nanos() as Time }
    }
}

#[derive(Default)]
pub(super) struct Feed {
    sources: BTreeMap<SourceId, FetchProgress>,
    /// The source of each lane.
    lanes: Vec<SourceId>,
    trips: BTreeMap<u16, Trips>,
    next_arrival: Arrival,
}

impl Feed {
    /// Makes room for a shard that has just been loaded.
    pub fn admit(&mut self) -> Arrival {
        let arrival = self.next_arrival;
        self.next_arrival += 1;
        self.sources.values_mut().for_each(|progress| progress.admit(arrival));
        arrival
    }

    /// The time up to which the lanes hold every frame.
    pub fn covered(&mut self, clock: &Clock) -> Time {
        let covered = clock.batches.iter().map(|(source, &batches)| {
            self.sources.entry(*source).or_default().covered(batches, clock.horizon)
        });
        covered.fold(clock.horizon, Time::min)
    }

    /// Roughly how much of what was fetched comes before `time`.
    pub fn bytes_before(&self, time: Time) -> usize {
        self.sources.values().map(|progress| progress.bytes_before(time)).sum()
    }

    /// Each lane's rank. A source that is not yet ranked has no frames yet.
    pub fn ranks(&self, ranking: &[SourceId]) -> Vec<u16> {
        let rank = |source| ranking.iter().position(|ranked| ranked == source);
        self.lanes.iter().map(|source| rank(source).map_or(u16::MAX, |rank| rank as u16)).collect()
    }

    pub fn pull(
        &mut self,
        now: Duration,
        view: &View,
        base: Time,
        workers: u32,
        (scout, slots): (Option<ScoutId>, &Slots),
        calls: &mut Calls<WorkerTag>,
    ) {
        let tag_of = |journal| WorkerTag::Run(scout, RunCall::Pull { journal });
        let (until, bytes) = (
            view.clock.horizon,
            view.map.shape.tuning.pull_bytes.saturating_mul(workers.max(1).into()),
        );
        let layout = view.map.journals();
        let has_ended = |number: &u16, _: &mut Trips| !layout.has(*number);
        for (journal, _) in self.trips.extract_if(.., has_ended) {
            calls.cancel(|tag| *tag == tag_of(journal));
        }
        let mut asked = BTreeSet::from_iter(calls.tags().filter_map(|tag| match *tag {
            WorkerTag::Run(run, RunCall::Pull { journal }) if run == scout => Some(journal),
            _ => None,
        }));
        for (journal, trips) in &mut self.trips {
            if let Some(asked_at) = trips.asked_at.take_if(|_| !asked.contains(journal)) {
                trips.last_two = [now - asked_at, trips.last_two[0]];
            }
        }
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for (&source, &batches) in &view.clock.batches {
            let journal = view.map.sources[&(source & !PREVIEW)].journal;
            let former = match layout.step {
                Step::Retiring(former) => former.journal_of(source & !PREVIEW),
                _ => journal,
            };
            if !asked.contains(&journal) && !asked.contains(&former) {
                let progress = self.sources.entry(source).or_default();
                progress.join();
                if let Some((first, batches)) = progress.wants(batches, base..until, bytes) {
                    let (journal, batches) = match view.map.former_batches.get(&source) {
                        Some(&end) if batches.start < end => {
                            (former, batches.start..batches.end.min(end))
                        }
                        _ => (journal, batches),
                    };
                    wanted.entry((journal, first)).or_default().push((source, batches));
                }
            }
        }
        // A journal is asked for one cohort at a time, the newest first.
        for ((journal, first), sources) in wanted.into_iter().rev() {
            if asked.insert(journal) {
                let cohort = slots.values().filter(|slot| slot.arrival >= first);
                let shards = cohort.map(|slot| (slot.id, slot.time - base)).collect();
                let trips = self.trips.entry(journal).or_default();
                (trips.asked_at, trips.asked_for) = (Some(now), first..self.next_arrival);
                let (least_span, is_wary) = (trips.least_span(), trips.is_wary);
                let pull =
                    Query::Pull(Pull { shards, base, sources, until, bytes, least_span, is_wary });
                calls.query(GroupId::Journal(journal), pack(&pull), tag_of(journal));
            }
        }
    }

    pub fn take(
        &mut self,
        journal: u16,
        sources: Vec<PulledSource>,
        mut data: Bytes,
        slots: &mut Slots,
    ) -> Result<(), WireError> {
        let (trips, mut opened) = (self.trips.entry(journal).or_default(), Vec::new());
        for batch in sources.iter().flat_map(|source| &source.batches) {
            opened.extend(batch.open(&mut data)?);
        }
        trips.is_wary = !trips.is_wary && opened.iter().any(Option::is_none);
        if trips.is_wary {
            tracing::warn!(
                journal,
                "an enveloped slice does not open; pulling it again within TLS"
            );
            return Ok(());
        }
        let (asked_for, mut opened) = (trips.asked_for.clone(), opened.into_iter());
        for PulledSource { source: line, next_batch, promised, batches, blind_spots } in sources {
            // A preview shares its source's lane, which passes over the frames that come again.
            let source = line & !PREVIEW;
            if !blind_spots.is_empty() {
                let cohort = slots.values_mut().filter(|slot| asked_for.contains(&slot.arrival));
                let losses = blind_spots.iter().map(|&spot| Loss { source: Some(source), spot });
                let losses = Arc::from_iter(losses);
                cohort.for_each(|slot| slot.losses.push(Arc::clone(&losses)));
            }
            if !batches.is_empty() && !self.lanes.contains(&source) {
                self.lanes.push(source);
            }
            let lane = self.lanes.iter().position(|fed| *fed == source).unwrap_or(0);
            let listed = batches
                .iter()
                .flat_map(|it| it.slices.iter().map(|(shard, _)| (*shard, &it.times)));
            for ((shard, times), slice) in listed.zip(&mut opened) {
                let Some(slot) =
                    slots.get_mut(&shard).filter(|slot| asked_for.contains(&slot.arrival))
                else {
                    continue;
                };
                match slice {
                    Some(it) => {
                        slot.slices.push_within(lane as u16, Cursor::new(it), times.clone())
                    }
                    None => slot.slices.note_fault(times.start),
                }
            }
            let progress = self.sources.entry(line).or_default();
            let bytes = batches.iter().map(PulledBatch::bytes).sum();
            progress.record(asked_for.start, next_batch, promised, bytes);
        }
        Ok(())
    }
}
