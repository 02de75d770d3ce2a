//! The records of one family of tables: their log, and the index of that.

use std::hint::select_unpredictable;
use std::ops::Range;

use seine_model::{Time, prefetch};
use seine_rows::Packing;

use super::entry::{Owned, points};
use super::growth::NextIndex;
use super::index::Index;
use super::key::{Key, KeyHasher, MAX_KEY_BYTES};
use super::log::{Chunk, Found, Log, PADDING, Place};
use super::record::{Cursor, HEAD_BYTES, Head, WORD_BYTES};
use super::{Entry, Schema, Spec, Window, bits};

/// The most chunks that one sweep drops, which bounds its pause.
const SWEEP_CHUNKS: usize = 256;
const LINE_BYTES: usize = 64;

/// One table's.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub entries: usize,
    pub heap_bytes: usize,
}

/// What a look-up reads comes first, so that it is in one cache line.
#[repr(C, align(64))]
pub struct Family {
    pub(super) index: Index,
    pub(super) log: Log,
    /// By table.
    pub(super) usage: Vec<Usage>,
    /// The first words of the tables that may have packed keys.
    pub(super) packed: u64,
    /// The first words of all.
    pub(super) starts: u64,
    /// Among the schema's.
    pub(super) number: usize,
    pub(super) next_index: Option<Box<NextIndex>>,
    pub(super) hasher: KeyHasher,
    pub(super) packing: Packing,
    /// How many of the oldest chunks are still to be packed.
    pub(super) to_pack: usize,
}

impl Drop for Family {
    fn drop(&mut self) {
        if self.usage.iter().all(|usage| usage.heap_bytes == 0) {
            return;
        }
        for record in self.log.chunks.iter().flat_map(Chunk::records) {
            let words = bits(self.starts & record.head.word_set()).map(|word| record.word(word));
            // SAFETY: these are the first words of entries, and their records go too.
            words.filter(|&word| points(word)).for_each(|word| unsafe { Owned::by(word).free() });
        }
    }
}

impl Family {
    pub(super) fn new(number: usize, starts: u64, hasher: KeyHasher) -> Self {
        Self {
            index: Index::for_records(0, 0),
            log: Log::default(),
            usage: vec![Usage::default(); starts.count_ones() as usize],
            packed: 0,
            starts,
            number,
            next_index: None,
            hasher,
            packing: Packing::default(),
            to_pack: 0,
        }
    }

    /// Without what its entries own.
    pub(super) fn own_bytes(&self) -> usize {
        let next = self.next_index.as_ref().map_or(0, |next| next.index.memory_bytes());
        let parts = self.index.memory_bytes() + next + self.log.memory_bytes();
        size_of::<Self>() + size_of_val(&*self.usage) + parts
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.own_bytes() + self.usage.iter().map(|usage| usage.heap_bytes).sum::<usize>()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.log.chunks.is_empty() && self.packed == 0
    }

    #[inline(always)]
    pub fn has_rows(&self) -> bool {
        self.packed != 0
    }

    /// The steps in which a key's entries come from memory. Each should wait for the one before.
    #[inline(always)]
    pub fn prefetch_root(&self) {
        prefetch(self);
        prefetch(&self.usage);
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        self.index.prefetch(hash);
        prefetch(self.log.chunks.as_ptr_range().end.wrapping_sub(1));
        prefetch(self.usage.as_ptr());
    }

