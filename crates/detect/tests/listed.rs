//! `listed_contact` names a host at each try, in whichever order taps show it, and none that only answers.

use std::sync::Arc;

use seine_flow::{Config, Flows};
use seine_lists::{Entries, List};
use seine_model::proto::{ICMP, TCP, UDP};
use seine_model::tcp::{ACK, RST, SYN};
use seine_model::{Addr, Packet, SECOND, Stamp};
use seine_rules::{Networks, Program, RuleSet, Whole};

const HOST: Addr = Addr::v4(0x0a00_0001);
const LISTED: Addr = Addr::v4(0xcb00_711e);
const OUT: bool = true;
const IN: bool = false;

/// Its millisecond, its way, the host's port and the other's, and its flags.
type Step = (u64, bool, [u16; 2], u8);

fn packet(proto: u8, (ms, is_out, [own, other], flags): Step) -> Packet<'static> {
    let mut ends = [(LISTED, other), (HOST, own)];
    ends.rotate_left(is_out.into());
    let [(src, src_port), (dst, dst_port)] = ends;
    let stamp = Stamp { time: 1000 * SECOND + ms * 1_000_000, ..Stamp::default() };
    Packet { stamp, src, dst, src_port, dst_port, proto, flags, ..Packet::default() }
}

/// The highest threshold up to 3 that they reach, which a port block must not change.
fn count(packets: &[Packet]) -> usize {
    let counts = ["192.0.2.0/24=512", "10.0.0.0/24=60000"].map(|it| count_behind(it, packets));
    assert_eq!(counts[0], counts[1]);
    counts[0]
}

fn count_behind(port_block: &str, packets: &[Packet]) -> usize {
    let reaches = |threshold: &usize| {
        let mut rules =
            RuleSet::load(None, &[format!("listed_contact.threshold={threshold}")]).unwrap();
        rules.settings.extend([Networks::port_block(port_block).unwrap()]);
        let prefixes = ["203.0.113.30/32", "127.0.0.0/8", "2001:db8:bad::/48"];
        let (prefixes, domains) =
            (prefixes.map(|it| it.parse().unwrap()).into(), vec!["a.b".into()]);
        rules.lists.insert("threats".into(), List::new(Entries { prefixes, domains }).into());
        let program = Arc::new(Program::compile(&rules).unwrap());
        assert!(!program.needs().reads_minor_flags(), "ingress would spell most segments out");
        let (config, mut flows) = (Config::new(program.needs()).unwrap(), Flows::new(1));
        let (mut whole, mut alerts) = (Whole::new(program), Vec::new());
        for packet in packets {
            flows.packet(&config, packet, &mut |event| whole.event(event, &mut alerts));
        }
        flows.advance(&config, 2000 * SECOND, &mut |event| whole.event(event, &mut alerts));
        assert!(alerts.iter().all(|alert| alert.endpoints.client == HOST));
        !alerts.is_empty()
    };
    (1..=3).take_while(reaches).count()
}

fn tries(proto: u8, steps: &[Step]) -> usize {
    count(&Vec::from_iter(steps.iter().map(|&step| packet(proto, step))))
}

const WEB: [u16; 2] = [40_000, 443];

#[test]
fn a_try_counts_once_whatever_its_repeats_and_copies() {
    assert_eq!(tries(TCP, &[0, 1020, 3040, 7060, 15_080].map(|ms| (ms, OUT, WEB, SYN))), 1);
    let refused = |ms| [(ms, OUT, WEB, SYN), (ms + 1, IN, WEB, RST | ACK)];
    assert_eq!(tries(TCP, [0, 10, 500].map(refused).as_flattened()), 1);
    assert_eq!(tries(TCP, &[(0, OUT, WEB, SYN), (5, OUT, [40_001, 443], SYN)]), 2);
    assert_eq!(tries(UDP, &[(0, OUT, WEB, 0), (1500, IN, WEB, 0)]), 1);
    assert_eq!(tries(UDP, &[(0, OUT, [20_000, 50_000], 0)]), 1);
}

