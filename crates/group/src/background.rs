//! Long jobs run on other threads, so that a replica goes on logging meanwhile.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::message::tuning::ms;
use crate::state_machine::Rejection;

pub const POLL_EVERY: Duration = ms(5);

/// Starts a job, and does not wait for it.
pub type Background = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

/// Works through the items, with up to so many other threads. It waits for none that has not begun.
pub fn share<T: Send + 'static, R: Send + 'static>(
    (background, helpers): (&Background, usize),
    items: Vec<T>,
    work: impl Fn(T) -> R + Clone + Send + 'static,
) -> Vec<R> {
    let (count, (sender, results)) = (items.len(), mpsc::channel());
    let items = Arc::new(Mutex::new(items));
    let take_turns = move || {
        while let Some(item) = items.lock().ok().and_then(|mut items| items.pop()) {
            _ = sender.send(work(item));
        }
    };
    (1..count).take(helpers).for_each(|_| background(Box::new(take_turns.clone())));
    take_turns();
    results.iter().take(count).collect()
}

type Unstarted = Mutex<Option<Box<dyn FnOnce() + Send>>>;

fn run_if_unstarted(job: &Unstarted) -> bool {
    let job = job.lock().ok().and_then(|mut job| job.take());
    job.map(|job| job()).is_some()
}

/// A job's result to come. A job whose loan is dropped before its turn is not run.
pub struct Loan<T> {
    result: Receiver<T>,
    job: Arc<Unstarted>,
}

impl<T: Send + 'static> Loan<T> {
    pub fn start(background: &Background, job: impl FnOnce() -> T + Send + 'static) -> Self {
        let (sender, result) = mpsc::channel();
        let job: Arc<Unstarted> =
            Arc::new(Mutex::new(Some(Box::new(move || _ = sender.send(job())))));
        let lent = Arc::downgrade(&job);
        background(Box::new(move || _ = lent.upgrade().map(|job| run_if_unstarted(&job))));
        Self { result, job }
    }

    /// Does the job on this thread, and says so, unless another has begun it.
    pub fn do_here(&self) -> bool {
        run_if_unstarted(&self.job)
    }

    pub fn poll(&self) -> Result<Option<T>, Rejection> {
        match self.result.try_recv() {
            Ok(result) => Ok(Some(result)),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Rejection("no thread for a job".into())),
        }
    }
}

#[test]
fn shared_work_is_done_once_whether_or_not_the_helpers_come() {
    let backgrounds: [Background; 2] =
        [Box::new(|job| _ = std::thread::spawn(job)), Box::new(drop)];
    for background in &backgrounds {
        let mut doubled = share((background, 3), Vec::from_iter(0..1_000), |item| 2 * item);
        doubled.sort_unstable();
        assert_eq!(doubled, Vec::from_iter((0..2_000).step_by(2)));
    }
}
