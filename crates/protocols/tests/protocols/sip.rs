use seine_model::{Packet, proto};
use seine_protocols::{Context, Conversation, Readers};

use crate::harness::*;

/// Reads each step as a datagram, and checks that it reads the same when thinned and saved.
pub fn over_udp(port: u16, script: &[Step]) -> Vec<String> {
    over_udp_with(&readers(&[]), port, script)
}

pub fn over_udp_with(readers: &Readers, port: u16, script: &[Step]) -> Vec<String> {
    let [whole, thinned] = [false, true].map(|thins| {
        let (mut conversation, mut context, mut found) =
            (Conversation::default(), Context::default(), Vec::new());
        for step in script {
            match *step {
                Step::Wait { milliseconds } => context.now += milliseconds * 1_000_000,
                Step::Data { from_client, ref bytes } => {
                    let packet = Packet { proto: proto::UDP, ..segment(port, from_client, bytes) };
                    let payload = &if thins { Tap::new().thin(packet) } else { bytes.clone() };
                    let datagram = (&Packet { payload, ..packet }, from_client);
                    readers.datagram(datagram.0, context.key, &mut |finding| {
                        found.push(describe(finding))
                    });
                    readers.related_datagram(
                        &mut conversation,
                        datagram,
                        context,
                        &mut |_, _| None,
                        &mut |finding| found.push(describe(finding)),
                    );
                    conversation = postcard::from_bytes(&saved(&conversation)).unwrap();
                }
                _ => {}
            }
        }
        found
    });
    assert_eq!(whole, thinned);
    whole
}

#[track_caller]
fn check_both(script: &[Step], expected: &[&str]) {
    assert_eq!(over_udp(5060, script), expected);
    check(5060, script, expected);
}

fn request(number: u32, headers: &str) -> Step {
    up(format!(
        "REGISTER sip:a SIP/2.0\r\nVia: x\r\nCall-ID: c\r\nCSeq: {number} REGISTER\r\n{headers}\r\n"
    ))
}

fn answer(number: u32, user: &str, nonce: &str) -> Step {
    request(
        number,
        &format!(
            "Authorization: Digest username=\"{user}\",nonce=\"{nonce}\",response=\"{number}\"\r\n"
        ),
    )
}

fn response(number: u32, status: u16, headers: &str) -> Step {
    down(format!("SIP/2.0 {status} x\r\nCall-ID: c\r\nCSeq: {number} REGISTER\r\n{headers}\r\n"))
}

fn challenge(number: u32, nonce: &str) -> Step {
    response(number, 401, &format!("WWW-Authenticate: Digest nonce=\"{nonce}\"\r\n"))
}

#[test]
fn the_first_challenge_is_no_failure_but_a_second_is() {
    let script = [
        request(1, ""),
        challenge(1, "a"),
        answer(2, "ann", "a"),
        challenge(2, "b"),
        answer(3, "bob", "b"),
        response(3, 100, ""),
        response(3, 403, ""),
        answer(4, "cy", "b"),
        response(4, 200, ""),
    ];
    check_both(&script, &["-ann", "-bob", "+cy"]);
}

#[test]
fn a_phone_that_starts_with_its_last_nonce_has_not_failed() {
    let register = |number, old, new| {
        [
            answer(number, "ann", old),
            challenge(number, new),
            answer(number + 1, "ann", new),
            response(number + 1, 200, ""),
        ]
    };
    check_both(&[register(1, "a", "b"), register(3, "b", "c")].concat(), &["+ann", "+ann"]);
    let stale = response(2, 401, "WWW-Authenticate: Digest nonce=\"b\", stale=true\r\n");
    check_both(&[challenge(1, "a"), answer(2, "ann", "a"), stale], &[]);
    let later = Step::Wait { milliseconds: 40_000 };
    check_both(&[challenge(1, "a"), later, answer(2, "ann", "a"), challenge(2, "b")], &[]);
}

#[test]
fn guesses_with_one_old_nonce_count_from_the_second() {
    let guess = |number| [answer(number, "ann", "old"), challenge(number, "new")];
    check_both(&[guess(1), guess(2), guess(3)].concat(), &["-ann", "-ann"]);
}

#[test]
fn a_registrars_challenge_after_a_proxys_is_no_failure() {
    let of_proxy = response(1, 407, "Proxy-Authenticate: Digest nonce=\"a\"\r\n");
    let to_proxy = request(2, "Proxy-Authorization: Digest username=ann, nonce=a, response=1\r\n");
    check_both(&[of_proxy, to_proxy, challenge(2, "b")], &[]);
}

#[test]
fn a_retransmission_or_a_servers_fault_is_no_try() {
    let (asked, refused) = (answer(1, "ann", "a"), response(1, 403, ""));
    check_both(&[asked.clone(), asked.clone(), refused.clone(), asked, refused], &["-ann"]);
    check_both(&[answer(1, "ann", "a"), response(1, 503, ""), response(2, 403, "")], &[]);
}

#[test]
fn a_call_is_judged_as_a_registration_is() {
    let message = |start, more| format!("{start}\r\ni: c\r\nCSeq: 1 INVITE\r\n{more}\r\n");
    let call = message("INVITE sip:a SIP/2.0", "Authorization: Digest username=ann, nonce=a\r\n");
    check_both(&[up(&call), down(message("SIP/2.0 403 x", ""))], &["-ann"]);
    let again = message("SIP/2.0 401 x", "WWW-Authenticate: Digest nonce=b\r\n");
    check_both(&[challenge(9, "a"), up(&call), down(again)], &["-ann"]);
}

