//! A handshake proves an address only if its two sides have travelled in opposite directions.

use seine_model::EventKind::*;
use seine_model::{Addr, Route};

use crate::harness::*;

const OURS: Addr = Addr::v4(0x0a00_0001);
const MIRROR: Addr = Addr::v4(0x0a00_0002);
const STRANGER: Addr = Addr::v4(0xcb00_7142);
const BRANCH: Addr = Addr::v4(0x0a00_0003);
const OURS_V6: u128 = 0x2001_0db8 << 96;

fn tunnel(sender: Addr, receiver: Addr) -> Route {
    Route::DIRECT.through(sender, receiver)
}

fn carry(talk: &mut Talk, [of_client, of_server]: [Route; 2]) {
    for Sent { header, .. } in &mut talk.trace {
        header.route = if header.src == CLIENT { of_client } else { of_server };
    }
}

fn proofs(talk: &Talk) -> Vec<bool> {
    let mut config = config(&[LoginFailed, OverlapConflict]);
    config.mirrors = vec![MIRROR..=MIRROR];
    config.tunnel_ends =
        vec![OURS..=OURS, BRANCH..=BRANCH, Addr(OURS_V6)..=Addr(OURS_V6 | 1 << 65)];
    talk.run(&config).0.iter().map(|seen| !seen.is_spoofable).collect()
}

#[test]
fn only_a_two_way_tunnel_between_named_ends_or_a_named_mirror_proves() {
    let (inward, outward) = (tunnel(STRANGER, OURS), tunnel(OURS, STRANGER));
    let mirrored = |sender, receiver| tunnel(MIRROR, OURS).through(sender, receiver);
    let [near, next, far] = [1, 2, 1 << 64].map(|host| Addr(OURS_V6 | host));
    let cases = [
        ([Route::DIRECT; 2], true),
        ([tunnel(BRANCH, OURS), tunnel(OURS, BRANCH)], true),
        ([inward, outward], false),
        ([outward, inward], false),
        ([tunnel(BRANCH, OURS); 2], false),
        // A subscriber's own tunnel, within the operator's.
        (
            [
                tunnel(BRANCH, OURS).through(STRANGER, OURS),
                tunnel(OURS, BRANCH).through(OURS, STRANGER),
            ],
            false,
        ),
        ([tunnel(MIRROR, OURS); 2], true),
        ([mirrored(BRANCH, OURS), mirrored(OURS, BRANCH)], true),
        ([mirrored(STRANGER, OURS), mirrored(OURS, STRANGER)], false),
        ([tunnel(near, next), tunnel(next, near)], true),
        ([tunnel(near, far), tunnel(far, near)], true),
        ([inward; 2], false),
        ([Route::DIRECT, inward], false),
        ([inward, Route::DIRECT], false),
        ([inward, tunnel(STRANGER, MIRROR)], false),
        ([tunnel(OURS, OURS); 2], false),
        ([tunnel(near, next); 2], false),
        ([mirrored(STRANGER, OURS); 2], false),
        ([inward.through(MIRROR, OURS); 2], false),
        ([inward.through(STRANGER, OURS), inward.through(OURS, STRANGER)], false),
    ];
    for (nth, (routes, is_proof)) in cases.into_iter().enumerate() {
        for answer_comes_first in [false, true] {
            let mut talk = Talk::tcp(21);
            match answer_comes_first {
                true => talk.flags(DOWN, SYN | ACK).flags(UP, SYN),
                false => talk.flags(UP, SYN).flags(DOWN, SYN | ACK),
            };
            let seq = talk.seq[1];
            talk.say(UP, "NOOP\r\n").send(UP, ACK, seq, b"SYST\r\n");
            talk.say(DOWN, "220 ready\r\n200 ok\r\n").guess("ann").fragment_backwards();
            carry(&mut talk, routes);
            assert_eq!(proofs(&talk), [is_proof; 2], "{nth} {answer_comes_first}");
        }
    }
}

#[test]
fn refusals_prove_no_client_that_has_sent_no_data() {
    let mut talk = Talk::ftp();
    talk.flags(UP, ACK).say(DOWN, "331 go on\r\n530 Login incorrect\r\n");
    carry(&mut talk, [tunnel(STRANGER, OURS), Route::DIRECT]);
    assert_eq!(proofs(&talk), [false]);
}

#[test]
fn forged_replies_take_no_proof_away_and_get_none_without_the_numbers() {
    for (skipped, is_proof) in [(0, true), (5000, false)] {
        let mut talk = Talk::ftp();
        talk.say(UP, "USER ann\r\nPASS x\r\n").say(DOWN, "331 go on\r\n").skip(DOWN, skipped);
        talk.say(DOWN, "530 Login incorrect\r\n").last().header.route = tunnel(STRANGER, OURS);
        assert_eq!(proofs(&talk), [is_proof]);
    }
}

#[test]
fn a_reply_that_overtakes_the_clients_only_data_is_proved() {
    let mut talk = Talk::tcp(80);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
    talk.say(UP, "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n");
    talk.last().header.stamp.time += MS;
    talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n").trace.swap(3, 4);
    assert_eq!(proofs(&talk), [true]);
}

#[test]
fn a_copy_in_a_one_way_tunnel_takes_no_proof_away() {
    for routes in [[tunnel(STRANGER, OURS), Route::DIRECT], [Route::DIRECT, tunnel(STRANGER, OURS)]]
    {
        let mut talk = Talk::tcp(80);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
        talk.say(UP, "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n");
        talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n");
        for sent in std::mem::take(&mut talk.trace) {
            talk.trace.extend(routes.map(|route| Sent {
                header: seine_model::Packet { route, ..sent.header },
                ..sent.clone()
            }));
        }
        assert_eq!(proofs(&talk), [true]);
    }
}

#[test]
fn a_mirror_inside_another_proves_what_it_would_alone() {
    let twice = tunnel(MIRROR, OURS).through(MIRROR, OURS);
    let both_ways = |outer: Route, a, b| [outer.through(a, b), outer.through(b, a)];
    for (routes, is_proof) in [
        (both_ways(twice, BRANCH, OURS), true),
        (both_ways(twice, STRANGER, OURS), false),
        (both_ways(twice, BRANCH, OURS).map(|it| it.through(STRANGER, OURS)), false),
        (both_ways(tunnel(MIRROR, OURS), MIRROR, BRANCH), true),
        ([twice.through(STRANGER, OURS); 2], false),
        (both_ways(twice.through(STRANGER, OURS), STRANGER, OURS), false),
        ([twice.through(MIRROR, OURS).through(STRANGER, OURS); 2], false),
        ([tunnel(STRANGER, OURS).through(MIRROR, OURS); 2], false),
    ] {
        let mut talk = Talk::ftp();
        carry(talk.guess("ann"), routes);
        assert_eq!(proofs(&talk), [is_proof], "{routes:?}");
    }
    let mut talk = Talk::ftp();
    carry(talk.guess("ann"), [twice; 2]);
    assert_eq!(proofs(&talk), [true]);
}
