//! A worker node. It holds nothing that cannot be recomputed: it loads its shards' checkpoints,
//! runs them on the journals' slices up to the horizon, and reports their updates to the store.

mod checkpoints;
mod executor;
mod fault;
mod feed;
mod fetch_progress;
mod layers;
mod loader;
mod meter;
mod reports;
mod slot;
mod stagger;
mod unloadable;
mod watchdog;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_detect::{Detector, Loss};
use seine_model::{Order, Time};

use self::checkpoints::Checkpointer;
use self::fault::Fault;
use self::feed::Feed;
use self::loader::{Checkpoint, Loader};
pub use self::meter::Clocks;
use self::meter::Meter;
use self::reports::Reports;
use self::slot::{Round, Slot};
pub use self::watchdog::Watchdog;
use crate::actor::calls::{Answer, Calls};
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::vitals::{Vitals, WorkerVitals};
use crate::actor::{Actor, Executor, Input, Now, Outbox};
use crate::group::state_machine::Rejection;
use crate::message::checkpoint::{Pieces, Refused};
use crate::message::journal::Pulled;
use crate::message::map::{Address, GroupId, RulesVersion, ShardId, View, in_force};
use crate::message::memory::MemoryLimit;
use crate::message::tuning::ms;
use crate::message::watch::{Assignment, Heartbeat, Watcher};
use crate::message::wire::{self, Port, WireError};

const RETRY_AFTER: Duration = ms(200);

pub struct WorkerOptions {
    pub name: String,
    /// The most workers that it runs.
    pub capacity: u32,
    pub seeds: Vec<Address>,
    /// Random, and new at each start.
    pub nonce: u64,
    /// Without one, all workers take turns on the calling thread.
    pub executor: Option<Box<dyn Executor>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WorkerTag {
    Watch,
    Load { vault: u16 },
    Pull { journal: u16 },
    Report { partition: u16 },
    Checkpoint { vault: u16 },
}

type Slots = BTreeMap<ShardId, Slot>;

pub struct WorkerNode {
    calls: Calls<WorkerTag>,
    control: Subscription,
    assignment: Assignment,
    /// What control was last told, and will next be.
    told: Heartbeat,
    slots: Slots,
    detectors: BTreeMap<u32, Arc<Detector>>,
    loader: Loader,
    feed: Feed,
    reports: Reports,
    checkpointer: Checkpointer,
    executor: Option<Box<dyn Executor>>,
    draining: bool,
    meter: Meter,
    fault: Fault,
    resting_until: Duration,
}

impl WorkerNode {
    pub fn new(options: WorkerOptions) -> Self {
        let WorkerOptions { name, capacity, seeds, nonce, executor } = options;
        let told = Heartbeat { id: nonce, name, capacity, ..Heartbeat::default() };
        Self {
            calls: Calls::new(Port::Node, seeds, nonce),
            control: Subscription::default(),
            assignment: Assignment::default(),
            told,
            slots: Slots::new(),
            detectors: BTreeMap::new(),
            loader: Loader::default(),
            feed: Feed::default(),
            reports: Reports::default(),
            checkpointer: Checkpointer::default(),
            executor,
            draining: false,
            meter: Meter::new(),
            fault: Fault::default(),
            resting_until: Duration::ZERO,
        }
    }

    pub fn with_memory(mut self, limit: MemoryLimit) -> Self {
        self.told.memory = Some(limit);
        self
    }

    pub fn with_clocks(mut self, clocks: Clocks) -> Self {
        self.meter.clocks = clocks;
        self
    }

    /// Whoever runs the node lets this look a few times a second, also in the middle of a turn.
    pub fn watchdog(&self) -> Watchdog {
        self.meter.watchdog.clone()
    }

    pub fn has_loaded(&self, shard: ShardId) -> bool {
        self.slots.contains_key(&shard)
    }

    /// After [`Input::Stop`]: whether its shards have been handed over.
    pub fn may_stop(&self) -> bool {
        self.draining && (self.assignment.dismissed || self.control.view.is_none())
    }

