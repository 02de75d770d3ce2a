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

fn refused_users(talk: &Talk) -> Vec<String> {
    Vec::from_iter(talk.guesses().iter().map(|guess| guess.split('@').next().unwrap().into()))
}

#[test]
fn a_missing_segment_costs_no_other_login() {
    for (step_ms, missing) in [1, 300, 7000].into_iter().flat_map(|ms| (0..4).map(move |n| (ms, n)))
    {
        let mut talk = Talk::ftp();
        talk.guess("ann");
        let lost = talk.trace.len() + missing;
        for (nth, user) in (1..).zip(["bob", "cy", "di"]) {
            talk.at(nth * step_ms).guess(user);
        }
        talk.trace.remove(lost);
        let second: &[_] = [&[""][..], &["bob"], &[], &[]][missing];
        let expected = [&["ann"], second, &["cy", "di"]].concat();
        assert_eq!(refused_users(&talk), expected, "{step_ms} {missing}");
    }
}

#[test]
fn a_segment_that_a_slower_tap_brings_after_later_ones_costs_nothing() {
    for late in 0..4 {
        let mut talk = Talk::ftp();
        let at = talk.trace.len() + late;
        talk.guess("ann").guess("bob").guess("cy");
        let mut sent = talk.trace.remove(at);
        sent.header.stamp.time = 500 * MS;
        talk.trace.push(sent);
        assert_eq!(refused_users(&talk), ["ann", "bob", "cy"], "{late}");
    }
}

#[test]
fn a_forged_reset_and_syn_hide_no_later_login() {
    for (behind, guesses) in [(1000, 3), (1000, 200), (1 << 20, 3), (u32::MAX - 999, 3)] {
        let mut talk = Talk::ftp();
        let seq = talk.seq[1].wrapping_sub(behind);
        talk.flags(UP, RST).send(UP, SYN, seq, &[]);
        let names = Vec::from_iter((0..guesses).map(|nth| format!("u{nth}")));
        names.iter().for_each(|name| _ = talk.at(1).guess(name));
        assert_eq!(refused_users(&talk), names, "{behind}");
    }
}

#[test]
fn a_forged_reset_and_syn_hide_no_login_that_awaits_its_verdict() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x\r\n").flags(UP, RST).flags(UP, SYN);
    talk.say(DOWN, "331 go on\r\n530 no\r\n");
    assert_eq!(refused_users(&talk), ["ann"], "the password is forgotten");
}

#[test]
fn a_forged_reset_hides_no_login_that_pauses_until_its_flow_is_forgotten() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x").flags(UP, RST).at(6000).say(UP, "\r\n");
    talk.say(DOWN, "331 go on\r\n530 no\r\n");
    assert_eq!(refused_users(&talk), ["ann"], "the password is forgotten");
}

#[test]
fn a_hole_after_pipelined_commands_does_not_cost_their_verdict() {
    let mut talk = Talk::ftp();
    talk.say(UP, "USER ann\r\nPASS x\r\n").skip(UP, 6);
    talk.say(UP, "QUIT\r\n").say(DOWN, "331 go on\r\n530 no\r\n");
    assert_eq!(refused_users(&talk), ["ann"]);
}

