//! Writes traces, and runs them whole, sharded and through saves.

use std::collections::HashMap;

use fastrand::Rng;
use seine_flow::{Config, Counts, Flows};
use seine_model::EventKind::{self, *};
pub use seine_model::tcp::{ACK, FIN, RST, SYN};
use seine_model::{
    Addr, Arrival, Bodies, Body, Burst, Checksum, Direction, Endpoints, Event, Fingerprint,
    Fragment, Moment, Needs, Packet, Pattern, Stamp, TcpHeader, Time, Value, Window, mark, proto,
};
use seine_protocols::{FILLER, Shipment, Thinner};

pub use seine_model::MS;
pub const CLIENT: Addr = Addr::v4(0xc000_0209);
pub const SERVER: Addr = Addr::v4(0xc000_0201);

pub fn needs(events: &[EventKind]) -> Needs {
    Needs { events: events.iter().copied().collect(), lengths: true, ..Needs::default() }
}

pub fn config(events: &[EventKind]) -> Config {
    Config::new(&needs(events)).unwrap()
}

/// With a pattern for both directions of a TCP port.
pub fn searching(regex: &str, port: u16, events: &[EventKind]) -> Config {
    let (regex, server_ports, direction) = (regex.into(), vec![port], Direction::Either);
    let patterns = vec![Pattern { proto: proto::TCP, regex, server_ports, direction }];
    Config::new(&Needs { patterns, ..needs(events) }).unwrap()
}

/// An event that owns its text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seen {
    pub kind: EventKind,
    pub moment: Moment,
    pub ends: Endpoints,
    pub flow: u64,
    pub text: Vec<u8>,
    pub number: u32,
    pub reply_mark: u32,
    pub is_spoofable: bool,
    /// Those of its fields from the history that are true.
    pub marks: Vec<&'static str>,
}

impl Seen {
    pub fn of(event: &Event) -> Self {
        let &Event { moment, endpoints: ends, flow_serial, data, .. } = event;
        let field = |names: &[&str]| names.iter().find_map(|name| data.field(name));
        let text = field(&["user", "domain", "name", "kind"]).map_or(&[][..], Value::text).into();
        let number = field(&["flags", "pattern"]).map_or(0, Value::number) as u32;
        let reply_mark = field(&["reply_mark"]).map_or(0, Value::number) as u32;
        let mut marks =
            vec!["answered", "late", "stray", "refused", "followed_up", "repeated", "routine"];
        marks.retain(|name| data.field(name).is_some_and(|value| value.number() != 0));
        Self {
            kind: data.kind(),
            moment,
            ends,
            flow: flow_serial.into(),
            text,
            number,
            reply_mark,
            is_spoofable: field(&["spoofable"]).is_some_and(|it| it.number() != 0),
            marks,
        }
    }
}

/// Numbers flows by first appearance, to compare them with the model's. That knows no birthmarks or proofs.
pub fn renumbered(mut events: Vec<Seen>) -> Vec<Seen> {
    let mut numbers = HashMap::new();
    for event in &mut events {
        let next = numbers.len() as u64;
        event.flow = *numbers.entry((event.ends, event.flow)).or_insert(next);
        (event.reply_mark, event.is_spoofable) = (0, false);
    }
    events
}

/// A packet that owns its payload.
#[derive(Clone)]
pub struct Sent {
    pub header: Packet<'static>,
    pub payload: Vec<u8>,
}

