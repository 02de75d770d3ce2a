//! What the recorded clients and servers do not show.

use crate::harness::*;

pub const MYSQL_GREETING: &[u8] = b"\x07\0\0\0\x0a8.0.1\0";
const WRONGPASS: &str = "-WRONGPASS invalid username-password pair or user is disabled.\r\n";

pub fn mysql_login(user: &str) -> Step {
    up([&[33 + user.len() as u8, 0, 0, 1, 1, 0xa2][..], &[0; 30], user.as_bytes(), &[0]].concat())
}

#[test]
fn mysql_tells_a_refusal_from_its_own_trouble() {
    let with = |reply: &[u8], expected| {
        check(3306, &[down(MYSQL_GREETING), mysql_login("ann"), down(reply)], expected)
    };
    with(b"\x02\0\0\x02\x01\x03\x07\0\0\x03\0\0\0\x02\0\0\0", &["+ann"]);
    with(b"\x09\0\0\x02\xff\x15\x04#28000", &["-ann"]);
    // Too many connections.
    with(b"\x09\0\0\x02\xff\x10\x04#08004", &[]);
}

#[test]
fn mysql_counts_a_refused_change_of_user_but_not_a_refused_query() {
    let login = [down(MYSQL_GREETING), mysql_login("ann"), down(b"\x01\0\0\x02\0")];
    let refusals =
        [1, 3].map(|number| down([&[9, 0, 0, number][..], b"\xff\x15\x04#28000"].concat()));
    let found = Player::plain().play(&readers(&[]), 3306, &[&login[..], &refusals].concat());
    assert_eq!(names(&found), ["+ann", "-"]);
}

#[test]
fn mysql_counts_a_client_that_leaves_when_its_scramble_is_not_the_cached_one() {
    let with = |rest: &[Step], expected| {
        let start = [down(MYSQL_GREETING), mysql_login("ann"), down(b"\x02\0\0\x02\x01\x04")];
        check(3306, &[&start, rest, &[Step::Close, Step::Close]].concat(), expected)
    };
    with(&[], &["-ann"]);
    with(&[down(b"\x09\0\0\x03\xff\x86\x04#08S01")], &["-ann"]);
    with(&[up(b"\x01\0\0\x03x"), down(b"\x09\0\0\x04\xff\x15\x04#28000")], &["-ann"]);
    with(&[up(b"\x01\0\0\x03x"), down(b"\x01\0\0\x04\0")], &["+ann"]);
    // The password is right, and the database unknown.
    with(&[up(b"\x01\0\0\x03x"), down(b"\x09\0\0\x04\xff\x19\x04#42000")], &[]);
}

#[test]
fn postgres_may_first_say_which_version_and_options_it_knows() {
    for (startup, known) in [
        (&b"\0\0\0\x12\0\x03\x27\x0fuser\0ann\0\0"[..], &b"v\0\0\0\x0c\0\x03\0\x02\0\0\0\0"[..]),
        (b"\0\0\0\x1b\0\x03\0\0_pq_.a\0b\0user\0ann\0\0", b"v\0\0\0\x13\0\0\0\0\0\0\0\x01_pq_.a\0"),
    ] {
        let ask = down([known, b"R\0\0\0\x08\0\0\0\x03"].concat());
        let script = [up(startup), ask, up(b"p\0\0\0\x06x\0"), down("E\0\0\0\x0cC28P01\0\0")];
        check(5432, &script, &["-ann"]);
    }
}

#[test]
fn smb_counts_no_refused_ticket() {
    let setup = |status: u32, body: &[u8]| {
        let head = [&b"\xfeSMB@\0\0\0"[..], &status.to_le_bytes(), &[1], &[0; 59]].concat();
        [&((head.len() + body.len()) as u32).to_be_bytes()[..], &head, body].concat()
    };
    let with = |status, expected| {
        check(445, &[up(setup(0, b"a ticket")), down(setup(status, b""))], expected)
    };
    with(0xc000_006d, &[]);
    with(0, &["+"]);
}

#[test]
fn redis_takes_no_other_commands_reply_for_a_login() {
    let with = |requests: &str, replies: String, expected| {
        check(6379, &[up(requests), down(replies)], expected)
    };
    with("AUTH a\r\nQUIT\r\nAUTH b\r\n", format!("{WRONGPASS}+OK\r\n"), &["-"]);
    with("AUTH a\r\nSELECT 1\r\nAUTH b\r\n", format!("{WRONGPASS}+OK\r\n{WRONGPASS}"), &["-", "-"]);
    with(
        "AUTH a\r\nEXEC\r\nAUTH b\r\n",
        format!("{WRONGPASS}*1\r\n+OK\r\n{WRONGPASS}"),
        &["-", "-"],
    );
    with("AUTH a\r\nGET k\r\nAUTH b\r\n", format!("{WRONGPASS}$1\r\nv\r\n+OK\r\n"), &["-", "+"]);
    with("*1\r\n$5\r\nRESET\r\nAUTH a\r\n", format!("+RESET\r\n{WRONGPASS}"), &["-"]);
}

