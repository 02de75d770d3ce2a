//! IP-in-IP, GRE, ERSPAN, VXLAN, Geneve, GTP-U, L2TP and their kin.
//!
//! No verdict here depends on where a datagram ends, so its first fragment is enough for one.

mod gre;
mod l2tp;
mod probe;
mod udp;

use std::net::{IpAddr, Ipv4Addr};

use seine_model::{Addr, Packet, Route, TcpHeader, Wrapper, proto};

use super::link_layer::{self, ether};
use super::{Rest, guess, ip, transport};
use crate::Undecoded::{self, NotIp};
use crate::Zones;

const MAX_DEPTH: u8 = 8;

pub(crate) const IPV4_IN_IP: u8 = 4;
const IPV6_IN_IP: u8 = 41;
/// The inner header says which version it is.
pub(crate) const ANY_IP_IN_IP: u8 = IPV6_IN_IP;
const GRE: u8 = 47;
const NO_NEXT_HEADER: u8 = 59;
const ETHER_IP: u8 = 97;
const L2TP: u8 = 115;
const MPLS_IN_IP: u8 = 137;
const ETHERNET_IN_IP: u8 = 143;
const NSH_IN_IP: u8 = 145;

const ECHO_REPLY: u8 = 0;
const ECHO_REQUEST: u8 = 8;
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

const L2TP_PORT: u16 = 1701;
const GTP_U_PORT: u16 = 2152;
const GRE_PORT: u16 = 4754;
const VXLAN_PORT: u16 = 4789;
const VXLAN_GPE_PORT: u16 = 4790;
const GENEVE_PORT: u16 = 6081;
const NSH_PORT: u16 = 6633;
const MPLS_PORT: u16 = 6635;
const ERM_PORT: u16 = 7932;
const LINUX_VXLAN_PORT: u16 = 8472;
const JMIRROR_PORT: u16 = 30030;
const TZSP_PORT: u16 = 37008;

/// Whether a fragment's datagram could turn out to be a tunnel.
pub fn is_possible(fragment: &Packet) -> bool {
    ip::is_extension(fragment)
        || matches!(
            fragment.proto,
            proto::UDP
                | IPV4_IN_IP
                | IPV6_IN_IP
                | GRE
                | NO_NEXT_HEADER
                | ETHER_IP
                | L2TP
                | MPLS_IN_IP
                | ETHERNET_IN_IP
                | NSH_IN_IP
        )
}

#[inline(always)]
pub fn is_on_ports(src_port: u16, dst_port: u16, zones: Zones) -> bool {
    const DESTINATIONS: [u16; 12] = [
        L2TP_PORT,
        GTP_U_PORT,
        GRE_PORT,
        VXLAN_PORT,
        VXLAN_GPE_PORT,
        GENEVE_PORT,
        NSH_PORT,
        MPLS_PORT,
        LINUX_VXLAN_PORT,
        TZSP_PORT,
        ERM_PORT,
        JMIRROR_PORT,
    ];
    crate::is_among(src_port, [GTP_U_PORT, L2TP_PORT])
        | crate::is_among(dst_port, DESTINATIONS)
        | (dst_port == zones.mirror_port)
}

/// A first fragment may have further extension headers, which are otherwise skipped once it is whole.
fn past_extensions<'a>(first: &Packet<'a>) -> Packet<'a> {
    let whole = ip::skip_extensions(Packet { fragment: None, ..*first });
    whole.map_or(*first, |whole| Packet { fragment: first.fragment, ..whole })
}

/// Whether a first fragment has the header or the ports of a tunnel that is known.
pub fn opens_once_whole(first: &Packet, zones: Zones) -> bool {
    let first = &past_extensions(first);
    let has_ports = |udp: &[u8; 4]| is_on_ports(crate::be16(udp, 0), crate::be16(udp, 2), zones);
    match first.proto {
        proto::UDP => Rest::of(first).peek::<4>().is_ok_and(has_ports),
        _ => {
            let mut rest = Rest::of(first);
            skip_header(first, &mut rest, zones)
                .and_then(|kind| link_layer::skip_links(kind, &mut rest, zones))
                .is_ok_and(|kind| matches!(kind, ether::IPV4 | ether::IPV6))
        }
    }
}

