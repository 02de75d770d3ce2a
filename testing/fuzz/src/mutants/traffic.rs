//! The recorded conversations of every protocol as frames, with the faults and tricks that a tap can meet.

use std::sync::LazyLock;

use fastrand::Rng;
use seine_model::tcp::{ACK, FIN, RST, SYN, URG};
use seine_model::{SECOND, Time, proto};
use seine_trace::quic::{Initial, crypto_frame, hello};

use crate::targets::protocols::{self, FROM_CLIENT};
use crate::{parts, traffic};

/// An Ethernet frame, which may be cut short.
pub type Timed = (Time, Vec<u8>);

const CONVERSATIONS: u8 = 120;
const IP_AT: usize = 14;
const PORTS: [u16; 16] =
    [21, 22, 25, 53, 53, 80, 123, 161, 389, 443, 443, 993, 1900, 5060, 6379, 9443];

pub fn wire_len(frame: &[u8]) -> u32 {
    IP_AT as u32 + u32::from(u16::from_be_bytes([frame[IP_AT + 2], frame[IP_AT + 3]]))
}

#[derive(Clone)]
struct Script {
    is_udp: bool,
    port: u16,
    /// Each with whether the client sends it.
    turns: Vec<(bool, Vec<u8>)>,
}

static RECORDED: LazyLock<Vec<Script>> = LazyLock::new(|| {
    let script = |seed: &Vec<u8>| {
        let mut parts = parts::split(seed);
        let &[is_udp, high, low] = parts.next()? else { return None };
        let turns = parts.filter_map(<[u8]>::split_first).filter(|it| !it.1.is_empty());
        let turns = turns.map(|(bits, bytes)| (bits & FROM_CLIENT != 0, bytes.into())).collect();
        Some(Script { is_udp: is_udp == 1, port: u16::from_be_bytes([high, low]), turns })
    };
    protocols::seeds().iter().filter_map(script).collect()
});

fn noise(rng: &mut Rng, len: usize) -> Vec<u8> {
    Vec::from_iter((0..len).map(|_| rng.u8(..)))
}

