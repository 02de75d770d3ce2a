//! The newest checkpoint of each shard. Its pieces stay in the group's log and are read by index.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;
use seine_model::{Role, Time};
use serde::{Deserialize, Serialize};

// The lower layers, as `crate::message` and so on.
use {seine_group as group, seine_message as message, seine_stored as stored};

use crate::group::state_machine::{Caller, Context, Notifier, Rejection, StateMachine};
use crate::message::checkpoint::{Deposit, Piece, Pieces, Refused, Wanted};
use crate::message::control::Note;
use crate::message::map::{Shape, ShardId};
use crate::message::wire::{FORMAT, WireError, pack};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredPiece {
    piece: Piece,
    /// Its entry, and its place in that entry's list.
    index: u64,
    place: usize,
}

pub struct CheckpointStore {
    number: u16,
    shards: Vec<ShardId>,
    answer_bytes: usize,
    stored: BTreeMap<ShardId, Vec<StoredPiece>>,
    /// Unfinished checkpoints by shard, time and digest, until one as new is stored.
    arriving: BTreeMap<(ShardId, Time, u32), Vec<StoredPiece>>,
    /// What control is told, until `stored` changes.
    note: Option<Note>,
}

impl CheckpointStore {
    pub fn new(number: u16, shape: &Shape) -> Self {
        let shards = (0..shape.shards).filter(|&shard| shape.vault_of(shard) == number).collect();
        let (stored, arriving) = Default::default();
        Self {
            number,
            shards,
            answer_bytes: shape.tuning.checkpoint_message_bytes(),
            stored,
            arriving,
            note: None,
        }
    }

    fn time_of(&self, shard: ShardId) -> Time {
        self.stored.get(&shard).map_or(0, |pieces| pieces[0].piece.time)
    }

    fn add(&mut self, stored: StoredPiece) {
        let piece @ Piece { shard, time, digest, .. } = stored.piece;
        let key = (shard, time, digest);
        if time <= self.time_of(shard) {
            return;
        }
        if let Some(base) = self.stored.get(&shard)
            && piece.builds_on == Some(base[0].piece.version())
            && let Some(kept @ [_, ..]) = base.get(..piece.before as usize)
        {
            let keep = |it: &StoredPiece| StoredPiece { piece: it.piece.kept_by(piece), ..*it };
            self.arriving.entry(key).or_insert_with(|| kept.iter().map(keep).collect());
        }
        let last = self.arriving.get(&key).and_then(|pieces| pieces.last());
        if !piece.follows(last.map(|last| &last.piece)) {
            return;
        }
        let pieces = self.arriving.entry(key).or_default();
        pieces.push(stored);
        if piece.after == 0 {
            self.note = None;
            self.stored.insert(shard, std::mem::take(pieces));
            self.arriving.retain(|&(other, other_time, _), _| other != shard || other_time > time);
        }
    }
}

impl StateMachine for CheckpointStore {
    type Command = Deposit;
    type Query = Wanted;
    type Leader = Notifier;

    fn permits_command(role: Role, _: &Deposit) -> bool {
        role == Role::Worker
    }

    fn permits_query(role: Role, _: &Wanted) -> bool {
        role == Role::Worker
    }

    fn envelope(command: &Deposit) -> Option<Envelope> {
        command.envelope
    }

    fn apply(&mut self, index: u64, command: Deposit, bulk: Bytes) -> Result<Bytes, Rejection> {
        let total = command.lengths().try_fold(0, usize::checked_add);
        let ours = |piece: &Piece| self.shards.binary_search(&piece.shard).is_ok();
        if total != Some(bulk.len()) || !command.pieces.iter().all(ours) {
            return Err(WireError::Malformed.into());
        }
        let mut refused = Refused::new();
        for (place, piece) in command.pieces.into_iter().enumerate() {
            self.add(StoredPiece { piece, index, place });
            if piece.after == 0 && self.time_of(piece.shard) < piece.time {
                refused.push(piece.shard);
            }
        }
        Ok(pack(&refused))
    }

    fn query(
        &mut self,
        _: &mut Notifier,
        context: &mut Context,
        caller: Caller,
        wanted: Wanted,
    ) -> Result<(), Rejection> {
        let (mut pieces, mut bulk, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut entries = BTreeMap::new();
        'answer: for (shard, last) in wanted {
            let Some(stored) = self.stored.get(&shard) else {
                pieces.push(Piece { shard, ..Piece::default() });
                continue;
            };
            let next = stored.iter().position(|stored| stored.piece.follows(last.as_ref()));
            for &StoredPiece { piece, index, place } in &stored[next.unwrap_or(0)..] {
                if !piece.fits(bytes, self.answer_bytes) {
                    break 'answer;
                }
                if !entries.contains_key(&index) {
                    entries.extend([(index, context.read::<Deposit>(index)?)]);
                }
                pieces.push(piece);
                let (deposit, its_bulk) = &entries[&index];
                bulk.push(deposit.open(place, its_bulk)?);
                bytes += piece.len;
            }
        }
        context.answer(caller, &Pieces(pieces), bulk);
        Ok(())
    }

    fn lead(&mut self, notifier: &mut Notifier, context: &mut Context) -> Duration {
        let note = self.note.take().unwrap_or_else(|| {
            let oldest = self.shards.iter().map(|&shard| self.time_of(shard)).min();
            let bytes = self.stored.values().flatten().map(|stored| stored.piece.len as u64).sum();
            Note::Vault { number: self.number, oldest: oldest.unwrap_or(Time::MAX), bytes }
        });
        notifier.tell(context, self.note.insert(note).clone())
    }

