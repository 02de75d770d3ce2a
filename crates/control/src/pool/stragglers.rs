//! Finds the worker node that has more than it can carry while others have time to spare. Uneven
//! load that holds nothing back is left alone, because every move costs a checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use crate::message::watch::NodeId;
use crate::pool::timers::{FORGIVEN_AFTER, LASTING, USUAL_OVER};
use crate::room::pressure::SATURATED;

/// A saturated node is strained if it is this many times as busy as the others.
const UNEVEN: f32 = 1.5;
/// The most that one finding lowers a node's weight, and the least weight that it can have.
const STEEPEST_CUT: f64 = 0.25;
const LEAST_SPEED: f64 = 1.0 / 64.0;
/// A node is relieved of no more than brings it down to this, since the others may have less time than they seem to.
const RELIEVED_TO: f64 = 0.65;

/// A node that has shards.
pub(crate) struct Effort {
    pub node: NodeId,
    pub busy: f32,
    /// Its packet time, if that shows how much of the traffic it can take.
    pub time: Option<Time>,
    /// Its load comes from a hot shard or band, and says nothing about the machine.
    pub has_hot_shard: bool,
}

#[derive(Default)]
pub(crate) struct Stragglers {
    /// Of nodes that were found slow, against 1 for the rest, and when that was.
    speeds: BTreeMap<NodeId, (f64, Duration)>,
    /// How busy the nodes have lately been on average, and when that was worked out.
    usual: Option<(f32, Duration)>,
    /// Since when it has been strained, and its packet time then.
    suspect: Option<(NodeId, Duration, Option<Time>)>,
}

impl Stragglers {
    pub fn speed(&self, node: NodeId) -> f64 {
        self.speeds.get(&node).map_or(1.0, |(speed, _)| *speed)
    }

    /// Takes no efforts while shards move. Says whether to balance again.
    pub fn review(&mut self, now: Duration, efforts: &[Effort]) -> bool {
        self.speeds.retain(|_, (_, since)| now - *since < FORGIVEN_AFTER);
        let total: f32 = efforts.iter().map(|effort| effort.busy).sum();
        if !efforts.is_empty() {
            let mean = total / efforts.len() as f32;
            let (usual, at) = self.usual.unwrap_or((0.0, now));
            let kept = (-(now - at).div_duration_f32(USUAL_OVER)).exp();
            self.usual = Some((mean + (usual - mean) * kept, now));
        }
        // In an overload they take turns at waiting for each other.
        let (usual, count) = (self.usual.map_or(0.0, |it| it.0), efforts.len() as f32);
        let others = |effort: &Effort| (total.max(usual * count) - effort.busy) / (count - 1.0);
        let is_strained = |effort: &&Effort| effort.busy >= SATURATED.max(UNEVEN * others(effort));
        let strained = efforts.iter().filter(|_| efforts.len() > 1).filter(is_strained);
        let suspect = self.suspect.take();
        let again =
            strained.clone().find(|effort| suspect.is_some_and(|(id, ..)| id == effort.node));
        let Some((effort, (_, since, from))) = again.zip(suspect) else {
            let busiest = strained.max_by(|a, b| a.busy.total_cmp(&b.busy));
            self.suspect = busiest.map(|it| (it.node, now, it.time));
            return false;
        };
        if now - since < LASTING {
            self.suspect = suspect;
            return false;
        }
        let covered = effort.time.zip(from).map_or(0, |(time, from)| time.saturating_sub(from));
        let pace = Duration::from_nanos(covered).div_duration_f64(now - since);
        let cut = f64::from(others(effort)).max(RELIEVED_TO * pace) / f64::from(effort.busy);
        // It works a backlog off.
        if cut >= 1.0 {
            return false;
        }
        let cut = cut.max(STEEPEST_CUT);
        for slow in strained.filter(|effort| !effort.has_hot_shard) {
            self.speeds.insert(slow.node, ((self.speed(slow.node) * cut).max(LEAST_SPEED), now));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::tuning::ms;

    /// Spreads `work` by weight over nodes of these true speeds, for a minute. Returns how busy
    /// each ends up, and how often they were balanced.
    fn settle(
        work: f64,
        true_speeds: &[f64],
        has_hot_shard: bool,
    ) -> (Vec<f32>, usize, Stragglers) {
        let (mut stragglers, mut busy, mut balances) = (Stragglers::default(), Vec::new(), 0);
        for tenth in 0..600 {
            let weights: f64 = (0..).zip(true_speeds).map(|(node, _)| stragglers.speed(node)).sum();
            let efforts: Vec<_> = ((0..).zip(true_speeds))
                .map(|(node, speed)| {
                    let busy = (work * stragglers.speed(node) / weights / speed).min(1.0) as f32;
                    Effort { node, busy, time: None, has_hot_shard }
                })
                .collect();
            busy = efforts.iter().map(|effort| effort.busy).collect();
            balances += usize::from(stragglers.review(ms(100 * tenth), &efforts));
        }
        (busy, balances, stragglers)
    }

    #[test]
    fn a_slow_machine_is_relieved_in_a_few_steps() {
        for slow in [0.4, 0.1, 0.02] {
            let (busy, balances, _) = settle(1.2, &[1.0, 1.0, 1.0, slow], false);
            assert!(busy.iter().all(|busy| *busy < SATURATED), "{busy:?}");
            assert!((1..=4).contains(&balances), "{balances}");
        }
    }

    #[test]
    fn nothing_moves_where_that_would_not_help() {
        assert_eq!(settle(0.2, &[1.0, 1.0, 1.0, 0.2], false).1, 0, "uneven, but at ease");
        assert_eq!(settle(3.6, &[1.0, 1.0, 0.9, 1.1], false).1, 0, "all at their limit");
        assert_eq!(settle(5.0, &[1.0], false).1, 0, "alone");
    }

    #[test]
    fn a_node_that_keeps_its_pace_loses_little_and_one_that_catches_up_nothing() {
        let speeds = [0.5, 1.0, 2.0].map(|pace| {
            let mut stragglers = Stragglers::default();
            for now in [Duration::ZERO, LASTING] {
                let time = Some(now.mul_f64(pace).as_nanos() as Time);
                let effort = |(node, busy)| Effort { node, busy, time, has_hot_shard: false };
                stragglers.review(now, &[(0, 1.0), (1, 0.1), (2, 0.1)].map(effort));
            }
            stragglers.speed(0)
        });
        assert_eq!(speeds, [RELIEVED_TO / 2.0, RELIEVED_TO, 1.0]);
    }

    #[test]
    fn a_pause_of_the_others_in_an_overload_moves_nothing() {
        let mut stragglers = Stragglers::default();
        for tenth in 0..600 {
            let other = if tenth % 200 < 180 { 1.0 } else { 0.3 };
            let effort = |(node, busy)| Effort { node, busy, time: None, has_hot_shard: false };
            assert!(!stragglers.review(ms(100 * tenth), &[(0, 1.0), (1, other)].map(effort)));
        }
    }

    #[test]
    fn a_hot_shard_is_not_held_against_its_machine() {
        let (_, balances, stragglers) = settle(1.2, &[1.0, 1.0, 1.0, 0.2], true);
        assert_eq!((balances > 0, stragglers.speed(3)), (true, 1.0));
    }
}
