//! How likely a client's segment is to reach the server, and to be accepted there.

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
