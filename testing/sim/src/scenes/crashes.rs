//! A tap's only ingress is killed, and its ring lives on.

use super::wires::scanners;
use super::{EAST, Mirror, Scene, stage};
use crate::world::ProcessId;

fn writer_with_a_held_ring(scene: &mut Scene) -> ProcessId {
    let id = scene.ingress(EAST, Mirror::First, false);
    scene.ingresses.get_mut(&id).unwrap().1.bookmark = Some(Default::default());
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

/// A chunk that the journal is expected to take is only in memory, and in the ring.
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
