//! The central partition: rule state that no one key can place, and the last word on alerts.

use std::time::Duration;

use bytes::Bytes;
use seine_model::{Alert, Role};

use super::Releaser;
use super::merge::{Merge, tier};
use crate::group::state_machine::{Caller, Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::alert_log::Append;
use crate::message::control::{Note, Saved};
use crate::message::map::{GroupId, Shape};
use crate::message::store::Command;
use crate::message::wire::pack;

const APPEND_ALERTS: usize = 2_048;

tier!(seine_rules::Central => Vec<Alert>);

pub(crate) struct Central {
    merge: Merge<seine_rules::Central>,
    /// Alerts that the log may not have yet, from `offset` on.
    held: Vec<Alert>,
    offset: u64,
}

impl Central {
    pub fn new(shape: &Shape) -> Self {
        Self { merge: Merge::new(shape.partitions, &shape.tuning), held: Vec::new(), offset: 0 }
    }

    fn held_before(&self, offset: u64) -> usize {
        (offset.saturating_sub(self.offset) as usize).min(self.held.len())
    }
}

impl StateMachine for Central {
    type Command = Command;
    type Query = ();
    type Leader = (Releaser, Notifier);

    const GROUP_COMMIT: bool = true;
    const IS_COSTLY: bool = true;

    fn permits_command(role: Role, command: &Command) -> bool {
        command.is_report_from(role, Role::Keeper)
    }

    fn permits_query(_: Role, (): &()) -> bool {
        false
    }

    fn apply(&mut self, _: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
        match command {
            Command::Report(report) => {
                // Its input may have got further by previews, which are not safe.
                let end = report.end();
                Ok(pack(&self.merge.take(report, bulk)?.min(end)))
            }
            Command::Forwarded(offset) => {
                let done = self.held_before(offset);
                self.held.drain(..done);
                self.offset += done as u64;
                self.merge.forget_rules_before(self.merge.applied());
                Ok(pack(&()))
            }
        }
    }

    fn preview(&mut self, command: Command, bulk: Bytes) -> Result<(), Rejection> {
        self.apply(0, command, bulk).map(drop)
    }

    fn work(&mut self) -> bool {
        self.merge.work(&mut self.held)
    }

    fn query(
        &mut self,
        _: &mut Self::Leader,
        _: &mut Context,
        _: Caller,
        (): (),
    ) -> Result<(), Rejection> {
        Ok(())
    }

    fn lead(&mut self, (releaser, notifier): &mut Self::Leader, context: &mut Context) -> Duration {
        let saved = self.held_before(context.forwarded);
        let (offset, unsaved) = (self.offset + saved as u64, &self.held[saved..]);
        if !unsaved.is_empty() && !context.is_running(LeaderTag::Forward) {
            let alerts = unsaved.iter().take(APPEND_ALERTS).cloned().collect();
            let append = Append { offset, saved_at: context.now.wall, alerts };
            context.forward(GroupId::AlertLog, vec![pack(&append)]);
        }
        releaser.release(context, saved);
        // Until the log has answered, a new leader would take saved alerts for unsaved ones.
        if context.forwarded == 0 && !unsaved.is_empty() {
            return Duration::MAX;
        }
        let until = unsaved.first().map_or(self.merge.applied(), |alert| alert.time);
        let (tally, partition_bytes) = (self.merge.tally(), self.merge.store_bytes_by_input());
        notifier.tell(context, Note::Saved(Saved { until, alerts: offset, tally, partition_bytes }))
    }

    fn snapshot(&self) -> Bytes {
        self.merge.snapshot(&(self.offset, &self.held))
    }

    fn snapshot_bytes_hint(&self) -> u64 {
        self.merge.snapshot_bytes_hint()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        (self.offset, self.held) = self.merge.restore(&snapshot)?;
        Ok(())
    }
}
