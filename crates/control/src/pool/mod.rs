//! The worker nodes: who is in the pool, how many workers each runs, and who owns which shard.

pub(crate) mod balance;
mod bands;
mod laggards;
mod overlap;
pub(crate) mod scaler;
pub(crate) mod scheduler;
pub(crate) mod sizing;
mod spinning;
mod timers;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::message::control::{Change, Node};
use crate::message::map::{Charter, PoolSize, ShardId};
use crate::message::watch::NodeId;
use crate::message::wire::WireError;

const MAX_DEAD: usize = 256;
/// Of its capacity, a machine gets so much before the next gets any. Each costs calls in every round.
const EIGHTHS_AT_FIRST: u64 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pool {
    pub size: Option<PoolSize>,
    /// `None` uses every worker there is.
    pub target: Option<u32>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub owners: Vec<Option<NodeId>>,
    /// Control's index at the last change.
    pub changed_at: u64,
    /// The names of nodes that left without draining and have not been replaced, oldest first.
    #[serde(default)]
    pub dead: Vec<String>,
}

impl Pool {
    pub fn new(charter: &Charter) -> Self {
        Self {
            size: charter.workers,
            target: charter.workers.map(|size| size.min),
            nodes: BTreeMap::new(),
            owners: vec![None; charter.shape.shards.into()],
            changed_at: 0,
            dead: Vec::new(),
        }
    }

    pub fn resize(&mut self, size: PoolSize) {
        self.size = Some(size);
        self.aim_at(self.workers());
    }

    pub fn aim_at(&mut self, workers: u32) {
        self.target = self.size.map(|size| workers.clamp(size.min, size.max));
    }

    pub fn workers(&self) -> u32 {
        self.nodes.values().map(|node| node.workers).sum()
    }

    pub fn follows_traffic(&self) -> bool {
        self.size.is_some_and(|size| size.min < size.max)
    }

    /// Whether a node with this room is filled only by half while another has less. Each machine brings
    /// a link and idle cores to a backlog, and its loss then leaves less to replay.
    pub fn spreads_over(&self, room: u64) -> bool {
        !self.follows_traffic() && room < u64::MAX
    }

    pub fn owns(&self, node: NodeId, shard: ShardId) -> bool {
        self.owners.get(usize::from(shard)) == Some(&Some(node))
    }

    pub fn apply(&mut self, change: Change, index: u64) -> Result<(), WireError> {
        if change.moves.iter().any(|(shard, _)| usize::from(*shard) >= self.owners.len()) {
            return Err(WireError::Malformed);
        }
        if let Some(nodes) = change.nodes {
            self.owners
                .iter_mut()
                .for_each(|owner| *owner = owner.filter(|id| nodes.contains_key(id)));
            self.count_dead(&nodes);
            self.nodes = nodes;
        }
        for (shard, node) in change.moves {
            self.owners[usize::from(shard)] = Some(node);
        }
        self.changed_at = index;
        Ok(())
    }

    /// A machine that replaces a dead one often has a new name, so each new name stands in for one.
    fn count_dead(&mut self, next: &BTreeMap<NodeId, Node>) {
        let names = |nodes: &BTreeMap<NodeId, Node>| -> BTreeSet<_> {
            nodes.values().map(|node| node.name.clone()).collect()
        };
        let (before, after) = (names(&self.nodes), names(next));
        let new = after.difference(&before).filter(|name| !self.dead.contains(name)).count();
        let was_at_work = |node: &Node| node.workers > 0 && !node.draining;
        let gone =
            self.nodes.values().filter(|node| was_at_work(node) && !after.contains(&node.name));
        self.dead.retain(|name| !after.contains(name));
        self.dead.extend(gone.map(|node| &node.name).collect::<BTreeSet<_>>().into_iter().cloned());
        let kept = self.dead.len().saturating_sub(new).min(MAX_DEAD);
        self.dead.drain(..self.dead.len() - kept);
    }

