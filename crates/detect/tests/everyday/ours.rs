//! The rules for the operator's own hosts, on shapes that the generator does not have.

use std::net::IpAddr;

use fastrand::Rng;
use seine_model::proto;
use seine_model::tcp::{ACK, SYN};
use seine_rules::Networks;

use crate::scene::{End, HANDSHAKE, NOBODY, Scene, TALK, addr, after, ip, tcp, udp};

const OTHER_PROTOCOL: u8 = 253;

/// Runs a case with one of our hosts and a foreign one, of each family.
fn in_each_family(case: impl Fn(Scene, IpAddr, IpAddr)) {
    for (ours, theirs) in [("100.64.0.7", "203.0.113.1"), ("2001:db8::7", "3fff::1")] {
        let mut scene = Scene::new();
        scene.rules.settings.extend(Networks::network("homes=100.64.0.0/10,2001:db8::/32"));
        case(scene, addr(ours), addr(theirs));
    }
}

/// So many frames in each millisecond, for 5 s.
fn with_flood(scene: &Scene, per_ms: u32, mut frame: impl FnMut() -> Vec<u8>) -> Vec<String> {
    let mut scene = scene.clone();
    (0..5_000 * per_ms).for_each(|nth| _ = scene.at(2_000 + nth / per_ms, frame()));
    scene.named()
}

#[test]
fn floods_are_named_with_fixed_ports_and_random_ones() {
    in_each_family(|scene, bot, victim| {
        let (named, rng) = ([format!("flood_source {bot}")], &mut Rng::with_seed(1));
        let mut from = || (bot, rng.u16(1_024..));
        let syn = |from: End| tcp(from, (victim, 80), (from.1.into(), 0), SYN, b"");
        assert_eq!(with_flood(&scene, 1, || syn(from())), named);
        assert_eq!(with_flood(&scene, 3, || syn((bot, 4_000))), named);
        assert_eq!(with_flood(&scene, 1, || tcp(from(), (victim, 80), (1, 1), ACK, b"")), named);
        assert_eq!(with_flood(&scene, 1, || udp(from(), (victim, 27_015), b"xx")), named);
        assert_eq!(with_flood(&scene, 4, || udp((bot, 4_000), (victim, 80), b"xx")), named);
        assert_eq!(with_flood(&scene, 15, || udp((bot, 4_000), (victim, 443), b"xx")), named);
        assert_eq!(with_flood(&scene, 4, || ip(bot, victim, OTHER_PROTOCOL, b"xx")), named);
        let mut hosts = (0..20).cycle().map(|nth| after(victim, nth));
        let carpet = || udp((bot, 4_000), (hosts.next().unwrap(), 9_999), b"xx");
        assert_eq!(with_flood(&scene, 4, carpet), named);
    });
}

#[test]
fn streams_that_expect_no_answer_and_floods_of_others_are_not() {
    in_each_family(|scene, ours, theirs| {
        let group = addr(if ours.is_ipv4() { "239.1.1.1" } else { "ff3e::1" });
        for (from, to) in [
            ((ours, 5_004), (group, 5_004)),
            ((ours, 5_004), (after(ours, 1), 5_004)),
            ((ours, 443), (theirs, 50_000)),
            ((ours, 50_000), (theirs, 443)),
            ((theirs, 4_000), (ours, 80)),
        ] {
            assert_eq!(with_flood(&scene, 4, || udp(from, to, b"xx")), NOBODY, "{from:?} {to:?}");
        }
    });
}

#[test]
fn tries_at_a_service_that_was_just_reached_must_come_much_faster() {
    in_each_family(|mut scene, ours, server| {
        scene.connect(0, (ours, 1_024), (server, 443), &[&HANDSHAKE, &TALK]);
        let mut ports = (2_000..=u16::MAX).cycle();
        let mut syn = || tcp((ours, ports.next().unwrap()), (server, 443), (1, 0), SYN, b"");
        assert_eq!(with_flood(&scene, 1, &mut syn), NOBODY);
        assert_eq!(with_flood(&scene, 11, &mut syn), [format!("flood_source {ours}")]);
    });
}

/// The frames are all the same, as copies are.
#[test]
fn an_amplifier_is_named_whatever_its_bytes_and_however_they_are_cut() {
    in_each_family(|mut scene, service, victim| {
        scene.snap_bytes = 60;
        for port in [19, 53, 123, 161, 389, 1_900, 11_211] {
            let exchanges = |asker: IpAddr, request_bytes| {
                let (mut scene, ends) = (scene.clone(), [(asker, 80), (service, port)]);
                for ms in 0..300 {
                    scene.at(ms, udp(ends[0], ends[1], &vec![0xff; request_bytes]));
                    scene.at(ms, udp(ends[1], ends[0], &[0xff; 1_200]));
                }
                scene.named()
            };
            assert_eq!(exchanges(victim, 30), [format!("amplifier {service}")], "{port}");
            assert_eq!(exchanges(victim, 240), NOBODY, "{port}");
            assert_eq!(exchanges(after(service, 1), 30), NOBODY, "{port}");
        }
    });
}

