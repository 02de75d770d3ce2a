//! A bitmap that turns most keys away with one load, where a binary search of a large list waits for many.

use std::ops::RangeInclusive;

const BITS_PER_RECORD: usize = 16;
const LEAST_BITS: usize = 1 << 12;

/// It has a bit for each value of a key's first bits.
pub struct Sieve {
    words: Box<[u64]>,
    shift: u32,
}

impl Sieve {
    /// The ranges ascend. If they do not, it lacks some, and takes no longer.
    pub fn new(ranges: impl ExactSizeIterator<Item = RangeInclusive<u32>>) -> Self {
        let bits = (ranges.len() * BITS_PER_RECORD).clamp(LEAST_BITS, 1 << 31).next_power_of_two();
        let (mut words, shift, mut next) = (vec![0; bits / 64], u32::BITS - bits.ilog2(), 0);
        for range in ranges {
            for bit in next.max(range.start() >> shift)..=range.end() >> shift {
                words[bit as usize / 64] |= 1 << (bit % 64);
                next = bit + 1;
            }
        }
        Self { words: words.into(), shift }
    }

    #[inline]
    pub fn may_hold(&self, key: u32) -> bool {
        let bit = key >> self.shift;
        self.words[bit as usize / 64] >> (bit % 64) & 1 != 0
    }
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
