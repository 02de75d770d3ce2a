//! Finds numbers by the hash of what they stand for.
//!
//! A bucket is one cache line, searched all at once, and a full one spills into the next. Each slot
//! keeps half of the hash, so growing never looks at what the numbers stand for.

use seine_model::prefetch;

const SLOTS: usize = 8;

/// The percentage of slots that are taken when it grows, after a resize, and when it shrinks.
const FULL: usize = 85;
const RESIZED: usize = FULL * 7 / 10;
const SPARSE: usize = FULL / 6;

#[derive(Default)]
pub struct Index {
    buckets: Box<[Bucket]>,
    len: usize,
}

/// The tags' low bytes lie together, to be searched as one word.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    lows: [u8; SLOTS],
    highs: [[u8; 3]; SLOTS],
    numbers: [u32; SLOTS],
}

/// The lowest bit of each slot's byte.
const ONES: u64 = u64::from_le_bytes([1; SLOTS]);

/// Odd, so that an empty slot has none.
#[inline]
fn tag(hash: u64) -> u32 {
    (hash >> 32) as u32 | 1
}

/// The slots whose bytes have a bit set. None has two.
#[inline]
fn slots(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = std::num::NonZero::new(bits)?.trailing_zeros() as usize / 8;
        bits &= bits - 1;
        Some(slot)
    })
}

impl Bucket {
    /// All slots with this tag, and a few others.
    #[inline]
    fn candidates(&self, tag: u32) -> impl Iterator<Item = usize> + use<> {
        let differences = u64::from_le_bytes(self.lows) ^ (ONES * u64::from(tag as u8));
        slots(differences.wrapping_sub(ONES) & !differences & ONES << 7)
    }

    #[inline]
    fn taken(&self) -> impl Iterator<Item = usize> + use<> {
        slots(u64::from_le_bytes(self.lows) & ONES)
    }

    #[inline]
    fn vacancy(&self) -> Option<usize> {
        slots(!u64::from_le_bytes(self.lows) & ONES).next()
    }

    #[inline]
    fn tag(&self, slot: usize) -> u32 {
        let [b, c, d] = self.highs[slot];
        u32::from_le_bytes([self.lows[slot], b, c, d])
    }

    #[inline]
    fn set(&mut self, slot: usize, tag: u32, number: u32) {
        let [low, high @ ..] = tag.to_le_bytes();
        self.lows[slot] = low;
        (self.highs[slot], self.numbers[slot]) = (high, number);
    }
}

impl Index {
    pub fn with_capacity(len: usize) -> Self {
        let buckets = (len * 100 / RESIZED).div_ceil(SLOTS);
        Self { buckets: vec![Bucket::default(); buckets].into(), len: 0 }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        let home = self.buckets.as_ptr().wrapping_add(self.home(tag(hash)));
        // A search often goes on in the next bucket.
        [home, home.wrapping_add(1)].into_iter().for_each(prefetch);
    }

    #[inline(always)]
    pub fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(hash, is_it).map(|(at, slot)| self.buckets[at].numbers[slot])
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, number: u32) {
        if (self.len + 1) * 100 > self.buckets.len() * SLOTS * FULL {
            self.resize(self.len + 1);
        }
        self.len += 1;
        let mut at = self.home(tag(hash));
        loop {
            match self.buckets[at].vacancy() {
                Some(slot) => return self.buckets[at].set(slot, tag(hash), number),
                None => at = self.next(at),
            }
        }
    }

    pub fn renumber(&mut self, hash: u64, old: u32, new: u32) {
        if let Some((at, slot)) = self.search(hash, |number| number == old) {
            self.buckets[at].numbers[slot] = new;
        }
    }

    /// What has spilled past the hole moves back into it, so that there are no tombstones.
    pub fn remove(&mut self, hash: u64, number: u32) {
        let Some((mut hole, mut slot)) = self.search(hash, |other| other == number) else { return };
        let (mut at, mut spills) = (hole, self.buckets[hole].vacancy().is_none());
        self.buckets[hole].set(slot, 0, 0);
        self.len -= 1;
        while spills {
            at = self.next(at);
            let bucket = self.buckets[at];
            spills = bucket.vacancy().is_none();
            let came_past = |&slot: &usize| {
                self.distance(self.home(bucket.tag(slot)), at) >= self.distance(hole, at)
            };
            if let Some(moved) = bucket.taken().find(came_past) {
                self.buckets[hole].set(slot, bucket.tag(moved), bucket.numbers[moved]);
                (hole, slot) = (at, moved);
                self.buckets[hole].set(slot, 0, 0);
            }
        }
    }

    /// Gives back the memory of an index that is mostly empty.
    pub fn shrink(&mut self) {
        if self.len * 100 < self.buckets.len() * SLOTS * SPARSE && self.buckets.len() > 1 {
            self.resize(self.len);
        }
    }

    #[cold]
    fn resize(&mut self, len: usize) {
        let mut new = Self { len: self.len, ..Self::with_capacity(len) };
        // Neighbours stay neighbours, and searching a bucket that was just written would stall.
        let mut taken = vec![0_u8; new.buckets.len()];
        for bucket in &self.buckets {
            for slot in bucket.taken() {
                let mut at = new.home(bucket.tag(slot));
                while usize::from(taken[at]) >= SLOTS {
                    at = new.next(at);
                }
                new.buckets[at].set(taken[at].into(), bucket.tag(slot), bucket.numbers[slot]);
                taken[at] += 1;
            }
        }
        *self = new;
    }

    /// The bucket and the slot of the number that `is_it` picks.
    #[inline(always)]
    fn search(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        let mut at = self.home(tag(hash));
        loop {
            let bucket = self.buckets.get(at)?;
            for slot in bucket.candidates(tag(hash)) {
                if bucket.tag(slot) == tag(hash) && is_it(bucket.numbers[slot]) {
                    return Some((at, slot));
                }
            }
            if bucket.vacancy().is_some() {
                return None;
            }
            at = self.next(at);
        }
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn next(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn distance(&self, from: usize, to: usize) -> usize {
        if from <= to { to - from } else { to + self.buckets.len() - from }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_what_was_inserted_is_found_however_the_hashes_crowd() {
        for seed in 0..200 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            // Some crowd at the end, and so spill round to the start. Many are equal.
            let (spread, most) = (u64::MAX >> rng.u8(..4), rng.usize(1..150));
            let hashes: Vec<u64> = (0..rng.u8(1..)).map(|_| !rng.u64(..spread)).collect();
            let (mut index, mut held) = (Index::default(), Vec::new());
            for number in 0..600 {
                if held.len() < most && rng.u32(..600) > number / 2 {
                    held.push((hashes[rng.usize(..hashes.len())], number));
                    index.insert(held[held.len() - 1].0, number);
                } else if !held.is_empty() {
                    let (hash, gone) = held.swap_remove(rng.usize(..held.len()));
                    index.remove(hash, gone);
                    index.shrink();
                    assert_eq!(index.find(hash, |found| found == gone), None);
                }
                for &(hash, number) in &held {
                    assert_eq!(index.find(hash, |found| found == number), Some(number), "{seed}");
                }
            }
        }
    }
}
