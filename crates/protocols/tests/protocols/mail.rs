use crate::harness::*;

fn plain(user: &str) -> String {
    base64(format!("boss\0{user}\0hunter2"))
}

#[test]
fn smtp_judges_each_mechanism() {
    let password = base64("hunter2");
    let script = [
        down("220 hi\r\n"),
        up(format!("EHLO x\r\nauth plain {}\r\nAUTH NOPE\r\nAUTH LOGIN\r\n", plain("ann"))),
        down("250-x\r\n250 AUTH\r\n535-no\r\n535 no\r\n504 what\r\n334 VXNlcm5hbWU6\r\n"),
        up(format!("{}\r\n{password}\r\nAUTH PLAIN\r\n*\r\n", base64("bob"))),
        down("334 UGFzc3dvcmQ6\r\n535 no\r\n334 \r\n535 cancelled\r\n"),
        up(format!("AUTH CRAM-MD5\r\n{}\r\n", base64("cy 0123abcd"))),
        up(format!("AUTH XOAUTH2 {}\r\n", base64("user=di\x01auth=Bearer x\x01\x01"))),
        down("334 PDE+\r\n535 no\r\n235 in\r\n"),
    ];
    check(587, &script, &["-ann", "-bob", "-cy", "+di"]);
    check_forgets(587, &script, &password[..4]);
    check_forgets(587, &script, &plain("ann")[12..16]);
}

#[test]
fn smtp_skips_messages_and_stops_at_tls() {
    let auth = |user| format!("AUTH PLAIN {}\r\n", plain(user));
    let script = [
        up("DATA\r\n"),
        down("220 hi\r\n503 no recipient\r\n"),
        up(format!("{}DATA\r\n", auth("a"))),
        down("535 no\r\n354 go\r\n"),
        up(format!("{}..\r\n.\r\nBDAT 20 LAST\r\nAUTH PLAIN AGIAYw\r\n", auth("body"))),
        gap_up(1),
        up(format!("{}STARTTLS\r\n", auth("b"))),
        down("250 sent\r\n250 sent\r\n235 in\r\n220 go\r\n"),
        up(format!("\x16\x03\x01\r\n{}", auth("c"))),
        down("\x16\x03\x03\r\n500 what\r\n535 no\r\n"),
    ];
    check(25, &script, &["-a", "+b"]);
}

#[test]
fn pop3_tells_refusals_from_other_errors() {
    let script = [
        up("CAPA\r\nAUTH\r\nAUTH NOPE\r\nUSER ann\r\nPASS hunter2\r\nPASS b\r\nAPOP bob 0123\r\n"),
        down("+OK hi\r\n+OK\r\n-ERR a line of the list\r\n.\r\n-ERR argument\r\n-ERR unknown\r\n"),
        down("+OK\r\n-ERR [AUTH] no\r\n-ERR [SYS/TEMP] later\r\n-ERR no\r\n"),
        up(format!(
            "AUTH PLAIN\r\n{}\r\nLIST 1\r\nLIST\r\nPASS c\r\nSTLS\r\nPASS d\r\n",
            plain("cy")
        )),
        down("+ \r\n+OK in\r\n+OK 1 9\r\n+OK\r\n+OK 9\r\n.\r\n-ERR no\r\n+OK\r\n-ERR no\r\n"),
    ];
    check(110, &script, &["-ann", "-bob", "+cy", "-ann"]);
    check_forgets(110, &script, "hu");
}

#[test]
fn an_unknown_pop3_command_after_an_exchange_is_no_try() {
    let auth = up(format!("AUTH PLAIN {}\r\n", plain("cy")));
    let script =
        [down("+OK hi\r\n"), auth, down("-ERR no\r\n"), up("UTF8\r\n"), down("-ERR what\r\n")];
    check(110, &script, &["-cy"]);
}

