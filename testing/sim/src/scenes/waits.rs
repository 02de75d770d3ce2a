//! Time waits for a tap that is away or has yet to join, and no longer than it must.

use std::time::Duration;

use seine_cluster::status::ProblemKind;
use seine_cluster::{Charter, GroupId, Request};

use super::Mirror::First;
use super::wires::{
    QUIET, each, filler, honest_clients, honest_halves, scan, scan_with_forged_acks, scanners,
};
use super::{EAST, Scene, WEST, has_problem, source, stage};
use crate::world::{LinkFault, Side};

fn leave_after_13_s(charter: &mut Charter) {
    charter.shape.tuning.leave_source_after_ms = Some(13_000);
}

impl Scene {
    #[track_caller]
    fn assert_the_first_tap_is_on_time(&mut self) {
        self.catch_up(3.0);
        for named in self.named() {
            assert!(named.read - named.dated <= 15.0, "{named:?}");
        }
    }
}

#[test]
fn the_wait_for_a_dead_tap_does_not_start_again_at_an_election() {
    for is_rolling in [false, true] {
        let wires = [scanners(1, 0.1, 0.0..40.0), scanners(2, 0.5, 0.0..40.0)];
        stage(3, 3, wires).with(leave_after_13_s).play(|scene| {
            let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(6.0);
            assert!(scene.slowest_alert() < Duration::from_secs(1));
            scene.kill(&[west]);
            if is_rolling {
                for keeper in [2, 1, 0] {
                    scene.pass(3.0);
                    scene.wait_for_keepers();
                    scene.restart(&[keeper], 0.0);
                }
            } else {
                scene.restart(&[scene.leader("control"), scene.worker_nodes()[0]], 9.0);
            }
            scene.assert_the_first_tap_is_on_time();
        });
    }
}

#[test]
fn a_second_dead_tap_does_not_double_the_wait() {
    let wires = [1, 2, 3].map(|net| scanners(net, 0.1, 0.0..35.0));
    stage(3, 2, wires).with(leave_after_13_s).play(|scene| {
        let [_, second, third] = [0, 1, 2].map(|tap| scene.writer(tap));
        scene.at(5.0);
        scene.kill(&[second]);
        scene.at(5.5);
        scene.kill(&[third]);
        scene.assert_the_first_tap_is_on_time();
    });
}

#[test]
fn one_of_two_taps_is_paused_for_45_seconds() {
    let west = [scanners(2, 0.5, 0.0..59.0), honest_clients(0.5, 0.0..59.0)].concat();
    stage(3, 2, [scanners(1, 0.5, 0.0..59.0), west]).play(|scene| {
        let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(6.0);
        scene.pause(&[west], 45.0);
        scene.assert_is_whole();
    });
}

#[test]
fn control_has_no_quorum_for_36_seconds_while_a_journal_elects_a_leader() {
    stage(5, 2, [QUIET, scanners(1, 0.25, 0.0..39.0)]).play(|scene| {
        let writers = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(1.0);
        let leaders = ["control", "journal-1"].map(|group| scene.leader(group));
        let held = |group| leaders.iter().filter(|id| scene.members(group).contains(id)).count();
        assert_eq!(["control", "journal-1"].map(held), [2, 1]);
        scene.pause(&leaders, 36.0);
        scene.catch_up(40.0);
        scene.assert_is_whole();
        assert!(writers.iter().all(|&id| scene.run.site.world.is_up(id)));
    });
}

#[test]
fn a_tap_starts_while_both_are_cut_off_and_returns_last() {
    stage(3, 2, [scanners(1, 0.5, 0.0..19.0), scanners(2, 0.5, 5.5..19.0)]).play(|scene| {
        let (east, west) = (scene.writer(EAST), scene.ingress(WEST, First, false));
        scene.at(3.0);
        scene.cut_off(east, 9.0);
        scene.cut_off(west, 9.5);
        scene.at(4.0);
        scene.start(&[west]);
        scene.assert_is_whole();
    });
}

