//! Pairs the client's encrypted messages with the server's, and takes the cipher out of their sizes.
//!
//! Each cipher adds its own amount to a message. The server's SERVICE_ACCEPT, whose text never
//! varies, shows that amount, so every later size is given as the bytes beyond that message's.

use std::collections::VecDeque;

use seine_model::Time;
use serde::{Deserialize, Serialize};

const MAX_UNANSWERED: usize = 32;
/// An empty IGNORE, and SERVICE_ACCEPT, with the longest MAC.
const MAX_IGNORE_BYTES: u32 = 84;
const MAX_ACCEPT_BYTES: u32 = 100;

/// A reply, and the request that it answers. Sizes are relative to SERVICE_ACCEPT's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Exchange {
    pub request: i16,
    pub reply: i16,
    /// How long the client took to ask, beyond a round trip.
    pub pause: Time,
    /// How long the server took to answer, beyond a round trip.
    pub wait: Time,
}

impl Exchange {
    pub fn took(self) -> Time {
        self.pause.saturating_add(self.wait)
    }
}

pub(super) enum Reply {
    Answer(Exchange),
    /// It has no request of its own.
    Further(i16),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Request {
    pub size: u32,
    pub time: Time,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Exchanges {
    pub unanswered: VecDeque<Request>,
    /// The size of SERVICE_ACCEPT on the wire.
    pub accept: Option<u32>,
    /// How long the request for the service took, which needs no work.
    pub round_trip: Time,
    pub last_reply: Time,
}

impl Exchanges {
    /// Returns whether there was room for it.
    pub fn request(&mut self, size: u32, time: Time) -> bool {
        self.unanswered.push_back(Request { size, time });
        self.unanswered.len() <= MAX_UNANSWERED
    }

    pub fn reply(&mut self, size: u32, time: Time) -> Option<Reply> {
        let last_reply = std::mem::replace(&mut self.last_reply, time);
        let Some(reply) = self.relative(size) else {
            self.accept_service(size, time);
            return None;
        };
        let Some(request) = self.unanswered.pop_front() else { return Some(Reply::Further(reply)) };
        let beyond_round_trip =
            |from: Time, to: Time| to.saturating_sub(from.saturating_add(self.round_trip));
        Some(Reply::Answer(Exchange {
            request: self.relative(request.size)?,
            reply,
            pause: beyond_round_trip(last_reply, request.time),
            wait: beyond_round_trip(request.time.max(last_reply), time),
        }))
    }

    /// The request for the service is as long as its acceptance, but more may join either.
    fn accept_service(&mut self, size: u32, time: Time) {
        let Some(shortest) = self.unanswered.iter().map(|request| request.size).min() else {
            return;
        };
        let accept = shortest.min(size);
        if accept > MAX_ACCEPT_BYTES {
            return;
        }
        let place = self.unanswered.iter().position(|request| request.size == accept).unwrap_or(0);
        self.round_trip = time.saturating_sub(self.unanswered[place].time);
        self.unanswered.drain(..=place);
        self.accept = Some(accept);
    }

    pub fn relative(&self, size: u32) -> Option<i16> {
        Some((i64::from(size) - i64::from(self.accept?)).clamp(i16::MIN.into(), i16::MAX.into())
            as i16)
    }

    pub fn heap_bytes(&self) -> usize {
        self.unanswered.len() * size_of::<Request>()
    }
}

/// Takes out the IGNORE message that some programs send before each of their others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ignores {
    /// The shortest message so far in the place of one.
    size: Option<u32>,
    is_passed: bool,
}

impl Ignores {
    /// The size of the real message among these bytes, if there is one.
    pub fn strip(&mut self, from_client: bool, size: u32) -> Option<u32> {
        if self.size.is_none() && size > MAX_IGNORE_BYTES {
            return Some(size);
        }
        // Only a server's SUCCESS can be shorter than IGNORE.
        let was_mistaken = from_client && Some(size) < self.size;
        if std::mem::take(&mut self.is_passed) && !was_mistaken {
            return Some(size);
        }
        let ignore = self.size.map_or(size, |known| known.min(size));
        self.size = Some(ignore);
        self.is_passed = size == ignore;
        (size != ignore).then_some(size - ignore)
    }

    /// The other side is speaking, so this one's next message comes after an IGNORE again.
    pub fn end_turn(&mut self) {
        self.is_passed = false;
    }

    /// Gives back what passed for an IGNORE, if no message has followed it.
    pub fn take_lone(&mut self) -> Option<u32> {
        self.is_passed.then(|| std::mem::take(self).size)?
    }
}
