//! Keeps a node out while it spins in one shard. If the next owner spins at the same time too, the
//! packets are at fault, and it stays: the shard would stall node after node.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::Pool;
use super::scheduler::HeardNode;
use super::timers::NAMED_WITHIN;
use crate::message::map::ShardId;
use crate::message::tuning::ms;
use crate::message::watch::NodeId;
use crate::timing;

#[derive(Default)]
pub(crate) struct Spinning {
    /// Since when.
    out: BTreeMap<NodeId, Duration>,
    /// The horizon at each shard's last replacement. What spun then lies no later.
    replaced: BTreeMap<ShardId, Time>,
}

impl Spinning {
    pub fn holds(&self, node: NodeId) -> bool {
        self.out.contains_key(&node)
    }

    pub fn review(
        &mut self,
        heard: &BTreeMap<NodeId, HeardNode>,
        pool: &Pool,
        horizon: Time,
        now: Duration,
    ) {
        self.out.retain(|id, since| heard.get(id).is_some_and(|it| it.turned_at <= Some(*since)));
        for (id, HeardNode { beat, turned_at, slow_since, .. }) in heard {
            let Some(shard) = beat.slow_shard.filter(|_| !self.holds(*id)) else { continue };
            let goes_out = if pool.nodes.contains_key(id) {
                let can_take_over =
                    |it: &HeardNode| it.beat.slow_shard.is_none() && !it.beat.draining;
                // A long turn of many shards names one after another.
                now - turned_at.unwrap_or(*slow_since) >= ms(timing::WORKER_SPINS)
                    && now - *slow_since + NAMED_WITHIN >= ms(timing::WORKER_SPINS)
                    && self.replaced.get(&shard).is_none_or(|at| beat.time > Some(*at))
                    && heard.values().any(can_take_over)
            } else {
                // An earlier leader has replaced it.
                turned_at.is_none()
            };
            if goes_out {
                tracing::warn!(
                    node = beat.name,
                    shard,
                    "a worker node spins; others take its shards"
                );
                self.out.insert(*id, now);
                self.replaced.insert(shard, horizon);
            }
        }
    }
}
