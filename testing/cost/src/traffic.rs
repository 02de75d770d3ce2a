//! One flow: the start of a real conversation, and then bursts of like packets.

use std::fmt;

use fastrand::Rng;
use seine_model::{Addr, Checksum, Fragment, Packet, SECOND, Stamp, TcpHeader, proto, tcp};

use crate::origins::Origin;

pub const PATTERN_PORT: u16 = 7777;

const HEADER_BYTES: u64 = 54;
const MAX_PAYLOAD_BYTES: usize = 1460;
/// Enough to fill every queue of a flow, and then to go on working it.
const MAX_WIRE_BYTES: u64 = 200_000;
const MAX_BURSTS: usize = 5;

#[derive(Clone)]
pub struct Traffic {
    proto: u8,
    port: u16,
    has_handshake: bool,
    bursts: Vec<Burst>,
    /// How many of those are the conversation's own.
    opening: usize,
}

#[derive(Clone, Default)]
struct Burst {
    from_client: bool,
    /// Each payload is this, as often as it says. In it, `%%` becomes two letters that count up.
    unit: Vec<u8>,
    times: usize,
    packets: usize,
    /// Where it starts, from where its direction has got to.
    offset: i32,
    /// How far each packet lies from the one before, if not right after it.
    stride: Option<i32>,
    ack_error: i32,
    has_short_ttl: bool,
    is_urgent: bool,
    is_fragment: bool,
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

impl Burst {
    fn payload_bytes(&self) -> usize {
        (self.unit.len() * self.times).min(MAX_PAYLOAD_BYTES)
    }

    fn wire_bytes(&self) -> u64 {
        self.packets as u64 * (HEADER_BYTES + self.payload_bytes() as u64)
    }

    fn payload(&self, count: &mut usize) -> Vec<u8> {
        let mut payload = Vec::with_capacity(self.payload_bytes() + self.unit.len());
        let mark = self.unit.windows(2).position(|pair| pair == b"%%");
        while payload.len() < self.payload_bytes() {
            let start = payload.len();
            payload.extend_from_slice(&self.unit);
            if let Some(mark) = mark {
                *count += 1;
                let letter = |n: usize| b"0123456789abcdefghijklmnopqrstuvwxyz"[n % 36];
                payload[start + mark..][..2]
                    .copy_from_slice(&[letter(*count / 36), letter(*count)]);
            }
        }
        payload.truncate(self.payload_bytes());
        payload
    }

    fn mutate(&mut self, rng: &mut Rng, origin: &Origin) {
        let len = self.unit.len();
        let (start, end) = (rng.usize(..=len), rng.usize(..=len));
        let (start, end) = (start.min(end), start.max(end));
        match rng.u8(..16) {
            0 => (self.from_client, self.unit) = origin.excerpt(rng),
            1 => drop(self.unit.splice(start..start, origin.excerpt(rng).1)),
            2..=4 => drop(self.unit.drain(start..end)),
            5 => {
                let byte = rng.u8(..);
                let words: [&[u8]; 8] = [b"\n", b"\r", b" ", b"0", b"\0", b"\xff", b"%%", &[byte]];
                self.unit
                    .splice(start..len.min(start + rng.usize(..2)), pick(rng, &words).to_vec());
            }
            6 => {
                let run = self.unit[start..end].repeat(pick(rng, &[1, 16, 256]));
                self.unit.splice(start..start, run);
            }
            7 | 8 => self.times = pick(rng, &[1, 2, 16, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES]),
            9 | 10 => self.packets = pick(rng, &[1, 2, 3, 5, 16, 50, 130, 500, 1500]),
            11 => self.offset = pick(rng, &[0, 0, 1, 8, 1000, 70_000, -1, -1000]),
            12 => self.stride = pick(rng, &[None, None, Some(0), Some(2), Some(16), Some(-1)]),
            13 => self.ack_error = pick(rng, &[0, 0, 1000, -20_000]),
            14 => self.from_client ^= true,
            _ => {
                let flags = [&mut self.has_short_ttl, &mut self.is_urgent, &mut self.is_fragment];
                *rng.choice(flags).expect("there are some") ^= true;
            }
        }
        self.unit.truncate(MAX_PAYLOAD_BYTES);
    }
}

impl Traffic {
    pub fn of(origin: &Origin, rng: &mut Rng) -> Self {
        let turns = origin.conversation(rng);
        let turn = |(from_client, unit): &(bool, Vec<u8>)| Burst {
            from_client: *from_client,
            unit: unit.clone(),
            times: 1,
            packets: 1,
            ..Burst::default()
        };
        let mut bursts =
            Vec::from_iter(turns[..rng.usize(..=turns.len().min(12))].iter().map(turn));
        let (proto, port) = (origin.proto, origin.port);
        let opening = bursts.len();
        let packets = pick(rng, &[2, 40]);
        // Lines that fill a queue, and lines that search it.
        for side in [true, false] {
            let mut excerpts = std::iter::repeat_with(|| origin.excerpt(rng)).take(20);
            bursts.extend(excerpts.find(|excerpt| excerpt.0 == side).map(|excerpt| Burst {
                times: MAX_PAYLOAD_BYTES,
                packets,
                ..turn(&excerpt)
            }));
        }
        Self { proto, port, has_handshake: true, opening, bursts }
    }

