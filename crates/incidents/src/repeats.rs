//! Tells which alerts were saved before the backup that the view came from.
//!
//! Their keys say so. Where those are not known, as in a backup of format 6, an incident still has the
//! nanosecond of its first attempt, and an alert that tells of that very attempt is a repeat. Any other
//! may be of frames that the backup's cluster never had, so it counts as new.

use seine_model::Alert;

use crate::record::{Part, first_seen};
use crate::{Actor, Incidents};

impl Incidents {
    pub fn had_before_restore(&self, alert: &Alert) -> bool {
        let record = || self.records.get(Actor::of(alert).id(alert.endpoints.zone));
        self.keys.was_restored(alert)
            || alert.time < self.restored_keys_since
                && record().is_some_and(|it| it.parts.iter().any(|part| began(part, alert)))
    }
}

fn began(part: &Part, alert: &Alert) -> bool {
    let [lowest, highest] = part.servers;
    part.rule == alert.rule
        && part.tally.backup_spans(alert.time)
        && part.tally.backup_began_at(first_seen(alert).map_or(alert.time, |it| it.min(alert.time)))
        && (lowest..=highest).contains(&alert.endpoints.server)
}

#[cfg(test)]
fn scan(time: seine_model::Time) -> Alert {
    Alert {
        time,
        endpoints: Default::default(),
        rule: "scan".into(),
        subject: "all".into(),
        window_start_s: time,
        signature_id: 1,
        revision: 1,
        signature: String::new(),
        category: String::new(),
        severity: 2,
        technique: String::new(),
        evidence: Vec::new(),
        cause: None,
    }
}

/// The files begin after the actor's first attempt.
#[test]
#[should_panic(expected = "saved a second time")]
fn known_issue_a_restore_forgets_the_alerts_that_were_dropped_before_the_last_million() {
    let (mut view, end) = (Incidents::default(), 1_100_000);
    (1..end).for_each(|time| view.add_alert(&scan(time), 0));
    view.follow_retention(1);
    view.finish_restore(end, end - 1);
    assert!(view.had_before_restore(&scan(end - 1_000_000)));
    assert!(view.had_before_restore(&scan(2)), "it is saved a second time");
}

#[test]
fn without_keys_only_an_actors_first_alert_passes_for_a_repeat() {
    let mut view = Incidents::default();
    [10, 20, 30, 40].into_iter().for_each(|time| view.add_alert(&scan(time), 0));
    (view.keys.blocks, view.keys.known_since) = (Default::default(), 41);
    view.finish_restore(50, 40);
    let known = [5, 10, 25, 45].map(|time| view.had_before_restore(&scan(time)));
    assert_eq!(known, [false, true, false, false]);
    view.add_alert(&scan(25), 0);
    assert_eq!(view.list(&Default::default(), Default::default(), []).incidents[0].alerts, 5);
}
