//! Jobs run on other threads, so that an actor goes on answering meanwhile.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex};

use crate::state_machine::Rejection;

pub type LentJob = Box<dyn FnOnce() + Send>;

/// Each kind has threads of its own, so that no step waits behind a long job.
#[derive(Clone, Copy, PartialEq)]
pub enum JobKind {
    /// Alerts wait for it.
    Step,
    Long,
}

/// Starts a job, and does not wait for it. Its actor gets a turn once it has ended.
pub type Background = Box<dyn Fn(JobKind, LentJob) + Send>;

/// A job's result to come. A job whose loan is dropped before its turn is not run.
pub struct Loan<T> {
    result: Receiver<T>,
    _job: Arc<dyn Send + Sync>,
}

impl<T: Send + 'static> Loan<T> {
    pub fn start(
        background: &Background,
        kind: JobKind,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        let (sender, result) = mpsc::channel();
        let job = Arc::new(Mutex::new(Some(job)));
        let lent = Arc::downgrade(&job);
        background(
            kind,
            Box::new(move || {
                let job = lent.upgrade().and_then(|job| job.lock().ok()?.take());
                _ = job.map(|job| sender.send(job()));
            }),
        );
        Self { result, _job: job }
    }

    pub fn poll(&self) -> Result<Option<T>, Rejection> {
        match self.result.try_recv() {
            Ok(result) => Ok(Some(result)),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Rejection("no thread for a job".into())),
        }
    }
}
