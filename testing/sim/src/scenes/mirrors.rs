//! A writer and its standby have a mirror each, whose links go down.

use std::ops::Range;
use std::time::Duration;

use super::Mirror::{self, First, Second};
use super::wires::{
    busy, each, filler, honest_clients, honest_halves, scan, scanners, stale_password, udp_scan,
};
use super::{EAST, Scene, Stage, WEST, source, stage};
use crate::scenario::Scenario;
use crate::world::ProcessId;

impl Scene {
    fn link_is_down(&mut self, mirror: Mirror, seconds: Range<f64>) {
        let [from, until] = [seconds.start, seconds.end].map(|it| {
            self.run.site.scenario.wall(Duration::from_secs_f64(self.zero.as_secs_f64() + it))
        });
        let tap = &mut self.run.site.record.lock().sources[EAST].tap;
        tap.links_down.insert(mirror.series(EAST), from..until);
    }

    pub(super) fn clients_named(&self) -> Vec<String> {
        let record = self.run.site.record.lock();
        let named = record.alerts.values().map(|(it, _)| it.alert.endpoints.client.to_string());
        Vec::from_iter(std::collections::BTreeSet::from_iter(named))
    }
}

/// The steps begin at second 5, and get the writer and the standby.
fn play(seconds: f64, steps: impl Fn(&mut Scene, ProcessId, ProcessId)) {
    stage(3, 1, [scanners(1, 0.1, 0.05..seconds)]).play(|scene| {
        scene.at(-1.5);
        let (writer, standby) = (scene.writer(EAST), scene.standby(EAST, Second));
        scene.at(5.0);
        steps(scene, writer, standby);
    });
}

/// Its folder may as well have moved to a machine whose mirror is late, but that would show old frames.
#[test]
fn a_very_quick_reboot_keeps_its_first_frames() {
    stage(3, 1, [scanners(1, 0.5, 0.05..12.0)]).play(|scene| {
        let old = scene.writer(EAST);
        let new = scene.ingress_beside(old, false);
        scene.at(5.0);
        scene.kill(&[old]);
        let machine = &mut scene.ingresses.get_mut(&new).unwrap().1;
        (machine.series, machine.booted_at) = (machine.series + 1, scene.run.site.world.now);
        scene.at(5.7);
        scene.start(&[new]);
        let from = scene.wall();
        scene.catch_up(5.0);
        scene.named_from(from);
    });
}