#[test]
fn two_taps_start_in_an_outage_and_are_heard_a_second_after_its_end() {
    let wires = [(1, 0.0), (2, 3.0), (3, 3.0)].map(|(net, from)| scanners(net, 0.25, from..13.0));
    stage(3, 2, wires).play(|scene| {
        scene.writer(EAST);
        let new = [1, 2].map(|tap| scene.ingress(tap, First, false));
        scene.at(0.0);
        scene.kill(&scene.keepers());
        scene.at(1.0);
        scene.start(&new);
        scene.at(5.5);
        scene.start(&scene.keepers());
        scene.hold_until(|scene| scene.pause(&new, 0.1), |status| source(status, EAST).is_some());
        scene.pause(&new, 1.0);
        scene.assert_is_whole();
    });
}

#[test]
fn a_new_tap_does_not_end_the_wait_after_an_outage() {
    stage(3, 2, [QUIET, scanners(2, 0.2, 0.0..11.0)]).play(|scene| {
        let (east, west) = (scene.ingress(EAST, First, false), scene.writer(WEST));
        scene.at(-3.0);
        scene.stop(west);
        scene.wait_for_exit(west, 2.0);
        scene.kill(&scene.keepers());
        scene.start(&[west]);
        scene.at(6.0);
        scene.start(&scene.keepers());
        scene.hold_until(|scene| scene.cut_off(west, 0.1), |it| source(it, WEST).is_some());
        scene.start(&[east]);
        scene.hold_until(|scene| scene.cut_off(west, 0.1), |it| source(it, EAST).is_some());
        scene.cut_off(west, 0.3);
        scene.assert_is_whole();
    });
}

