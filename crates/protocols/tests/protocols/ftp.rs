use seine_model::{EventKind, Needs};
use seine_protocols::Readers;

use crate::harness::*;

#[test]
fn replies_answer_pipelined_commands_in_order() {
    let script = [
        up("USER ann\r\npass a\r\nuser Bob \r\nNOOP\r\nPASS b\r\nPASS\r\nUSER\r\nPASS c\n"),
        down("220 hi\r\n331 x\r\n530 no\r\n331 x\r\n530 log in first\r\n150 wait\r\n530\r\n"),
        down("230 in\r\n331 x\r\n530 no\n530 answers nothing\r\n"),
    ];
    check(21, &script, &["-ann", "-Bob ", "+Bob ", "-"]);
    check_forgets(21, &[up("USER ann\r\nPASS hunter2\r\n")], "hu");
}

#[test]
fn only_the_last_line_of_a_reply_counts() {
    let script = [
        down("220-hi\r\n530 not a reply\r\n220 there\r\n"),
        up("USER ann\r\nPASS a\r\nPASS b\r\n"),
        down("331 x\r\n530-no\r\n230 inside\r\n 530 indented\r\n530-more\r\n5301\r\n"),
        down("530 end\r\n"),
    ];
    check(21, &script, &["-ann"]);
    assert_eq!(Player::plain().play(&readers(&[]), 21, &script)[0].0, 3);
}

#[test]
fn only_a_first_220_is_a_greeting() {
    let script = [down("220 hi\r\n"), up("REIN\r\nPASS a\r\n"), down("220 again\r\n530 no\r\n")];
    check(21, &script, &["-"]);
    check(21, &[up("PASS a\r\n"), down("530 picked up late\r\n")], &["-"]);
}

#[test]
fn long_lines_are_read_and_users_cut() {
    let long = "x".repeat(5000);
    for len in [255, 256, 257, 5000] {
        let login = up(format!("USER {}\r\nPASS {long}\r\n", &long[..len]));
        let script = [login, down(format!("331 {long}\r\n530 {long}\r\n"))];
        check(21, &script, &[&format!("-{}", &long[..len.min(256)])]);
    }
}

#[test]
fn a_gap_drops_commands_and_among_commands_the_user_too() {
    let before = up("USER ann\r\nPASS a\r\nUS");
    let after = [up("word\r\nPASS b\r\n"), down("230 in\r\n530 no\r\n"), Step::Close];
    check(21, &[&[before, gap_up(9)], &after[..]].concat(), &["+?", "-"]);
    let script = [
        up("USER ann\r\nPASS a\r\n"),
        down("331-open"),
        gap_down(9),
        down("530 for a dropped command\r\n"),
        up("PASS b\r\n"),
        down("230 in\r\n"),
        Step::Close,
    ];
    check(21, &script, &["+?ann", "+ann"]);
}

#[test]
fn a_false_ssh_banner_hides_nothing() {
    let script = [up("SSH-2.0-x\r\nPASS a\r\n"), down("220 hi\r\n500 what\r\n530 no\r\n")];
    check(21, &script, &["-"]);
}

#[test]
fn only_what_rules_need_is_read() {
    let only = |kind| Readers::new(&Needs { events: [kind].into(), ..Needs::default() }).unwrap();
    let script = [up("PASS a\r\nEPSV\r\n"), down("230 in\r\n229 (|||7|)\r\n")];
    check_with(&only(EventKind::LoginSucceeded), 21, &script, &["+"]);
    check_with(&only(EventKind::ContactMissed), 21, &script, &["port_announced"]);
    assert!(only(EventKind::Nxdomain).open(21).is_done());
    assert!(!only(EventKind::AttemptFailed).may_read(&segment(21, true, b"PASS a\r\n")));
}

#[test]
fn lines_that_are_answered_twice_or_never_hide_nothing() {
    let login = |before: &str| {
        [up(format!("{before} USER\tann\r\r\n")), down("331 x\r\n"), up("\r\nPASS a\r\n")]
    };
    for (before, reply) in [("\r\r\n", "530 no\r\n"), ("ignored\r\n", "500 what\r\n530 no\r\n")] {
        check(21, &[&login(before)[..], &[down(reply)]].concat(), &["-ann"]);
    }
    check(
        21,
        &[up("long\r\nUSER ann\r\nPASS a\r\n"), down("500\r\n500\r\n331\r\n530\r\n")],
        &["-ann"],
    );
    check(21, &[up(b"\xff\xf4PASS a\r\n"), down("530 no\r\n")], &["-"]);
}

#[test]
fn the_reply_to_user_says_whether_the_server_goes_on() {
    let script = [
        down("220 Ready\r\n"),
        up("USER eve\r\nUSER bob\r\nPASS x\r\nUSER ann\r\n"),
        down("530 Permission denied.\r\n331 Password\r\n530 Wrong\r\n421 Busy\r\n"),
    ];
    check_with(&user_readers(), 21, &script, &["?eve", "=bob"]);
    check(21, &script, &["-bob"]);
}

#[test]
fn a_server_that_wants_tls_or_is_full_has_judged_nothing() {
    let refusals = [
        ("Non-anonymous sessions must use encryption.", false),
        ("This server does not allow plain FTP. You have to use FTP over TLS.", false),
        ("Sorry, the maximum number of clients (9) are already connected.", false),
        ("Login failed: TLS required.", false),
        ("Login incorrect. A maximum of 3 attempts is allowed.", true),
        ("Authentication failed. This is a secure system.", true),
        ("Too many connections from this address.", false),
        ("Server is busy, try again later.", false),
        ("Too many login failures.", true),
        ("Permission denied.", true),
        ("User ssl-admin may not log in.", true),
    ];
    for (text, is_verdict) in refusals {
        let (user, refusal) = (up("USER ssl-admin\r\n"), down(format!("530 {text}\r\n")));
        let count = usize::from(is_verdict);
        check_with(&user_readers(), 21, &[user.clone(), refusal.clone()], &["?ssl-admin"][..count]);
        let login = [user, down("331 x\r\n"), up("PASS a\r\n"), refusal];
        check(21, &login, &["-ssl-admin"][..count]);
    }
}

#[test]
fn logins_keep_their_verdicts_however_many_wait() {
    let cases = [("", "bob", "+bob"), ("SYST\r\nUSER a\r\n", "bob", "+bob"), ("", "eve", "+")];
    for (before, last_user, entered) in cases {
        let tries = "USER bob\r\nPASS a\r\n".repeat(5000);
        let replies = "331 x\r\n".repeat(usize::from(!before.is_empty()));
        let replies = replies.replace("331", "215 x\r\n331") + &"331 x\r\n530 no\r\n".repeat(5000);
        let script = [
            up(format!("{before}{tries}USER {last_user}\r\nPASS b\r\n")),
            down(replies + "331 x\r\n230 in\r\n"),
            up("USER ann\r\nPASS c\r\n"),
            down("331 x\r\n530 no\r\n"),
        ];
        let mut player = Player { reloads: true, ..Player::plain() };
        let found = player.play(&readers(&[]), 21, &script);
        assert_eq!(names(&found)[5000..], [entered, "-ann"]);
    }
}
