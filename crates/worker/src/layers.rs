//! A shard's checkpoint repeats little of the one before: it keeps that one's layers, which stay in
//! the vault, and adds one of its own.

use bytes::Bytes;
use seine_detect::{Layered, Shard, ShardError};
use seine_model::Time;

use crate::message::checkpoint::{MOST_LAYERS, Piece};
use crate::message::compressed::compress;
use crate::message::map::ShardId;

/// That is only worth it for layers that are at least a third of a checkpoint.
const REST_PER_LAYERS: usize = 2;

#[derive(Default)]
pub(super) struct Layers {
    /// The last piece of the newest, if the next checkpoint may keep them.
    last: Option<Piece>,
    bytes: usize,
    taken: usize,
}

impl Layers {
    /// The next checkpoint is then whole.
    pub fn forget(&mut self) {
        self.last = None;
    }

    /// Takes a checkpoint, in pieces of at most `most` bytes. Those that the next may keep come apart.
    /// It fails if the checkpoint does not load, since that would take the place of the last good one.
    pub fn add(
        &mut self,
        shard: &mut Shard,
        at: (ShardId, Time),
        secret: u64,
        most: usize,
    ) -> Result<[Vec<(Piece, Bytes)>; 2], ShardError> {
        // Shards start anew in different laps, so that each lap is as large.
        self.taken += 1;
        let kept =
            self.last.filter(|_| !(self.taken + usize::from(at.0)).is_multiple_of(MOST_LAYERS));
        let saved = shard.save_in_layers(kept.is_some());
        #[cfg(feature = "planted-bugs")]
        let saved = match crate::planted::Bug::SaveWrongly.is_planted() {
            true => Layered { rest: [&saved.rest[..], &[0]].concat(), ..saved },
            false => saved,
        };
        shard.check(secret, &saved).inspect_err(|_| self.forget())?;
        let Layered { builds_on_last, layer, rest } = saved;
        let [layer, rest] = [(layer, Layered::ENTRY_BYTES), (rest, 1)]
            .map(|(plain, columns)| compress(&plain, columns));
        self.bytes = layer.len() + if builds_on_last { self.bytes } else { 0 };
        let (last, is_worth_it) =
            (layer.len().div_ceil(most) - 1, REST_PER_LAYERS * self.bytes >= rest.len());
        let parts = [layer.into(), rest.into()];
        let mut pieces = Piece::cut(at, kept.filter(|_| builds_on_last), &parts, most);
        self.last = is_worth_it.then_some(pieces[last].0);
        let rest = pieces.split_off(if is_worth_it { last + 1 } else { 0 });
        Ok([pieces, rest])
    }
}
