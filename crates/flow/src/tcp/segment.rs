//! Sequence numbers, which wrap, and what is kept of a segment's header.

use seine_model::{Packet, Time, tcp};
use serde::{Deserialize, Serialize};

use super::doubt::Credit;
use super::reassembly::Payload;

/// A window that needs no scale. Numbers that are no further apart may be of one stream, whatever
/// its receiver has advertised.
pub const NEAR_BYTES: i64 = 1 << 16;
/// How far a slower tap's copy may lie behind a stream whose origin is not known.
pub const MAX_LAG_BYTES: u32 = 1 << 24;

/// How far the sequence number `to` lies after `from`.
#[inline]
pub fn distance(from: u32, to: u32) -> i64 {
    i64::from(to.wrapping_sub(from) as i32)
}

/// Whether two stretches, each a start and a length, share a byte.
#[inline]
pub fn overlap((seq, len): (u32, u32), (other, other_len): (u32, u32)) -> bool {
    (other.wrapping_sub(seq) < len) | (seq.wrapping_sub(other) < other_len)
}

/// The sequence number of a segment's first byte of data.
#[inline]
pub fn first_seq(packet: &Packet) -> u32 {
    packet.seq.wrapping_add((packet.flags & tcp::SYN != 0).into())
}

/// Whether a segment starts shortly before the byte that its stream had got to.
pub fn is_copy(packet: &Packet, next_seq: u32) -> bool {
    (1..=NEAR_BYTES).contains(&distance(first_seq(packet), next_seq))
}

/// A number that needs no padding in a connection, of which there are many.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct Packed<T: Copy>(pub T);

/// What is known of a segment, beside its bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub from_client: bool,
    pub seq: u32,
    pub len: u32,
    pub ack: Option<u32>,
    /// The offset of its urgent byte.
    pub urgent: Option<u32>,
    pub credit: Credit,
    pub time: Time,
}

impl Header {
    /// Before it is appraised.
    #[inline]
    pub fn of(from_client: bool, packet: &Packet) -> Self {
        let (seq, len, ack) = (first_seq(packet), packet.len, packet.ack());
        let (credit, time) = (Credit::AMPLE, packet.stamp.time);
        Self { from_client, seq, len, ack, urgent: None, credit, time }
    }

    #[inline]
    pub fn end(&self) -> u32 {
        self.seq.wrapping_add(self.len)
    }

    #[inline]
    pub fn acknowledges(&self, seq: u32) -> bool {
        distance(seq, self.ack.unwrap_or(seq)) > 0
    }

    #[inline]
    pub fn holds(&self, from_client: bool, seq: u32) -> bool {
        (self.from_client == from_client) & (seq.wrapping_sub(self.seq) < self.len)
    }

    #[inline]
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.from_client == other.from_client)
            & overlap((self.seq, self.len), (other.seq, other.len))
    }

    #[inline]
    pub fn payload<'a>(&self, captured: &'a [u8]) -> Payload<'a> {
        Payload::new(captured, self.len, self.urgent)
    }
}
