//! Sound evidence passes, and each kind of damage is found by the judge that should find it.

use std::time::Duration;

use super::*;

const NONE: [&str; 0] = [];

fn alert(subject: &str, time_s: f64, delay_s: f64) -> Seen {
    let (subject, key, fields) = (subject.into(), format!("{subject} 0"), format!("{time_s}"));
    let arrived_s = Some(time_s + delay_s);
    Seen { arrived_s, time_s, key, subject, offset: None, saved_at: None, fields }
}

/// A minute of traffic, with a fault from second 20 to second 25.
fn sound() -> Evidence {
    let counts = Counts { accepted: 100, ..Counts::default() };
    let account = Account { counts, shows_blind_span: true, shows_card_drops: true };
    let accounts = [(); 3].map(|()| account.clone());
    let tap = Tap {
        name: "tap".into(),
        seen: 100,
        captured: 100,
        accounts,
        first_refused: None,
        refused_during: None,
    };
    let alerts = vec![alert("a", 5.0, 0.3), alert("b", 22.0, 9.0), alert("c", 50.0, 0.4)];
    let fault =
        Fault { name: "kill".into(), from: 20.0, until: Some(25.0), outage: false, silent: None };
    Evidence {
        sent: Sent { began_s: 0.0, ended_s: 60.0, behind: Duration::ZERO },
        taps: vec![tap.clone(), tap],
        applied: 200,
        refused_by_reason: BTreeMap::new(),
        reference: alerts.clone(),
        unexcused: None,
        alerts,
        faults: vec![fault],
    }
}

/// The judges that find fault after `damage`.
fn objecting(expected: &Expected, damage: impl FnOnce(&mut Evidence)) -> Vec<&'static str> {
    let mut evidence = sound();
    damage(&mut evidence);
    let findings = judge(&evidence, expected, Limits::PROMISED).into_iter();
    findings.filter(|finding| !finding.breaches.is_empty()).map(|finding| finding.judge).collect()
}

/// Takes ten of the first tap's frames from `accepted`, in every account.
fn recount(evidence: &mut Evidence, to: fn(&mut Counts) -> &mut u64) {
    evidence.applied -= 10;
    for Account { counts, .. } in &mut evidence.taps[0].accounts {
        counts.accepted -= 10;
        *to(counts) += 10;
    }
}

fn refuse(evidence: &mut Evidence, reason: &str, first: u64) {
    recount(evidence, |counts| &mut counts.refused);
    evidence.refused_by_reason.insert(reason.into(), 10);
    evidence.taps[0].first_refused = Some(first);
    evidence.taps[0].refused_during = Some(0.6 * first as f64..0.6 * (first + 9) as f64);
}

#[test]
fn an_unfair_test_does_not_pass() {
    let whole = &Expected::Whole;
    assert_eq!(objecting(whole, |_| {}), NONE);
    assert_eq!(objecting(whole, |e| e.sent.behind = Duration::from_secs(2)), ["wire"]);
    assert_eq!(objecting(whole, |e| e.taps[1].captured -= 1), ["wire"]);
    for idle in [0, 2] {
        let remove = |e: &mut Evidence| drop((e.reference.remove(idle), e.alerts.remove(idle)));
        assert_eq!(objecting(whole, remove), ["wire"]);
    }
}

