//! The shapes of format 4, as Seine 0.4.0 wrote them, where they differ from those of format 3.
//! No field or variant here may ever change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use super::v1::{Alert, Append, Unforwarded};
use super::v1::{Close, ShardId, SourceId, Standing, Time};
use super::v2::{BlindSpan, Encoding, InterfaceCount, RefusedRun, RuleSet, Skipped};
use super::v3::{BlindSpot, Boot, File, FileMark, Landmark, Outline, Progress, Span, Tally};
pub use super::v3::{Control, ControlCommand, Inbox, Map};

pub(super) const FORMAT: u8 = 4;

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
        carry: Vec<(Vec<u8>, Option<Vec<u8>>)>, slices: Vec<(ShardId, u32)>, envelope: Option<Envelope>,
        close: Option<Close>, tap: Option<TapBatch>, blind_spots: Vec<BlindSpot>,
        group_key: Option<u64>,
    }
    struct Envelope { key: [u8; 32], tag: [u8; 16], bytes: u32 }
    struct TapBatch { mark: TapMark, blind_spans: Vec<BlindSpan>, is_one_way: Option<bool> }
    struct TapMark {
        capture: u64, next_chunk: u64, until: Time, tail: Vec<u32>, tail_time: Time,
        count: InterfaceCount, since: Time, landmarks: Option<Vec<Landmark>>, boot: Option<Boot>,
        last_drop: Option<Time>, unlisted_from: Option<Time>, link_down: bool, seam: Time,
        delay: Option<Time>,
    }
    struct Ledger {
        progress: Progress, carry: BTreeMap<Vec<u8>, Vec<u8>>, file: File, tap: Option<TapMark>,
        earlier_files: Vec<FileMark>, last_blind: Option<Time>, is_two_way: bool,
    }
}

// Checkpoints.
pub type Vault =
    (BTreeMap<ShardId, Vec<StoredPiece>>, BTreeMap<(ShardId, Time, u32), Vec<StoredPiece>>);
shapes! {
    struct Deposit { pieces: Vec<Piece>, envelope: Option<Envelope> }
    struct Piece {
        shard: ShardId, time: Time, len: usize, digest: u32, before: u32, after: u32,
        builds_on: Option<(Time, u32)>,
    }
    struct StoredPiece { piece: Piece, index: u64, place: usize }
}

// The store.
shapes! {
    enum StoreCommand { Report(Report), Forwarded(u64), Image(ImagePiece) }
    struct Report { spans: Vec<Span>, names_cells: bool }
    struct ImagePiece { head: ImageHead, before: usize, is_last: bool }
    struct ImageHead { cell: u8, time: Time, updates: u64, skipped: Option<Time> }
    struct Inputs {
        frontiers: Vec<Time>, tallies: Vec<Tally>, schedule: BTreeMap<Time, RuleSet>,
        skipped: Skipped, cells_from: Time,
    }
}

// A spool's records, in its own format 3.
shapes! {
    struct Chunk {
        outline: Outline, encoding: Encoding, batch: Batch, tap: TapBatch, first: Option<Time>,
        offered: u64, slices: bytes::Bytes, hashes: bytes::Bytes,
    }
}
