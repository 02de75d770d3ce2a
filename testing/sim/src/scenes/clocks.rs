//! Keepers whose clocks are wrong, and are set while they are down.

use std::time::Duration;

use rayon::prelude::*;
use seine_cluster::status::{ProblemKind, Status};
use seine_model::{SECOND, Time};

use super::wires::{QUIET, Wire, honest_clients, honest_halves, scan, scanners};
use super::{EAST, Mirror, Scene, WEST, stage};
use crate::world::{LinkFault, ProcessId, Side};

const DAY: f64 = 86_400.0;

impl Scene {
    fn set_clocks(&mut self, keepers: &[ProcessId], error: f64) {
        self.run.site.record.lock().keeper_clocks_were_set = true;
        for &id in keepers {
            self.run.site.world.processes[id].wall_error_ns = (error * 1e9) as i64;
        }
    }

    fn reboot(&mut self, keepers: &[ProcessId], down_for: f64, clock_error: f64) {
        self.set_clocks(keepers, clock_error);
        self.restart(keepers, down_for);
        self.wait_for_keepers();
    }

    fn times_of_frames(&self, tap: usize) -> Vec<Time> {
        let record = self.run.site.record.lock();
        let frames = record.sources[tap].tap.shipments().flat_map(|batch| &batch.frames);
        frames.map(|(time, _)| *time).collect()
    }

    #[track_caller]
    fn assert_halves_are_in_step(&self) {
        let [tries, answers] = [EAST, WEST].map(|tap| self.times_of_frames(tap));
        let apart = tries.iter().step_by(60).zip(answers.iter().step_by(30));
        let furthest = apart.map(|(asked, answered)| asked.abs_diff(*answered)).max();
        assert!(furthest.unwrap() < SECOND / 10, "{furthest:?} ns apart");
    }

    #[track_caller]
    fn assert_alerts_keep_their_times(&self, within: f64) {
        for named in self.named() {
            // A probe has failed once it has had no answer for a second.
            assert!((named.dated - 1.0 - named.scanned).abs() <= within, "{named:?}");
        }
    }
}

fn names_a_lag(status: &Status) -> bool {
    let mut offsets = status.named_problems.iter().filter(|it| it.kind == ProblemKind::ClockOffset);
    offsets.any(|it| it.text.contains("stop every tap"))
}

/// One scan has half of its probes at second 0 and half at this one, when another has them all.
fn scan_that_spans(second: f64) -> Wire {
    let spanning = scan(1, 0);
    vec![(0.0, spanning[..13].to_vec()), (second, [&spanning[13..], &scan(2, 0)].concat())]
}

#[test]
fn the_lead_moves_between_clocks_that_are_a_little_off() {
    stage(3, 1, [scanners(1, 0.1, 0.0..7.0)]).play(|scene| {
        scene.reboot(&[1], 0.0, 0.2);
        scene.reboot(&[0], 0.0, -0.2);
        scene.at(-1.0);
        scene.writer(EAST);
        scene.at(1.0);
        assert_eq!(scene.leader("control"), 0);
        scene.restart(&[0], 2.0);
        scene.at(10.0);
        scene.assert_alerts_keep_their_times(5.0);
    });
}

#[test]
fn the_leader_reboots_beside_a_clock_that_is_five_seconds_slow() {
    stage(3, 1, [scanners(1, 0.1, 0.0..18.0)]).play(|scene| {
        scene.reboot(&[2], 0.0, -5.0);
        scene.writer(EAST);
        scene.at(1.0);
        assert_eq!(scene.leader("control"), 0);
        scene.restart(&[0], 12.0);
        scene.at(21.5);
        scene.assert_alerts_keep_their_times(5.0);
    });
}

#[test]
fn the_leader_reboots_beside_a_clock_that_is_a_day_slow() {
    stage(3, 1, [scan_that_spans(13.0)]).play(|scene| {
        scene.reboot(&[2], 0.0, -DAY);
        scene.writer(EAST);
        scene.at(2.0);
        assert_eq!(scene.leader("control"), 0);
        scene.restart(&[0], 4.0);
        scene.at(33.0);
        scene.assert_alerts_keep_their_times(5.0);
    });
}

#[test]
fn all_clocks_are_a_day_slow_and_are_then_put_right_or_nearly_so() {
    for (error, from, until) in [(0.0, 2.0, 15.0), (-60.0, 1.0, 12.0)] {
        stage(3, 1, [scan_that_spans(until)]).play(|scene| {
            scene.writer(EAST);
            scene.at(from);
            scene.reboot(&scene.keepers(), 0.0, -DAY);
            scene.pass(4.0);
            scene.reboot(&scene.keepers(), 0.0, error);
            scene.at(until + 20.0);
            scene.assert_alerts_keep_their_times(5.0);
        });
    }
}

