//! A worker node. It holds nothing that cannot be recomputed: it loads its shards' checkpoints,
//! runs them on the journals' slices up to the horizon, and reports their updates to the store.

mod checkpoints;
mod courier;
mod executor;
mod fault;
mod feed;
mod fetch_progress;
mod layers;
mod lists;
mod loader;
mod meter;
mod reports;
mod run;
mod scout;
mod shifts;
mod slot;
mod stagger;
mod timers;
mod unloadable;
mod watchdog;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_model::Time;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use seine_message::timing;
use {seine_actor as actor, seine_group as group, seine_message as message};

use self::checkpoints::Checkpointer;
use self::courier::Courier;
use self::fault::Fault;
use self::loader::{Checkpoint, Loader};
pub use self::meter::Clocks;
use self::run::{Crew, Run, RunCall};
use self::scout::Scout;
use self::shifts::Shifts;
use self::slot::Slot;
pub use self::watchdog::Watchdog;
use crate::actor::calls::{Answer, Calls};
use crate::actor::runners::RunnersLink;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::vitals::{Vitals, WorkerVitals};
use crate::actor::{Actor, Executor, Input, Now, Outbox};
use crate::group::state_machine::Rejection;
use crate::message::checkpoint::{Pieces, Refused};
use crate::message::map::{Address, GroupId, ShardId, View, in_force};
use crate::message::memory::MemoryLimit;
use crate::message::scout::ScoutId;
use crate::message::timers::{GONE_AFTER, SECOND_POLL_ANSWERED};
use crate::message::tuning::ms;
use crate::message::watch::{Assignment, Heartbeat, Watcher};
use crate::message::wire::{self, Port, WireError};
use crate::timers::{FREE_LEAD, REST_FOR};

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
    List,
    Load {
        vault: u16,
    },
    /// Of a scout, or else of the exact run.
    Run(Option<ScoutId>, RunCall),
    Checkpoint {
        vault: u16,
    },
}

type Slots = BTreeMap<ShardId, Slot>;

pub struct WorkerNode {
    calls: Calls<WorkerTag>,
    control: Subscription,
    assignment: Assignment,
    /// What control was last told, and will next be.
    told: Heartbeat,
    exact: Run,
    scout: Scout,
    crew: Crew,
    loader: Loader,
    shifts: Shifts,
    checkpointer: Checkpointer,
    courier: Courier,
    has_own_machine: bool,
    draining: bool,
    fault: Fault,
    resting_until: Duration,
    /// When the open watch was sent, and when control was last spoken to.
    spoke_at: (Duration, Duration),
    resident_bytes: fn() -> u64,
    runners: Option<RunnersLink>,
}

impl WorkerNode {
    pub fn new(options: WorkerOptions) -> Self {
        let WorkerOptions { name, capacity, seeds, nonce, executor } = options;
        let told = Heartbeat { id: nonce, name, capacity, ..Heartbeat::default() };
        let mut calls = Calls::new(Port::Node, seeds, nonce);
        calls.crowd = None;
        Self {
            calls,
            control: Subscription::of_worker(),
            assignment: Assignment::default(),
            told,
            exact: Run::default(),
            scout: Scout::default(),
            crew: Crew::new(executor),
            loader: Loader::default(),
            shifts: Shifts::default(),
            checkpointer: Checkpointer::default(),
            courier: Courier::default(),
            has_own_machine: false,
            draining: false,
            fault: Fault::default(),
            resting_until: Duration::ZERO,
            spoke_at: Default::default(),
            resident_bytes: || 0,
            runners: None,
        }
    }

    pub fn with_memory(mut self, limit: MemoryLimit) -> Self {
        self.told.memory = Some(limit);
        self
    }

    pub fn with_own_machine(self, has_own_machine: bool) -> Self {
        Self { has_own_machine, ..self }
    }

    pub fn with_resident_bytes(self, resident_bytes: fn() -> u64) -> Self {
        Self { resident_bytes, ..self }
    }

