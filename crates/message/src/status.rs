//! What `seine status` shows. Times ending in `_ns` are packet time.

use std::collections::BTreeMap;
use std::fmt;

use seine_capture::{Refusal, Zones};
pub use seine_detect::{Absence, BlindSpan, Blindness, Flood};
use seine_model::{Role, Time};
use serde::{Deserialize, Serialize};

pub use crate::archive::FlowHistory;
use crate::layout::{GroupCount, Tier};
pub use crate::ledger::Standing;
use crate::map::{Address, PoolSize};
pub use crate::problem::{Problem, ProblemKind, Severity};
pub use crate::store::Skipped;
use crate::tuning::Tuning;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Grows with every change that control commits.
    pub index: u64,
    /// Whether no problem is [`Severity::Failing`].
    pub keeping_up: bool,
    /// What holds the detector back, or leaves it with less slack than it should have.
    pub problems: Vec<String>,
    /// The same, each with its kind and its subject.
    pub named_problems: Vec<Problem>,
    pub workers: u32,
    /// How many it would run if enough worker nodes had joined.
    pub workers_wanted: u32,
    pub pool_size: Option<PoolSize>,
    /// Whether every shard is at work where it belongs.
    pub settled: bool,
    pub shards: u16,
    pub moving_shards: usize,
    #[serde(default)]
    pub journals: u16,
    #[serde(default)]
    pub partitions: u16,
    /// Which of those two numbers follow the keepers and taps.
    #[serde(default)]
    pub follows: Vec<Tier>,
    /// Those that are under way, or wait.
    #[serde(default)]
    pub reshapes: Vec<Reshape>,
    pub flows: u64,
    pub packets: Packets,
    pub alerts: u64,
    pub ignored_events: u64,
    /// Events that no rule got, because a lost frame could explain them.
    pub withheld_events: u64,
    /// Acknowledged or not.
    pub skipped: Skipped,
    /// All sources have passed this time.
    pub horizon_ns: Time,
    /// All alerts before this time are saved.
    pub saved_ns: Time,
    /// The journals have dropped what is older than this.
    pub trimmed_ns: Time,
    /// How long the oldest merged packet has waited for its alerts to be saved.
    pub lag_ms: u64,
    /// The longest that a packet has waited in the last two seconds, for slower sources too.
    pub delay_ms: u64,
    /// How often a reader has needed bytes that no source ships, since control's last election.
    pub stream_omissions: u64,
    /// Written since the cluster began, for each copy.
    pub journal_bytes: u64,
    pub store_updates: u64,
    pub checkpoint_bytes: u64,
    pub worker_state_bytes: u64,
    pub store_state_bytes: u64,
    /// Of the node whose state is nearest to its limit.
    pub memory: Option<Memory>,
    /// Why ingress is refusing frames just now: overload or no memory.
    pub refusing: Option<Refusal>,
    #[serde(default)]
    pub flood_work: FloodWork,
    /// Shards with more packets than their worker node gets through.
    pub hot_shards: Vec<u16>,
    pub zones: Zones,
    #[serde(default)]
    pub tuning: Tuning,
    #[serde(default)]
    pub retain_alerts: Option<u64>,
    pub rules: Rules,
    pub builds: Builds,
    pub sources: Vec<Source>,
    /// From 10 s after a tap went missing, until the saved alerts have caught up.
    #[serde(default)]
    pub waiting: Option<Waiting>,
    /// When live taps were missing, so that silence did not count.
    #[serde(default)]
    pub absences: Vec<Absence>,
    #[serde(default)]
    pub file_ends: Vec<seine_detect::FileEnd>,
    /// The packet time up to which 0.4.0 or an earlier release ran this cluster, or 0.
    #[serde(default)]
    pub upgraded_at_ns: Time,
    /// While time is held for an upgrade or a stop.
    #[serde(default)]
    pub drain: Option<Drain>,
    /// The packet time that this build has replayed of another's work, until it is acknowledged.
    #[serde(default)]
    pub undrained_ns: Option<std::ops::Range<Time>>,
    /// Unless it is off, and no archiver runs.
    #[serde(default)]
    pub history: Option<FlowHistory>,
    pub worker_nodes: Vec<WorkerNode>,
    pub keepers: Vec<Keeper>,
    pub groups: Vec<Group>,
}

impl Status {
    pub fn group_count(&self, tier: Tier) -> GroupCount {
        let count = if tier == Tier::Journals { self.journals } else { self.partitions };
        GroupCount((!self.follows.contains(&tier)).then_some(count))
    }

