//! A member's backlog is what its user has to get through before it could lead. A follower may
//! let it grow, and only log, for as long as its leader keeps saying so.

use std::time::Duration;

use super::Replica;

/// So many bytes of snapshot are loaded, or made, in the time that one byte of log is applied.
const SNAPSHOT_DISCOUNT: u64 = 8;

impl Replica {
    /// Says how many followers should apply all along. The default is all. The others only log, and
    /// are sent the leader's snapshots. With none, each applies once its backlog is not quick.
    pub fn want_standbys(&mut self, standbys: usize) {
        self.standbys = standbys;
    }

    /// Says that the user is loading or making a snapshot of about this size, or with 0 that it is done.
    pub fn set_busy(&mut self, snapshot_bytes: u64) {
        self.busy_bytes = snapshot_bytes;
    }

    /// Whether all that has been handed out is obsolete, because a snapshot comes next.
    pub fn has_snapshot_waiting(&self) -> bool {
        self.snapshot.is_some()
    }

    /// It leaves out the commits that have just been learnt, which the user has had no chance to take.
    pub(super) fn backlog_bytes(&self) -> u64 {
        let waiting = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.len() as u64);
        let from = self.applied.max(self.snapshot_index());
        (waiting + self.busy_bytes) / SNAPSHOT_DISCOUNT
            + self.consensus.store().bytes_between(from, self.offered)
    }

    /// Whether it should be able to lead soon, and is not.
    pub fn is_behind(&self) -> bool {
        !self.only_logs() && self.backlog_bytes() > self.config.quick_bytes
    }

    pub(super) fn only_logs(&self) -> bool {
        self.now < self.logs_until && self.leader.is_none() && self.leader().is_some()
    }

    /// The word lapses after one missed heartbeat, so the backlog goes while an election is awaited.
    pub(super) fn hear_duty(&mut self, only_logs: bool) {
        self.logs_until =
            if only_logs { self.now + self.config.heartbeat * 3 / 2 } else { Duration::ZERO };
    }

    /// A snapshot up to this index would be of no use.
    pub(super) fn needs_no_snapshot_through(&self) -> u64 {
        if self.only_logs() { self.snapshot_index() } else { self.consensus.committed().index }
    }
}
