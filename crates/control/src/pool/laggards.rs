//! Finds the worker nodes that hold the pool back. Each is judged by how far it gets, against the others and against
//! its own work. The cores that it uses do not count, since a sound node may need few.
//!
//! | A node that | Loses |
//! |---|---|
//! | is often behind, however idle | its workers, if another has room for them, and all its shards while the others have much time to spare |
//! | has no time to spare while others have, and does not catch up | the work that its pace shows to be too much |
//! | stands still while others go on | all its shards, for a while |
//!
//! Uneven load that holds nothing back is left alone, because every move costs a checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::balance;
use super::timers::{
    ABANDONED_FROM, FORGIVEN_AFTER, LASTING, LEVEL_WITHIN, SITS_OUT_FOR, STUCK_AFTER,
    STUCK_LOADING_AFTER, USUAL_OVER,
};
use crate::message::control::Node;
use crate::message::watch::{Heartbeat, NodeId};
use crate::room::pressure::SATURATED;
use crate::timing;

/// Sound nodes are a round apart.
const BEHIND_BY: Time = timing::span(timing::BATCH * 3 / 2);
/// Of the recent time. On shared machines sound nodes had up to 0.04, and slow ones 0.2.
const TOO_OFTEN: f64 = 0.12;
/// A node whose host robs it is found so many times sooner.
const ROBBED_COUNTS: f64 = 4.0;
/// One node in so many may be left with no shards, if the others are less busy than this.
const SHUNNED_ONE_IN: usize = 3;
const AT_EASE: f32 = 1.0 / 3.0;
const RECENT: Duration = SITS_OUT_FOR;
/// Fewer have no median.
const LEAST_NODES: usize = 3;
/// A saturated node is strained if it is this many times as busy as the others.
const UNEVEN: f32 = 1.5;
/// The most that one finding lowers a node's work, and the least that it keeps of an even share.
const STEEPEST_CUT: f64 = 0.25;
const LEAST_OF_EVEN: f64 = 1.0 / 64.0;
/// A node is relieved of no more than brings it down to this, since the others may have less time than they seem to.
const RELIEVED_TO: f64 = 0.65;

/// A node that has shards.
#[derive(Clone, Copy)]
pub(crate) struct Progress<'a> {
    pub beat: &'a Heartbeat,
    /// Of all work, by its weight.
    pub share: f64,
    /// One that is slow with few packets, and would hold up any other node as well.
    pub has_costly_shard: bool,
    pub has_hot_shard: bool,
    /// For a hot shard or band, which says nothing about the machine.
    pub has_more_than_its_share: bool,
    /// Nodes that share one would only pass its faults on to each other.
    pub has_own_machine: bool,
}

impl Progress<'_> {
    /// The shards of one that works in shifts would only crowd the others.
    fn answers_for_its_lag(&self) -> bool {
        self.beat.slow_shard.is_none() && !self.beat.works_in_shifts
    }

    /// The handover of one that stutters will be slow too, so the first sign counts.
    fn busy(&self) -> f32 {
        if self.beat.stutters { 1.0 } else { self.beat.busy }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub horizon: Time,
    /// Packet time goes by the clock, so a node's pace shows how much of the traffic it can take.
    pub is_paced: bool,
    /// No shards move or replay.
    pub is_steady: bool,
    /// Otherwise the keepers could be at fault.
    pub all_groups_led: bool,
    /// Beside the only one at work, which is then held against the horizon.
    pub has_idle_node: bool,
    /// No node has filled half of its room for state.
    pub has_memory_to_spare: bool,
    /// That of the alerts.
    pub lag: Duration,
    /// The shards of a node that was abandoned.
    pub is_replaying: bool,
}

impl Conditions {
    fn backlog(&self, time: Option<Time>) -> Duration {
        let time = time.filter(|_| self.is_paced).unwrap_or(self.horizon);
        Duration::from_nanos(self.horizon.saturating_sub(time))
    }
}

/// When it began, and the node's packet time then.
type Spell = (Duration, Option<Time>);

/// How a node that is to have no shards gets rid of them.
#[derive(Clone, Copy, PartialEq)]
enum Shunned {
    HandsOver,
    /// Its handover is too slow to prevent an overload. So others replay its last checkpoints.
    IsAbandoned,
}

