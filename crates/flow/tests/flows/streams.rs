//! The boundaries of reassembly, as seen through logins.

use seine_flow::{Config, Flows};
use seine_model::EventKind::*;
use seine_model::{Arrival, Bodies, Body, Burst, Direction, Event, Needs, Packet, Pattern};

use crate::harness::*;

const NONE: [&str; 0] = [];

#[test]
fn bytes_in_reverse_are_read_when_the_first_arrives() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x\r\n").say(DOWN, "331 go on\r\n");
    let start = talk.skip(DOWN, 8);
    for (offset, byte) in b"530 no\r\n".iter().enumerate().rev() {
        talk.at(10 - offset as u64).send(DOWN, ACK, start + offset as u32, &[*byte]);
    }
    assert_eq!(talk.guesses(), ["ann@10"]);
}

#[test]
fn the_first_copy_of_a_byte_wins_though_it_waits() {
    let mut talk = Talk::ftp();
    let start = talk.skip(UP, 18);
    talk.send(UP, ACK, start.wrapping_add(6), b"nn").send(
        UP,
        ACK,
        start,
        b"USER abc\r\nPASS x\r\n",
    );
    talk.send(UP, ACK, start, b"USER eve\r\nPASS x\r\n").say(DOWN, "331 go on\r\n530 no\r\n");
    assert_eq!(talk.guesses(), ["ann@0"]);
}

/// A client's guess, which waits from time 1000 behind a hole of six bytes.
fn behind_a_hole() -> (Talk, u32) {
    let mut talk = Talk::ftp();
    let hole = talk.skip(UP, 6);
    talk.at(1000).say(UP, "USER ann\r\nPASS x\r\n");
    (talk, hole)
}

/// Replies that acknowledge nothing wait for nothing, and so show which commands had been read.
fn guesses_without_acks(mut talk: Talk) -> Vec<String> {
    talk.trace.iter_mut().for_each(|sent| sent.header.tcp_header = seine_model::TcpHeader::Unkept);
    talk.guesses()
}

#[test]
fn a_hole_becomes_a_gap_five_seconds_after_the_first_waiting_byte() {
    for (early, guesses) in [(true, &NONE[..]), (false, &["ann@6000"])] {
        let (mut talk, _) = behind_a_hole();
        talk.at(3000).say(UP, "NOOP\r\n");
        if early {
            talk.just_before(6000)
        } else {
            talk.at(6000)
        };
        talk.say(DOWN, "331 go on\r\n530 no\r\n");
        assert_eq!(talk.guesses(), ["ann@6000"]);
        assert_eq!(guesses_without_acks(talk), guesses);
    }
}

#[test]
fn a_hole_that_a_reply_acknowledges_becomes_a_gap_a_second_after_that() {
    for early in [true, false] {
        let (mut talk, hole) = behind_a_hole();
        let ack = talk.seq[0];
        talk.at(2000).say(DOWN, "200 ok\r\n331 go on\r\n530 no\r\n");
        if early {
            talk.just_before(3000)
        } else {
            talk.at(3000)
        };
        *talk.send(UP, ACK, hole, b"NOOP\r\n").last().tcp_fields().0 = ack;
        assert_eq!(talk.guesses(), ["ann@3000"]);
        assert_eq!(talk.run(&config(&[LoginFailed])).1.holes, u64::from(!early));
    }
}

#[test]
fn a_later_hole_has_its_own_time() {
    let (mut talk, hole) = behind_a_hole();
    talk.skip(UP, 100);
    talk.at(2000).say(UP, "USER bob\r\nPASS x\r\n").at(3000).send(UP, ACK, hole, b"NOOP\r\n");
    talk.at(6500).say(DOWN, "200 ok\r\n331 go on\r\n530 no\r\n");
    talk.at(7000).say(DOWN, "331 go on\r\n530 no\r\n");
    assert_eq!(talk.guesses(), ["ann@7000", "bob@7000"]);
    assert_eq!(guesses_without_acks(talk), ["ann@6500", "bob@7000"]);
}

