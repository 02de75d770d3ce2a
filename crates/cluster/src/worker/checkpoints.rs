//! Takes checkpoints a few at a time, and sends each once all output before it is committed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::reports::Reports;
use super::slot::Slot;
use super::turns::Turns;
use super::{Errand, Slots};
use crate::calls::Calls;
use crate::tuning::ms;
use crate::vault::{Checkpoint, Checkpoints};
use crate::wire::pack;
use crate::{GroupId, Now, View};

/// A helping of routine checkpoints ends at this size, since packets wait while it is taken.
const HELPING_BYTES: usize = 16 << 20;
/// Each helping costs a vault a sync.
const HELPING_EVERY: Duration = ms(500);
/// A node with many large shards must be through them before the journals fill the disks.
const FULL_HELPING_EVERY: Duration = ms(50);

#[derive(Default)]
pub(super) struct Checkpointer {
    turns: Turns,
    /// The present helping, by vault. Blobs leave it when they are sent.
    helping: BTreeMap<u16, (Vec<Checkpoint>, Vec<Bytes>)>,
    /// How many rounds had been run when it was taken.
    rounds: u64,
    next_at: Duration,
}

impl Checkpointer {
    pub fn tend(
        &mut self,
        now: Now,
        view: &View,
        slots: &mut Slots,
        reports: &Reports,
        calls: &mut Calls<Errand>,
    ) {
        self.turns.follow(now.uptime, view, slots);
        if self.helping.is_empty() {
            self.take_helping(now, view, slots);
            self.rounds = reports.rounds();
        }
        if reports.committed() >= self.rounds {
            for (&vault, (checkpoints, blobs)) in
                self.helping.iter_mut().filter(|(_, (_, blobs))| !blobs.is_empty())
            {
                let body =
                    std::iter::once(pack(&Checkpoints(checkpoints.clone()))).chain(blobs.drain(..));
                calls.command(GroupId::Vault(vault), body.collect(), Errand::Checkpoint { vault });
            }
        }
    }

    fn take_helping(&mut self, now: Now, view: &View, slots: &Slots) {
        let is_routine = |slot: &Slot| {
            self.next_at <= now.uptime
                && slot.checkpointed < self.turns.from
                && self.turns.has_come(slot.id, slot.time, now.uptime)
        };
        let mut bytes = 0;
        for slot in slots.values() {
            if slot.leaves_at.is_some_and(|at| slot.checkpointed < at)
                || bytes < HELPING_BYTES && is_routine(slot)
            {
                let blob = slot.shard.save();
                bytes += blob.len();
                let (checkpoints, blobs) =
                    self.helping.entry(view.map.shape.vault_of(slot.id)).or_default();
                checkpoints.push(Checkpoint { shard: slot.id, time: slot.time, len: blob.len() });
                blobs.push(blob.into());
            }
        }
        if bytes > 0 {
            let pause = if bytes < HELPING_BYTES { HELPING_EVERY } else { FULL_HELPING_EVERY };
            self.next_at = now.uptime + pause;
        }
    }

    pub fn acknowledge(&mut self, vault: u16, slots: &mut Slots) {
        for Checkpoint { shard, time, .. } in self.helping.remove(&vault).unwrap_or_default().0 {
            slots.entry(shard).and_modify(|slot| slot.checkpointed = slot.checkpointed.max(time));
        }
    }

    pub fn due(&self, now: Now) -> Duration {
        if now.uptime < self.next_at { self.next_at } else { Duration::MAX }
    }
}
