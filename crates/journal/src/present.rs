//! How far a live source may go. Packet time never goes back, so one batch from a wrong clock
//! would move the whole cluster for good.

use std::time::Duration;

use seine_model::Time;

use crate::message::tap::{MOST_AHEAD, TimeReading};
use crate::message::timers::READING_LASTS;

/// The keepers' time, as a journal's leader has heard it from control.
#[derive(Default)]
pub(super) struct Present {
    newest: Option<TimeReading>,
    /// The best reading, and when it came.
    best: Option<(Time, Duration)>,
}

impl Present {
    pub fn hear(&mut self, reading: Option<TimeReading>, now: Duration) {
        let Some(new) = reading.filter(|_| reading != self.newest) else { return };
        self.newest = reading;
        if self.at(now) <= Some(new.sent)
            || self.best.is_some_and(|(_, at)| now - at > READING_LASTS)
        {
            self.best = Some((new.sent, now));
        }
    }

    fn at(&self, now: Duration) -> Option<Time> {
        self.best.map(|(time, at)| time.saturating_add((now - at).as_nanos() as Time))
    }

    /// No time has come until control has told one.
    pub fn has_come(&self, time: Time, now: Duration) -> bool {
        self.at(now).is_some_and(|present| time <= present.saturating_add(MOST_AHEAD))
    }
}