#[test]
fn the_writers_link_flaps_while_the_standby_is_cut_off() {
    play(16.0, |scene, _, standby| {
        scene.cut_off(standby, 8.0);
        scene.link_is_down(First, 7.0..11.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_writer_is_stopped_after_such_a_flap() {
    play(17.0, |scene, writer, standby| {
        scene.cut_off(standby, 9.0);
        scene.link_is_down(First, 7.5..9.5);
        scene.at(10.5);
        scene.stop(writer);
        scene.assert_is_whole();
    });
}

#[test]
fn both_links_flap_in_turn_in_an_outage() {
    play(17.0, |scene, _, _| {
        scene.pause(&scene.keepers(), 9.0);
        scene.link_is_down(First, 7.0..11.0);
        scene.link_is_down(Second, 12.0..13.0);
        scene.assert_is_whole();
    });
}

#[test]
fn flaps_that_overlap_in_an_outage_cost_only_the_frames_that_both_lack() {
    play(20.0, |scene, _, _| {
        scene.pause(&scene.keepers(), 11.6);
        scene.link_is_down(First, 6.0..9.0);
        scene.link_is_down(Second, 8.6..15.6);
        scene.catch_up(30.0);
        let (all, unseen) = (scene.run.site.scenario.sources[EAST].files[0].len() as u64, 4 * 26);
        let lost = all - source(&scene.run.status(), EAST).unwrap().accepted;
        assert!(lost <= unseen, "{lost} frames are lost");
    });
}

#[test]
fn a_standby_whose_link_falls_and_returns_first_fills_the_rest_of_the_writers_flap() {
    play(12.0, |scene, _, _| {
        scene.link_is_down(Second, 6.0..7.2);
        scene.link_is_down(First, 6.6..7.8);
        scene.catch_up(5.0);
        let all = scene.run.site.scenario.sources[EAST].files[0].len() as u64;
        assert_eq!(all - source(&scene.run.status(), EAST).unwrap().accepted, 6 * 26);
    });
}

#[test]
fn a_standby_whose_link_stays_down_is_heard_first_after_an_outage() {
    play(19.0, |scene, writer, _| {
        scene.pause(&scene.keepers(), 8.0);
        scene.cut_off(writer, 8.7);
        scene.link_is_down(First, 6.0..6.3);
        scene.link_is_down(Second, 9.0..100.0);
        scene.assert_is_whole();
    });
}

#[test]
fn the_writer_is_paused_beside_a_standby_whose_link_was_never_up() {
    stage(3, 2, [busy(1, 0.5, 0.0..26.0)]).play(|scene| {
        scene.link_is_down(Second, -10.0..100.0);
        let (writer, standby) = (scene.writer(EAST), scene.ingress(EAST, Second, true));
        scene.at(-2.0);
        scene.start(&[standby]);
        scene.at(2.0);
        scene.pause(&[writer], 11.7);
        scene.assert_is_whole();
    });
}

#[test]
fn standbys_that_start_a_moment_before_their_writers_cost_no_frame() {
    for lead in [0.0, 0.005, 0.05] {
        let wire = |net| [scanners(net, 0.5, 0.0..6.0), filler(0.02, 3, 0.0..6.0)].concat();
        stage(3, 2, [1, 2, 3, 4, 5, 6].map(wire)).play(|scene| {
            scene.at(-1.0);
            for (mirror, is_standby) in [(Second, true), (First, false)] {
                let all = Vec::from_iter((0..6).map(|tap| scene.ingress(tap, mirror, is_standby)));
                scene.start(&all);
                scene.pass(lead);
            }
            scene.assert_is_whole();
            assert!(scene.ingresses.keys().all(|&id| scene.run.site.world.is_up(id)));
        });
    }
}

#[test]
fn the_tap_of_the_answers_restarts_while_its_link_is_down_and_no_client_is_named() {
    for is_killed in [true, false] {
        let [requests, answers] = honest_halves(0.25, 0.0..20.0);
        stage(3, 2, [answers, requests]).play(|scene| {
            let [writer, _] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.link_is_down(First, 6.0..17.0);
            scene.at(8.0);
            if is_killed {
                scene.restart(&[writer], 6.0);
            } else {
                scene.stop_and_start(writer);
            }
            scene.catch_up(30.0);
            assert_eq!(scene.run.status().alerts, 0);
        });
    }
}

#[test]
fn a_two_way_tap_that_loses_anothers_answers_accuses_nobody_and_hides_no_scan_on_a_two_way_one() {
    for fault in ["crash", "stop", "link"] {
        println!("{fault}");
        let [requests, answers] = honest_halves(0.25, 0.0..8.0).map(|mut wire| {
            wire.retain(|(second, _)| *second >= 6.0);
            wire
        });
        let whole = honest_clients(0.5, 0.0..4.0);
        let scan = |second, nth| vec![(second, udp_scan(nth))];
        let wires = [
            [whole.clone(), answers].concat(),
            [requests, scan(25.0, 0)].concat(),
            [whole, scan(7.0, 1)].concat(),
        ];
        stage(3, 2, wires).play(|scene| {
            let [writer, ..] = [0, 1, 2].map(|tap| scene.writer(tap));
            scene.at(4.0);
            match fault {
                "crash" => scene.restart(&[writer], 6.0),
                "stop" => {
                    scene.stop(writer);
                    scene.at(10.0);
                    scene.start(&[writer]);
                }
                _ => scene.link_is_down(First, 5.0..10.0),
            }
            scene.catch_up(5.0);
            assert_eq!(
                scene.clients_named(),
                ["10.8.0.1", "10.8.1.1"],
                "{:?}",
                scene.run.status().absences
            );
        });
    }
}

#[test]
fn nor_does_one_that_drops_or_refuses_them() {
    let small_ring: fn(&mut Scenario) = |it| it.sources[EAST].ring_frames = 200;
    let small_spool: fn(&mut Scenario) = |it| it.sources[EAST].spool_bytes = 16 << 10;
    for (drops, equip) in [(true, small_ring), (false, small_spool)] {
        let [requests, answers] = honest_halves(0.25, 0.0..10.0)
            .map(|wire| Vec::from_iter(wire.into_iter().filter(|(second, _)| *second >= 8.0)));
        let whole = honest_clients(0.5, 0.0..4.0);
        let scan = |second, nth| vec![(second, udp_scan(nth))];
        let wires = [
            [whole.clone(), answers, filler(0.02, 40, 4.0..11.0)].concat(),
            [requests, scan(25.0, 0)].concat(),
            [whole, scan(9.0, 1)].concat(),
        ];
        Stage { equip, ..stage(3, 2, wires) }.play(|scene| {
            let [writer, ..] = [0, 1, 2].map(|tap| scene.writer(tap));
            scene.at(4.0);
            if drops {
                scene.pause(&[writer], 7.0)
            } else {
                scene.cut_off(writer, 7.0)
            }
            scene.catch_up(5.0);
            let lost = scene.run.status().packets;
            assert!(if drops { lost.kernel_drops } else { lost.refused } > 1_000, "{lost:?}");
            assert_eq!(scene.clients_named(), ["10.8.0.1", "10.8.1.1"], "drops: {drops}");
        });
    }
}

#[test]
fn a_stale_password_is_no_guess_once_the_tap_of_its_requests_is_gone() {
    for fault in ["none", "stop", "link"] {
        let ([requests, answers], [logins, verdicts]) =
            (honest_halves(0.5, 0.0..4.0), stale_password(20.0));
        stage(3, 2, [[requests, logins].concat(), [answers, verdicts].concat()]).play(|scene| {
            let [writer, _] = [EAST, WEST].map(|tap| scene.writer(tap));
            scene.at(5.0);
            match fault {
                "stop" => scene.stop(writer),
                "link" => scene.link_is_down(First, 19.0..35.0),
                _ => {}
            }
            scene.catch_up(10.0);
            assert_eq!(scene.clients_named(), [""; 0], "{fault}");
        });
    }
}

#[test]
fn the_frames_that_a_takeover_amid_equal_ones_gives_up_have_a_bound() {
    let equal = filler(1.0, 1, 0.0..1.0).remove(0).1;
    stage(3, 1, [each(0.01, -12.0..14.0, |_| equal.clone())]).play(|scene| {
        let (writer, _) = (scene.writer(EAST), scene.standby(EAST, Second));
        scene.at(6.0);
        scene.kill(&[writer]);
        scene.at(10.0);
        let streams = source(&scene.run.status(), EAST).unwrap().silent_streams.clone();
        scene.request(seine_cluster::Request::GiveUp { source: "tap0".into(), streams });
        scene.catch_up(5.0);
        let status = scene.run.status();
        let (tap, site) = (source(&status, EAST).unwrap(), &scene.run.site);
        let early = site.record.lock().sources[EAST].tap.seen_before;
        let lost = site.scenario.sources[EAST].files[0].len() as u64 - early - tap.accepted;
        let [gap] = tap.blind_spans[..] else { panic!("{tap:?}") };
        assert!(
            lost > 0 && gap.at_most.is_some_and(|it| (lost..=500).contains(&it)),
            "{lost} in {gap:?}"
        );
        assert_eq!(Some(tap.maybe_missed), gap.at_most);
        assert!(status.problems.iter().any(|it| it.contains("missed at most")));
    });
}

/// A writer and its standby, whose mirrors are so late.
fn start_on_late_mirrors(scene: &mut Scene, seconds: [f64; 2]) -> [ProcessId; 2] {
    let both = [(First, false), (Second, true)]
        .map(|(mirror, is_standby)| scene.ingress(EAST, mirror, is_standby));
    for (id, delay) in both.into_iter().zip(seconds) {
        scene.ingresses.get_mut(&id).unwrap().1.delay = (delay * 1e9) as u64;
        scene.start(&[id]);
        scene.wait_for_source(EAST);
    }
    both
}

/// The writer's mirror is 2 s late, and the writer ends at second 5.
fn assert_catches_up_in_usual_batches(traffic: Range<f64>, end: fn(&mut Scene, ProcessId)) {
    let small = |it: &mut seine_cluster::Charter| it.shape.tuning.batch_bytes = 4_096;
    stage(1, 1, [filler(0.01, 60, traffic)]).with(small).play(|scene| {
        let [writer, _] = start_on_late_mirrors(scene, [2.0, 0.0]);
        scene.at(5.0);
        end(scene, writer);
        scene.catch_up(10.0);
        scene.assert_accepts_every_frame();
        let record = scene.run.site.record.lock();
        let most = record.sources[EAST].tap.shipments().map(|it| it.frames.len()).max();
        drop(record);
        assert!(most.unwrap() <= 2_400, "a batch has {most:?} frames");
    });
}

#[test]
fn an_earlier_mirror_catches_up_in_batches_of_the_usual_size() {
    assert_catches_up_in_usual_batches(0.0..6.0, Scene::stop);
}

#[test]
fn so_does_one_whose_lead_no_shared_frame_shows() {
    assert_catches_up_in_usual_batches(3.1..6.0, |scene, writer| scene.kill(&[writer]));
}

#[test]
fn a_late_mirrors_capture_that_ended_before_the_mark_hides_no_scan() {
    for delay in [1.1, 2.0] {
        stage(1, 1, [scanners(1, 0.5, 0.3..9.0)]).play(|scene| {
            let [writer, standby] = start_on_late_mirrors(scene, [0.0, delay]);
            scene.at(5.0);
            scene.kill(&[writer]);
            scene.pass(0.2);
            scene.restart(&[standby], 0.0);
            scene.catch_up(10.0);
            scene.assert_accepts_every_frame();
            assert_eq!(scene.named().len(), 18);
        });
    }
}

/// No frame is unique, so only their first round measures the standby's lag.
#[test]
fn a_takeover_after_repeated_frames_hides_no_scan() {
    stage(1, 1, [each(0.1, 4.3..4.45, |_| scan(1, 0))]).play(|scene| {
        let [writer, _] = start_on_late_mirrors(scene, [0.0, 0.3]);
        scene.at(5.0);
        scene.run.site.world.cut_power(writer);
        scene.pass(3.0);
        scene.start(&[writer]);
        scene.catch_up(10.0);
        scene.assert_accepts_every_frame();
        scene.named();
    });
}

#[test]
fn a_late_mirror_fills_a_gap_though_its_capture_began_after_the_writers_last_batch() {
    stage(1, 1, [scanners(1, 0.1, 0.0..8.0)]).play(|scene| {
        let [writer, standby] = start_on_late_mirrors(scene, [0.0, 1.5]);
        scene.at(3.0);
        scene.restart(&[standby], 0.0);
        scene.pass(0.1);
        scene.restart(&[writer], 5.0);
        scene.catch_up(10.0);
        scene.assert_accepts_every_frame();
        assert_eq!(scene.named().len(), 80);
    });
}
