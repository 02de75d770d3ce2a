//! The queue of an actor's input. It is the standard library's channel, which sleeps at once:
//! actors wake hundreds of times a second, and spinning first costs more than it saves.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use seine_cluster::Input;

/// Frames beyond this are dropped, like any that the network loses.
const INBOX_FRAMES: usize = 65_536;

#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Sender<Input>,
    len: Arc<AtomicUsize>,
}

pub(crate) struct Inputs {
    receiver: Receiver<Input>,
    len: Arc<AtomicUsize>,
}

impl Inbox {
    pub fn new() -> (Self, Inputs) {
        let ((sender, receiver), len) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        (Self { sender, len: len.clone() }, Inputs { receiver, len })
    }

    pub fn put(&self, input: Input) {
        if self.len.load(Relaxed) < INBOX_FRAMES || !matches!(input, Input::Message { .. }) {
            self.len.fetch_add(1, Relaxed);
            // An actor that has stopped needs nothing more.
            let _ = self.sender.send(input);
        }
    }
}

impl Inputs {
    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    /// Waits for one input, and gives all that have come by then. `None` if no more can come.
    pub fn take_within(&self, wait: Duration) -> Option<impl Iterator<Item = Input>> {
        let first = match self.receiver.recv_timeout(wait) {
            Err(RecvTimeoutError::Disconnected) => return None,
            first => first.ok(),
        };
        let inputs = first.into_iter().chain(self.receiver.try_iter()).take(self.len());
        Some(inputs.inspect(|_| _ = self.len.fetch_sub(1, Relaxed)))
    }
}