    /// Without them, it is given no bands of the store.
    pub fn with_runners(self, runners: RunnersLink) -> Self {
        Self { runners: Some(runners), ..self }
    }

    fn has_bands(&self) -> bool {
        let mut owners = self.control.view.iter().flat_map(|view| view.map.bands.values());
        owners.any(|node| *node == self.told.id)
            || self.runners.as_ref().is_some_and(|it| !it.loads.get().is_empty())
    }

    fn tell_runners(&self, input: impl FnOnce() -> Option<Input>) {
        if let Some(runners) = &self.runners
            && self.has_bands()
        {
            input().into_iter().for_each(&runners.tell);
        }
    }

    pub fn with_clocks(mut self, clocks: Clocks) -> Self {
        self.crew.meter.clocks = clocks;
        self
    }

    /// Whoever runs the node lets this look a few times a second, also in the middle of a turn.
    pub fn watchdog(&self) -> Watchdog {
        self.crew.meter.watchdog.clone()
    }

    pub fn has_loaded(&self, shard: ShardId) -> bool {
        self.exact.slots.contains_key(&shard)
    }

    /// After [`Input::Stop`]: whether its shards and bands have been handed over.
    pub fn may_stop(&self) -> bool {
        let Assignment { dismissed, is_last, .. } = self.assignment;
        self.draining
            && (dismissed && (is_last || !self.has_bands()) || self.control.view.is_none())
    }

    fn take_answer(&mut self, tag: WorkerTag, answer: Answer) -> Result<(), Rejection> {
        self.crew.lists.is_view_stale &= tag != WorkerTag::Watch;
        match tag {
            WorkerTag::Watch => match self.control.hear(answer, &mut self.calls) {
                Ok(Some(assignment)) if !assignment.is_undecided => {
                    self.take_assignment(assignment)
                }
                Ok(_) => {}
                Err(error @ NewsError::SteppedBack) => {
                    // Each of these goes by a number that the new log may use again.
                    (self.assignment, self.crew.detectors, self.told.settled_at) =
                        Default::default();
                    Err(error)?
                }
                Err(error) => Err(error)?,
            },
            WorkerTag::List => self.crew.lists.take(answer.value().map_err(Rejection)?)?,
            WorkerTag::Load { .. } => self.take_pieces(answer.read().map_err(Rejection)?)?,
            WorkerTag::Run(None, call) => self.exact.take_answer(call, answer)?,
            WorkerTag::Run(Some(_), call) => self.scout.take_answer(call, answer, &mut self.calls),
            WorkerTag::Checkpoint { vault } => {
                let refused: Refused = answer.value().map_err(Rejection)?;
                self.checkpointer.acknowledge(vault, &refused, &mut self.exact.slots);
            }
        }
        Ok(())
    }

    fn take_assignment(&mut self, assignment: Assignment) {
        let trim = self.control.view.as_ref().map_or(0, |view| view.clock.trim);
        self.exact.slots.retain(|shard, slot| {
            assignment.shards.binary_search(shard).is_ok() && slot.time >= trim
        });
        self.checkpointer.is_node_slow = assignment.is_slow;
        for (shard, slot) in &mut self.exact.slots {
            let leaving = assignment.leaving.binary_search(shard).is_ok();
            slot.leaves_at = leaving.then(|| slot.leaves_at.unwrap_or(slot.time));
        }
        self.assignment = assignment;
    }

    fn take_pieces(
        &mut self,
        (Pieces(pieces), mut bulk): (Pieces, Bytes),
    ) -> Result<(), Rejection> {
        for piece in pieces {
            if !self.loader.join(piece, wire::take(&mut bulk, piece.len)?) {
                self.crew.meter.loading = Some(piece.shard);
            }
        }
        Ok(())
    }

