//! A keyed partition: the rule state of its share of the keys.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{Order, Role, Time};
use seine_rules::{Keyed, Updates};
use serde::{Deserialize, Serialize};

use super::Releaser;
use super::merge::{Merge, tier};
use crate::group::state_machine::{Caller, Context, LeaderTag, Rejection, StateMachine};
use crate::message::map::{GroupId, Shape};
use crate::message::store::{Command, Report, Span, write_update};
use crate::message::stored::stored;
use crate::message::wire::{WireError, pack};

/// A report to the central partition ends at the first new time past this size.
const FORWARD_BYTES: usize = 8 << 20;

/// Output that the central partition may not have yet.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unforwarded {
    /// It has all before this.
    from: Time,
    updates: VecDeque<(Order, Vec<u8>)>,
}

stored!(Unforwarded => Unforwarded);

impl Updates for Unforwarded {
    fn push(&mut self, _route: u64, order: Order, update: &[u8]) {
        self.updates.push_back((order, update.to_vec()));
    }
}

tier!(Keyed => Unforwarded);

pub(crate) struct Partition {
    number: u16,
    merge: Merge<Keyed>,
    held: Unforwarded,
}

impl Partition {
    pub fn new(number: u16, shape: &Shape) -> Self {
        Self {
            number,
            merge: Merge::new(shape.shards, &shape.tuning),
            held: Unforwarded::default(),
        }
    }

    fn report_from(&self, from: Time) -> Vec<Bytes> {
        let (mut to, mut updates, mut last) = (self.merge.applied(), Vec::new(), from);
        let first = self.held.updates.partition_point(|(order, _)| order.moment.time < from);
        for (order, update) in self.held.updates.range(first..) {
            if updates.len() > FORWARD_BYTES && order.moment.time > last {
                to = order.moment.time;
                break;
            }
            last = order.moment.time;
            write_update(&mut updates, from, *order, update);
        }
        let rules = self.merge.schedule().range(from..to).filter(|_| self.number == 0);
        let span = Span {
            from,
            to,
            inputs: vec![(self.number, updates.len() as u32)],
            tallies: vec![(self.number, self.merge.tally())],
            rules: rules.map(|(from, rules)| (*from, rules.clone())).collect(),
        };
        vec![pack(&Command::Report(Report { spans: vec![span] })), updates.into()]
    }
}

impl StateMachine for Partition {
    type Command = Command;
    type Query = ();
    type Leader = Releaser;

    const GROUP_COMMIT: bool = true;
    const IS_COSTLY: bool = true;

    fn permits_command(role: Role, command: &Command) -> bool {
        command.is_report_from(role, Role::Worker)
    }

    fn permits_query(_: Role, (): &()) -> bool {
        false
    }

    fn apply(&mut self, _: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
        match command {
            Command::Report(report) => Ok(pack(&self.merge.take(report, bulk)?)),
            Command::Forwarded(until) => {
                let held = &mut self.held;
                // The central partition may have heard from a leader that was further on.
                held.from = held.from.max(until.min(self.merge.applied()));
                let done = held.updates.partition_point(|(order, _)| order.moment.time < held.from);
                held.updates.drain(..done);
                self.merge.forget_rules_before(held.from);
                Ok(pack(&()))
            }
        }
    }

    fn work(&mut self) -> bool {
        self.merge.work(&mut self.held)
    }

    fn query(
        &mut self,
        _: &mut Releaser,
        _: &mut Context,
        _: Caller,
        (): (),
    ) -> Result<(), Rejection> {
        Ok(())
    }

    fn lead(&mut self, releaser: &mut Releaser, context: &mut Context) -> Duration {
        let until = context.forwarded().unwrap_or(0);
        let from = self.held.from.max(until);
        if from < self.merge.applied() && !context.is_running(LeaderTag::Forward) {
            context.forward(GroupId::Central, self.report_from(from));
        }
        let forwarded = self.held.updates.partition_point(|(order, _)| order.moment.time < until);
        releaser.release(context, forwarded, until);
        Duration::MAX
    }

    fn snapshot(&self) -> Bytes {
        self.merge.snapshot(&self.held)
    }

    fn snapshot_bytes_hint(&self) -> u64 {
        self.merge.snapshot_bytes_hint()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        let held: Unforwarded = self.merge.restore(&snapshot)?;
        let mut moments = held.updates.iter().map(|(order, _)| order.moment);
        let is_sound = moments.clone().map(|moment| moment.time).is_sorted()
            && moments.all(|moment| moment.cause.time <= moment.time);
        self.held = is_sound.then_some(held).ok_or(WireError::Malformed)?;
        Ok(())
    }
}
