//! A member whose machine has more to do than it can leaves the lead to others, and stays out of it.

use std::time::Duration;

use crate::Config;

/// Input that waits so long for a turn holds the group up like a sync of so many times that.
const TURNS_PER_SYNC: u32 = 12;
/// Without its leads the machine may seem well, so it rests. A rest is four times the last, if that
/// has ended within the longest.
const FIRST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(960);

#[derive(Default)]
pub struct Crowding {
    /// As a sync would.
    delay: Duration,
    matters: bool,
    rest: Duration,
    rests_until: Duration,
}

impl Crowding {
    pub fn set(&mut self, config: &Config, now: Duration, wait: Duration, matters: bool) {
        (self.delay, self.matters) = (wait.saturating_mul(TURNS_PER_SYNC), matters);
        if now < self.rests_until && self.delay > config.slow_sync / 8 {
            self.rests_until = self.rests_until.max(now + FIRST_REST);
        }
    }

    /// It is handing over.
    pub fn step_down(&mut self, config: &Config, now: Duration) {
        if now >= self.rests_until && self.matters && self.delay > config.slow_sync / 4 {
            let last = self.rest * u32::from(now < self.rests_until + LONGEST_REST);
            self.rest = (last * 4).clamp(FIRST_REST, LONGEST_REST);
            self.rests_until = now + self.rest;
        }
    }

    pub fn rests(&self, now: Duration) -> bool {
        now < self.rests_until
    }

    /// Less than what keeps the lead from a preferred member, since all may be as crowded.
    pub fn as_sync_time(&self, config: &Config) -> Duration {
        self.delay.min(config.slow_sync * 9 / 20) * u32::from(self.matters)
    }
}

#[test]
fn each_relapse_lengthens_the_rest_and_long_waits_prolong_it() {
    let (config, mut crowding) = (Config::new(1, vec![1], 1), Crowding::default());
    let mut now = Duration::ZERO;
    // It leads for so long, and its waits then stay long for so many seconds.
    let rests = [(5, 0), (5, 0), (5, 0), (2_000, 0), (2_000, 100)].map(|(led_s, crowded_s)| {
        now += Duration::from_secs(led_s);
        crowding.set(&config, now, Duration::from_millis(20), true);
        crowding.step_down(&config, now);
        (0..).position(|second| {
            now += Duration::from_secs(1);
            crowding.set(
                &config,
                now,
                Duration::from_millis(4) * u32::from(second < crowded_s),
                false,
            );
            !crowding.rests(now)
        })
    });
    assert_eq!(rests, [14, 59, 239, 14, 114].map(Some));
}
