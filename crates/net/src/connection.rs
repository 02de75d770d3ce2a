//! The part of a connection that sending threads share with the reactor.

use std::time::Instant;
use std::{io, mem};

use crate::Role;
use crate::framing::{Frame, Outbox};
use crate::session::{Progress, Session};
use crate::timers::BURST_GAP;

/// Writes made before other connections, or the caller's own work, get their turn.
const WRITES_PER_TURN: usize = 4;
const SMALL_FRAME_BYTES: usize = 8 << 10;
/// A wake-up costs about as much as this many writes, so a longer burst is left to the reactor,
/// which writes many frames at once.
const MAX_BURST_WRITES: usize = 3;

#[derive(Default)]
pub struct Connection {
    /// Absent while a dialed connection is down.
    pub session: Option<Session>,
    outbox: Outbox,
    /// What a write ran into, for the reactor to act on.
    failure: Option<io::Error>,
    last_error: Option<String>,
    last_send: Option<Instant>,
    burst_frames: usize,
    /// Frames are queued, and the reactor does not know of them.
    is_held: bool,
}

impl Connection {
    /// Queues a frame and, if nothing is ahead of it, writes it from the calling thread: most
    /// frames then cost no wake-up. Returns whether the reactor has to take over.
    pub fn send(&mut self, frame: Frame) -> bool {
        let is_small = frame.bytes() < SMALL_FRAME_BYTES;
        let in_burst = is_small && self.last_send.is_some_and(|at| at.elapsed() < BURST_GAP);
        self.burst_frames = if in_burst { self.burst_frames + 1 } else { 0 };
        self.hold(frame);
        let needs_service = match self.burst_frames < MAX_BURST_WRITES {
            true => self.release(),
            false => mem::take(&mut self.is_held),
        };
        self.last_send = Some(Instant::now());
        needs_service
    }

    /// Only queues a frame. Returns whether it is the first that waits for [`release`](Self::release).
    pub fn hold(&mut self, frame: Frame) -> bool {
        let length = frame.bytes();
        let peer = self.peer().unwrap_or(Role::Keeper);
        if length > crate::max_frame_bytes(Role::Keeper) {
            tracing::error!(length, "dropped a frame that no peer would take");
            self.last_error = Some(format!("dropped a frame of {length} bytes: it is too large"));
            return false;
        }
        if self.outbox.memory_bytes() > crate::max_queue_bytes(peer) {
            self.last_error = Some("dropped a frame: the peer is not keeping up".into());
            return false;
        }
        let was_flushed = self.is_flushed();
        self.outbox.push(frame);
        self.is_held |= was_flushed;
        was_flushed
    }

    /// Writes what is held. Returns whether the reactor has to take over.
    pub fn release(&mut self) -> bool {
        mem::take(&mut self.is_held) && (self.session.is_none() || self.write() == Progress::More)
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
