//! Takes checkpoints a few at a time, and sends each once all output before it is committed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;

use super::reports::Reports;
use super::run::Crew;
use super::slot::Slot;
use super::stagger::Stagger;
use super::unloadable::Unloadable;
use super::{Slots, WorkerTag};
use crate::actor::Now;
use crate::actor::calls::Calls;
use crate::message::checkpoint::{Deposit, Piece};
use crate::message::map::{GroupId, ShardId, View};
use crate::timers::{
    BATCH_EVERY, CUT_ROUND_AFTER, FULL_BATCH_EVERY, LONGEST_HANDOVER, ROOM_SHOWS_AFTER,
};

/// A batch of routine checkpoints ends at this size, since packets wait while it is taken.
const BATCH_BYTES: usize = 16 << 20;
/// A shard takes about so many times the bytes of its checkpoint.
const STATE_PER_CHECKPOINT: usize = 2;
/// So small checkpoints wait until they fill a piece together, but at most so many laps.
const LONGEST_GATHERING: f64 = 1.0 / 16.0;
/// Checkpoints that are so many laps late no longer make way for the journal.
const HURRY_AFTER_LAPS: f64 = 0.25;
/// A batch is sent over this much of its shards' share of a lap, and at most so many laps.
const SENT_OVER: f64 = 0.75;
const LONGEST_SENDING: f64 = 1.0 / 32.0;

/// A vault's part of a batch. One message is on its way at a time, so pieces arrive in order.
#[derive(Default)]
struct Upload {
    /// The layers, and the rest. They share a message only if it holds all, since a load reads whole
    /// messages, and wants only the layers of older ones. Each has a checksum, since it may wait
    /// for seconds between its trial and its envelope.
    unsent: [VecDeque<(Piece, Bytes, u32)>; 2],
    sending: Vec<Piece>,
    /// How many pieces it began with.
    pieces: usize,
}

impl Upload {
    /// Returns their bytes.
    fn add(&mut self, parts: [Vec<(Piece, Bytes)>; 2]) -> usize {
        let bytes = parts.iter().flatten().map(|(piece, _)| piece.len).sum();
        for (unsent, pieces) in self.unsent.iter_mut().zip(parts) {
            self.pieces += pieces.len();
            unsent.extend(
                pieces.into_iter().map(|(piece, it)| (piece, it.clone(), crc32fast::hash(&it))),
            );
        }
        bytes
    }

    fn left(&self) -> usize {
        self.unsent.iter().map(VecDeque::len).sum()
    }

    fn join_if_within(&mut self, most: usize) {
        if self.unsent.iter().flatten().map(|(piece, ..)| piece.len).sum::<usize>() <= most {
            let [layers, rest] = &mut self.unsent;
            layers.append(rest);
        }
    }

    fn is_due(&self, share: f64) -> bool {
        let sent = self.pieces - self.left();
        self.sending.is_empty() && sent as f64 <= share * self.pieces as f64
    }

    /// After damage it gives up all that is left. The vault then refuses whatever builds on that.
    fn next_message(&mut self, most: usize) -> Option<(Vec<Bytes>, Option<Envelope>)> {
        let (mut body, mut bytes) = (Vec::new(), 0);
        let unsent = &mut self.unsent[usize::from(self.unsent[0].is_empty())];
        while let Some((piece, bulk, sum)) = unsent.pop_front_if(|it| it.0.fits(bytes, most)) {
            if crc32fast::hash(&bulk) != sum {
                tracing::error!(shard = piece.shard, "a checkpoint was damaged in memory");
                *self = Self::default();
                return None;
            }
            bytes += piece.len;
            self.sending.push(piece);
            body.push(bulk);
        }
        Some(Deposit::pack(self.sending.clone(), body))
    }
}

