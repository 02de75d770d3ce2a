//! The built-in rules on searches for names and secrets, beside honest clients that look like them.

mod common;

use common::price::Price;
use common::{NOTHING, Run, START, event, host, with_fields};
use seine_model::EventKind::{self, *};
use seine_model::{SECOND, Time, Value};
use seine_protocols::Service;

fn send(run: &mut Run, kind: EventKind, fields: &[(&str, Value)]) {
    run.send(with_fields(event(kind, host(1), host(2), 993), fields));
}

fn about(run: &mut Run, kind: EventKind, user: u32, doubtful: bool) {
    let user = user.to_string();
    send(
        run,
        kind,
        &[("user", Value::Text(user.as_bytes())), ("doubtful", Value::Number(doubtful.into()))],
    );
}

/// The rules that fire on `count` steps, each this long after the one before.
fn fired(count: u32, gap: Time, step: impl Fn(&mut Run, u32)) -> Vec<String> {
    let mut run = Run::new("", &[]);
    for nth in 0..count {
        run.now += gap;
        step(&mut run, nth);
    }
    run.wait(SECOND);
    let mut rules = Vec::from_iter(run.alerts.into_iter().map(|alert| alert.rule));
    rules.dedup();
    rules
}

#[test]
fn a_search_for_users_pays_a_real_one_for_4_names() {
    Price { rule: "user_enumeration", limit: 25, successes: 1, failures: 4 }
        .holds(&|run, nth| about(run, UserRefused, nth, false), &|run, nth| {
            about(run, UserAccepted, !nth, false)
        });
    let with_own_account = |run: &mut Run, nth| {
        about(run, UserRefused, nth, false);
        about(run, UserAccepted, u32::MAX, false);
    };
    assert_eq!(fired(30, SECOND, with_own_account), ["user_enumeration"]);
}

#[test]
fn challenges_count_only_where_nobody_answers_them() {
    let challenge = |run: &mut Run, nth| about(run, UserRefused, nth, true);
    assert_eq!(fired(49, SECOND, challenge), NOTHING);
    assert_eq!(fired(50, SECOND, challenge), ["user_enumeration"]);
    assert_eq!(fired(1000, SECOND, |run, nth| challenge(run, nth % 5)), NOTHING);
    let all_at_once = |run: &mut Run, nth| {
        about(run, if nth < 500 { UserRefused } else { UserAccepted }, nth % 500, true);
    };
    assert_eq!(fired(1000, SECOND / 500, all_at_once), NOTHING);
}

