//! What a forged flood leaves in one shard and one cell of the store, under the built-in rules.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use seine_batch::{Cursor, Encoder, Sharder};
use seine_detect::{Detector, Shard, Slices};
use seine_model::{Addr, Alert, Order, Packet, SECOND, Stamp, Time, proto, tcp};
use seine_rules::{Central, Keyed, RuleSet};

/// One shard's share of 100,000 packets a second among 64, or of 1.6 million among 1,024.
const PACKETS_PER_S: u64 = 1_600;
const VICTIM: u32 = 0xc613_0001;

struct Pipeline {
    detector: Arc<Detector>,
    shard: Shard,
    cell: Keyed,
    central: Central,
    alerts: Vec<Alert>,
    now: Time,
}

fn detector(sets: &[&str]) -> Arc<Detector> {
    let sets = Vec::from_iter(sets.iter().map(|set| set.to_string()));
    Arc::new(Detector::compile(&RuleSet::load(None, &sets).unwrap()).unwrap())
}

fn borrowed(updates: &[(u64, Order, Vec<u8>)]) -> Vec<(Order, &[u8])> {
    updates.iter().map(|(_, order, bytes)| (*order, &bytes[..])).collect()
}

impl Pipeline {
    fn new() -> Self {
        let detector = detector(&[]);
        let program = || detector.program().clone();
        let (cell, central) = (Keyed::new(program(), 1), Central::new(program(), 1));
        let shard = Shard::new(detector.clone(), 1);
        Self { detector, shard, cell, central, alerts: Vec::new(), now: 0 }
    }

    /// The packets' times count from the start of the second.
    fn run_a_second(&mut self, mut packets: Vec<Packet>) {
        let (mut encoder, mut slices) =
            (Encoder::new(Sharder::new(1, 1), self.detector.needs()), Slices::default());
        packets.sort_by_key(|packet| packet.stamp);
        packets.dedup_by_key(|packet| packet.stamp);
        for mut packet in packets {
            packet.stamp.time += self.now;
            encoder.push(packet.stamp, Some(&packet));
        }
        slices.push(0, Cursor::new(Bytes::from(encoder.finish().data)));
        let (mut for_cell, mut for_central) = (Vec::new(), Vec::new());
        self.shard.run(&mut slices, self.now..self.now + SECOND, &mut for_cell);
        self.cell.apply(&borrowed(&for_cell), &mut for_central).unwrap();
        self.central.apply(&borrowed(&for_central), &mut self.alerts).unwrap();
        self.now += SECOND;
        self.cell.expire(self.now);
    }

    fn reload(&mut self) {
        let (shard, mut cell) = (self.shard.save(), Vec::new());
        self.cell.save(&mut cell);
        self.shard = Shard::load(self.detector.clone(), 1, &shard).unwrap();
        self.cell = Keyed::load(self.detector.program().clone(), 1, &cell).unwrap();
    }

    fn change_rules(&mut self, sets: &[&str]) {
        self.detector = detector(sets);
        self.shard.set_detector(self.detector.clone(), self.now);
        self.cell.set_program(self.detector.program().clone(), self.now);
        self.central.set_program(self.detector.program().clone(), self.now);
    }

    fn memory_bytes(&self) -> u64 {
        self.shard.tally().memory_bytes + self.cell.memory_bytes() as u64
    }
}

fn syn(src: Addr, dst: Addr, dst_port: u16) -> Packet<'static> {
    let (proto, flags) = (proto::TCP, tcp::SYN);
    Packet { src, dst, src_port: 40_000, dst_port, proto, flags, ..Packet::default() }
}

fn at(time: Time, packet: Packet) -> Packet {
    Packet { stamp: Stamp { time, source: 0, tie: 0 }, ..packet }
}

const SLOW_SCAN_BYTES: u64 = 12;

type Forger = fn(&mut Rng) -> Packet<'static>;

const AT_ONE_VICTIM: Forger = |rng| syn(Addr::v4(rng.u32(1 << 28..)), Addr::v4(VICTIM), 443);
const FROM_A_64: Forger = |rng| syn(Addr(1 << 125 | rng.u128(..1 << 64)), Addr(3 << 124), 443);

fn a_second_of(forger: Forger, rng: &mut Rng) -> Vec<Packet<'static>> {
    (0..PACKETS_PER_S).map(|_| at(rng.u64(..SECOND), forger(rng))).collect()
}

