use crate::{Addr, Birthmark, Fingerprint, Route, Stamp, TcpHeader, Wrapper};

/// IP protocol numbers.
pub mod proto {
    pub const ICMP: u8 = 1;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const ICMPV6: u8 = 58;
    pub const SCTP: u8 = 132;
}

/// The types of some SCTP chunks.
pub mod sctp {
    pub const INIT: u8 = 1;
    pub const INIT_ACK: u8 = 2;
    pub const ABORT: u8 = 6;
    pub const COOKIE_ECHO: u8 = 10;
}

/// TCP flag bits.
pub mod tcp {
    pub const FIN: u8 = 0x01;
    pub const SYN: u8 = 0x02;
    pub const RST: u8 = 0x04;
    pub const PSH: u8 = 0x08;
    pub const ACK: u8 = 0x10;
    pub const URG: u8 = 0x20;
    /// Those that say more than that the stream goes on.
    pub const CONTROL: u8 = SYN | FIN | RST | URG;
}

/// The innermost IP packet of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packet<'a> {
    pub stamp: Stamp,
    pub src: Addr,
    pub dst: Addr,
    /// The VLAN or tunnel id where that is part of the flow key, and otherwise 0.
    pub zone: u32,
    pub proto: u8,
    /// Both ports are 0 in a fragment and in a protocol without ports.
    pub src_port: u16,
    pub dst_port: u16,
    /// TCP's flags, ICMP's type, or the type of SCTP's first chunk. In any other, 0.
    pub flags: u8,
    pub seq: u32,
    /// The time to live, or IPv6's hop limit.
    pub ttl: u8,
    pub tcp_header: TcpHeader<'a>,
    /// What a raw header shows of it is left to [`Self::whole_birthmark`].
    pub birthmark: Birthmark,
    pub route: Route,
    /// Only a packet that may open a try has one.
    pub wrapper: Wrapper,
    /// Whether ingress left out all that only readers need: `seq`, `ttl`, `tcp_header`, `birthmark`, `route` and
    /// `payload`. Unless a rule reads lengths, `len` is then 0, or 1 for a TCP segment with data.
    pub is_header_only: bool,
    /// Whether `payload` is what thinning has left of it. Flows thin any other packet themselves.
    pub is_thinned: bool,
    /// The payload's length on the wire, which a snap length can make more than `payload.len()`.
    pub len: u32,
    /// What follows the transport header. In a fragment: what follows the IP headers.
    pub payload: &'a [u8],
    pub fragment: Option<Fragment>,
    pub fingerprint: Fingerprint,
    /// For one that a tunnel has fragmented: so much of its payload came before, as a cut packet.
    pub seen_bytes: Option<u16>,
    /// Its length on the wire from its IP header on, and ICMP's checksum. They are shipped only in [gauges](crate::Gauge).
    pub ip_len: u32,
    pub icmp_sum: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub id: u32,
    pub offset_bytes: u16,
    pub more: bool,
}
