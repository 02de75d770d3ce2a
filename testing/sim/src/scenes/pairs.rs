//! The mirrors of a writer and its standby differ: one is late, reorders, stops or is another link's.

use std::ops::Range;

use fastrand::Rng;
use seine_cluster::status::{ProblemKind, Status};
use seine_model::{SECOND, Time};

use super::Mirror::{First, Second};
use super::wires::{Wire, busy, filler, honest_clients, scanners};
use super::{EAST, Scene, Stage, has_problem, source, stage, tap};
use crate::scenario::Scenario;
use crate::traffic::Captured;
use crate::world::ProcessId;

/// What a mirror makes of its link.
#[derive(Clone, Default)]
struct Copy {
    late_by: f64,
    /// It holds each frame up by at most so long.
    jitter: f64,
    /// It gives nothing then, though its link is up.
    silent: Range<f64>,
    /// It is that of another link.
    link: Option<Wire>,
}

fn late_by(late_by: f64) -> Copy {
    Copy { late_by, ..Copy::default() }
}

fn nanos(seconds: f64) -> Time {
    (seconds * SECOND as f64) as Time
}

fn differs(status: &Status) -> bool {
    has_problem(status, ProblemKind::StandbyDiffers)
}

fn standbys(status: &Status) -> u32 {
    source(status, EAST).map_or(0, |it| it.standbys)
}

impl Scene {
    /// A writer and its standby.
    fn pair(&mut self, copies: [Copy; 2]) -> [ProcessId; 2] {
        let ids = [(First, false), (Second, true)].map(|it| self.ingress(EAST, it.0, it.1));
        for (id, Copy { late_by, jitter, silent, link }) in ids.into_iter().zip(copies) {
            let (scenario, rng) = (&self.run.site.scenario, &mut Rng::with_seed(id as u64));
            let zero = scenario.wall(self.zero);
            let other = link.map(|wire| tap(EAST, &wire, zero, 0));
            let frames = other.as_ref().unwrap_or(&scenario.sources[EAST]).files[0].iter();
            let silent = zero + nanos(silent.start)..zero + nanos(silent.end);
            let frames = frames.filter(|it| !silent.contains(&it.due()));
            let mut frames =
                Vec::from_iter(frames.map(|it| it.at(it.due() + rng.u64(..=nanos(jitter)))));
            frames.sort_by_key(Captured::due);
            let machine = &mut self.ingresses.get_mut(&id).unwrap().1;
            (machine.delay, machine.wire) = (nanos(late_by), Some(frames.into()));
            self.start(&[id]);
            self.wait_for_source(EAST);
        }
        ids
    }

    /// Of [`traffic`]. Frames may have other times than on the wire.
    #[track_caller]
    fn assert_counts_each_frame_once(&mut self) {
        self.catch_up(5.0);
        self.assert_accepts_every_frame();
        assert_eq!(source(&self.run.status(), EAST).unwrap().blind_spans, []);
        self.named();
        assert!(!self.clients_named().iter().any(|it| it.starts_with("10.50.")));
    }
}

/// Any frame that is lost or late costs an alert, or names an honest client.
fn traffic(seconds: f64) -> [Wire; 1] {
    [[busy(1, 0.1, 0.0..seconds), honest_clients(0.1, 0.05..seconds)].concat()]
}

#[test]
fn a_standby_fills_in_for_a_busy_mirror_that_stops_with_its_link_up() {
    for (lag, silent) in [(0.0, 6.03..14.0), (1.0, 6.11..14.0), (0.0, 6.15..6.7), (2.2, 6.0..14.0)]
    {
        println!("{lag} s late, silent in {silent:?}");
        stage(3, 1, traffic(22.0)).play(|scene| {
            scene.pair([Copy { silent: silent.clone(), ..Copy::default() }, late_by(lag)]);
            scene.at(6.0);
            assert_eq!(scene.shows(8.0, |it| differs(it) && standbys(it) == 0), silent.end > 7.0);
            scene.at(21.0);
            scene.until(1.0, |it| !differs(it) && standbys(it) == 1);
            scene.assert_counts_each_frame_once();
        });
    }
}

#[test]
fn so_it_does_for_a_hole_that_is_shorter_than_a_batch() {
    for (lag, from) in [(0.0, 6.01), (0.0, 6.08), (0.0, 6.15), (0.7, 6.03), (2.0, 6.17)] {
        println!("{lag} s late, from {from}");
        stage(3, 1, traffic(16.0)).play(|scene| {
            scene.pair([Copy { silent: from..from + 0.08, ..Copy::default() }, late_by(lag)]);
            scene.assert_counts_each_frame_once();
        });
    }
}

