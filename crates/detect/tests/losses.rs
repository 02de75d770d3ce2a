//! The built-in rules on two taps that lose frames: scanners are named, and busy hosts are not.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use fastrand::Rng;
use seine_capture::{Frame, Frames, Next, ReadError, link};
use seine_detect::{
    BlindSpot, Detector, Group, Grouper, Options, Receipt, Reference, SourceReceipt,
};
use seine_model::MS;
use seine_model::tcp::{ACK, RST, SYN};
use seine_model::{Addr, SECOND, Time};
use seine_rules::RuleSet;

const BATCH: Time = 100 * MS;
const KEY: u64 = 11;
/// Clients' segments pass the first tap, and servers' the second.
const OUT: usize = 0;
const BACK: usize = 1;
const SCANNER: u32 = 0xc000_0242;

#[derive(Clone, Copy)]
struct Segment {
    time: Time,
    client: u32,
    server: u32,
    port: u16,
    flags: u8,
}

#[derive(Clone, Default)]
struct Taps {
    segments: [Vec<Segment>; 2],
    spots: [Vec<BlindSpot>; 2],
}

impl Taps {
    /// The client follows a SYN-ACK up with a bare ACK, which is the least that it can do.
    fn connect(&mut self, time: Time, (client, server): (u32, u32), answer: Option<u8>) {
        let (time, port) = (SECOND + time, 443);
        let at = |ms, flags| Segment { time: time + ms * MS, client, server, port, flags };
        self.segments[OUT].push(at(0, SYN));
        self.segments[BACK].extend(answer.map(|flags| at(20, flags | ACK)));
        self.segments[OUT].extend((answer == Some(SYN)).then(|| at(21, ACK)));
    }

    fn scan(&mut self, probes: u32, span: Time) -> &mut Self {
        for nth in 0..probes {
            let server = 0x0b00_0000 + nth * 256;
            self.connect(span * Time::from(nth) / Time::from(probes), (SCANNER, server), None);
        }
        self
    }

    /// For 20 s, 200 addresses meet a dead or a closed server in so many of 100 tries.
    fn busy_addresses(&mut self, failures: u32, rng: &mut Rng) -> &mut Self {
        for client in (0..200).flat_map(|nth| [0xc633_0001 + nth * 256; 500]) {
            let answer =
                if rng.u32(..100) < failures { rng.bool().then_some(RST) } else { Some(SYN) };
            self.connect(
                rng.u64(..20 * SECOND),
                (client, 0x0a00_0000 + rng.u32(..1 << 24)),
                answer,
            );
        }
        self
    }

    /// In each batch, the tap keeps only the groups below the one that `kept` gives.
    fn shed(&mut self, tap: usize, mut kept: impl FnMut() -> Group) -> &mut Self {
        let kept: Vec<_> = (0..250).map(|_| kept()).collect();
        let group =
            |s: &Segment| Grouper::new(KEY).group(Some((Addr::v4(s.client), Addr::v4(s.server))));
        self.segments[tap].retain(|segment| group(segment) < kept[(segment.time / BATCH) as usize]);
        self.spots[tap].extend((0..).zip(kept).map(|(nth, kept)| BlindSpot {
            groups: (kept..=Group::MAX).collect(),
            ..BlindSpot::of_all(nth * BATCH..(nth + 1) * BATCH)
        }));
        self
    }

    /// The tap drops all that comes in the first part of each period, and has `others` a batch.
    fn drop_bursts(&mut self, tap: usize, (burst, period): (Time, Time), others: u64) -> &mut Self {
        self.segments[tap].retain(|segment| segment.time % period >= burst);
        for from in (0..25 * SECOND).step_by(period as usize) {
            let dropped = others * burst / BATCH;
            self.spots[tap].extend(BlindSpot::of_drops(
                from..from + BATCH,
                dropped,
                others - dropped,
            ));
        }
        self
    }

    fn named(&self) -> BTreeSet<u32> {
        let name = |tap| format!("tap{tap}");
        let sources = [OUT, BACK].map(|tap| SourceReceipt {
            name: name(tap),
            blind_spots: self.spots[tap].clone(),
            group_key: Some(KEY),
            ..SourceReceipt::default()
        });
        let inputs = [OUT, BACK].map(|tap| {
            let mut segments = self.segments[tap].clone();
            segments.sort_by_key(|segment| std::cmp::Reverse(segment.time));
            (name(tap), Box::new(Wire { tap, segments, frame: Vec::new() }) as _)
        });
        let detector = Arc::new(Detector::compile(&RuleSet::builtin()).unwrap());
        let receipt = Some(Receipt { sources: sources.into(), ..Receipt::default() });
        let mut named = BTreeSet::new();
        Reference::run(inputs.into(), Options { receipt, ..Options::new(detector) }, |alert| {
            let client = alert.subject.split(' ').next().and_then(|first| first.parse().ok());
            named.extend(client.map(Ipv4Addr::to_bits));
        });
        named
    }
}

