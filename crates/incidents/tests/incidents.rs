use std::net::IpAddr;

use seine_incidents::{
    Actor, Attempts, Clocks, Decision, Id, Incident, Incidents, Refusal, Selection, Silence,
};
use seine_model::{Alert, Endpoints, Hosts, Label, SECOND, Time};

const HOUR: Time = 3600 * SECOND;

/// Its client is the subject's first address, or else 203.0.113.1.
fn alert(rule: &str, subject: &str, time: Time) -> Alert {
    let addr = |text: &str| text.parse::<IpAddr>().unwrap().into();
    let client =
        Hosts::read(subject.split(' ').next().unwrap()).map_or(addr("203.0.113.1"), |it| it.first);
    Alert {
        time,
        endpoints: Endpoints { client, server: addr("10.0.0.1"), ..Endpoints::default() },
        rule: rule.into(),
        subject: subject.into(),
        window_start_s: time / SECOND,
        signature_id: 1,
        revision: 1,
        signature: String::new(),
        category: rule.rsplit('_').next().unwrap().into(),
        severity: 2,
        technique: String::new(),
        evidence: vec![("spoofable".into(), vec![rule.ends_with("scan").to_string()])],
        cause: None,
    }
}

fn view_of(alerts: &[Alert]) -> Incidents {
    let mut view = Incidents::default();
    alerts.iter().for_each(|alert| view.add_alert(alert, 0));
    view
}

fn id(alert: &Alert) -> Id {
    Actor::of(alert).id(0)
}

fn tally(alert: &Alert, since: Time, count: u64) -> Attempts {
    Attempts { actor: id(alert), rule: alert.rule.clone(), since, count, latest: 0 }
}

fn all(view: &Incidents, wall: Time) -> Vec<Incident> {
    view.list(&Selection::default(), Clocks { packet: 0, wall }, []).incidents
}

fn silence(id: u64, rule: &str, client: &str, server: &str) -> Decision {
    let rule = (!rule.is_empty()).then(|| rule.into());
    let (client, server, why) = (Hosts::read(client), Hosts::read(server), "audit".into());
    Decision::Silence(
        Silence { id: Id(id), rule, client, server, why, added_at: 0, lasts: HOUR }.into(),
    )
}

#[test]
fn an_attempt_counts_once_however_many_rules_see_it_and_however_often_it_is_reported() {
    let alerts = ["fast_scan", "guess", "slow_scan"].map(|rule| alert(rule, "203.0.113.7 22", 0));
    let (mut view, [fast, guess, slow]) = (view_of(&alerts), &alerts);
    let tallies = [(fast, 0, 30), (fast, 0, 90), (guess, 0, 7), (fast, 60, 10), (slow, 0, 95)];
    for (alert, window, count) in [tallies, tallies].concat() {
        view.add_attempts(&tally(alert, window, count));
    }
    let [incident] = &all(&view, 0)[..] else { panic!() };
    assert_eq!((incident.attempts, incident.alerts, incident.rules.len()), (107, 3, 3));
}

#[test]
fn an_alert_on_a_crowd_is_not_its_last_clients() {
    let outbreak = Alert { severity: 1, ..alert("outbreak", "all", 0) };
    let view = view_of(&[alert("scan", "203.0.113.1 22", 0), outbreak]);
    let severe = Selection { severity: Some(1), ..Selection::default() };
    let [incident] = &view.list(&severe, Clocks::default(), []).incidents[..] else { panic!() };
    assert_eq!(incident.actor, Actor::Crowd { rule: "outbreak".into(), subject: "all".into() });
}

#[test]
fn a_handled_incident_comes_back_only_if_it_gets_worse() {
    let scan = |time| alert("scan", "203.0.113.7", time);
    let returns = |alert: Alert, attempts| {
        let mut view = view_of(&[scan(0)]);
        view.add_attempts(&tally(&alert, 0, 0));
        view.add_attempts(&tally(&scan(0), 0, 100));
        view.decide(Decision::Handle(id(&alert)), 0);
        view.add_alert(&alert, 0);
        view.add_attempts(&tally(&scan(0), 0, attempts));
        let incident = all(&view, 0).remove(0);
        assert_ne!(incident.returned, incident.handled);
        incident.returned
    };
    assert!(!returns(scan(60 * SECOND), 150));
    assert!(returns(scan(60 * SECOND), 151), "it is heavier");
    assert!(returns(scan(HOUR), 100), "it has begun again");
    assert!(returns(alert("guess", "203.0.113.7", 0), 100), "it has a new rule");
    assert!(returns(Alert { severity: 1, ..scan(0) }, 100));
}

