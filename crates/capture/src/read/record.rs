//! What the parsers of both file formats share.

use seine_model::Time;

use crate::Frame;
use crate::clock::{Clock, is_jump};

/// A longer record is taken for damage. This also bounds the read buffer.
pub const MAX_RECORD_BYTES: u32 = 16 << 20;

/// A frame's header, and where its bytes are.
#[derive(Clone, Copy, Default)]
pub struct Record {
    pub time: Time,
    pub link: u16,
    pub wire_len: u32,
    pub data_at: usize,
    pub data_len: u32,
    /// See [`crate::Part::joined_after`]. Only its file knows it.
    pub joined_after: u32,
}

impl Record {
    #[inline(always)]
    pub fn data(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.data_at..][..self.data_len as usize]
    }

    #[inline(always)]
    pub fn frame<'a>(self, data: &'a [u8], next_time: Option<Time>) -> Frame<'a> {
        let Self { time, link, wire_len, .. } = self;
        Frame { time, link, data, wire_len, next_time }
    }

    /// This frame's `next_time`. Damage often reads as a few frames with random stamps before it
    /// is noticed, and those must not bear each other out.
    #[inline(always)]
    pub fn witness(self, next: &Self) -> Time {
        let is_noise = is_jump(self.time, next.time) && !(self.is_sound() && next.is_sound());
        if is_noise { Frame::NO_NEXT } else { next.time }
    }

    fn is_sound(&self) -> bool {
        (1..=self.wire_len).contains(&self.data_len) && self.wire_len <= MAX_RECORD_BYTES
    }

    /// Moves the clock on, as the frame will move its source's.
    #[inline(always)]
    pub fn pass(self, next_time: Option<Time>, clock: &mut Option<Clock>) {
        if let Some(clock) = clock
            && let Ok(time) = clock.admit_from(0, &self.frame(&[], next_time))
        {
            clock.stamp(time);
        }
    }
}

/// What the unread bytes begin with.
pub enum Parsed {
    Frame {
        record: Record,
        bytes: usize,
    },
    Other {
        bytes: usize,
    },
    /// The header of another capture, as `cat` and `zcat` leave it.
    NextCapture,
    Incomplete,
    Damaged(&'static str),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct ByteOrder {
    is_big: bool,
}

impl ByteOrder {
    /// The order in which the word at `at` reads as `magic`, if any.
    pub fn of(bytes: &[u8], at: usize, magic: u32) -> Option<Self> {
        let both = [Self { is_big: false }, Self { is_big: true }];
        both.into_iter().find(|order| order.u32(bytes, at) == Some(magic))
    }

    pub fn u16(self, bytes: &[u8], at: usize) -> Option<u16> {
        self.read(bytes, at).map(u16::from_le_bytes)
    }

    #[inline(always)]
    pub fn u32(self, bytes: &[u8], at: usize) -> Option<u32> {
        let word = u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?);
        Some(if self.is_big { word.swap_bytes() } else { word })
    }

    pub fn i64(self, bytes: &[u8], at: usize) -> Option<i64> {
        self.read(bytes, at).map(i64::from_le_bytes)
    }

    fn read<const N: usize>(self, bytes: &[u8], at: usize) -> Option<[u8; N]> {
        let mut number = *bytes.get(at..)?.first_chunk()?;
        if self.is_big {
            number.reverse();
        }
        Some(number)
    }
}