struct Wire {
    tap: usize,
    /// Latest first.
    segments: Vec<Segment>,
    frame: Vec<u8>,
}

impl Frames for Wire {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let Some(Segment { time, client, server, port, flags }) = self.segments.pop() else {
            return Ok(Next::End);
        };
        let mut ends = [(client, 40_000u16), (server, port)];
        ends.rotate_left(self.tap);
        self.frame = [
            &[0; 12][..],
            &[8, 0, 0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0],
            ends.map(|end| end.0.to_be_bytes()).as_flattened(),
            ends.map(|end| end.1.to_be_bytes()).as_flattened(),
            &[0, 0, 0, 1, 0, 0, 0, 2, 0x50, flags, 0xff, 0xff, 0, 0, 0, 0],
        ]
        .concat();
        let (data, wire_len) = (&self.frame, self.frame.len() as u32);
        Ok(Next::Frame(Frame { time, link: link::ETHERNET, data, wire_len, next_time: None }))
    }
}

fn only_the_scanner() -> BTreeSet<u32> {
    BTreeSet::from([SCANNER])
}

/// Their failures are nearly as many as the rules forgive.
fn crowd(rng: &mut Rng) -> Taps {
    let mut taps = Taps::default();
    taps.busy_addresses(26, rng).scan(2_000, 20 * SECOND);
    assert_eq!(taps.named(), only_the_scanner());
    taps
}

#[test]
fn overload_names_no_busy_address_whichever_tap_sheds_more() {
    let rng = &mut Rng::with_seed(1);
    let whole = crowd(rng);
    for (out, back) in
        [(128..129, 128..129), (20..250, 20..250), (250..255, 60..130), (60..130, 250..255)]
    {
        let mut taps = whole.clone();
        taps.shed(OUT, || rng.u8(out.clone())).shed(BACK, || rng.u8(back.clone()));
        assert_eq!(taps.named(), only_the_scanner(), "{out:?} {back:?}");
    }
}

#[test]
fn a_short_port_scan_in_a_pair_that_is_kept_is_named_however_many_are_shed() {
    let group = |server| Grouper::new(KEY).group(Some((Addr::v4(SCANNER), Addr::v4(server))));
    let server = (0x0a00_0000..).find(|&server| group(server) == 0).unwrap();
    let mut taps = Taps::default();
    taps.segments[OUT].extend((1..=25).map(|port| {
        let time = 2 * SECOND + Time::from(port) * MS;
        Segment { time, client: SCANNER, server, port, flags: SYN }
    }));
    assert_eq!(taps.shed(OUT, || 1).shed(BACK, || 1).named(), only_the_scanner());
}

#[test]
fn a_client_that_goes_on_is_not_named_when_its_replies_are_lost() {
    let whole = crowd(&mut Rng::with_seed(2));
    assert_eq!(whole.clone().shed(BACK, || 0).named(), only_the_scanner());
    assert_eq!(whole.clone().drop_bursts(BACK, (30 * MS, BATCH), 100).named(), only_the_scanner());
    let mut unexplained = whole;
    unexplained.segments[BACK].clear();
    assert_eq!(unexplained.named().len(), 201);
}

#[test]
fn a_large_scan_is_named_on_a_tap_that_drops_one_frame_in_a_hundred() {
    for others in [100, 10_000, 200_000] {
        for bursts in [(MS, BATCH), (10 * MS, SECOND)] {
            let mut taps = Taps::default();
            taps.scan(20_000, 10 * SECOND).drop_bursts(OUT, bursts, others);
            assert_eq!(taps.named(), only_the_scanner(), "{others} {bursts:?}");
        }
    }
}

#[test]
fn a_monitor_whose_follow_ups_all_fall_in_one_burst_is_not_named() {
    let mut taps = Taps::default();
    for server in 0..60 {
        taps.connect(SECOND - 21 * MS, (0xc633_0001, 0x0a00_0000 + server * 256), Some(SYN));
    }
    taps.drop_bursts(OUT, (2 * MS, SECOND), 10_000);
    assert_eq!(taps.named(), BTreeSet::new());
    taps.spots[OUT].clear();
    assert_eq!(taps.named().len(), 1);
}
