//! Takes checkpoints a few at a time, and sends each once all output before it is committed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::reports::Reports;
use super::slot::Slot;
use super::{Errand, Slots};
use crate::calls::Calls;
use crate::tuning::ms;
use crate::vault::{Checkpoint, Checkpoints};
use crate::wire::pack;
use crate::{GroupId, Now, View};

/// Routine checkpoints go in helpings, so that the journals' syncs never queue behind many.
const HELPING_BYTES: usize = 2 << 20;
const HELPING_EVERY: Duration = ms(50);
/// A large node spreads its helpings over this long.
const ALL_HELPINGS_OVER: Duration = ms(4_000);
/// No helping grows past this to keep to that time, since packets wait while it is taken.
const LARGE_HELPING_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Checkpointer {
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
        let from = view.clock.checkpoint_from;
        let is_routine = |slot: &Slot| {
            self.next_at <= now.uptime && slot.checkpointed < from && from <= slot.time
        };
        let (mut taken, mut bytes) = (0, 0);
        for slot in slots.values() {
            if slot.leaves_at.is_some_and(|at| slot.checkpointed < at)
                || has_room(taken, bytes, slots.len()) && is_routine(slot)
            {
                let blob = slot.shard.save();
                taken += 1;
                bytes += blob.len();
                let (checkpoints, blobs) =
                    self.helping.entry(view.map.shape.vault_of(slot.id)).or_default();
                checkpoints.push(Checkpoint { shard: slot.id, time: slot.time, len: blob.len() });
                blobs.push(blob.into());
            }
        }
        if bytes > 0 {
            let share = ALL_HELPINGS_OVER * taken as u32 / slots.len() as u32;
            let is_large = bytes >= HELPING_BYTES && !view.clock.pressure.disks_are_full;
            self.next_at = now.uptime + HELPING_EVERY.max(share * u32::from(is_large));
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

/// Whether a helping takes one more of the node's shards. A node with many large shards needs
/// larger helpings, or the journals would fill the disks before it had been through them all.
fn has_room(taken: usize, bytes: usize, shards: usize) -> bool {
    let helpings = ALL_HELPINGS_OVER.div_duration_f32(HELPING_EVERY) as usize;
    bytes < HELPING_BYTES || taken < shards / helpings && bytes < LARGE_HELPING_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn helpings_grow_only_on_a_node_with_many_large_shards() {
        let helping = |shards, each_bytes| {
            (0..).find(|&taken| !has_room(taken, taken * each_bytes, shards)).unwrap()
        };
        assert_eq!(helping(41, 2 << 20), 1);
        assert_eq!(helping(1_024, 64 << 10), 32);
        assert_eq!(helping(1_024, 1 << 20), 12);
        assert_eq!(helping(1_024, 8 << 20), 2);
    }
}
