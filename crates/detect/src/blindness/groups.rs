//! Address pairs fall into groups, which overload sheds whole. All taps agree on them.

use std::fmt;
use std::hash::Hasher;

use seine_batch::Sharder;
use seine_model::Addr;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use siphasher::sip::SipHasher13;

pub type Group = u8;
pub const GROUPS: usize = 1 << Group::BITS;

/// Maps an unordered address pair to its group.
#[derive(Clone, Copy, Debug)]
pub struct Grouper(Sharder);

impl Grouper {
    pub fn new(key: u64) -> Self {
        Self(Sharder::new(key, GROUPS as u16))
    }

    /// Receipts show the key, so it must not give the cluster's secret away.
    pub fn key_of(secret: u64) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(secret, 0);
        hasher.write(b"groups of address pairs");
        hasher.finish()
    }

    /// Frames with no addresses are in the last group.
    #[inline(always)]
    pub fn group(&self, pair: Option<(Addr, Addr)>) -> Group {
        let Some((a, b)) = pair else { return Group::MAX };
        self.0.shard(a, b) as Group
    }
}

/// A set of groups. In text it is 64 hexadecimal digits, in which group 0 is the lowest bit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Groups([u64; GROUPS / 64]);

impl Groups {
    pub const NONE: Self = Self([0; GROUPS / 64]);
    pub const ALL: Self = Self([u64::MAX; GROUPS / 64]);

    /// This one and all later ones.
    #[inline]
    pub fn starting_at(first: Group) -> Self {
        let from = |word: usize| u32::from(first).saturating_sub(64 * word as u32);
        Self(std::array::from_fn(|word| u64::MAX.checked_shl(from(word)).unwrap_or(0)))
    }

    #[inline]
    pub fn has(&self, group: Group) -> bool {
        self.0[usize::from(group / 64)] >> (group % 64) & 1 != 0
    }

    #[inline]
    pub fn insert(&mut self, group: Group) {
        self.0[usize::from(group / 64)] |= 1 << (group % 64);
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    pub fn with(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn iter(self) -> impl Iterator<Item = Group> {
        (0..=Group::MAX).filter(move |&group| self.has(group))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut words = [0; GROUPS / 64];
        for (nth, word) in words.iter_mut().rev().enumerate() {
            *word = u64::from_str_radix(text.get(16 * nth..16 * (nth + 1))?, 16).ok()?;
        }
        (text.len() == GROUPS / 4).then_some(Self(words))
    }
}

impl FromIterator<Group> for Groups {
    fn from_iter<I: IntoIterator<Item = Group>>(groups: I) -> Self {
        let mut set = Self::default();
        groups.into_iter().for_each(|group| set.insert(group));
        set
    }
}

impl fmt::Debug for Groups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().rev().try_for_each(|word| write!(f, "{word:016x}"))
    }
}

impl Serialize for Groups {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(&format_args!("{self:?}")),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Groups {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        Self::parse(&String::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("`groups` must be 64 hexadecimal digits"))
    }
}
