//! What sources need of the cluster's time, and what control grants their floods.
//!
//! Work is counted in frames. One that starts a flow counts as eleven, and one whose bytes are kept as more.

use serde::{Deserialize, Serialize};

/// A demand forgets in about this many seconds.
const DEMAND_OVER_S: f64 = 1.0;
/// A bucket holds so many seconds of a grant.
const BUCKET_S: f64 = 0.2;

/// A source's work in each second of packet time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Those that are accepted.
    pub frames: f64,
    /// The work of all that is no flood.
    pub other: f64,
    pub flood_taken: f64,
    /// With what is refused.
    pub flood_offered: f64,
    pub is_rationed: bool,
}

impl Demand {
    /// Takes in that of so many seconds. What floods ask for counts at once.
    pub fn follow(&mut self, newest: Self, seconds: f64) {
        let weight = seconds / (seconds + DEMAND_OVER_S);
        let mean = |old: f64, new: f64| old + (new - old) * weight;
        *self = Self {
            frames: mean(self.frames, newest.frames),
            other: mean(self.other, newest.other),
            flood_taken: mean(self.flood_taken, newest.flood_taken),
            ..newest
        };
    }

    pub fn is_sound(&self) -> bool {
        let rates = [self.frames, self.other, self.flood_taken, self.flood_offered];
        rates.iter().all(|rate| (0.0..1e18).contains(rate))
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
}

impl Grant {
    /// With the bucket of a source that gets `even_share`.
    pub fn new(per_s: f64, even_share: f64, for_one_host: f64) -> Self {
        Self { per_s, burst: even_share * BUCKET_S, for_one_host, quiet: 0.0 }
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
