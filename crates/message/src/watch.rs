//! The long poll by which every node follows control. It is also the node's heartbeat.

use std::sync::Arc;
use std::time::Duration;

use seine_detect::{Conversations, Handshakes};
use seine_model::Time;
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiverReport, Unarchived};
use crate::band::BandLoad;
use crate::history::{Moment, Stranger};
use crate::map::{Clock, KeeperId, KeeperInfo, Map, Session, ShardId};
use crate::memory::MemoryLimit;
use crate::status::Builds;
use crate::tap::{TapNews, TapReport};
use crate::timing;
use crate::tuning::ms;

/// The longest that any long poll is held.
pub const POLL_FOR: Duration = ms(timing::POLL);

/// Drawn at each start of a worker node.
pub type NodeId = u64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Watch {
    pub who: Watcher,
    pub map_version: Option<Moment>,
    /// The `mark` of the last news.
    pub seen: u64,
    pub prepared: Option<Prepared>,
}

/// Rules that every node should build before they are applied.
#[derive(Debug, Serialize, Deserialize)]
pub struct ComingRules {
    pub digest: u32,
    /// Unless the node has them.
    pub rules: Option<Arc<RuleSet>>,
}

/// How far a node is with those.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    pub digest: u32,
    pub is_built: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Watcher {
    Keeper {
        me: KeeperInfo,
        /// New at each start of its process.
        run: u64,
        /// The keepers of another history that it hears.
        strangers: Vec<Stranger>,
        /// Of the keepers that share a group with it.
        unheard: Vec<KeeperId>,
        memory: Option<MemoryLimit>,
        resident_bytes: u64,
        disk: Option<DiskSpace>,
        builds: Builds,
        /// Its clock, less any jump that has not lasted.
        time: Time,
        /// How far that is ahead of the time that was last agreed, if it has heard one since it started.
        offset: Option<i64>,
    },
    Worker(Heartbeat),
    /// Of a file or a pipe.
    Ingress {
        session: Session,
        schedule: Option<Schedule>,
        /// As [`TapReport::undecoded_percent`].
        undecoded_percent: Option<u8>,
        /// It sheds, and has used half of the room for its waiting frames.
        is_pressed: bool,
        spool_fails: bool,
        arrears: Option<Arrears>,
        demand: Option<crate::demand::Demand>,
    },
    Tap(Box<TapReport>),
    Reader,
    Archiver(Box<ArchiverReport>),
}

/// Where a source stands that keeps frames back from a cluster which is too slow for them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrears {
    /// The age of its oldest frame whose alerts are not saved.
    #[serde(deserialize_with = "crate::number::capped")]
    pub lag: Duration,
    /// The part of that which has built up while the cluster worked.
    #[serde(deserialize_with = "crate::number::capped")]
    pub ground_lost: Duration,
    pub is_overloaded: bool,
    /// It has kept some back just now. Otherwise it is as late as it is for reasons of its own.
    pub is_holding: bool,
    pub rates: Option<Rates>,
    pub cut: Option<crate::demand::Cut>,
}

/// Frames a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rates {
    pub saved: f64,
    pub offered: f64,
}

/// The packet times at which a paced source began, and which is due now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Schedule {
    pub start: Time,
    pub due: Time,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    pub id: NodeId,
    pub name: String,
    pub capacity: u32,
    pub draining: bool,
    /// The `given_at` of the newest assignment that this node has fully taken up.
    pub settled_at: u64,
    /// The time that its slowest shard has reached.
    pub time: Option<Time>,
    /// How far every partition has committed what its shards gave. No alert can come from beyond.
    pub committed: Option<Time>,
    /// Leaving shards that have a fresh checkpoint.
    pub released: Vec<ShardId>,
    /// The share of the last moments that it spent on packets.
    pub busy: f32,
    /// Its machine gives it too few turns, so no shard is to blame.
    pub is_starved: bool,
    /// The host of its virtual machine withholds more processor time than it gives.
    pub is_robbed: bool,
    pub stutters: bool,
    /// How late its turns then come.
    #[serde(deserialize_with = "crate::number::capped")]
    pub lateness: Duration,
    /// With that of the shards that rest.
    pub state_bytes: u64,
    /// It has no room for all its shards at once.
    pub works_in_shifts: bool,
    pub memory: Option<MemoryLimit>,
    pub resident_bytes: u64,
    /// The error that makes it start again from the checkpoints, time after time.
    pub fault: Option<String>,
    /// The one shard that has lately taken most of its time.
    pub slow_shard: Option<ShardId>,
    /// Those that it holds.
    pub lists: Vec<seine_lists::ListHash>,
    /// Its runners, or `None` if it can have none.
    pub bands: Option<Vec<BandLoad>>,
    pub unarchived: Unarchived,
    /// Sent about twice a second.
    pub load: Option<Box<Load>>,
}

impl Heartbeat {
    pub fn bands(&self) -> &[BandLoad] {
        self.bands.as_deref().unwrap_or_default()
    }

    pub fn band_bytes(&self) -> u64 {
        self.bands().iter().fold(0, |sum, it| it.bytes.saturating_add(sum))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The share of the time that it spent on packets.
    pub busy: f32,
    /// Processor seconds a second.
    pub cores: f32,
    pub packets_per_s: Vec<(ShardId, u32)>,
    /// The same for each second of packet time, which is as high on a node that is behind.
    pub traffic: Vec<(ShardId, u32)>,
    /// Since the last load.
    pub conversations: Conversations,
    pub handshakes: Handshakes,
    pub omissions: u64,
}

/// A worker node's part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Control's index at the last change to the pool.
    pub given_at: u64,
    pub workers: u32,
    pub shards: Vec<ShardId>,
    /// Those of `shards` that are about to move.
    pub leaving: Vec<ShardId>,
    /// They move because the node cannot keep up, so their checkpoints come before its other work.
    pub is_slow: bool,
    /// A draining node may stop.
    pub dismissed: bool,
    /// No node stays that could take over.
    pub is_last: bool,
    /// The node is about to be let in. One that was wrongly thought dead keeps its shards until
    /// then, since it may well get them back.
    pub is_undecided: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    /// Changes whenever there is something new for this watcher.
    pub mark: u64,
    pub map: Option<Arc<Map>>,
    pub clock: Clock,
    pub assignment: Assignment,
    pub tap: TapNews,
    pub coming_rules: Option<ComingRules>,
}
