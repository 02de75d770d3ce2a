//! A node's workers. They share its shards round by round, so one busy shard delays no other.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::machine::Denial;

/// One thread gets through this much in about 30 ms. Others would save little time, and cost their
/// wake-ups and their own heaps.
const SHARE_FROM_BYTES: usize = 8 << 20;

/// Costly rules or a slow machine can fill a thread with less.
const SHARE_FROM_BUSY: f32 = 0.5;

pub(super) struct Crew {
    threads: bool,
    pool: Option<ThreadPool>,
}

impl Crew {
    pub fn new(threads: bool) -> Self {
        Self { threads, pool: None }
    }

    pub fn run<T: Send, E: std::error::Error + Send>(
        &mut self,
        workers: u32,
        (bytes, busy): (usize, f32),
        jobs: &mut [T],
        has_time: impl Fn() -> bool + Send + Sync,
        work: impl Fn(&mut T) -> Result<(), E> + Send + Sync,
    ) -> Result<(), Denial> {
        if !self.threads || workers < 2 || bytes < SHARE_FROM_BYTES && busy < SHARE_FROM_BUSY {
            return Ok(jobs.iter_mut().take_while(|_| has_time()).try_for_each(work)?);
        }
        let pool = match self.pool.take() {
            Some(pool) if pool.current_num_threads() == workers as usize => pool,
            _ => ThreadPoolBuilder::new()
                .num_threads(workers as usize)
                .thread_name(|index| format!("worker-{index}"))
                .build()?,
        };
        let jobs = jobs.par_iter_mut().take_any_while(|_| has_time());
        Ok(self.pool.insert(pool).install(|| jobs.try_for_each(work))?)
    }
}
