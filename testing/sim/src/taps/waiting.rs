//! Time waits for the frames of a tap that is away, or that has yet to register.

use std::time::Duration;

use seine_cluster::status::Standing;
use seine_cluster::{MemoryLimit, PoolSize, Request};
use seine_detect::SourceReceipt;
use seine_model::SECOND;
use seine_rules::RuleSet;

use super::{FAULT_AT, cut_off, give_up_at_the_end, outcome};
use crate::check::{self, Promise};
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario};
use crate::site::{Job, Site};
use crate::traffic::capture;
use crate::world::{LinkFault, ProcessId, Side};

/// Taps that carry halves of the same conversations for so many seconds, at the fault's start.
pub(super) fn taps(count: u32, seconds: u64, adjust: impl FnOnce(&mut Scenario)) -> Run {
    busy_taps(count, seconds, 50, adjust)
}

pub(super) fn busy_taps(
    count: u32,
    seconds: u64,
    rate: u64,
    adjust: impl FnOnce(&mut Scenario),
) -> Run {
    let suits = |it: &Scenario| {
        it.sources.len() == count as usize
            && it.charter.founders.len() == 3
            && it.sources.iter().all(|source| source.feed == Feed::Live)
    };
    let (mut scenario, mut rng) = Scenario::all_long_and_calm(suits).next().unwrap();
    let trace = &mut scenario.trace;
    (trace.seconds, trace.rate, trace.asymmetric) = (seconds as f64, rate, 0.5);
    for (tap, source) in (0..).zip(&mut scenario.sources) {
        let frames = capture(trace.tap(tap), |time| time, false, &mut rng);
        source.files = vec![frames.iter().map(|frame| frame.at(frame.due())).collect()];
        (source.has_standby, source.has_repeats, source.mirror_delays) = (false, false, [0, 0]);
    }
    (scenario.fault_level, scenario.charter.shape.retain_alerts) = (FaultLevel::OneFault, None);
    adjust(&mut scenario);
    let mut run = Run::new(Site::new(scenario, rng));
    after(&mut run, 0.0);
    run
}

/// Runs until so many seconds after the fault's start.
pub(super) fn after(run: &mut Run, seconds: f64) {
    run.wait_until(FAULT_AT + Duration::from_secs_f64(seconds), |_| None).unwrap();
}

pub(super) fn kill(run: &mut Run, job: Job, back_at: Duration) {
    let id = run.site.the(job);
    run.site.world.kill(id);
    run.site.down_until[id] = back_at;
}

/// The age of the saved alerts, in whole seconds.
pub(super) fn stall(run: &Run) -> u64 {
    run.site.world.wall().saturating_sub(run.status().saved_ns) / SECOND
}

/// Each tap's receipt, from a run that breaks no promise but those of delay and of whole taps.
pub(super) fn receipts(run: Run) -> Vec<SourceReceipt> {
    let record = run.site.record.clone();
    let broken = outcome(run).0;
    assert!(matches!(broken, None | Some(Promise::OnTime | Promise::Whole)), "{broken:?}");
    record.lock().sources.iter().filter_map(|source| source.tap.receipt.clone()).collect()
}

#[track_caller]
fn assert_is_whole(receipt: &SourceReceipt) {
    assert_eq!((receipt.refused, &receipt.blind_spans[..]), (0, &[][..]), "{}", receipt.name);
}

#[track_caller]
fn assert_names_the_first_tap_and_the_seal(run: &Run) {
    let (problems, name) = (run.status().problems, &run.site.scenario.sources[0].name);
    let is_it = |text: &String| text.contains(name) && text.contains("`seine seal`");
    assert!(problems.iter().any(is_it), "{problems:?}");
}

