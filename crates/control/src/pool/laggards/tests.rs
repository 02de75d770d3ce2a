use seine_model::SECOND;

use super::*;
use crate::message::tuning::ms;

const UNPACED: Conditions = Conditions {
    horizon: Time::MAX,
    is_paced: false,
    is_steady: true,
    all_groups_led: true,
    has_idle_node: false,
    has_memory_to_spare: true,
    lag: Duration::ZERO,
    is_replaying: false,
};

fn paced(horizon: Time) -> Conditions {
    Conditions { horizon, is_paced: true, ..UNPACED }
}

fn beat(id: NodeId, busy: f32, time: Option<Time>) -> Heartbeat {
    Heartbeat { id, busy, time, committed: time, ..Heartbeat::default() }
}

impl Laggards {
    /// Those of so many nodes with one worker each.
    fn shares(&self, count: usize) -> Vec<f64> {
        let node = Node { name: String::new(), capacity: 1, draining: false, workers: 1 };
        let weights = self.weights(&(0..count as NodeId).map(|id| (id, node.clone())).collect());
        weights.into_values().map(|weight| weight / count as f64).collect()
    }

    fn hear(&mut self, now: Duration, beats: &[Heartbeat], conditions: Conditions) -> bool {
        self.hear_hot(now, beats, conditions, false)
    }

    fn hear_hot(
        &mut self,
        now: Duration,
        beats: &[Heartbeat],
        conditions: Conditions,
        is_hot: bool,
    ) -> bool {
        let nodes = beats.iter().zip(self.shares(beats.len())).map(|(beat, share)| Progress {
            beat,
            share,
            has_costly_shard: false,
            has_hot_shard: is_hot,
            has_more_than_its_share: is_hot,
            has_own_machine: true,
        });
        self.review(now, &Vec::from_iter(nodes), conditions)
    }

    /// It is the only busy one of four, at this pace and so far behind.
    fn strain(&mut self, node: NodeId, pace: f64, behind: Time) {
        let start = self.reviewed_at;
        for since in [Duration::ZERO, LASTING] {
            let time = since.mul_f64(pace).as_nanos() as Time;
            let beats =
                [0, 1, 2, 3].map(|id| beat(id, if id == node { 1.0 } else { 0.1 }, Some(time)));
            self.hear(start + since, &beats, paced(time + behind));
        }
    }
}

/// Spreads `work` by weight over nodes of these true speeds, for a minute. Returns how busy
/// each ends up, and how often they were balanced.
fn settle(work: f64, true_speeds: &[f64], has_hot_shard: bool) -> (Vec<f32>, usize, Laggards) {
    let (mut laggards, mut beats, mut balances) = (Laggards::default(), Vec::new(), 0);
    for tenth in 0..600 {
        let loads = laggards.shares(true_speeds.len()).into_iter().zip(true_speeds);
        beats = ((0..).zip(loads))
            .map(|(id, (share, speed))| beat(id, (work * share / speed).min(1.0) as f32, None))
            .collect();
        balances += usize::from(laggards.hear_hot(ms(100 * tenth), &beats, UNPACED, has_hot_shard));
    }
    (beats.iter().map(|it| it.busy).collect(), balances, laggards)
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
    let kept = |pace, behind_s| {
        let mut laggards = Laggards::default();
        laggards.strain(0, pace, behind_s * SECOND);
        (laggards.shares(4)[0] * 400.0).round() / 100.0
    };
    assert_eq!([0.4, 1.0, 2.0].map(|pace| kept(pace, 60)), [0.26, 0.65, 1.0]);
    assert_eq!([kept(1.2, 2), kept(1.2, 60)], [1.0, 0.78], "unless that would take too long");
}

#[test]
fn a_busy_node_loses_nothing_while_time_stands() {
    let shares = [0, SECOND].map(|behind| {
        let mut laggards = Laggards::default();
        laggards.strain(0, 0.0, behind);
        laggards.shares(4)[0]
    });
    assert!(shares[0] == 0.25 && shares[1] < 0.1, "{shares:?}");
}

