//! The shapes of format 8, as release a2156509 wrote them, where they differ from those of format 7.
//! No field or variant here may ever change.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

pub use super::v1::{Alert, Append, Unforwarded};
use super::v1::{
    Change, Claim, GroupId, KeeperId, KeeperInfo, NodeId, Order, PoolSize, Refusal, ShardId,
    SourceId, Standing, Time,
};
use super::v2::{FileMark, Groups, InterfaceCount, Lead, Pool, Skipped};
pub use super::v3::Inbox;
use super::v3::{Boot, Outline};
use super::v4::Envelope;
pub use super::v4::{Deposit, Vault};
use super::v5::{
    Attendance, Close, Encoding, FormerSource, GroupState, Moment, Placement, SourceInfo, Tally,
    Witness, Zones,
};
pub use super::v6::Records;
use super::v6::{
    FileEnd, Flood, Generation, ImagePiece, Layout, ListPiece, ListVersion, Session, Shelf, Terms,
    Tier, Transition, Warning, Word,
};
use super::v7::{
    Absence, Activities, BlindSpan, BlindSpot, ClockVerdict, Expectation, Outcomes, Progress,
    Requeued, Totals, Wait,
};

pub const FORMAT: u8 = 8;

// Control, and the map that keepers save.
shapes! {
    enum ControlCommand {
        Request(Request),
        Advance {
            progress: Vec<(SourceId, Progress)>, trim: Time, limit: Option<Time>,
            witness: Option<Box<Witness>>, notes_file_ends: bool, notes_late_ends: bool,
        },
        Pool(Change),
        Keeper(KeeperInfo),
        Place { group: GroupId, wanted: Vec<KeeperId> },
        Placed { group: GroupId, since: u64 },
        Target(u32),
        Lead(Lead),
        Reached { group: GroupId, state: GroupState },
        Era { name: u64, snapshot: Option<Vec<u8>> },
        Rosters(Vec<(SourceId, BTreeMap<u64, Attendance>)>),
        Wait(Wait),
        Reshape(Tier, Transition),
        Warn(BTreeMap<Warning, u64>),
        Recall(BTreeMap<KeeperId, Option<KeeperInfo>>),
        Doubled(BTreeMap<KeeperId, String>),
        DoubtAnswers(Vec<Absence>),
        Clocks(ClockVerdict),
        LostAlerts(Range<u64>),
        Resume { build: String },
        Bands(BTreeMap<Band, NodeId>),
        LastRound,
    }
    enum Request {
        Register { sources: Vec<Claim>, writer: u64 },
        Seal { source: String, session: Option<u64> },
        Scale(PoolSize),
        SetRules(RuleSet),
        Retire { keeper: String, retired: bool },
        AmendRules { version: u32, rules: RuleSet },
        Acknowledge(Skipped),
        GiveUp { source: String, streams: Vec<u64> },
        Tune { settings: Vec<(String, Option<u64>)>, retain_alerts: Option<(Option<u64>,)> },
        Reshape(BTreeMap<Tier, Option<u16>>),
        OfferList(ListPiece),
        Expect { claim: Claim, writer: u64, accepted: u64 },
        Drain(Option<DrainUntil>),
        History(bool),
    }
    enum DrainUntil { Restart, Upgrade }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Band { partition: u16, nth: u16 }
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>, lead: Lead,
        acknowledged: Skipped, activities: Activities, warnings: BTreeMap<Warning, u64>,
        given_up: Vec<(SourceId, u64)>, wait: Wait, shelf: Shelf,
        shared_texts: BTreeMap<Time, usize>, doubled: BTreeMap<KeeperId, String>, outcomes: Outcomes,
        clocks: ClockVerdict, expected: BTreeMap<SourceId, Expectation>, switches: Switches,
        may_hold_tallies: bool,
    }
    struct Switches {
        build: String, drain: Option<(DrainUntil, u64)>, undrained: Option<Range<Time>>,
    }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>, absences: Vec<Absence>, file_ends: Vec<FileEnd>,
        history: Vec<Moment>, former_sources: Vec<FormerSource>, former_totals: Totals,
        upgraded_at: Time, layouts: BTreeMap<Tier, Layout>, former_batches: BTreeMap<SourceId, u64>,
        bands: BTreeMap<Band, NodeId>, founding: u64,
    }
    struct Shape {
        secret: u64, password_key: Option<[u64; 2]>, shards: u16, journals: u16, partitions: u16,
        vaults: u16, replicas: u8, zones: Zones, retain_alerts: Option<u64>,
        tuning: Tuning, follows: Vec<Tier>, backup: Option<u64>, forebears: Vec<(u64, u64)>,
        starts_at: Time,
    }
    struct Tuning {
        batch_ms: u64, batch_bytes: u64, file_credit_bytes: u64, live_credit_bytes: u64,
        pull_bytes: u64, checkpoint_after_bytes: u64, checkpoint_after_ms: u64,
        snapshot_after_bytes: u64, journal_cache_bytes: u64, log_file_bytes: u64,
        transfer_piece_bytes: u64, least_update_bytes: u64, worker_packets_per_s: u64,
        shrink_after_ms: u64, suspect_worker_after_ms: u64, replace_keeper_after_ms: u64,
        leave_source_after_ms: Option<u64>, archive_after_ms: u64, unarchived_bytes: u64,
    }
    struct RulesVersion { number: u32, rules: RuleSet }
    struct RuleSet {
        files: Vec<(String, String)>, settings: Vec<(String, String)>, zoneless_keys: bool,
        literal_settings: bool, routes_by_network: bool, layout_follows_data: bool,
        skimps_evidence: bool, history: bool, lists: BTreeMap<String, ListVersion>,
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
        Offer(Terms, Box<Batch>),
        Word { session: Session, stream: u64, word: Word },
        GiveUp { session: Session, serial: u64 },
        Close,
        Adopt(Vec<(SourceId, Ledger)>),
    }
    struct Batch {
        source: SourceId, session: u64, number: u64, promised: Time, last: Option<Time>,
        rules: u32, file: FileMark, starts_file: bool, ended_files: Vec<FileMark>, accepted: u64,
        checksum: u64, kernel_drops: u64, refusals: Vec<RefusedRun>,
        carry: Vec<(Vec<u8>, Option<Vec<u8>>)>, slices: Vec<(ShardId, u32)>, envelope: Option<Envelope>,
        close: Option<Close>, tap: Option<TapBatch>, blind_spots: Vec<BlindSpot>,
        group_key: Option<u64>, last_second: Option<Box<LastSecond>>,
    }
    struct RefusedRun { first: u64, frames: u64, reason: Refusal, share: Option<Box<Share>> }
    struct Share {
        groups: Groups, count: u64, floods: Vec<Flood>, first_groups: Vec<u8>, spared: Vec<u64>,
        reassembly: Reassembly,
    }
    #[serde(rename_all = "snake_case")]
    enum Reassembly { AfterAll, BeforeGroups, BeforeAll }
    struct LastSecond { earlier: Tail, until: u64, is_apart: bool, own: Tail, is_own_told: bool }
    struct Tail { spans: Vec<TailSpan>, whole_from: u64 }
    struct TailSpan {
        earliest: u64, latest: u64, #[serde(deserialize_with = "words")] digests: Bytes,
    }
    struct TapBatch {
        mark: TapMark, blind_spans: Vec<BlindSpan>, is_one_way: Option<bool>,
        redated: Option<Redated>,
    }
    struct Redated { from_ns: Time, until_ns: Time, at_ns: Time, after_frames: u32 }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, edge: Edge, tail: Vec<u32>, tail_time: Time,
        count: InterfaceCount, since: Time, sample: Option<Vec<Sighting>>, boot: Option<Boot>,
        last_drop: Option<Time>, unlisted_from: Option<Time>, link_down: bool, seam: Time,
        delay: Option<Time>, port: Option<u64>, extends: Vec<u64>, sums: Vec<(Time, u32)>,
        lags: Vec<(u64, i64)>, silence: Option<Pace>,
    }
    struct Edge { span: u32, frames: Bytes }
    struct Sighting { hash: u32, time: Time, recurs: bool }
    enum Pace { Brisk, Steady }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>, is_two_way: bool,
        last_second: Option<Box<LastSecond>>, overlapped_runs: Vec<(u64, Time)>,
        last_run: Option<(u64, Time)>,
    }
    struct File {
        mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun>,
        blind_spans: Vec<BlindSpan>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
        redated: Vec<Redated>,
    }
}

