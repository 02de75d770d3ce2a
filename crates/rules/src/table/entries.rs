//! A hash table whose entries lie densely, in chunks, behind an index of their positions.
//!
//! Only the index is sparse, a sweep reads memory in order, and nothing large is moved at once.

use std::ops::Range;

use super::entry::Entry;
use super::hash;
use super::index::Index;
use super::query::Query;

const CHUNK: usize = 1024;
/// The index splits into this many parts at [`SPLIT_AT`] entries, and each then grows alone.
const PARTS: usize = 64;
const SPLIT_AT: usize = 1 << 14;
/// Bulk work asks for this many slots of the index before it waits for any.
const BURST: usize = 32;

#[derive(Default)]
pub struct Entries {
    chunks: Chunks,
    /// The index of a small table, which then has no `parts`.
    whole: Index,
    parts: Vec<Index>,
    /// What the entries point to.
    spilled_bytes: usize,
    /// The last hash that was guessed at. A hot key's entry is in the cache already.
    guessed: u64,
    /// The hash and position of the key that was last found. The entry may have moved since.
    recent: (u64, usize),
}

/// The entries that fill whole chunks, then the rest.
#[derive(Default)]
struct Chunks {
    full: Vec<Vec<Entry>>,
    last: Vec<Entry>,
}

impl Entries {
    #[inline]
    pub fn len(&self) -> usize {
        self.chunks.len()
    }

    #[inline]
    pub fn get(&self, at: usize) -> &Entry {
        self.chunks.get(at)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.chunks.full.iter().flatten().chain(&self.chunks.last)
    }

    /// `change` must leave the key as it is.
    #[inline]
    pub fn change<T>(&mut self, at: usize, change: impl FnOnce(&mut Entry) -> T) -> T {
        let entry = self.chunks.get_mut(at);
        self.spilled_bytes -= entry.heap_bytes();
        let result = change(entry);
        self.spilled_bytes += entry.heap_bytes();
        result
    }

    #[inline]
    pub fn prefetch_slot(&mut self, hash: u64) {
        self.index(hash).0.prefetch(hash);
    }

    /// The position of the entry that most likely has this hash, found without reading it.
    #[inline]
    pub fn guess(&mut self, hash: u64) -> Option<usize> {
        if std::mem::replace(&mut self.guessed, hash) == hash {
            return None;
        }
        self.index(hash).0.find(hash, |_| true).map(|at| at as usize)
    }

    /// The key's position.
    #[inline]
    pub fn find(&mut self, query: &Query) -> Option<usize> {
        let (hash, at) = self.recent;
        if hash == query.hash && at < self.len() && self.get(at).has_key(query.key()) {
            return Some(at);
        }
        let (index, chunks) = self.index(query.hash);
        let at = index.find(query.hash, |at| chunks.get(at as usize).has_key(query.key()))?;
        self.recent = (query.hash, at as usize);
        Some(at as usize)
    }

    #[inline(always)]
    pub fn add(&mut self, hash: u64, entry: Entry) {
        let at = self.len();
        self.index(hash).0.insert(hash, at as u32);
        self.push(entry);
        if at == SPLIT_AT && self.parts.is_empty() {
            self.reindex();
        }
    }

    /// The last entry takes its place.
    pub fn remove(&mut self, at: usize) {
        let last = self.len() - 1;
        let [hash, last_hash] = [at, last].map(|at| hash(self.get(at).key()));
        self.index(hash).0.remove(hash, at as u32);
        let Some(mut entry) = self.chunks.pop() else { return };
        if at != last {
            self.index(last_hash).0.renumber(last_hash, last as u32, at as u32);
            std::mem::swap(&mut entry, self.chunks.get_mut(at));
        }
        self.spilled_bytes -= entry.heap_bytes();
    }

    /// Removes those in `range` that `goes` picks. Entries from beyond it fill the holes.
    pub fn remove_among(&mut self, range: Range<usize>, goes: impl Fn(&Entry) -> bool) {
        let mut going = [0; BURST];
        let mut unseen = range.rev();
        loop {
            let mut len = 0;
            for at in unseen.by_ref().filter(|&at| goes(self.get(at))).take(BURST) {
                (going[len], len) = (at, len + 1);
            }
            if len == 0 {
                break;
            }
            let moved = going[..len].iter().copied().chain(self.len() - len..self.len());
            moved.clone().for_each(|at| _ = self.get(at).prefetch_body());
            moved.for_each(|at| _ = self.prefetch_slot_of(at));
            going[..len].iter().for_each(|&at| self.remove(at));
        }
        self.parts.iter_mut().chain([&mut self.whole]).for_each(Index::shrink);
    }

    pub fn heap_bytes(&self) -> usize {
        let index: usize = self.parts.iter().chain([&self.whole]).map(Index::heap_bytes).sum();
        let slots = self.chunks.full.len() * CHUNK + self.chunks.last.capacity();
        index + slots * size_of::<Entry>() + self.spilled_bytes
    }

    #[inline(always)]
    fn push(&mut self, entry: Entry) {
        self.spilled_bytes += entry.heap_bytes();
        self.chunks.push(entry);
    }

    #[cold]
    fn reindex(&mut self) {
        let len = self.len();
        (self.whole, self.parts) = match len {
            0..=SPLIT_AT => (Index::with_capacity(len), Vec::new()),
            _ => {
                (Index::default(), (0..PARTS).map(|_| Index::with_capacity(len / PARTS)).collect())
            }
        };
        let mut hashes = Vec::new();
        for start in (0..len).step_by(BURST) {
            hashes.extend((start..len.min(start + BURST)).map(|at| self.prefetch_slot_of(at)));
            for (at, hash) in (start as u32..).zip(hashes.drain(..)) {
                self.index(hash).0.insert(hash, at);
            }
        }
    }

    /// Returns the entry's hash.
    fn prefetch_slot_of(&mut self, at: usize) -> u64 {
        let hash = hash(self.get(at).key());
        self.prefetch_slot(hash);
        hash
    }

    /// The part is chosen by bits of the hash that the part itself does not use.
    #[inline]
    fn index(&mut self, hash: u64) -> (&mut Index, &Chunks) {
        (self.parts.get_mut(hash as usize % PARTS).unwrap_or(&mut self.whole), &self.chunks)
    }
}

impl FromIterator<Entry> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry>>(distinct: I) -> Self {
        let mut entries = Self::default();
        distinct.into_iter().for_each(|entry| entries.push(entry));
        entries.reindex();
        entries
    }
}

impl Chunks {
    #[inline]
    fn len(&self) -> usize {
        self.full.len() * CHUNK + self.last.len()
    }

    #[inline]
    fn get(&self, at: usize) -> &Entry {
        &self.full.get(at / CHUNK).unwrap_or(&self.last)[at % CHUNK]
    }

    #[inline]
    fn get_mut(&mut self, at: usize) -> &mut Entry {
        &mut self.full.get_mut(at / CHUNK).unwrap_or(&mut self.last)[at % CHUNK]
    }

    #[inline(always)]
    fn push(&mut self, entry: Entry) {
        if self.last.len() == CHUNK {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK)));
        }
        self.last.push(entry);
    }

    fn pop(&mut self) -> Option<Entry> {
        if self.last.is_empty() {
            self.last = self.full.pop()?;
        }
        self.last.pop()
    }
}