#[test]
fn what_a_second_node_gives_up_does_not_go_to_the_first() {
    let mut laggards = Laggards::default();
    laggards.strain(0, 0.4, SECOND);
    let before = laggards.shares(4);
    laggards.strain(1, 0.8, SECOND);
    let after = laggards.shares(4);
    assert!(after[0] <= before[0] * 1.001 && after[1] < before[1], "{before:?}, {after:?}");
}

#[test]
fn a_pause_of_the_others_in_an_overload_moves_nothing() {
    let mut laggards = Laggards::default();
    for tenth in 0..600 {
        let other = if tenth % 200 < 180 { 1.0 } else { 0.3 };
        assert!(!laggards.hear(
            ms(100 * tenth),
            &[beat(0, 1.0, None), beat(1, other, None)],
            UNPACED
        ));
    }
}

#[test]
fn a_hot_shard_is_not_held_against_its_machine() {
    let (_, balances, laggards) = settle(1.2, &[1.0, 1.0, 1.0, 0.2], true);
    assert_eq!((balances > 0, laggards.shares(4)), (true, vec![0.25; 4]));
}

/// Those that are found among six, when most are so far behind the horizon.
fn often_behind(backlog: Time) -> Vec<NodeId> {
    let mut laggards = Laggards::default();
    for tenth in 0..600 {
        let behind_ms =
            [0, 0, 0, 200, 600 * u64::from(tenth % 25 == 0), 600 * u64::from(tenth % 4 == 0)];
        let time = timing::span(10_000 + 100 * tenth);
        let beats =
            (0..).zip(behind_ms).map(|(id, by)| beat(id, 0.1, Some(time - timing::span(by))));
        laggards.hear(ms(100 * tenth), &Vec::from_iter(beats), paced(time + backlog));
    }
    (0..6).filter(|node| laggards.is_often_behind(*node)).collect()
}

#[test]
fn a_node_that_is_often_behind_is_found_and_one_that_seldom_is_or_only_by_a_round_is_not() {
    assert_eq!(often_behind(0), [5]);
}

#[test]
fn nor_is_any_while_all_work_a_backlog_off() {
    assert_eq!(often_behind(5 * SECOND), [0; 0]);
}

/// The seconds at which each of three nodes sits out.
fn out_in(
    seconds: u64,
    conditions: impl Fn(u64) -> Conditions,
    time: impl Fn(NodeId, u64) -> Option<Time>,
) -> [Vec<u64>; 3] {
    let (mut laggards, mut out) = (Laggards::default(), <[Vec<u64>; 3]>::default());
    for second in 0..seconds {
        let working = (0..3).filter(|&node| !laggards.is_out(node));
        let beats = Vec::from_iter(working.map(|node| beat(node, 0.0, time(node, second))));
        laggards.hear(ms(1_000 * second), &beats, conditions(second));
        (0..3)
            .filter(|&node| laggards.is_out(node))
            .for_each(|node| out[node as usize].push(second));
    }
    out
}

fn out(seconds: u64, time: impl Fn(NodeId, u64) -> Option<Time>) -> [Vec<u64>; 3] {
    out_in(seconds, |_| UNPACED, time)
}

#[test]
fn a_node_that_stands_still_sits_out_and_returns() {
    let out = out(60, |node, second| Some(if node == 1 && second < 20 { 0 } else { second }));
    assert_eq!(out, [vec![], (5..35).collect(), vec![]]);
}

#[test]
fn in_a_repair_it_may_stand_longer_but_not_for_good() {
    let first_out = |backlog_s: u64, stands_for| {
        let time = |node, second| {
            Some(SECOND * if node == 1 && second < stands_for { 0 } else { 3 * second })
        };
        let conditions = |second: u64| paced(SECOND * (backlog_s + second).max(3 * second));
        out_in(30, conditions, time)[1].first().copied()
    };
    assert_eq!([first_out(0, 8), first_out(8, 8), first_out(30, 20)], [Some(5), None, Some(11)]);
}

#[test]
fn replaying_loading_and_standing_together_are_not_stuck() {
    let nobody = <[Vec<u64>; 3]>::default();
    assert_eq!(out(60, |node, second| Some(second / (1 + node))), nobody);
    assert_eq!(out(60, |node, second| (node > 0 || second > 8).then_some(second)), nobody);
    assert_eq!(out(60, |_, _| Some(7)), nobody);
    assert_eq!(out(60, |node, _| Some(7 + node)), nobody, "the store stands");
}

