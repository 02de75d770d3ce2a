//! One table: its log, the index of that, and its long collections.

use seine_model::{Time, prefetch};
use seine_rows::Packing;

use super::growth::NextIndex;
use super::index::Index;
use super::key::{Key, KeyHasher};
use super::log::{Chunk, Found, Log, Place};
use super::long::Longs;
use super::record::{Amount, BRIEF_ITEM_BYTES, HEAD_BYTES, Head, MAX_ITEM_BYTES, Record};
use super::{Spec, Window};
use crate::wire::{Padded, load_first, store};

/// The most chunks that one sweep drops, which bounds its pause.
const SWEEP_CHUNKS: usize = 512;
const USUAL_RECORD_BYTES: usize = 40;
const LINE_BYTES: usize = 64;

/// What a look-up reads comes first, so that it is in one cache line.
#[repr(C, align(64))]
pub struct Table {
    /// Whether some of its keys may be packed.
    pub(super) has_rows: bool,
    pub(super) index: Index,
    pub(super) log: Log,
    pub(super) next_index: Option<Box<NextIndex>>,
    pub(super) longs: Longs,
    pub(super) hasher: KeyHasher,
    pub(super) packing: Packing,
    /// How many of the oldest chunks are still to be packed.
    pub(super) to_pack: usize,
}

