//! What real mirrors and evasive clients do to traffic.

use seine_model::EventKind::*;
use seine_model::proto;

use crate::harness::*;

#[test]
fn frames_seen_twice_count_once() {
    let mut talk = Talk::ftp();
    talk.at(1).guess("ann").at(2).guess("bob").flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
    talk.ends.server_port = 445;
    talk.at(3).flags(UP, SYN).flags(DOWN, RST | ACK);
    talk.trace = talk.trace.iter().flat_map(|sent| [sent.clone(), sent.clone()]).collect();
    assert_eq!(talk.guesses(), ["ann@1", "bob@2"]);
    assert_eq!(talk.attempts(), [(AttemptAnswered, 0), (AttemptFailed, 3)]);
}

#[test]
fn taps_200_ms_apart_make_no_attempt_fail() {
    for late in [UP, DOWN] {
        let mut talk = Talk::tcp(21);
        talk.flags(UP, SYN).at(10).flags(DOWN, SYN | ACK).at(20).flags(UP, ACK);
        talk.at(30).say(DOWN, "220 ready\r\n").at(1000).say(UP, "USER ann\r\n");
        talk.at(1300).say(DOWN, "331 go on\r\n").at(2000).say(UP, "PASS x\r\n");
        talk.at(3000).say(DOWN, "530 no\r\n");
        for sent in talk.trace.iter_mut().filter(|sent| (sent.header.src == CLIENT) == late) {
            sent.header.stamp.time += 200 * MS;
        }
        talk.trace.sort_by_key(|sent| sent.header.stamp);
        let lag = if late == DOWN { 200 } else { 0 };
        assert_eq!(talk.attempts(), [(AttemptAnswered, 10 + lag)]);
        assert_eq!(talk.guesses(), [format!("ann@{}", 3000 + lag)]);
    }
}

#[test]
fn replies_may_come_in_fragments_last_first() {
    let mut talk = Talk::tcp(21);
    talk.flags(UP, SYN)
        .flags(DOWN, SYN | ACK)
        .fragment_backwards()
        .guess("ann")
        .fragment_backwards();
    assert_eq!(talk.attempts(), [(AttemptAnswered, 0)]);
    talk.last().header.stamp.time = 30_000 * MS - 1;
    assert_eq!(talk.guesses(), ["ann@30000"]);
    talk.last().header.stamp.time += 1;
    let (guesses, counts) = talk.run(&config(&[LoginFailed]));
    assert_eq!((guesses.len(), counts.incomplete_datagrams), (0, 2));
}

fn forge(talk: &mut Talk, flags: u8, seq_error: i32) -> &mut Talk {
    let seq = talk.seq[1].wrapping_sub(1).wrapping_add_signed(seq_error);
    talk.send(UP, flags, seq, &[])
}

#[test]
fn a_forged_reset_or_syn_alone_hides_nothing() {
    for flags in [RST, SYN] {
        let mut talk = Talk::ftp();
        forge(talk.guess("a"), flags, 1_000_000).at(1).guess("b").at(6000).guess("c");
        assert_eq!(talk.guesses(), ["a@0", "b@1", "c@6000"]);
    }
}

#[test]
fn a_forged_reset_and_syn_do_not_hide_later_logins() {
    for seq_error in [0, 50, 1_000_000, i32::MAX, -50, -1_000_000, i32::MIN + 100] {
        let mut talk = Talk::ftp();
        forge(talk.guess("a").flags(UP, RST), SYN, seq_error).at(1).guess("b");
        talk.at(5001).say(DOWN, "200 ok\r\n200 ok\r\n").at(6000).guess("c").at(60_000).guess("d");
        assert_eq!(talk.guesses(), ["a@0", "b@1", "c@6000", "d@60000"], "{seq_error}");
    }
}

#[test]
fn leftovers_of_an_earlier_connection_do_not_derail_a_real_one() {
    for before_the_answer in [true, false] {
        let mut talk = Talk::tcp(21);
        talk.flags(UP, SYN);
        if !before_the_answer {
            talk.flags(DOWN, SYN | ACK);
        }
        talk.send(UP, ACK, 4_000_000_000, b"PASS old\r\n").flags(DOWN, SYN | ACK).guess("ann");
        assert_eq!(talk.guesses(), ["ann@0"]);
    }
}

#[test]
fn flows_seen_in_one_direction_are_counted() {
    let mut talk = Talk::ftp();
    talk.ends.client_port += 1;
    talk.flags(UP, SYN).flags(UP, ACK);
    talk.ends.proto = proto::UDP;
    talk.flags(DOWN, 0).flags(DOWN, 0);
    talk.ends.zone = 7;
    talk.flags(UP, 0);
    let counts = talk.run(&config(&[])).1;
    assert_eq!((counts.flows_started, counts.one_way_flows), (4, 3));
}