/// Nothing waits for a standby at each pause of such a tap, so its first frames are dated late.
#[test]
fn so_it_does_for_a_quiet_mirror() {
    stage(3, 1, [scanners(1, 0.7, 0.0..14.0)]).play(|scene| {
        scene.pair([Copy { silent: 6.0..99.0, ..Copy::default() }, Copy::default()]);
        scene.at(6.0);
        scene.until(8.0, differs);
        scene.catch_up(5.0);
        scene.assert_accepts_every_frame();
        scene.named();
    });
}

#[test]
fn a_standby_whose_mirror_stops_is_named_and_gives_the_tap_back() {
    stage(3, 1, traffic(30.0)).play(|scene| {
        let [writer, _] = scene.pair([Copy::default(), Copy { silent: 4.0..99.0, ..late_by(0.3) }]);
        scene.at(4.0);
        scene.until(6.0, |it| differs(it) && standbys(it) == 0);
        scene.stop_and_start(writer);
        let from = scene.wall() + SECOND;
        scene.catch_up(5.0);
        scene.named_from(from);
        assert_eq!(source(&scene.run.status(), EAST).unwrap().blind_spans.len(), 1);
    });
}

#[test]
fn a_second_link_or_a_mirror_that_is_too_late_or_unsteady_is_named_and_takes_nothing() {
    let second_link = Copy { link: Some(busy(2, 0.1, 0.0..30.0)), ..Copy::default() };
    let chatter = Copy { link: Some(filler(0.3, 1, -9.0..30.0)), ..Copy::default() };
    for copy in [second_link, chatter, late_by(2.6), Copy { jitter: 1.5, ..Copy::default() }] {
        let wire = [scanners(1, 0.1, 0.0..8.0), scanners(3, 0.1, 9.0..12.0)].concat();
        stage(3, 1, [wire]).play(|scene| {
            scene.pair([Copy::default(), copy.clone()]);
            scene.at(0.0);
            scene.until(6.0, |it| differs(it) && standbys(it) == 0);
            scene.assert_is_whole();
        });
    }
}

fn small_rings(scenario: &mut Scenario) {
    scenario.sources[EAST].ring_frames = 600;
}

#[test]
fn a_standby_fills_in_for_a_ring_that_overflows() {
    for (lag, is_outage) in [(0.0, false), (0.0, true), (1.4, false), (1.4, true)] {
        println!("{lag} s late, in an outage: {is_outage}");
        Stage { equip: small_rings, ..stage(3, 1, traffic(24.0)) }.play(|scene| {
            let [writer, _] = scene.pair([Copy::default(), late_by(lag)]);
            scene.at(5.0);
            if is_outage {
                scene.pause(&scene.keepers(), 12.0);
            }
            for _ in 0..4 {
                scene.pause(&[writer], 1.2);
                scene.pass(4.1);
            }
            scene.assert_counts_each_frame_once();
            scene.assert_is_whole();
        });
    }
}

#[test]
fn rings_that_overflow_together_do_not_wait_for_each_other() {
    Stage { equip: small_rings, ..stage(3, 1, traffic(12.0)) }.play(|scene| {
        let both = scene.pair(Default::default());
        scene.at(5.0);
        scene.pause(&both, 1.2);
        let woken = scene.wall() + nanos(1.2);
        scene.until(3.5, |status| status.saved_ns > woken);
        scene.catch_up(3.0);
        let (status, all) =
            (scene.run.status(), scene.run.site.scenario.sources[EAST].files[0].len());
        let it = source(&status, EAST).unwrap();
        assert!(it.kernel_drops > 0 && it.accepted + it.kernel_drops == all as u64, "{it:?}");
    });
}

#[test]
fn the_earlier_mirror_writes_so_that_alerts_are_in_time() {
    stage(3, 1, [scanners(1, 0.2, 0.0..12.0)]).play(|scene| {
        scene.pair([late_by(1.5), Copy::default()]);
        scene.catch_up(5.0);
        scene.assert_accepts_every_frame();
        let named = scene.named();
        let late = Vec::from_iter(named.iter().filter(|it| it.read > it.scanned + 2.0));
        assert!(late.iter().all(|it| it.scanned < 2.0), "{late:?}");
    });
}

