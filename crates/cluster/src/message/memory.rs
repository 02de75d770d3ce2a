//! How a node's memory limit is spent.

use serde::{Deserialize, Serialize};

/// Code, threads, connections and the allocator's own slack.
const PROCESS_BYTES: u64 = 32 << 20;
/// What a keeper has on its way while it rebuilds another, whatever its size.
const RECOVERY_BYTES: u64 = 144 << 20;
/// An idle one, with its buffers and its queue.
const REPLICA_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryLimit {
    pub bytes: u64,
    /// All the worker nodes that say so run on one machine, and have `bytes` between them.
    pub shared: bool,
}

impl MemoryLimit {
    /// Below this, an idle node would be at its limit.
    pub const LEAST_BYTES: u64 = 2 * PROCESS_BYTES;

    pub(crate) fn spendable(self, processes: u64) -> u64 {
        self.bytes.saturating_sub(processes * PROCESS_BYTES).max(self.bytes / 4)
    }

    /// The rest is for slices, checkpoints and updates on their way, and tables that are growing.
    pub(crate) fn worker_state_bytes(self, processes: u64, list_bytes: u64) -> u64 {
        let spendable = self.spendable(processes);
        (spendable.saturating_sub(processes * list_bytes) / 2).max(spendable / 4)
    }

    /// The rest is for caches, the image of a cell, and reports on their way.
    pub(crate) fn keeper_state_bytes(self, lasting_bytes: u64) -> u64 {
        self.keeper_share(lasting_bytes, 2, 3)
    }

    /// With the partitions of a keeper that has failed.
    pub(crate) fn heir_state_bytes(self, lasting_bytes: u64) -> u64 {
        self.keeper_share(lasting_bytes, 3, 4)
    }

    /// Incidents and lists never expire, so they must leave some room.
    fn keeper_share(self, lasting_bytes: u64, parts: u64, of: u64) -> u64 {
        let spendable = self.spendable(1);
        (spendable.saturating_sub(RECOVERY_BYTES + lasting_bytes) / of * parts).max(spendable / 4)
    }

    pub(crate) fn most_replicas(self) -> usize {
        (self.spendable(1) / 2 / REPLICA_BYTES).max(32) as usize
    }

    pub(crate) fn keeper_cache_bytes(self) -> u64 {
        self.spendable(1) / 6
    }
}
