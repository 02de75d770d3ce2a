//! The rules for the operator's own hosts, on shapes that the generator does not have.

use std::net::IpAddr;

use fastrand::Rng;
use seine_model::proto;
use seine_model::tcp::{ACK, RST, SYN};
use seine_rules::Networks;

use crate::scene::{
    DOWN, End, HANDSHAKE, NOBODY, Scene, Step, TALK, UP, addr, after, ip, tcp, udp,
};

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

#[test]
fn floods_of_answers_fragments_and_wrapped_tries_are_named() {
    const GRE: u8 = 47;
    in_each_family(|scene, bot, victim| {
        let (named, rng) = ([format!("flood_source {bot}")], &mut Rng::with_seed(1));
        let (icmp, kinds) =
            if bot.is_ipv4() { (proto::ICMP, [0, 3]) } else { (proto::ICMPV6, [129, 1]) };
        for kind in kinds {
            assert_eq!(
                with_flood(&scene, 12, || ip(bot, victim, icmp, &[kind, 0, 0, 0, 0, 0, 0, 0])),
                named
            );
        }
        for (flags, ports) in
            [(RST, 1_024..65_535), (SYN | ACK, 1_024..65_535), (SYN | ACK, 80..81)]
        {
            let segment = || tcp((bot, rng.u16(ports.clone())), (victim, 80), (1, 1), flags, b"");
            assert_eq!(with_flood(&scene, 12, segment), named);
        }
        let ends = [(bot, 4_000), (victim, 80)];
        let mut in_turn =
            [tcp(ends[0], ends[1], (1, 1), ACK, b""), tcp(ends[1], ends[0], (1, 0), RST, b"")]
                .into_iter()
                .cycle();
        assert_eq!(with_flood(&scene, 6, || in_turn.next().unwrap()), named);
        let mut anybody = || (after(addr("11.0.0.0"), rng.u32(..1 << 28)), rng.u16(40_000..));
        let wrapped = || {
            ip(bot, victim, GRE, &[&[0, 0, 8, 0], &udp(anybody(), anybody(), b"xx")[..]].concat())
        };
        assert_eq!(with_flood(&scene, 3, wrapped), named);
        // A datagram in 40 fragments, from one port or from a new one each time.
        for step in (0..2).filter(|_| bot.is_ipv4()) {
            let mut fragments = (0_u32..).map(|nth| {
                let (id, place) = ((nth / 40) as u16 + 1, (nth % 40) as u16);
                let whole = udp((bot, 4_000 + id * step), (victim, 7_777), &[1; 312]);
                let mut part =
                    ip(bot, victim, proto::UDP, &whole[20 + 8 * usize::from(place)..][..8]);
                let words = [id, place | u16::from(place < 39) << 13].map(u16::to_be_bytes);
                part[4..8].copy_from_slice(words.as_flattened());
                part
            });
            assert_eq!(with_flood(&scene, 3, || fragments.next().unwrap()), named);
        }
    });
}

#[test]
fn a_host_that_is_flooded_is_not_named_for_its_answers() {
    in_each_family(|scene, ours, theirs| {
        let (icmp, kind) = if ours.is_ipv4() { (proto::ICMP, 3) } else { (proto::ICMPV6, 1) };
        let error = ip(ours, theirs, icmp, &[kind, 1, 0, 0, 0, 0, 0, 0]);
        let mut in_turn = [udp((theirs, 4_000), (ours, 9_000), b"xx"), error].into_iter().cycle();
        assert_eq!(with_flood(&scene, 24, || in_turn.next().unwrap()), NOBODY);
        // Another tap stamps each answer before its SYN.
        let mut halves = (1_024..=u16::MAX).flat_map(|port| {
            let ends = [(theirs, port), (ours, 80)];
            [tcp(ends[1], ends[0], (5, 2), SYN | ACK, b""), tcp(ends[0], ends[1], (1, 0), SYN, b"")]
        });
        assert_eq!(with_flood(&scene, 24, || halves.next().unwrap()), NOBODY);
    });
}

/// An asker and one of our hosts send a datagram in turn, 300 times. Each is made from its number.
fn exchanging(
    scene: &Scene,
    ends: [End; 2],
    mut payload: impl FnMut(usize) -> Vec<u8>,
) -> Vec<String> {
    let mut scene = scene.clone();
    for nth in 0..600 {
        scene.at(nth as u32 * 10, udp(ends[nth % 2], ends[1 - nth % 2], &payload(nth)));
    }
    scene.named()
}

