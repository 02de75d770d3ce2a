//! A short cut for nearly every frame: unfragmented TCP or UDP on Ethernet, under any VLAN tags and
//! MPLS labels, with no IP options and no tunnel. It finds what [`any`](super::any) would, or nothing.

use std::hint::select_unpredictable;

use seine_model::{Addr, Addresses, Plain, proto};

use super::link_layer::{self, ether};
use super::{Rest, be16, be32, guess, tunnel};
use crate::{Frame, Zones};

/// As much of a transport header as is read. Shorter datagrams take the long way.
const TRANSPORT_BYTES: usize = 14;

/// `then` is inlined once for each family, so each copy is compiled for constants.
#[inline(always)]
pub fn plain<'a, R>(
    frame: &Frame<'a>,
    zones: Zones,
    mut then: impl FnMut(Plain<'a>) -> R,
) -> Option<R> {
    let (ethernet, _) = frame.data.split_first_chunk::<{ 14 + 20 + TRANSPORT_BYTES }>()?;
    (frame.link == crate::link::ETHERNET).then_some(())?;
    let (mut kind, mut rest) = (be16(ethernet, 12), Rest::whole(frame));
    rest.captured = &frame.data[14..];
    while matches!(kind, ether::VLAN | ether::SERVICE_VLAN) {
        kind = link_layer::vlan(&mut rest, zones).ok()?;
    }
    if kind == ether::MPLS {
        link_layer::labels(&mut rest).ok()?;
        kind = guess::plainly_ip(&rest)?;
    }
    let Rest { captured: ip, zone, .. } = rest;
    if kind == ether::IPV4 {
        let (header, segment) = ip.split_first_chunk::<20>()?;
        (header[0] == 0x45 && be16(header, 6) & 0x3fff == 0).then_some(())?;
        let addresses = Addresses::V4(u64::from_be_bytes(*header.last_chunk()?));
        let len = i32::from(be16(header, 2)) - 20;
        Some(then(transport(addresses, zone, (header[9], header[8]), len, segment)?))
    } else {
        let (header, segment) = ip.split_first_chunk::<40>()?;
        (kind == ether::IPV6 && header[0] >> 4 == 6).then_some(())?;
        let address = |at: usize| Some(Addr(u128::from_be_bytes(*header[at..].first_chunk()?)));
        let addresses = Addresses::V6(address(8)?, address(24)?);
        Some(then(transport(
            addresses,
            zone,
            (header[6], header[7]),
            be16(header, 4).into(),
            segment,
        )?))
    }
}

/// TCP or UDP is a coin toss, so both are read and one is selected.
#[inline(always)]
fn transport(
    addresses: Addresses,
    zone: u32,
    (protocol, ttl): (u8, u8),
    ip_len: i32,
    segment: &[u8],
) -> Option<Plain<'_>> {
    let header = segment.first_chunk::<TRANSPORT_BYTES>()?;
    let is_tcp = protocol == proto::TCP;
    let tcp_header_len = u32::from(header[12] >> 4) * 4;
    let udp_mismatch = i32::from(protocol ^ proto::UDP) | i32::from(be16(header, 4)) ^ ip_len;
    let header_len = select_unpredictable(is_tcp, tcp_header_len, 8);
    let fault = select_unpredictable(is_tcp, i32::from(tcp_header_len < 20), udp_mismatch);
    let len = u32::try_from(ip_len - header_len as i32).ok()?;
    let (ports, seq, flags) = (be32(header, 0), be32(header, 4), header[13]);
    let plain = Plain { addresses, ports, zone, is_tcp, flags, seq, ttl, len, segment, header_len };
    (fault == 0 && !tunnel::is_on_ports(plain.src_port(), plain.dst_port())).then_some(plain)
}
