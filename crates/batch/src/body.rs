//! The part of a record that only protocol readers and reassembly need.
//!
//! ```text
//! body = [seq:u32 if TCP] varint len, varint (pieces << 1 | cut) [varint captured] [header] piece*
//!      | seq:u32 0 BARE header, for TCP without data
//! header = ttl [SPARED] (TUNNEL varint varint)* [BIRTHMARK id:u16 clocks:u16] bits [ack:u32] [window:u16] [sum:u16] [urgent:u16 if URG], if it may be TCP; not in version 1
//! piece = varint skipped, varint length, bytes
//!       | varint skipped, 0, varint length, varint period, bytes, which repeat
//!       | varint skipped, 0, varint length, varint length, bytes, which only rules that read HTTP's hosts see
//! ```
//!
//! Captured bytes outside the pieces were thinned away, and are read back as `FILLER`.
//!
//! Each version from 2 on only adds forms, so a body can be copied into a slice of a later one.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use seine_model::{
    Birthmark, Body, Checksum, Numbers, Packet, Route, TcpHeader, Tunnel, Window, proto, tcp,
};
use seine_protocols::{FILLER, Shipment, stand_in};

use crate::format::{Fields, VERSION};
use crate::spill::{Pen, Spill};

/// More than any capture format's largest frame. It bounds what a malformed slice can allocate.
const MAX_CAPTURED_BYTES: usize = 1 << 24;

/// In the place of the pieces and the cut, from version 4 on. No empty payload has a piece.
const BARE: u32 = 1 << 1;

/// The bits of a header.
mod bit {
    pub const CHECKSUM: u8 = 0b11;
    pub const WINDOW_SCALE: u8 = 0b1111 << 2;
    /// Set from version 4 on, where only a segment with ACK has an acknowledgement.
    pub const HAS_WINDOW: u8 = 1 << 6;
    /// Version 2 never sets it.
    pub const HAS_SUM: u8 = 1 << 7;
    /// In their place, from version 5 on. No checksum has this verdict.
    pub const BIRTHMARK: u8 = CHECKSUM;
    pub const TUNNEL: u8 = CHECKSUM | 1 << 2;
    /// From version 6 on: the payload is whole for the sake of rules that may no longer apply.
    pub const SPARED: u8 = CHECKSUM | 2 << 2;
}

const MAX_PERIOD_BYTES: usize = 32;

/// All of a body but its pieces.
#[inline(always)]
pub(crate) fn put_head(pen: &mut Pen, packet: &Packet, shipment: Shipment) {
    pen.put_if(packet.proto == proto::TCP, packet.seq.to_le_bytes());
    let pieces = match shipment.hosts {
        [] => shipment.ranges.len(),
        hosts => hosts.len() + count_without_hosts(shipment.ranges, hosts),
    };
    let (pieces, captured) = (pieces as u32, packet.payload.len() as u32);
    let cut = captured != packet.len;
    pen.put_varint(packet.len);
    let is_bare = packet.proto == proto::TCP && (packet.len, captured) == (0, 0);
    pen.put_varint(if is_bare { BARE } else { pieces << 1 | u32::from(cut) });
    if cut {
        pen.put_varint(captured);
    }
    if is_bare || has_header(packet.proto, packet.fragment.is_some(), packet.len) {
        put_header(pen, packet, shipment);
    }
}

#[inline(never)]
fn count_without_hosts(ranges: &[Range<u32>], hosts: &[Range<u32>]) -> usize {
    Shipment::without_hosts(ranges, hosts).count()
}

#[inline(always)]
pub(crate) fn put_pieces(spill: &mut Spill, Shipment { payload, ranges, hosts, .. }: Shipment) {
    if !hosts.is_empty() {
        return put_with_hosts(spill, payload, ranges, hosts);
    }
    let mut end = 0;
    for piece in ranges {
        put_piece(spill, payload, (end, piece), false);
        end = piece.end;
    }
}

