//! One rule holds after a gap in every protocol: a refusal counts, and a success waits for its proof.

use crate::harness::*;

/// The messages of a client that gives every command the same tag.
struct Dialect {
    port: u16,
    greeting: &'static str,
    /// As `a`, with what the server says before its verdict.
    login: [Vec<u8>; 2],
    /// The reply that lets it in. Another command can get the same.
    yes: Vec<u8>,
    no: Vec<u8>,
}

fn dialects() -> Vec<Dialect> {
    let text = |port, greeting, login: [&str; 2], yes: &str, no: &str| Dialect {
        port,
        greeting,
        login: login.map(Vec::from),
        yes: format!("{yes}\r\n").into(),
        no: format!("{no}\r\n").into(),
    };
    let http = |status| format!("HTTP/1.1 {status} x\r\nContent-Length: 0\r\n");
    let ldap = |code| vec![0x30, 12, 2, 1, 1, 0x61, 7, 10, 1, code, 4, 0, 4, 0];
    let bind = b"\x30\x0e\x02\x01\x01\x60\x09\x02\x01\x03\x04\x01a\x80\x01x".into();
    let smb = |status: u32| {
        let rest = [&[0; 23][..], &[13], &[0; 28], b"a", &[0; 6]].concat();
        [&b"\0\0\0\x44\xffSMB\x73"[..], &status.to_le_bytes(), &rest].concat()
    };
    let (get, pass) =
        ("GET / HTTP/1.1\r\nAuthorization: Basic YTp4\r\n\r\n", "USER a\r\nPASS x\r\n");
    vec![
        text(21, "220 Hi\r\n", [pass, "331 Go\r\n"], "230 In", "530 Login incorrect."),
        text(25, "220 Hi\r\n", ["AUTH PLAIN AGEAeA==\r\n", ""], "235 In", "535 No"),
        text(80, "", [get, ""], &http(200), &http(401)),
        text(110, "+OK Hi\r\n", ["APOP a x\r\n", ""], "+OK In", "-ERR [AUTH] No"),
        text(143, "* OK Hi\r\n", ["t LOGIN a x\r\n", ""], "t OK", "t NO [AUTHENTICATIONFAILED]"),
        text(6379, "", ["*3\r\n$4\r\nAUTH\r\n$1\r\na\r\n$1\r\nx\r\n", ""], "+OK", "-WRONGPASS x"),
        Dialect { port: 389, greeting: "", login: [bind, vec![]], yes: ldap(0), no: ldap(49) },
        Dialect {
            port: 445,
            greeting: "",
            login: [smb(0), vec![]],
            yes: smb(0),
            no: smb(0xc000_006d),
        },
    ]
}

/// In `steps`, `L` is a login, `y` and `n` are replies, `>` and `<` gaps, `_` a rest and `.` a close.
#[track_caller]
fn check_all(steps: &str, expected: &[&str], except: &[u16]) {
    for Dialect { port, greeting, login: [login, prompt], yes, no } in dialects() {
        let script = steps.chars().flat_map(|step| match step {
            'L' => vec![up(&login)],
            'y' => vec![down([&prompt[..], &yes].concat())],
            'n' => vec![down([&prompt[..], &no].concat())],
            '>' => vec![gap_up(20)],
            '<' => vec![gap_down(20)],
            '_' => vec![Step::Wait { milliseconds: 1000 }],
            _ => vec![Step::Close; 2],
        });
        let greeting = (!greeting.is_empty()).then(|| down(greeting));
        let script = Vec::from_iter(greeting.into_iter().chain(script));
        let mut player = Player { thins: true, reloads: steps.len() < 99, ..Player::plain() };
        let found = player.play(&readers(&[]), port, &script);
        assert!(except.contains(&port) || names(&found) == expected, "{port} {steps}: {found:?}");
    }
}

#[test]
fn a_success_after_a_gap_is_reported_once_both_ends_rest() {
    check_all("LnL<Ly", &["-a", "+?a"], &[]);
    check_all("LnL<Ly.", &["-a", "+?a", "+a"], &[]);
    check_all("LnL<Ly_Ly", &["-a", "+?a", "+a", "+a"], &[]);
    check_all("Ln>y_Ln_Ly", &["-a", "-a", "+a"], &[]);
}

#[test]
fn the_reply_to_a_missed_command_lets_nobody_in() {
    check_all("Ln>Lyn.", &["-a", "+?a", "-a"], &[]);
    // Nothing has shown that this client pipelines, and HTTP challenges a request without credentials alike.
    check_all("Ln>yLyn.", &["-a", "+?a", "-a"], &[80]);
}

#[test]
fn a_refusal_of_a_missed_login_counts_where_no_other_command_gets_it() {
    check_all("Ln>n", &["-a", "-"], &[80]);
    check_all("Lnn>", &["-a", "-"], &[80]);
}

#[test]
fn a_login_among_two_thousand_pipelined_ones_keeps_its_verdict() {
    for place in [0, 1000, 1999] {
        let (mut replies, mut expected) = (vec!["n"; 2000], vec!["-a"; 2000]);
        (replies[place], expected[place]) = ("y", "+a");
        // Redis reports it after the rest of its batch.
        let except = if place == 1000 { &[6379][..] } else { &[] };
        check_all(&("L".repeat(2000) + &replies.concat()), &expected, except);
    }
}

#[test]
fn so_does_one_for_which_the_queue_has_no_room() {
    for place in [0, 5000, 9999] {
        let (mut replies, mut expected) = (vec!["n"; 10_000], vec!["-a"; 10_000]);
        (replies[place], expected[place]) = ("y", "+a");
        let except = if place == 5000 { &[6379][..] } else { &[] };
        check_all(&("L".repeat(10_000) + &replies.concat()), &expected, except);
    }
}