    /// Of the record that is probably the key's, or else of the room for a new one. Gives the place
    /// of the first, and whether there is one.
    #[inline(always)]
    pub fn prefetch_record(&self, hash: u64, lines: u8) -> (Place, bool) {
        let Some(last) = self.log.chunks.last() else { return (0, false) };
        let (place, floor) = (self.index.guess(hash), self.log.floor());
        let Found { chunk, offset } = self.log.locate(place.max(floor));
        // SAFETY: a place from the floor on has a chunk.
        let old =
            unsafe { self.log.chunks.get_unchecked(chunk as usize) }.address_of(offset as usize);
        // The records before a new one have yet to be appended.
        let new = last.address_of(last.top as usize + usize::from(lines) * LINE_BYTES);
        let start = select_unpredictable(place >= floor, old, new);
        let step = select_unpredictable(lines > 1, LINE_BYTES, LINE_BYTES / 4);
        (0..3).for_each(|nth| prefetch(start.wrapping_add(nth * step)));
        (place, place >= floor)
    }

    /// Of the entries that start at these words. The place may be any at all by now.
    #[inline(always)]
    pub fn prefetch_blocks(&self, place: Place, words: u64) -> Option<()> {
        let Found { chunk, offset } = self.log.locate(place);
        let record = self.log.chunks.get(chunk as usize)?.bytes().get(offset as usize..)?;
        let head = Head::read(record.first_chunk::<HEAD_BYTES>()?);
        for word in bits(words >> (head.first % 64)).take_while(|&word| word < head.words) {
            let at = head.words_at() + WORD_BYTES * usize::from(word);
            let word = u64::from_le_bytes(*record.get(at..)?.first_chunk()?);
            let block = std::ptr::without_provenance(word as usize);
            prefetch(select_unpredictable(points(word), block, record.as_ptr()));
        }
        Some(())
    }

    #[inline(always)]
    fn try_place(
        log: &Log,
        place: Place,
        (key, usage): (&Key, *mut Usage),
        to: &mut Cursor,
    ) -> Option<()> {
        // SAFETY: the index has given it.
        let (found, chunk, record) = unsafe { log.record_at(place) };
        record.has(key).then(|| *to = cursor(chunk, (found, record.head), key.hash, usage))
    }

    #[inline(always)]
    pub(super) fn find(&mut self, key: &Key, to: &mut Cursor) -> bool {
        let (log, sought) = (&self.log, (key, self.usage.as_mut_ptr()));
        self.index
            .find(key.hash, log.floor(), |place| Self::try_place(log, place, sought, to))
            .is_some()
    }

    /// Does what [`Tables::open`](super::Tables::open) does, or returns false if that takes more than one try.
    #[inline(always)]
    pub fn open_at_once(&mut self, key: &Key, to: &mut Cursor) -> bool {
        match self.index.first(key.hash, self.log.floor()) {
            Ok(place) => {
                Self::try_place(&self.log, place, (key, self.usage.as_mut_ptr()), to).is_some()
            }
            Err(is_absent) => {
                to.forget();
                is_absent && self.packed == 0
            }
        }
    }

    /// Appends a record whose entries hold nothing.
    #[inline(always)]
    fn append(&mut self, key: &Key, words: Range<u8>, now: Time) -> Cursor {
        let (head, mut cursor) = (Head::new(key.len(), words.clone()), Cursor::NONE);
        while !self.append_at_once((key, &mut cursor), words.clone(), now) {
            self.make_room(head.record_bytes(), now);
        }
        cursor
    }

    #[cold]
    fn make_room(&mut self, bytes: usize, now: Time) {
        if !self.log.chunks.last().is_some_and(|last| last.has_room(bytes)) {
            self.log.add_chunk(bytes, now);
            self.grow_index();
        }
        if self.index.is_full(self.log.records) {
            self.index_anew();
        }
    }

