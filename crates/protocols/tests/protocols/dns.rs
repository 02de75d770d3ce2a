use fastrand::Rng;
use seine_model::{Packet, proto};
use seine_protocols::Readers;

use crate::harness::*;

const QUERY: u16 = 0x0100;
const ANSWER: u16 = 0x8180;
const NXDOMAIN: u16 = 0x8183;

fn message(flags: u16, labels: &[&str]) -> Vec<u8> {
    let mut bytes = [[7, 7], flags.to_be_bytes(), [0, 1], [0, 0], [0, 0], [0, 0]].concat();
    for label in labels {
        bytes.push(label.len() as u8);
        bytes.extend(label.as_bytes());
    }
    bytes.extend([0, 0, 16, 0, 1]);
    bytes.extend([9; 400]);
    bytes
}

fn framed(flags: u16, labels: &[&str]) -> Vec<u8> {
    let message = message(flags, labels);
    [&(message.len() as u16).to_be_bytes()[..], &message].concat()
}

/// Reads a datagram, and checks that it reads the same when thinned.
fn read(readers: &Readers, from_client: bool, payload: &[u8]) -> Vec<String> {
    let whole = Packet { proto: proto::UDP, ..segment(53, from_client, payload) };
    let thinned = Tap::new().thin(whole);
    let [whole, thinned] = [whole, Packet { payload: &thinned, ..whole }].map(|packet| {
        let mut found = Vec::new();
        readers.datagram(&packet, Default::default(), &mut |finding| found.push(describe(finding)));
        found
    });
    assert_eq!(whole, thinned);
    whole
}

#[test]
fn the_reply_to_an_update_is_no_failed_look_up() {
    const UPDATE: u16 = 5 << 11;
    let reply = message(NXDOMAIN | UPDATE, &["ex", "com"]);
    assert_eq!(read(&readers(&[]), false, &reply), [""; 0]);
}

#[test]
fn the_domain_is_the_last_two_labels() {
    let readers = readers(&[]);
    let nxdomain = |labels| read(&readers, false, &message(NXDOMAIN, labels));
    assert_eq!(nxdomain(&["A", "Ex", "COM"]), ["no a.ex.com [ex.com]"]);
    assert_eq!(nxdomain(&["a", "b.c", "É"]), [r"no a.b\\046c.\xc3\x89 [b\\046c.\xc3\x89]"]);
    assert_eq!(nxdomain(&["a.b", r"\046"]), [r"no a\\046b.\\092046 [a\\046b.\\092046]"]);
    assert_eq!(read(&readers, false, &message(ANSWER, &["a", "b"])), ["dns_answered"]);
    assert_eq!(nxdomain(&["wpad"]), ["no wpad []"]);
    assert_eq!(nxdomain(&[]), ["no  []"]);
    assert_eq!(read(&readers, true, &message(QUERY, &["a", "b"])), ["ask a.b [a.b] 16"]);
    for (from_client, flags) in
        [(false, ANSWER | 2), (true, ANSWER), (true, NXDOMAIN), (false, QUERY | 3)]
    {
        assert!(read(&readers, from_client, &message(flags, &["a", "b"])).is_empty());
    }
}

#[test]
fn the_registered_domain_follows_the_public_suffix_list() {
    let expected = [
        ("www.Example.co.uk", "example.co.uk"),
        ("a.b.example.com", "example.com"),
        ("data.mine.duckdns.org", "mine.duckdns.org"),
        ("a.b.no-such-suffix", "b.no-such-suffix"),
        ("4.3.2.10.in-addr.arpa", "in-addr.arpa"),
        ("co.uk", ""),
        ("wpad", ""),
    ];
    for (name, domain) in expected {
        for (from_client, flags) in [(true, QUERY), (false, NXDOMAIN)] {
            let payload = message(flags, &Vec::from_iter(name.split('.')));
            let packet = Packet { proto: proto::UDP, ..segment(53, from_client, &payload) };
            let mut found = Vec::new();
            readers(&[]).datagram(&packet, Default::default(), &mut |finding| {
                found.push(finding.data.field("registered_domain").unwrap().text().to_vec());
            });
            assert_eq!(found, [domain.as_bytes()], "{name}");
        }
    }
}

