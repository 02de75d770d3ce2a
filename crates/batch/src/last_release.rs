//! Writes slices of version 5, which 0.6.0 reads, so that a spool outlasts an upgrade that is called off.
//!
//! It works from decoded packets and shares nothing with the present writer, so that one is free to
//! change. Each release replaces this file by one for its own version.

use bytes::Bytes;
use seine_model::{Addr, Birthmark, Packet, Stamp, TcpHeader, Tunnel, proto, put_varint, tcp};
use seine_protocols::FILLER;

use crate::{Cursor, Record, SliceError};

const VERSION: u8 = 5;

const FULL_STAMP: u8 = 3;
const MAX_TICKS: u64 = (1 << 28) - 1;

const SPELLED_OUT: u8 = 6;
const WITH_EXTRAS: u8 = 7;
const REVERSED: u8 = 1 << 3;
const WIDE: u8 = 1 << 4;
const NO_PACKET: u8 = 1 << 6;
const BODY: u8 = 1 << 7;

const ZONE: u8 = 1;
const FRAGMENT: u8 = 1 << 1;
const MORE_FRAGMENTS: u8 = 1 << 2;
const LENGTH: u8 = 1 << 4;

const BARE: u32 = 1 << 1;
const BIRTHMARK: u8 = 0b11;
const TUNNEL: u8 = 0b111;
const HAS_WINDOW: u8 = 1 << 6;
const HAS_SUM: u8 = 1 << 7;

/// A shorter run of filler costs less than a new piece.
const LEAST_SKIPPED_BYTES: usize = 4;

/// The same frames in the same shards. Takes and gives each shard's length, and all their bytes.
pub fn for_last_release(
    slices: &[(u16, u32)],
    data: &Bytes,
) -> Result<(Vec<(u16, u32)>, Bytes), SliceError> {
    let (mut rest, mut lengths, mut out) = (data.clone(), Vec::new(), Vec::new());
    let (mut record, mut scratch) = (Record::default(), Vec::new());
    for &(shard, len) in slices {
        if len as usize > rest.len() {
            return Err(SliceError::Malformed);
        }
        let (mut cursor, start) = (Cursor::new(rest.split_to(len as usize)), out.len());
        let mut clock = None;
        out.push(VERSION);
        while let Some(stamp) = cursor.peek()? {
            cursor.read(&mut record)?;
            put_stamp(&mut out, stamp, &mut clock);
            let payload = cursor.payload(&record, &mut scratch);
            match record.has_packet {
                true => put_packet(&mut out, &Packet { payload, ..record.packet }),
                false => out.push(NO_PACKET),
            }
        }
        lengths.push((shard, (out.len() - start) as u32));
    }
    Ok((lengths, out.into()))
}

/// `clock` is the last record's time, and the length of a tick.
fn put_stamp(out: &mut Vec<u8>, Stamp { time, tie, .. }: Stamp, clock: &mut Option<(u64, u64)>) {
    let ticks = clock.and_then(|(last, tick_ns)| {
        let ticks = (time - last) / tick_ns;
        (tie == 0 && last + ticks * tick_ns == time && ticks <= MAX_TICKS)
            .then_some((ticks, tick_ns))
    });
    let tick_ns = match ticks {
        Some((ticks, tick_ns)) => {
            out.extend(((ticks as u32) << 4 | 2).to_le_bytes());
            tick_ns
        }
        None => {
            out.push(FULL_STAMP);
            out.extend(time.to_le_bytes());
            put_varint(out, tie);
            if time.is_multiple_of(1000) { 1000 } else { 1 }
        }
    };
    *clock = Some((time, tick_ns));
}

fn bit(is_set: bool, mask: u8) -> u8 {
    u8::from(is_set) * mask
}

