//! The two directions of a flow are read in the order that their numbers show, whatever their stamps.

use seine_model::Checksum;
use seine_model::EventKind::*;

use crate::harness::*;

fn ftp(talk: &mut Talk) {
    talk.say(DOWN, "220 ready\r\n").guess("ann").guess("bob");
}

fn http(talk: &mut Talk) {
    for user in ["YW5uOng=", "Ym9iOng="] {
        talk.say(UP, "GET / HTTP/1.1\r\n").say(UP, format!("Authorization: Basic {user}\r\n\r\n"));
        talk.say(DOWN, "HTTP/1.1 401 No\r\n").say(DOWN, "Content-Length: 0\r\n\r\n");
    }
}

/// Whether a line is a command or an answer depends on the reply before it.
fn smtp(talk: &mut Talk) {
    talk.say(DOWN, "220 mail ready\r\n");
    for user in ["YW5u\r\n", "Ym9i\r\n"] {
        talk.say(UP, "AUTH LOGIN\r\n").say(DOWN, "334 VXNlcm5hbWU6\r\n").say(UP, user);
        talk.say(DOWN, "334 UGFzc3dvcmQ6\r\n").say(UP, "eA==\r\n").say(DOWN, "535 Refused\r\n");
    }
}

/// Only the turns tell its messages apart.
fn ssh(talk: &mut Talk) {
    for up in [DOWN, UP] {
        talk.say(up, "SSH-2.0-test\r\n").say(up, b"\0\0\0\x0c\x0a\x15          ");
    }
    for (request, reply) in [(44, 44), (60, 52), (84, 52), (84, 52)] {
        talk.say(UP, vec![0xa5; request]).say(DOWN, vec![0x5a; reply]);
    }
}

/// A whole connection with a packet each millisecond, of which one direction is stamped late.
fn users(script: fn(&mut Talk), port: u16, late: bool, skew_ms: u64) -> Vec<Vec<u8>> {
    let mut talk = Talk::tcp(port);
    script(talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK));
    talk.flags(DOWN, FIN | ACK).flags(UP, FIN | ACK);
    for (ms, sent) in (0..).zip(&mut talk.trace) {
        let is_late = (sent.header.src == CLIENT) == late;
        // In every other run, the client's segments are in doubt as well.
        if skew_ms % 2 == 1 {
            *sent.tcp_fields().2 = Checksum::Unknown;
        }
        sent.header.stamp.time = (ms + if is_late { skew_ms } else { 0 }) * MS;
    }
    talk.trace.sort_by_key(|sent| sent.header.stamp);
    talk.run(&config(&[LoginFailed])).0.into_iter().map(|seen| seen.text).collect()
}

#[test]
fn no_skew_of_under_a_second_changes_a_login() {
    for (script, port) in [(ftp as fn(&mut Talk), 21), (http, 80), (smtp, 25), (ssh, 22)] {
        for port in [port, 4444] {
            let expected = users(script, port, UP, 0);
            assert_eq!(expected.len(), 2, "{port}");
            for (late, skew_ms) in (1..25).chain([900]).flat_map(|ms| [(UP, ms), (DOWN, ms)]) {
                assert_eq!(users(script, port, late, skew_ms), expected, "{port} {late} {skew_ms}");
            }
        }
    }
}

#[test]
fn a_reply_waits_one_second_for_a_command_that_the_tap_has_lost() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x\r\n").skip(UP, 6);
    assert_eq!(talk.at(10).say(DOWN, "331 go on\r\n530 no\r\n").guesses(), ["ann@1010"]);
}

#[test]
fn a_tap_that_sees_only_replies_after_the_handshake_waits_only_once() {
    let mut talk = Talk::tcp(2424);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
    talk.say(DOWN, b"\xff\xfd\x18\xff\xfd\x20\xff\xfd\x23");
    for ms in [0, 2000] {
        talk.skip(UP, 20);
        talk.at(ms).say(DOWN, "Password: ").say(DOWN, "\r\nLogin incorrect\r\n");
    }
    assert_eq!(talk.guesses(), ["@1000", "@2000"]);
}

#[test]
fn a_tap_that_sees_only_replies_counts_verdicts_after_the_syn_ack() {
    let scripts = [
        (21, "220 hi|530 Log in first|331 go on|530 no|331 go on|230 in"),
        (25, "220 hi|535 4.7.0 Later|535 5.7.8 no|235 in|250 ok"),
        (110, "+OK hi|-ERR Unknown command|+OK Password?|-ERR [AUTH] no|+OK Logged in.|+OK 0 0"),
        (143, "* OK hi|a NO [AUTHENTICATIONFAILED] no|b OK Logged in|c NO No such folder|d OK bye"),
    ];
    for (port, replies) in scripts {
        for has_syn_ack in [true, false] {
            let mut talk = Talk::tcp(port);
            if has_syn_ack {
                talk.flags(DOWN, SYN | ACK);
            }
            for reply in replies.split('|') {
                talk.say(DOWN, format!("{reply}\r\n")).skip(UP, 10);
            }
            let found = talk.events(&[LoginFailed, LoginSucceeded]).into_iter().map(|seen| seen.0);
            let expected: &[_] = if has_syn_ack { &[LoginFailed, LoginSucceeded] } else { &[] };
            assert_eq!(Vec::from_iter(found), expected, "{port}");
        }
    }
}
