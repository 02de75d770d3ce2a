//! The parts of every keyed hash and checksum. Stored data depends on them, so they never change.

pub const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Mixes two words: the halves of their product, laid over each other.
#[inline]
pub fn folded_multiply(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

/// The first outputs of the SplitMix64 generator.
pub fn split_mix<const N: usize>(mut seed: u64) -> [u64; N] {
    std::array::from_fn(|_| {
        seed = seed.wrapping_add(GOLDEN_RATIO);
        let mixed = (seed ^ seed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    })
}