#[test]
fn what_is_forbidden_to_a_user_who_was_let_in_is_no_wrong_password() {
    let judged = |number, user, status| [answer(number, user, "a"), response(number, status, "")];
    let script = [(1, "ann", 200), (2, "ann", 403), (3, "bob", 403), (4, "bob", 403)];
    let mut script = script.map(|(number, user, status)| judged(number, user, status)).concat();
    script.insert(2, Step::Wait { milliseconds: 9_000_000 });
    check_both(&script, &["+ann", "-bob", "-bob"]);
}

#[test]
fn a_close_before_any_data_hides_nothing() {
    let script = [Step::Close, up("\r\n"), answer(1, "ann", "a"), response(1, 403, "")];
    check(5060, &script, &["-ann"]);
}

#[test]
fn headers_may_be_short_folded_and_spaced_and_bodies_are_skipped() {
    let body = "SIP/2.0 200 x\r\ni: c\r\nCSeq: 1 REGISTER\r\n\r\n";
    let script = [
        up("\r\n\r\n"),
        up(
            "register SIP:a SIP/2.0\nI :c\ncseq:\t001  REGISTER\nauthorization :\n\tdigest\n username = \"ann\"\n\n",
        ),
        down(format!("SIP/2.0 100 x\r\nl: {}\r\n\r\n{body}", body.len())),
        response(1, 403, ""),
    ];
    check_both(&script, &["-ann"]);
}

#[test]
fn any_datagram_reads_the_same_when_thinned() {
    let words = Vec::from_iter(
        "\r\n|\n|\r| |\t|x|i|:|\nCSeq: 1 REGISTER|\nCall-ID: c|\nAuthorization:| username=a| response=|b|\nWWW-Authenticate: nonce=n| nonce=n"
            .split('|'),
    );
    let (mut rng, mut found) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..3000 {
        let datagram = |start| {
            String::from_iter(
                [start]
                    .into_iter()
                    .chain((0..rng.u8(..10)).map(|_| words[rng.usize(..words.len())])),
            )
        };
        let [first, second, third] = ["SIP/2.0 401", "INVITE sip:", "SIP/2.0 403"].map(datagram);
        found += over_udp(5060, &[down(first), up(second), down(third)]).len();
    }
    assert!(found > 30, "{found}");
}

#[test]
fn a_response_says_whether_its_user_exists() {
    let cases: [(&str, &str, &str, &[&str]); 9] = [
        ("404", "REGISTER", "To: <sip:100@a>;tag=b@c", &["?100"]),
        ("484", "invite", "t: \"<sip:x@y>\"\r\n <SIPS:9011@a>", &["?9011"]),
        ("404", "INVITE", "To: <tel:+4420;ext=1>", &["?+4420"]),
        ("401", "REGISTER", "To: sip:100@a", &["??100"]),
        ("180", "INVITE", "To: <sip:100@a>", &["=100"]),
        ("486", "INVITE", "To: <sip:100@a>", &["=100"]),
        ("503", "INVITE", "To: <sip:100@a>", &[]),
        ("200", "BYE", "To: <sip:100@a>", &[]),
        ("404", "OPTIONS", "To: <sip:a>", &[]),
    ];
    for (status, method, to, expected) in cases {
        let response =
            format!("SIP/2.0 {status} Text\r\nVia: x\r\n{to}\r\nCSeq: 1 {method}\r\n\r\n");
        let script = [down(response)];
        assert_eq!(over_udp_with(&user_readers(), 5060, &script), expected, "{to}");
        check_with(&user_readers(), 5060, &script, expected);
    }
}

#[test]
fn a_challenge_is_met_by_an_answer_to_it_that_the_server_may_have_taken() {
    let check = |nonce, status, expected: &[&str]| {
        let to = "To: <sip:100@a>\r\n";
        let mut script = vec![challenge(1, "a")];
        for nth in [2, 3] {
            script.extend([answer(nth, "ann", nonce), response(nth, status, to)]);
        }
        assert_eq!(over_udp_with(&user_readers(), 5060, &script), expected.repeat(2));
        check_with(&user_readers(), 5060, &script, &expected.repeat(2));
    };
    for (status, expected) in [(100, "=?100"), (302, "=?100"), (503, "=?100"), (403, "??100")] {
        check("a", status, &[expected]);
    }
    [100, 483, 503].into_iter().for_each(|status| check("made up", status, &[]));
    [400, 483].into_iter().for_each(|status| check("a", status, &[]));
}

#[test]
fn a_nonce_from_elsewhere_puts_off_a_client_until_it_meets_a_challenge() {
    let found = |script: &[Step]| {
        use seine_model::EventKind::{ChallengeMet, LoginPutOff};
        over_udp_with(&readers_of(&[LoginPutOff, ChallengeMet]), 5060, script)
    };
    let foreign = |nth: u32| [answer(nth, "ann", &format!("old{nth}")), challenge(nth, "new")];
    assert_eq!(found(&[foreign(1), foreign(2)].concat()), ["~ann"; 2]);
    let around = |nonce, status| {
        found(
            &[foreign(1), [answer(2, "ann", nonce), response(2, status, "")], foreign(3)].concat(),
        )
    };
    assert_eq!(around("new", 200), ["~ann", "^ann"]);
    for (nonce, status) in [("new", 100), ("new", 302), ("new", 503), ("other", 302)] {
        assert_eq!(around(nonce, status), ["~ann", "^ann", "~ann"]);
    }
    assert_eq!(around("other", 483), ["~ann"; 2]);
    assert_eq!(around("new", 483), ["~ann", "^ann", "!^ann", "~ann"]);
}
