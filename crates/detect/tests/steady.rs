//! A shard takes short cuts with steady flows. They must give what packet after packet gives.

use std::sync::Arc;

use bytes::Bytes;
use seine_batch::{Cursor, Encoder, Sharder};
use seine_detect::{Detector, Shard, Slices};
use seine_flow::{Config, Flows};
use seine_model::MS;
use seine_model::tcp::{ACK, FIN, RST, SYN};
use seine_model::{Addr, Event, Fragment, Order, Packet, Stamp, Time, proto};
use seine_rules::{Local, RuleSet};

const SOURCES: u16 = 3;

fn detector(idle_ms: u64) -> Arc<Detector> {
    let limits = [("tcp_idle", idle_ms), ("other_idle", idle_ms), ("linger", 20), ("attempt", 10)];
    let sets = limits.map(|(name, ms)| format!("flow.{name}={ms}ms"));
    Arc::new(Detector::compile(&RuleSet::load(None, &sets).unwrap()).unwrap())
}

/// From port 2000 to port 3000, or back.
fn reset_in_fragments(head: Packet<'static>, back: bool) -> [Packet<'static>; 2] {
    static RESETS: [[u8; 32]; 2] = {
        let mut resets = [[0; 32]; 2];
        (resets[0][0], resets[0][1], resets[0][2], resets[0][3]) = (0x07, 0xd0, 0x0b, 0xb8);
        (resets[1][0], resets[1][1], resets[1][2], resets[1][3]) = (0x0b, 0xb8, 0x07, 0xd0);
        (resets[0][12], resets[0][13], resets[1][12], resets[1][13]) = (0x50, RST, 0x50, RST);
        resets
    };
    [(0, true), (24, false)].map(|(offset_bytes, more)| {
        let payload = &RESETS[usize::from(back)][offset_bytes..][..if more { 24 } else { 8 }];
        let (id, offset_bytes) = (head.stamp.time as u32, offset_bytes as u16);
        let fragment = Some(Fragment { id, offset_bytes, more });
        let stamp = Stamp { tie: (!more).into(), ..head.stamp };
        Packet { stamp, payload, len: payload.len() as u32, fragment, ..head }
    })
}

/// A few flows that start, close, restart and fall idle, on every source.
fn packets(rng: &mut fastrand::Rng, count: usize, gap_ns: Time) -> Vec<Packet<'static>> {
    let (mut packets, mut time) = (Vec::new(), 0);
    while packets.len() < count {
        time += rng.u64(1..gap_ns);
        let (flow, back) = (rng.u8(..8), rng.u8(..8) == 0);
        let host = |n: u32| if flow & 1 == 0 { Addr::v4(n) } else { Addr(n.into()) };
        let mut ends = [(host(1), 2000), (host(2 + u32::from(flow / 4)), 3000)];
        ends.rotate_left(back.into());
        let [(src, src_port), (dst, dst_port)] = ends;
        let flags = *[SYN, SYN | ACK, FIN | ACK, RST].get(rng.usize(..80)).unwrap_or(&ACK);
        let (proto, flags) = if flow & 2 == 0 { (proto::TCP, flags) } else { (proto::UDP, 0) };
        let stamp = Stamp { time, source: rng.u16(..SOURCES), tie: 0 };
        let head = Packet { stamp, src, dst, proto, ..Packet::default() };
        if proto == proto::TCP && rng.u8(..100) == 0 {
            packets.extend(reset_in_fragments(head, back));
        } else {
            packets.push(Packet { src_port, dst_port, flags, ..head });
        }
    }
    packets
}

fn slices(packets: &[Packet], detector: &Detector, slice_frames: usize) -> Slices {
    let mut slices = Slices::default();
    for rank in (0..SOURCES).rev() {
        let mut encoder = Encoder::new(Sharder::new(1, 1), detector.needs());
        let own: Vec<_> = packets.iter().filter(|packet| packet.stamp.source == rank).collect();
        for slice in own.chunks(slice_frames) {
            slice.iter().for_each(|packet| encoder.push(packet.stamp, Some(packet)));
            slices.push(rank, Cursor::new(Bytes::from(encoder.finish().data)));
        }
    }
    slices
}

fn compare(seed: u64, count: usize, gap_ns: Time, slice_frames: usize) {
    let rng = &mut fastrand::Rng::with_seed(seed);
    compare_on(&packets(rng, count, gap_ns), slice_frames, rng);
}

