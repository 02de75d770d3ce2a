use crate::harness::*;

/// A handshake of TLS 1.3, and then exchanges of these sizes.
fn session(exchanges: &[(usize, usize)]) -> Vec<Step> {
    let all = [(517, 2400), (80, 700)].iter().chain(exchanges);
    all.flat_map(|&(request, reply)| [up(vec![7; request]), down(vec![7; reply])])
        .chain([Step::Close])
        .collect()
}

#[test]
fn tries_that_repeat_do_not_make_a_session_long() {
    check(993, &session(&[(60, 75); 50]), &["short_session"]);
    check(993, &session(&[(60, 75), (40, 50), (40, 55), (40, 60), (40, 65)]), &["long_session"]);
}

#[test]
fn a_long_session_is_told_at_once_and_only_once() {
    let found = Player::plain().play(&readers(&[]), 995, &session(&[(60, 5000), (60, 5000)]));
    assert_eq!(found, [(5, "long_session".into())]);
}

#[test]
fn a_login_counts_after_a_second_hello_or_together_with_the_handshake() {
    check(
        993,
        &[vec![up([7; 300]), down([7; 99])], session(&[(60, 75)])].concat(),
        &["short_session"],
    );
    check(
        993,
        &[up([7; 517]), down([7; 2400]), up([7; 140]), down([7; 775]), Step::Close],
        &["short_session"],
    );
}

#[test]
fn a_session_with_no_room_for_credentials_is_neither() {
    check(465, &session(&[]), &[]);
    check(465, &[up([7; 517]), down([7; 2400]), up([7; 104]), down([7; 700]), Step::Close], &[]);
    check(465, &session(&[(28, 37), (24, 24)]), &[]);
    check(993, &[up([7; 517]), up([7; 80]), up([7; 60]), Step::Close], &[]);
    check(443, &session(&[(60, 75)]), &[]);
}

/// The lengths are those of the text, as Dovecot and Postfix write it.
fn dialogue(
    port: u16,
    (flight, seal): (usize, usize),
    exchanges: &[(usize, usize)],
    expected: &[&str],
) {
    let mut script = session(&Vec::from_iter(exchanges.iter().map(|&(a, b)| (a + seal, b + seal))));
    script[2] = up(vec![7; flight]);
    check(port, &script, expected);
}

#[test]
fn a_short_session_must_end_in_what_could_be_a_refusal() {
    let (ehlo, quit, logout) = ((20, 170), (6, 15), (11, 60));
    for tls in [(80, 22), (93, 29), (85, 21)] {
        let with = |port, exchanges: &[_], expected: &[_]| dialogue(port, tls, exchanges, expected);
        // Health checks.
        with(993, &[logout], &[]);
        with(993, &[(17, 150), logout], &[]);
        with(465, &[ehlo, (6, 40)], &[]);
        // Polls of an empty mailbox.
        with(995, &[(10, 5), (17, 16), (6, 9), (6, 40)], &[]);
        with(995, &[(10, 22), (17, 30), (6, 9), (6, 40)], &["long_session"]);
        with(993, &[(30, 410), (30, 70), logout], &["long_session"]);
        // A mail of two bytes.
        with(465, &[ehlo, (33, 37), (24, 14), (23, 14), (6, 37), (7, 37), quit], &["long_session"]);
        // A pipelined one.
        with(465, &[ehlo, (29, 37), (62, 65), (21, 37), quit], &["long_session"]);
        // Refusals by PLAIN twice, by PLAIN and then LOGIN, and by CRAM-MD5.
        for tries in
            [&[(29, 62), (33, 62)][..], &[(29, 62), (17, 18), (14, 54)], &[(15, 62), (50, 96)]]
        {
            with(465, &[&[ehlo], tries].concat(), &["short_session"]);
        }
        // No length of a user is taken for the alert that closes a session.
        for user in 7..20 {
            dialogue(995, tls, &[(user, 5), (8, 36), (6, 17)], &["short_session"]);
        }
        // Refusals, the last of a user whose name is as short as QUIT.
        with(995, &[(6, 120), (10, 5), (17, 36), (6, 18)], &["short_session"]);
        with(993, &[(17, 150), (30, 55), logout], &["short_session"]);
        let guess = [(12, 18), (6, 18), (14, 62)];
        dialogue(465, tls, &[&[ehlo], &guess[..], &guess, &[quit]].concat(), &["short_session"]);
    }
}

