//! A connection is read alike though its start comes late, through a slower tap.

use seine_model::EventKind::*;

use crate::dialogues;
use crate::harness::*;
use crate::order::pipelined;

const LAGS_US: [u64; 6] = [100, 1500, 3500, 30_000, 99_000, 240_000];

fn scenes() -> Vec<(String, Vec<Sent>)> {
    let mut all = Vec::from_iter(dialogues::all().into_iter().map(|it| (it.0.into(), it.1.trace)));
    for (port, ahead) in [21, 25, 80, 110, 4444].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        all.push((format!("{ahead} ahead on {port}"), pipelined(port, (1, ahead), 1)));
    }
    all
}

/// Each frame passes the taps that `taps` names. The second stamps it later, and adds `shift` to the client's numbers.
fn findings(
    trace: &[Sent],
    (lag_us, shift): (u64, u32),
    mut taps: impl FnMut(usize) -> [bool; 2],
) -> Vec<String> {
    let mut seen = Vec::new();
    for (nth, sent) in trace.iter().enumerate() {
        let [is_at_first, is_at_second] = taps(nth);
        let mut copy = sent.clone();
        (copy.header.stamp.time, copy.header.stamp.source) =
            (copy.header.stamp.time + 1000 * lag_us, 1);
        crate::copies::renumber(&mut copy, shift);
        seen.extend([is_at_first.then(|| sent.clone()), is_at_second.then_some(copy)]);
    }
    let mut seen = Vec::from_iter(seen.into_iter().flatten());
    seen.sort_by_key(|sent| sent.header.stamp);
    let kinds = [LoginFailed, LoginSucceeded, ShortSession, LongSession, TlsHello, StreamAnomaly];
    let (config, end) = (config(&kinds), 1_000_000 * MS);
    let shipped = Vec::from_iter(seen.iter().map(|sent| sent.shipped(&config)));
    let events = whole(&config, &seen, end).0;
    assert_eq!(whole(&config, &shipped, end).0, events);
    let mut found =
        Vec::from_iter(events.iter().map(|it| format!("{:?} {}", it.kind, it.text.escape_ascii())));
    found.sort();
    found
}

/// `taps` is told each frame's number, and that of the frame at which something changes.
fn check(taps: impl Fn(usize, usize) -> [bool; 2]) {
    let mut wrong = Vec::new();
    for (name, trace) in scenes() {
        let once = findings(&trace, (0, 0), |_| [true, false]);
        for (at, lag_us) in (1..trace.len()).flat_map(|at| LAGS_US.map(|lag| (at, lag))) {
            let found = findings(&trace, (lag_us, 0), |nth| taps(nth, at));
            if found != once {
                wrong.push(format!("{name}, at {at}, {lag_us} us: {found:?}, not {once:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_route_may_move_to_a_tap_with_earlier_stamps_at_any_frame() {
    check(|nth, at| [nth >= at, nth < at]);
}

#[test]
fn or_to_one_with_later_stamps() {
    check(|nth, at| [nth < at, nth >= at]);
}

#[test]
fn the_earlier_tap_may_start_at_any_frame() {
    check(|nth, at| [nth >= at, true]);
}

#[test]
fn a_firewalls_copy_counts_once_whatever_data_the_earlier_tap_misses() {
    let shift = (240_000, 1_234_567_890);
    for (name, trace) in scenes() {
        let once = findings(&trace, (0, 0), |_| [true, false]);
        for missed in (0..trace.len()).filter(|&nth| trace[nth].header.len > 0).take(4) {
            let twice = findings(&trace, shift, |nth| [nth != missed, true]);
            assert_eq!(twice, once, "{name} without frame {missed}");
        }
    }
}

/// Rules let a login excuse a refusal that shows so much later, and know a verdict's copy for twice as long.
#[test]
fn a_verdict_with_no_handshake_is_one_skew_late_in_every_protocol() {
    let mut talk = Talk::tcp(21);
    assert_eq!(talk.say(DOWN, "220 ready\r\n").guess("ann").guesses(), ["ann@250"]);
    assert_eq!(talk.at(251).guess("bob").guesses(), ["ann@250", "bob@251"]);
    for port in [80, 8123] {
        let mut talk = Talk::tcp(port);
        talk.say(UP, "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n");
        assert_eq!(talk.at(1).say(DOWN, "HTTP/1.1 401 No\r\n\r\n").guesses(), ["a@250"]);
    }
}

#[test]
fn a_syn_that_is_forged_in_the_wait_hides_no_success() {
    for (behind, has_junk) in [(1, false), (5000, false), (5000, true)] {
        let mut talk = Talk::tcp(21);
        let origin = talk.seq[1].wrapping_sub(behind);
        talk.say(UP, "NOOP  \r\n").send(UP, SYN, origin.wrapping_sub(1), &[]);
        if has_junk {
            talk.send(UP, ACK, origin, b"NOOP\r\n");
        }
        talk.say(DOWN, "200 ok\r\n")
            .guess("bob")
            .say(UP, "USER bob\r\n")
            .say(DOWN, "331 go on\r\n");
        talk.say(UP, "PASS x\r\n").say(DOWN, "230 in\r\n");
        assert_eq!(crate::order::logins(talk.trace), ["-bob", "+bob"], "{behind} {has_junk}");
    }
}