/// Two refused users, a third who is let in, and a close. Turns alternate from the client's, after any greeting.
fn dialogues() -> Vec<Vec<Sent>> {
    let get = |basic: &str| format!("GET / HTTP/1.1\r\nAuthorization: Basic {basic}\r\n\r\n");
    let page =
        |status: u16| format!("HTTP/1.1 {status} x\r\nContent-Length: 99\r\n\r\n{:99}", "<p>");
    let public = || "GET /a HTTP/1.1\r\n\r\n".to_owned();
    let http = [
        [get("YTp4"), page(401)],
        [public(), page(200)],
        [get("Yjp4"), page(401)],
        [public(), page(200)],
        [public(), page(200)],
        [get("Yzp4"), page(200)],
    ];
    let lines = |text: &str| Vec::from_iter(text.split('|').map(|line| format!("{line}\r\n")));
    let ftp = lines(
        "USER a|331 Go|PASS x|530 No|USER b|331 Go|PASS x|530 No|USER c|331 Go|PASS x|230 In",
    );
    let pop3 = lines("USER a|+OK|PASS x|-ERR No|USER b|+OK|PASS x|-ERR No|USER c|+OK|PASS x|+OK");
    let imap = lines("1 LOGIN a x|1 NO No|2 LOGIN b x|2 NO No|3 LOGIN c x|3 OK In");
    let scripts = [
        (80, "", http.concat()),
        (9090, "", http.concat()),
        (21, "220 Ready\r\n", ftp.clone()),
        (2121, "220 Ready\r\n", ftp),
        (110, "+OK Ready\r\n", pop3),
        (143, "* OK Ready\r\n", imap),
    ];
    Vec::from_iter(scripts.map(|(port, greeting, turns)| {
        let mut talk = Talk::tcp(port);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
        if !greeting.is_empty() {
            talk.say(DOWN, greeting);
        }
        for (nth, turn) in (0..).zip(turns) {
            turn.as_bytes().chunks(80).for_each(|part| _ = talk.at(nth).say(nth % 2 == 0, part));
        }
        talk.flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
        talk.trace
    }))
}

/// Each as `-user` or `+user`.
pub fn logins(trace: Vec<Sent>) -> Vec<String> {
    let mut talk = Talk::tcp(0);
    talk.trace = trace;
    let sign = |seen: &Seen| if seen.kind == LoginFailed { '-' } else { '+' };
    let found = talk.run(&config(&[LoginFailed, LoginSucceeded])).0;
    Vec::from_iter(found.iter().map(|seen| format!("{}{}", sign(seen), seen.text.escape_ascii())))
}

#[test]
fn no_missing_segment_makes_a_login_false_or_costs_more_than_one() {
    for whole in dialogues() {
        for at in (0..whole.len()).filter(|&at| whole[at].header.len > 0) {
            let mut trace = whole.clone();
            trace.remove(at);
            let (found, port) = (logins(trace), whole[0].header.dst_port);
            let right = found.iter().filter(|&each| ["-a", "-b", "+c"].contains(&&**each)).count();
            let nameless = found.iter().filter(|each| each.len() == 1).count();
            assert!(right >= 2 && right + nameless == found.len(), "{port} {at}: {found:?}");
        }
    }
}

#[test]
fn a_segment_that_the_close_overtakes_costs_no_login() {
    for whole in dialogues() {
        // Nothing shows that the client's last segment is still to come.
        let last = whole.iter().rposition(|sent| sent.header.len > 0 && sent.header.src == CLIENT);
        for at in (0..whole.len()).filter(|&at| whole[at].header.len > 0 && Some(at) != last) {
            let mut trace = whole.clone();
            let mut late = trace.remove(at);
            late.header.stamp.time = 300 * MS;
            trace.push(late);
            assert_eq!(logins(trace), ["-a", "-b", "+c"], "{} {at}", whole[0].header.dst_port);
        }
    }
}

/// Tries of `a` to `d`, of which only the last is right, as pairs of a command and its reply.
pub fn exchanges(port: u16) -> (&'static str, Vec<[String; 2]>) {
    let users = [("a", "YTp4", "AGEAeA=="), ("b", "Yjp4", "AGIAeA=="), ("c", "Yzp4", "AGMAeA==")];
    let tries =
        users.into_iter().chain([("d", "ZDp4", "AGQAeA==")]).flat_map(|(user, basic, plain)| {
            let verdict = |no, yes| if user == "d" { yes } else { no };
            let get = |header| format!("GET / HTTP/1.1\r\n{header}");
            let status = |code| format!("HTTP/1.1 {code} x\r\nContent-Length: 0\r\n");
            let (name, pass) = (format!("USER {user}"), "PASS x".to_owned());
            match port {
                21 => [[name, "331 Go".into()], [pass, verdict("530 No", "230 In").into()]],
                110 => [[name, "+OK".into()], [pass, verdict("-ERR No", "+OK").into()]],
                25 => [
                    ["NOOP".into(), "250 Ok".into()],
                    [format!("AUTH PLAIN {plain}"), verdict("535 No", "235 In").into()],
                ],
                _ => [
                    [get(String::new()), status("200")],
                    [
                        get(format!("Authorization: Basic {basic}\r\n")),
                        status(verdict("401", "200")),
                    ],
                ],
            }
        });
    let greeting = match port {
        21 | 25 => "220 Ready\r\n",
        110 => "+OK Ready\r\n",
        _ => "",
    };
    (greeting, Vec::from_iter(tries.map(|pair| pair.map(|line| line + "\r\n"))))
}

