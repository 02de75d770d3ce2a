//! A shard's old owner runs it on until the new one is level, so that no alert waits for a move.
//! Both report the same, and the store takes each span once. A new leader forgets this, which costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Pool;
use super::scheduler::HeardNode;
use super::timers::REPLAYS_FOR;
use crate::message::map::ShardId;
use crate::message::watch::NodeId;
use crate::timing;

struct Handover {
    from: NodeId,
    /// Control's index at the pool's last change before the move.
    after: u64,
    /// Since when the new owner has had its shards loaded.
    loaded_at: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Overlap(BTreeMap<ShardId, Handover>);

impl Overlap {
    /// For a move that is about to be proposed.
    pub fn begin(&mut self, shard: ShardId, from: NodeId, pool: &Pool) {
        self.0.insert(shard, Handover { from, after: pool.changed_at, loaded_at: None });
    }

    /// Each shard that a node runs though it no longer owns it.
    pub fn shards(&self, pool: &Pool) -> impl Iterator<Item = (ShardId, NodeId)> {
        let all = self.0.iter().map(|(&shard, it)| (shard, it.from));
        all.filter(|&(shard, from)| !pool.owns(from, shard))
    }

    /// Returns whether any has ended.
    pub fn review(
        &mut self,
        pool: &Pool,
        heard: &BTreeMap<NodeId, HeardNode>,
        now: Duration,
    ) -> bool {
        let before = self.0.len();
        self.0.retain(|&shard, it| {
            let beat = |id| heard.get(&id).filter(|_| pool.nodes.contains_key(&id));
            let to = pool.owners[usize::from(shard)].filter(|to| *to != it.from);
            let Some((old, new)) = beat(it.from).zip(to.and_then(beat)) else { return false };
            if old.beat.works_in_shifts || new.beat.works_in_shifts {
                return false;
            }
            if new.beat.settled_at <= it.after {
                return true;
            }
            let reached =
                new.beat.committed.map(|at| at.saturating_add(timing::span(timing::BATCH)));
            // One that never gets level is slow, which a second owner would only hide.
            reached < old.beat.committed && now - *it.loaded_at.get_or_insert(now) < REPLAYS_FOR
        });
        self.0.len() < before
    }
}
