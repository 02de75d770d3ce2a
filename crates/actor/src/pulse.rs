//! Whether an actor's machine is starved: its turns keep coming late, though it has no work.

use std::time::Duration;

use crate::message::tuning::ms;

const BEAT_EVERY: Duration = ms(100);
const LATE_BY: Duration = ms(40);
/// So many more beats must be late than on time. One pause makes only one late, however long it is.
const STARVED_FROM: u8 = 4;

#[derive(Default)]
pub struct Pulse {
    /// When the actor must ask for its next turn.
    pub due: Duration,
    pub is_starved: bool,
    late_beats: u8,
    /// The most that beats have lately been late by.
    lateness: Duration,
}

impl Pulse {
    /// Returns whether a beat was due.
    pub fn take(&mut self, now: Duration) -> bool {
        let Some(late) = now.checked_sub(self.due) else { return false };
        self.late_beats = match late >= LATE_BY {
            true => (self.late_beats + 1).min(STARVED_FROM),
            false => self.late_beats.saturating_sub(1),
        };
        self.is_starved = self.late_beats == STARVED_FROM || self.is_starved && self.late_beats > 0;
        self.lateness = if self.late_beats == 0 { late } else { late.max(self.lateness * 7 / 8) };
        self.due = now + BEAT_EVERY;
        true
    }

    /// Zero unless that keeps happening.
    pub fn lateness(&self) -> Duration {
        self.lateness * u32::from(self.stutters())
    }

    /// The first sign of starvation.
    pub fn stutters(&self) -> bool {
        self.late_beats > 1 || self.is_starved
    }

    /// The actor has worked until now, so a late beat says nothing of the machine either way.
    pub fn excuse(&mut self, now: Duration) {
        if now >= self.due + LATE_BY {
            self.due = now + BEAT_EVERY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After turns that are so many milliseconds apart.
    fn is_starved(gaps: &[u64], works: bool) -> bool {
        let (mut pulse, mut now) = (Pulse::default(), Duration::ZERO);
        for &gap in gaps {
            now += ms(gap);
            if works {
                pulse.excuse(now);
            }
            pulse.take(now);
        }
        pulse.is_starved
    }

    #[test]
    fn a_stop_amid_work_does_not_pass_for_a_prompt_beat() {
        let mut pulse = Pulse::default();
        for turn in 1..=8 {
            if turn % 2 == 0 {
                pulse.excuse(ms(600 * turn));
            }
            pulse.take(ms(600 * turn));
        }
        assert!(pulse.is_starved);
    }

    #[test]
    fn only_idle_turns_that_keep_coming_late_are_starvation() {
        assert!(is_starved(&[150; 4], false));
        assert!(is_starved(&[450, 1, 1, 1].repeat(4), false), "it stutters");
        assert!(!is_starved(&[150; 4], true));
        assert!(!is_starved(&[100, 900, 100, 900, 900, 100, 60_000], false), "it is paused");
        assert!(!is_starved(&[[150; 4], [100; 4]].concat(), false), "it has recovered");
    }
}
