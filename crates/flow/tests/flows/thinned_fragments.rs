//! Workers find in the fragments that taps ship what the reference finds, and thinning changes none of that.

use fastrand::Rng;
use seine_flow::Config;
use seine_model::EventKind::{self, *};
use seine_model::{Addr, Direction, Fragment, Needs, Packet, Pattern, SECOND, proto};

use crate::harness::*;

/// The turns of an exchange, and its server's port.
fn exchange(rng: &mut Rng) -> (u16, [Vec<u8>; 2]) {
    let mut padding = || {
        let bytes = [&b"a"[..], b"a \r\0\x90", b"abc\x90\x90\x90\x01:\t"][rng.usize(..3)];
        let len = rng.usize(..1500);
        Vec::from_iter((0..len).map(|_| bytes[rng.usize(..bytes.len())]))
    };
    let mut sip = |first: &str, last: &str| {
        let lines = ["i: call", "CSeq:\r\n 2 REGISTER", last];
        let padded =
            lines.map(|line| [b"X: ", &padding()[..], b"\r\n", line.as_bytes(), b"\r\n"].concat());
        [first.as_bytes(), &padded.concat(), b"\r\ni: body\r\n"].concat()
    };
    let answer = "Authorization: Digest nonce=\"n\",\r\n\tusername=\"ann\", response=\"r\"";
    let sip = [sip("REGISTER sip:x SIP/2.0\r\n", answer), sip("SIP/2.0 403 No\r\n", "l: 0")];
    let dns = [b"\x01\0", b"\x81\x83"].map(|flags| {
        [b"id", &flags[..], b"\0\x01\0\0\0\0\0\x01\x01a\x03org\0\0\x01\0\x01", &padding()].concat()
    });
    let snmp = [0xa0, 0xa2]
        .map(|kind| [b"\x30\x20\x02\x01\x01\x04\x01c", &[kind, 9, 2, 1][..], &padding()].concat());
    rng.choice([(5060, sip.clone()), (7777, sip), (53, dns), (161, snmp)]).unwrap()
}

fn fragments(rng: &mut Rng, Sent { header, payload }: &Sent) -> Vec<Sent> {
    let udp = [header.src_port, header.dst_port, 8 + payload.len() as u16, 0].map(u16::to_be_bytes);
    let (bytes, len) = ([udp.as_flattened(), payload].concat(), 8 * rng.usize(1..180));
    let fragment = |(nth, part): (usize, &[u8])| {
        let (offset_bytes, more) = ((nth * len) as u16, (nth + 1) * len < bytes.len());
        let fragment = Some(Fragment { id: 7, offset_bytes, more });
        let (&Packet { src, dst, proto, .. }, len) = (header, part.len() as u32);
        Sent {
            header: Packet { src, dst, proto, fragment, len, ..Packet::default() },
            payload: part.into(),
        }
    };
    bytes.chunks(len).enumerate().map(fragment).collect()
}

#[test]
fn fragments_may_come_in_any_order_or_among_decoys() {
    let config =
        config(&[LoginFailed, Nxdomain, DnsQuery, CommunitySent, CommunityAccepted, StreamAnomaly]);
    let (regex, server_ports, direction) = ("x".into(), vec![9], Direction::Either);
    let patterns = vec![Pattern { proto: proto::UDP, regex, server_ports, direction }];
    let wider = Config::new(&Needs { patterns, ..needs(EventKind::ALL) }).unwrap();
    let mut found = 0;
    for seed in 0..10_000 {
        let rng = &mut Rng::with_seed(seed);
        let (is_v6, has_decoys, is_shuffled) = (rng.bool(), rng.bool(), rng.bool());
        let talks = [exchange(rng), exchange(rng)].map(|(port, [request, reply])| {
            let mut talk = Talk::new(proto::UDP, port);
            if is_v6 {
                (talk.ends.client, talk.ends.server) = (Addr(0x2001 << 112), Addr(0x2002 << 112));
            }
            talk.say(UP, request).say(DOWN, reply);
            talk.trace
        });
        let mut trace = Vec::new();
        for turn in 0..2 {
            let talks = talks.iter().take(1 + usize::from(has_decoys));
            let mut parts = Vec::from_iter(talks.flat_map(|talk| fragments(rng, &talk[turn])));
            if is_shuffled {
                rng.shuffle(&mut parts);
            }
            trace.extend(parts);
        }
        trace.iter_mut().zip(1..).for_each(|(sent, nth)| sent.header.stamp.time = nth * 1000);
        let expected = whole(&config, &trace, SECOND);
        for rules in [&config, &wider] {
            let shipped = Vec::from_iter(trace.iter().map(|sent| sent.shipped(rules)));
            assert_eq!(whole(&config, &shipped, SECOND), expected, "seed {seed}");
        }
        let [thinned, whole] = [&expected.0, &unthinned(&config, &trace, SECOND)]
            .map(|all| Vec::from_iter(all.iter().filter(|it| it.kind != StreamAnomaly).cloned()));
        let is_named = thinned.len() < expected.0.len();
        assert!(
            if is_named { has_decoys } else { thinned == whole },
            "seed {seed} {thinned:?} {whole:?}"
        );
        found += expected.0.len();
    }
    assert!(found > 10_000, "{found}");
}

#[test]
fn a_later_fragment_that_names_udp_hides_no_request_over_ipv6() {
    let mut talk = Talk::tcp(80);
    (talk.ends.client, talk.ends.server) = (Addr(0x2001 << 112), Addr(0x2002 << 112));
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    talk.say(UP, format!("GET /{:a<700} HTTP/1.1\r\nAuthorization: Basic YW5uOng=\r\n\r\n", ""));
    let [mut first, mut rest] =
        [talk.fragment_backwards().trace.pop(), talk.trace.pop()].map(Option::unwrap);
    first.payload.extend(rest.payload.drain(..592));
    (first.header.len, rest.header.len) = (600, rest.payload.len() as u32);
    rest.header.fragment.iter_mut().for_each(|it| it.offset_bytes = 600);
    rest.header.proto = proto::UDP;
    talk.trace.extend([first, rest]);
    assert_eq!(talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n").guesses(), ["ann@0"]);
}

#[test]
fn a_datagram_that_comes_whole_is_read_to_its_end() {
    let question = b"\x01a\x03org\0\0\x01\0\x01";
    let far_name = [&b"id\x01\0\0\x01\0\0\0\0\0\0\xc2\x58\0\x01\0\x01"[..], &[0; 582], question];
    let long_community =
        [&b"\x30\x20\x02\x01\x01\x04\x82\x02\x58"[..], &[b'c'; 600], b"\xa0\x09\x02\x01"];
    // Its last record makes code 3 into 19.
    let extended_code = [
        &b"id\x81\x83\0\x01\0\0\0\x01\0\x01"[..],
        question,
        b"\0\0\x10\0\x01\0\0\0\0\x02\x58",
        &[b'x'; 600],
        b"\0\0\x29\x10\0\x01\0\0\0\0\0",
    ];
    let found = |port, up, parts: &[&[u8]]| {
        Talk::new(proto::UDP, port).say(up, parts.concat()).events(&[
            DnsQuery,
            Nxdomain,
            CommunitySent,
        ])
    };
    assert_eq!(found(53, UP, &far_name), [(DnsQuery, 0)]);
    assert_eq!(found(161, UP, &long_community), [(CommunitySent, 0)]);
    assert_eq!(found(53, DOWN, &extended_code), []);
}
