//! One conversation's sequence numbers and clock, and the packets that it sends.

use fastrand::Rng;
use seine_model::tcp::{ACK, FIN, PSH, RST, SYN};
use seine_model::{Endpoints, Time, proto};

use crate::calendar::{Calendar, Run};
use crate::chance::Chance;
use crate::scene::{MILLISECOND, Route};
use crate::wire::corpus::{Body, OPAQUE};
use crate::wire::{FRAGMENT, Shot, UDP_CHECKSUM};

/// Of a flow's `mishaps_among` data segments, how many are overtaken by the next, and how many are sent twice.
const REORDERED: u32 = 4;
const RETRANSMITTED: u32 = 6;
/// A sender waits for a round trip after this many segments.
const WINDOW_SEGMENTS: u32 = 16;
const TINY_BYTES: usize = 6;
/// Longer datagrams are fragmented.
const FRAGMENT_BYTES: usize = 1_448;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Client,
    Server,
}

impl Side {
    #[inline]
    pub fn other(self) -> Self {
        if self == Self::Client { Self::Server } else { Self::Client }
    }
}

pub struct Flow {
    pub ends: Endpoints,
    pub route: Route,
    /// The time of the latest packet.
    pub now: Time,
    pub rng: Rng,
    /// How long one side takes to answer the other, as a tap between them sees it.
    pub delay_ns: Time,
    /// The least time between two packets.
    pub spacing_ns: Time,
    pub segment_bytes: usize,
    pub segments_per_ack: u32,
    pub mishaps_among: u32,
    /// Counts the packets of both directions.
    pub packets: u32,
    pub is_postquantum: bool,
    pub is_sealed: bool,
    next_seq: [u32; 2],
    speaker: Side,
    tiny: bool,
}

impl Flow {
    pub fn new(ends: Endpoints, route: Route, now: Time, mut rng: Rng, tiny: bool) -> Self {
        let longer_header = if ends.client.is_v4() { 0 } else { 20 };
        Self {
            ends,
            route,
            now,
            delay_ns: rng.heavy(MILLISECOND, 6),
            spacing_ns: rng.heavy(4_000, 4),
            segment_bytes: rng.pick(&[1_448, 1_448, 1_440, 1_388]) - longer_header,
            segments_per_ack: rng.pick(&[1, 1, 2, 2, 2]),
            mishaps_among: 1_024,
            packets: 0,
            is_postquantum: false,
            is_sealed: false,
            next_seq: [rng.u32(..), rng.u32(..)],
            speaker: Side::Client,
            tiny,
            rng,
        }
    }

    /// Waits for `side` to have heard the other.
    #[inline]
    pub fn turn_to(&mut self, side: Side) {
        if self.speaker != side {
            self.now += self.delay_ns;
            self.speaker = side;
        }
    }

    /// Goes on after bytes that were planned earlier, or by a different call.
    pub fn skip(&mut self, side: Side, bytes: usize) {
        self.next_seq[side as usize] = self.next_seq[side as usize].wrapping_add(bytes as u32);
    }

    pub fn number_from(&mut self, side: Side, seq: u32) {
        self.next_seq[side as usize] = seq;
    }

    /// Describes the next packet of `side`.
    #[inline(always)]
    fn next(&mut self, side: Side, flags: u8, len: usize, body_at: u32) -> Shot {
        let Endpoints { client, server, client_port, server_port, proto, .. } = self.ends;
        let (src, dst, src_port, dst_port) = match side {
            Side::Client => (client, server, client_port, server_port),
            Side::Server => (server, client, server_port, client_port),
        };
        let seq = self.next_seq[side as usize];
        let ack = if flags & ACK != 0 { self.next_seq[side.other() as usize] } else { 0 };
        self.skip(side, len + usize::from(flags & (SYN | FIN) != 0));
        let (len, tap) = (len as u16, self.route[side as usize]);
        Shot { src, dst, src_port, dst_port, seq, ack, body_at, len, tap, proto, flags }
    }

