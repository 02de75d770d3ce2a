//! A search for open tunnels wraps a packet that each target would send back, or send as its own.
//! The hosts inside have said nothing, so such a packet stays wrapped.

use seine_model::{Addr, Packet, proto, tcp};

use super::{ERM_PORT, GRE, JMIRROR_PORT, TZSP_PORT, gre};
use crate::Zones;

/// Its inner transport header is not read yet.
#[inline(always)]
pub fn is_one(outer: &Packet, inner: &Packet, is_framed: bool, zones: Zones) -> bool {
    let (poses, returns) = (is_same_host(inner.src, outer.dst), is_same_host(inner.dst, outer.src));
    (poses | returns) && weigh(outer, inner, [poses, returns, is_framed], zones)
}

/// A host may mirror its own traffic, its collector's included. Such mirrors carry frames, and have most
/// to lose in TCP.
#[inline(always)]
fn weigh(
    outer: &Packet,
    inner: &Packet,
    [poses, returns, is_framed]: [bool; 3],
    zones: Zones,
) -> bool {
    let is_mirror = match outer.proto {
        GRE => gre::is_erspan(outer.payload),
        proto::UDP => {
            [ERM_PORT, JMIRROR_PORT, TZSP_PORT, zones.mirror_port].contains(&outer.dst_port)
        }
        _ => false,
    };
    let is_syn =
        inner.payload.get(13).is_some_and(|flags| flags & (tcp::SYN | tcp::ACK) == tcp::SYN);
    match inner.proto {
        _ if is_mirror || inner.fragment.is_some() => false,
        // Its sender speaks for itself, as in BFD's echoes or between two tunnels of one host.
        _ if inner.src == outer.src => false,
        proto::TCP => poses && is_syn && !is_framed,
        proto::UDP | proto::ICMP | proto::ICMPV6 => poses || returns && !is_framed,
        // GRE's keep-alives turn round too.
        _ => false,
    }
}

#[inline(always)]
fn is_same_host(one: Addr, other: Addr) -> bool {
    match (one.is_v4(), other.is_v4()) {
        (true, false) => holds(other, one.0 as u32),
        (false, true) => holds(one, other.0 as u32),
        _ => one == other,
    }
}

/// 6to4 has the IPv4 address after its prefix. Mapped, translated and ISATAP addresses end in it.
#[inline(always)]
fn holds(v6: Addr, v4: u32) -> bool {
    (v6.0 as u32 == v4) | (v6.0 >> 80 == 0x2002 << 32 | u128::from(v4))
}
