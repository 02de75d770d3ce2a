//! Plain fragments, and those of tunnels.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use seine_capture::{Source, Undecoded};
use seine_decode::Defragmenter;
use seine_model::{Fragment, Packet, SECOND, Time};

use crate::build::*;

/// Sources and the defragmenter behind them.
#[derive(Default)]
struct Taps {
    sources: [Source; 2],
    defragmenter: Defragmenter,
}

/// A whole packet's destination port and payload.
type Whole = Result<(u16, Vec<u8>), Undecoded>;

impl Taps {
    fn send(&mut self, tap: usize, time: Time, ip: &[u8]) -> Option<Whole> {
        let whole = |packet: Packet| {
            assert_eq!((packet.stamp.time, packet.fragment), (time, None));
            (packet.dst_port, packet.payload.to_vec())
        };
        match accept(&mut self.sources[tap], time, ip)? {
            packet @ Packet { fragment: None, .. } => Some(Ok(whole(packet))),
            fragment => Some(self.defragmenter.push(&fragment)?.packet().map(whole)),
        }
    }
}

fn data() -> Vec<u8> {
    (0..=255).collect()
}

/// The fragments of a datagram for port 53, in several wrappings.
fn datagrams() -> Vec<Vec<Vec<u8>>> {
    let udp = udp(999, 53, &data());
    let in_tunnel_fragments = |(id, ip): (u16, Vec<u8>)| fragments(&vxlan(1, &ip), id, 72);
    vec![
        fragments(&ipv4(17, &udp), 1, 64),
        fragments(&ipv6(60, &join![[17, 0, 1, 4, 0, 0, 0, 0], udp]), 1, 64),
        fragments(&vxlan(1, &ipv4(17, &udp)), 1, 64),
        fragments(&vxlan(1, &ipv4(17, &udp)), 1, 8),
        fragments(&ipv6(47, &join![[0, 0, 8, 0], ipv4(17, &udp)]), 1, 64),
        (1..).zip(fragments(&ipv4(17, &udp), 1, 96)).flat_map(in_tunnel_fragments).collect(),
        (1..)
            .zip(fragments(&ipv6(4, &ipv4(17, &udp)), 1, 96))
            .flat_map(in_tunnel_fragments)
            .collect(),
    ]
}

proptest! {
    #![proptest_config(seeded(1000))]

    #[test]
    fn fragments_in_any_order_give_one_whole_packet_after_at_most_one_start(
        parts in prop::sample::select(datagrams()).prop_flat_map(|parts| Just(parts).prop_shuffle()),
    ) {
        let mut taps = Taps::default();
        let mut outcomes: Vec<_> = (1..).zip(&parts).map(|(time, ip)| taps.send(0, time, ip)).collect();
        prop_assert_eq!(outcomes.pop(), Some(Some(Ok((53, data())))));
        let starts = Vec::from_iter(outcomes.into_iter().flatten());
        prop_assert!(starts.len() <= 1);
        prop_assert!(starts.iter().all(|it| matches!(it, Ok((53, start)) if data().starts_with(start))));
    }

    /// Checks against a map of single bytes, in which a snapped byte is `Some(None)`.
    #[test]
    fn the_first_copy_of_a_byte_wins(parts in vec((0..6u16, 0..30usize, 0..90usize, 0..4), 1..30)) {
        let mut defragmenter = Defragmenter::default();
        let (mut bytes, mut end) = ([None; 80], None);
        for (copy, (block, len, snap, last)) in (0..).zip(parts) {
            let (start, payload) = (usize::from(block) * 8, vec![copy; len.min(snap)]);
            for at in 0..len {
                bytes[start + at].get_or_insert(payload.get(at).copied());
            }
            end = end.or((last == 0).then_some(start + len));
            let whole = end.filter(|&end| bytes[..end].iter().all(Option::is_some));
            let expected = whole.map(|end| (end, bytes[..end].iter().map_while(|byte| byte.flatten()).collect()));

            let fragment = Some(Fragment { id: 1, offset_bytes: block * 8, more: last != 0 });
            let packet = Packet { proto: 99, len: len as u32, payload: &payload, fragment, ..Packet::default() };
            let datagram = defragmenter.push(&packet);
            let packet = datagram.as_ref().map(|datagram| datagram.packet().unwrap());
            prop_assert_eq!(packet.map(|packet| (packet.len as usize, packet.payload.to_vec())), expected);
            if whole.is_some() {
                prop_assert_eq!(defragmenter.memory_bytes(), 0);
                break;
            }
            defragmenter = postcard::from_bytes(&postcard::to_stdvec(&defragmenter).unwrap()).unwrap();
        }
    }
}

