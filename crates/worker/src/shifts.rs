//! A node can be given more state than it has room for, as when most others are lost. Its shards then
//! work in shifts: those that rest are only their checkpoints in the vaults. So packet time goes on, and
//! state expires, without the node passing its limit.

use std::collections::BTreeMap;

use seine_model::Time;

use super::Slots;
use crate::message::layout::{Generation, Step};
use crate::message::map::ShardId;

/// The eighths of the room that a shift begins with. The rest is for its growth.
const EIGHTHS_AT_FIRST: u64 = 7;

/// A shard's time, and the bytes of its state.
type Standing = (Time, u64);

#[derive(Default)]
pub(super) struct Shifts {
    /// The node's shards that it has no room for now, in ascending order.
    pub resting: Vec<ShardId>,
    /// What those would take.
    pub resting_bytes: u64,
    /// Any other that it lacks is taken to be far behind, and of the mean size.
    dropped: BTreeMap<ShardId, Standing>,
    /// The horizon when the present shift had been loaded.
    ends_at: Option<Time>,
    /// The new partitions of the last reshape.
    copying_to: Option<Generation>,
    /// Those of the shards that it has just dropped.
    pub backlogs: Vec<(ShardId, Box<seine_history::Backlog>)>,
}

impl Shifts {
    /// Each shard must tell new partitions where it begins, even if time stands. So all that rest get one more
    /// shift. Returns whether the reshape is new: then none may go to rest before it has told them.
    pub fn follow_reshape(&mut self, step: Step) -> bool {
        let Step::Copying(next) = step else { return false };
        let is_new = self.copying_to.replace(next) != Some(next);
        self.dropped.values_mut().filter(|_| is_new).for_each(|(time, _)| *time = 0);
        is_new
    }

    /// The time of the slowest shard that rests.
    pub fn time(&self) -> Option<Time> {
        self.resting.iter().map(|shard| self.dropped.get(shard).map_or(0, |it| it.0)).min()
    }

    /// Drops the shards whose shift has ended, and gives those of the `missing` that are to be loaded.
    /// `is_held` says whether those at work may not get any further ahead of the saved alerts.
    pub fn plan(
        &mut self,
        slots: &mut Slots,
        missing: Vec<ShardId>,
        room_bytes: u64,
        (horizon, is_held): (Time, bool),
    ) -> Vec<ShardId> {
        self.dropped.retain(|shard, _| missing.binary_search(shard).is_ok());
        let mut held_bytes = state_bytes(slots);
        let known = self.dropped.values().map(|(_, bytes)| bytes).sum::<u64>() + held_bytes;
        let unknown = (0, known / (slots.len() + self.dropped.len()).max(1) as u64);
        let standing = |shard| (self.dropped.get(&shard).copied().unwrap_or(unknown), shard);
        let mut queue = Vec::from_iter(missing.iter().copied().map(standing));
        let bytes_of = |queue: &[(Standing, _)]| queue.iter().map(|((_, it), _)| it).sum::<u64>();
        if held_bytes + bytes_of(&queue) <= room_bytes {
            slots.values_mut().for_each(|slot| slot.goes_to_rest = false);
            (self.resting_bytes, self.ends_at) = (0, None);
            self.resting.clear();
            return missing;
        }

        queue.sort_by_key(|&((time, _), shard)| (time, shard));
        let (full_bytes, mut next) = (room_bytes / 8 * EIGHTHS_AT_FIRST, 0);
        if !is_changing(slots) {
            // One that is larger than a shift joins those that are empty, which never make way.
            while let Some(((_, bytes), _)) = queue.get(next)
                && (held_bytes + bytes <= full_bytes || held_bytes == 0)
            {
                (held_bytes, next) = (held_bytes + bytes, next + 1);
            }
        }
        if next == 0 && !is_changing(slots) {
            let time = slots.values().map(|slot| slot.time).min().unwrap_or(0);
            let behind = &queue[..queue.partition_point(|((its, _), _)| *its < time)];
            if !behind.is_empty() && (is_held || time >= *self.ends_at.get_or_insert(horizon)) {
                self.ends_at = None;
                send_to_rest(slots, full_bytes.saturating_sub(bytes_of(behind)), 0);
            } else if held_bytes > room_bytes {
                send_to_rest(slots, full_bytes, 1);
            }
        }
        let mut resting = queue.split_off(next);
        let is_saved = |_: &_, it: &mut super::Slot| it.goes_to_rest && it.checkpointed >= it.time;
        for (shard, slot) in slots.extract_if(.., is_saved) {
            let standing = (slot.time, slot.tally.worker_bytes);
            self.dropped.insert(shard, standing);
            resting.push((standing, shard));
            self.backlogs.extend(slot.shard.backlog.map(|it| (shard, it)));
        }
        self.resting_bytes = bytes_of(&resting);
        self.resting = sorted_shards(resting);
        sorted_shards(queue)
    }
}

pub(super) fn state_bytes(slots: &Slots) -> u64 {
    slots.values().map(|slot| slot.tally.worker_bytes).sum()
}

/// No round is run meanwhile, since it would outdate the checkpoints that are awaited.
pub(super) fn is_changing(slots: &Slots) -> bool {
    slots.values().any(|slot| slot.goes_to_rest)
}

/// Those that are furthest behind stay: so many bytes of them, and at least so many shards.
fn send_to_rest(slots: &mut Slots, staying_bytes: u64, least: usize) {
    let (mut slots, mut bytes) = (Vec::from_iter(slots.values_mut()), 0);
    slots.sort_by_key(|slot| slot.time);
    for (nth, slot) in slots.into_iter().enumerate() {
        bytes += slot.tally.worker_bytes;
        slot.goes_to_rest = nth >= least && bytes > staying_bytes;
    }
}

fn sorted_shards(queue: Vec<(Standing, ShardId)>) -> Vec<ShardId> {
    let mut shards = Vec::from_iter(queue.into_iter().map(|(_, shard)| shard));
    shards.sort_unstable();
    shards
}