    /// Loads the checkpoints that have come, on all threads, while the next ones travel.
    fn load(&mut self, now: Now, view: &View, out: &mut dyn Outbox) -> Result<(), Rejection> {
        let mut whole = self.loader.take_whole();
        // A checkpoint can be ahead of this node's view, whose rules may then be out of date.
        let usable = view.clock.trim..=view.clock.horizon;
        if self.shifts.follow_reshape(view.map.partitions().step) {
            self.exact.introduce_shards(&view.map);
        }
        let mut missing = self.plan_shift(view);
        whole.retain(|shard, it| {
            missing.binary_search(shard).is_ok() && usable.contains(&it.last.time)
        });
        missing.retain(|shard| !whole.contains_key(shard));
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
            let (arrival, detector) = (self.exact.feed.admit(), self.crew.detector(view, rules)?);
            loads.push((last.shard, move || {
                let blob = parts.concat();
                drop(parts);
                Slot::load(last, &blob, arrival, rules.number, detector, &view.map.shape)
            }));
        }
        self.exact.slots.extend(self.crew.load(loads, bytes)?);
        Ok(())
    }

    /// Gives the shards that it lacks and has room for.
    fn plan_shift(&mut self, view: &View) -> Vec<ShardId> {
        let given = if self.is_loaded() { &[][..] } else { &self.assignment.shards };
        let missing = Vec::from_iter(given.iter().copied().filter(|&it| !self.has_loaded(it)));
        let Some(mut ledger) = self.told.memory.map(|limit| limit.ledger(1)) else {
            return missing;
        };
        ledger.charge(view.clock.pressure.worker_lasting_bytes);
        ledger.charge(self.told.band_bytes());
        let is_held = !missing.is_empty()
            && self.exact.time().is_some_and(|from| self.exact.lacks_credit(from, view));
        let (slots, horizon) = (&mut self.exact.slots, view.clock.horizon);
        self.shifts.plan(slots, missing, ledger.shift_bytes(), (horizon, is_held))
    }

    fn is_loaded(&self) -> bool {
        self.exact.slots.len() == self.assignment.shards.len()
    }

    /// Where alerts can be late, no core of its own machine stays idle during a long round.
    fn threads(&self, view: &View) -> u32 {
        let is_pressed = self.has_own_machine && view.clock.pressure.is_paced;
        if is_pressed { self.told.capacity } else { self.assignment.workers }
    }

    /// Returns whether it ran a round.
    fn work(&mut self, now: Now, out: &mut dyn Outbox) -> Result<bool, Rejection> {
        let Some(view) = self.control.view.clone() else { return Ok(false) };
        self.crew.threads = self.threads(&view);
        self.crew.ahead_bytes = self.told.memory.map_or(u64::MAX, |limit| {
            let sharers = if limit.shared { view.clock.worker_nodes.max(1) } else { 1 };
            limit.ledger(sharers.into()).fetched_ahead_bytes()
        });
        self.crew.lists.fetch(&view, &mut self.calls);
        self.crew.build_ahead(&mut self.control.builder);
        if !self.crew.lists.are_whole(&view) {
            return Ok(false);
        }
        self.load(now, &view, out)?;
        let Self { exact, scout, crew, calls, .. } = self;
        scout.follow(&view, &self.assignment.shards, calls);
        exact.exchange(now, &view, crew, calls, out);
        // A turn has one round. When both runs have work, they take turns.
        let mut ran = !scout.ran_last && scout.work(now, &view, (exact, crew), calls, out);
        let was_passed_over = std::mem::replace(&mut scout.ran_last, ran);
        ran = ran || !shifts::is_changing(&exact.slots) && exact.run_round(&view, crew, calls)?;
        if ran {
            // Its reports must not wait for a batch of checkpoints.
            calls.drive(now, out);
        }
        self.checkpointer.tend(now, &view, &mut exact.slots, crew, &exact.reports, calls);
        Ok(ran || was_passed_over)
    }

    /// Renews the watch, early if control is waiting for something that has happened.
    fn report_to_control(&mut self, now: Now) {
        let watching = self.calls.any(|tag| *tag == WorkerTag::Watch);
        let released = self
            .exact
            .slots
            .iter()
            .filter(|(_, slot)| slot.leaves_at.is_some_and(|at| slot.checkpointed >= at));
        let rests = |shard: &&ShardId| self.shifts.resting.binary_search(shard).is_ok();
        let resting = self.assignment.leaving.iter().filter(rests);
        let released: Vec<_> = released.map(|(shard, _)| shard).chain(resting).copied().collect();
        let works_in_shifts = !self.shifts.resting.is_empty();
        let told = &self.told;
        let loaded = self.is_loaded();
        let settled_at =
            if loaded || works_in_shifts { self.assignment.given_at } else { told.settled_at };
        if watching
            && (&released, settled_at, self.draining)
                == (&told.released, told.settled_at, told.draining)
        {
            return;
        }
        let time = self.exact.time().filter(|_| loaded);
        if loaded {
            self.fault.pass(time);
        }
        let bands = self.runners.as_ref().map(|runners| runners.loads.get());
        self.told = Heartbeat {
            released,
            settled_at,
            time,
            bands,
            draining: self.draining,
            ..told.clone()
        };
        let load = self.crew.meter.measure(now.uptime, &mut self.exact.slots).map(Box::new);
        let has_all =
            self.exact.slots.len() + self.shifts.resting.len() == self.assignment.shards.len();
        let reached =
            self.exact.time().into_iter().chain(self.shifts.time()).min().filter(|_| has_all);
        let beat = Heartbeat {
            committed: time.min(Some(self.exact.reports.committed_until())),
            busy: self.crew.meter.busy,
            is_starved: self.crew.meter.pulse.is_starved,
            is_robbed: self.crew.meter.steal.measure(now.uptime, self.crew.meter.clocks.machine)
                >= 1.0,
            stutters: self.crew.meter.pulse.stutters(),
            lateness: self.crew.meter.pulse.lateness(),
            fault: self
                .fault
                .lasting()
                .or_else(|| self.checkpointer.unloadable.lasting(&self.exact.slots)),
            state_bytes: shifts::state_bytes(&self.exact.slots) + self.shifts.resting_bytes,
            works_in_shifts,
            unarchived: self.courier.unarchived(&self.exact.slots, reached),
            resident_bytes: (self.resident_bytes)(),
            slow_shard: self.crew.meter.slow_shard,
            lists: self.crew.lists.whole.keys().cloned().collect(),
            ..self.told.clone()
        };
        if let Some(view) = &self.control.view {
            self.crew.meter.watchdog.remember(beat.clone(), view.map.clone());
        }
        let beat = Heartbeat { load, ..beat };
        self.spoke_at = (now.uptime, now.uptime);
        self.calls.cancel(|tag| *tag == WorkerTag::Watch);
        self.control.watch(Watcher::Worker(beat), &mut self.calls, WorkerTag::Watch);
    }

    /// Finding control's new leader takes three turns, for which it does not wait if they are slow.
    /// Very slow ones may not even notice in time that the last has frozen.
    fn speak_through_election(&self, now: Now, out: &mut dyn Outbox) {
        let (Some(view), Some(turn)) = (&self.control.view, self.crew.meter.late_turn) else {
            return;
        };
        let patience = ms(view.map.shape.tuning.suspect_worker_after_ms);
        if turn >= patience / 3 || self.calls.seeks_leader(GroupId::Control, patience, now) {
            self.crew.meter.watchdog.repeat_beat(out);
        }
    }

    /// Control's answer can wait behind seconds of slices, and only that renews the watch.
    fn speak_through_backlog(&mut self, now: Now, out: &mut dyn Outbox) {
        let (Some(view), (watched_at, spoke_at)) = (&self.control.view, self.spoke_at) else {
            return;
        };
        if now.uptime - spoke_at < SECOND_POLL_ANSWERED || now.uptime - watched_at >= GONE_AFTER {
            return;
        }
        let is_behind = |time: Time| view.clock.horizon.saturating_sub(time) > FREE_LEAD;
        if view.clock.scout.is_some() || self.exact.time().is_some_and(is_behind) {
            self.spoke_at.1 = now.uptime;
            self.crew.meter.watchdog.repeat_beat(out);
        }
    }

    /// Starts again from the checkpoints, which is always safe.
    fn start_over(&mut self, now: Now, Rejection(error): Rejection) {
        self.fault.record(error, self.exact.time().filter(|_| self.is_loaded()));
        self.calls.cancel(|_| true);
        (self.loader, self.shifts, self.exact, self.scout, self.checkpointer) = Default::default();
        self.exact.repeats_saved = true;
        self.courier.forget_offers();
        self.resting_until = now.uptime + REST_FOR;
    }
}