/// The client sends `batch` commands at a time, and keeps `ahead` more on their way.
pub fn pipelined(port: u16, (batch, ahead): (usize, usize), step_ms: u64) -> Vec<Sent> {
    let (greeting, exchanges) = exchanges(port);
    let mut talk = Talk::tcp(port);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
    if !greeting.is_empty() {
        talk.say(DOWN, greeting);
    }
    let (mut commands, mut ms) = (exchanges.iter(), (0..).step_by(step_ms as usize));
    for (nth, replies) in exchanges.chunks(batch).enumerate() {
        for [command, _] in commands.by_ref().take(batch + if nth == 0 { ahead } else { 0 }) {
            talk.at(ms.next().unwrap()).say(UP, command);
        }
        replies.iter().for_each(|[_, reply]| _ = talk.at(ms.next().unwrap()).say(DOWN, reply));
    }
    talk.flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
    talk.trace
}

/// Who is let in if the tap misses those of the 16 turns whose bits are set in `lost`.
pub fn entries(whole: &[Sent], lost: u16) -> Vec<String> {
    let first = whole.len() - 2 - 16;
    let is_lost = |at: usize| (first..first + 16).contains(&at) && lost >> (at - first) & 1 != 0;
    let kept = whole.iter().enumerate().filter(|&(at, _)| !is_lost(at));
    let mut found = logins(Vec::from_iter(kept.map(|(_, sent)| sent.clone())));
    found.retain(|each| each.starts_with('+'));
    found
}

#[test]
fn missing_segments_let_in_nobody_who_was_refused() {
    const IN_TURN: (usize, usize) = (1, 0);
    let cases =
        [(IN_TURN, 1, 3), (IN_TURN, 2000, 2), ((2, 0), 1, 2), ((4, 0), 1, 2), ((1, 1), 1, 1)];
    for (port, (pace, step_ms, most)) in
        [21, 25, 80, 110].into_iter().flat_map(|p| cases.map(|c| (p, c)))
    {
        let whole = pipelined(port, pace, step_ms);
        for lost in (0..=u16::MAX).filter(|lost| lost.count_ones() <= most) {
            let found = entries(&whole, lost);
            // Few holes before the last try do not cost it.
            let spared = if (pace, step_ms) == (IN_TURN, 1) {
                2
            } else {
                u32::from(pace.1 == 0 && pace.0 < 4)
            };
            let is_due = lost >> 12 == 0 && lost.count_ones() <= spared;
            let is_right = found == ["+d"]
                || !is_due && (found.is_empty() || found == ["+"] && (port < 80 || lost >> 8 != 0));
            assert!(is_right, "{port} {pace:?} {step_ms} {lost:016b}: {found:?}");
        }
    }
}

#[test]
fn no_number_of_turns_ends_the_doubt_about_a_client_that_keeps_a_request_in_flight() {
    let (_, exchanges) = exchanges(80);
    let turns = Vec::from_iter(exchanges[..2].iter().cycle().take(100));
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).skip(UP, turns[0][0].len());
    for pair in turns.windows(2) {
        talk.say(UP, &pair[1][0]).say(DOWN, &pair[0][1]);
    }
    assert!(!logins(talk.trace).contains(&"+a".into()));
}

#[test]
fn a_refused_user_shows_that_a_hole_held_two_commands_of_pop3() {
    assert_eq!(entries(&pipelined(110, (1, 1), 1), 0b11), ["+d"]);
}

#[test]
fn a_client_whose_first_overlap_is_missed_lets_in_nobody_who_was_refused() {
    for port in [21, 25, 80, 110] {
        let found = entries(&pipelined(port, (1, 1), 1), 0b11);
        assert!(found.iter().all(|login| login == "+d"), "{port}: {found:?}");
    }
}

