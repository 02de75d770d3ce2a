//! A worker node's process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use seine_cluster::timing;
use seine_cluster::{Clocks, EARLY, MemoryLimit, WorkerNode, WorkerOptions};
use seine_net::Task;

use crate::driver::{Driver, random, uptime};
use crate::thread_pool::ThreadPool;
use crate::{Access, Error};

/// After this, a stopping node leaves its shards to be recovered like those of a lost one.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(30);
/// Longer than control holds a watch, so only a node that is held up is woken for it.
const LOOK_EVERY: Duration = Duration::from_millis(timing::POLL + 20);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Lets the watchdog look from a task of its own.
fn keep_watch(driver: &Driver<WorkerNode>) -> Task {
    let (watchdog, mut wire) = (driver.actor.watchdog(), driver.wire.clone());
    let task = wire.task();
    let look = move || {
        watchdog.look(uptime(), cpu_time(), &mut wire);
        Some(Instant::now() + LOOK_EVERY)
    };
    task.start(EARLY, look).expect("a node cannot run without threads");
    task
}

/// Runs until `stop` is set and its shards are handed over.
pub fn run_worker(
    access: &Access,
    name: String,
    capacity: u32,
    memory: MemoryLimit,
    stop: Arc<AtomicBool>,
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
    let clocks = Clocks { uptime, cpu: cpu_time, applied: |_, _| () };
    let node = WorkerNode::new(options)
        .with_memory(memory)
        .with_clocks(clocks)
        .with_resident_bytes(crate::memory::resident_bytes);
    let driver = Driver::dialing_as(&name, Box::new(node), access)?;
    let (watch, mut stopping_since) = (keep_watch(&driver), None::<Instant>);
    let outcome = driver.run(move |driver| {
        if let Some(began) = stopping_since {
            // A cluster that has switched to another build has nobody to hand anything to.
            let is_futile = began.elapsed() >= HAND_OVER_WITHIN || !driver.refused_by().is_empty();
            return (driver.actor.may_stop() || is_futile).then_some(Ok(()));
        } else if stop.load(Ordering::Relaxed) {
            tracing::info!("handing over all shards");
            driver.stop_actor();
            stopping_since = Some(Instant::now());
            return None;
        }
        driver.warn_of_silence();
        driver.check_build().err().map(Err)
    });
    watch.end();
    outcome
}
