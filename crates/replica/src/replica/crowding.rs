//! A member whose machine has more to do than it can leaves the lead to others, and stays out of it.

use std::time::Duration;

use crate::Config;

/// Input that waits so long for a turn holds the group up like a sync of so many times that.
const TURNS_PER_SYNC: u32 = 12;
/// Without its leads the machine may seem well, so it rests. A rest is four times the last, if that
/// has ended within the longest.
const FIRST_REST: Duration = Duration::from_secs(60);
/// It goes on until no input has waited long for this long. Alerts count as behind for as long.
const CALM_FOR: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(960);

#[derive(Default)]
pub struct Crowding {
    /// As a sync would.
    delay: Duration,
    /// The same for stolen time. All processes of a machine lose alike, and leads do not change it,
    /// so it always matters and needs no rest.
    steal: Duration,
    matters: bool,
    matters_until: Duration,
    rest: Duration,
    rests_until: Duration,
}

impl Crowding {
    pub fn set(&mut self, config: &Config, now: Duration, wait: Duration, matters: bool) {
        if matters {
            self.matters_until = now + CALM_FOR;
        }
        // After a rest it does not wait until it has done harm again.
        self.matters = now < self.matters_until || !self.last_rest(now).is_zero();
        self.delay = wait.saturating_mul(TURNS_PER_SYNC);
        if now < self.rests_until && self.delay > config.slow_sync / 8 {
            self.rests_until = self.rests_until.max(now + CALM_FOR);
        }
    }

    /// Squared, since a leader makes way only for a member whose syncs take a quarter as long.
    pub fn set_steal(&mut self, config: &Config, steal: f32) {
        self.steal = (config.slow_sync / 4).mul_f32(steal * steal);
    }

    /// It is handing over.
    pub fn step_down(&mut self, config: &Config, now: Duration) {
        if now >= self.rests_until && self.matters && self.delay > config.slow_sync / 4 {
            self.rest = (self.last_rest(now) * 4).clamp(FIRST_REST, LONGEST_REST);
            self.rests_until = now + self.rest;
        }
    }

    fn last_rest(&self, now: Duration) -> Duration {
        self.rest * u32::from(now < self.rests_until + LONGEST_REST)
    }

    pub fn rests(&self, now: Duration) -> bool {
        now < self.rests_until
    }

    /// Less than what keeps the lead from a preferred member, since all may be as crowded.
    ///
    /// Members disagree on whether waits matter. So they always count up to the sync time of the
    /// `leader` that this one follows, which would otherwise take it for the quicker.
    pub fn as_sync_time(&self, config: &Config, leader: Duration) -> Duration {
        let delay = if self.matters { self.delay } else { self.delay.min(leader) };
        delay.max(self.steal).min(config.slow_sync * 9 / 20)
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
    assert_eq!(rests, [59, 239, 959, 59, 109].map(Some));
}

#[test]
fn waits_that_do_not_matter_still_count_beside_a_slow_leader() {
    let (config, mut crowding) = (Config::new(1, vec![1], 1), Crowding::default());
    crowding.set(&config, Duration::ZERO, Duration::from_millis(8), false);
    let told = |leader_ms| crowding.as_sync_time(&config, Duration::from_millis(leader_ms));
    assert_eq!([0, 70, 112].map(|it| told(it).as_millis()), [0, 70, 96]);
}
