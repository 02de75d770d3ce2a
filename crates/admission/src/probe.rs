//! How much of a flood is let in while its cut lasts. The cluster may have been slow only for a while, or busy with
//! another source, so the sample grows for as long as the cluster has time to spare.

use std::time::Duration;

use crate::timers::{A_WHILE, ON_TIME, PROBE_DOUBLES_IN, PROBE_RESTS};

/// No flood is so many times the least sample.
const MOST_GAIN: f64 = 1e6;

#[derive(Default)]
pub struct Probe {
    /// The sample as a multiple of the least one. It is 0 until the cluster has caught up.
    pub gain: f64,
    saturated_for: Duration,
    rest_left: Duration,
    last_rest: Duration,
}

impl Probe {
    /// Takes a save that has come so long after the last.
    pub fn follow(&mut self, took: Duration, lag: Duration, is_saturated: bool) {
        self.saturated_for = if is_saturated { self.saturated_for + took } else { Duration::ZERO };
        self.rest_left = self.rest_left.saturating_sub(took);
        if self.gain == 0.0 {
            self.gain = if lag < A_WHILE { 1.0 } else { 0.0 };
        } else if self.gain > 1.0 && (lag >= ON_TIME * 3 / 2 || self.saturated_for >= A_WHILE) {
            self.last_rest = (self.last_rest * 2).clamp(PROBE_RESTS.start, PROBE_RESTS.end);
            (self.gain, self.rest_left) = (1.0, self.last_rest);
        } else if self.rest_left.is_zero() && lag < ON_TIME && !is_saturated {
            let doublings = took.min(ON_TIME).div_duration_f64(PROBE_DOUBLES_IN);
            self.gain = (self.gain * doublings.exp2()).min(MOST_GAIN);
        }
    }
}
