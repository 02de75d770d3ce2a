//! How a frame is known again: by digests of all its bytes.

mod hash;
mod last_second;
mod nh;

use std::ops::RangeInclusive;

use seine_model::{BURST, Column, GOLDEN_RATIO, Places, Time, places, with_wide_vectors};

pub use self::hash::{frame_hash, hash_frames};
pub use self::last_second::{LastSecond, Tail};
use self::nh::{BLOCK_BYTES, KEYS, Keys, SHORT_BYTES, nh};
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

    #[inline(always)]
    fn by(keys: &Keys, frame: &Frame) -> Self {
        let micros = micros(frame.time);
        let mut digests = heads([frame.time, micros], shape(frame), frame.data.len() as u64);
        for block in frame.data.chunks(BLOCK_BYTES) {
            let block = nh(keys, block);
            digests = digests.map(|digest| fold_digest(digest, block));
        }
        Self::finished(digests, [frame.time, micros])
    }

    #[inline(always)]
    fn finished([exact, coarse]: [u64; 2], [time, micros]: [u64; 2]) -> Self {
        Self {
            exact,
            coarse: coarse & !NANOS_MASK | time.wrapping_sub(micros.wrapping_mul(1_000)),
            micros,
        }
    }

    /// The coarse digests that a copy of this frame can have. Two stamps that differ are of one
    /// frame only if one is the other cut to microseconds.
    fn copies(self) -> [RangeInclusive<u64>; 2] {
        let cut = self.coarse & !NANOS_MASK;
        [cut..=cut, self.coarse..=if self.coarse == cut { cut | NANOS_MASK } else { self.coarse }]
    }
}

/// Those of a burst, in columns.
#[repr(C, align(64))]
pub struct BurstDigests {
    exact: Column,
    coarse: Column,
    micros: Column,
    /// What they are made of.
    time: Column,
    shape: Column,
    bytes: Column,
    sum: Column,
    len: usize,
}

impl BurstDigests {
    pub fn new() -> Box<Self> {
        let [exact, coarse, micros, time, shape, bytes, sum] = [[0; BURST]; _];
        Box::new(Self { exact, coarse, micros, time, shape, bytes, sum, len: 0 })
    }

    /// Takes at most a burst of frames.
    pub fn set(&mut self, frames: &[Frame]) {
        self.len = frames.len();
        let keys = &*KEYS;
        with_wide_vectors(
            #[inline(always)]
            || {
                for (place, frame) in places(frames.len()).zip(frames) {
                    (self.time[place], self.micros[place]) = (frame.time, micros(frame.time));
                    (self.shape[place], self.bytes[place]) =
                        (shape(frame), frame.data.len() as u64);
                }
                // Frames of like lengths take the same branches, so they go together.
                let short = self.with_bytes(SHORT_BYTES, frames.len());
                let of_one_block = self.with_bytes(1..=BLOCK_BYTES, frames.len());
                for place in short {
                    if let data = frames[place].data
                        && SHORT_BYTES.contains(&data.len())
                    {
                        self.sum[place] = nh(keys, data);
                    }
                }
                for place in of_one_block - short {
                    self.sum[place] = nh(keys, frames[place].data);
                }
                for place in places(frames.len()) {
                    let times = [self.time[place], self.micros[place]];
                    let [exact, coarse] = heads(times, self.shape[place], self.bytes[place]);
                    let sum = self.sum[place];
                    let all = Digests::finished(
                        [fold_digest(exact, sum), fold_digest(coarse, sum)],
                        times,
                    );
                    (self.exact[place], self.coarse[place]) = (all.exact, all.coarse);
                }
                for place in Places::all(frames.len()) - of_one_block {
                    let Digests { exact, coarse, .. } = Digests::by(keys, &frames[place]);
                    (self.exact[place], self.coarse[place]) = (exact, coarse);
                }
            },
        );
    }

    #[inline(always)]
    fn with_bytes(&self, bytes: RangeInclusive<usize>, len: usize) -> Places {
        let (least, more) = (*bytes.start() as u64, (bytes.end() - bytes.start()) as u64);
        Places::that(
            len,
            #[inline(always)]
            |place| self.bytes[place].wrapping_sub(least) <= more,
        )
    }

    #[inline(always)]
    pub fn exact(&self) -> &[u64] {
        &self.exact[..self.len]
    }

    fn each(&self) -> impl Iterator<Item = Digests> {
        let get = |at| Digests {
            exact: self.exact[at],
            coarse: self.coarse[at],
            micros: self.micros[at],
        };
        places(self.len).map(get)
    }
}

#[inline(always)]
fn shape(frame: &Frame) -> u64 {
    u64::from(frame.link) << 32 | u64::from(frame.wire_len)
}

/// How both digests begin, from a frame's exact time and its coarse one.
#[inline(always)]
fn heads([exact, coarse]: [u64; 2], shape: u64, bytes: u64) -> [u64; 2] {
    let head = |time| fold_digest(fold_digest(fold_digest(0, time), shape), bytes);
    [head(exact), head(coarse)]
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
    let mut all = BurstDigests::new();
    for burst in frames.chunks(BURST - 1) {
        all.set(burst);
        for (digests, alone) in all.each().zip(burst.iter().map(Digests::of)) {
            assert_eq!((digests.exact, digests.coarse), (alone.exact, alone.coarse));
            sum = fold_digest(sum, digests.exact);
        }
    }
    assert_eq!(sum, 0x486e_2280_ec7e_b5fd);
}
