//! Contacts, and what a pair's history makes of them and of logins.

use fastrand::Rng;
use seine_flow::Config;
use seine_model::EventKind::*;
use seine_model::{Limits, Needs, SECOND, proto};

use crate::harness::*;
use crate::random;

/// Each event with the names of its marks, as `made answered@30`.
fn contacts(talk: &Talk) -> Vec<String> {
    contacts_for(true, talk)
}

fn contacts_for(scores: bool, talk: &Talk) -> Vec<String> {
    let describe = |seen: &Seen| {
        let kind = seen.kind.name().trim_start_matches("contact_");
        format!("{}@{}", [&[kind], &seen.marks[..]].concat().join(" "), seen.moment.time / MS)
    };
    let needs = Needs { scores, ..needs(&[ContactMade, ContactMissed, ContactLost]) };
    talk.run(&Config::new(&needs).unwrap()).0.iter().map(describe).collect()
}

fn tcp(script: impl Fn(&mut Talk) -> &mut Talk) -> Vec<String> {
    contacts(script(&mut Talk::tcp(7000)))
}

fn udp(packets: &[(u64, bool)]) -> Vec<String> {
    let mut talk = Talk::new(proto::UDP, 7000);
    packets.iter().for_each(|&(ms, up)| _ = talk.at(ms).flags(up, 0));
    contacts(&talk)
}

fn connect(talk: &mut Talk, ms: u64) -> &mut Talk {
    talk.ends.client_port += 1;
    talk.at(ms).flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK)
}

#[test]
fn a_handshake_is_a_contact_in_whichever_order_taps_show_it() {
    let [syn, answer, ack] = [(UP, SYN), (DOWN, SYN | ACK), (UP, ACK)];
    for steps in [[syn, answer, ack], [answer, syn, ack], [syn, ack, answer]] {
        let found = tcp(|talk| steps.iter().fold(talk, |talk, step| talk.flags(step.0, step.1)));
        assert_eq!(found, ["made answered@1000"], "{steps:?}");
    }
}

#[test]
fn a_service_is_remembered_while_the_epoch_of_deadlines_moves_on() {
    for start in [0, (1 << 33) - 20_000, (5 << 33) - 40_000] {
        let found = tcp(|talk| {
            [0, 30_000, 59_999, 60_000].iter().fold(talk, |talk, ms| connect(talk, start + ms))
        });
        assert_eq!(found, [1000, 61_000].map(|ms| format!("made answered@{}", start + ms)));
    }
}

#[test]
fn a_service_is_remembered_while_a_session_with_it_lasts() {
    let after_an_hour = |has_handshake: bool, senders: &[bool], pause_ms: u64| {
        let mut talk = Talk::tcp(7000);
        if has_handshake {
            connect(&mut talk, 0);
        }
        (0..4).for_each(|nth| _ = talk.at(nth * 5).flags(UP, ACK));
        for ms in (30_000..=3_600_000).step_by(30_000) {
            senders.iter().for_each(|&up| _ = talk.at(ms).flags(up, ACK));
        }
        talk.ends.client_port += 1;
        contacts(talk.at(3_600_000 + pause_ms).flags(UP, SYN)).pop().unwrap()
    };
    assert_eq!(after_an_hour(true, &[UP, DOWN], 500_000), "lost@4101000");
    assert_eq!(after_an_hour(false, &[UP, DOWN], 500_000), "lost@4101000");
    assert_eq!(after_an_hour(true, &[UP, DOWN], 600_000), "missed@4201000");
    // A flow that is met in mid-stream shows no service unless that answers.
    assert_eq!(after_an_hour(false, &[UP], 1000), "missed@3602000");
}

