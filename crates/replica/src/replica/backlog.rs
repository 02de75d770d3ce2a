//! A member's backlog is what its user has to get through before it could serve as leader. A follower
//! may leave it undone for as long as its leader keeps saying so.

use std::time::Duration;

use super::Replica;

impl Replica {
    /// Says how much of the log the user has been handed, and has yet to work through.
    pub fn set_backlog(&mut self, bytes: u64) {
        self.backlog_bytes = bytes;
    }

    /// Says whether a backlog would take too long for a takeover, so that one follower must keep up.
    pub fn want_standby(&mut self, wants_standby: bool) {
        self.wants_standby = wants_standby;
    }

    /// Whether the user should work its backlog off. That is so for a leader, its standby and the
    /// member that it means to hand over to, and for all while the leader is silent or behind.
    pub fn may_lead_soon(&self) -> bool {
        self.now >= self.rests_until || self.leader.is_some() || self.leader().is_none()
    }

    /// The same, but not for mere silence, which all of a machine's replicas meet at once if it is cut off.
    pub fn is_called_on(&self) -> bool {
        self.leader.is_some() || self.leader().is_some() && self.rests_until.is_zero()
    }

    /// Whether it should be able to lead soon, and is not.
    pub fn is_behind(&self) -> bool {
        self.may_lead_soon() && self.backlog_bytes > self.config.quick_bytes
    }

    /// The word lapses after one missed heartbeat, so the backlog goes while an election is awaited.
    pub(super) fn hear_duty(&mut self, may_rest: bool) {
        self.rests_until =
            if may_rest { self.now + self.config.heartbeat * 3 / 2 } else { Duration::ZERO };
    }
}
