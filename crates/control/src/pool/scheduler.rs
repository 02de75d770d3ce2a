//! The leader's side of the pool: it hears the worker nodes, and plans the changes to commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seine_model::ConnectionId;

use super::Pool;
use super::balance;
use super::bands::{self, Cost, Host};
use super::laggards::{Conditions, Laggards, Progress};
use super::overlap::Overlap;
use super::spinning::Spinning;
use crate::Control;
use crate::group::state_machine::Context;
use crate::message::band::{BANDS, Band, BandLoad};
use crate::message::control::{Change, Command, Node, Saved};
use crate::message::map::{Pressure, ShardId};
use crate::message::memory::MemoryLimit;
use crate::message::store::Tally;
use crate::message::tuning::ms;
use crate::message::watch::{Assignment, Heartbeat, NodeId};
use crate::pool::timers::{
    BACKLOG_FROM, FITS_APART, JOINS_SETTLE_FOR, LEVEL_WITHIN, NEXT_JOINS_WITHIN, PLAN_EVERY,
    REPLAYS_FOR,
};
use crate::room::pressure::SATURATED;
use crate::timing;

/// The share of its room for state that a node is given while others have more, and from which it
/// gives shards up to them. Floods are refused only later.
const FILLED_UP_TO: f64 = 0.6;
const RELIEVED_FROM: f64 = 0.75;
/// On nodes that are less busy, the shards' few packets say nothing of the load that may come.
const MEASURED_FROM: f32 = 0.25;
/// The flows that may be on their way from or to one node, which bounds the pause of a move.
const MOVING_FLOWS: u64 = 200_000;
/// The same for all nodes together, for each vault: every move is written to one and read back.
const MOVING_FLOWS_PER_VAULT: u64 = 600_000;

pub(crate) struct HeardNode {
    pub beat: Heartbeat,
    pub busy: f32,
    pub cores: f32,
    /// Since when its heartbeats have named the same slow shard, or none.
    pub slow_since: Duration,
    /// When it last sent its load, which it does only between its turns.
    pub turned_at: Option<Duration>,
    connection: ConnectionId,
    /// When it was last owed a heartbeat; `None` while its watch is held.
    silent_since: Option<Duration>,
}

impl HeardNode {
    /// A slow shard would hold up any other node as well.
    fn runs_in_fits(&self) -> bool {
        self.beat.lateness >= FITS_APART && self.beat.slow_shard.is_none()
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// By the bands that would go home.
    pub are_keepers_overfilled: bool,
    pub heard: BTreeMap<NodeId, HeardNode>,
    lost: Vec<NodeId>,
    spinning: Spinning,
    laggards: Laggards,
    pub packets_per_s: BTreeMap<ShardId, u32>,
    /// By packet time. By the wall clock, a node that stalls would seem to have room for more shards.
    traffic: BTreeMap<ShardId, u32>,
    /// Moves that balance needs, and those of them whose old owner is taking its checkpoint.
    planned: VecDeque<(ShardId, NodeId)>,
    leaving: BTreeMap<ShardId, NodeId>,
    overlap: Overlap,
    /// The nodes that `planned` was made for.
    balanced_for: BTreeMap<NodeId, Node>,
    /// The earliest uptime for planning them again.
    balance_at: Duration,
    /// While lost shards replay, nothing is evened out before this uptime. A move would take time
    /// from both nodes, and the one that gains a shard is usually the last.
    replay_comes_first_until: Duration,
    more_may_join_until: Duration,
    shards_moved_at: Option<Duration>,
    leaving_revision: u64,
    /// Whether the pool has yet to show the last change, whose moves are no longer in `leaving`.
    is_committing: bool,
    assignments: (Option<(u64, u64)>, BTreeMap<NodeId, Assignment>),
    plan_at: Duration,
    /// While all is settled, plans are made only in turns that come anyway, until this uptime.
    calm_until: Duration,
}

/// Unlike the mean, it is not moved by a hot shard.
fn median(rates: &BTreeMap<ShardId, u32>) -> u32 {
    let mut rates = Vec::from_iter(rates.values().copied());
    rates.sort_unstable();
    rates.get(rates.len() / 2).copied().unwrap_or(0)
}

/// Whether bands explain why a node is busy. A flood heats those of all nodes at once.
fn are_bands_hot(cores: f64, usual_cores: f64, capacity: u32) -> bool {
    cores > (1.5 * usual_cores + f64::from(MEASURED_FROM) / 2.0).min(f64::from(capacity) / 3.0)
}

fn at_work(nodes: &BTreeMap<NodeId, Node>) -> impl Iterator<Item = (&NodeId, &Node)> + Clone {
    nodes.iter().filter(|(_, node)| node.workers > 0)
}

impl Scheduler {
    pub fn hear(&mut self, mut beat: Heartbeat, connection: ConnectionId, now: Duration) {
        let known = self.heard.get(&beat.id);
        let (mut busy, mut cores) = known.map_or((0.0, 0.0), |known| (known.busy, known.cores));
        let as_before = known.filter(|known| known.beat.slow_shard == beat.slow_shard);
        let slow_since = as_before.map_or(now, |known| known.slow_since);
        if known.is_none_or(|known| known.beat.draining != beat.draining)
            || !beat.released.is_empty()
            || !self.planned.is_empty()
                && known.is_some_and(|known| known.beat.settled_at < beat.settled_at)
        {
            self.plan_at = now;
        }
        let mut turned_at = known.and_then(|known| known.turned_at);
        if let Some(load) = beat.load.take() {
            turned_at = Some(now);
            (busy, cores) = (load.busy, load.cores);
            self.traffic.extend(load.traffic);
            // A replay goes many times as fast as the traffic, and would pass for a hot shard.
            if !self.is_replaying(now) {
                self.packets_per_s.extend(load.packets_per_s);
            }
        }
        self.lost.retain(|lost| *lost != beat.id);
        self.heard.insert(
            beat.id,
            HeardNode { beat, busy, cores, slow_since, turned_at, connection, silent_since: None },
        );
    }

