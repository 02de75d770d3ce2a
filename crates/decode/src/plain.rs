//! A short cut for nearly every frame: unfragmented TCP or UDP on Ethernet, under any VLAN tags and
//! MPLS labels, with no IP options and no tunnel. It finds what [`any`](super::any) would, or nothing.

use std::hint::select_unpredictable;

use seine_model::{Addr, BURST, Places, Plain, proto};

use super::link_layer::{self, ether};
use super::{Rest, be16, be32, guess, tunnel};
use crate::{Frame, Zones};

/// As much of a transport header as is read. Shorter datagrams take the long way.
const TRANSPORT_BYTES: usize = 14;
/// In place of an EtherType, where a header is cut or of another kind.
const NO_KIND: u16 = 0;

/// `then` is inlined once for each family, so each copy is compiled for constants.
#[inline(always)]
pub fn plain<'a, R>(
    frame: &Frame<'a>,
    zones: Zones,
    mut then: impl FnMut(Plain<'a>) -> R,
) -> Option<R> {
    let (mut kind, mut rest) = ethernet(frame);
    while is_tag(kind) {
        kind = skip_tag(&mut rest, zones);
    }
    if kind == ether::MPLS {
        kind = skip_labels(&mut rest);
    }
    match kind {
        ether::IPV4 => Some(then(ipv4(&rest)?)),
        ether::IPV6 => Some(then(ipv6(&rest)?)),
        _ => None,
    }
}

/// The same for a burst, one kind of header at a time. It gives `take` each plain packet with its
/// place, in no order, and returns the places of the other frames.
#[inline(always)]
pub fn plain_burst<'a>(
    frames: &[Frame<'a>],
    zones: Zones,
    mut take: impl FnMut(usize, Plain<'a>),
) -> Places {
    let mut rests = [Rest { captured: &[], len: 0, zone: 0 }; BURST];
    let (mut kinds, [mut v4, mut v6]) = ([NO_KIND; BURST], [Places::default(); 2]);
    let mut sort = |place, kind| {
        v4.add_if(place, kind == ether::IPV4);
        v6.add_if(place, kind == ether::IPV6);
        Places::all(frames.len()) - v4 - v6
    };
    let mut wrapped = Places::default();
    for (place, frame) in frames.iter().enumerate().take(BURST) {
        (kinds[place], rests[place]) = ethernet(frame);
        wrapped = sort(place, kinds[place]);
    }
    let mut labelled = Places::default();
    while !wrapped.is_empty() {
        let mut tagged = Places::default();
        for place in wrapped {
            tagged.add_if(place, is_tag(kinds[place]));
            labelled.add_if(place, kinds[place] == ether::MPLS);
            sort(place, kinds[place]);
        }
        tagged.for_each(|place| kinds[place] = skip_tag(&mut rests[place], zones));
        wrapped = tagged;
    }
    labelled.for_each(|place| _ = sort(place, skip_labels(&mut rests[place])));

    let mut others = Places::all(frames.len()) - v4 - v6;
    for place in v4 {
        match ipv4(&rests[place]) {
            Some(plain) => take(place, plain),
            None => others.add_if(place, true),
        }
    }
    for place in v6 {
        match ipv6(&rests[place]) {
            Some(plain) => take(place, plain),
            None => others.add_if(place, true),
        }
    }
    others
}

#[inline(always)]
fn ethernet<'a>(frame: &Frame<'a>) -> (u16, Rest<'a>) {
    let mut rest = Rest::whole(frame);
    match rest.take::<14>() {
        Ok(header) if frame.link == crate::link::ETHERNET => (be16(header, 12), rest),
        _ => (NO_KIND, rest),
    }
}

#[inline(always)]
fn is_tag(kind: u16) -> bool {
    (kind == ether::VLAN) | (kind == ether::SERVICE_VLAN)
}

#[inline(always)]
fn skip_tag(rest: &mut Rest, zones: Zones) -> u16 {
    link_layer::vlan(rest, zones).unwrap_or(NO_KIND)
}

#[inline(always)]
fn skip_labels(rest: &mut Rest) -> u16 {
    link_layer::labels(rest).ok().and_then(|()| guess::plainly_ip(rest)).unwrap_or(NO_KIND)
}

#[inline(always)]
fn ipv4<'a>(ip: &Rest<'a>) -> Option<Plain<'a>> {
    let (header, segment) = ip.captured.split_first_chunk::<20>()?;
    (header[0] == 0x45 && be16(header, 6) & 0x3fff == 0).then_some(())?;
    let addresses = [12, 16].map(|at| Addr::v4(be32(header, at)));
    let len = i32::from(be16(header, 2)) - 20;
    transport(addresses, ip.zone, (header[9], header[8]), len, segment)
}

#[inline(always)]
fn ipv6<'a>(ip: &Rest<'a>) -> Option<Plain<'a>> {
    let (header, segment) = ip.captured.split_first_chunk::<40>()?;
    (header[0] >> 4 == 6).then_some(())?;
    let address = |at: usize| Some(Addr(u128::from_be_bytes(*header[at..].first_chunk()?)));
    let len = be16(header, 4).into();
    transport([address(8)?, address(24)?], ip.zone, (header[6], header[7]), len, segment)
}

/// TCP or UDP is a coin toss, so both are read and one is selected.
#[inline(always)]
fn transport(
    [src, dst]: [Addr; 2],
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
    let plain = Plain { src, dst, ports, zone, is_tcp, flags, seq, ttl, len, segment, header_len };
    (fault == 0 && !tunnel::is_on_ports(plain.src_port(), plain.dst_port())).then_some(plain)
}