impl Sent {
    pub fn packet(&self) -> Packet<'_> {
        Packet { payload: &self.payload, ..self.header }
    }

    /// Its acknowledgement number, urgent pointer and checksum.
    pub fn tcp_fields(&mut self) -> (&mut u32, &mut u16, &mut Checksum) {
        match &mut self.header.tcp_header {
            TcpHeader::Decoded { ack, urgent, checksum, .. } => (ack, urgent, checksum),
            _ => unreachable!("a talk's headers are decoded"),
        }
    }

    /// As a worker gets it from a source that follows these rules, if they read lengths.
    pub fn shipped(&self, config: &Config) -> Self {
        let (packet, thinner) = (self.packet(), &mut Thinner::default());
        let Some(Shipment {
            payload: bytes,
            ranges: kept,
            checksum: weighed,
            birthmark,
            is_spared,
            ..
        }) = thinner.ship(config.readers(), &packet)
        else {
            let (seq, ttl, tcp_header, route) = Default::default();
            let header =
                Packet { seq, ttl, tcp_header, route, is_header_only: true, ..self.header };
            return Self { header, payload: Vec::new() };
        };
        let mut payload = vec![FILLER; self.payload.len()];
        for range in kept.iter().map(|range| range.start as usize..range.end as usize) {
            payload[range.clone()].copy_from_slice(&bytes[range]);
        }
        let is_whole = kept.iter().map(|range| range.len()).sum::<usize>() == payload.len();
        let is_thinned = !(is_spared || packet.fragment.is_some() && is_whole);
        let mut header = Packet { birthmark, is_thinned, ..self.header };
        if let TcpHeader::Decoded { checksum, sum, .. } = &mut header.tcp_header {
            (*checksum, *sum) = weighed;
        }
        Self { header, payload }
    }
}

/// Runs a trace through one table, and advances it to `end`.
pub fn whole(config: &Config, trace: &[Sent], end: Time) -> (Vec<Seen>, Counts) {
    let (mut flows, mut events) = (Flows::default(), Vec::new());
    let mut emit = |event: &Event| events.push(Seen::of(event));
    for packet in trace.iter().map(Sent::packet) {
        flows.packet(config, &packet, &mut emit);
    }
    flows.advance(config, end, &mut emit);
    (events, *flows.counts())
}

/// The events that [`whole`] gives in the oracle, which thins nothing.
pub fn unthinned(config: &Config, trace: &[Sent], end: Time) -> Vec<Seen> {
    thread_local!(static LAST: std::cell::RefCell<Option<Config>> = Default::default());
    let needs = Needs { is_oracle: true, ..config.needs().clone() };
    LAST.with_borrow_mut(|last| {
        last.take_if(|it| *it.needs() != needs);
        whole(last.get_or_insert_with(|| Config::new(&needs).unwrap()), trace, end).0
    })
}

/// The events of [`whole`], from bursts that are as long as they may be.
pub fn in_longest_bursts(config: &Config, mut trace: &[Sent], end: Time) -> Vec<Seen> {
    let (mut flows, mut events) = (Flows::default(), Vec::new());
    let mut emit = |event: &Event| events.push(Seen::of(event));
    while let Some(first) = trace.first().map(|sent| sent.header.stamp.time) {
        let (mut burst, until) = (Burst::default(), first + config.longest_burst());
        let taken;
        (taken, trace) = trace.split_at(trace.partition_point(|it| it.header.stamp.time < until));
        (0..).zip(taken).for_each(|(nth, sent)| burst.push(&sent.packet(), Some(nth), 0));
        flows.burst(config, (&mut burst, &Numbered(taken)), first..until, &mut emit);
    }
    flows.advance(config, end, &mut emit);
    events
}

struct Numbered<'a>(&'a [Sent]);

impl Bodies for Numbered<'_> {
    fn body(&self, arrival: &Arrival) -> Body<'_> {
        Body::of(&self.0[arrival.detail as usize].packet())
    }
}

/// Runs a trace as a cluster would: in shards, without what ingress leaves out, and with an
/// advance or a reload before about one packet in `rarity`.
pub fn sharded(config: &Config, trace: &[Sent], end: Time, rarity: u32) -> (Vec<Seen>, Counts) {
    let mut rng = Rng::with_seed(trace.len() as u64);
    let mut shards: Vec<_> = (0..3).map(Flows::new).collect();
    let mut events = Vec::new();
    let mut emit = |event: &Event| events.push(Seen::of(event));
    for sent in trace.iter().map(|sent| sent.shipped(config)) {
        let packet = sent.packet();
        let index = ((packet.src.0 ^ packet.dst.0) % 3) as usize;
        if rng.u32(..rarity) == 0 {
            shards[rng.usize(..3)].advance(config, packet.stamp.time, &mut emit);
        }
        if rng.u32(..rarity) == 0 {
            shards[index] = reloaded(&shards[index]);
        }
        // As the reference does, it marks only the bodies that are telling.
        let (mut burst, time) = (Burst::default(), packet.stamp.time);
        let is_dull = packet.fragment.is_none() && !config.is_telling(&packet);
        let body = (!packet.is_header_only || packet.fragment.is_some()).then_some(0);
        burst.push(&packet, body, u16::from(is_dull) * mark::TELLING);
        shards[index].burst(config, (&mut burst, &Body::of(&packet)), time..time + 1, &mut emit);
    }
    let mut counts = Counts::default();
    for mut flows in shards.iter().map(reloaded) {
        flows.advance(config, end, &mut emit);
        counts.add(flows.counts());
    }
    events.sort_by_key(|event| event.moment);
    (events, counts)
}

