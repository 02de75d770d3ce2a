//! Gives the bands of the keyed partitions to worker nodes. One that no node has room for stays at
//! home, beside its partition's leader, whose memory is charged with all that may come to that.

use std::collections::BTreeMap;

use crate::message::band::Band;
use crate::message::watch::NodeId;
use crate::total;

/// The share of its room for state up to which a node is given bands, and from which it gives them up.
/// A scout doubles them, and the old runner stays until the new one is level.
const GIVEN_UP_TO: f64 = 0.3;
const KEPT_UP_TO: f64 = 0.5;
/// What an idle band counts as, for the load that may come.
const LEAST_CORES: f64 = 0.05;
/// A band moves only to a node that then has less than this share of the load of the one that it leaves.
const WORTH_A_MOVE: f64 = 0.75;

pub(crate) struct Host {
    /// Its workers, by their speed.
    pub weight: f64,
    /// For state, and what its shards take of that.
    pub room_bytes: u64,
    pub shard_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Cost {
    pub cores: f32,
    pub bytes: u64,
}

struct Plan<'a> {
    hosts: &'a BTreeMap<NodeId, Host>,
    /// The cores and bytes of each one's bands.
    loads: BTreeMap<NodeId, (f64, f64)>,
    owners: BTreeMap<Band, NodeId>,
}

impl Cost {
    fn load(self) -> (f64, f64) {
        (LEAST_CORES + f64::from(self.cores), self.bytes as f64)
    }
}

impl Plan<'_> {
    /// A node's load for each of its workers, and the share of its room, with so much more.
    fn after(&self, node: NodeId, (cores, bytes): (f64, f64)) -> (f64, f64) {
        let (host, known) =
            (&self.hosts[&node], self.loads.get(&node).copied().unwrap_or_default());
        let filled = host.shard_bytes as f64 + known.1 + bytes;
        ((known.0 + cores) / host.weight, filled / host.room_bytes as f64)
    }

    fn emptiest_for(&self, cost: Cost) -> Option<NodeId> {
        let filled = |node: &NodeId| self.after(*node, cost.load()).1;
        self.hosts.keys().copied().min_by(|a, b| filled(a).total_cmp(&filled(b)))
    }

    /// The node with room that would then have the least load, and that load.
    fn best_for(&self, cost: Cost) -> Option<(NodeId, f64)> {
        let all = self.hosts.keys().map(|&node| (node, self.after(node, cost.load())));
        let roomy = all.filter(|(_, (_, filled))| *filled <= GIVEN_UP_TO);
        roomy.map(|(node, (load, _))| (node, load)).min_by(|a, b| a.1.total_cmp(&b.1))
    }

    fn give(&mut self, band: Band, cost: Cost, node: NodeId) {
        let former = self.owners.insert(band, node).map(|former| (former, -1.0));
        for (node, sign) in former.into_iter().chain([(node, 1.0)]) {
            let (known, (cores, bytes)) = (self.loads.entry(node).or_default(), cost.load());
            *known = (known.0 + sign * cores, known.1 + sign * bytes);
        }
    }
}

/// How much of the store these nodes are sure to have room for, in bands of this size. With `may_lose_one`,
/// that holds also once the others have the shards of the largest.
pub(crate) fn room_bytes(
    hosts: &BTreeMap<NodeId, Host>,
    band_bytes: u64,
    may_lose_one: bool,
) -> u64 {
    let given = |host: &Host| (host.room_bytes as f64 * GIVEN_UP_TO) as u64;
    let rooms = hosts.values().map(|host| given(host).saturating_sub(band_bytes));
    let lost = rooms.clone().max().filter(|_| may_lose_one).unwrap_or(0);
    let shard_bytes = total(hosts.values().map(|host| host.shard_bytes));
    total(rooms).saturating_sub(lost).saturating_sub(shard_bytes)
}

