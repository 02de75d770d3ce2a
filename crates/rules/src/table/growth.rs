//! A large family builds its next index by degrees, since all alerts would wait while it did so at once.
//! Until that has caught up, only the old one is searched.

use super::Family;
use super::index::Index;
use super::log::{Found, Place};

/// Fewer are indexed in about 0.1 s, and then two indexes never take memory at once. Tests meet both ways.
const LEAST_RECORDS: usize = if cfg!(test) { 20 } else { 4 << 20 };
/// It begins when the old one has room for one more record in this many.
const HEAD_START: usize = 8;
/// So it catches up in half of that room.
const INDEXED_PER_NEW_CHUNK: usize = 2 * (HEAD_START + 1);

pub(super) struct NextIndex {
    pub index: Index,
    /// It has the records before this place, which starts a chunk.
    pub end: Place,
}

impl Family {
    /// Takes the next step, just after an empty chunk has been added.
    #[cold]
    pub(super) fn grow_index(&mut self) {
        let (soon, floor) = (self.log.records + self.log.records / HEAD_START, self.log.floor());
        let mut next = match self.next_index.take() {
            Some(next) => next,
            None if self.log.records < LEAST_RECORDS || !self.index.is_full(soon) => return,
            None => Box::new(NextIndex { index: self.empty_index(soon), end: floor }),
        };
        let (first, newest) =
            (self.log.locate(next.end.max(floor)).chunk as usize, self.log.chunks.len() - 1);
        let end = newest.min(first + INDEXED_PER_NEW_CHUNK);
        self.fill(&mut next.index, first..end);
        next.end = self.log.place(Found { chunk: end as u32, offset: 0 });
        match end == newest {
            true => self.index = next.index,
            false => self.next_index = Some(next),
        }
    }

    pub(super) fn empty_index(&self, records: usize) -> Index {
        let newest = self.log.chunks.iter().rev().find_map(|chunk| chunk.records().next());
        let luck = newest.map_or(0, |record| self.hasher.key(record.key()).hash as u8);
        Index::for_records(records, luck)
    }

    pub(super) fn fill(&self, index: &mut Index, chunks: std::ops::Range<usize>) {
        /// Each record waits for its bucket while so many others are hashed.
        const AHEAD: usize = 16;
        let (mut waiting, mut count, floor) = ([(0, 0); AHEAD], 0, self.log.floor());
        for (nth, chunk) in self.log.walk(chunks) {
            for (offset, record) in chunk.placed_records() {
                let new = (
                    self.hasher.hash_of(record.key()),
                    self.log.place(Found { chunk: nth, offset }),
                );
                index.prefetch(new.0);
                if let (hash, place @ 1..) = std::mem::replace(&mut waiting[count % AHEAD], new) {
                    index.add(hash, place, floor);
                }
                count += 1;
            }
        }
        for (hash, place) in (count.saturating_sub(AHEAD)..count).map(|nth| waiting[nth % AHEAD]) {
            index.add(hash, place, floor);
        }
    }
}