#[test]
fn a_flap_after_a_taps_restart_does_not_end_the_wait_for_another() {
    let wire =
        |net| [vec![(-9.0, scan(9, 0)[..3].to_vec())], scanners(net, 0.2, 0.0..10.2)].concat();
    stage(3, 2, [1, 2].map(wire)).play(|scene| {
        let both = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(-8.9);
        both.into_iter().for_each(|id| scene.stop(id));
        both.into_iter().for_each(|id| scene.wait_for_exit(id, 2.5));
        scene.at(-4.0);
        scene.cut_off(both[EAST], 6.0);
        scene.cut_off(both[WEST], 12.2);
        scene.start(&both);
        scene.at(3.2);
        scene.cut_off(both[EAST], 4.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_only_tap_is_restarted_as_controls_leader_dies() {
    stage(3, 1, [scanners(1, 0.05, 0.0..30.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(0.0);
        for _ in 0..3 {
            scene.pass(1.0);
            let leader = scene.leader("control");
            scene.stop_and_start(writer);
            let started_at = scene.wall();
            scene.restart(&[leader], 4.0);
            scene.wait_for_keepers();
            let status = scene.run.status();
            assert!(status.saved_ns > started_at && status.packets.refused == 0);
        }
    });
}

#[test]
fn sixteen_known_taps_that_start_in_turn_hold_no_alerts() {
    let mut wires = vec![QUIET; 17];
    wires[EAST] = [scanners(1, 0.5, 0.0..23.0), filler(0.02, 1, 0.0..23.0)].concat();
    stage(3, 2, wires).play(|scene| {
        scene.writer(EAST);
        let others = Vec::from_iter((1..17).map(|tap| scene.ingress(tap, First, false)));
        scene.start(&others);
        scene.until(5.0, |status| status.sources.len() == 17);
        scene.at(-1.0);
        others.iter().for_each(|&id| scene.stop(id));
        for (second, &id) in (3..).zip(&others) {
            scene.at(f64::from(second));
            scene.start(&[id]);
        }
        scene.assert_is_whole();
        assert!(scene.named().iter().all(|it| it.read - it.scanned <= 5.0));
    });
}

#[test]
fn a_new_leader_knows_the_usual_pauses_of_a_tap() {
    stage(3, 2, [filler(12.0, 1, 0.0..13.0)]).play(|scene| {
        scene.at(-1.5);
        scene.writer(EAST);
        scene.at(13.0);
        scene.kill(&[scene.leader("control")]);
        scene.never(10.7, |status| has_problem(status, ProblemKind::TapSilent));
        scene.until(0.25, |status| !has_problem(status, ProblemKind::TapSilent));
    });
}

#[test]
fn a_tap_of_answers_that_has_nothing_to_carry_hides_no_scanner() {
    let [requests, answers] = honest_halves(0.2, 0.0..6.0);
    let forgers = each(0.5, 8.0..10.5, scan_with_forged_acks);
    stage(3, 2, [[requests, scanners(1, 0.2, 0.0..6.0), forgers].concat(), answers]).play(
        |scene| {
            _ = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.assert_is_whole();
            assert_eq!(scene.named().len(), 35);
        },
    );
}

#[test]
fn answers_move_to_an_idle_tap_that_is_left_behind_or_whose_link_is_down() {
    for is_cut in [true, false] {
        stage(1, 1, honest_halves(0.5, 3.0..20.0)).with(leave_after_13_s).play(|scene| {
            let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(1.0);
            if is_cut {
                scene.cut_off(west, 60.0);
            } else {
                let tap = &mut scene.run.site.record.lock().sources[WEST].tap;
                tap.links_down.insert(First.series(WEST), scene.wall()..u64::MAX);
            }
            scene.catch_up(5.0);
            assert_eq!(scene.run.status().alerts, 0);
        });
    }
}

#[test]
fn a_tap_that_is_expected_keeps_its_spool_however_late_it_joins() {
    stage(3, 1, [1, 2].map(|net| scanners(net, 0.25, 2.0..25.0))).play(|scene| {
        scene.writer(EAST);
        let west = scene.ingress(WEST, First, false);
        scene.expect(WEST);
        scene.at(0.0);
        scene.kill(&scene.keepers());
        scene.cut_off(west, 20.0);
        scene.start(&[west]);
        scene.at(5.0);
        scene.start(&scene.keepers());
        scene.assert_is_whole();
    });
}

#[test]
fn a_stopped_tap_that_starts_again_in_an_outage_keeps_its_spool_though_it_joins_late() {
    for (outage, later, are_all_stopped) in
        [(5.0, 4.5, false), (20.0, 8.0, false), (20.0, 8.0, true)]
    {
        stage(3, 1, [1, 2].map(|net| scanners(net, 0.25, 4.0..36.0))).play(|scene| {
            let taps = [WEST, EAST].map(|tap| scene.writer(tap));
            let stopped = &taps[..1 + usize::from(are_all_stopped)];
            scene.at(0.0);
            stopped.iter().for_each(|&id| scene.stop(id));
            scene.at(3.0);
            scene.kill(&scene.keepers());
            scene.cut_off(taps[0], outage + later);
            scene.start(stopped);
            scene.pass(outage);
            scene.start(&scene.keepers());
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_stopped_tap_that_stays_away_delays_a_recovery_within_the_promise_and_only_until_its_seal() {
    for (is_sealed, longest) in [(false, 15), (true, 10)] {
        stage(3, 1, [scanners(1, 0.25, 0.0..20.0), QUIET]).play(|scene| {
            scene.at(-2.0);
            let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(0.0);
            scene.stop(west);
            scene.at(2.0);
            if is_sealed {
                scene.request(Request::Seal { source: "tap1".into(), session: None });
            }
            scene.at(3.0);
            scene.restart(&scene.keepers(), 5.0);
            scene.assert_is_whole();
            assert!(scene.slowest_alert().as_secs() < longest, "{:?}", scene.slowest_alert());
        });
    }
}

#[test]
fn the_first_two_taps_of_a_cluster_start_in_an_outage_and_join_a_second_apart() {
    stage(3, 1, [1, 2].map(|net| scanners(net, 0.25, 1.0..16.0))).play(|scene| {
        let taps = [EAST, WEST].map(|tap| scene.ingress(tap, First, false));
        scene.at(0.0);
        scene.kill(&scene.keepers());
        scene.start(&taps);
        scene.at(8.0);
        scene.start(&scene.keepers());
        scene.hold_until(|scene| scene.cut_off(taps[1], 1.0), |it| source(it, EAST).is_some());
        scene.assert_is_whole();
    });
}

#[test]
fn a_new_cluster_that_expects_a_tap_is_only_as_far_behind_as_it_has_waited() {
    stage(1, 1, [scanners(1, 0.25, 0.0..15.0), QUIET]).play(|scene| {
        scene.expect(WEST);
        scene.at(0.0);
        scene.writer(EAST);
        scene.at(15.0);
        let behind = scene.run.status().waiting.as_ref().unwrap().behind_ms;
        assert!((10_000..20_000).contains(&behind), "{behind} ms");
    });
}

#[test]
fn a_seal_ends_a_lone_ingress_that_still_sends_what_its_predecessor_has_left() {
    let little_credit = |it: &mut Charter| it.shape.tuning.live_credit_bytes = 10_000;
    stage(1, 1, [scanners(1, 0.05, 0.0..30.0)]).with(little_credit).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(1.0);
        scene.kill(&scene.worker_nodes());
        scene.at(10.0);
        scene.restart(&[writer], 0.0);
        scene.at(12.0);
        assert!(source(&scene.run.status(), EAST).unwrap().spooled_ms > 3_000);
        scene.request(Request::Seal { source: "tap0".into(), session: None });
        scene.wait_for_exit(writer, 3.0);
        // The journal may tell the ingress before it tells control.
        scene.until(0.3, |it| source(it, EAST).unwrap().standing.is_sealed());
        scene.never(3.0, |it| !source(it, EAST).unwrap().standing.is_sealed());
    });
}

#[test]
fn a_repair_need_not_fetch_the_frames_of_the_taps_that_stayed() {
    let wires = [
        [scanners(1, 0.5, 0.0..40.0), filler(0.02, 50, 0.0..40.0)].concat(),
        scanners(2, 0.5, 0.0..40.0),
    ];
    stage(3, 2, wires).with(|it| it.shape.tuning.journal_cache_bytes = 10_000).play(|scene| {
        let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
        let read_bytes = |scene: &Scene| {
            let hardware = scene.run.site.hardware(scene.leader("journal-0"));
            hardware.state().read_bytes.get(&GroupId::Journal(0)).copied().unwrap_or(0)
        };
        scene.at(5.0);
        scene.cut_off(west, 30.0);
        scene.at(35.0);
        let (in_the_wait, returned) = (read_bytes(scene), scene.wall());
        scene.until(5.0, |status| status.saved_ns > returned);
        let in_the_repair = read_bytes(scene) - in_the_wait;
        assert!(in_the_repair < in_the_wait / 2, "{in_the_repair} bytes after {in_the_wait}");
        scene.assert_is_whole();
    });
}

/// Slices fill its link, so control's answers are as late as they are.
#[test]
fn a_node_that_hears_nothing_for_seconds_keeps_its_shards_only_amid_a_backlog() {
    for is_tap_away in [true, false] {
        stage(3, 2, [1, 2].map(|net| scanners(net, 0.5, 0.0..30.0))).play(|scene| {
            let [_, west] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(5.0);
            if is_tap_away {
                scene.cut_off(west, 20.0);
            }
            scene.at(18.0);
            let (node, until) = (Side::from_iter([scene.worker_nodes()[0]]), scene.after(3.0));
            scene.run.site.world.links.add_fault(node.others(), node, LinkFault::Stall, until);
            let is_dropped = scene.shows(5.0, |status| status.worker_nodes.len() < 2);
            assert_eq!(is_dropped, !is_tap_away);
            scene.assert_is_whole();
        });
    }
}
