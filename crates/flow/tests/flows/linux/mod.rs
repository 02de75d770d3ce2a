//! Flows read what a real Linux socket reads, or else raise an anomaly. The reference shares their code,
//! so only another TCP can show that.

mod server;
mod wire;

use fastrand::Rng;
use seine_model::EventKind::*;
use seine_model::SECOND;

use self::server::{PORT, Server, Socket};
use self::wire::{Segment, Wire};
use crate::harness::*;

/// Each also does what those before it do.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Conduct {
    /// It cuts, reorders and repeats its segments, and pauses.
    Honest,
    /// It sends junk that a tap can tell by its numbers, its checksum or its TTL.
    Crude,
    /// It sends junk that only the server can tell, or that the server takes.
    Subtle,
}

struct Client<'a> {
    wire: Wire<'a>,
    rng: Rng,
    conduct: Conduct,
    /// A bare ACK in its right place.
    next: Segment<'static>,
}

impl Client<'_> {
    fn far(&mut self, seq: u32) -> u32 {
        seq.wrapping_add(self.rng.u32(1 << 27..u32::MAX - (1 << 27)))
    }

    fn dares(&mut self, conduct: Conduct) -> bool {
        self.rng.u8(..4) == 0 && self.conduct >= conduct
    }

    fn connect(&mut self) -> Socket {
        let (has_cookies, syn) = (self.rng.bool(), Segment { flags: SYN, ..self.next });
        self.wire.server.use_cookies(has_cookies);
        while self.dares(Conduct::Crude) || self.dares(Conduct::Crude) {
            let near = syn.seq.wrapping_add(self.rng.u32(1..30));
            let (seq, is_damaged) = ([near, self.far(near)][self.rng.usize(..2)], self.rng.bool());
            self.wire.send(Segment {
                seq,
                is_damaged,
                is_lost: !is_damaged && !has_cookies,
                ..syn
            });
            if has_cookies && !is_damaged {
                self.wire.receive(|it| it.ack() == Some(seq.wrapping_add(1)));
            }
        }
        self.wire.send(syn);
        self.next.seq = syn.seq.wrapping_add(1);
        self.next.ack = self.wire.receive(|it| it.ack() == Some(self.next.seq)).seq.wrapping_add(1);
        self.wire.send(self.next);
        let mut socket = self.wire.server.accept();
        socket.say("220 Ready\r\n");
        self.take_reply();
        socket
    }

    fn take_reply(&mut self) {
        let reply = self.wire.receive(|it| it.len > 0 && it.seq == self.next.ack);
        self.next.ack = reply.seq.wrapping_add(reply.len);
        self.wire.send(self.next);
    }

    /// A SYN, a FIN or a RST that the server ignores. It expects `seq` next.
    fn forge_control(&mut self, seq: u32) {
        let flags = [RST, RST | ACK, FIN | ACK, SYN][self.rng.usize(..4)];
        let (exact, far) = (Segment { flags, seq, ..self.next }, self.far(seq));
        self.wire.send(match self.rng.u8(..4) {
            0 => Segment { is_damaged: true, ..exact },
            1 => Segment { is_lost: true, ..exact },
            2 if flags & FIN == 0 => Segment { seq: seq.wrapping_add(1000), ..exact },
            _ => Segment { seq: far, ..exact },
        });
    }

    fn forge_copy(&mut self, real: Segment) {
        let other = |&byte: &u8| if byte.is_ascii_alphabetic() { b'x' } else { byte };
        let data = &Vec::from_iter(real.data.iter().map(other));
        let junk = Segment { data, ..real };
        if self.dares(Conduct::Crude) {
            let (seq, ack) = (self.far(junk.seq), self.far(junk.ack));
            self.wire.send(match self.rng.u8(..5) {
                0 => Segment { is_damaged: true, ..junk },
                1 => Segment { ttl: 2, is_lost: true, ..junk },
                2 => Segment { flags: 0, ..junk },
                3 => Segment { ack, ..junk },
                _ => Segment { seq, ..junk },
            });
        } else if self.dares(Conduct::Subtle) && self.dares(Conduct::Subtle) {
            self.wire.send(match self.rng.u8(..3) {
                0 => Segment { timestamp: 1, ..junk },
                1 => Segment { is_lost: true, ..junk },
                _ => junk,
            });
        }
    }

    fn command(&mut self, socket: &mut Socket, line: &str) {
        let (mut pieces, mut at) = (Vec::new(), 0);
        while at < line.len() {
            let end = self.rng.usize(at + 1..line.len() + 4).min(line.len());
            pieces.push(at..end);
            pieces.extend(self.dares(Conduct::Honest).then(|| self.rng.usize(..end)..end));
            at = end;
        }
        let is_in_order = !self.dares(Conduct::Honest);
        if !is_in_order {
            self.rng.shuffle(&mut pieces);
        }
        let mut sent = 0;
        for piece in pieces {
            let seq = self.next.seq.wrapping_add(piece.start as u32);
            let real = Segment { seq, data: line[piece.clone()].as_bytes(), ..self.next };
            self.forge_copy(real);
            self.wire.send(real);
            self.forge_copy(real);
            sent = piece.end.max(sent);
            while self.dares(Conduct::Crude) {
                self.forge_control(self.next.seq.wrapping_add(sent as u32));
            }
            // A hole that stays open for so long becomes a gap.
            if self.rng.u8(..12) == 0 && (is_in_order || self.conduct == Conduct::Subtle) {
                self.wire.now += self.rng.u64(1..9) * SECOND;
            }
        }
        self.next.seq = self.next.seq.wrapping_add(line.len() as u32);
        socket.serve(line.len());
        self.take_reply();
    }
}

