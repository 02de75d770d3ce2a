//! Faults of live taps that last longer than those of a seed.

mod outages;
mod reshapes;
mod scouts;
mod stops;
mod waiting;

use std::time::Duration;

use rayon::prelude::*;
use seine_capture::Refusal;
use seine_cluster::status::Standing;
use seine_cluster::{Bug, Request};
use seine_detect::{BlindSpan, Blindness, SourceReceipt};
use seine_model::{SECOND, Time};
use seine_rules::RuleSet;

use crate::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source, WARM_UP};
use crate::site::{Job, Site};
use crate::traffic::{Repeats, add_repeats, both_halves};
use crate::users::TapRecord;
use crate::world::{LinkFault, ProcessId, Side};

const FAULT_AT: Duration = WARM_UP.saturating_add(Duration::from_secs(2));

/// The first few runs with 20 s of traffic on two live taps that have no standby, at the fault's start.
fn runs() -> impl Iterator<Item = Run> {
    runs_with(|_| {})
}

fn leave_after_13_s(scenario: &mut Scenario) {
    scenario.charter.shape.tuning.leave_source_after_ms = Some(13_000);
}

fn runs_with(adjust: fn(&mut Scenario)) -> impl Iterator<Item = Run> {
    let suits = |scenario: &Scenario| {
        let is_lone_tap = |source: &Source| {
            source.feed == Feed::Live
                && !source.has_standby
                && !source.has_repeats
                && source.longest_delay() == 0
        };
        scenario.sources.len() == 2 && scenario.sources.iter().all(is_lone_tap)
    };
    Scenario::all_long_and_calm(suits).take(3).map(move |(mut scenario, rng)| {
        adjust(&mut scenario);
        scenario.fault_level = FaultLevel::OneFault;
        let mut run = Run::new(Site::new(scenario, rng));
        run.wait_until(FAULT_AT, |_| None).unwrap();
        run
    })
}

pub(crate) fn cut_off(run: &mut Run, is_it: impl Fn(Job) -> bool, seconds: u64) {
    cut(run, run.site.all(is_it), FAULT_AT + Duration::from_secs(seconds));
}

fn cut(run: &mut Run, processes: impl IntoIterator<Item = ProcessId>, until: Duration) {
    let side = Side::from_iter(processes);
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
    run.site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
}

/// The promise that a run breaks first, and its slowest alert in whole seconds.
pub fn outcome(mut run: Run) -> (Option<check::Promise>, u64) {
    run.converge().and_then(|()| run.audit()).unwrap();
    let (scenario, record) = (&run.site.scenario, &run.site.record.lock());
    let broken = check::check(scenario, record).err();
    let broken = broken.inspect(|violation| println!("{violation:?}")).map(|broken| broken.promise);
    (broken, check::slowest_alert(scenario, record).as_secs())
}

#[test]
fn a_tap_that_is_cut_off_or_paused_for_twelve_seconds_is_whole_and_in_time() {
    let both = || runs().chain(runs_with(leave_after_13_s));
    for (mut cut, mut paused) in both().zip(both()) {
        cut_off(&mut cut, |job| job == Job::Feeder(0), 12);
        let tap = paused.site.the(Job::Feeder(0));
        paused.site.world.processes[tap].paused_until = FAULT_AT + Duration::from_secs(12);
        assert_eq!([cut, paused].map(|run| outcome(run).0), [None, None]);
    }
}

#[test]
fn others_go_on_in_time_without_a_tap_that_stays_away_and_its_late_frames_are_counted() {
    for mut run in runs_with(leave_after_13_s) {
        cut_off(&mut run, |job| job == Job::Feeder(0), 17);
        run.wait_until(FAULT_AT + Duration::from_millis(13_900), |_| None).unwrap();
        let status = run.status();
        assert!(status.saved_ns > run.site.world.wall() - 2_000_000_000, "{:?}", status.problems);
        let (broken, slowest) = outcome(run);
        assert!(matches!(broken, None | Some(check::Promise::Whole)) && slowest < 14, "{broken:?}");
    }
}