#[test]
fn fragments_are_kept_for_30_seconds_from_the_first() {
    for (ip, is_tunnel) in [(ipv4(17, &udp(9, 53, &data())), 0), (vxlan(1, &ipv4(99, &data())), 1)]
    {
        for (last_time, is_whole) in [(30 * SECOND - 1, true), (30 * SECOND, false)] {
            let (mut taps, parts) = (Taps::default(), fragments(&ip, 1, 128));
            taps.send(0, 0, &parts[0]);
            taps.send(0, 20 * SECOND, &parts[1]);
            assert_eq!(taps.send(0, last_time, &parts[2]).is_some(), is_whole);
            let given_up = u64::from(!is_whole);
            assert_eq!(taps.sources[0].counts().incomplete_tunnel_datagrams, given_up * is_tunnel);
            assert_eq!(taps.defragmenter.expired(), given_up * (1 - is_tunnel));
        }
    }
}

#[test]
fn a_known_tunnels_fragments_are_not_passed_on() {
    let parts = fragments(&vxlan(1, &ipv4(99, &data())), 1, 128);
    let mut source = Source::default();
    let read = parts
        .iter()
        .map(|ip| accept(&mut source, 1, ip).map(|it| (it.src, it.payload.len(), it.seen_bytes)));
    assert_eq!(
        Vec::from_iter(read),
        [Some((CLIENT, 78, None)), None, Some((CLIENT, 256, Some(78)))]
    );
}

#[test]
fn only_plain_fragments_may_come_over_different_taps() {
    let outcomes = |ip: &[u8], size| {
        let (mut taps, parts) = (Taps::default(), fragments(ip, 1, size));
        (0..).zip(&parts).filter_map(|(n, ip)| taps.send(n % 2, 1, ip)).collect::<Vec<_>>()
    };
    assert_eq!(outcomes(&ipv4(17, &udp(53, 4789, &data())), 64), [Ok((4789, data()))]);
    assert_eq!(outcomes(&vxlan(1, &ipv4(99, &data())), 16), [Err(Undecoded::SplitTunnel)]);
}

/// The two fragments of a tunnel's datagram for port 53, of which the first has 142 bytes.
fn halves(id: u16) -> Vec<Vec<u8>> {
    fragments(&vxlan(1, &ipv4(17, &udp(999, 53, &data()))), id, 200)
}

fn start() -> Option<Whole> {
    Some(Ok((53, data()[..142].to_vec())))
}

#[test]
fn each_first_fragment_is_opened_at_once_whichever_tap_gets_the_rest() {
    let mut taps = Taps::default();
    for (id, tap) in (0..).zip([1, 0, 1, 1, 1, 0, 0]) {
        let (time, parts) = (Time::from(id) * 20 * SECOND, halves(id));
        assert_eq!(taps.send(0, time, &parts[0]), start());
        assert_eq!(taps.send(tap, time, &parts[1]), (tap == 0).then(|| Ok((53, data()))));
    }
}

#[test]
fn a_fragment_that_a_sieve_refuses_still_completes_its_datagram() {
    let (mut source, parts) = (Source::default(), halves(1));
    let [first, rest] = [0, 1].map(|nth| frame(seine_capture::link::RAW, &parts[nth]));
    assert!(!source.sift(&rest, |packet| packet.unwrap().fragment.is_none()));
    assert!(source.sift(&first, |packet| packet.unwrap().src == CLIENT));
    let (stamp, packet) = source.accept(&first, 5);
    assert_eq!(
        packet.map(|it| (it.stamp, it.payload, it.seen_bytes)),
        Some((stamp, &data()[..], None))
    );
}

#[test]
fn a_first_fragment_that_was_opened_alone_does_not_stand_for_the_next_with_its_id() {
    let mut source = Source::default();
    (0..2).for_each(|id| _ = accept(&mut source, 0, &halves(id)[0]));
    for lap in 1..4 {
        let parts = fragments(&vxlan(1, &ipv4(99, &[lap; 256])), 7, 200);
        let packet = accept(&mut source, Time::from(lap) * SECOND, &parts[0]).unwrap();
        assert_eq!(packet.payload[0], lap);
    }
}