#[test]
fn a_forged_source_takes_few_bytes_for_its_window_and_then_none() {
    let floods: [(&str, Forger, u64); 5] = [
        ("one victim", AT_ONE_VICTIM, 32),
        // One cell's share of them, so that a third of the packets come from a known one.
        (
            "few subnets",
            |rng| {
                syn(
                    Addr::v4((rng.u32(..1 << 17) * 127) << 8 | rng.u32(..256)),
                    Addr::v4(VICTIM),
                    443,
                )
            },
            32,
        ),
        ("a /16", |rng| syn(Addr::v4(rng.u32(..)), Addr::v4(VICTIM ^ rng.u32(..1 << 16)), 443), 32),
        ("any port", |rng| syn(Addr::v4(rng.u32(..)), Addr::v4(VICTIM), rng.u16(..)), 48),
        ("from a /64", FROM_A_64, 48),
    ];
    for (name, forger, most_bytes) in floods {
        let (rng, mut pipeline) = (&mut Rng::with_seed(1), Pipeline::new());
        let mut run = |seconds, forger: Option<Forger>| {
            let step = |_| {
                pipeline.run_a_second(forger.map_or(Vec::new(), |it| a_second_of(it, rng)));
                pipeline.memory_bytes()
            };
            Vec::from_iter((0..seconds).map(step))
        };
        run(50, Some(forger));
        // By then the flows are gone, and none of the keys.
        let lasting = run(9, None)[8].div_ceil(50 * PACKETS_PER_S);
        // The slow scans keep those that are older than a minute.
        let older = 140 * PACKETS_PER_S * SLOW_SCAN_BYTES;
        let peak = run(150, Some(forger))
            .iter()
            .max()
            .unwrap()
            .saturating_sub(older)
            .div_ceil(60 * PACKETS_PER_S);
        println!("{name}: {lasting} bytes a source, and {peak} at the peak with its flow");
        assert!(lasting <= most_bytes && peak <= most_bytes * 3 / 2, "{name}");
        let left = run(1_800, None);
        // Only a /64 is one actor, of which something is kept for two windows.
        let most_left = if name == "from a /64" { 8_191 } else { 0 };
        assert!(left[999] <= most_left && left[1_799] == 0, "{name}: {}", left[999]);
    }
}

/// A key that is still in use when its chunk is swept moves to a new one, which lasts a whole window.
/// So the worst case is a last use just after the first.
#[test]
fn a_key_keeps_its_memory_for_at_most_two_windows() {
    const WINDOW_S: u64 = 100;
    let few_sources: Forger =
        |rng| syn(Addr::v4(rng.u32(1..500) << 8), Addr::v4(rng.u32(1 << 28..)), rng.u16(..));
    for forger in [FROM_A_64, few_sources] {
        for seconds in [1, 3, WINDOW_S / 2, WINDOW_S + 3] {
            let (rng, mut pipeline) = (&mut Rng::with_seed(seconds), Pipeline::new());
            pipeline.change_rules(&[&format!("all.window={WINDOW_S}")]);
            (0..seconds).for_each(|_| pipeline.run_a_second(a_second_of(forger, rng)));
            // The last probes are missed in this second.
            pipeline.run_a_second(Vec::new());
            assert!(pipeline.cell.memory_bytes() > 0);
            (0..2 * WINDOW_S).for_each(|_| pipeline.run_a_second(Vec::new()));
            assert_eq!(pipeline.cell.memory_bytes(), 0, "after {seconds} s of use");
        }
    }
}

/// A cell's share of a carrier's flood, in which each /24 has about 40 or 140 sources a minute.
#[test]
fn so_does_one_in_a_crowded_subnet() {
    let floods: [(Forger, u64); 2] = [(from_subnets::<2_048>, 56), (from_subnets::<512>, 32)];
    for (forger, most_bytes) in floods {
        let (rng, mut pipeline) = (&mut Rng::with_seed(1), Pipeline::new());
        (0..50).for_each(|_| pipeline.run_a_second(a_second_of(forger, rng)));
        let bytes = pipeline.cell.memory_bytes() as u64 / (50 * PACKETS_PER_S);
        println!("{bytes} bytes a packet in the store");
        assert!(bytes <= most_bytes);
    }
}

fn from_subnets<const COUNT: u32>(rng: &mut Rng) -> Packet<'static> {
    syn(Addr::v4((rng.u32(..COUNT) * 8_191) << 8 | rng.u32(..256)), Addr::v4(VICTIM), 443)
}

/// Each scanner's first probe looks like the flood's, and is packed with it. It has none to spare.
#[test]
fn a_flood_changes_no_alert_of_those_who_begin_as_it_does() {
    let alerts = |is_flooded: bool| {
        let (rng, mut pipeline) = (&mut Rng::with_seed(2), Pipeline::new());
        for second in 0..130 {
            let mut packets = Vec::new();
            for scanner in 0..40 {
                let (client, began) = (Addr::v4(scanner << 8 | 1), 3 + scanner);
                let time = |nth: u32| Time::from(scanner * 100 + nth);
                // The last ones come too late for their first probe to count.
                let probes = match second {
                    _ if second == began => 0..1,
                    _ if second == began + 25 + scanner => 1..25,
                    _ => 0..0,
                };
                packets.extend(probes.map(|nth| match scanner % 2 {
                    0 => at(time(nth), syn(client, Addr::v4(VICTIM + nth), 443)),
                    _ => at(time(nth), syn(client, Addr::v4(VICTIM), 443 + nth as u16)),
                }));
            }
            if is_flooded {
                packets.extend(a_second_of(AT_ONE_VICTIM, rng));
            }
            pipeline.run_a_second(packets);
            match second {
                20 | 70 => pipeline.reload(),
                50 => pipeline.change_rules(&["address_scan.window=62s", "port_scan.window=58s"]),
                _ => {}
            }
        }
        pipeline.alerts
    };
    let quiet = alerts(false);
    assert!((30..40).contains(&quiet.len()), "{}", quiet.len());
    assert_eq!(alerts(true), quiet);
}