#[test]
fn its_answer_may_be_stamped_first() {
    assert_eq!(tries(TCP, &[(0, IN, WEB, SYN | ACK), (1, OUT, WEB, SYN), (2, OUT, WEB, ACK)]), 1);
    assert_eq!(tries(TCP, &[(0, IN, WEB, RST | ACK), (1, OUT, WEB, SYN)]), 1);
    assert_eq!(tries(ICMP, &[(0, IN, [0; 2], 0), (1, OUT, [0; 2], 8)]), 1);
}

#[test]
fn an_answer_is_no_try() {
    let dns = [53, 40_000];
    assert_eq!(tries(UDP, &[(0, OUT, dns, 0)]), 0);
    assert_eq!(tries(UDP, &[(0, OUT, dns, 0), (1, IN, dns, 0)]), 0);
    assert_eq!(tries(UDP, &[(0, IN, dns, 0), (1, OUT, dns, 0)]), 0);
    assert_eq!(tries(UDP, &[(0, IN, [69, 40_000], 0), (1, OUT, [51_000, 40_000], 0)]), 0);
    assert_eq!(tries(UDP, &[(0, OUT, [51_000, 40_000], 0), (1, IN, [69, 40_000], 0)]), 0);
    assert_eq!(tries(ICMP, &[(0, OUT, [0; 2], 0), (1, IN, [0; 2], 8)]), 0);
    assert_eq!(tries(TCP, &[(0, IN, WEB, SYN | ACK), (1, OUT, WEB, RST)]), 0);
    assert_eq!(tries(TCP, &[(0, OUT, dns, SYN | ACK), (1, IN, dns, SYN), (2, IN, dns, ACK)]), 0);
}

#[test]
fn an_answer_to_a_services_port_is_no_try() {
    for ports in [[27_015, 53], [5080, 5060], WEB] {
        for ms in [1, 500, 1500] {
            let steps = [(0, IN, ports, 0), (ms, OUT, ports, 0)];
            assert_eq!(tries(UDP, &steps), 0, "{steps:?}");
        }
    }
}

#[test]
fn a_services_port_may_be_answered_from_a_new_port() {
    let probe = (0, IN, [5080, 5060], 0);
    for ms in [1, 500, 1500] {
        assert_eq!(tries(UDP, &[probe, (ms, OUT, [51_000, 5060], 0)]), 0, "{ms}");
        assert_eq!(tries(UDP, &[probe, (ms, OUT, WEB, 0)]), 1, "{ms}");
    }
}

#[test]
fn a_final_dot_hides_no_name() {
    let payload = &[
        &b"\x16\x03\x01\0\x3c\x01\0\0\x38\x03\x03"[..],
        &[9; 32],
        b"\0\0\x02\x13\x01\x01\0\0\x0d\0\0\0\x09\0\x07\0\0\x04a.b.",
    ]
    .concat();
    let (dst, len) = (Addr::v4(1), payload.len() as u32);
    assert_eq!(count(&[Packet { dst, len, payload, ..packet(TCP, (0, OUT, WEB, ACK)) }]), 1);
}

#[test]
fn a_query_is_a_try_and_its_answer_none_in_either_order() {
    let dns = |flags: &[u8]| [b"ab", flags, b"\0\x01\0\0\0\0\0\0\x01c\0\0\x01\0\x01"].concat();
    let (query, response) = (dns(b"\x01\0"), dns(b"\x81\x80"));
    for (asks, ports) in [(OUT, [40_000, 53]), (OUT, [53, 53]), (IN, [53, 53])] {
        for [asked, answered] in [[0, 1], [1, 0]] {
            let mut both =
                [(asked, asks, &query), (answered, !asks, &response)].map(|(ms, way, payload)| {
                    Packet {
                        len: payload.len() as u32,
                        payload,
                        ..packet(UDP, (ms, way, ports, 0))
                    }
                });
            both.sort_by_key(|packet| packet.stamp);
            assert_eq!(count(&both), usize::from(asks), "{asks} {ports:?} {asked}");
        }
    }
}

#[test]
fn the_echo_of_a_query_is_no_try() {
    let payload = b"ab\x01\0\0\x01\0\0\0\0\0\0\x01c\0\0\x01\0\x01";
    for ports in [[7, 40_000], [7, 53]] {
        let sent = |(ms, way)| Packet {
            len: payload.len() as u32,
            payload,
            ..packet(UDP, (ms, way, ports, 0))
        };
        assert_eq!(count(&[(0, IN), (10, OUT)].map(sent)), 0);
    }
}

