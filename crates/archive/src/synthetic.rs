//! Seeded records like a carrier's, for benchmarks and tests.
//!
//! A million subscribers, of whom a few are far busier than the rest, and one in seven on IPv6. Three
//! flows in ten go to a random peer, and the others to 100,000 servers and their names, by Zipf's law.
//! Ports, times and sizes are drawn anew for each flow.

use std::fmt::Write;
use std::ops::Range;

use fastrand::Rng;
use seine_history::{Count, Delivery, Ending, NameKind, Outcome, Packer, Record};
use seine_model::{Addr, Endpoints, SECOND, Time, proto, split_mix};

const SUBSCRIBERS: u32 = 1_000_000;
const SERVERS: u32 = 100_000;
const TAPS: [&str; 4] = ["east", "west", "north", "south"];

pub struct Synthetic {
    rng: Rng,
    name: String,
}

impl Synthetic {
    pub fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed), name: String::new() }
    }

    /// The lower its number, the busier it is.
    pub fn subscriber(nth: u32) -> Addr {
        let place = nth.wrapping_mul(0x9e37_79b1) & 0x3f_ffff;
        match nth % 7 {
            6 => Addr::from_halves([
                0x2001_0db8 << 32 | u64::from(place) << 8,
                split_mix::<1>(nth.into())[0],
            ]),
            _ => Addr::v4(0x6440_0000 | place),
        }
    }

    pub fn server(rank: u32, is_v4: bool) -> Addr {
        let [bits] = split_mix(!u64::from(rank));
        match is_v4 {
            true => Addr::v4(bits as u32),
            false => Addr::from_halves([0x2a0 << 52 | bits >> 28 << 16, bits & 0xffff]),
        }
    }

    pub fn name(rank: u32, name: &mut String) {
        let [bits] = split_mix(rank.into());
        name.push_str(["www.", "api.", "cdn.", "static."][bits as usize & 3]);
        let letter =
            |nth: u64| char::from(b"etaoinsrhldcumfp"[(bits >> (8 + 4 * nth)) as usize & 15]);
        name.extend((0..6 + (bits >> 2 & 7)).map(letter));
        _ = write!(name, ".{}", ["com", "com", "net", "org"][bits as usize >> 5 & 3]);
    }

    pub fn delivery(&mut self, shard: u16, span: Range<Time>, records: usize) -> Delivery {
        let mut packer = Packer::default();
        for _ in 0..records {
            let due = self.rng.u64(span.clone());
            packer.push(&self.record(due));
        }
        Delivery { shard, span, records: packer.finish(), ..Delivery::default() }
    }

    /// From 1 to `most`, with each order of magnitude as likely as the next.
    fn spread(&mut self, most: f64) -> u64 {
        most.powf(self.rng.f64()) as u64
    }

    fn record(&mut self, due: Time) -> Record<'_> {
        let nth = (self.rng.f64().powi(2) * f64::from(SUBSCRIBERS)) as u32;
        let (client, rank) = (Self::subscriber(nth), self.spread(SERVERS.into()) as u32);
        let (kind, is_v4) = (self.rng.u8(..100), client.is_v4());
        let stranger = Self::server(self.rng.u32(SERVERS..), is_v4);
        let (server, server_port, proto, name_kind) = match kind {
            0..15 => (
                stranger,
                [23, 22, 80, 443, 445, 3389][self.rng.usize(..6)],
                proto::TCP,
                NameKind::None,
            ),
            15..30 => (stranger, self.rng.u16(1024..), proto::UDP, NameKind::None),
            30..60 => (Self::server(1 + nth % 4, is_v4), 53, proto::UDP, NameKind::Dns),
            60..65 => (Self::server(rank, is_v4), 80, proto::TCP, NameKind::Http),
            _ => (Self::server(rank, is_v4), 443, proto::TCP, NameKind::Tls),
        };
        self.name.clear();
        if name_kind != NameKind::None {
            Self::name(rank, &mut self.name);
        }
        let count = |packets, bytes| Count { packets, bytes };
        let (lasted, to_server, to_client) = match kind {
            0..15 => (0, count(1, [40, 52, 60][self.rng.usize(..3)]), count(0, 0)),
            30..60 => {
                let asked = 46 + self.name.len() as u64;
                (
                    self.rng.u64(1..50_000_000),
                    count(1, asked),
                    count(1, asked + 16 * self.spread(12.0)),
                )
            }
            _ => {
                let packets = 2 + self.spread(30.0) * self.spread(30.0);
                let (acks, size) = (2 + packets / self.rng.u64(1..4), self.rng.u64(200..1500));
                let sent = 52 * acks + self.rng.u64(200..2000);
                (
                    self.spread(6_000.0) * self.rng.u64(5_000_000..10_000_000),
                    count(acks, sent),
                    count(packets, packets * size),
                )
            }
        };
        let is_closed = proto == proto::TCP && kind >= 15;
        let end = due.saturating_sub(if is_closed { SECOND } else { 15 * SECOND });
        let client_port = self.rng.u16(32_768..61_000);
        Record {
            ends: Endpoints { client, server, client_port, server_port, proto, zone: 0 },
            start: end.saturating_sub(lasted),
            end,
            due,
            outcome: if kind < 15 { Outcome::Unanswered } else { Outcome::Answered },
            ending: if is_closed { Ending::Closed } else { Ending::Idle },
            to_server,
            to_client,
            tap: TAPS[nth as usize / 7 % TAPS.len()],
            name: &self.name,
            name_kind,
            answers: "",
            ..Record::default()
        }
    }
}