    /// Returns false if the log or the index must grow first. The key must have no record.
    #[inline(always)]
    pub fn append_at_once(
        &mut self,
        (key, to): (&Key, &mut Cursor),
        words: Range<u8>,
        now: Time,
    ) -> bool {
        let (head, chunks) = (Head::new(key.len(), words), self.log.chunks.len());
        let (bytes, is_full) = (head.record_bytes(), self.index.is_full(self.log.records));
        let Some(last) = self.log.chunks.last_mut().filter(|it| it.has_room(bytes) && !is_full)
        else {
            return false;
        };
        let found = Found { chunk: chunks as u32 - 1, offset: last.top };
        // SAFETY: it has that room after its records.
        let record =
            unsafe { &mut *last.address_of(found.offset as usize).cast::<[u8; PADDING]>() };
        // All after a chunk's top is zero, and so is all after a key.
        head.write(record);
        record[HEAD_BYTES..][..MAX_KEY_BYTES].copy_from_slice(key.parts.as_flattened());
        (last.top, last.records) = (last.top + bytes as u32, last.records + 1);
        last.end = last.end.max(now);
        *to = cursor(last, (found, head), key.hash, self.usage.as_mut_ptr());
        self.log.records += 1;
        self.index.add(key.hash, self.log.place(found), self.log.floor());
        true
    }

    /// Sees to it that the key has a record with these words, which are whole entries.
    #[inline(always)]
    pub(super) fn widen(
        &mut self,
        (key, cursor): (&Key, &mut Cursor),
        (schema, wanted): (&Schema, Range<u8>),
        now: Time,
    ) {
        if !cursor.has_record() {
            return *cursor = self.append(key, wanted, now);
        }
        let words = wanted.start.min(cursor.first)..wanted.end.max(cursor.first + cursor.words);
        let (Found { chunk, offset }, head) = (cursor.found, Head::new(key.len(), words.clone()));
        let chunk = &mut self.log.chunks[chunk as usize];
        let old = chunk.record(offset).head;
        let more = head.record_bytes() - old.record_bytes();
        if offset + old.record_bytes() as u32 != chunk.top || !chunk.has_room(more) {
            return self.relocate((key, cursor), words, schema, now);
        }
        chunk.top += more as u32;
        let record = &mut chunk.bytes_mut()[offset as usize..];
        head.write(record);
        if head.first < old.first {
            let own = old.words_at()..old.offset_of(old.first + old.words);
            record.copy_within(own, head.offset_of(old.first));
            record[head.words_at()..head.offset_of(old.first)].fill(0);
            cursor.origin =
                cursor.origin.wrapping_add(WORD_BYTES * usize::from(old.first - head.first));
        }
        (cursor.first, cursor.words) = (head.first, head.words);
    }

    /// Moves a record to the end of the log, where it gets more words.
    #[inline(never)]
    fn relocate(
        &mut self,
        (key, cursor): (&Key, &mut Cursor),
        words: Range<u8>,
        schema: &Schema,
        now: Time,
    ) {
        let (Found { chunk, offset }, place) = (cursor.found, self.log.place(cursor.found));
        let record = &mut self.log.chunks[chunk as usize].bytes_mut()[offset as usize..];
        Head::read(record).moved().write(record);
        self.index.hide(key.hash, place);
        let old = std::mem::replace(cursor, self.append(key, words, now));
        // SAFETY: the old record is still there, but nothing reads it any more.
        unsafe { self.copy(&old, cursor, old.first..old.first + old.words, schema, now) };
    }

    /// # Safety
    /// Both records must have these words, which are whole entries. Those of `from` then own nothing.
    #[inline(always)]
    unsafe fn copy(
        &self,
        from: &Cursor,
        to: &Cursor,
        words: Range<u8>,
        schema: &Schema,
        now: Time,
    ) {
        let [source, target] =
            [from, to].map(|it| it.origin.wrapping_add(WORD_BYTES * usize::from(words.start)));
        // SAFETY: as the caller promises.
        unsafe { target.copy_from_nonoverlapping(source, WORD_BYTES * words.len()) };
        if from.epoch != to.epoch {
            for spec in schema.specs_at(self.number, to.word_set()) {
                // SAFETY: the record has the entry.
                unsafe { Entry::new(to, spec, now) }.rebase(from.epoch);
            }
        }
    }

