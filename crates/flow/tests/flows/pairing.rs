//! A success after a gap waits for its proof, and no longer.

use seine_model::EventKind::*;

use crate::harness::*;
use crate::order::{entries, exchanges, logins, pipelined, redis_logins};

const PORTS: [u16; 5] = [21, 25, 80, 110, 4444];
const OK: &str = "HTTP/1.1 200 x\r\nContent-Length: 0\r\n\r\n";
const PAGE: &str = "GET / HTTP/1.1\r\n\r\n";

fn entered(trace: &[Sent]) -> Vec<String> {
    Vec::from_iter(logins(trace.to_vec()).into_iter().filter(|login| login.starts_with('+')))
}

/// Each success with its millisecond.
fn times(talk: &Talk) -> Vec<String> {
    let found = talk.run(&config(&[LoginSucceeded])).0;
    Vec::from_iter(
        found.iter().map(|it| format!("{}@{}", it.text.escape_ascii(), it.moment.time / MS)),
    )
}

/// The four tries in turn, of which the tap misses the second command.
fn after_a_gap(port: u16) -> Talk {
    let (greeting, exchanges) = exchanges(port);
    let mut talk = Talk::tcp(port);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK).say(DOWN, greeting);
    exchanges.iter().for_each(|[command, reply]| _ = talk.say(UP, command).say(DOWN, reply));
    talk.trace.remove(6);
    talk
}

#[test]
fn a_client_that_never_waits_keeps_its_success_after_a_gap() {
    assert_eq!(entries(&pipelined(80, (1, 1), 1), 0b1000), ["+d"]);
    for (port, pace) in PORTS.into_iter().flat_map(|p| [(1, 1), (1, 2), (2, 2)].map(|it| (p, it))) {
        let whole = pipelined(port, pace, 1);
        for lost in (1..=u16::MAX).filter(|lost| lost.count_ones() <= 2) {
            let found = entries(&whole, lost);
            let is_due = lost >> 7 == 0;
            let is_right = found == ["+d"] || !is_due && found.iter().all(|it| it == "+");
            // With the last reply, the only sign that it pipelines may be gone.
            assert!(is_right || lost >> 15 == 1, "{port} {pace:?} {lost:016b}: {found:?}");
        }
    }
}

#[test]
fn a_client_that_is_met_in_mid_stream_gets_its_own_login_and_no_other() {
    let paces = [(1, 0), (2, 0), (1, 1), (1, 2)];
    for (port, pace) in PORTS.into_iter().flat_map(|port| paces.map(|pace| (port, pace))) {
        let whole = pipelined(port, pace, 1);
        for start in whole.len() - 17..whole.len() - 8 {
            assert_eq!(entered(&whole[start..]), ["+d"], "{port} {pace:?} {start}");
        }
    }
}

#[test]
fn a_success_after_a_gap_takes_seconds_if_its_connection_stays_open() {
    for (port, wait_ms) in [(21, 1000), (25, 1000), (80, 20_000), (110, 20_000)] {
        // The replies first wait a second for the missed command.
        assert_eq!(times(&after_a_gap(port)), [format!("d@{}", 1000 + wait_ms)], "{port}");
    }
}

#[test]
fn so_does_one_whose_page_is_slow_to_load() {
    let mut talk = after_a_gap(80);
    talk.say(UP, PAGE).say(DOWN, "HTTP/1.1 200 x\r\nContent-Length: 7000\r\n\r\n");
    (1..8).for_each(|second| _ = talk.at(second * 1000).say(DOWN, [b'x'; 1000]));
    assert_eq!(times(&talk), ["d@41000"]);
}

#[test]
fn a_refusal_that_the_server_delays_is_waited_for() {
    let [guess, refusal] = &exchanges(80).1[1];
    for (shows_overlap, delay_ms) in [(false, 15_000), (true, 15_000)] {
        let mut talk = Talk::tcp(80);
        talk.say(UP, PAGE).say(DOWN, OK);
        if shows_overlap {
            talk.say(UP, PAGE.repeat(2)).say(DOWN, OK.repeat(2));
        }
        talk.say(UP, guess).say(DOWN, OK).at(delay_ms).say(DOWN, refusal);
        assert_eq!(times(&talk), [""; 0]);
    }
}

#[test]
fn a_client_that_finishes_before_its_last_reply_is_not_let_in() {
    let [guess, refusal] = &exchanges(80).1[1];
    let mut talk = Talk::tcp(80);
    talk.say(UP, guess).say(DOWN, OK).flags(UP, FIN | ACK).say(DOWN, refusal);
    assert_eq!(times(talk.flags(DOWN, FIN | ACK)), [""; 0]);
}