    /// Lists the problem after those that are at least as severe, and changes the verdict to match.
    pub fn add_problem(&mut self, problem: Problem) {
        let severity = problem.kind.severity();
        let place = self.named_problems.partition_point(|other| other.kind.severity() <= severity);
        self.keeping_up &= severity != Severity::Failing;
        self.problems.insert(place, problem.text.clone());
        self.named_problems.insert(place, problem);
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Drain {
    /// Every shard and cell is saved at the horizon.
    pub is_done: bool,
    /// The partitions that have cells left to save.
    pub stores_left: usize,
    /// Of the vaults and partitions. It changes while a large checkpoint or image is written.
    pub disk_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packets {
    pub offered: u64,
    pub accepted: u64,
    pub refused: u64,
    pub applied: u64,
    pub refused_by_reason: BTreeMap<Refusal, u64>,
    pub kernel_drops: u64,
    pub missed: u64,
    pub card_drops: u64,
    /// Equal once every accepted packet has been applied exactly once.
    pub accepted_checksum: u64,
    pub applied_checksum: u64,
}

/// The work of all floods together, in forged SYNs a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FloodWork {
    pub offered_per_s: u64,
    pub taken_per_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Memory {
    pub node: String,
    pub state_bytes: u64,
    /// The part of the node's memory limit that state may take.
    pub state_limit_bytes: u64,
}

impl Memory {
    pub fn share(&self) -> f64 {
        self.state_bytes as f64 / self.state_limit_bytes.max(1) as f64
    }
}

/// The saved alerts wait for taps, or are being repaired after that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    pub taps: Vec<MissingTap>,
    /// How far the saved alerts are behind the other taps.
    pub behind_ms: u64,
    /// Whether the exact run has frames to work on.
    pub repairing: bool,
    /// Provisional alerts have been raised up to this time, or else why none are.
    pub provisional_ns: Option<Time>,
    pub no_provisional: Option<NoScout>,
    /// At the present rate: until the disks end the provisional alerts, or after that, until a spool
    /// is so full that the missing taps are given up.
    pub room_s: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingTap {
    pub name: String,
    pub since_ns: Time,
    /// When it was level with the others again, or was given up.
    pub until_ns: Option<Time>,
}

/// What the exact run has none to spare of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoScout {
    Memory,
    Disks,
    Workers,
}

/// A change in the number of a tier's groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reshape {
    pub tier: Tier,
    pub from: u16,
    pub to: u16,
    pub step: ReshapeStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReshapeStep {
    NeedsKeepers,
    NeedsMemory,
    NeedsDisk,
    Founding,
    Copying,
    Retiring,
}

impl fmt::Display for Reshape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step = match self.step {
            ReshapeStep::NeedsKeepers => "waiting for as many sound keepers as there are replicas",
            ReshapeStep::NeedsMemory => {
                "waiting for keepers with memory for the new groups beside the old"
            }
            ReshapeStep::NeedsDisk => "waiting for room for a second copy on the keepers' disks",
            ReshapeStep::Founding => "starting the new groups",
            ReshapeStep::Copying => "copying to the new groups",
            ReshapeStep::Retiring => "retiring the old groups",
        };
        write!(f, "{} from {} to {}: {step}", self.tier, self.from, self.to)
    }
}

/// Who runs what.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Builds {
    /// That of every node and ingress that takes part.
    pub cluster: String,
    /// Those that have tried to take part with another in the last seconds.
    pub refused: Vec<RefusedPeer>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedPeer {
    pub name: String,
    pub role: Role,
    pub host: String,
    pub build: String,
}

impl fmt::Display for RefusedPeer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, role, host, build } = self;
        write!(f, "the {role} {name} on {host} runs build {build}")
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rules {
    /// The newest version that has a start, and that start.
    pub version: u32,
    pub from_ns: Time,
    /// A newer version that waits for sources to ship what it needs.
    pub waiting: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Source {
    pub name: String,
    pub live: bool,
    /// Grows whenever another ingress goes on with it.
    pub session: u64,
    /// Grows only when it is opened. All streams of a tap share this session.
    pub opening: u64,
    pub standing: Standing,
    /// Whether an ingress of it has been heard in the last two seconds.
    pub attended: bool,
    /// `seine expect` has announced it, and no ingress has it yet.
    pub expected: bool,
    pub promised_ns: Time,
    /// Where timers stop if it is the last source to end.
    pub end_ns: Time,
    pub accepted: u64,
    pub refused: u64,
    pub kernel_drops: u64,
    /// Frames that the interface saw while nothing captured them.
    pub missed: u64,
    /// At most so many more were given up at takeovers that found no place.
    pub maybe_missed: u64,
    /// Frames that the card dropped, which the interface does not count as seen.
    pub card_drops: u64,
    /// The length of all its blind spans, and the newest of them.
    pub blind_ns: Time,
    pub blind_spans: Vec<BlindSpan>,
    /// Those that it refuses just now.
    #[serde(default)]
    pub floods: Vec<Flood>,
    /// This and the rest, up to `standbys`, are what its live ingress says of itself.
    pub link_down: bool,
    /// The machine's clock less the cluster's, which is corrected for.
    pub clock_offset_ns: i64,
    /// The largest such error of the last minute.
    pub recent_clock_offset_ns: i64,
    pub spool_bytes: u64,
    pub spool_limit_bytes: u64,
    /// The spool's disk takes no writes.
    pub spool_fails: bool,
    /// How long the oldest frames in the spool have waited.
    pub spooled_ms: u64,
    /// Other ingresses that could take over with no frame lost.
    pub standbys: u32,
    /// The numbers of its open streams, one for each ingress that may hold frames.
    pub streams: Vec<u64>,
    /// Those that are not heard. No gap is passed without them.
    pub silent_streams: Vec<u64>,
    pub rules_version: u32,
    /// The digest of its newest file's first frame, and how many frames of that file are settled.
    pub file: Option<(u64, u64)>,
}

impl Source {
    pub fn is_open_tap(&self) -> bool {
        self.live && !self.standing.is_sealed()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerNode {
    pub name: String,
    pub workers: u32,
    pub capacity: u32,
    pub draining: bool,
    pub shards: Vec<u16>,
    /// How many bands of the keyed partitions it runs, and the cores that they take.
    #[serde(default)]
    pub bands: u32,
    #[serde(default)]
    pub band_cores: f32,
    /// The share of the time that it spends on packets.
    pub busy: f32,
    pub packets_per_s: u64,
    pub time_ns: Option<Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keeper {
    pub name: String,
    pub address: Address,
    pub up: bool,
    pub retired: bool,
    pub replicas: usize,
    pub disk_free_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub leader: Option<String>,
    pub members: Vec<String>,
    pub caught_up: Vec<String>,
    pub rebuilding: bool,
    pub disk_bytes: u64,
}