#[test]
fn a_hole_becomes_a_gap_when_65536_distinct_bytes_wait() {
    for (waiting, guesses) in [(65_535, &NONE[..]), (65_536, &["ann@2000"])] {
        let (mut talk, _) = behind_a_hole();
        talk.at(2000).say(UP, vec![b' '; waiting - 18]);
        let again = talk.last().clone();
        talk.send(UP, ACK, again.header.seq, &again.payload).say(DOWN, "331 go on\r\n530 no\r\n");
        assert_eq!(talk.guesses(), ["ann@2000"]);
        assert_eq!(guesses_without_acks(talk), guesses);
    }
}

#[test]
fn waiting_bytes_are_read_only_if_their_timer_comes_before_the_flows_end() {
    for (reset_first, holes) in [(false, 1), (true, 0)] {
        let mut talk = Talk::ftp();
        talk.skip(UP, 6);
        if reset_first {
            talk.flags(DOWN, RST).flags(UP, RST).at(1);
        }
        talk.say(UP, "NOOP\r\n").flags(DOWN, RST);
        assert_eq!(talk.run(&config(&[LoginFailed])).1.holes, holes);
    }
}

#[test]
fn what_a_snap_length_cuts_off_is_a_gap_before_the_reply() {
    let mut talk = Talk::ftp();
    talk.say(UP, "PASS x\r\nSITE something long\r\n").last().payload.truncate(12);
    talk.say(DOWN, "530 no\r\n").at(1).guess("ann");
    assert_eq!(talk.guesses(), ["ann@250"]);
    assert_eq!(talk.run(&config(&[LoginFailed])).1.cut_bytes, 17);
}

#[test]
fn a_later_copy_gives_what_was_cut_off_the_clients_segments() {
    for (kept, late_ms) in (0..10).flat_map(|kept| [0, 249].map(|ms| (kept, ms))) {
        let mut talk = Talk::ftp();
        let whole = ["USER ann\r\n", "PASS secret\r\n"].map(|line| {
            let sent = talk.say(UP, line).last();
            sent.payload.truncate(kept);
            (sent.header.seq, line)
        });
        for (seq, line) in whole {
            talk.at(late_ms).send(UP, ACK, seq, line.as_bytes());
        }
        talk.at(950).say(DOWN, "331 go on\r\n530 no\r\n");
        assert_eq!(talk.guesses(), ["ann@950"], "{kept} bytes, {late_ms} ms");
        assert_eq!(talk.run(&config(&[LoginFailed])).1.cut_bytes, 0);
    }
}

#[test]
fn a_syn_may_carry_data_and_a_reset_may_not() {
    let mut talk = Talk::tcp(21);
    let start = talk.skip(UP, 18);
    talk.send(UP, SYN, start - 1, b"USER ann\r\nPASS x\r\n").flags(DOWN, SYN | ACK);
    talk.say(DOWN, "331 go on\r\n");
    let seq = talk.seq[0];
    talk.send(DOWN, RST, seq, b"530 no\r\n").at(1).say(DOWN, "530 no\r\n");
    assert_eq!(talk.guesses(), ["ann@1"]);
}

/// Each millisecond has its own config.
fn events_as_rules_change<T>(talk: &Talk, configs: &[Config], show: fn(&Event) -> T) -> Vec<T> {
    let (mut flows, mut events) = (Flows::default(), Vec::new());
    for packet in talk.trace.iter().map(Sent::packet) {
        let config = &configs[(packet.stamp.time / MS) as usize];
        flows.packet(config, &packet, &mut |event| events.push(show(event)));
    }
    // No SYN was read, so a slower tap may yet bring it.
    flows.advance(&configs[configs.len() - 1], 252 * MS, &mut |event| events.push(show(event)));
    events
}

#[test]
fn new_rules_read_a_flow_that_is_already_open() {
    let mut talk = Talk::ftp();
    talk.guess("ann").at(1).guess("bob");
    let configs = [config(&[AttemptFailed]), config(&[LoginFailed])];
    let users = events_as_rules_change(&talk, &configs, |event| Seen::of(event).text);
    assert_eq!(users, [b"bob"]);
}