#[derive(Default)]
pub(super) struct Checkpointer {
    stagger: Stagger,
    /// The present batch, by vault.
    batch: BTreeMap<u16, Upload>,
    /// How many rounds had been run when it was taken.
    rounds: u64,
    /// The laps over which it is sent, unless it is late.
    sent_over: Option<Range<f64>>,
    next_at: Duration,
    /// A shift waits for its checkpoints with nothing to do, so only a failure or a lack of room delays those.
    next_shift_at: Duration,
    /// The laps before which no turn is taken.
    gathers_until: f64,
    /// See [`Assignment::is_slow`](crate::message::watch::Assignment::is_slow).
    pub is_node_slow: bool,
    pub unloadable: Unloadable,
}

impl Checkpointer {
    pub fn tend(
        &mut self,
        now: Now,
        view: &View,
        slots: &mut Slots,
        crew: &mut Crew,
        reports: &Reports,
        calls: &mut Calls<WorkerTag>,
    ) {
        let tuning = &view.map.shape.tuning;
        self.stagger.follow(now.uptime, tuning.checkpoint_period(), &view.clock);
        if self.batch.is_empty() {
            self.take_batch(now, view, slots, crew);
            self.rounds = reports.rounds();
        }
        if reports.committed() >= self.rounds {
            // A journal's write may have to wait for a whole message, so pieces go one by one and
            // evenly, unless a move, a shift, a drain or a full disk waits for them.
            let is_awaited = |slot: &Slot| {
                slot.must_hand_over()
                    || slot.holds_up_shift()
                    || slot.checkpointed < view.clock.calls_for_checkpoints_from()
            };
            let (share, most) = match &self.sent_over {
                Some(Range { start, end }) if !slots.values().any(is_awaited) => (
                    (self.stagger.laps - start) / (end - start),
                    tuning.transfer_piece_bytes as usize,
                ),
                _ => (1.0, tuning.checkpoint_message_bytes()),
            };
            for (&vault, upload) in self.batch.iter_mut().filter(|(_, up)| up.is_due(share)) {
                let Some((body, envelope)) = upload.next_message(most) else { continue };
                calls.enveloped_command(
                    GroupId::Vault(vault),
                    body,
                    envelope,
                    WorkerTag::Checkpoint { vault },
                );
            }
            self.batch.retain(|_, upload| upload.pieces > 0);
        }
    }

