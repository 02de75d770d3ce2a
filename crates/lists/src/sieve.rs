//! Bitmaps that turn most keys away with one load, where a binary search of a large list waits for many.

use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use seine_model::{GOLDEN_RATIO, folded_multiply};

const BITS_PER_RECORD: usize = 16;
const LEAST_BITS: usize = 1 << 12;
/// So many stay in the cache, and a large list's own bits do not.
const COARSE_BITS: usize = 1 << 16;

fn bits_for(records: usize) -> usize {
    (records * BITS_PER_RECORD).clamp(LEAST_BITS, 1 << 31).next_power_of_two()
}

/// It has a bit for each value of a key's first bits.
pub struct Sieve {
    words: Box<[u64]>,
    /// The same for fewer of those bits. Real lists leave most of them clear.
    coarse: Box<[u64; COARSE_BITS / 64]>,
    /// For each word, and for their end, how many ranges start before it.
    earlier: Box<[u32]>,
    shift: u32,
}

impl Sieve {
    /// The ranges' starts ascend. If they do not, it lacks some, and takes no longer.
    pub fn new(ranges: impl ExactSizeIterator<Item = RangeInclusive<u32>>) -> Self {
        let (count, bits) = (ranges.len(), bits_for(ranges.len()));
        let (mut words, shift, mut next) = (vec![0; bits / 64], u32::BITS - bits.ilog2(), 0);
        let (mut coarse, mut next_coarse) = (Box::new([0; _]), 0);
        let mut earlier = Vec::with_capacity(words.len() + 1);
        for (nth, range) in (0..).zip(ranges) {
            earlier.resize(earlier.len().max((range.start() >> shift) as usize / 64 + 1), nth);
            fill(&mut words, &range, &mut next);
            fill(&mut coarse[..], &range, &mut next_coarse);
        }
        earlier.resize(words.len() + 1, count as u32);
        Self { words: words.into(), coarse, earlier: earlier.into(), shift }
    }

    #[inline(always)]
    pub fn may_hold(&self, key: u32) -> bool {
        let is_near = has(&self.coarse[..], key >> (u32::BITS - COARSE_BITS.ilog2()));
        is_near & has(&self.words, select_unpredictable(is_near, key >> self.shift, 0))
    }

    /// A few of the ranges, among which is the last that starts at or before the key.
    pub fn near(&self, key: u32) -> Range<usize> {
        let word = (key >> self.shift) as usize / 64;
        self.earlier[word].saturating_sub(1) as usize..self.earlier[word + 1] as usize
    }
}

#[inline(always)]
fn has(words: &[u64], bit: u32) -> bool {
    words[bit as usize / 64] >> (bit % 64) & 1 != 0
}

/// Sets the bits of these keys, from `next` on.
fn fill(words: &mut [u64], keys: &RangeInclusive<u32>, next: &mut u32) {
    let shift = u32::BITS - (64 * words.len()).ilog2();
    for bit in (*next).max(keys.start() >> shift)..=keys.end() >> shift {
        words[bit as usize / 64] |= 1 << (bit % 64);
        *next = bit + 1;
    }
}

/// A Bloom filter, for keys that crowd together. Each has three bits of one word.
pub struct HashedSieve(Box<[u64]>);

impl HashedSieve {
    pub fn new(count: usize, keys: impl Iterator<Item = u64>) -> Self {
        let mut sieve = Self(vec![0; bits_for(count) / 64].into());
        for key in keys {
            let (word, bits) = sieve.place_of(key);
            sieve.0[word] |= bits;
        }
        sieve
    }

    pub fn of_all_keys() -> Self {
        Self([u64::MAX].into())
    }

    #[inline]
    pub fn may_hold(&self, key: u64) -> bool {
        let (word, bits) = self.place_of(key);
        self.0[word] & bits == bits
    }

    #[inline]
    fn place_of(&self, key: u64) -> (usize, u64) {
        let hash = folded_multiply(key, GOLDEN_RATIO);
        let bits = [0, 6, 12].into_iter().fold(0, |bits, at| bits | 1 << ((hash >> at) % 64));
        ((hash >> 32) as usize & (self.0.len() - 1), bits)
    }
}

/// A name's key, which is the same in either case. It reads only the name's two ends.
#[inline]
pub fn key_of_name(name: &[u8]) -> u64 {
    const CASE: u64 = u64::from_le_bytes([b'a' - b'A'; 8]);
    let [first, last] = match (name.first_chunk(), name.last_chunk()) {
        (Some(first), Some(last)) => [*first, *last].map(u64::from_le_bytes),
        _ => [name.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)); 2],
    };
    folded_multiply((first | CASE) ^ GOLDEN_RATIO, last | CASE).wrapping_add(name.len() as u64)
}

#[test]
fn a_list_finds_each_edge_of_its_entries_through_it() {
    let feed = "10.0.0.1\n10.0.0.0/9\n10.64.0.0/12\n10.200.0.0/30\n0.0.0.0/20\n255.255.255.255\n128.0.0.0/2\n";
    let prefixes = Vec::from_iter(feed.lines().map(|it| match it.parse::<ipnet::IpNet>() {
        Ok(prefix) => prefix,
        Err(_) => it.parse::<std::net::IpAddr>().unwrap().into(),
    }));
    let list = crate::Feed::read(feed.as_bytes(), None).unwrap().list;
    let edges = (0..1 << 16).flat_map(|block: u32| [0, 1, 0xffff].map(|low| block << 16 | low));
    for addr in edges.map(|bits| std::net::IpAddr::V4(bits.into())) {
        let holding = prefixes.iter().filter(|prefix| prefix.contains(&addr));
        assert_eq!(list.prefix_of(addr), holding.max_by_key(|it| it.prefix_len()).copied());
    }
    let sieve = Sieve::new([5..=5, u32::MAX..=u32::MAX].into_iter());
    assert_eq!([5, 1 << 31, u32::MAX].map(|key| sieve.may_hold(key)), [true, false, true]);
}