    fn take_answer(&mut self, tag: WorkerTag, answer: Answer) -> Result<(), Rejection> {
        match tag {
            WorkerTag::Watch => match self.control.hear(answer, &mut self.calls) {
                Ok(Some(assignment)) if !assignment.is_undecided => {
                    self.take_assignment(assignment)
                }
                Ok(_) => {}
                Err(error @ NewsError::SteppedBack) => {
                    // Each of these goes by a number that the new log may use again.
                    (self.assignment, self.detectors, self.told.settled_at) = Default::default();
                    Err(error)?
                }
                Err(error) => Err(error)?,
            },
            WorkerTag::Load { .. } => self.take_pieces(answer.read().map_err(Rejection)?)?,
            WorkerTag::Pull { journal } => match answer.read().map_err(Rejection)? {
                (Pulled::Sources(sources), slices) => {
                    self.feed.take(journal, sources, slices, &mut self.slots)?
                }
                (Pulled::Trimmed, _) => {
                    let slowest = self.time();
                    self.drop_slots(|_, slot| Some(slot.time) == slowest);
                }
            },
            WorkerTag::Report { partition } => {
                answer.value::<Order>().map_err(Rejection)?;
                self.reports.acknowledge(partition);
            }
            WorkerTag::Checkpoint { vault } => {
                let refused: Refused = answer.value().map_err(Rejection)?;
                self.checkpointer.acknowledge(vault, &refused, &mut self.slots);
            }
        }
        Ok(())
    }

    fn take_assignment(&mut self, assignment: Assignment) {
        let trim = self.control.view.as_ref().map_or(0, |view| view.clock.trim);
        self.drop_slots(|shard, slot| {
            assignment.shards.binary_search(&shard).is_err() || slot.time < trim
        });
        for (shard, slot) in &mut self.slots {
            let leaving = assignment.leaving.binary_search(shard).is_ok();
            slot.leaves_at = leaving.then(|| slot.leaves_at.unwrap_or(slot.time));
        }
        self.assignment = assignment;
    }

    fn drop_slots(&mut self, goes: impl Fn(ShardId, &Slot) -> bool) {
        self.slots.retain(|shard, slot| !goes(*shard, slot));
    }

    fn take_pieces(
        &mut self,
        (Pieces(pieces), mut bulk): (Pieces, Bytes),
    ) -> Result<(), Rejection> {
        for piece in pieces {
            if !self.loader.join(piece, wire::take(&mut bulk, piece.len)?) {
                self.meter.loading = Some(piece.shard);
            }
        }
        Ok(())
    }

    /// Loads the checkpoints that have come, on all threads, while the next ones travel.
    fn load(&mut self, now: Now, view: &View, out: &mut dyn Outbox) -> Result<(), Rejection> {
        let mut whole = self.loader.take_whole();
        // A checkpoint can be ahead of this node's view, whose rules may then be out of date.
        let usable = view.clock.trim..=view.clock.horizon;
        whole.retain(|&shard, it| self.lacks(shard) && usable.contains(&it.last.time));
        let given = if self.is_loaded() { &[][..] } else { &self.assignment.shards };
        let is_missing = |shard: &ShardId| !self.has_loaded(*shard) && !whole.contains_key(shard);
        let missing = Vec::from_iter(given.iter().copied().filter(is_missing));
        self.loader.fetch(&missing, &view.map.shape, &mut self.calls);
        if whole.is_empty() {
            return Ok(());
        }
        self.calls.drive(now, out);
        let bytes = whole.values().flat_map(|it| &it.parts).map(Bytes::len).sum();
        let mut loads = Vec::new();
        for Checkpoint { last, parts } in whole.into_values() {
            let (_, rules) = in_force(&view.map.rules, last.time.saturating_sub(1))
                .ok_or(WireError::Malformed)?;
            let (arrival, detector) = (self.feed.admit(), self.detector(view, rules)?);
            loads.push((last.shard, move || {
                let blob = parts.concat();
                drop(parts);
                Slot::load(last, &blob, arrival, rules.number, detector, &view.map.shape)
            }));
        }
        let workers = self.assignment.workers;
        let threads = self.executor.as_mut().filter(|_| executor::is_worth_loading(workers, bytes));
        let slots =
            executor::load_shards(threads, workers, loads, &self.meter).map_err(Rejection)?;
        self.slots.extend(slots.map(|slot| (slot.id, slot)));
        Ok(())
    }