#[test]
fn a_lower_id_does_not_end_a_datagram_that_its_receiver_still_awaits() {
    let mut taps = Taps::default();
    assert_eq!(taps.send(0, 0, &halves(100)[0]), start());
    for id in 70..100 {
        let read = halves(id).into_iter().filter_map(|ip| taps.send(0, SECOND, &ip));
        assert_eq!(Vec::from_iter(read), [start().unwrap(), Ok((53, data()))]);
    }
    assert_eq!(taps.send(0, 2 * SECOND, &halves(100)[1]), Some(Ok((53, data()))));
}

#[test]
fn fragments_to_a_given_mirror_port_are_opened() {
    let zones = seine_capture::Zones::None.with(None, Some(9999));
    let mut source = Source::resume(zones, &Default::default()).unwrap();
    let mirrored = join![[0, 0, 1, 1, 0, 0, 0, 7], ipv4(17, &udp(999, 53, &data()))];
    let parts = fragments(&ipv4(17, &udp(5, 9999, &mirrored)), 1, 200);
    assert_eq!(accept(&mut source, 0, &parts[0]).unwrap().dst_port, 53);
    let packet = accept(&mut source, 0, &parts[1]).unwrap();
    assert_eq!((packet.dst_port, packet.payload), (53, &data()[..]));
}

#[test]
fn first_fragments_that_run_ahead_on_one_tap_wait_for_the_rest() {
    let mut taps = Taps::default();
    for first in [0, 100 * SECOND] {
        for (part, expected) in [(0, start()), (1, Some(Ok((53, data()))))] {
            for id in 0..90 {
                let time = first + (90 * part as Time + Time::from(id)) * SECOND / 1000;
                assert_eq!(taps.send(0, time, &halves(id)[part]), expected);
            }
        }
    }
}

#[test]
fn a_fragment_whose_other_half_was_missed_joins_no_later_datagram_with_its_id() {
    for missed in [0, 1] {
        let mut source = Source::default();
        for (lap, nth) in (0..3).flat_map(|lap| (0..656).map(move |nth| (lap, nth))) {
            let (time, data) = ((656 * u64::from(lap) + nth) * SECOND / 500, [lap; 256]);
            let parts = fragments(&vxlan(1, &ipv4(99, &data)), 100 * nth as u16, 200);
            if lap == 0 && nth % 2 == 0 {
                accept(&mut source, time, &parts[1 - missed]);
                continue;
            }
            let start = accept(&mut source, time, &parts[0]).unwrap().payload;
            assert_eq!(start, &data[..150], "{missed} {lap} {nth}");
            assert_eq!(accept(&mut source, time, &parts[1]).unwrap().payload, data);
        }
    }
}

#[test]
fn forged_tunnels_take_bounded_room_and_push_out_no_split_one() {
    let mut source = Source::resume(Default::default(), &Default::default()).unwrap();
    (0..2).for_each(|id| _ = accept(&mut source, 0, &halves(id)[0]));
    let mut forged = halves(0).swap_remove(0);
    for sender in 1..70_000_u32 {
        forged[12..16].copy_from_slice(&sender.to_be_bytes());
        (0..2).for_each(|_| _ = accept(&mut source, Time::from(sender) * SECOND, &forged));
    }
    assert!(source.take_changes().len() < 33_000);
    assert_eq!(accept(&mut source, 70_000 * SECOND, &halves(2)[0]).unwrap().src, CLIENT);
}

#[test]
fn a_flood_of_fragments_pushes_out_the_oldest() {
    let tunnel = vxlan(1, &ipv4(99, &[0; 9000]));
    let mut source = Source::default();
    for id in 0..5000 {
        accept(&mut source, id.into(), &fragments(&tunnel, id, 9000)[0]);
    }
    assert!((1000..2000).contains(&source.counts().incomplete_tunnel_datagrams));
    for (id, src) in [(0, OUTER_SRC), (4999, CLIENT)] {
        assert_eq!(accept(&mut source, 5000, &fragments(&tunnel, id, 9000)[1]).unwrap().src, src);
    }
}