#[test]
fn postgres_goes_on_in_the_clear_and_tells_a_refusal_from_its_own_trouble() {
    let with = |code: &str, expected| {
        let script = [
            up(b"\0\0\0\x08\x04\xd2\x16\x2f"),
            down("N"),
            up(b"\0\0\0\x20\0\x03\0\0database\0user\0user\0ann\0\0"),
            down(b"R\0\0\0\x08\0\0\0\x03"),
            up(b"p\0\0\0\x06x\0"),
            down(format!("E\0\0\0\x0cC{code}\0\0")),
        ];
        check(5432, &script, expected);
    };
    with("28P01", &["-ann"]);
    with("28000", &["-ann"]);
    with("53300", &[]);
}

#[test]
fn redis_pairs_pipelined_tries_with_their_replies() {
    let script = [
        up(
            "*3\r\n$4\r\nauth\r\n$3\r\nannxx$1\r\nx\r\n*0\r\nPING\r\nHELLO 3 AUTH 'b o' x\n  \"AUTH\" y\r\n",
        ),
        down(format!("{WRONGPASS}-NOAUTH Authentication required.\r\n{WRONGPASS}+OK\r\n")),
    ];
    check(6379, &script, &["-ann", "-b o", "+"]);
}

#[test]
fn redis_counts_a_refusal_whose_request_was_hidden_but_not_one_inside_a_value() {
    check(6379, &[up("\"\\x41UTH\" x\r\n"), down(WRONGPASS)], &["-"]);
    let value = format!("-NOAUTH x\r\n${}\r\n\n{WRONGPASS}\r\n", WRONGPASS.len() + 1);
    check(6379, &[down(value)], &[]);
    check(
        6379,
        &[up("AUTH x\r\nQUIT\r\n"), down("-ERR AUTH <password> called without any\r\n+OK\r\n")],
        &[],
    );
}

#[test]
fn a_flood_of_tries_is_bounded() {
    let (readers, user) = (readers(&[]), "u".repeat(300));
    let redis = |_| format!("*3\r\n$4\r\nAUTH\r\n$300\r\n{user}\r\n$1\r\nx\r\n").into_bytes();
    let sip = |number| {
        format!("ACK sip:a\nCSeq: {number}\nAuthorization: username={user}\n\n").into_bytes()
    };
    let smb =
        |_| [&b"\0\0\x01\x69\xffSMB\x73"[..], &[0; 27], &[13], &[0; 28], user.as_bytes()].concat();
    let floods = [(&redis as &dyn Fn(u32) -> Vec<u8>, 4096), (&sip, 256), (&smb, 2048)];
    for (message, remembered) in floods {
        let mut conversation = readers.open(4242);
        for number in 0..9000 {
            conversation.data(&readers, true, &message(number), Default::default(), &mut |_| {});
        }
        let bytes = conversation.memory_bytes();
        assert!((256 * remembered..350 * remembered).contains(&bytes), "{bytes} for {remembered}");
    }
}

#[test]
fn a_login_behind_many_pipelined_ones_keeps_its_verdict() {
    let script = [up("AUTH a\r\n".repeat(101)), down(WRONGPASS.repeat(100) + "+OK\r\n")];
    let found = Player::plain().play(&readers(&[]), 6379, &script);
    assert_eq!(names(&found)[99..], ["-", "+"]);
}

#[test]
fn redis_refuses_pipelined_logins_by_silence() {
    let auth = |user: &str| format!("*3\r\n$4\r\nAUTH\r\n$1\r\n{user}\r\n$1\r\nx\r\n");
    let with = |requests: &[&str], replies: &[&str], expected| {
        let request = |it: &&str| match it.len() {
            1 => auth(it),
            len => format!("*1\r\n${len}\r\n{it}\r\n"),
        };
        let batch = [up(String::from_iter(requests.iter().map(request))), down(replies.concat())];
        for end in [&[Step::Close][..], &[Step::Wait { milliseconds: 1000 }, up("PING\r\n")]] {
            check(6379, &[&batch[..], end].concat(), expected);
        }
    };
    let (ok, no_auth) = ("+OK\r\n", "-NOAUTH Authentication required.\r\n");
    with(&["a", "b", "c"], &[WRONGPASS], &["-a", "-b", "-c"]);
    with(&["PING", "a", "b", "PING"], &[no_auth, no_auth], &["-a", "-b"]);
    with(&["a", "a", "a"], &[WRONGPASS, ok], &["-a", "-a", "+a"]);
    with(&["a", "b", "c"], &[WRONGPASS, ok], &["-a", "-c", "+"]);
    with(&["PING", "a", "QUIT"], &[no_auth, ok], &["-a"]);
    with(&["a", "b", "c", "QUIT"], &[WRONGPASS, ok], &["-a", "-c", "-b"]);
    with(&["PING", "a", "QUIT"], &[no_auth, ok, ok], &["+a"]);
    with(&["a", "b"], &[], &[]);
    let long =
        [up("*1\r\n$4\r\nPING\r\n".to_owned() + &auth("a").repeat(99)), down(no_auth), Step::Close];
    assert!(Player::plain().play(&readers(&[]), 6379, &long).len() > 30);
}