pub fn saved(flows: &Flows) -> Vec<u8> {
    let mut bytes = Vec::new();
    flows.save(&mut bytes);
    bytes
}

pub fn load(bytes: &[u8]) -> Result<Flows, seine_flow::LoadError> {
    let loaded = Flows::load(bytes, &Default::default());
    assert_eq!(Flows::check(bytes, &Default::default()).is_ok(), loaded.is_ok());
    loaded
}

pub fn reloaded(flows: &Flows) -> Flows {
    load(&saved(flows)).unwrap()
}

/// The packets between one client and one server. Times are in milliseconds.
pub struct Talk {
    pub trace: Vec<Sent>,
    pub ends: Endpoints,
    /// The next sequence numbers of the server and the client.
    pub seq: [u32; 2],
    now: Time,
}

pub const UP: bool = true;
pub const DOWN: bool = false;

impl Talk {
    pub fn new(proto: u8, server_port: u16) -> Self {
        let (client, server) = (CLIENT, SERVER);
        let ends = Endpoints { client, server, client_port: 40_000, server_port, proto, zone: 0 };
        // The client's numbers wrap round almost at once.
        Self { trace: Vec::new(), ends, seq: [7_000, u32::MAX - 5], now: 0 }
    }

    pub fn tcp(server_port: u16) -> Self {
        Self::new(proto::TCP, server_port)
    }

