//! A tap has two ingresses, and one of them has every frame.

use seine_cluster::Request;
use seine_cluster::status::{ProblemKind, Status};
use seine_model::SECOND;
use seine_rules::RuleSet;

use super::Mirror::{First, Second};
use super::wires::{QUIET, filler, scan, scanners};
use super::{EAST, Scene, Stage, WEST, has_problem, source, stage};

impl Scene {
    fn seal(&mut self, tap: usize) {
        self.run.site.record.lock().sources[tap].was_sealed = true;
        self.request(Request::Seal { source: format!("tap{tap}"), session: None });
    }

    /// From then on, frames that were thinned for the built-in rules lack bytes that a rule reads.
    fn apply_a_pattern(&mut self) {
        let text = r#"use builtin
            rule pattern { on datagram r"^\x07[\x00-\x0f]" port 7 { alert client, server } }"#;
        let version = self.run.status().rules.version;
        self.request(Request::SetRules(RuleSet::from_files(vec![("p.seine".into(), text.into())])));
        self.until(2.0, |it| it.rules.version > version || it.rules.waiting.is_some());
    }
}

#[test]
fn the_writer_restarts_while_the_standby_is_cut_off() {
    stage(3, 2, [scanners(1, 0.25, 0.0..21.0)]).play(|scene| {
        let (writer, standby) = (scene.writer(EAST), scene.standby(EAST, First));
        scene.at(5.0);
        scene.cut_off(standby, 10.0);
        scene.at(6.0);
        scene.restart(&[writer], 4.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_writer_restarts_with_controls_leader_while_the_standby_is_cut_off() {
    stage(3, 2, [scanners(1, 0.25, 0.0..19.0)]).play(|scene| {
        let (writer, standby) = (scene.writer(EAST), scene.standby(EAST, First));
        scene.at(5.0);
        scene.cut_off(standby, 9.0);
        scene.at(6.0);
        scene.restart(&[writer, scene.leader("control")], 3.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_standby_takes_over_and_restarts_while_the_writer_is_cut_off() {
    stage(3, 2, [scanners(1, 0.1, 0.0..33.0)]).play(|scene| {
        scene.at(-1.5);
        let (writer, standby) = (scene.writer(EAST), scene.standby(EAST, First));
        scene.at(2.0);
        scene.cut_off(writer, 27.0);
        scene.at(7.0);
        scene.restart(&[standby], 2.0);
        scene.assert_is_whole();
    });
}

#[test]
fn a_new_standby_is_stopped_while_the_writer_is_cut_off() {
    // In the last case, no frame passes between the standby's start and the cut.
    for (cut_at, goes_on_at) in [(2.5, 2.0), (9.5, 2.0), (2.5, 2.51)] {
        let wire = [scanners(1, 0.1, 0.0..1.95), scanners(2, 0.1, goes_on_at..cut_at + 24.0)];
        stage(3, 2, [wire.concat(), QUIET]).play(|scene| {
            let [writer, _] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(2.0);
            let standby = scene.ingress(EAST, Second, true);
            scene.start(&[standby]);
            scene.at(cut_at);
            scene.cut_off(writer, 18.0);
            // One status in a quarter of a second may show it only after the cut.
            scene
                .until(0.5, |status| super::source(status, EAST).is_some_and(|it| it.standbys > 0));
            scene.at(cut_at + 1.0);
            scene.stop(standby);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_standby_is_stopped_while_a_writer_that_began_as_a_standby_is_cut_off() {
    stage(3, 2, [scanners(1, 0.1, 0.0..25.0), QUIET]).play(|scene| {
        let [first, _] = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(0.0);
        let heir = scene.standby(EAST, First);
        scene.stop(first);
        scene.wait_for_exit(first, 20.0);
        let standby = scene.standby(EAST, First);
        scene.pass(3.0);
        scene.cut_off(heir, 14.0);
        scene.pass(1.0);
        scene.stop(standby);
        scene.wait_for_exit(standby, 12.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_writer_wakes_just_as_a_stopped_standby_has_taken_over() {
    stage(3, 2, [scanners(1, 0.1, 0.0..11.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(0.0);
        let standby = scene.standby(EAST, First);
        scene.pass(3.0);
        scene.pause(&[writer], 2.15);
        scene.pass(1.0);
        scene.stop(standby);
        scene.assert_is_whole();
    });
}

#[test]
fn a_rule_comes_to_read_more_and_the_writer_dies_while_the_standby_is_cut_off() {
    stage(3, 1, [scanners(1, 0.1, 0.0..15.0)]).play(|scene| {
        scene.at(-1.5);
        let (writer, standby) = (scene.writer(EAST), scene.standby(EAST, First));
        scene.at(2.0);
        scene.cut_off(standby, 9.0);
        scene.at(3.0);
        scene.apply_a_pattern();
        scene.at(5.0);
        scene.kill(&[writer]);
        scene.assert_is_whole();
    });
}

#[test]
fn an_ingress_returns_with_stale_rules_beside_a_sound_writer() {
    stage(3, 2, [scanners(1, 0.05, 0.0..13.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(0.0);
        scene.standby(EAST, First);
        scene.pass(2.0);
        scene.kill(&[writer]);
        scene.pass(4.0);
        scene.apply_a_pattern();
        scene.cut_off(writer, 2.0);
        scene.start(&[writer]);
        scene.assert_is_whole();
    });
}

#[test]
fn an_ingress_starts_in_an_outage_without_the_rules_beside_a_sound_writer() {
    stage(3, 2, [scanners(1, 0.05, 0.0..20.0)]).play(|scene| {
        scene.apply_a_pattern();
        scene.writer(EAST);
        let other = scene.ingress(EAST, First, false);
        scene.at(2.0);
        scene.kill(&scene.keepers());
        scene.at(4.0);
        scene.start(&[other]);
        scene.at(16.0);
        scene.start(&scene.keepers());
        scene.assert_is_whole();
    });
}

#[test]
fn a_standby_that_restarted_in_an_outage_gives_alerts_after_the_writers_death() {
    stage(3, 1, [1, 2].map(|net| scanners(net, 0.5, 0.0..40.0))).play(|scene| {
        scene.at(-2.0);
        let [writer, _] = [EAST, WEST].map(|tap| scene.writer(tap));
        let standby = scene.standby(EAST, First);
        scene.at(1.0);
        scene.pause(&[0, 1], 7.5);
        scene.at(4.0);
        scene.restart(&[standby], 0.5);
        scene.at(7.5);
        scene.kill(&[writer]);
        scene.at(8.5);
        let back_at = scene.wall();
        let provisional = |it: &Status| it.waiting.as_ref()?.provisional_ns;
        scene.until(30.0, |it| it.saved_ns > back_at || provisional(it) > Some(back_at));
    });
}

#[test]
fn a_standby_that_was_stopped_in_an_outage_holds_no_later_restart() {
    stage(3, 1, [1, 2].map(|net| scanners(net, 0.5, 0.0..70.0))).play(|scene| {
        scene.at(-2.0);
        let [writer, _] = [EAST, WEST].map(|tap| scene.writer(tap));
        let standby = scene.standby(EAST, First);
        scene.at(1.0);
        scene.kill(&scene.keepers());
        scene.stop(standby);
        scene.wait_for_exit(standby, 15.0);
        let gone_at = scene.wall();
        scene.start(&scene.keepers());
        scene.until(30.0, |status| status.saved_ns > gone_at + 3 * SECOND);
        scene.restart(&[writer], 1.0);
        let back_at = scene.wall();
        scene.until(20.0, |status| status.saved_ns > back_at);
    });
}

#[test]
fn a_standby_that_is_cut_off_is_a_problem() {
    stage(3, 1, [filler(1.0, 1, 0.0..15.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(-0.5);
        let standby = scene.standby(EAST, First);
        scene.cut_off(standby, 100.0);
        scene.pass(15.0);
        let status = scene.run.status();
        assert_eq!(source(&status, EAST).unwrap().standbys, 0);
        assert!(status.named_problems.iter().any(|it| it.subject == "tap0"));
    });
}

#[test]
fn the_writer_of_a_quiet_tap_is_paused_while_either_capture_is_young() {
    for is_standby_young in [false, true] {
        let paused_at = if is_standby_young { 0.4 } else { 6.55 };
        let scans = (0..).zip([0.0, paused_at + 0.4, paused_at + 6.2]);
        stage(3, 2, [scans.map(|(nth, at)| (at, scan(1, nth))).collect()]).play(|scene| {
            scene.at(-2.0);
            let mut writer = scene.writer(EAST);
            if is_standby_young {
                scene.at(0.01);
                scene.standby(EAST, Second);
            } else {
                scene.standby(EAST, Second);
                scene.at(6.0);
                let successor = scene.ingress_beside(writer, false);
                scene.start(&[successor]);
                scene.wait_for_exit(std::mem::replace(&mut writer, successor), 20.0);
            }
            assert!(scene.now() < paused_at + 0.4, "the scan has passed");
            scene.pause(&[writer], 4.2);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn young_standbys_that_die_in_turn_make_no_alert_late() {
    stage(3, 1, [scanners(1, 0.1, 0.0..65.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        let (first, second) =
            (scene.ingress(EAST, Second, true), scene.ingress_beside(writer, true));
        let keep_up_until = |scene: &mut Scene, second| {
            while scene.now() < second {
                scene.pass(0.05);
                assert!(scene.wall() <= scene.run.status().saved_ns + 15 * SECOND);
            }
        };
        scene.at(5.0);
        scene.start(&[first]);
        keep_up_until(scene, 6.0);
        scene.kill(&[writer]);
        keep_up_until(scene, 13.0);
        scene.start(&[second]);
        scene.kill(&[first]);
        keep_up_until(scene, 21.0);
        scene.start(&[first]);
        keep_up_until(scene, 40.0);
    });
}

#[test]
fn a_writer_that_is_stopped_with_a_full_spool_accounts_for_all_that_it_captured() {
    let wire = filler(0.02, 5, 0.0..2.0);
    let frames: usize = wire.iter().map(|(_, burst)| burst.len()).sum();
    let stage = stage(3, 1, [wire]).with(|it| it.shape.tuning.live_credit_bytes = 1_000);
    super::Stage { spool_bytes: 5_000, ..stage }.play(|scene| {
        scene.at(-3.0);
        let both = [scene.writer(EAST), scene.standby(EAST, First)];
        scene.at(0.7);
        both.into_iter().for_each(|id| scene.cut_off(id, 1.3));
        both.into_iter().for_each(|id| scene.stop(id));
        both.into_iter().for_each(|id| scene.wait_for_exit(id, 15.0));
        scene.pass(2.0);
        let status = scene.run.status();
        let totals = source(&status, EAST).unwrap();
        assert!(totals.refused > 0, "the spool is full");
        assert_eq!(totals.accepted + totals.refused, frames as u64);
    });
}

#[test]
fn a_standby_whose_frames_are_all_in_the_journal_gets_no_tap_given_up() {
    let wires = [filler(0.02, 10, 0.0..26.0), scanners(2, 3.0, 0.0..26.0)];
    Stage { spool_bytes: 64 << 10, ..stage(1, 1, wires) }.play(|scene| {
        let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
        let standby = scene.standby(EAST, First);
        scene.at(3.0);
        scene.cut_off(west, 19.0);
        scene.at(20.0);
        let kept = scene.ingresses[&standby].1.spool.lock().bytes();
        assert!(kept > 36 << 10, "{kept}");
        scene.assert_is_whole();
    });
}

#[test]
fn a_standby_begins_a_tap_whose_first_ingress_comes_late_or_never() {
    for writer_at in [0.3, 1.0, 1.5, 2.5, 6.0, 30.0] {
        println!("{writer_at}");
        stage(3, 1, [1, 2].map(|net| scanners(net, 0.1, 2.0..14.0))).play(|scene| {
            scene.writer(WEST);
            let [standby, writer] =
                [(Second, true), (First, false)].map(|it| scene.ingress(EAST, it.0, it.1));
            scene.at(0.0);
            scene.start(&[standby]);
            if writer_at < 14.0 {
                scene.at(writer_at);
                scene.start(&[writer]);
            }
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_seal_just_after_the_writer_froze_costs_none_of_the_standbys_frames() {
    for frozen_for in [0.0, 0.3, 1.0, 1.6] {
        stage(3, 1, [1, 2].map(|net| scanners(net, 0.1, 0.0..9.0))).play(|scene| {
            let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.standby(WEST, First);
            scene.at(3.0);
            scene.pause(&[west], 60.0);
            scene.pass(frozen_for);
            scene.seal(WEST);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_standby_that_hears_late_of_the_writers_seal_opens_the_tap_again() {
    stage(3, 1, [scanners(1, 0.25, 0.0..12.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        let standby = scene.ingress_beside(writer, true);
        scene.start(&[standby]);
        scene.at(3.0);
        scene.cut_off(standby, 2.0);
        scene.seal(EAST);
        scene.wait_for_exit(writer, 2.0);
        scene.at(8.0);
        scene.wait_for_source(EAST);
    });
}

#[test]
fn an_ingress_on_a_copy_of_a_running_ones_folder_gives_none_of_its_frames_up() {
    stage(3, 1, [scanners(1, 0.25, 0.0..18.0)]).play(|scene| {
        let (first, second) = (scene.writer(EAST), scene.ingress(EAST, First, false));
        scene.at(3.0);
        scene.cut_off(first, 10.0);
        scene.at(7.0);
        *scene.ingresses[&second].1.spool.lock() = scene.ingresses[&first].1.spool.lock().copy();
        scene.at(9.0);
        scene.start(&[second]);
        scene.assert_is_whole();
    });
}

#[test]
fn a_copy_of_a_folder_on_another_machine_gives_up_none_of_the_originals_frames() {
    for has_ended in [true, false] {
        stage(3, 1, [scanners(1, 0.25, 6.0..26.0)]).play(|scene| {
            let (first, second) =
                (scene.writer(EAST), scene.ingress(EAST, super::Mirror::Second, !has_ended));
            let original = if has_ended { scene.ingress_beside(first, true) } else { first };
            scene.ingresses.get_mut(&second).unwrap().1.host = 1;
            scene.at(1.0);
            has_ended.then(|| scene.stop(first));
            scene.at(4.0);
            *scene.ingresses[&second].1.spool.lock() =
                scene.ingresses[&first].1.spool.lock().copy();
            scene.start(&[second]);
            scene.at(5.0);
            has_ended.then(|| scene.start(&[original]));
            scene.at(12.0);
            scene.pause(&[original], 9.0);
            scene.at(15.0);
            scene.restart(&[second], 2.0);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_copy_of_a_folder_waits_for_an_original_that_is_never_heard() {
    stage(3, 1, [scanners(1, 0.25, 0.0..14.0)]).play(|scene| {
        let (first, second) =
            (scene.writer(EAST), scene.ingress(EAST, super::Mirror::Second, false));
        scene.ingresses.get_mut(&second).unwrap().1.host = 1;
        scene.at(2.0);
        *scene.ingresses[&second].1.spool.lock() = scene.ingresses[&first].1.spool.lock().copy();
        scene.cut_off(first, 10.0);
        scene.at(6.0);
        scene.start(&[second]);
        scene.catch_up(6.0);
        let accepted = super::source(&scene.run.status(), EAST).unwrap().accepted;
        assert_eq!(accepted, 56 * 26, "its frames are given up");
    });
}

#[test]
fn a_folder_that_is_moved_to_another_machine_is_sent_and_its_ingress_named_until_it_is_given_up() {
    stage(3, 1, [[scanners(1, 0.25, 0.0..4.0), scanners(2, 0.25, 8.0..14.0)].concat()]).play(
        |scene| {
            let (first, second) =
                (scene.writer(EAST), scene.ingress(EAST, super::Mirror::Second, false));
            scene.ingresses.get_mut(&second).unwrap().1.host = 1;
            scene.at(2.0);
            scene.cut_off(first, 10.0);
            scene.at(6.0);
            scene.kill(&[first]);
            *scene.ingresses[&second].1.spool.lock() =
                scene.ingresses[&first].1.spool.lock().copy();
            scene.start(&[second]);
            scene.at(15.0);
            let status = scene.run.status();
            let east = super::source(&status, EAST).unwrap();
            assert_eq!((east.accepted, east.silent_streams.len()), (16 * 26, 1));
            assert!(
                status.problems.iter().any(|it| it.contains("--silent")),
                "{:?}",
                status.problems
            );
            let streams = east.silent_streams.clone();
            scene.request(seine_cluster::Request::GiveUp { source: east.name.clone(), streams });
            scene.catch_up(6.0);
            assert_eq!(scene.named().len(), 40);
        },
    );
}

#[test]
fn ingresses_follow_each_other_on_a_disk_that_is_read_only() {
    stage(1, 1, [scanners(1, 0.25, 0.0..14.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.ingresses[&writer].1.spool.lock().is_read_only = true;
        for second in [3.0, 7.0] {
            scene.at(second);
            scene.restart(&[writer], 1.0);
        }
        let from = scene.wall() + SECOND / 10;
        scene.catch_up(3.0);
        assert_eq!(scene.named_from(from).len(), 23);
        assert!(has_problem(&scene.run.status(), ProblemKind::SpoolFailing));
    });
}

#[test]
fn a_successor_replaces_an_ingress_whose_link_is_down() {
    stage(1, 1, [[0.0..2.0, 12.0..14.0].map(|it| scanners(1, 0.25, it)).concat()]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress_beside(old, false);
        scene.at(4.0);
        let down = scene.wall()..scene.wall() + 7 * SECOND;
        scene.run.site.record.lock().sources[EAST].tap.links_down.insert(First.series(EAST), down);
        scene.at(5.0);
        scene.start(&[new]);
        scene.wait_for_exit(old, 4.0);
        scene.assert_is_whole();
    });
}

#[test]
fn no_seal_is_advised_at_first_for_a_predecessor_that_restarted_keepers_never_hear() {
    stage(1, 1, [scanners(1, 0.25, 0.0..30.0)]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress_beside(old, false);
        scene.at(1.0);
        scene.cut_off(old, 60.0);
        scene.start(&[new]);
        scene.restart(&[0], 1.0);
        let advises = |it: &Status| it.problems.iter().any(|text| text.contains("--silent"));
        scene.never(10.0, advises);
        scene.until(8.0, advises);
    });
}
