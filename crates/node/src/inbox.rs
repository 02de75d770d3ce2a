//! The queue of an actor's input. It is the standard library's channel, which sleeps at once:
//! actors wake hundreds of times a second, and spinning first costs more than it saves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use seine_cluster::Input;
use seine_net::Task;

use crate::driver::uptime;

/// Once either is reached, frames are dropped, like any that the network loses.
const INBOX_FRAMES: usize = 65_536;
const INBOX_BYTES: usize = 256 << 20;

#[derive(Default)]
struct Queued {
    inputs: AtomicUsize,
    bytes: AtomicUsize,
    /// Set if the actor runs as a task, and not on a thread that waits here.
    task: OnceLock<Task>,
}

#[derive(Clone)]
pub struct Inbox {
    sender: Sender<(Duration, Input)>,
    queued: Arc<Queued>,
}

pub struct Inputs {
    receiver: Receiver<(Duration, Input)>,
    queued: Arc<Queued>,
}

impl Inbox {
    pub fn new() -> (Self, Inputs) {
        let ((sender, receiver), queued) = (mpsc::channel(), Arc::<Queued>::default());
        (Self { sender, queued: queued.clone() }, Inputs { receiver, queued })
    }

    pub fn put(&self, input: Input) {
        let has_room = self.queued.inputs.load(Relaxed) < INBOX_FRAMES
            && self.queued.bytes.load(Relaxed) < INBOX_BYTES;
        if has_room || !matches!(input, Input::Message { .. }) {
            self.queued.inputs.fetch_add(1, Relaxed);
            self.queued.bytes.fetch_add(input.body_bytes(), Relaxed);
            // An actor that has stopped needs nothing more.
            let _ = self.sender.send((uptime(), input));
            if let Some(task) = self.queued.task.get() {
                task.wake();
            }
        }
    }
}

impl Inputs {
    pub fn wake_on_input(&self, task: Task) {
        self.queued.task.get_or_init(|| task);
    }

    pub(crate) fn len(&self) -> usize {
        self.queued.inputs.load(Relaxed)
    }

    /// Waits for one input, and gives all that have come by then, each with the uptime at which it
    /// came. `None` if no more can come.
    pub fn take_within(&self, wait: Duration) -> Option<impl Iterator<Item = (Duration, Input)>> {
        let first = match self.receiver.recv_timeout(wait) {
            Err(RecvTimeoutError::Disconnected) => return None,
            first => first.ok(),
        };
        let inputs = first.into_iter().chain(self.receiver.try_iter()).take(self.len());
        Some(inputs.inspect(|(_, input)| {
            self.queued.inputs.fetch_sub(1, Relaxed);
            self.queued.bytes.fetch_sub(input.body_bytes(), Relaxed);
        }))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use seine_cluster::{Actor, Message, Operator, Outbox, Peer};
    use seine_net::Role;

    use super::*;

    struct Sent(Vec<u8>);

    impl Outbox for Sent {
        fn send(&mut self, _: Peer, parts: Vec<Bytes>) {
            self.0 = parts.concat();
        }
    }

    /// A request for the status, padded to a quarter of the limit and a little more.
    fn large_frame() -> Bytes {
        let (mut operator, mut sent) = (Operator::new(vec!["k".into()], 1), Sent(Vec::new()));
        operator.ask_status();
        operator.drive(crate::driver::now(), &mut sent);
        sent.0.resize(sent.0.len() + INBOX_BYTES / 4, 0);
        sent.0.into()
    }

    #[test]
    fn a_few_large_frames_fill_it_until_they_are_taken_but_a_stop_gets_in() {
        let ((inbox, inputs), frame) = (Inbox::new(), large_frame());
        for _ in 0..2 {
            for _ in 0..10 {
                let message = Message::decode(&frame).unwrap();
                inbox.put(Input::Message { connection: 1, role: Role::Keeper, message });
            }
            inbox.put(Input::Stop);
            assert_eq!(inputs.take_within(Duration::ZERO).unwrap().count(), 4 + 1);
        }
    }
}
