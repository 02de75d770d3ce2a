//! Faults of live taps that last longer than those of a seed.

use std::time::Duration;

use seine_cluster::Bug;

use crate::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source, WARM_UP};
use crate::site::{Job, Site};
use crate::world::{LinkFault, Side};

const FAULT_AT: Duration = WARM_UP.saturating_add(Duration::from_secs(2));

/// The first few runs with 20 s of traffic on two live taps that have no standby, at the fault's start.
fn runs() -> impl Iterator<Item = Run> {
    let suits = |scenario: &Scenario| {
        let is_lone_tap = |source: &Source| source.feed == Feed::Live && !source.has_standby;
        scenario.sources.len() == 2 && scenario.sources.iter().all(is_lone_tap)
    };
    Scenario::all_long_and_calm(suits).take(3).map(|(mut scenario, rng)| {
        scenario.fault_level = FaultLevel::OneFault;
        let mut run = Run::new(Site::new(scenario, rng));
        run.wait_until(FAULT_AT, |_| None).unwrap();
        run
    })
}

fn cut_off(run: &mut Run, is_it: impl Fn(Job) -> bool, seconds: u64) {
    let (side, until) =
        (Side::from_iter(run.site.all(is_it)), FAULT_AT + Duration::from_secs(seconds));
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
    run.site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
}

/// The promise that a run breaks first, and its slowest alert in whole seconds.
fn outcome(mut run: Run) -> (Option<check::Promise>, u64) {
    run.converge().and_then(|()| run.audit()).unwrap();
    let (scenario, record) = (&run.site.scenario, &run.site.record.lock());
    let broken = check::check(scenario, record).err();
    let broken = broken.inspect(|violation| println!("{violation:?}")).map(|broken| broken.promise);
    (broken, check::slowest_alert(scenario, record).as_secs())
}

#[test]
fn a_tap_that_is_cut_off_or_paused_for_twelve_seconds_is_whole_and_in_time() {
    for (mut cut, mut paused) in runs().zip(runs()) {
        cut_off(&mut cut, |job| job == Job::Feeder(0), 12);
        let tap = paused.site.the(Job::Feeder(0));
        paused.site.world.processes[tap].paused_until = FAULT_AT + Duration::from_secs(12);
        assert_eq!([cut, paused].map(|run| outcome(run).0), [None, None]);
    }
}

#[test]
fn others_go_on_in_time_without_a_tap_that_stays_away_and_its_late_frames_are_counted() {
    for mut run in runs() {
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
fn taps_are_whole_through_an_outage_of_any_length() {
    let outages: [fn(Job) -> bool; 3] = [
        |job| matches!(job, Job::Feeder(_)),
        |job| matches!(job, Job::Worker(_)),
        |job| matches!(job, Job::Keeper(_)),
    ];
    for (mut run, away) in runs().zip(outages) {
        cut_off(&mut run, away, 45);
        // Only the delay breaks a promise, and it is checked last.
        assert_eq!(outcome(run).0, Some(check::Promise::OnTime));
    }
}

#[test]
fn a_frame_that_the_spool_lets_go_is_caught() {
    let mut run = runs().next().unwrap();
    cut_off(&mut run, |job| matches!(job, Job::Feeder(_)), 10);
    assert_eq!(Bug::ForgetUnsentChunks.during(|| outcome(run)).0, Some(check::Promise::Whole));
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
