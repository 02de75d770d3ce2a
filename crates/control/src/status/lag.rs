//! How long the oldest unsaved step of the horizon has waited, also across elections, and the frames
//! that sources keep back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seine_model::Time;

use crate::message::map::{Clock, SourceId};
use crate::message::tuning::ms;
use crate::message::watch::Arrears;
use crate::timing;

/// Steps of the horizon whose time is remembered until their alerts are saved.
const TIMED_STEPS: usize = 4_096;
const INHERITED_STEPS: u32 = 64;

#[derive(Default)]
pub(crate) struct Lag {
    /// Horizons that are not yet saved, each with an uptime and how long it had waited by then.
    steps: VecDeque<(Time, Duration, Duration)>,
    has_inherited: bool,
    /// Each with the ingress that told of it, and when.
    arrears: BTreeMap<SourceId, (Arrears, u64, Duration)>,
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

    pub fn hear(&mut self, source: SourceId, from: u64, arrears: Option<Arrears>, now: Duration) {
        if let Some(arrears) = arrears {
            self.arrears.insert(source, (arrears, from, now));
        } else if self.arrears.get(&source).is_some_and(|(_, teller, _)| *teller == from) {
            self.arrears.remove(&source);
        }
    }

    /// They outlast their ingress for as long as a takeover can take.
    pub fn arrears_of(&self, source: SourceId, now: Duration) -> Option<Arrears> {
        let &(arrears, _, at) = self.arrears.get(&source)?;
        (now - at < ms(timing::TAP_MISSING)).then_some(arrears)
    }

    pub fn with_arrears(&self, now: Duration) -> Duration {
        let heard = self.arrears.values().filter(|(.., at)| now - *at < ms(timing::INGRESS_SILENT));
        heard.map(|(arrears, ..)| arrears.lag).fold(self.at(now), Duration::max)
    }

    pub fn at(&self, now: Duration) -> Duration {
        self.steps.front().map_or(Duration::ZERO, |(_, at, waited)| now - *at + *waited)
    }
}

#[test]
fn an_absurd_lag_of_the_last_leaders_overflows_no_sum() {
    use crate::message::wire::{pack, unpack};
    let mut sent = Clock { horizon: 1_000, ..Clock::default() };
    sent.pressure.lag = Duration::MAX;
    let mut lag = Lag::default();
    lag.inherit(&unpack(&pack(&sent)).unwrap().0, 0, ms(0));
    assert!(lag.at(ms(5_000)) > ms(timing::RECOVERY_DELAY));
}