fn compare_on(packets: &[Packet], slice_frames: usize, rng: &mut fastrand::Rng) {
    let seed = rng.get_seed();
    let detectors = [detector(40), detector(25)];
    let mut slices = slices(packets, &detectors[0], slice_frames);
    let mut shard = Shard::new(detectors[0].clone(), 1);
    let (mut flows, mut rules) = (Flows::new(1), Local::new(detectors[0].program().clone(), 1));
    let (mut rest, mut start) = (packets, 0);
    while !rest.is_empty() {
        let (end, detector) = (start + rng.u64(1..50 * MS), &detectors[rng.usize(..2)]);
        let (mut got, mut expected) = (Vec::new(), Vec::<(u64, Order, Vec<u8>)>::new());
        shard.set_detector(detector.clone(), start);
        shard.run(&mut slices, start..end, &mut got);
        assert_eq!(slices.last_fault(), None);

        let config = Config::new(detector.needs()).unwrap();
        let emit = &mut |event: &Event| rules.event(event, &mut expected);
        let due = rest.split_off(..rest.partition_point(|packet| packet.stamp.time < end));
        for packet in due.unwrap() {
            flows.packet(&config, packet, emit);
        }
        flows.advance(&config, end, emit);
        assert_eq!((got, shard.flow_counts()), (expected, flows.counts()), "seed {seed} at {end}");
        start = end;
    }
    assert_eq!(shard.tally().packets, packets.len() as u64);
}

#[test]
fn short_cuts_change_no_update_and_no_count() {
    (0..30).for_each(|seed| compare(seed, 4_000, (1 + seed % 3) * 3 * MS / 2, 50));
}

#[test]
fn nor_do_they_where_packets_and_timers_share_their_times() {
    for seed in 0..30 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut packets = packets(rng, 4_000, (1 + seed % 3) * MS);
        for (tie, Packet { stamp, .. }) in (0..).zip(&mut packets) {
            (stamp.time, stamp.tie) = (stamp.time - stamp.time % (5 * MS), tie % 100);
        }
        packets.sort_by_key(|packet| packet.stamp);
        compare_on(&packets, 50, rng);
    }
}

#[test]
fn a_span_may_hold_more_than_is_read_ahead() {
    compare(1, 400_000, 100, usize::MAX);
    compare(2, 100_000, 500, 2);
}

#[test]
fn repeats_after_a_refusal_start_a_new_flow() {
    let head = |time, source, (src, dst)| Packet {
        stamp: Stamp { time, source, tie: 0 },
        src: Addr::v4(src),
        dst: Addr::v4(dst),
        proto: proto::TCP,
        ..Packet::default()
    };
    let up =
        |time, flags| Packet { src_port: 2000, dst_port: 3000, flags, ..head(time, 0, (1, 2)) };
    let refusal = head(10, 1, (2, 1));
    let whole = Packet { src_port: 3000, dst_port: 2000, flags: RST, ..refusal };
    for refusal in [&[whole][..], &reset_in_fragments(refusal, true)] {
        // The last frames of a slice are never passed over, so those are another flow's.
        let other = [Packet { src_port: 1, ..up(30, ACK) }];
        let packets = [&[up(1, SYN), up(2, ACK)], refusal, &[up(20, ACK)], &other].concat();
        compare_on(&packets, usize::MAX, &mut fastrand::Rng::with_seed(1));
    }
}

#[test]
fn a_rule_on_packets_sees_every_repeat() {
    let text =
        "rule r { table t: counter within 1s on packet { t.add() if t.count > 999 { alert 1 } } }";
    let rules = RuleSet::from_files(vec![("r.seine".into(), text.into())]);
    let detector = Arc::new(Detector::compile(&rules).unwrap());
    let stamp = |time| Stamp { time, source: 0, tie: 0 };
    let packet = |time| Packet { stamp: stamp(time), proto: proto::UDP, ..Packet::default() };
    let packets: Vec<_> = (0..100).map(packet).collect();
    let (mut slices, mut updates) = (slices(&packets, &detector, usize::MAX), Vec::new());
    Shard::new(detector, 1).run(&mut slices, 0..MS, &mut updates);
    assert_eq!(slices.last_fault(), None);
    assert_eq!(updates.len(), packets.len());
}
