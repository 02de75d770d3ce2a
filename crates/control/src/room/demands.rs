//! What the sources have lately said of their floods.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::demand::{Demand, FLOW_WORK};
use crate::message::map::SourceId;
use crate::message::status::FloodWork;
use crate::message::tuning::ms;
use crate::timing;

#[derive(Default)]
pub(crate) struct Demands(BTreeMap<SourceId, (Demand, Duration)>);

impl Demands {
    pub fn hear(&mut self, source: SourceId, demand: Option<Demand>, now: Duration) {
        self.0.extend(demand.filter(Demand::is_sound).map(|it| (source, (it, now))));
    }

    pub fn forget_silent(&mut self, now: Duration) {
        self.0.retain(|_, (_, at)| now - *at < ms(timing::TAP_MISSING));
    }

    /// See [`crate::message::map::Pressure::leading_debt`].
    pub fn leading_debt(&self) -> f64 {
        let mut debts = Vec::from_iter(self.0.values().map(|(it, _)| it.debt));
        debts.sort_by(f64::total_cmp);
        let mut left = debts.iter().sum::<f64>() / 4.0;
        let leads = |debt: &f64| {
            left -= debt;
            left < 0.0
        };
        debts.into_iter().find(leads).unwrap_or(0.0)
    }

    pub fn flood_work(&self) -> FloodWork {
        let in_syns = |work: fn(&Demand) -> f64| {
            (self.0.values().map(|(it, _)| work(it)).sum::<f64>() / FLOW_WORK) as u64
        };
        FloodWork {
            offered_per_s: in_syns(|it| it.flood_offered),
            taken_per_s: in_syns(|it| it.flood_taken),
        }
    }
}

#[test]
fn small_debts_lead_only_if_they_are_many() {
    let leading = |small: SourceId| {
        let mut demands = Demands::default();
        for source in 0..=small {
            let debt = if source == 0 { 10.0 } else { 1.0 };
            demands.hear(source, Some(Demand { debt, ..Demand::default() }), Duration::ZERO);
        }
        demands.leading_debt()
    };
    assert_eq!([0, 2, 63].map(leading), [10.0, 10.0, 1.0]);
}
