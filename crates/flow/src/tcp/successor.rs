//! Tells the next connection on the same ports from a firewall's copy that a slow tap brings.
//!
//! Both show a second handshake after data, and no close. A copy goes on to say just what the client has said.
//! So its segments are kept until their sum shows which it is.

use std::cmp::Ordering;

use seine_model::Packet;
use serde::{Deserialize, Serialize};

use super::connection::{Connection, Reading, Wait};
use super::queue::MAX_SEGMENTS;
use super::segment::distance;
use super::strays::Stray;

/// What a client has sent since its SYN.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    bytes: u16,
    /// In ones' complement, or 0 once that cannot be told.
    sum: u16,
}

impl Opening {
    pub const EMPTY: Self = Self { bytes: 0, sum: u16::MAX };
    pub const UNKNOWN: Self = Self { bytes: 0, sum: 0 };

    pub fn is_telling(self) -> bool {
        self.bytes > 0
    }

    /// Takes a segment that starts so far after the SYN.
    #[inline]
    pub fn add(&mut self, offset: u32, len: u32, sum: impl FnOnce() -> u16) {
        let end = offset.saturating_add(len);
        if *self == Self::UNKNOWN || end <= self.bytes.into() {
            return;
        }
        *self = match (u16::try_from(end), sum()) {
            (Ok(bytes), sum @ 1..) if offset == self.bytes.into() => {
                let (sum, carry) = self.sum.overflowing_add(sum.rotate_left(offset % 2 * 8));
                Self { bytes, sum: sum + u16::from(carry) }
            }
            _ => Self::UNKNOWN,
        };
    }
}

/// What has come with the numbers of the latest twin.
#[derive(Serialize, Deserialize)]
pub struct Successor {
    opening: Opening,
    pub segments: Vec<Stray>,
}

impl Connection {
    /// Takes a new offer, which is the last from now on.
    pub(super) fn expect_successor(&mut self, is_twin: bool) {
        let successor = Successor { opening: Opening::EMPTY, segments: Vec::new() };
        self.oddities().successor = (is_twin && self.opening.is_telling()).then_some(successor);
    }

    /// Takes data with the numbers of the last offer, whose client starts at `origin`. Says whether that has taken over.
    pub(super) fn is_succeeded_by(
        &mut self,
        (from_client, packet): (bool, &Packet),
        origin: u32,
        reading: &mut Reading,
    ) -> bool {
        let (own, slot) = (self.opening, &mut self.oddities.get_or_insert_default().successor);
        let Some(Successor { opening, segments }) = slot else { return false };
        if from_client {
            opening
                .add(packet.seq.wrapping_sub(origin), packet.len, || packet.checksum_and_sum().1);
        } else if packet.ack().is_some_and(|ack| distance(origin, ack) > opening.bytes.into()) {
            *opening = Opening::UNKNOWN;
        }
        let is_full = segments.len() >= MAX_SEGMENTS
            || segments.iter().map(Stray::memory_bytes).sum::<usize>()
                >= reading.config.limits.hole_bytes as usize;
        match opening.bytes.cmp(&own.bytes) {
            _ if is_full || [own, Opening::UNKNOWN].contains(opening) => *slot = None,
            Ordering::Less => segments.push(Stray::of(from_client, packet)),
            _ => return self.give_way_to_successor(Some(Stray::of(from_client, packet)), reading),
        }
        false
    }

    /// The timer after which one that has said less is no copy either.
    pub(super) fn wait_for_successor(&self, reading: &Reading) -> Option<Wait> {
        let first = self.first_of_successor()?;
        Some(Wait::brief(first.seq, &reading.config.limits))
    }

    pub(super) fn give_up_on_successor(&mut self, seq: u32, reading: &mut Reading) {
        if self.first_of_successor().is_some_and(|first| first.seq == seq) {
            self.give_way_to_successor(None, reading);
        }
    }

    fn first_of_successor(&self) -> Option<&Stray> {
        self.oddities.as_ref()?.successor.as_ref()?.segments.first()
    }

    /// Reads what has been kept and its `last` segment as a new connection, and says whether there was any.
    pub(super) fn give_way_to_successor(
        &mut self,
        last: Option<Stray>,
        reading: &mut Reading,
    ) -> bool {
        let odd = self.oddities();
        let kept = odd.successor.take().into_iter().flat_map(|it| it.segments);
        let segments = Vec::from_iter(kept.chain(last));
        let Some((first, &offer)) = segments.first().zip(odd.offers.last()) else { return false };
        let own = self.own_offer();
        self.give_way_to(offer, reading);
        // Should the old numbers go on after all, they are the copy.
        self.oddities().offers.push(own);
        self.audience.conversation = reading.config.readers().open(first.server_port());
        self.is_open = true;
        self.replay(segments, reading);
        true
    }
}
