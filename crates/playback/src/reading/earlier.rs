//! The digest in the file marks of 0.1.0, so that its files can be resumed.

use seine_capture::Frame;
use seine_model::GOLDEN_RATIO;

/// Mixes in a frame's time, lengths, bytes 16 to 64 and last 16 bytes.
pub fn fold(digest: u64, frame: &Frame) -> u64 {
    let data = frame.data;
    let lengths = u64::from(frame.wire_len) << 32 | data.len() as u64;
    let [a, b] = match data.len() {
        ..48 => sums_of_runt(data),
        len => sums(&data[len.min(64) - 48..][..48], &data[len - 16..]),
    };
    let product =
        u128::from(a ^ frame.time ^ GOLDEN_RATIO) * u128::from(b ^ lengths ^ !GOLDEN_RATIO);
    (digest.rotate_left(29) ^ product as u64).wrapping_add((product >> 64) as u64)
}

/// Of the even words, and of the odd.
fn sums(headers: &[u8], last: &[u8]) -> [u64; 2] {
    let word = |bytes: &[u8], at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
    let sum = |at| {
        let sum = word(headers, at).wrapping_add(word(headers, at + 2));
        sum.wrapping_add(word(headers, at + 4)).wrapping_add(word(last, at).rotate_left(7))
    };
    [sum(0), sum(1)]
}

fn sums_of_runt(data: &[u8]) -> [u64; 2] {
    let mut padded = [0; 48];
    padded[..data.len()].copy_from_slice(data);
    sums(&padded, &[0; 16])
}
