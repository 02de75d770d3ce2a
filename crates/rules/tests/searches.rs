//! The built-in rules on searches for names and secrets, beside honest clients that look like them.

mod common;

use common::price::Price;
use common::{NOTHING, Run, event, host, with_fields};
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
    Price { rule: "snmp_guessing", limit: 20, successes: 0, failures: 1 }.holds(&ask, &poll);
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
