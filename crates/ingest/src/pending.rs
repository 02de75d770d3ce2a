//! What a tap sets up on its spool's disk as it starts. If that disk fails or hangs, the tap goes on without.

use std::thread;
use std::time::Instant;

use crossbeam_channel::Receiver;
use parking_lot::Mutex;
use seine_node::Error;
use seine_spool::HUNG_AFTER;

use seine_spool::segment::is_disk_fault;

pub(super) struct Pending<T> {
    made: Receiver<Result<T, Error>>,
    value: Mutex<Option<T>>,
    hangs_from: Instant,
}

impl<T: Send + 'static> Pending<T> {
    pub fn start(make: impl FnOnce() -> Result<T, Error> + Send + 'static) -> Self {
        let (done, made) = crossbeam_channel::bounded(1);
        thread::spawn(move || drop(done.send(make())));
        Self { made, value: Mutex::new(None), hangs_from: Instant::now() + HUNG_AFTER }
    }

    /// Returns once it has been made, has failed, or hangs.
    pub fn wait(&self) -> Result<(), Error> {
        self.take_by(self.hangs_from)
    }

    /// `None` if it has not been made.
    pub fn with<R>(&self, act: impl FnOnce(&mut T) -> R) -> Option<R> {
        if let Err(error) = self.take_by(Instant::now()) {
            tracing::warn!("{error}");
        }
        self.value.lock().as_mut().map(act)
    }

    fn take_by(&self, deadline: Instant) -> Result<(), Error> {
        match self.made.recv_deadline(deadline) {
            Ok(Err(Error::File { path, error } | Error::Folder { path, error }))
                if is_disk_fault(&error) =>
            {
                tracing::warn!(%error, path = %path.display(), "captures without the spool's disk");
            }
            Ok(made) => *self.value.lock() = Some(made?),
            Err(_) => {}
        }
        Ok(())
    }
}