#[test]
fn a_second_gap_costs_no_success_of_a_client_that_takes_turns() {
    let later = [(21, "PWD\r\n", "257 /\r\n"), (110, "STAT\r\n", "+OK 0 0\r\n"), (80, PAGE, OK)];
    for (port, command, reply) in later.into_iter().chain([(25, "NOOP\r\n", "250 Ok\r\n")]) {
        for (lost, closes) in (1..64u32).flat_map(|lost| [(lost, false), (lost, true)]) {
            let mut talk = after_a_gap(port);
            for nth in 0..6 {
                talk.say(nth % 2 == 0, if nth % 2 == 0 { command } else { reply });
                talk.trace.pop_if(|_| lost >> nth & 1 == 1);
            }
            if closes {
                talk.flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
            }
            if lost.count_ones() <= 2 {
                assert_eq!(entered(&talk.trace), ["+d"], "{port} {lost:06b} {closes}");
            }
        }
    }
}

#[test]
fn a_farewell_moves_no_success_to_a_guess() {
    let [guess, refusal] = &exchanges(80).1[1];
    let http = [guess, refusal, PAGE, OK, "HTTP/1.1 408 x\r\n\r\n"];
    let (pass, no) = ("USER a\r\nPASS x\r\n", "+OK\r\n-ERR [AUTH] No\r\n");
    let pop3 = [pass, no, pass, no, "-ERR Too many authentication failures\r\n"];
    for (port, [first, its_reply, second, reply, farewell]) in [(80, http), (110, pop3)] {
        let mut talk = Talk::tcp(port);
        talk.say(UP, first).say(DOWN, its_reply).say(UP, second).say(DOWN, reply);
        assert_eq!(times(talk.say(DOWN, farewell).flags(DOWN, FIN | ACK)), [""; 0], "{port}");
    }
}

#[test]
fn a_success_outlasts_thousands_of_further_tries() {
    let (_, exchanges) = exchanges(80);
    let turns = Vec::from_iter((0..3000).map(|nth| &exchanges[if nth == 9 { 7 } else { 1 }]));
    let mut talk = Talk::tcp(80);
    turns.windows(2).for_each(|pair| _ = talk.say(UP, &pair[1][0]).say(DOWN, &pair[0][1]));
    assert_eq!(entered(&talk.say(DOWN, &turns[0][1]).trace), ["+d"]);
}

#[test]
fn no_first_request_hides_the_guesses_that_redis_refuses_by_silence() {
    let request = |words: &[&str]| {
        let strings = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
        format!("*{}\r\n{}", words.len(), String::from_iter(strings))
    };
    let (guess, padding) = (request(&["auth", "a", "x"]), "x".repeat(300));
    for first in [&["INFO"][..], &["GET", "k"], &["ECHO", &padding]] {
        for guesses in [1, 25] {
            let mut talk = Talk::tcp(6379);
            talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
            talk.say(UP, request(first) + &guess.repeat(guesses));
            talk.say(DOWN, "-NOAUTH Authentication required.\r\n");
            assert_eq!(redis_logins(talk.trace), vec!["-a"; guesses], "{first:?}");
        }
    }
}

#[test]
fn a_reply_in_doubt_is_not_taken_for_the_body_of_the_one_before() {
    let (_, exchanges) = exchanges(80);
    for (heads, ahead) in (0..4).flat_map(|heads| (0..4).map(move |ahead| (heads, ahead))) {
        let turn = |nth: usize| {
            let [request, reply] = &exchanges[nth];
            let reply = reply.replace("Length: 0", "Length: 3");
            match heads >> (nth % 2) & 1 {
                0 => [request.clone(), reply + "HTM"],
                _ => [request.replace("GET", "HEAD"), reply],
            }
        };
        let mut talk = Talk::tcp(80);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        for nth in 0..8 + ahead {
            if nth < 8 {
                talk.say(UP, &turn(nth)[0]);
            }
            if nth >= ahead {
                talk.say(DOWN, &turn(nth - ahead)[1]);
            }
        }
        talk.trace.remove(2);
        assert_eq!(entered(&talk.trace), ["+d"], "{heads} {ahead}");
    }
}

/// Three guesses behind a request in a plain line, as Redis 7.2 answers them.
fn behind_a_line(port: u16) -> Vec<String> {
    let mut talk = Talk::tcp(port);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
    talk.say(UP, "INFO\r\nAUTH a\r\nAUTH b\r\nAUTH c\r\n").say(DOWN, "-NOAUTH x\r\n");
    logins(talk.trace)
}

#[test]
fn nor_does_a_plain_line_on_the_port_of_redis() {
    assert_eq!(behind_a_line(6379), ["-"; 3]);
}

