mod common;

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use common::mix::Mix;
use common::{for_each_packet, spec};
use seine_flow::{Config, Flows};
use seine_model::{EventKind, Needs, SECOND, proto, tcp};

#[track_caller]
fn within(value: f64, range: Range<f64>) {
    assert!(range.contains(&value), "{value} is outside {range:?}");
}

fn benign(text: &str) -> Mix {
    Mix::of(&spec(&format!("attacks=none,{text}")))
}

#[test]
fn the_mix_has_the_published_figures() {
    let mix = benign("rate=100k,seconds=60");
    within(mix.packets as f64, 5.8e6..6.2e6);
    within(mix.bytes_per_packet, 800.0..880.0);
    within(mix.packets_per_flow, 76.0..82.0);
    within(mix.one_packet_share_of_flows, 0.47..0.49);
    within(mix.elephant_share, 0.84..0.88);
    within(mix.read_share, 0.04..0.06);
    within(mix.ipv6_share, 0.12..0.28);
    within(mix.fragment_share, 1e-5..1e-3);
}

#[test]
fn a_carriers_mix_has_few_packets_for_each_flow_in_a_batch() {
    // The long flows' handshakes are over after 10 s.
    for (more, from, crowd) in [("seconds=10,midstream", 0, 2.0..3.0), ("seconds=20", 10, 2.8..3.2)]
    {
        let carrier = spec(&format!("attacks=none,rate=100k,carrier,{more}"));
        let from = carrier.start_time() + from * SECOND;
        let (mut packets, mut in_batches) = (0.0, HashSet::new());
        for_each_packet(&carrier, |packet, _| {
            if packet.stamp.time >= from {
                let mut ends = [(packet.src, packet.src_port), (packet.dst, packet.dst_port)];
                ends.sort();
                in_batches.insert((ends, packet.stamp.time / (SECOND / 5)));
                packets += 1.0;
            }
        });
        within(packets, 0.9e6..1.1e6);
        within(packets / in_batches.len() as f64, crowd);
        let frames = common::frames(&mut carrier.merged());
        let wrapped = frames.iter().filter(|(time, frame, _)| *time >= from && frame[12] == 0x88);
        within(wrapped.count() as f64 / packets, 0.45..0.55);
    }
}

#[test]
fn a_carriers_long_flows_show_their_starts_unless_they_are_met_in_midstream() {
    let share_without_start = |more: &str| {
        let (mut opened, mut segments, mut unknown) = (HashSet::new(), 0.0, 0.0);
        let spec = spec(&format!("attacks=none,rate=20k,seconds=10,carrier,{more}"));
        for_each_packet(&spec, |packet, _| {
            let flow = (packet.src, packet.dst, packet.dst_port);
            if packet.proto != proto::TCP || packet.src_port != 443 {
            } else if packet.flags & tcp::SYN != 0 {
                opened.insert(flow);
            } else if packet.len > 1_000 {
                segments += 1.0;
                unknown += f64::from(!opened.contains(&flow));
            }
        });
        unknown / segments
    };
    within(share_without_start(""), 0.0..0.05);
    within(share_without_start("midstream"), 0.4..0.8);
}

#[test]
fn todays_mix_has_its_quic_ipv6_and_scanners() {
    let spec = spec("attacks=none,rate=500k,seconds=14,today,cut");
    let (mut packets, mut quic, mut ipv6) = (0.0, 0.0, 0.0);
    let mut probes = HashMap::<_, f64>::new();
    for_each_packet(&spec, |packet, _| {
        packets += 1.0;
        quic += f64::from(
            packet.proto == proto::UDP && [packet.src_port, packet.dst_port].contains(&443),
        );
        ipv6 += f64::from(!packet.src.is_v4());
        if packet.src.is_v4() && packet.src.0 as u32 >> 27 == 112 >> 3 {
            *probes.entry(packet.src).or_default() += 1.0;
        }
    });
    within(quic / packets, 0.38..0.42);
    within(ipv6 / packets, 0.30..0.35);
    let mut probes = Vec::from_iter(probes.into_values());
    probes.sort_by(|a, b| b.total_cmp(a));
    within(probes.len() as f64, 20e3..30e3);
    within(probes[..300].iter().sum::<f64>() / probes.iter().sum::<f64>(), 0.79..0.83);
}

#[test]
fn the_share_on_read_ports_and_the_sizes_can_be_set() {
    within(benign("rate=200k,seconds=8,read=15%").read_share, 0.135..0.165);
    within(benign("rate=100k,seconds=4,read=90%").read_share, 0.85..0.95);
    within(benign("rate=100k,seconds=4,read=0,tiny").bytes_per_packet, 60.0..100.0);
}