#[test]
fn no_frame_is_refused_for_one_starved_keeper() {
    for (keeper, turn_ms) in [(0, 150), (1, 150), (2, 150), (0, 600), (2, 600)] {
        for mut run in runs() {
            let id = run.site.the(Job::Keeper(keeper));
            run.site.world.processes[id].starved = (Duration::from_millis(turn_ms), Duration::MAX);
            assert_eq!(outcome(run).0, None, "keeper {keeper}, {turn_ms} ms a turn");
        }
    }
}

#[test]
fn no_frame_is_refused_for_one_starved_worker_node_of_several() {
    for mut run in runs().filter(|run| run.site.scenario.worker_nodes.len() > 1) {
        let id = run.site.the(Job::Worker(0));
        run.site.world.processes[id].starved = (Duration::from_millis(600), Duration::MAX);
        assert_eq!(outcome(run).0, None);
    }
}

#[test]
fn taps_are_whole_through_an_outage_of_any_length() {
    let outages: [fn(Job) -> bool; 3] = [
        |job| matches!(job, Job::Feeder(_)),
        |job| matches!(job, Job::Worker(_)),
        |job| matches!(job, Job::Keeper(_)),
    ];
    for (mut run, away) in runs().zip(outages).chain(runs_with(leave_after_13_s).zip(outages)) {
        cut_off(&mut run, away, 45);
        // Only the delay breaks a promise, and it is checked last.
        assert_eq!(outcome(run).0, Some(check::Promise::OnTime));
    }
}

#[test]
fn a_tap_that_is_stopped_and_started_again_goes_on_at_once() {
    for mut run in runs() {
        let tap = run.site.the(Job::Feeder(0));
        run.site.world.stop(tap);
        run.wait_until(FAULT_AT + Duration::from_secs(1), |_| None).unwrap();
        let status = run.status();
        assert!(status.sources.iter().all(|it| it.standing == Standing::Open), "{status:?}");
        assert_eq!(outcome(run), (None, 0));
    }
}

#[test]
fn a_frame_that_the_spool_lets_go_is_caught() {
    let mut run = runs().next().unwrap();
    cut_off(&mut run, |job| matches!(job, Job::Feeder(_)), 10);
    assert_eq!(Bug::ForgetUnsentChunks.during(|| outcome(run)).0, Some(check::Promise::Whole));
}

#[test]
fn a_crash_just_after_the_keepers_costs_only_the_frames_of_the_open_chunk() {
    let mut run = steady_tap(|_| {});
    run.site.all(|job| matches!(job, Job::Keeper(_))).into_iter().for_each(|id| {
        run.site.world.kill(id);
        run.site.down_until[id] = FAULT_AT + Duration::from_secs(2);
    });
    let outage = run.site.world.wall();
    run.wait_until(FAULT_AT + Duration::from_millis(550), |_| None).unwrap();
    run.site.world.kill(run.site.the(Job::Feeder(0)));
    let (receipt, _) = receipt(run);
    let gap = receipt.blind_spans.first().expect("the restart leaves one");
    assert!(gap.from_ns > outage + SECOND / 5, "{gap:?} after {outage}");
}

#[test]
fn so_does_a_crash_just_after_a_cut_of_which_it_has_no_sign() {
    for after_ms in [400, 550, 700, 850] {
        let mut run = steady_tap(|it| it.charter.shape.tuning.batch_ms = 200);
        cut_off(&mut run, |job| job == Job::Feeder(0), 2);
        run.wait_until(FAULT_AT + Duration::from_millis(after_ms), |_| None).unwrap();
        let crash = run.site.world.wall();
        run.site.world.kill(run.site.the(Job::Feeder(0)));
        let (receipt, _) = receipt(run);
        let gap = receipt.blind_spans.first().expect("the restart leaves one");
        assert!(gap.from_ns + SECOND * 35 / 100 > crash, "{gap:?} for a crash at {crash}");
    }
}