#[test]
fn a_cut_of_any_length_costs_no_frame_and_no_alert_though_a_keeper_is_lost() {
    for seconds in [20, 60, 300] {
        let mut run = taps(2, seconds + 15, |_| {});
        cut_off(&mut run, |job| job == Job::Feeder(0), seconds);
        after(&mut run, 8.0);
        let leader = run.site.jobs[run.leader_of("control")];
        kill(&mut run, leader, Duration::MAX);
        after(&mut run, seconds as f64 - 1.0);
        assert_names_the_first_tap_and_the_seal(&run);
        let (scenario, record) = (run.site.scenario.clone(), run.site.record.clone());
        assert_eq!(outcome(run).0, Some(Promise::OnTime));
        check::alerts_are_those_of_the_wires(&scenario, &record.lock()).unwrap();
    }
}

#[test]
fn a_crashed_ingress_that_is_restarted_and_a_dead_machine_with_a_standby_keep_the_delay() {
    for (has_standby, back_at) in
        [(false, FAULT_AT + Duration::from_secs(5)), (true, Duration::MAX)]
    {
        let seconds = if has_standby { 70 } else { 30 };
        let mut run = taps(2, seconds, |it| it.sources[0].has_standby = has_standby);
        after(&mut run, 3.0);
        let writer = run.site.the(Job::Feeder(0));
        run.site.world.cut_power(writer);
        run.site.down_until[writer] = back_at;
        assert_eq!(outcome(give_up_at_the_end(run)).0, None);
    }
}

#[test]
fn the_proof_of_a_crash_outlives_a_successor_that_never_reached_the_cluster() {
    let mut run = taps(2, 30, |_| {});
    cut_off(&mut run, |job| job == Job::Feeder(0), 5);
    for second in [0.0, 2.0] {
        after(&mut run, second);
        kill(&mut run, Job::Feeder(0), FAULT_AT + Duration::from_secs_f64(second + 1.0));
    }
    after(&mut run, 12.0);
    assert_eq!(stall(&run), 0);
}

pub(super) fn seal_the_first_tap(run: &mut Run) {
    let mut record = run.site.record.lock();
    record.sources[0].was_sealed = true;
    let source = run.site.scenario.sources[0].name.clone();
    record.requests.push_back(Request::Seal { source, session: None });
}

/// The first tap's writer is cut off, and an ingress starts on its other machine.
fn second_ingress_beside_a_cut(seconds: u64) -> Run {
    let mut run = taps(2, 45, |_| {});
    let (writer, until) = (run.site.the(Job::Feeder(0)), FAULT_AT + Duration::from_secs(seconds));
    super::cut(&mut run, [writer], until);
    after(&mut run, 3.0);
    run.site.start(writer + 1);
    after(&mut run, 29.0);
    assert_names_the_first_tap_and_the_seal(&run);
    run
}

#[test]
fn a_second_ingress_with_a_gap_waits_for_the_writer() {
    receipts(second_ingress_beside_a_cut(30)).iter().for_each(assert_is_whole);
}

#[test]
fn a_second_ingress_loses_none_of_its_own_frames_when_the_writer_is_given_up() {
    let mut run = second_ingress_beside_a_cut(40);
    seal_the_first_tap(&mut run);
    after(&mut run, 35.0);
    assert_eq!((stall(&run), run.status().packets.refused), (0, 0));
}

/// A fault strikes the standby. A second later the writer crashes, and is down for 3 s.
fn crash_after(fault: impl FnOnce(&mut Run, ProcessId)) -> Run {
    crash_beside(false, fault)
}

fn crash_beside(are_neighbours: bool, fault: impl FnOnce(&mut Run, ProcessId)) -> Run {
    let mut run = taps(1, 40, |it| {
        (it.sources[0].has_standby, it.sources[0].are_neighbours) = (true, are_neighbours);
    });
    let standby = run.site.the(Job::Feeder(0)) + 1;
    after(&mut run, 5.0);
    fault(&mut run, standby);
    after(&mut run, 6.0);
    kill(&mut run, Job::Feeder(0), FAULT_AT + Duration::from_secs(9));
    run
}

fn cut_until(seconds: u64) -> impl FnOnce(&mut Run, ProcessId) {
    move |run, standby| super::cut(run, [standby], FAULT_AT + Duration::from_secs(seconds))
}

