//! Which shards to move so that each node's load matches its weight.

use std::collections::BTreeMap;

use crate::message::map::ShardId;
use crate::message::watch::NodeId;

/// A node that would have so little more than its room is not worth any move.
const FIT_WITHIN: f64 = 1.05;
/// Of its share, while a lost node's shards are recovered.
const SPREAD_UP_TO: f64 = 1.25;

/// New owners for the shards that have none and, with `even_out`, for as few others as balance
/// needs. Shards go out in runs, which a journal serves as one piece.
pub(crate) fn moves(
    owners: &[Option<NodeId>],
    costs: &[f64],
    weights: &BTreeMap<NodeId, f64>,
    even_out: bool,
) -> Vec<(ShardId, NodeId)> {
    let per_weight = costs.iter().sum::<f64>() / weights.values().sum::<f64>();
    if !per_weight.is_finite() {
        return Vec::new();
    }
    // What each node can still take; negative when it has too much.
    let mut room: BTreeMap<_, _> =
        weights.iter().map(|(id, weight)| (*id, weight * per_weight)).collect();
    for (owner, cost) in owners.iter().zip(costs) {
        owner.and_then(|owner| room.get_mut(&owner)).into_iter().for_each(|room| *room -= cost);
    }
    // A shard that outweighs its node's whole share would overload any other as well, so the
    // heaviest such shard stays.
    let mut anchors = BTreeMap::new();
    for (shard, (owner, &cost)) in owners.iter().zip(costs).enumerate() {
        let share = owner.and_then(|owner| weights.get(&owner)).map_or(0.0, |w| w * per_weight);
        if share > 0.0 && cost >= share {
            let anchor = anchors.entry(*owner).or_insert(shard);
            *anchor = if cost > costs[*anchor] { shard } else { *anchor };
        }
    }
    let mut loose = Vec::new();
    for (shard, (owner, &cost)) in owners.iter().zip(costs).enumerate().rev() {
        match owner.and_then(|owner| Some((*weights.get(&owner)?, room.get_mut(&owner)?))) {
            None => loose.push(shard),
            Some(_) if !even_out || anchors.get(owner) == Some(&shard) => {}
            Some((weight, room)) if weight == 0.0 || *room + cost / 2.0 < 0.0 => {
                *room += cost;
                loose.push(shard);
            }
            Some(_) => {}
        }
    }
    room.retain(|id, _| weights[id] > 0.0);
    let mut next = owners.to_vec();
    let mut taker = None;
    for shard in loose.into_iter().rev() {
        let cost = costs[shard];
        let roomiest = || room.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(id, _)| *id);
        taker = taker.filter(|taker| room[taker] >= cost).or_else(roomiest);
        let Some(node) = taker else { break };
        room.entry(node).and_modify(|room| *room -= cost);
        next[shard] = Some(node);
    }
    if even_out {
        employ_idle_nodes(&mut next, costs, weights);
    }
    let changed = (0..).zip(next).zip(owners).filter(|((_, next), owner)| next != *owner);
    changed.filter_map(|((shard, node), _)| Some((shard, node?))).collect()
}

/// Deals the shards that have no owner out to all nodes by weight, so that all load and replay them
/// at once. None gets far beyond its share of all shards. Returns those that it has placed.
pub(crate) fn spread(
    owners: &[Option<NodeId>],
    weights: &BTreeMap<NodeId, f64>,
) -> Vec<(ShardId, NodeId)> {
    let is_lost = |owner: &Option<NodeId>| owner.is_none_or(|id| !weights.contains_key(&id));
    let mut lost = (0..).zip(owners).filter(|(_, owner)| is_lost(owner)).map(|(shard, _)| shard);
    let (count, all_weight) = (lost.clone().count() as f64, weights.values().sum::<f64>());
    let mut held = BTreeMap::<_, f64>::new();
    owners.iter().flatten().for_each(|&owner| *held.entry(owner).or_default() += 1.0);
    let (mut moves, mut owed) = (Vec::new(), 0.0);
    for (&node, weight) in weights {
        let most = SPREAD_UP_TO * owners.len() as f64 * weight / all_weight;
        let room = most - held.get(&node).copied().unwrap_or(0.0);
        owed += (count * weight / all_weight).min(room.max(0.0));
        let taken = lost.by_ref().take((owed.round() as usize).saturating_sub(moves.len()));
        moves.extend(taken.map(|shard| (shard, node)));
    }
    moves
}

