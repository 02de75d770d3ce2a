//! Takes checkpoints a few at a time, and sends each once all output before it is committed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Seal;

use super::meter::Meter;
use super::reports::Reports;
use super::slot::Slot;
use super::stagger::Stagger;
use super::{Slots, WorkerTag};
use crate::actor::Now;
use crate::actor::calls::Calls;
use crate::message::checkpoint::{Deposit, Piece};
use crate::message::map::{GroupId, View};
use crate::message::tuning::ms;

/// A batch of routine checkpoints ends at this size, since packets wait while it is taken.
const BATCH_BYTES: usize = 16 << 20;
/// Each batch costs a vault a sync.
const BATCH_EVERY: Duration = ms(500);
/// A node with many large shards must be through them before the journals fill the disks.
const FULL_BATCH_EVERY: Duration = ms(50);

/// A vault's part of a batch. One message is on its way at a time, so pieces arrive in order.
#[derive(Default)]
struct Upload {
    unsent: VecDeque<(Piece, Bytes)>,
    sending: Vec<Piece>,
}

impl Upload {
    fn next_message(&mut self, most: usize) -> (Vec<Bytes>, Option<Seal>) {
        let (mut body, mut bytes) = (Vec::new(), 0);
        while let Some((piece, bulk)) =
            self.unsent.pop_front_if(|(piece, _)| piece.fits(bytes, most))
        {
            bytes += piece.len;
            self.sending.push(piece);
            body.push(bulk);
        }
        Deposit::pack(self.sending.clone(), body)
    }
}

#[derive(Default)]
pub(super) struct Checkpointer {
    stagger: Stagger,
    /// The present batch, by vault.
    batch: BTreeMap<u16, Upload>,
    /// How many rounds had been run when it was taken.
    rounds: u64,
    next_at: Duration,
}

impl Checkpointer {
    pub fn tend(
        &mut self,
        now: Now,
        view: &View,
        slots: &Slots,
        meter: &Meter,
        reports: &Reports,
        calls: &mut Calls<WorkerTag>,
    ) {
        self.stagger.follow(now.uptime, view, slots);
        if self.batch.is_empty() {
            self.take_batch(now, view, slots, meter);
            self.rounds = reports.rounds();
        }
        if reports.committed() >= self.rounds {
            for (&vault, upload) in self.batch.iter_mut().filter(|(_, up)| up.sending.is_empty()) {
                let (body, seal) =
                    upload.next_message(view.map.shape.tuning.checkpoint_piece_bytes());
                calls.sealed_command(
                    GroupId::Vault(vault),
                    body,
                    seal,
                    WorkerTag::Checkpoint { vault },
                );
            }
        }
    }

    fn take_batch(&mut self, now: Now, view: &View, slots: &Slots, meter: &Meter) {
        let is_routine = |slot: &Slot| {
            self.next_at <= now.uptime
                && slot.checkpointed < self.stagger.from
                && self.stagger.has_come(slot.id, slot.time, now.uptime)
        };
        let (shape, mut bytes) = (&view.map.shape, 0);
        let most = shape.tuning.checkpoint_piece_bytes();
        let (mut timer, mut is_cut) = (None, false);
        for slot in slots.values() {
            if slot.leaves_at.is_some_and(|at| slot.checkpointed < at)
                || bytes < BATCH_BYTES && is_routine(slot)
            {
                let has_time = timer.get_or_insert_with(|| meter.time_round());
                let save = || Piece::cut(slot.id, slot.time, slot.shard.save().into(), most);
                let pieces =
                    meter.time_shard(slot.id, save).inspect(|(piece, _)| bytes += piece.len);
                self.batch.entry(shape.vault_of(slot.id)).or_default().unsent.extend(pieces);
                is_cut = !has_time();
                if is_cut {
                    break;
                }
            }
        }
        if bytes > 0 {
            let pause = if is_cut || bytes >= BATCH_BYTES { FULL_BATCH_EVERY } else { BATCH_EVERY };
            self.next_at = now.uptime + pause;
        }
    }

    pub fn acknowledge(&mut self, vault: u16, slots: &mut Slots) {
        let sent = self.batch.get_mut(&vault).map(|upload| std::mem::take(&mut upload.sending));
        for Piece { shard, time, .. } in sent.into_iter().flatten().filter(|piece| piece.after == 0)
        {
            slots.entry(shard).and_modify(|slot| slot.checkpointed = slot.checkpointed.max(time));
        }
        self.batch.retain(|_, upload| !(upload.unsent.is_empty() && upload.sending.is_empty()));
    }

    pub fn due(&self, now: Now) -> Duration {
        if now.uptime < self.next_at { self.next_at } else { Duration::MAX }
    }
}