#[test]
fn a_restart_waits_for_a_standby_that_is_cut_off_and_not_for_one_that_it_knows_to_be_dead() {
    for are_neighbours in [false, true] {
        assert_is_whole(&receipts(crash_beside(are_neighbours, cut_until(35)))[0]);
    }
    let mut run = crash_beside(true, |run, standby| {
        run.site.world.kill(standby);
        run.site.down_until[standby] = Duration::MAX;
    });
    after(&mut run, 21.0);
    assert_eq!(stall(&run), 0);
}

#[test]
fn a_restart_waits_for_a_standby_that_was_killed_elsewhere_until_that_alone_is_given_up() {
    let mut run = crash_after(|run, standby| {
        run.site.world.kill(standby);
        run.site.down_until[standby] = Duration::MAX;
    });
    after(&mut run, 21.0);
    assert_eq!(super::scouts::pause(&run).as_secs(), 0);
    assert_names_the_first_tap_and_the_seal(&run);
    let session = run.status().sources[0].opening;
    run.site.give_up_silent_streams(0);
    after(&mut run, 25.0);
    assert_eq!((stall(&run), run.status().sources[0].opening), (0, session));
    assert_eq!(receipts(run)[0].refused, 0);
}

#[test]
fn a_silent_standby_is_given_up_before_a_spool_is_full_or_at_a_tuned_deadline() {
    for has_deadline in [false, true] {
        let mut run = taps(1, 100, |it| {
            it.sources[0].has_standby = true;
            if has_deadline {
                super::leave_after_13_s(it)
            } else {
                it.sources[0].spool_bytes = 600_000
            }
        });
        let standby = run.site.the(Job::Feeder(0)) + 1;
        run.site.world.cut_power(standby);
        run.site.down_until[standby] = Duration::MAX;
        kill(&mut run, Job::Feeder(0), FAULT_AT + Duration::from_secs(3));
        after(&mut run, 12.5);
        assert!(stall(&run) >= 12);
        after(&mut run, 16.0);
        assert_eq!(stall(&run) == 0, has_deadline);
        assert_eq!(receipts(run)[0].refused, 0);
    }
}

#[test]
fn a_young_standby_that_is_told_to_stop_first_takes_over_from_a_silent_writer() {
    let mut run = taps(1, 20, |it| it.sources[0].has_standby = true);
    let writer = run.site.the(Job::Feeder(0));
    run.site.world.cut_power(writer);
    run.site.down_until[writer] = FAULT_AT + Duration::from_secs(12);
    let stopped_at = run.site.world.wall() + 2 * SECOND;
    after(&mut run, 2.0);
    run.site.world.stop(writer + 1);
    run.site.down_until[writer + 1] = Duration::MAX;
    let receipt = &receipts(run)[0];
    assert!(receipt.blind_spans.iter().all(|gap| gap.from_ns >= stopped_at), "{receipt:?}");
}

#[test]
fn a_new_leader_waits_for_a_standby_that_it_has_never_heard() {
    let mut run = crash_after(cut_until(15));
    for keeper in 0..3 {
        kill(&mut run, Job::Keeper(keeper), FAULT_AT + Duration::from_secs(7));
    }
    assert_is_whole(&receipts(run)[0]);
}

#[test]
fn a_standby_that_is_cut_off_for_over_a_minute_after_a_crash_is_waited_for() {
    let run = crash_after(cut_until(75));
    let wire = run.site.scenario.sources[0].files[0].clone();
    let mut receipt = receipts(run).remove(0);
    // Once the traffic is over, both are stopped and started again until the cut ends.
    receipt.blind_spans.retain(|gap| gap.from_ns <= wire[wire.len() - 1].due());
    assert_is_whole(&receipt);
    assert_eq!(receipt.accepted, wire.len() as u64);
}

#[test]
fn a_new_leader_waits_for_a_standby_as_long_as_the_last_would_have() {
    let mut run = crash_after(cut_until(35));
    after(&mut run, 12.0);
    let leader = run.site.jobs[run.leader_of("control")];
    kill(&mut run, leader, Duration::MAX);
    after(&mut run, 30.0);
    assert_names_the_first_tap_and_the_seal(&run);
    assert_is_whole(&receipts(run)[0]);
}

