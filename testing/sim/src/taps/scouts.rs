//! Provisional alerts go on while the saved ones wait for a tap.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use seine_cluster::status::{NoScout, Status, Waiting};
use seine_cluster::{MemoryLimit, PoolSize, Request};
use seine_detect::{Absence, Reach};
use seine_model::Alert;
use seine_rules::RuleSet;

use super::waiting::{after, busy_taps, kill, seal_the_first_tap, stall};
use super::{FAULT_AT, cut, cut_off, outcome};
use crate::check::{self, LONGEST_DELAY, Promise, key};
use crate::run::Run;
use crate::scenario::{Feed, Scenario};
use crate::site::{Job, Site};

/// It alerts all the time, and on other subjects if a frame or some earlier state is lacking.
const COUNT_FLOWS: &str = "rule each_flow {
    table flows[addr]: set<flow> within 1h
    on flow_started {
        flows[server].add(flow)
        alert server, client, flows[server].count
    }
}";

pub(super) fn count_flows(scenario: &mut Scenario) {
    scenario.charter.rules.files.push(("count.seine".into(), COUNT_FLOWS.into()));
}

fn three_taps(seconds: u64, adjust: impl FnOnce(&mut Scenario)) -> Run {
    busy_taps(3, seconds, 200, |it| {
        count_flows(it);
        adjust(it)
    })
}

fn waiting(run: &Run) -> Waiting {
    run.status().waiting.expect("the status shows no wait")
}

/// How far the alerts of either kind are behind the clock.
pub(super) fn pause(run: &Run) -> Duration {
    let status = run.status();
    let reached = status.waiting.and_then(|it| it.provisional_ns).unwrap_or(status.saved_ns);
    Duration::from_nanos(run.site.world.wall().saturating_sub(reached))
}

/// The delay of each provisional alert that is stamped so many seconds into the fault, or later.
pub(super) fn delays(run: &Run, from_s: u64) -> Vec<Duration> {
    let record = run.site.record.lock();
    let raised = record.provisional.records.iter().filter(|(it, _)| it.withdrawn_at.is_none());
    let epoch = run.site.scenario.epoch();
    let timed = raised.map(|(it, read_at)| (Duration::from_nanos(it.alert.time - epoch), *read_at));
    let from = FAULT_AT + Duration::from_secs(from_s);
    timed.filter(|(due, _)| *due >= from).map(|(due, read_at)| read_at - due).collect()
}

#[track_caller]
pub(super) fn assert_provisional_alerts_are_on_time(run: &Run, from_s: u64) {
    let slowest = delays(run, 0).into_iter().max();
    assert!(!delays(run, from_s).is_empty() && slowest <= Some(LONGEST_DELAY), "{slowest:?}");
}

/// The saved alerts are late, and are those of all the wires.
fn assert_ends_exact(run: Run) {
    let (scenario, record) = (run.site.scenario.clone(), run.site.record.clone());
    assert_eq!(outcome(run).0, Some(Promise::OnTime));
    check::alerts_are_those_of_the_wires(&scenario, &record.lock()).unwrap();
}

/// The reference's alerts without the first tap, and the provisional ones, in the wait so far.
fn expected_and_told(run: &mut Run) -> [Vec<Alert>; 2] {
    let Waiting { taps, provisional_ns, .. } = waiting(run);
    let (source, span) = (taps[0].name.clone(), taps[0].since_ns..provisional_ns.unwrap());
    run.wait_until(run.site.world.now + Duration::from_secs(1), |_| None).unwrap();
    let absence =
        Absence { source, from_ns: span.start, until_ns: span.end, reach: Reach::Everyone };
    let expected = check::alerts_without_first_tap(&run.site.scenario, absence);
    let told =
        run.site.record.lock().provisional.records.iter().map(|it| it.0.alert.clone()).collect();
    let mut both = [expected, told];
    for alerts in &mut both {
        alerts.retain(|it| span.contains(&it.time));
        alerts.sort_by(|a, b| key(a).cmp(&key(b)));
    }
    assert!(both[0].len() > 10);
    both
}

#[test]
fn provisional_alerts_are_those_that_the_reference_raises_without_the_tap() {
    let mut run = three_taps(60, |_| {});
    cut_off(&mut run, |job| job == Job::Feeder(0), 45);
    after(&mut run, 9.0);
    assert!(run.status().waiting.is_none());
    after(&mut run, 40.0);
    let Waiting { taps, behind_ms, repairing, .. } = waiting(&run);
    assert_eq!((taps.len(), &taps[0].name), (1, &run.site.scenario.sources[0].name));
    assert!((39_000..41_000).contains(&behind_ms) && !repairing, "{behind_ms}");
    let [expected, told] = expected_and_told(&mut run);
    assert_eq!(told, expected);
    assert_provisional_alerts_are_on_time(&run, 0);
    assert!(delays(&run, 12).iter().all(|delay| *delay < Duration::from_secs(1)));
    assert_ends_exact(run);
}

