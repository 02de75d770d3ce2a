//! The threads of the jobs that actors lend out. A round has only a few, so an idle thread sleeps at
//! once. The last to do so is woken first, since its caches and its plans of the rules are warm.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};

use parking_lot::{Mutex, MutexGuard};
use seine_cluster::{JobKind, LentJob};

/// Of each kind. Eight cells make a band.
static MOST_THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from).clamp(2, 8));

#[derive(Default)]
struct Queue {
    jobs: VecDeque<LentJob>,
    resting: Vec<Thread>,
    threads: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Pool(Arc<Mutex<Queue>>);

/// A thread starts when a job finds none at rest.
#[derive(Clone, Default)]
pub(crate) struct JobThreads(Arc<[Pool; 2]>);

impl JobThreads {
    pub fn start(&self, kind: JobKind, job: LentJob, then: impl FnOnce() + Send + 'static) {
        let Pool(shared) = &self.0[kind as usize];
        let mut queue = shared.lock();
        queue.jobs.push_back(Box::new(move || {
            job();
            then();
        }));
        if let Some(thread) = queue.resting.pop() {
            drop(queue);
            thread.unpark();
        } else if queue.threads < *MOST_THREADS {
            let name = if kind == JobKind::Step { "cells" } else { "images" };
            let (builder, shared) = (thread::Builder::new(), shared.clone());
            let builder = builder.name(format!("{name}-{}", queue.threads));
            builder.spawn(move || serve(&shared)).expect("a node cannot run without threads");
            queue.threads += 1;
        }
    }
}

fn serve(queue: &Mutex<Queue>) {
    let (mut queue, me) = (queue.lock(), thread::current());
    loop {
        match queue.jobs.pop_front() {
            Some(job) => MutexGuard::unlocked(&mut queue, job),
            None if queue.is_closed => return,
            None => {
                queue.resting.push(me.clone());
                MutexGuard::unlocked(&mut queue, thread::park);
                queue.resting.retain(|thread| thread.id() != me.id());
            }
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.resting.iter().for_each(Thread::unpark);
    }
}

#[test]
fn two_jobs_run_at_once_and_no_step_waits_behind_long_ones() {
    let (threads, (done, ended)) = (JobThreads::default(), std::sync::mpsc::channel());
    for _ in 0..100 {
        let meeting = Arc::new(std::sync::Barrier::new(*MOST_THREADS + 2));
        let long = std::iter::repeat_n(JobKind::Long, *MOST_THREADS);
        for kind in long.chain([JobKind::Step; 2]) {
            let (meeting, done) = (meeting.clone(), done.clone());
            threads.start(kind, Box::new(move || _ = meeting.wait()), move || _ = done.send(()));
        }
        assert_eq!(ended.iter().take(*MOST_THREADS + 2).count(), *MOST_THREADS + 2);
    }
}
