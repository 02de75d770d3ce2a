//! Which packets reach which readers, and who the client of a finding is.

use seine_flow::Config;
use seine_model::EventKind::*;
use seine_model::{Direction, Needs, Pattern, proto};

use crate::harness::*;

const NXDOMAIN: &[u8] = b"\0\x01\x81\x83\0\x01\0\0\0\0\0\0\x03www\x07Example\x03org\0\0\x01\0\x01";

fn nxdomains(talk: &Talk) -> Vec<(seine_model::Endpoints, Vec<u8>)> {
    talk.run(&config(&[Nxdomain])).0.into_iter().map(|seen| (seen.ends, seen.text)).collect()
}

#[test]
fn the_client_of_a_dns_response_is_its_receiver() {
    for client_port in [40_000, 53, 7] {
        let mut talk = Talk::new(proto::UDP, 53);
        talk.ends.client_port = client_port;
        talk.send(DOWN, 0, 0, NXDOMAIN).send(DOWN, 0, 0, NXDOMAIN).fragment_backwards();
        assert_eq!(nxdomains(&talk), vec![(talk.ends, b"example.org".to_vec()); 2]);
    }
}

#[test]
fn each_query_has_its_answer_due_a_second_later() {
    let query = [&NXDOMAIN[..2], &[1, 0], &NXDOMAIN[4..]].concat();
    for up in [UP, DOWN] {
        let mut talk = Talk::new(proto::UDP, 53);
        talk.ends.client_port = 53;
        talk.send(up, 0, 0, &query).at(300).send(up, 0, 0, &query).send(!up, 0, 0, NXDOMAIN);
        let kinds = [DnsQuery, AnswerDue];
        assert_eq!(
            talk.events(&kinds),
            [(DnsQuery, 0), (DnsQuery, 300), (AnswerDue, 1000), (AnswerDue, 1300)]
        );
        let seen = talk.run(&config(&kinds)).0;
        assert!(seen.iter().all(|each| each.ends == seen[0].ends));
    }
}

#[test]
fn an_answer_is_due_also_for_an_event_that_a_timer_or_a_close_releases() {
    let head = "Call-ID: c\r\nCSeq: 1 REGISTER\r\n";
    let proof = "Authorization: Digest username=\"a\",nonce=\"n\",response=\"1\"\r\n";
    for (close_behind, at) in [(None, 1010), (Some(4), 20), (Some(0), 1010)] {
        let mut talk = Talk::tcp(5060);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        talk.say(UP, format!("REGISTER sip:a SIP/2.0\r\n{head}{proof}\r\n")).skip(UP, 4);
        talk.at(10).say(DOWN, format!("SIP/2.0 401 No\r\n{head}\r\n"));
        if let Some(behind) = close_behind {
            let shown = talk.seq[1].wrapping_sub(behind);
            talk.at(20).send(UP, FIN | ACK, shown, &[]);
        }
        // Nothing happens between the two timers, and this comes after both.
        talk.ends.client_port += 1;
        talk.at(9000).flags(UP, SYN);
        let events = talk.events(&[LoginPutOff, AnswerDue, FlowStarted]);
        assert_eq!(events[1..], [(LoginPutOff, at), (AnswerDue, at + 2000), (FlowStarted, 9000)]);
    }
}

#[test]
fn dns_over_tcp_needs_no_handshake_or_query_and_stops_at_a_gap() {
    let mut talk = Talk::tcp(53);
    let message = [&[0, NXDOMAIN.len() as u8], NXDOMAIN].concat();
    talk.say(DOWN, &message[..1]).say(DOWN, &message[1..]).skip(DOWN, message.len());
    talk.say(DOWN, &message);
    assert_eq!(nxdomains(&talk), [(talk.ends, b"example.org".to_vec())]);
}

/// Sends SSH, up to the refusal of each of these requests.
fn try_ssh<'t>(talk: &'t mut Talk, requests: &[usize]) -> &'t mut Talk {
    for up in [DOWN, UP] {
        talk.say(up, "SSH-2.0-test\r\n").say(up, b"\0\0\0\x0c\x0a\x15          ");
    }
    for (request, reply) in [(44, 44)].into_iter().chain(requests.iter().map(|&size| (size, 52))) {
        talk.say(UP, vec![0xa5; request]).say(DOWN, vec![0x5a; reply]);
    }
    talk
}

#[test]
fn ssh_on_any_port_is_read_from_each_sides_banner() {
    // The second client's port has a reader of its own.
    for client_port in [40_000, 8080] {
        let mut talk = Talk::tcp(2222);
        talk.ends.client_port = client_port;
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, "PROXY UNKNOWN\r\n");
        try_ssh(talk.at(1), &[60, 84]);
        assert_eq!(talk.guesses(), ["@1"]);
    }
}