    fn lacks(&self, shard: ShardId) -> bool {
        self.assignment.shards.binary_search(&shard).is_ok() && !self.has_loaded(shard)
    }

    fn is_loaded(&self) -> bool {
        self.slots.len() == self.assignment.shards.len()
    }

    fn detector(&mut self, view: &View, rules: &RulesVersion) -> Result<Arc<Detector>, Rejection> {
        if !self.detectors.contains_key(&rules.number) {
            self.detectors
                .retain(|number, _| view.map.rules.values().any(|kept| kept.number == *number));
            self.detectors.insert(rules.number, Arc::new(Detector::compile(&rules.rules)?));
        }
        Ok(self.detectors[&rules.number].clone())
    }

    /// The time that the slowest shard has reached.
    fn time(&self) -> Option<Time> {
        self.slots.values().map(|slot| slot.time).min()
    }

    /// Runs every shard as far as the slices at hand allow, under one ranking and one rule set.
    fn run_round(&mut self, view: &View, from: Time) -> Result<bool, Rejection> {
        let map = &view.map;
        let after = from.saturating_add(1);
        let changes = map.rankings.range(after..).map(|(at, _)| *at).take(1);
        let changes = changes.chain(map.rules.range(after..).map(|(at, _)| *at).take(1));
        let to = changes.fold(self.feed.covered(&view.clock), Time::min);
        let to = to.min(from.saturating_add(self.meter.stride));
        if to <= from {
            return Ok(false);
        }
        let (rules_from, rules) = in_force(&map.rules, from).ok_or(WireError::Malformed)?;
        let (_, ranking) = in_force(&map.rankings, from).ok_or(WireError::Malformed)?;
        let losses = map.absences.iter().filter_map(|absence| {
            let spot = absence.blind_spot().within(&(from..to))?;
            Some(Loss { source: Some(map.source_named(&absence.source)?.0), spot })
        });
        let round = Round {
            to,
            ranks: self.feed.ranks(ranking),
            rules: rules.number,
            detector: self.detector(view, rules)?,
            losses: losses.collect(),
            upgraded_at: map.upgraded_at,
            ranking: map.with_former(ranking).ok_or(WireError::Malformed)?,
        };
        let mut due: Vec<_> = self.slots.values_mut().filter(|slot| slot.time < to).collect();
        let (workers, bytes) = (self.assignment.workers, self.feed.bytes_before(to));
        let is_shared = executor::is_worth_sharing(workers, bytes, self.meter.busy);
        due.sort_by_key(|slot| slot.time);
        let packets =
            |due: &[&mut Slot]| due.iter().map(|it| it.tally.packets).fold(0, u64::wrapping_add);
        let (planned, before) = (due.len(), packets(&due));
        let threads = self.executor.as_mut().filter(|_| is_shared);
        executor::run_shards(threads, workers, &mut due, &round, &self.meter).map_err(Rejection)?;
        let packets = packets(&due).wrapping_sub(before);
        due.retain(|slot| slot.time == to);
        self.meter.count_round((to - from) / planned as u64 * due.len() as u64, packets);
        self.reports.add(&mut due, to, (rules_from, &rules.rules), &map.shape);
        Ok(true)
    }

    /// Returns whether it ran a round.
    fn work(&mut self, now: Now, out: &mut dyn Outbox) -> Result<bool, Rejection> {
        let Some(view) = self.control.view.clone() else { return Ok(false) };
        self.load(now, &view, out)?;
        let mut ran = false;
        // An acknowledgement may have come that makes room for a round.
        self.reports.send(&view.map.shape.tuning, &mut self.calls);
        if let Some(from) = self.time() {
            self.feed.pull(
                now.uptime,
                &view,
                from,
                self.assignment.workers,
                &self.slots,
                &mut self.calls,
            );
            // The next slices travel while these are worked on.
            self.calls.drive(now, out);
            ran = !self.reports.is_full(&view.map.shape.tuning) && self.run_round(&view, from)?;
        }
        self.reports.send(&view.map.shape.tuning, &mut self.calls);
        self.checkpointer.tend(
            now,
            &view,
            &mut self.slots,
            &self.meter,
            &self.reports,
            &mut self.calls,
        );
        Ok(ran)
    }

