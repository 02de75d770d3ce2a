//! Data in a SYN that the server drops hides nothing, and doubles nothing.

use seine_model::EventKind::*;

use crate::dialogues;
use crate::harness::*;

#[test]
fn every_protocol_is_read_behind_data_that_the_server_dropped() {
    let config = config(&[LoginFailed, LoginSucceeded, KeyRefused, TlsHello, DnsQuery]);
    let said =
        |talk: &Talk| Vec::from_iter(talk.run(&config).0.into_iter().map(|it| (it.kind, it.text)));
    for (name, mut talk) in dialogues::all() {
        let first = talk.trace.iter().find(|it| it.header.src == CLIENT && it.header.len > 0);
        let (Some(first), SYN) = (first.cloned(), talk.trace[0].header.flags) else { continue };
        let expected = said(&talk);
        for early in [&first.payload[..], b"\0junk\r\n"] {
            let (mut syn, header) = (Talk::tcp(talk.ends.server_port), talk.trace[0].header);
            talk.trace[0] = syn.send(UP, SYN, header.seq, early).last().clone();
            assert_eq!(said(&talk), expected, "{name} behind {}", early.escape_ascii());
        }
    }
}

#[test]
fn a_reply_that_is_stamped_first_does_not_bear_out_the_junk() {
    let request = "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n";
    let mut talk = Talk::tcp(80);
    talk.send(UP, SYN, talk.seq[1] - 1, b"\xff\x01junk").flags(DOWN, SYN | ACK).flags(UP, ACK);
    let seq = talk.skip(UP, request.len());
    talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n").send(UP, ACK, seq, request.as_bytes());
    *talk.last().tcp_fields().0 = Talk::tcp(80).seq[0];
    assert_eq!(talk.guesses(), ["a@0"]);
}
