//! One ingress of a tap is told to stop while another is away.

use std::time::Duration;

use rayon::prelude::*;
use seine_cluster::Request;
use seine_cluster::status::Standing;
use seine_model::SECOND;
use seine_rules::RuleSet;

use super::scouts::pause;
use super::waiting::{after, kill, receipts, stall, taps};
use super::{FAULT_AT, cut, outcome};
use crate::run::Run;
use crate::site::Job;
use crate::world::ProcessId;

/// By then the captures overlap.
const AWAY_FROM: f64 = 4.0;

/// Two taps at that time, and the first one's writer and standby.
fn pair(seconds: u64) -> (Run, [ProcessId; 2]) {
    pair_of(false, seconds)
}

fn pair_of(neighbours: bool, seconds: u64) -> (Run, [ProcessId; 2]) {
    let mut run = taps(2, seconds, |it| {
        (it.sources[0].has_standby, it.sources[0].are_neighbours) = (true, neighbours);
    });
    after(&mut run, AWAY_FROM);
    let writer = run.site.the(Job::Feeder(0));
    (run, [writer, writer + 1])
}

fn away_for(seconds: f64) -> Duration {
    FAULT_AT + Duration::from_secs_f64(AWAY_FROM + seconds)
}

fn stop_for_good(run: &mut Run, id: ProcessId, second: f64) {
    after(run, AWAY_FROM + second);
    run.site.world.stop(id);
    run.site.down_until[id] = Duration::MAX;
}

fn lost_frames(run: Run) -> u64 {
    run.site.scenario.sources[0].files[0].len() as u64 - receipts(run)[0].accepted
}

fn standing(run: &Run) -> Standing {
    let name = &run.site.scenario.sources[0].name;
    run.status().sources.iter().find(|it| it.name == *name).unwrap().standing
}

#[test]
fn no_stop_costs_the_frames_of_an_ingress_that_is_away() {
    (0..160).into_par_iter().for_each(|seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut run, mut both) = pair(26);
        rng.shuffle(&mut both);
        let [away, stopped] = both;
        // Many return just as the other takes over or leaves.
        let stop_at = rng.f64() * if rng.bool() { 2.0 } else { 8.0 };
        let back_at = stop_at + rng.f64() * if rng.bool() { 3.0 } else { 12.0 };
        match rng.bool() {
            true => cut(&mut run, [away], away_for(back_at)),
            false => run.site.world.processes[away].paused_until = away_for(back_at),
        }
        run.site.down_until[away] = Duration::MAX;
        if rng.u8(..3) == 0 {
            after(&mut run, AWAY_FROM + stop_at * rng.f64());
            let leader = run.site.jobs[run.leader_of("control")];
            kill(&mut run, leader, Duration::MAX);
        }
        stop_for_good(&mut run, stopped, stop_at);
        after(&mut run, AWAY_FROM + 21.0);
        assert_eq!(lost_frames(run), 0, "{seed}");
    });
}

#[test]
fn the_last_ingress_ends_the_source_after_the_others_crash() {
    let cases = [(0, 0.0), (0, 1.0), (0, 5.0), (1, 0.0), (1, 1.0)];
    for ((crashed, stop_at), can_tell) in cases.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (mut run, both) = pair_of(can_tell, 26);
        run.site.world.kill(both[crashed]);
        run.site.down_until[both[crashed]] = Duration::MAX;
        stop_for_good(&mut run, both[1 - crashed], stop_at);
        after(&mut run, AWAY_FROM + 13.0);
        if !can_tell {
            // Alerts begin to wait only with the stop.
            after(&mut run, AWAY_FROM + stop_at + 13.0);
            assert_eq!((standing(&run), pause(&run).as_secs()), (Standing::Open, 0));
            run.site.give_up_silent_streams(0);
            after(&mut run, AWAY_FROM + stop_at + 15.0);
        }
        assert_eq!((standing(&run), stall(&run)), (Standing::Ended, 0), "{crashed} {stop_at}");
    }
}

#[test]
fn a_standby_that_returns_only_to_be_stopped_answers_for_its_predecessor() {
    let is_left_open = |&runs_for_ms: &u32| {
        let (mut run, [writer, standby]) = pair(26);
        run.site.world.cut_power(standby);
        run.site.down_until[standby] = away_for(0.9);
        stop_for_good(&mut run, standby, 1.0 + f64::from(runs_for_ms) / 1e3);
        stop_for_good(&mut run, writer, 2.2);
        after(&mut run, AWAY_FROM + 17.0);
        standing(&run) != Standing::Ended
    };
    let left_open = Vec::from_iter([0, 50, 100, 200, 400, 800].into_iter().filter(is_left_open));
    assert!(left_open.is_empty(), "left open after {left_open:?} ms");
}

#[test]
fn two_that_are_stopped_just_before_the_keepers_wake_end_the_source() {
    (0..40).into_par_iter().for_each(|seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut run, both) = pair(20);
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.processes[id].paused_until = away_for(3.0);
        }
        run.site.world.processes[both[1]].paused_until = away_for(3.0 + rng.f64());
        both.into_iter().for_each(|id| stop_for_good(&mut run, id, 1.5));
        after(&mut run, AWAY_FROM + 15.0);
        assert_eq!(standing(&run), Standing::Ended, "{seed}");
    });
}

