//! Up to format 7, a restored cluster took its backup's frames again. Its log is applied anew at each
//! start, and must count their attempts once, as it did then. No later restore comes here.

use std::ops::RangeInclusive;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::tally::Tally;
use crate::{Attempts, Incidents};

const MAX_NEW_ALERTS: usize = 1_024;

/// What the backup had counted of one tally.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reread {
    span: RangeInclusive<Time>,
    /// The most that a window can count again before the span's end.
    in_last_window: u64,
    /// The alerts in the span that the backup lacked. A window that begins with one is new.
    new_alerts: Vec<Time>,
    /// The part of the present window that is counted again.
    pub repeated: u64,
    /// The backup's attempts that no earlier window has counted again.
    unrepeated: u64,
}

impl Incidents {
    /// After such a restore, what came next could be of any time.
    pub fn reopen_the_past(&mut self) {
        self.records.edit_all(|record| {
            for part in &mut record.parts {
                let (span, tally) = (part.first_seen..=part.last_seen, &part.tally);
                let earlier = tally.reread.as_ref().filter(|it| it.span.end() == span.end());
                let in_last_window = earlier.map_or(0, |it| it.in_last_window).max(tally.in_window);
                let (new_alerts, repeated, unrepeated) = (Vec::new(), 0, tally.sum());
                part.tally = Tally::of(0, 0, unrepeated);
                let reread = Reread { span, in_last_window, new_alerts, repeated, unrepeated };
                part.tally.reread = Some(reread.into());
            }
        });
    }
}

impl Reread {
    pub fn add(&mut self, &Attempts { since, count, latest, .. }: &Attempts, is_next_window: bool) {
        if is_next_window {
            self.unrepeated = self.unrepeated.saturating_sub(self.repeated);
        }
        self.new_alerts.retain(|time| *time >= since);
        let (first, last) = self.span.clone().into_inner();
        let is_new = since > last || latest < first || self.new_alerts.contains(&since);
        if latest == last {
            self.in_last_window = count;
        }
        let repeated = match is_new {
            true => 0,
            false if latest <= last => count,
            false => count.min(self.in_last_window),
        };
        self.repeated = repeated.min(self.unrepeated);
    }

    pub fn note_new_alert(&mut self, time: Time) {
        if self.span.contains(&time) && self.new_alerts.len() < MAX_NEW_ALERTS {
            self.new_alerts.push(time);
        }
    }
}
