use std::hint::select_unpredictable;

use seine_model::{Addr, folded_multiply_in_vectors as mix, split_mix};

use crate::tuple::Tuple;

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
        Self { keys: split_mix(secret), shards: shards.max(1) }
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    #[inline(always)]
    pub fn shard(&self, a: Addr, b: Addr) -> u16 {
        self.shard_of(self.hash(&Tuple::new(a.halves(), b.halves(), 0).0))
    }

    /// That of its addresses.
    #[inline(always)]
    pub(crate) fn hash(&self, tuple: &Tuple) -> u64 {
        let [k0, k1, k2, k3, k4] = self.keys;
        let ([low_host, high_host], [_, low_net, _, high_net]) = (tuple.hosts(), tuple.addresses);
        let hosts = mix(low_host ^ k0, high_host ^ k1);
        let wide = mix(hosts ^ k4, mix(low_net ^ k2, high_net ^ k3) | 1);
        select_unpredictable(tuple.is_wide, wide, hosts.wrapping_mul(k4 | 1))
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
