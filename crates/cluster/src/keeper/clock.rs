//! A keeper's vote on the cluster's time, and what it knows of the outcome.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::actor::Now;
use crate::keeper::timers::{JUMP, JUMP_BELIEVED_AFTER, LEAST_CORRECTION};
use crate::message::timers::{OWN_CLOCK_WITHIN, SECOND_POLL_ANSWERED};

/// Its vote: its wall clock, less any jump that does not last.
#[derive(Default)]
pub(super) struct SteadyClock {
    /// The last reading that was believed.
    believed: Option<Now>,
}

impl SteadyClock {
    pub fn read(&mut self, now: Now) -> Time {
        let believed = *self.believed.get_or_insert(now);
        let elapsed = now.uptime - believed.uptime;
        let steady = believed.wall_at(now.uptime);
        if steady.abs_diff(now.wall) >= JUMP && elapsed < JUMP_BELIEVED_AFTER {
            return steady;
        }
        self.believed = Some(now);
        now.wall
    }
}

/// The outcome, which runs on by the uptime while control says nothing.
#[derive(Default)]
pub(super) struct AgreedClock {
    pub reading: Option<Now>,
    /// Then a tie, as beside a keeper that is down, does not move it.
    was_agreed: bool,
    /// When the open watch was sent.
    pub asked_at: Duration,
}

impl AgreedClock {
    pub fn offset_of(&self, vote: Time, now: Now) -> Option<i64> {
        let agreed = self.reading.filter(|_| self.was_agreed)?.wall_at(now.uptime);
        Some(vote.wrapping_sub(agreed) as i64)
    }

    /// Takes the time in control's answer. Returns the reading if it has changed.
    pub fn hear(&mut self, (sent, is_agreed): (Time, bool), now: Now) -> Option<Now> {
        if !is_agreed && self.was_agreed {
            return None;
        }
        self.was_agreed = is_agreed;
        let (took, known) =
            (now.uptime - self.asked_at, self.reading.map(|it| it.wall_at(now.uptime)));
        let latest = sent.saturating_add(took.as_nanos() as Time + OWN_CLOCK_WITHIN);
        let fits = |time: &Time| (sent.saturating_sub(OWN_CLOCK_WITHIN)..=latest).contains(time);
        let own =
            Some(now.wall).filter(|own| took < SECOND_POLL_ANSWERED || own.abs_diff(sent) < SECOND);
        let wall = own.filter(fits).or(known.filter(fits)).unwrap_or(sent);
        let is_news = known.is_none_or(|known| known.abs_diff(wall) >= LEAST_CORRECTION);
        is_news.then(|| *self.reading.insert(Now { wall, ..now }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::tuning::ms;

    #[test]
    fn neither_a_wrong_clock_nor_an_answer_that_was_held_up_moves_the_agreed_time() {
        for error_s in [0, 7_200, -7_200, 20] {
            let mut clock = AgreedClock::default();
            for (asked_s, sent_s, heard_s) in [(0, 9_000, 9_000), (9_001, 9_001, 9_060)] {
                let wall = u64::saturating_add_signed(heard_s, error_s) * SECOND;
                let uptime = Duration::from_secs(heard_s);
                clock.asked_at = Duration::from_secs(asked_s);
                clock.hear((sent_s * SECOND, true), Now { uptime, wall });
                assert_eq!(clock.reading.unwrap().wall_at(uptime), heard_s * SECOND);
            }
        }
    }

    #[test]
    fn a_jump_is_believed_only_once_it_has_lasted() {
        let errors = |jumped: std::ops::Range<u64>| {
            let mut clock = SteadyClock::default();
            let error_at = |second: u64| {
                let wall = (second + if jumped.contains(&second) { 3_600 } else { 0 }) * SECOND;
                clock.read(Now { uptime: ms(second * 1_000), wall }) / SECOND - second
            };
            (0..100).map(error_at).position(|error| error > 0)
        };
        assert_eq!((errors(10..12), errors(10..60), errors(10..100)), (None, None, Some(69)));
    }
}
