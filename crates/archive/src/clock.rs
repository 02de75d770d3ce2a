//! The times by which an archiver dates and deletes files, such that no one wrong clock deletes a record early.

use std::time::Duration;

use seine_model::{SECOND, Time};

/// Clocks that differ by less agree.
const SLACK: Time = 60 * SECOND;

/// Its witnesses are this machine's clock, the keepers', and the uptime, which alone shows a step of both.
pub struct Clock {
    keep: Time,
    /// Each at an uptime.
    keepers: Option<(Time, Duration)>,
    trusted: Option<(Time, Duration)>,
    doubted_since: Option<Duration>,
}

fn by(now: Duration, (time, at): (Time, Duration)) -> Time {
    time.saturating_add(now.saturating_sub(at).as_nanos() as Time)
}

impl Clock {
    pub fn new(keep: Time) -> Self {
        Self { keep, keepers: None, trusted: None, doubted_since: None }
    }

    pub fn hear(&mut self, keepers: Time, uptime: Duration) {
        self.keepers = Some((keepers, uptime));
    }

    /// It may be ahead, but is not behind.
    pub fn for_dating(&self, own: Time, uptime: Duration) -> Time {
        self.keepers.map_or(own, |keepers| own.max(by(uptime, keepers)))
    }

    /// It may be behind, but is not ahead. It is 0 until the keepers have been heard.
    pub fn for_deleting(&mut self, own: Time, uptime: Duration) -> Time {
        let Some(keepers) = self.keepers.map(|it| by(uptime, it)) else { return 0 };
        let least = self.trusted.map_or(own, |it| own.min(by(uptime, it).saturating_add(SLACK)));
        let time = if keepers <= least.saturating_add(SLACK) {
            self.doubted_since = None;
            own.min(keepers)
        } else if uptime - *self.doubted_since.get_or_insert(uptime)
            > Duration::from_nanos(self.keep)
        {
            // Whatever was stored before the doubt is too old by now, whichever clock is right.
            keepers
        } else {
            self.trusted.map_or(own, |it| own.min(by(uptime, it)))
        };
        self.trusted = Some((time, uptime));
        time
    }

    /// This machine's clock less the keepers' in seconds, if they disagree.
    pub fn error(&self, own: Time, uptime: Duration) -> Option<i64> {
        let error = own.wrapping_sub(by(uptime, self.keepers?)) as i64;
        (error.unsigned_abs() > SLACK).then_some(error / SECOND as i64)
    }
}

#[test]
fn no_one_clock_brings_a_deletion_forward_or_puts_it_off_for_good() {
    const DAY: Time = 86_400 * SECOND;
    // On each day from the 100th: how far this machine's clock and the keepers' are ahead.
    let errors = |days: &[[i64; 2]]| {
        let mut clock = Clock::new(2 * DAY);
        assert_eq!(clock.for_deleting(100 * DAY, Duration::ZERO), 0);
        Vec::from_iter(days.iter().zip(100..).map(|(errors, day)| {
            let [own, keepers] = errors.map(|error| (day + error) as Time * DAY);
            let uptime = Duration::from_nanos(day as Time * DAY);
            clock.hear(keepers, uptime);
            assert!(clock.for_dating(own, uptime) >= day as Time * DAY);
            (clock.for_deleting(own, uptime) / DAY) as i64 - day
        }))
    };
    assert_eq!(errors(&[[30, 0]; 5]), [0; 5]);
    assert_eq!(errors(&[[0, 30]; 3]), [0; 3]);
    assert_eq!(errors(&[[-30, 0]; 5]), [-30, -30, -30, 0, 0]);
    assert_eq!(errors(&[[0, 0], [30, 30], [30, 30], [30, 30], [30, 30]]), [0, 0, 0, 0, 30]);
}
