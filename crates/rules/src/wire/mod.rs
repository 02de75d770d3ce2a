//! Values as the evaluator holds them, and the one encoding that keys, members and updates share.

mod buffer;
mod short;

use seine_model::{Addr, put_varint, take_varint};

pub use self::buffer::{Buffer, Padded, Pen, load, load_first, load_last, store};
pub use self::short::{copy, equal_lanes, lanes_with, starts_with};

/// An address, an `i64` in the low half, or a range of [`Texts`]. Zero is each type's default.
pub type Word = u128;

#[inline]
pub fn int(word: Word) -> i64 {
    word as i64
}

#[inline]
pub fn word(int: i64) -> Word {
    (int as u64).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Repr {
    Addr,
    Text,
    Int,
}

/// Saved rule state, or an update, that cannot be read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("rule state or an update is malformed, or was made under other rules")]
    Malformed,
    #[error("rule state has format version {0}, which this build cannot read")]
    Version(u8),
}

/// The bytes of all texts that the handlers of one batch use.
#[derive(Default)]
pub struct Texts(Buffer);

impl Texts {
    pub fn clear(&mut self) {
        self.0.truncate(0);
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn add(&mut self, text: &[u8]) -> Word {
        if text.is_empty() {
            return 0;
        }
        let start = self.0.len();
        self.0.extend(text);
        Self::range(start, self.0.len())
    }

    #[inline]
    pub fn get(&self, text: Word) -> &[u8] {
        self.padded(text).bytes()
    }

    #[inline(always)]
    pub fn padded(&self, text: Word) -> Padded<'_> {
        Padded { len: (text >> 64) as usize - text as usize, ..self.0.since(text as usize) }
    }

    /// The first `len` bytes of `text`.
    pub fn prefix(text: Word, len: usize) -> Word {
        Self::range(text as usize, text as usize + len)
    }

    /// The last `len` bytes of `text`.
    pub fn suffix(text: Word, len: usize) -> Word {
        let end = (text >> 64) as usize;
        Self::range(end - len, end)
    }

    pub fn lowercase(&mut self, text: Word) -> Word {
        let start = self.0.len();
        self.0.repeat(text as usize..(text >> 64) as usize).make_ascii_lowercase();
        Self::range(start, self.0.len())
    }

    fn range(start: usize, end: usize) -> Word {
        (end as Word) << 64 | start as Word
    }
}

const NO_ADDR: u8 = 0;
pub const IPV4: u8 = 4;
pub const IPV6: u8 = 6;

pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The bytes that are still to be decoded.
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    #[inline(always)]
    pub(crate) fn value(&mut self, repr: Repr, texts: &mut Texts) -> Result<Word, StateError> {
        match repr {
            Repr::Addr => self.addr(),
            Repr::Text => Ok(texts.add(self.bytes()?)),
            Repr::Int => self.int().map(word),
        }
    }

    /// Takes the next value if it is 0, which is written alike for all kinds.
    #[inline(always)]
    pub fn skips_zero(&mut self) -> bool {
        self.0.strip_prefix(&[0]).map(|rest| self.0 = rest).is_some()
    }

    #[inline(always)]
    pub fn addr(&mut self) -> Result<Word, StateError> {
        if let [IPV4, a, b, c, d, ref rest @ ..] = *self.0 {
            self.0 = rest;
            return Ok(Addr::v4(u32::from_be_bytes([a, b, c, d])).0);
        }
        let (addr, len) = match self.0 {
            [IPV6, rest @ ..] => (rest.first_chunk().map(|it| Word::from_be_bytes(*it)), 17),
            [NO_ADDR, ..] => (Some(0), 1),
            _ => (None, 0),
        };
        addr.inspect(|_| self.0 = &self.0[len..]).ok_or(StateError::Malformed)
    }

    /// A value's encoding.
    pub fn word(&mut self, repr: Repr) -> Result<&'a [u8], StateError> {
        let before = self.0;
        match repr {
            Repr::Text => _ = self.bytes()?,
            _ => _ = self.value(repr, &mut Texts::default())?,
        }
        Ok(&before[..before.len() - self.0.len()])
    }

    #[inline(always)]
    pub fn int(&mut self) -> Result<i64, StateError> {
        self.varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, StateError> {
        take_varint(&mut self.0).ok_or(StateError::Malformed)
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'a [u8], StateError> {
        let len = self.varint()?;
        self.take(len as usize)
    }

    #[inline(always)]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], StateError> {
        self.0.split_off(..len).ok_or(StateError::Malformed)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], StateError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(StateError::Malformed)?;
        self.0 = rest;
        Ok(*array)
    }
}
