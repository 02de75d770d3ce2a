//! Segments that a server may or may not accept, and urgent bytes.

use std::ops::Range;

use seine_flow::{Config, Flows};
use seine_model::EventKind::*;
use seine_model::tcp::URG;
use seine_model::{Checksum, Direction, Needs, Pattern, TcpHeader, proto};

use crate::harness::*;

const GUESS: &str = "GET / HTTP/1.1\r\nAuthorization: Basic YW5uOng=\r\n\r\n";
const DECOY: &str = "GET / HTTP/1.1\r\nContent-Length: 9999999999999\r\n\r\n";
const REFUSAL: &str = "HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n";

type Quality = (u8, Checksum);
const SOUND: Quality = (57, Checksum::Right);
const OFFLOADED: Quality = (64, Checksum::Unknown);
const SHORT_LIVED: Quality = (3, Checksum::Right);
const CORRUPT: Quality = (255, Checksum::Wrong);

fn connected(port: u16) -> Talk {
    let mut talk = Talk::tcp(port);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    talk
}

/// Sends copies of the next bytes. The last is the real one.
fn copies(talk: &mut Talk, up: bool, copies: &[(&str, Quality)]) {
    let seq = talk.seq[usize::from(up)];
    for &(text, (ttl, checksum)) in copies {
        talk.send(up, ACK, seq, text.as_bytes()).last().header.ttl = ttl;
        *talk.last().tcp_fields().2 = checksum;
    }
    talk.skip(up, copies[copies.len() - 1].0.len());
}

fn guesses(port: u16, request: &[(&str, Quality)], response: &[(&str, Quality)]) -> Vec<String> {
    let mut talk = connected(port);
    for round in 0..3 {
        copies(talk.at(10 * round), UP, request);
        copies(talk.at(10 * round + 1), DOWN, response);
    }
    talk.guesses()
}

const ALL: [&str; 3] = ["ann@1", "ann@11", "ann@21"];

#[test]
fn junk_that_cannot_be_accepted_hides_no_guess_on_any_port() {
    let other_protocol = &"\x16".repeat(GUESS.len())[..];
    for (port, junk) in [(80, DECOY), (8081, DECOY), (8081, other_protocol)] {
        for request in [
            &[(junk, SHORT_LIVED), (GUESS, SOUND)][..],
            &[(junk, CORRUPT), (GUESS, SOUND)],
            &[(junk, CORRUPT), (GUESS, OFFLOADED)],
            &[(junk, SHORT_LIVED), (GUESS, OFFLOADED)],
            &[(junk, OFFLOADED), (GUESS, SOUND)],
            &[(junk, SHORT_LIVED), (GUESS, (4, Checksum::Right))],
            &[(junk, CORRUPT), (junk, SHORT_LIVED), (GUESS, SOUND)],
        ] {
            assert_eq!(guesses(port, request, &[(REFUSAL, SOUND)]), ALL, "{port} {request:?}");
        }
    }
}

#[test]
fn nor_does_better_looking_junk_after_the_real_bytes() {
    assert_eq!(guesses(80, &[(GUESS, SHORT_LIVED), (DECOY, SOUND)], &[(REFUSAL, SOUND)]), ALL);
}

#[test]
fn nor_does_a_corrupt_copy_of_the_reply() {
    let junk = &REFUSAL.replace("401", "404")[..];
    for port in [80, 8081] {
        assert_eq!(guesses(port, &[(GUESS, SOUND)], &[(junk, CORRUPT), (REFUSAL, SOUND)]), ALL);
    }
}

#[test]
fn a_corrupt_reply_that_the_client_takes_is_read_then_and_the_next_at_once() {
    let found = guesses(80, &[(GUESS, SOUND)], &[(REFUSAL, CORRUPT)]);
    assert_eq!(found, ["ann@10", "ann@11", "ann@21"]);
}

