//! Shows without a write that no other leader has been elected, as Raft's read index does.

use std::{collections::BTreeMap, time::Duration};

use crate::{Config, MemberId, Membership};

#[derive(Default)]
pub struct RollCall {
    wanted: u64,
    sent: u64,
    sent_at: Duration,
    /// The highest number that each member has answered in this term.
    answers: BTreeMap<MemberId, u64>,
}

impl RollCall {
    /// The number of a call that has yet to be sent.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.sent + 1;
        self.wanted
    }

    pub fn hear(&mut self, from: MemberId, number: u64) {
        let highest = self.answers.entry(from).or_default();
        *highest = number.min(self.sent).max(*highest);
    }

    pub fn is_answered(&self, config: &Config, members: &Membership, number: u64) -> bool {
        let answered = |id| self.answers.get(&id).copied().unwrap_or(0);
        members.has_majority(|id| id == config.id || answered(id) >= number)
    }

    /// The number to send to all voters now, if any.
    pub fn due(&mut self, config: &Config, members: &Membership, now: Duration) -> Option<u64> {
        let is_due = self.sent < self.wanted || now >= self.sent_at + config.heartbeat / 2;
        (is_due && !self.is_answered(config, members, self.wanted)).then(|| {
            (self.sent, self.sent_at) = (self.wanted, now);
            self.sent
        })
    }
}
