//! A worker node's process.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use seine_cluster::{Clocks, MemoryLimit, WorkerNode, WorkerOptions};

use crate::driver::{Driver, TURN, now, random};
use crate::thread_pool::ThreadPool;
use crate::{Access, Error};

/// After this, a stopping node leaves its shards to be recovered like those of a lost one.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(30);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Lets the watchdog look from a thread of its own, until what this returns is dropped.
fn keep_watch(driver: &Driver<WorkerNode>) -> mpsc::Sender<()> {
    let (watchdog, mut wire) = (driver.actor.watchdog(), driver.wire.clone());
    let (keeping, dropped) = mpsc::channel();
    std::thread::spawn(move || {
        while dropped.recv_timeout(TURN) == Err(RecvTimeoutError::Timeout) {
            watchdog.look(now().uptime, cpu_time(), &mut wire);
        }
    });
    keeping
}

/// Runs until `stop` is set and its shards are handed over.
pub fn run_worker(
    access: &Access,
    name: String,
    capacity: u32,
    memory: MemoryLimit,
    stop: &AtomicBool,
) -> Result<(), Error> {
    tracing::info!(
        name,
        build = crate::program::build(),
        capacity,
        memory_bytes = memory.bytes,
        "worker node started"
    );
    let options = WorkerOptions {
        name: name.clone(),
        capacity,
        seeds: access.seeds.clone(),
        nonce: random(),
        executor: Some(Box::new(ThreadPool::default())),
    };
    let clocks = Clocks { uptime: || now().uptime, cpu: cpu_time };
    let node = WorkerNode::new(options).with_memory(memory).with_clocks(clocks);
    let mut driver = Driver::dialing_as(&name, Box::new(node), access)?;
    let _watch = keep_watch(&driver);
    while !stop.load(Ordering::Relaxed) && driver.turn(TURN) {
        driver.warn_of_silence();
        driver.check_build()?;
    }
    tracing::info!("handing over all shards");
    driver.stop_actor();
    let began = Instant::now();
    while !driver.actor.may_stop() && began.elapsed() < HAND_OVER_WITHIN && driver.turn(TURN) {
        // The cluster has switched to another build, and has nobody to hand anything to.
        if !driver.refused_by().is_empty() {
            break;
        }
    }
    Ok(())
}