#[test]
fn no_loss_excuses_an_alert_on_a_monitor() {
    let accuse = |e: &mut Evidence| {
        let accused = alert(r#""address_scan" "127.0.3.10 22""#, 22.0, 0.3);
        let accused = Seen { fields: r#"{"dest_ip":"127.255.3.124"}"#.into(), ..accused };
        [&mut e.reference, &mut e.alerts].into_iter().for_each(|all| all.push(accused.clone()));
    };
    let interrupted = &Expected::Interrupted { link_down: Some(20.0..25.0) };
    assert_eq!(objecting(interrupted, |_| {}), NONE);
    assert_eq!(objecting(interrupted, accuse), ["innocent"]);
}

#[test]
fn a_blind_spot_hides_a_scanner_only_near_a_loss() {
    const SCANNER: &str = r#""address_scan" "127.0.3.66 445""#;
    let hide =
        |time_s| move |e: &mut Evidence| e.unexcused = Some(vec![alert(SCANNER, time_s, 0.3)]);
    let down = &Expected::Interrupted { link_down: Some(20.0..25.0) };
    assert_eq!(objecting(down, hide(22.0)), NONE);
    assert_eq!(objecting(down, hide(30.0)), ["vigilant"]);
    assert_eq!(objecting(&Expected::Interrupted { link_down: None }, hide(22.0)), ["vigilant"]);
    let refused = &Expected::Refused { reason: "late", spared: vec![0, 0] };
    for (time_s, objections) in [(33.0, &[][..]), (40.0, &["vigilant"])] {
        let damage = |e: &mut Evidence| {
            refuse(e, "late", 51);
            hide(time_s)(e);
        };
        assert_eq!(objecting(refused, damage), objections);
    }
}

#[test]
fn whole_means_that_each_frame_is_accepted_once() {
    let damages: [fn(&mut Evidence); 8] = [
        |e| (e.taps[0].seen, e.taps[0].captured) = (101, 101),
        |e| (e.taps[0].seen, e.taps[0].captured) = (99, 99),
        |e| recount(e, |counts| &mut counts.missed),
        |e| recount(e, |counts| &mut counts.kernel_drops),
        |e| refuse(e, "late", 50),
        |e| e.taps[1].accounts[1].counts.accepted -= 1,
        |e| e.taps[1].accounts[2].counts.missed += 1,
        |e| e.applied += 1,
    ];
    for damage in damages {
        assert_eq!(objecting(&Expected::Whole, damage), ["frames"]);
        assert_eq!(objecting(&Expected::SameSubjects, damage), ["frames"]);
    }
}

#[test]
fn refusals_must_come_for_the_reason_and_not_before_it() {
    let refused = &Expected::Refused { reason: "overload", spared: vec![40, 40] };
    assert_eq!(objecting(refused, |e| refuse(e, "overload", 41)), NONE);
    assert_eq!(objecting(refused, |e| refuse(e, "overload", 40)), ["frames"]);
    assert_eq!(objecting(refused, |e| refuse(e, "late", 41)), ["frames"]);
    assert_eq!(objecting(refused, |_| {}), ["frames"]);
}

#[test]
fn a_loss_must_be_counted_and_shown_and_spoils_only_its_own_span() {
    let lost = &Expected::Lost { tap: 0, span: 20.0..25.0 };
    let after_loss = |damage: fn(&mut Evidence)| {
        objecting(lost, |e| {
            recount(e, |counts| &mut counts.missed);
            damage(e);
        })
    };
    assert_eq!(objecting(lost, |_| {}), ["frames"]);
    assert_eq!(after_loss(|e| e.taps[0].accounts[1].shows_blind_span = false), ["frames"]);
    assert_eq!(after_loss(|e| e.taps[0].accounts[2].shows_card_drops = false), ["frames"]);
    assert_eq!(after_loss(|e| drop(e.alerts.remove(1))), NONE);
    assert_eq!(after_loss(|e| drop(e.alerts.remove(2))), ["alerts"]);
}

#[test]
fn alerts_must_be_the_references() {
    let damages: [fn(&mut Evidence); 5] = [
        |e| drop(e.alerts.remove(1)),
        |e| e.alerts.push(alert("false", 40.0, 0.2)),
        |e| e.alerts.push(e.alerts[0].clone()),
        |e| e.alerts[1] = alert("b", 24.0, 1.0),
        |e| e.alerts[1] = alert("b", 3_622.0, -3_599.0),
    ];
    for expected in [&Expected::Whole, &Expected::SameSubjects] {
        damages.iter().for_each(|damage| assert_eq!(objecting(expected, damage), ["alerts"]));
        assert_eq!(objecting(expected, |e| e.alerts.push(alert("timer", 64.0, 0.2))), NONE);
    }
    let shift = |e: &mut Evidence| e.alerts[0] = alert("a", 5.001, 0.3);
    assert_eq!(objecting(&Expected::Whole, shift), ["alerts"]);
    assert_eq!(objecting(&Expected::SameSubjects, shift), NONE);
    let from_the_future = |e: &mut Evidence| e.alerts.push(alert("false", 3_640.0, -3_599.0));
    assert_eq!(objecting(&Expected::SameSubjects, from_the_future), ["alerts"]);
}

#[test]
fn delays_count_from_the_true_time() {
    let whole = &Expected::Whole;
    assert_eq!(objecting(whole, |e| e.alerts[0].arrived_s = Some(6.1)), ["delay"]);
    assert_eq!(objecting(whole, |e| e.alerts[1].arrived_s = Some(36.1)), ["delay"]);
    let late_stamp = |e: &mut Evidence| e.alerts[0] = alert("a", 5.9, 0.3);
    assert_eq!(objecting(&Expected::SameSubjects, late_stamp), ["delay"]);
}