    pub fn lose(&mut self, connection: ConnectionId) {
        for (id, _) in self.heard.extract_if(.., |_, heard| heard.connection == connection) {
            self.lost.push(id);
            self.plan_at = Duration::ZERO;
        }
    }

    pub fn keeps_out(&self, node: NodeId) -> bool {
        self.laggards.is_out(node) || self.spinning.holds(node)
    }

    /// Changes whenever some node's assignment does.
    pub fn revision(&self, control: &Control) -> (u64, u64) {
        (control.pool.changed_at, self.leaving_revision)
    }

    pub fn hand_out(&mut self, control: &Control, node: NodeId, now: Duration) -> Assignment {
        self.heard.entry(node).and_modify(|heard| heard.silent_since = Some(now));
        if self.assignments.0 != Some(self.revision(control)) {
            self.assignments = (Some(self.revision(control)), self.all_assignments(&control.pool));
        }
        let outside = Assignment { is_undecided: !self.keeps_out(node), ..Default::default() };
        self.assignments.1.get(&node).cloned().unwrap_or(outside)
    }

    fn all_assignments(&self, pool: &Pool) -> BTreeMap<NodeId, Assignment> {
        let has_successor = pool.workers() > 0;
        let assignment = |id, node: &Node| Assignment {
            is_slow: self.laggards.is_relieved(id),
            given_at: pool.changed_at,
            workers: node.workers,
            dismissed: node.draining,
            is_last: !has_successor,
            ..Assignment::default()
        };
        let mut assignments: BTreeMap<_, _> =
            pool.nodes.iter().map(|(id, node)| (*id, assignment(*id, node))).collect();
        for (shard, owner) in (0..).zip(&pool.owners) {
            if let Some(assignment) = owner.and_then(|owner| assignments.get_mut(&owner)) {
                assignment.shards.push(shard);
                assignment.leaving.extend(self.leaving.contains_key(&shard).then_some(shard));
                assignment.dismissed &= !has_successor;
            }
        }
        for (shard, from) in self.overlap.shards(pool) {
            if let Some(assignment) = assignments.get_mut(&from) {
                assignment
                    .shards
                    .insert(assignment.shards.partition_point(|it| *it < shard), shard);
                assignment.dismissed = false;
            }
        }
        assignments
    }

