//! What the frames of a flood have in common. Receipts hold it, so what it matches never changes.

use std::fmt;
use std::hint::select_unpredictable as select;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use seine_model::{Addr, Event, EventData, Packet, proto, tcp};
use serde::{Deserialize, Serialize};

use super::Group;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flood {
    pub kind: FloodKind,
    pub from: IpNet,
    pub to: IpNet,
    /// `None` is any.
    pub from_port: Option<u16>,
    pub to_port: Option<u16>,
}

/// Each packet is of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodKind {
    Syn,
    SynAck,
    /// Any other of TCP.
    Segment,
    Udp,
    Icmp,
    Fragment,
    Other,
}

/// What a [`Flood`] looks at in a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traits {
    pub kind: FloodKind,
    /// The sender's come first.
    pub addresses: [Addr; 2],
    pub ports: [u16; 2],
}

impl Traits {
    #[inline]
    pub fn of(packet: &Packet) -> Self {
        let whole = FloodKind::of_whole(packet.proto, packet.flags);
        let kind = if packet.fragment.is_some() { FloodKind::Fragment } else { whole };
        Self {
            kind,
            addresses: [packet.src, packet.dst],
            ports: [packet.src_port, packet.dst_port],
        }
    }

    pub fn reversed(mut self) -> Self {
        self.addresses.reverse();
        self.ports.reverse();
        self
    }
}

impl FloodKind {
    /// That of a packet which is no fragment. This and the next take no branch, so that a burst is tested in vectors.
    #[inline(always)]
    pub fn of_whole(protocol: u8, flags: u8) -> Self {
        let handshake = select(flags & tcp::ACK == 0, Self::Syn, Self::SynAck);
        let of_tcp = select(flags & (tcp::SYN | tcp::RST) == tcp::SYN, handshake, Self::Segment);
        let is_icmp = (protocol == proto::ICMP) | (protocol == proto::ICMPV6);
        let of_rest =
            select(protocol == proto::UDP, Self::Udp, select(is_icmp, Self::Icmp, Self::Other));
        select(protocol == proto::TCP, of_tcp, of_rest)
    }

    /// Whether one flow can have packets of both.
    #[inline(always)]
    fn goes_with(self, other: Self) -> bool {
        let is_tcp = |kind| kind <= Self::Segment;
        let has_fragment = (self == Self::Fragment) | (other == Self::Fragment);
        (self == other) | is_tcp(self) & is_tcp(other) | has_fragment
    }
}

impl Flood {
    #[inline]
    pub fn matches(&self, packet: &Traits) -> bool {
        self.kind == packet.kind && self.has_ends_of(packet)
    }

    /// Whether it can match another packet of this one's flow.
    #[inline]
    pub fn touches(&self, packet: &Traits) -> bool {
        self.kind.goes_with(packet.kind)
            && (self.has_ends_of(packet) || self.has_ends_of(&packet.reversed()))
    }

    /// Whether it can have taken a packet that the event lacks.
    pub(super) fn bears_on(&self, event: &Event) -> bool {
        let ends = &event.endpoints;
        let from_client = Traits {
            kind: FloodKind::of_whole(ends.proto, 0),
            addresses: [ends.client, ends.server],
            ports: [ends.client_port, ends.server_port],
        };
        // Once the client's SYN has been seen, the roles are sure, and each half of a handshake goes one way.
        let has_syn = matches!(
            event.data,
            EventData::ContactMissed { stray: false, .. } | EventData::AttemptFailed {}
        );
        self.touches(&from_client)
            && match self.kind {
                FloodKind::Syn if has_syn => self.has_ends_of(&from_client),
                FloodKind::SynAck if has_syn => self.has_ends_of(&from_client.reversed()),
                _ => true,
            }
    }

    #[inline]
    fn has_ends_of(&self, &Traits { addresses: [from, to], ports, .. }: &Traits) -> bool {
        self.to_port.is_none_or(|port| port == ports[1])
            && self.from_port.is_none_or(|port| port == ports[0])
            && self.to.contains(&IpAddr::from(to))
            && self.from.contains(&IpAddr::from(from))
    }

    /// The narrower of its two, by which it is named.
    pub fn prefix(&self) -> IpNet {
        if self.from.prefix_len() > self.to.prefix_len() { self.from } else { self.to }
    }
}

/// A [`Flood`] as masks, for those who test every packet.
#[derive(Clone, Copy)]
pub struct FloodTest {
    kind: FloodKind,
    ends: [EndTest; 2],
}

#[derive(Clone, Copy)]
struct EndTest {
    /// As [`Addr::halves`].
    network: [u64; 2],
    mask: [u64; 2],
    is_v4: bool,
    port: u16,
    port_mask: u16,
}