#[test]
fn a_spool_whose_key_is_gone_costs_only_its_own_frames_and_they_are_counted() {
    let mut run = runs().next().unwrap();
    cut_off(&mut run, |job| matches!(job, Job::Keeper(_)), 5);
    run.wait_until(FAULT_AT + Duration::from_secs(4), |_| None).unwrap();
    let tap = run.site.the(Job::Feeder(0));
    run.site.world.kill(tap);
    assert!(run.site.tap_machine(tap).unwrap().spool.lock().lose_key());
    let record = run.site.record.clone();
    assert!(matches!(outcome(run).0, None | Some(check::Promise::Whole)));
    let receipt = record.lock().sources[0].tap.receipt.clone().unwrap();
    assert!(receipt.missed > 0 && receipt.accepted > 2 * receipt.missed, "{receipt:?}");
}

#[test]
fn frames_that_a_full_disk_did_not_take_are_not_said_to_wait_in_the_spool() {
    let stop_in_outage = |mut run: Run, full_until| {
        let tap = run.site.the(Job::Feeder(0));
        run.site.tap_machine(tap).unwrap().spool.lock().full_until = full_until;
        cut_off(&mut run, |job| matches!(job, Job::Keeper(_)), 14);
        run.wait_until(FAULT_AT + Duration::from_secs(5), |_| None).unwrap();
        run.site.world.stop(tap);
        run.wait_until(FAULT_AT + Duration::from_secs(13), |_| None).unwrap();
        let story = &run.site.record.lock().story;
        story.iter().map(|(_, news)| news.clone()).find(|news| news.contains("spooled"))
    };
    // Some ingresses wait for the cluster instead.
    let last_words = [Duration::ZERO, Duration::MAX]
        .map(|full_until| runs().find_map(|run| stop_in_outage(run, full_until)).unwrap());
    let is_empty = last_words.each_ref().map(|words| words.ends_with(" 0 spooled"));
    assert_eq!(is_empty, [false, true], "{last_words:?}");
}

/// The first tap's receipt, and whether it has taken each frame of the wire.
fn receipt(run: Run) -> (SourceReceipt, bool) {
    let (record, frames) = (run.site.record.clone(), run.site.scenario.sources[0].files[0].len());
    assert_eq!(outcome(run).0, None);
    let receipt = record.lock().sources[0].tap.receipt.clone().unwrap();
    let is_whole = receipt.accepted == frames as u64 && receipt.blind_spans.is_empty();
    (receipt, is_whole)
}

/// A writer and a standby that overlap. The wire repeats one frame all the time, and keeps each
/// `kept`th of the others.
fn pair_amid_repeats(mirror_delays: [Time; 2], kept: usize) -> Run {
    let suits =
        |it: &Scenario| it.sources[0].feed == Feed::Live && it.sources[0].files[0].len() > 2_000;
    let (mut scenario, rng) = Scenario::long_and_calm(|it| suits(it) && !it.sources[0].has_repeats);
    let (start, source) = (scenario.trace.start_time(), &mut scenario.sources[0]);
    let mut wire = source.files[0].to_vec();
    add_repeats(
        &mut wire,
        start..start + 20 * SECOND,
        Repeats { round: 1, apart: SECOND / 250, kept },
    );
    (source.files, source.has_standby, source.mirror_delays) =
        (vec![wire.into()], true, mirror_delays);
    source.has_repeats = true;
    scenario.fault_level = FaultLevel::OneFault;
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(FAULT_AT * 2, |_| None).unwrap();
    run
}

/// That writer crashes, and later takes the source back.
fn takeovers(mirror_delays: [Time; 2], kept: usize) -> Run {
    let mut run = pair_amid_repeats(mirror_delays, kept);
    let writer = run.site.the(Job::Feeder(0));
    run.site.world.kill(writer);
    run.site.down_until[writer] = FAULT_AT * 3;
    run
}

