//! How many alerts each minute had.

use std::collections::BTreeMap;

use seine_model::{Alert, SECOND, Time, Way};
use serde::{Deserialize, Serialize};

const MINUTE: Time = 60 * SECOND;
const KEPT_MINUTES: usize = 31 * 24 * 60;
const MAX_BARS: u64 = 120;

/// By direction. The last count is of those with none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Timeline(BTreeMap<u64, [u64; Way::ALL.len() + 1]>);

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plot {
    pub start_s: u64,
    pub step_s: u64,
    pub alerts: Vec<u64>,
}

impl Timeline {
    pub fn add(&mut self, alert: &Alert) {
        let way = alert.way().map_or(Way::ALL.len(), |way| way as usize);
        self.0.entry(alert.time / MINUTE).or_default()[way] += 1;
        if self.0.len() > KEPT_MINUTES {
            self.0.pop_first();
        }
    }

    pub fn plot(&self, since: Time, now: Time, way: Option<Way>) -> Plot {
        let minutes = self.0.range(since / MINUTE..);
        let Some(((&first, _), (&last, _))) = minutes.clone().next().zip(self.0.last_key_value())
        else {
            return Plot::default();
        };
        let span = last.max(now / MINUTE) - first + 1;
        let step = span.div_ceil(MAX_BARS);
        let mut alerts = vec![0; span.div_ceil(step) as usize];
        for (minute, counts) in minutes {
            alerts[((minute - first) / step) as usize] +=
                way.map_or(counts.iter().sum(), |way| counts[way as usize]);
        }
        Plot { start_s: first * 60, step_s: step * 60, alerts }
    }
}
