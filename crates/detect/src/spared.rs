//! The frames of a range that match a flood and were accepted. Honest traffic to a flooded prefix can be most of them.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MASK_BITS: u64 = 24;
/// No range has so many frames.
const MOST_OFFSET: u64 = MASK_BITS << (u64::BITS as u64 - MASK_BITS);

/// Ascending offsets, in under three bits each where they are dense. It is written as a plain list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spared {
    /// Each has the number of a stretch of offsets, and below that a bit for each of them.
    words: Vec<u64>,
}

impl Spared {
    pub fn from_words(words: Vec<u64>) -> Self {
        Self { words }
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    pub fn shrink_to_fit(&mut self) {
        self.words.shrink_to_fit();
    }

    pub fn has(&self, offset: u64) -> bool {
        let at = self.words.binary_search_by_key(&(offset / MASK_BITS), |word| word >> MASK_BITS);
        at.is_ok_and(|at| self.words[at] >> (offset % MASK_BITS) & 1 != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.words.iter().flat_map(|word| {
            let bits = (0..MASK_BITS).filter(move |bit| word >> bit & 1 != 0);
            bits.map(move |bit| (word >> MASK_BITS) * MASK_BITS + bit)
        })
    }
}

/// The offsets must follow those that it has.
impl Extend<u64> for Spared {
    #[inline]
    fn extend<I: IntoIterator<Item = u64>>(&mut self, offsets: I) {
        for offset in offsets.into_iter().filter(|it| *it < MOST_OFFSET) {
            let (stretch, bit) = (offset / MASK_BITS, 1 << (offset % MASK_BITS));
            match self.words.last_mut() {
                Some(last) if *last >> MASK_BITS == stretch => *last |= bit,
                _ => self.words.push(stretch << MASK_BITS | bit),
            }
        }
    }
}

impl Serialize for Spared {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.iter().count()))?;
        self.iter().try_for_each(|offset| list.serialize_element(&offset))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Spared {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut offsets, mut spared) = (Vec::<u64>::deserialize(deserializer)?, Self::default());
        offsets.sort_unstable();
        spared.extend(offsets);
        spared.shrink_to_fit();
        Ok(spared)
    }
}

#[test]
fn it_is_the_list_that_it_is_written_as() {
    let offsets = Vec::from_iter((0..9_000).filter(|it| it % 7 != 3).chain([1 << 20, 1 << 44]));
    let text = serde_json::to_string(&offsets).unwrap();
    let spared: Spared = serde_json::from_str(&text).unwrap();
    assert_eq!(serde_json::to_string(&spared).unwrap(), text);
    assert!(
        (0..9_100).chain([1 << 44, u64::MAX]).all(|it| spared.has(it) == offsets.contains(&it))
    );
    assert!(spared.bytes() < offsets.len() / 2);
}
