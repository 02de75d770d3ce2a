//! When a replica takes a snapshot, and how many followers apply. Both follow the state's size,
//! which is counted in transfer pieces.

use seine_replica::Replica;

use super::ReplicaEnv;

/// What an entry costs in the log beyond its bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// A costly machine applies this much log in about the time that an election takes.
pub(super) const QUICK_PIECES: u64 = 16;
/// A machine stands still for about 3 ms for each MB of its snapshot. From this size on, that costs
/// more time than a handover and its return.
const LARGE_PIECES: u64 = 16;
/// From this size on, a standby that is making a snapshot would be too slow to take over.
const HUGE_PIECES: u64 = 128;

#[derive(Default)]
pub(super) struct SnapshotTimer {
    last_bytes: u64,
    /// What the machine expects of the next. In a flood that is several times the last.
    pub hinted_bytes: u64,
    log_bytes: u64,
}

impl SnapshotTimer {
    pub fn after(snapshot: &[u8]) -> Self {
        Self { last_bytes: snapshot.len() as u64, ..Self::default() }
    }

    pub fn count_entry(&mut self, entry: &[u8]) {
        self.log_bytes += entry.len() as u64 + ENTRY_OVERHEAD_BYTES;
    }

    pub fn expected_bytes(&self) -> u64 {
        self.last_bytes.max(self.hinted_bytes)
    }

    /// How many followers of a costly machine apply all along. While the state is small, any of them
    /// can build it during an election.
    pub fn standbys(&self, env: &ReplicaEnv) -> usize {
        match self.expected_bytes() / env.piece_bytes() {
            ..LARGE_PIECES => 0,
            LARGE_PIECES..HUGE_PIECES => 1,
            HUGE_PIECES.. => usize::MAX,
        }
    }

    /// A large snapshot waits until another member leads and this one has caught up, or else until
    /// the log is twice its usual length.
    pub fn is_time(&self, env: &ReplicaEnv, is_costly: bool, replica: &mut Replica) -> bool {
        let is_large = self.expected_bytes() >= LARGE_PIECES * env.piece_bytes();
        let wanted = &env.view.map.groups[&env.group].wanted;
        let interval_bytes = self.interval_bytes(env, is_costly);
        let is_due = self.log_bytes >= interval_bytes;
        let may_wait =
            is_due && is_large && wanted.len() > 1 && self.log_bytes / 2 < interval_bytes;
        let may_lead = replica.leader().is_none_or(|leader| leader == env.keeper);
        replica.step_aside(may_wait && may_lead);
        is_due && !(may_wait && (may_lead || replica.is_behind()))
    }

    /// A snapshot must cost less than the log that it replaces, and a costly machine's log must stay
    /// short enough to replay after a restart.
    fn interval_bytes(&self, env: &ReplicaEnv, is_costly: bool) -> u64 {
        let bytes = match self.last_bytes / env.piece_bytes() {
            _ if !is_costly => 2 * self.last_bytes,
            ..LARGE_PIECES => 0,
            LARGE_PIECES..HUGE_PIECES => self.last_bytes,
            HUGE_PIECES.. => (self.last_bytes / 4).max(HUGE_PIECES * env.piece_bytes()),
        };
        // Each replica has an interval of its own, and the preferred leader the longest.
        let wanted = &env.view.map.groups[&env.group].wanted;
        let place = wanted.iter().rev().position(|keeper| *keeper == env.keeper).unwrap_or(0);
        let stagger = bytes / 2 * place as u64 / wanted.len() as u64;
        env.view.map.shape.tuning.snapshot_after_bytes.max(bytes + stagger)
    }
}
