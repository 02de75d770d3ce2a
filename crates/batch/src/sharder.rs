use seine_model::Addr;

use crate::tuple::words;

/// Maps an unordered address pair to its shard. Stored state depends on the mapping, so it must
/// never change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sharder {
    keys: [u64; 5],
    shards: u16,
}

impl Sharder {
    /// Without `secret`, nobody can aim traffic at one shard. There is always at least one shard.
    pub fn new(secret: u64, shards: u16) -> Self {
        Self { keys: [1, 2, 3, 4, 5].map(|n| split_mix(secret, n)), shards: shards.max(1) }
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    #[inline(always)]
    pub fn shard(&self, a: Addr, b: Addr) -> u16 {
        let (low, high) = (a.min(b), a.max(b));
        self.shard_of(match low.is_v4() && high.is_v4() {
            true => self.hash_v4(low.0 as u32, high.0 as u32),
            false => self.hash_v6(words(low, high)),
        })
    }

    #[inline(always)]
    pub(crate) fn hash_v6(&self, [low_host, low_net, high_host, high_net]: [u64; 4]) -> u64 {
        let [k0, k1, k2, k3, k4] = self.keys;
        let hosts = fold(low_host ^ k0, high_host ^ k1);
        let networks = fold(low_net ^ k2, high_net ^ k3);
        fold(hosts ^ k4, networks | 1)
    }

    #[inline(always)]
    pub(crate) fn hash_v4(&self, low: u32, high: u32) -> u64 {
        let [k0, k1, .., k4] = self.keys;
        fold(u64::from(low) ^ k0, u64::from(high) ^ k1).wrapping_mul(k4 | 1)
    }

    #[inline(always)]
    pub(crate) fn shard_of(&self, hash: u64) -> u16 {
        (((hash >> 32) * u64::from(self.shards)) >> 32) as u16
    }
}

/// Leaves the keys out, so that they reach no log.
impl std::fmt::Debug for Sharder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Sharder").field("shards", &self.shards).finish_non_exhaustive()
    }
}

/// Mixes two words: the halves of their product, laid over each other.
#[inline]
pub(crate) fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

pub(crate) const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The `n`th output of the SplitMix64 generator.
fn split_mix(seed: u64, n: u64) -> u64 {
    let z = seed.wrapping_add(GOLDEN_RATIO.wrapping_mul(n));
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}
