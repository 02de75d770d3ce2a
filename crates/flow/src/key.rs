//! Flow keys, equal for both directions, and their keyed hash.

use std::hash::{BuildHasher, RandomState};
use std::ops::Not;

use seine_model::{Endpoints, Narrow, Tuple, Wide, folded_multiply, split_mix};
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
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed([u64; 6]);

impl Seed {
    pub fn new(secret: u64) -> Self {
        Self(split_mix(secret))
    }

    pub fn password_key(&self) -> PasswordKey {
        PasswordKey(split_mix(self.0[0] ^ self.0[1]))
    }

    /// More secret words.
    pub fn spread<const N: usize>(&self) -> [u64; N] {
        split_mix(self.0[2] ^ self.0[3])
    }

    #[inline(always)]
    pub fn hash(&self, first: u64, second: u64) -> u64 {
        folded_multiply(folded_multiply(first ^ self.0[0], second ^ self.0[1]), self.0[2] | 1)
    }
}

impl Default for Seed {
    fn default() -> Self {
        Self::new(RandomState::new().hash_one(()))
    }
}

/// A flow's ends, with the low side as client.
#[derive(Clone, Copy)]
pub struct Ends<'a>(pub &'a Endpoints);

impl Ends<'_> {
    /// The low side's, and the high side's.
    #[inline(always)]
    pub fn ports(&self) -> [u16; 2] {
        [self.0.client_port, self.0.server_port]
    }

    #[inline(always)]
    pub fn endpoints(&self, client: Side) -> Endpoints {
        let &Endpoints { client: low, server: high, .. } = self.0;
        // Indexing by side avoids a branch that would be mispredicted half the time.
        let (addresses, ports) = ([low, high], self.ports());
        let (client, server) = (client as usize, !client as usize);
        Endpoints {
            client: addresses[client],
            server: addresses[server],
            client_port: ports[client],
            server_port: ports[server],
            ..*self.0
        }
    }
}

/// A tuple as a table's key.
pub trait Key: Tuple {
    /// The size of its saved form.
    const SAVED_BYTES: usize;

    fn hash(&self, seed: &Seed) -> u64;
    fn save(&self, out: &mut [u8]);
    /// Takes exactly [`Self::SAVED_BYTES`].
    fn load(bytes: &[u8]) -> Self;
}

impl Key for Narrow {
    const SAVED_BYTES: usize = 13;

    #[inline(always)]
    fn hash(&self, seed: &Seed) -> u64 {
        seed.hash(self.addresses, u64::from(self.proto) << 32 | u64::from(self.ports))
    }

    #[inline(always)]
    fn save(&self, out: &mut [u8]) {
        out[..2].copy_from_slice(&(self.ports as u16).to_le_bytes());
        out[2..6].copy_from_slice(&(self.addresses as u32).to_le_bytes());
        out[6] = self.proto;
        out[7..9].copy_from_slice(&((self.ports >> 16) as u16).to_le_bytes());
        out[9..13].copy_from_slice(&((self.addresses >> 32) as u32).to_le_bytes());
    }

    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        Self {
            addresses: (number(&bytes[9..13]) << 32 | number(&bytes[2..6])) as u64,
            ports: (number(&bytes[7..9]) << 16 | number(&bytes[..2])) as u32,
            proto: bytes[6],
        }
    }
}

impl Key for Wide {
    const SAVED_BYTES: usize = 41;

    #[inline(always)]
    fn hash(&self, Seed(seed): &Seed) -> u64 {
        let low = folded_multiply(self.low as u64 ^ seed[0], (self.low >> 64) as u64 ^ seed[1]);
        let high = folded_multiply(self.high as u64 ^ seed[2], (self.high >> 64) as u64 ^ seed[3]);
        let rest = u64::from(self.zone) << 32 | u64::from(self.ports);
        let rest = folded_multiply(rest ^ seed[4], u64::from(self.proto) ^ seed[5]);
        folded_multiply(low.wrapping_add(high) ^ rest, seed[2] | 1)
    }

    #[inline(always)]
    fn save(&self, out: &mut [u8]) {
        out[..4].copy_from_slice(&self.ports.to_le_bytes());
        out[4..8].copy_from_slice(&self.zone.to_le_bytes());
        out[8..24].copy_from_slice(&self.low.to_le_bytes());
        out[24..40].copy_from_slice(&self.high.to_le_bytes());
        out[40] = self.proto;
    }

    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        Self {
            ports: number(&bytes[..4]) as u32,
            zone: number(&bytes[4..8]) as u32,
            low: number(&bytes[8..24]),
            high: number(&bytes[24..40]),
            proto: bytes[40],
        }
    }
}

/// Reads a little-endian number of up to 16 bytes.
#[inline(always)]
pub fn number(bytes: &[u8]) -> u128 {
    let mut padded = [0; 16];
    padded[..bytes.len()].copy_from_slice(bytes);
    u128::from_le_bytes(padded)
}