#[test]
#[ignore = "needs root"]
fn flows_read_what_the_socket_reads_or_raise_an_anomaly() {
    const PATTERN: &str = "PASS guess2";
    let (server, cases) =
        (Server::start(), std::env::var("SEINE_CASES").map_or(3000, |it| it.parse().unwrap()));
    let kinds = [LoginFailed, StreamMatch, StreamAnomaly];
    let (configs, mut wrong) = ([config(&kinds), searching(PATTERN, PORT, &kinds)], Vec::new());
    for seed in 0..cases {
        let conduct = [Conduct::Honest, Conduct::Crude, Conduct::Subtle][usize::from(seed % 3)];
        let mut rng = Rng::with_seed(u16::into(seed));
        let (seq, timestamp, is_damaged, is_lost) = (rng.u32(..), 1 << 20, false, false);
        let next =
            Segment { flags: ACK, seq, ack: 0, ttl: 64, timestamp, is_damaged, is_lost, data: &[] };
        let wire = Wire {
            server: &server,
            client_port: 1024 + seed,
            now: 100 * SECOND,
            trace: Vec::new(),
        };
        let mut client = Client { wire, rng, conduct, next };
        let mut socket = client.connect();
        for nth in 0..4 {
            client.command(&mut socket, &format!("USER user{nth}\r\n"));
            client.command(&mut socket, &format!("PASS guess{nth}\r\n"));
        }
        client.wire.send(Segment { flags: RST, ..client.next });

        let (trace, end) = (&client.wire.trace, client.wire.now + 10 * SECOND);
        for (config, is_searched) in configs.iter().zip([false, true]) {
            let events = whole(config, trace, end).0;
            assert_eq!(sharded(config, trace, end, 9).0, events, "seed {seed}");
            let of = |kind| events.iter().filter(move |it| it.kind == kind).map(|it| &it.text);
            let has_pattern =
                is_searched && String::from_utf8_lossy(&socket.read).contains(PATTERN);
            let is_alike = of(LoginFailed).eq(&socket.refused)
                && of(StreamMatch).count() == usize::from(has_pattern);
            let is_right = match conduct {
                Conduct::Honest => is_alike && of(StreamAnomaly).count() == 0,
                Conduct::Crude => is_alike,
                Conduct::Subtle => {
                    is_alike || of(StreamAnomaly).any(|kind| kind != b"ignored_reset")
                }
            };
            if !is_right {
                wrong.push((trace.len(), seed, conduct, is_searched, listing(trace, &events)));
            }
        }
    }
    let shortest = wrong.iter().min_by_key(|case| case.0).map_or("", |case| &case.4);
    let seeds = Vec::from_iter(wrong.iter().map(|case| (case.1, case.2, case.3)));
    assert!(wrong.is_empty(), "{} are wrong: {seeds:?}\nThe shortest:\n{shortest}", wrong.len());
}

fn listing(trace: &[Sent], events: &[Seen]) -> String {
    let packets = trace.iter().map(Sent::packet).map(|it| {
        let (ms, quality, data) =
            (it.stamp.time / MS, (it.ttl, it.checksum()), it.payload.escape_ascii());
        format!(
            "{ms} {} {:02x} {} {:?} {quality:?} {data}\n",
            it.src_port,
            it.flags,
            it.seq,
            it.ack()
        )
    });
    let events = events
        .iter()
        .map(|it| format!("{} {:?} {}\n", it.moment.time / MS, it.kind, it.text.escape_ascii()));
    packets.chain(events).collect()
}