#[test]
fn a_sound_copy_of_a_reply_may_come_seconds_later() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x\r\n").say(DOWN, "331 go on\r\n");
    copies(&mut talk, DOWN, &[("230 no\r\n", CORRUPT), ("530 no\r\n", SOUND)]);
    talk.last().header.stamp.time = 3000 * MS;
    assert_eq!(talk.guesses(), ["ann@3000"]);
}

#[test]
fn a_corrupt_refusal_waits_only_a_second_for_a_sound_copy() {
    let mut talk = connected(80);
    copies(talk.say(UP, GUESS), DOWN, &[(REFUSAL, CORRUPT)]);
    assert_eq!(talk.guesses(), ["ann@1000"]);
}

#[test]
fn junk_that_wins_is_named() {
    let longer = &format!("{DECOY}more")[..];
    for port in [80, 8081] {
        for request in [
            [(DECOY, SOUND), (GUESS, SOUND)],
            [(GUESS, SHORT_LIVED), (DECOY, SOUND)],
            [(GUESS, SHORT_LIVED), (longer, SOUND)],
        ] {
            assert_eq!(conflicts(connected(port), &request), 1, "{port} {request:?}");
        }
    }
}

fn conflicts(mut talk: Talk, request: &[(&str, Quality)]) -> usize {
    copies(&mut talk, UP, request);
    copies(&mut talk, DOWN, &[(REFUSAL, SOUND)]);
    let [alone, beside_logins] =
        [&[OverlapConflict][..], &[LoginFailed, OverlapConflict]].map(|kinds| {
            talk.run(&config(kinds)).0.iter().filter(|it| it.kind == OverlapConflict).count()
        });
    assert_eq!(alone, beside_logins, "other rules make no difference");
    alone
}

#[test]
fn retransmissions_and_mirrored_copies_are_no_conflict() {
    for request in [
        [(GUESS, SOUND), (GUESS, SOUND)],
        [(GUESS, SHORT_LIVED), (GUESS, SOUND)],
        [(&GUESS[..20], SOUND), (GUESS, SOUND)],
        [(&GUESS[..20], SOUND), (GUESS, OFFLOADED)],
    ] {
        assert_eq!(conflicts(connected(80), &request), 0, "{request:?}");
    }
}

#[test]
fn a_sender_that_cannot_hear_the_server_accuses_nobody() {
    let request = [(DECOY, SOUND), (GUESS, SOUND)];
    assert_eq!(conflicts(Talk::tcp(80), &request), 0);
    let mut blind = connected(80);
    blind.seq[0] += 1 << 20;
    assert_eq!(conflicts(blind, &request), 0);
}

#[test]
fn an_only_copy_is_read_at_once_however_it_looks() {
    for quality in [OFFLOADED, SHORT_LIVED, CORRUPT] {
        assert_eq!(guesses(80, &[(GUESS, quality)], &[(REFUSAL, quality)]), ALL, "{quality:?}");
    }
}

#[test]
fn copies_that_agree_count_once() {
    let [request, response] = [GUESS, REFUSAL].map(|text| [(text, CORRUPT), (text, SOUND)]);
    assert_eq!(guesses(80, &request, &response), ALL);

    let pattern = Pattern {
        proto: proto::TCP,
        regex: "Basic".into(),
        server_ports: vec![80],
        direction: Direction::Either,
    };
    let config = Config::new(&Needs { patterns: vec![pattern], ..needs(&[StreamMatch]) }).unwrap();
    let mut talk = connected(80);
    copies(&mut talk, UP, &request);
    assert_eq!(talk.run(&config).0.len(), 1);
}

#[test]
fn of_two_sound_copies_the_first_still_wins() {
    assert_eq!(guesses(80, &[(GUESS, SOUND), (DECOY, SOUND)], &[(REFUSAL, SOUND)]), ALL);
    assert!(guesses(80, &[(DECOY, SOUND), (GUESS, SOUND)], &[(REFUSAL, SOUND)]).is_empty());
}

