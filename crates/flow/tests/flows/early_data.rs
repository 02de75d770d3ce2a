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
