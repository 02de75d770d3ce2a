//! What an actor says about itself, for its own node's metrics and readiness.

use std::time::Duration;

use seine_model::Time;

use crate::message::map::GroupId;

#[derive(Clone, Debug)]
pub enum Vitals {
    Worker(WorkerVitals),
    Keeper {
        control_answers: u64,
        packing_share: Option<f64>,
    },
    /// `status` is `None` while the replica is closed after a disk error.
    Replica {
        group: GroupId,
        leads: bool,
        status: Option<seine_replica::Status>,
    },
}

#[derive(Clone, Debug, Default)]
pub struct WorkerVitals {
    pub control_answers: u64,
    /// How full tables should take the memory to be.
    pub packing_share: Option<f64>,
    pub draining: bool,
    pub workers: u32,
    pub shards_given: usize,
    pub shards_loaded: usize,
    pub flows: u64,
    pub state_bytes: u64,
    /// Since this process began, replays included.
    pub packets: u64,
    pub busy: Duration,
    /// The packet time that its slowest shard has reached.
    pub time: Option<Time>,
}

impl Vitals {
    /// Grows for as long as the node is in touch with control's leader.
    pub fn control_answers(&self) -> Option<u64> {
        match self {
            Self::Worker(WorkerVitals { control_answers, .. })
            | Self::Keeper { control_answers, .. } => Some(*control_answers),
            Self::Replica { .. } => None,
        }
    }
}