fn assert_counts_outlast(victim: &str, worker_packets_per_s: u64) {
    let mut run = three_taps(60, |it| {
        it.charter.shape.tuning.worker_packets_per_s = worker_packets_per_s;
        it.worker_nodes = vec![1; 2];
    });
    cut_off(&mut run, |job| job == Job::Feeder(0), 50);
    after(&mut run, 30.0);
    let all = run.site.running(|job| matches!(job, Job::Keeper(_) | Job::Worker(_)));
    match victim {
        "worker" => run.site.world.kill(run.site.the(Job::Worker(0))),
        "move" => run.site.world.stop(run.site.the(Job::Worker(0))),
        "all" => all.into_iter().for_each(|id| run.site.world.kill(id)),
        group => run.site.world.kill(run.leader_of(group)),
    }
    after(&mut run, 48.0);
    let [expected, told] = expected_and_told(&mut run);
    let told = BTreeSet::from_iter(told.iter().map(key));
    let untold = expected.iter().filter(|it| !told.contains(&key(it))).count();
    assert!(untold == 0, "{victim}: {untold} of {} are untold", expected.len());
    assert_provisional_alerts_are_on_time(&run, 35);
    assert_ends_exact(run);
}

#[test]
fn their_counts_outlast_a_crash_or_a_move_if_the_workers_have_time_for_a_replay() {
    let victims = ["worker", "move", "central", "partition-0", "all"];
    victims.into_par_iter().for_each(|victim| assert_counts_outlast(victim, 250_000));
}

#[test]
#[should_panic(expected = "are untold")]
fn known_issue_their_counts_are_reset_by_a_crash_if_a_replay_would_take_too_long() {
    assert_counts_outlast("partition-0", 100);
}

#[test]
fn they_go_on_through_kills_in_the_wait_and_in_the_repair() {
    let victims = ["worker", "control", "central", "partition-0", "alert-log", "journal-0", "all"];
    let cases = victims.into_iter().flat_map(|it| [9.5, 25.0, 40.5].map(|second| (it, second)));
    Vec::from_iter(cases).into_par_iter().for_each(|(victim, second)| {
        // So little credit stops the other taps unless the scout returns it, and draws the repair out.
        let mut run = three_taps(75, |it| it.charter.shape.tuning.live_credit_bytes = 10_000);
        cut_off(&mut run, |job| job == Job::Feeder(0), 40);
        after(&mut run, second);
        let (ids, down_s) = match victim {
            "worker" => (vec![run.site.the(Job::Worker(0))], 20),
            "all" => (run.site.running(|job| matches!(job, Job::Keeper(_) | Job::Worker(_))), 0),
            group => (vec![run.leader_of(group)], 20),
        };
        for id in ids {
            run.site.world.kill(id);
            run.site.down_until[id] = run.site.world.now + Duration::from_secs(down_s);
        }
        after(&mut run, second + 8.0);
        assert!(pause(&run) < Duration::from_secs(2), "{victim} at {second}: {:?}", pause(&run));
        after(&mut run, 55.0);
        assert_provisional_alerts_are_on_time(&run, 30);
        assert!(run.status().waiting.is_none() && stall(&run) == 0, "{victim} at {second}");
        assert_ends_exact(run);
    });
}

#[test]
fn a_tap_that_flaps_beside_a_dead_one_is_named_only_while_it_is_away() {
    let mut run = three_taps(75, |_| {});
    cut_off(&mut run, |job| job == Job::Feeder(0), 65);
    after(&mut run, 15.0);
    let flapping = run.site.all(|job| job == Job::Feeder(1));
    cut(&mut run, flapping, FAULT_AT + Duration::from_secs(40));
    after(&mut run, 64.0);
    assert_provisional_alerts_are_on_time(&run, 50);
    let told = run.site.record.lock().provisional.records.clone();
    let mut missing = Vec::from_iter(told.iter().map(|(it, _)| it.missing.len()));
    missing.dedup();
    assert_eq!(missing, [1, 2, 1]);
    assert_ends_exact(run);
}

#[test]
fn an_alert_that_the_missing_frames_refute_is_withdrawn() {
    let mut run = three_taps(45, |_| {});
    cut_off(&mut run, |job| job == Job::Feeder(0), 30);
    after(&mut run, 29.0);
    let withdrawn = |run: &Run| {
        let record = run.site.record.lock();
        record.provisional.records.iter().filter(|(it, _)| it.withdrawn_at.is_some()).count()
    };
    assert_eq!(withdrawn(&run), 0);
    after(&mut run, 36.0);
    assert!(withdrawn(&run) > 0 && !run.site.record.lock().provisional.is_unsettled);
    assert_ends_exact(run);
}

