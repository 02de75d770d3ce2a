//! The shapes of format 3, as Seine 0.3.0 wrote them, where they differ from those of format 2.
//! No field or variant here may ever change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use super::v1::{Alert, Append, Unforwarded};
use super::v1::{
    Backlog, Change, Close, GroupId, KeeperId, KeeperInfo, Placement, Refusal, ShardId, SourceId,
    Standing, Time, Zones,
};
use super::v2::{
    BlindSpan, Encoding, Groups, InterfaceCount, Lead, Pool, RefusedRun, Request, RuleSet,
    RulesVersion, Skipped, Tuning,
};

pub(super) const FORMAT: u8 = 3;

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
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>, lead: Lead,
        acknowledged: Skipped,
    }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>, absences: Vec<Absence>,
    }
    struct Absence { source: String, from_ns: Time, until_ns: Time, reach: Reach }
    #[serde(rename_all = "snake_case")]
    enum Reach { Everyone, Own, Handshakes }
    struct Shape {
        secret: u64, password_key: Option<[u64; 2]>, shards: u16, journals: u16, partitions: u16,
        vaults: u16, replicas: u8, zones: Zones, retain_alerts: Option<u64>, tuning: Tuning,
    }
    struct SourceInfo {
        name: String, journal: u16, live: bool, session: u64, writer: u64, start: Time,
        abandoned: bool, joined: Time,
    }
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
        rules: u32, file: FileMark, starts_file: bool, ended_files: Vec<FileMark>, accepted: u64,
        checksum: u64, kernel_drops: u64, refusals: Vec<RefusedRun>,
        carry: Vec<(Vec<u8>, Option<Vec<u8>>)>, slices: Vec<(ShardId, u32)>, close: Option<Close>,
        tap: Option<TapBatch>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
    }
    struct FileMark {
        frames: u64, frames_before: u64, first_digest: u64, digest: u64, last_digest: Option<u64>,
        tail: u64,
    }
    struct BlindSpot { from_ns: Time, until_ns: Time, groups: Groups, trust: u8, reach: Reach }
    struct TapBatch {
        mark: TapMark, missed: u64, card_drops: u64, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>,
    }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, tail: Vec<u32>, tail_time: Time,
        count: InterfaceCount, since: Time, landmarks: Option<Vec<Landmark>>, boot: Option<Boot>,
        last_drop: Option<Time>,
    }
    struct Landmark { hash: u32, time: Time, frames_after: u64 }
    struct Boot { id: u64, at: i64 }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>, is_two_way: bool,
    }
    struct Progress {
        session: u64, next_batch: u64, standing: Standing, promised: Time, last: Option<Time>,
        stored: u64, rules: u32, totals: Totals, observed: Time, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>,
    }
    struct Totals {
        accepted: u64, checksum: u64, refused: BTreeMap<Refusal, u64>, kernel_drops: u64, bytes: u64,
        missed: u64, card_drops: u64, blind: Time, refused_at: BTreeMap<Refusal, Time>,
    }
    struct File {
        mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun>,
        blind_spans: Vec<BlindSpan>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
    }
}

// Checkpoints.
#[derive(Serialize, Deserialize)]
pub struct Checkpoints(Vec<Piece>);
pub type Deposit = (Checkpoints,);
shapes! {
    struct Piece { shard: ShardId, time: Time, len: usize, digest: u32, before: u32, after: u32 }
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
        ignored: u64, skipped: Skipped, withheld: u64,
    }
    struct Inbox {
        frontiers: Vec<Time>, tallies: Vec<Tally>, pending: Backlog,
        schedule: BTreeMap<Time, RuleSet>, applied: Time, updates: u64, skipped: Skipped,
    }
}

// A spool's records, in its own format 2.
shapes! {
    struct Outline {
        number: u64, from: Time, until: Time, accepted: u64, is_calibrated: bool,
        boot: Option<Boot>,
    }
    struct Chunk {
        outline: Outline, encoding: Encoding, batch: Batch, tap: TapBatch, first: Option<Time>,
        offered: u64, slices: bytes::Bytes, hashes: bytes::Bytes,
    }
}
