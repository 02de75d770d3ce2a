//! The shards whose newest checkpoints did not load, and so were not sent. The vault keeps the last
//! good one, and the journals all since then.

use std::collections::BTreeMap;

use seine_detect::ShardError;

use super::Slots;
use crate::message::map::ShardId;

/// With the error, once a reload has failed to cure it.
#[derive(Default)]
pub(super) struct Unloadable(BTreeMap<ShardId, Option<String>>);

impl Unloadable {
    /// The first failure drops the shard, since a replay cures damage in memory. After that it runs on,
    /// and may move without a checkpoint.
    pub fn record(&mut self, shard: ShardId, error: ShardError, slots: &mut Slots) {
        tracing::error!(shard, %error, "a new checkpoint does not load; the last one stays");
        let lasting = format!("a new checkpoint of shard {shard} does not load: {error}");
        let lasting = self.0.contains_key(&shard).then_some(lasting);
        if lasting.is_none() {
            slots.remove(&shard);
        } else if let Some(slot) = slots.get_mut(&shard) {
            slot.leaves_at = slot.leaves_at.map(|_| slot.checkpointed);
        }
        self.0.insert(shard, lasting);
    }

    pub fn clear(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    pub fn lasting(&self, slots: &Slots) -> Option<String> {
        self.0.iter().filter(|(shard, _)| slots.contains_key(shard)).find_map(|(_, it)| it.clone())
    }
}
