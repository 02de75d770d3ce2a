//! Starts a capture whose spool's disk keeps it waiting. Its frames then wait in the ring.
//!
//! Otherwise the disk comes first, since a lock there tells a stopping ingress that another is coming.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crossbeam_channel::{RecvTimeoutError, Sender};
use seine_capture::Frames;
use seine_cluster::Now;

use super::spool_thread::HUNG_AFTER;
use super::tap::Opener;
use crate::driver::now;

type Capture = (Box<dyn Frames>, Now);

pub(super) struct HeadStart {
    /// Closes when the wait for the disk is over.
    waits: Sender<()>,
    thread: JoinHandle<Option<Capture>>,
}

impl HeadStart {
    pub fn arm(open: &Arc<Opener>) -> Self {
        let (open, (waits, is_over)) = (open.clone(), crossbeam_channel::bounded(0));
        let thread = thread::spawn(move || match is_over.recv_timeout(HUNG_AFTER) {
            // Only the disk tells whether a missing interface is a mistake, so that is tried again.
            Err(RecvTimeoutError::Timeout) => Some((open(false).ok()?, now())),
            _ => None,
        });
        Self { waits, thread }
    }

    /// The capture and its start, if it has begun.
    pub fn take(self) -> Option<Capture> {
        drop(self.waits);
        self.thread.join().expect("a panic aborts")
    }
}
