//! The rules change in the middle of connections.

use fastrand::Rng;
use seine_cluster::Request;
use seine_model::tcp;
use seine_rules::RuleSet;

use super::wires::Wire;
use super::{EAST, stage};
use crate::floods::segment;

const EACH_LOGIN: &str = "rule each_login {
    table logins[addr]: counter within 1h
    on login_failed, login_succeeded {
        logins[client].add()
        alert client, user, logins[client].count
    }
}";
const EACH_HELLO: &str = "rule each_hello { on tls_hello { alert client, server } }";

/// A port, a greeting, and the turns of one guess, which begin with the client's.
const DIALOGUES: [(u16, &str, &[&str]); 6] = [
    (21, "220 ready\r\n", &["USER ann\r\n", "331 go on\r\n", "PASS guess\r\n", "530 no\r\n"]),
    (
        110,
        "+OK POP3 ready\r\n",
        &["USER ann\r\n", "+OK\r\n", "PASS guess\r\n", "-ERR authentication failed\r\n"],
    ),
    (
        143,
        "* OK IMAP4rev1 ready\r\n",
        &["a1 LOGIN ann guess\r\n", "a1 NO [AUTHENTICATIONFAILED] failed\r\n"],
    ),
    (
        25,
        "220 mail ESMTP\r\n",
        &[
            "EHLO x\r\n",
            "250 AUTH PLAIN\r\n",
            "AUTH PLAIN AGFubgBndWVzcw==\r\n",
            "535 5.7.8 no\r\n",
        ],
    ),
    (
        6379,
        "",
        &["*2\r\n$4\r\nAUTH\r\n$5\r\nguess\r\n", "-WRONGPASS invalid username-password pair\r\n"],
    ),
    (
        80,
        "",
        &[
            "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YW5uOmd1ZXNz\r\n\r\n",
            "HTTP/1.1 401 Unauthorized\r\nContent-Length: 4\r\n\r\nno\r\n",
            "GET /logo HTTP/1.1\r\nHost: a\r\n\r\n",
            "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nok\r\n",
        ],
    ),
];

/// Each starts at any time and has its own pace, and half are off their usual port.
fn slow_guessers(rng: &mut Rng) -> Wire {
    let mut wire = Wire::new();
    for nth in 0..600 {
        let (port, greeting, guess) = DIALOGUES[nth % DIALOGUES.len()];
        let port = if rng.bool() { port } else { 7_777 };
        let ends = [(0x0a33_0001 + nth as u32, 41_000), (0x0acb_0001, port)];
        let (mut at, pace, mut next) =
            (12.0 * rng.f64(), 0.005 * 400f64.powf(rng.f64()), [100, 500]);
        let turns =
            ["", "", "", greeting].into_iter().chain(guess.iter().copied().cycle().take(24));
        for (turn, text) in turns.enumerate() {
            let (own, other) = (turn % 2, 1 - turn % 2);
            let flags = [tcp::SYN, tcp::SYN | tcp::ACK, tcp::ACK][turn.min(2)];
            let frame =
                segment([ends[own], ends[other]], flags, [next[own], next[other]], text.as_bytes());
            next[own] += text.len() as u32 + u32::from(turn < 2);
            wire.push((at, vec![frame]));
            at += if turn < 2 { 0.002 } else { pace * rng.f64() };
        }
    }
    wire
}

fn rules(texts: &[&str]) -> RuleSet {
    let scans = RuleSet::builtin().files.into_iter().filter(|(name, _)| name.contains("scans"));
    RuleSet::from_files(scans.chain([("own.seine".into(), texts.concat())]).collect())
}

fn assert_logins_can_be_dropped_and_added_again(staying: &str) {
    stage(3, 2, [slow_guessers(&mut Rng::with_seed(1))]).play(|scene| {
        scene.request(Request::SetRules(rules(&[EACH_LOGIN, staying])));
        scene.writer(EAST);
        for (second, logins) in [(2.0, ""), (2.3, EACH_LOGIN), (5.0, ""), (9.0, EACH_LOGIN)] {
            scene.at(second);
            scene.request(Request::SetRules(rules(&[logins, staying])));
        }
        scene.assert_is_whole();
        let status = scene.run.status();
        assert!(status.rules.version == 6 && status.alerts > 1_000, "{status:?}");
    });
}

#[test]
fn logins_that_are_dropped_and_soon_added_again_give_the_references_alerts() {
    assert_logins_can_be_dropped_and_added_again("");
}

#[test]
fn so_they_do_while_another_rule_goes_on_reading_streams() {
    assert_logins_can_be_dropped_and_added_again(EACH_HELLO);
}