    /// Like it, and not too long.
    pub fn mutant(&self, rng: &mut Rng, origin: &Origin) -> Self {
        loop {
            let mut mutant = self.clone();
            (0..pick(rng, &[1, 1, 2, 4])).for_each(|_| mutant.mutate(rng, origin));
            if mutant.wire_bytes() <= MAX_WIRE_BYTES {
                return mutant;
            }
        }
    }

    fn mutate(&mut self, rng: &mut Rng, origin: &Origin) {
        let (own, at) =
            (self.opening..self.bursts.len(), rng.usize(self.opening..=self.bursts.len()));
        match rng.u8(..20) {
            0 => self.port = pick(rng, &[origin.port, 4444]),
            1 => self.has_handshake ^= true,
            2 if own.contains(&at) => drop(self.bursts.remove(at)),
            choice if own.is_empty() || choice < 7 && own.len() < MAX_BURSTS => {
                let (from_client, unit) = origin.excerpt(rng);
                let (times, packets) = (pick(rng, &[1, MAX_PAYLOAD_BYTES]), pick(rng, &[1, 4, 40]));
                let burst = Burst { from_client, unit, times, packets, ..Burst::default() };
                self.bursts.insert(at, burst);
            }
            _ => self.bursts[rng.usize(own)].mutate(rng, origin),
        }
    }

    pub fn without_last_burst(&self) -> Self {
        let mut shorter = self.clone();
        shorter.bursts.pop();
        shorter
    }

    /// With only the first packet of each burst before the last, and few units in that.
    pub fn with_short_run_up(&self) -> Self {
        let mut shorter = self.clone();
        for burst in shorter.bursts.iter_mut().rev().skip(1) {
            (burst.packets, burst.times) =
                (1, burst.times.min(64usize.div_ceil(burst.unit.len().max(1))));
        }
        shorter
    }

    pub fn wire_bytes(&self) -> u64 {
        self.bursts.iter().map(Burst::wire_bytes).sum()
    }

    pub fn for_each_packet(&self, mut take: impl FnMut(&Packet)) {
        let ends = [(Addr::v4(0x0a00_0001), self.port), (Addr::v4(0x0a00_0002), 50_000)];
        let mut time = 1_700_000_000 * SECOND;
        let mut blank = |from_client: bool| {
            let [(src, src_port), (dst, dst_port)] =
                [from_client, !from_client].map(|end| ends[usize::from(end)]);
            time += 10_000;
            let (stamp, proto) = (Stamp { time, ..Stamp::default() }, self.proto);
            Packet { stamp, src, dst, src_port, dst_port, proto, ttl: 64, ..Packet::default() }
        };
        let (mut next_seq, mut count) = ([100_000u32, 200_000], 0);
        if self.has_handshake && self.proto == proto::TCP {
            take(&Packet { flags: tcp::SYN, seq: next_seq[1] - 1, ..blank(true) });
            take(&Packet { flags: tcp::SYN | tcp::ACK, seq: next_seq[0] - 1, ..blank(false) });
        }
        for burst in &self.bursts {
            let (side, len) = (usize::from(burst.from_client), burst.payload_bytes() as u32);
            let (mut offset, stride) = (burst.offset, burst.stride.unwrap_or(len as i32));
            for _ in 0..burst.packets {
                let payload = &burst.payload(&mut count);
                let mut packet = Packet { len, payload, ..blank(burst.from_client) };
                if burst.is_fragment {
                    let fragment = Fragment { id: 1, offset_bytes: offset as u16 & !7, more: true };
                    (packet.fragment, packet.src_port, packet.dst_port) = (Some(fragment), 0, 0);
                } else if self.proto == proto::TCP {
                    let ack = next_seq[1 - side].wrapping_add_signed(burst.ack_error);
                    let (urgent, checksum) = (burst.is_urgent.into(), Checksum::Right);
                    let window = seine_model::Window::LARGEST;
                    packet.tcp_header =
                        TcpHeader::Decoded { ack, window, urgent, checksum, sum: 1 };
                    packet.flags = tcp::ACK | if burst.is_urgent { tcp::URG } else { 0 };
                    packet.seq = next_seq[side].wrapping_add_signed(offset);
                    packet.ttl = if burst.has_short_ttl { 9 } else { 64 };
                }
                take(&packet);
                offset += stride;
            }
            if (burst.offset, burst.stride, burst.is_fragment) == (0, None, false) {
                next_seq[side] += offset as u32;
            }
        }
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let handshake = if self.has_handshake { "a" } else { "no" };
        writeln!(
            out,
            "  port {}, {handshake} handshake, {} real turns, then:",
            self.port, self.opening
        )?;
        self.bursts[self.opening..].iter().try_for_each(|burst| {
            let Burst { packets, offset, stride, ack_error, unit, .. } = burst;
            let marks = [
                (burst.has_short_ttl, ", short TTL"),
                (burst.is_urgent, ", urgent"),
                (burst.is_fragment, ", fragments"),
            ];
            writeln!(
                out,
                "  {} {packets} x {} bytes of \"{}\" ({}), offset {offset}, stride {stride:?}, ack {ack_error:+}{}",
                if burst.from_client { '>' } else { '<' },
                burst.payload_bytes(),
                unit[..unit.len().min(60)].escape_ascii(),
                unit.len(),
                String::from_iter(marks.iter().filter(|mark| mark.0).map(|mark| mark.1)),
            )
        })
    }
}
