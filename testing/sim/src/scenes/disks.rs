//! The keepers' disks lack room, so a tap spools.

use seine_cluster::status::ProblemKind;

use super::wires::{Wire, each, filler, scanners};
use super::{EAST, Scene, Stage, has_problem, stage};
use crate::floods::datagram;

/// So many clients in each 20 ms ask one resolver, each in a flow of its own.
fn queries(clients: u32, span: std::ops::Range<f64>) -> Wire {
    let first_port = 2_000 + 1_000 * span.start as u16;
    let exchange = |client: u32| {
        let ends = [(0x6440_0000 + client, first_port), (0x0a35_0035, 53)];
        let message = |flags: [u8; 2]| {
            [&[0, 1][..], &flags, b"\0\x01\0\0\0\0\0\0\x03www\x04site\x03com\0\0\x01\0\x01"]
                .concat()
        };
        [datagram(ends, &message([1, 0])), datagram([ends[1], ends[0]], &message([0x81, 0x80]))]
    };
    each(0.02, span, |nth| (nth * clients..(nth + 1) * clients).flat_map(exchange).collect())
}

impl Scene {
    /// Each disk is then as large as what it holds and so much more.
    fn leave_room(&self, bytes: Option<u64>) {
        for id in self.keepers() {
            let hardware = self.run.site.hardware(id);
            let mut disk = hardware.state();
            disk.size_bytes = bytes.map(|bytes| disk.used_bytes() + bytes);
        }
    }
}

fn assert_tight_disks_cost_no_query(room_bytes: u64, until: f64) {
    let span = 0.0..until + 10.0;
    stage(3, 2, [[queries(20, span.clone()), scanners(1, 1.0, span)].concat()]).play(|scene| {
        scene.writer(EAST);
        scene.at(15.0);
        scene.leave_room(Some(room_bytes));
        scene.until(5.0, |status| has_problem(status, ProblemKind::DisksTight));
        scene.at(until);
        scene.leave_room(None);
        scene.assert_is_whole();
    });
}

#[test]
fn disks_that_are_full_for_five_seconds_cost_no_query() {
    assert_tight_disks_cost_no_query(100_000, 20.0);
}

#[test]
fn nor_do_disks_that_the_queries_own_state_fills() {
    assert_tight_disks_cost_no_query(6 << 20, 60.0);
}

#[test]
fn nor_does_other_programs_use_of_them_for_seven_minutes() {
    let wire = [queries(400, 0.0..8.0), scanners(1, 2.0, 0.0..430.0)].concat();
    stage(3, 2, [wire]).play(|scene| {
        let leave = |scene: &Scene, bytes| {
            let disks = scene.keepers().into_iter().map(|id| scene.run.site.hardware(id));
            disks.for_each(|disk| disk.state().room_bytes = bytes);
        };
        scene.writer(EAST);
        scene.at(9.0);
        leave(scene, Some(30 << 20));
        scene.at(429.0);
        leave(scene, None);
        scene.assert_is_whole_within(20.0);
    });
}

#[test]
fn once_a_spool_is_full_too_the_state_expires_and_alerts_go_on_unaided() {
    let wire =
        [queries(60, 0.0..60.0), filler(0.02, 20, 0.0..200.0), scanners(1, 1.0, 190.0..200.0)];
    Stage { spool_bytes: 1 << 20, ..stage(3, 2, [wire.concat()]) }.play(|scene| {
        scene.leave_room(Some(10 << 20));
        scene.writer(EAST);
        scene.until(60.0, |status| has_problem(status, ProblemKind::MemoryFull));
        scene.catch_up(3.0);
        assert_eq!(scene.named().len(), 10);
    });
}