#[test]
fn a_seal_gives_up_a_standby_whose_machine_died_before_the_writers_crash() {
    let mut run = crash_after(|run, standby| {
        run.site.world.cut_power(standby);
        run.site.down_until[standby] = Duration::MAX;
    });
    after(&mut run, 20.0);
    seal_the_first_tap(&mut run);
    after(&mut run, 25.0);
    assert_eq!(stall(&run), 0);
    receipts(run);
}

#[test]
fn a_seal_spares_a_successor_that_has_sent_its_spool_and_waits_at_the_gap() {
    let mut run = crash_after(|run, standby| {
        super::cut(run, [standby - 1], FAULT_AT + Duration::from_secs(7));
        run.site.world.cut_power(standby);
        run.site.down_until[standby] = Duration::MAX;
    });
    let successor = run.site.the(Job::Feeder(0));
    after(&mut run, 20.0);
    run.site.down_until[successor] = Duration::MAX;
    assert_names_the_first_tap_and_the_seal(&run);
    seal_the_first_tap(&mut run);
    // Time stands twice for 2 s, for taps that may join.
    after(&mut run, 28.0);
    assert_eq!((stall(&run), run.site.world.is_up(successor)), (0, true));
}

/// Two quiet taps, whose keepers are away for so long and return with slow clocks.
fn slow_clocks_after(seconds: u64) -> Run {
    let mut run = busy_taps(2, seconds + 22 + seconds / 20, 5, |_| {});
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.processes[id].wall_error_ns = -1_800 * SECOND as i64;
        let keeper = run.site.jobs[id];
        kill(&mut run, keeper, FAULT_AT + Duration::from_secs(seconds));
    }
    run
}

#[test]
fn a_tap_that_ran_on_sets_slow_clocks_right_though_a_restarted_one_is_heard_first() {
    let mut run = slow_clocks_after(8);
    kill(&mut run, Job::Feeder(1), FAULT_AT + Duration::from_secs(8));
    cut_off(&mut run, |job| job == Job::Feeder(0), 14);
    after(&mut run, 24.0);
    assert!(stall(&run) < 2, "{}", stall(&run));
}

#[test]
fn slow_clocks_after_an_outage_of_over_ten_minutes_leave_no_alert_late() {
    let mut run = slow_clocks_after(610);
    // The spools take half a minute to work off, and the traffic outlasts that.
    after(&mut run, 658.0);
    assert!(stall(&run) < 15, "alerts stay late");
}

#[test]
fn a_tap_is_left_behind_before_another_source_loses_a_frame() {
    for feed in [Feed::Live, Feed::Shedding] {
        let mut run = taps(2, 100, |it| {
            it.charter.shape.tuning.live_credit_bytes =
                if feed == Feed::Live { 5_000 } else { 200_000 };
            let other = &mut it.sources[1];
            (other.feed, other.spool_bytes) = (feed, 600_000);
        });
        cut_off(&mut run, |job| job == Job::Feeder(0), 95);
        // A scout keeps the other tap's spool empty, until the keepers' disks grow tight.
        after(&mut run, 12.0);
        for keeper in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.hardware(keeper).state().room_bytes = Some(1 << 30);
        }
        let is_left = |run: &Run| {
            run.status().sources.iter().find(|it| it.standing == Standing::LeftBehind).map(drop)
        };
        assert!(run.wait_until(FAULT_AT + Duration::from_secs(90), is_left).unwrap(), "{feed:?}");
        let waited = (run.site.world.now - FAULT_AT).as_secs_f64();
        after(&mut run, waited + 15.0);
        assert!(waited > 16.0, "{feed:?}: {waited}");
        assert_eq!((stall(&run), run.status().packets.refused), (0, 0), "{feed:?}");
    }
}

/// Up to its return, the cut tap is as silent as the one above.
#[test]
#[should_panic(expected = "safe in a spool")]
fn known_issue_a_tap_that_is_left_behind_for_anothers_room_loses_its_spool() {
    let mut run = taps(2, 100, |it| {
        (it.charter.shape.tuning.live_credit_bytes, it.sources[1].spool_bytes) = (5_000, 600_000);
    });
    cut_off(&mut run, |job| job == Job::Feeder(0), 90);
    for keeper in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.hardware(keeper).state().room_bytes = Some(1 << 30);
    }
    after(&mut run, 96.0);
    assert_eq!(run.status().packets.refused, 0, "they were safe in a spool");
}