#[inline(never)]
fn put_with_hosts(spill: &mut Spill, payload: &[u8], ranges: &[Range<u32>], hosts: &[Range<u32>]) {
    let others = Shipment::without_hosts(ranges, hosts).map(|it| (it, false));
    let mut pieces = Vec::from_iter(others.chain(hosts.iter().map(|it| (it.clone(), true))));
    pieces.sort_unstable_by_key(|(piece, _)| piece.start);
    let mut end = 0;
    for (piece, is_host) in &pieces {
        put_piece(spill, payload, (end, piece), *is_host);
        end = piece.end;
    }
}

/// `end` is that of the piece before.
#[inline(always)]
fn put_piece(spill: &mut Spill, payload: &[u8], (end, piece): (u32, &Range<u32>), is_host: bool) {
    let bytes = &payload[piece.start as usize..piece.end as usize];
    let period = match bytes.len() {
        len if is_host => Some(len),
        len if len >= 2 * MAX_PERIOD_BYTES => period(bytes),
        _ => None,
    };
    let (padded, len) = (&payload[piece.start as usize..], period.unwrap_or(bytes.len()));
    spill.copy_after(
        #[inline(always)]
        |pen| {
            pen.put_varint(piece.start - end);
            if period.is_some() {
                pen.put([0]);
                pen.put_varint(bytes.len() as u32);
            }
            pen.put_varint(len as u32);
        },
        padded,
        len,
    );
}

/// Floods are often filled with one byte, or one word.
#[inline(never)]
fn period(bytes: &[u8]) -> Option<usize> {
    let word = |at: usize| bytes[at..].first_chunk::<MAX_PERIOD_BYTES>();
    // Few texts begin with two bytes that come again so soon, and this takes no branch.
    let pairs = word(1)?.iter().zip(word(2)?);
    pairs.fold(false, |any, (a, b)| any | (*a == bytes[0]) & (*b == bytes[1])).then_some(())?;
    let period = (1..=MAX_PERIOD_BYTES).find(|&at| bytes[at] == bytes[0] && word(at) == word(0))?;
    bytes.starts_with(&bytes[period..]).then_some(period)
}

#[inline(always)]
fn put_header(pen: &mut Pen, packet: &Packet, shipment: Shipment) {
    let Shipment { checksum: (checksum, sum), birthmark, is_spared, .. } = shipment;
    let Window { unscaled, scale } = packet.window();
    let bits = checksum as u8 | scale << bit::WINDOW_SCALE.trailing_zeros() | bit::HAS_WINDOW;
    pen.put([packet.ttl]);
    pen.put_if(is_spared, [bit::SPARED]);
    for tunnel in packet.route.0.into_iter().take_while(|it| *it != Tunnel::NONE) {
        pen.put([bit::TUNNEL]);
        pen.put_varint(tunnel.0);
        pen.put_varint(tunnel.1);
    }
    let [[a, b], [c, d]] = [birthmark.ip_id, birthmark.clocks].map(u16::to_le_bytes);
    pen.put_if(birthmark != Birthmark::NONE, [bit::BIRTHMARK, a, b, c, d]);
    pen.put([bits | (u8::from(sum > 0) * bit::HAS_SUM)]);
    pen.put_if(packet.flags & tcp::ACK != 0, packet.ack().unwrap_or(0).to_le_bytes());
    pen.put(unscaled.to_le_bytes());
    pen.put_if(sum > 0, sum.to_le_bytes());
    pen.put_if(packet.flags & tcp::URG != 0, packet.urgent().to_le_bytes());
}

