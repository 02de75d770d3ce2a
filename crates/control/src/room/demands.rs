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

    pub fn largest_debt(&self) -> f64 {
        self.0.values().map(|(it, _)| it.debt).fold(0.0, f64::max)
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
