//! The times by which an archiver dates and deletes files, such that no one wrong clock deletes a record early.

use std::time::Duration;

use seine_model::{SECOND, Time};

/// Clocks that differ by less agree.
const SLACK: Time = 60 * SECOND;
/// A machine that boots with a clock far ahead looks like one that was off for long. It gets so long to be set right.
pub(crate) const SET_RIGHT_WITHIN: Duration = Duration::from_secs(3600);

/// Its witnesses are this machine's clock, the keepers', and the uptime, which alone shows a step of both.
pub struct Clock {
    keep: Time,
    /// When the newest file was stored, as of this process's start.
    pub last_stored: Option<Time>,
    /// Each at an uptime.
    keepers: Option<(Time, Duration)>,
    /// Several of their clocks agree, so one fault cannot have set that.
    is_vouched_for: bool,
    trusted: Option<(Time, Duration)>,
    doubted_since: Option<Duration>,
}

fn by(now: Duration, (time, at): (Time, Duration)) -> Time {
    time.saturating_add(now.saturating_sub(at).as_nanos() as Time)
}

impl Clock {
    pub fn new(keep: Time) -> Self {
        Self {
            keep,
            last_stored: None,
            keepers: None,
            is_vouched_for: false,
            trusted: None,
            doubted_since: None,
        }
    }

    pub fn hear(&mut self, keepers: Time, is_vouched_for: bool, uptime: Duration) {
        (self.keepers, self.is_vouched_for) = (Some((keepers, uptime)), is_vouched_for);
    }

    /// It may be ahead, but is not behind.
    pub fn for_dating(&self, own: Time, uptime: Duration) -> Time {
        let keepers = self.keepers.map_or(own, |it| by(uptime, it));
        if self.is_vouched_for { keepers } else { keepers.max(own) }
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
        let is_young = uptime < SET_RIGHT_WITHIN.min(Duration::from_nanos(self.keep));
        let proved = self.last_stored.filter(|_| is_young);
        proved.map_or(time, |it| time.min(by(uptime, (it.saturating_add(SLACK), Duration::ZERO))))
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
            clock.hear(keepers, true, uptime);
            assert_eq!(clock.for_dating(own, uptime), keepers);
            clock.hear(keepers, false, uptime);
            assert!(clock.for_dating(own, uptime) >= day as Time * DAY);
            (clock.for_deleting(own, uptime) / DAY) as i64 - day
        }))
    };
    assert_eq!(errors(&[[30, 0]; 5]), [0; 5]);
    assert_eq!(errors(&[[0, 30]; 3]), [0; 3]);
    assert_eq!(errors(&[[-30, 0]; 5]), [-30, -30, -30, 0, 0]);
    assert_eq!(errors(&[[0, 0], [30, 30], [30, 30], [30, 30], [30, 30]]), [0, 0, 0, 0, 30]);
}

#[test]
fn a_long_time_before_the_start_is_believed_only_after_a_while() {
    let (stored, now) = (1_000 * SECOND, 9_000_000 * SECOND);
    let mut clock = Clock { last_stored: Some(stored), ..Clock::new(600_000 * SECOND) };
    clock.hear(now, true, Duration::ZERO);
    assert_eq!(clock.for_deleting(now, Duration::ZERO), stored + SLACK);
    let later = by(SET_RIGHT_WITHIN, (now, Duration::ZERO));
    assert_eq!(clock.for_deleting(later, SET_RIGHT_WITHIN), later);
}
