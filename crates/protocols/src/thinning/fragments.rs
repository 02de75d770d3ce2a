//! What is read of an IP fragment. Only the first of a datagram shows who reads it, and the others may come
//! before it, or pass another tap. So each goes by itself, and by the protocol that it names.

use std::sync::LazyLock;

use seine_decode::{Zones, tunnel};
use seine_model::{EventKind, Fragment, Needs, Packet, proto};

use super::{Kept, Scanner, segment};
use crate::Readers;
use crate::protocol::DATAGRAM_HEAD_BYTES;

const UDP_HEADER_BYTES: usize = 8;
/// Only SIP and patterns read a datagram beyond this.
const HEAD_BYTES: usize = UDP_HEADER_BYTES + DATAGRAM_HEAD_BYTES;
/// All that is read of an ICMP message, and more than is of ESP.
const ICMP_BYTES: usize = 8 + crate::unreachable::QUOTE_BYTES;
const ESP: u8 = 50;

pub(super) fn keep(
    readers: &Readers,
    (packet, fragment): (&Packet, Fragment),
    scanner: &mut Scanner,
    kept: &mut Kept,
) {
    let (offset, payload) = (usize::from(fragment.offset_bytes), packet.payload);
    match (packet.proto, offset) {
        (proto::ICMP | ESP, _) if packet.src.is_v4() => {
            kept.add(0..ICMP_BYTES.saturating_sub(offset));
        }
        (proto::UDP, _) if readers.searches_datagrams() => kept.all(),
        (proto::UDP, 0) if keep_of_first(packet, kept) => {}
        (proto::UDP, HEAD_BYTES..) => {
            crate::sip::keep_of_piece(payload, kept);
            // The first fragment of an IPv6 datagram may name another protocol, and that counts.
            if !packet.src.is_v4() {
                segment::keep_anywhere(&scanner.scan(payload), kept);
            }
        }
        _ => kept.all(),
    }
}

impl Readers {
    /// Whether readers may lack bytes of a packet whose fragments were first [spliced](seine_decode::Datagram::first_splice)
    /// at this place. Each fragment was thinned as if the bytes around them were its own.
    pub fn may_lack_bytes(&self, whole: &Packet, splice: u16) -> bool {
        let is_read = match whole.proto {
            proto::UDP => usize::from(splice) < HEAD_BYTES || self.reads_beyond_head(whole),
            other => other == proto::TCP && splice == 0,
        };
        is_read
            && self.thins()
            && !self.searches_datagrams()
            && whole.payload.contains(&super::FILLER)
    }
}

/// Keeps what any rules read of a datagram's head, and says whether that is all that they read.
fn keep_of_first(first: &Packet, kept: &mut Kept) -> bool {
    static ALL: LazyLock<Readers> = LazyLock::new(|| {
        // All rules would pay for the addresses in an answer.
        let events =
            EventKind::ALL.iter().copied().filter(|&it| it != EventKind::DnsResolved).collect();
        Readers::without_searches(&Needs { events, ..Needs::default() })
    });
    let Some(head) = first.payload.get(..HEAD_BYTES) else { return false };
    let [src_port, dst_port, len] =
        [0, 2, 4].map(|at| u16::from_be_bytes([head[at], head[at + 1]]));
    let datagram = Packet { src_port, dst_port, payload: &head[UDP_HEADER_BYTES..], ..*first };
    if usize::from(len) < HEAD_BYTES
        || tunnel::opens_once_whole(first, Zones::None)
        || ALL.reads_beyond_head(&datagram)
    {
        return false;
    }
    ALL.keep_of_datagram(&datagram, kept);
    kept.shift(UDP_HEADER_BYTES);
    // The probes must still turn down a datagram that no reader wants.
    kept.add(0..2 * UDP_HEADER_BYTES);
    true
}