    /// A snapshot is only used once all of its pieces have been superseded. It lists them so that the
    /// entries after it are taken or refused as they were at first.
    fn snapshot(&self) -> Bytes {
        pack(&(&self.stored, &self.arriving))
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        self.note = None;
        (self.stored, self.arriving) = match stored::load_with(stored::read::vault, &snapshot) {
            // In formats 1 to 3 no checkpoint built on another.
            Err(WireError::Format(..FORMAT)) => Default::default(),
            present => present?.0,
        };
        let is_whole = self.stored.values().chain(self.arriving.values()).all(|it| !it.is_empty());
        Ok(is_whole.then_some(()).ok_or(WireError::Malformed)?)
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.stored.values().chain(self.arriving.values()).map(|pieces| pieces[0].index).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::wire::unpack;

    type Log = Vec<(Piece, Bytes)>;

    #[test]
    fn every_snapshot_since_format_4_converts() {
        type Held<Key> = BTreeMap<Key, Vec<StoredPiece>>;
        type Snapshot = (Held<ShardId>, Held<(ShardId, Time, u32)>);
        stored::assert_converts_with::<Snapshot>(stored::read::vault, 4..FORMAT);
    }

    /// The stored checkpoint and the oldest needed entry, after the log from this index on.
    fn replay(log: &Log, from: usize) -> (Vec<u8>, Option<u64>) {
        let mut vault = CheckpointStore::new(0, &Shape::smallest());
        for (index, (piece, bytes)) in (0..).zip(log).skip(from) {
            vault
                .apply(index, Deposit { pieces: vec![*piece], envelope: None }, bytes.clone())
                .unwrap();
        }
        let pieces = vault.stored.values().flatten();
        let blob = pieces.flat_map(|stored| log[stored.index as usize].1.clone());
        (blob.collect(), vault.oldest_needed())
    }

    /// Each checkpoint is one more layer and then a rest, and each byte says whose it is.
    #[test]
    fn a_checkpoint_builds_only_on_its_own_base_and_every_replica_agrees() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let new = || CheckpointStore::new(0, &Shape::smallest());
        let (mut vault, mut log, mut outcomes) = (new(), Log::new(), [0; 2]);
        let mut writers = [(); 2].map(|()| (None, Vec::new()));
        for time in 1..=250 {
            let (kept, layers) = &mut writers[usize::from(rng.u8(..4) == 0)];
            if kept.is_none() || rng.u8(..4) == 0 {
                (*kept, *layers) = (None, Vec::new());
            }
            let parts = [vec![time; 3].into(), vec![!time; 3].into()];
            let (pieces, mut replica) = (Piece::cut((0, time.into()), *kept, &parts, 2), new());
            replica.restore(vault.snapshot()).unwrap();
            let mut refused = Refused::new();
            for (piece, bytes) in pieces.iter().flat_map(|it| [it, it]).cloned() {
                let [answer, same] = [&mut vault, &mut replica].map(|it| {
                    it.apply(
                        log.len() as u64,
                        Deposit { pieces: vec![piece], envelope: None },
                        bytes.clone(),
                    )
                    .unwrap()
                });
                assert_eq!((&answer, vault.snapshot()), (&same, replica.snapshot()));
                refused = unpack(&answer).unwrap().0;
                log.push((piece, bytes));
            }
            outcomes[refused.len()] += 1;
            *kept = refused.is_empty().then_some(pieces[1].0);
            layers.extend([time; 3]);
            if refused.is_empty() {
                assert_eq!(replay(&log, 0).0, [&layers[..], &[!time; 3]].concat());
                let stored = &vault.stored[&0];
                assert!(stored.windows(2).all(|two| two[1].piece.follows(Some(&two[0].piece))));
            }
        }
        assert!(outcomes.iter().all(|count| *count > 20), "{outcomes:?}");
    }

    /// Writers of one shard overlap, repeat pieces and give up.
    #[test]
    fn the_newest_finished_checkpoint_is_stored_whole_also_after_a_snapshot() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let mut writer = |_| {
                let (time, bytes) = (rng.u8(1..4), rng.u8(..2));
                let blob = Vec::from_iter((0..5).map(|at| 100 * bytes + 10 * time + at));
                (Piece::cut((0, time.into()), None, &[blob.clone().into()], 2), blob, 0)
            };
            let mut writers = [(); 4].map(&mut writer);
            let (mut log, mut finished) = (Log::new(), 0);
            for _ in 0..16 {
                let (pieces, _, sent) = &mut writers[rng.usize(..4)];
                let next = rng.usize(..=(*sent).min(2));
                let (piece, _) = pieces[next];
                *sent = (*sent).max(next + 1);
                log.push(pieces[next].clone());
                finished = finished.max(if piece.after == 0 { piece.time } else { 0 });

                let (blob, needed) = replay(&log, 0);
                let is_it = |(pieces, whole, _): &(Log, Vec<u8>, usize)| {
                    *whole == blob && pieces[0].0.time == finished
                };
                assert!(finished == 0 && blob.is_empty() || writers.iter().any(is_it));
                let from = rng.usize(..=needed.unwrap() as usize);
                assert_eq!(replay(&log, from), (blob, needed));
            }
        }
    }
}