#[test]
fn a_dead_tap_with_no_standby_holds_only_the_saved_alerts_until_it_is_sealed() {
    let mut run = three_taps(30, |_| {});
    kill(&mut run, Job::Feeder(0), Duration::MAX);
    after(&mut run, 20.0);
    assert!(stall(&run) >= 20 && pause(&run) < Duration::from_secs(1));
    assert_provisional_alerts_are_on_time(&run, 0);
    seal_the_first_tap(&mut run);
    after(&mut run, 21.0);
    assert_eq!(stall(&run), 0);
    after(&mut run, 22.0);
    assert!(run.status().waiting.is_none());
    assert!(!run.site.record.lock().provisional.is_unsettled);
}

#[test]
fn a_scout_that_fills_the_memory_is_dropped_and_costs_no_frame() {
    let mut run = busy_taps(2, 60, 500, |it| {
        it.charter.rules = RuleSet::builtin();
        it.memory = Some(MemoryLimit { bytes: 16 << 20, shared: false });
    });
    cut_off(&mut run, |job| job == Job::Feeder(0), 50);
    let mut seen = Vec::from_iter((12..50).map(|second| {
        after(&mut run, second.into());
        assert_eq!(run.status().packets.refused, 0);
        let Waiting { provisional_ns, no_provisional, .. } = waiting(&run);
        (provisional_ns.is_some(), no_provisional)
    }));
    seen.dedup();
    assert_eq!(seen, [(true, None), (false, Some(NoScout::Memory))]);
}

/// The first tap's writer is cut off for 40 s. After 3 s an ingress starts on its other machine, and may
/// not pass the frames that only the writer holds.
fn behind_a_gap(count: u32) -> Run {
    let mut run = busy_taps(count, 70, 200, count_flows);
    let writer = run.site.the(Job::Feeder(0));
    cut(&mut run, [writer], FAULT_AT + Duration::from_secs(40));
    after(&mut run, 3.0);
    run.site.start(writer + 1);
    run
}

#[test]
fn the_frames_beyond_a_gap_give_provisional_alerts_through_any_kill() {
    let victims = ["none", "worker", "control", "journal-0", "ingress"];
    let cases = victims.into_iter().flat_map(|it| [(it, 1), (it, 2)]);
    Vec::from_iter(cases).into_par_iter().for_each(|(victim, count)| {
        let mut run = behind_a_gap(count);
        after(&mut run, 20.0);
        match victim {
            "none" => {}
            "worker" => run.site.world.kill(run.site.the(Job::Worker(0))),
            "ingress" => {
                let second = run.site.the(Job::Feeder(0)) + 1;
                run.site.world.kill(second);
                run.site.start(second);
            }
            group => run.site.world.kill(run.leader_of(group)),
        }
        after(&mut run, 39.0);
        assert!(
            stall(&run) >= 38 && pause(&run) < Duration::from_secs(1),
            "{victim} {count}: {:?}",
            pause(&run)
        );
        assert_provisional_alerts_are_on_time(&run, 30);
        after(&mut run, 50.0);
        assert!(run.status().waiting.is_none(), "{victim} {count}");
        assert_each_flow_was_told(&run, if victim == "none" { [4, 38] } else { [30, 38] });
        assert_ends_exact(run);
    });
}

#[test]
fn those_are_withdrawn_if_the_last_source_ends_without_their_frames() {
    let mut run = behind_a_gap(1);
    after(&mut run, 20.0);
    assert!(run.site.record.lock().provisional.is_unsettled);
    for id in run.site.all(|job| job == Job::Feeder(0)) {
        run.site.world.kill(id);
        run.site.down_until[id] = Duration::MAX;
    }
    seal_the_first_tap(&mut run);
    after(&mut run, 30.0);
    assert!(run.status().waiting.is_none());
    assert!(!run.site.record.lock().provisional.is_unsettled);
}

/// Each flow that starts between these seconds of the fault alerts in both runs, though with another count.
#[track_caller]
fn assert_each_flow_was_told(run: &Run, seconds: [u64; 2]) {
    let record = run.site.record.lock();
    let [from, until] =
        seconds.map(|it| run.site.scenario.wall(FAULT_AT + Duration::from_secs(it)));
    let told = record.provisional.records.iter().map(|it| it.0.alert.endpoints.client);
    let (told, saved) = (BTreeSet::from_iter(told), record.alerts.values().map(|it| &it.0.alert));
    let due = Vec::from_iter(
        saved.filter(|it| it.rule == "each_flow" && (from..until).contains(&it.time)),
    );
    let untold = due.iter().filter(|it| !told.contains(&it.endpoints.client)).count();
    assert!(due.len() > 20 && untold == 0, "{untold} of {}", due.len());
}

