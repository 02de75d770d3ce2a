//! How long the oldest unsaved step of the horizon has waited, also across elections.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::message::map::Clock;

/// Steps of the horizon whose time is remembered until their alerts are saved.
const TIMED_STEPS: usize = 4_096;
const INHERITED_STEPS: u32 = 64;

#[derive(Default)]
pub(super) struct Lag {
    /// Horizons that are not yet saved, each with an uptime and how long it had waited by then.
    steps: VecDeque<(Time, Duration, Duration)>,
    has_inherited: bool,
}

impl Lag {
    /// Goes on from the last leader's word, whose steps are taken to have come evenly.
    pub fn inherit(&mut self, last: &Clock, saved: Time, now: Duration) {
        let from = saved.max(last.saved);
        if std::mem::replace(&mut self.has_inherited, true) || last.horizon <= from {
            return;
        }
        let (stride, pause) = (
            (last.horizon - from) / Time::from(INHERITED_STEPS),
            last.pressure.lag / INHERITED_STEPS,
        );
        let step = |back| (last.horizon - stride * Time::from(back), now, pause * (back + 1));
        self.steps.extend((0..INHERITED_STEPS).rev().map(step));
    }

    pub fn reach(&mut self, horizon: Time, saved: Time, now: Duration) {
        let timed = self.steps.back().map_or(saved, |(horizon, ..)| *horizon);
        if timed < horizon && self.steps.len() < TIMED_STEPS {
            self.steps.push_back((horizon, now, Duration::ZERO));
        }
    }

    pub fn save(&mut self, until: Time) {
        self.steps.retain(|(horizon, ..)| *horizon > until);
    }

    pub fn at(&self, now: Duration) -> Duration {
        self.steps.front().map_or(Duration::ZERO, |(_, at, waited)| now - *at + *waited)
    }
}