impl Actor for WorkerNode {
    fn vitals(&self) -> Option<Vitals> {
        let tallies = || self.exact.slots.values().map(|slot| slot.tally);
        Some(Vitals::Worker(WorkerVitals {
            control_answers: self.control.answers,
            packing_share: self.control.packing_share(),
            draining: self.draining,
            workers: self.assignment.workers,
            shards_given: self.assignment.shards.len(),
            shards_loaded: self.exact.slots.len(),
            flows: tallies().map(|tally| tally.flows).sum(),
            state_bytes: tallies().map(|tally| tally.worker_bytes).sum(),
            packets: self.crew.meter.total_packets,
            busy: self.crew.meter.total_busy,
            time: self.exact.time(),
        }))
    }

    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.draining |= matches!(input, Input::Stop);
        if let Input::Lost(peer) = &input {
            self.tell_runners(|| Some(Input::Lost(peer.clone())));
        }
        match input {
            Input::Message { role: seine_model::Role::Archiver, message, .. } => {
                self.courier.hear(message, &mut self.exact.slots)
            }
            input => self.calls.handle(now, input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.crew.meter.tick(now.uptime);
        while let Some((tag, answer)) = self.calls.poll_answer() {
            if let Err(rejection) = self.take_answer(tag, answer) {
                self.start_over(now, rejection);
            }
            if tag == WorkerTag::Watch {
                self.tell_runners(|| Some(Input::View(self.control.view.clone()?.into())));
            }
        }
        if now.uptime < self.resting_until {
            return self.resting_until.min(self.crew.meter.pulse.due);
        }
        self.report_to_control(now);
        self.speak_through_election(now, out);
        self.speak_through_backlog(now, out);
        let ran = self.work(now, out).unwrap_or_else(|rejection| {
            self.start_over(now, rejection);
            false
        });
        let mut due = self.calls.drive(now, out).min(self.checkpointer.due(now));
        self.courier.resting.extend(self.shifts.backlogs.drain(..));
        if let Some(view) = &self.control.view {
            let (own, slots) = ((now.uptime, self.told.id), &mut self.exact.slots);
            due = due.min(self.courier.tend(own, (view, self.told.memory), slots, out));
        }
        if ran { now.uptime } else { due.min(self.crew.meter.pulse.due) }
    }
}

#[test]
fn only_a_node_with_a_machine_of_its_own_takes_more_threads_and_only_for_paced_traffic() {
    let threads = |(has_own_machine, is_paced)| {
        let (name, seeds) = Default::default();
        let options = WorkerOptions { name, capacity: 8, seeds, nonce: 1, executor: None };
        let mut node = WorkerNode::new(options).with_own_machine(has_own_machine);
        let mut view = View { map: message::map::Map::guessed().into(), clock: Default::default() };
        (node.assignment.workers, view.clock.pressure.is_paced) = (2, is_paced);
        node.threads(&view)
    };
    assert_eq!([(true, true), (true, false), (false, true)].map(threads), [8, 2, 2]);
}
