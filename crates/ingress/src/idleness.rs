//! Tells when a pipe has nothing to offer, so that its time may follow the live taps'.

use std::time::Duration;

use crate::message::ledger::Totals;
use crate::message::tap::LONGEST_STALL;
use crate::message::tuning::ms;

/// A pipe that has been empty for this long is idle.
const IDLE_AFTER: Duration = ms(1_500);

#[derive(Default)]
pub(super) struct Idleness {
    /// The frames that had been taken when the pipe was last found to have more, and when that was.
    fed: Option<(u64, Duration)>,
    /// Its accepted frames, and those that were refused for their stamps.
    counts: (u64, u64),
    /// Since when it has given only such frames, with no pause.
    mistimed_since: Option<Duration>,
}

impl Idleness {
    /// Only an empty pipe is idle, so time passes no frame that its ingress holds.
    pub fn judge(&mut self, is_dry: bool, taken: u64, totals: &Totals, now: Duration) -> bool {
        let still = self.fed.filter(|(before, _)| is_dry && *before == taken);
        let (_, fed_at) = *self.fed.insert(still.unwrap_or((taken, now)));
        let is_empty = now - fed_at >= IDLE_AFTER;
        let before = std::mem::replace(&mut self.counts, (totals.accepted, totals.mistimed()));
        if is_empty || self.counts.0 != before.0 {
            self.mistimed_since = None;
        } else if self.counts.1 != before.1 {
            self.mistimed_since.get_or_insert(now);
        }
        // One that only lags catches up while time stands.
        is_empty || is_dry && self.mistimed_since.is_some_and(|since| now - since >= LONGEST_STALL)
    }
}

#[test]
fn a_pipe_that_gives_only_mistimed_frames_is_idle_until_one_is_accepted() {
    let (mut idleness, mut totals) = (Idleness::default(), Totals::default());
    let idle = (0..20).filter(|&second| {
        match second {
            0 | 18.. => totals.accepted += 1,
            _ => *totals.refused.entry(seine_capture::Refusal::Late).or_default() += 1,
        }
        idleness.judge(second != 16, second, &totals, Duration::from_secs(second))
    });
    assert_eq!(Vec::from_iter(idle), [14, 15, 17]);
}
