//! What worker nodes save in a checkpoint store, and load from it. A checkpoint travels in pieces,
//! so that no size of shard is too much for a message.

use bytes::Bytes;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::message::map::ShardId;

/// Describes pieces that follow end to end. A shard that never had a checkpoint has an empty one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pieces(pub Vec<Piece>);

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