#[test]
fn takeovers_between_mirrors_that_reorder_count_each_frame_once() {
    for lag in [0.0, 0.05, 0.9, 2.2] {
        println!("{lag} s late");
        stage(3, 1, traffic(40.0)).play(|scene| {
            let copies = [0.0, lag].map(|it| Copy { jitter: 0.01, ..late_by(it) });
            let [writer, _] = scene.pair(copies);
            scene.at(3.0);
            while scene.now() < 32.0 {
                let rng = &mut scene.run.site.world.rng;
                let (fault, seconds) = (rng.u8(..4), 3.0 * rng.f64());
                match fault {
                    0 => scene.restart(&[writer], seconds),
                    1 => scene.pause(&[writer], 2.0 + seconds),
                    2 => scene.cut_off(writer, 2.0 + seconds),
                    _ => scene.stop_and_start(writer),
                }
                scene.pass(6.0);
            }
            scene.assert_counts_each_frame_once();
        });
    }
}

/// The frames that both have had could as well be two rounds of a loop.
#[test]
fn a_takeover_before_any_frame_has_told_the_lag_keeps_every_frame_and_lists_a_gap() {
    stage(3, 1, traffic(6.0)).play(|scene| {
        scene.at(-0.6);
        let [writer, _] = scene.pair([late_by(0.3), Copy::default()]);
        scene.at(1.0);
        scene.restart(&[writer], 1.5);
        scene.catch_up(5.0);
        scene.assert_accepts_every_frame();
        assert_eq!(source(&scene.run.status(), EAST).unwrap().blind_spans.len(), 1);
    });
}

/// No alert is later than the writer's mirror makes it, and no frame is given up for haste.
#[test]
fn a_young_pair_changes_to_its_earlier_mirror_once_a_frame_has_told_the_lag() {
    for age in [0.4, 1.0, 1.8, 2.6, 3.5] {
        println!("{age} s old");
        stage(3, 1, [scanners(1, 0.2, 0.0..9.0)]).play(|scene| {
            scene.at(-age);
            scene.pair([late_by(1.5), Copy::default()]);
            scene.catch_up(5.0);
            scene.assert_accepts_every_frame();
            assert_eq!(source(&scene.run.status(), EAST).unwrap().blind_spans, []);
            for named in scene.named() {
                let most = if named.scanned < 4.5 - age.min(2.0) { 1.5 + 1.5 } else { 2.0 };
                assert!(named.read - named.scanned < most, "{named:?}");
            }
        });
    }
}

#[test]
fn a_writer_that_has_just_succeeded_another_hands_over_with_no_wait() {
    stage(3, 1, traffic(12.0)).play(|scene| {
        let [old, _] = scene.pair(Default::default());
        let new = scene.ingress_beside(old, false);
        scene.at(5.0);
        scene.start(&[new]);
        scene.wait_for_exit(old, 1.0);
        scene.stop(new);
        scene.assert_counts_each_frame_once();
        assert!(scene.slowest_alert() < std::time::Duration::from_secs(1));
    });
}

/// None of the three has run for long enough to measure its lag.
#[test]
fn so_does_the_last_of_several_young_ones() {
    for runs_for in [1.0, 1.5, 1.9] {
        stage(3, 1, traffic(12.0)).play(|scene| {
            scene.at(0.0);
            let [mut writer, _] = scene.pair(Default::default());
            for _ in 0..2 {
                scene.pass(runs_for);
                let new = scene.ingress_beside(writer, false);
                scene.start(&[new]);
                scene.wait_for_exit(std::mem::replace(&mut writer, new), 1.0);
            }
            scene.pass(runs_for - 0.7);
            scene.stop(writer);
            scene.pass(8.0);
            assert!(scene.slowest_alert() < std::time::Duration::from_secs(1));
        });
    }
}

#[test]
fn so_does_one_that_has_just_taken_the_tap_back() {
    for runs_for in [0.7, 1.0, 1.5] {
        stage(3, 1, traffic(12.0)).play(|scene| {
            let [writer, _] = scene.pair(Default::default());
            scene.at(5.0);
            scene.stop_and_start(writer);
            scene.pass(runs_for);
            scene.stop(writer);
            scene.assert_counts_each_frame_once();
            assert!(scene.slowest_alert() < std::time::Duration::from_secs(1));
        });
    }
}
