use fastrand::Rng;
use seine_batch::{Encoder, Sharder};
use seine_detect::Grouper;
use seine_model::{Addr, Fragment, Packet, Stamp, proto, tcp};
use seine_rules::{Program, RuleSet};

use super::*;

const VICTIM: Addr = Addr::v4(0xc613_0001);
const SHORT: Means = Means {
    room_bytes: Some(20 << 20),
    spare_bytes: 0,
    disk_room_bytes: None,
    lacks_disk: false,
    are_disks_tight: false,
    unapplied: 0,
    cut: None,
    sample_gain: 0.0,
    is_on_trial: false,
    is_late: false,
    can_wait: false,
};
const AMPLE: Means = Means { room_bytes: None, spare_bytes: u64::MAX, ..SHORT };

fn syn(src: Addr, dst: Addr, rng: &mut Rng) -> Packet<'static> {
    let (src_port, dst_port) = (rng.u16(1_024..), 443);
    Packet { src, dst, src_port, dst_port, proto: proto::TCP, flags: tcp::SYN, ..Packet::default() }
}

fn anyone(rng: &mut Rng) -> Addr {
    Addr::v4(rng.u32(..))
}

/// Offers 100,000 forged packets a second beside 5,000 new connections, for 4 s. Gives the prefixes
/// that are then named, and the forged packets of the last second that were accepted.
fn flood(means: Means, mut forge: impl FnMut(&mut Rng) -> Packet<'static>) -> (Vec<String>, usize) {
    let (rng, program) = (&mut Rng::with_seed(1), Program::compile(&RuleSet::builtin()).unwrap());
    let mut encoder = Encoder::new(Sharder::new(1, 256), program.needs());
    let (mut census, mut gate, mut leaked) = (Census::new(1, 256), Floodgate::default(), 0);
    for start in (0..40).map(|batch| batch * SECOND / 10) {
        gate.review(&census, means, start);
        for nth in 0..10_500 {
            let (time, is_honest) = (start + nth * 9_000, nth % 21 == 0);
            let packet = if is_honest {
                syn(anyone(rng), Addr::v4(rng.u32(..16) << 20), rng)
            } else {
                forge(rng)
            };
            if gate
                .screen
                .judge(&packet, Grouper::new(1).group(Some((packet.src, packet.dst))), time)
                .is_refusal()
            {
                assert!(!is_honest, "{:?}", gate.screen.floods());
            } else {
                encoder.push(Stamp { time, source: 0, tie: 0 }, Some(&packet));
                leaked += usize::from(!is_honest && time >= 3 * SECOND);
            }
        }
        let (frames, batch) = (encoder.frames(), encoder.finish());
        census.add(&batch.slices, &batch.data.into(), frames, start..start + SECOND / 10);
    }
    let mut named =
        Vec::from_iter(gate.screen.floods().sets.iter().map(|it| it.prefix().to_string()));
    named.sort();
    (named, leaked)
}

fn stopped(prefixes: &[&str]) -> (Vec<String>, usize) {
    (prefixes.iter().map(|it| it.to_string()).collect(), 0)
}

#[test]
fn nothing_is_refused_while_nothing_is_short() {
    let ample = Means { spare_bytes: 1 << 30, ..SHORT };
    assert_eq!(flood(ample, |rng| syn(anyone(rng), VICTIM, rng)), (Vec::new(), 100_000));
}

#[test]
fn a_flood_is_refused_if_what_waits_of_it_will_fill_the_room() {
    let waiting = Means { spare_bytes: 1 << 29, unapplied: 50 * SECOND, ..SHORT };
    assert_eq!(flood(waiting, |rng| syn(anyone(rng), VICTIM, rng)), stopped(&["198.19.0.1/32"]));
}

#[test]
fn one_that_has_fitted_for_minutes_is_still_the_first_to_pay_for_the_disks() {
    let (rng, program) = (&mut Rng::with_seed(1), Program::compile(&RuleSet::builtin()).unwrap());
    let mut encoder = Encoder::new(Sharder::new(1, 4), program.needs());
    let (mut census, mut gate) = (Census::new(1, 4), Floodgate::default());
    for second in 0..200 {
        let means = Means { lacks_disk: second >= 195, ..Means::default() };
        gate.review(&census, means, second * SECOND);
        assert_eq!(gate.refuses(), means.lacks_disk, "in second {second}");
        for nth in 0..2_000 {
            let stamp = Stamp { time: second * SECOND + nth * 500_000, source: 0, tie: 0 };
            encoder.push(stamp, Some(&syn(anyone(rng), VICTIM, rng)));
        }
        let (frames, batch) = (encoder.frames(), encoder.finish());
        census.add(
            &batch.slices,
            &batch.data.into(),
            frames,
            second * SECOND..(second + 1) * SECOND,
        );
    }
}

