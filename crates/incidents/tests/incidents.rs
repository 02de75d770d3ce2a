use std::net::IpAddr;

use seine_incidents::{
    Actor, Attempts, BlockListing, Clocks, Decision, Id, Incident, Incidents, Lister, Note,
    Refusal, Scope, Selection, Silence,
};
use seine_model::{Alert, Endpoints, Hosts, Label, SECOND, Time, Way};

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

fn blocked(view: &Incidents, now: Clocks) -> Vec<String> {
    let mut listing = BlockListing::new(view, (HOUR, 0), now, None);
    while listing.step(view) {}
    listing.found.iter().map(|it| format!("{} {}", it.address, it.seconds_left)).collect()
}

fn silence(id: u64, rule: &str, client: &str, server: &str) -> Decision {
    let scope = if rule.is_empty() { Scope::AllRules } else { Scope::Rule(rule.into()) };
    let (client, server, why) = (Hosts::read(client), Hosts::read(server), "audit".into());
    Decision::Silence(
        Silence { id: Id(id), scope, client, server, why, added_at: 0, lasts: HOUR }.into(),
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
fn tallies_that_come_after_an_alert_fill_the_time_before_it_unless_they_are_silenced() {
    for (rule, until, returns) in [("scan", 60, false), ("scan", 40, true), ("guess", 60, true)] {
        let [scan, busy] = ["scan", rule].map(|rule| alert(rule, "203.0.113.7", 0));
        let mut view = view_of(&[scan.clone(), busy.clone()]);
        view.decide(silence(1, "guess", "", ""), 0);
        view.add_attempts(&tally(&scan, 0, 1_000));
        view.decide(Decision::Handle(id(&scan)), 0);
        view.add_alert(&alert("scan", "203.0.113.7", HOUR), 0);
        for minute in 1..until {
            view.add_attempts(&Attempts { latest: minute * 60 * SECOND, ..tally(&busy, 0, 1_000) });
        }
        assert_eq!(all(&view, 0)[0].returned, returns, "{rule} until {until}");
    }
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
fn a_crowds_silence_hides_no_other_incident_of_its_rule() {
    let subjects =
        ["admin", "root", " root", "root ", "ssh ", "ssh  ", "ssh root", "203.0.113.7 root"];
    let mut alerts = Vec::from(subjects.map(|subject| alert("guess", subject, 0)));
    alerts.push(alert("spray", "root", 0));
    for hidden in &alerts[..7] {
        let Decision::Silence(mut silence) = silence(1, "", "", "") else { unreachable!() };
        silence.scope = Scope::Crowd { rule: "guess".into(), target: hidden.subject.clone() };
        let mut view = view_of(&alerts);
        view.decide(Decision::Silence(silence), 0);
        let left = all(&view, 0);
        assert!(left.len() == 8 && left.iter().all(|it| it.id != id(hidden)), "{left:?}");
    }
}

#[test]
fn a_stored_silences_rule_is_read_as_its_scope() {
    for (rule, scope) in [(None, Scope::AllRules), (Some("scan"), Scope::Rule("scan".into()))] {
        assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&rule).unwrap()), Ok(scope));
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
    let blocked = |packet, wall| blocked(&view, Clocks { packet, wall });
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

fn flood(view: &mut Incidents, actors: u32, time: Time) {
    for nth in 0..actors {
        view.add_alert(&alert("scan", &std::net::Ipv4Addr::from(nth).to_string(), time), 0);
    }
}

#[test]
fn a_flood_on_the_next_day_takes_nobody_off_the_block_list() {
    let mut view = view_of(&[alert("guess", "203.0.113.7", 24 * HOUR - SECOND)]);
    flood(&mut view, 560_000, 24 * HOUR);
    assert_eq!(blocked(&view, Clocks { packet: 24 * HOUR, wall: 0 }), ["203.0.113.7 3599"]);
}

#[test]
fn a_listing_takes_short_steps_and_a_later_page_only_those_that_fill_it() {
    let mut view = Incidents::default();
    flood(&mut view, 100_000, 0);
    (0..999).for_each(|nth| {
        view.decide(silence(nth, "", "", &format!("10.{}.{}.2", nth / 250, nth % 250)), 0)
    });
    let steps = |after| {
        let selection = Selection { after, page_entries: Some(100), ..Selection::default() };
        let mut lister = Lister::new(&view, selection, Clocks::default());
        let steps = (1..).find(|_| !lister.step(&view)).unwrap();
        assert_eq!(lister.finish(&view).incidents.len(), 100);
        steps
    };
    assert!(steps(None) > 10 && steps(Some(Id(0))) == 1);
}

#[test]
fn an_address_that_was_ours_as_any_actor_is_never_blocked() {
    for (subject, zone) in [("203.0.113.1:4096-4607", 0), ("203.0.113.1", 7), ("admin", 0)] {
        let mut ours = alert("guess", subject, 0);
        ours.endpoints.zone = zone;
        ours.add_label(Label::Direction, ["outbound"]);
        let mut view = restored(&view_of(&[ours]), 0);
        view.add_alert(&alert("guess", "203.0.113.1", 1), 0);
        assert!(blocked(&view, Clocks::default()).is_empty(), "{subject}");
    }
}

fn restored(view: &Incidents, time: Time) -> Incidents {
    let mut restored = Incidents::default();
    view.pieces(1).for_each(|piece| restored.take_piece(piece));
    restored.finish_restore(time);
    restored
}

#[test]
fn a_backup_has_the_view_of_its_start() {
    let mut view = view_of(&[alert("scan", "203.0.113.7", 0)]);
    let (pieces, before, mut copy) = (view.pieces(1), all(&view, 0), Incidents::default());
    view.add_alert(&alert("scan", "203.0.113.7", 1), 0);
    flood(&mut view, 10, 0);
    pieces.for_each(|piece| copy.take_piece(piece));
    assert_eq!(all(&copy, 0), before);
}

#[test]
fn the_log_of_an_earlier_restore_counts_only_new_attempts_whatever_their_time() {
    let scan = |second| alert("scan", "203.0.113.7", second * SECOND);
    let counted = |(since, latest, count)| Attempts {
        latest: latest * SECOND,
        ..tally(&scan(0), since * SECOND, count)
    };
    let mut old = view_of(&[scan(600), scan(900)]);
    [(600, 630, 100), (900, 930, 1_000)].into_iter().for_each(|it| old.add_attempts(&counted(it)));
    for (new_alert, tallies, more) in [
        (None, &[(910, 930, 800)][..], 0),
        (None, &[(600, 630, 100), (900, 940, 1_050)], 50),
        (None, &[(910, 930, 800), (910, 940, 850), (960, 961, 5)], 55),
        (None, &[(931, 940, 50)], 50),
        (Some(60), &[(60, 70, 30)], 30),
        (Some(720), &[(720, 730, 30), (910, 930, 800)], 30),
        (None, &[(5, 700, 1_500), (910, 930, 800)], 1_200),
    ] {
        let mut view = restored(&old, HOUR);
        view.reopen_the_past();
        new_alert.into_iter().for_each(|second| view.add_alert(&scan(second), 0));
        [tallies, tallies].concat().into_iter().for_each(|it| view.add_attempts(&counted(it)));
        assert_eq!(all(&view, 0)[0].attempts, 1_100 + more, "{tallies:?}");
    }
}

#[test]
fn after_a_restore_each_proof_ages_by_its_own_clusters_time() {
    let mut view = restored(&view_of(&[alert("guess", "203.0.113.7", 8 * HOUR)]), 10 * HOUR);
    view.add_alert(&alert("guess", "203.0.113.8", HOUR), 0);
    assert_eq!(blocked(&view, Clocks { packet: HOUR, wall: 0 }), ["203.0.113.8 3600"]);
}

/// What the manual says of one rule's share in an incident.
#[derive(Clone, Copy, Default)]
struct Modelled {
    alerts: u64,
    tallied: u64,
    when_handled: u64,
    is_news: bool,
    silence: Option<u64>,
}

#[test]
fn attempts_and_marks_are_those_of_a_model_that_sees_only_what_is_not_silenced() {
    // The last is on `packet`, and sends no tallies.
    const RULES: [&str; 4] = ["fast_scan", "slow_scan", "guess", "backdoor"];
    let weight = |it: [u64; 4]| it[0].max(it[1]) + it[2] + it[3];
    for seed in 0..500 {
        let (rng, mut view) = (&mut fastrand::Rng::with_seed(seed), Incidents::default());
        let (mut model, mut is_marked, mut now) = ([Modelled::default(); 4], false, HOUR);
        let (mut seen, mut marked_at) = (Vec::<(usize, Time)>::new(), 0);
        for step in 0..40 {
            now += rng.choice([1, 1, 60, 600, 1_000]).unwrap() * SECOND;
            let at = rng.usize(..4);
            let raised = alert(RULES[at], "203.0.113.7", now);
            let heard = seen.iter().filter(|(it, _)| *it == at || model[*it].silence.is_none());
            let times = Vec::from_iter(heard.map(|(_, time)| *time).chain([now]));
            let was_quiet = times.windows(2).any(|it| it[1] > marked_at.max(it[0] + 900 * SECOND));
            let rule = &mut model[at];
            match rng.u8(..10) {
                0..3 => {
                    view.add_alert(&raised, 0);
                    rule.is_news |= was_quiet || rule.alerts == 0;
                    rule.alerts += 1;
                    seen.push((at, now));
                }
                3..6 if rule.alerts > 0 && at < 3 => {
                    let count = rng.choice([1, 5, 100]).unwrap();
                    view.add_attempts(&Attempts { latest: now, ..tally(&raised, now, count) });
                    rule.tallied += count;
                    seen.push((at, now));
                }
                6 => match rule.silence.take() {
                    Some(id) => view.decide(Decision::Unsilence(Id(id)), 0),
                    None => view.decide(silence(*rule.silence.insert(step), RULES[at], "", ""), 0),
                },
                7..10 if rule.alerts > 0 => {
                    (is_marked, marked_at) = (rng.u8(..4) > 0, now);
                    view.decide(
                        if is_marked { Decision::Handle } else { Decision::Reopen }(id(&raised)),
                        0,
                    );
                    for it in &mut model {
                        (it.when_handled, it.is_news) = (it.tallied.max(it.alerts), false);
                    }
                }
                _ => {}
            }
            let shown = model.map(|it| if it.silence.is_some() { Modelled::default() } else { it });
            let attempts = weight(shown.map(|it| it.tallied.max(it.alerts)));
            let is_worse = shown.iter().any(|it| it.is_news)
                || 2 * attempts > 3 * weight(shown.map(|it| it.when_handled));
            let expected =
                (attempts > 0).then_some((attempts, is_marked && !is_worse, is_marked && is_worse));
            let found = all(&view, 0).pop().map(|it| (it.attempts, it.handled, it.returned));
            assert_eq!(found, expected, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn a_backup_has_all_keys_of_each_rules_open_window_however_many() {
    let nth = |nth: u64, window_start_s| Alert {
        subject: format!("203.0.113.7 {nth}"),
        window_start_s,
        ..alert("scan", "203.0.113.7", 0)
    };
    let other = Alert { window_start_s: 0, ..alert("guess", "203.0.113.7", 0) };
    let mut view = view_of(&[other.clone(), nth(0, 0)]);
    (0..1_100_000).for_each(|it| view.add_alert(&nth(it, 60), 0));
    for _ in 0..2 {
        let mut next = Incidents::default();
        view.pieces(100_000).for_each(|piece| next.take_piece(piece));
        next.finish_restore(0);
        view = next;
        let asked = [other.clone(), nth(0, 60), nth(1_099_999, 60), nth(1_100_000, 60), nth(0, 0)];
        assert_eq!(asked.map(|it| view.had_before_restore(&it)), [true, true, true, false, false]);
    }
}

fn break_in(attacker: &str, victim: &str, time: Time) -> Alert {
    let mut alert = alert("login", &format!("{attacker} {victim}"), time);
    alert.endpoints.server = Hosts::read(victim).unwrap().first;
    let way = if attacker.starts_with("10.") { "internal" } else { "inbound" };
    alert.add_label(Label::Direction, [way]);
    alert.add_label(Label::Victim, [victim]);
    alert
}

fn outbound(subject: &str, time: Time) -> Alert {
    let mut alert = alert("scan", subject, time);
    alert.add_label(Label::Direction, ["outbound"]);
    alert
}

fn ours(view: &Incidents) -> Vec<Incident> {
    let selection = Selection { ours: Some(true), ..Selection::default() };
    view.list(&selection, Clocks::default(), []).incidents
}

#[test]
fn a_victim_has_an_incident_of_its_own_which_its_alerts_join() {
    let (entry, scan) = (break_in("203.0.113.7", "10.0.0.1", 5), outbound("10.0.0.1 23", 9));
    let mut view = view_of(&[entry.clone(), outbound("all", 0)]);
    let [victim] = &ours(&view)[..] else { panic!() };
    assert_eq!((victim.id, victim.severity, victim.broken_into), (id(&scan), 1, true));
    assert_eq!((victim.direction, victim.first_seen), (Some(Way::Inbound), 5));
    let attacker = all(&view, 0).into_iter().find(|it| it.id == id(&entry)).unwrap();
    assert_eq!((attacker.severity, attacker.ours, attacker.broken_into), (2, false, false));

    // It goes on to break into a neighbour, by the rule that has named it as a victim.
    let next = break_in("10.0.0.1", "10.0.0.2", 10);
    [&scan, &scan, &next].into_iter().for_each(|it| view.add_alert(it, 0));
    [tally(&scan, 0, 40), tally(&next, 0, 3)].iter().for_each(|it| view.add_attempts(it));
    for view in [restored(&view, 0), view] {
        let mut found = ours(&view);
        found.sort_by_key(Incident::rank);
        let shown =
            found.iter().map(|it| (it.rules.join(","), it.alerts, it.attempts, it.direction));
        let expected = [("login,scan", 4, 44, Way::Outbound), ("login", 1, 1, Way::Internal)];
        assert!(shown.eq(expected.map(|it| (it.0.into(), it.1, it.2, Some(it.3)))), "{found:?}");
        assert_eq!(blocked(&view, Clocks::default()), ["203.0.113.7 3600"]);
    }
}

#[test]
fn a_break_in_that_anybody_could_make_up_passes_for_no_real_one() {
    let real = break_in("203.0.113.7", "10.0.0.1", 5);
    let mut forged = Alert { severity: 1, ..real.clone() };
    forged.evidence[0].1 = vec!["true".into()];
    let shown = |view: &Incidents| {
        ours(view).pop().map(|it| (it.broken_into, it.maybe_broken_into, it.severity, it.handled))
    };
    let mut view = view_of(std::slice::from_ref(&forged));
    assert_eq!(shown(&view), Some((false, true, 2, false)));
    (0..9).for_each(|_| view.add_alert(&real, 0));
    assert_eq!(shown(&view), Some((true, false, 1, false)));
    view.decide(Decision::Handle(ours(&view)[0].id), 0);
    view.add_alert(&forged, 0);
    assert_eq!(shown(&restored(&view, 0)), Some((true, false, 1, true)));
}

#[test]
fn a_proved_client_is_not_blocked_for_what_others_did() {
    let mut entry = break_in("203.0.113.7", "10.0.0.1", 0);
    entry.evidence.push(("blockable".into(), vec!["false".into()]));
    let view = view_of(&[entry]);
    assert!(ours(&view)[0].broken_into && blocked(&view, Clocks::default()).is_empty());
}

#[test]
fn what_is_done_about_an_attacker_leaves_its_victim_open() {
    let entry = break_in("10.0.0.9", "10.0.0.1", 0);
    for (decision, is_left) in [
        (Decision::Handle(id(&entry)), true),
        (silence(1, "", "10.0.0.9", ""), true),
        (silence(1, "login", "10.0.0.9", "10.0.0.1"), true),
        (silence(1, "", "10.0.0.0/24", ""), true),
        (silence(1, "", "10.0.0.1", ""), false),
        (silence(1, "login", "", "10.0.0.0/24"), false),
    ] {
        let mut view = view_of(std::slice::from_ref(&entry));
        view.decide(decision.clone(), 0);
        let is_open = |it: &Incident| it.broken_into && !it.handled;
        assert_eq!(ours(&view).iter().any(is_open), is_left, "{decision:?}");
    }
}

#[test]
fn victims_can_come_before_heavier_hosts_also_while_provisional() {
    let (scan, entry) = (outbound("10.0.0.2", 0), break_in("203.0.113.7", "10.0.0.1", 0));
    let mut view = view_of(std::slice::from_ref(&scan));
    view.add_attempts(&tally(&scan, 0, 1_000));
    for victims_first in [false, true] {
        let selection = Selection { victims_first, top: Some(1), ..Selection::default() };
        let first = view.list(&selection, Clocks::default(), [&entry]).incidents.remove(0);
        assert_eq!(
            (first.broken_into, first.provisional_alerts > 0),
            (victims_first, victims_first)
        );
    }
}

#[test]
fn a_marks_note_outlasts_a_backup_and_the_next_break_in_but_not_a_reopening() {
    let (entry, scan) = (break_in("203.0.113.7", "10.0.0.1", 0), outbound("10.0.0.1", 0));
    let mut view = view_of(&[entry, scan.clone()]);
    view.add_attempts(&tally(&scan, 0, 1_000));
    let note = Note { by: "alice".into(), at: 0, why: "T-4411".into() };
    let long = Note { why: "x".repeat(501), ..note.clone() };
    assert_eq!(
        view.check(&Decision::HandleWith(id(&scan), long.into()), 0),
        Err(Refusal::NoReason)
    );
    view.decide(Decision::HandleWith(id(&scan), note.clone().into()), HOUR);
    let (mut view, kept) = (restored(&view, 0), Some(Note { at: HOUR, ..note }.into()));
    let shown = |view: &Incidents| ours(view).pop().map(|it| (it.handled, it.returned, it.note));
    assert_eq!(shown(&view), Some((true, false, kept.clone())));
    view.add_alert(&break_in("203.0.113.8", "10.0.0.1", 1), 0);
    assert_eq!(shown(&view), Some((false, true, kept)));
    view.decide(Decision::Reopen(id(&scan)), HOUR);
    assert_eq!(shown(&view), Some((false, false, None)));
}

#[test]
fn an_address_is_blocked_only_in_the_zone_that_has_proved_it() {
    let mut guessing = alert("guessing", "8.8.8.8", 0);
    guessing.endpoints.zone = 100;
    let view = view_of(&[guessing]);
    let count = |zone| {
        let mut listing = BlockListing::new(&view, (HOUR, zone), Clocks::default(), None);
        while listing.step(&view) {}
        listing.found.len()
    };
    assert_eq!([0, 100, 101].map(count), [0, 1, 0]);
}