    pub fn has_straggler(&self, control: &Control) -> bool {
        let working = at_work(&control.pool.nodes);
        let mut beats = working.filter_map(|(id, _)| Some(&self.heard.get(id)?.beat));
        beats.clone().any(|it| it.stutters)
            && beats.any(|it| !it.stutters && it.busy < SATURATED / 2.0)
    }

    pub fn moving_shards(&self) -> usize {
        self.planned.len() + self.leaving.len()
    }

    /// Whether every shard is at work where the present target puts it.
    pub fn is_settled(&self, control: &Control) -> bool {
        let pool = &control.pool;
        let mut allotted = pool.nodes.clone();
        pool.allot(&mut allotted, |id| self.room_bytes(id), |id| self.laggards.is_often_behind(id));
        let has_settled =
            |id| self.heard.get(id).is_some_and(|heard| heard.beat.settled_at >= pool.changed_at);
        self.moving_shards() == 0
            && !self.is_committing
            && self.overlap.shards(pool).next().is_none()
            && (&self.balanced_for, &allotted) == (&pool.nodes, &pool.nodes)
            && pool.owners.iter().all(Option::is_some)
            && pool.nodes.keys().all(has_settled)
    }

    /// Whether any lag may come from moves and replays, and end with them.
    pub fn is_recovering(&self, control: &Control, now: Duration) -> bool {
        !self.is_settled(control) || self.is_replaying(now)
    }

    fn is_replaying(&self, now: Duration) -> bool {
        self.shards_moved_at.is_some_and(|at| now - at < REPLAYS_FOR)
    }