/// The next owners. Unless `may_improve`, only the bands move that cannot stay. Unless they `may_go_home`,
/// they overfill the nodes instead.
pub(crate) fn place(
    owners: &BTreeMap<Band, NodeId>,
    costs: &BTreeMap<Band, Cost>,
    hosts: &BTreeMap<NodeId, Host>,
    (may_improve, may_go_home): (bool, bool),
) -> BTreeMap<Band, NodeId> {
    let mut plan = Plan { hosts, loads: BTreeMap::new(), owners: BTreeMap::new() };
    let mut dearest_first = Vec::from_iter(costs.iter().map(|(band, cost)| (*band, *cost)));
    dearest_first.sort_by(|a, b| b.1.cores.total_cmp(&a.1.cores));
    for &(band, cost) in &dearest_first {
        let owner = owners.get(&band).filter(|node| hosts.contains_key(node));
        if let Some(&node) = owner.filter(|&&it| plan.after(it, cost.load()).1 <= KEPT_UP_TO) {
            plan.give(band, cost, node);
        }
    }
    for &(band, cost) in &dearest_first {
        if !plan.owners.contains_key(&band)
            && (may_improve || owners.contains_key(&band))
            && let Some((node, _)) = plan.best_for(cost)
        {
            plan.give(band, cost, node);
        }
    }
    for &(band, cost) in dearest_first.iter().filter(|_| !may_go_home) {
        let Some(&owner) = owners.get(&band).filter(|_| !plan.owners.contains_key(&band)) else {
            continue;
        };
        match Some(owner).filter(|it| hosts.contains_key(it)).or(plan.emptiest_for(cost)) {
            Some(node) => plan.give(band, cost, node),
            None => return owners.clone(),
        }
    }
    for &(band, cost) in dearest_first.iter().filter(|_| may_improve) {
        if let Some((&owner, (node, load))) = plan.owners.get(&band).zip(plan.best_for(cost))
            && load < WORTH_A_MOVE * plan.after(owner, (0.0, 0.0)).0
        {
            plan.give(band, cost, node);
        }
    }
    plan.owners
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each band's node, or 0 for home. Nodes count from 1, and have 100 bytes of room.
    fn after(owners: &[u64], costs: &[(f32, u64)], weights: &[f64], may_improve: bool) -> Vec<u64> {
        placed(owners, costs, weights, (may_improve, true))
    }

    fn hosts(weights: &[f64]) -> BTreeMap<NodeId, Host> {
        let hosts = weights.iter().map(|&weight| Host { weight, room_bytes: 100, shard_bytes: 10 });
        (1..).zip(hosts).collect()
    }

    fn placed(
        owners: &[u64],
        costs: &[(f32, u64)],
        weights: &[f64],
        may: (bool, bool),
    ) -> Vec<u64> {
        let bands = || (0..costs.len() as u16).map(|nth| Band { partition: 0, nth });
        let owners = bands().zip(owners.iter().copied()).filter(|it| it.1 > 0).collect();
        let costs =
            bands().zip(costs.iter().map(|&(cores, bytes)| Cost { cores, bytes })).collect();
        let next = place(&owners, &costs, &hosts(weights), may);
        bands().map(|band| next.get(&band).copied().unwrap_or(0)).collect()
    }

    #[test]
    fn bands_spread_as_the_pool_grows_and_then_stay() {
        let idle = [(0.0, 1); 4];
        assert_eq!(after(&[0; 4], &idle, &[1.0, 1.0], true), [1, 2, 1, 2]);
        assert_eq!(after(&[1, 2, 1, 2], &idle, &[1.0; 4], true), [3, 4, 1, 2]);
        assert_eq!(after(&[3, 4, 1, 2], &idle, &[1.0; 9], true), [3, 4, 1, 2]);
    }

    #[test]
    fn a_lost_nodes_bands_move_at_any_time_and_no_others() {
        assert_eq!(after(&[1, 1, 3, 0], &[(0.0, 1); 4], &[1.0, 1.0], false), [1, 1, 2, 0]);
    }

    #[test]
    fn a_hot_band_gets_a_node_to_itself_and_a_slow_node_gets_none() {
        let costs = [(0.9, 1), (0.1, 1), (0.1, 1), (0.1, 1)];
        assert_eq!(after(&[1, 1, 2, 2], &costs, &[1.0, 1.0], true), [1, 2, 2, 2]);
        assert_eq!(after(&[1, 1, 2, 2], &[(0.1, 1); 4], &[1.0, 0.1], true), [1; 4]);
    }

    #[test]
    fn a_band_goes_home_before_its_node_is_full_and_does_not_come_straight_back() {
        assert_eq!(after(&[1, 1], &[(0.0, 20); 2], &[1.0], false), [1, 1]);
        assert_eq!(after(&[1, 1], &[(0.0, 21); 2], &[1.0], false), [1, 0]);
        assert_eq!(after(&[1, 0], &[(0.0, 15); 2], &[1.0], true), [1, 0]);
        assert_eq!(after(&[1, 0], &[(0.0, 10); 2], &[1.0], true), [1, 1]);
    }

    #[test]
    fn no_band_goes_home_to_keepers_that_lack_the_room() {
        let (owners, costs) = ([1, 1, 3, 0], [(0.0, 25); 4]);
        assert_eq!(placed(&owners, &costs, &[1.0; 2], (false, true)), [1, 0, 0, 0]);
        assert_eq!(placed(&owners, &costs, &[1.0; 2], (false, false)), [1, 1, 2, 0]);
        assert_eq!(placed(&owners, &costs, &[], (false, false)), owners);
    }

    #[test]
    fn what_the_nodes_are_sure_to_have_room_for_stays_on_them_when_one_is_lost() {
        for (nodes, band_bytes) in [(1, 2), (2, 2), (5, 3), (9, 7), (9, 19)] {
            let count =
                (room_bytes(&hosts(&vec![1.0; nodes]), band_bytes, true) / band_bytes) as u16;
            assert_eq!(count > 0, nodes > 1 && band_bytes < 19);
            let mut left = hosts(&vec![1.0; nodes - 1]);
            left.values_mut().for_each(|it| it.shard_bytes += 10_u64.div_ceil(nodes as u64 - 1));
            let bands = (0..count).map(|nth| Band { partition: 0, nth });
            let costs = bands.clone().map(|band| (band, Cost { cores: 0.0, bytes: band_bytes }));
            let owners = bands.map(|band| (band, nodes as NodeId)).collect();
            assert_eq!(
                place(&owners, &costs.collect(), &left, (false, true)).len(),
                usize::from(count)
            );
        }
    }
}
