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
    /// When each was last heard, and how long after the time before.
    heard: BTreeMap<Sender, (Duration, Duration)>,
    /// While commands wait: until when, and for whom.
    wait: Option<(Duration, BTreeSet<Sender>)>,
}

impl GroupCommit {
    pub fn add(&mut self, now: Duration, sender: Sender) {
        let (_, missing) = self.wait.get_or_insert_with(|| {
            self.heard.retain(|_, (at, _)| now < *at + EXPECTED_FOR);
            // The others have had their turn in this round, so its last command waits for nobody.
            let until = now + ms(timing::GROUP_COMMIT);
            let due = self.heard.iter().filter(|(_, (at, pause))| *at + *pause / 2 <= until);
            (until, due.map(|(sender, _)| *sender).collect())
        });
        missing.remove(&sender);
        let (at, pause) = self.heard.entry(sender).or_insert((now, Duration::ZERO));
        (*at, *pause) = (now, now - *at);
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

    #[test]
    fn the_last_command_of_a_drawn_out_round_waits_for_nobody() {
        let mut group_commit = GroupCommit::default();
        let mut round = |start: u64| {
            [0, 30, 60].map(|after| {
                let now = ms(start + after);
                group_commit.add(now, (after, Port::Node));
                let waits = group_commit.waits_until(now).is_some();
                assert_eq!(group_commit.waits_until(now + ms(timing::GROUP_COMMIT)), None);
                waits
            })
        };
        assert_eq!([0, 200, 400, 600].map(&mut round)[2..], [[true, true, false]; 2]);
    }
}
