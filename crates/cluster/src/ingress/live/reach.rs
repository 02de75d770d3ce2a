//! Finds out whether an ingress could deliver frames. Reaching control does not prove that, since
//! other keepers may hold its journal.

use std::time::Duration;

use crate::message::tap::{JournalReach, TAPS_RETURN_WITHIN};
use crate::message::tuning::ms;

const ASK_EVERY: Duration = ms(500);
const CUT_AFTER: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Probe {
    asked_at: Duration,
    is_open: bool,
    /// Since when each question has been answered before the next was due.
    prompt_since: Option<Duration>,
}

impl Probe {
    /// Says whether to ask the journal now.
    pub fn ask(&mut self, now: Duration) -> bool {
        let is_due = !self.is_open && now >= self.asked_at + ASK_EVERY;
        if is_due {
            (self.asked_at, self.is_open) = (now, true);
        }
        is_due
    }

    pub fn hear(&mut self, now: Duration) {
        let is_prompt = now - self.asked_at < ASK_EVERY;
        self.prompt_since = self.prompt_since.filter(|_| is_prompt).or(Some(now));
        self.is_open = false;
    }

    /// After the journal's own outage, all that it has kept waiting are back before any is steady.
    pub fn reach(&self, now: Duration) -> JournalReach {
        let waited = if self.is_open { now - self.asked_at } else { Duration::ZERO };
        let is_lasting = self.prompt_since.is_some_and(|since| now - since >= TAPS_RETURN_WITHIN);
        match waited {
            waited if waited >= CUT_AFTER => JournalReach::Cut,
            waited if waited < ASK_EVERY && is_lasting => JournalReach::Steady,
            _ => JournalReach::Unsure,
        }
    }
}

#[test]
fn a_journal_that_has_just_returned_is_not_yet_steady() {
    let mut probe = Probe::default();
    let mut reach_at = |time_ms, is_answered| {
        let now = ms(time_ms);
        probe.ask(now);
        if is_answered {
            probe.hear(now);
        }
        probe.reach(now)
    };
    let steps = [(500, true), (2_500, true), (3_000, false), (5_000, false), (6_000, true)];
    let (unsure, steady) = (JournalReach::Unsure, JournalReach::Steady);
    let found = steps.map(|(time_ms, is_answered)| reach_at(time_ms, is_answered));
    assert_eq!(found, [unsure, steady, steady, JournalReach::Cut, unsure]);
}
