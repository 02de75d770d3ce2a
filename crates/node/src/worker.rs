//! A worker node's process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use seine_cluster::{
    BandLoads, Clocks, EARLY, Input, MemoryLimit, Port, Runners, RunnersLink, RunnersOptions,
    WorkerNode, WorkerOptions,
};
use seine_net::Task;

use crate::driver::{Driver, Wire, random, uptime};
use crate::inbox::Inbox;
use crate::job_threads::JobThreads;
use crate::processors::processor_times;
use crate::thread_pool::ThreadPool;
use crate::timers::{HAND_OVER_WITHIN, WATCHDOG_EVERY};
use crate::{Access, Error};

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn runners_options(node: u64, inbox: Inbox) -> RunnersOptions {
    let threads = JobThreads::default();
    let background = move |kind, job| {
        let inbox = inbox.clone();
        threads.start(kind, job, move || inbox.put(Input::JobDone));
    };
    let thread_cpu = || clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
    RunnersOptions { node, background: Arc::new(background), thread_cpu }
}

/// Lets the watchdog look from a task of its own.
fn keep_watch(driver: &Driver<WorkerNode>) -> Task {
    let (watchdog, mut wire) = (driver.actor.watchdog(), driver.wire.clone());
    let task = wire.task();
    let look = move || {
        watchdog.look(uptime(), cpu_time(), &mut wire);
        Some(Instant::now() + WATCHDOG_EVERY)
    };
    task.start(EARLY, look).expect("a node cannot run without threads");
    task
}

/// Runs until `stop` is set and its shards are handed over.
pub fn run_worker(
    access: &Access,
    name: String,
    (capacity, has_own_machine): (u32, bool),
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
    let (nonce, loads) = (random(), BandLoads::default());
    let ((inbox, inputs), (runners_inbox, runners_inputs)) = (Inbox::new(), Inbox::new());
    let to_runners = runners_inbox.clone();
    let wire = Wire::start(access, &name, None, move |input| match &input {
        Input::Message { message, .. } if message.to == Port::Runners => to_runners.put(input),
        _ => inbox.put(input),
    })?;
    let runners = Runners::new(runners_options(nonce, runners_inbox.clone()), loads.clone());
    let runners = Driver::new(Box::new(runners), wire.clone(), runners_inputs);
    let runners = runners.spawn(Duration::from_secs(60), |_| true);
    let options = WorkerOptions {
        name,
        capacity,
        seeds: access.seeds.clone(),
        nonce,
        executor: Some(Box::new(ThreadPool::default())),
    };
    let clocks = Clocks { uptime, cpu: cpu_time, machine: processor_times, applied: |_, _, _| () };
    let node = WorkerNode::new(options)
        .with_memory(memory)
        .with_own_machine(has_own_machine)
        .with_clocks(clocks)
        .with_runners(RunnersLink { tell: Box::new(move |input| runners_inbox.put(input)), loads })
        .with_resident_bytes(crate::memory::resident_bytes);
    let driver = Driver::new(Box::new(node), wire, inputs);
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
    runners.end();
    outcome
}