    /// Runs only once all earlier proposals are applied.
    pub fn plan(
        &mut self,
        control: &Control,
        saved: &Saved,
        pressure: &Pressure,
        all_groups_led: bool,
        context: &mut Context,
    ) -> Duration {
        let (pool, tally, now) = (&control.pool, &saved.tally, context.now.uptime);
        self.is_committing = false;
        if now < self.plan_at {
            return self.plan_at.max(self.calm_until);
        }
        self.plan_at = now + PLAN_EVERY;
        self.leaving_revision += u64::from(self.overlap.review(pool, &self.heard, now));
        let is_strained = self.review(control, pressure, all_groups_led, now);
        let nodes = self.members(control, tally, pressure, context);
        self.place_bands(control, &nodes, saved, context);
        let mut weights = self.weights_for_shards(&nodes);
        let room =
            |id| FILLED_UP_TO * self.room_bytes(id) as f64 / tally.worker_bytes.max(1) as f64;
        let is_crowded = balance::fit_weights(&mut weights, room)
            && !self.is_recovering(control, now)
            && (self.heard.iter()).any(|(&id, it)| {
                it.beat.state_bytes as f64 > RELIEVED_FROM * self.room_bytes(id) as f64
            });
        weights.retain(|&id, weight| *weight > 0.0 || !self.laggards.is_abandoned(id));
        let owned = |owner: &Option<NodeId>| owner.is_some_and(|id| weights.contains_key(&id));
        let mut moves = Vec::new();
        if nodes != pool.nodes {
            // A loss leaves nothing to even out: the lost shards go where there is most room.
            let is_loss = nodes.iter().all(|(id, node)| pool.nodes.get(id) == Some(node));
            let stays_balanced =
                is_loss && self.balanced_for == pool.nodes && self.moving_shards() == 0;
            self.balanced_for = if stays_balanced { nodes.clone() } else { BTreeMap::new() };
            self.balance_at = now + JOINS_SETTLE_FOR;
            if !at_work(&nodes).eq(at_work(&pool.nodes)) {
                self.replay_comes_first_until = now;
            }
            if nodes.keys().any(|id| !pool.nodes.contains_key(id)) {
                self.more_may_join_until = now + NEXT_JOINS_WITHIN;
            }
            self.forget_moves();
        }
        if now < self.replay_comes_first_until && pressure.is_paced && pressure.lag >= BACKLOG_FROM
        {
            self.balance_at = (now + REPLAYS_FOR).min(self.replay_comes_first_until);
        }
        // The first rates that a new leader hears are those of catching up after the election.
        let knows_rates = control.horizon == 0 || context.since + REPLAYS_FOR <= now;
        if !pool.owners.iter().all(owned) {
            if !self.awaits_more_nodes(&nodes, tally, now) {
                let (mut owners, lost) =
                    (pool.owners.clone(), pool.owners.iter().filter(|it| !owned(it)));
                let lost_flows =
                    (tally.flows / owners.len() as u64).saturating_mul(lost.count() as u64);
                // Where a spare node takes a lost one's place, it would take seconds over so many.
                if lost_flows > MOVING_FLOWS && self.balanced_for != nodes {
                    moves = balance::spread(&owners, &weights);
                    moves.iter().for_each(|&(shard, node)| owners[usize::from(shard)] = Some(node));
                    self.balance_at = now + REPLAYS_FOR;
                    self.replay_comes_first_until = now + LEVEL_WITHIN;
                }
                moves.extend(balance::moves(&owners, &self.costs(pool), &weights, false));
                for &(shard, _) in &moves {
                    let abandoned =
                        pool.owners[usize::from(shard)].filter(|id| nodes.contains_key(id));
                    abandoned.into_iter().for_each(|from| self.overlap.begin(shard, from, pool));
                }
                self.forget_moves();
            }
        } else if (is_strained || is_crowded) && nodes == pool.nodes
            || self.balanced_for != nodes && self.balance_at <= now && knows_rates
        {
            self.forget_moves();
            self.planned = balance::moves(&pool.owners, &self.costs(pool), &weights, true).into();
            for beat in self.heard.values().map(|heard| &heard.beat) {
                let keeps_working = weights.get(&beat.id).is_some_and(|weight| *weight > 0.0);
                // A node goes on naming a shard for a moment after it has handed that over.
                let slow =
                    beat.slow_shard.filter(|shard| keeps_working && pool.owns(beat.id, *shard));
                self.planned.retain(|(shard, _)| slow != Some(*shard));
                // It may be slow whatever it has, so it gets nothing in return for a hot shard.
                let is_full = is_strained && beat.busy >= SATURATED;
                self.planned.retain(|(_, to)| !(is_full && *to == beat.id));
            }
            self.balanced_for = nodes.clone();
        }
        for (id, heard) in &mut self.heard {
            for shard in heard.beat.released.drain(..) {
                if pool.owns(*id, shard)
                    && let Some(to) = self.leaving.remove(&shard)
                {
                    moves.push((shard, to));
                    // A slow node needs its time for the shards that stay.
                    if !(heard.beat.works_in_shifts || self.laggards.is_relieved(*id)) {
                        self.overlap.begin(shard, *id, pool);
                    }
                }
            }
        }
        if nodes != pool.nodes || !moves.is_empty() {
            if !moves.is_empty() && control.horizon > 0 {
                self.shards_moved_at = Some(now);
            }
            tracing::debug!(nodes = nodes.len(), moves = moves.len(), "the pool changes");
            let nodes = (nodes != pool.nodes).then_some(nodes);
            context.propose(&Command::Pool(Change { nodes, moves }));
            (self.is_committing, self.plan_at) = (true, now);
        } else {
            self.start_moves(control, tally);
        }
        let patience = ms(control.map.shape.tuning.suspect_worker_after_ms);
        let silences = self.heard.values().map(|heard| heard.silent_since.unwrap_or(now));
        let suspects_at = silences.min().unwrap_or(now) + patience;
        self.calm_until = if self.is_settled(control) { suspects_at } else { now };
        self.plan_at.max(self.calm_until).max(now + ms(1))
    }

    /// What they were to achieve is planned anew.
    fn forget_moves(&mut self) {
        if self.moving_shards() > 0 {
            self.balanced_for.clear();
        }
        self.planned.clear();
        self.leaving_revision += u64::from(!self.leaving.is_empty());
        self.leaving.clear();
    }

    pub fn band_cores(&self, id: NodeId) -> f64 {
        let bands = self.heard.get(&id).into_iter().flat_map(|heard| heard.beat.bands());
        bands.fold(0.0, |sum, band| sum + f64::from(band.cores()))
    }

