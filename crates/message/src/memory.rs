//! How a node's memory limit is spent.

use serde::{Deserialize, Serialize};

/// Code, threads, connections and the allocator's own slack.
const PROCESS_BYTES: u64 = 32 << 20;
/// What a keeper has on its way while it rebuilds another, whatever its size.
const RECOVERY_BYTES: u64 = 144 << 20;
/// What a worker node has on its way to and from the vaults, whatever its size.
const CHECKPOINT_BYTES: u64 = 32 << 20;
/// What a keeper needs beside the most incidents, while a file raises alerts at full speed.
const BESIDE_INCIDENTS_BYTES: u64 = 112 << 20;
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
    /// From this on, a keeper has room for as many incidents as there can be.
    pub const ALL_INCIDENTS_BYTES: u64 = 256 << 20;

    /// Of so many processes that share it.
    pub fn ledger(self, processes: u64) -> Ledger {
        Ledger { limit_bytes: self.bytes, processes, lasting_bytes: 0, resident_bytes: 0 }
    }
}

/// One node's memory. Whatever can grow gets its room from here.
#[derive(Clone, Copy, Debug)]
pub struct Ledger {
    pub limit_bytes: u64,
    processes: u64,
    /// Incidents, lists and rules, which never expire.
    pub lasting_bytes: u64,
    /// As measured, so also whatever no charge foresees.
    resident_bytes: u64,
}

impl Ledger {
    pub fn measured(self, resident_bytes: u64) -> Self {
        Self { resident_bytes, ..self }
    }

    /// Each of its processes holds so much more for good.
    pub fn charge(&mut self, bytes: u64) {
        self.lasting_bytes =
            self.lasting_bytes.saturating_add(bytes.saturating_mul(self.processes));
    }

    fn spendable(self) -> u64 {
        self.limit_bytes.saturating_sub(self.processes * PROCESS_BYTES).max(self.limit_bytes / 4)
    }

    pub fn spendable_per_process(self) -> u64 {
        self.spendable() / self.processes
    }

    /// Work that can wait gets no more than this. The last eighth is for what is on its way.
    pub fn unused_bytes(self) -> u64 {
        (self.limit_bytes / 8 * 7).saturating_sub(self.resident_bytes)
    }

    /// The rest is for slices, checkpoints and updates on their way, and tables that are growing.
    pub fn worker_state_bytes(self) -> u64 {
        self.state_bytes(0, 1, 2)
    }

    /// Of that rest, for each process, while the exact run waits for a tap.
    pub fn fetched_ahead_bytes(self) -> u64 {
        self.spendable_per_process() / 16
    }

    /// The most that a worker node holds at once, whatever it is given. All frames are refused well before.
    pub fn shift_bytes(self) -> u64 {
        self.state_bytes(CHECKPOINT_BYTES, 7, 10).max(self.worker_state_bytes() / 5 * 6)
    }

    /// The rest is for caches, the image of a cell, and reports on their way.
    pub fn keeper_state_bytes(self) -> u64 {
        self.state_bytes(RECOVERY_BYTES, 2, 3)
    }

    /// With the partitions of a keeper that has failed.
    pub fn heir_state_bytes(self) -> u64 {
        self.state_bytes(RECOVERY_BYTES, 3, 4)
    }

    /// No refusal frees what lasts, so that must leave some room.
    fn state_bytes(self, kept_back: u64, parts: u64, of: u64) -> u64 {
        let left = self.spendable().saturating_sub(kept_back).saturating_sub(self.lasting_bytes);
        (left / of * parts).max(self.spendable() / 4)
    }

    pub fn incident_bytes(self) -> u64 {
        self.spendable().saturating_sub(BESIDE_INCIDENTS_BYTES).max(self.spendable() / 8)
    }

    pub fn most_replicas(self) -> usize {
        (self.spendable() / 2 / REPLICA_BYTES).max(32) as usize
    }

    /// Caches give way as the keeper fills. A replica has two of this size, for new entries and old.
    pub fn keeper_cache_bytes(self) -> u64 {
        (self.unused_bytes() / 4).clamp(self.spendable() / 256, self.spendable() / 6)
    }
}

#[test]
fn the_most_incidents_never_outgrow_a_keeper_of_the_advised_size() {
    let limit = MemoryLimit { bytes: MemoryLimit::ALL_INCIDENTS_BYTES, shared: false };
    let most = seine_incidents::Incidents::most_memory_bytes(u64::MAX);
    assert!(limit.ledger(1).incident_bytes() >= most);
}
