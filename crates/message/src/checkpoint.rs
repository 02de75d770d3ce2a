//! What worker nodes save in a checkpoint store, and load from it. A checkpoint travels in pieces,
//! so that no size of shard is too much for a message.

use bytes::Bytes;
use seine_encryption::{Envelope, Opener};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::map::ShardId;
use crate::wire::{WireError, pack};

/// A vault's log goes back to the oldest layer, so it holds up to so many checkpoints of each shard.
pub const MOST_LAYERS: usize = 4;

/// Describes pieces that follow end to end. A shard that never had a checkpoint has an empty one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pieces(pub Vec<Piece>);

/// A worker node's command, which its pieces follow end to end.
#[derive(Debug, Serialize, Deserialize)]
pub struct Deposit {
    pub pieces: Vec<Piece>,
    /// With one, each piece is enveloped under its place in the list.
    #[serde(default)]
    pub envelope: Option<Envelope>,
}

impl Deposit {
    /// The command's body, and its envelope.
    pub fn pack(pieces: Vec<Piece>, mut bulk: Vec<Bytes>) -> (Vec<Bytes>, Option<Envelope>) {
        let mut envelope = None;
        if Envelope::is_worth(bulk.iter().map(Bytes::len).sum(), bulk.len()) {
            let (made, enveloped) = Envelope::over((0..).zip(bulk.iter().map(|piece| &piece[..])));
            (envelope, bulk) = (Some(made), vec![enveloped.into()]);
        }
        bulk.insert(0, pack(&Self { pieces, envelope }));
        (bulk, envelope)
    }

    /// How much of the bulk each piece takes.
    pub fn lengths(&self) -> impl Iterator<Item = usize> {
        let overhead = self.envelope.map_or(0, |_| Envelope::PIECE_OVERHEAD);
        self.pieces.iter().map(move |piece| piece.len.saturating_add(overhead))
    }

    /// The piece at this place in the list. The lengths must add up to `bulk`.
    pub fn open(&self, place: usize, bulk: &Bytes) -> Result<Bytes, WireError> {
        let mut lengths = self.lengths();
        let start: usize = lengths.by_ref().take(place).sum();
        let piece = bulk.slice(start..start + lengths.next().ok_or(WireError::Malformed)?);
        let Some(envelope) = self.envelope else { return Ok(piece) };
        let mut plain = Vec::new();
        let is_open = Opener::new(&envelope.key).open(place as u32, &piece, &mut plain);
        is_open.then(|| plain.into()).ok_or(WireError::Malformed)
    }
}

/// The shards to load, each with the last piece that has come of it.
pub type Wanted = Vec<(ShardId, Option<Piece>)>;

/// Formats 1 and 2 had each checkpoint in one piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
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
    /// The pieces before this one are not sent: they are those of the stored checkpoint, if that has
    /// this time and digest.
    #[serde(default)]
    pub builds_on: Option<(Time, u32)>,
}

/// The shards whose checkpoints were not stored, because they build on one that the store lacks.
pub type Refused = Vec<ShardId>;

impl Piece {
    /// Cuts each part by itself. They follow `kept`, which is a piece of the checkpoint before, and all
    /// up to it. Equal checkpoints are cut alike, so any node's piece can follow another's.
    pub fn cut(
        (shard, time): (ShardId, Time),
        kept: Option<Self>,
        parts: &[Bytes],
        most: usize,
    ) -> Vec<(Self, Bytes)> {
        let mut digest = crc32fast::Hasher::new_with_initial(kept.map_or(0, |kept| kept.digest));
        parts.iter().for_each(|part| digest.update(part));
        let cuts = parts.iter().flat_map(|part| part.chunks(most).map(|cut| part.slice_ref(cut)));
        let (digest, first) = (digest.finalize(), kept.map_or(0, |kept| kept.before + 1));
        let (end, mut base) = (first + cuts.clone().count() as u32, kept.map(|it| it.version()));
        let piece = |(before, cut): (u32, Bytes)| {
            let (len, after, builds_on) = (cut.len(), end - 1 - before, base.take());
            (Self { shard, time, len, digest, before, after, builds_on }, cut)
        };
        (first..).zip(cuts).map(piece).collect()
    }

    pub fn version(&self) -> (Time, u32) {
        (self.time, self.digest)
    }

    /// What it is in the checkpoint of `heir`, which builds on it.
    pub fn kept_by(self, heir: Self) -> Self {
        let after = heir.before.wrapping_add(heir.after).wrapping_sub(self.before);
        Self { len: self.len, before: self.before, after, builds_on: None, ..heir }
    }

    /// Whether it is the next piece after `last`, or the first if there is none.
    pub fn follows(&self, last: Option<&Self>) -> bool {
        let checkpoint =
            |it: &Self| (it.shard, it.time, it.digest, it.before.wrapping_add(it.after));
        last.map_or(self.before == 0, |last| {
            checkpoint(self) == checkpoint(last) && self.before.checked_sub(1) == Some(last.before)
        })
    }

    /// Whether it may join a message that has so many bytes of at most `most`.
    pub fn fits(&self, bytes: usize, most: usize) -> bool {
        bytes == 0 || bytes + self.len <= most
    }
}
