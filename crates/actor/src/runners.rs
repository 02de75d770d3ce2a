//! What joins the two actors of a worker node. The one that runs its shards also speaks to control
//! for the one that runs its bands of the store.

use std::sync::{Arc, Mutex, PoisonError};

use crate::Input;
use crate::message::band::BandLoad;

/// The runners that a node has now.
#[derive(Clone, Default)]
pub struct BandLoads(Arc<Mutex<Vec<BandLoad>>>);

impl BandLoads {
    pub fn set(&self, loads: Vec<BandLoad>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = loads;
    }

    pub fn get(&self) -> Vec<BandLoad> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

pub struct RunnersLink {
    pub tell: Box<dyn Fn(Input) + Send>,
    pub loads: BandLoads,
}