/// The standby finds no mark, so it must not take over before the writer has sent all.
#[test]
fn a_writer_that_is_stopped_just_before_its_standby_has_no_frame_refused() {
    (0..12).into_par_iter().for_each(|step| {
        let mut run = pair_amid_repeats([0, 0], 0);
        let writer = run.site.the(Job::Feeder(0));
        for (id, at) in [(writer, 0), (writer + 1, step)] {
            run.wait_until(FAULT_AT * 2 + Duration::from_millis(20) * at, |_| None).unwrap();
            run.site.world.stop(id);
        }
        run.site.down_until[writer + 1] = Duration::MAX;
        let frames = run.site.scenario.sources[0].files[0].len() as u64;
        let (receipt, _) = receipt(run);
        assert_eq!((receipt.refused, receipt.accepted + receipt.missed), (0, frames), "{step}");
    });
}

#[test]
fn takeovers_are_whole_if_a_frame_is_unique_and_list_a_short_gap_if_none_is() {
    for delays in [[0, 0], [0, SECOND / 3], [0, 2 * SECOND], [2 * SECOND, 0]] {
        assert!(receipt(takeovers(delays, 100)).1, "{delays:?}");
        let (receipt, _) = receipt(takeovers(delays, 0));
        let gaps: Vec<_> = receipt.blind_spans.iter().map(|gap| gap.frames).collect();
        assert_eq!(gaps, [None], "{delays:?}");
    }
}

/// The standby holds those frames, but cannot tell them from the ones before.
#[test]
fn a_quick_restart_amid_equal_frames_counts_what_no_standby_can_place() {
    let mut run = pair_amid_repeats([0, 0], 0);
    run.site.world.kill(run.site.the(Job::Feeder(0)));
    let frames = run.site.scenario.sources[0].files[0].len() as u64;
    let (receipt, _) = receipt(run);
    assert!(receipt.missed > 0 && receipt.offered + receipt.missed == frames, "{receipt:?}");
}

/// The first tap has a standby whose mirror is late, and which overlaps its writer by now.
fn late_standbys(taps: usize, delay: Time, adjust: fn(&mut Scenario)) -> impl Iterator<Item = Run> {
    let is_busy_tap =
        |it: &Source| it.feed == Feed::Live && !it.has_repeats && it.files[0].len() > 2_000;
    let suits = move |it: &Scenario| {
        let has_halves = !it.trace.seed.is_multiple_of(3);
        has_halves && it.sources.len() == taps && it.sources.iter().all(is_busy_tap)
    };
    Scenario::all_long_and_calm(suits).map(move |(mut scenario, rng)| {
        scenario.sources.iter_mut().for_each(|source| source.mirror_delays = [0, 0]);
        if let [only] = &mut scenario.sources[..] {
            only.files[0] = both_halves(&only.files[0]).into();
        }
        (scenario.sources[0].has_standby, scenario.sources[0].mirror_delays) = (true, [0, delay]);
        scenario.fault_level = FaultLevel::OneFault;
        adjust(&mut scenario);
        let mut run = Run::new(Site::new(scenario, rng));
        run.wait_until(FAULT_AT * 2, |_| None).unwrap();
        run
    })
}

/// The first tap would not end without its dead machine, so an operator gives that up at the last.
fn give_up_at_the_end(mut run: Run) -> Run {
    run.wait_until(run.site.scenario.end_of(0), |_| None).unwrap();
    run.site.give_up_silent_streams(0);
    run
}

fn kill_writer(mut run: Run) -> Run {
    let writer = run.site.the(Job::Feeder(0));
    run.site.world.kill(writer);
    run.site.down_until[writer] = Duration::MAX;
    run
}

#[test]
fn a_late_mirror_stays_in_step_with_the_tap_that_has_the_other_halves() {
    for delay in [SECOND * 13 / 10, 2 * SECOND] {
        let run = || kill_writer(late_standbys(2, delay, |_| {}).next().unwrap());
        assert!(receipt(give_up_at_the_end(run())).1);
        assert_eq!(
            Bug::JumpAtSeam.during(|| outcome(give_up_at_the_end(run())).0),
            Some(check::Promise::Innocent)
        );
    }
}