    /// What a node's bands take of an even share of all work is not there for shards.
    fn weights_for_shards(&self, nodes: &BTreeMap<NodeId, Node>) -> BTreeMap<NodeId, f64> {
        let weights = self.laggards.weights(nodes);
        let all_weight: f64 = weights.values().sum();
        let all_cores: f64 = self.heard.values().map(|heard| f64::from(heard.cores)).sum();
        let weight_per_core =
            all_weight / all_cores.max(f64::from(MEASURED_FROM) * all_weight).max(1.0);
        let left =
            |id, whole: f64| (whole - self.band_cores(id) * weight_per_core).max(whole / 4.0);
        weights.into_iter().map(|(id, whole)| (id, left(id, whole))).collect()
    }

    /// The nodes that may have bands. `None` while a new leader has yet to hear some.
    fn hosts(
        &self,
        nodes: &BTreeMap<NodeId, Node>,
        saved: &Saved,
    ) -> Option<BTreeMap<NodeId, Host>> {
        let working = at_work(nodes);
        let beats = working.map(|(id, node)| Some((&self.heard.get(id)?.beat, node)));
        let beats = beats.collect::<Option<Vec<_>>>()?;
        let shard_bytes = |node: &Node| {
            let workers = crate::total(nodes.values().map(|it| it.workers.into()));
            (saved.tally.worker_bytes / workers).saturating_mul(node.workers.into())
        };
        // Each round of a band takes a few turns of its node. One that is merely busy keeps its bands.
        let weights = self.laggards.weights(nodes);
        let is_fit = |beat: &Heartbeat| {
            beat.bands.is_some() && weights[&beat.id] > 0.0 && !self.heard[&beat.id].runs_in_fits()
        };
        let hosts = beats.iter().filter(|(beat, _)| is_fit(beat)).map(|(beat, node)| {
            let sharers = |it: MemoryLimit| if it.shared { beats.len() as u64 } else { 1 };
            let room =
                beat.memory.map(|it| it.ledger(sharers(it)).worker_state_bytes() / sharers(it));
            let host = Host {
                weight: weights[&beat.id],
                room_bytes: room.unwrap_or(u64::MAX),
                shard_bytes: beat.state_bytes.max(shard_bytes(node)),
            };
            (beat.id, host)
        });
        Some(hosts.collect())
    }

    /// How much of the store stays off the keepers through the loss of one node.
    pub fn band_room_bytes(&self, control: &Control, saved: &Saved) -> Option<u64> {
        let (pool, largest) = (&control.pool, saved.partition_bytes.iter().max());
        let hosts = self.hosts(&pool.nodes, saved).filter(|_| pool.workers() > 0)?;
        Some(bands::room_bytes(
            &hosts,
            largest.map_or(0, |it| it / BANDS as u64),
            pool.dead.is_empty(),
        ))
    }

    fn place_bands(
        &self,
        control: &Control,
        nodes: &BTreeMap<NodeId, Node>,
        saved: &Saved,
        context: &mut Context,
    ) {
        let (map, now) = (&control.map, context.now.uptime);
        // With no node at all, they wait for one as the shards do.
        if nodes.values().all(|it| it.workers == 0)
            || self.awaits_more_nodes(nodes, &saved.tally, now)
        {
            return;
        }
        let Some(hosts) = self.hosts(nodes, saved) else { return };
        let all = map.all_bands();
        let serving = map.partitions().serving;
        let even = crate::total(saved.partition_bytes.iter().copied()) / u64::from(serving.count);
        let unmeasured = |band: &Band| {
            let nth = band.partition.checked_sub(serving.first);
            let bytes = nth.and_then(|nth| saved.partition_bytes.get(usize::from(nth)));
            (*band, Cost { cores: 0.0, bytes: bytes.unwrap_or(&even) / BANDS as u64 })
        };
        let mut costs = BTreeMap::from_iter(all.iter().map(unmeasured));
        let (mut settled, mut is_moving) = (0, false);
        for beat in self.heard.values().map(|heard| &heard.beat) {
            for load @ BandLoad { band, is_ready, bytes, .. } in beat.bands() {
                let is_own = map.bands.get(band) == Some(&beat.id);
                (settled, is_moving) =
                    (settled + usize::from(is_own && *is_ready), is_moving || !is_own);
                if let Some(cost) = costs.get_mut(band).filter(|_| *is_ready) {
                    *cost = Cost { cores: load.cores(), bytes: *bytes };
                }
            }
        }
        // A move discards the band's part of a scout.
        let may_improve = settled == map.bands.len()
            && !is_moving
            && control.wait.scout.is_none()
            && *nodes == control.pool.nodes
            && self.balanced_for == *nodes;
        let next =
            bands::place(&map.bands, &costs, &hosts, (may_improve, !self.are_keepers_overfilled));
        if next != map.bands {
            tracing::debug!(on_nodes = next.len(), of = all.len(), "bands move");
            context.propose(&Command::Bands(next));
        }
    }

