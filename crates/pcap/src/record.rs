//! What the parsers of both file formats share.

use seine_model::Time;

use seine_capture::Frame;
use seine_capture::is_jump;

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
    /// See [`seine_capture::Part::joined_after`]. Only its file knows it.
    pub joined_after: u32,
}

impl Record {
    #[inline(always)]
    pub fn data(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.data_at..][..self.data_len as usize]
    }

    /// Where its bytes end in the buffer.
    #[inline(always)]
    pub fn end(self) -> usize {
        self.data_at + self.data_len as usize
    }

    #[inline(always)]
    pub fn frame<'a>(self, data: &'a [u8], next_time: Option<Time>) -> Frame<'a> {
        let Self { time, link, wire_len, .. } = self;
        Frame { time, link, data, wire_len, next_time }
    }

    /// This frame's `next_time`.
    #[inline(always)]
    pub fn witness(self, next: &Self) -> Time {
        let is_sound = |it: &Self| is_sound(it.data_len as usize, it.wire_len);
        unless_noise(self.time, next.time, || is_sound(&self) && is_sound(next))
    }
}

/// The same for frames that have left their file's buffer.
pub fn witness(frame: &Frame, next: &Frame) -> Time {
    let are_sound = || [frame, next].iter().all(|it| is_sound(it.data.len(), it.wire_len));
    unless_noise(frame.time, next.time, are_sound)
}

/// Damage often reads as a few frames with random stamps before it is noticed, and those must not
/// bear each other out.
#[inline(always)]
fn unless_noise(time: Time, next_time: Time, are_sound: impl Fn() -> bool) -> Time {
    if is_jump(time, next_time) && !are_sound() { Frame::NO_NEXT } else { next_time }
}

fn is_sound(data_len: usize, wire_len: u32) -> bool {
    (1..=wire_len as usize).contains(&data_len) && wire_len <= MAX_RECORD_BYTES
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
    /// So many bytes that end in zeros, as a loss of power leaves them.
    Blank(usize),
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
