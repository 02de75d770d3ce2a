//! Finds the innermost IP packet of a frame, and puts fragments back together.
//!
//! Between `ip` and [`transport`], a [`Packet`]'s payload is all that follows its IP headers.
//! Nearly everything is inlined: passing a packet through memory costs more than decoding it.

mod defrag;
mod frame;
mod guess;
mod headers;
mod ip;
mod link_layer;
mod nflog;
pub mod transport;
pub mod tunnel;
mod undecoded;
mod vendor_links;
mod zones;

use seine_model::Packet;

pub use defrag::{Datagram, Defragmenter, Key};
pub use frame::{Frame, link};
pub use headers::{Header, Headers};
pub use link_layer::ether;
pub use undecoded::Undecoded;
pub use zones::{UnknownZones, Zones};

/// The innermost packet or fragment of any frame. Counts the frame if it has an IP header, and
/// the tunnels that were opened.
#[inline(always)]
pub fn any<'a>(
    frame: &Frame<'a>,
    zones: Zones,
    ip_frames: &mut u64,
    depth: &mut u8,
) -> Result<Packet<'a>, Undecoded> {
    let rest = link_layer::find_ip(frame, zones)?;
    *ip_frames += 1;
    tunnel::innermost(ip::parse(rest)?, zones, depth)
}

/// The rest of a frame.
#[derive(Clone, Copy)]
struct Rest<'a> {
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

/// It takes no branch.
#[inline(always)]
fn is_among<const N: usize>(number: u16, numbers: [u16; N]) -> bool {
    let mut is_found = false;
    for other in numbers {
        is_found |= other == number;
    }
    is_found
}

#[inline]
fn be16<const N: usize>(header: &[u8; N], at: usize) -> u16 {
    u16::from_be_bytes([header[at], header[at + 1]])
}

#[inline]
fn be32<const N: usize>(header: &[u8; N], at: usize) -> u32 {
    u32::from_be_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]])
}
