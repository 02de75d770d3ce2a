//! How a live frame is known again in another capture of its wire.

use seine_model::{GOLDEN_RATIO, folded_multiply};

use crate::Frame;

/// Reaches to the TCP checksum of IPv6 in a tunnel over IPv6. No capture may cut a frame shorter.
const HASHED_BYTES: usize = 152;
const PREFETCHED_FRAMES: usize = 16;

/// Tells a frame from its neighbours in any capture of one wire. Headers hold checksums and
/// counters, so its first bytes are enough. The result is stored, so it must never change.
#[inline(always)]
pub fn frame_hash(frame: &Frame) -> u32 {
    let fold =
        |sum: u64, word: &[u8; 8]| sum.rotate_left(9).wrapping_add(u64::from_le_bytes(*word));
    let start = frame.wire_len.into();
    let sum = match frame.data.first_chunk::<HASHED_BYTES>() {
        Some(all) => all.as_chunks().0.iter().fold(start, fold),
        None => frame.data.as_chunks().0.iter().chain(frame.data.last_chunk()).fold(start, fold),
    };
    folded_multiply(sum, GOLDEN_RATIO) as u32
}

/// For frames that nothing has touched yet.
pub fn hash_frames(frames: &[Frame], hashes: &mut [u32]) {
    for (place, (hash, frame)) in hashes.iter_mut().zip(frames).enumerate() {
        frames.get(place + PREFETCHED_FRAMES).into_iter().for_each(Frame::prefetch);
        *hash = frame_hash(frame);
    }
}
