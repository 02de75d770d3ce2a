//! A verdict on a login needs its request, or a handshake that proves the client's address.

use seine_flow::{Config, Flows};
use seine_model::tcp::{ACK, SYN};
use seine_model::{Addr, Checksum, Event, EventKind, Packet, SECOND, TcpHeader, Window};

use crate::harness::*;

type Sent<'a> = (bool, u8, &'a [u8]);

const HANDSHAKE: [Sent; 3] = [(true, SYN, b""), (false, SYN | ACK, b""), (true, ACK, b"")];

/// Whether each failed login is `spoofable`.
fn failures(port: u16, segments: &[Sent]) -> Vec<bool> {
    let (config, mut flows) = (Config::new(&needs(&[])).unwrap(), Flows::default());
    let (mut next, mut found) = ([0; 2], Vec::new());
    let mut note = |event: &Event| {
        if event.kind() == EventKind::LoginFailed {
            found.push(event.data.field("spoofable").unwrap().number() != 0);
        }
    };
    for &(from_client, flags, payload) in segments {
        let [own, other] = [from_client, !from_client].map(usize::from);
        let [src, dst] = [own, other].map(|side| Addr::v4(0xc000_0201 + side as u32));
        let (seq, ack, window) = (next[own], next[other], Window::LARGEST);
        let tcp_header =
            TcpHeader::Decoded { ack, window, urgent: 0, checksum: Checksum::Right, sum: 0 };
        let packet =
            Packet { src, dst, flags, seq, tcp_header, ..segment(port, from_client, payload) };
        next[own] += packet.len + u32::from(flags & SYN != 0);
        flows.packet(&config, &packet, &mut note);
    }
    // A reply waits for that long if its client is not heard.
    flows.advance(&config, SECOND + 1, &mut note);
    found
}

#[test]
fn a_refusal_by_itself_counts_only_after_a_handshake() {
    let smb = [&b"\0\0\0\x48\xfeSMB@\0\0\0\x6d\0\0\xc0\x01"[..], &[0; 59]].concat();
    for (port, refusal) in [
        (6379, &b"-WRONGPASS\r\n"[..]),
        (3306, b"\x09\0\0\x02\xff\x15\x04#28000"),
        (5432, b"R\0\0\0\x08\0\0\0\x03E\0\0\0\x0cC28P01\0\0"),
        (23, b"login: Password: Login incorrect\r\n"),
        (445, &smb),
    ] {
        let after = |before: &[Sent]| failures(port, &[before, &[(false, ACK, refusal)]].concat());
        // It is the server's word alone, whatever else the client has sent.
        assert_eq!(after(&HANDSHAKE), [true], "port {port}");
        // A Telnet client that is heard must have typed its login.
        let after_data = after(&[&HANDSHAKE[..], &[(true, ACK, b"\x01")]].concat());
        assert_eq!(after_data, Vec::from_iter((port != 23).then_some(true)), "port {port}");
        assert_eq!(after(&HANDSHAKE[1..2]), [true], "port {port}");
        for before in [&[], &HANDSHAKE[..1], &HANDSHAKE[..2], &HANDSHAKE[2..]] {
            assert_eq!(after(before), [], "port {port}, after {before:?}");
        }
    }
}

#[test]
fn a_typed_login_in_telnet_is_proved() {
    let turns: [&[u8]; 5] =
        [b"login: ", b"ann\r\n", b"Password: ", b"x\r\n", b"Login incorrect\r\n"];
    let turns = turns.into_iter().enumerate().map(|(nth, said)| (nth % 2 == 1, ACK, said));
    assert_eq!(failures(23, &Vec::from_iter(HANDSHAKE.into_iter().chain(turns))), [false]);
}

#[test]
fn without_one_each_request_gets_one_verdict_that_is_marked() {
    let tries: [Sent; 2] =
        [(true, ACK, b"AUTH secret\r\n"), (false, ACK, b"-WRONGPASS\r\n-WRONGPASS\r\n")];
    assert_eq!(failures(6379, &tries), [true]);
    assert_eq!(failures(6379, &[&HANDSHAKE[..], &tries].concat()), [false, true]);
}

#[test]
fn a_guesser_at_telnets_own_port_is_proved_though_it_types_another_protocols_command() {
    for first in [&b"USER root\r\n"[..], b"GET / HTTP/1.1\r\n"] {
        let mut segments = Vec::from(HANDSHAKE);
        segments.push((false, ACK, b"\xff\xfd\x18\xff\xfd\x20"));
        for user in [first, b"root\r\n"] {
            let lines = [b"login: ", user, b"Password: ", b"x\r\n", b"Login incorrect\r\n"];
            segments.extend(lines.iter().enumerate().map(|(nth, &it)| (nth % 2 == 1, ACK, it)));
        }
        assert_eq!(failures(23, &segments), [false; 2]);
        assert_eq!(failures(2323, &segments), [true; 2]);
    }
}