#[test]
fn imap_matches_tags_in_any_order() {
    let script = [
        down("* OK hi\r\n"),
        up("a LOGIN ann hunter2\r\nb login \"b \\\"o\" \"hunter2\"\r\nc NOOP\r\nd LOGIN\r\n"),
        up("e LOGIN eve x\r\nf LOGIN {2}\r\n"),
        down(
            "c NO\r\nb no [AUTHENTICATIONFAILED]\r\na NO\r\nd BAD\r\ne NO [UNAVAILABLE]\r\n+ go\r\n",
        ),
        up("fy {7+}\r\nhunter2\r\n"),
        down("* NO untagged\r\nf NO\r\n"),
        up(format!("g AUTHENTICATE LOGIN\r\n{}\r\n{}\r\n", base64("gil"), base64("hunter2"))),
        up(format!("h AUTHENTICATE PLAIN {}\r\ni LOGIN ivy x\r\n", plain("hal"))),
        down("+ \r\n+ \r\ng NO\r\nh NO\r\ni OK\r\n"),
    ];
    check(143, &script, &[r#"-b \"o"#, "-ann", "-fy", "-gil", "-hal", "+ivy"]);
    check_forgets(143, &script, "hu");
    check_forgets(143, &script, &base64("hunter2")[..4]);
}

#[test]
fn imap_skips_literals_unless_they_are_refused() {
    let script = [
        up("a APPEND box {13+}\r\nb LOGIN x y\r\n\r\nc LOGIN cy x\r\nd APPEND box {999}\r\n"),
        down(format!("b NO\r\n* 1 FETCH ({} {{9}}\r\nc OK\r\n", "FLAG ".repeat(300))),
        gap_down(3),
        down(")\r\nc NO\r\nd BAD\r\n"),
        up("e LOGIN eve x\r\nf STARTTLS\r\ng LOGIN gil x\r\n"),
        down("e NO\r\nf OK\r\ng NO\r\n"),
    ];
    check(143, &script, &["-cy", "-eve"]);
}

#[test]
fn smtp_reads_what_postfix_accepts() {
    let (ann, far) = (plain("ann"), " ".repeat(1500));
    let lines = [
        format!("{far}AUTH PLAIN {ann}\r\n"),
        format!("\tAUTH\x0bPLAIN\x0c{far}{ann} \r\r\n"),
        format!("AUTH\rPLAIN {ann}\n"),
    ];
    lines.iter().for_each(|line| check(25, &[up(line), down("535 no\r\n")], &["-ann"]));
    let auth = format!("AUTH PLAIN {ann}\r\n");
    check(25, &[up(format!("DATA\r\n{auth}")), down("503 no\r\n535 no\r\n")], &["-ann"]);
    let script = [
        up("DATA\r\n"),
        down("354\r\n"),
        up(format!(" .\r\n. \r\n.x\r\n.\r\r\n{auth}")),
        down("250\r\n535\r\n"),
    ];
    check(25, &script, &["-ann"]);
}

#[test]
fn smtp_skips_a_message_that_is_seen_before_its_go_ahead() {
    let auth = |user| format!("AUTH PLAIN {}\r\n", plain(user));
    let script = [
        up(format!("DATA\r\n{}text\r\n.\r\n{}", auth("body"), auth("ann"))),
        down("354\r\n250\r\n535\r\n"),
    ];
    check(25, &script, &["-ann"]);
}

#[test]
fn a_refusal_that_judges_no_credentials_is_no_failure() {
    let ann = plain("ann");
    let exchanges = [
        (25, "AUTH FOO abc".into(), "535 5.7.8 no"),
        (
            25,
            format!("AUTH PLAIN {ann}"),
            "535 5.7.8 Error: authentication failed: Invalid authentication mechanism",
        ),
        (25, format!("AUTH PLAIN {ann}"), "535 4.7.0 later"),
        (110, format!("AUTH PLAIN {ann}"), "-ERR [AUTH] Unsupported authentication mechanism."),
        (110, "PASS x".into(), "-ERR No username given."),
        (110, format!("AUTH  PLAIN {ann}"), "+OK\r\nPLAIN\r\n."),
        (143, format!("a AUTHENTICATE \"PLAIN\" {ann}"), "a NO no"),
        (143, "a LOGIN ann x".into(), "a NO [SERVERBUG] later"),
    ];
    for (port, command, reply) in exchanges {
        check(port, &[down("+OK hi\r\n"), up(command + "\r\n"), down(format!("{reply}\r\n"))], &[]);
    }
}

#[test]
fn imap_reads_what_dovecot_accepts() {
    let refused = || down("a NO [AUTHENTICATIONFAILED] no\r\n");
    let far = " ".repeat(1500);
    for line in [
        format!("a LOGIN {far}ann{far}x"),
        "a LOGIN \"ann\"\"x\"".into(),
        "a LOGIN {0000000000000000000000003+}\r\nann x".into(),
    ] {
        check(143, &[up(line + "\r\n"), refused()], &["-ann"]);
    }
    for before in ["{99999}\r\n", "{99999+}\r\n", "b NOOP {99999}\r\n"] {
        check(
            143,
            &[up(before), down("* BAD no\r\n"), up("a LOGIN ann x\r\n"), refused()],
            &["-ann"],
        );
    }
}

#[test]
fn an_imap_client_can_neither_hide_a_refusal_nor_fake_a_success() {
    let refused = "a NO [AUTHENTICATIONFAILED] no\r\n";
    check(
        143,
        &[up("b FOO {15}\r\na LOGIN ann x\r\n"), down(format!("b BAD\r\n{refused}"))],
        &["-"],
    );
    check(143, &[up("a NOOP\r\na LOGIN ann x\r\n"), down(format!("a OK\r\n{refused}"))], &["-ann"]);
    check(
        143,
        &[up("b X\r\na LOGIN ann x\r\n"), down(format!("b BAD echoed {{99}}\r\n{refused}"))],
        &["-ann"],
    );
}

#[test]
fn a_server_that_wants_tls_has_judged_nothing() {
    let dovecot = "[AUTH] Cleartext authentication disallowed on non-secure (SSL/TLS) connections.";
    for (to_user, to_pass, expected) in [
        (dovecot, dovecot, &[][..]),
        ("[AUTH] USER command only available under a layer", "[AUTH] Must give USER command", &[]),
        ("TLS required to log in.", "USER/PASS required.", &[]),
        ("No mailbox for ssl", "Not now, ssl", &["-ssl"]),
    ] {
        let replies = down(format!("-ERR {to_user}\r\n-ERR {to_pass}\r\n"));
        check(110, &[down("+OK hi\r\n"), up("USER ssl\r\nPASS x\r\n"), replies], expected);
    }
    for (text, expected) in [
        ("Login only available under a layer", &[][..]),
        ("STARTTLS required", &[]),
        ("Login failed on this secure server", &["-ann"]),
    ] {
        check(143, &[up("a LOGIN ann x\r\n"), down(format!("a NO {text}\r\n"))], expected);
    }
}
