//! The threads of a worker node's workers, and of a busy tap. The caller is one of them, and the others
//! sleep as soon as no job is left: a tap has hundreds of rounds a second, and to look for more work
//! after each took a twentieth of its time.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex, MutexGuard};
use seine_cluster::{Executor, Job};

/// Takes jobs until none is left. It does not panic.
type Work<'a> = &'a (dyn Fn() + Sync);

#[derive(Default)]
struct Round {
    /// It lives only until [`ThreadPool::share`] has taken it back, and no helper is at work.
    work: Option<Work<'static>>,
    at_work: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    round: Mutex<Round>,
    ended: Condvar,
}

/// It starts when it is first needed, and again whenever the number of workers changes.
#[derive(Default)]
pub struct ThreadPool {
    shared: Arc<Shared>,
    helpers: Vec<JoinHandle<()>>,
}

impl ThreadPool {
    fn provide(&mut self, helpers: usize) -> std::io::Result<()> {
        if self.helpers.len() > helpers {
            *self = Self::default();
        }
        while self.helpers.len() < helpers {
            let (name, shared) = (format!("worker-{}", self.helpers.len()), self.shared.clone());
            self.helpers.push(thread::Builder::new().name(name).spawn(move || help(&shared))?);
        }
        Ok(())
    }

    /// It waits for no helper that has yet to wake.
    fn share(&mut self, work: Work, most_helpers: usize) {
        // SAFETY: a helper copies it only under the lock, and is at work until it has dropped the copy.
        // This returns only once it is taken back and none is at work, and nothing here unwinds.
        let lent = unsafe { std::mem::transmute::<Work, Work<'static>>(work) };
        self.shared.round.lock().work = Some(lent);
        self.helpers.iter().take(most_helpers).for_each(|helper| helper.thread().unpark());
        work();
        let mut round = self.shared.round.lock();
        round.work = None;
        self.shared.ended.wait_while(&mut round, |round| round.at_work > 0);
    }
}

fn help(Shared { round, ended }: &Shared) {
    let mut round = round.lock();
    while !round.is_closed {
        if let Some(work) = round.work {
            round.at_work += 1;
            MutexGuard::unlocked(&mut round, work);
            round.at_work -= 1;
            if round.at_work == 0 {
                ended.notify_one();
            }
        }
        MutexGuard::unlocked(&mut round, thread::park);
    }
}

impl Executor for ThreadPool {
    fn run(&mut self, threads: usize, jobs: Vec<Job>) -> Result<(), String> {
        self.provide(threads.saturating_sub(1)).map_err(|error| error.to_string())?;
        let most_helpers = jobs.len().saturating_sub(1);
        let (jobs, failure) = (Mutex::new(jobs.into_iter()), Mutex::new(None));
        let take_all = || std::iter::from_fn(|| jobs.lock().next()).try_for_each(|job| job());
        let work = || match catch_unwind(AssertUnwindSafe(take_all)) {
            Ok(Ok(())) => {}
            failed => *failure.lock() = Some(failed),
        };
        self.share(&work, most_helpers);
        failure.into_inner().map_or(Ok(()), |it| it.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.round.lock().is_closed = true;
        self.helpers.iter().for_each(|helper| helper.thread().unpark());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn all_threads_work_at_once_and_each_job_has_ended_when_the_run_does() {
        let mut pool = ThreadPool::default();
        for (round, threads) in (1..).zip([1, 4, 4, 2, 5].repeat(50)) {
            let (meeting, mut done) = (&Barrier::new(threads), vec![0; threads + 7]);
            let jobs = done.iter_mut().enumerate().map(|(nth, done)| {
                Box::new(move || {
                    if nth < threads {
                        meeting.wait();
                    }
                    *done += round;
                    Ok(())
                }) as Job
            });
            pool.run(threads, jobs.collect()).unwrap();
            assert_eq!(done, vec![round; threads + 7]);
        }
    }

    #[test]
    fn a_jobs_error_or_panic_reaches_the_caller_and_the_pool_goes_on() {
        let mut pool = ThreadPool::default();
        let mut run = |last: fn() -> Result<(), String>| {
            let sound = (0..9).map(|_| Box::new(|| Ok(())) as Job);
            let jobs = sound.chain([Box::new(last) as Job]).collect();
            catch_unwind(AssertUnwindSafe(|| pool.run(3, jobs))).ok()
        };
        assert_eq!(run(|| Err("lost".into())), Some(Err("lost".into())));
        assert_eq!(run(|| panic!("on purpose")), None);
        assert_eq!(run(|| Ok(())), Some(Ok(())));
    }
}