#[test]
fn ciphertext_is_no_amplification_unless_a_forger_may_have_chosen_it() {
    in_each_family(|scene, ours, theirs| {
        let (named, mut rng) = ([format!("amplifier {ours}")], Rng::with_seed(1));
        let mut random = |len| Vec::from_iter((0..len).map(|_| rng.u8(..)));
        for port in [53, 123, 161, 389, 37_810] {
            let ends = [(theirs, 50_000), (ours, port)];
            assert_eq!(
                exchanging(&scene, ends, |nth| random([48, 1_400][nth % 2])),
                NOBODY,
                "{port}"
            );
        }
        let ends = |port| [(theirs, 80), (ours, port)];
        let plain = |nth| if nth % 2 == 0 { random(48) } else { vec![0xd7; 1_400] };
        assert_eq!(exchanging(&scene, ends(123), plain), named);
        let odd_name = [&[60][..], &random(60), &[0, 0, 1, 0, 1]].concat();
        let message = |nth: usize| {
            let header = [7, [0x100, 0x8180][nth % 2], 1, 0, 0, 0].map(u16::to_be_bytes);
            [header.as_flattened(), &odd_name, &vec![0; nth % 2 * 1_300]].concat()
        };
        assert_eq!(exchanging(&scene, ends(53), message), named);
    });
}

#[test]
fn a_host_that_spoke_first_is_an_amplifier_only_for_like_requests() {
    in_each_family(|mut scene, ours, theirs| {
        let ends = [(ours, 37_810), (theirs, 5_201)];
        let upload = |first| {
            move |nth| {
                vec![
                    0;
                    if nth % 2 == 0 {
                        1_400
                    } else if nth == 1 {
                        first
                    } else {
                        20
                    }
                ]
            }
        };
        assert_eq!(exchanging(&scene, ends, upload(4)), NOBODY);
        assert_eq!(exchanging(&scene, ends, upload(20)), [format!("amplifier {ours}")]);
        scene.at(0, udp(ends[0], ends[1], b"9876")).at(20, udp(ends[1], ends[0], b"6789"));
        (30..1_000).for_each(|ms| _ = scene.at(ms, udp(ends[0], ends[1], &[0; 1_400])));
        assert_eq!(scene.named(), NOBODY);
    });
}

#[test]
fn answers_from_another_port_count_only_for_a_request() {
    in_each_family(|scene, ours, theirs| {
        for (port, start) in [(1_900, b"HTTP/"), (3_702, b"<?xml")] {
            let named = |asked_port| {
                let (mut scene, answer) = (scene.clone(), [start, &[b'a'; 1_200][..]].concat());
                for nth in 0..300 {
                    scene.at(nth * 10, udp((theirs, 80), (ours, asked_port), b"ask"));
                    scene.at(nth * 10 + 1, udp((ours, 40_000 + nth as u16), (theirs, 80), &answer));
                }
                scene.named()
            };
            assert_eq!([named(port), named(port + 1)], [vec![format!("amplifier {ours}")], vec![]]);
        }
    });
}

#[test]
fn a_sender_has_time_to_encrypt_but_must_do_so() {
    let greeting: [Step; 3] = [
        (DOWN, ACK, b"220 mx ESMTP\r\n"),
        (UP, ACK, b"EHLO a\r\n"),
        (DOWN, ACK, b"250 STARTTLS\r\n"),
    ];
    let ask = |reply| [(UP, ACK, &b"STARTTLS\r\n"[..]), (DOWN, ACK, reply)];
    let mail: [Step; 1] = [(UP, ACK, b"MAIL FROM:<a@b.example>\r\n")];
    in_each_family(|scene, ours, theirs| {
        let named = |steps: &[Step], greets_after_ms, is_one_way: bool| {
            let mut scene = scene.clone();
            for call in 0..60 {
                let when = |nth| 100 * call + 5 * nth + greets_after_ms * u32::from(nth > 2);
                let mut steps = [&HANDSHAKE, &greeting, steps].concat();
                steps.extend(&TALK[2..]);
                scene.connect_at(when, (ours, 3_000), (after(theirs, call), 25), &[&steps]);
            }
            let from_us =
                |frame: &[u8]| [100, 0x20].contains(&frame[if ours.is_ipv4() { 12 } else { 8 }]);
            // Seen one way, a burst of calls that all wait for their greetings is a scan too.
            scene.rules.settings.push(("address_scan.enabled".into(), "false".into()));
            scene.named_on(&[("tap", &|_, frame| !is_one_way || from_us(frame))], None)
        };
        for greets_after_ms in [0, 20_000] {
            for is_one_way in [false, true] {
                let named = |steps: &[Step]| named(steps, greets_after_ms, is_one_way);
                assert_eq!(named(&ask(b"220 Go\r\n")), NOBODY);
                for steps in [&mail[..], &[&ask(b"454 No\r\n")[..], &mail].concat()] {
                    assert_eq!(
                        named(steps),
                        [format!("spam_bot {ours}")],
                        "{greets_after_ms} {is_one_way}"
                    );
                }
            }
        }
    });
}

#[test]
#[should_panic(expected = "it names nobody")]
fn known_issue_a_flood_of_fragments_that_never_complete_is_missed() {
    let (mut scene, mut id) = (Scene::new(), 0_u16);
    scene.rules.settings.extend(Networks::network("homes=100.64.0.0/10"));
    let named = with_flood(&scene, 12, || {
        let mut later = ip(addr("100.64.0.7"), addr("203.0.113.1"), proto::UDP, &[1; 64]);
        id += 1;
        later[4..8].copy_from_slice([id, 185].map(u16::to_be_bytes).as_flattened());
        later
    });
    assert!(!named.is_empty(), "it names nobody");
}
