//! A follower makes and loads large snapshots on another thread, and goes on logging meanwhile. So
//! the group commits even if it needs this member for its quorum.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use bytes::Bytes;

use crate::group::state_machine::Rejection;
use crate::message::tuning::ms;

pub(super) const POLL_EVERY: Duration = ms(10);

/// Starts a job, and does not wait for it.
pub type Background = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

/// The snapshot that was made, if that was the job.
type Outcome = Result<Option<Bytes>, Rejection>;

/// A state machine that is away on a job.
pub(super) struct Loan<M>(Receiver<(M, Outcome)>);

impl<M: Send + 'static> Loan<M> {
    pub fn start(
        background: &Background,
        mut machine: M,
        job: impl FnOnce(&mut M) -> Outcome + Send + 'static,
    ) -> Self {
        let (sender, receiver) = mpsc::channel();
        background(Box::new(move || {
            let outcome = job(&mut machine);
            // A replica that has stopped needs it no more.
            let _ = sender.send((machine, outcome));
        }));
        Self(receiver)
    }

    pub fn poll(&self) -> Result<Option<(M, Option<Bytes>)>, Rejection> {
        match self.0.try_recv() {
            Ok((machine, outcome)) => Ok(Some((machine, outcome?))),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Rejection("no thread for a snapshot".into())),
        }
    }
}