    /// The first nodes to return must not load shards that they have no room for.
    fn awaits_more_nodes(
        &self,
        nodes: &BTreeMap<NodeId, Node>,
        tally: &Tally,
        now: Duration,
    ) -> bool {
        let rooms = nodes.keys().map(|&id| self.room_bytes(id));
        now < self.more_may_join_until && crate::total(rooms) < tally.worker_bytes
    }

    /// For state, on a node whose limit is its own.
    fn room_bytes(&self, node: NodeId) -> u64 {
        let own = self.heard.get(&node).and_then(|it| it.beat.memory).filter(|it| !it.shared);
        own.map_or(u64::MAX, |limit| limit.ledger(1).worker_state_bytes())
    }

    /// Looks for nodes that hold the pool back. Says whether balancing again would help.
    fn review(
        &mut self,
        control: &Control,
        pressure: &Pressure,
        all_groups_led: bool,
        now: Duration,
    ) -> bool {
        self.spinning.review(&self.heard, &control.pool, control.horizon, now);
        let owners = &control.pool.owners;
        let working: BTreeSet<_> = owners.iter().flatten().collect();
        let hot = || pressure.hot_shards.iter().filter_map(|&shard| owners[usize::from(shard)]);
        // A hot shard is no excuse for a node that has less than its share of the load all the same.
        let costs = self.costs(&control.pool);
        let per_worker = costs.iter().sum::<f64>() / f64::from(control.pool.workers());
        let has_more_than_its_share = |id: NodeId| {
            let own = costs.iter().zip(owners).filter(|(_, owner)| **owner == Some(id));
            let workers = control.pool.nodes.get(&id).map_or(0, |node| node.workers);
            own.map(|(cost, _)| cost).sum::<f64>() > per_worker * f64::from(workers)
        };
        let usual_band_cores =
            working.iter().map(|id| self.band_cores(**id)).sum::<f64>() / working.len() as f64;
        let weights = self.laggards.weights(&control.pool.nodes);
        let beats = working.iter().filter_map(|id| Some(&self.heard.get(id)?.beat));
        let nodes = Vec::from_iter(beats.map(|beat| {
            let has_hot_shard = hot().any(|owner| owner == beat.id);
            Progress {
                beat,
                share: weights
                    .get(&beat.id)
                    .map_or(0.0, |it| it / f64::from(control.pool.workers().max(1))),
                // Balance goes by packets, so it would move a shard that is slow with few of them.
                has_costly_shard: beat
                    .slow_shard
                    .is_some_and(|it| !pressure.hot_shards.contains(&it)),
                has_hot_shard,
                has_more_than_its_share: has_hot_shard && has_more_than_its_share(beat.id)
                    || are_bands_hot(self.band_cores(beat.id), usual_band_cores, beat.capacity),
                has_own_machine: self.room_bytes(beat.id) < u64::MAX,
            }
        }));
        let is_idle = |(id, node): (&NodeId, &Node)| !working.contains(id) && !node.draining;
        let conditions = Conditions {
            horizon: control.horizon,
            is_paced: pressure.is_paced,
            is_steady: !self.is_recovering(control, now),
            all_groups_led,
            has_idle_node: working.len() == 1 && control.pool.nodes.iter().any(is_idle),
            lag: pressure.lag,
            is_replaying: self
                .overlap
                .shards(&control.pool)
                .any(|(_, from)| self.laggards.is_abandoned(from)),
            has_memory_to_spare: working
                .iter()
                .filter_map(|id| self.heard.get(id))
                .all(|it| it.beat.state_bytes < self.room_bytes(it.beat.id) / 2),
        };
        for (id, heard) in self.heard.iter().filter(|(id, _)| !working.contains(id)) {
            if heard.beat.is_robbed && heard.beat.memory.is_some_and(|it| !it.shared) {
                self.laggards.avoid(*id, now);
            }
        }
        self.laggards.review(now, &nodes, conditions)
    }

