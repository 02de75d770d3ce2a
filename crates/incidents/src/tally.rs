//! One rule's attempts of one actor, summed over the rule's windows.

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Attempts;
use crate::earlier::Reread;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub window_since: Time,
    pub in_window: u64,
    before_window: u64,
    pub reread: Option<Box<Reread>>,
}

impl Tally {
    pub fn of(window_since: Time, in_window: u64, before_window: u64) -> Self {
        Self { window_since, in_window, before_window, reread: None }
    }

    pub fn sum(&self) -> u64 {
        let repeated = self.reread.as_ref().map_or(0, |it| it.repeated);
        self.before_window.saturating_add(self.in_window.saturating_sub(repeated))
    }

    pub fn add(&mut self, attempts: &Attempts) {
        let (&Attempts { since, count, .. }, is_next) =
            (attempts, attempts.since > self.window_since);
        if (since, count) < (self.window_since, self.in_window) {
            return;
        } else if is_next {
            self.before_window = self.sum();
        }
        (self.window_since, self.in_window) = (since, count);
        self.reread.iter_mut().for_each(|it| it.add(attempts, is_next));
    }
}
