//! Tells which alerts were saved before the backup that the view came from.
//!
//! Their keys say so. Where those are not known, as in a backup of format 6, an incident still has the
//! nanosecond of its first attempt. Once an alert has told of that very attempt, the same frames are
//! being read, and that rule's later alerts on that actor are repeats too. Any other counts as new.

use seine_model::Alert;

use crate::record::{Part, first_seen};
use crate::{Actor, Id, Incidents};

impl Incidents {
    pub fn had_before_restore(&self, alert: &Alert) -> bool {
        self.keys.was_restored(alert)
            || self.keyless_part(alert).is_some_and(|it| it.tally.is_reread() || began(&it, alert))
    }

    /// Its actor and rule, if it is the first sign that their frames are read again.
    pub fn starts_rereading(&self, alert: &Alert) -> Option<(Id, String)> {
        let part = self.keyless_part(alert)?;
        let starts = part.alerts > 1 && !part.tally.is_reread() && began(&part, alert);
        starts.then(|| (Actor::of(alert).id(alert.endpoints.zone), part.rule))
    }

    pub fn note_rereading(&mut self, (actor, rule): (Id, String)) {
        self.records.edit(actor, |record| {
            let parts = record.parts.iter_mut().filter(|part| part.rule == rule);
            parts.for_each(|part| part.tally.note_rereading());
        });
    }

    /// The alert's part, if that may have had it though no key says so.
    pub(crate) fn keyless_part(&self, alert: &Alert) -> Option<Part> {
        (alert.time < self.restored_keys_since).then_some(())?;
        let record = self.records.get(Actor::of(alert).id(alert.endpoints.zone))?;
        let mut parts = record.parts.into_iter();
        parts.find(|part| part.rule == alert.rule && part.tally.backup_spans(alert.time))
    }
}

fn began(part: &Part, alert: &Alert) -> bool {
    let [lowest, highest] = part.servers;
    part.tally.backup_began_at(first_seen(alert).map_or(alert.time, |it| it.min(alert.time)))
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
fn without_keys_only_an_actors_first_alert_shows_that_its_others_are_repeats() {
    let mut view = Incidents::default();
    [10, 20, 30, 40].into_iter().for_each(|time| view.add_alert(&scan(time), 0));
    (view.keys.blocks, view.keys.known_since) = (Default::default(), 41);
    view.finish_restore(50, 40);
    let known = |view: &Incidents| [5, 10, 20, 45].map(|time| view.had_before_restore(&scan(time)));
    assert_eq!(
        (known(&view), view.starts_rereading(&scan(20))),
        ([false, true, false, false], None)
    );
    view.note_rereading(view.starts_rereading(&scan(10)).unwrap());
    assert_eq!(
        (known(&view), view.starts_rereading(&scan(10))),
        ([false, true, true, false], None)
    );
}
