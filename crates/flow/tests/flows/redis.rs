//! Verdicts in connections to Redis, of which only some stretches are read.

use fastrand::Rng;

use crate::harness::*;
use crate::order::logins;

/// The bytes that a word of a script stands for, and whether the client sends them. A letter logs in.
fn bytes(word: &str) -> (bool, String) {
    let string = |text: &str| format!("${}\r\n{text}\r\n", text.len());
    let command = |words: &[&str]| {
        (
            UP,
            format!("*{}\r\n{}", words.len(), String::from_iter(words.iter().map(|it| string(it)))),
        )
    };
    let long = "v".repeat(5000);
    match word {
        "PING" => command(&["PING"]),
        "GET" => command(&["GET", "k"]),
        "SET" => command(&["SET", "k", "v"]),
        "UPLOAD" => command(&["SET", "k", &long]),
        "ok" => (DOWN, "+OK\r\n".into()),
        "no" => (DOWN, "-WRONGPASS invalid username-password pair\r\n".into()),
        "locked" => (DOWN, "-NOAUTH Authentication required.\r\n".into()),
        "pong" => (DOWN, "+PONG\r\n".into()),
        "value" => (DOWN, string("v")),
        "download" => (DOWN, string(&long)),
        user => command(&["AUTH", user, "x"]),
    }
}

/// Each word is a segment, or several that `+` joins. The tap misses one in brackets.
fn verdicts(script: &str) -> Vec<String> {
    let mut talk = Talk::tcp(6379);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    for segment in script.split_whitespace() {
        if segment == "FIN" {
            talk.flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
            continue;
        }
        let (sides, text): (Vec<_>, String) =
            segment.trim_matches(['(', ')']).split('+').map(bytes).unzip();
        match segment.starts_with('(') {
            true => _ = talk.skip(sides[0], text.len()),
            false => _ = talk.say(sides[0], text),
        }
    }
    logins(talk.trace)
}

fn check(cases: &[(&str, &str)]) {
    for (script, expected) in cases {
        for end in ["", " FIN"] {
            assert_eq!(verdicts(&format!("{script}{end}")).join(" "), *expected, "{script}{end}");
        }
    }
}

#[test]
fn replies_are_paired_from_the_end_behind_requests_that_are_not_read() {
    check(&[
        ("PING SET a b pong ok no ok", "-a +b"),
        ("PING SET a b pong ok ok no", "+a -b"),
        ("SET SET SET a b ok ok ok no no", "-a -b"),
        ("SET SET a GET ok ok ok value", "+a"),
        ("a no UPLOAD SET b ok ok no", "-a -b"),
    ]);
}

#[test]
fn a_success_after_other_commands_counts_once_the_server_has_said_all() {
    check(&[
        ("PING pong a ok", "+a"),
        ("SET ok a ok GET value", "+a"),
        ("a ok b ok", "+a +b"),
        ("SET ok SET a ok no", "-"),
        ("SET ok SET a GET ok", ""),
    ]);
}

#[test]
fn a_refusal_that_the_tap_misses_or_that_follows_the_close_shifts_no_success() {
    check(&[
        ("a no b SET c (no) ok no SET ok", "-a -"),
        ("PING a pong+no b no SET ok", "-a"),
        ("SET SET a ok FIN ok no", "-"),
    ]);
}

#[test]
fn a_client_that_takes_turns_is_never_let_in_falsely_whatever_segment_is_missed() {
    let work = ["PING pong", "GET value", "GET download", "SET ok", "UPLOAD ok"];
    for seed in 0..300 {
        let (rng, mut truth) = (&mut Rng::with_seed(seed), Vec::new());
        let turn = |user| match rng.usize(..10) {
            kind @ 0..5 => work[kind].into(),
            kind => {
                let (sign, reply) = if kind < 8 { ('-', "no") } else { ('+', "ok") };
                truth.push(format!("{sign}{user}"));
                format!("{user} {reply}")
            }
        };
        let script = Vec::from_iter(('a'..='f').map(turn)).join(" ");
        let mut found = verdicts(&script);
        found.extend(truth.iter().filter(|it| it.starts_with('+')).cloned());
        assert!(truth.iter().all(|it| found.contains(it)), "{script}: {found:?}");
        assert!(found.iter().all(|it| truth.contains(it)), "{script}: {found:?}");
        for (missed, word) in script.split(' ').enumerate() {
            let (mut words, bracketed) = (Vec::from_iter(script.split(' ')), format!("({word})"));
            words[missed] = &bracketed;
            let found = verdicts(&words.join(" "));
            let is_right = found.iter().all(|it| it.starts_with('-') || truth.contains(it));
            assert!(is_right, "{words:?}: {found:?}");
        }
    }
}

#[test]
#[should_panic(expected = "a write's reply lets it in")]
fn known_issue_redis_can_miss_the_last_refusal_behind_a_write_in_flight() {
    assert_eq!(verdicts("SET ok SET a ok (no)"), [""; 0], "a write's reply lets it in");
}

#[test]
#[should_panic(expected = "another's reply lets it in")]
fn known_issue_redis_hides_a_login_behind_another_command_in_its_segment() {
    let found = verdicts("PING+a b locked+ok no");
    assert!(!found.contains(&"+b".into()), "another's reply lets it in");
}

#[test]
#[should_panic(expected = "the login is lost")]
fn known_issue_redis_loses_a_login_between_other_commands_and_a_long_reply() {
    assert_eq!(verdicts("SET ok a ok GET download"), ["+a"], "the login is lost");
}
