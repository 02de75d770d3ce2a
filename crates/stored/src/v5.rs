//! The shapes of format 5, as Seine 0.5.0 wrote them, where they differ from those of format 4.
//! No field or variant here may ever change.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use super::v1::{Alert, Append, Unforwarded};
use super::v1::{
    Change, Claim, GroupId, KeeperId, KeeperInfo, Order, PoolSize, ShardId, SourceId, Standing,
    Time,
};
use super::v2::{BlindSpan, FileMark, InterfaceCount, Lead, Pool, RefusedRun, Skipped};
pub use super::v3::Inbox;
use super::v3::{Absence, BlindSpot, Boot, Landmark, Outline, Totals};
pub use super::v4::{Deposit, Vault};
use super::v4::{Envelope, ImagePiece};

pub const FORMAT: u8 = 5;

// Control, and the map that keepers save.
type Members = BTreeMap<u64, Attendance>;
shapes! {
    enum ControlCommand {
        Request(Request),
        Advance {
            progress: Vec<(SourceId, Progress)>, trim: Time, limit: Option<Time>,
            witness: Option<Box<Witness>>,
        },
        Pool(Change),
        Keeper(KeeperInfo),
        Place { group: GroupId, wanted: Vec<KeeperId> },
        Placed { group: GroupId, since: u64 },
        Target(u32),
        Lead(Lead),
        Reached { group: GroupId, state: GroupState },
        Era { name: u64, snapshot: Option<Vec<u8>> },
        Rosters(Vec<(SourceId, Members)>),
    }
    enum Request {
        Register { sources: Vec<Claim>, writer: u64 },
        Seal { source: String, session: Option<u64> },
        Scale(PoolSize),
        SetRules(RuleSet),
        Retire { keeper: String, retired: bool },
        AmendRules { version: u32, rules: RuleSet },
        Acknowledge(Skipped),
    }
    struct Witness { at: Time, saved: Saved, links_down: Vec<SourceId> }
    struct Saved { until: Time, alerts: u64, tally: Tally, partition_bytes: Vec<u64> }
    struct GroupState { term: u64, committed: Position, members: Membership }
    struct Position { term: u64, index: u64 }
    struct Membership { index: u64, voters: Vec<KeeperId>, learners: Vec<KeeperId> }
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>, lead: Lead,
        acknowledged: Skipped, activities: Activities, rosters: BTreeMap<SourceId, Roster>,
    }
    struct Activities { sources: BTreeMap<SourceId, Activity>, saved: Saved, withheld: Option<Time> }
    struct Activity { late: Option<Time>, shed: Option<Time>, dropped: Option<Time>, pauses: Pauses }
    struct Pauses { session: u64, frames: u64, since: Option<Time>, longest: Time, is_fault: bool }
    struct Roster { members: Members, shrank_at: u64 }
    #[derive(Debug)]
    enum Attendance { Heard, HungUp, Silent { since: Time } }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>, absences: Vec<Absence>, history: Vec<Moment>,
        former_sources: Vec<FormerSource>, former_totals: Totals, upgraded_at: Time,
    }
    struct Moment { era: u64, index: u64 }
    struct Placement {
        founders: Vec<KeeperId>, wanted: Vec<KeeperId>, outgoing: Vec<KeeperId>, since: u64,
        reached: Option<GroupState>,
    }
    struct Shape {
        secret: u64, password_key: Option<[u64; 2]>, shards: u16, journals: u16, partitions: u16,
        vaults: u16, replicas: u8, zones: Zones, retain_alerts: Option<u64>, tuning: Tuning,
    }
    #[serde(rename_all = "snake_case")]
    enum Zones { None, Vlan, Tunnel, Both, Mirrored { ids: super::v1::Zones, port: u16 } }
    struct Tuning {
        batch_ms: u64, batch_bytes: u64, file_credit_bytes: u64, live_credit_bytes: u64,
        pull_bytes: u64, checkpoint_after_bytes: u64, checkpoint_after_ms: u64,
        snapshot_after_bytes: u64, journal_cache_bytes: u64, log_file_bytes: u64,
        transfer_piece_bytes: u64, worker_packets_per_s: u64, shrink_after_ms: u64,
        suspect_worker_after_ms: u64, replace_keeper_after_ms: u64,
        leave_source_after_ms: Option<u64>,
    }
    struct SourceInfo {
        name: String, journal: u16, live: bool, session: u64, writer: u64, start: Time,
        abandoned: bool, joined: Time, first_session: u64,
    }
    struct FormerSource { id: SourceId, name: String, ranked: Range<Time> }
    struct RulesVersion { number: u32, rules: RuleSet }
    struct RuleSet {
        files: Vec<(String, String)>, settings: Vec<(String, String)>, zoneless_keys: bool,
        literal_settings: bool,
    }
}

