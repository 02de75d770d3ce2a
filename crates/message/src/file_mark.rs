//! How a journal knows a file again: by digests of every byte of its frames.

use seine_capture::{Digests, Frame, fold_digest};
use serde::{Deserialize, Serialize};

/// Tells a file from any other, as far as it has been read. Each file of a directory has its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMark {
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

    #[inline(always)]
    pub fn add(&mut self, frame: &Frame) -> Digests {
        let digests = Digests::of(frame);
        self.add_digests(&[digests.exact]);
        digests
    }

    /// Those of the next frames.
    #[inline(always)]
    pub fn add_digests(&mut self, digests: &[u64]) {
        if self.frames == self.frames_before {
            self.first_digest = digests.first().copied().unwrap_or(self.first_digest);
        }
        self.digest = digests.iter().copied().fold(self.digest, fold_digest);
        self.last_digest = digests.last().copied().or(self.last_digest);
        self.frames += digests.len() as u64;
    }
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
}
