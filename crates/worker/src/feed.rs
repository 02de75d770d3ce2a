//! Pulls the node's slices from the journals, by one path in normal running and in recovery.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_batch::Cursor;
use seine_detect::Loss;
use seine_model::Time;

use super::fetch_progress::{Arrival, FetchProgress};
use super::run::{Crew, RunCall};
use super::{Slots, WorkerTag};
use crate::actor::calls::Calls;
use crate::message::journal::{Pull, PulledBatch, PulledSource, Query};
use crate::message::layout::Step;
use crate::message::map::{Clock, GroupId, ShardId, SourceId, View};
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

/// One that no round has reached yet. A shard goes through all slices that it holds in each round.
struct Fetched {
    times: Range<Time>,
    asked_for: Range<Arrival>,
    /// `None` if it does not open.
    slices: Vec<(ShardId, Option<Bytes>)>,
}

#[derive(Default)]
pub(super) struct Feed {
    sources: BTreeMap<SourceId, FetchProgress>,
    /// The source of each lane, and its batches in the order in which they came.
    lanes: Vec<(SourceId, VecDeque<Fetched>)>,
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

    /// The time up to which every frame is at hand.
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
        self.lanes
            .iter()
            .map(|(source, _)| rank(source).map_or(u16::MAX, |rank| rank as u16))
            .collect()
    }

    /// Gives the shards their slices for a round up to this time.
    pub fn deal(&mut self, to: Time, slots: &mut Slots) {
        for (lane, (_, batches)) in (0..).zip(&mut self.lanes) {
            let due = batches.iter().rposition(|it| it.times.start < to).map_or(0, |last| last + 1);
            for Fetched { times, asked_for, slices } in batches.drain(..due) {
                for (shard, slice) in slices {
                    let slot = slots.get_mut(&shard).filter(|it| asked_for.contains(&it.arrival));
                    match (slot, slice) {
                        (None, _) => {}
                        (Some(slot), Some(slice)) => {
                            slot.slices.push_within(lane, Cursor::new(slice), times.clone())
                        }
                        (Some(slot), None) => slot.slices.note_fault(times.start),
                    }
                }
            }
        }
    }

    /// While the exact run waits for a tap, it fetches what its scout has passed. The journals' disks and
    /// the node's link are idle now, and the repair would wait for them.
    fn until(&self, base: Time, clock: &Clock, ahead_bytes: u64) -> Time {
        let has_room = || (self.bytes_before(Time::MAX) as u64) < ahead_bytes;
        let scout = clock.scout.filter(|_| base >= clock.horizon && has_room());
        scout.map_or(0, |it| it.passed).max(clock.horizon)
    }

    pub fn pull(
        &mut self,
        now: Duration,
        view: &View,
        base: Time,
        crew: &Crew,
        (scout, slots): (Option<ScoutId>, &Slots),
        calls: &mut Calls<WorkerTag>,
    ) {
        let tag_of = |journal| WorkerTag::Run(scout, RunCall::Pull { journal });
        let ahead_bytes = if scout.is_none() { crew.ahead_bytes } else { 0 };
        let until = self.until(base, &view.clock, ahead_bytes);
        let least = view.map.shape.tuning.pull_bytes;
        let usual = least.saturating_mul(crew.threads.max(1).into());
        // Nobody waits for what is fetched ahead, and the scout's slices must not queue behind it.
        let (bytes, at_hand) =
            if until > view.clock.horizon { (least, u64::MAX) } else { (usual, usual) };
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
                if let Some((first, batches)) = progress.wants(batches, base..until, at_hand) {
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
            let bytes = batches.iter().map(PulledBatch::bytes).sum();
            if !batches.is_empty() && !self.lanes.iter().any(|(fed, _)| *fed == source) {
                self.lanes.push((source, VecDeque::new()));
            }
            let fetched = batches.into_iter().map(|PulledBatch { slices, times, .. }| Fetched {
                times,
                asked_for: asked_for.clone(),
                slices: slices.iter().map(|(shard, _)| *shard).zip(&mut opened).collect(),
            });
            if let Some((_, lane)) = self.lanes.iter_mut().find(|(fed, _)| *fed == source) {
                lane.extend(fetched);
            }
            let progress = self.sources.entry(line).or_default();
            progress.record(asked_for.start, next_batch, promised, bytes);
        }
        Ok(())
    }
}
