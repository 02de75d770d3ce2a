//! A worker node's process.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use seine_cluster::{WorkerNode, WorkerOptions};

use crate::driver::{Driver, TURN, random};
use crate::pages::SmallPages;
use crate::{Access, Error};

/// After this, a stopping node leaves its shards to be recovered like those of a lost one.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(30);

/// Runs until `stop` is set and its shards are handed over.
pub fn run_worker(
    access: &Access,
    name: String,
    capacity: u32,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let mut pages = SmallPages::start();
    tracing::info!(name, capacity, "worker node started");
    let options = WorkerOptions {
        name,
        capacity,
        seeds: access.seeds.clone(),
        nonce: random(),
        threads: true,
    };
    let mut driver = Driver::dialing(Box::new(WorkerNode::new(options)), access)?;
    while !stop.load(Ordering::Relaxed) && driver.turn(TURN) {
        pages.tend();
    }
    tracing::info!("handing over all shards");
    driver.stop_actor();
    let began = Instant::now();
    while !driver.actor.may_stop() && began.elapsed() < HAND_OVER_WITHIN && driver.turn(TURN) {}
    Ok(())
}
