//! What tells a second sight of a UDP datagram, or of an ordinary TCP segment, from its sender's next one.

use std::hint::select_unpredictable as select;

use crate::{GOLDEN_RATIO, proto, tcp};

/// From the low end: three bits of the TTL, which routers change; whether the IP header has an ID; and a
/// hash, which all sights of one datagram share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u16);

impl Fingerprint {
    /// That of any other packet, and of one that was stored without it.
    pub const NONE: Self = Self(0);
    const HOP: u16 = 0b111;
    const NUMBERED: u16 = 1 << 3;
    const HASH_AT: u32 = 4;

    /// Begins one. IPv6 has no ID, and some senders leave IPv4's at 0.
    #[inline(always)]
    pub fn of_ip(id: u16, ttl: u8) -> Self {
        let numbered = select(id != 0, Self::NUMBERED, 0);
        Self((id ^ id >> 12) << Self::HASH_AT | numbered | u16::from(ttl) & Self::HOP)
    }

    /// Finishes it. `word` has UDP's checksum and the six bytes after it, of which `len` are payload.
    #[inline(always)]
    pub fn with_datagram(self, word: u64, len: u32) -> Self {
        let padding = (1u64 << (8 * 6u32.saturating_sub(len))) - 1;
        // A NAT changes the checksum, and so does a card that finishes it.
        let checksum = select(self.is_numbered(), 0xffff << 48, 0);
        let said = (word & !(padding | checksum)).wrapping_mul(GOLDEN_RATIO).rotate_left(32)
            ^ u64::from(len);
        let hash = (said.wrapping_mul(GOLDEN_RATIO) >> 52) as u16;
        let hash = (hash ^ self.0 >> Self::HASH_AT).max(1);
        Self(hash << Self::HASH_AT | self.0 & (Self::NUMBERED | Self::HOP))
    }

    /// Finishes that of a segment. `word` has TCP's eight bytes up to its flags. Some hosts give all one ID.
    #[inline(always)]
    pub fn with_segment(self, word: u64) -> Self {
        self.with_transport(true, word, 0)
    }

    /// Either of those, with no branch.
    #[inline(always)]
    pub fn with_transport(self, is_segment: bool, word: u64, len: u32) -> Self {
        let start = Self(select(is_segment, self.0 & !Self::NUMBERED, self.0));
        start.with_datagram(select(is_segment, word >> 16, word), select(is_segment, 6, len))
    }

    /// Whether a whole packet has one. A segment that opens or closes has none.
    #[inline(always)]
    pub fn is_of(protocol: u8, flags: u8) -> bool {
        let is_ordinary = flags & (tcp::SYN | tcp::FIN | tcp::RST | tcp::ACK) == tcp::ACK;
        (protocol == proto::UDP) | (protocol == proto::TCP) & is_ordinary
    }

    /// Whether its sender gives each packet another ID, even if it says the same again.
    #[inline(always)]
    pub fn is_numbered(self) -> bool {
        self.0 & Self::NUMBERED != 0
    }

    /// Where on its path it was seen.
    #[inline(always)]
    pub fn hop(self) -> u8 {
        (self.0 & Self::HOP) as u8
    }

    /// What is the same all along its path.
    #[inline(always)]
    pub fn content(self) -> u16 {
        self.0 & !Self::HOP
    }
}