#[test]
fn a_known_community_excuses_no_guess_and_a_stale_password_is_none() {
    let with = |kind| {
        move |run: &mut Run, nth: u32| send(run, kind, &[("password", Value::Number(nth.into()))])
    };
    let (ask, hear) = (with(CommunitySent), with(CommunityAccepted));
    let poll = |run: &mut Run, nth| {
        ask(run, nth);
        hear(run, nth);
    };
    // A burst with no other traffic is named when its twentieth answer is due, and no sooner.
    for size in [19, 20, 2_000, 200_000] {
        let mut run = Run::new("", &["all.enabled=false", "snmp_guessing.enabled=true"]);
        for nth in 0..size {
            run.now += 1_000;
            ask(&mut run, nth);
        }
        run.wait(START + 20 * 1_000 + SECOND - 1 - run.now);
        assert_eq!(run.raised(), NOTHING, "{size}");
        run.wait(if size < 20 { 300 * SECOND } else { 1 });
        assert_eq!(run.alerts.len(), usize::from(size >= 20), "{size}");
    }
    // The guesses come in one burst, and from the last that is allowed a poll follows each.
    let guess = |run: &mut Run, nth| {
        if nth == 0 {
            poll(run, u32::MAX);
        }
        ask(run, nth);
        if nth >= 18 {
            run.now += SECOND;
            poll(run, u32::MAX);
        }
    };
    Price { rule: "snmp_guessing", limit: 20, successes: 0, failures: 1 }.holds(&guess, &poll);
    for (guesses, expected) in [(19, NOTHING.as_slice()), (20, &["snmp_guessing"])] {
        let behind_a_poll = |run: &mut Run, round| {
            poll(run, u32::MAX);
            (0..guesses * u32::from(round == 1)).for_each(|nth| ask(run, nth));
        };
        assert_eq!(fired(3, 20 * SECOND, behind_a_poll), expected);
    }
    let after_stale_ones = |run: &mut Run, round| {
        let communities = if round == 0 { 0..5 } else { 5..100 };
        communities.clone().for_each(|nth| ask(run, nth));
        communities.skip_while(|&nth| nth < 5).for_each(|nth| hear(run, nth));
    };
    assert_eq!(fired(3, 2 * SECOND, after_stale_ones), NOTHING);
    assert_eq!(fired(20, SECOND / 10, ask), ["snmp_guessing"]);
    let between_polls = |run: &mut Run, nth| {
        poll(run, u32::MAX);
        ask(run, nth);
    };
    assert_eq!(fired(20, SECOND, between_polls), ["snmp_guessing"]);
    assert_eq!(fired(1000, SECOND, poll), NOTHING);
    assert_eq!(fired(1000, SECOND, |run, nth| ask(run, nth % 10)), NOTHING);
    let refuse = |run: &mut Run, _| about(run, SnmpRefused, 0, false);
    assert_eq!(fired(1000, 5 * SECOND, refuse), NOTHING);
    assert_eq!(fired(95, SECOND, refuse), NOTHING);
    assert_eq!(fired(96, SECOND, refuse), ["snmp_guessing"]);
}

#[test]
fn a_community_has_a_second_to_be_answered_and_one_that_was_outlasts_an_outage() {
    let with = |run: &mut Run, kind, communities: u64| {
        (0..communities).for_each(|nth| send(run, kind, &[("password", Value::Number(nth))]));
    };
    let poll = |run: &mut Run, round| {
        with(run, CommunitySent, 100);
        with(run, CommunityAccepted, if round < 5 { 90 } else { 0 });
    };
    assert_eq!(fired(300, 60 * SECOND, poll), NOTHING);
    assert_eq!(fired(1, SECOND, |run, _| with(run, CommunitySent, 200)), ["snmp_guessing"]);
    let burst = |run: &mut Run, _| {
        // The flow begins with a lucky guess.
        [CommunitySent, CommunityAccepted].into_iter().for_each(|kind| with(run, kind, 1));
        run.now += SECOND / 100;
        with(run, CommunitySent, 21);
        run.now += SECOND - SECOND / 100;
        let mut silence = event(ContactMissed, host(1), host(2), 161);
        silence.endpoints.proto = seine_model::proto::UDP;
        run.send(silence);
    };
    assert_eq!(fired(1, SECOND, burst), ["snmp_guessing"]);
}

fn call(run: &mut Run, kind: EventKind, number: &str, doubtful: bool) {
    let (sip, doubtful) = (Value::Number(Service::Sip as u64), Value::Number(doubtful.into()));
    send(
        run,
        kind,
        &[("service", sip), ("user", Value::Text(number.as_bytes())), ("doubtful", doubtful)],
    );
}

#[test]
fn a_number_takes_the_place_of_its_start() {
    for (keys, numbers, doubtful) in
        [(1, 1000, false), (1, 1000, true), (2, 1000, false), (1, 3, false)]
    {
        let dial = |run: &mut Run, nth: u32| {
            let whole = format!("0{}", 100_000_000 + nth % numbers * 7_654_321);
            (1..10).step_by(keys).for_each(|len| call(run, UserRefused, &whole[..len], doubtful));
            call(run, UserAccepted, &whole, false);
        };
        assert_eq!(fired(100, 8 * SECOND, dial), NOTHING);
    }
    let under_one_start = |run: &mut Run, nth: u32| {
        call(run, UserRefused, "1", false);
        call(run, UserRefused, &(1000 + nth).to_string(), false);
    };
    assert_eq!(fired(25, SECOND, under_one_start), ["user_enumeration"]);
}