fn words<'a, D: Deserializer<'a>>(from: D) -> Result<Bytes, D::Error> {
    let is_whole = |bytes: &Bytes| bytes.len().is_multiple_of(size_of::<u64>());
    Some(Bytes::deserialize(from)?).filter(is_whole).ok_or(D::Error::custom("a part of a word"))
}

// The store.
shapes! {
    enum StoreCommand {
        Report(Report), Forwarded(u64), Image(ImagePiece), Copy { piece: ImagePiece, checksum: u32 },
    }
    struct Report { spans: Vec<Span>, names_cells: bool, generation: Option<Generation> }
    struct Span {
        from: Time, to: Time, inputs: Vec<(u16, u32)>, tallies: Vec<(u16, Tally)>,
        rules: Vec<(Time, RuleSet)>, cut: Option<Order>,
    }
    struct Inputs {
        frontiers: Vec<Time>, tallies: Vec<Tally>, schedule: BTreeMap<Time, RuleSet>,
        skipped: Skipped, cells_from: Time, cut_until: Time, generation: Option<Generation>,
        unheard: Vec<u16>,
    }
}

// A tap's spool, in its own format 7, and a pipe's.
shapes! {
    struct Chunk {
        outline: Outline, encoding: Encoding, batch: Batch, tap: TapBatch, first: Option<Time>,
        offered: u64, slices: Bytes, hashes: Bytes, refused: Bytes,
    }
    struct PipeHead { follows: FileMark, batch: Batch }
}