#[test]
fn an_acknowledgement_ends_the_doubt() {
    let memory_after = |quality| {
        let (mut talk, config, mut flows) = (connected(80), config(&[LoginFailed]), Flows::new(1));
        copies(&mut talk, UP, &[(GUESS, quality)]);
        copies(&mut talk, DOWN, &[(REFUSAL, SOUND)]);
        copies(&mut talk, UP, &[(GUESS, quality)]);
        for packet in talk.trace.iter().map(Sent::packet) {
            flows.packet(&config, &packet, &mut |_| {});
        }
        flows.memory_bytes()
    };
    // The first segment's timer is all that is left of it.
    assert!(memory_after(OFFLOADED) < memory_after(SOUND) + GUESS.len() + 48);
}

fn say_urgently(talk: &mut Talk, text: &str, pointer: usize) {
    talk.say(UP, text).last().header.flags |= URG;
    *talk.last().tcp_fields().1 = pointer as u16;
}

#[test]
fn an_urgent_byte_hides_no_guess_from_a_server_that_skips_it() {
    for port in [80, 8081] {
        for at in 0..GUESS.len() {
            let text = format!("{}!{}", &GUESS[..at], &GUESS[at..]);
            for cut in [1, at + 1, text.len()] {
                let mut talk = connected(port);
                for round in 0..2 {
                    say_urgently(talk.at(round), &text[..cut], at + 1);
                    talk.say(UP, &text[cut..]).say(DOWN, REFUSAL);
                }
                assert_eq!(talk.guesses(), ["ann@0", "ann@1"], "{port} {at} {cut}");
            }
        }
    }
}

#[test]
fn nor_from_one_that_reads_it_in_line() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\n").say(DOWN, "331 go on\r\n");
    say_urgently(&mut talk, "PASS x\r\n", 2);
    assert_eq!(talk.say(DOWN, "530 no\r\n").guesses(), ["ann@0"]);
}

#[test]
fn junk_that_acknowledges_what_was_never_sent_hides_no_guess() {
    for (flags, error) in [(ACK, 1000), (ACK, 1 << 31), (0, 0)] {
        let mut talk = connected(80);
        copies(&mut talk, UP, &[(DECOY, SOUND), (GUESS, SOUND)]);
        talk.trace[2].header.flags = flags;
        *talk.trace[2].tcp_fields().0 = 7_000u32.wrapping_add(error);
        copies(&mut talk, DOWN, &[(REFUSAL, SOUND)]);
        assert_eq!(talk.guesses(), ["ann@0"], "{flags} {error}");
    }
}

#[test]
fn junk_far_ahead_does_not_make_later_guesses_look_old() {
    for (port, junk_bytes, wait_ms) in [(80, 1, 6000), (8081, 1, 6000), (80, 70_000, 0)] {
        let mut talk = connected(port);
        for round in 1..3 {
            let seq = talk.seq[1].wrapping_add(30_000 << (8 * (round - 1)));
            for start in (0..junk_bytes).step_by(1000) {
                talk.send(
                    UP,
                    ACK,
                    seq.wrapping_add(start),
                    &[b'x'; 1000][..junk_bytes.min(1000) as usize],
                );
            }
            copies(talk.at(round * wait_ms), UP, &[(GUESS, SOUND)]);
            copies(&mut talk, DOWN, &[(REFUSAL, SOUND)]);
        }
        assert_eq!(
            talk.guesses(),
            [1, 2].map(|round| format!("ann@{}", round * wait_ms)),
            "{port}"
        );
    }
}

#[test]
fn a_hole_that_is_filled_too_late_stays_a_gap() {
    let mut talk = connected(80);
    let hole = talk.skip(UP, GUESS.len());
    talk.say(UP, "\r\n").at(6000).send(UP, ACK, hole, GUESS.as_bytes());
    copies(&mut talk, DOWN, &[(REFUSAL, SOUND)]);
    assert!(talk.guesses().is_empty());
}