impl EndTest {
    fn of(prefix: IpNet, port: Option<u16>) -> Self {
        let host_bits = u32::from(prefix.max_prefix_len() - prefix.prefix_len());
        Self {
            network: Addr::from(prefix.network()).halves(),
            mask: Addr(u128::MAX.checked_shl(host_bits).unwrap_or(0)).halves(),
            is_v4: prefix.addr().is_ipv4(),
            port: port.unwrap_or(0),
            port_mask: port.map_or(0, |_| u16::MAX),
        }
    }

    #[inline(always)]
    fn has(&self, packet: &Traits, side: usize) -> bool {
        let address = packet.addresses[side].halves();
        (address[0] & self.mask[0] == self.network[0])
            & (address[1] & self.mask[1] == self.network[1])
            & (Addr::are_v4(address) == self.is_v4)
            & (packet.ports[side] & self.port_mask == self.port)
    }
}

impl FloodTest {
    pub fn of(&Flood { kind, from, to, from_port, to_port }: &Flood) -> Self {
        Self { kind, ends: [EndTest::of(from, from_port), EndTest::of(to, to_port)] }
    }

    #[inline(always)]
    pub fn matches(&self, packet: &Traits) -> bool {
        (self.kind == packet.kind) & self.has_ends_of(packet, 0)
    }

    #[inline(always)]
    pub fn touches(&self, packet: &Traits) -> bool {
        (self.has_ends_of(packet, 0) | self.has_ends_of(packet, 1))
            & self.kind.goes_with(packet.kind)
    }

    #[inline(always)]
    fn has_ends_of(&self, packet: &Traits, sender: usize) -> bool {
        self.ends[0].has(packet, sender) & self.ends[1].has(packet, 1 - sender)
    }
}

/// Floods that are refused, each in the groups of address pairs from a first one on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Floods {
    pub sets: Arc<[Flood]>,
    /// Empty if all are refused whole.
    pub first_groups: Arc<[Group]>,
}

impl Floods {
    #[inline]
    pub fn first_group(&self, place: usize) -> Group {
        self.first_groups.get(place).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Flood, Group)> + Clone {
        self.sets.iter().enumerate().map(|(place, flood)| (*flood, self.first_group(place)))
    }

    pub fn have(&self, packet: &Traits, group: Group) -> bool {
        self.iter().any(|(flood, first)| group >= first && flood.matches(packet))
    }
}

impl FromIterator<(Flood, Group)> for Floods {
    fn from_iter<I: IntoIterator<Item = (Flood, Group)>>(floods: I) -> Self {
        let (sets, mut firsts): (Vec<_>, Vec<_>) = floods.into_iter().unzip();
        if firsts.iter().all(|first| *first == 0) {
            firsts.clear();
        }
        Self { sets: sets.into(), first_groups: firsts.into() }
    }
}

impl fmt::Display for Flood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.kind {
            FloodKind::Syn => "SYNs",
            FloodKind::SynAck => "SYN-ACKs",
            FloodKind::Segment => "TCP segments",
            FloodKind::Udp => "UDP datagrams",
            FloodKind::Icmp => "ICMP messages",
            FloodKind::Fragment => "fragments",
            FloodKind::Other => "packets of rare protocols",
        })?;
        for (way, prefix, port) in
            [("from", self.from, self.from_port), ("to", self.to, self.to_port)]
        {
            write!(f, " {way} {prefix}")?;
            port.iter().try_for_each(|port| write!(f, " port {port}"))?;
        }
        Ok(())
    }
}

#[test]
fn masks_match_what_prefixes_do() {
    let prefixes = ["0.0.0.0/0", "10.1.0.0/16", "10.1.2.3/32", "::/0", "::/64", "2001:db8::/32"];
    let hosts = ["10.1.2.3", "10.1.9.9", "10.2.2.3", "2001:db8::1", "::1", "fe80::a01:203"];
    let ends = prefixes.map(|it| [None, Some(53)].map(|port| (it.parse().unwrap(), port)));
    let hosts =
        hosts.map(|it| [0, 53].map(|port| (Addr::from(it.parse::<IpAddr>().unwrap()), port)));
    fn pairs<T: Copy>(all: &[T]) -> impl Iterator<Item = (T, T)> {
        all.iter().flat_map(move |a| all.iter().map(move |b| (*a, *b)))
    }
    for ((from, from_port), (to, to_port)) in pairs(ends.as_flattened()) {
        let flood = Flood { kind: FloodKind::Syn, from, to, from_port, to_port };
        let test = FloodTest::of(&flood);
        for (a, b) in pairs(hosts.as_flattened()) {
            for kind in [FloodKind::Syn, FloodKind::Segment, FloodKind::Udp] {
                let it = Traits { kind, addresses: [a.0, b.0], ports: [a.1, b.1] };
                assert_eq!(test.matches(&it), flood.matches(&it), "{flood}: {it:?}");
                assert_eq!(test.touches(&it), flood.touches(&it), "{flood}: {it:?}");
            }
        }
    }
}