    fn take_batch(&mut self, now: Now, view: &View, slots: &mut Slots, crew: &mut Crew) {
        let (shape, clock, mut bytes) = (&view.map.shape, &view.clock, 0);
        let (most, period) =
            (shape.tuning.transfer_piece_bytes as usize, shape.tuning.checkpoint_period());
        let (mut timer, mut is_cut) = (None, false);
        let (own, mut taken, mut is_late) = (slots.len() as f64, 0.0, false);
        let (mut due, has_gathered) = (Vec::new(), self.stagger.laps >= self.gathers_until);
        for slot in slots.values_mut() {
            let first = || self.stagger.first(slot.id, slot.checkpointed, period, clock);
            let turn = slot.turn.get_or_insert_with(first);
            if slot.checkpointed >= slot.time {
                *turn = self.stagger.skip(slot.id, *turn, slot.time);
            }
            let turn = *turn;
            let is_called = slot.holds_up_shift()
                || (slot.checkpointed.saturating_add(1)..=slot.time)
                    .contains(&clock.calls_for_checkpoints_from());
            let overdue = self.stagger.overdue(turn, slot.time).filter(|_| has_gathered);
            let overdue = overdue.or(is_called.then_some(1.0));
            let next_at = if slot.holds_up_shift() { self.next_shift_at } else { self.next_at };
            if slot.must_hand_over() || next_at <= now.uptime && overdue.is_some() {
                due.push((overdue.unwrap_or(0.0), slot));
            }
        }
        // All alerts wait for a node that has too much, and only the handover ends that.
        let is_pressed = self.is_node_slow && due.iter().any(|(_, it)| it.must_hand_over());
        due.retain(|(_, slot)| !is_pressed || slot.must_hand_over());
        due.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        if let Some(room) = clock.pressure.checkpoint_room_bytes {
            // The oldest go first, since a vault's log is trimmed from its start.
            due.sort_by_key(|(_, slot)| slot.checkpointed);
            let (share, mut planned) = (room / u64::from(shape.shards) * own as u64, 0);
            due.retain(|(_, slot)| {
                let most = if planned == 0 { room } else { share };
                planned += slot.tally.worker_bytes;
                planned <= most || slot.must_hand_over()
            });
        }
        let longest = if is_pressed { LONGEST_HANDOVER } else { CUT_ROUND_AFTER };
        let (mut due, mut failed) = (due.into_iter(), Vec::new());
        while !is_cut {
            let (mut together, mut planned) = (Vec::new(), bytes);
            while together.len() < crew.threads_if_busy()
                && let Some((overdue, slot)) =
                    due.find(|(_, slot)| slot.must_hand_over() || planned < BATCH_BYTES)
            {
                (taken, is_late) = (taken + 1.0, is_late || overdue > HURRY_AFTER_LAPS);
                slot.turn = Some(self.stagger.next(slot.id, slot.time));
                if slot.checkpointed < clock.checkpoint_from || clock.pressure.lacks_room_for_layers
                {
                    slot.layers.forget();
                }
                planned += slot.tally.worker_bytes as usize / STATE_PER_CHECKPOINT;
                together.push(slot);
            }
            if together.is_empty() {
                break;
            }
            let has_time = timer.get_or_insert_with(|| crew.meter.time_round(longest));
            let take =
                |it: &mut Slot| it.layers.add(&mut it.shard, (it.id, it.time), shape.secret, most);
            for (shard, parts) in crew.each_at_once(together, take) {
                match parts {
                    Ok(parts) => {
                        self.unloadable.clear(shard);
                        bytes += self.batch.entry(shape.vault_of(shard)).or_default().add(parts);
                    }
                    Err(error) => failed.push((shard, error)),
                }
            }
            is_cut = !has_time();
        }
        for (shard, error) in failed {
            self.unloadable.record(shard, error, slots);
            self.next_at = now.uptime + BATCH_EVERY;
            self.next_shift_at = self.next_at;
        }
        if bytes > 0 {
            let (start, laps) = (self.stagger.laps, LONGEST_SENDING.min(SENT_OVER * taken / own));
            self.sent_over = (!is_late).then_some(start..start + laps);
            self.batch.values_mut().for_each(|upload| upload.join_if_within(most));
            // A little less than a piece, so that the next batch is likely to fit in one.
            let piece_laps = 0.75 * taken / own * most as f64 / bytes as f64;
            self.gathers_until =
                if is_cut { start } else { start + piece_laps.min(LONGEST_GATHERING) };
            let pause = if is_cut || bytes >= BATCH_BYTES { FULL_BATCH_EVERY } else { BATCH_EVERY };
            let lacks_room = clock.pressure.checkpoint_room_bytes.is_some();
            self.next_at = now.uptime + if lacks_room { ROOM_SHOWS_AFTER } else { pause };
            if lacks_room {
                self.next_shift_at = self.next_at;
            }
        }
    }

    pub fn acknowledge(&mut self, vault: u16, refused: &[ShardId], slots: &mut Slots) {
        let sent = self.batch.get_mut(&vault).map(|upload| std::mem::take(&mut upload.sending));
        for Piece { shard, time, .. } in sent.into_iter().flatten().filter(|piece| piece.after == 0)
        {
            let Some(slot) = slots.get_mut(&shard) else { continue };
            if refused.contains(&shard) {
                slot.layers.forget();
                slot.turn = None;
            } else {
                slot.checkpointed = slot.checkpointed.max(time);
            }
        }
        self.batch.retain(|_, upload| upload.left() + upload.sending.len() > 0);
    }

    pub fn due(&self, now: Now) -> Duration {
        if now.uptime < self.next_at { self.next_at } else { Duration::MAX }
    }
}

#[test]
fn a_checkpoint_that_is_damaged_while_it_waits_is_never_finished() {
    let mut upload = Upload::default();
    upload.add([Vec::new(), Piece::cut((0, 5), None, &["abcdef".into()], 2)]);
    assert!(upload.next_message(2).is_some());
    upload.unsent[1][0].1 = "ce".into();
    assert!(upload.next_message(2).is_none());
    assert_eq!((upload.left(), upload.pieces), (0, 0));
}
