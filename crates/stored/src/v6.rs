//! The shapes of format 6, as release 6cdc6deb wrote them, where they differ from those of format 5.
//! No field or variant here may ever change.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use ipnet::IpNet;
// A list starts with a version of its own.
use seine_lists::List;
use serde::{Deserialize, Serialize};

pub use super::v1::{Alert, Append, Unforwarded};
use super::v1::{
    Change, Claim, GroupId, KeeperId, KeeperInfo, Order, PoolSize, Refusal, ShardId, SourceId,
    Standing, Time,
};
use super::v2::{BlindSpan, FileMark, Groups, InterfaceCount, Lead, Pool, Skipped};
pub use super::v3::Inbox;
use super::v3::{Boot, Landmark, Totals};
use super::v4::Envelope;
pub use super::v4::{Deposit, Vault};
use super::v5::{
    Activities, Attendance, Close, FormerSource, GroupState, LastSecond, Moment, Placement,
    SourceInfo, Tally, Tuning, Witness, Zones,
};

pub const FORMAT: u8 = 6;

// Control, and the map that keepers save.
shapes! {
    enum ControlCommand {
        Request(Request),
        Advance {
            progress: Vec<(SourceId, Progress)>, trim: Time, limit: Option<Time>,
            witness: Option<Box<Witness>>, notes_file_ends: bool,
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
    }
    struct ListPiece { hash: String, total_bytes: usize, offset: usize, bytes: Bytes }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    enum Tier { Journals, Partitions }
    enum Transition { Found(Vec<Vec<KeeperId>>), Copy, Switch(BTreeMap<SourceId, u64>), End }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Warning { Undecoded(SourceId), RepliesUnseen, MirrorSampled }
    struct Control {
        index: u64, map: Map, horizon: Time, trim: Time, progress: BTreeMap<SourceId, Progress>,
        pool: Pool, retired: Vec<KeeperId>, past_rules: BTreeMap<Time, RulesVersion>, lead: Lead,
        acknowledged: Skipped, activities: Activities, warnings: BTreeMap<Warning, u64>,
        given_up: Vec<(SourceId, u64)>, wait: Wait, shelf: Shelf,
    }
    struct Wait {
        holes: BTreeMap<SourceId, Hole>, scout: Option<(u64, u32)>, store_terms: u64,
        barred_until: Time,
    }
    struct Hole { from: Time, until: Option<Time>, reach: Reach }
    #[serde(rename_all = "snake_case")]
    enum Reach { Everyone, Own, Handshakes, Answers, OwnAnswers }
    struct Shelf { whole: BTreeMap<String, List>, offers: BTreeMap<String, ListOffer> }
    struct ListOffer { index: u64, total_bytes: usize, start: Vec<u8> }
    struct Map {
        version: u64, shape: Shape, keepers: BTreeMap<KeeperId, KeeperInfo>,
        groups: BTreeMap<GroupId, Placement>, sources: BTreeMap<SourceId, SourceInfo>,
        rankings: BTreeMap<Time, Vec<SourceId>>, rules: BTreeMap<Time, RulesVersion>,
        next_rules: Option<RulesVersion>, absences: Vec<Absence>, file_ends: Vec<FileEnd>,
        history: Vec<Moment>, former_sources: Vec<FormerSource>, former_totals: Totals,
        upgraded_at: Time, layouts: BTreeMap<Tier, Layout>, former_batches: BTreeMap<SourceId, u64>,
    }
    struct Absence { source: String, from_ns: Time, until_ns: Time, reach: Reach }
    struct FileEnd { at_ns: Time, source: String }
    struct Layout { serving: Generation, step: Step, asked: Option<u16>, unused: u16 }
    struct Generation { first: u16, count: u16, fed_from: Time, serves_from: Time }
    enum Step { Steady, Founding(Generation), Copying(Generation), Retiring(Generation) }
    struct Shape {
        secret: u64, password_key: Option<[u64; 2]>, shards: u16, journals: u16, partitions: u16,
        vaults: u16, replicas: u8, zones: Zones, retain_alerts: Option<u64>,
        tuning: Tuning, follows: Vec<Tier>, backup: Option<u64>,
    }
    struct RulesVersion { number: u32, rules: RuleSet }
    struct RuleSet {
        files: Vec<(String, String)>, settings: Vec<(String, String)>, zoneless_keys: bool,
        literal_settings: bool, routes_by_network: bool, lists: BTreeMap<String, ListVersion>,
    }
    struct ListVersion {
        hash: String, bytes: u32, prefixes: u32, domains: u32, entries: Option<List>,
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
    struct Terms { turn: Turn, gap: Option<Gap> }
    struct Turn { stream: u64, number: u64, first_batch: u64 }
    struct Gap { until: Time, dead_port: Option<u64> }
    struct Session { source: SourceId, number: u64 }
    enum Word {
        Join { seat: Seat, lacks_until: Time, closed: u64 },
        Lack { until: Time },
        Leave { holds_until: Time },
        LeaveTo(u64),
    }
    struct Seat { folder: Option<u64>, process: Option<Process>, port: Option<u64>, is_standby: bool }
    struct Process { host: u64, id: u32 }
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
    struct RefusedRun { first: u64, frames: u64, reason: Refusal, share: Option<Box<Share>> }
    struct Share { groups: Groups, count: u64, floods: Vec<Flood>, spared: Vec<u64> }
    struct Flood {
        kind: FloodKind, from: IpNet, to: IpNet, from_port: Option<u16>, to_port: Option<u16>,
    }
    #[serde(rename_all = "snake_case")]
    enum FloodKind { Syn, SynAck, Segment, Udp, Icmp, Fragment, Other }
    struct BlindSpot {
        from_ns: Time, until_ns: Time, groups: Groups, trust: u8, reach: Reach, flood: Option<Flood>,
    }
    struct TapBatch {
        mark: TapMark, blind_spans: Vec<BlindSpan>, is_one_way: Option<bool>,
        redated: Option<Redated>,
    }
    struct Redated { from_ns: Time, until_ns: Time, at_ns: Time }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, tail: Vec<u32>, tail_time: Time,
        count: InterfaceCount, since: Time, landmarks: Option<Vec<Landmark>>, boot: Option<Boot>,
        last_drop: Option<Time>, unlisted_from: Option<Time>, link_down: bool, seam: Time,
        delay: Option<Time>, port: Option<u64>, extends: Vec<u64>, latest: Option<Time>,
        stretches: Vec<Stretch>, tied_to: Option<u64>,
    }
    struct Stretch { frames: u32, sum: u32 }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>, is_two_way: bool,
        last_second: Option<Box<LastSecond>>, overlapped_runs: Vec<(u64, Time)>,
        last_run: Option<(u64, Time)>,
    }
    struct Progress {
        session: u64, next_batch: u64, standing: Standing, promised: Time, last: Option<Time>,
        stored: u64, rules: u32, totals: Totals, observed: Time, blind_spans: Vec<BlindSpan>,
        is_one_way: Option<bool>, is_cut: bool, file: Option<(u64, u64)>,
        floods: Vec<(Flood, Time)>, streams: Streams,
    }
    struct Streams {
        open: BTreeMap<u64, Stream>, turn: Option<Turn>, takeovers: u64, home: Option<Home>,
        joined: u64, closed: u64, words: u64,
    }
    struct Stream { serial: u64, seat: Seat, lacks_until: Time, ends_at: Option<Time> }
    struct Home { folder: u64, boot: u64 }
    struct File {
        mark: FileMark, finished: bool, totals: Totals, refusals: Vec<RefusedRun>,
        blind_spans: Vec<BlindSpan>, blind_spots: Vec<BlindSpot>, group_key: Option<u64>,
        redated: Vec<Redated>,
    }
}

// The store.
shapes! {
    enum StoreCommand {
        Report(Report), Forwarded(u64), Image(ImagePiece), Copy { piece: ImagePiece, checksum: u32 },
    }
    struct Report { spans: Vec<Span>, names_cells: bool, generation: Option<Generation> }
    struct ImagePiece { head: ImageHead, before: usize, is_last: bool }
    struct ImageHead { cell: u16, time: Time, updates: u64, skipped: Option<Time> }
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

// Provisional alerts.
shapes! {
    struct Records { offset: u64, records: Vec<Provisional> }
    struct Provisional { alert: Alert, missing: Vec<String>, withdrawn_at: Option<Time> }
}
