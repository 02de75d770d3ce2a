//! The status names each loss and each fault of an ingress, from when it happens.

use seine_cluster::status::ProblemKind::{self, *};
use seine_model::Time;

use super::Mirror::Second;
use super::wires::{busy, scanners};
use super::{EAST, Scene, Stage, has_problem, source, stage};

impl Scene {
    #[track_caller]
    fn assert_names(&mut self, kind: ProblemKind, within: f64, lasting: f64) {
        self.until(within, |it| has_problem(it, kind));
        self.never(lasting, |it| !has_problem(it, kind));
    }
}

fn with_little_credit(spool_bytes: u64) -> Stage {
    Stage { spool_bytes, ..stage(1, 1, [busy(1, 0.5, 0.0..30.0)]) }
        .with(|charter| charter.shape.tuning.live_credit_bytes = 10_000)
}

#[test]
fn refusals_are_named_while_they_wait_behind_a_backlog() {
    with_little_credit(64 << 10).play(|scene| {
        scene.writer(EAST);
        scene.at(1.0);
        scene.kill(&scene.worker_nodes());
        scene.assert_names(FramesRefused, 15.0, 40.0);
        assert_eq!(source(&scene.run.status(), EAST).unwrap().refused, 0);
    });
}

#[test]
fn a_crash_is_named_while_its_gap_waits_behind_a_backlog() {
    with_little_credit(1 << 30).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(1.0);
        scene.kill(&scene.worker_nodes());
        scene.never(20.0, |it| has_problem(it, FramesMissed));
        scene.restart(&[writer], 2.0);
        scene.assert_names(FramesMissed, 3.0, 5.0);
    });
}

#[test]
fn a_crash_early_in_a_cut_is_named_for_the_full_time() {
    for crash_at in (0..12).map(|nth| 3.0 + 0.7 * f64::from(nth)) {
        stage(1, 1, [scanners(1, 0.5, 0.0..80.0)]).play(|scene| {
            let writer = scene.writer(EAST);
            scene.at(1.0);
            scene.cut_off(writer, 40.0);
            scene.at(crash_at);
            scene.restart(&[writer], 3.0);
            scene.at(41.0);
            scene.assert_names(FramesMissed, 5.0, 28.0);
            scene.until(8.0, |it| !has_problem(it, FramesMissed));
        });
    }
}

#[test]
fn the_copy_that_a_dead_fellow_leaves_fills_no_spool() {
    for dead in 0..2 {
        Stage { spool_bytes: 256 << 10, ..stage(1, 1, [busy(1, 0.5, 0.0..40.0)]) }.play(|scene| {
            let writer = scene.writer(EAST);
            let both = [writer, scene.ingress_beside(writer, true)];
            scene.start(&both[1..]);
            scene.until(20.0, |it| source(it, EAST).is_some_and(|it| it.standbys > 0));
            scene.at(1.0);
            scene.kill(&scene.keepers());
            let spool = scene.ingresses[&both[0]].1.spool.clone();
            while spool.lock().chunk_bytes() < 2 * (140 << 10) {
                assert!(scene.now() < 35.0);
                scene.pass(0.2);
            }
            scene.kill(&[both[dead]]);
            scene.pass(1.0);
            scene.start(&scene.keepers());
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_crash_in_an_outage_keeps_a_scan_that_silence_has_followed() {
    stage(1, 1, [scanners(1, 9.0, 2.01..12.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(1.9);
        scene.kill(&scene.keepers());
        scene.at(2.2);
        scene.restart(&[writer], 1.0);
        scene.start(&scene.keepers());
        scene.at(15.0);
        scene.assert_accepts_every_frame();
    });
}

#[test]
fn each_fault_of_a_standby_is_named() {
    for kind in [SpoolFailing, InterfaceDown, ClockOffset] {
        stage(1, 1, [scanners(1, 0.5, -9.0..20.0)]).play(|scene| {
            let (_, standby) = (scene.writer(EAST), scene.standby(EAST, Second));
            scene.never(2.0, |it| has_problem(it, kind));
            let (now, site) = (scene.wall(), &mut scene.run.site);
            match kind {
                SpoolFailing => {
                    scene.ingresses[&standby].1.spool.lock().full_until = std::time::Duration::MAX;
                }
                InterfaceDown => {
                    let tap = &mut site.record.lock().sources[EAST].tap;
                    tap.links_down.insert(Second.series(EAST), now..Time::MAX);
                }
                _ => site.world.processes[standby].wall_error_ns = 5_000_000_000,
            }
            scene.assert_names(kind, 3.0, 5.0);
        });
    }
}

#[test]
fn only_a_frame_ends_a_silence() {
    stage(1, 1, [[0.0..3.0, 30.0..35.0].map(|it| scanners(1, 0.5, it)).concat()]).play(|scene| {
        scene.at(-1.0);
        let writer = scene.writer(EAST);
        scene.assert_names(TapSilent, 16.0, 1.0);
        scene.stop_and_start(writer);
        scene.assert_names(TapSilent, 3.0, 8.0);
        scene.at(31.0);
        scene.never(3.0, |it| has_problem(it, TapSilent));
    });
}

#[test]
fn an_election_hides_no_fault_of_an_ingress_that_is_heard_last() {
    stage(3, 1, [scanners(1, 0.5, -9.0..20.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.ingresses[&writer].1.spool.lock().full_until = std::time::Duration::MAX;
        scene.until(8.0, |it| has_problem(it, SpoolFailing));
        let leader = scene.leader("control");
        scene.restart(&[leader], 0.0);
        scene.pause(&[writer], 1.1);
        scene.never(8.0, |it| !has_problem(it, SpoolFailing));
    });
}