#[test]
fn the_lead_over_slow_clocks_outlasts_a_longer_outage() {
    stage(3, 1, [vec![(30.0, scan(1, 0))]]).play(|scene| {
        scene.writer(EAST);
        scene.at(0.0);
        scene.reboot(&scene.keepers(), 0.0, -8.0);
        scene.pass(4.0);
        scene.reboot(&scene.keepers(), 10.0, -8.0);
        scene.at(33.0);
        assert_eq!(scene.named().len(), 1);
    });
}

#[test]
fn the_lead_over_slow_clocks_outlasts_an_outage_in_which_the_ingress_is_replaced() {
    stage(3, 1, [scanners(1, 0.5, 0.0..35.0)]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress_beside(old, false);
        scene.at(-4.0);
        scene.reboot(&scene.keepers(), 0.0, -60.0);
        scene.at(2.0);
        scene.kill(&scene.keepers());
        scene.at(8.0);
        scene.start(&[new]);
        scene.at(10.0);
        scene.stop(old);
        scene.at(16.0);
        scene.start(&scene.keepers());
        scene.at(39.0);
        scene.assert_accepts_every_frame();
        assert_eq!(scene.named().len(), 70);
    });
}

#[test]
fn the_only_witness_of_an_outage_is_heard_five_seconds_late() {
    let wire = [scanners(1, 0.2, 0.0..32.0), honest_clients(0.2, 0.0..32.0)].concat();
    stage(3, 2, [wire, QUIET]).play(|scene| {
        let [east, west] = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(2.0);
        scene.set_clocks(&scene.keepers(), -1_800.0);
        scene.restart(&[0, 1, 2, west], 8.0);
        scene.pause(&[east], 5.0);
        scene.at(44.0);
        for named in scene.named().iter().filter(|it| it.scanned >= 30.0) {
            assert!(named.read - named.scanned <= 3.0, "{named:?}");
        }
    });
}

#[test]
fn a_standby_that_was_paused_while_time_ran_slow_does_not_throw_it_ahead() {
    let wire = [scanners(1, 0.25, 0.0..60.0), honest_clients(0.25, 0.0..60.0)].concat();
    // A second tap is away from before the restart, so that the horizon stands.
    for wires in [vec![wire.clone()], vec![wire, QUIET]] {
        let has_west = wires.len() == 2;
        stage(3, 2, wires).play(|scene| {
            let (writer, west) = (scene.writer(EAST), has_west.then(|| scene.writer(WEST)));
            let standby = scene.ingress_beside(writer, true);
            scene.at(-2.0);
            scene.start(&[standby]);
            scene.at(0.5);
            scene.kill(west.as_slice());
            scene.at(1.0);
            scene.set_clocks(&scene.keepers(), -1_800.0);
            scene.restart(&scene.keepers(), 0.5);
            scene.at(10.0);
            scene.pause(&[standby], 40.0);
            scene.at(55.0);
            if has_west {
                scene
                    .request(seine_cluster::Request::Seal { source: "tap1".into(), session: None });
            }
            scene.at(64.0);
            assert_eq!(scene.named().len(), 240);
        });
    }
}

#[test]
fn a_tap_that_is_cut_off_while_the_clocks_are_wrong_stays_in_step() {
    // Each cuts off the tap whose answers would come late, or whose tries early.
    cut_off_while_the_clocks_are_wrong([
        (-20.0, 1.0, WEST),
        (20.0, 1.0, EAST),
        (-20.0, 20.0, WEST),
        (20.0, 20.0, EAST),
        (120.0, 20.0, EAST),
    ]);
}

#[test]
fn taps_stay_within_a_tenth_of_a_second_in_a_slew() {
    cut_off_while_the_clocks_are_wrong((0..16).map(|step| (-20.0, f64::from(step) * 0.93, WEST)));
}

/// Each tap hears of the correction at a moment of its own, and so is ahead by another amount.
#[test]
fn taps_begin_a_slew_together_whenever_they_hear_of_it() {
    let cases = [21, 40].into_iter().flat_map(|step| (12..400_u16).step_by(step));
    Vec::from_iter(cases).into_par_iter().for_each(|case| {
        println!("case {case}");
        let error = [-20.0, -0.2, -0.4, -20.0][usize::from(case % 4)];
        stage(3, 1, honest_halves(0.5, 0.0..16.0)).play(|scene| {
            let taps = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(f64::from(case) * 0.0071);
            scene.keepers().into_iter().for_each(|it| scene.reboot(&[it], 0.0, error));
            if let Some(cut) = (case % 3).checked_sub(1) {
                scene.pass(f64::from(case % 7) * 0.5);
                scene.cut_off(taps[usize::from(cut)], 3.0);
            }
            scene.at(18.0);
            scene.assert_halves_are_in_step();
        });
    });
}