#[test]
fn nor_does_one_off_that_port() {
    assert_eq!(behind_a_line(4444), ["-"; 3], "the guesses are hidden");
}

#[test]
fn the_lines_of_a_value_after_a_gap_are_no_requests_to_redis() {
    let mut talk = Talk::tcp(6379);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).skip(UP, 99);
    talk.say(UP, "one\ntwo\nthree\r\n").say(DOWN, "+OK\r\n");
    talk.say(UP, "*3\r\n$4\r\nAUTH\r\n$1\r\na\r\n$1\r\nx\r\n").say(DOWN, "+OK\r\n");
    assert_eq!(redis_logins(talk.trace), ["+a"]);
}

#[test]
fn late_guesses_behind_any_request_count_unless_they_were_stored() {
    let big = format!("*2\r\n$3\r\nGET\r\n$1400\r\n{:1400}\r\n", "");
    let befores = ["INFO\r\n", "the end\nof a value\r\n", &big];
    for guess in
        ["auth x\r\n", "\"AUTH\" x\n", "\r\x0bA\"UTH\" x\n", "*2\r\n$4\r\nAUTH\r\n$1\r\nx\r\n"]
    {
        for (nth, before) in befores.into_iter().enumerate() {
            let logins_at = |reply: &str| {
                let mut talk = Talk::tcp(4444);
                talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
                (0..20).for_each(|_| _ = talk.say(UP, &big).say(DOWN, reply));
                talk.say(UP, before.to_owned() + &guess.repeat(3)).say(DOWN, reply);
                logins(talk.trace)
            };
            assert_eq!(logins_at("-NOAUTH x\r\n"), ["-"; 3], "{nth} {guess:?}");
            assert!(before == big || logins_at("+OK\r\n").is_empty(), "{nth} {guess:?}");
        }
    }
}

#[test]
fn a_success_that_only_a_login_gets_outlasts_a_second_gap() {
    for (port, reply) in [(21, "200 Ok\r\n"), (25, "250 Ok\r\n")] {
        let (greeting, mut turns) = exchanges(port);
        turns.extend(vec![["NOOP\r\n".to_owned(), reply.into()]; 4]);
        for (first, second) in (1..12).flat_map(|first| (17..23).map(move |it| (first, it))) {
            let mut talk = Talk::tcp(port);
            talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(DOWN, greeting).say(UP, &turns[0][0]);
            for (nth, [_, reply]) in turns.iter().enumerate() {
                turns.get(nth + 1).into_iter().for_each(|[next, _]| _ = talk.say(UP, next));
                talk.say(DOWN, reply);
            }
            [second, first].into_iter().for_each(|lost| _ = talk.trace.remove(3 + lost));
            let found = entered(&talk.trace);
            assert!(found == ["+d"] || found == ["+"], "{port} {first} {second}: {found:?}");
        }
    }
}

#[test]
fn redis_reports_a_second_success_and_one_after_writes() {
    let (auth, set) =
        ("*3\r\n$4\r\nAUTH\r\n$1\r\na\r\n$1\r\nx\r\n", "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n");
    for requests in [&[set, set, auth][..], &[auth, auth], &[auth, set, auth, set]] {
        let mut talk = Talk::tcp(6379);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        requests.iter().for_each(|request| _ = talk.say(UP, request).say(DOWN, "+OK\r\n"));
        let count = requests.iter().filter(|&&it| it == auth).count();
        assert_eq!(redis_logins(talk.trace), vec!["+a"; count], "{requests:?}");
    }
}

#[test]
fn a_stored_text_holds_no_logins_whatever_follows_it() {
    let (expire, text) = (
        "*3\r\n$6\r\nEXPIRE\r\n$1\r\nk\r\n$1\r\n9\r\n",
        "nothing\n".repeat(1000) + &"auth ok ann\n".repeat(30),
    );
    let set = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n{text}\r\n", text.len());
    for (port, lost) in [(6380, 0), (6379, 1)] {
        for (next, replies) in
            [(expire, "+OK\r\n:1\r\n"), ("", "-OOM full\r\n"), ("", "-ERR no\r\n")]
        {
            let mut talk = Talk::tcp(port);
            talk.flags(UP, SYN)
                .flags(DOWN, SYN | ACK)
                .say(UP, "*1\r\n$4\r\nPING\r\n")
                .say(DOWN, "+PONG\r\n");
            set.as_bytes().chunks(1400).for_each(|part| _ = talk.say(UP, part));
            talk.trace.drain(4..4 + lost);
            talk.say(UP, next).say(DOWN, replies).flags(UP, FIN | ACK);
            assert_eq!(logins(talk.trace), [""; 0], "{port} {replies:?}");
        }
    }
}