#[test]
fn half_a_handshake_is_a_miss() {
    assert_eq!(tcp(|t| t.flags(UP, SYN)), ["missed@1000"]);
    assert_eq!(tcp(|t| t.flags(UP, SYN).at(5).flags(DOWN, RST | ACK)), ["missed refused@1000"]);
    assert_eq!(
        tcp(|t| t.flags(UP, SYN).flags(DOWN, SYN | ACK).at(5).flags(UP, RST)),
        ["missed refused@1000"]
    );
    assert_eq!(tcp(|t| t.flags(UP, SYN).flags(DOWN, SYN | ACK)), ["missed@1000"]);
    assert_eq!(tcp(|t| t.flags(DOWN, SYN | ACK).at(5).flags(UP, SYN)), ["missed@1005"]);
    let acks = tcp(|t| (0..9).fold(t.flags(UP, SYN), |t, _| t.flags(UP, ACK)).flags(UP, RST));
    assert_eq!(acks, ["missed followed_up@1000"]);
    assert!(tcp(|t| t.flags(DOWN, SYN | ACK).flags(UP, RST)).is_empty(), "backscatter");
}

#[test]
fn a_health_check_is_a_contact_though_its_answer_passes_no_tap() {
    for rest in [&[RST | ACK][..], &[ACK, RST | ACK], &[ACK, FIN | ACK, ACK]] {
        let found = tcp(|t| rest.iter().fold(t.flags(UP, SYN), |t, &flags| t.flags(UP, flags)));
        assert_eq!(found, ["made@1000"], "{rest:?}");
    }
    let refused = tcp(|t| t.flags(UP, SYN).flags(UP, RST | ACK).flags(DOWN, RST | ACK));
    assert_eq!(refused, ["missed refused@1000"]);
}

#[test]
fn a_late_answer_takes_the_miss_back() {
    let answer = |t: &mut Talk| _ = t.at(3200).flags(DOWN, SYN | ACK).flags(UP, ACK);
    for retries in [&[][..], &[1020], &[1020, 3020]] {
        let mut talk = Talk::tcp(7000);
        talk.flags(UP, SYN);
        retries.iter().for_each(|&ms| _ = talk.at(ms).flags(UP, SYN));
        answer(&mut talk);
        assert_eq!(contacts(&talk).last().unwrap(), "made answered late@3200");
    }
    assert_eq!(udp(&[(0, UP), (1500, DOWN)]), ["missed@1000", "made answered late@1500"]);
    let one_way = tcp(|t| t.flags(UP, SYN).at(1500).flags(UP, ACK).say(UP, "hello"));
    assert_eq!(one_way, ["missed@1000", "made late@1500"]);
}

#[test]
fn a_conversation_that_goes_on_is_a_contact_with_no_answer_seen() {
    assert_eq!(tcp(|t| t.flags(UP, SYN).flags(UP, ACK).at(40).say(UP, "hello")), ["made@1000"]);
    assert_eq!(udp(&[0, 20, 40].map(|ms| (ms, UP))), ["missed@1000"]);
    assert_eq!(udp(&[0, 20, 40, 60].map(|ms| (ms, UP))), ["made@1000"]);
    let mut pings = Talk::new(proto::ICMP, 0);
    (0..9).for_each(|_| _ = pings.flags(UP, 8));
    assert_eq!(contacts(&pings), ["missed@1000"]);
}

#[test]
fn a_lone_segment_is_a_stray_miss_and_a_connection_in_mid_stream_is_nothing() {
    assert_eq!(tcp(|t| t.flags(UP, ACK)), ["missed stray@1000"]);
    assert_eq!(tcp(|t| t.flags(UP, FIN | ACK).at(5).flags(DOWN, RST)), ["missed stray refused@5"]);
    assert!(tcp(|t| t.flags(UP, ACK).flags(DOWN, ACK)).is_empty());
    assert!(tcp(|t| (0..4).fold(t, |t, nth| t.at(nth * 5).flags(UP, ACK))).is_empty());
    assert_eq!(
        tcp(|t| (0..4).fold(t, |t, nth| t.at(nth).flags(UP, ACK))),
        ["missed stray@1000"],
        "copies"
    );
}