#[test]
fn nor_is_it_after_the_echo_of_a_response() {
    let dns = |flags: &[u8]| [b"ab", flags, b"\0\x01\0\0\0\0\0\0\x01c\0\0\x01\0\x01"].concat();
    let (query, response) = (dns(b"\x01\0"), dns(b"\x81\x80"));
    let steps = [(0, IN, &response), (10, OUT, &response), (20, IN, &query), (30, OUT, &query)];
    let packets = steps.map(|(ms, way, payload)| Packet {
        len: payload.len() as u32,
        payload,
        ..packet(UDP, (ms, way, [7, 53], 0))
    });
    assert_eq!(count(&packets), 0);
}

#[test]
#[should_panic(expected = "it passes for a scan")]
fn known_issue_an_unread_datagram_whose_answer_is_stamped_first_is_no_try() {
    assert_eq!(tries(UDP, &[(0, IN, WEB, 0), (1, OUT, WEB, 0)]), 1, "it passes for a scan");
}

/// A service's port, a request and its answer.
fn exchanges() -> Vec<(u16, Vec<u8>, Vec<u8>)> {
    let padded = |start: &[u8]| [start, &[0; 46]].concat();
    let named = |flags: &[u8]| [b"ab", flags, b"\0\x01\0\0\0\0\0\0\x01c\0\0\x01\0\x01"].concat();
    let ike = |flags| padded(&[&[7; 17][..], &[0x20, 34, flags]].concat());
    let stun = |class| padded(&[class, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42]);
    let sip = |line: &str| Vec::from(format!("{line}\r\nCall-ID: 1\r\nCSeq: 1 OPTIONS\r\n\r\n"));
    vec![
        (123, padded(b"\x23\0"), padded(b"\x24\x02")),
        (123, padded(b"\x17\0\x03\x2a"), padded(b"\x97\0\x03\x2a")),
        (137, named(b"\0\0"), named(b"\x84\0")),
        (5353, named(b"\0\0"), named(b"\x84\0")),
        // The server refuses.
        (53, named(b"\x01\0"), named(b"\x81\x85")),
        (500, ike(0x08), ike(0x20)),
        (1812, padded(b"\x01\x07"), padded(b"\x03\x07")),
        (1900, padded(b"M-SEARCH *"), padded(b"HTTP/1.1 200 OK")),
        (3478, stun(0), stun(1)),
        (5060, sip("OPTIONS sip:a@b SIP/2.0"), sip("SIP/2.0 200 OK")),
        (5080, sip("OPTIONS sip:a@b SIP/2.0"), sip("SIP/2.0 200 OK")),
    ]
}

fn datagram(ms: u64, way: bool, port: u16, payload: &[u8]) -> Packet<'_> {
    Packet { len: payload.len() as u32, payload, ..packet(UDP, (ms, way, [port; 2], 0)) }
}

#[test]
fn a_lone_answer_between_two_services_ports_is_no_try() {
    for (port, request, answer) in exchanges() {
        assert_eq!(count(&[datagram(0, OUT, port, &answer)]), 0, "{port}");
        assert_eq!(count(&[datagram(0, OUT, port, &request)]), 1, "{port}");
    }
}

#[test]
fn their_bytes_say_who_asks_when_two_taps_swap_them() {
    for (port, request, answer) in exchanges() {
        for asks in [OUT, IN] {
            let swapped = [datagram(0, !asks, port, &answer), datagram(1, asks, port, &request)];
            assert_eq!(count(&swapped), usize::from(asks), "{port} {asks}");
        }
    }
}

#[test]
fn an_answers_bytes_excuse_nothing_from_another_port() {
    let answer = datagram(0, OUT, 123, b"\x24\x02\0\0");
    assert_eq!(count(&[Packet { src_port: 40_000, ..answer }]), 1);
}

#[test]
fn each_request_from_one_port_may_be_answered_from_a_new_one() {
    for (service, pause, delay) in
        [(69, 20_000, 100), (5060, 3000, 100), (27_015, 400, 1), (1900, 50_000, 5000)]
    {
        let turn = |nth: u16| {
            let ms = pause * u64::from(nth);
            [(ms, IN, [service, 4000], 0), (ms + delay, OUT, [35_000 + nth, 4000], 0)]
        };
        let steps = Vec::from_iter((0..(300_000 / pause) as u16).flat_map(turn));
        assert_eq!(tries(UDP, &steps), 0, "{service}");
    }
}

