//! ICMP's "destination unreachable", by which a host says that one of its UDP ports is closed.

use seine_model::{Addr, Packet, proto};

/// The longest IP header that is read, and two ports.
pub(crate) const QUOTE_BYTES: usize = 64;

const UNREACHABLE: (u8, u8) = (proto::ICMP, 3);
const UNREACHABLE_V6: (u8, u8) = (proto::ICMPV6, 1);

/// The port that a packet's sender says is closed. A router speaks of another host, and a datagram
/// that only just arrived is a traceroute's, so neither counts.
#[inline]
pub(crate) fn closed_port(packet: &Packet) -> Option<u16> {
    let quote = packet.payload;
    let (protocol, ttl, target, header_len) = match (packet.proto, packet.flags) {
        UNREACHABLE => {
            let ip = quote.first_chunk::<20>()?;
            let target = Addr::v4(u32::from_be_bytes(*ip.last_chunk()?));
            (ip[9], ip[8], target, usize::from(ip[0] & 0xf) * 4)
        }
        UNREACHABLE_V6 => {
            let ip = quote.first_chunk::<40>()?;
            (ip[6], ip[7], Addr::v6(*ip.last_chunk()?), ip.len())
        }
        _ => return None,
    };
    let port = u16::from_be_bytes(*quote.get(header_len + 2..)?.first_chunk()?);
    (protocol == proto::UDP && ttl >= Packet::AMPLE_TTL && target == packet.src).then_some(port)
}