#[test]
fn only_bytes_outside_an_http_body_are_asked_for() {
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    talk.say(UP, "GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nAuthorization: Basic YW5uOng=\r\n\r\n");
    talk.say(DOWN, "HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\n").at(1).say(DOWN, "one");
    let late = talk.skip(DOWN, 3);
    talk.at(2).say(DOWN, "six").at(3).send(DOWN, ACK, late, b"two").at(4).say(DOWN, "te");
    talk.at(5).say(DOWN, "nHTTP/1.1 401 No\r\n\r\n");

    let config = config(&[LoginFailed]);
    let (mut flows, mut asked, mut users) = (Flows::default(), Vec::new(), Vec::new());
    for real in talk.trace.iter().map(Sent::packet) {
        let (time, mut burst) = (real.stamp.time, Burst::default());
        let lazy = Lazy(
            Body { payload: &[0; 100][..real.payload.len()], is_thinned: true, ..Body::of(&real) },
            Some(real.payload).into(),
        );
        burst.push(&real, Some(0), 0);
        let emit = &mut |event: &Event| users.push(Seen::of(event).text);
        flows.burst(&config, (&mut burst, &lazy), time..time + 1, emit);
        asked.extend((real.len > 0 && lazy.1.get().is_none()).then_some(time / MS));
    }
    assert_eq!((asked, users), (vec![0, 0, 2, 3, 5], vec![b"ann".to_vec()]));
}

#[test]
fn a_new_pattern_searches_an_http_body_that_was_passed_over() {
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    talk.say(DOWN, "HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n").say(DOWN, "evil");
    talk.at(1).say(DOWN, "evil");
    let pattern = Pattern {
        proto: seine_model::proto::TCP,
        regex: "evil".into(),
        server_ports: vec![80],
        direction: Direction::FromServer,
    };
    let searching = Needs { patterns: vec![pattern], ..needs(&[LoginFailed, StreamMatch]) };
    let configs = [config(&[LoginFailed]), Config::new(&searching).unwrap()];
    assert_eq!(events_as_rules_change(&talk, &configs, |event| event.kind()), [StreamMatch]);
}

/// A sketch, and its payload until that is asked for.
struct Lazy<'a>(Body<'a>, std::cell::Cell<Option<&'a [u8]>>);

impl Bodies for Lazy<'_> {
    fn body(&self, _: &Arrival) -> Body<'_> {
        self.0
    }

    fn complete<'a>(&'a self, _: &Arrival, sketch: &mut Packet<'a>, _: &'a mut Vec<u8>) {
        sketch.payload = self.1.take().unwrap();
    }
}

#[test]
fn blank_lines_before_a_request_hide_nothing() {
    let request = "GET / HTTP/1.1\r\nAuthorization: Basic YW5uOng=\r\n\r\n";
    for (lines, mss) in [(31, 1460), (32, 1), (730, 7), (730, 1460), (20_000, 1460)] {
        let mut talk = Talk::tcp(8081);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        let bytes = "\r\n".repeat(lines) + request;
        bytes.as_bytes().chunks(mss).for_each(|segment| _ = talk.say(UP, segment));
        assert_eq!(talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n").guesses(), ["ann@0"], "{lines} {mss}");
    }
}

#[test]
fn a_whole_copy_after_the_reply_is_read() {
    let (mut talk, lines) = (Talk::ftp(), "USER ann\r\nPASS secret\r\n");
    let mut whole = talk.say(UP, lines).last().clone();
    talk.last().payload.truncate(3);
    whole.header.stamp.time = 50 * MS;
    talk.at(1).say(DOWN, "331 go on\r\n530 no\r\n").trace.push(whole);
    assert!(talk.guesses().concat().starts_with("ann@"), "the whole copy is not read");
}

#[test]
fn a_close_ends_a_word() {
    let matches = |regex, text: &str| {
        let talk = crate::dialogues::talk(9999, [(UP, text.into())]);
        talk.run(&searching(regex, 9999, &[StreamMatch])).0.len()
    };
    assert_eq!(["run evil", "run evils"].map(|text| matches(r"evil\b", text)), [1, 0]);
    assert_eq!([r"evil\s", r"evil\B"].map(|regex| matches(regex, "run evil")), [0, 0]);
}