/// Reflected datagrams of three fragments each, of which the first may be lost.
#[test]
fn fragments_need_room_only_if_their_datagrams_stay_incomplete() {
    let half_full =
        Means { room_bytes: Some(100 << 20), spare_bytes: 60 << 20, can_wait: true, ..SHORT };
    let named = [0, 1].map(|first| {
        let mut parts = (0_u32..).flat_map(|id| (first..3).map(move |nth| (id, nth)));
        let forge = |_: &mut Rng| {
            let (id, nth) = parts.next().unwrap();
            let fragment =
                Some(Fragment { id: id & 0xffff, offset_bytes: 1_400 * nth, more: nth < 2 });
            let (src, payload) = (Addr::v4(id.wrapping_mul(2_654_435_761)), &[7; 1_400]);
            Packet {
                src,
                dst: VICTIM,
                proto: proto::UDP,
                fragment,
                len: 1_400,
                payload,
                ..Packet::default()
            }
        };
        flood(half_full, forge).0
    });
    assert_eq!(named, [&[][..], &["198.19.0.1/32"]]);
}

#[test]
fn victims_that_lie_apart_are_named_one_by_one() {
    let victims = [Addr::v4(0x0a00_0007), Addr::v4(0x6440_0101), VICTIM];
    let outcome = flood(SHORT, |rng| syn(anyone(rng), victims[rng.usize(..3)], rng));
    assert_eq!(outcome, stopped(&["10.0.0.7/32", "100.64.1.1/32", "198.19.0.1/32"]));
}

#[test]
fn a_flood_at_everyone_is_named_by_its_senders() {
    let outcome = flood(SHORT, |rng| {
        syn(Addr(0x2001_0db8 << 96 | rng.u128(..1 << 64)), Addr(rng.u128(1 << 125..2 << 125)), rng)
    });
    assert_eq!(outcome, stopped(&["2001:db8::/64"]));
}

#[test]
fn a_flood_between_two_hosts_is_found_in_any_shard() {
    for host in (1..4).map(Addr::v4) {
        let forge = |rng: &mut Rng| Packet { dst_port: rng.u16(..), ..syn(host, VICTIM, rng) };
        assert_eq!(flood(SHORT, forge), stopped(&["198.19.0.1/32"]));
    }
}

#[test]
fn so_is_one_from_a_few_dozen_or_hundred_hosts() {
    let slow = Means { is_late: true, ..Means::default() };
    for hosts in [12, 25, 40, 60, 100, 150, 256, 700] {
        let forge = |rng: &mut Rng| syn(Addr::v4(0x0a62_0000 + rng.u32(..hosts)), VICTIM, rng);
        let (named, leaked) = flood(slow, forge);
        // Ports come again, and such a flow has state.
        assert!(named == ["198.19.0.1/32"] && leaked < 5_000, "{hosts}: {named:?}, {leaked}");
    }
}

#[test]
fn repeating_each_forged_segment_does_not_get_a_flood_through() {
    let (mut last, mut sent) = (Packet::default(), 0..);
    let outcome = flood(SHORT, |rng| {
        if sent.next().unwrap() % 5 == 0 {
            last = Packet { flags: tcp::ACK, ..syn(anyone(rng), VICTIM, rng) };
        }
        last
    });
    assert_eq!(outcome, stopped(&["198.19.0.1/32"]));
}

#[test]
fn a_flood_that_the_journal_would_take_whole_is_refused_unless_its_source_can_wait() {
    let text = &*Vec::from_iter((0..1_400).map(|nth| b'a' + (nth * nth % 1_009 % 26) as u8)).leak();
    let forge = |rng: &mut Rng| Packet {
        flags: tcp::ACK,
        dst_port: 21,
        len: 1_400,
        payload: text,
        ..syn(anyone(rng), VICTIM, rng)
    };
    assert_eq!(flood(Means::default(), forge), stopped(&["198.19.0.1/32"]));
    assert_eq!(flood(Means { can_wait: true, ..Means::default() }, forge), (Vec::new(), 100_000));
}

#[test]
fn so_is_one_of_text_in_tcp_fragments_or_at_other_ports_that_are_read() {
    let lines = (0..90).map(|nth| format!("USER name{nth:04}\r\n"));
    let text = String::from_iter(lines).leak().as_bytes();
    for (dst_port, is_fragment) in [(80, false), (25, false), (21, true)] {
        let forge = |rng: &mut Rng| {
            let fragment = Fragment { id: rng.u32(..1 << 16), offset_bytes: 1_400, more: false };
            let (fragment, len) = (is_fragment.then_some(fragment), text.len() as u32);
            let segment = Packet {
                flags: tcp::ACK,
                dst_port,
                len,
                payload: text,
                ..syn(anyone(rng), VICTIM, rng)
            };
            if is_fragment {
                Packet { fragment, src_port: 0, dst_port: 0, flags: 0, ..segment }
            } else {
                segment
            }
        };
        assert_eq!(flood(Means::default(), forge), stopped(&["198.19.0.1/32"]), "{dst_port}");
    }
}

