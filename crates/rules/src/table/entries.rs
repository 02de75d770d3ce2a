//! A hash table whose entries lie densely, in chunks, behind an index of their positions.
//!
//! A sparse table would waste its empty slots at the entries' size, and could not be swept a part
//! at a time. Here only the four-byte index is sparse. Nothing large is ever moved at once.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry as Slot;

use super::entry::Entry;
use super::hash;

const CHUNK: usize = 1024;
/// The index splits into this many parts at [`SPLIT_AT`] entries, and each then grows alone.
const PARTS: usize = 64;
const SPLIT_AT: usize = 1 << 15;

#[derive(Default)]
pub struct Entries {
    chunks: Chunks,
    /// The index of a small table, which then has no `parts`.
    whole: HashTable<u32>,
    parts: Vec<HashTable<u32>>,
    /// What the entries point to.
    spilled_bytes: usize,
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
    pub fn find(&mut self, key: &[u8]) -> Option<usize> {
        let hash = hash(key);
        let (index, chunks) = self.index(hash);
        index.find(hash, |&at| chunks.get(at as usize).key() == key).map(|&at| at as usize)
    }

    /// The key's position, or `None` if it had to be added.
    #[inline]
    pub fn find_or_add(&mut self, key: &[u8], new: impl FnOnce() -> Entry) -> Option<usize> {
        let hash = hash(key);
        let (index, chunks) = self.index(hash);
        match index.entry(hash, |&at| chunks.get(at as usize).key() == key, |&at| chunks.hash(at)) {
            Slot::Occupied(slot) => return Some(*slot.get() as usize),
            Slot::Vacant(slot) => slot.insert(chunks.len() as u32),
        };
        let entry = new();
        self.spilled_bytes += entry.heap_bytes();
        self.chunks.push(entry);
        if self.whole.len() == SPLIT_AT {
            self.reserve(SPLIT_AT);
        }
        None
    }

    /// Makes room in a small table's index for this many entries.
    pub fn reserve(&mut self, entries: usize) {
        if entries >= SPLIT_AT {
            self.parts = (0..PARTS).map(|_| HashTable::with_capacity(entries / PARTS)).collect();
            for at in std::mem::take(&mut self.whole) {
                let hash = self.chunks.hash(at);
                let (index, chunks) = self.index(hash);
                index.insert_unique(hash, at, |&at| chunks.hash(at));
            }
        } else {
            self.whole.reserve(entries, |&at| self.chunks.hash(at));
        }
    }

    /// The last entry takes its place.
    pub fn remove(&mut self, at: usize) {
        let last = self.len() - 1;
        if let Some(slot) = self.slot_of(at) {
            slot.remove();
        }
        if let Some(slot) = self.slot_of(last) {
            *slot.into_mut() = at as u32;
        }
        let Some(mut entry) = self.chunks.pop() else { return };
        if at != last {
            std::mem::swap(&mut entry, self.chunks.get_mut(at));
        }
        self.spilled_bytes -= entry.heap_bytes();
    }

    /// Gives back the memory of an index that is mostly empty.
    pub fn shrink(&mut self) {
        for index in self.parts.iter_mut().chain([&mut self.whole]) {
            if index.len() < index.capacity() / 8 {
                index.shrink_to(2 * index.len(), |&at| self.chunks.hash(at));
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let index: usize =
            self.parts.iter().chain([&self.whole]).map(HashTable::allocation_size).sum();
        let slots = self.chunks.full.len() * CHUNK + self.chunks.last.capacity();
        index + slots * size_of::<Entry>() + self.spilled_bytes
    }

    fn slot_of(&mut self, at: usize) -> Option<hashbrown::hash_table::OccupiedEntry<'_, u32>> {
        let hash = self.chunks.hash(at as u32);
        self.index(hash).0.find_entry(hash, |&other| other as usize == at).ok()
    }

    /// The part is chosen by bits of the hash that the part itself does not use.
    #[inline]
    fn index(&mut self, hash: u64) -> (&mut HashTable<u32>, &Chunks) {
        (self.parts.get_mut((hash >> 40) as usize % PARTS).unwrap_or(&mut self.whole), &self.chunks)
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

    fn hash(&self, at: u32) -> u64 {
        hash(self.get(at as usize).key())
    }

    #[inline]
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