    /// Suspicion is harmless: a node that was only slow joins again.
    fn members(
        &mut self,
        control: &Control,
        tally: &Tally,
        pressure: &Pressure,
        context: &Context,
    ) -> BTreeMap<NodeId, Node> {
        let (pool, now) = (&control.pool, context.now.uptime);
        let patience = ms(control.map.shape.tuning.suspect_worker_after_ms);
        self.heard.retain(|_, heard| heard.silent_since.is_none_or(|since| now - since < patience));
        self.lost.retain(|lost| pool.nodes.contains_key(lost));
        let mut nodes = pool.nodes.clone();
        nodes.retain(|id, _| now - context.since < patience && !self.lost.contains(id));
        for (id, HeardNode { beat, .. }) in &self.heard {
            let workers = pool.nodes.get(id).map_or(0, |node| node.workers);
            let (name, capacity, draining) = (beat.name.clone(), beat.capacity, beat.draining);
            nodes.insert(*id, Node { name, capacity, draining, workers });
        }
        if nodes.iter().all(|(id, node)| node.draining || self.keeps_out(*id)) {
            self.laggards.let_all_in();
        }
        nodes.retain(|id, _| !self.keeps_out(*id));
        // One that was dropped for a long stutter would get its whole share back at its next turn.
        let beat = |id: &NodeId| self.heard.get(id).map(|heard| &heard.beat);
        let mut staying = nodes.keys().filter(|id| pool.nodes.contains_key(id)).filter_map(beat);
        if staying.any(|it| !(it.stutters || it.draining) && it.busy < SATURATED) {
            nodes.retain(|id, _| {
                pool.nodes.contains_key(id) || beat(id).is_none_or(|it| !it.stutters)
            });
        }
        // With even one shard, a node that runs in fits sets the pace of all.
        let is_sound = |id: &&NodeId| beat(id).is_some_and(|it| !(it.stutters || it.draining));
        let rooms = nodes.keys().filter(is_sound).map(|&id| self.room_bytes(id));
        if crate::total(rooms) > tally.worker_bytes {
            let is_late = pressure.lag >= ms(timing::HEALTHY_DELAY);
            nodes.retain(|id, _| {
                pool.nodes.get(id).is_some_and(|node| node.workers == 0 || !is_late)
                    || !self.heard.get(id).is_some_and(HeardNode::runs_in_fits)
            });
        }
        // Before the first packet a move costs nothing, so the first node to join keeps only its share.
        if control.horizon == 0 && nodes.keys().any(|id| !pool.nodes.contains_key(id)) {
            let spread =
                nodes.iter_mut().filter(|(id, _)| pool.spreads_over(self.room_bytes(**id)));
            spread.for_each(|(_, node)| node.workers = 0);
        }
        pool.allot(&mut nodes, |id| self.room_bytes(id), |id| self.laggards.is_often_behind(id));
        nodes
    }

    pub fn median_packets_per_s(&self) -> u32 {
        median(&self.packets_per_s)
    }

    /// Measured load, on top of a base that stands for state and for traffic yet to come.
    fn costs(&self, pool: &Pool) -> Vec<f64> {
        if self.heard.values().all(|it| it.busy.max(it.beat.busy) < MEASURED_FROM) {
            return vec![1.0; pool.owners.len()];
        }
        let median = median(&self.traffic);
        let rate = |shard| self.traffic.get(&(shard as ShardId)).copied().unwrap_or(median);
        let base = 1.0 + f64::from(median);
        (0..pool.owners.len()).map(|shard| base + f64::from(rate(shard))).collect()
    }