#[test]
fn two_of_four_nodes_sit_out_together() {
    let mut laggards = Laggards::default();
    for second in 0..6 {
        let times = (0..).zip([second, second, 0, 0]).map(|(id, time)| beat(id, 0.0, Some(time)));
        laggards.hear(ms(1_000 * second), &Vec::from_iter(times), UNPACED);
    }
    assert_eq!([0, 1, 2, 3].map(|node| laggards.is_out(node)), [false, false, true, true]);
}

#[test]
fn in_a_small_pool_one_node_sits_out_at_a_time() {
    let out = out(30, |node, second| Some(if node == 0 { second } else { 0 }));
    assert_eq!(out.map(|seconds| seconds.len()), [0, 25, 0]);
}

/// The shares of six nodes, so busy, once the last few have been so far behind for five seconds.
fn behind(few: NodeId, by: Time, busy: f32) -> (Vec<f64>, Laggards) {
    let mut laggards = Laggards::default();
    for tenth in 0..50 {
        let time = timing::span(10_000 + 100 * tenth);
        let beats = (0..6).map(|id| beat(id, busy, Some(time - by * u64::from(id >= 6 - few))));
        let conditions = Conditions { lag: Duration::from_nanos(by), ..paced(time) };
        laggards.hear(ms(100 * tenth), &Vec::from_iter(beats), conditions);
    }
    (laggards.shares(6), laggards)
}

#[test]
fn a_third_of_an_idle_pool_can_be_left_without_shards_and_none_of_a_busy_one() {
    let shunned = |few, busy| behind(few, SECOND, busy).0.iter().filter(|it| **it == 0.0).count();
    assert_eq!([1, 2, 3].map(|few| shunned(few, 0.2)), [1, 2, 2]);
    assert_eq!(shunned(1, 0.5), 0);
}

#[test]
fn only_the_last_node_is_abandoned_and_only_once_a_replay_would_cost_less() {
    let abandoned = |by| {
        let (_, laggards) = behind(2, by * SECOND, 0.2);
        (0..6).filter(|id| laggards.is_abandoned(*id)).count()
    };
    assert_eq!([4, 7].map(abandoned), [0, 1]);
}

#[test]
fn a_shunned_node_stays_out_until_another_needs_its_place() {
    let (_, mut laggards) = behind(2, SECOND, 0.2);
    let mut is_out = |from: u64, behind| {
        for tenth in 10 * from..10 * from + 50 {
            let beats =
                [0, 1, 2, 3].map(|id| beat(id, 0.2, Some(SECOND * u64::from(id != behind))));
            laggards.hear(ms(100 * tenth), &beats, paced(SECOND));
        }
        Vec::from_iter(laggards.shares(6).into_iter().map(|share| u8::from(share == 0.0)))
    };
    assert_eq!(is_out(400, 9), [0, 0, 0, 0, 1, 1]);
    assert_eq!(is_out(410, 0), [1, 0, 0, 0, 0, 1]);
}

#[test]
fn a_shunned_node_returns_when_memory_runs_short() {
    let (_, mut laggards) = behind(1, SECOND, 0.2);
    let beats = [0, 1, 2, 3, 4].map(|id| beat(id, 0.2, Some(0)));
    assert!(!laggards.hear(ms(6_000), &beats, paced(0)));
    assert!(laggards.hear(
        ms(6_100),
        &beats,
        Conditions { has_memory_to_spare: false, ..paced(0) }
    ));
    assert!(laggards.shares(6)[5] > 0.0);
}

#[test]
fn a_robbed_node_is_found_sooner_and_amid_moves_too() {
    let mut laggards = Laggards::default();
    for tenth in 0..12 {
        let beats = [0, 1, 2, 3, 4].map(|id| Heartbeat {
            is_robbed: id % 2 == 0,
            ..beat(id, 0.1, Some(SECOND * u64::from(id < 3)))
        });
        laggards.hear(ms(100 * tenth), &beats, Conditions { is_steady: false, ..paced(SECOND) });
    }
    assert_eq!(Vec::from_iter((0..5).filter(|id| laggards.is_often_behind(*id))), [4]);
}
