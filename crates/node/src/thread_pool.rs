//! The threads of a worker node's workers, and those of a busy tap.

use rayon::prelude::*;
use seine_cluster::{Executor, Job, Threads};

/// With more, the tap's own thread, which puts the frames in order, is the limit.
const MOST_TAP_THREADS: usize = 8;

/// It starts when it is first needed, and again whenever the number of workers changes.
#[derive(Default)]
pub(crate) struct ThreadPool(Option<rayon::ThreadPool>);

impl Executor for ThreadPool {
    fn run(&mut self, threads: usize, jobs: Vec<Job>) -> Result<(), String> {
        let pool = match self.0.take() {
            Some(pool) if pool.current_num_threads() == threads => pool,
            _ => rayon::ThreadPoolBuilder::new()
                .num_threads(threads)
                .thread_name(|index| format!("worker-{index}"))
                .build()
                .map_err(|error| error.to_string())?,
        };
        self.0.insert(pool).install(|| jobs.into_par_iter().try_for_each(|job| job()))
    }
}

/// A tap takes at most half of the cores, since the kernel needs as many to capture its frames.
pub(crate) fn tap_threads() -> Threads {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let most_doublings = (cores / 2).clamp(cores.min(2), MOST_TAP_THREADS).ilog2();
    Threads { executor: Some(Box::new(ThreadPool::default())), first_doublings: 0, most_doublings }
}