#[test]
fn a_fin_or_a_reset_settles_an_ssh_try_that_could_be_a_request_for_the_methods() {
    for (port, flags) in [(22, FIN | ACK), (2222, FIN | ACK), (2222, RST)] {
        let mut talk = Talk::tcp(port);
        try_ssh(&mut talk, &[84]).at(257).flags(UP, flags).at(258).flags(DOWN, flags);
        assert_eq!(talk.guesses(), ["@257"]);
    }
}

#[test]
fn a_protocol_is_known_by_its_content_whatever_the_ports() {
    for (client_port, server_port) in [(40_000, 2121), (53, 21), (80, 2121), (443, 2121), (20, 80)]
    {
        for has_handshake in [true, false] {
            let mut talk = Talk::tcp(server_port);
            talk.ends.client_port = client_port;
            if has_handshake {
                talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
            }
            let (events, _) =
                talk.say(DOWN, "220 ready\r\n").guess("ann").run(&config(&[LoginFailed]));
            let events = Vec::from_iter(events.iter().map(|seen| (seen.ends, &seen.text[..])));
            assert_eq!(events, [(talk.ends, &b"ann"[..])], "{client_port} {has_handshake}");
        }
    }
}

#[test]
fn a_flow_that_starts_as_nothing_known_is_taken_up_later() {
    let mut talk = Talk::tcp(2121);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, b"\x01\x02\r\n").say(DOWN, b"\x03\r\n");
    assert_eq!(talk.at(1).guess("ann").guesses(), ["ann@1"]);
}

#[test]
fn a_pattern_is_found_in_each_datagram_of_its_ports_and_direction() {
    let pattern = |regex: &str, direction| Pattern {
        proto: proto::UDP,
        regex: regex.into(),
        server_ports: vec![50_000],
        direction,
    };
    let patterns = vec![
        pattern("^get.*public", Direction::FromClient),
        pattern("public", Direction::FromServer),
    ];
    let config = Config::new(&Needs { patterns, ..needs(&[DatagramMatch]) }).unwrap();
    for client_port in [40_000, 50_000] {
        let mut talk = Talk::new(proto::UDP, 50_000);
        talk.ends.client_port = client_port;
        for (up, text) in [
            (UP, "get public"),
            (UP, "get pub"),
            (UP, "lic"),
            (UP, " get public"),
            (DOWN, "get public"),
        ] {
            talk.send(up, 0, 0, text.as_bytes());
        }
        talk.send(UP, 0, 0, b"get a public").fragment_backwards();
        let found = Vec::from_iter(talk.run(&config).0.iter().map(|seen| (seen.ends, seen.number)));
        assert_eq!(found, [0, 1, 0].map(|number| (talk.ends, number)));
    }
    let mut talk = Talk::tcp(50_000);
    assert!(talk.say(UP, "get public").run(&config).0.is_empty());
}

/// The patterns that one datagram from port 53 to port 1900 matches.
fn matches_from_53_to_1900(patterns: &[(&str, &[u16])], payload: &str) -> Vec<u32> {
    let pattern = |(regex, ports): &(&str, &[u16])| Pattern {
        proto: proto::UDP,
        regex: regex.to_string(),
        server_ports: ports.to_vec(),
        direction: Direction::Either,
    };
    let patterns = patterns.iter().map(pattern).collect();
    let config = Config::new(&Needs { patterns, ..needs(&[DatagramMatch]) }).unwrap();
    let mut talk = Talk::new(proto::UDP, 1900);
    talk.ends.client_port = 53;
    talk.send(UP, 0, 0, payload.as_bytes());
    let mut found = Vec::from_iter(talk.run(&config).0.iter().map(|seen| seen.number));
    found.sort_unstable();
    found
}

#[test]
fn a_pattern_finds_the_same_datagrams_whatever_ports_the_others_name() {
    let patterns: [(_, &[_]); 3] = [("ask", &[1900]), ("ask", &[53]), ("ask", &[53, 1900])];
    assert_eq!(matches_from_53_to_1900(&patterns, "ask"), [0, 1, 2]);
}

#[test]
fn a_datagrams_end_is_the_end_of_its_text() {
    let patterns = [r"\badmin\b", "admin$", r"admin\B", "user$"].map(|it| (it, &[1900][..]));
    assert_eq!(matches_from_53_to_1900(&patterns, "user=admin"), [0, 1]);
    assert_eq!(matches_from_53_to_1900(&patterns, "user=admins"), [2]);
}

#[test]
fn a_forbidden_call_is_a_guess_unless_its_user_was_let_in_by_any_flow() {
    let mut talk = Talk::new(seine_model::proto::UDP, 5060);
    for (nth, (user, status)) in (0..).zip([("ann", 200), ("ann", 403), ("bob", 403)]) {
        let head = format!("i: {nth}\r\nCSeq: 1 INVITE\r\n");
        let call =
            format!("INVITE sip:a SIP/2.0\r\n{head}Authorization: Digest username={user}\r\n");
        talk.at(nth * 900_000).send(UP, 0, 0, format!("{call}\r\n").as_bytes());
        talk.send(DOWN, 0, 0, format!("SIP/2.0 {status} x\r\n{head}\r\n").as_bytes());
    }
    assert_eq!(talk.guesses(), ["bob@1800000"]);
}