/// The first tap has taken each frame, and given it the time at which it passed.
#[track_caller]
fn assert_keeps_the_wires_times(run: Run) {
    let (record, wire) = (run.site.record.clone(), run.site.scenario.sources[0].files[0].clone());
    assert!(receipt(give_up_at_the_end(run)).1);
    let batches = &record.lock().sources[0].tap.batches;
    let stamps = batches.values().flat_map(|batch| &batch.frames).map(|(time, _)| *time);
    let in_order = wire.iter().zip(stamps).filter(|(it, _)| it.frame().time == it.due());
    assert!(in_order.map(|(it, stamp)| stamp.abs_diff(it.due())).max() <= Some(10));
}

#[test]
fn a_late_mirror_keeps_the_wires_times_also_after_a_silence_or_a_change_of_rules() {
    let busy = || kill_writer(late_standbys(1, 2 * SECOND, |_| {}).next().unwrap());
    assert_keeps_the_wires_times(busy());

    let fall_silent = |scenario: &mut Scenario| {
        let (start, wire) = (scenario.trace.start_time(), &mut scenario.sources[0].files[0]);
        let silence = start + SECOND..start + 12 * SECOND;
        *wire = wire.iter().filter(|it| !silence.contains(&it.due())).cloned().collect();
    };
    let mut quiet = late_standbys(1, SECOND, fall_silent).next().unwrap();
    quiet.wait_until(FAULT_AT * 3, |_| None).unwrap();
    assert_keeps_the_wires_times(kill_writer(quiet));

    let read_much = |scenario: &mut Scenario| scenario.charter.rules = RuleSet::builtin();
    let mut run = kill_writer(late_standbys(2, 2 * SECOND, read_much).next().unwrap());
    run.wait_until(FAULT_AT * 4, |_| None).unwrap();
    let text = "rule few { on attempt_failed { alert client } }";
    let few = RuleSet::from_files(vec![("few.seine".into(), text.into())]);
    run.site.record.lock().requests.push_back(Request::SetRules(few));
    assert_keeps_the_wires_times(run);
}

#[test]
fn a_standby_fills_in_for_a_link_that_is_down_also_in_an_outage() {
    for (delay, down, outage) in [(0, 8, 0), (9, 8, 0), (13, 40, 0), (9, 20, 12)] {
        let [delay, down] = [delay, down].map(|tenths| tenths * SECOND / 10);
        let mut run = late_standbys(2, delay, |_| {}).next().unwrap();
        let writer = run.site.the(Job::Feeder(0));
        let (series, from) = (run.site.tap_machine(writer).unwrap().series, run.site.world.wall());
        let from = from + SECOND;
        run.site.record.lock().sources[0].tap.links_down.insert(series, from..from + down);
        cut_off(&mut run, |job| matches!(job, Job::Keeper(_)), outage);
        run.converge().and_then(|()| run.audit()).unwrap();
        let receipt = run.site.record.lock().sources[0].tap.receipt.clone().unwrap();
        let frames = run.site.scenario.sources[0].files[0].len() as u64;
        assert_eq!((receipt.accepted, &receipt.blind_spans[..]), (frames, &[][..]), "{down}");
    }
}

#[test]
fn what_a_writer_has_counted_as_dropped_is_not_sent_by_its_standby() {
    let overflow_and_fall_silent = |scenario: &mut Scenario| {
        let end = scenario.epoch() + (FAULT_AT * 2).as_nanos() as Time + SECOND;
        let source = &mut scenario.sources[0];
        let wire = source.files[0].iter().filter(|it| !(end..end + 5 * SECOND).contains(&it.due()));
        (source.files[0], source.ring_frames) = (wire.cloned().collect(), 60);
        scenario.fault_level = FaultLevel::Storm;
    };
    for delay in [0, SECOND] {
        let mut run = late_standbys(1, delay, overflow_and_fall_silent).next().unwrap();
        let writer = run.site.the(Job::Feeder(0));
        run.site.world.processes[writer].paused_until = FAULT_AT * 2 + Duration::from_millis(1_200);
        run.wait_until(FAULT_AT * 2 + Duration::from_secs(2), |_| None).unwrap();
        let frames = run.site.scenario.sources[0].files[0].len() as u64;
        let (receipt, _) = receipt(give_up_at_the_end(kill_writer(run)));
        assert!(receipt.kernel_drops > 0 && receipt.offered + receipt.kernel_drops == frames);
    }
}