    /// Sends a packet after the latest one.
    #[inline(always)]
    fn emit(&mut self, out: &mut Calendar, shot: Shot, text: &[u8]) {
        self.now += self.spacing_ns + ((self.spacing_ns * u64::from(self.rng.u8(..))) >> 8);
        self.packets += 1;
        out.add(self.now, shot, text);
    }

    /// A TCP segment without data.
    pub fn signal(&mut self, out: &mut Calendar, side: Side, flags: u8) {
        self.turn_to(side);
        let shot = self.next(side, flags, 0, OPAQUE);
        self.emit(out, shot, &[]);
    }

    pub fn connect(&mut self, out: &mut Calendar) {
        self.signal(out, Side::Client, SYN);
        self.accept(out);
    }

    /// The handshake after its SYN.
    pub fn accept(&mut self, out: &mut Calendar) {
        self.signal(out, Side::Server, SYN | ACK);
        self.signal(out, Side::Client, ACK);
    }

    pub fn repeat_syn(&mut self, out: &mut Calendar) {
        let seq = &mut self.next_seq[Side::Client as usize];
        *seq = seq.wrapping_sub(1);
        self.signal(out, Side::Client, SYN);
    }

    pub fn be_refused(&mut self, out: &mut Calendar) {
        self.signal(out, Side::Client, SYN);
        self.signal(out, Side::Server, RST | ACK);
    }

    /// Says when the first FIN passed.
    pub fn close(&mut self, out: &mut Calendar, first: Side) -> Time {
        self.signal(out, first, FIN | ACK);
        let closed = self.now;
        self.signal(out, first.other(), FIN | ACK);
        self.signal(out, first, ACK);
        closed
    }

    /// Sends text over TCP, and says when its last byte passed.
    pub fn say(&mut self, out: &mut Calendar, side: Side, text: impl AsRef<[u8]>) -> Time {
        self.send(out, side, text.as_ref(), Body::NONE)
    }

    /// Sends `text` and then `body` over TCP, with acknowledgements and the odd mishap, and says
    /// when the last byte passed.
    pub fn send(&mut self, out: &mut Calendar, side: Side, mut text: &[u8], body: Body) -> Time {
        self.turn_to(side);
        let mut body_at = body.place(&mut self.rng);
        let mut left = text.len() + body.len;
        let (mut segments, mut unacknowledged, mut complete) = (0, 0, self.now);
        let mut overtaken = None;
        while left > 0 {
            let len = left.min(self.segment_bytes);
            let head;
            (head, text) = text.split_at(text.len().min(len));
            left -= len;
            let flags = if left == 0 { PSH | ACK } else { ACK };
            let shot = self.next(side, flags, self.on_wire(len, head, body_at), body_at);
            body_at = body.after(body_at, len - head.len());
            segments += 1;
            unacknowledged += 1;

            let luck = self.rng.u32(..self.mishaps_among);
            if luck < REORDERED && left > 0 && overtaken.is_none() {
                overtaken = Some((shot, head));
                continue;
            }
            self.emit(out, shot, head);
            if luck >= self.mishaps_among - RETRANSMITTED {
                self.packets += 1;
                out.add(self.now + 3 * self.delay_ns, shot, head);
            }
            if let Some((shot, head)) = overtaken.take() {
                self.emit(out, shot, head);
            }
            complete = self.now;
            if unacknowledged >= self.segments_per_ack {
                unacknowledged = 0;
                let ack = self.next(side.other(), ACK, 0, OPAQUE);
                self.emit(out, ack, &[]);
            }
            if segments % WINDOW_SEGMENTS == 0 {
                self.now += 2 * self.delay_ns;
            }
        }
        complete
    }

