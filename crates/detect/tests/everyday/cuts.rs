//! Honest traffic whose directions pass two taps names nobody, whichever of them loses frames, and however.

use fastrand::Rng;
use seine_detect::{Absence, BlindSpot, Reach, Receipt, SourceReceipt};
use seine_model::tcp::{ACK, FIN, SYN};
use seine_model::{SECOND, Time, proto};
use seine_rules::Networks;

use crate::scene::{DOWN, End, HANDSHAKE, NOBODY, START_S, Scene, Step, TALK, UP};
use crate::scene::{addr, after, dns, ip, tcp, udp};

const TAPS: [&str; 2] = ["in", "out"];
const CLOSE: [Step; 2] = [(UP, FIN | ACK, b""), (DOWN, FIN | ACK, b"")];

fn ours(port: u16) -> End {
    (addr("10.0.0.7"), port)
}

fn theirs(nth: u32, port: u16) -> End {
    (after(addr("198.18.0.1"), nth << 8), port)
}

fn scene() -> Scene {
    let mut scene = Scene::listing("evil.example");
    scene.rules.settings.extend(Networks::network("ours=10.0.0.0/8"));
    scene
}

/// What a cluster records of each kind of loss on that tap. A provisional run has the absences too.
fn receipts(tap: &str, span: std::ops::Range<Time>) -> [(&'static str, Receipt); 4] {
    let source =
        |blind_spots| SourceReceipt { name: tap.into(), blind_spots, ..Default::default() };
    let absence = |source: &str, reach| Absence {
        source: source.into(),
        from_ns: span.start,
        until_ns: span.end,
        reach,
    };
    let other = TAPS[usize::from(tap == TAPS[0])];
    let missed = source(vec![BlindSpot::of_all(span.clone())]);
    let dropped = source(BlindSpot::of_drops(span.clone(), 100_000, 0).collect());
    let exposed = vec![absence(tap, Reach::Own), absence(other, Reach::Exposed)];
    [
        ("missed or shed", vec![missed], vec![]),
        ("dropped", vec![dropped], vec![]),
        ("away", vec![], vec![absence(tap, Reach::Everyone)]),
        ("away, and taken for two-way", vec![], exposed),
    ]
    .map(|(kind, sources, absences)| (kind, Receipt { sources, absences, ..Receipt::default() }))
}

/// Cuts each direction in turn, from second 4 on. `rule` is one that a cut fools if nothing records it.
#[track_caller]
fn assert_spared(scene: &mut Scene, rule: &str) {
    assert_eq!(scene.named(), NOBODY);
    let mut fooled = Vec::new();
    for (cut, seconds) in [(0, 8), (1, 8), (0, 25), (1, 25)] {
        let shows = |tap: usize| {
            move |ms: u32, frame: &[u8]| {
                let is_lost = tap == cut && (4_000..4_000 + seconds * 1_000).contains(&ms);
                usize::from(frame[12] == 10) == tap && !is_lost
            }
        };
        let taps = [(TAPS[0], &shows(0) as _), (TAPS[1], &shows(1) as _)];
        fooled.extend(scene.named_on(&taps, None));
        let [from, until] = [4, 4 + seconds].map(|it| Time::from(START_S + it) * SECOND);
        for (kind, receipt) in receipts(TAPS[cut], from..until) {
            let named = scene.named_on(&taps, Some(receipt));
            assert_eq!(named, NOBODY, "{} is {kind} for {seconds} s", TAPS[cut]);
        }
    }
    assert!(fooled.iter().any(|it| it.starts_with(rule)), "{fooled:?}");
}

#[test]
fn a_gateway_that_asks_for_random_names() {
    for answers_after_ms in [5, 3_000] {
        let (mut scene, mut rng) = (scene(), Rng::with_seed(1));
        for nth in 0..2_400 {
            let label = String::from_iter((0..14).map(|_| rng.char('p'..='t')));
            let (name, from) = (label + ".reputation.example", ours(20_000 + nth as u16));
            let answer = dns(0x8180, &name, [1, 0], &[(1, &[127, 0, 0, 2])]);
            scene.at(nth * 16, udp(from, theirs(0, 53), &dns(0x100, &name, [0, 0], &[])));
            scene.at(nth * 16 + answers_after_ms, udp(theirs(0, 53), from, &answer));
        }
        assert_spared(&mut scene, "domain_flood");
    }
}

#[test]
fn a_call_on_the_port_of_an_amplifier() {
    let mut scene = scene();
    for ms in (0..40_000).step_by(20) {
        scene.at(ms, udp(theirs(0, 30_000), ours(10_001), &[0x55; 1_000]));
        scene.at(ms + 1, udp(ours(10_001), theirs(0, 30_000), &[0x55; 1_000]));
    }
    assert_spared(&mut scene, "amplifier");
}

#[test]
fn a_stream_that_was_asked_for_once() {
    let mut scene = scene();
    scene.at(5_000, udp(theirs(0, 30_000), ours(9_000), b"play"));
    for nth in 0..90_000 {
        scene.at(5_010 + nth / 2, udp(ours(9_000), theirs(0, 30_000), &u32::to_le_bytes(nth)));
    }
    assert_spared(&mut scene, "flood_source");
}

#[test]
fn a_stale_password_that_is_refused_after_a_penalty() {
    let smtp: [Step; 5] = [
        (DOWN, ACK, b"220 mail ESMTP\r\n"),
        (UP, ACK, b"EHLO app\r\n"),
        (DOWN, ACK, b"250-mail\r\n250 AUTH PLAIN\r\n"),
        (UP, ACK, b"AUTH PLAIN AGFsaWNlAG9sZA==\r\n"),
        (DOWN, ACK, b"535 5.7.8 Authentication failed\r\n"),
    ];
    let ftp: [Step; 5] = [
        (DOWN, ACK, b"220 Ready\r\n"),
        (UP, ACK, b"USER alice\r\n"),
        (DOWN, ACK, b"331 Password?\r\n"),
        (UP, ACK, b"PASS old\r\n"),
        (DOWN, ACK, b"530 Login incorrect.\r\n"),
    ];
    for (port, steps) in [(587, smtp), (21, ftp)] {
        // All connect before the cut, and send their passwords in it.
        let mut scene = scene();
        for call in 0..30 {
            let when = |nth: u32| {
                10 * call + 5 * nth + [2_000, 6_000, 25_000][nth.clamp(5, 7) as usize - 5]
            };
            scene.connect_at(
                when,
                theirs(0, 30_000 + call as u16),
                ours(port),
                &[&HANDSHAKE, &steps, &CLOSE],
            );
        }
        assert_spared(&mut scene, "password_guessing");
    }
}

#[test]
fn a_poller_with_a_community_for_each_tenant() {
    let mut scene = scene();
    for nth in 0..80 {
        let community = format!("tenant-{nth:03}");
        let message = |kind: u8| {
            let rest = [kind, 11, 2, 1, 1, 2, 1, 0, 2, 1, 0, 0x30, 0];
            [&[0x30, 28, 2, 1, 1, 4, 10], community.as_bytes(), &rest].concat()
        };
        scene.at(nth * 300 + 3_000, udp(ours(40_000), theirs(0, 161), &message(0xa0)));
        scene.at(nth * 300 + 3_005, udp(theirs(0, 161), ours(40_000), &message(0xa2)));
    }
    assert_spared(&mut scene, "snmp_guessing");
}

#[test]
fn a_monitor_and_a_crawler() {
    let mut scene = scene();
    for nth in 0..2_000 {
        let (ms, from, host) = (nth * 20, ours(2_000 + nth as u16), theirs(nth, 0).0);
        scene.at(ms, ip(from.0, host, proto::ICMP, &[8, 0, 0, 0, 0, 1, 0, 1]));
        scene.at(ms + 5, ip(host, from.0, proto::ICMP, &[0, 0, 0, 0, 0, 1, 0, 1]));
        scene.at(ms, udp(from, (host, 5_683), b"ask")).at(ms + 5, udp((host, 5_683), from, b"say"));
        scene.connect(ms, from, (host, [23, 7_547][nth as usize % 2]), &[&HANDSHAKE, &TALK]);
    }
    assert_spared(&mut scene, "icmp_sweep");
}

#[test]
fn a_hub_that_wraps_answered_tries_for_its_spokes() {
    const IP_IN_IP: u8 = 4;
    let mut scene = scene();
    for nth in 0..800 {
        let ([hub, spoke], vip) = ([ours(0).0, theirs(nth, 0).0], (addr("192.0.2.1"), 80));
        let client = (addr("172.16.0.1"), 2_000 + nth as u16);
        scene.at(nth * 20, ip(hub, spoke, IP_IN_IP, &tcp(client, vip, (1, 0), SYN, b"")));
        scene.at(nth * 20 + 5, ip(spoke, hub, IP_IN_IP, &tcp(vip, client, (1, 2), SYN | ACK, b"")));
    }
    assert_spared(&mut scene, "tunnel_sweep");
}

/// Its client asks only in the cut, and may be named if that is seen.
#[test]
fn a_resolver_whose_clients_query_is_lost() {
    for flags in [0, 0x100] {
        let (mut scene, client) = (scene(), (addr("10.1.0.1"), 40_000));
        for (ms, name) in [(0, "www.site.example"), (6_000, "c2.evil.example")] {
            let answer = |flags| dns(flags, name, [1, 0], &[(1, &[192, 0, 2, 1])]);
            scene.at(ms, udp(client, ours(53), &dns(0x100, name, [0, 0], &[])));
            scene.at(ms + 2, udp(ours(50_000), theirs(0, 53), &dns(flags, name, [0, 0], &[])));
            scene.at(ms + 4, udp(theirs(0, 53), ours(50_000), &answer(0x8400 | flags)));
            scene.at(ms + 6, udp(ours(53), client, &answer(0x8180)));
        }
        let is_inside = |frame: &[u8]| frame[12] == 10 && frame[16] == 10;
        let (inside, outside) =
            (|ms: u32, it: &[u8]| is_inside(it) && ms < 4_000, |_, it: &[u8]| !is_inside(it));
        let taps = [(TAPS[0], &inside as _), (TAPS[1], &outside as _)];
        assert_eq!(scene.named(), ["listed_contact 10.1.0.1"]);
        assert_eq!(scene.named_on(&taps, None), ["listed_contact 10.0.0.7"]);
        let [from, until] = [4, 8].map(|it| Time::from(START_S + it) * SECOND);
        for (kind, receipt) in receipts(TAPS[0], from..until) {
            assert_eq!(scene.named_on(&taps, Some(receipt.clone())), NOBODY, "{kind}");
            let all = [(TAPS[0], &(|_, _: &[u8]| true) as _)];
            assert_eq!(scene.named_on(&all, Some(receipt)), ["listed_contact 10.1.0.1"], "{kind}");
        }
    }
}