#[test]
fn a_database_that_only_asks_for_a_password_has_refused_none() {
    let start = [
        up(b"\0\0\0\x08\x04\xd2\x16\x2f"),
        down(b"S"),
        up([22; 300]),
        down(b"\x16\x03\x03\0\x58\x02\0".repeat(200)),
    ];
    let with = |exchanges: &[_], expected| {
        check(5432, &[&start, &session(exchanges)[2..]].concat(), expected)
    };
    with(&[(83, 65), (24, 24)], &[]);
    with(&[(83, 35), (63, 122), (24, 24)], &["short_session"]);
    // A goodbye follows a login, whichever notices close the session.
    with(&[(83, 35), (63, 488), (27, 24)], &["long_session"]);
    with(&[(83, 35), (63, 488), (27, 24), (24, 0)], &["long_session"]);
}

#[test]
fn bytes_that_were_not_captured_count() {
    let mut script = session(&[(60, 75)]);
    script.insert(6, gap_down(5000));
    check(993, &script, &["long_session"]);
}

#[test]
fn pipelined_commands_are_tries_if_the_server_delays_its_replies() {
    let play = |port, pairs: usize, milliseconds, expected: &[&str]| {
        let mut script = session(&[]);
        script.insert(4, up(vec![7; 22 + 30 * pairs]));
        for _ in 0..pairs {
            let replies = [down([7; 27]), Step::Wait { milliseconds }, down([7; 58])];
            script.splice(script.len() - 1..script.len() - 1, replies);
        }
        check(port, &script, expected);
    };
    for (port, pairs) in [(995, 1), (995, 5), (995, 10), (990, 3), (993, 5)] {
        play(port, pairs, 2000, &["short_session"]);
    }
    // A whole poll in one record.
    play(995, 1, 300, &[]);
}

/// That field of what the close of such a session of IMAP gives.
fn at_close(script: &[Step], field: &str) -> Vec<u64> {
    let (readers, mut numbers) = (readers(&[]), Vec::new());
    let mut conversation = readers.open(993);
    Player { reloads: true, ..Player::plain() }.resume(&readers, &mut conversation, 993, script);
    conversation.end(&readers, Default::default(), &mut |finding| {
        numbers.push(finding.data.field(field).unwrap().number());
    });
    numbers
}

#[test]
fn tries_by_one_mechanism_are_alike_and_those_by_three_are_not() {
    let alike = |tries: [&[(usize, usize)]; 3]| {
        let mut script = session(&[(36, 210)]);
        script.pop();
        for &(request, reply) in &tries.concat() {
            let milliseconds = if reply == 74 { 2000 } else { 0 };
            script.extend([
                up(vec![7; request]),
                Step::Wait { milliseconds },
                down(vec![7; reply]),
            ]);
        }
        at_close(&script, "alike_tries")
    };
    let (prompted, command) = (&[(44, 38), (28, 38), (40, 74)][..], &[(50, 74)][..]);
    assert_eq!(alike([prompted; 3]), [2]);
    assert_eq!(alike([command, &[(55, 74)], command]), [2]);
    assert_eq!(alike([&[(44, 26), (48, 74)], prompted, command]), [0]);
    assert_eq!(alike([&[(70, 74)], command, prompted]), [0]);
    // POP3's AUTH PLAIN and USER each get one prompt, but not the same.
    assert_eq!(alike([&[(44, 26), (48, 74)], &[(44, 27), (40, 74)], &[]]), [0]);
}

#[test]
fn the_prompts_of_smtp_are_one_reply_and_end_no_guessing() {
    let (ehlo, quit) = ((25, 211), (6, 9));
    let (plain, login) = (&[(33, 46)][..], &[(12, 22), (6, 18), (10, 46)][..]);
    let cram = &[(15, 62), (50, 46)][..];
    for tls in [(80, 22), (93, 29)] {
        for tries in [[login, &[]], [login, login], [plain, login], [cram, cram], [cram, plain]] {
            let exchanges = [&[ehlo][..], &tries.concat(), &[quit]].concat();
            dialogue(465, tls, &exchanges, &["short_session"]);
        }
        let mail = [ehlo, (12, 22), (6, 18), (10, 37), (62, 65), (21, 37), quit];
        dialogue(465, tls, &mail, &["long_session"]);
    }
}

