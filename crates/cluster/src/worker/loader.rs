//! Asks for the checkpoints of the shards that a node lacks, and joins their pieces.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::WorkerTag;
use crate::actor::calls::Calls;
use crate::message::checkpoint::{Piece, Wanted};
use crate::message::map::{GroupId, Shape, ShardId};
use crate::message::wire::pack;

#[derive(Default)]
pub(super) struct Loader {
    /// The last piece of each unfinished checkpoint, and its bytes so far.
    arriving: BTreeMap<ShardId, (Piece, Vec<u8>)>,
}

impl Loader {
    /// `missing` is in ascending order.
    pub fn fetch(&mut self, missing: &[ShardId], shape: &Shape, calls: &mut Calls<WorkerTag>) {
        self.arriving.retain(|shard, _| missing.binary_search(shard).is_ok());
        let mut by_vault = BTreeMap::<_, Wanted>::new();
        for &shard in missing {
            let last = self.arriving.get(&shard).map(|(last, _)| *last);
            by_vault.entry(shape.vault_of(shard)).or_default().push((shard, last));
        }
        for (vault, wanted) in by_vault {
            if !calls.any(|tag| *tag == WorkerTag::Load { vault }) {
                calls.query(GroupId::Vault(vault), pack(&wanted), WorkerTag::Load { vault });
            }
        }
    }

    /// Returns the checkpoint once it is whole. A newer one that starts replaces it.
    pub fn join(&mut self, piece: Piece, bytes: Bytes) -> Option<Bytes> {
        let earlier = self.arriving.remove(&piece.shard);
        let mut blob = match earlier.filter(|(last, _)| piece.follows(Some(last))) {
            Some((_, blob)) => blob,
            None if !piece.follows(None) => return None,
            None if piece.after == 0 => return Some(bytes),
            None => Vec::new(),
        };
        blob.extend_from_slice(&bytes);
        if piece.after == 0 {
            return Some(blob.into());
        }
        self.arriving.insert(piece.shard, (piece, blob));
        None
    }
}

#[test]
fn pieces_of_two_checkpoints_are_never_joined() {
    let cut = |blob: &'static str| Piece::cut((0, 5), None, &[blob.into()], 2);
    let (one, other, mut loader) = (cut("abcde"), cut("edcba"), Loader::default());
    let mut join = |pieces: &[&(Piece, Bytes)]| {
        Vec::from_iter(
            pieces.iter().filter_map(|(piece, bytes)| loader.join(*piece, bytes.clone())),
        )
    };
    assert_eq!(join(&[&one[0], &other[1], &other[2], &one[0], &one[2]]), [""; 0]);
    assert_eq!(join(&[&one[0], &one[1], &other[0], &other[1], &other[2]]), ["edcba"]);
}
