//! What sources need of the cluster's time, and what control grants their floods.
//!
//! Work is counted in frames. One that starts a flow counts as [`FLOW_WORK`], and one whose bytes are kept as more.

use serde::{Deserialize, Serialize};

/// A flow's first packet takes the cluster as long as so many others.
pub const FLOW_WORK: f64 = 24.0;
/// Floods that are over their grant get this share of it. The rest is for recovery, and for a wrong price.
pub const TAKEN_OF_GRANT: f64 = 0.5;
/// A demand forgets in about this many seconds.
const DEMAND_OVER_S: f64 = 1.0;
/// A bucket holds so many seconds of a grant.
const BUCKET_S: f64 = 0.4;

/// A source's work in each second of packet time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// The work of all that is no flood.
    pub other: f64,
    pub flood_taken: f64,
    /// With what is refused.
    pub flood_offered: f64,
    pub is_rationed: bool,
}

impl Demand {
    /// Takes in that of so many seconds. Floods count at once.
    pub fn follow(&mut self, newest: Self, seconds: f64) {
        let weight = seconds / (seconds + DEMAND_OVER_S);
        *self = Self { other: self.other + (newest.other - self.other) * weight, ..newest };
    }

    pub fn is_sound(&self) -> bool {
        let rates = [self.other, self.flood_taken, self.flood_offered];
        rates.iter().all(|rate| (0.0..1e18).contains(rate))
    }
}

impl std::iter::Sum for Demand {
    fn sum<I: Iterator<Item = Self>>(demands: I) -> Self {
        demands.fold(Self::default(), |sum, it| Self {
            other: sum.other + it.other,
            flood_taken: sum.flood_taken + it.flood_taken,
            flood_offered: sum.flood_offered + it.flood_offered,
            is_rationed: sum.is_rationed || it.is_rationed,
        })
    }
}

/// The work that each source's floods may cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// In each second of packet time.
    pub per_s: f64,
    /// Once, beyond that.
    pub burst: f64,
    /// If that is more, what a scan by a single host may cause, since each of its probes may count.
    pub for_one_host: f64,
    /// Floods that ask no more than this are not what keeps the cluster busy, and lose nothing.
    pub quiet: f64,
    /// All that is offered has lately been saved on time, so it is not what makes a backlog.
    pub has_fitted: bool,
}

impl Grant {
    /// With the bucket of a source that gets `even_share`.
    pub fn new(per_s: f64, even_share: f64) -> Self {
        Self { per_s, burst: even_share * BUCKET_S, ..Self::default() }
    }

    pub fn at_least(self, per_s: f64) -> Self {
        Self { per_s: self.per_s.max(per_s), burst: self.burst.max(per_s * BUCKET_S), ..self }
    }
}

/// The most that any one may have of a total, if those that want less get all they want (max-min).
pub fn fair_share(mut wants: Vec<f64>, mut total: f64) -> f64 {
    wants.sort_by(f64::total_cmp);
    for (want, left) in wants.iter().zip((2..=wants.len()).rev()) {
        if *want * left as f64 >= total {
            return total / left as f64;
        }
        total -= want;
    }
    total
}

#[test]
fn small_wants_are_met_and_the_rest_is_shared_evenly() {
    assert_eq!(fair_share(vec![50.0, 2.0, 90.0], 12.0), 5.0);
    assert_eq!(fair_share(vec![3.0, 2.0], 12.0), 10.0);
    assert_eq!(fair_share(Vec::new(), 12.0), 12.0);
}
