//! A table's records, in the order in which they were written. New keys are appended, so they cost no
//! wait for memory, and a whole chunk of them leaves the window at once.

use std::collections::VecDeque;
use std::ops::Range;

use seine_model::{Time, prefetch};

use super::record::{Record, UNIT};

/// A chunk's serial number, and then the offset in it, in units. Serial numbers start at 1.
pub type Place = u32;
const OFFSET_BITS: u32 = 12;
/// A chunk is about an eighth of its log, within these limits.
const MIN_CHUNK_BYTES: usize = 256;
pub const MAX_CHUNK_BYTES: usize = UNIT << OFFSET_BITS;
/// Room after the last record, for wide loads and copies.
pub const PADDING: usize = 64;
const WALK_AHEAD_BYTES: usize = 1 << 10;
const LAST_SERIAL: usize = (Place::MAX >> OFFSET_BITS) as usize;
/// Often in tests, so that they meet it.
const RENUMBER_AFTER: usize = if cfg!(test) { 5 } else { LAST_SERIAL / 8 };

/// A record's chunk, by its position, and its offset. It stays right until a chunk is dropped.
#[derive(Clone, Copy)]
pub struct Found {
    pub chunk: usize,
    pub offset: usize,
}

pub struct Chunk {
    pub bytes: Box<[u8]>,
    /// Where its last record ends.
    pub top: usize,
    pub records: usize,
    /// When its first and its last record were appended.
    pub start: Time,
    pub end: Time,
}

impl Chunk {
    pub fn new(bytes: usize, now: Time) -> Self {
        let bytes = vec![0; (bytes + PADDING).next_power_of_two()].into();
        Self { bytes, top: 0, records: 0, start: now, end: now }
    }

    /// Each record tells where the next starts, so a walk would wait for one line after another.
    #[inline]
    pub fn prefetch(&self) {
        self.bytes[..self.top.min(WALK_AHEAD_BYTES)]
            .iter()
            .step_by(64)
            .for_each(|byte| prefetch(byte));
    }

    /// Each with its offset.
    #[inline(always)]
    pub fn records(&self) -> impl Iterator<Item = (usize, Record<'_>)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let (offset, record) =
                (next, (next < self.top).then(|| Record::at(&self.bytes[next..]))?);
            prefetch(self.bytes.as_ptr().wrapping_add(next + WALK_AHEAD_BYTES));
            next += record.head.record_bytes();
            Some((offset, record))
        })
    }
}

#[derive(Default)]
#[repr(C)]
pub struct Log {
    pub chunks: VecDeque<Chunk>,
    /// How many chunks have left since the serial numbers were given.
    dropped: usize,
    /// Also those that hold nothing any more.
    pub records: usize,
    bytes: usize,
}

impl Log {
    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.chunks.capacity() * size_of::<Chunk>()
    }

    /// These chunks with their positions, each fetched while the one before is read.
    pub fn walk(&self, chunks: Range<usize>) -> impl Iterator<Item = (usize, &Chunk)> {
        chunks.map(|nth| {
            self.chunks.get(nth + 1).inspect(|next| next.prefetch());
            (nth, &self.chunks[nth])
        })
    }

    /// The lowest place.
    #[inline(always)]
    pub fn floor(&self) -> Place {
        self.place(0, 0)
    }

    #[inline(always)]
    pub fn place(&self, chunk: usize, offset: usize) -> Place {
        (((self.dropped + 1 + chunk) << OFFSET_BITS) | (offset / UNIT)) as Place
    }

    #[inline(always)]
    pub fn locate(&self, place: Place) -> Found {
        let chunk = ((place - self.floor()) >> OFFSET_BITS) as usize;
        Found { chunk, offset: place as usize * UNIT % MAX_CHUNK_BYTES }
    }

    #[inline(always)]
    pub fn bytes(&self, record: Found) -> &[u8] {
        &self.chunks[record.chunk].bytes[record.offset..]
    }

    #[inline(always)]
    pub fn bytes_mut(&mut self, record: Found) -> &mut [u8] {
        &mut self.chunks[record.chunk].bytes[record.offset..]
    }

    /// Copies part of a record to the last one.
    pub fn copy(&mut self, from: Found, part: Range<usize>, last: Found) {
        let (source, to) =
            (from.offset + part.start..from.offset + part.end, last.offset + part.start);
        let mut chunks = self.chunks.range_mut(from.chunk..).map(|chunk| &mut chunk.bytes);
        match (chunks.next(), chunks.next_back()) {
            (Some(first), Some(last)) => last[to..][..part.len()].copy_from_slice(&first[source]),
            (Some(only), None) => only.copy_within(source, to),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn has_room(&self, bytes: usize) -> bool {
        self.chunks.back().is_some_and(|last| last.top + bytes + PADDING <= last.bytes.len())
    }

    #[cold]
    pub fn add_chunk(&mut self, record_bytes: usize, now: Time) {
        let bytes = (self.bytes / 8).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) - PADDING;
        self.push(Chunk::new(bytes.max(record_bytes), now));
    }

    pub fn push(&mut self, chunk: Chunk) {
        assert!(self.dropped + self.chunks.len() < LAST_SERIAL, "one table has over 14 GiB");
        (self.bytes, self.records) = (self.bytes + chunk.bytes.len(), self.records + chunk.records);
        self.chunks.push_back(chunk);
    }

    /// There must be room. Returns the new record's place and its bytes.
    #[inline(always)]
    pub fn append(&mut self, bytes: usize, now: Time) -> (Place, &mut [u8]) {
        let chunk = self.chunks.len() - 1;
        let place = self.place(chunk, self.chunks[chunk].top);
        let last = &mut self.chunks[chunk];
        (last.top, last.records, last.end) =
            (last.top + bytes, last.records + 1, last.end.max(now));
        self.records += 1;
        (place, &mut last.bytes[last.top - bytes..])
    }

    pub fn pop_if(&mut self, goes: impl FnOnce(&Chunk) -> bool) -> Option<Chunk> {
        let chunk = self.chunks.pop_front_if(|chunk| goes(chunk))?;
        (self.bytes, self.records) = (self.bytes - chunk.bytes.len(), self.records - chunk.records);
        self.dropped += 1;
        chunk.prefetch();
        Some(chunk)
    }

    pub fn needs_renumbering(&self) -> bool {
        self.dropped > RENUMBER_AFTER
    }

    /// This changes every place.
    pub fn renumber(&mut self) {
        self.dropped = 0;
        self.chunks.shrink_to(2 * self.chunks.len());
    }
}
