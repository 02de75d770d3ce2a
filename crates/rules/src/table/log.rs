//! A family's records, in the order in which they were written. New keys are appended, so they cost no
//! wait for memory, and a whole chunk of them leaves the window at once.

use std::ops::{Deref, DerefMut, Range};
use std::ptr::NonNull;

use seine_model::{Time, prefetch};

use super::entry::epoch_of;
use super::record::{Record, UNIT};

/// A chunk's serial number, and then the offset in it, in units. Serial numbers start at 1.
pub type Place = u32;
const OFFSET_BITS: u32 = 13;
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
    pub chunk: u32,
    pub offset: u32,
}

/// No cache line ends within one.
#[repr(align(32))]
pub struct Chunk {
    /// It owns them. They are no `Box`, since cursors point into them while that would be lent.
    bytes: NonNull<u8>,
    size: u16,
    /// Where its last record ends.
    pub top: u32,
    pub records: u16,
    pub epoch: Time,
    /// When its last record was appended.
    pub end: Time,
}

// SAFETY: a chunk owns its bytes as a box would.
unsafe impl Send for Chunk {}
// SAFETY: as above.
unsafe impl Sync for Chunk {}

impl Drop for Chunk {
    fn drop(&mut self) {
        // SAFETY: they came from a box.
        drop(unsafe { Box::from_raw(self.bytes_mut()) });
    }
}

impl Chunk {
    pub fn new(bytes: usize, now: Time) -> Self {
        let size = u16::try_from((bytes + PADDING).next_power_of_two()).expect("a chunk is small");
        let bytes = NonNull::from(Box::leak(vec![0_u8; size.into()].into_boxed_slice())).cast();
        Self { bytes, size, top: 0, records: 0, epoch: epoch_of(now), end: now }
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: it owns them, and entries write only while nothing else reads.
        unsafe { std::slice::from_raw_parts(self.bytes.as_ptr(), self.size.into()) }
    }

    #[inline(always)]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts_mut(self.bytes.as_ptr(), self.size.into()) }
    }

    #[inline(always)]
    pub fn address_of(&self, offset: usize) -> *mut u8 {
        self.bytes.as_ptr().wrapping_add(offset)
    }

    #[inline(always)]
    pub fn has_room(&self, bytes: usize) -> bool {
        self.top as usize + bytes + PADDING <= self.size.into()
    }

    /// Each record tells where the next starts, so a walk would wait for one line after another.
    #[inline]
    pub fn prefetch(&self) {
        let ahead = (0..WALK_AHEAD_BYTES.min(self.top as usize)).step_by(64);
        ahead.for_each(|offset| prefetch(self.address_of(offset)));
    }

    #[inline(always)]
    pub fn record(&self, offset: u32) -> Record<'_> {
        let bytes = &self.bytes()[offset as usize..];
        // One check spares those of its head and its key.
        assert!(bytes.len() >= PADDING);
        Record::at(bytes)
    }

    /// Those that have not moved, each after its offset.
    #[inline(always)]
    pub fn placed_records(&self) -> impl Iterator<Item = (u32, Record<'_>)> {
        let mut next = 0;
        let all = std::iter::from_fn(move || {
            let (offset, record) = (next, (next < self.top).then(|| self.record(next))?);
            prefetch(self.address_of(next as usize + WALK_AHEAD_BYTES));
            next += record.head.record_bytes() as u32;
            Some((offset, record))
        });
        all.filter(|(_, record)| !record.head.has_moved())
    }

    #[inline(always)]
    pub fn offsets(&self) -> impl Iterator<Item = u32> {
        self.placed_records().map(|(offset, _)| offset)
    }

    #[inline(always)]
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.placed_records().map(|(_, record)| record)
    }
}

/// A queue in one piece, so that a place leads to its chunk in one step.
#[derive(Default)]
pub struct Chunks {
    all: Vec<Chunk>,
    /// So many of the first are empty, and stand for those that have left.
    gone: usize,
}