#[test]
fn a_first_ingress_that_starts_in_an_outage_reads_its_ring_before_that_is_full() {
    let is_busy = |it: &Source| it.feed == Feed::Live && it.files[0].len() > 3_000;
    let (mut scenario, rng) = Scenario::long_and_calm(|it| is_busy(&it.sources[0]));
    (scenario.fault_level, scenario.charter.rules) = (FaultLevel::OneFault, RuleSet::builtin());
    (scenario.sources[0].ring_frames, scenario.sources[0].has_standby) = (800, false);
    let mut run = Run::new(Site::new(scenario, rng));
    cut_off(&mut run, |job| job == Job::Feeder(0), 5);
    assert_eq!(receipt(run).0.kernel_drops, 0);
}

#[test]
fn a_loss_beside_a_listed_gap_and_a_needless_gap_are_noticed() {
    let broken_by = |kept, tamper: fn(&mut TapRecord)| {
        let mut run = takeovers([0, 0], kept);
        run.converge().and_then(|()| run.audit()).unwrap();
        let record = &mut run.site.record.lock();
        tamper(&mut record.sources[0].tap);
        let violation = check::check(&run.site.scenario, record).unwrap_err();
        assert!(violation.detail.contains("frames were sent"), "{violation:?}");
        violation.promise
    };
    let forget_one = |tap: &mut TapRecord| tap.receipt.as_mut().unwrap().blind_spans.clear();
    assert_eq!(broken_by(0, forget_one), check::Promise::RefusalsCounted);
    let add_one = |tap: &mut TapRecord| {
        let (from_ns, cause) = (tap.starts[0] + 5 * SECOND, Blindness::NoCapture);
        let gap =
            BlindSpan { from_ns, until_ns: from_ns + SECOND, frames: None, cause, at_most: None };
        tap.receipt.as_mut().unwrap().blind_spans.push(gap);
    };
    assert_eq!(broken_by(1, add_one), check::Promise::Whole);
}

#[test]
fn a_spool_is_dated_rightly_whatever_the_clocks_of_its_ingresses_said() {
    for errors in [[3_600, 0], [0, -31_536_000], [-3_600, 5]] {
        let mut run = runs().next().unwrap();
        let tap = run.site.the(Job::Feeder(0));
        run.site.spool_by_clocks(tap, errors.map(|error| error * SECOND as i64), false);
        run.site.record.lock().sources[0].tap.was_unwatched = true;
        let (receipt, _) = receipt(run);
        let is_short = |gap: &BlindSpan| gap.length() < SECOND * 3 / 2 && gap.frames.is_some();
        assert!(receipt.blind_spans.iter().all(is_short), "{errors:?}: {receipt:?}");
    }
}

#[test]
fn keepers_that_return_with_slow_clocks_go_on_from_the_taps_time() {
    for error_s in [-4, -1_800] {
        let mut run = runs().next().unwrap();
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.kill(id);
            run.site.world.processes[id].wall_error_ns = error_s * SECOND as i64;
            run.site.down_until[id] = FAULT_AT + Duration::from_secs(5);
        }
        run.wait_until(FAULT_AT + Duration::from_secs(14), |_| None).unwrap();
        let behind = run.site.world.wall().saturating_sub(run.status().saved_ns);
        assert!(behind < 2 * SECOND, "{error_s}: {behind} ns");
    }
}