#[test]
fn a_tap_whose_backlog_must_wait_for_a_dead_one_gives_provisional_alerts() {
    let mut run = three_taps(75, |it| it.charter.shape.tuning.live_credit_bytes = 10_000);
    cut_off(&mut run, |job| job == Job::Feeder(0), 65);
    after(&mut run, 15.0);
    let other = run.site.all(|job| job == Job::Feeder(1));
    cut(&mut run, other, FAULT_AT + Duration::from_secs(35));
    after(&mut run, 64.0);
    assert_provisional_alerts_are_on_time(&run, 50);
    let from = run.site.scenario.wall(FAULT_AT + Duration::from_secs(40));
    let its = BTreeSet::from_iter(run.site.scenario.sources[1].files[0].iter().map(|it| it.due()));
    let told = run.site.record.lock().provisional.records.clone();
    let caused = told.iter().filter(|(it, _)| it.alert.time > from && its.contains(&it.alert.time));
    assert!(caused.count() > 10);
    assert_ends_exact(run);
}

/// Two taps take four fifths of two workers' time, and one is cut off for 20 s. Gives the status of
/// each second from then on.
fn tight_repair(most_workers: u32) -> Vec<Status> {
    tight_repair_with(most_workers, 20.0, 0, |_| {})
}

/// Each `variant` has other delays on the network.
fn tight_repair_with(
    most_workers: u32,
    may_grow_at: f64,
    variant: usize,
    adjust: fn(&mut Scenario),
) -> Vec<Status> {
    let draws = (0..).map(Rng::with_seed);
    let mut draws = draws.map(|mut rng| (Scenario::draw_overloaded_for(50, &mut rng), rng));
    let (mut scenario, mut rng) =
        draws.find(|(it, _)| it.sources.len() == 2 && it.sources[0].feed == Feed::Live).unwrap();
    (0..variant).for_each(|_| _ = rng.u64(..));
    let overload = scenario.overload.as_mut().unwrap();
    overload.packet_cost = overload.packet_cost.mul_f64(0.8 / overload.factor);
    scenario.worker_nodes = vec![1; most_workers as usize];
    adjust(&mut scenario);

    let mut run = Run::new(Site::new(scenario, rng));
    after(&mut run, 0.0);
    cut_off(&mut run, |job| job == Job::Feeder(0), 20);
    after(&mut run, may_grow_at);
    let size = PoolSize { min: 2, max: most_workers };
    run.site.record.lock().requests.push_back(Request::Scale(size));
    Vec::from_iter((20..55).map(|second| {
        after(&mut run, second.into());
        run.status()
    }))
}

#[test]
fn a_slow_repair_drops_the_scout_and_costs_no_frame() {
    let seen = tight_repair(2);
    let mut lacks =
        Vec::from_iter(seen.iter().flat_map(|it| &it.waiting).map(|it| it.no_provisional));
    lacks.dedup();
    assert_eq!((lacks, seen[34].packets.refused), (vec![None, Some(NoScout::Workers)], 0));
}

#[test]
fn the_pool_grows_for_a_repair() {
    for variant in 0..5 {
        let seen = tight_repair_with(8, 20.0, variant, |_| {});
        let workers = Vec::from_iter(seen.iter().map(|it| it.workers));
        assert!(workers[..15].iter().any(|it| *it > workers[0]), "{workers:?}");
        assert_eq!(seen[34].packets.refused, 0);
        let behind = Vec::from_iter(seen.iter().map(|it| it.delay_ms / 1_000));
        assert!(behind[27].max(behind[34]) < behind[0], "variant {variant}: {behind:?}");
    }
}

#[test]
fn the_pool_has_grown_when_the_tap_returns() {
    let seen = tight_repair_with(8, 5.0, 0, |it| {
        (it.charter.shape.shards, it.charter.shape.tuning.worker_packets_per_s) = (32, 800);
    });
    assert_eq!((seen[0].workers, seen[34].packets.refused), (8, 0));
}

/// The other tap's frames are all accepted during the wait, however many they are.
#[test]
#[should_panic(expected = "ms behind")]
fn known_issue_an_overload_beside_a_missing_tap_makes_alerts_late() {
    for variant in 0..3 {
        let seen = tight_repair_with(2, 20.0, variant, |it| {
            it.overload.as_mut().unwrap().packet_cost *= 4
        });
        assert!(
            seen[15].delay_ms <= 15_000,
            "{} ms behind, 15 s after the return",
            seen[15].delay_ms
        );
    }
}