/// Whether a packet that [`innermost`] gave carries another, in ESP or behind a header that is not known.
pub fn is_unopened(packet: &Packet) -> bool {
    const MOST_HEADER_BYTES: usize = 96;
    const JUMBO_BYTES: u32 = 9216;
    let packet = &past_extensions(packet);
    let is_usual = |number| matches!(number, proto::TCP | proto::ICMP | proto::ICMPV6);
    // Offload may leave the checksum unset.
    let fills_as_ipv4 = |rest: Rest| {
        rest.peek::<4>().is_ok_and(|it| it[0] == 0x45 && u32::from(crate::be16(it, 2)) == rest.len)
    };
    let goes_on = packet.fragment.is_some_and(|it| it.more);
    let has_packet_at = |offset| {
        let mut rest = Rest::of(packet);
        if rest.skip(offset).is_err() {
            return false;
        }
        if goes_on {
            let whole = guess::claimed_len(Rest { len: JUMBO_BYTES, ..rest });
            rest.len = rest.len.max(whole.unwrap_or(0));
        }
        (guess::is_exactly_ip(rest) || fills_as_ipv4(rest))
            && ip::parse(rest).is_ok_and(|inner| is_usual(inner.proto) || inner.proto == proto::UDP)
    };
    const ESP: u8 = 50;
    const ESP_PORT: u16 = 4500;
    // On that port, IKE begins with zeros and a keep-alive has one byte.
    let is_esp = packet.proto == ESP
        || packet.proto == proto::UDP
            && [packet.src_port, packet.dst_port].contains(&ESP_PORT)
            && packet.payload.first_chunk().is_some_and(|spi| spi != &[0; 4]);
    // ICMP's errors quote a packet. The packets in an uploaded capture seldom end with a segment.
    is_esp
        || !matches!(packet.proto, proto::ICMP | proto::ICMPV6)
            && packet.fragment.is_none_or(|it| it.offset_bytes == 0)
            && (0..=MOST_HEADER_BYTES).any(has_packet_at)
}

/// Opens tunnels, counting them in `depth`, down to a fragment or a packet that is no tunnel.
#[inline(always)]
pub fn innermost<'a>(
    mut packet: Packet<'a>,
    zones: Zones,
    depth: &mut u8,
) -> Result<Packet<'a>, Undecoded> {
    let (mut softwire, mut wrapper) = (None, Wrapper::NONE);
    while packet.fragment.is_none() {
        packet = transport::parse(packet)?;
        let Some(inner) = open(&packet, zones) else {
            packet.route = packet.route.ended();
            break;
        };
        let is_softwire = packet.proto == IPV4_IN_IP && !packet.src.is_v4();
        softwire = is_softwire.then_some([packet.src, packet.dst]);
        wrapper = probe::wrapper(&packet, zones);
        *depth += 1;
        if *depth > MAX_DEPTH {
            return Err(Undecoded::TunnelsTooDeep);
        }
        let (route, inner) = (packet.route.through(packet.src, packet.dst), inner?);
        let route = if inner.route == Route::DIRECT { route } else { route.redirected() };
        packet = Packet { route, ..inner };
    }
    if wrapper.is_some() && probe::may_be_one(&packet, &wrapper) {
        packet.wrapper = wrapper;
    }
    Ok(softwire.map_or(packet, |ends| name_home(packet, ends)))
}

/// What a packet carries, if it is a tunnel. A port or protocol
/// number is not enough for that: inside must be a well-formed IP header, or ARP or LLDP.
#[inline(always)]
fn open<'a>(outer: &Packet<'a>, zones: Zones) -> Option<Result<Packet<'a>, Undecoded>> {
    let mut rest = Rest::of(outer);
    let kind = skip_header(outer, &mut rest, zones).ok()?;
    match link_layer::skip_links(kind, &mut rest, zones).ok()? {
        ether::IPV4 | ether::IPV6 => ip::parse(rest).ok().map(Ok),
        ether::ARP | ether::LLDP => Some(Err(NotIp)),
        _ => None,
    }
}

