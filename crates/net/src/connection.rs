//! The part of a connection that sending threads share with the network thread.

use std::io;

use bytes::Bytes;

use crate::Role;
use crate::framing::Outbox;
use crate::session::{Progress, Session};

/// Writes made before other connections, or the caller's own work, get their turn.
const WRITES_PER_TURN: usize = 4;

#[derive(Default)]
pub struct Connection {
    /// Absent while a dialed connection is down.
    pub session: Option<Session>,
    outbox: Outbox,
    /// What a write ran into, for the network thread to act on.
    failure: Option<io::Error>,
    last_error: Option<String>,
}

impl Connection {
    /// Queues a frame and, if nothing is ahead of it, writes it from the calling thread: most
    /// frames then cost no wake-up. Returns whether the network thread has to take over.
    pub fn send(&mut self, parts: Vec<Bytes>) -> bool {
        let length: usize = parts.iter().map(Bytes::len).sum();
        let peer = self.peer().unwrap_or(Role::Keeper);
        if length > Role::Keeper.max_frame_bytes() {
            self.last_error = Some(format!("dropped a frame of {length} bytes: it is too large"));
            return false;
        }
        if self.outbox.memory_bytes() > peer.max_queue_bytes() {
            self.last_error = Some("dropped a frame: the peer is not keeping up".into());
            return false;
        }
        let was_flushed = self.is_flushed();
        self.outbox.push(length as u32, parts);
        was_flushed && (self.session.is_none() || self.write() == Progress::More)
    }

    /// A failure is kept for [`take_failure`](Self::take_failure), and counts as more to do.
    pub fn write(&mut self) -> Progress {
        let Some(session) = &mut self.session else { return Progress::Waiting };
        for _ in 0..WRITES_PER_TURN {
            match session.write(&mut self.outbox) {
                Ok(Progress::More) => {}
                Ok(Progress::Waiting) => return Progress::Waiting,
                Err(error) => {
                    self.failure.get_or_insert(error);
                    break;
                }
            }
        }
        Progress::More
    }

    pub fn take_failure(&mut self) -> Option<io::Error> {
        self.failure.take()
    }

    pub fn is_flushed(&self) -> bool {
        self.outbox.is_empty() && !self.session.as_ref().is_some_and(Session::is_blocked)
    }

    pub fn peer(&self) -> Option<Role> {
        self.session.as_ref()?.peer()
    }

    /// Closes the socket and drops whatever was queued.
    pub fn reset(&mut self, error: &io::Error) {
        *self = Self { last_error: Some(error.to_string()), ..Self::default() };
    }

    pub fn last_error(&self) -> Option<String> {
        self.last_error.clone()
    }
}
