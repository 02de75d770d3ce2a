//! Finds the worker node that is heard but gets nowhere, and keeps it out of the pool for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::Pool;
use super::scheduler::HeardNode;
use crate::message::map::ShardId;
use crate::message::tuning::ms;
use crate::message::watch::NodeId;
use crate::pool::timers::{QUARANTINED_FOR, STUCK_AFTER, STUCK_LOADING_AFTER};
use crate::timing;

#[derive(Default)]
pub(crate) struct Quarantine {
    /// Until when each is out.
    quarantined: BTreeMap<NodeId, Duration>,
    /// The time that each node stands at, and since when another has been further.
    standing: BTreeMap<NodeId, (Option<Time>, Duration)>,
    /// The time of the furthest node, and when that last moved.
    furthest: (Option<Time>, Duration),
}

impl Quarantine {
    pub fn holds(&self, node: NodeId) -> bool {
        self.quarantined.contains_key(&node)
    }

    /// A node that was stuck is better than none.
    pub fn lift(&mut self) {
        self.quarantined.clear();
    }

    /// Takes the time of each node, or none while the keepers could be at fault. If no node gets
    /// further though the horizon would let it, they are at fault too.
    pub fn review(&mut self, now: Duration, horizon: Time, times: &[(NodeId, Option<Time>)]) {
        self.quarantined.retain(|_, until| now < *until);
        let furthest = times.iter().map(|(_, time)| *time).max().flatten();
        if furthest != self.furthest.0 || furthest >= Some(horizon) {
            self.furthest = (furthest, now);
        }
        let is_moving = now - self.furthest.1 < STUCK_AFTER / 2;
        let behind =
            times.iter().filter(|(_, time)| is_moving && *time < furthest).map(|&(node, time)| {
                let still = self.standing.get(&node).filter(|(before, _)| *before == time);
                (node, still.copied().unwrap_or((time, now)))
            });
        self.standing = behind.collect();
        let stuck = self.standing.extract_if(.., |_, (time, since)| {
            now - *since >= if time.is_some() { STUCK_AFTER } else { STUCK_LOADING_AFTER }
        });
        // If the fault follows the shards, quarantine must not take over half of the pool.
        let room = times.len().saturating_sub(self.quarantined.len()) / 2;
        for (node, _) in stuck.take(room) {
            tracing::warn!(node, "a worker node does not advance; others take its shards");
            self.quarantined.insert(node, now + QUARANTINED_FOR);
        }
    }
}

/// Keeps a node out while it spins in one shard. If the next owner spins at the same time too, the
/// packets are at fault, and it stays: the shard would stall node after node.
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
                now - turned_at.unwrap_or(*slow_since) >= ms(timing::WORKER_SPINS)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which each of three nodes is quarantined.
    fn quarantined(seconds: u64, time: impl Fn(NodeId, u64) -> Option<Time>) -> [Vec<u64>; 3] {
        let (mut quarantine, mut out) = (Quarantine::default(), <[Vec<u64>; 3]>::default());
        for second in 0..seconds {
            let working = (0..3).filter(|&node| !quarantine.holds(node));
            let times: Vec<_> = working.map(|node| (node, time(node, second))).collect();
            quarantine.review(ms(1_000 * second), Time::MAX, &times);
            (0..3)
                .filter(|&node| quarantine.holds(node))
                .for_each(|node| out[node as usize].push(second));
        }
        out
    }

    #[test]
    fn a_node_that_stands_still_sits_out_and_returns() {
        let out =
            quarantined(60, |node, second| Some(if node == 1 && second < 20 { 0 } else { second }));
        assert_eq!(out, [vec![], (5..35).collect(), vec![]]);
    }

    #[test]
    fn replaying_loading_and_standing_together_are_not_stuck() {
        let nobody = <[Vec<u64>; 3]>::default();
        assert_eq!(quarantined(60, |node, second| Some(second / (1 + node))), nobody);
        assert_eq!(
            quarantined(60, |node, second| (node > 0 || second > 8).then_some(second)),
            nobody
        );
        assert_eq!(quarantined(60, |_, _| Some(7)), nobody);
        assert_eq!(quarantined(60, |node, _| Some(7 + node)), nobody, "the store stands");
    }

    #[test]
    fn two_of_four_nodes_sit_out_together() {
        let mut quarantine = Quarantine::default();
        for second in 0..6 {
            let times = [(0, Some(second)), (1, Some(second)), (2, Some(0)), (3, Some(0))];
            quarantine.review(ms(1_000 * second), Time::MAX, &times);
        }
        assert_eq!([0, 1, 2, 3].map(|node| quarantine.holds(node)), [false, false, true, true]);
    }

    #[test]
    fn a_small_pool_quarantines_one_node_at_a_time() {
        let out = quarantined(30, |node, second| Some(if node == 0 { second } else { 0 }));
        assert_eq!(out.map(|seconds| seconds.len()), [0, 25, 0]);
    }
}
