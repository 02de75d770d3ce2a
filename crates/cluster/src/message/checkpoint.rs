//! What worker nodes save in a checkpoint store, and load from it. A checkpoint travels in pieces,
//! so that no size of shard is too much for a message.

use bytes::Bytes;
use seine_encryption::{Opener, Seal};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::message::map::ShardId;
use crate::message::wire::{WireError, pack};

/// Describes pieces that follow end to end. A shard that never had a checkpoint has an empty one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pieces(pub Vec<Piece>);

/// A worker node's command, which its pieces follow end to end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Deposit {
    pub pieces: Vec<Piece>,
    /// With one, each piece is sealed under its place in the list.
    #[serde(default)]
    pub seal: Option<Seal>,
}

impl Deposit {
    /// The command's body, and its seal.
    pub fn pack(pieces: Vec<Piece>, mut bulk: Vec<Bytes>) -> (Vec<Bytes>, Option<Seal>) {
        let mut seal = None;
        if Seal::is_worth(bulk.iter().map(Bytes::len).sum(), bulk.len()) {
            let (made, sealed) = Seal::over((0..).zip(bulk.iter().map(|piece| &piece[..])));
            (seal, bulk) = (Some(made), vec![sealed.into()]);
        }
        bulk.insert(0, pack(&Self { pieces, seal }));
        (bulk, seal)
    }

    /// How much of the bulk each piece takes.
    pub fn lengths(&self) -> impl Iterator<Item = usize> {
        let overhead = self.seal.map_or(0, |_| Seal::PIECE_OVERHEAD);
        self.pieces.iter().map(move |piece| piece.len.saturating_add(overhead))
    }

    /// The piece at this place in the list. The lengths must add up to `bulk`.
    pub fn open(&self, place: usize, bulk: &Bytes) -> Result<Bytes, WireError> {
        let mut lengths = self.lengths();
        let start: usize = lengths.by_ref().take(place).sum();
        let piece = bulk.slice(start..start + lengths.next().ok_or(WireError::Malformed)?);
        let Some(seal) = self.seal else { return Ok(piece) };
        let mut plain = Vec::new();
        let is_open = Opener::new(&seal.key).open(place as u32, &piece, &mut plain);
        is_open.then(|| plain.into()).ok_or(WireError::Malformed)
    }
}

/// The shards to load, each with the last piece that has come of it.
pub(crate) type Wanted = Vec<(ShardId, Option<Piece>)>;

/// Formats 1 and 2 had each checkpoint in one piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub shard: ShardId,
    /// The state is that before this time, and all output before it is committed.
    pub time: Time,
    pub len: usize,
    /// Of the whole checkpoint. Two nodes can save one state as different bytes.
    #[serde(default)]
    pub digest: u32,
    /// How many of the checkpoint's pieces come before this one, and how many after.
    #[serde(default)]
    pub before: u32,
    #[serde(default)]
    pub after: u32,
}

impl Piece {
    /// Equal checkpoints are cut alike, so any node's piece can follow another's.
    pub fn cut(
        shard: ShardId,
        time: Time,
        mut blob: Bytes,
        most: usize,
    ) -> impl Iterator<Item = (Self, Bytes)> {
        let (digest, count) = (crc32fast::hash(&blob), blob.len().div_ceil(most) as u32);
        (0..count).map(move |before| {
            let (len, after) = (most.min(blob.len()), count - 1 - before);
            (Self { shard, time, len, digest, before, after }, blob.split_to(len))
        })
    }

    /// Whether it is the next piece after `last`, or the first if there is none.
    pub fn follows(&self, last: Option<&Self>) -> bool {
        let checkpoint = |piece: &Self| (piece.shard, piece.time, piece.digest);
        last.map_or(self.before == 0, |last| {
            checkpoint(self) == checkpoint(last) && self.before.checked_sub(1) == Some(last.before)
        })
    }

    /// Whether it may join a message that has so many bytes of at most `most`.
    pub fn fits(&self, bytes: usize, most: usize) -> bool {
        bytes == 0 || bytes + self.len <= most
    }
}
