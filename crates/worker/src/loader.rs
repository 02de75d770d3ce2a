//! Asks for the checkpoints of the shards that a node lacks, and joins their pieces.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::WorkerTag;
use crate::actor::calls::Calls;
use crate::message::checkpoint::{Piece, Wanted};
use crate::message::map::{GroupId, Shape, ShardId};
use crate::message::wire::pack;

/// The pieces of one so far.
pub(super) struct Checkpoint {
    pub last: Piece,
    pub parts: Vec<Bytes>,
}

#[derive(Default)]
pub(super) struct Loader {
    arriving: BTreeMap<ShardId, Checkpoint>,
    whole: BTreeMap<ShardId, Checkpoint>,
}

impl Loader {
    /// `missing` is in ascending order.
    pub fn fetch(&mut self, missing: &[ShardId], shape: &Shape, calls: &mut Calls<WorkerTag>) {
        self.arriving.retain(|shard, _| missing.binary_search(shard).is_ok());
        let mut by_vault = BTreeMap::<_, Wanted>::new();
        for &shard in missing {
            let last = self.arriving.get(&shard).map(|it| it.last);
            by_vault.entry(shape.vault_of(shard)).or_default().push((shard, last));
        }
        for (vault, wanted) in by_vault {
            if !calls.any(|tag| *tag == WorkerTag::Load { vault }) {
                calls.query(GroupId::Vault(vault), pack(&wanted), WorkerTag::Load { vault });
            }
        }
    }

    /// Returns whether the checkpoint is now whole. A newer one that starts replaces it.
    pub fn join(&mut self, piece: Piece, bytes: Bytes) -> bool {
        let earlier = self.arriving.remove(&piece.shard);
        let mut parts = match earlier.filter(|it| piece.follows(Some(&it.last))) {
            Some(earlier) => earlier.parts,
            None if !piece.follows(None) => return false,
            None => Vec::new(),
        };
        parts.push(bytes);
        let place = if piece.after == 0 { &mut self.whole } else { &mut self.arriving };
        place.insert(piece.shard, Checkpoint { last: piece, parts });
        piece.after == 0
    }

    pub fn take_whole(&mut self) -> BTreeMap<ShardId, Checkpoint> {
        std::mem::take(&mut self.whole)
    }
}

#[test]
fn pieces_of_two_checkpoints_are_never_joined() {
    let cut = |blob: &'static str| Piece::cut((0, 5), None, &[blob.into()], 2);
    let (one, other, mut loader) = (cut("abcde"), cut("edcba"), Loader::default());
    let mut join = |pieces: &[&(Piece, Bytes)]| {
        pieces.iter().for_each(|(piece, bytes)| _ = loader.join(*piece, bytes.clone()));
        Vec::from_iter(loader.take_whole().values().map(|it| Bytes::from(it.parts.concat())))
    };
    assert_eq!(join(&[&one[0], &other[1], &other[2], &one[0], &one[2]]), [""; 0]);
    assert_eq!(join(&[&one[0], &one[1], &other[0], &other[1], &other[2]]), ["edcba"]);
}