#[derive(Default)]
struct Record {
    /// The share of the recent time that it was behind, and when that was last too much.
    behind: f64,
    often_behind_at: Option<Duration>,
    shunned: Option<Shunned>,
    strained: Option<Spell>,
    /// The share of all work that it can take, and when that was found.
    most_share: Option<(f64, Duration)>,
    /// With the others' longest backlog in it.
    standing: Option<(Spell, Duration)>,
    out_since: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Laggards {
    records: BTreeMap<NodeId, Record>,
    reviewed_at: Duration,
    /// How busy the nodes have lately been on average, and when that was worked out.
    usual: Option<(f32, Duration)>,
    /// The time of the furthest node, and when that last moved.
    furthest: (Option<Time>, Duration),
}

impl Laggards {
    pub fn is_often_behind(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.often_behind_at.is_some())
    }

    pub fn is_relieved(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.most_share.is_some())
    }

    pub fn is_abandoned(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.shunned == Some(Shunned::IsAbandoned))
    }

    fn is_shunned(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.shunned.is_some())
    }

    /// For one that has no shards. It would be behind if it got some.
    pub fn avoid(&mut self, node: NodeId, now: Duration) {
        self.records.entry(node).or_default().often_behind_at = Some(now);
    }

    pub fn is_out(&self, node: NodeId) -> bool {
        self.records.get(&node).is_some_and(|it| it.out_since.is_some())
    }

    /// A node that was stuck is better than none.
    pub fn let_all_in(&mut self) {
        self.records.values_mut().for_each(|it| it.out_since = None);
    }

    /// The nodes' workers, shared anew so that none has more than it can take, unless all have. So what one
    /// slow node gives up does not go to another.
    pub fn weights(&self, nodes: &BTreeMap<NodeId, Node>) -> BTreeMap<NodeId, f64> {
        let mut weights =
            BTreeMap::from_iter(nodes.iter().map(|(&id, it)| (id, it.workers.into())));
        let all: f64 = weights.values().sum();
        if self.may_shun(nodes) {
            weights
                .iter_mut()
                .filter(|(id, _)| self.is_shunned(**id))
                .for_each(|(_, it)| *it = 0.0);
        }
        let most = |id| self.records.get(&id).and_then(|it| it.most_share).map_or(1.0, |it| it.0);
        if nodes.keys().any(|&id| self.is_relieved(id)) && balance::fit_weights(&mut weights, most)
        {
            weights.values_mut().for_each(|share| *share *= all);
        }
        weights
    }

    /// Not once the loss of others has left them a large part of the pool.
    fn may_shun(&self, nodes: &BTreeMap<NodeId, Node>) -> bool {
        let workers = nodes.iter().map(|(&id, it)| (self.is_shunned(id), u64::from(it.workers)));
        let shunned: u64 = workers.clone().filter(|it| it.0).map(|it| it.1).sum();
        2 * shunned < workers.map(|it| it.1).sum()
    }

    /// Says whether to balance again.
    pub fn review(&mut self, now: Duration, nodes: &[Progress], conditions: Conditions) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).min(LASTING);
        self.records.retain(|_, it| {
            it.often_behind_at.take_if(|at| now - *at >= FORGIVEN_AFTER);
            it.most_share.take_if(|(_, at)| now - *at >= FORGIVEN_AFTER);
            it.out_since.take_if(|since| now - *since >= SITS_OUT_FOR);
            let is_held = it.often_behind_at.or(it.out_since).is_some()
                || it.most_share.is_some()
                || it.shunned.is_some();
            is_held
                || it.behind > TOO_OFTEN / 1_000.0
                || it.strained.is_some()
                || it.standing.is_some()
        });
        let answerable =
            nodes.iter().filter(|it| conditions.all_groups_led && it.answers_for_its_lag());
        let answerable = Vec::from_iter(answerable);
        self.find_often_behind(now, elapsed, &answerable, conditions);
        self.find_stuck(now, &answerable, conditions);
        self.find_strained(now, nodes, conditions) | self.shun(nodes, conditions)
    }

    /// With even one shard, a slow machine sets the pace of all. It stays out until it is needed, since
    /// an idle machine does not show whether it has recovered. Says whether the shunned nodes have changed.
    fn shun(&mut self, nodes: &[Progress], conditions: Conditions) -> bool {
        let usual = self.usual.map_or(0.0, |it| it.0);
        let shunned = self.records.values_mut().filter(|it| it.shunned.is_some());
        if f64::from(usual) >= RELIEVED_TO || !conditions.has_memory_to_spare {
            return shunned.map(|it| it.shunned = None).count() > 0;
        }
        let (mut shunned, mut has_changed) = (shunned.count(), false);
        let (total, count) = (nodes.iter().map(Progress::busy).sum::<f32>(), nodes.len() as f32);
        let all = shunned + nodes.iter().filter(|it| !self.is_shunned(it.beat.id)).count();
        let is_at_ease =
            |it: &&Progress| (total.max(usual * count) - it.busy()) / (count - 1.0) < AT_EASE;
        let judged = nodes.iter().filter(|it| it.answers_for_its_lag() && !it.has_hot_shard);
        let judged = Vec::from_iter(judged.filter(is_at_ease).map(|it| it.beat));
        for beat in &judged {
            let lags = |it: &Record| it.behind >= TOO_OFTEN && it.often_behind_at.is_some();
            if self.is_shunned(beat.id) || !self.records.get(&beat.id).is_some_and(lags) {
                continue;
            }
            if (shunned + 1) * SHUNNED_ONE_IN <= all {
                shunned += 1;
            } else {
                let mut forgiven =
                    self.records.values_mut().filter(|it| it.often_behind_at.is_none());
                let Some(_) = forgiven.find_map(|it| it.shunned.take()) else { break };
            }
            tracing::info!(
                node = beat.name,
                "a worker node is often behind; others take its shards"
            );
            self.records.entry(beat.id).or_default().shunned = Some(Shunned::HandsOver);
            has_changed = true;
        }
        let times = nodes.iter().filter_map(|it| Some((it.beat.time?, it.beat.id)));
        if let Some((time, last)) = times.min()
            && conditions.lag >= ABANDONED_FROM
            && !conditions.is_replaying
            && conditions.backlog(Some(time)) >= LASTING
            && judged.iter().any(|it| it.id == last)
            && let Some(shunned) = self.records.get_mut(&last).and_then(|it| it.shunned.as_mut())
        {
            *shunned = Shunned::IsAbandoned;
        }
        has_changed
    }

    fn find_often_behind(
        &mut self,
        now: Duration,
        elapsed: Duration,
        nodes: &[&Progress],
        conditions: Conditions,
    ) {
        let judged = nodes.iter().filter(|it| it.has_own_machine && !it.has_hot_shard);
        let mut times = Vec::from_iter(judged.filter_map(|it| Some((it.beat.time?, it.beat))));
        if times.len() < LEAST_NODES || !conditions.is_paced {
            return;
        }
        let middle = times.len() / 2;
        let median = times.select_nth_unstable_by_key(middle, |it| it.0).1.0;
        // A backlog is worked off in long strides.
        if conditions.backlog(Some(median)) >= LASTING {
            return;
        }
        let weight = elapsed.div_duration_f64(RECENT);
        // Any node is behind while it replays.
        let usual_weight = if conditions.is_steady { weight } else { 0.0 };
        self.records.values_mut().for_each(|it| it.behind *= 1.0 - usual_weight);
        let behind = times.into_iter().filter(|it| it.0 < median.saturating_sub(BEHIND_BY));
        for (_, beat) in behind.filter(|(_, it)| it.is_robbed || conditions.is_steady) {
            let (node, record) = (&beat.name, self.records.entry(beat.id).or_default());
            record.behind += if beat.is_robbed { weight * ROBBED_COUNTS } else { weight };
            if record.behind >= TOO_OFTEN && record.often_behind_at.replace(now).is_none() {
                tracing::info!(node, "a worker node is often behind; others get its workers first");
            }
        }
    }

    /// If no node gets further though the horizon would let it, the keepers are at fault.
    fn find_stuck(&mut self, now: Duration, nodes: &[&Progress], conditions: Conditions) {
        let mut times = Vec::from_iter(nodes.iter().map(|it| it.beat.committed));
        if conditions.has_idle_node && matches!(times[..], [Some(_)]) {
            times.push(Some(conditions.horizon));
        }
        times.sort_unstable();
        let furthest = times.last().copied().flatten();
        if furthest != self.furthest.0 || furthest >= Some(conditions.horizon) {
            self.furthest = (furthest, now);
        }
        let is_moving = now - self.furthest.1 < STUCK_AFTER / 2;
        let backlog = conditions.backlog(times.get(times.len() / 2).copied().flatten());
        let before =
            self.records.iter_mut().filter_map(|(&id, it)| Some((id, it.standing.take()?)));
        let before = BTreeMap::from_iter(before);
        // If the fault follows the shards, no more than half of the pool may sit out.
        let out = self.records.values().filter(|it| it.out_since.is_some()).count();
        let mut room = times.len().saturating_sub(out) / 2;
        for beat in nodes.iter().map(|it| it.beat).filter(|it| is_moving && it.committed < furthest)
        {
            let still = before.get(&beat.id).filter(|((_, time), _)| *time == beat.committed);
            let (spell @ (since, time), longest) =
                still.copied().unwrap_or(((now, beat.committed), backlog));
            let (record, backlog) =
                (self.records.entry(beat.id).or_default(), longest.max(backlog));
            // Amid a backlog, sound nodes wait long for the keepers, and a replay would only add to it.
            let patience =
                time.map_or(STUCK_LOADING_AFTER, |_| STUCK_AFTER.saturating_add(backlog));
            if now - since < patience.min(STUCK_LOADING_AFTER) {
                record.standing = Some((spell, backlog));
            } else if room > 0 {
                tracing::warn!(
                    node = beat.name,
                    "a worker node does not advance; others take its shards"
                );
                (record.out_since, room) = (Some(now), room - 1);
            }
        }
    }

    fn find_strained(&mut self, now: Duration, nodes: &[Progress], conditions: Conditions) -> bool {
        let is_judged =
            |it: &&Progress| conditions.is_steady && (it.beat.stutters || !it.has_costly_shard);
        let nodes = Vec::from_iter(nodes.iter().filter(is_judged));
        let (total, count) = (nodes.iter().map(|it| it.busy()).sum::<f32>(), nodes.len() as f32);
        if !nodes.is_empty() {
            let (usual, at) = self.usual.unwrap_or((0.0, now));
            let kept = (-(now - at).div_duration_f32(USUAL_OVER)).exp();
            self.usual = Some((total / count + (usual - total / count) * kept, now));
        }
        // In an overload they take turns at waiting for each other.
        let total = total.max(self.usual.map_or(0.0, |it| it.0) * count);
        let before =
            self.records.iter_mut().filter_map(|(&id, it)| Some((id, it.strained.take()?)));
        let (before, mut has_found) = (BTreeMap::from_iter(before), false);
        for node @ &Progress { beat, share, .. } in nodes.iter().copied().filter(|_| count > 1.0) {
            let others = (total - node.busy()) / (count - 1.0);
            if node.busy() < SATURATED.max(UNEVEN * others) {
                continue;
            }
            let time = beat.time.filter(|_| conditions.is_paced && !beat.stutters);
            let spell @ (since, from) = before.get(&beat.id).copied().unwrap_or((now, time));
            let record = self.records.entry(beat.id).or_default();
            if now - since < LASTING {
                record.strained = Some(spell);
                continue;
            }
            // Time stands, so it is busy with a scout, and a pace of 0 says nothing.
            if from >= Some(conditions.horizon) {
                continue;
            }
            let covered = time.zip(from).map_or(0, |(time, from)| time.saturating_sub(from));
            let pace = Duration::from_nanos(covered).div_duration_f64(now - since);
            let cut = f64::from(others).max(RELIEVED_TO * pace) / f64::from(node.busy());
            let gain = (pace - 1.0) * LEVEL_WITHIN.as_secs_f64();
            if cut >= 1.0 || gain > conditions.backlog(time).as_secs_f64() {
                continue;
            }
            has_found = true;
            if beat.is_starved || !node.has_more_than_its_share {
                let had = record.most_share.map_or(share, |(most, _)| most.min(share));
                let most = (had * cut.max(STEEPEST_CUT)).max(LEAST_OF_EVEN / f64::from(count));
                tracing::info!(
                    node = beat.name,
                    pace,
                    share = most,
                    "a worker node is slow; others take some of its shards"
                );
                record.most_share = Some((most, now));
            }
        }
        has_found
    }
}

#[cfg(test)]
mod tests;