#[inline(always)]
fn read_header(fields: &mut Fields, flags: u8, body: &mut Body) -> Option<()> {
    let [ttl, mut bits] = fields.array()?;
    if bits == bit::SPARED {
        (body.is_thinned, bits) = (false, fields.byte()?);
    }
    if bits == bit::TUNNEL {
        (bits, fields.at) = read_route(Fields { ..*fields }, &mut body.route)?;
    }
    // Which fields a segment has is hard to foresee, so all are read and some are then left out.
    let (has_birthmark, word) = (bits == bit::BIRTHMARK, fields.peek());
    let marks = select(has_birthmark, word as u32, 0);
    body.birthmark = Birthmark { ip_id: marks as u16, clocks: (marks >> 16) as u16 };
    bits = select(has_birthmark, (word >> 32) as u8, bits);
    fields.at += 5 * usize::from(has_birthmark);
    let checksum = *[Checksum::Wrong, Checksum::Unknown, Checksum::Right]
        .get(usize::from(bits & bit::CHECKSUM))?;
    let (has_window, has_sum) = (bits & bit::HAS_WINDOW != 0, bits & bit::HAS_SUM != 0);
    let (has_ack, mut word) = (!has_window | (flags & tcp::ACK != 0), fields.peek());
    let ack = select(has_ack, word as u32, 0);
    word = select(has_ack, word >> 32, word);
    let mut window = Window::LARGEST;
    if has_window {
        let scale = (bits & bit::WINDOW_SCALE) >> bit::WINDOW_SCALE.trailing_zeros();
        (window, word) = (Window { unscaled: word as u16, scale }, word >> 16);
    }
    let sum = select(has_sum, word as u16, 0);
    fields
        .bytes(4 * usize::from(has_ack) + 2 * (usize::from(has_window) + usize::from(has_sum)))?;
    let urgent = if flags & tcp::URG != 0 { u16::from_le_bytes(fields.array()?) } else { 0 };
    (body.ttl, body.tcp_header) = (ttl, TcpHeader::Decoded { ack, window, urgent, checksum, sum });
    Some(())
}

/// Gives the byte after the tunnels, and the place after that.
#[inline(never)]
fn read_route(mut fields: Fields, route: &mut Route) -> Option<(u8, usize)> {
    let mut bits = bit::TUNNEL;
    for tunnel in &mut route.0 {
        if bits == bit::TUNNEL {
            (*tunnel, bits) =
                (Tunnel(fields.long_varint()?, fields.long_varint()?), fields.byte()?);
        }
    }
    Some((bits, fields.at))
}

#[inline(always)]
fn has_header(protocol: u8, is_fragment: bool, len: u32) -> bool {
    // In an IPv6 fragment, TCP may follow another header.
    (protocol == proto::TCP || is_fragment && protocol != proto::UDP) && len > 0
}

/// The bytes of a usual body of TCP without data, and some after them. Of most, only the numbers are asked for.
#[derive(Clone, Copy)]
pub(crate) struct Bare([u8; 24]);

impl Bare {
    /// Where the bits or the birthmark are.
    const MARK_AT: usize = 7;

    /// Moves on only if the body is one.
    #[inline(always)]
    pub fn read(fields: &mut Fields, protocol: u8, flags: u8) -> Option<Self> {
        let bytes = fields.data.get(fields.at..)?.first_chunk()?;
        let (bits_at, bits) = Self::bits(bytes);
        let is_bare = (protocol == proto::TCP) & (bytes[4..6] == [0, BARE as u8]);
        let is_usual = (bits & bit::CHECKSUM != bit::CHECKSUM) & (bits & bit::HAS_WINDOW != 0);
        (is_bare & is_usual & (flags & tcp::URG == 0)).then_some(())?;
        let (has_ack, has_sum) = (flags & tcp::ACK != 0, bits & bit::HAS_SUM != 0);
        fields.at += bits_at + 3 + 4 * usize::from(has_ack) + 2 * usize::from(has_sum);
        Some(Self(*bytes))
    }

    /// The bits of its header, after their place.
    #[inline(always)]
    fn bits(bytes: &[u8; 24]) -> (usize, u8) {
        let at = Self::MARK_AT + select(bytes[Self::MARK_AT] == bit::BIRTHMARK, 5, 0);
        (at, bytes[at])
    }

    #[inline(always)]
    pub fn numbers(&self, flags: u8) -> Numbers {
        let ((at, bits), has_ack) = (Self::bits(&self.0), flags & tcp::ACK != 0);
        let word = |at: usize| self.0[at..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
        let scale = (bits & bit::WINDOW_SCALE) >> bit::WINDOW_SCALE.trailing_zeros();
        Numbers {
            seq: word(0),
            ack: select(has_ack, word(at + 1), 0),
            window: Window { unscaled: word(at + select(has_ack, 5, 1)) as u16, scale },
            ip_id: select(at > Self::MARK_AT, word(Self::MARK_AT + 1) as u16, 0),
            is_direct: true,
        }
    }

    pub fn body(&self, flags: u8) -> Body<'static> {
        let (mut fields, mut body) = (Fields { data: &self.0, at: 0 }, Body::default());
        read(&mut fields, VERSION, (proto::TCP, flags, false), &mut body);
        body
    }
}