impl Deref for Chunks {
    type Target = [Chunk];

    #[inline(always)]
    fn deref(&self) -> &[Chunk] {
        // SAFETY: no more are gone than there are.
        unsafe { self.all.get_unchecked(self.gone..) }
    }
}

impl DerefMut for Chunks {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Chunk] {
        // SAFETY: as above.
        unsafe { self.all.get_unchecked_mut(self.gone..) }
    }
}

impl Chunks {
    fn pop_if(&mut self, goes: impl FnOnce(&Chunk) -> bool) -> Option<Chunk> {
        let first = self.first_mut().filter(|first| goes(first))?;
        let chunk =
            std::mem::replace(first, Chunk { bytes: NonNull::dangling(), size: 0, ..*first });
        self.gone += 1;
        if 4 * self.gone > self.all.len() {
            self.all.drain(..std::mem::take(&mut self.gone));
        }
        Some(chunk)
    }
}

#[derive(Default)]
#[repr(C)]
pub struct Log {
    pub chunks: Chunks,
    /// How many chunks have left since the serial numbers were given.
    dropped: u32,
    /// Also those that have moved.
    pub records: usize,
    bytes: usize,
}

impl Log {
    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.chunks.all.capacity() * size_of::<Chunk>()
    }

    /// These chunks with their positions, each fetched while the one before is read.
    pub fn walk(&self, chunks: Range<usize>) -> impl Iterator<Item = (u32, &Chunk)> {
        chunks.map(|nth| {
            self.chunks.get(nth + 1).inspect(|next| next.prefetch());
            (nth as u32, &self.chunks[nth])
        })
    }

    /// The lowest place.
    #[inline(always)]
    pub fn floor(&self) -> Place {
        self.place(Found { chunk: 0, offset: 0 })
    }

    #[inline(always)]
    pub fn place(&self, Found { chunk, offset }: Found) -> Place {
        (self.dropped + 1 + chunk) << OFFSET_BITS | (offset / UNIT as u32)
    }

    #[inline(always)]
    pub fn locate(&self, place: Place) -> Found {
        let chunk = (place - self.floor()) >> OFFSET_BITS;
        Found { chunk, offset: place % (1 << OFFSET_BITS) * UNIT as u32 }
    }

    /// # Safety
    /// The place must be a record's.
    #[inline(always)]
    pub unsafe fn record_at(&self, place: Place) -> (Found, &Chunk, Record<'_>) {
        let found = self.locate(place);
        // SAFETY: its chunk is there, and has room after it.
        unsafe {
            let chunk = self.chunks.get_unchecked(found.chunk as usize);
            (
                found,
                chunk,
                Record::at(std::slice::from_raw_parts(
                    chunk.address_of(found.offset as usize),
                    PADDING,
                )),
            )
        }
    }

    #[cold]
    pub fn add_chunk(&mut self, record_bytes: usize, now: Time) {
        let bytes = (self.bytes / 8).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) - PADDING;
        self.push(Chunk::new(bytes.max(record_bytes), now));
    }

    pub fn push(&mut self, chunk: Chunk) {
        assert!(
            self.dropped as usize + self.chunks.len() < LAST_SERIAL,
            "some tables' keys take over 7 GiB"
        );
        self.bytes += chunk.bytes().len();
        self.records += chunk.records as usize;
        self.chunks.all.push(chunk);
    }

    pub fn pop_if(&mut self, goes: impl FnOnce(&Chunk) -> bool) -> Option<Chunk> {
        let chunk = self.chunks.pop_if(goes)?;
        self.bytes -= chunk.bytes().len();
        self.records -= chunk.records as usize;
        self.dropped += 1;
        chunk.prefetch();
        Some(chunk)
    }

    pub fn needs_renumbering(&self) -> bool {
        self.dropped as usize > RENUMBER_AFTER
    }

    /// This changes every place.
    pub fn renumber(&mut self) {
        self.dropped = 0;
        self.chunks.all.shrink_to(2 * self.chunks.all.len());
    }
}