/// DS-Lite homes all use the same few addresses, so only a home's end of the tunnel tells it from the
/// others. A home has an address from RFC 7335, or else is the private client of a public server.
#[inline(never)]
fn name_home(mut packet: Packet, [src_end, dst_end]: [Addr; 2]) -> Packet {
    let wire_sum = packet.address_sum();
    let (IpAddr::V4(src), IpAddr::V4(dst)) = (packet.src.into(), packet.dst.into()) else {
        return packet;
    };
    let serves = |port: u16, other_port: u16| {
        // Some clients count their ports from 1024.
        port < if other_port < FIRST_EPHEMERAL_PORT {
            other_port.min(1024)
        } else {
            FIRST_EPHEMERAL_PORT
        }
    };
    let is_icmp = |kind| (packet.proto, packet.flags) == (proto::ICMP, kind);
    let is_shared = |address: Ipv4Addr| matches!(address.octets(), [192, 0, 0, 2..8]);
    let is_home = |own: Ipv4Addr, other: Ipv4Addr, is_server: bool| {
        is_shared(own) || own.is_private() && !other.is_private() && !is_shared(other) && !is_server
    };
    let (src_port, dst_port) = (packet.src_port, packet.dst_port);
    if is_home(src, dst, serves(src_port, dst_port) || is_icmp(ECHO_REPLY)) {
        packet.src = src_end;
    } else if is_home(dst, src, serves(dst_port, src_port) || is_icmp(ECHO_REQUEST)) {
        packet.dst = dst_end;
    }
    if let TcpHeader::Raw(raw @ [_, ..]) = packet.tcp_header {
        packet.tcp_header = TcpHeader::Readdressed { raw, wire_sum };
    }
    packet
}

/// Returns the EtherType of what follows the tunnel's own header.
#[inline(always)]
fn skip_header(outer: &Packet, rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    match (outer.proto, outer.src_port, outer.dst_port) {
        (IPV4_IN_IP | IPV6_IN_IP, ..) => link_layer::ip_version(rest),
        (ETHERNET_IN_IP, ..) => Ok(ether::ETHERNET),
        // Segment routing used this for Ethernet before that had a number.
        (NO_NEXT_HEADER, ..) if guess::is_at(ether::ETHERNET, *rest, 0) => Ok(ether::ETHERNET),
        (ETHER_IP, ..) => rest.skip(2).map(|()| ether::ETHERNET),
        (GRE, ..) => gre::header(rest, zones),
        (L2TP, ..) => l2tp::session(rest),
        (MPLS_IN_IP, ..) => Ok(ether::MPLS),
        (NSH_IN_IP, ..) => Ok(ether::NSH),
        (proto::UDP, _, port @ 1..) if port == zones.mirror_port => udp::mirror(rest),
        // These have few fixed bits to check, and an answer from a well-known port is none of them.
        (proto::UDP, 1024.., GRE_PORT) => gre::header(rest, zones),
        (proto::UDP, 1024.., MPLS_PORT) => Ok(ether::MPLS),
        (proto::UDP, 1024.., ERM_PORT | JMIRROR_PORT) => udp::mirror(rest),
        (proto::UDP, 1024.., NSH_PORT) => udp::nsh(rest, zones),
        (proto::UDP, _, VXLAN_PORT | VXLAN_GPE_PORT | LINUX_VXLAN_PORT) => {
            udp::vxlan(rest, zones, outer.dst_port == VXLAN_GPE_PORT)
        }
        (proto::UDP, _, GENEVE_PORT) => udp::geneve(rest, zones),
        (proto::UDP, _, GTP_U_PORT) => udp::gtp_u(rest),
        (proto::UDP, _, L2TP_PORT) => l2tp::over_udp(rest),
        // Answers from these two go to any port, which may be TZSP's.
        (proto::UDP, GTP_U_PORT, _) => udp::gtp_u(rest),
        (proto::UDP, L2TP_PORT, _) => l2tp::over_udp(rest),
        (proto::UDP, _, TZSP_PORT) => udp::tzsp(rest),
        _ => Err(NotIp),
    }
}