#[test]
fn a_new_leader_lets_no_tap_leap_before_it_has_heard_them_all() {
    cut_off_while_the_clocks_are_wrong((0..4).map(|step| (120.0, 19.0 + f64::from(step), EAST)));
}

fn cut_off_while_the_clocks_are_wrong(cases: impl IntoIterator<Item = (f64, f64, usize)>) {
    Vec::from_iter(cases).into_par_iter().for_each(|(error, set_at, cut)| {
        println!("{error} s at {set_at}");
        stage(3, 1, honest_halves(0.5, 0.0..75.0)).play(|scene| {
            let taps = [EAST, WEST].map(|tap| scene.writer(tap));
            let set = |scene: &mut Scene| {
                scene.at(set_at);
                scene.keepers().into_iter().for_each(|it| scene.reboot(&[it], 0.0, error));
            };
            (set_at < 18.0).then(|| set(scene));
            scene.at(18.0);
            scene.cut_off(taps[cut], 40.0);
            (set_at > 18.0).then(|| set(scene));
            scene.at(80.0);
            scene.assert_accepts_every_frame();
            assert_eq!(scene.run.status().alerts, 0);
            scene.assert_halves_are_in_step();
            let lag = (scene.wall() as f64 - scene.run.status().horizon_ns as f64) / 1e9;
            assert!((lag - 0.2) * error < 0.0, "the correction goes on: {lag}");
        });
    });
}

#[test]
fn slow_clocks_are_partly_put_right_in_an_outage_in_which_the_only_ingress_restarts() {
    stage(3, 1, [scan_that_spans(15.0)]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress(EAST, Mirror::First, false);
        scene.at(-6.0);
        scene.reboot(&scene.keepers(), 0.0, -3_600.0);
        scene.at(2.0);
        scene.stop(old);
        scene.wait_for_exit(old, 5.0);
        scene.kill(&scene.keepers());
        scene.start(&[new]);
        scene.reboot(&scene.keepers(), 2.0, -60.0);
        scene.at(25.0);
        scene.assert_alerts_keep_their_times(5.0);
    });
}

#[test]
fn clocks_that_leap_hide_no_scan_and_name_no_client_whose_answers_come_after_that() {
    let slow_clients = || {
        let [requests, answers] = honest_halves(0.1, 0.0..14.0);
        let is_syn = |burst: &[Vec<u8>]| burst[0][47] == seine_model::tcp::SYN;
        let slow = |(at, burst): (f64, Vec<_>)| (if is_syn(&burst) { at } else { at + 0.7 }, burst);
        [requests, answers].map(|wire| Wire::from_iter(wire.into_iter().map(slow)))
    };
    let scans = [scanners(1, 0.1, 0.0..14.0), honest_clients(0.1, 0.05..14.0)].concat();
    let stages = [vec![scans], vec![slow_clients().concat()], slow_clients().into()];
    for (wires, alerts) in stages.into_iter().zip([140, 0, 0]) {
        stage(3, 1, wires.clone()).play(|scene| {
            (0..wires.len()).for_each(|tap| _ = scene.writer(tap));
            scene.at(3.0);
            scene.reboot(&scene.keepers(), 0.0, 4_200.0);
            scene.at(17.0);
            scene.assert_accepts_every_frame();
            assert!(scene.run.status().horizon_ns < scene.wall() + SECOND);
            assert!(names_a_lag(&scene.run.status()));
            let record = scene.run.site.record.lock();
            let named =
                record.alerts.values().filter(|(it, _)| it.alert.rule == "address_scan").count();
            drop(record);
            assert_eq!(named, alerts);
        });
    }
}

#[test]
fn a_tap_that_is_expected_while_the_clocks_are_wrong_stays_in_step() {
    stage(3, 1, honest_halves(0.5, 12.0..56.0)).play(|scene| {
        let (_, west) = (scene.writer(EAST), scene.ingress(WEST, Mirror::First, false));
        scene.at(0.0);
        scene.reboot(&scene.keepers(), 0.0, 20.0);
        scene.at(9.0);
        scene.expect(WEST);
        scene.at(11.0);
        scene.cut_off(west, 45.0);
        scene.start(&[west]);
        scene.at(66.0);
        scene.assert_accepts_every_frame();
        assert_eq!(scene.run.status().alerts, 0);
    });
}

