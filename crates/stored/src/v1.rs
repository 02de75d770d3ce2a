//! The shapes of format 1, as Seine 0.1.0 wrote them. No field or variant here may ever change.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

pub(super) const FORMAT: u8 = 1;

pub(super) type Time = u64;
pub(super) type KeeperId = u64;
pub(super) type NodeId = u64;
pub(super) type SourceId = u32;
pub(super) type ShardId = u16;

// Control, and the map that keepers save.
shapes! {
    enum ControlCommand {
        Request(Request),
        Advance { progress: Vec<(SourceId, Progress)>, trim: Time },
        Pool(Change),
        Keeper(KeeperInfo),
        Place { group: GroupId, wanted: Vec<KeeperId> },
        Placed { group: GroupId, since: u64 },
        Target(u32),
    }
    enum Request {
        Register { sources: Vec<Claim>, writer: u64 },
        Seal { source: String },
        Scale(PoolSize),
        SetRules(RuleSet),
        Retire { keeper: String, retired: bool },
        AmendRules { version: u32, rules: RuleSet },
    }
    struct Claim { name: String, live: bool, after_session: Option<u64> }
    struct Change { nodes: Option<BTreeMap<NodeId, Node>>, moves: Vec<(ShardId, NodeId)> }
    struct Node { name: String, capacity: u32, draining: bool, workers: u32 }
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>,
    }
    struct Pool {
        size: Option<PoolSize>, target: Option<u32>, nodes: BTreeMap<NodeId, Node>,
        owners: Vec<Option<NodeId>>, changed_at: u64,
    }
    struct PoolSize { min: u32, max: u32 }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>,
    }
    struct Shape {
        secret: u64, shards: u16, journals: u16, partitions: u16, vaults: u16, replicas: u8,
        zones: Zones, retain_alerts: Option<u64>, tuning: Tuning,
    }
    #[serde(rename_all = "snake_case")]
    enum Zones { None, Vlan, Tunnel, Both }
    struct Tuning {
        batch_ms: u64, batch_bytes: u64, file_credit_bytes: u64, live_credit_bytes: u64,
        pull_bytes: u64, checkpoint_after_bytes: u64, checkpoint_after_ms: u64,
        snapshot_after_bytes: u64, journal_cache_bytes: u64, log_file_bytes: u64,
        transfer_piece_bytes: u64, worker_packets_per_s: u64, shrink_after_ms: u64,
        suspect_worker_after_ms: u64, replace_keeper_after_ms: u64,
        #[serde(serialize_with = "convert_leave_source_after_ms")]
        leave_source_after_ms: u64,
    }
    struct KeeperInfo { name: String, address: String }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum GroupId { Control, AlertLog, Central, Partition(u16), Journal(u16), Vault(u16) }
    struct Placement {
        founders: Vec<KeeperId>, wanted: Vec<KeeperId>, outgoing: Vec<KeeperId>, since: u64,
    }
    struct SourceInfo {
        name: String, journal: u16, live: bool, session: u64, writer: u64, start: Time,
        abandoned: bool,
    }
    struct RulesVersion { number: u32, rules: RuleSet }
    struct RuleSet { files: Vec<(String, String)>, settings: Vec<(String, String)> }
}

/// A cluster that had a default gets the present one, since that is a promise to its taps.
pub(super) fn leave_source_after_ms(stored: u64) -> Option<u64> {
    super::v2::leave_source_after_ms(stored).filter(|&tuned| tuned != 5_000)
}

fn convert_leave_source_after_ms<S: Serializer>(stored: &u64, out: S) -> Result<S::Ok, S::Error> {
    leave_source_after_ms(*stored).serialize(out)
}

// Journals.
pub type Ledgers = BTreeMap<SourceId, Ledger>;
shapes! {
    enum JournalCommand {
        Open { source: SourceId, session: u64, start: Time },
        Append(Box<Batch>),
        Seal { source: SourceId, session: u64, next_batch: u64, standing: Standing },
    }
    struct Batch {
        source: SourceId, session: u64, number: u64, promised: Time, last: Option<Time>,
        rules: u32, file: FileMark, starts_file: bool, accepted: u64, checksum: u64,
        kernel_drops: u64, refusals: Vec<RefusedRun>, carry: Vec<(Vec<u8>, Option<Vec<u8>>)>,
        slices: Vec<(ShardId, u32)>, close: Option<Close>,
    }
    enum Close { More, End }
    struct FileMark { frames: u64, first_digest: u64, digest: u64 }
    struct RefusedRun { first: u64, frames: u64, reason: Refusal }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    enum Refusal { OutOfOrder, Future, Late, Overload, NoMemory }
    #[serde(rename_all = "snake_case")]
    enum Standing { Open, Waiting, Ended, LeftBehind }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File,
        earlier_files: Vec<FileMark>,
    }
    struct Progress {
        session: u64, next_batch: u64, standing: Standing, promised: Time, last: Option<Time>,
        stored: u64, rules: u32, totals: Totals,
    }
    struct Totals {
        accepted: u64, checksum: u64, refused: BTreeMap<Refusal, u64>, kernel_drops: u64, bytes: u64,
    }
    struct File { mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun> }
}

// Checkpoints.
#[derive(Serialize, Deserialize)]
pub struct Checkpoints(Vec<Checkpoint>);
/// It was its first field alone.
pub type Deposit = (Checkpoints,);
shapes! {
    struct Checkpoint { shard: ShardId, time: Time, len: usize }
}

// The store.
shapes! {
    enum StoreCommand { Report(Report), Forwarded(u64) }
    struct Report { spans: Vec<Span> }
    struct Span {
        from: Time, to: Time, inputs: Vec<(u16, u32)>, tallies: Vec<(u16, Tally)>,
        rules: Vec<(Time, RuleSet)>,
    }
    struct Tally {
        packets: u64, checksum: u64, flows: u64, worker_bytes: u64, store_bytes: u64, updates: u64,
        ignored: u64,
    }
    struct Inbox {
        frontiers: Vec<Time>, tallies: Vec<Tally>, pending: Backlog,
        schedule: BTreeMap<Time, RuleSet>, applied: Time, updates: u64,
    }
    struct Backlog { runs: Vec<Vec<Run>> }
    struct Run { from: Time, last: Time, updates: Bytes }
    struct Unforwarded { from: Time, updates: Vec<(Order, Vec<u8>)> }
    struct Order { moment: Moment, step: u32 }
    struct Moment { time: Time, cause: Stamp }
    struct Stamp { time: Time, source: u16, tie: u32 }
}

// The alert log.
shapes! {
    struct Append { offset: u64, saved_at: Time, alerts: Vec<Alert> }
    struct Alert {
        time: Time, endpoints: Endpoints, rule: String, subject: String, window_start_s: u64,
        signature_id: u32, revision: u32, signature: String, category: String, severity: u8,
        technique: String, evidence: Vec<(String, Vec<String>)>,
    }
    struct Endpoints {
        client: IpAddr, server: IpAddr, client_port: u16, server_port: u16, proto: u8, zone: u32,
    }
}