fn record(kind: u8, bytes: &[u8]) -> Vec<u8> {
    [&[kind, 3, 3][..], &(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

fn script(rng: &mut Rng) -> Script {
    let hello = hello("www.example.org", [rng.usize(..1800), rng.usize(..300)], rng).0;
    match rng.u8(..10) {
        0 | 1 => {
            let records = hello.chunks([60, 512, 4000][rng.usize(..3)]);
            let mut turns = vec![(true, records.flat_map(|it| record(22, it)).collect())];
            for len in [rng.usize(1..3000), rng.usize(1..200), rng.usize(1..3000)] {
                turns.push((rng.bool(), record(23, &noise(rng, len))));
            }
            Script { is_udp: false, port: [443, 443, 993, 9443][rng.usize(..4)], turns }
        }
        2 => {
            let (size, mut shares) = ([4, 12, 500][rng.usize(..3)], vec![Vec::new(); 3]);
            for (nth, at) in (0..hello.len()).step_by(size).enumerate() {
                shares[nth % 3].extend(crypto_frame(&hello, at..hello.len().min(at + size)));
            }
            let turns = shares.iter().map(|it| (true, Initial::new(7).datagram(it))).collect();
            Script { is_udp: true, port: 443, turns }
        }
        3 => {
            let turns =
                [rng.usize(1..40), rng.usize(1..1400)].map(|len| (rng.bool(), noise(rng, len)));
            Script { is_udp: true, port: rng.choice(PORTS).unwrap(), turns: turns.into() }
        }
        4 => {
            let head = b"\0\x16\0\x07\x01\0\0\x01\0\0\0\0\0\0\x01";
            let query = |label| [head, &[label][..], b"\x02bc\0\0\x01\0\x01"].concat();
            Script { is_udp: false, port: 53, turns: vec![(true, b"abc".map(query).concat())] }
        }
        _ => rng.choice(&*RECORDED).unwrap().clone(),
    }
}

fn mutate(rng: &mut Rng, bytes: &mut Vec<u8>) {
    let (at, len) = (rng.usize(..bytes.len()), [3, 200, 1400][rng.usize(..3)]);
    match rng.u8(..8) {
        0 => bytes[at] = [0, 0xff, b'\n', rng.u8(..)][rng.usize(..4)],
        1 => bytes.truncate(at + 1),
        2 => bytes.extend(vec![0; rng.usize(1..9)]),
        3 => _ = bytes.splice(at..at, noise(rng, len)),
        4 => _ = bytes.splice(at..at, vec![[b' ', b'a', 0, 0xff][rng.usize(..4)]; len]),
        5 => *bytes = [&record(23, &noise(rng, len)), &bytes[..]].concat(),
        6 => *bytes = record(23, &[&noise(rng, len)[..], &[0]].concat()),
        _ => *bytes = bytes.repeat(2),
    }
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    let word = |pair: &[u8]| u64::from(pair[0]) << 8 | u64::from(*pair.get(1).unwrap_or(&0));
    (!(((bytes.chunks(2).map(word).sum::<u64>() - 1) % 0xffff + 1) as u16)).to_be_bytes()
}

struct Talk<'a> {
    rng: &'a mut Rng,
    /// One thing in so many goes wrong. None does at 0.
    rarity: u32,
    proto: u8,
    /// The server's, then the client's.
    addresses: [[u8; 4]; 2],
    ports: [u16; 2],
    seq: [u32; 2],
    time: Time,
    frames: &'a mut Vec<Timed>,
}

impl Talk<'_> {
    fn is_odd(&mut self) -> bool {
        self.rarity > 0 && self.rng.u32(..self.rarity) == 0
    }

    fn send(&mut self, from_client: bool, flags: u8, payload: &[u8]) {
        let [own, other] = [from_client, !from_client].map(usize::from);
        let mut bytes = [self.ports[own], self.ports[other]].map(u16::to_be_bytes).concat();
        let mut sum_at = 6;
        if self.proto == proto::TCP {
            bytes.extend([self.seq[own], self.seq[other]].map(u32::to_be_bytes).as_flattened());
            bytes.extend([0x50, flags, 0xff, 0xff, 0, 0, 0, self.rng.u8(1..)]);
            sum_at = 16;
        } else {
            bytes.extend([(8 + payload.len() as u16).to_be_bytes(), [0; 2]].as_flattened());
        }
        bytes.extend(payload);
        let ends = [self.addresses[own], self.addresses[other]].concat();
        let pseudo = [&ends[..], &[0, self.proto], &(bytes.len() as u16).to_be_bytes()].concat();
        let sum = checksum(&[&pseudo[..], &bytes].concat());
        bytes[sum_at..][..2].copy_from_slice(&sum);
        bytes[sum_at] ^= 0x55 * u8::from(self.is_odd());
        let (id, ttl) = (self.rng.u16(1..).to_be_bytes(), if self.is_odd() { 3 } else { 60 });
        let piece = if self.is_odd() { 8 * self.rng.usize(3..80) } else { bytes.len() };
        for (at, part) in (0..).step_by(piece).zip(bytes.chunks(piece)) {
            let place = (at / 8) as u16 | u16::from(at + part.len() < bytes.len()) << 13;
            let [len, place] = [20 + part.len() as u16, place].map(u16::to_be_bytes);
            let header = [[8, 0], [0x45, 0], len, id, place, [ttl, self.proto], [0; 2]];
            self.show([&[2; 12], header.as_flattened(), &ends, part].concat());
        }
    }

    /// A tap may lose a frame, cut it, stamp it late or show it twice.
    fn show(&mut self, mut frame: Vec<u8>) {
        self.time += if self.is_odd() && self.rng.bool() { 2 * SECOND } else { SECOND / 500 };
        let fault = if self.is_odd() { self.rng.u8(..4) } else { u8::MAX };
        let late = self.time + self.rng.u64(..SECOND / 20);
        match fault {
            0 => return,
            1 => frame.truncate(self.rng.usize(54..200)),
            2 => return self.frames.push((late, frame)),
            3 => self.frames.push((late, frame.clone())),
            _ => {}
        }
        self.frames.push((self.time, frame));
    }

    fn segment(&mut self, from_client: bool, flags: u8, payload: &[u8]) {
        if self.is_odd() {
            let flags = [ACK, RST, RST | ACK, FIN | ACK, SYN, URG | ACK][self.rng.usize(..6)];
            let len = [0, 4, 300][self.rng.usize(..3)];
            let junk = if self.rng.bool() { noise(self.rng, len) } else { vec![0; len] };
            self.send(from_client, flags, &junk);
        }
        self.send(from_client, flags, payload);
        let seq = &mut self.seq[usize::from(from_client)];
        *seq = seq.wrapping_add(payload.len() as u32 + u32::from(flags & (SYN | FIN) != 0));
    }

    fn play(&mut self, turns: Vec<(bool, Vec<u8>)>) {
        let is_tcp = self.proto == proto::TCP;
        if is_tcp && (self.rarity == 0 || self.rng.u8(..4) > 0) {
            for (from_client, flags) in [(true, SYN), (false, SYN | ACK), (true, ACK)] {
                self.segment(from_client, flags, &[]);
            }
        }
        for (from_client, mut bytes) in turns {
            if self.is_odd() {
                mutate(self.rng, &mut bytes);
            }
            let mut rest = &bytes[..];
            while is_tcp && !rest.is_empty() {
                let len = if self.is_odd() { self.rng.usize(1..=rest.len()) } else { 1448 };
                self.segment(from_client, ACK, rest.split_off(..len.min(rest.len())).unwrap());
            }
            if !is_tcp {
                self.send(from_client, 0, &bytes);
            }
        }
        for from_client in [true, false].into_iter().filter(|_| is_tcp) {
            self.segment(from_client, FIN | ACK, &[]);
        }
    }
}

/// Each has a client of its own, and half of the servers are listed.
pub fn conversations(rng: &mut Rng, is_mutated: bool) -> Vec<Timed> {
    let mut frames = Vec::new();
    for nth in 0..CONVERSATIONS {
        let Script { is_udp, port, turns } = script(rng);
        let rarity = if is_mutated { [4, 10, 40][rng.usize(..3)] } else { 0 };
        let ports = [port, 40_000].map(|usual| match is_mutated && rng.u8(..4) == 0 {
            true => rng.choice(PORTS).unwrap(),
            false => usual,
        });
        let (addresses, seq) =
            ([[203, 0, 113, rng.u8(..)], [10, 0, 0, nth]], [(); 2].map(|()| rng.u32(..)));
        let (time, frames) = (traffic::START + rng.u64(..3 * SECOND), &mut frames);
        let proto = if is_udp { proto::UDP } else { proto::TCP };
        Talk { rng, rarity, proto, addresses, ports, seq, time, frames }.play(turns);
    }
    frames.sort_by_key(|frame| frame.0);
    frames
}
