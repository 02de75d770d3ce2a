//! The saved form: old samples open, and damage never panics.

use fastrand::Rng;
use seine_flow::{Flows, LoadError};
use seine_model::EventKind::*;
use seine_model::Time;
use seine_model::tcp::URG;

use crate::harness::*;
use crate::random;

fn feed(flows: &mut Flows, trace: &[Sent], events: &mut Vec<Seen>) {
    let config = config(&random::KINDS[3..]);
    for packet in trace.iter().map(Sent::packet) {
        flows.packet(&config, &packet, &mut |event| events.push(Seen::of(event)));
    }
}

/// The sample holds all but the last packet: an attempt, a hole, a command and half a reply.
fn sample_talk() -> Talk {
    let mut talk = Talk::ftp();
    talk.ends.zone = 3;
    talk.flags(UP, SYN);
    talk.ends.zone = 0;
    talk.say(UP, "USER ann\r\nPASS x\r\n").skip(UP, 6);
    talk.say(UP, "QUIT\r\n").say(DOWN, "331 go on\r\n530 no\r\n").fragment_backwards();
    talk
}

#[test]
fn a_sample_of_version_1_opens() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/flows/sample-v1.bin");
    let trace = sample_talk().trace;
    let after = &trace[trace.len() - 1..];
    let mut events = Vec::new();
    let mut flows = load(&std::fs::read(path).unwrap()).unwrap();
    feed(&mut flows, after, &mut events);
    flows.advance(&config(&[AttemptFailed]), 9000 * MS, &mut |event| events.push(Seen::of(event)));
    let events: Vec<_> = events.iter().map(|seen| (seen.kind, &seen.text[..])).collect();
    assert_eq!(events, [(LoginFailed, &b"ann"[..]), (AttemptFailed, b"")]);
    assert_eq!(flows.counts().holes, 1);
}

#[test]
fn other_versions_and_cut_saves_are_refused() {
    let mut flows = Flows::new(1);
    feed(&mut flows, &sample_talk().trace, &mut Vec::new());
    let mut bytes = saved(&flows);
    assert!((0..bytes.len()).all(|len| load(&bytes[..len]).is_err()));
    bytes[0] = 200;
    assert!(matches!(load(&bytes), Err(LoadError::Version(200))));
}

#[test]
fn damaged_saves_are_refused_or_run_without_a_panic() {
    let mut refused = 0;
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let (trace, mut flows) = (random::trace(rng, 120), Flows::new(seed));
        feed(&mut flows, &trace[..60], &mut Vec::new());
        for _ in 0..60 {
            let mut bytes = saved(&flows);
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..);
            let Ok(mut damaged) = load(&bytes) else {
                refused += 1;
                continue;
            };
            feed(&mut damaged, &trace[60..], &mut Vec::new());
            saved(&damaged);
            damaged.advance(&config(&[]), Time::MAX, &mut |_| {});
        }
    }
    assert!(refused > 1000);
}

/// The sample holds all but the last packet: a gap, an urgent byte and a short-lived segment, for
/// which version 2 kept further readings, and then two logins that wait.
#[test]
fn a_sample_of_version_2_opens() {
    let mut talk = Talk::ftp();
    talk.skip(UP, 6);
    talk.say(UP, "NOOP\r\n").at(6000).say(UP, "USER ann\r\n").last().header.flags |= URG;
    *talk.last().tcp_fields().1 = 1;
    talk.say(UP, "\r\nPASS x\r\n").last().header.ttl = 3;
    talk.say(UP, "USER bob\r\n");
    let saved_packets = talk.trace.len();
    talk.say(UP, "PASS y\r\n")
        .say(DOWN, "200 ok\r\n331 go on\r\n530 no\r\n331 go on\r\n530 no\r\n");

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/flows/sample-v2.bin");
    let (mut flows, mut events) = (load(&std::fs::read(path).unwrap()).unwrap(), Vec::new());
    feed(&mut flows, &talk.trace[saved_packets..], &mut events);
    assert_eq!(Vec::from_iter(events.iter().map(|seen| &seen.text[..])), [b"ann", b"bob"]);
}

/// The sample holds a conflict that was named, a guess that waits for its handshake, and a SYN whose
/// data the server has not taken.
#[test]
fn a_sample_of_version_7_opens() {
    let [mut named, mut waiting, mut early] = [Talk::ftp(), Talk::tcp(21), Talk::tcp(21)];
    (waiting.ends.zone, early.ends.zone) = (1, 2);
    let seq = named.seq[1];
    named.say(UP, "NOOP  \r\n").send(UP, ACK, seq, b"USER a\r\n");
    waiting.say(DOWN, "220 ready\r\n").guess("ann");
    early.send(UP, SYN, seq.wrapping_sub(1), b"USER eve\r\n").flags(DOWN, SYN | ACK);
    early.at(500).say(DOWN, "220 ready\r\n").guess("bob");

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/flows/sample-v7.bin");
    let (mut flows, mut events) = (load(&std::fs::read(path).unwrap()).unwrap(), Vec::new());
    feed(&mut flows, &early.trace[early.trace.len() - 5..], &mut events);
    events.retain(|seen| seen.kind == LoginFailed);
    assert_eq!(Vec::from_iter(events.iter().map(|seen| &seen.text[..])), [b"ann", b"bob"]);
}

/// The sample holds a long request behind a hole, and its refusal, which waits for it.
#[test]
fn a_sample_of_version_8_opens() {
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, "GET /");
    let late = talk.say(UP, "a").trace.pop().unwrap();
    let junk = "b".repeat(600);
    talk.say(UP, format!(" HTTP/1.1\r\nX: {junk}\r\nAuthorization: Basic YW5uOng=\r\n\r\n"));
    talk.say(DOWN, format!("HTTP/1.1 401 No\r\nX: {junk}\r\nContent-Length: 0\r\n\r\n"));
    let mut late = [late];
    late[0].header.stamp = talk.flags(UP, ACK).trace.pop().unwrap().header.stamp;

    let (mut present, mut events) = (Flows::new(1), Vec::new());
    feed(&mut present, &talk.trace, &mut events);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/flows/sample-v8.bin");
    let sample = std::fs::read(path).unwrap();
    assert!(saved(&present).len() + 1000 < sample.len(), "filler is left out");
    for bytes in [sample, saved(&present)] {
        let mut events = events.clone();
        assert!(events.iter().all(|seen| seen.kind != LoginFailed));
        feed(&mut load(&bytes).unwrap(), &late, &mut events);
        events.retain(|seen| seen.kind == LoginFailed);
        assert_eq!(Vec::from_iter(events.iter().map(|seen| &seen.text[..])), [b"ann"]);
    }
}
