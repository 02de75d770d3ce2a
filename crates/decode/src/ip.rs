//! IPv4, and IPv6 with its extension headers.

use seine_model::{Addr, Birthmark, Fingerprint, Fragment, Packet, Tunnel};

use super::tunnel::{ANY_IP_IN_IP, IPV4_IN_IP};
use super::{Rest, be16, be32};
use crate::Undecoded::{self, BadIpHeader};

const HOP_BY_HOP: u8 = 0;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const AUTHENTICATION: u8 = 51;
const DESTINATION: u8 = 60;
/// A kind of routing header.
const SEGMENT_ROUTING: u8 = 4;

#[inline(always)]
pub fn parse(rest: Rest) -> Result<Packet, Undecoded> {
    let packet = match rest.peek::<1>()?[0] >> 4 {
        4 => v4(rest)?,
        6 => v6(rest)?,
        _ => return Err(BadIpHeader),
    };
    skip_extensions(packet)
}

#[inline(always)]
pub fn v4(mut rest: Rest) -> Result<Packet, Undecoded> {
    let header = rest.peek::<20>()?;
    // A card that will split a segment is handed it with length 0.
    if let total @ 1.. = be16(header, 2) {
        rest.set_len(total.into());
    }
    let header_len = u32::from(header[0] & 0xf) * 4;
    if header_len < 20 || header_len > rest.len {
        return Err(BadIpHeader);
    }
    let ip_len = rest.len;
    rest.skip(header_len as usize)?;
    let place = be16(header, 6);
    let fragment = fragment(be16(header, 4).into(), place << 3, place & 0x2000 != 0);
    Ok(Packet {
        src: Addr::v4(be32(header, 12)),
        dst: Addr::v4(be32(header, 16)),
        fragment,
        fingerprint: Fingerprint::of_ip(be16(header, 4), header[8]),
        birthmark: Birthmark::of_ip(be16(header, 4)),
        ttl: header[8],
        ip_len,
        ..carrying(header[9], rest)
    })
}

#[inline(always)]
pub fn v6(mut rest: Rest) -> Result<Packet, Undecoded> {
    let header = rest.take::<8>()?;
    let src = Addr::v6(*rest.take()?);
    let dst = Addr::v6(*rest.take()?);
    // Length 0 is an offloaded segment or a jumbogram.
    if let len @ 1.. = be16(header, 4) {
        rest.set_len(len.into());
    }
    Ok(Packet {
        src,
        dst,
        ttl: header[7],
        ip_len: rest.len.saturating_add(40),
        fingerprint: Fingerprint::of_ip(0, header[7]),
        ..carrying(header[6], rest)
    })
}

#[inline(always)]
fn carrying(proto: u8, rest: Rest) -> Packet {
    Packet { proto, zone: rest.zone, len: rest.len, payload: rest.captured, ..Packet::default() }
}

/// A fragment that is both first and last is a whole datagram.
#[inline(always)]
fn fragment(id: u32, offset_bytes: u16, more: bool) -> Option<Fragment> {
    (offset_bytes != 0 || more).then_some(Fragment { id, offset_bytes, more })
}

#[inline(always)]
pub fn is_extension(packet: &Packet) -> bool {
    match packet.proto {
        AUTHENTICATION => true,
        HOP_BY_HOP | ROUTING | FRAGMENT | DESTINATION => !packet.src.is_v4(),
        _ => false,
    }
}

/// Skips to the transport header, or to the data of a fragment.
#[inline(always)]
pub fn skip_extensions(mut packet: Packet) -> Result<Packet, Undecoded> {
    let mut is_segment_routed = false;
    while packet.fragment.is_none() && is_extension(&packet) {
        let mut rest = Rest::of(&packet);
        let header = rest.peek::<8>()?;
        let units = usize::from(header[1]);
        rest.skip(match packet.proto {
            FRAGMENT => {
                packet.fragment =
                    fragment(be32(header, 4), be16(header, 2) & !7, header[3] & 1 != 0);
                8
            }
            ROUTING => {
                let last = final_destination(rest.captured).unwrap_or(packet.dst);
                if Tunnel::site(last) != Tunnel::site(packet.dst) {
                    packet.route = packet.route.redirected();
                }
                packet.dst = last;
                (units + 1) * 8
            }
            AUTHENTICATION => (units + 2) * 4,
            _ => (units + 1) * 8,
        })?;
        // Segment routing's tunnel is no DS-Lite softwire.
        is_segment_routed |= [packet.proto, header[2]] == [ROUTING, SEGMENT_ROUTING];
        let is_vpn = is_segment_routed && header[0] == IPV4_IN_IP;
        let next = if is_vpn { ANY_IP_IN_IP } else { header[0] };
        (packet.proto, packet.len, packet.payload) = (next, rest.len, rest.captured);
    }
    Ok(packet)
}

/// While a routing header has segments left, the IP header names only the next of them.
#[inline(never)]
fn final_destination(routing: &[u8]) -> Option<Addr> {
    const SOURCE_ROUTE: u8 = 0;

    let at = match *routing {
        [_, 2..=255, SEGMENT_ROUTING, 1..=255, ..] => 8,
        [_, units @ 2..=255, SOURCE_ROUTE, 1..=255, ..] => usize::from(units / 2) * 16 - 8,
        _ => return None,
    };
    Some(Addr::v6(*routing.get(at..)?.first_chunk()?))
}
