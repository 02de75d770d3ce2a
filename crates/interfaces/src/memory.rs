//! How large a capture's ring is.

use std::fs;
use std::ops::RangeInclusive;

/// A ring is made of blocks. One must hold the 64 KiB that offload makes of a frame.
pub const BLOCK_BYTES: usize = 128 << 10;
/// The least and the most that a ring can have. The kernel counts a socket's in 32 bits.
pub const RING_BYTES: RangeInclusive<u64> = 1 << 20..=(4 << 30) - BLOCK_BYTES as u64;
/// A large ring can take seconds to allocate, so a capture starts on one of this size. No default
/// is less. As a socket's, it lasts 15 s under light traffic.
pub const FIRST_RING_BYTES: u64 = 96 << 20;
/// Lasts 18 s at 50,000 frames of 900 bytes a second, and 12 s if they all have 1,500.
const MOST_DEFAULT_BYTES: u64 = 1 << 30;

/// The size of each of so many rings, unless the user has chosen one. Together they take at most a
/// quarter of the free memory, since the kernel can never page them out.
pub fn default_ring_bytes(rings: usize, limit_bytes: u64) -> u64 {
    let available_kib = fs::read_to_string("/proc/meminfo").ok().and_then(|text| {
        text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    });
    let share = (available_kib.unwrap_or(0) << 10).min(limit_bytes) / 4 / rings.max(1) as u64;
    (1 << share.max(1).ilog2()).clamp(FIRST_RING_BYTES, MOST_DEFAULT_BYTES)
}
