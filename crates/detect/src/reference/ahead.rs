//! The packets that a tap has read ahead, which have outlived their frames.

use std::ops::Range;
use std::sync::Arc;

use seine_model::{Arrival, Body, Burst, Packet, TcpHeader, Time, mark};

use crate::Detector;

pub(super) struct Ahead {
    /// Every detector that may meet a packet.
    detectors: Vec<Arc<Detector>>,
    burst: Burst,
    taken: usize,
    /// One for each packet.
    bodies: Vec<Kept>,
    copies: Vec<u8>,
}

struct Kept {
    seq: u32,
    len: u32,
    ttl: u8,
    /// Unless it is raw.
    tcp_header: TcpHeader<'static>,
    /// Where the raw TCP header is, and then the payload. Of a header alone, they may be nowhere.
    bytes: Range<usize>,
    header_len: u8,
    /// Whether they are among the copies, or still in the reader's buffer.
    is_copied: bool,
}

impl Ahead {
    pub fn new(detectors: impl Iterator<Item = Arc<Detector>>) -> Self {
        let (burst, taken, bodies, copies) = Default::default();
        Self { detectors: detectors.collect(), burst, taken, bodies, copies }
    }

    pub fn clear(&mut self) {
        self.burst.clear();
        self.bodies.clear();
        self.copies.clear();
        self.taken = 0;
    }

    /// Bytes at the addresses of `buffer` stay there until their packet has been applied.
    #[inline(always)]
    pub fn push(&mut self, packet: &Packet, buffer: &Range<usize>) {
        let [mut is_read, mut is_telling] = [packet.fragment.is_some(); 2];
        for detector in &self.detectors {
            is_read |= detector.config.readers().may_read(packet);
            is_telling |= detector.config.is_telling(packet);
        }
        let (raw, tcp_header) = match packet.tcp_header {
            TcpHeader::Raw(raw) => (raw, TcpHeader::default()),
            _ => (&[][..], packet.decoded_tcp_header()),
        };
        let &Packet { seq, len, ttl, payload, .. } = packet;
        let (first, bytes) =
            (payload.as_ptr().addr().wrapping_sub(raw.len()), raw.len() + payload.len());
        let is_whole = raw.is_empty() | (raw.as_ptr().addr() == first);
        let is_copied =
            !(is_whole & buffer.contains(&first) & (first.wrapping_add(bytes) <= buffer.end));
        let mut start = first.wrapping_sub(buffer.start);
        if is_copied {
            start = self.copies.len();
            if is_read {
                self.copies.extend_from_slice(raw);
                self.copies.extend_from_slice(payload);
            }
        }
        let body = is_read.then_some(self.bodies.len() as u32);
        self.burst.push(packet, body, u16::from(!is_telling) * mark::TELLING);
        let (bytes, header_len) = (start..start + bytes, raw.len() as u8);
        self.bodies.push(Kept { seq, len, ttl, tcp_header, bytes, header_len, is_copied });
    }

    pub fn next_time(&self) -> Option<Time> {
        self.burst.arrivals.get(self.taken).map(|arrival| arrival.time)
    }

    /// Moves the first packets on, as far as they are due.
    pub fn take(&mut self, is_due: impl Fn(Time) -> bool, into: &mut Burst) {
        let due =
            self.burst.arrivals.partition_point(|arrival| is_due(arrival.time)).max(self.taken);
        if (self.taken, due) == (0, self.burst.arrivals.len()) && into.arrivals.is_empty() {
            return std::mem::swap(&mut self.burst, into);
        }
        into.extend(&self.burst, std::mem::replace(&mut self.taken, due)..due);
    }

    pub fn body<'a>(&'a self, arrival: &Arrival, buffer: &'a [u8]) -> Body<'a> {
        let Kept { seq, len, ttl, tcp_header, ref bytes, header_len, is_copied } =
            self.bodies[arrival.detail as usize];
        let held = if is_copied { &self.copies } else { buffer };
        let (raw, payload) = held[bytes.clone()].split_at(header_len.into());
        let tcp_header = if raw.is_empty() { tcp_header } else { TcpHeader::Raw(raw) };
        Body { seq, len, ttl, tcp_header, payload }
    }
}