#[test]
fn an_answer_may_be_sent_again_and_a_transfer_may_last() {
    let (request, transfer) = ((0, IN, [69, 4000], 0), [51_000, 4000]);
    for seconds in [[0, 1, 3, 7, 15, 31], [0, 10, 20, 30, 40, 50]] {
        let repeats = seconds.map(|second| (1 + 1000 * second, OUT, transfer, 0));
        assert_eq!(tries(UDP, &[&[request], &repeats[..]].concat()), 0, "{seconds:?}");
    }
    let blocks = (1..600).map(|nth| (500 * nth, nth % 2 == 1, transfer, 0));
    assert_eq!(tries(UDP, &Vec::from_iter([request].into_iter().chain(blocks))), 0);
}

#[test]
fn a_later_request_may_be_answered_so_too() {
    for at in [25_000, 55_000] {
        let first = [(0, IN, [3478, 4000], 0), (10, OUT, [3478, 4000], 0)];
        let later = [(at, IN, [3478, 4000], 0), (at + 10, OUT, [3479, 4000], 0)];
        assert_eq!(tries(UDP, &[first, later].concat()), 0);
        assert_eq!(tries(UDP, &[&first[..], &later[1..]].concat()), 1);
    }
    let turn = |nth: u16| {
        let at = 65_000 * u64::from(nth);
        let answers =
            (0..5).map(move |again| (at + 2 + 6000 * again, OUT, [35_000 + nth, 4000], 0));
        [(at, IN, [69, 4000], 0)].into_iter().chain(answers)
    };
    assert_eq!(tries(UDP, &Vec::from_iter((0..3).flat_map(turn))), 0);
}

#[test]
fn a_listed_servers_replies_excuse_no_try() {
    let session = (0..40).map(|nth| (2500 * nth, nth % 2 == 1, WEB, 0)).skip(1);
    let later = [(100_000, OUT, [40_001, 443], 0), (100_010, IN, [40_001, 443], 0)];
    assert_eq!(tries(UDP, &Vec::from_iter(session.chain(later))), 2);
}

#[test]
fn a_request_excuses_no_neighbour_behind_a_port_block() {
    let count = |own| {
        let steps = [(0, IN, [2000, 4444], 0), (10, OUT, [own, 4444], 0)];
        count_behind("10.0.0.0/24=512", &steps.map(|step| packet(UDP, step)))
    };
    assert_eq!([2001, 3000].map(count), [0, 1]);
}

#[test]
fn a_probe_excuses_no_later_try() {
    for service in [53, 69] {
        let steps = [(0, IN, [service, 4444], 0), (17_000, OUT, [5555, 4444], 0)];
        assert_eq!(tries(UDP, &steps), 1);
    }
    assert_eq!(tries(ICMP, &[(0, IN, [0; 2], 8), (2000, OUT, [0; 2], 8)]), 1);
}

#[test]
fn a_flow_that_begins_as_an_answer_and_goes_on_alone_is_one_try() {
    for pause in [100, 5000, 59_000] {
        let beacons = (0..600_000 / pause).map(|nth| (500 + pause * nth, OUT, [5555, 4444], 0));
        let steps = Vec::from_iter([(0, IN, [53, 4444], 0)].into_iter().chain(beacons));
        assert_eq!(tries(UDP, &steps), 1, "{pause}");
    }
}

#[test]
fn snmp_says_who_asks_too() {
    let pdu = |kind| {
        [
            &b"\x30\x18\x02\x01\x01\x04\x06public"[..],
            &[kind],
            b"\x0b\x02\x01\x07\x02\x01\0\x02\x01\0\x30\0",
        ]
        .concat()
    };
    let (request, response) = (pdu(0xa0), pdu(0xa2));
    let packets = [(0, IN, &response), (1, OUT, &request)].map(|(ms, way, payload)| Packet {
        len: payload.len() as u32,
        payload,
        ..packet(UDP, (ms, way, [40_000, 161], 0))
    });
    assert_eq!(count(&packets), 1);
}

