//! The threads of a worker node's workers, of a busy tap, and of the store's jobs.

use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use seine_cluster::{Executor, Job, JobKind, LentJob};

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

/// Those of each kind start with its first job.
#[derive(Clone, Default)]
pub(crate) struct JobThreads(Arc<[OnceLock<rayon::ThreadPool>; 2]>);

impl JobThreads {
    pub fn start(&self, kind: JobKind, job: LentJob, then: impl FnOnce() + Send + 'static) {
        let start = || {
            // Eight cells make a band.
            let threads = std::thread::available_parallelism().map_or(1, usize::from).clamp(2, 8);
            let name = if kind == JobKind::Step { "cells" } else { "images" };
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
            let pool = pool.thread_name(move |index| format!("{name}-{index}")).build();
            pool.expect("a node cannot run without threads")
        };
        self.0[kind as usize].get_or_init(start).spawn(move || {
            job();
            then();
        });
    }
}