    fn start_moves(&mut self, control: &Control, tally: &Tally) {
        let (pool, shape) = (&control.pool, &control.map.shape);
        let shards = |flows: u64| (flows * u64::from(shape.shards) / tally.flows.max(1)).max(1);
        let at_once = shards(MOVING_FLOWS);
        let in_all = shards(MOVING_FLOWS_PER_VAULT * control.map.separate_vaults()) as usize;
        let ends = |shard: ShardId, to| [pool.owners[usize::from(shard)], Some(to)];
        let mut moving = BTreeMap::<_, u64>::new();
        for end in self.leaving.iter().flat_map(|(shard, to)| ends(*shard, *to)) {
            *moving.entry(end).or_default() += 1;
        }
        self.planned.retain(|&(shard, to)| {
            // A node that is still loading would only queue more, and their alerts would wait.
            let is_loading =
                self.heard.get(&to).is_none_or(|heard| heard.beat.settled_at < pool.changed_at);
            let full = is_loading
                || self.leaving.len() >= in_all
                || ends(shard, to).iter().any(|end| moving.get(end).is_some_and(|n| *n >= at_once));
            if !full {
                ends(shard, to).into_iter().for_each(|end| *moving.entry(end).or_default() += 1);
                self.leaving.insert(shard, to);
                self.leaving_revision += 1;
            }
            full
        });
    }
}

#[test]
fn a_node_that_stands_still_gets_only_its_share_of_lost_shards() {
    use crate::message::watch::Load;
    let mut scheduler = Scheduler::default();
    for (id, applied_per_s) in [(0, 0), (1, 1_000), (2, 1_000), (3, 1_000)] {
        let rates = |rate| (0..30).map(|nth| (30 * id as ShardId + nth, rate)).collect();
        let load = Load {
            packets_per_s: rates(applied_per_s),
            traffic: rates(1_000),
            busy: 0.5,
            ..Load::default()
        };
        let beat = Heartbeat { id, load: Some(load.into()), ..Heartbeat::default() };
        scheduler.hear(beat, id, Duration::ZERO);
    }
    let mut pool = Pool::default();
    pool.owners.extend((0..120).map(|shard| Some(shard / 30)));
    let survivors = (0..3).map(|id| (id, 1.0)).collect();
    let moves = balance::moves(&pool.owners, &scheduler.costs(&pool), &survivors, false);
    assert_eq!([0, 1, 2].map(|id| moves.iter().filter(|(_, to)| *to == id).count()), [10; 3]);
}

#[test]
fn nodes_that_return_one_by_one_get_the_shards_once_they_have_the_room_or_none_follows() {
    let mut scheduler =
        Scheduler { more_may_join_until: NEXT_JOINS_WITHIN, ..Scheduler::default() };
    let (mut nodes, tally) =
        (BTreeMap::new(), Tally { worker_bytes: 140 << 20, ..Tally::default() });
    let waits = [0, 1, 2].map(|id| {
        let memory = Some(crate::message::memory::MemoryLimit { bytes: 128 << 20, shared: false });
        scheduler.hear(Heartbeat { id, memory, ..Heartbeat::default() }, id, Duration::ZERO);
        nodes.insert(id, Node { name: String::new(), capacity: 1, draining: false, workers: 1 });
        assert!(!scheduler.awaits_more_nodes(&nodes, &tally, NEXT_JOINS_WITHIN));
        scheduler.awaits_more_nodes(&nodes, &tally, Duration::ZERO)
    });
    assert_eq!(waits, [true, true, false]);
}

#[test]
fn a_trickle_on_a_few_shards_does_not_decide_the_balance() {
    let moved = [0.05, 0.5].map(|busy| {
        let traffic = (0..32).map(|shard| (shard, if shard < 4 { 20 } else { 0 })).collect();
        let (mut scheduler, mut pool) =
            (Scheduler { traffic, ..Scheduler::default() }, Pool::default());
        scheduler.hear(Heartbeat { busy, ..Heartbeat::default() }, 0, Duration::ZERO);
        pool.owners.extend((0..32).map(|shard| Some(shard / 16)));
        let weights = (0..2).map(|id| (id, 1.0)).collect();
        !balance::moves(&pool.owners, &scheduler.costs(&pool), &weights, true).is_empty()
    });
    assert_eq!(moved, [false, true]);
}

#[test]
fn bands_that_take_a_third_of_a_machine_are_hot_though_all_others_are_too() {
    let hot = [(2.6, 2.5), (1.0, 1.0), (1.0, 0.3)].map(|(own, usual)| are_bands_hot(own, usual, 5));
    assert_eq!(hot, [true, false, true]);
}