    /// Sends `count` packets of `len` bytes that each begin with `text`, at a steady pace and
    /// without mishap. The other side answers them with packets of `answer_len` bytes. `count`
    /// is at least `segments_per_ack`.
    pub fn train(
        &mut self,
        out: &mut Calendar,
        side: Side,
        text: &[u8],
        [len, answer_len]: [usize; 2],
        count: u32,
    ) {
        let flags = if self.ends.proto == proto::TCP { ACK } else { 0 };
        let (len, every) = (self.on_wire(len, text, OPAQUE), self.segments_per_ack);
        let (stride_ns, answers) = (2 * self.spacing_ns, count / every);
        let first = self.now + self.spacing_ns;

        let shot = self.next(side, flags, len, OPAQUE);
        out.add_run(Run { first, stride_ns, count, steps: [len as u32, 0] }, shot, text);
        self.skip(side, (every as usize - 1) * len);

        let shot = self.next(side.other(), flags, self.on_wire(answer_len, &[], OPAQUE), OPAQUE);
        let (stride_ns, steps) = (stride_ns * Time::from(every), [0, every * len as u32]);
        out.add_run(
            Run { first: self.now + stride_ns, stride_ns, count: answers, steps },
            shot,
            &[],
        );
        self.skip(side, (count - every) as usize * len);

        self.now += 2 * self.spacing_ns * Time::from(count);
        self.packets += count + answers;
    }

    /// Sends the second half of a short text, and its first half `hole_ns` later.
    pub fn say_backwards(&mut self, out: &mut Calendar, side: Side, text: &[u8], hole_ns: Time) {
        self.turn_to(side);
        let (first, second) = text.split_at(text.len() / 2);
        let early = self.next(side, ACK, first.len(), OPAQUE);
        let late = self.next(side, PSH | ACK, second.len(), OPAQUE);
        self.emit(out, late, second);
        self.now += hole_ns;
        self.emit(out, early, first);
    }

    /// Sends a segment of `decoy`, and then `text` in its place.
    pub fn say_over(&mut self, out: &mut Calendar, side: Side, [decoy, text]: [&[u8]; 2]) {
        self.turn_to(side);
        let shot = self.next(side, PSH | ACK, text.len(), OPAQUE);
        self.emit(out, shot, decoy);
        self.emit(out, shot, text);
    }

    /// One packet that is never acknowledged: `text` and then `opaque_bytes`.
    pub fn packet(&mut self, out: &mut Calendar, side: Side, text: &[u8], opaque_bytes: usize) {
        let len = self.on_wire(text.len() + opaque_bytes, text, OPAQUE);
        let flags = match (self.ends.proto, side) {
            (proto::TCP, _) => PSH | ACK,
            (proto::ICMP, Side::Client) => 8,
            (proto::ICMPV6, Side::Client) => 128,
            (proto::ICMPV6, Side::Server) => 129,
            _ => 0,
        };
        let shot = self.next(side, flags, len, OPAQUE);
        self.emit(out, shot, text);
    }

    /// A UDP datagram in answer to the other side, in fragments if it is long.
    pub fn datagram(&mut self, out: &mut Calendar, side: Side, text: &[u8]) {
        self.turn_to(side);
        if text.len() <= FRAGMENT_BYTES {
            return self.packet(out, side, text, 0);
        }
        let whole = self.next(side, FRAGMENT, text.len(), OPAQUE);
        let mut header =
            [self.ends.client_port, self.ends.server_port, whole.len + 8, UDP_CHECKSUM];
        header.swap(0, side as usize);
        let header = header.map(u16::to_be_bytes);
        let bytes = [header.as_flattened(), text].concat();
        let mut parts: Vec<_> = bytes.chunks(FRAGMENT_BYTES).enumerate().collect();
        if self.rng.chance(0.2) {
            parts.reverse();
        }
        for (index, part) in parts {
            let offset = index * FRAGMENT_BYTES;
            let ack = offset as u32 + u32::from(offset + part.len() < bytes.len());
            self.emit(out, Shot { ack, len: part.len() as u16, ..whole }, part);
        }
    }

    #[inline]
    fn on_wire(&self, len: usize, text: &[u8], body_at: u32) -> usize {
        if self.tiny && body_at == OPAQUE { len.min(text.len() + TINY_BYTES) } else { len }
    }
}