    #[cold]
    pub(super) fn index_anew(&mut self) {
        self.log.renumber();
        // The old one goes first, so that both never take memory at once.
        (self.index, self.next_index) = (Index::for_records(0, 0), None);
        let mut index = self.empty_index(self.log.records);
        self.fill(&mut index, 0..self.log.chunks.len());
        self.index = index;
    }

    pub(super) fn prefetch_for_sweep(&self) {
        prefetch(self.log.chunks.as_ptr());
        prefetch(self.usage.as_ptr());
    }

    /// Drops the chunks whose records may have expired. Returns false if there are too many at once.
    pub(super) fn sweep(&mut self, schema: &Schema, now: Time) -> bool {
        let first = schema.specs_of(self.number).next();
        let window = Window::at(now, first.map_or(0, Spec::shortest_life));
        for _ in 0..SWEEP_CHUNKS {
            let Some(chunk) = self.pop_if(|chunk| !window.holds(chunk.end)) else {
                self.fit_index();
                return true;
            };
            self.keep_living(&chunk, schema, now, |_, _| false);
        }
        false
    }

    pub(super) fn fit_index(&mut self) {
        if self.index.is_sparse(self.log.records) {
            self.index_anew();
        }
    }

    /// Its entries still own their blocks.
    pub(super) fn pop_if(&mut self, goes: impl FnOnce(&Chunk) -> bool) -> Option<Chunk> {
        let chunk = self.log.pop_if(goes)?;
        if self.log.needs_renumbering() {
            self.index_anew();
        }
        Some(chunk)
    }

    /// Appends those records of a dropped chunk that still hold something, unless they are taken and emptied.
    #[inline(always)]
    pub(super) fn keep_living(
        &mut self,
        chunk: &Chunk,
        schema: &Schema,
        now: Time,
        mut is_taken: impl FnMut(&[u8], &Cursor) -> bool,
    ) {
        if self.usage.iter().any(|usage| usage.heap_bytes > 0) {
            self.prefetch_all_blocks(chunk);
        }
        for offset in chunk.offsets() {
            let (old, mut living) = (
                Cursor::at(chunk, offset, self.usage.as_mut_ptr()),
                Range { start: u8::MAX, end: 0 },
            );
            for spec in schema.specs_at(self.number, old.word_set()) {
                // SAFETY: the record has the entry.
                if unsafe { Entry::new(&old, spec, now) }.trim() {
                    living =
                        living.start.min(spec.column.word)..spec.column.word + spec.column.width;
                }
            }
            let key = chunk.record(offset).key();
            if !living.is_empty() && !is_taken(key.bytes(), &old) {
                let new = self.append(&self.hasher.key(key), living.clone(), now);
                // SAFETY: the old record goes with its chunk.
                unsafe { self.copy(&old, &new, living, schema, now) };
            }
        }
    }

    pub(super) fn prefetch_all_blocks(&self, chunk: &Chunk) {
        for record in chunk.records() {
            let words = bits(self.starts & record.head.word_set()).map(|word| record.word(word));
            let blocks = words.filter(|&word| points(word));
            blocks.for_each(|word| prefetch(std::ptr::without_provenance::<u8>(word as usize)));
        }
    }
}

#[inline(always)]
fn cursor(chunk: &Chunk, (found, head): (Found, Head), hash: u64, usage: *mut Usage) -> Cursor {
    let words = chunk.address_of(found.offset as usize + head.words_at());
    let origin = words.wrapping_sub(WORD_BYTES * usize::from(head.first));
    Cursor { first: head.first, words: head.words, origin, epoch: chunk.epoch, hash, usage, found }
}

impl Cursor {
    /// For a walk. It has no hash, so members can be neither added nor sought, and the record cannot widen.
    #[inline(always)]
    pub(super) fn at(chunk: &Chunk, offset: u32, usage: *mut Usage) -> Self {
        cursor(chunk, (Found { chunk: 0, offset }, chunk.record(offset).head), 0, usage)
    }
}