#[test]
fn a_service_is_reported_once_a_minute_and_its_outage_is_no_miss() {
    let again = tcp(|t| [0, 30_000, 59_999, 60_000, 90_000].into_iter().fold(t, connect));
    assert_eq!(again, ["made answered@1000", "made answered@61000"]);
    let outage = tcp(|talk| {
        [50_000, 600_000, 1_259_999, 1_920_000].into_iter().fold(connect(talk, 0), |talk, ms| {
            talk.ends.client_port += 1;
            talk.at(ms).flags(UP, SYN)
        })
    });
    assert_eq!(outage, ["made answered@1000", "lost@51000", "missed@1921000"]);
}

#[test]
fn a_service_is_remembered_for_ten_minutes_after_its_last_use() {
    let after = |visits: &[u64], ms| {
        let mut talk = Talk::tcp(7000);
        visits.iter().for_each(|&ms| _ = connect(&mut talk, ms));
        talk.ends.client_port += 1;
        contacts(talk.at(ms).flags(UP, SYN)).pop().unwrap()
    };
    assert_eq!(after(&[0], 659_999), "lost@660999");
    assert_eq!(after(&[0, 59_999], 660_000), "missed@661000");
    assert_eq!(after(&[0, 60_000], 660_000), "lost@661000");
}

#[test]
fn a_miss_at_a_port_that_its_owner_has_announced_is_none() {
    for (up, line) in [
        (DOWN, "227 Entering Passive Mode (192,0,2,1,181,83).\r\n"),
        (DOWN, "227 =192, 0, 2, 1, 181, 83\r\n"),
        (DOWN, "229 Entering Extended Passive Mode (|||46419|)\r\n"),
        (UP, "PORT 192,0,2,9,181,83\r\n"),
        (UP, "eprt |2|2001:db8::1|46419|\r\n"),
    ] {
        let after = |tries_up: bool, port: u16, answers: bool| {
            let mut talk = Talk::ftp();
            talk.say(up, line).at(2000);
            (talk.ends.client_port, talk.ends.server_port) =
                if tries_up { (20, port) } else { (port, 20) };
            talk.flags(tries_up, SYN);
            if answers {
                talk.flags(!tries_up, SYN | ACK).flags(tries_up, ACK);
            }
            contacts(&talk).split_off(1)
        };
        assert_eq!(after(!up, 46_419, false), [""; 0], "{line}");
        assert_eq!(after(!up, 46_419, true), ["made answered@3000"], "{line}");
        assert_eq!(after(!up, 46_420, false), ["missed@3000"], "another port: {line}");
        assert_eq!(after(up, 46_419, false), ["missed@3000"], "nobody invites itself: {line}");
    }
}

#[test]
fn a_datagram_is_refused_if_its_target_says_that_the_port_is_closed() {
    let told = |ttl: u8, target: u8, port: u16| {
        let mut talk = Talk::new(proto::UDP, 50_000);
        talk.flags(UP, 0);
        (talk.ends.proto, talk.ends.client_port, talk.ends.server_port) = (proto::ICMP, 0, 0);
        let ip = [0x45, 0, 0, 28, 0, 0, 0, 0, ttl, 17, 0, 0, 192, 0, 2, 9, 192, 0, 2, target];
        let quote = [&ip[..], &40_000u16.to_be_bytes(), &port.to_be_bytes(), &[9; 99]].concat();
        contacts(talk.at(20).send(DOWN, 3, 0, &quote))
    };
    assert_eq!(told(50, 1, 50_000), ["missed refused@1000"]);
    for (ttl, target, port) in [(2, 1, 50_000), (50, 2, 50_000), (50, 1, 50_001)] {
        assert_eq!(told(ttl, target, port), ["missed@1000"]);
    }
}

#[test]
fn only_scores_wait_for_answers_and_refusals() {
    let at_once =
        |script: fn(&mut Talk) -> &mut Talk| contacts_for(false, script(&mut Talk::tcp(7000)));
    assert_eq!(at_once(|t| connect(t, 5)), ["made answered@5"]);
    assert_eq!(at_once(|t| t.flags(UP, SYN).at(5).flags(DOWN, RST)), ["missed refused@5"]);
    let half_open = at_once(|t| t.flags(UP, SYN).flags(DOWN, SYN | ACK).at(5).flags(UP, RST));
    assert_eq!(half_open, ["missed refused@5"]);
}

