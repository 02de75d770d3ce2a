//! One key and what it holds.
//!
//! Most keys are seen once: a spoofed source, a mistyped password. So a key with one item is
//! stored flat, in 24 bytes for IPv4, and only a second item brings a collection.

use seine_model::{Time, prefetch_whole};

use super::Spec;
use super::counter::{self, Counter};
use super::members::Members;
use super::query::{Padded, equal};

/// Fits the keys and items of the built-in scan rules, for IPv4 and for IPv6.
const SMALL_BYTES: usize = 14;
const MEDIUM_BYTES: usize = 40;
const BLOB_BYTES: usize = 22;

/// The times from `first` on.
#[derive(Clone, Copy)]
pub struct Window {
    pub first: Time,
}

impl Window {
    #[inline]
    pub fn holds(self, time: Time) -> bool {
        time >= self.first
    }
}

pub struct Entry {
    /// Nothing in the entry is newer.
    pub time: Time,
    body: Body,
}

/// In the flat forms, the item follows the key.
enum Body {
    /// The key's length is in the high half of `lens`, and the item's in the low half.
    Small {
        lens: u8,
        bytes: [u8; SMALL_BYTES],
    },
    Medium {
        key_len: u8,
        item_len: u8,
        bytes: Box<[u8; MEDIUM_BYTES]>,
    },
    Large(Box<Large>),
}

struct Large {
    key: Blob,
    contents: Contents,
}

pub enum Contents {
    One(Blob),
    Members(Members),
    Counter(Counter),
}

pub enum Items<'a> {
    One(&'a [u8]),
    Members(&'a Members),
    Counter(&'a Counter),
}

const _: () = assert!(size_of::<Entry>() == 24);

impl Entry {
    #[inline(always)]
    pub fn new(time: Time, joined: Padded, key_len: usize) -> Self {
        let (short_key_len, item_len) = (key_len as u8, (joined.len - key_len) as u8);
        let body = match joined.len {
            0..=SMALL_BYTES => {
                Body::Small { lens: short_key_len << 4 | item_len, bytes: joined.array() }
            }
            len if len <= MEDIUM_BYTES => {
                Body::Medium { key_len: short_key_len, item_len, bytes: Box::new(joined.array()) }
            }
            _ => {
                let item = Contents::One(Blob::new(joined.skip(key_len)));
                return Self::large(time, &joined.room[..key_len], item);
            }
        };
        Self { time, body }
    }

    pub fn large(time: Time, key: &[u8], contents: Contents) -> Self {
        Self { time, body: Body::Large(Box::new(Large { key: Blob::new(key.into()), contents })) }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        match &self.body {
            Body::Small { lens, bytes } => &bytes[..usize::from(lens >> 4)],
            Body::Medium { key_len, bytes, .. } => &bytes[..usize::from(*key_len)],
            Body::Large(large) => &large.key,
        }
    }

    #[inline(always)]
    pub fn items(&self) -> Items<'_> {
        match &self.body {
            Body::Small { lens, bytes } => {
                Items::One(&bytes[usize::from(lens >> 4)..][..usize::from(lens & 15)])
            }
            Body::Medium { key_len, item_len, bytes } => {
                Items::One(&bytes[usize::from(*key_len)..][..usize::from(*item_len)])
            }
            Body::Large(large) => match &large.contents {
                Contents::One(item) => Items::One(item),
                Contents::Members(members) => Items::Members(members),
                Contents::Counter(counter) => Items::Counter(counter),
            },
        }
    }

    #[inline(always)]
    pub fn has_key(&self, key: &[u8]) -> bool {
        equal(self.key(), key)
    }

    /// Starts to fetch what the entry points to. Returns whether that may point further.
    #[inline]
    pub fn prefetch_body(&self) -> bool {
        match &self.body {
            Body::Small { .. } => {}
            Body::Medium { bytes, .. } => prefetch_whole(&**bytes),
            Body::Large(large) => prefetch_whole(&**large),
        }
        matches!(self.body, Body::Large(_))
    }

    /// Once the body has come, starts to fetch what adding this item reads.
    #[inline]
    pub fn prefetch_items(&self, item: &[u8]) {
        if let Items::Members(members) = self.items() {
            members.prefetch(item);
        }
    }

    #[inline]
    fn contents(&mut self) -> Option<&mut Contents> {
        if let Body::Large(large) = &mut self.body { Some(&mut large.contents) } else { None }
    }

    /// Adds to a set or a counter that is not wholly expired. Returns the new count.
    #[inline]
    pub fn add(&mut self, spec: &Spec, window: Window, now: Time, item: Padded) -> u64 {
        if let Items::One(only) = self.items() {
            let contents = match spec.kind {
                kind if kind.holds_amounts() => self.counter_of(counter::amount(only)),
                _ if equal(only, item.bytes()) => {
                    self.time = now;
                    return 1;
                }
                _ => Contents::Members([(self.time, only)].into_iter().collect()),
            };
            *self = Self::large(now, self.key(), contents);
        }
        self.time = now;
        self.trim(window);
        match self.contents() {
            Some(Contents::Members(members)) => members.add(now, item, spec.keep) as u64,
            Some(Contents::Counter(counter)) => {
                counter.add(spec, now, counter::amount(item.bytes()))
            }
            _ => 1,
        }
    }

    fn counter_of(&self, amount: u64) -> Contents {
        Contents::Counter([(self.time, amount)].into_iter().collect())
    }

    /// Returns whether that leaves the score at zero.
    pub fn lower(&mut self, amount: u64) -> bool {
        if let Items::One(only) = self.items() {
            match counter::amount(only) {
                level if level <= amount => return true,
                level => *self = Self::large(self.time, self.key(), self.counter_of(level)),
            }
        }
        match self.contents() {
            Some(Contents::Counter(counter)) => counter.lower(amount) == 0,
            _ => true,
        }
    }

    /// Returns whether that leaves the set empty.
    pub fn remove(&mut self, member: &[u8]) -> bool {
        match self.contents() {
            Some(Contents::Members(members)) => members.remove(member) == 0,
            _ => matches!(self.items(), Items::One(only) if only == member),
        }
    }

    /// Drops the part of a collection that has left the window.
    #[inline]
    pub fn trim(&mut self, window: Window) {
        match self.contents() {
            Some(Contents::Members(members)) => members.trim(window),
            Some(Contents::Counter(counter)) => counter.trim(window),
            _ => {}
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match &self.body {
            Body::Small { .. } => 0,
            Body::Medium { .. } => MEDIUM_BYTES,
            Body::Large(large) => {
                let contents = match &large.contents {
                    Contents::One(item) => item.heap_bytes(),
                    Contents::Members(members) => members.heap_bytes(),
                    Contents::Counter(counter) => counter.heap_bytes(),
                };
                size_of::<Large>() + large.key.heap_bytes() + contents
            }
        }
    }
}

/// Bytes that need no allocation when they are few.
pub enum Blob {
    Inline { len: u8, bytes: [u8; BLOB_BYTES] },
    Heap(Box<[u8]>),
}

impl Blob {
    #[inline]
    pub fn new(bytes: Padded) -> Self {
        match bytes.len {
            len @ 0..=BLOB_BYTES => Self::Inline { len: len as u8, bytes: bytes.array() },
            _ => Self::Heap(bytes.bytes().into()),
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        if let Self::Heap(bytes) = self { bytes.len() } else { 0 }
    }
}

impl std::ops::Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { len, bytes } => &bytes[..usize::from(*len)],
            Self::Heap(bytes) => bytes,
        }
    }
}
