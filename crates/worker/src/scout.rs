//! A worker node's part of the scout: copies of its shards, which run ahead and are never saved.

use std::time::Duration;

use seine_detect::{BlindSpot, Loss};
use seine_model::Time;

use super::WorkerTag;
use super::run::{Crew, Run, RunCall};
use super::slot::{Round, Slot};
use crate::actor::calls::{Answer, Calls};
use crate::actor::{Now, Outbox};
use crate::group::state_machine::Rejection;
use crate::message::checkpoint::Piece;
use crate::message::map::{Clock, ShardId, View, in_force};
use crate::message::scout::{PREVIEW, REMIND_EVERY};
use crate::message::wire::WireError;
use crate::timers::REST_FOR;

/// The state that each worker copies in one turn, so that no heartbeat waits.
const TURN_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct Scout {
    run: Run,
    /// Whether it had the node's last turn.
    pub ran_last: bool,
    remind_at: Duration,
    copy_at: Duration,
}

impl Scout {
    /// Drops what control no longer wants here.
    pub fn follow(&mut self, view: &View, shards: &[ShardId], calls: &mut Calls<WorkerTag>) {
        let wanted = view.clock.scout.map(|scout| scout.id);
        if wanted != self.run.scout {
            self.discard(calls);
            self.run.scout = wanted;
        }
        self.run.slots.retain(|shard, _| shards.binary_search(shard).is_ok());
    }

    fn discard(&mut self, calls: &mut Calls<WorkerTag>) {
        calls.cancel(|tag| matches!(tag, WorkerTag::Run(Some(_), _)));
        self.run = Run::default();
    }

    /// No error of its own touches the exact run.
    fn fail(&mut self, Rejection(error): Rejection, calls: &mut Calls<WorkerTag>) {
        tracing::warn!(error, "the scout's shards are copied again");
        self.discard(calls);
    }

    pub fn take_answer(&mut self, call: RunCall, answer: Answer, calls: &mut Calls<WorkerTag>) {
        self.run.take_answer(call, answer).unwrap_or_else(|error| self.fail(error, calls));
    }

    /// Returns whether it has used the turn.
    pub fn work(
        &mut self,
        now: Now,
        view: &View,
        (exact, crew): (&mut Run, &mut Crew),
        calls: &mut Calls<WorkerTag>,
        out: &mut dyn Outbox,
    ) -> bool {
        let Some(scout) = view.clock.scout else { return false };
        let mut clock = Clock { horizon: scout.horizon, ..view.clock.clone() };
        let previews = view.clock.previews.iter().filter(|it| view.map.sources.contains_key(it.0));
        clock.batches.extend(previews.map(|(source, until)| (source | PREVIEW, *until)));
        let view = &View { map: view.map.clone(), clock };
        let mut turn = || {
            if self.copy_at <= now.uptime && self.copy(view, scout.replay_from, exact, crew)? {
                return Ok(true);
            }
            self.remind(now, view);
            self.run.exchange(now, view, crew, calls, out);
            // Its records would lack a tap's packets.
            self.run.slots.values_mut().for_each(|slot| slot.shard.backlog = None);
            self.run.run_round(view, crew, calls)
        };
        turn().unwrap_or_else(|error| {
            self.fail(error, calls);
            self.copy_at = now.uptime + REST_FOR;
            false
        })
    }

    /// Copies some of the shards that it lacks. One that is behind `start` leaps there, blind.
    fn copy(
        &mut self,
        view: &View,
        start: Time,
        exact: &mut Run,
        crew: &mut Crew,
    ) -> Result<bool, Rejection> {
        let (mut loads, mut bytes) = (Vec::new(), 0);
        for slot in exact.slots.values_mut().filter(|it| !self.run.slots.contains_key(&it.id)) {
            if bytes >= TURN_BYTES * u64::from(crew.threads.max(1)) {
                break;
            }
            bytes += slot.tally.worker_bytes;
            let (_, rules) = in_force(&view.map.rules, slot.time.saturating_sub(1))
                .ok_or(WireError::Malformed)?;
            let (arrival, detector) = (self.run.feed.admit(), crew.detector(view, rules)?);
            let leap =
                (slot.time < start).then(|| self.run.plan_round(view, start - 1..start, crew));
            let losses = vec![Loss { source: None, spot: BlindSpot::of_all(slot.time..start) }];
            let leap = leap.transpose()?.map(|round| Round { losses, ..round });
            loads.push((slot.id, move || {
                let at = Piece { shard: slot.id, time: slot.time, ..Piece::default() };
                let backlog = slot.shard.backlog.take();
                let (saved, shape) = (slot.shard.save(), &view.map.shape);
                slot.shard.backlog = backlog;
                let mut copy = Slot::load(at, &saved, arrival, rules.number, detector, shape)?;
                leap.iter().for_each(|round| copy.run(round));
                copy.output.partitions.fill(Vec::new());
                Ok(copy)
            }));
        }
        let has_any = !loads.is_empty();
        self.run.slots.extend(crew.load(loads, bytes as usize)?);
        Ok(has_any)
    }

    /// Reports an empty span, since a partition that was copied anew does not know how far shards are.
    fn remind(&mut self, now: Now, view: &View) {
        let is_idle = self.run.reports.committed() == self.run.reports.rounds();
        if let Some(time) = self.run.time().filter(|_| is_idle && self.remind_at <= now.uptime) {
            self.remind_at = now.uptime + REMIND_EVERY;
            let slots = Vec::from_iter(self.run.slots.values());
            self.run.reports.add_empty(&slots, (time, &view.map.partitions().serving), None);
        }
    }
}
