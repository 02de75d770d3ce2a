//! What worker nodes and archivers say to each other, and to control.
//!
//! A worker node offers an archiver its shards' records, and forgets them once that says that they are stored.
//! Archivers lie outside Raft: any may take any shard's, since the archive itself admits each record once.

use std::collections::BTreeSet;

use seine_history::{Delivery, Milestone, Origin};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::history::Moment;
use crate::map::{Address, ShardId};

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    pub origin: Origin,
    /// Its records rest on control's log up to here.
    pub moment: Moment,
    /// Those whose [`Standing`] it asks for.
    pub shards: Vec<ShardId>,
    /// Each after the end of the one before it in its backlog, or 0 if it is the oldest. An archiver that has not
    /// come so far leaves it, or the archive would list a gap where records are still to be had.
    pub deliveries: Vec<(Time, Delivery)>,
}

/// Some bytes of a packed offer follow it. With none, it asks how many have come.
#[derive(Debug, Serialize, Deserialize)]
pub struct OfferPiece {
    pub offset: usize,
    pub len: usize,
    pub total: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum OfferReply {
    Received(usize),
    Whole {
        standings: Vec<Standing>,
        /// It takes no records for now.
        is_full: bool,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub shard: ShardId,
    /// The archiver has its records up to this time, perhaps only in memory.
    pub taken: Time,
    pub stored: Milestone,
}

/// A worker node's backlogs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unarchived {
    pub bytes: u64,
    /// All that its shards had due before this is stored. `None` while it loads some.
    pub since: Option<Time>,
    /// Those that it has given up, of which no archive knows yet.
    pub given_up: u64,
    /// The archivers that have for too long stored nothing of what it had for them.
    pub stalled: Vec<Address>,
}

/// The archive that has a cluster's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownArchive {
    pub id: u64,
    /// Where archivers have found it since the history was last off. Another archive there is a lost mount.
    pub places: BTreeSet<String>,
    /// The archives of those that have since run beside its archivers, which are no successors.
    pub strays: BTreeSet<u64>,
}

/// A time in which a tap showed nothing of its link: no ingress had it, or the link was down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Away {
    pub tap: String,
    pub from_ns: Time,
    pub until_ns: Time,
    /// The last source's end takes time this far, which is no gap unless time goes on.
    pub end_ns: Time,
    pub has_returned: bool,
}

/// An archiver's heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiverReport {
    pub archiver: Archiver,
    pub stock: Stock,
    /// Its wall clock at its start.
    pub started: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archiver {
    pub name: String,
    pub address: Address,
    /// Its folder or bucket.
    pub place: String,
    /// Why it cannot store records just now.
    pub error: Option<String>,
}

/// What an archive holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stock {
    /// Tells it from any other, wherever it is mounted.
    pub archive: u64,
    pub records: u64,
    pub bytes: u64,
    /// The records that its gaps count.
    pub given_up: u64,
    /// Why old files cannot be deleted or merged.
    pub error: Option<String>,
}

/// The status of the flow history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FlowHistory {
    pub is_on: bool,
    /// It is off, and the records of the flows that were open then have yet to be stored.
    #[serde(default)]
    pub is_ending: bool,
    /// Those that are heard, and use the cluster's archive. Any can answer a question.
    pub archivers: Vec<Archiver>,
    /// All records that were due before this are stored, or listed as a gap.
    pub stored_ns: Option<Time>,
    /// Those that worker nodes hold.
    pub unarchived_bytes: u64,
    pub given_up_records: u64,
    /// In the archive.
    pub records: u64,
    pub bytes: u64,
}