    /// Brings the nodes' workers to the target with the least change. It fills the first nodes
    /// and empties the last, so that a shrinking pool frees whole machines. Those with at most half of
    /// another's `room` for state come after it. A node with no limit of its own has the most.
    /// Nodes that lag get only what the others cannot take.
    pub fn allot(
        &self,
        nodes: &mut BTreeMap<NodeId, Node>,
        room: impl Fn(NodeId) -> u64,
        lags: impl Fn(NodeId) -> bool,
    ) {
        let largest = nodes.keys().map(|&id| room(id)).filter(|it| *it < u64::MAX).max();
        let halvings = |id| (largest.unwrap_or(0) / room(id).max(1)).checked_ilog2().unwrap_or(0);
        let mut left = self.target.unwrap_or(u32::MAX);
        // An autoscaler stops the machines that have no worker, and must leave a spare.
        let machines = nodes.iter().filter(|(id, node)| !node.draining && room(**id) < u64::MAX);
        let keeps_spare = self.follows_traffic() && machines.count() > 1 && left > 1;
        let most_for_one = left - u32::from(keeps_spare);
        let limit = |node: &Node| if node.draining { 0 } else { node.capacity.min(most_for_one) };
        let ranked = nodes.iter_mut().map(|(&id, node)| ((lags(id), halvings(id)), id, node));
        let mut in_order = Vec::from_iter(ranked);
        in_order.sort_by(|(a, _, x), (b, _, y)| {
            (a, x.name.len(), &x.name).cmp(&(b, y.name.len(), &y.name))
        });
        for alike in in_order.chunk_by_mut(|(a, ..), (b, ..)| a.0 == b.0) {
            for (.., node) in alike.iter_mut() {
                node.workers = node.workers.min(limit(node)).min(left);
                left -= node.workers;
            }
            for peers in alike.chunk_by_mut(|(a, ..), (b, ..)| a == b) {
                for eighths in EIGHTHS_AT_FIRST..=8 {
                    for (_, id, node) in peers.iter_mut() {
                        let eighths = if self.spreads_over(room(*id)) { eighths } else { 8 };
                        let level = (u64::from(node.capacity) * eighths / 8) as u32;
                        let taken = level.min(limit(node)).saturating_sub(node.workers).min(left);
                        (node.workers, left) = (node.workers + taken, left - taken);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node's name, in upper case while it drains.
    fn dead_after(memberships: &[&str]) -> String {
        let (nodes, owners, dead) = Default::default();
        let mut pool = Pool { size: None, target: None, nodes, owners, changed_at: 0, dead };
        for names in memberships {
            let node = |name: char| Node {
                name: name.to_lowercase().collect(),
                capacity: 1,
                draining: name.is_uppercase(),
                workers: 1,
            };
            let nodes = Some((0..).zip(names.chars().map(node)).collect());
            pool.apply(Change { nodes, moves: Vec::new() }, 1).unwrap();
        }
        pool.dead.concat()
    }

    #[test]
    fn a_node_is_dead_until_it_returns_or_a_new_one_joins() {
        assert_eq!(dead_after(&["abc", "ac", "c"]), "ba");
        assert_eq!(dead_after(&["abc", "ac", "c", "ac"]), "b");
        assert_eq!(dead_after(&["abc", "ac", "c", "cd"]), "a");
    }

    fn allotted(size: PoolSize, room: u64, before: &[u32]) -> Vec<u32> {
        let (nodes, owners, dead) = Default::default();
        let pool =
            Pool { size: Some(size), target: Some(size.min), nodes, owners, changed_at: 0, dead };
        let node = |(id, &workers): (NodeId, _)| {
            (id, Node { name: id.to_string(), capacity: 32, draining: false, workers })
        };
        let mut nodes = (0..).zip(before).map(node).collect();
        pool.allot(&mut nodes, |_| room, |_| false);
        nodes.values().map(|node| node.workers).collect()
    }

    #[test]
    fn a_pool_that_shrinks_by_itself_frees_all_machines_but_a_spare() {
        let range = PoolSize { min: 20, max: 200 };
        assert_eq!(allotted(range, 1 << 30, &[32, 32, 32]), [19, 1, 0]);
        assert_eq!(allotted(range, 1 << 30, &[20, 0]), [19, 1]);
        assert_eq!(allotted(range, 1 << 30, &[1]), [20]);
        assert_eq!(allotted(range, u64::MAX, &[32, 32]), [20, 0], "they share one machine");
        assert_eq!(allotted(PoolSize { min: 20, max: 20 }, 1 << 30, &[32, 32]), [20, 0]);
    }

    #[test]
    fn a_fixed_pool_fills_machines_by_half_and_then_evenly_but_takes_no_worker_away_for_that() {
        let fixed = |workers| PoolSize { min: workers, max: workers };
        assert_eq!(allotted(fixed(20), 1 << 30, &[0; 3]), [16, 4, 0]);
        assert_eq!(allotted(fixed(64), 1 << 30, &[16, 4, 0]), [24, 20, 20]);
        assert_eq!(allotted(fixed(64), 1 << 30, &[20, 20]), [32, 32]);
        assert_eq!(allotted(fixed(64), 1 << 30, &[32, 32, 0]), [32, 32, 0]);
        assert_eq!(allotted(fixed(20), u64::MAX, &[0; 3]), [20, 0, 0], "they share one machine");
        assert_eq!(allotted(PoolSize { min: 20, max: 64 }, 1 << 30, &[0; 3]), [19, 1, 0]);
    }

    #[test]
    fn a_node_that_drained_or_was_restarted_is_not_dead() {
        assert_eq!(dead_after(&["ab", "aB", "a"]), "");
        assert_eq!(dead_after(&["ab", "abb", "ab"]), "");
    }
}
