//! Finds the innermost IP packet of a frame.
//!
//! Between [`ip`] and [`transport`], a [`Packet`]'s payload is all that follows its IP headers.
//! Nearly everything is inlined: passing a packet through memory costs more than decoding it.

pub mod ip;
pub mod link;
pub mod transport;
pub mod tunnel;

use seine_model::{Packet, proto};

use crate::{Frame, Undecoded, Zones};
use link::ether;

/// The innermost packet or fragment of any frame. Counts the frame if it has an IP header, and
/// the tunnels that were opened.
#[inline(always)]
pub fn any<'a>(
    frame: &Frame<'a>,
    zones: Zones,
    ip_frames: &mut u64,
    depth: &mut u8,
) -> Result<Packet<'a>, Undecoded> {
    let rest = link::find_ip(frame, zones)?;
    *ip_frames += 1;
    tunnel::innermost(ip::parse(rest)?, zones, depth)
}

/// A short cut for nearly every frame: unfragmented TCP or UDP on Ethernet, with at most one VLAN
/// tag and no tunnel. `then` is inlined once for each family and protocol, so each copy is
/// compiled for constants.
#[inline(always)]
pub fn plain<'a, R>(
    frame: &Frame<'a>,
    zones: Zones,
    mut then: impl FnMut(Packet<'a>) -> R,
) -> Option<R> {
    if frame.link != crate::link::ETHERNET {
        return None;
    }
    let mut rest = Rest::whole(frame);
    let mut kind = link::ethernet(&mut rest).ok()?;
    if kind == ether::VLAN {
        kind = link::vlan(&mut rest, zones).ok()?;
    }
    match (kind, rest.peek::<1>().ok()?[0] >> 4) {
        (ether::IPV4, 4) => plain_transport(ip::v4(rest).ok()?, &mut then),
        (ether::IPV6, 6) => plain_transport(ip::v6(rest).ok()?, &mut then),
        _ => None,
    }
}

#[inline(always)]
fn plain_transport<'a, R>(ip: Packet<'a>, then: &mut impl FnMut(Packet<'a>) -> R) -> Option<R> {
    match (ip.fragment, ip.proto) {
        (None, proto::TCP) => {
            Some(then(transport::parse(Packet { fragment: None, proto: proto::TCP, ..ip }).ok()?))
        }
        (None, proto::UDP) => {
            let udp = transport::parse(Packet { fragment: None, proto: proto::UDP, ..ip }).ok()?;
            if tunnel::has_port(&udp) { None } else { Some(then(udp)) }
        }
        _ => None,
    }
}

/// The rest of a frame.
#[derive(Clone, Copy)]
pub struct Rest<'a> {
    pub captured: &'a [u8],
    /// Its length on the wire, which is never less than what was captured.
    pub len: u32,
    pub zone: u32,
}

impl<'a> Rest<'a> {
    #[inline]
    pub fn whole(frame: &Frame<'a>) -> Self {
        Self { captured: frame.data, len: frame.wire_len.max(frame.data.len() as u32), zone: 0 }
    }

    #[inline]
    pub fn of(packet: &Packet<'a>) -> Self {
        Self { captured: packet.payload, len: packet.len, zone: packet.zone }
    }

    #[inline]
    pub fn peek<const N: usize>(&self) -> Result<&'a [u8; N], Undecoded> {
        self.captured.first_chunk().ok_or(Undecoded::Truncated)
    }

    #[inline]
    pub fn take<const N: usize>(&mut self) -> Result<&'a [u8; N], Undecoded> {
        let header = self.peek()?;
        self.skip(N)?;
        Ok(header)
    }

    #[inline]
    pub fn skip(&mut self, bytes: usize) -> Result<(), Undecoded> {
        self.captured = self.captured.get(bytes..).ok_or(Undecoded::Truncated)?;
        self.len = self.len.saturating_sub(bytes as u32);
        Ok(())
    }

    /// Believes a header's length field, and drops any padding beyond it.
    #[inline]
    pub fn set_len(&mut self, len: u32) {
        self.captured = &self.captured[..self.captured.len().min(len as usize)];
        self.len = len;
    }
}

#[inline]
pub fn be16<const N: usize>(header: &[u8; N], at: usize) -> u16 {
    u16::from_be_bytes([header[at], header[at + 1]])
}

#[inline]
pub fn be32<const N: usize>(header: &[u8; N], at: usize) -> u32 {
    u32::from_be_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]])
}