/// A talk with a packet each `step_ms`, whose route moves before the one `at`. The directions that
/// are `moved` then pass a tap whose clock is 20 ms behind.
fn rerouted(whole: &[Sent], step_ms: u64, at: usize, moved: [bool; 2]) -> Vec<Sent> {
    let mut trace = whole.to_vec();
    for (nth, sent) in trace.iter_mut().enumerate() {
        let is_up = sent.header.src == CLIENT;
        let behind = if nth >= at && moved[usize::from(is_up)] { 20 } else { 0 };
        let pause = if sent.header.flags & FIN != 0 { 100 } else { 0 };
        sent.header.stamp.time = (100 + nth as u64 * step_ms + pause - behind) * MS;
        // An acknowledgement of 0 stands for none.
        let number = if is_up { &mut sent.header.seq } else { sent.tcp_fields().0 };
        *number = number.wrapping_add(100);
    }
    trace.sort_by_key(|sent| sent.header.stamp);
    trace
}

#[test]
fn a_route_that_moves_to_another_clock_lets_in_nobody_who_was_refused() {
    let ports = [21, 25, 80, 110].into_iter().flat_map(|usual| [(usual, usual), (usual, 4444)]);
    for ((usual, port), pace) in ports.flat_map(|p| [(p, (1, 0)), (p, (2, 0)), (p, (1, 1))]) {
        let mut whole = pipelined(usual, pace, 1);
        for Sent { header, .. } in &mut whole {
            *if header.src == CLIENT { &mut header.dst_port } else { &mut header.src_port } = port;
        }
        for (step_ms, at) in (1..whole.len()).flat_map(|at| [(1, at), (3, at), (7, at)]) {
            for moved in [[true, true], [true, false], [false, true]] {
                let trace = rerouted(&whole, step_ms, at, moved);
                let has_start = trace[0].header.flags == SYN;
                let found = logins(trace);
                let case = format!("{usual} {port} {pace:?} {step_ms} {at} {moved:?}: {found:?}");
                // Off its port nothing waits for this SMTP client, whose first command no probe knows.
                if has_start && (usual, port) != (25, 4444) {
                    assert_eq!(found, ["-a", "-b", "-c", "+d"], "{case}");
                } else if has_start || pace == (1, 0) {
                    assert!(!found.iter().any(|it| ["+a", "+b", "+c"].contains(&&**it)), "{case}");
                }
            }
        }
    }
}

/// Off its port, Redis is read only in stretches. That must find the same.
pub fn redis_logins(trace: Vec<Sent>) -> Vec<String> {
    let mut elsewhere = trace.clone();
    for Sent { header, .. } in &mut elsewhere {
        *if header.src == CLIENT { &mut header.dst_port } else { &mut header.src_port } = 4444;
    }
    let found = logins(trace);
    assert_eq!(logins(elsewhere), found);
    found
}

#[test]
fn a_login_to_redis_takes_no_other_reply_than_its_own() {
    let auth = |user: &str| format!("*3\r\n$4\r\nAUTH\r\n$1\r\n{user}\r\n$1\r\nx\r\n");
    let (yes, no) = ("+OK\r\n", "-WRONGPASS invalid username-password pair\r\n");
    let set = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n";
    let value = format!("$900\r\n{:900}\r\n", "");
    let after_a_login = |turns: &[(&str, &str)]| {
        let mut talk = Talk::tcp(6379);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, auth("a")).say(DOWN, yes);
        for (asked, reply) in turns {
            talk.say(UP, asked).say(DOWN, reply);
        }
        talk.say(UP, auth("e")).say(DOWN, no).say(UP, auth("c")).say(DOWN, yes);
        talk.flags(UP, FIN | ACK);
        talk.trace.retain(|sent| sent.header.len > 0 || sent.header.flags != ACK);
        redis_logins(talk.trace)
    };
    let (b, ping) = (&auth("b")[..], "*1\r\n$4\r\nPING\r\n");
    for turns in [
        &[(b, yes)][..],
        &[(b, "-ERR AUTH called without any password configured\r\n")],
        &[(b, yes), (ping, &value), (ping, "+PONG\r\n"), (b, yes)],
    ] {
        let mut found = after_a_login(turns);
        assert_eq!(found.len(), 3 + turns.iter().filter(|&&turn| turn == (b, yes)).count());
        found.retain(|login| login != "+b");
        assert_eq!(found, ["+a", "-e", "+c"], "{turns:?}");
    }
    // No probe knows the SET, whose reply comes after the AUTH.
    assert_eq!(after_a_login(&[(set, ""), (b, yes), ("", no)]), ["+a", "-b", "-e", "+c"]);
}