#[test]
fn the_rate_follows_its_shape() {
    let rate = |load: &str| {
        let seconds =
            benign(&format!("rate=30k,seconds=30,uneven=0,load={load}")).packets_by_second;
        move |second: usize| seconds[second] as f64 / 30e3
    };
    let (day, step, burst) = (rate("day"), rate("step"), rate("burst,surge=3"));
    within(day(15), 0.9..1.1);
    within(day(29), 0.07..0.16);
    within(step(13), 0.9..1.1);
    within(step(16), 1.8..2.2);
    within(burst(15), 2.7..3.3);
    within(burst(22), 0.9..1.15);
}

#[test]
fn hot_keys_have_their_rates() {
    let spec = spec(
        "rate=100k,seconds=4.5,attacks=none,scan=20k,flood=10k,hammer=1k,elephant=50k,pair=25%",
    );
    let (mut syns, mut packets) = (HashMap::<String, f64>::new(), HashMap::<String, f64>::new());
    for_each_packet(&spec, |packet, _| {
        for addr in
            [packet.src, packet.dst].into_iter().filter(|addr| addr.0 | 0xff == 0xffff_c633_64ff)
        {
            *packets.entry(addr.to_string()).or_default() += 1.0;
            *syns.entry(addr.to_string()).or_default() += f64::from(packet.flags == tcp::SYN);
        }
    });
    within(syns["198.51.100.10"] / 4.0, 19e3..21e3);
    within(syns["198.51.100.20"] / 4.0, 0.9e3..1.1e3);
    within(syns["198.51.100.30"] / 4.0, 9.5e3..10.5e3);
    within(packets["198.51.100.1"] / 4.5, 48e3..52e3);
    let (pair, others) = (syns["198.51.100.40"], 4.5 * 100e3 / 79.0);
    within(pair / (pair + others), 0.22..0.28);
}

#[test]
fn a_flood_keeps_to_its_span() {
    let spec = spec("rate=1k,seconds=5,attacks=none,flood=10k,flood_from=2,flood_until=3");
    let mut seconds = Vec::new();
    for_each_packet(&spec, |packet, _| {
        if packet.dst.to_string() == "198.51.100.30" {
            seconds.push((packet.stamp.time - spec.start_time()) as f64 / 1e9);
        }
    });
    within(seconds.len() as f64, 9.5e3..10.5e3);
    seconds.into_iter().for_each(|second| within(second, 2.0..3.001));
}

#[test]
fn held_flows_open_in_the_warm_up_and_outlive_the_timeout() {
    const FLOWS: u64 = 100_000;
    let spec = spec("rate=2k,seconds=700,flows=100k,attacks=none");
    let events = [EventKind::LoginSucceeded, EventKind::LoginFailed].into();
    let config = Config::new(&Needs { events, ..Needs::default() }).unwrap();
    let (mut flows, mut fewest, mut held_logins) = (Flows::default(), u64::MAX, 0);
    let mut count = 0;
    for_each_packet(&spec, |packet, _| {
        flows.packet(&config, packet, &mut |event| {
            held_logins +=
                u64::from(event.data.field("user").is_some_and(|user| user.text() == b"backup"));
        });
        count += 1;
        if packet.stamp.time > spec.start_time() + spec.warm_up() {
            fewest = fewest.min(flows.open_flows());
        }
    });
    assert!(spec.warm_up() < 82 * SECOND);
    assert!(fewest >= FLOWS, "{fewest}");
    assert!(flows.counts().flows_started < FLOWS + 20_000, "held flows were opened again");
    assert!(held_logins > 2 * FLOWS / 256, "{held_logins}");
    within(f64::from(count) / 700.0, 1.9e3..2.1e3);
}

/// Follows every connection that shows its SYN, as a strict stream tracker would.
#[test]
fn streams_have_mishaps_but_no_holes() {
    let spec = spec("rate=50k,seconds=12,flows=20k,read=15%,attacks=light");
    let mut streams = HashMap::<_, (u32, HashMap<u32, u32>)>::new();
    let (mut overtaken, mut repeated) = (0, 0);
    for_each_packet(&spec, |packet, _| {
        let key = (packet.src, packet.src_port, packet.dst, packet.dst_port);
        if packet.proto != proto::TCP || packet.fragment.is_some() {
        } else if packet.flags & tcp::SYN != 0 {
            streams.insert(key, (packet.seq.wrapping_add(1), HashMap::new()));
        } else if let Some((next, waiting)) = streams.get_mut(&key).filter(|_| packet.len > 0) {
            match packet.seq.wrapping_sub(*next) as i32 {
                ..0 => repeated += 1,
                ahead => {
                    overtaken += u32::from(ahead > 0);
                    waiting.insert(packet.seq, packet.len);
                }
            }
            while let Some(len) = waiting.remove(next) {
                *next = next.wrapping_add(len);
            }
            assert!(waiting.len() <= 1, "a hole in {key:?} was never filled");
        }
    });
    assert!(overtaken > 200 && repeated > 200, "{overtaken} overtaken, {repeated} repeated");
}
