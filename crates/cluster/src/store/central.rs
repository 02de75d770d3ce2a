//! The central partition: rule state that no one key can place, and the last word on alerts.

use std::time::Duration;

use bytes::Bytes;
use seine_model::{Alert, Role};

use super::Releaser;
use super::merge::{Merge, tier};
use crate::group::state_machine::{Caller, Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::alert_log::{Offer, Query, Taken};
use crate::message::control::{Note, Saved};
use crate::message::map::{GroupId, Shape};
use crate::message::store::Command;
use crate::message::wire::pack;

const OFFER_ALERTS: usize = 2_048;

tier!(seine_rules::Central => Vec<Alert>);

pub(crate) struct Central {
    merge: Merge<seine_rules::Central>,
    /// Alerts that the log may not have yet.
    held: Vec<Alert>,
    /// How many were held before them. Only a leader's marks count from this, so replicas may differ.
    dropped: u64,
}

impl Central {
    pub fn new(shape: &Shape) -> Self {
        Self { merge: Merge::new(shape.partitions, &shape.tuning), held: Vec::new(), dropped: 0 }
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
            Command::Report(report) => Ok(pack(&self.merge.take(report, bulk)?)),
            Command::Forwarded(until) => {
                let done = self.held.partition_point(|alert| alert.time < until);
                self.held.drain(..done);
                self.dropped += done as u64;
                self.merge.forget_rules_before(self.merge.applied());
                Ok(pack(&()))
            }
        }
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
        let taken: Option<Taken> = context.forwarded();
        let saved = taken.map_or(0, |taken| taken.mark.saturating_sub(self.dropped) as usize);
        let (saved, unsaved) = self.held.split_at(saved.min(self.held.len()));
        // A new leader makes an offer even with no alerts, to learn the log's length.
        if (taken.is_none() || !unsaved.is_empty()) && !context.is_running(LeaderTag::Forward) {
            let alerts = Vec::from_iter(unsaved.iter().take(OFFER_ALERTS).cloned());
            let mark = self.dropped + (saved.len() + alerts.len()) as u64;
            let offer = pack(&Query::Offer(Offer { mark, alerts }));
            context.calls.query(GroupId::AlertLog, offer, LeaderTag::Forward);
        }
        let Some(Taken { len: alerts, .. }) = taken else { return Duration::MAX };
        let until = unsaved.first().map_or(self.merge.applied(), |alert| alert.time);
        releaser.release(context, saved.partition_point(|alert| alert.time < until), until);
        let (tally, partition_bytes) = (self.merge.tally(), self.merge.store_bytes_by_input());
        notifier.tell(context, Note::Saved(Saved { until, alerts, tally, partition_bytes }))
    }

    fn snapshot(&self) -> Bytes {
        self.merge.snapshot(&(self.dropped, &self.held))
    }

    fn snapshot_bytes_hint(&self) -> u64 {
        self.merge.snapshot_bytes_hint()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        (self.dropped, self.held) = self.merge.restore(&snapshot)?;
        Ok(())
    }
}