/// With about as many nodes as shards, one burst in the measured costs would leave some nodes with
/// two and others with none.
fn employ_idle_nodes(
    owners: &mut [Option<NodeId>],
    costs: &[f64],
    weights: &BTreeMap<NodeId, f64>,
) {
    let mut held = BTreeMap::<_, Vec<_>>::new();
    for (shard, owner) in owners.iter().enumerate() {
        owner.iter().for_each(|&owner| held.entry(owner).or_default().push(shard));
    }
    let idle = Vec::from_iter(weights.iter().filter(|(id, _)| !held.contains_key(id)));
    for (&node, &weight) in idle {
        let givers = held.iter_mut().filter(|(_, shards)| shards.len() > 1);
        let loads = givers.filter_map(|(id, shards)| {
            let cost: f64 = shards.iter().map(|&shard| costs[shard]).sum();
            Some((cost / weights.get(id)?, shards))
        });
        let Some((load, shards)) = loads.max_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        shards.sort_by(|&a, &b| costs[b].total_cmp(&costs[a]));
        if let Some(lightest) = shards.pop_if(|shard| costs[*shard] < load * weight) {
            owners[lightest] = Some(node);
        }
    }
}

/// Lowers the weights of nodes that would get more of the state than they have `rooms` for, as shares of
/// all state. If they lack the room together, all fill evenly. Returns whether it has lowered any.
pub(crate) fn fit_weights(
    weights: &mut BTreeMap<NodeId, f64>,
    rooms: impl Fn(NodeId) -> f64,
) -> bool {
    let mut nodes = Vec::from_iter(weights.iter_mut().filter(|(_, weight)| **weight > 0.0));
    let all_room = nodes.iter().map(|(id, _)| rooms(**id)).sum::<f64>().min(1.0);
    nodes.sort_by(|a, b| (rooms(*a.0) / *a.1).total_cmp(&(rooms(*b.0) / *b.1)));
    let (mut state_left, mut weight_left) = (1.0, nodes.iter().map(|(_, it)| **it).sum::<f64>());
    if nodes
        .first()
        .is_none_or(|(id, weight)| **weight / weight_left <= FIT_WITHIN * rooms(**id) / all_room)
    {
        return false;
    }
    for (&id, weight) in nodes {
        let share = (state_left * *weight / weight_left).min(rooms(id) / all_room);
        (state_left, weight_left, *weight) = (state_left - share, weight_left - *weight, share);
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(
        owners: &mut [Option<NodeId>],
        costs: &[f64],
        weights: &[f64],
        even_out: bool,
    ) -> usize {
        let moves = moves(owners, costs, &(0..).zip(weights.iter().copied()).collect(), even_out);
        moves.iter().for_each(|&(shard, node)| owners[usize::from(shard)] = Some(node));
        moves.len()
    }

    fn held(owners: &[Option<NodeId>], node: NodeId) -> usize {
        owners.iter().filter(|owner| **owner == Some(node)).count()
    }

    #[test]
    fn growing_moves_only_what_the_new_nodes_take() {
        let (mut owners, costs) = ([None; 120], [1.0; 120]);
        settle(&mut owners, &costs, &[1.0; 4], false);
        assert_eq!(settle(&mut owners, &costs, &[1.0; 6], true), 40);
        assert!((0..6).all(|node| held(&owners, node) == 20));
        assert_eq!(settle(&mut owners, &costs, &[1.0; 6], true), 0);
    }

    #[test]
    fn a_lost_nodes_shards_go_to_all_survivors() {
        let (mut owners, costs) = ([None; 120], [1.0; 120]);
        settle(&mut owners, &costs, &[1.0; 4], false);
        assert_eq!(settle(&mut owners, &costs, &[1.0; 3], false), 30);
        assert!((0..3).all(|node| held(&owners, node) == 40));
    }

    #[test]
    fn a_spare_node_is_not_left_alone_with_a_recovery_but_no_other_is_crowded() {
        for (nodes, survivors_get, spare_gets) in [(12, 1, 1), (2, 18, 36)] {
            let (mut owners, mut weights) = ([None; 144], vec![1.0; nodes]);
            settle(&mut owners, &[1.0; 144], &weights, false);
            weights.push(1.0);
            let moves = spread(&owners, &(0..).zip(weights).skip(1).collect());
            let gets = |node| moves.iter().filter(|(_, to)| *to == node as NodeId).count();
            assert!((1..nodes).all(|node| gets(node) == survivors_get));
            assert_eq!(gets(nodes), spare_gets);
            assert!(moves.iter().all(|(shard, _)| owners[usize::from(*shard)] == Some(0)));
        }
    }

    #[test]
    fn a_node_whose_share_is_under_one_shard_keeps_one() {
        let (mut owners, costs) = ([None; 40], [1.0; 40]);
        settle(&mut owners, &costs, &[1.0; 4], false);
        assert_eq!(settle(&mut owners, &costs, &[1.0, 1.0, 1.0, 0.02], true), 9);
        assert_eq!(settle(&mut owners, &costs, &[1.0, 1.0, 1.0, 0.02], true), 0);
    }

    #[test]
    fn no_node_is_left_idle_beside_one_with_two_shards_unless_it_is_slow() {
        let costs = [1.0, 1.0, 1.0, 9.0];
        for (last_weight, shards) in [(1.0, 1), (0.02, 0), (0.0, 0)] {
            let (mut owners, weights) = ([Some(0); 4], [1.0, 1.0, 1.0, last_weight]);
            settle(&mut owners, &costs, &weights, true);
            assert_eq!([0, 1, 2, 3].map(|node| held(&owners, node).min(1)), [1, 1, 1, shards]);
            assert_eq!(settle(&mut owners, &costs, &weights, true), 0);
        }
    }

    #[test]
    fn a_small_node_gets_no_more_state_than_it_has_room_for() {
        let shards = |rooms: [f64; 3]| {
            let (mut weights, mut owners) = ((0..3).map(|id| (id, 1.0)).collect(), [None; 120]);
            fit_weights(&mut weights, |id| rooms[id as usize]);
            settle(&mut owners, &[1.0; 120], &Vec::from_iter(weights.into_values()), false);
            [0, 1, 2].map(|node| held(&owners, node))
        };
        assert_eq!(shards([0.4, 5.0, f64::INFINITY]), [40; 3]);
        assert_eq!(shards([0.1, 5.0, f64::INFINITY]), [12, 54, 54]);
        assert_eq!(shards([0.1, 0.1, 0.4]), [20, 20, 80]);
    }

    #[test]
    fn two_hot_shards_are_parted() {
        let (mut owners, mut costs) = ([None; 40], [1.0; 40]);
        settle(&mut owners, &costs, &[1.0; 4], false);
        (costs[0], costs[1]) = (100.0, 90.0);
        assert_eq!(owners[0], owners[1]);
        settle(&mut owners, &costs, &[1.0; 4], true);
        assert_ne!(owners[0], owners[1]);
    }

    #[test]
    fn a_hot_shard_gets_a_node_to_itself() {
        let (mut owners, mut costs) = ([None; 40], [1.0; 40]);
        settle(&mut owners, &costs, &[1.0; 4], false);
        costs[0] = 100.0;
        let hot = owners[0].unwrap();
        settle(&mut owners, &costs, &[1.0; 4], true);
        assert_eq!((owners[0], held(&owners, hot)), (Some(hot), 1));
    }
}