    /// Renews the watch, early if control is waiting for something that has happened.
    fn report_to_control(&mut self, now: Now) {
        let watching = self.calls.any(|tag| *tag == WorkerTag::Watch);
        let released = self
            .slots
            .iter()
            .filter(|(_, slot)| slot.leaves_at.is_some_and(|at| slot.checkpointed >= at));
        let released: Vec<_> = released.map(|(shard, _)| *shard).collect();
        let told = &self.told;
        let loaded = self.is_loaded();
        let settled_at = if loaded { self.assignment.given_at } else { told.settled_at };
        if watching
            && (&released, settled_at, self.draining)
                == (&told.released, told.settled_at, told.draining)
        {
            return;
        }
        let time = self.time().filter(|_| loaded);
        if loaded {
            self.fault.pass(time);
        }
        self.told =
            Heartbeat { released, settled_at, time, draining: self.draining, ..told.clone() };
        let load = self.meter.measure(now.uptime, &mut self.slots).map(Box::new);
        let beat = Heartbeat {
            committed: time.min(Some(self.reports.committed_until())),
            busy: self.meter.busy,
            is_starved: self.meter.pulse.is_starved,
            fault: self
                .fault
                .lasting()
                .or_else(|| self.checkpointer.unloadable.lasting(&self.slots)),
            state_bytes: self.slots.values().map(|slot| slot.tally.worker_bytes).sum(),
            slow_shard: self.meter.slow_shard,
            ..self.told.clone()
        };
        if let Some(view) = &self.control.view {
            self.meter.watchdog.remember(beat.clone(), view.map.clone());
        }
        let beat = Heartbeat { load, ..beat };
        self.calls.cancel(|tag| *tag == WorkerTag::Watch);
        self.control.watch(Watcher::Worker(beat), &mut self.calls, WorkerTag::Watch);
    }

    /// Finding control's new leader takes three turns, for which it does not wait if they are slow.
    fn speak_through_election(&self, now: Now, out: &mut dyn Outbox) {
        let Some(view) = self.control.view.as_ref().filter(|_| self.meter.is_turn_late) else {
            return;
        };
        let patience = ms(view.map.shape.tuning.suspect_worker_after_ms);
        if self.calls.seeks_leader(GroupId::Control, patience, now) {
            self.meter.watchdog.repeat_beat(out);
        }
    }

    /// Starts again from the checkpoints, which is always safe.
    fn start_over(&mut self, now: Now, Rejection(error): Rejection) {
        self.fault.record(error, self.time().filter(|_| self.is_loaded()));
        self.calls.cancel(|_| true);
        self.slots.clear();
        (self.loader, self.feed, self.reports, self.checkpointer) = Default::default();
        self.resting_until = now.uptime + RETRY_AFTER;
    }
}

impl Actor for WorkerNode {
    fn vitals(&self) -> Option<Vitals> {
        let tallies = || self.slots.values().map(|slot| slot.tally);
        Some(Vitals::Worker(WorkerVitals {
            control_answers: self.control.answers,
            draining: self.draining,
            workers: self.assignment.workers,
            shards_given: self.assignment.shards.len(),
            shards_loaded: self.slots.len(),
            flows: tallies().map(|tally| tally.flows).sum(),
            state_bytes: tallies().map(|tally| tally.worker_bytes).sum(),
            packets: self.meter.total_packets,
            busy: self.meter.total_busy,
            time: self.time(),
        }))
    }

    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.draining |= matches!(input, Input::Stop);
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.meter.tick(now.uptime);
        while let Some((tag, answer)) = self.calls.poll_answer() {
            if let Err(rejection) = self.take_answer(tag, answer) {
                self.start_over(now, rejection);
            }
        }
        if now.uptime < self.resting_until {
            return self.resting_until.min(self.meter.pulse.due);
        }
        self.report_to_control(now);
        self.speak_through_election(now, out);
        let ran = self.work(now, out).unwrap_or_else(|rejection| {
            self.start_over(now, rejection);
            false
        });
        let due = self.calls.drive(now, out).min(self.checkpointer.due(now));
        if ran { now.uptime } else { due.min(self.meter.pulse.due) }
    }
}
