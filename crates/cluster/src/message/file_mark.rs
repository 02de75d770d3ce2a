//! How a journal knows a file again: by digests of every byte of its frames.

use seine_capture::Frame;
use seine_model::GOLDEN_RATIO;
use serde::{Deserialize, Serialize};

use super::nh::{BLOCK_BYTES, nh};

/// Tells a file from any other, as far as it has been read. Each file of a directory has its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileMark {
    /// The number of its last frame. Numbers run on through the files of a directory.
    #[serde(deserialize_with = "super::number::bounded")]
    pub frames: u64,
    /// How many of those frames came before this file.
    #[serde(default)]
    pub frames_before: u64,
    pub first_digest: u64,
    /// Of all its frames, in order.
    pub digest: u64,
    /// `None` in the marks of 0.1.0, whose digests are of another kind.
    #[serde(default)]
    pub last_digest: Option<u64>,
}

impl FileMark {
    /// The mark of the file after this one, with no frames yet.
    pub fn next(&self) -> Self {
        Self { frames: self.frames, frames_before: self.frames, ..Self::default() }
    }

    pub fn own_frames(&self) -> u64 {
        self.frames.saturating_sub(self.frames_before)
    }

    /// Returns the frame's digest.
    #[inline(always)]
    pub fn add(&mut self, frame: &Frame) -> u64 {
        let digest = frame_digest(frame);
        self.add_digest(digest);
        digest
    }

    #[inline(always)]
    pub fn add_digest(&mut self, digest: u64) {
        if self.frames == self.frames_before {
            self.first_digest = digest;
        }
        self.digest = mix(self.digest, digest);
        self.last_digest = Some(digest);
        self.frames += 1;
    }
}

/// It does not depend on the file's format or compression. It is stored, so it must never change.
#[inline(always)]
pub(crate) fn frame_digest(frame: &Frame) -> u64 {
    let shape = u64::from(frame.link) << 32 | u64::from(frame.wire_len);
    let mut digest = [frame.time, shape, frame.data.len() as u64].into_iter().fold(0, mix);
    for block in frame.data.chunks(BLOCK_BYTES) {
        digest = mix(digest, nh(block));
    }
    digest
}

/// A change of either argument alone always changes the result.
#[inline(always)]
fn mix(digest: u64, word: u64) -> u64 {
    (digest.rotate_left(29) ^ word).wrapping_mul(GOLDEN_RATIO)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: Frame =
        Frame { time: 1, link: 1, data: &[7; 300], wire_len: 300, next_time: None };

    fn digest(frames: &[Frame]) -> u64 {
        let mut mark = FileMark::default();
        for frame in frames {
            mark.add(frame);
        }
        mark.digest
    }

    #[test]
    fn the_digest_is_stable_and_sees_all_of_a_frame_and_the_order() {
        assert_eq!(digest(&[FRAME, FRAME]), 0x7563_283a_6108_6046);
        for other in [
            Frame { time: 2, ..FRAME },
            Frame { link: 2, ..FRAME },
            Frame { wire_len: 301, ..FRAME },
        ] {
            assert_ne!(digest(&[FRAME, other]), digest(&[other, FRAME]));
        }
    }

    /// Frames of one repeated byte are the hard case for a sum.
    #[test]
    fn no_two_lengths_or_changed_bits_share_a_digest() {
        let mut seen = std::collections::HashSet::new();
        for len in (0..200).chain([1514, BLOCK_BYTES, BLOCK_BYTES + 1, 2 * BLOCK_BYTES + 70]) {
            let mut data = vec![0; len];
            assert!(seen.insert(digest(&[Frame { data: &data, ..FRAME }])));
            for bit in 0..8 * len {
                data[bit / 8] = 1 << (bit % 8);
                assert!(seen.insert(digest(&[Frame { data: &data, ..FRAME }])), "{len} {bit}");
                data[bit / 8] = 0;
            }
        }
    }
}
