//! The threads of a worker node's workers, and of a busy tap.

use rayon::prelude::*;
use seine_cluster::{Executor, Job};

/// It starts when it is first needed, and again whenever the number of workers changes.
#[derive(Default)]
pub struct ThreadPool(Option<rayon::ThreadPool>);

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
