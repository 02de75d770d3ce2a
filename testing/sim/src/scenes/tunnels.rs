//! Tunnels that fragment: split over two taps, or in an overload.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use seine_model::{proto, tcp};
use seine_rules::RuleSet;

use super::wires::{Wire, each};
use super::{EAST, Mirror, Scene, Stage, WEST, stage};
use crate::floods::{datagram, ip, segment};
use crate::scenario::Scenario;
use crate::slow_shard::{Overload, billed};

const ENDS: [u32; 2] = [0xc000_0201, 0xc000_0202];
const FIRST_BYTES: usize = 1480;
const MORE_FRAGMENTS: u32 = 0x2000;

fn tunnelled(frame: &[u8]) -> Vec<u8> {
    datagram([(ENDS[0], 50_000), (ENDS[1], 4789)], &[b"\x08\0\0\0\0\0\x01\0", frame].concat())
}

/// A full SYN, which VXLAN makes too long.
fn fragments(ends: [(u32, u16); 2], id: u32) -> [Vec<u8>; 2] {
    let whole = tunnelled(&segment(ends, tcp::SYN, [1, 0], &[7; 1460]));
    let (first, rest) = whole[34..].split_at(FIRST_BYTES);
    [(MORE_FRAGMENTS, first), (FIRST_BYTES as u32 / 8, rest)]
        .map(|(place, bytes)| ip(ENDS, proto::UDP, id << 16 | place, bytes))
}

/// Each second a host scans with such packets.
fn fragments_of_scans(are_first: bool) -> Wire {
    let fragment = |scanner: u32, to: u32| {
        let ends = [(0x0a07_0000 + scanner, 40_000), (0x0ac8_0001 + to, 23)];
        let [first, rest] = fragments(ends, scanner * 64 + to);
        if are_first { first } else { rest }
    };
    each(1.0, 0.0..12.0, |scanner| (0..26).map(|to| fragment(scanner, to)).collect())
}

fn assert_names_all_scanners(scene: &Scene) {
    let record = scene.run.site.record.lock();
    for subject in (0..12).map(|scanner| format!("10.7.0.{scanner} 23")) {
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
        assert_names_all_scanners(scene);
    });
}

#[test]
fn a_young_ingress_reads_a_split_tunnel_from_its_first_frame() {
    stage(3, 2, [true, false].map(fragments_of_scans)).play(|scene| {
        let writer = scene.writer(EAST);
        scene.writer(WEST);
        scene.at(3.6);
        scene.restart(&[writer], 0.0);
        scene.catch_up(5.0);
        scene.assert_accepts_every_frame();
        assert_names_all_scanners(scene);
    });
}

const SIZES: &str = "
rule small { on flow_started { if server_port == 1 { alert client } } }
rule full { on flow_started { if server_port == 2 { alert client } } }";

/// In one of so many datagrams the fragments are reversed. A packet takes a worker so long.
fn assert_sheds_whole_pairs<const COST_MS: u64>(reversed_in: u32, kept: Range<usize>) {
    let pair = |nth: u32| {
        let ends = |port| [(0x0a07_0000 + nth, 40_000), (0x0b00_0001 + (nth << 16), port)];
        let small = |seq| tunnelled(&segment(ends(1), tcp::ACK, [seq, 1], b""));
        let mut full = fragments(ends(2), nth);
        full.rotate_left(nth.is_multiple_of(reversed_in).into());
        (0..30).map(small).chain(full).collect()
    };
    let equip = |scenario: &mut Scenario| {
        let (span, packet_cost) =
            (Duration::ZERO..Duration::from_secs(45), Duration::from_millis(COST_MS));
        scenario.overload =
            Some(Overload { span, packet_cost, flow_packets: 0, factor: 0.8 * COST_MS as f64 });
        (scenario.worker_nodes, scenario.worker_clock) = (vec![1; 2], billed);
        scenario.charter.rules = RuleSet::from_files(vec![("sizes.seine".into(), SIZES.into())]);
    };
    Stage { equip, ..stage(3, 2, [each(0.02, 0.0..30.0, pair)]) }.play(|scene| {
        scene.writer(EAST);
        scene.catch_up(30.0);
        let [small, full] = ["small", "full"].map(|rule| {
            let record = scene.run.site.record.lock();
            let alerts = record.alerts.values().map(|(it, _)| &it.alert);
            BTreeSet::from_iter(alerts.filter(|it| it.rule == rule).map(|it| it.subject.clone()))
        });
        let (whole, cut) = ((&small & &full).len(), (&small ^ &full).len());
        assert!(kept.contains(&whole) && cut <= 1_500 / 120, "{whole} pairs are whole, {cut} cut");
    });
}

#[test]
fn an_overload_sheds_whole_pairs_of_a_tunnel_that_fragments() {
    assert_sheds_whole_pairs::<3>(4, 400..1_200);
}

#[test]
fn so_does_a_heavy_one_if_all_fragments_are_reversed() {
    assert_sheds_whole_pairs::<12>(1, 1..1_200);
    assert_sheds_whole_pairs::<16>(1, 1..1_200);
}