#[test]
fn a_handover_at_a_leap_counts_each_frame_once() {
    for (outage, nth) in [false, true].into_iter().flat_map(|it| (0..3).map(move |nth| (it, nth))) {
        println!("{outage} {nth}");
        stage(3, 1, [super::wires::filler(0.01, 2, 0.0..22.0)]).play(|scene| {
            let old = scene.writer(EAST);
            let new = scene.ingress_beside(old, false);
            scene.at(1.0);
            if outage {
                scene.kill(&scene.keepers());
                scene.start(&[new]);
                scene.reboot(&scene.keepers(), 10.0 + 0.07 * f64::from(nth), 20.0);
            } else {
                scene.reboot(&scene.keepers(), 0.0, 20.0);
                scene.at(10.0 + 0.07 * f64::from(nth));
                scene.kill(&[scene.leader("control")]);
                scene.start(&[new]);
            }
            scene.at(25.0);
            scene.assert_accepts_every_frame();
        });
    }
}

#[test]
fn a_tap_that_starts_just_as_the_clocks_leap_makes_no_other_leap() {
    for late_by in [0.0, 0.5, 1.0, 1.3, 1.6] {
        stage(3, 1, [scanners(1, 0.1, 0.0..12.0), QUIET]).play(|scene| {
            let (east, west) = (scene.writer(EAST), scene.ingress(WEST, Mirror::First, false));
            scene.at(2.0);
            scene.kill(&scene.keepers());
            scene.start(&[west]);
            scene.set_clocks(&scene.keepers(), 20.0);
            scene.at(4.0);
            scene.cut_off(east, late_by);
            scene.start(&scene.keepers());
            scene.at(15.0);
            scene.assert_accepts_every_frame();
            scene.assert_alerts_keep_their_times(1.0);
        });
    }
}

#[test]
fn a_lag_outlasts_restarts_of_the_keepers_and_of_one_tap_and_ends_once_all_taps_are_stopped() {
    stage(3, 1, [scan_that_spans(20.0), QUIET]).play(|scene| {
        let taps = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(1.0);
        scene.reboot(&scene.keepers(), 0.0, 4_200.0);
        scene.at(6.0);
        scene.cut_off(taps[EAST], 8.0);
        scene.restart(&[0, 1, 2, taps[WEST]], 1.0);
        scene.at(16.0);
        scene.stop_and_start(taps[WEST]);
        scene.at(25.0);
        scene.assert_accepts_every_frame();
        scene.assert_alerts_keep_their_times(1.0);
        assert!(names_a_lag(&scene.run.status()));

        taps.into_iter().for_each(|tap| scene.stop(tap));
        taps.into_iter().for_each(|tap| scene.wait_for_exit(tap, 10.0));
        scene.pass(0.5);
        scene.start(&taps);
        let clocks = scene.wall() + 4_200 * SECOND;
        scene.until(5.0, |status| status.saved_ns > clocks && !names_a_lag(status));
    });
}

#[test]
fn an_ingress_that_took_over_in_an_outage_goes_on_by_its_spool_though_the_clocks_have_leapt() {
    stage(3, 1, [scanners(1, 0.25, 0.0..22.0)]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress_beside(old, false);
        scene.at(2.0);
        scene.kill(&scene.keepers());
        scene.start(&[new]);
        scene.at(4.0);
        scene.stop(old);
        scene.wait_for_exit(old, 8.0);
        scene.reboot(&scene.keepers(), 1.0, 4_200.0);
        scene.at(26.0);
        scene.assert_accepts_every_frame();
        scene.assert_alerts_keep_their_times(1.0);
    });
}

#[test]
fn a_tap_carries_the_time_through_an_outage_that_came_before_its_first_batch() {
    stage(3, 1, [scanners(1, 0.5, 0.3..14.0), QUIET]).play(|scene| {
        let earlier = scene.writer(WEST);
        scene.at(-5.0);
        scene.stop(earlier);
        let old = scene.ingress(EAST, Mirror::First, false);
        let new = scene.ingress_beside(old, false);
        scene.at(0.0);
        scene.start(&[old]);
        scene.pass(0.15);
        scene.kill(&scene.keepers());
        scene.at(2.0);
        scene.start(&[new]);
        scene.at(4.0);
        scene.kill(&[old]);
        scene.reboot(&scene.keepers(), 4.0, -4.0);
        scene.catch_up(15.0);
        scene.assert_accepts_every_frame();
        scene.assert_alerts_keep_their_times(0.3);
    });
}

#[test]
fn a_right_clock_keeps_its_stamps_under_a_leader_that_must_go_by_the_others() {
    stage(3, 1, [scanners(1, 0.5, 0.0..9.0)]).play(|scene| {
        let (keepers, until) = (Side::from_iter(scene.keepers()), scene.after(60.0));
        let slow = LinkFault::Flaky { delay: Duration::from_millis(20), percent: 0 };
        scene.run.site.world.links.add_fault(keepers, keepers, slow, until);
        scene.set_clocks(&[scene.leader("control")], 7_200.0);
        scene.at(-3.0);
        scene.writer(EAST);
        scene.assert_is_whole();
    });
}