/// A question for `name` from one host to another at this millisecond, and the answer 5 ms later.
fn look_up(
    ms: u64,
    [client, server]: [Addr; 2],
    name: &[u8],
    answer: &[u8],
) -> [Packet<'static>; 2] {
    let message = |head: &[u8], tail: &[u8]| {
        [b"ab", head, b"\0\0\0\0", name, b"\0\0\x01\0\x01", tail].concat()
    };
    let kind = if answer.len() == 4 { 1 } else { 28 };
    let record = [&[0xc0, 12, 0, kind, 0, 1, 0, 0, 0, 9, 0, answer.len() as u8], answer].concat();
    let query = (ms, OUT, [client, server], message(b"\x01\0\0\x01\0\0", &[]));
    let response = (ms + 5, IN, [server, client], message(b"\x81\x80\0\x01\0\x01", &record));
    [query, response].map(|(ms, way, [src, dst], payload)| {
        let (len, payload) = (payload.len() as u32, &*payload.leak());
        Packet { src, dst, len, payload, ..packet(UDP, (ms, way, [40_000, 53], 0)) }
    })
}

const RESOLVER: Addr = Addr::v4(0x0a01_0035);
const UPSTREAM: Addr = Addr::v4(0x0808_0808);
const UNLISTED: &[u8] = b"\x01c\x01d";
const LISTED_V4: &[u8] = &[203, 0, 113, 30];

#[test]
fn a_listed_address_counts_in_an_answer_that_the_host_has_asked_for() {
    let asked = |answer: &[u8]| look_up(0, [HOST, RESOLVER], UNLISTED, answer);
    assert_eq!(count(&asked(LISTED_V4)), 1);
    assert_eq!(count(&asked(&(0x2001_0db8_0bad << 80 | 1_u128).to_be_bytes())), 1);
    assert_eq!(count(&asked(&[203, 0, 113, 31])), 0);
    assert_eq!(count(&asked(&[127, 0, 0, 2])), 0);
    assert_eq!(count(&asked(LISTED_V4)[1..]), 0);
}

#[test]
fn a_resolver_is_not_named_for_what_it_looks_up_for_a_host() {
    for (name, answer) in [(UNLISTED, LISTED_V4), (b"\x01a\x01b", &[192, 0, 2, 1])] {
        let [query, _] = look_up(0, [HOST, RESOLVER], name, answer);
        let [_, response] = look_up(10, [HOST, RESOLVER], name, answer);
        let [passed_on, fetched] = look_up(1, [RESOLVER, UPSTREAM], name, answer);
        assert_eq!(count(&[query, passed_on, fetched, response]), 1);
    }
    // No tap shows who has asked this one, but it asks without recursion.
    let iterative = look_up(0, [RESOLVER, UPSTREAM], UNLISTED, LISTED_V4).map(|packet| {
        let mut payload = packet.payload.to_vec();
        payload[2] &= !1;
        Packet { payload: payload.leak(), ..packet }
    });
    assert_eq!(count(&iterative), 0);
}

#[test]
fn a_name_in_quic_or_http_counts_once_in_each_flow() {
    let hello = seine_trace::quic::hello("www.a.b", [0; 2], &mut fastrand::Rng::with_seed(1)).0;
    let frame = seine_trace::quic::crypto_frame(&hello, 0..hello.len());
    let request = b"GET / HTTP/1.1\r\nHost: www.a.b\r\n\r\n";
    for (proto, port) in [(UDP, 443), (TCP, 80)] {
        let sent = |(nth, own): (u32, u16)| {
            let initial = seine_trace::quic::Initial::new(nth.into()).datagram(&frame).leak();
            let payload = if proto == UDP { initial } else { &request[..] };
            let (len, flags) = (payload.len() as u32, if proto == TCP { ACK } else { 0 });
            let header = packet(proto, (nth.into(), OUT, [own, port], flags));
            Packet { dst: Addr::v4(1), len, seq: nth * len, payload, ..header }
        };
        assert_eq!(count(&[(0, 40_000), (1, 40_000), (2, 40_000)].map(sent)), 1, "{proto}");
        assert_eq!(count(&[(0, 40_000), (1, 40_001)].map(sent)), 2, "{proto}");
    }
}
