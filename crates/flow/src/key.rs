//! Flow keys, equal for both directions, and their keyed hash.

use std::hash::{BuildHasher, RandomState};
use std::ops::Not;

use seine_model::{Addr, Endpoints, Packet, folded_multiply, split_mix};
use seine_protocols::PasswordKey;
use serde::{Deserialize, Serialize};

/// One end of a key. Ends are ordered by address, then port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Low,
    High,
}

impl Side {
    #[inline]
    pub fn high_if(high: bool) -> Self {
        if high { Self::High } else { Self::Low }
    }
}

impl Not for Side {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        Self::high_if(self == Self::Low)
    }
}

/// The secret that keeps attackers from choosing keys that collide.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seed([u64; 6]);

impl Seed {
    pub fn new(secret: u64) -> Self {
        Self(split_mix(secret))
    }

    pub fn password_key(&self) -> PasswordKey {
        PasswordKey(split_mix(self.0[0] ^ self.0[1]))
    }
}

impl Default for Seed {
    fn default() -> Self {
        Self::new(RandomState::new().hash_one(()))
    }
}

/// The default key is that of no packet, and marks an empty slot.
pub trait Key: Copy + Eq + Default {
    /// The size of its saved form.
    const SAVED_BYTES: usize;

    /// A packet's key, and which of its sides sent the packet.
    fn of(packet: &Packet) -> (Self, Side);
    fn hash(&self, seed: &Seed) -> u64;
    /// Its ends, with the low side as client.
    fn ends(&self) -> Endpoints;
    fn save(&self, out: &mut Vec<u8>);
    /// Takes exactly [`Self::SAVED_BYTES`].
    fn load(bytes: &[u8]) -> Self;

    /// The low side's, and the high side's.
    #[inline(always)]
    fn ports(&self) -> [u16; 2] {
        let ends = self.ends();
        [ends.client_port, ends.server_port]
    }

    #[inline(always)]
    fn endpoints(&self, client: Side) -> Endpoints {
        match client {
            Side::Low => self.ends(),
            Side::High => reversed(self.ends()),
        }
    }
}

#[inline]
fn reversed(ends: Endpoints) -> Endpoints {
    Endpoints {
        client: ends.server,
        server: ends.client,
        client_port: ends.server_port,
        server_port: ends.client_port,
        ..ends
    }
}

/// Set beside the protocol in every packet's key.
const REAL: u16 = 0x100;

/// The key of an IPv4 flow outside any zone: 14 bytes, so that its slot takes 32.
#[derive(Clone, Copy, Default, Eq)]
#[repr(C, packed(2))]
pub struct Narrow {
    /// Low address and port, and the protocol.
    low: u64,
    high_addr: u32,
    high_port: u16,
}

impl Narrow {
    #[inline]
    pub fn fits(packet: &Packet) -> bool {
        packet.src.is_v4() & packet.dst.is_v4() & (packet.zone == 0)
    }

    #[inline]
    fn new(low: u64, high: u64, proto: u8) -> Self {
        let low = low | u64::from(REAL | u16::from(proto)) << 48;
        Self { low, high_addr: (high >> 16) as u32, high_port: high as u16 }
    }

    #[inline]
    fn high(&self) -> u64 {
        u64::from(self.high_addr) << 16 | u64::from(self.high_port)
    }
}

impl PartialEq for Narrow {
    /// One branch rather than three.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        (self.low ^ other.low) | (self.high() ^ other.high()) == 0
    }
}

impl Key for Narrow {
    const SAVED_BYTES: usize = 13;

    #[inline(always)]
    fn of(packet: &Packet) -> (Self, Side) {
        let src = u64::from(packet.src.0 as u32) << 16 | u64::from(packet.src_port);
        let dst = u64::from(packet.dst.0 as u32) << 16 | u64::from(packet.dst_port);
        (Self::new(src.min(dst), src.max(dst), packet.proto), Side::high_if(src > dst))
    }

    #[inline(always)]
    fn hash(&self, Seed(seed): &Seed) -> u64 {
        folded_multiply(folded_multiply(self.low ^ seed[0], self.high() ^ seed[1]), seed[2] | 1)
    }

    #[inline]
    fn ends(&self) -> Endpoints {
        Endpoints {
            client: Addr::v4((self.low >> 16) as u32),
            server: Addr::v4(self.high_addr),
            client_port: self.low as u16,
            server_port: self.high_port,
            proto: (self.low >> 48) as u8,
            zone: 0,
        }
    }

    #[inline]
    fn save(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.low.to_le_bytes()[..7]);
        out.extend_from_slice(&self.high().to_le_bytes()[..6]);
    }

    #[inline]
    fn load(bytes: &[u8]) -> Self {
        Self::new(number(&bytes[..6]) as u64, number(&bytes[7..13]) as u64, bytes[6])
    }
}

/// The key of any other flow: 42 bytes, so that its slot takes 64.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
pub struct Wide {
    /// Low port, high port and zone.
    rest: u64,
    low: u128,
    high: u128,
    proto: u16,
}

impl Key for Wide {
    const SAVED_BYTES: usize = 41;

    #[inline(always)]
    fn of(packet: &Packet) -> (Self, Side) {
        let (src, dst) = ((packet.src.0, packet.src_port), (packet.dst.0, packet.dst_port));
        let (low, high) = std::hint::select_unpredictable(src > dst, (dst, src), (src, dst));
        let rest = u64::from(low.1) | u64::from(high.1) << 16 | u64::from(packet.zone) << 32;
        let key = Self { rest, low: low.0, high: high.0, proto: REAL | u16::from(packet.proto) };
        (key, Side::high_if(src > dst))
    }

    #[inline(always)]
    fn hash(&self, Seed(seed): &Seed) -> u64 {
        let low = folded_multiply(self.low as u64 ^ seed[0], (self.low >> 64) as u64 ^ seed[1]);
        let high = folded_multiply(self.high as u64 ^ seed[2], (self.high >> 64) as u64 ^ seed[3]);
        let rest = folded_multiply(self.rest ^ seed[4], u64::from(self.proto) ^ seed[5]);
        folded_multiply(low.wrapping_add(high) ^ rest, seed[2] | 1)
    }

    #[inline]
    fn ends(&self) -> Endpoints {
        Endpoints {
            client: Addr(self.low),
            server: Addr(self.high),
            client_port: self.rest as u16,
            server_port: (self.rest >> 16) as u16,
            proto: self.proto as u8,
            zone: (self.rest >> 32) as u32,
        }
    }

    #[inline]
    fn save(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.rest.to_le_bytes());
        out.extend_from_slice(&self.low.to_le_bytes());
        out.extend_from_slice(&self.high.to_le_bytes());
        out.push(self.proto as u8);
    }

    #[inline]
    fn load(bytes: &[u8]) -> Self {
        Self {
            rest: number(&bytes[..8]) as u64,
            low: number(&bytes[8..24]),
            high: number(&bytes[24..40]),
            proto: REAL | u16::from(bytes[40]),
        }
    }
}

/// Reads a little-endian number of up to 16 bytes.
#[inline]
pub fn number(bytes: &[u8]) -> u128 {
    let mut padded = [0; 16];
    padded[..bytes.len()].copy_from_slice(bytes);
    u128::from_le_bytes(padded)
}
