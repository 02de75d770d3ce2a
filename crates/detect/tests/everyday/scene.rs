//! Writes frames, and gives the alerts that the built-in rules raise on them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use seine_detect::{Detector, Options, Receipt, Reference};
use seine_lists::{Entries, List};
use seine_model::proto;
use seine_model::tcp::{ACK, FIN, SYN};
use seine_rules::RuleSet;

pub const START_S: u32 = 1_800_000_000;
pub const NOBODY: [&str; 0] = [];

/// An address and a port.
pub type End = (IpAddr, u16);
/// A segment's sender, its flags and its data.
pub type Step = (bool, u8, &'static [u8]);

pub type Shows<'a> = &'a dyn Fn(u32, &[u8]) -> bool;

pub const UP: bool = true;
pub const DOWN: bool = false;
pub const HANDSHAKE: [Step; 3] = [(UP, SYN, b""), (DOWN, SYN | ACK, b""), (UP, ACK, b"")];
pub const TALK: [Step; 4] =
    [(UP, ACK, b"\x80ask"), (DOWN, ACK, b"\x80say"), (UP, FIN | ACK, b""), (DOWN, FIN | ACK, b"")];

pub fn addr(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// The address so far after another.
pub fn after(first: IpAddr, nth: u32) -> IpAddr {
    match first {
        IpAddr::V4(first) => Ipv4Addr::from_bits(first.to_bits() + nth).into(),
        IpAddr::V6(first) => Ipv6Addr::from_bits(first.to_bits() + u128::from(nth)).into(),
    }
}

pub fn ip(src: IpAddr, dst: IpAddr, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let len = |header: u16| (payload.len() as u16 + header).to_be_bytes();
    match (src, dst) {
        (IpAddr::V4(src), IpAddr::V4(dst)) => {
            let middle = [0, 0, 0, 0, 60, protocol, 0, 0];
            [&[0x45, 0], &len(20)[..], &middle, &src.octets(), &dst.octets(), payload].concat()
        }
        (IpAddr::V6(src), IpAddr::V6(dst)) => {
            let start = [&[0x60, 0, 0, 0], &len(0)[..], &[protocol, 60]].concat();
            [&start, &src.octets()[..], &dst.octets(), payload].concat()
        }
        _ => panic!("{src} cannot reach {dst}"),
    }
}

pub fn udp(from: End, to: End, payload: &[u8]) -> Vec<u8> {
    let header = [from.1, to.1, payload.len() as u16 + 8, 0].map(u16::to_be_bytes);
    ip(from.0, to.0, proto::UDP, &[header.as_flattened(), payload].concat())
}

pub fn tcp(from: End, to: End, (seq, ack): (u32, u32), flags: u8, data: &[u8]) -> Vec<u8> {
    let (ports, numbers) = ([from.1, to.1].map(u16::to_be_bytes), [seq, ack].map(u32::to_be_bytes));
    let rest = [0x50, flags, 0xff, 0xff, 0, 0, 0, 0];
    ip(
        from.0,
        to.0,
        proto::TCP,
        &[ports.as_flattened(), numbers.as_flattened(), &rest, data].concat(),
    )
}

pub fn labels(name: &str) -> Vec<u8> {
    let each = name.split('.').map(|label| [&[label.len() as u8], label.as_bytes()].concat());
    each.flatten().chain([0]).collect()
}

/// A message of DNS. Each record is a type and its data, and `counts` says how many answer and how many refer.
pub fn dns(flags: u16, name: &str, counts: [u16; 2], records: &[(u16, &[u8])]) -> Vec<u8> {
    let header = [7, flags, 1, counts[0], counts[1], 0].map(u16::to_be_bytes);
    let mut message = [header.as_flattened(), &labels(name), &[0, 1, 0, 1]].concat();
    for (kind, data) in records {
        message.extend([0xc00c, *kind, 1, 0, 60, data.len() as u16].map(u16::to_be_bytes).concat());
        message.extend(*data);
    }
    message
}

#[derive(Clone)]
pub struct Scene {
    /// Each with its millisecond.
    frames: Vec<(u32, Vec<u8>)>,
    pub rules: RuleSet,
    /// The most bytes of an IP packet that are captured.
    pub snap_bytes: usize,
}

impl Scene {
    pub fn new() -> Self {
        Self { frames: Vec::new(), rules: RuleSet::builtin(), snap_bytes: usize::MAX }
    }

    pub fn listing(threat: &str) -> Self {
        let entries = match threat.parse() {
            Ok(prefix) => Entries { prefixes: vec![prefix], domains: Vec::new() },
            Err(_) => Entries { prefixes: Vec::new(), domains: vec![threat.into()] },
        };
        let mut scene = Self::new();
        scene.rules.lists.insert("threats".into(), List::new(entries).into());
        scene
    }

    pub fn at(&mut self, ms: u32, frame: Vec<u8>) -> &mut Self {
        self.frames.push((ms, frame));
        self
    }

    /// Its segments come 5 ms apart.
    pub fn connect(&mut self, ms: u32, client: End, server: End, steps: &[&[Step]]) -> &mut Self {
        self.connect_at(|nth| ms + 5 * nth, client, server, steps)
    }

    /// `when` gives the millisecond of each segment.
    pub fn connect_at(
        &mut self,
        when: impl Fn(u32) -> u32,
        client: End,
        server: End,
        steps: &[&[Step]],
    ) -> &mut Self {
        let (ends, mut next) = ([server, client], [5000, 1000]);
        for (nth, (is_up, flags, data)) in (0..).zip(steps.concat()) {
            let (own, other) = (usize::from(is_up), usize::from(!is_up));
            self.at(when(nth), tcp(ends[own], ends[other], (next[own], next[other]), flags, data));
            next[own] += data.len() as u32 + u32::from(flags & (SYN | FIN) != 0);
        }
        self
    }

    /// Each rule that fires, with the host that it names.
    pub fn named(&mut self) -> Vec<String> {
        self.named_on(&[("tap", &|_, _| true)], None)
    }

    /// The same, with taps that each show some frames, by their milliseconds and bytes.
    pub fn named_on(&mut self, taps: &[(&str, Shows)], receipt: Option<Receipt>) -> Vec<String> {
        self.frames.sort_by_key(|frame| frame.0);
        let files = Vec::from_iter(taps.iter().map(|(name, shows)| (name, self.capture(shows))));
        let inputs =
            files.iter().map(|it| (it.0.to_string(), seine_pcap::open(it.1.path()).unwrap()));
        let detector = Arc::new(Detector::compile(&self.rules).unwrap());
        let mut named = std::collections::BTreeSet::new();
        Reference::run(inputs.collect(), Options { receipt, ..Options::new(detector) }, |alert| {
            named.insert(format!("{} {}", alert.rule, alert.endpoints.client));
        });
        named.into_iter().collect()
    }

    fn capture(&self, shows: Shows) -> tempfile::NamedTempFile {
        let mut pcap = [0xa1b2_c3d4, 0x4_0002, 0, 0, 65_535, 101].map(u32::to_le_bytes).concat();
        for (ms, frame) in self.frames.iter().filter(|(ms, frame)| shows(*ms, frame)) {
            let kept = frame.len().min(self.snap_bytes);
            let head = [START_S + ms / 1000, ms % 1000 * 1000, kept as u32, frame.len() as u32];
            pcap.extend([head.map(u32::to_le_bytes).as_flattened(), &frame[..kept]].concat());
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, pcap).unwrap();
        file
    }
}