#[test]
fn a_new_leader_that_hears_two_ingresses_still_waits_for_a_third() {
    let (mut run, [writer, standby]) = pair(30);
    cut(&mut run, [standby], away_for(12.0));
    after(&mut run, AWAY_FROM + 1.0);
    let leader = run.site.jobs[run.leader_of("control")];
    kill(&mut run, leader, Duration::MAX);
    kill(&mut run, Job::Feeder(0), away_for(4.0));
    after(&mut run, AWAY_FROM + 4.0);
    run.site.start(writer + 2);
    assert_eq!(lost_frames(run), 0);
}

#[test]
fn a_displaced_writer_stays_until_the_journal_has_its_frames() {
    let (mut run, [writer, standby]) = pair(20);
    cut(&mut run, [writer], away_for(5.0));
    run.site.down_until[writer] = Duration::MAX;
    after(&mut run, AWAY_FROM + 4.9);
    run.site.world.cut_power(standby);
    run.site.down_until[standby] = away_for(10.0);
    assert_eq!(lost_frames(run), 0);
}

#[test]
fn a_standby_that_restarted_in_an_outage_waits_for_the_spool_of_a_crashed_writer() {
    let (mut run, [writer, standby]) = pair(45);
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.processes[id].paused_until = away_for(8.0);
    }
    for (id, at, back_at) in [(standby, 3.0, 3.5), (writer, 7.0, 38.0)] {
        after(&mut run, AWAY_FROM + at);
        run.site.world.kill(id);
        run.site.down_until[id] = away_for(back_at);
    }
    assert_eq!(lost_frames(run), 0);
}

/// The standby is cut off for so long, and 1 s into that the writer's link goes down.
fn link_down_beside_a_cut(down_seconds: u64, cut_seconds: f64) -> Run {
    let (mut run, [writer, standby]) = pair(25);
    let (series, from) = (run.site.tap_machine(writer).unwrap().series, run.site.world.wall());
    let down = from + SECOND..from + (1 + down_seconds) * SECOND;
    run.site.record.lock().sources[0].tap.links_down.insert(series, down);
    cut(&mut run, [standby], away_for(cut_seconds));
    run
}

#[test]
fn a_writer_whose_link_goes_down_waits_for_a_standby_until_that_is_given_up() {
    for down_seconds in [1, 4, 15] {
        for cut_seconds in [3.0, 6.0, 10.0] {
            assert_eq!(lost_frames(link_down_beside_a_cut(down_seconds, cut_seconds)), 0);
        }
        let mut run = link_down_beside_a_cut(down_seconds, 30.0);
        after(&mut run, AWAY_FROM + 15.0);
        assert_eq!(pause(&run).as_secs(), 0, "{down_seconds}");
        run.site.give_up_silent_streams(0);
        after(&mut run, AWAY_FROM + 18.5);
        assert_eq!(stall(&run), 0, "{down_seconds}");
    }
}

#[test]
fn either_ingress_can_be_stopped_while_both_links_are_down() {
    for stopped in [0, 1] {
        let (mut run, both) = pair(30);
        for id in both {
            let (series, from) = (run.site.tap_machine(id).unwrap().series, run.site.world.wall());
            run.site.record.lock().sources[0]
                .tap
                .links_down
                .insert(series, from..from + 20 * SECOND);
        }
        stop_for_good(&mut run, both[stopped], 3.0);
        assert_eq!(stall(&run), 0);
        after(&mut run, AWAY_FROM + 12.0);
        assert_eq!((run.site.world.is_up(both[stopped]), stall(&run)), (false, 0), "{stopped}");
    }
}

/// One ingress is cut off for 10 s. So long into that a rule comes to read more, and then the
/// other crashes.
fn lost_to_a_new_rule(away: usize, applied_at: f64) -> u64 {
    let (mut run, both) = pair(25);
    cut(&mut run, [both[away]], away_for(10.0));
    after(&mut run, AWAY_FROM + applied_at);
    let text = r#"rule needle { on datagram r"needle" port 53 { alert client } }"#;
    let rules = RuleSet::from_files(vec![("needle.seine".into(), text.into())]);
    run.site.record.lock().requests.push_back(Request::SetRules(rules));
    after(&mut run, AWAY_FROM + 7.0);
    run.site.world.kill(both[1 - away]);
    run.site.down_until[both[1 - away]] = away_for(16.0);
    let (record, frames) = (run.site.record.clone(), run.site.scenario.sources[0].files[0].len());
    outcome(run);
    frames as u64 - record.lock().sources[0].tap.receipt.as_ref().unwrap().accepted
}

#[test]
fn an_ingress_that_is_cut_off_keeps_what_new_rules_read() {
    for (away, applied_at) in [(0, 3.0), (1, 3.0), (1, 0.0)] {
        assert_eq!(lost_to_a_new_rule(away, applied_at), 0, "{away} {applied_at}");
    }
}

#[test]
fn a_link_that_flaps_gives_up_no_standby_that_stays_away() {
    let run = link_down_beside_a_cut(1, 16.0);
    let (record, frames) = (run.site.record.clone(), run.site.scenario.sources[0].files[0].len());
    outcome(run);
    let accepted = record.lock().sources[0].tap.receipt.as_ref().unwrap().accepted;
    assert!(accepted == frames as u64, "its frames are given up");
}

#[test]
fn a_stop_gives_up_no_ingress_that_is_away_for_over_a_minute() {
    let (mut run, [writer, standby]) = pair(80);
    cut(&mut run, [writer], away_for(70.0));
    stop_for_good(&mut run, standby, 63.0);
    assert!(lost_frames(run) == 0, "its frames are given up");
}
