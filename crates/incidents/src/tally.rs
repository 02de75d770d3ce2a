//! One rule's attempts of one actor, summed over the rule's windows.

use std::ops::RangeInclusive;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Attempts;

const MAX_NEW_ALERTS: usize = 1_024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub window_since: Time,
    in_window: u64,
    before_window: u64,
    restored: Option<Box<Restored>>,
}

/// What a backup had counted. The new cluster's time starts afresh, and it may read the same frames.
#[derive(Clone, Serialize, Deserialize)]
struct Restored {
    span: RangeInclusive<Time>,
    /// The most that a window can count again before the span's end.
    in_last_window: u64,
    /// The alerts in the span that the backup lacked. A window that begins with one is new.
    new_alerts: Vec<Time>,
    /// The part of `in_window` that is counted again.
    repeated: u64,
    /// The backup's attempts that no earlier window has counted again.
    unrepeated: u64,
}

impl Tally {
    pub fn of(window_since: Time, in_window: u64, before_window: u64) -> Self {
        Self { window_since, in_window, before_window, restored: None }
    }

    pub fn sum(&self) -> u64 {
        let repeated = self.restored.as_ref().map_or(0, |it| it.repeated);
        self.before_window.saturating_add(self.in_window.saturating_sub(repeated))
    }

    pub fn add(&mut self, &Attempts { since, count, latest, .. }: &Attempts) {
        if (since, count) < (self.window_since, self.in_window) {
            return;
        } else if since > self.window_since {
            self.before_window = self.sum();
            self.restored
                .iter_mut()
                .for_each(|it| it.unrepeated = it.unrepeated.saturating_sub(it.repeated));
        }
        (self.window_since, self.in_window) = (since, count);
        let Some(restored) = &mut self.restored else { return };
        restored.new_alerts.retain(|time| *time >= since);
        let (first, last) = restored.span.clone().into_inner();
        let is_new = since > last || latest < first || restored.new_alerts.contains(&since);
        if latest == last {
            restored.in_last_window = count;
        }
        let repeated = match is_new {
            true => 0,
            false if latest <= last => count,
            false => count.min(restored.in_last_window),
        };
        restored.repeated = repeated.min(restored.unrepeated);
    }

    pub fn restore(&mut self, span: RangeInclusive<Time>) {
        let earlier = self.restored.as_ref().filter(|it| it.span.end() == span.end());
        let in_last_window = earlier.map_or(0, |it| it.in_last_window).max(self.in_window);
        let (new_alerts, repeated, unrepeated) = (Vec::new(), 0, self.sum());
        let restored = Restored { span, in_last_window, new_alerts, repeated, unrepeated };
        *self = Self { restored: Some(restored.into()), ..Self::of(0, 0, self.sum()) };
    }

    pub fn backup_spans(&self, time: Time) -> bool {
        self.restored.as_ref().is_some_and(|it| it.span.contains(&time))
    }

    pub fn backup_began_at(&self, time: Time) -> bool {
        self.restored.as_ref().is_some_and(|it| *it.span.start() == time)
    }

    pub fn note_new_alert(&mut self, time: Time) {
        if let Some(restored) = self.restored.as_mut().filter(|it| it.span.contains(&time))
            && restored.new_alerts.len() < MAX_NEW_ALERTS
        {
            restored.new_alerts.push(time);
        }
    }
}

#[test]
fn no_more_attempts_pass_for_repeats_than_the_backup_had() {
    let mut tally = Tally::of(70, 100, 100);
    tally.restore(20..=80);
    for (since, count, latest, sum) in [(5, 150, 30, 200), (70, 250, 80, 400)] {
        tally.add(&Attempts { actor: crate::Id(1), rule: String::new(), since, count, latest });
        assert_eq!(tally.sum(), sum);
    }
}
