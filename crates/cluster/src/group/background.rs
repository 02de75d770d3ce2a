//! Long jobs run on other threads, so that a replica goes on logging meanwhile.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use crate::group::state_machine::Rejection;
use crate::message::tuning::ms;

pub(crate) const POLL_EVERY: Duration = ms(5);

/// Starts a job, and does not wait for it.
pub type Background = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

/// A job's result to come. A job whose loan is dropped before its turn is not run.
pub(crate) struct Loan<T> {
    result: Receiver<T>,
    _is_wanted: Arc<()>,
}

impl<T: Send + 'static> Loan<T> {
    pub fn start(background: &Background, job: impl FnOnce() -> T + Send + 'static) -> Self {
        let ((sender, result), _is_wanted) = (mpsc::channel(), Arc::new(()));
        let loan = Arc::downgrade(&_is_wanted);
        background(Box::new(move || {
            if loan.strong_count() > 0 {
                let _ = sender.send(job());
            }
        }));
        Self { result, _is_wanted }
    }

    pub fn poll(&self) -> Result<Option<T>, Rejection> {
        match self.result.try_recv() {
            Ok(result) => Ok(Some(result)),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Rejection("no thread for a job".into())),
        }
    }
}
