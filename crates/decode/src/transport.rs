//! TCP, UDP, ICMP and SCTP headers.

use seine_model::{Fingerprint, Packet, TcpHeader, proto};

use super::{Rest, be16, be32};
use crate::Undecoded::{self, BadTransportHeader};

/// Reads the header at the start of an IP payload. Other protocols keep their whole payload.
#[inline(always)]
pub fn parse(mut packet: Packet) -> Result<Packet, Undecoded> {
    let mut rest = Rest::of(&packet);
    let header_len = match packet.proto {
        proto::TCP => {
            // A snap length may cut off all that follows the flags.
            let header = rest.peek::<14>()?;
            (packet.src_port, packet.dst_port) = (be16(header, 0), be16(header, 2));
            (packet.seq, packet.flags) = (be32(header, 4), header[13]);
            match header[12] >> 4 {
                ..5 => return Err(BadTransportHeader),
                words => u32::from(words) * 4,
            }
        }
        proto::UDP => {
            let header = rest.peek::<6>()?;
            (packet.src_port, packet.dst_port) = (be16(header, 0), be16(header, 2));
            let len = u32::from(be16(header, 4));
            if (8..rest.len).contains(&len) {
                rest.set_len(len);
            }
            8
        }
        proto::ICMP | proto::ICMPV6 => {
            packet.flags = rest.peek::<1>()?[0];
            packet.icmp_sum = rest.peek::<4>().map_or(0, |header| be16(header, 2));
            rest.len.min(8)
        }
        proto::SCTP => rest.peek::<13>().map_or(0, |header| {
            (packet.src_port, packet.dst_port) = (be16(header, 0), be16(header, 2));
            packet.flags = header[12];
            12
        }),
        _ => 0,
    };
    packet.len = rest.len.checked_sub(header_len).ok_or(BadTransportHeader)?;
    let (header, payload) = rest.captured.split_at(rest.captured.len().min(header_len as usize));
    packet.tcp_header = TcpHeader::Raw(if packet.proto == proto::TCP { header } else { &[] });
    packet.payload = payload;
    let word = || {
        u64::from_be_bytes(std::array::from_fn(|at| {
            rest.captured.get(6 + at).copied().unwrap_or(0)
        }))
    };
    packet.fingerprint = match packet.proto {
        other if !Fingerprint::is_of(other, packet.flags) => Fingerprint::NONE,
        proto::TCP => packet.fingerprint.with_segment(word()),
        _ => packet.fingerprint.with_datagram(word(), packet.len),
    };
    Ok(packet)
}

/// What the first fragment of a datagram shows of it.
pub fn of_first_fragment<'a>(first: &Packet<'a>) -> Option<Packet<'a>> {
    crate::ip::skip_extensions(Packet { fragment: None, ..*first }).and_then(parse).ok()
}
