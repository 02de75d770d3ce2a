//! Turns a packet's description into bytes, in two steps.
//!
//! Its head (headers and text) is written when it is planned. A flow's packets are planned
//! together, so the processor can predict their kinds. Once they are shuffled into time order, all
//! that is left is to copy the head in front of a body.

pub mod corpus;
mod encap;
mod headers;
mod pcap;

use seine_model::{Addr, Time, proto};

use crate::Encap;
use corpus::{CORPUS, OPAQUE};
use headers::Draft;

pub use headers::UDP_CHECKSUM;
pub use pcap::write_pcap;

/// Holds the Ethernet, IP and TCP headers of any packet.
const HEADER_BYTES: usize = 96;
/// Holds any tag or tunnel.
const ENCAP_BYTES: usize = 64;
/// Holds any head, and any body.
const ROOM_BYTES: usize = 2_048;

pub const FRAGMENT: u8 = 1;

/// A packet, but for the text at the start of its payload.
#[derive(Clone, Copy)]
pub struct Shot {
    pub src: Addr,
    pub dst: Addr,
    pub src_port: u16,
    pub dst_port: u16,
    /// In a fragment: the datagram's id.
    pub seq: u32,
    /// In a fragment: the offset in bytes, plus 1 if more follow.
    pub ack: u32,
    /// Where the rest of the payload lies in the corpus, or [`OPAQUE`].
    pub body_at: u32,
    /// Of text and body.
    pub len: u16,
    pub tap: u16,
    pub proto: u8,
    /// TCP's flags, ICMP's type, or [`FRAGMENT`] on UDP.
    pub flags: u8,
}

/// Where a planned packet's bytes are.
#[derive(Clone, Copy, Default)]
pub struct Stored {
    head_end: u32,
    body_at: u32,
    /// TCP's sequence and acknowledgement numbers, kept apart so that packets can share a head.
    numbers: [u32; 2],
    /// How far before the head's end they belong. Without TCP, that is outside the frame.
    numbers_back: u16,
    head_len: u16,
    body_len: u16,
}

impl Stored {
    #[inline]
    pub fn renumbered(self, numbers: [u32; 2]) -> Self {
        Self { numbers, ..self }
    }
}

/// The heads of some packets. Each ends a stretch of at least `HEADER_BYTES`.
#[derive(Default)]
pub struct Heads {
    bytes: Vec<u8>,
    used: usize,
}

impl Heads {
    pub fn clear(&mut self) {
        self.used = 0;
    }

    #[inline(always)]
    fn take_room(&mut self, len: usize) -> &mut [u8] {
        self.used += len;
        if self.bytes.len() < self.used {
            self.bytes.resize(self.used, 0);
        }
        &mut self.bytes[self.used - len..self.used]
    }

    #[inline(always)]
    pub fn write(&mut self, encap: Encap, elapsed: Time, shot: &Shot, text: &[u8]) -> Stored {
        let room = HEADER_BYTES + if encap == Encap::None { 0 } else { ENCAP_BYTES };
        let bytes = self.take_room(room + text.len());
        if !text.is_empty() {
            bytes[room..].copy_from_slice(text);
        }
        let end = room + usize::from(shot.len);
        let mut draft = Draft { bytes, start: room, end, elapsed };
        draft.transport(shot);
        let transport_len = room + text.len() - draft.start;
        let ether_type = draft.network(shot);
        draft.link(encap, ether_type, shot);
        let head_len = (room + text.len() - draft.start) as u16;
        let body_len = shot.len - text.len() as u16;
        let numbers_back =
            if shot.proto == proto::TCP { transport_len as u16 - 4 } else { head_len + 8 };
        let (head_end, numbers) = (self.used as u32, [shot.seq, shot.ack]);
        Stored { head_end, body_at: shot.body_at, numbers, numbers_back, head_len, body_len }
    }
}

/// Joins heads to bodies. The buffer's second half holds the opaque body and is never written, so
/// most frames cost one copy of fixed size.
#[derive(Clone)]
#[repr(align(64))]
pub struct Joiner {
    buffer: [u8; 2 * ROOM_BYTES],
    corpus: &'static [u8],
    cut: bool,
}

impl Joiner {
    pub fn new(cut: bool) -> Self {
        let mut buffer = [0; 2 * ROOM_BYTES];
        buffer[ROOM_BYTES..].copy_from_slice(&CORPUS[..ROOM_BYTES]);
        // The first byte of a QUIC packet with a short header.
        buffer[ROOM_BYTES] = 0x52;
        Self { buffer, corpus: &CORPUS, cut }
    }

    /// The captured bytes, and the length on the wire.
    #[inline]
    pub fn join(&mut self, packet: Stored, heads: &Heads) -> (&[u8], u32) {
        let (head_len, body_len) = (usize::from(packet.head_len), usize::from(packet.body_len));
        let (mut seam, mut end) = (ROOM_BYTES, ROOM_BYTES);
        if packet.body_at != OPAQUE {
            seam -= body_len;
            self.buffer[seam..end]
                .copy_from_slice(&self.corpus[packet.body_at as usize..][..body_len]);
        } else if !self.cut {
            end += body_len;
        }
        let head_end = packet.head_end as usize;
        let mut copy = |len: usize| {
            self.buffer[seam - len..seam].copy_from_slice(&heads.bytes[head_end - len..head_end]);
        };
        copy(HEADER_BYTES);
        if head_len > HEADER_BYTES {
            copy(head_len);
        }
        let numbers = u64::from(packet.numbers[0]) << 32 | u64::from(packet.numbers[1]);
        self.buffer[seam - usize::from(packet.numbers_back)..][..8]
            .copy_from_slice(&numbers.to_be_bytes());
        (&self.buffer[seam - head_len..end], (head_len + body_len) as u32)
    }
}