fn put_packet(out: &mut Vec<u8>, packet: &Packet) {
    let mut ends = [(packet.src, packet.src_port), (packet.dst, packet.dst_port)];
    let is_reversed = packet.src.0 > packet.dst.0;
    ends.rotate_left(is_reversed.into());
    let is_wide = ends.iter().any(|(address, _)| *address != Addr::v4(address.0 as u32));
    let has_body = !packet.is_header_only;
    let extras = packet.fragment.map_or(0, |it| FRAGMENT | bit(it.more, MORE_FRAGMENTS))
        | bit(packet.zone != 0, ZONE)
        | bit(!has_body && packet.len > 0, LENGTH);
    let class = if extras == 0 { SPELLED_OUT } else { WITH_EXTRAS };
    out.push(class | bit(is_reversed, REVERSED) | bit(is_wide, WIDE) | bit(has_body, BODY));
    let address_bytes = if is_wide { 16 } else { 4 };
    ends.iter().for_each(|(address, _)| out.extend(&address.0.to_le_bytes()[..address_bytes]));
    ends.iter().for_each(|(_, port)| out.extend(port.to_le_bytes()));
    out.extend([packet.proto, packet.flags]);
    out.extend((extras != 0).then_some(extras));
    if extras & ZONE != 0 {
        put_varint(out, packet.zone);
    }
    if let Some(fragment) = packet.fragment {
        out.extend(fragment.id.to_le_bytes());
        out.extend(fragment.offset_bytes.to_le_bytes());
    }
    if extras & LENGTH != 0 {
        put_varint(out, packet.len);
    }
    if has_body {
        put_body(out, packet);
    }
    let is_bare_ack = packet.proto == proto::TCP
        && packet.flags & (tcp::SYN | tcp::FIN | tcp::RST | tcp::ACK) == tcp::ACK
        && packet.len == 0;
    if (packet.proto == proto::UDP || is_bare_ack) && packet.fragment.is_none() {
        out.extend(packet.fingerprint.0.to_le_bytes());
    }
}

fn put_body(out: &mut Vec<u8>, packet: &Packet) {
    let (is_tcp, captured) = (packet.proto == proto::TCP, packet.payload.len() as u32);
    if is_tcp {
        out.extend(packet.seq.to_le_bytes());
    }
    let (pieces, is_cut) = (pieces(packet.payload), captured != packet.len);
    let is_bare = is_tcp && (packet.len, captured) == (0, 0);
    put_varint(out, packet.len);
    put_varint(out, if is_bare { BARE } else { (pieces.len() as u32) << 1 | u32::from(is_cut) });
    if is_cut {
        put_varint(out, captured);
    }
    let may_be_tcp = is_tcp || packet.fragment.is_some() && packet.proto != proto::UDP;
    if is_bare || may_be_tcp && packet.len > 0 {
        put_header(out, packet);
    }
    let mut end = 0;
    for piece in pieces {
        put_varint(out, (piece.start - end) as u32);
        put_varint(out, piece.len() as u32);
        end = piece.end;
        out.extend(&packet.payload[piece]);
    }
}

/// The parts that are not filler.
fn pieces(payload: &[u8]) -> Vec<std::ops::Range<usize>> {
    let mut pieces = Vec::<std::ops::Range<usize>>::new();
    for (nth, word) in payload.chunks(LEAST_SKIPPED_BYTES).enumerate() {
        let start = nth * LEAST_SKIPPED_BYTES;
        match pieces.last_mut() {
            _ if word.iter().all(|byte| *byte == FILLER) => {}
            Some(last) if last.end == start => last.end += word.len(),
            _ => pieces.push(start..start + word.len()),
        }
    }
    pieces
}

fn put_header(out: &mut Vec<u8>, packet: &Packet) {
    let (checksum, sum) = match packet.tcp_header {
        TcpHeader::Decoded { checksum, sum, .. } => (checksum, sum),
        _ => (seine_model::Checksum::Right, 0),
    };
    out.push(packet.ttl);
    for tunnel in packet.route.0.into_iter().take_while(|it| *it != Tunnel::NONE) {
        out.push(TUNNEL);
        put_varint(out, tunnel.0);
        put_varint(out, tunnel.1);
    }
    if packet.birthmark != Birthmark::NONE {
        out.push(BIRTHMARK);
        out.extend(
            [packet.birthmark.ip_id, packet.birthmark.clocks].map(u16::to_le_bytes).concat(),
        );
    }
    let window = packet.window();
    out.push(checksum as u8 | window.scale << 2 | HAS_WINDOW | bit(sum > 0, HAS_SUM));
    if packet.flags & tcp::ACK != 0 {
        out.extend(packet.ack().unwrap_or(0).to_le_bytes());
    }
    out.extend({ window.unscaled }.to_le_bytes());
    if sum > 0 {
        out.extend(sum.to_le_bytes());
    }
    if packet.flags & tcp::URG != 0 {
        out.extend(packet.urgent().to_le_bytes());
    }
}