// Journals.
pub type Ledgers = BTreeMap<SourceId, Ledger>;
shapes! {
    enum JournalCommand {
        Open { source: SourceId, session: u64, start: Time, first_session: u64 },
        Append(Box<Batch>),
        Seal { source: SourceId, session: u64, next_batch: u64, standing: Standing },
        Requeue(Box<Requeued>),
    }
    struct Requeued {
        source: SourceId, number: u64, promised: Time, last: Time, last_before: Option<Time>,
        times: Range<Time>, key: Option<[u8; 32]>, slices: Vec<(ShardId, u32)>,
        blind_spots: Vec<BlindSpot>,
    }
    struct Batch {
        source: SourceId, session: u64, number: u64, promised: Time, last: Option<Time>,
        rules: u32, file: FileMark, starts_file: bool, ended_files: Vec<FileMark>, accepted: u64,
        checksum: u64, kernel_drops: u64, refusals: Vec<RefusedRun>,
        carry: Vec<(Vec<u8>, Option<Vec<u8>>)>, slices: Vec<(ShardId, u32)>, envelope: Option<Envelope>,
        close: Option<Close>, tap: Option<TapBatch>, blind_spots: Vec<BlindSpot>,
        group_key: Option<u64>, last_second: Option<Box<LastSecond>>,
    }
    enum Close { More, End, Cut }
    struct LastSecond { earlier: Tail, until: u64, is_apart: bool, own: Tail, is_own_told: bool }
    struct Tail { spans: Vec<TailSpan>, whole_from: u64 }
    struct TailSpan { earliest: u64, latest: u64, digests: Vec<u64> }
    struct TapBatch { mark: TapMark, blind_spans: Vec<BlindSpan>, is_one_way: Option<bool> }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, tail: Vec<u32>, tail_time: Time,
        count: InterfaceCount, since: Time, landmarks: Option<Vec<Landmark>>, boot: Option<Boot>,
        last_drop: Option<Time>, unlisted_from: Option<Time>, link_down: bool, seam: Time,
        delay: Option<Time>, port: Option<u64>, extends: Vec<u64>, latest: Option<Time>,
    }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>, is_two_way: bool,
        last_second: Option<Box<LastSecond>>,
    }
    struct Progress {
        session: u64, next_batch: u64, standing: Standing, promised: Time, last: Option<Time>,
        stored: u64, rules: u32, totals: Totals, observed: Time, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>, is_cut: bool, file: Option<(u64, u64)>,
    }
    struct File {
        mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun>,
        blind_spans: Vec<BlindSpan>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
    }
}

// The store.
shapes! {
    enum StoreCommand { Report(Report), Forwarded(u64), Image(ImagePiece) }
    struct Report { spans: Vec<Span>, names_cells: bool }
    struct Span {
        from: Time, to: Time, inputs: Vec<(u16, u32)>, tallies: Vec<(u16, Tally)>,
        rules: Vec<(Time, RuleSet)>, cut: Option<Order>,
    }
    struct Tally {
        packets: u64, checksum: u64, flows: u64, worker_bytes: u64, store_bytes: u64, updates: u64,
        ignored: u64, skipped: Skipped, withheld: u64, worker_hoard: Hoard, store_hoard: Hoard,
    }
    struct Hoard { rule: u32, bytes: u64 }
    struct Inputs {
        frontiers: Vec<Time>, tallies: Vec<Tally>, schedule: BTreeMap<Time, RuleSet>,
        skipped: Skipped, cells_from: Time, cut_until: Time,
    }
}

// A spool's records, in its own format 4.
shapes! {
    struct Encoding { secret: u64, shards: u16, zones: Zones, rules: Vec<u32> }
    struct Chunk {
        outline: Outline, encoding: Encoding, batch: Batch, tap: TapBatch, first: Option<Time>,
        offered: u64, slices: bytes::Bytes, hashes: bytes::Bytes,
    }
}
