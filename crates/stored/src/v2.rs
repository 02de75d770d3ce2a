//! The shapes of format 2, as Seine 0.2.0 wrote them, where they differ from those of format 1.
//! No field or variant here may ever change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};

pub use super::v1::{Alert, Append, Deposit, Unforwarded};
use super::v1::{
    Backlog, Change, Claim, Close, GroupId, KeeperId, KeeperInfo, Node, NodeId, Placement,
    PoolSize, Refusal, ShardId, SourceId, SourceInfo, Standing, Time, Zones,
};

pub(super) const FORMAT: u8 = 2;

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
        Lead(Lead),
    }
    enum Request {
        Register { sources: Vec<Claim>, writer: u64 },
        Seal { source: String },
        Scale(PoolSize),
        SetRules(RuleSet),
        Retire { keeper: String, retired: bool },
        AmendRules { version: u32, rules: RuleSet },
        Acknowledge(Skipped),
    }
    struct Lead { time: Time, clock: Time }
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>, lead: Lead,
        acknowledged: Skipped,
    }
    struct Pool {
        size: Option<PoolSize>, target: Option<u32>, nodes: BTreeMap<NodeId, Node>,
        owners: Vec<Option<NodeId>>, changed_at: u64, dead: Vec<String>,
    }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>, absences: Vec<Absence>,
    }
    struct Absence { source: String, from_ns: Time, until_ns: Time }
    struct Shape {
        secret: u64, shards: u16, journals: u16, partitions: u16, vaults: u16, replicas: u8,
        zones: Zones, retain_alerts: Option<u64>, tuning: Tuning,
    }
    struct Tuning {
        batch_ms: u64, batch_bytes: u64, file_credit_bytes: u64, live_credit_bytes: u64,
        pull_bytes: u64, checkpoint_after_bytes: u64, checkpoint_after_ms: u64,
        snapshot_after_bytes: u64, journal_cache_bytes: u64, log_file_bytes: u64,
        transfer_piece_bytes: u64, worker_packets_per_s: u64, shrink_after_ms: u64,
        suspect_worker_after_ms: u64, replace_keeper_after_ms: u64,
        #[serde(serialize_with = "convert_leave_source_after_ms")]
        leave_source_after_ms: u64,
    }
    struct RulesVersion { number: u32, rules: RuleSet }
    struct RuleSet {
        files: Vec<(String, String)>, settings: Vec<(String, String)>, zoneless_keys: bool,
    }
}

/// A cluster that had the default of formats 2 to 4 gets the present one, and waits for its taps.
pub(super) fn leave_source_after_ms(stored: u64) -> Option<u64> {
    (stored != 13_000).then_some(stored)
}

fn convert_leave_source_after_ms<S: Serializer>(stored: &u64, out: S) -> Result<S::Ok, S::Error> {
    leave_source_after_ms(*stored).serialize(out)
}

// Journals.
pub type Ledgers = BTreeMap<SourceId, Ledger>;
pub(super) type Groups = [u64; 4];
shapes! {
    enum JournalCommand {
        Open { source: SourceId, session: u64, start: Time },
        Append(Box<Batch>),
        Seal { source: SourceId, session: u64, next_batch: u64, standing: Standing },
    }
    struct Batch {
        source: SourceId, session: u64, number: u64, promised: Time, last: Option<Time>,
        rules: u32, file: FileMark, starts_file: bool, ended_files: Vec<FileMark>, accepted: u64,
        checksum: u64, kernel_drops: u64, refusals: Vec<RefusedRun>,
        carry: Vec<(Vec<u8>, Option<Vec<u8>>)>, slices: Vec<(ShardId, u32)>, close: Option<Close>,
        tap: Option<TapBatch>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
    }
    struct FileMark {
        frames: u64, frames_before: u64, first_digest: u64, digest: u64, last_digest: Option<u64>,
    }
    struct RefusedRun { first: u64, frames: u64, reason: Refusal, share: Option<Share> }
    struct Share { groups: Groups, count: u64 }
    struct BlindSpot { from_ns: Time, until_ns: Time, groups: Groups }
    struct BlindSpan { from_ns: Time, until_ns: Time, frames: Option<u64>, cause: Blindness }
    #[serde(rename_all = "snake_case")]
    enum Blindness { NoCapture, KernelDrops, CardDrops }
    struct TapBatch {
        mark: TapMark, missed: u64, card_drops: u64, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>,
    }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, tail: Vec<u32>, tail_time: Time,
        refused_after_tail: u64, count: InterfaceCount, has_kernel_drops: bool,
    }
    struct InterfaceCount { series: u64, frames: i64 }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>,
    }
    struct Progress {
        session: u64, next_batch: u64, standing: Standing, promised: Time, last: Option<Time>,
        stored: u64, rules: u32, totals: Totals, observed: Time, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>,
    }
    struct Totals {
        accepted: u64, checksum: u64, refused: BTreeMap<Refusal, u64>, kernel_drops: u64, bytes: u64,
        missed: u64, card_drops: u64, blind: Time,
    }
    struct File {
        mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun>,
        blind_spans: Vec<BlindSpan>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
    }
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
        ignored: u64, skipped: Skipped,
    }
    struct Skipped { slice_ns: Option<Time>, update_ns: Option<Time> }
    struct Inbox {
        frontiers: Vec<Time>, tallies: Vec<Tally>, pending: Backlog,
        schedule: BTreeMap<Time, RuleSet>, applied: Time, updates: u64, skipped: Skipped,
    }
}

// A spool's records, in its own format 1.
shapes! {
    struct Outline { number: u64, from: Time, until: Time, accepted: u64, is_calibrated: bool }
    struct Encoding { secret: u64, shards: u16, zones: Zones, rules: Vec<u32> }
    struct Chunk {
        outline: Outline, encoding: Encoding, batch: Batch, tap: TapBatch, first: Option<Time>,
        offered: u64, slices: bytes::Bytes, hashes: bytes::Bytes,
    }
}
