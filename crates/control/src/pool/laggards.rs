//! Finds the machines that are often behind the others, however idle they are. Every alert waits for
//! the last node, so they get workers only where no other has room.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::timers::{FORGIVEN_AFTER, LASTING, QUARANTINED_FOR};
use crate::message::watch::NodeId;
use crate::timing;

/// Sound nodes are a round apart.
const BEHIND_BY: Time = timing::span(timing::BATCH * 3 / 2);
/// Of the recent time. On shared machines sound nodes had up to 0.04, and slow ones 0.2.
const TOO_OFTEN: f64 = 0.12;
const RECENT: Duration = QUARANTINED_FOR;
/// Fewer have no median.
const LEAST_NODES: usize = 3;

#[derive(Default)]
pub(crate) struct Laggards {
    /// The share of the recent time that each was behind.
    shares: BTreeMap<NodeId, f64>,
    found_at: BTreeMap<NodeId, Duration>,
    reviewed_at: Duration,
}

impl Laggards {
    pub fn holds(&self, node: NodeId) -> bool {
        self.found_at.contains_key(&node)
    }

    /// Takes the packet times of the nodes whose lag would be their own fault.
    pub fn review(&mut self, now: Duration, mut times: Vec<(Time, NodeId)>) {
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).min(LASTING);
        self.found_at.retain(|_, at| now - *at < FORGIVEN_AFTER);
        if times.len() < LEAST_NODES {
            return;
        }
        let middle = times.len() / 2;
        let median = times.select_nth_unstable(middle).1.0;
        let weight = elapsed.div_duration_f64(RECENT);
        self.shares.values_mut().for_each(|share| *share *= 1.0 - weight);
        self.shares.retain(|_, share| *share > TOO_OFTEN / 1_000.0);
        for (_, node) in
            times.into_iter().filter(|(time, _)| *time < median.saturating_sub(BEHIND_BY))
        {
            let share = self.shares.entry(node).or_default();
            *share += weight;
            if *share >= TOO_OFTEN && self.found_at.insert(node, now).is_none() {
                tracing::info!(node, "a worker node is often behind; others get its workers first");
            }
        }
    }
}

#[test]
fn a_node_that_is_often_behind_is_found_and_one_that_seldom_is_or_only_by_a_round_is_not() {
    let mut laggards = Laggards::default();
    for tenth in 0..600 {
        let behind_ms =
            [0, 0, 0, 200, 600 * u64::from(tenth % 25 == 0), 600 * u64::from(tenth % 4 == 0)];
        let times = behind_ms.map(|behind| timing::span(10_000 + 100 * tenth - behind));
        laggards.review(Duration::from_millis(100 * tenth), times.into_iter().zip(0..).collect());
    }
    assert_eq!(Vec::from_iter((0..6).filter(|node| laggards.holds(*node))), [5]);
}
