//! Syncs a spool's files on a thread of its own, since the tap must be read meanwhile.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;

const SYNC_EVERY: Duration = Duration::from_millis(500);
/// The kernel tells of lost bytes only once, so the next sync's success proves little.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(10);

pub(super) enum Written {
    Named(PathBuf),
    /// It is synced only to see whether the disk can.
    Trial(File),
}

type LastFailure = Mutex<Option<(Instant, io::Error)>>;

pub(super) struct Syncer {
    worker: Option<(Sender<Written>, JoinHandle<()>)>,
    failure: Arc<LastFailure>,
}

impl Syncer {
    pub fn start() -> Self {
        let ((written, to_sync), failure) = (crossbeam_channel::unbounded(), Arc::default());
        let its_failure = Arc::clone(&failure);
        let thread = thread::spawn(move || sync_files(&to_sync, &its_failure));
        Self { worker: Some((written, thread)), failure }
    }

    pub fn sync_soon(&self, file: Written) -> io::Result<()> {
        let (written, _) = self.worker.as_ref().expect("only the drop takes it");
        written.send(file).map_err(io::Error::other)
    }

    pub fn outcome(&self) -> io::Result<()> {
        match &*self.failure.lock() {
            Some((at, error)) if at.elapsed() < FAILURE_COUNTS_FOR => {
                Err(io::Error::other(format!("a sync has failed: {error}")))
            }
            _ => Ok(()),
        }
    }
}

fn sync_files(written: &Receiver<Written>, failure: &LastFailure) {
    while let Ok(first) = written.recv() {
        let (mut paths, mut trial, deadline) = (BTreeSet::new(), None, Instant::now() + SYNC_EVERY);
        let later = std::iter::from_fn(|| written.recv_deadline(deadline).ok());
        for file in [first].into_iter().chain(later) {
            match file {
                Written::Named(path) => _ = paths.insert(path),
                Written::Trial(file) => trial = Some(file),
            }
        }
        let named = paths.iter().map(|path| {
            File::open(path)?.sync_data()?;
            seine_files::sync_name(path)
        });
        for error in named.chain(trial.iter().map(File::sync_data)).filter_map(Result::err) {
            // One that is not found has been sent and removed.
            if error.kind() != io::ErrorKind::NotFound {
                *failure.lock() = Some((Instant::now(), error));
            }
        }
    }
}

impl Drop for Syncer {
    fn drop(&mut self) {
        if let Some((written, thread)) = self.worker.take() {
            drop(written);
            let _ = thread.join();
        }
        if let Err(error) = self.outcome() {
            tracing::warn!(%error, "the spool may not outlast a loss of power");
        }
    }
}