#[test]
fn an_abort_that_acknowledges_the_answer_is_a_contact() {
    let found = tcp(|t| t.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, RST | ACK));
    assert_eq!(found, ["made answered@1000"]);
    let too_late = tcp(|t| t.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, RST).flags(UP, ACK));
    assert_eq!(too_late, ["missed refused@1000"]);
}

#[test]
fn a_reset_that_no_host_would_send_is_a_stray_try() {
    for flags in [SYN | RST, FIN | RST | ACK, 0x3f] {
        assert_eq!(tcp(|t| t.flags(UP, flags)).len(), 1, "{flags}");
    }
    assert!(tcp(|t| t.flags(UP, RST | ACK)).is_empty());
}

#[test]
fn a_flow_that_ends_before_its_timer_is_still_reported() {
    let replaced = tcp(|t| t.flags(UP, SYN).flags(DOWN, RST).at(9).flags(UP, SYN | ACK));
    assert_eq!(replaced, ["missed refused@9"]);
    let copied = tcp(|t| connect(t, 0).flags(UP, RST).at(9).flags(UP, SYN));
    assert_eq!(copied, ["made answered@1000"]);
    let reused = tcp(|t| connect(t, 0).flags(UP, RST).at(250).flags(UP, SYN));
    assert_eq!(reused, ["made answered@250", "lost@1250"]);
    let limits = Limits { linger: SECOND / 2, ..Limits::default() };
    let config = Config::new(&Needs { limits, scores: true, ..needs(&[ContactMissed]) }).unwrap();
    assert_eq!(Talk::tcp(7000).flags(UP, SYN).flags(DOWN, RST).run(&config).0.len(), 1);
}

#[test]
fn a_service_is_missed_once_and_that_is_taken_back_once() {
    let found = tcp(|talk| {
        for (ms, flags) in [(0, ACK), (2000, SYN), (50_000, SYN), (100_000, SYN)] {
            talk.ends.client_port += 1;
            talk.at(ms).flags(UP, flags);
        }
        connect(connect(talk, 110_000), 120_000)
    });
    let repeats = ["missed repeated@51000", "missed repeated@101000"];
    let expected = [["missed stray@1000", "missed@3000"], repeats].concat();
    assert_eq!(found, [&expected[..], &["made answered late@111000"]].concat());
}

#[test]
fn a_stray_segment_to_the_higher_port_is_not_remembered() {
    for (port, again) in [(7000, "missed stray repeated@1000"), (65_000, "missed stray@1000")] {
        let mut talk = Talk::tcp(port);
        talk.flags(UP, ACK).ends.client_port += 1;
        assert_eq!(contacts(talk.flags(UP, ACK)), ["missed stray@1000", again]);
    }
}

#[test]
fn nothing_depends_on_shards_or_saves() {
    let mut marks = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let trace = random::trace(&mut Rng::with_seed(seed), 400);
        let limits = Limits { contact: (1 + seed % 9) * SECOND, ..Limits::default() };
        let config = Config::new(&Needs {
            limits,
            scores: seed % 4 > 0,
            ..needs(&[ContactMade, ContactMissed, ContactLost, LoginFailed])
        });
        let (config, end) = (config.unwrap(), trace[399].header.stamp.time + 9 * SECOND);
        let found = whole(&config, &trace, end);
        assert!(found == sharded(&config, &trace, end, 3), "seed {seed}");
        marks.extend(found.0.into_iter().flat_map(|seen| seen.marks));
    }
    assert!(
        ["answered", "late", "stray", "refused", "repeated"]
            .iter()
            .all(|mark| marks.contains(mark)),
        "{marks:?}"
    );
}