#[test]
fn a_backlog_takes_no_more_memory_than_its_traffic_would_have() {
    let fullest = [0, 40].map(|seconds| {
        let mut run = busy_taps(2, 50, 2_000, |it| {
            it.charter.rules = RuleSet::builtin();
            it.memory = Some(MemoryLimit { bytes: 16 << 20, shared: false });
        });
        cut_off(&mut run, |job| job == Job::Feeder(0), seconds);
        let share = |tenth| {
            after(&mut run, f64::from(tenth) / 10.0);
            run.status().memory.map_or(0, |it| 100 * it.state_bytes / it.state_limit_bytes)
        };
        let fullest = (0..500).map(share).max().unwrap();
        receipts(run);
        fullest
    });
    assert!(fullest[0] >= 100 && fullest[1] <= fullest[0] * 3 / 2, "{fullest:?}");
}

#[test]
fn full_memory_gives_up_no_tap() {
    let mut run = busy_taps(2, 70, 2_000, |it| {
        it.charter.rules = RuleSet::builtin();
        it.memory = Some(MemoryLimit { bytes: 2 << 20, shared: false });
    });
    let is_full = |run: &Run| run.status().memory.filter(|it| it.share() > 1.0).map(drop);
    assert!(run.wait_until(FAULT_AT + Duration::from_secs(45), is_full).unwrap());
    let (tap, until) = (run.site.the(Job::Feeder(0)), run.site.world.now + Duration::from_secs(20));
    super::cut(&mut run, [tap], until);
    run.wait_until(until, |_| None).unwrap();
    assert!(is_full(&run).is_some());
    assert!(run.status().sources.iter().all(|it| it.standing == Standing::Open));
}

#[test]
fn a_file_or_pipe_that_is_cut_off_beside_a_tap_loses_nothing() {
    for feed in [Feed::Paced, Feed::Pipe] {
        let mut run = taps(2, 45, |it| it.sources[1].feed = feed);
        cut_off(&mut run, |job| job == Job::Feeder(1), 30);
        after(&mut run, 29.0);
        assert!(run.status().sources.iter().all(|it| it.standing == Standing::Open), "{feed:?}");
        assert!(super::scouts::pause(&run).as_secs() < 1, "{feed:?}");
        after(&mut run, 40.0);
        assert_eq!(run.status().packets.refused, 0, "{feed:?}");
        assert_eq!(outcome(run).0, Some(Promise::OnTime));
    }
}

#[test]
fn a_pool_does_not_shrink_while_its_traffic_waits_in_a_spool() {
    let mut run = taps(1, 30, |it| {
        it.charter.workers = Some(PoolSize { min: 1, max: 12 });
        let tuning = &mut it.charter.shape.tuning;
        (tuning.worker_packets_per_s, tuning.shrink_after_ms) = (10, 10_000);
    });
    let wanted = run.status().workers_wanted;
    cut_off(&mut run, |job| job == Job::Feeder(0), 25);
    after(&mut run, 24.0);
    assert!(wanted > 4 && run.status().workers_wanted >= wanted, "{wanted}");
}

#[test]
fn the_tuned_wait_starts_again_neither_at_an_election_nor_for_a_second_tap() {
    for election_at in [None, Some(0.5), Some(5.0), Some(9.0)] {
        let mut run = taps(3, 30, super::leave_after_13_s);
        kill(&mut run, Job::Feeder(0), Duration::MAX);
        after(&mut run, 0.5);
        match election_at {
            None => kill(&mut run, Job::Feeder(1), Duration::MAX),
            Some(second) => {
                after(&mut run, second);
                let leader = run.site.jobs[run.leader_of("control")];
                kill(&mut run, leader, Duration::MAX);
            }
        }
        after(&mut run, 12.5);
        assert!(stall(&run) >= 12, "{election_at:?}");
        after(&mut run, 14.5);
        assert_eq!(stall(&run), 0, "{election_at:?}");
    }
}

