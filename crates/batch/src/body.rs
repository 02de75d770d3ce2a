//! The part of a record that only protocol readers and reassembly need.
//!
//! ```text
//! body = [seq:u32 if TCP] varint len, varint (pieces << 1 | cut) [varint captured] [header] piece*
//! header = ttl checksum ack:u32 [sum:u16 if HAS_SUM] [urgent:u16 if URG], if it may be TCP with data; not in version 1
//! piece = varint skipped, varint length, bytes
//! ```
//!
//! Captured bytes outside the pieces cannot change an event, and are read back as `FILLER`.

use seine_model::{Body, Checksum, Packet, TcpHeader, proto, put_varint, tcp};
use seine_protocols::{FILLER, Shipment};

use crate::format::Fields;

/// More than any capture format's largest frame. It bounds what a malformed slice can allocate.
const MAX_CAPTURED_BYTES: usize = 1 << 24;

/// In the checksum's byte. Version 2 never sets it.
const HAS_SUM: u8 = 1 << 7;

static ALL_FILLER: [u8; 1 << 14] = [FILLER; 1 << 14];

#[inline]
pub(crate) fn write(out: &mut Vec<u8>, packet: &Packet, shipment: Shipment) {
    let Shipment { ranges: kept, checksum: (checksum, sum) } = shipment;
    if packet.proto == proto::TCP {
        out.extend_from_slice(&packet.seq.to_le_bytes());
    }
    let captured = packet.payload.len() as u32;
    let cut = captured != packet.len;
    put_varint(out, packet.len);
    put_varint(out, (kept.len() as u32) << 1 | u32::from(cut));
    if cut {
        put_varint(out, captured);
    }
    if has_header(packet.proto, packet.fragment.is_some(), packet.len) {
        out.extend_from_slice(&[packet.ttl, checksum as u8 | if sum > 0 { HAS_SUM } else { 0 }]);
        out.extend_from_slice(&packet.ack().unwrap_or(0).to_le_bytes());
        if sum > 0 {
            out.extend_from_slice(&sum.to_le_bytes());
        }
        if packet.flags & tcp::URG != 0 {
            out.extend_from_slice(&packet.urgent().to_le_bytes());
        }
    }
    let mut end = 0;
    for piece in kept {
        put_varint(out, piece.start - end);
        put_varint(out, piece.end - piece.start);
        out.extend_from_slice(&packet.payload[piece.start as usize..piece.end as usize]);
        end = piece.end;
    }
}

#[inline(always)]
fn has_header(protocol: u8, is_fragment: bool, len: u32) -> bool {
    // In an IPv6 fragment, TCP may follow another header.
    (protocol == proto::TCP || is_fragment && protocol != proto::UDP) && len > 0
}

/// Where a checked payload is in its slice.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredPayload {
    captured: u32,
    pieces: u32,
    at: usize,
}

/// Gives a body with a stand-in for the payload, and checks and passes over the real one.
#[inline(always)]
pub(crate) fn read(
    fields: &mut Fields,
    version: u8,
    (protocol, flags, is_fragment): (u8, u8, bool),
) -> Option<(Body<'static>, StoredPayload)> {
    let mut body = Body::default();
    if protocol == proto::TCP {
        body.seq = u32::from_le_bytes(fields.array()?);
    }
    body.len = fields.varint()?;
    let shape = fields.varint()?;
    let captured = if shape & 1 == 1 { fields.varint()? } else { body.len };
    body.payload = ALL_FILLER.get(..captured as usize).unwrap_or_default();
    if has_header(protocol, is_fragment, body.len) && version > 1 {
        let [ttl, bits] = fields.array()?;
        let checksum = *[Checksum::Wrong, Checksum::Unknown, Checksum::Right]
            .get(usize::from(bits & !HAS_SUM))?;
        let ack = u32::from_le_bytes(fields.array()?);
        let sum = if bits & HAS_SUM != 0 { u16::from_le_bytes(fields.array()?) } else { 0 };
        let urgent = if flags & tcp::URG != 0 { u16::from_le_bytes(fields.array()?) } else { 0 };
        (body.ttl, body.tcp_header) = (ttl, TcpHeader::Decoded { ack, urgent, checksum, sum });
    } else if has_header(protocol, is_fragment, body.len) {
        // Its writer doubted no segment, and kept nothing that could settle a doubt.
        body.tcp_header =
            TcpHeader::Decoded { ack: 0, urgent: 0, checksum: Checksum::Right, sum: 0 };
    }
    let payload = StoredPayload { captured, pieces: shape >> 1, at: fields.at };
    let mut end = 0;
    for _ in 0..payload.pieces {
        let (skipped, bytes) = piece(fields)?;
        end += skipped + bytes.len();
    }
    (end..=MAX_CAPTURED_BYTES).contains(&(captured as usize)).then_some((body, payload))
}

#[inline(always)]
fn piece<'a>(fields: &mut Fields<'a>) -> Option<(usize, &'a [u8])> {
    let (skipped, len) = (fields.varint()?, fields.varint()?);
    Some((skipped as usize, fields.bytes(len as usize)?))
}

impl StoredPayload {
    /// Copies only a payload that is partly kept.
    #[inline]
    pub fn bytes<'a>(self, slice: &'a [u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
        let captured = self.captured as usize;
        if self.pieces == 0 && captured <= ALL_FILLER.len() {
            return &ALL_FILLER[..captured];
        }
        self.assembled(slice, scratch)
    }

    fn assembled<'a>(self, slice: &'a [u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
        let captured = self.captured as usize;
        let mut fields = Fields { data: slice, at: self.at };
        scratch.clear();
        for (skipped, bytes) in (0..self.pieces).map_while(|_| piece(&mut fields)) {
            if bytes.len() == captured {
                return bytes;
            }
            scratch.resize(scratch.len() + skipped, FILLER);
            scratch.extend_from_slice(bytes);
        }
        scratch.resize(captured, FILLER);
        scratch
    }
}
