//! How a frame is known again: by digests of all its bytes.

mod last_second;
mod nh;

use std::ops::RangeInclusive;

use seine_model::{GOLDEN_RATIO, Time, with_wide_vectors};

pub use self::last_second::{LastSecond, Tail};
use self::nh::{BLOCK_BYTES, KEYS, Keys, nh};
use crate::Frame;

const NANOS_MASK: u64 = 1_023;

/// Neither depends on the file's format or compression. They are stored, so they must never change.
#[derive(Clone, Copy, Debug)]
pub struct Digests {
    pub exact: u64,
    /// Its lowest bits are the stamp's nanoseconds. The others are the same in a copy whose stamps
    /// were cut to microseconds.
    coarse: u64,
    micros: u64,
}

impl Digests {
    #[inline]
    pub fn of(frame: &Frame) -> Self {
        with_wide_vectors(
            #[inline(always)]
            || Self::by(&KEYS, frame),
        )
    }

    /// Visits those of each frame, in order.
    #[inline(always)]
    pub fn of_each(frames: &[Frame], mut visit: impl FnMut(Self)) {
        with_wide_vectors(
            #[inline(always)]
            || {
                let keys = &*KEYS;
                for frame in frames {
                    visit(Self::by(keys, frame));
                }
            },
        );
    }

    #[inline(always)]
    fn by(keys: &Keys, frame: &Frame) -> Self {
        let (shape, micros) =
            (u64::from(frame.link) << 32 | u64::from(frame.wire_len), micros(frame.time));
        let head = |time| [time, shape, frame.data.len() as u64].into_iter().fold(0, fold_digest);
        let mut digests = [frame.time, micros].map(head);
        for block in frame.data.chunks(BLOCK_BYTES) {
            let block = nh(keys, block);
            digests = digests.map(|digest| fold_digest(digest, block));
        }
        let [exact, coarse] = digests;
        Self { exact, coarse: coarse & !NANOS_MASK | (frame.time % 1_000), micros }
    }

    /// The coarse digests that a copy of this frame can have. Two stamps that differ are of one
    /// frame only if one is the other cut to microseconds.
    fn copies(self) -> [RangeInclusive<u64>; 2] {
        let cut = self.coarse & !NANOS_MASK;
        [cut..=cut, self.coarse..=if self.coarse == cut { cut | NANOS_MASK } else { self.coarse }]
    }
}

/// A stamp as plain pcap keeps it.
#[inline(always)]
pub fn micros(time: Time) -> u64 {
    time / 1_000
}

/// A change of either argument alone always changes the result.
#[inline(always)]
pub fn fold_digest(digest: u64, word: u64) -> u64 {
    (digest.rotate_left(29) ^ word).wrapping_mul(GOLDEN_RATIO)
}

/// Frames of one repeated byte are the hard case for a sum.
#[test]
fn no_two_lengths_or_changed_bits_share_a_digest() {
    let mut seen = std::collections::HashSet::new();
    let digest = |data: &[u8]| {
        Digests::of(&Frame { time: 1, link: 1, data, wire_len: 300, next_time: None }).exact
    };
    for len in (0..200).chain([1514, BLOCK_BYTES, BLOCK_BYTES + 1, 2 * BLOCK_BYTES + 70]) {
        let mut data = vec![0; len];
        assert!(seen.insert(digest(&data)));
        for bit in 0..8 * len {
            data[bit / 8] = 1 << (bit % 8);
            assert!(seen.insert(digest(&data)), "{len} {bit}");
            data[bit / 8] = 0;
        }
    }
}

/// They are stored. This sum was worked out apart from this code.
#[test]
fn the_digests_of_all_lengths_are_as_they_were() {
    let data = Vec::from_iter((0..5000_u32).map(|nth| (nth * nth / 7) as u8));
    let frame = |len| Frame {
        time: 1_234_567,
        link: 1,
        data: &data[..len],
        wire_len: 300,
        next_time: None,
    };
    let (frames, mut sum) = (Vec::from_iter((0..data.len()).map(frame)), 0);
    Digests::of_each(&frames, |digests| sum = fold_digest(sum, digests.exact));
    assert_eq!(sum, 0x486e_2280_ec7e_b5fd);
}