#[test]
fn a_tap_that_starts_in_an_outage_loses_no_frame_though_it_returns_last() {
    let outages: [fn(Job) -> bool; 2] =
        [|job| job == Job::Feeder(0), |job| matches!(job, Job::Keeper(_))];
    for (away, seconds) in outages.into_iter().flat_map(|away| [(away, 4), (away, 9), (away, 20)]) {
        let mut run = taps(2, 30, |it| {
            it.charter.rules = RuleSet::builtin();
            it.sources[1].joins_at = Some(FAULT_AT + Duration::from_secs(1));
        });
        cut_off(&mut run, away, seconds);
        cut_off(&mut run, |job| job == Job::Feeder(1), seconds + 1);
        receipts(run).iter().for_each(assert_is_whole);
    }
}

#[test]
fn a_tap_that_starts_while_it_is_cut_from_the_leader_loses_no_frame() {
    for start_ms in [1_000, 1_050, 1_100, 1_150] {
        let mut run = taps(2, 15, |it| {
            it.charter.rules = RuleSet::builtin();
            it.sources[1].joins_at = Some(FAULT_AT + Duration::from_millis(start_ms));
        });
        let ends = [run.site.the(Job::Feeder(1)), run.leader_of("control")];
        let [tap, leader] = ends.map(|end| Side::from_iter([end]));
        for (from, to) in [(tap, leader), (leader, tap)] {
            run.site.world.links.add_fault(from, to, LinkFault::Cut, FAULT_AT * 2);
        }
        receipts(run).iter().for_each(assert_is_whole);
    }
}

#[test]
fn a_tap_that_takes_long_from_its_first_word_to_its_session_loses_no_frame() {
    for start_ms in [1_000, 1_050, 1_100, 1_150] {
        let start = FAULT_AT + Duration::from_millis(start_ms);
        let mut run = taps(2, 15, |it| {
            it.charter.rules = RuleSet::builtin();
            it.sources[1].joins_at = Some(start);
        });
        let tap = Side::from_iter([run.site.the(Job::Feeder(1))]);
        // Its own messages arrive at once.
        run.wait_until(start, |_| None).unwrap();
        let until = start + Duration::from_millis(400);
        run.site.world.links.add_fault(tap.others(), tap, LinkFault::Stall, until);
        receipts(run).iter().for_each(assert_is_whole);
    }
}

#[test]
fn a_tap_whose_first_word_comes_late_loses_no_frame_and_its_receipt_replays() {
    for late_ms in [400, 900, 1_500] {
        let start = FAULT_AT + Duration::from_secs(1);
        let mut run = taps(2, 15, |it| {
            it.charter.rules = RuleSet::builtin();
            super::scouts::count_flows(it);
            it.sources[1].joins_at = Some(start);
        });
        let tap = run.site.the(Job::Feeder(1));
        super::cut(&mut run, [tap], start + Duration::from_millis(late_ms));
        let (scenario, record) = (run.site.scenario.clone(), run.site.record.clone());
        let receipts = receipts(run);
        receipts.iter().for_each(assert_is_whole);
        assert!(!receipts[1].redated.is_empty(), "time has not passed it in {late_ms} ms");
        check::receipts_replay_the_wires(&scenario, &record.lock()).unwrap();
    }
}

#[test]
fn the_only_tap_has_no_frame_refused_after_a_restart() {
    for down_ms in [0, 300, 900] {
        let mut run = taps(1, 15, |_| {});
        let tap = run.site.the(Job::Feeder(0));
        run.site.down_until[tap] = Duration::MAX;
        run.site.world.stop(tap);
        let has_exited = |run: &Run| (!run.site.world.is_up(tap)).then_some(());
        assert!(run.wait_until(FAULT_AT * 2, has_exited).unwrap());
        run.site.down_until[tap] = run.site.world.now + Duration::from_millis(down_ms);
        assert_eq!(receipts(run)[0].refused, 0, "{down_ms}");
    }
}
