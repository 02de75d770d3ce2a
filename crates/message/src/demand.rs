//! What a source needs of the cluster's time, and what it has seen the cluster manage.
//!
//! Work is counted in frames. One that starts a flow counts as [`FLOW_WORK`], and one whose bytes are kept as more.

use serde::{Deserialize, Serialize};

/// A flow's first packet takes the cluster as long as so many others.
pub const FLOW_WORK: f64 = 24.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// The work of its floods in each second of packet time: what is accepted, and all of it.
    pub flood_taken: f64,
    pub flood_offered: f64,
    /// The work of its that waits, beyond what has fitted.
    pub debt: f64,
}

impl Demand {
    pub fn is_sound(&self) -> bool {
        [self.flood_taken, self.flood_offered, self.debt].into_iter().all(is_work)
    }
}

/// A source's finding that the cluster cannot manage all that it brings. Its rates are work a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// What the cluster saved of this source while it had a queue.
    pub capacity: f64,
    /// What it had saved on time before.
    pub fitted: f64,
    /// See [`crate::map::Pressure::able_workers`].
    pub able_workers: f64,
    /// The largest set that has paid.
    pub heaviest: f64,
    /// It was found again while sets paid, so they have not paid enough.
    pub is_repeated: bool,
}

impl Cut {
    pub fn is_sound(&self) -> bool {
        [self.capacity, self.fitted, self.able_workers, self.heaviest].into_iter().all(is_work)
    }
}

fn is_work(number: f64) -> bool {
    (0.0..1e18).contains(&number)
}
