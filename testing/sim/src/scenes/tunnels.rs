//! A tunnel whose first fragments pass one tap, and the others another.

use seine_model::{proto, tcp};

use super::wires::{Wire, each};
use super::{EAST, Mirror, Scene, WEST, stage};
use crate::floods::{datagram, ip, segment};

const ENDS: [u32; 2] = [0xc000_0201, 0xc000_0202];
const FIRST_BYTES: usize = 1480;
const MORE_FRAGMENTS: u32 = 0x2000;

/// Each second a host scans with full packets, which VXLAN makes too long.
fn fragments_of_scans(are_first: bool) -> Wire {
    let fragment = |scanner: u32, to: u32| {
        let ends = [(0x0a07_0000 + scanner, 40_000), (0x0ac8_0001 + to, 23)];
        let probe = segment(ends, tcp::SYN, [1, 0], &[7; 1460]);
        let vxlan = [&b"\x08\0\0\0\0\0\x01\0"[..], &probe].concat();
        let whole = datagram([(ENDS[0], 50_000), (ENDS[1], 4789)], &vxlan);
        let ((first, rest), id) = (whole[34..].split_at(FIRST_BYTES), (scanner * 64 + to) << 16);
        match are_first {
            true => ip(ENDS, proto::UDP, id | MORE_FRAGMENTS, first),
            false => ip(ENDS, proto::UDP, id | (FIRST_BYTES as u32 / 8), rest),
        }
    };
    each(1.0, 0.0..12.0, |scanner| (0..26).map(|to| fragment(scanner, to)).collect())
}

/// The first scan shows that the tunnel is split.
fn assert_names_later_scanners(scene: &Scene) {
    let record = scene.run.site.record.lock();
    for subject in (1..12).map(|scanner| format!("10.7.0.{scanner} 23")) {
        let is_named = record.alerts.values().any(|(it, _)| it.alert.subject == subject);
        assert!(is_named, "{subject} is not named");
    }
}

#[test]
fn a_split_tunnel_is_read_through_a_takeover_and_a_lost_worker_node() {
    stage(3, 2, [true, false].map(fragments_of_scans)).play(|scene| {
        let writer = scene.writer(EAST);
        scene.writer(WEST);
        scene.standby(EAST, Mirror::First);
        scene.at(3.5);
        scene.kill(&[writer, scene.worker_nodes()[0]]);
        scene.assert_is_whole();
        assert_names_later_scanners(scene);
    });
}

#[test]
#[should_panic(expected = "10.7.0.4 23 is not named")]
fn known_issue_a_young_ingress_must_learn_again_that_a_tunnel_is_split() {
    stage(3, 2, [true, false].map(fragments_of_scans)).play(|scene| {
        let writer = scene.writer(EAST);
        scene.writer(WEST);
        scene.at(3.6);
        scene.restart(&[writer], 0.0);
        scene.catch_up(5.0);
        scene.assert_accepts_every_frame();
        assert_names_later_scanners(scene);
    });
}