#[test]
fn a_silence_covers_just_what_it_names_until_it_expires_or_is_removed() {
    let mut elsewhere = alert("guess", "192.0.2.50:4096-4607", 1);
    elsewhere.endpoints.server.0 += 256;
    let subjects = ["192.0.2.50:4096-4607", "192.0.2.50:4608-5119", "192.0.2.0/24", "all"];
    let mut alerts = Vec::from(subjects.map(|subject| alert("scan", subject, 0)));
    alerts.extend([alert("guess", subjects[0], 0), elsewhere]);
    let left = |view: &Incidents, wall| all(view, wall).iter().map(|it| it.alerts).sum::<u64>();
    for (rule, client, server, expected) in [
        ("scan", "", "", 2),
        ("", "192.0.2.50:4100", "", 3),
        ("", "192.0.2.50", "", 2),
        ("guess", "192.0.2.50", "", 4),
        ("", "0.0.0.0/0", "", 1),
        ("", "::/0", "", 6),
        ("guess", "", "10.0.0.0/24", 6),
        ("guess", "", "10.0.0.0/23", 4),
    ] {
        let (mut view, silence) = (view_of(&alerts), silence(1, rule, client, server));
        view.decide(silence.clone(), HOUR);
        assert_eq!(
            [left(&view, 2 * HOUR - 1), left(&view, 2 * HOUR)],
            [expected, 6],
            "{silence:?}"
        );
        view.decide(Decision::Unsilence(Id(1)), HOUR);
        view.decide(silence, HOUR);
        assert_eq!(left(&view, HOUR), 6, "a late copy of its request brought it back");
        assert_eq!(view.check(&Decision::Unsilence(Id(2)), 0), Err(Refusal::NoSilence(Id(2))));
    }
}

#[test]
fn only_a_proved_stranger_is_blocked_and_only_until_either_clock_runs_out() {
    let mut ours = alert("guess", "100.64.0.1", 0);
    ours.add_label(Label::Direction, ["outbound"]);
    let spared = ["198.51.100.0/24", "192.0.2.50:4096-4607", "127.0.0.1", "admin", "203.0.113.9"];
    let mut alerts = Vec::from(spared.map(|subject| alert("guess", subject, 0)));
    alerts.extend([ours, alert("scan", "203.0.113.8", 0), alert("guess", "203.0.113.7", 0)]);
    alerts.push(alert("scan", "203.0.113.7", HOUR));
    let mut view = view_of(&alerts);
    view.decide(silence(1, "", "203.0.113.9", ""), 0);
    let blocked = |packet, wall| {
        let list = view.block_list(HOUR, Clocks { packet, wall }, None);
        Vec::from_iter(list.map(|it| format!("{} {}", it.address, it.seconds_left)))
    };
    assert_eq!(blocked(60 * SECOND, 0), ["203.0.113.7 3540"]);
    assert!(blocked(HOUR, 0).is_empty() && blocked(0, HOUR).is_empty());
}

#[test]
fn provisional_alerts_are_marked_and_leave_no_trace() {
    let view = view_of(&[alert("scan", "203.0.113.7", 0)]);
    let provisional = ["203.0.113.7", "203.0.113.8"].map(|client| alert("guess", client, 0));
    let mut shown = view.list(&Selection::default(), Clocks::default(), &provisional).incidents;
    shown.sort_by_key(Incident::rank);
    let shown =
        Vec::from_iter(shown.iter().map(|it| (it.rules.len(), it.alerts, it.provisional_alerts)));
    assert_eq!(shown, [(2, 1, 1), (1, 0, 1)]);
    assert_eq!(all(&view, 0).len(), 1);
}

#[test]
fn pages_leave_none_out_and_a_flood_of_actors_pushes_out_no_heavy_one() {
    let heavy = alert("scan", "203.0.113.7", 0);
    let mut view = view_of(std::slice::from_ref(&heavy));
    view.add_attempts(&tally(&heavy, 0, 1_000));
    for nth in 0..510_000_u32 {
        view.add_alert(&alert("scan", &std::net::Ipv4Addr::from(nth).to_string(), SECOND), 0);
    }
    let page = |after, top| {
        view.list(&Selection { after, top, ..Selection::default() }, Clocks::default(), [])
    };
    let first = page(None, Some(1));
    assert_eq!((first.incidents[0].id, first.total), (id(&heavy), 460_001));
    let six = page(None, Some(6)).incidents;
    assert_eq!(page(Some(six[2].id), Some(6)).incidents, six[3..]);
}