impl Table {
    pub fn new(hasher: KeyHasher) -> Self {
        Self {
            index: Index::for_records(0, 0),
            next_index: None,
            log: Log::default(),
            longs: Longs::default(),
            hasher,
            has_rows: false,
            packing: Packing::default(),
            to_pack: 0,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let next = self.next_index.as_ref().map_or(0, |next| next.index.memory_bytes());
        let parts = self.index.memory_bytes() + next + self.log.memory_bytes();
        size_of::<Self>() + parts + self.longs.memory_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.log.chunks.is_empty() && !self.has_rows
    }

    #[inline(always)]
    pub fn has_rows(&self) -> bool {
        self.has_rows
    }

    /// The four steps in which a record comes from memory. Each should wait for the one before.
    #[inline(always)]
    pub fn prefetch_root(&self) {
        prefetch(self);
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        self.index.prefetch(hash);
    }

    #[inline(always)]
    pub fn prefetch_chunk(&self, hash: u64) -> Option<Place> {
        let place = self.index.find(hash, self.log.floor(), Some)?;
        prefetch(self.log.chunks.get(self.log.locate(place).chunk)?);
        Some(place)
    }

    /// The log may have been numbered anew meanwhile, which only lowers its floor.
    #[inline(always)]
    pub fn prefetch_record(&self, place: Place) {
        let Found { chunk, offset } = self.log.locate(place);
        let Some(Chunk { bytes, top, records, .. }) = self.log.chunks.get(chunk) else { return };
        let record = bytes.as_ptr().wrapping_add(offset);
        prefetch(record);
        prefetch(record.wrapping_add(USUAL_RECORD_BYTES));
        // Its size is still in memory, but its neighbours' mean tells a large one.
        let further = (USUAL_RECORD_BYTES + LINE_BYTES..MAX_ITEM_BYTES).step_by(LINE_BYTES);
        for at in further.take_while(|at| at * records < *top) {
            prefetch(record.wrapping_add(at));
        }
    }

    /// The same in two steps, for the place of a new record.
    #[inline(always)]
    pub fn prefetch_last_chunk(&self) {
        prefetch(&self.log.records);
        self.log.chunks.back().inspect(|&last| prefetch(last));
    }

    #[inline(always)]
    pub fn prefetch_end(&self) {
        if let Some(Chunk { bytes, top, .. }) = self.log.chunks.back() {
            prefetch(bytes.as_ptr().wrapping_add(*top));
            prefetch(bytes.as_ptr().wrapping_add(top + LINE_BYTES));
        }
    }

    #[inline(always)]
    pub fn may_have(&self, hash: u64) -> bool {
        self.index.may_have(hash, self.log.floor())
    }

    #[inline(never)]
    pub fn find(&self, key: &Key) -> Option<Found> {
        self.index.find(
            key.hash,
            self.log.floor(),
            #[inline(always)]
            |place| {
                let found = self.log.locate(place);
                let own = Record::at(self.log.bytes(found)).key();
                let is_it = own.len == key.bytes.len && key.bytes.starts(own.room);
                is_it.then_some(found)
            },
        )
    }

    /// Gives a key that has no record one with this item. Returns false if no record can hold it.
    #[inline(never)]
    pub(super) fn start(&mut self, key: &Key, item: Padded, time: Time, now: Time) -> bool {
        let is_brief = item.len <= BRIEF_ITEM_BYTES && time == now;
        if is_brief && self.start_brief(key, item.number() as u32, now) {
            return true;
        }
        let Some(head) = Head::empty(key.bytes.len, 0).holding(item.len, 1) else { return false };
        let head = head.with_room(head.item_bytes());
        let found = self.add(key, head, now);
        head.write_item(self.log.bytes_mut(found), 0, item, time);
        true
    }

    /// The same for an item that fits in a head. Returns false if the last chunk is too old for that.
    #[inline(never)]
    pub(super) fn start_brief(&mut self, key: &Key, item: u32, now: Time) -> bool {
        let head = Head::brief(key.bytes.len, item);
        self.make_room(head, now);
        let start = self.log.chunks.back().map_or(0, |last| last.start);
        let Ok(offset) = u32::try_from(now.wrapping_sub(start)) else { return false };
        store(&mut self.append(key, head, now).1[head.item_at(0)..], offset.to_le_bytes());
        true
    }

    /// Appends a record with this head and key.
    #[inline(never)]
    pub(super) fn add(&mut self, key: &Key, head: Head, now: Time) -> Found {
        self.make_room(head, now);
        let place = self.append(key, head, now).0;
        self.log.locate(place)
    }

    #[inline(always)]
    fn append(&mut self, key: &Key, head: Head, now: Time) -> (Place, &mut [u8]) {
        let floor = self.log.floor();
        let (place, record) = self.log.append(head.record_bytes(), now);
        self.index.add(key.hash, place, floor);
        head.write(record);
        match key.bytes.len {
            len @ ..=16 => {
                store(&mut record[HEAD_BYTES..], load_first(key.bytes.room, len).to_le_bytes());
            }
            len => record[HEAD_BYTES..][..len].copy_from_slice(key.bytes.bytes()),
        }
        (place, record)
    }

    #[inline(always)]
    fn make_room(&mut self, head: Head, now: Time) {
        if !self.log.has_room(head.record_bytes()) {
            self.log.add_chunk(head.record_bytes(), now);
            self.grow_index();
        }
        if self.index.is_full(self.log.records) {
            self.index_anew();
        }
    }

    /// Moves a record and its items to the end of the log, where it gets a new head. The old one
    /// stays behind, empty.
    pub(super) fn relocate(
        &mut self,
        from: Found,
        key: &Key,
        (old, new): (Head, Head),
        now: Time,
    ) -> Found {
        old.emptied().write(self.log.bytes_mut(from));
        let place = self.log.place(from.chunk, from.offset);
        self.index.hide(key.hash, place);
        if let Some(next) = self.next_index.as_mut().filter(|next| place < next.end) {
            next.index.hide(key.hash, place);
        }
        let to = self.add(key, new, now);
        let items = old.item_at(0)..old.item_at(old.count());
        self.log.copy(from, items, to);
        to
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

    /// Drops the chunks whose records may have expired. Returns false if there are too many at once.
    pub fn sweep(&mut self, spec: &Spec, now: Time) -> bool {
        let window = Window::at(now, spec.lifetime_ns.min(spec.forget.after_ns));
        for _ in 0..SWEEP_CHUNKS {
            let Some(chunk) = self.pop_if(|chunk| !window.holds(chunk.end)) else {
                self.fit_index();
                return true;
            };
            self.keep_living(&chunk, spec, now, |_| false);
        }
        false
    }

    pub(super) fn fit_index(&mut self) {
        if self.index.is_sparse(self.log.records) {
            self.index_anew();
        }
    }

    pub(super) fn pop_if(&mut self, goes: impl FnOnce(&Chunk) -> bool) -> Option<Chunk> {
        let chunk = self.log.pop_if(goes)?;
        if self.log.needs_renumbering() {
            self.index_anew();
        }
        Some(chunk)
    }

    /// Appends those records of a dropped chunk that still hold something, unless they are taken.
    pub(super) fn keep_living(
        &mut self,
        chunk: &Chunk,
        spec: &Spec,
        now: Time,
        mut is_taken: impl FnMut(Record) -> bool,
    ) {
        for (_, record) in chunk.records().filter(|(_, record)| !is_taken(*record)) {
            if record.head.is_brief() {
                if let Some(time) = record.brief_held(chunk.start, spec, now) {
                    let (key, item) =
                        (self.hasher.key(record.key()), Amount::of_brief(record.head));
                    self.start(&key, item.item(), time, now);
                }
                continue;
            }
            let (head, first) = (record.head, record.expired(spec, now));
            if first < head.count() {
                let items = &record.bytes[head.item_at(first)..head.item_at(head.count())];
                let room =
                    if head.is_long() { items.len() } else { head.room().min(2 * items.len()) };
                let kept = head.cut_to(head.count() - first).with_room(room);
                let found = self.add(&self.hasher.key(record.key()), kept, now);
                self.log.bytes_mut(found)[kept.item_at(0)..][..items.len()].copy_from_slice(items);
            } else if head.is_long() {
                self.longs.free(record.number(0));
            }
        }
    }
}
