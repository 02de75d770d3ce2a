//! NH, the hash inside UMAC (RFC 4418): the sum of the products of each word's halves, after a key
//! has masked them. It takes three vector instructions for 64 bytes, and has next to no finish.
//!
//! With random keys, two inputs of one length collide about once in 2^32 times at worst, whichever
//! bytes differ. These keys are fixed, so it is no defence against forgery.

use std::sync::LazyLock;

use seine_model::{split_mix, with_wide_vectors};

const STRIPE_BYTES: usize = 64;
const WORDS: usize = STRIPE_BYTES / 8;
/// Each word of so many bytes has a key of its own.
pub const BLOCK_BYTES: usize = 32 * STRIPE_BYTES;

#[repr(align(64))]
struct Keys([[u64; WORDS]; BLOCK_BYTES / STRIPE_BYTES + 1]);

/// From a small seed, some keys are twice others, and then two changed bits can cancel.
static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let words: [u64; size_of::<Keys>() / 8] = split_mix(u64::from_be_bytes(*b"seine nh"));
    Keys(std::array::from_fn(|stripe| words.as_chunks().0[stripe]))
});

/// For at most [`BLOCK_BYTES`]. It tells apart only inputs of one length.
#[inline(always)]
pub fn nh(bytes: &[u8]) -> u64 {
    let [last_key, keys @ ..] = &KEYS.0;
    with_wide_vectors(
        #[inline(always)]
        move || {
            // The last stripe overlaps the one before it.
            let mut sums = match bytes.last_chunk() {
                Some(last) => products(last, last_key),
                None => products(&short_stripe(bytes), last_key),
            };
            let (stripes, _) = bytes[..bytes.len().saturating_sub(1)].as_chunks();
            for (stripe, key) in stripes.iter().zip(keys) {
                // Or else the compiler vectorises across stripes, with gathers.
                std::hint::black_box(());
                let products = products(stripe, key);
                sums = std::array::from_fn(|at| sums[at].wrapping_add(products[at]));
            }
            sums.into_iter().fold(0, u64::wrapping_add)
        },
    )
}

#[inline(always)]
fn products(stripe: &[u8; STRIPE_BYTES], key: &[u64; WORDS]) -> [u64; WORDS] {
    std::array::from_fn(|at| {
        let word = u64::from_le_bytes(stripe.as_chunks().0[at]) ^ key[at];
        (word & 0xffff_ffff) * (word >> 32)
    })
}

#[inline(always)]
fn short_stripe(bytes: &[u8]) -> [u8; STRIPE_BYTES] {
    const HALF: usize = STRIPE_BYTES / 2;
    let mut stripe = [0; STRIPE_BYTES];
    match (bytes.first_chunk::<HALF>(), bytes.last_chunk::<HALF>()) {
        (Some(first), Some(last)) => stripe.copy_from_slice([*first, *last].as_flattened()),
        _ => stripe[..bytes.len()].copy_from_slice(bytes),
    }
    stripe
}