#[test]
fn a_doubtful_retransmission_with_more_bytes_is_read_whole() {
    for has_acks in [true, false] {
        let mut talk = connected(21);
        let seq = talk.seq[1];
        talk.send(UP, ACK, seq, b"USER a").send(UP, ACK, seq, b"USER ann\r\n");
        talk.say(DOWN, "220 ready\r\n").skip(UP, 10);
        talk.say(DOWN, "331 go on\r\n").say(UP, "PASS x\r\n").say(DOWN, "530 no\r\n");
        for sent in &mut talk.trace {
            let (ack, _, checksum) = sent.tcp_fields();
            (*ack, *checksum) = (if has_acks { *ack } else { 0 }, Checksum::Unknown);
        }
        assert_eq!(talk.guesses(), ["ann@0"], "{has_acks}");
    }
}

#[test]
fn the_rest_of_longer_junk_hides_no_later_guess() {
    let (mut talk, junk) = (connected(80), format!("{DECOY}{DECOY}"));
    let seq = talk.seq[1];
    copies(&mut talk, UP, &[(GUESS, SOUND)]);
    talk.send(UP, ACK, seq, junk.as_bytes()).last().header.ttl = 3;
    talk.say(DOWN, REFUSAL).at(1).say(UP, GUESS).say(DOWN, REFUSAL);
    assert_eq!(talk.guesses(), ["ann@0", "ann@1"]);
}

fn ftp_conflicts(sent: &[(usize, &str)]) -> usize {
    let mut talk = Talk::ftp();
    let seq = talk.say(UP, "USER ann\r\n").say(DOWN, "331 go on\r\n").skip(UP, 8);
    for &(at, text) in sent {
        talk.send(UP, ACK, seq.wrapping_add(at as u32), text.as_bytes());
        // As if all had one sum.
        if let TcpHeader::Decoded { sum, .. } = &mut talk.last().header.tcp_header {
            *sum = 1;
        }
    }
    let events = talk.say(DOWN, "530 no\r\n").events(&[LoginFailed, OverlapConflict]);
    events.iter().filter(|(kind, _)| *kind == OverlapConflict).count()
}

#[test]
fn sound_junk_is_named_however_it_is_cut_and_summed() {
    assert_eq!(ftp_conflicts(&[(0, "SSPA x\r\n"), (0, "PASS x\r\n")]), 1);
    assert_eq!(ftp_conflicts(&[(0, "NOOP"), (4, " x\r\n"), (0, "PASS x\r\n")]), 1);
    assert_eq!(ftp_conflicts(&[(0, "PAXS x\r\n"), (0, "PA"), (2, "S"), (3, "S x\r\n")]), 1);
    assert_eq!(ftp_conflicts(&[(0, "PASS"), (2, "SS x\r\n"), (0, "PASS x\r\n"), (7, "\0")]), 0);
}

#[test]
fn sound_junk_that_is_cut_differently_is_named_over_http() {
    let found = conflicts(connected(80), &[(&DECOY[..20], SOUND), (GUESS, SOUND)]);
    assert_eq!(found, 1, "the junk goes unnamed");
}

/// Sends parts of a guess with these qualities, and then its refusal.
fn guesses_in_parts(parts: &[(Range<usize>, Quality)], refused_at: u64) -> Vec<String> {
    let mut talk = connected(80);
    let seq = talk.skip(UP, GUESS.len());
    for (part, (ttl, checksum)) in parts {
        let at = seq.wrapping_add(part.start as u32);
        talk.send(UP, ACK, at, GUESS[part.clone()].as_bytes()).last().header.ttl = *ttl;
        *talk.last().tcp_fields().2 = *checksum;
    }
    talk.at(refused_at).say(DOWN, REFUSAL).guesses()
}

#[test]
fn doubtful_segments_out_of_order_leave_no_gap_when_the_server_is_slow() {
    let parts = [(20..GUESS.len(), OFFLOADED), (0..20, OFFLOADED)];
    assert_eq!(guesses_in_parts(&parts, 9000), ["ann@9000"]);
}

#[test]
fn a_better_copy_of_part_of_a_segment_does_not_cost_the_rest() {
    assert_eq!(guesses_in_parts(&[(0..GUESS.len(), OFFLOADED), (0..20, SOUND)], 1), ["ann@1"]);
}