/// Where a checked payload is in its slice.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredPayload {
    captured: u32,
    pieces: u32,
    at: usize,
}

/// Fills a default body, with a stand-in for the payload, and checks and passes over the real one.
#[inline(always)]
pub(crate) fn read(
    fields: &mut Fields,
    version: u8,
    (protocol, flags, is_fragment): (u8, u8, bool),
    body: &mut Body,
) -> Option<StoredPayload> {
    body.is_thinned = true;
    if protocol == proto::TCP {
        body.seq = u32::from_le_bytes(fields.array()?);
    }
    body.len = fields.varint()?;
    let shape = fields.varint()?;
    let captured = if shape & 1 == 1 { fields.varint()? } else { body.len };
    body.payload = stand_in(captured as usize);
    let is_bare = (captured, shape) == (0, BARE);
    if is_bare || has_header(protocol, is_fragment, body.len) && version > 1 {
        read_header(fields, flags, body)?;
    } else if has_header(protocol, is_fragment, body.len) || protocol == proto::TCP {
        body.tcp_header = TcpHeader::Unkept;
    }
    let pieces = if is_bare { 0 } else { shape >> 1 };
    let payload = StoredPayload { captured, pieces, at: fields.at };
    let (mut end, mut kept) = (0, 0);
    for _ in 0..payload.pieces {
        let (skipped, len, _) = piece(fields, false)?;
        (end, kept) = (end + skipped + len, kept + len);
    }
    // A fragment of UDP has no header to say that it was spared.
    body.is_thinned &= !is_fragment || kept < captured as usize;
    (end..=MAX_CAPTURED_BYTES).contains(&(captured as usize)).then_some(payload)
}

/// What is skipped before it, its length, and the bytes that fill that.
#[inline(always)]
fn piece<'a>(fields: &mut Fields<'a>, hides_hosts: bool) -> Option<(usize, usize, &'a [u8])> {
    let (skipped, len) = (fields.varint()? as usize, fields.varint()? as usize);
    if len > 0 {
        return Some((skipped, len, fields.bytes(len)?));
    }
    let (len, period) = (fields.varint()? as usize, fields.varint()? as usize);
    let bytes = fields.bytes(period).filter(|_| (1..=len).contains(&period))?;
    Some(if hides_hosts && period == len { (skipped + len, 0, &[]) } else { (skipped, len, bytes) })
}

impl StoredPayload {
    /// Copies only a payload that is partly kept.
    #[inline]
    pub fn bytes<'a>(
        self,
        slice: &'a [u8],
        hides_hosts: bool,
        scratch: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        let captured = self.captured as usize;
        if self.pieces == 0 && stand_in(captured).len() == captured {
            return stand_in(captured);
        }
        self.assembled(slice, (usize::MAX, hides_hosts), scratch)
    }

    /// It leaves out what is over `longest` of each stretch of filler.
    pub fn assembled<'a>(
        self,
        slice: &'a [u8],
        (longest, hides_hosts): (usize, bool),
        scratch: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        let captured = self.captured as usize;
        let mut fields = Fields { data: slice, at: self.at };
        let (mut end, mut unread) = (0, captured);
        scratch.clear();
        for (skipped, len, bytes) in (0..self.pieces).map_while(|_| piece(&mut fields, hides_hosts))
        {
            if bytes.len() == captured {
                return bytes;
            }
            (end, unread) = (end + skipped.min(longest) + len, unread - skipped - len);
            // With no limit, the first piece fills it all at once.
            if scratch.len() < end {
                scratch.resize(end + unread.min(longest), FILLER);
            }
            let (place, mut filled) = (&mut scratch[end - len..end], bytes.len());
            place[..filled].copy_from_slice(bytes);
            while filled < len {
                place.copy_within(..filled.min(len - filled), filled);
                filled *= 2;
            }
        }
        scratch.resize(end + unread.min(longest), FILLER);
        scratch
    }
}