#[test]
fn a_login_that_follows_the_handshake_at_once_counts_whatever_their_length() {
    // Together they can be as long as the last flight of TLS 1.2.
    for request in 125..400 {
        let start = [up("a STARTTLS\r\n"), down("a OK go\r\n"), up([22; 517]), down([22; 2400])];
        let rest = [up(vec![20; request]), down([23; 575]), Step::Close];
        let found = Player::plain().play(&readers(&[]), 143, &[&start[..], &rest].concat());
        assert_eq!(names(&found), ["short_session"], "{request}");
        let found = Player::plain().play(&readers(&[]), 993, &[&start[2..], &rest].concat());
        assert_eq!(names(&found), ["short_session"], "{request} on the port of TLS");
    }
    let retried = [up([7; 300]), down([7; 99]), up([7; 517]), down([7; 2400])];
    let rest = [up([7; 126]), down([7; 575]), Step::Close];
    check(993, &[&retried[..], &rest].concat(), &["short_session"]);
}

#[test]
fn a_try_counts_again_if_its_length_changes_or_its_refusal_is_delayed() {
    let tries = |requests: &[usize], milliseconds| {
        let mut script = session(&[]);
        script.pop();
        for &request in requests {
            script.extend([up(vec![7; request]), Step::Wait { milliseconds }, down([7; 75])]);
        }
        at_close(&script, "refused_tries")
    };
    assert_eq!(tries(&[60, 62, 59, 64], 0), [4]);
    assert_eq!(tries(&[60; 4], 2000), [4]);
    assert_eq!(tries(&[60; 4], 0), [1]);
}

#[test]
fn other_commands_hide_no_tries_whose_refusals_are_delayed() {
    let play = |exchanges: &[(usize, usize, u64)]| {
        let mut script = session(&[]);
        script.pop();
        for &(request, reply, milliseconds) in exchanges {
            let wait = Step::Wait { milliseconds };
            script.extend([up(vec![7; request]), wait, down(vec![7; reply])]);
        }
        script
    };
    let (refused, noop) = ((60, 75, 2000), (30, 44, 0));
    let others = [(40, 50, 0), (41, 170, 0), (44, 60, 0), (47, 65, 0), (36, 410, 0)];
    for cover in [&others[..], &others[..2], &others[3..], &[noop], &[noop; 2]] {
        let script = play(&[&[refused], cover].concat().repeat(5));
        assert_eq!(at_close(&script, "refused_tries"), [5], "{cover:?}");
    }
    // A slow login, and two typos before a login.
    for start in [&[refused][..], &[refused, refused, (60, 430, 0)]] {
        let script = [play(&[start, &others].concat()), vec![Step::Close]].concat();
        check(993, &script, &["long_session"]);
    }
}

#[test]
#[should_panic(expected = "it passes for a poll")]
fn known_issue_other_commands_between_tries_hide_them() {
    let (refused, others) = ((60, 75), [(40, 50), (41, 170), (44, 60), (47, 65)]);
    let script = session(others.map(|other| [refused, other]).as_flattened());
    let found = Player::plain().play(&readers(&[]), 993, &script);
    assert!(names(&found) == ["short_session"], "it passes for a poll");
}

#[test]
fn a_slow_server_makes_no_tries_of_the_steps_of_a_mail() {
    let logins =
        [&[(21, 75, 0), (12, 18, 0), (26, 18, 0), (18, 37, 0)][..], &[(21, 75, 0), (45, 37, 1000)]];
    for (login, bytes) in logins.into_iter().flat_map(|it| [(it, 300), (it, 9000)]) {
        let to_many = [&[(30, 21, 0)][..], &[(34, 24, 1000); 12], &[(6, 46, 0), (bytes, 36, 0)]];
        let pipelined = [(70, 91, 0), (bytes, 36, 1000)];
        for mails in [to_many.concat(), to_many.concat().repeat(3), pipelined.repeat(12)] {
            let mut script = session(&[]);
            for (request, reply, milliseconds) in [login, &mails, &[(6, 48, 0)]].concat() {
                let [request, reply] = [request, reply].map(|text| vec![7; text + 22]);
                let steps = [up(request), Step::Wait { milliseconds }, down(reply)];
                script.splice(script.len() - 1..script.len() - 1, steps);
            }
            check(465, &script, &["long_session"]);
        }
    }
}

#[test]
fn a_mail_excuses_no_tries_with_other_commands_between_them() {
    let (tries, mut script) = ([(33, 41, 2000), (6, 14, 0)].repeat(20), session(&[]));
    let mail = [(37, 37, 0), (30, 14, 0), (30, 14, 0), (6, 37, 0), (400, 37, 0), (6, 15, 0)];
    for (request, reply, milliseconds) in [&[(21, 75, 0)][..], &tries, &mail].concat() {
        let [request, reply] = [request, reply].map(|text| vec![7; text + 22]);
        let steps = [up(request), Step::Wait { milliseconds }, down(reply)];
        script.splice(script.len() - 1..script.len() - 1, steps);
    }
    check(465, &script, &["short_session"]);
}
