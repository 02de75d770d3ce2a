//! What the frames of a flood have in common. Receipts hold it, so what it matches never changes.

use std::fmt;
use std::net::IpAddr;

use ipnet::IpNet;
use seine_model::{Addr, Endpoints, Packet, proto, tcp};
use serde::{Deserialize, Serialize};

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
        let kind = match FloodKind::of_protocol(packet.proto) {
            _ if packet.fragment.is_some() => FloodKind::Fragment,
            FloodKind::Segment if packet.flags & (tcp::SYN | tcp::RST) == tcp::SYN => {
                if packet.flags & tcp::ACK == 0 { FloodKind::Syn } else { FloodKind::SynAck }
            }
            kind => kind,
        };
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
    #[inline]
    fn of_protocol(number: u8) -> Self {
        match number {
            proto::TCP => Self::Segment,
            proto::UDP => Self::Udp,
            proto::ICMP | proto::ICMPV6 => Self::Icmp,
            _ => Self::Other,
        }
    }

    /// Whether one flow can have packets of both.
    #[inline]
    fn goes_with(self, other: Self) -> bool {
        let is_tcp = |kind| matches!(kind, Self::Syn | Self::SynAck | Self::Segment);
        self == other || is_tcp(self) && is_tcp(other) || [self, other].contains(&Self::Fragment)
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

    pub(super) fn touches_flow(&self, ends: &Endpoints) -> bool {
        self.touches(&Traits {
            kind: FloodKind::of_protocol(ends.proto),
            addresses: [ends.client, ends.server],
            ports: [ends.client_port, ends.server_port],
        })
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
