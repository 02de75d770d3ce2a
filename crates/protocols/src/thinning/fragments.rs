//! Which bytes of an IP fragment are shipped. Only the first of a datagram shows who reads it, and the
//! others may come before it, or pass another tap.

use seine_decode::{Zones, tunnel};
use seine_model::{Fragment, Packet, SECOND, Time, folded_multiply, proto, split_mix};

use super::Kept;
use crate::Readers;
use crate::protocol::DATAGRAM_HEAD_BYTES;

const UDP_HEADER_BYTES: usize = 8;
/// Only SIP and patterns read a datagram beyond this.
const HEAD_BYTES: usize = UDP_HEADER_BYTES + DATAGRAM_HEAD_BYTES;
/// All that is read of an ICMP message, and more than is of ESP.
const ICMP_BYTES: usize = 8 + crate::unreachable::QUOTE_BYTES;
const ESP: u8 = 50;
const SLOTS: usize = 1 << 14;

/// What the datagrams that share a hash have shown.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// Until then, a worker may hold a fragment that gives a later first one another meaning.
    distrusted_until: Time,
    /// Stands for the next fragment of a datagram that no reader needs more of.
    useless: u64,
}

#[derive(Clone)]
pub(super) struct Fragments {
    secret: [u64; 2],
    /// Empty until the first fragment.
    slots: Vec<Slot>,
}

impl Fragments {
    pub fn new(secret: u64) -> Self {
        Self { secret: split_mix(secret), slots: Vec::new() }
    }

    pub fn keep(
        &mut self,
        readers: &Readers,
        packet: &Packet,
        fragment: Fragment,
        kept: &mut Kept,
    ) {
        let (offset, now) = (usize::from(fragment.offset_bytes), packet.stamp.time);
        // The fragments of an IPv6 datagram need not agree on its protocol.
        let is_v4 = packet.src.is_v4();
        match packet.proto {
            proto::ICMP | ESP if is_v4 => return kept.add(0..ICMP_BYTES.saturating_sub(offset)),
            other if is_v4 && other != proto::UDP => return kept.all(),
            _ => {}
        }
        let [seed, factor] = self.secret;
        let mix = |hash: u64, word: u64| folded_multiply(hash ^ word, factor | 1);
        let halves = [packet.src.0, packet.dst.0].map(|addr| [addr as u64, (addr >> 64) as u64]);
        let id = u64::from(packet.zone) << 32 | u64::from(fragment.id);
        let hash = halves.into_iter().flatten().chain([id]).fold(seed, mix);
        // Its second keeps a datagram apart from a later one with the same id.
        let place = |offset: usize| mix(hash, (now / SECOND) << 32 | offset as u64);
        self.slots.resize(SLOTS, Slot::default());
        let slot = &mut self.slots[hash as usize % SLOTS];

        let is_trusted = now >= slot.distrusted_until;
        let is_useless = match offset {
            0 => is_trusted && keep_of_first(readers, packet, kept),
            HEAD_BYTES.. if readers.searches_datagrams() => return kept.all(),
            HEAD_BYTES.. if is_v4 => return crate::sip::keep_of_piece(packet.payload, kept),
            _ => is_trusted && slot.useless == place(offset),
        };
        if is_useless {
            slot.useless = if fragment.more { place(offset + packet.len as usize) } else { 0 };
        } else {
            slot.distrusted_until = now.saturating_add(readers.limits().fragments);
            kept.all();
        }
    }
}

/// Keeps what is read of a datagram's head, and says whether that is all that is read.
fn keep_of_first(readers: &Readers, first: &Packet, kept: &mut Kept) -> bool {
    let Some(head) = first.payload.get(..HEAD_BYTES).filter(|_| first.proto == proto::UDP) else {
        return false;
    };
    let [src_port, dst_port, len] =
        [0, 2, 4].map(|at| u16::from_be_bytes([head[at], head[at + 1]]));
    let datagram = Packet { src_port, dst_port, payload: &head[UDP_HEADER_BYTES..], ..*first };
    if usize::from(len) < HEAD_BYTES
        || tunnel::opens_once_whole(first, Zones::None)
        || readers.reads_beyond_head(&datagram)
    {
        return false;
    }
    readers.keep_of_datagram(&datagram, kept);
    kept.shift(UDP_HEADER_BYTES);
    // The probes must still turn down a datagram that no reader wants.
    kept.add(0..2 * UDP_HEADER_BYTES);
    true
}