#[test]
fn an_extended_code_is_no_nxdomain() {
    let soa = [&b"\xc0\x0c\0\x06\0\x01\0\0\0\0\x01\x90"[..], &[1; 400]].concat();
    for (upper_bits, expected) in [(0, &["no a.b [a.b]"][..]), (1, &[])] {
        let opt = [0, 0, 41, 4, 208, upper_bits, 0, 0, 0, 0, 0];
        let mut bytes = [&message(NXDOMAIN, &["a", "b"])[..21], &soa, &opt].concat();
        (bytes[9], bytes[11]) = (1, 1);
        assert_eq!(read(&readers(&[]), false, &bytes), expected);
        check(53, &[down((bytes.len() as u16).to_be_bytes()), down(bytes)], expected);
    }
}

#[test]
fn a_query_is_known_on_any_port_but_netbios_and_multicast_are_not() {
    let query = |flags, labels| {
        let payload = message(flags, labels);
        let (packet, mut found) =
            (Packet { proto: proto::UDP, ..segment(5300, true, &payload) }, 0);
        readers(&[]).datagram(&packet, Default::default(), &mut |_| found += 1);
        found
    };
    assert_eq!([query(QUERY, &["a", "b"]), query(QUERY, &["a"]), query(0, &["a", "b"])], [1, 0, 0]);
}

#[test]
fn pointers_are_followed_but_not_for_ever() {
    let readers = readers(&[]);
    let header = &message(NXDOMAIN, &[])[..12];
    let with = |question: &[u8]| read(&readers, false, &[header, question].concat());
    assert_eq!(with(b"\x01a\xc0\x14\0\x01\0\x01\x02io\0"), ["no a.io [a.io]"]);
    assert_eq!(with(b"\xc0\x0c"), ["no  []"]);
    assert_eq!(with(b"\x01a\xc0\x0c"), ["no  []"]);
}

#[test]
fn only_the_flags_and_first_question_are_shipped() {
    let kept = |flags| {
        let payload = message(flags, &["ex", "com"]);
        Tap::new().kept(Packet { proto: proto::UDP, ..segment(53, false, &payload) })
    };
    assert_eq!(kept(NXDOMAIN), [2..6, 12..20]);
    assert_eq!(kept(ANSWER), [2..8, 12..20], "it is empty");
    assert_eq!(kept(ANSWER & !0x0480), [2..6, 12..20]);
}

#[test]
fn an_answer_has_the_name_of_its_question() {
    let payload = message(ANSWER, &["A", "Ex", "com"]);
    let (packet, mut found) =
        (Packet { proto: proto::UDP, ..segment(53, false, &payload) }, vec![]);
    readers(&[]).datagram(&packet, Default::default(), &mut |finding| {
        found.push(finding.data.field("name").unwrap().text().to_vec());
    });
    assert_eq!(found, [b"a.ex.com"]);
}

#[test]
fn damaged_datagrams_read_the_same_when_thinned() {
    let (readers, mut rng) = (readers(&[]), Rng::with_seed(1));
    let long = "x".repeat(62);
    let mut found = 0;
    for _ in 0..100_000 {
        let from_client = rng.bool();
        let labels: Vec<_> =
            (0..rng.u8(..6)).map(|_| if rng.bool() { "ab" } else { &long }).collect();
        let mut bytes = message(if from_client { QUERY } else { NXDOMAIN }, &labels);
        for _ in 0..rng.u8(..4) {
            bytes[rng.usize(..24)] = [0, 0xc0, 12, rng.u8(..)][rng.usize(..4)];
        }
        bytes.truncate(rng.usize(..400));
        found += read(&readers, from_client, &bytes).len();
    }
    assert!(found > 30_000);
}

#[test]
fn over_tcp_a_message_counts_at_its_end_and_a_gap_stops_it() {
    let last = framed(NXDOMAIN, &["c", "d"]);
    let script = [
        up(framed(QUERY, &["a", "b"])),
        down([framed(ANSWER, &["x", "y"]), vec![0, 0], framed(NXDOMAIN, &["a", "b"])].concat()),
        down(&last[..400]),
        down(&last[400..]),
        gap_down(3),
        down(&last),
    ];
    check(53, &script, &["ask a.b [a.b] 16", "dns_answered", "no a.b [a.b]", "no c.d [c.d]"]);
    assert_eq!(Player::plain().play(&readers(&[]), 53, &script)[3].0, 3);
}