#[test]
fn a_redis_request_or_value_that_is_not_read_moves_no_verdict() {
    let auth = |user: &str| format!("*3\r\n$4\r\nAUTH\r\n$1\r\n{user}\r\n$1\r\nx\r\n");
    let (a, b, c, d) = (&auth("a")[..], &auth("b")[..], &auth("c")[..], &auth("d")[..]);
    let (yes, no) = ("+OK\r\n", "-WRONGPASS invalid username-password pair\r\n");
    let (get, set) =
        ("*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n");
    let value = &format!("$5000\r\n{:5000}\r\n", "")[..];
    let long_set = &set.replace("$1\r\nv\r\n", value)[..];
    let cases: [(&[_], &[_]); 5] = [
        (&[(a, no), (long_set, yes), (set, yes), (b, yes)], &["-a", "+b"]),
        (&[(a, no), (long_set, ""), (b, yes), ("", no)], &["-a", "-b"]),
        (&[(set, ""), (a, yes), ("", no), (b, yes)], &["-a", "+b"]),
        (&[(set, "-NOAUTH Authentication required.\r\n"), (a, yes)], &["+a"]),
        (
            &[(a, ""), (get, no), (b, value), (set, no), (c, yes), (d, no), ("", yes)],
            &["-a", "-b", "-c", "+d"],
        ),
    ];
    for (nth, (turns, expected)) in cases.into_iter().enumerate() {
        let mut talk = Talk::tcp(6379);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        for (asked, reply) in turns {
            talk.say(UP, asked).say(DOWN, reply);
        }
        talk.trace.retain(|sent| sent.header.len > 0 || sent.header.flags != ACK);
        assert_eq!(redis_logins(talk.trace), expected, "{nth}");
    }
}

#[test]
fn redis_can_have_unread_writes_in_flight() {
    let (auth, no) = ("*2\r\n$4\r\nAUTH\r\n$1\r\nx\r\n", "-WRONGPASS invalid\r\n");
    let set = |len| format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${len}\r\n{:len$}\r\n", "");
    let mut talk = Talk::tcp(6379);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, auth).say(DOWN, no);
    talk.say(UP, set(5000)).say(UP, set(1)).say(UP, auth);
    talk.say(DOWN, "+OK\r\n").say(DOWN, "+OK\r\n").say(DOWN, no);
    assert!(!redis_logins(talk.trace).contains(&"+".into()), "a write's reply lets it in");
}

#[test]
fn redis_keeps_a_first_login_after_another_command() {
    let mut talk = Talk::tcp(6379);
    talk.flags(UP, SYN)
        .flags(DOWN, SYN | ACK)
        .say(UP, "*1\r\n$4\r\nPING\r\n")
        .say(DOWN, "+PONG\r\n");
    talk.say(UP, "*2\r\n$4\r\nAUTH\r\n$1\r\nx\r\n").say(DOWN, "+OK\r\n");
    assert_eq!(redis_logins(talk.trace), ["+"], "the login is lost");
}

#[test]
fn a_missed_head_that_hides_the_next_request_too_lets_nobody_in() {
    let (_, exchanges) = exchanges(80);
    let ([guess, refusal], ok) = (&exchanges[1], "HTTP/1.1 200 x\r\nContent-Length: 0\r\n\r\n");
    let page = "GET / HTTP/1.1\r\n\r\n";
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).skip(UP, 50);
    talk.say(UP, "a=b").say(UP, page);
    talk.say(DOWN, ok).say(UP, guess).say(DOWN, ok).say(DOWN, refusal);
    assert!(!logins(talk.trace).contains(&"+a".into()), "the replies are paired one off");
}
