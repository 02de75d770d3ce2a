//! NH, the hash inside UMAC (RFC 4418): the sum of the products of each word's halves, after a key
//! has masked them. It takes three vector instructions for 64 bytes, and has next to no finish.
//!
//! With random keys, two inputs of one length collide about once in 2^32 times at worst, whichever
//! bytes differ. These keys are fixed, so it is no defence against forgery.

use std::hint::select_unpredictable;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use seine_model::split_mix;

const STRIPE_BYTES: usize = 64;
const WORDS: usize = STRIPE_BYTES / 8;
/// Each word of so many bytes has a key of its own.
pub const BLOCK_BYTES: usize = 32 * STRIPE_BYTES;

/// The lengths for which [`nh`] takes no branch.
pub const SHORT_BYTES: RangeInclusive<usize> = STRIPE_BYTES / 2..=2 * STRIPE_BYTES;

#[repr(align(64))]
pub struct Keys([[u64; WORDS]; BLOCK_BYTES / STRIPE_BYTES + 1]);

/// From a small seed, some keys are twice others, and then two changed bits can cancel.
pub static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let words: [u64; size_of::<Keys>() / 8] = split_mix(u64::from_be_bytes(*b"seine nh"));
    Keys(std::array::from_fn(|stripe| words.as_chunks().0[stripe]))
});

/// For at most [`BLOCK_BYTES`]. It tells apart only inputs of one length.
#[inline(always)]
pub fn nh(Keys([last_key, keys @ ..]): &Keys, bytes: &[u8]) -> u64 {
    let mut sums = products(&last_stripe(bytes), last_key);
    let (stripes, _) = bytes[..bytes.len().saturating_sub(1)].as_chunks();
    // Whether a short frame has a stripe before its last is a coin toss. A key's own bytes add nothing.
    let nothing = keys[0].map(u64::to_le_bytes);
    let first =
        select_unpredictable(stripes.is_empty(), nothing.as_flattened(), stripes.as_flattened());
    let first = products(first.first_chunk().expect("both have a stripe"), &keys[0]);
    sums = std::array::from_fn(|at| sums[at].wrapping_add(first[at]));
    for (stripe, key) in stripes.get(1..).unwrap_or_default().iter().zip(&keys[1..]) {
        // Or else the compiler vectorises across stripes, with gathers.
        std::hint::black_box(());
        let products = products(stripe, key);
        sums = std::array::from_fn(|at| sums[at].wrapping_add(products[at]));
    }
    sums.into_iter().fold(0, u64::wrapping_add)
}

#[inline(always)]
fn products(stripe: &[u8; STRIPE_BYTES], key: &[u64; WORDS]) -> [u64; WORDS] {
    std::array::from_fn(|at| {
        let word = u64::from_le_bytes(stripe.as_chunks().0[at]) ^ key[at];
        (word & 0xffff_ffff) * (word >> 32)
    })
}

/// It overlaps the one before it. Where there is less than a stripe, its own halves overlap.
#[inline(always)]
fn last_stripe(bytes: &[u8]) -> [u8; STRIPE_BYTES] {
    const HALF: usize = STRIPE_BYTES / 2;
    let (mut stripe, end) = ([0; STRIPE_BYTES], &bytes[bytes.len().saturating_sub(STRIPE_BYTES)..]);
    match (end.first_chunk::<HALF>(), end.last_chunk::<HALF>()) {
        (Some(first), Some(last)) => stripe.copy_from_slice([*first, *last].as_flattened()),
        _ => stripe[..bytes.len()].copy_from_slice(bytes),
    }
    stripe
}
