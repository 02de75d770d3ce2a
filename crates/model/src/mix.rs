//! The parts of every keyed hash and checksum. Stored data depends on them, so they never change.

pub const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Mixes two words: the halves of their product, laid over each other.
#[inline]
pub fn folded_multiply(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

/// The same from products of 32 bits, which are all that vector instructions have.
#[inline(always)]
pub fn folded_multiply_in_vectors(a: u64, b: u64) -> u64 {
    const LOW: u64 = u32::MAX as u64;
    let [least, left, right, most] = [
        (a & LOW) * (b & LOW),
        (a >> 32) * (b & LOW),
        (a & LOW) * (b >> 32),
        (a >> 32) * (b >> 32),
    ];
    // The usual order of sums is recognised as one wide product, and then not vectorised.
    let middle = left.wrapping_add(least >> 32).wrapping_add(right);
    let high = most.wrapping_add(middle >> 32).wrapping_add(u64::from(middle < right) << 32);
    (middle << 32 | least & LOW) ^ high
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
