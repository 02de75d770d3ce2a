//! What many entries of one table have in common, and how that is learned from a sample.

use serde::{Deserialize, Serialize};

use crate::{Entry, Key, MOST_ENTRY_BYTES, Stem};

/// The bytes of an entry that its type leaves open, the first lowest.
#[derive(Clone, Copy, Default)]
pub struct Extras {
    pub bytes: u128,
    pub len: u8,
}

impl Extras {
    pub const MOST: u8 = 15;

    #[inline]
    pub fn start_with(self, other: Self) -> bool {
        self.len >= other.len && low_bytes(self.bytes, other.len) == other.bytes
    }
}

#[inline(always)]
pub fn low_bytes(bytes: u128, len: u8) -> u128 {
    /// A shift of two words by a variable takes several times as long.
    static MASKS: [u128; 16] = {
        let (mut all, mut len) = ([0; 16], 0);
        while len < all.len() {
            (all[len], len) = (!(u128::MAX << (8 * len)), len + 1);
        }
        all
    };
    bytes & MASKS[usize::from(len % 16)]
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Byte {
    Is(u8),
    OfStem(u8),
    Extra,
}

impl Byte {
    #[inline(always)]
    fn given(self, stem: Stem) -> Option<u8> {
        match self {
            Self::Is(byte) => Some(byte),
            Self::OfStem(nth) => Some(stem[usize::from(nth)]),
            Self::Extra => None,
        }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowType {
    pub table: u64,
    pub lifetime: u64,
    key: Vec<Byte>,
    item: Vec<Byte>,
}

impl RowType {
    /// The type of the commonest entries, if it fits at least so many. A byte is fixed if three in
    /// four of them agree on it.
    pub fn learned(sample: &[Entry], least: usize) -> Option<Self> {
        let class = |it: &Entry| (it.key.table, it.lifetime, it.key.bytes.len(), it.item.len());
        let usual @ (table, lifetime, key_len, item_len) = commonest(sample.iter().map(class))?;
        let mut alike = Vec::from_iter(sample.iter().filter(|it| class(it) == usual));
        let mut key = Vec::new();
        for at in 0..key_len + item_len {
            let own = |it: &Entry| *it.key.bytes.get(at).unwrap_or_else(|| &it.item[at - key_len]);
            let agrees = |byte: Byte, it: &Entry| byte.given(it.key.stem) == Some(own(it));
            let constant = Byte::Is(commonest(alike.iter().map(|it| own(it)))?);
            let choices = [constant, Byte::OfStem(0), Byte::OfStem(1), Byte::OfStem(2)];
            let counted =
                choices.map(|byte| (alike.iter().filter(|it| agrees(byte, it)).count(), byte));
            let (count, byte) = counted.into_iter().max_by_key(|(count, _)| *count)?;
            let is_fixed = 4 * count >= 3 * alike.len() && count >= least;
            alike.retain(|it| !is_fixed || agrees(byte, it));
            key.push(if is_fixed { byte } else { Byte::Extra });
        }
        let item = key.split_off(key_len);
        Some(Self { table, lifetime, key, item }).filter(|it| alike.len() >= least && it.is_sound())
    }

    fn bytes(&self) -> impl Iterator<Item = Byte> {
        self.key.iter().chain(&self.item).copied()
    }

    pub fn extra_bytes(&self) -> usize {
        self.bytes().filter(|&byte| byte == Byte::Extra).count()
    }

    pub fn is_sound(&self) -> bool {
        self.extra_bytes() <= Extras::MOST.into()
            && self.bytes().count() <= MOST_ENTRY_BYTES
            && !self.bytes().any(|byte| matches!(byte, Byte::OfStem(3..)))
    }

    /// `None` if the key is of another type.
    #[inline(always)]
    pub fn extras_of_key(&self, key: Key) -> Option<Extras> {
        (key.table == self.table).then_some(())?;
        gather(&self.key, key.bytes, key.stem, Extras::default())
    }

    #[inline]
    pub fn extras_of(&self, entry: &Entry) -> Option<Extras> {
        (entry.lifetime == self.lifetime).then_some(())?;
        gather(&self.item, entry.item, entry.key.stem, self.extras_of_key(entry.key)?)
    }

    /// The entry that a row of this type stands for.
    pub fn entry<'a>(
        &self,
        (stem, extras, time): (Stem, Extras, u64),
        room: &'a mut [u8; MOST_ENTRY_BYTES],
    ) -> Entry<'a> {
        let mut extras = extras.bytes.to_le_bytes().into_iter();
        for (place, byte) in room.iter_mut().zip(self.bytes()) {
            *place = byte.given(stem).or_else(|| extras.next()).unwrap_or(0);
        }
        let (bytes, rest) = room.split_at(self.key.len());
        let key = Key { table: self.table, stem, bytes };
        Entry { key, item: &rest[..self.item.len()], time, lifetime: self.lifetime }
    }
}

#[inline]
fn gather(expected: &[Byte], bytes: &[u8], stem: Stem, mut extras: Extras) -> Option<Extras> {
    (expected.len() == bytes.len()).then_some(())?;
    for (expected, &byte) in expected.iter().zip(bytes) {
        match expected.given(stem) {
            Some(given) => (given == byte).then_some(())?,
            None => {
                extras.bytes |= u128::from(byte) << (8 * extras.len);
                extras.len += 1;
            }
        }
    }
    Some(extras)
}

fn commonest<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.chunk_by(T::eq).max_by_key(|equal| equal.len()).map(|equal| equal[0])
}