#[test]
fn no_batch_passes_the_keepers_clocks_even_from_an_ingress_that_trusts_its_own() {
    let mut run = runs().next().unwrap();
    Bug::TrustOwnClock.during(|| {
        for id in run.site.running(|job| matches!(job, Job::Feeder(_))) {
            run.site.world.kill(id);
            run.site.world.processes[id].wall_error_ns = 10 * SECOND as i64;
        }
        run.wait_until(FAULT_AT + Duration::from_secs(8), |_| None).unwrap();
    });
    let (status, wall) = (run.status(), run.site.world.wall());
    let furthest = status.sources.iter().map(|source| source.end_ns).max().unwrap();
    assert!(furthest < wall + 2 * SECOND, "{} ns ahead", furthest - wall);
}

/// One tap with a wire that never pauses, in a run that may lose frames.
fn steady_tap(adjust: impl FnOnce(&mut Scenario)) -> Run {
    let is_steady = |it: &Source| {
        let has_no_pause = it.files[0].is_sorted_by(|a, b| b.due() - a.due() < SECOND / 2);
        it.feed == Feed::Live && !it.has_repeats && it.files[0].len() > 3_000 && has_no_pause
    };
    let (mut scenario, rng) = Scenario::long_and_calm(|it| is_steady(&it.sources[0]));
    scenario.fault_level = FaultLevel::Storm;
    (scenario.sources[0].has_standby, scenario.sources[0].mirror_delays) = (false, [0, 0]);
    adjust(&mut scenario);
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(FAULT_AT, |_| None).unwrap();
    run
}

#[test]
fn frames_that_were_thinned_for_older_rules_never_give_a_wrong_answer() {
    let only = |events: &str| {
        let text = format!("rule only {{ on {events} {{ alert client, client_port }} }}");
        RuleSet::from_files(vec![("only.seine".into(), text)])
    };
    let refusals = |spool_bytes| {
        let mut run = steady_tap(|scenario| {
            scenario.charter.rules = only("attempt_failed");
            scenario.sources[0].spool_bytes = spool_bytes;
        });
        let tap = run.site.the(Job::Feeder(0));
        run.site.tap_machine(tap).unwrap().spool.lock().lacks_memory = Some(true);
        run.site.down_until[tap] = FAULT_AT + Duration::from_secs(4);
        run.site.world.stop(tap);
        run.wait_until(FAULT_AT + Duration::from_secs(3), |_| None).unwrap();
        let reading = only("tls_hello, dns_query, login_failed");
        run.site.record.lock().requests.push_back(Request::SetRules(reading));
        cut_off(&mut run, |job| job == Job::Feeder(0), 10);
        let (receipt, _) = receipt(run);
        assert!(receipt.accepted > receipt.refused, "{receipt:?}");
        Vec::from_iter(receipt.refusals.iter().map(|range| range.reason))
    };
    assert_eq!(refusals(1 << 30), []);
    assert!(
        refusals(256 << 10).contains(&Refusal::Late),
        "that spool has no room for whole frames"
    );
}

#[test]
fn what_a_standby_dropped_before_its_takeover_is_not_counted_against_the_source() {
    for (delay, wakes_after_ms) in [(0, 0), (0, 3_500), (SECOND / 3, 700), (SECOND / 3, 3_500)] {
        let mut run = steady_tap(|scenario| {
            let source = &mut scenario.sources[0];
            (source.has_standby, source.mirror_delays, source.ring_frames) =
                (true, [0, delay], 200);
        });
        let (writer, dies_at) = (run.site.the(Job::Feeder(0)), FAULT_AT * 3);
        run.site.world.processes[writer + 1].paused_until =
            dies_at + Duration::from_millis(wakes_after_ms);
        run.wait_until(dies_at, |_| None).unwrap();
        run.site.world.kill(writer);
        run.site.down_until[writer] = Duration::MAX;
        run.wait_until(dies_at + Duration::from_secs(8), |_| None).unwrap();
        run.site.give_up_silent_streams(0);
        assert!(!receipt(run).1 || wakes_after_ms == 0, "the ring has not overflowed");
    }
}