    /// An FTP connection, after its handshake and greeting at time 0.
    pub fn ftp() -> Self {
        let mut talk = Self::tcp(21);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK).say(DOWN, "220 ready\r\n");
        talk
    }

    pub fn at(&mut self, ms: u64) -> &mut Self {
        self.now = ms * MS;
        self
    }

    /// Moves the time back by a nanosecond.
    pub fn just_before(&mut self, ms: u64) -> &mut Self {
        self.now = ms * MS - 1;
        self
    }

    pub fn send(&mut self, up: bool, flags: u8, seq: u32, payload: &[u8]) -> &mut Self {
        let Endpoints { client, server, client_port, server_port, proto, zone } = self.ends;
        let ends = [(server, server_port), (client, client_port)];
        let ((src, src_port), (dst, dst_port)) = (ends[usize::from(up)], ends[usize::from(!up)]);
        let stamp = Stamp { time: self.now, source: 0, tie: self.trace.len() as u32 };
        let header =
            Packet { stamp, src, dst, zone, proto, src_port, dst_port, ..Packet::default() };
        let sum = Packet {
            tcp_header: TcpHeader::Raw(&[0; 20]),
            len: payload.len() as u32,
            payload,
            ..header
        }
        .checksum_and_sum()
        .1;
        let (ack, checksum) = (self.seq[usize::from(!up)], Checksum::Right);
        let scale = if flags & SYN != 0 { 0 } else { Window::LARGEST.scale };
        let window = Window { scale, ..Window::LARGEST };
        let tcp_header = TcpHeader::Decoded { ack, window, urgent: 0, checksum, sum };
        let birthmark = seine_model::Birthmark::of_ip(self.trace.len() as u16 ^ 0x5555);
        let header =
            Packet { flags, seq, len: payload.len() as u32, tcp_header, birthmark, ..header };
        self.trace.push(Sent { header, payload: payload.into() });
        if proto == proto::TCP && Fingerprint::is_of(proto, flags) && !payload.is_empty() {
            let numbers = u64::from(seq) << 48 | u64::from(ack) << 16;
            self.last().header.fingerprint =
                Fingerprint::of_ip(birthmark.ip_id, 0).with_segment(numbers);
        }
        self
    }

    /// A packet without data. A SYN takes the number before the next byte's.
    pub fn flags(&mut self, up: bool, flags: u8) -> &mut Self {
        let seq = self.seq[usize::from(up)].wrapping_sub((flags & SYN != 0).into());
        self.send(up, flags, seq, &[])
    }

    /// Passes over bytes that the tap misses, and gives where they start.
    pub fn skip(&mut self, up: bool, len: usize) -> u32 {
        let seq = self.seq[usize::from(up)];
        self.seq[usize::from(up)] = seq.wrapping_add(len as u32);
        seq
    }

    pub fn say(&mut self, up: bool, text: impl AsRef<[u8]>) -> &mut Self {
        let seq = self.skip(up, text.as_ref().len());
        self.send(up, ACK, seq, text.as_ref())
    }

    pub fn guess(&mut self, user: &str) -> &mut Self {
        self.say(UP, format!("USER {user}\r\n")).say(DOWN, "331 go on\r\n");
        self.say(UP, "PASS guess\r\n").say(DOWN, "530 no\r\n")
    }

    pub fn last(&mut self) -> &mut Sent {
        self.trace.last_mut().unwrap()
    }

    /// Turns the last packet into two fragments, the second of them first.
    pub fn fragment_backwards(&mut self) -> &mut Self {
        let Sent { header, payload } = self.trace.pop().unwrap();
        let ports = [header.src_port.to_be_bytes(), header.dst_port.to_be_bytes()].concat();
        let rest = match header.proto {
            proto::TCP => [
                &header.seq.to_be_bytes()[..],
                &header.ack().unwrap_or(0).to_be_bytes(),
                &[0x50, header.flags],
                &[0; 6],
            ]
            .concat(),
            _ => [(8 + payload.len() as u16).to_be_bytes(), [0; 2]].concat(),
        };
        let bytes = [ports, rest, payload].concat();
        for (offset_bytes, part) in [(8, &bytes[8..]), (0, &bytes[..8])] {
            let Packet { stamp, src, dst, proto, .. } = header;
            let fragment = Some(Fragment { id: stamp.tie, offset_bytes, more: offset_bytes == 0 });
            let stamp = Stamp { tie: self.trace.len() as u32, ..stamp };
            let len = part.len() as u32;
            let header = Packet { stamp, src, dst, proto, fragment, len, ..Packet::default() };
            self.trace.push(Sent { header, payload: part.into() });
        }
        self
    }

    /// As [`Self::run_thinned`], of a talk whose events thinning must not change.
    pub fn run(&self, config: &Config) -> (Vec<Seen>, Counts) {
        let result = self.run_thinned(config);
        // Bulk stays without a body, since one that has overtaken its handshake would put the others off.
        let mut trace = self.trace.clone();
        trace.iter_mut().for_each(|sent| sent.header.is_thinned = true);
        assert_eq!(whole(config, &trace, self.now + 1_000_000 * MS).0, result.0);
        result
    }

    /// Its events and counts, which must be the same whole and with a reload before every packet.
    pub fn run_thinned(&self, config: &Config) -> (Vec<Seen>, Counts) {
        let end = self.now + 1_000_000 * MS;
        let result = whole(config, &self.trace, end);
        assert_eq!(sharded(config, &self.trace, end, 1), result);
        result
    }

    /// When its events of these kinds happen, to the nearest millisecond.
    pub fn events(&self, kinds: &[EventKind]) -> Vec<(EventKind, u64)> {
        self.run(&config(kinds)).0.iter().map(|seen| (seen.kind, ms(seen))).collect()
    }

    pub fn attempts(&self) -> Vec<(EventKind, u64)> {
        self.events(&[AttemptAnswered, AttemptFailed, AttemptUnconfirmed])
    }

    pub fn starts(&self) -> Vec<u64> {
        self.events(&[FlowStarted]).iter().map(|event| event.1).collect()
    }

    /// Its failed logins, each as `user@milliseconds`.
    pub fn guesses(&self) -> Vec<String> {
        let describe = |seen: &Seen| format!("{}@{}", seen.text.escape_ascii(), ms(seen));
        self.run(&config(&[LoginFailed])).0.iter().map(describe).collect()
    }
}

fn ms(seen: &Seen) -> u64 {
    (seen.moment.time + MS / 2) / MS
}

/// So many, unless `SEINE_CASES` and `SEINE_FIRST_SEED` choose others.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("SEINE_FIRST_SEED", 0);
    first..first + number("SEINE_CASES", count)
}
