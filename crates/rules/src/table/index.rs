//! Finds numbers by the hash of what they stand for.
//!
//! Linear probing, with half of the hash kept in each slot. A look-up waits for memory once, at an
//! address known in advance, and growing never looks at what the numbers stand for.

use seine_model::prefetch;

const MIN_SLOTS: usize = 8;

/// The percentage of slots that are taken when it grows, after a resize, and when it shrinks.
const FULL: usize = 85;
const RESIZED: usize = FULL * 7 / 10;
const SPARSE: usize = FULL / 6;

#[derive(Default)]
pub struct Index {
    slots: Box<[Slot]>,
    len: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Slot {
    /// Zero only in an empty slot.
    tag: u32,
    number: u32,
}

#[inline]
fn tag(hash: u64) -> u32 {
    (hash >> 32) as u32 | 1
}

impl Index {
    pub fn with_capacity(len: usize) -> Self {
        let slots = if len == 0 { 0 } else { (len * 100 / RESIZED).max(MIN_SLOTS) };
        Self { slots: vec![Slot::default(); slots].into(), len: 0 }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        let home = self.home(tag(hash));
        // A probe often runs into the next cache line.
        [home, home + 8]
            .into_iter()
            .filter_map(|at| self.slots.get(at))
            .for_each(|slot| prefetch(slot));
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.probe(tag(hash), is_it).ok().map(|at| self.slots[at].number)
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, number: u32) {
        if (self.len + 1) * 100 > self.slots.len() * FULL {
            self.resize(self.len + 1);
        }
        self.place(Slot { tag: tag(hash), number });
    }

    pub fn renumber(&mut self, hash: u64, old: u32, new: u32) {
        if let Ok(at) = self.probe(tag(hash), |number| number == old) {
            self.slots[at].number = new;
        }
    }

    /// Later slots move back to close the hole, so that there are no tombstones.
    #[inline]
    pub fn remove(&mut self, hash: u64, number: u32) {
        let Ok(mut hole) = self.probe(tag(hash), |other| other == number) else { return };
        let mut at = self.next(hole);
        while self.slots[at].tag != 0 {
            if self.distance(self.home(self.slots[at].tag), at) >= self.distance(hole, at) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.next(at);
        }
        self.slots[hole] = Slot::default();
        self.len -= 1;
    }

    /// Gives back the memory of an index that is mostly empty.
    pub fn shrink(&mut self) {
        if self.len * 100 < self.slots.len() * SPARSE && self.slots.len() > MIN_SLOTS {
            self.resize(self.len);
        }
    }

    #[cold]
    fn resize(&mut self, len: usize) {
        let old = std::mem::replace(self, Self::with_capacity(len));
        old.slots.iter().filter(|slot| slot.tag != 0).for_each(|&slot| self.place(slot));
    }

    #[inline]
    fn place(&mut self, slot: Slot) {
        let (Ok(at) | Err(at)) = self.probe(slot.tag, |_| false);
        self.slots[at] = slot;
        self.len += 1;
    }

    /// The matching slot, or else the empty one that ends the search.
    #[inline]
    fn probe(&self, tag: u32, is_it: impl Fn(u32) -> bool) -> Result<usize, usize> {
        let mut at = self.home(tag);
        while let Some(slot) = self.slots.get(at).filter(|slot| slot.tag != 0) {
            if slot.tag == tag && is_it(slot.number) {
                return Ok(at);
            }
            at = self.next(at);
        }
        Err(at)
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn next(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn distance(&self, from: usize, to: usize) -> usize {
        if from <= to { to - from } else { to + self.slots.len() - from }
    }
}
