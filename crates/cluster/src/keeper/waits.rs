//! How long a keeper's own input waits for a turn. It has little to do, so that tells of its machine,
//! where a replica's input also waits if that one is merely busy.

use std::time::Duration;

use crate::message::tuning::ms;

/// About two seconds of them.
const AVERAGED_INPUTS: u32 = 32;
/// So one pause, or one slow write of the map, counts for little.
const LONGEST_COUNTED: Duration = ms(60);
const NEGLIGIBLE: Duration = ms(2);

#[derive(Default)]
pub(super) struct Waits {
    mean: Duration,
    /// That of the first input of this turn.
    longest: Option<Duration>,
}

impl Waits {
    pub fn add(&mut self, wait: Duration) {
        self.longest = self.longest.max(Some(wait.min(LONGEST_COUNTED)));
    }

    /// Once for each turn.
    pub fn take_mean(&mut self) -> Duration {
        if let Some(wait) = self.longest.take() {
            self.mean = (self.mean * (AVERAGED_INPUTS - 1) + wait) / AVERAGED_INPUTS;
        }
        self.mean * u32::from(self.mean >= NEGLIGIBLE)
    }
}
