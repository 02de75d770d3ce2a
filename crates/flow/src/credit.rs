//! How likely a segment is to reach its receiver, and to be accepted there.

use seine_model::{Checksum, Packet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    ttl: u8,
    checksum: Checksum,
    /// Whether it acknowledges bytes that its receiver has sent, and lately.
    has_sound_ack: bool,
}

impl Credit {
    pub const AMPLE: Self =
        Self { ttl: Packet::AMPLE_TTL, checksum: Checksum::Right, has_sound_ack: true };

    #[inline]
    pub fn of(packet: &Packet, checksum: Checksum, has_sound_ack: bool) -> Self {
        let ttl = if packet.has_short_ttl() { packet.ttl } else { Packet::AMPLE_TTL };
        Self { ttl, checksum, has_sound_ack }
    }

    /// A server has no reason to send junk, and a capture on it shows its checksums unfinished.
    pub fn of_reply(checksum: Checksum) -> Self {
        if checksum == Checksum::Wrong { Self { checksum, ..Self::AMPLE } } else { Self::AMPLE }
    }

    /// Whether its receiver takes it, if it gets that far.
    pub fn is_acceptable(self) -> bool {
        self.has_sound_ack && self.checksum != Checksum::Wrong
    }

    /// Whether it is worse than `other` in some way. Junk needs only one flaw.
    #[inline]
    pub fn falls_short_of(self, other: Self) -> bool {
        self.least(other) != other
    }

    /// Whether it is the likelier of two copies. The surest flaws weigh most.
    pub fn outranks(self, other: Self) -> bool {
        let rank = |Self { ttl, checksum, has_sound_ack }| {
            (has_sound_ack, checksum != Checksum::Wrong, ttl, checksum)
        };
        rank(self) > rank(other)
    }

    /// Whether it has a flaw that neither offloading nor a tap's clock explains.
    pub fn is_flawed(self) -> bool {
        self.ttl < Packet::AMPLE_TTL || self.checksum == Checksum::Wrong
    }

    pub fn with_sound_ack(self) -> Self {
        Self { has_sound_ack: true, ..self }
    }

    /// The worse of the two in each way.
    #[inline]
    pub fn least(self, other: Self) -> Self {
        Self {
            ttl: self.ttl.min(other.ttl),
            checksum: self.checksum.min(other.checksum),
            has_sound_ack: self.has_sound_ack & other.has_sound_ack,
        }
    }
}
