use crate::{Addr, Packet, TcpHeader, proto};

/// A whole TCP or UDP packet, as nearly all are. It is cheaper than a [`Packet`] to decode and to
/// keep in registers.
#[derive(Clone, Copy, Debug)]
pub struct Plain<'a> {
    pub src: Addr,
    pub dst: Addr,
    /// The source's is the high half.
    pub ports: u32,
    pub zone: u32,
    pub is_tcp: bool,
    /// Both have no meaning in UDP.
    pub flags: u8,
    pub seq: u32,
    pub ttl: u8,
    /// The payload's length on the wire.
    pub len: u32,
    /// The captured bytes from the transport header on, with any padding. Never empty.
    pub segment: &'a [u8],
    pub header_len: u32,
}

impl<'a> Plain<'a> {
    #[inline(always)]
    pub fn src_port(&self) -> u16 {
        (self.ports >> 16) as u16
    }

    #[inline(always)]
    pub fn dst_port(&self) -> u16 {
        self.ports as u16
    }

    #[inline(always)]
    pub fn packet(&self) -> Packet<'a> {
        let (header, payload) =
            self.segment.split_at(self.segment.len().min(self.header_len as usize));
        Packet {
            src: self.src,
            dst: self.dst,
            zone: self.zone,
            proto: if self.is_tcp { proto::TCP } else { proto::UDP },
            src_port: self.src_port(),
            dst_port: self.dst_port(),
            flags: self.flags * u8::from(self.is_tcp),
            seq: self.seq * u32::from(self.is_tcp),
            ttl: self.ttl,
            tcp_header: TcpHeader::Raw(&header[..header.len() * usize::from(self.is_tcp)]),
            len: self.len,
            payload: &payload[..payload.len().min(self.len as usize)],
            ..Packet::default()
        }
    }
}