#[test]
fn a_beacon_is_named_through_jitter_bursts_and_a_missed_call() {
    in_each_family(|scene, bot, peer| {
        let named = |period_ms: u32, jitter: u32, users: u32| {
            let (mut scene, mut ms, rng) = (scene.clone(), 0, &mut Rng::with_seed(2));
            for nth in 0..24 {
                for call in (0..2).filter(|_| nth != 9) {
                    let from = (bot, 2_000 + 2 * nth + call);
                    scene.connect(
                        ms + u32::from(call) * 300,
                        from,
                        (peer, 443),
                        &[&HANDSHAKE, &TALK],
                    );
                }
                ms += period_ms / 100 * rng.u32(100 - jitter..=100 + jitter);
            }
            for user in 1..users {
                scene.connect(0, (after(bot, user), 2_000), (peer, 443), &[&HANDSHAKE, &TALK]);
            }
            scene.named() == [format!("beacon {bot}")]
        };
        assert!(named(10_000, 0, 1) && named(60_000, 15, 5) && named(300_000, 10, 1));
        assert!(!named(60_000, 70, 1) && !named(60_000, 0, 6) && !named(3_000, 0, 1));
    });
}

#[test]
fn a_translator_s_hosts_are_not_ours() {
    let mut scene = Scene::new();
    scene.rules.settings.extend(Networks::network("homes=2001:db8::/32"));
    scene.rules.settings.extend(Networks::network("nat64=2001:db8:64::/96"));
    let (ours, translated) = (addr("2001:db8::7"), addr("2001:db8:64::cb00:7101"));
    let ping = |from, to| move || ip(from, to, proto::ICMPV6, &[128, 0, 0, 0, 0, 1, 0, 1]);
    assert_eq!(with_flood(&scene, 3, ping(ours, translated)), [format!("flood_source {ours}")]);
    assert_eq!(with_flood(&scene, 3, ping(translated, addr("3fff::1"))), NOBODY);
}

#[test]
fn a_stranger_s_segments_make_no_host_a_beacon_or_a_mail_server() {
    in_each_family(|mut scene, ours, stranger| {
        for nth in 0..30 {
            let answer = tcp((stranger, 443), (ours, 2_000 + nth), (1, 1), SYN | ACK, b"");
            scene.at(u32::from(nth) * 10_000, answer);
        }
        assert_eq!(scene.named(), NOBODY);
        scene.connect(0, (stranger, 2_000), (ours, 25), &[&[HANDSHAKE[0], HANDSHAKE[2]]]);
        for nth in 1..=50 {
            scene.connect(5_000, (ours, 3_000), (after(stranger, nth), 25), &[&HANDSHAKE, &TALK]);
        }
        assert_eq!(scene.named(), [format!("spam_bot {ours}")]);
    });
}

#[test]
fn a_packet_that_several_taps_show_counts_once() {
    in_each_family(|scene, ours, theirs| {
        let named = |count: u32, frames: &dyn Fn(u32) -> Vec<Vec<u8>>| {
            let mut scene = scene.clone();
            for nth in 0..count {
                frames(nth).into_iter().for_each(|it| _ = scene.at(nth * 9_000 / count, it));
            }
            scene.named_on(&["a", "b", "c"].map(|name| (name, &(|_, _: &[u8]| true) as _)), None)
        };
        let stream = |_| vec![udp((ours, 4_000), (theirs, 80), b"xx")];
        let tries = |nth| vec![udp((ours, 2_000 + nth as u16), (theirs, 80), b"xx")];
        let (asker, service) = ((theirs, 80), (ours, 123));
        let answers =
            |_| vec![udp(asker, service, &[0xff; 8]), udp(service, asker, &[0xff; 1_000])];
        for (rule, too_few, frames) in [
            ("flood_source", 9_000, &stream as &dyn Fn(u32) -> _),
            ("flood_source", 1_900, &tries),
            ("amplifier", 190, &answers),
        ] {
            assert_eq!(named(too_few, frames), NOBODY);
            assert_eq!(named(too_few * 3 / 2, frames), [format!("{rule} {ours}")]);
        }
    });
}