#[test]
fn a_flood_of_the_same_kind_from_many_senders_spares_a_tunnels_fragments() {
    let flood = vxlan(1, &ipv4(99, &[0; 9000]));
    let honest = |id| fragments(&vxlan(1, &ipv4(99, &data())), id, 256);
    for (senders, has_other_victim, waiting) in
        [(10_000, true, 1), (10_000, false, 8), (50, false, 8)]
    {
        let mut source = Source::default();
        (0..waiting).for_each(|id| _ = accept(&mut source, 0, &honest(id)[0]));
        for id in 0..10_000_u16 {
            let mut ip = fragments(&flood, id, 4400).swap_remove(0);
            ip[12..16].copy_from_slice(&join![[100, 64], (id % senders).to_be_bytes()]);
            ip[19] ^= u8::from(has_other_victim);
            accept(&mut source, 1 + Time::from(id), &ip);
        }
        let opened = (0..waiting).filter(|&id| {
            accept(&mut source, 20_000, &honest(id)[1]).is_some_and(|it| it.src == CLIENT)
        });
        assert_eq!(opened.count(), usize::from(waiting), "{senders} {has_other_victim}");
    }
}

#[test]
fn a_flood_spares_the_fragments_of_another_kind_or_sender() {
    let (plain, tunnel) = (ipv4(17, &udp(9, 53, &[0; 9000])), vxlan(1, &ipv4(99, &[0; 9000])));
    let honest = fragments(&vxlan(1, &ipv4(99, &data())), 1, 256);
    // The flood's datagram, the part of it that is sent, its senders, and the honest part that waits.
    for (flood, part, senders, early) in [
        (&plain, 0, 5000, 0),
        (&plain, 0, 5000, 1),
        (&tunnel, 1, 5000, 0),
        (&tunnel, 0, 1, 0),
        (&tunnel, 1, 1, 1),
    ] {
        let mut source = Source::default();
        accept(&mut source, 0, &honest[early]);
        for id in 0..10_000_u16 {
            let mut ip = fragments(flood, id, 4400).swap_remove(part);
            ip[12..16].copy_from_slice(&join![[100, 64], (id % senders).to_be_bytes()]);
            accept(&mut source, 1 + Time::from(id), &ip);
        }
        let inner = accept(&mut source, SECOND, &honest[1 - early]);
        assert_eq!(inner.map(|packet| packet.src), Some(CLIENT), "{part} {senders} {early}");
    }
}

#[test]
fn a_fast_flood_is_mostly_not_held_and_a_tunnel_beside_it_is_put_together() {
    const RATE: u64 = 200_000;
    let (plain, tunnel) = (ipv4(17, &udp(9, 53, &[0; 200])), vxlan(1, &ipv4(99, &[0; 200])));
    let honest = |id| fragments(&vxlan(1, &ipv4(99, &data())), id, 256);
    for (flood, part) in [(&plain, 0), (&plain, 1), (&tunnel, 0)] {
        let (mut forged, mut saved) = (fragments(flood, 0, 128).swap_remove(part), BTreeMap::new());
        let (mut source, mut changes) = (Source::resume(Default::default(), &saved).unwrap(), 0);
        for nth in 0..2 * RATE {
            let now = nth * SECOND / RATE;
            forged[12..16].copy_from_slice(&(1 << 24 | nth as u32).to_be_bytes());
            accept(&mut source, now, &forged);
            if nth % 1_000 != 0 {
                continue;
            }
            // It looks like the flood until its rest comes.
            let parts = honest((nth / 1_000) as u16);
            accept(&mut source, now, &parts[part]);
            assert_eq!(accept(&mut source, now, &parts[1 - part]).unwrap().src, CLIENT, "{nth}");
            for (key, value) in source.take_changes() {
                changes += u64::from(nth > RATE);
                match value {
                    Some(value) => saved.insert(key, value),
                    None => saved.remove(&key),
                };
            }
            if nth == RATE * 3 / 2 {
                source = Source::resume(Default::default(), &saved).unwrap();
            }
        }
        assert!(changes < RATE / 4, "{changes}");
    }
}

#[test]
#[should_panic(expected = "it passes for the flood")]
fn known_issue_a_flood_in_a_tunnels_own_name_pushes_out_its_fragments() {
    let flood = vxlan(1, &ipv4(99, &[0; 9000]));
    let honest = fragments(&vxlan(1, &ipv4(99, &data())), 0, 256);
    let mut source = Source::default();
    accept(&mut source, 0, &honest[0]);
    (1..5000).for_each(|id| _ = accept(&mut source, id.into(), &fragments(&flood, id, 9000)[0]));
    let opened = accept(&mut source, 5000, &honest[1]);
    assert!(opened.is_some_and(|it| it.src == CLIENT), "it passes for the flood");
}
