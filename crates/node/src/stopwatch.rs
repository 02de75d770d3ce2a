//! How long a client has waited, less the time in which it did not run itself.

use std::time::{Duration, Instant};

use crate::timers::TURN;

/// It must be read after each turn.
pub(crate) struct Stopwatch {
    read_at: Instant,
    waited: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { read_at: Instant::now(), waited: Duration::ZERO }
    }

    pub fn waited(&mut self) -> Duration {
        let lap = std::mem::replace(&mut self.read_at, Instant::now()).elapsed();
        self.waited += lap.min(2 * TURN);
        self.waited
    }
}