#[test]
fn credentials_are_repeated_for_half_an_hour_across_connections() {
    let mut talk = Talk::tcp(21);
    let tries = [
        (0, "ann", "a", "230", false),
        (1, "ann", "b", "530", false),
        (2, "bob", "b", "530", false),
        (1799, "ann", "a", "530", true),
        (1802, "bob", "b", "530", false),
        (3500, "ann", "a", "530", true),
    ];
    for (second, user, password, verdict, _) in tries {
        connect(&mut talk, second * 1000).say(DOWN, "220 ready\r\n");
        talk.say(UP, format!("USER {user}\r\n")).say(DOWN, "331 go on\r\n");
        talk.say(UP, format!("PASS {password}\r\n")).say(DOWN, format!("{verdict} so\r\n"));
    }
    // A success is remembered even where no rule handles it.
    let failures = talk.run(&config(&[LoginFailed])).0;
    let repeated = Vec::from_iter(failures.iter().map(|seen| seen.marks == ["repeated"]));
    assert_eq!(repeated, tries.map(|each| each.4)[1..]);
}

#[test]
fn one_login_to_an_account_in_five_minutes_is_not_routine() {
    let mut talk = Talk::tcp(21);
    let logins = [
        (0, "ann", false),
        (1, "bob", false),
        (200, "ann", true),
        (299, "ann", true),
        (301, "ann", false),
    ];
    for (second, user, _) in logins {
        connect(&mut talk, second * 1000).say(DOWN, "220 ready\r\n");
        talk.say(UP, format!("USER {user}\r\n")).say(DOWN, "331 go on\r\n");
        talk.say(UP, format!("PASS {second}\r\n")).say(DOWN, "230 in\r\n");
    }
    let found = talk.run(&config(&[LoginSucceeded])).0;
    let routine = Vec::from_iter(found.iter().map(|seen| seen.marks == ["routine"]));
    assert_eq!(routine, logins.map(|each| each.2));
}

#[test]
fn an_sctp_contact_takes_more_than_half_a_handshake() {
    use seine_model::sctp::{ABORT, COOKIE_ECHO, INIT, INIT_ACK};
    let chunks = |chunks: &[(bool, u8)]| {
        let mut talk = Talk::new(proto::SCTP, 2905);
        chunks.iter().for_each(|&(up, chunk)| _ = talk.flags(up, chunk));
        contacts(&talk)
    };
    for first in [INIT, COOKIE_ECHO] {
        assert_eq!(chunks(&[(UP, first)]), ["missed@1000"]);
        assert_eq!(chunks(&[(UP, first), (DOWN, ABORT)]), ["missed@1000"]);
    }
    assert_eq!(chunks(&[(UP, COOKIE_ECHO); 3]), ["missed@1000"]);
    assert_eq!(chunks(&[(UP, COOKIE_ECHO), (DOWN, ABORT), (UP, COOKIE_ECHO)]), ["missed@1000"]);
    assert_eq!(chunks(&[(UP, COOKIE_ECHO), (UP, COOKIE_ECHO), (DOWN, 11)]), ["made answered@1000"]);
    assert_eq!(chunks(&[(UP, INIT), (DOWN, INIT_ACK), (UP, ABORT)]), ["missed@1000"]);
    assert_eq!(chunks(&[(UP, INIT), (DOWN, INIT_ACK), (UP, COOKIE_ECHO)]), ["made answered@1000"]);
    assert_eq!(chunks(&[(UP, INIT), (UP, COOKIE_ECHO)]), ["made@1000"]);
    // An association that began earlier, seen one way.
    assert!(chunks(&[(UP, 0), (UP, 4)]).is_empty());
}

#[test]
fn a_request_for_the_time_or_a_mask_is_a_ping() {
    for (kind, misses) in [(8, 1), (13, 1), (17, 1), (14, 0), (3, 0)] {
        assert_eq!(contacts(Talk::new(proto::ICMP, 0).flags(UP, kind)).len(), misses, "{kind}");
    }
}
