//! The client's latest bytes, kept until the server acknowledges them, to tell a copy that disagrees.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::stream::distance;

/// Every segment of a flow may have to look at each of these.
const MAX_SEGMENTS: usize = 32;
const MAX_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Sent {
    seq: u32,
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
}

/// The oldest comes first.
#[derive(Default, Serialize, Deserialize)]
pub struct Copies(VecDeque<Sent>);

impl Copies {
    /// Whether one has other bytes than a segment, in any of its places.
    pub fn disagree(&self, seq: u32, bytes: &[u8]) -> bool {
        self.0.iter().any(|old| {
            let ahead = distance(old.seq, seq);
            // A keep-alive repeats the last byte, with any value.
            let is_keep_alive = bytes.len() == 1 && ahead + 1 == old.bytes.len() as i64;
            let olds = old.bytes.iter().skip(ahead.max(0) as usize);
            let news = bytes.iter().skip((-ahead).max(0) as usize);
            !is_keep_alive && olds.zip(news).any(|(old, new)| old != new)
        })
    }

    pub fn add(&mut self, seq: u32, bytes: &[u8]) {
        self.0.push_back(Sent { seq, bytes: bytes[..bytes.len().min(MAX_BYTES)].into() });
        while !self.is_sound() {
            self.0.pop_front();
        }
    }

    /// Forgets those that end at `ack` or before, or all if that is not known.
    #[inline]
    pub fn acknowledge(&mut self, ack: Option<u32>) {
        self.0.retain(|old| ack.is_some_and(|ack| distance(old.seq, ack) < old.bytes.len() as i64));
        self.0.shrink_to(2 * self.0.len());
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|each| each.bytes.len()).sum()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.bytes() + self.0.len() * size_of::<Sent>()
    }

    pub fn is_sound(&self) -> bool {
        self.0.len() <= MAX_SEGMENTS && self.bytes() <= MAX_BYTES
    }
}