#[test]
fn a_challenge_that_is_met_counts_no_more_and_excuses_nothing() {
    let meet = |run: &mut Run, nth: u32| {
        call(run, UserRefused, &format!("5{nth:04}"), true);
        call(run, UserAccepted, &format!("5{nth:04}"), true);
    };
    assert_eq!(fired(500, SECOND, meet), NOTHING);
    let among_calls = |run: &mut Run, nth| {
        meet(run, nth);
        [UserRefused, UserAccepted]
            .into_iter()
            .for_each(|kind| about(run, kind, nth, kind == UserAccepted));
    };
    assert_eq!(fired(25, SECOND, among_calls), ["user_enumeration"]);
}

#[test]
fn each_try_by_one_mechanism_counts() {
    let tries =
        [("refused_tries", 3), ("alike_tries", 2)].map(|(name, n)| (name, Value::Number(n)));
    let sessions = |count| fired(count, 10 * SECOND, |run, _| send(run, ShortSession, &tries));
    assert_eq!(sessions(9), ["encrypted_guessing"]);
    assert_eq!(sessions(8), NOTHING);
}

fn session(run: &mut Run, service: Service, tries: u64, bytes: u32) {
    let fields =
        [("service", service as u64), ("refused_tries", tries), ("sent_bytes", bytes.into())];
    send(run, ShortSession, &fields.map(|(name, number)| (name, Value::Number(number))));
}

#[test]
fn many_tries_in_one_session_are_named_and_three_mechanisms_are_not() {
    let polls =
        |count, tries| fired(count, 10 * SECOND, |run, _| session(run, Service::Imaps, tries, 90));
    assert_eq!(polls(1, 10), ["encrypted_guessing"]);
    assert_eq!(polls(1, 9), NOTHING);
    assert_eq!(polls(1000, 3), NOTHING);
}

#[test]
fn slow_guesses_differ_in_size_and_stale_passwords_do_not() {
    let slowly = |service, sizes| {
        fired(300, 60 * SECOND, |run, nth| session(run, service, 1, 90 + nth % sizes))
    };
    assert_eq!(slowly(Service::Smtps, 5), ["slow_encrypted_guessing"]);
    assert_eq!(slowly(Service::Rdp, 1), ["slow_encrypted_guessing"]);
    assert_eq!(slowly(Service::Smtps, 4), NOTHING);
    let crowd = |run: &mut Run, nth| match nth % 5 {
        0 => send(run, LongSession, &[]),
        _ => session(run, Service::Imaps, 1, nth),
    };
    assert_eq!(fired(1000, 60 * SECOND, crowd), NOTHING);
}

#[test]
fn a_key_is_named_where_it_is_tried_more_often_than_a_job_runs() {
    let ssh = [("service", Value::Number(Service::Ssh as u64))];
    let offer = |run: &mut Run, _| send(run, KeyRefused, &ssh);
    assert_eq!(fired(25, SECOND, offer), ["encrypted_guessing"]);
    assert_eq!(fired(1000, 10 * SECOND, offer), NOTHING);
    let among_logins = |run: &mut Run, nth| {
        send(run, if nth % 5 == 0 { LoginSucceeded } else { KeyRefused }, &ssh)
    };
    assert_eq!(fired(1000, SECOND, among_logins), NOTHING);
}

#[test]
fn a_burst_of_communities_is_judged_when_its_answers_are_due() {
    let burst = |is_answered| {
        fired(2, 2 * SECOND, |run, round| {
            let communities = if round == 0 { 0..15 } else { 15..500 };
            let kinds = [CommunitySent, CommunityAccepted];
            for kind in &kinds[..1 + usize::from(is_answered && round == 1)] {
                let count = if is_answered { usize::MAX } else { 15 };
                for nth in communities.clone().take(count) {
                    send(run, *kind, &[("password", Value::Number(nth))]);
                }
            }
        })
    };
    assert_eq!(burst(false), ["snmp_guessing"]);
    assert_eq!(burst(true), NOTHING);
}
