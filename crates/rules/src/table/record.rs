//! What a family holds for one key: a head, the key, and then words. Each table has some of the words
//! as its [entry](super::Entry). A record has only the stretch of them that it has needed.

use std::mem::offset_of;
use std::ops::Range;
use std::ptr::null_mut;

use seine_model::Time;

use super::family::Usage;
use super::key::{Key, MAX_KEY_BYTES};
use super::log::Found;
use crate::wire::{Padded, load};

pub const HEAD_BYTES: usize = 3;
/// Records start at multiples of this.
pub const UNIT: usize = 2;
pub const WORD_BYTES: usize = 8;
pub const MAX_WORDS: usize = 64;
/// The part of an entry that comes before an item which it holds itself.
pub const INLINE_HEAD_BYTES: usize = 6;

#[derive(Clone, Copy)]
pub struct Head {
    pub first: u8,
    pub words: u8,
    /// With [`Self::MOVED`], so that no key equals that of a record which has moved.
    marked_key_len: u8,
}

impl Head {
    const MOVED: u8 = 0x80;

    #[inline(always)]
    pub fn new(key_len: usize, words: Range<u8>) -> Self {
        Self { first: words.start, words: words.end - words.start, marked_key_len: key_len as u8 }
    }

    #[inline(always)]
    pub fn read(record: &[u8]) -> Self {
        let [first, words, marked_key_len] = load(record);
        Self { first, words, marked_key_len }
    }

    #[inline(always)]
    pub fn write(self, record: &mut [u8]) {
        crate::wire::store(record, [self.first, self.words, self.marked_key_len]);
    }

    #[inline(always)]
    pub fn moved(self) -> Self {
        Self { marked_key_len: self.marked_key_len | Self::MOVED, ..self }
    }

    #[inline(always)]
    pub fn has_moved(self) -> bool {
        self.marked_key_len >= Self::MOVED
    }

    #[inline(always)]
    pub fn key_len(self) -> usize {
        (self.marked_key_len & !Self::MOVED).into()
    }

    #[inline(always)]
    pub fn words_at(self) -> usize {
        HEAD_BYTES + self.key_len()
    }

    #[inline(always)]
    pub fn record_bytes(self) -> usize {
        (self.words_at() + WORD_BYTES * usize::from(self.words)).next_multiple_of(UNIT)
    }

    /// Where the record has this word.
    #[inline(always)]
    pub fn offset_of(self, word: u8) -> usize {
        self.words_at() + WORD_BYTES * usize::from(word - self.first)
    }

    #[inline(always)]
    pub fn word_set(self) -> u64 {
        word_set(self.first, self.words)
    }

    /// Whether this code could have written it. `edges` has a bit where an entry starts, and where the last ends.
    pub fn is_sound(self, edges: u128) -> bool {
        let is_edge = |word: u32| edges.checked_shr(word).is_some_and(|it| it & 1 == 1);
        usize::from(self.marked_key_len) <= MAX_KEY_BYTES
            && self.words > 0
            && is_edge(self.first.into())
            && is_edge(u32::from(self.first) + u32::from(self.words))
    }
}

#[inline(always)]
fn word_set(first: u8, words: u8) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - u32::from(words)) << first
}

/// A record to read. Its bytes are padded.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub head: Head,
    pub bytes: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub fn at(bytes: &'a [u8]) -> Self {
        Self { head: Head::read(bytes), bytes }
    }

    #[inline(always)]
    pub fn key(self) -> Padded<'a> {
        Padded { room: &self.bytes[HEAD_BYTES..], len: self.head.key_len() }
    }

    #[inline(always)]
    pub fn has(self, key: &Key) -> bool {
        usize::from(self.head.marked_key_len) == key.len() && key.starts(&self.bytes[HEAD_BYTES..])
    }

    #[inline(always)]
    pub fn word(self, word: u8) -> u64 {
        u64::from_le_bytes(load(&self.bytes[self.head.offset_of(word)..]))
    }
}

/// Where a key's record lies, if it has one. It holds until that record moves or its family is swept.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub(super) first: u8,
    /// 0 if there is no record.
    pub(super) words: u8,
    /// Where word 0 would be.
    pub(super) origin: *mut u8,
    /// What the times in its words count from.
    pub(super) epoch: Time,
    pub(super) hash: u64,
    /// The first of those of the family's tables.
    pub(super) usage: *mut Usage,
    pub(super) found: Found,
}

// SAFETY: it gives no access by itself. Whoever makes an entry of it must have the family to themselves.
unsafe impl Send for Cursor {}
// SAFETY: as above.
unsafe impl Sync for Cursor {}

impl Cursor {
    /// For machine code that finds an entry's first word.
    pub const FIRST_AT: usize = offset_of!(Self, first);
    pub const WORDS_AT: usize = offset_of!(Self, words);
    pub const ORIGIN_AT: usize = offset_of!(Self, origin);

    pub const NONE: Self = Self {
        first: 0,
        words: 0,
        origin: null_mut(),
        epoch: 0,
        hash: 0,
        usage: null_mut(),
        found: Found { chunk: 0, offset: 0 },
    };

    /// Whether the record has the entry that starts at this word.
    #[inline(always)]
    pub fn has(&self, word: u8) -> bool {
        word.wrapping_sub(self.first) < self.words
    }

    #[inline(always)]
    pub fn has_record(&self) -> bool {
        self.words != 0
    }

    #[inline(always)]
    pub fn forget(&mut self) {
        self.words = 0;
    }

    #[inline(always)]
    pub(super) fn word_set(&self) -> u64 {
        word_set(self.first, self.words)
    }
}