#[test]
fn datagrams_that_are_read_are_a_flood_only_in_many_flows_or_with_no_room() {
    let query =
        &*[&[0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0][..], &[[9; 10]; 25].concat(), &[0, 0, 1, 0, 1]]
            .concat()
            .leak();
    let slow = Means { is_late: true, ..Means::default() };
    for (hosts, ports) in [(1, 1), (1, 50), (9, 1), (50, 1), (1, 30_000), (30_000, 1)] {
        let forge = |rng: &mut Rng| Packet {
            src: Addr::v4(0x0a62_0000 + rng.u32(..hosts)),
            dst: VICTIM,
            src_port: 1_024 + rng.u16(..ports),
            dst_port: 53,
            proto: proto::UDP,
            len: query.len() as u32,
            payload: query,
            ..Packet::default()
        };
        let is_refused = !flood(slow, forge).0.is_empty();
        assert_eq!(is_refused, hosts * u32::from(ports) > 500, "{hosts} hosts, {ports} ports");
        assert!(!flood(SHORT, forge).0.is_empty(), "with no room: {hosts} hosts, {ports} ports");
    }
}

/// Shows a gate batches as they leave a spool, of which the last 2 s have these means.
/// Each has 10,000 segments of one flow, and what `more` gives.
fn in_hindsight(
    (well_s, means): (u64, Means),
    mut more: impl FnMut(&mut Rng) -> Vec<Packet<'static>>,
) -> Floodgate {
    let (rng, program) = (&mut Rng::with_seed(1), Program::compile(&RuleSet::builtin()).unwrap());
    let mut encoder = Encoder::new(Sharder::new(1, 1), program.needs());
    let (mut census, mut gate) = (Census::new(1, 1), Floodgate::default());
    let transfer = Packet { flags: tcp::ACK, ..syn(anyone(rng), anyone(rng), rng) };
    for start in (0..20 * (well_s + 2)).map(|batch| batch * SECOND / 20) {
        let packets = [more(rng), vec![transfer; 10_000]].concat();
        for (nth, packet) in (0..).zip(&packets) {
            encoder.push(Stamp { time: start + nth * 1_000, source: 0, tie: 0 }, Some(packet));
        }
        let (frames, batch) = (encoder.frames(), encoder.finish());
        census.add(&batch.slices, &batch.data.into(), frames, start..start + SECOND / 20);
        gate.review_in_hindsight(
            &census,
            if start < well_s * SECOND { AMPLE } else { means },
            &|_| 1.0,
        );
    }
    gate
}

fn datagrams(count: usize) -> impl FnMut(&mut Rng) -> Vec<Packet<'static>> {
    let one = |rng: &mut _| Packet { proto: proto::UDP, flags: 0, ..syn(anyone(rng), VICTIM, rng) };
    move |rng| Vec::from_iter((0..count).map(|_| one(rng)))
}

#[test]
fn a_surge_that_is_a_slight_part_of_the_work_neither_pays_nor_is_followed() {
    let cut = Some(Cut { capacity: 1e5, ..Cut::default() });
    for (nth, means) in [
        Means { lacks_disk: true, ..AMPLE },
        Means { cut, ..AMPLE },
        Means { is_on_trial: true, ..AMPLE },
    ]
    .into_iter()
    .enumerate()
    {
        let [slight, large] = [30, 300].map(|count| in_hindsight((1, means), datagrams(count)));
        assert!(slight.surges().count() == 1 && slight.screen.is_open(), "{nth}");
        assert!(!large.screen.is_open() && large.refuses() != means.is_on_trial, "{nth}");
    }
}

#[test]
fn nor_do_several_that_have_a_fifth_of_it_together() {
    let of_four = |rng: &mut Rng| {
        let victims = (0..4).cycle().map(|nth| Addr::v4(0x2000_0001 + (nth << 29)));
        Vec::from_iter(victims.zip(datagrams(108)(rng)).map(|(dst, it)| Packet { dst, ..it }))
    };
    let gate = in_hindsight((1, Means { lacks_disk: true, is_on_trial: true, ..AMPLE }), of_four);
    assert!(gate.surges().count() == 4 && gate.screen.is_open());
}

#[test]
fn no_spooled_frame_is_looked_at_for_a_flood_of_syns_that_is_not_refused() {
    let watched = Means { room_bytes: Some(100 << 20), is_on_trial: true, ..AMPLE };
    let gate = in_hindsight((1, watched), |rng| {
        Vec::from_iter((0..2_500).map(|_| syn(anyone(rng), VICTIM, rng)))
    });
    assert!(gate.watches[0].may_lack_room && gate.screen.is_open());
}

#[test]
fn a_late_cluster_blames_no_connections_that_go_on_or_that_it_has_managed() {
    let is_refused = [(1, 1), (1, 3), (5, 1)].map(|(well_s, segments)| {
        let connect = |rng: &mut Rng| {
            let first = syn(anyone(rng), VICTIM, rng);
            [vec![first], vec![Packet { flags: tcp::ACK, ..first }; segments]].concat()
        };
        let more = |rng: &mut Rng| Vec::from_iter((0..1_000).flat_map(|_| connect(rng)));
        in_hindsight((well_s, Means { is_late: true, ..AMPLE }), more).refuses()
    });
    assert_eq!(is_refused, [true, false, false]);
}
