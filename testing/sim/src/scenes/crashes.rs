//! A tap's only ingress is killed, and its ring lives on.

use seine_cluster::{Tuning, timing};

use super::wires::scanners;
use super::{EAST, Mirror, Scene, stage};
use crate::world::ProcessId;

fn writer_with_a_held_ring(scene: &mut Scene) -> ProcessId {
    let id = scene.ingress(EAST, Mirror::First, false);
    scene.ingresses.get_mut(&id).unwrap().1.holders = Some(Default::default());
    scene.start(&[id]);
    scene.wait_for_source(EAST);
    id
}

#[test]
fn no_frame_is_lost_however_soon_or_late_the_next_ingress_starts() {
    stage(3, 2, [scanners(1, 0.05, 0.0..24.0)]).play(|scene| {
        let writer = writer_with_a_held_ring(scene);
        for (second, down_for) in [(3.03, 0.0), (5.17, 0.3), (5.5, 0.0), (8.29, 9.0)] {
            scene.at(second);
            scene.restart(&[writer], down_for);
        }
        scene.assert_is_whole();
    });
}

#[test]
fn nor_in_an_outage_of_the_keepers() {
    stage(3, 2, [scanners(1, 0.05, 0.0..18.0)]).play(|scene| {
        let (writer, keepers) = (writer_with_a_held_ring(scene), scene.keepers());
        scene.at(3.0);
        scene.kill(&keepers);
        for second in [4.11, 7.23] {
            scene.at(second);
            scene.restart(&[writer], 1.0);
        }
        scene.at(10.0);
        scene.start(&keepers);
        scene.assert_is_whole();
    });
}

#[test]
fn nor_if_the_keepers_fail_just_before_it() {
    for after in [0.02, 0.07, 0.12, 0.17] {
        stage(3, 2, [scanners(1, 0.05, 0.0..12.0)]).play(|scene| {
            let (writer, keepers) = (writer_with_a_held_ring(scene), scene.keepers());
            scene.at(4.0 + after);
            scene.pause(&keepers, 2.0);
            scene.at(4.19 + after);
            scene.restart(&[writer], 0.5);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_hung_predecessors_ring_is_read_once_it_has_ended() {
    for is_in_outage in [false, true] {
        stage(3, 2, [scanners(1, 0.05, 0.0..16.0)]).play(|scene| {
            let (old, keepers) = (writer_with_a_held_ring(scene), scene.keepers());
            let new = scene.ingress_beside(old, false);
            scene.at(3.0);
            scene.pause(&[old], 60.0);
            scene.at(8.0);
            scene.start(&[new]);
            scene.at(9.0);
            if is_in_outage {
                scene.restart(&keepers, 3.0);
            }
            scene.kill(&[old]);
            scene.assert_is_whole();
            assert_eq!(scene.ingresses[&new].1.holders.as_ref().unwrap().lock().len(), 1);
        });
    }
}

#[test]
fn so_is_the_older_of_two_rings_whose_processes_crash_together() {
    for after in [0.1, 1.0, 1.3, 1.9] {
        stage(3, 2, [scanners(1, 0.05, 0.0..16.0)]).play(|scene| {
            let old = writer_with_a_held_ring(scene);
            let new = scene.ingress_beside(old, false);
            scene.at(3.0);
            scene.pause(&[old], 60.0);
            scene.at(6.0);
            scene.start(&[new]);
            scene.at(7.0);
            scene.kill(&[old]);
            scene.at(7.0 + after);
            scene.restart(&[new], 0.5);
            scene.assert_is_whole();
        });
    }
}

#[test]
fn a_clock_that_is_stepped_meanwhile_doubles_and_loses_no_frame() {
    for error_ns in [5_000_000_000, -5_000_000_000] {
        stage(3, 2, [scanners(1, 0.05, 0.0..16.0)]).play(|scene| {
            let writer = scene.ingress(EAST, Mirror::First, false);
            scene.ingresses.get_mut(&writer).unwrap().1.holders = Some(Default::default());
            scene.run.site.world.processes[writer].wall_error_ns = error_ns;
            scene.start(&[writer]);
            scene.at(5.0);
            scene.restart(&[writer], 1.5);
            scene.run.site.world.processes[writer].wall_error_ns = 0;
            scene.catch_up(3.0);
            scene.assert_accepts_every_frame();
        });
    }
}

/// The keepers are paused, so only the spool can have the last chunks.
#[test]
fn a_crash_that_takes_the_ring_too_costs_no_finished_chunk() {
    for killed_at in [4.21, 4.26, 4.31, 4.36, 4.41] {
        stage(3, 2, [scanners(1, 0.01, 0.0..8.0)]).play(|scene| {
            let (writer, keepers) = (writer_with_a_held_ring(scene), scene.keepers());
            scene.at(4.0);
            scene.pause(&keepers, 1.0);
            scene.at(killed_at);
            let finished = scene.wall() - timing::span(timing::CAPTURE) - 30_000_000;
            scene.ingresses.get_mut(&writer).unwrap().1.holders = Some(Default::default());
            scene.restart(&[writer], 0.5);
            scene.catch_up(3.0);
            let record = scene.run.site.record.lock();
            let (_, status) = record.status.as_ref().unwrap();
            let gap = super::source(status, EAST).unwrap().blind_spans[0];
            assert!(gap.from_ns >= Tuning::default().on_grid(finished), "{gap:?}");
        });
    }
}