#[test]
fn an_ssh_try_that_is_held_back_is_settled_once_the_server_stays_silent() {
    for acks in [0, 5] {
        let mut talk = Talk::tcp(22);
        let start = b"SSH-2.0-test\r\n\0\0\0\x0c\x0a\x15          ";
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(DOWN, start).say(UP, start);
        // The first request may hold a password, or ask for the methods.
        for (request, reply) in [(44, 44), (84, 52)] {
            talk.say(UP, vec![0xa5; request]).say(DOWN, vec![0xa5; reply]);
        }
        (1..=acks).for_each(|nth| _ = talk.at(nth * 100_000).flags(UP, ACK));
        assert_eq!(talk.guesses(), ["@300000"], "{acks}");
    }
}

/// When a session of IMAP that never closes is judged. Each reply has its millisecond and its length.
fn judged_at(replies: impl IntoIterator<Item = (u64, usize)>) -> Vec<u64> {
    let mut talk = Talk::tcp(993);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    talk.say(UP, [7; 517]).say(DOWN, [7; 1400]).say(UP, [7; 80]).say(DOWN, [7; 700]);
    let mut last_ms = 0;
    for (nth, (ms, len)) in replies.into_iter().enumerate() {
        talk.say(UP, vec![7; 60 + nth % 3]).at(ms.midpoint(last_ms)).flags(UP, ACK);
        talk.at(ms).say(DOWN, vec![7; len]);
        last_ms = ms;
    }
    Vec::from_iter(talk.events(&[ShortSession]).into_iter().map(|(_, ms)| ms))
}

#[test]
fn commands_whose_replies_are_as_long_as_the_logins_are_no_tries_under_tls() {
    let paces: [&dyn Fn(u64) -> u64; 3] =
        [&|nth| nth, &|nth| nth * 2000, &|nth| nth * 2000 + nth / 20 * 250_000];
    for (pace, last) in paces.into_iter().flat_map(|it| [(it, 75), (it, 5000)]) {
        let replies = (1..=150).map(|nth| (pace(nth), if nth < 150 { 75 } else { last }));
        assert_eq!(judged_at(replies), [0_u64; 0]);
    }
}

#[test]
fn slow_commands_after_a_login_are_not() {
    let copies = (1..=25).map(|nth| (nth * 1000, 46));
    assert_eq!(judged_at([(0, 47)].into_iter().chain(copies.clone())), [0_u64; 0]);
    assert_eq!(judged_at([(0, 46), (0, 120)].into_iter().chain(copies)), [0_u64; 0]);
}

#[test]
fn a_reply_names_the_guest_whose_user_was_missed() {
    for (prompt, welcome, user) in [
        ("331 Guest login ok", "230 in", "+anonymous"),
        ("331 go on", "230 Anonymous access granted", "+anonymous"),
        ("331 Password required for anonymous login", "230 in", "+"),
    ] {
        let mut talk = Talk::ftp();
        talk.guess("ann").skip(UP, "USER anonymous\r\n".len());
        talk.say(DOWN, format!("{prompt}\r\n"));
        talk.say(UP, "PASS me@\r\n").say(DOWN, format!("{welcome}\r\n"));
        assert_eq!(crate::order::logins(talk.trace), ["-ann", user]);
    }
}

#[test]
#[should_panic(expected = "a refusal may follow")]
fn known_issue_a_success_behind_a_gap_is_late() {
    let request = "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n";
    let reply = |status| format!("HTTP/1.1 {status} x\r\nContent-Length: 0\r\n\r\n");
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, request).say(DOWN, reply(401));
    talk.skip(UP, request.len());
    talk.say(DOWN, reply(401)).say(UP, request).say(DOWN, reply(200));
    let [(_, ms)] = talk.events(&[LoginSucceeded])[..] else { panic!("it is lost") };
    assert!(ms <= 1000, "a refusal may follow until {ms} ms");
}

#[test]
#[should_panic(expected = "it passes for a client that is in")]
fn known_issue_tries_under_tls_are_not_judged_without_a_close() {
    let refusals = (1..=25).map(|nth| (nth * 2000, 75));
    assert!(!judged_at(refusals).is_empty(), "it passes for a client that is in");
}

#[test]
fn commands_whose_replies_are_as_long_as_the_prompt_for_a_password_are_no_tries() {
    let mut talk = Talk::tcp(990);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
    let deletions = (0..150).map(|nth| (40 + nth % 2, 56));
    for (request, reply) in
        [(517, 1400), (80, 700), (35, 56), (41, 45)].into_iter().chain(deletions)
    {
        talk.say(UP, vec![7; request]).say(DOWN, vec![7; reply]);
    }
    assert_eq!(talk.events(&[ShortSession]), []);
}
