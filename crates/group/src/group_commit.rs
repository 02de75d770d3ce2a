//! A round's commands come from all nodes at nearly the same time. A leader that waits for the rest
//! covers them all with one sync, and one message to each follower.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seine_model::ConnectionId;

use crate::message::tuning::ms;
use crate::message::wire::Port;
use crate::timers::EXPECTED_FOR;
use crate::timing;

type Sender = (ConnectionId, Port);

#[derive(Default)]
pub(super) struct GroupCommit {
    heard_at: BTreeMap<Sender, Duration>,
    /// While commands wait: until when, and for whom.
    wait: Option<(Duration, BTreeSet<Sender>)>,
}

impl GroupCommit {
    pub fn add(&mut self, now: Duration, sender: Sender) {
        let (_, missing) = self.wait.get_or_insert_with(|| {
            self.heard_at.retain(|_, at| now < *at + EXPECTED_FOR);
            (now + ms(timing::GROUP_COMMIT), self.heard_at.keys().copied().collect())
        });
        missing.remove(&sender);
        self.heard_at.insert(sender, now);
    }

    /// `None` once the commands should be written.
    pub fn waits_until(&mut self, now: Duration) -> Option<Duration> {
        self.wait.take_if(|(until, missing)| *until <= now || missing.is_empty());
        self.wait.as_ref().map(|(until, _)| *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recent_senders_are_waited_for_and_not_for_long() {
        let mut group_commit = GroupCommit::default();
        let mut add = |at, connection| {
            group_commit.add(ms(at), (connection, Port::Node));
            group_commit.waits_until(ms(at)).map(|until| until.as_millis())
        };
        assert_eq!([add(0, 1), add(1, 2), add(2, 1)], [None, Some(17), None]);
        assert_eq!([add(200, 2), add(205, 2), add(206, 1)], [Some(216), Some(216), None]);
        assert_eq!([add(400, 1), add(416, 1)], [Some(416), None]);
        assert_eq!(add(900, 1), None, "the other has gone");
    }
}
