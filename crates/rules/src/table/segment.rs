//! Some thousand rows, one after another, behind an index.
//!
//! A row is a head, its key and its cells. One that grows moves to the end, and nothing is ever
//! removed. Once a segment is full, a [`Draft`] copies what still lives to a new one. That runs in
//! the cache, costs a few nanoseconds a row, and bounds every pause.

use seine_model::prefetch;

use super::Column;
use super::cell::{HEAD_BYTES, Head, Items};
use super::key::{Key, KeyHasher};
use super::rows::BYTES_PER_ROW;
use crate::wire::{Padded, load, store};

/// Rows start at multiples of this.
const UNIT: usize = 4;
/// Room after the last row, for wide loads and copies.
const PADDING: usize = 64;
/// How much of a row is fetched before its length is known, and after.
const FIRST_FETCHED: usize = 48;
const MOST_FETCHED: usize = 1024;
const LANES: usize = 8;
/// Rows for each bucket: when a segment is made, and when it is full.
const ROWS_PER_BUCKET: (usize, usize) = (4, 6);
/// A new segment has room for one more byte for each so many.
const BYTES_PER_SPARE: usize = 3;

/// Eight bytes of hashes, of which those not yet used are 0, and eight 24-bit places of rows.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([u8; 32]);

impl Bucket {
    const ONES: u64 = u64::MAX / 255;

    #[inline(always)]
    fn tag(hash: u64) -> u8 {
        ((hash >> 24) as u8).max(1)
    }

    /// The top bit of each lane with this tag, and perhaps of some lanes after the first such one.
    #[inline(always)]
    fn lanes_with(&self, tag: u8) -> u64 {
        let differences = u64::from_le_bytes(load(&self.0)) ^ (Self::ONES * u64::from(tag));
        differences.wrapping_sub(Self::ONES) & !differences & Self::ONES << 7
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[LANES - 1] != 0
    }

    #[inline(always)]
    fn len(&self) -> usize {
        self.lanes_with(0).trailing_zeros() as usize / 8
    }

    #[inline(always)]
    fn place(&self, lane: usize) -> usize {
        (u32::from_le_bytes(load(&self.0[LANES - 1 + lane % LANES * 3..])) >> 8) as usize * UNIT
    }

    #[inline(always)]
    fn set_place(&mut self, lane: usize, at: usize) {
        let [a, b, c, _] = ((at / UNIT) as u32).to_le_bytes();
        store(&mut self.0[LANES + lane % LANES * 3..], [a, b, c]);
    }
}

/// Where a key's row is. It stays right until something is written under another key.
#[derive(Clone, Copy, Default)]
pub struct Row {
    pub(super) segment: u32,
    /// Its bucket and lane.
    slot: u32,
    at: u32,
    /// From its start: where its cells begin and end. They end at 0 if there is no row.
    first_cell: u32,
    len: u32,
}

impl Row {
    #[inline(always)]
    pub(super) fn absent(segment: usize, key: Key) -> Self {
        let first_cell = (HEAD_BYTES + key.bytes.len) as u32;
        Self { segment: segment as u32, first_cell, ..Self::default() }
    }

    #[inline(always)]
    pub fn exists(&self) -> bool {
        self.len != 0
    }

    #[inline(always)]
    fn end(&self) -> usize {
        self.len.max(self.first_cell) as usize
    }

    /// The most that it takes once a cell has this head.
    #[inline(always)]
    pub(super) fn bytes_with(&self, head: Head) -> usize {
        self.end() + head.cell_bytes() + UNIT
    }
}

/// A column's place in a row, which is the row's end if it has no cell.
#[derive(Clone, Copy)]
pub struct Cell {
    offset: usize,
    pub head: Head,
}

impl Cell {
    #[inline(always)]
    pub fn first_of(row: &Row) -> Self {
        Self { offset: row.first_cell as usize, head: Head::NONE }
    }
}

/// The lengths of a row's key, and of all of it.
#[inline(always)]
fn lengths(row: &[u8]) -> (usize, usize) {
    let head = u32::from_le_bytes(load(row)) as usize;
    (head & 0xff, head >> 8)
}

#[inline(always)]
fn set_lengths(row: &mut [u8], key_len: usize, len: usize) {
    store(row, ((len << 8 | key_len) as u32).to_le_bytes());
}

#[inline(always)]
fn key_of(row: &[u8]) -> Padded<'_> {
    Padded { room: &row[HEAD_BYTES..], len: lengths(row).0 }
}

pub struct Segment {
    buckets: Box<[Bucket]>,
    heap: Box<[u8]>,
    /// Where the last row ends.
    top: u32,
    rows: u32,
}

impl Segment {
    /// With room for that much, and for some more.
    pub fn with_room(rows: usize, bytes: usize) -> Self {
        let heap_bytes = bytes + bytes / BYTES_PER_SPARE + PADDING;
        assert!(heap_bytes < UNIT << 24, "a segment's rows are few and short");
        let buckets = vec![Bucket::default(); rows / ROWS_PER_BUCKET.0 + 1];
        Self { buckets: buckets.into(), heap: vec![0; heap_bytes].into(), top: 0, rows: 0 }
    }

    pub fn weight(&self) -> usize {
        self.rows as usize + self.top as usize / BYTES_PER_ROW
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.buckets) + self.heap.len()
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        prefetch(self.buckets.as_ptr().wrapping_add(self.home(hash)));
    }

    /// Once the bucket has come, starts to fetch the likeliest row, or else the place for a new one.
    /// Returns where that is.
    #[inline(always)]
    pub fn prefetch_row(&self, hash: u64) -> usize {
        let (home, tag) = (self.home(hash), Bucket::tag(hash));
        let mut bucket = &self.buckets[home];
        if bucket.is_full() & (bucket.lanes_with(tag) == 0) {
            bucket = &self.buckets[self.after(home)];
        }
        let lanes = bucket.lanes_with(tag);
        let likeliest = bucket.place(lanes.trailing_zeros() as usize / 8);
        let at = std::hint::select_unpredictable(lanes != 0, likeliest, self.top as usize);
        prefetch(self.heap.as_ptr().wrapping_add(at));
        prefetch(self.heap.as_ptr().wrapping_add(at + FIRST_FETCHED));
        at
    }

    /// Once a row's start has come, starts to fetch the rest. `at` may be out of date.
    #[inline(always)]
    pub fn prefetch_cells(&self, at: usize) {
        let Some(row) = self.heap.get(at..).filter(|row| row.len() >= HEAD_BYTES) else { return };
        let (len, mut fetched) = (lengths(row).1.min(MOST_FETCHED), FIRST_FETCHED);
        while fetched < len {
            fetched += 64;
            prefetch(row.as_ptr().wrapping_add(fetched));
        }
    }

    #[inline(always)]
    pub fn find(&self, segment: usize, key: Key) -> Row {
        let (mut index, tag) = (self.home(key.hash), Bucket::tag(key.hash));
        let absent = Row::absent(segment, key);
        loop {
            let bucket = &self.buckets[index];
            let mut lanes = bucket.lanes_with(tag);
            while lanes != 0 {
                let lane = lanes.trailing_zeros() as usize / 8;
                let at = bucket.place(lane);
                let (key_len, len) = lengths(&self.heap[at..]);
                // An unused lane can be among them, and names the first row.
                if (key_len == key.bytes.len) & (bucket.0[lane] == tag)
                    && key.bytes.starts(&self.heap[at + HEAD_BYTES..])
                {
                    let slot = (index * LANES + lane) as u32;
                    return Row { slot, at: at as u32, len: len as u32, ..absent };
                }
                lanes &= lanes - 1;
            }
            if !bucket.is_full() {
                return absent;
            }
            index = self.after(index);
        }
    }

    #[inline(always)]
    pub fn cell(&self, row: &Row, column: Column) -> (Cell, Items<'_>) {
        let (bytes, mut offset) = (&self.heap[row.at as usize..], row.first_cell as usize);
        while offset < row.len as usize {
            let cell = &bytes[offset..];
            let head = Head::read(cell);
            if head.column() == column {
                return (Cell { offset, head }, Items { head, cell });
            }
            offset += head.item_at(head.count());
        }
        (Cell { offset, head: Head::NONE }, Items { head: Head::NONE, cell: &[] })
    }

    #[inline(always)]
    pub fn cell_mut(&mut self, row: &Row, cell: Cell) -> &mut [u8] {
        &mut self.heap[row.at as usize + cell.offset..]
    }

    /// `None` if [`Self::resize`] has room, and otherwise the most bytes that it needs.
    #[inline(always)]
    pub fn lacks(&self, row: &Row, head: Head) -> Option<usize> {
        let bytes = row.bytes_with(head);
        let is_full = (self.top as usize + bytes + PADDING > self.heap.len())
            | (self.rows as usize >= self.buckets.len() * ROWS_PER_BUCKET.1);
        is_full.then_some(bytes)
    }

    /// Gives the cell a new head, and the bytes for it, of which the first stay as they were.
    #[inline(always)]
    pub fn resize(&mut self, row: &mut Row, key: Key, cell: Cell, head: Head) -> &mut [u8] {
        let (old_end, new_end) =
            (cell.offset + cell.head.cell_bytes(), cell.offset + head.cell_bytes());
        let (at, top, old_len) = (row.at as usize, self.top as usize, row.end());
        let (len, room) = (old_len + new_end - old_end, old_len.next_multiple_of(UNIT));
        if !row.exists() {
            (row.at, row.slot) = (self.top, self.index(key.hash, top));
            copy(&mut self.heap[top + HEAD_BYTES..], key.bytes);
            self.top += len.next_multiple_of(UNIT) as u32;
        } else if len > room {
            if at + room != top {
                self.heap.copy_within(at..at + old_len, top);
                self.buckets[row.slot as usize / LANES].set_place(row.slot as usize, top);
                row.at = self.top;
            }
            self.top = row.at + len.next_multiple_of(UNIT) as u32;
        }
        let bytes = &mut self.heap[row.at as usize..];
        if (old_end < old_len) & (old_end != new_end) {
            bytes.copy_within(old_end..old_len, new_end);
        }
        row.len = len as u32;
        set_lengths(bytes, key.bytes.len, len);
        if head.count() > 0 {
            head.write(&mut bytes[cell.offset..]);
        }
        &mut bytes[cell.offset..]
    }

    /// Returns the slot.
    #[inline(always)]
    fn index(&mut self, hash: u64, at: usize) -> u32 {
        let mut index = self.home(hash);
        while self.buckets[index].is_full() {
            index = self.after(index);
        }
        let bucket = &mut self.buckets[index];
        let lane = bucket.len() % LANES;
        bucket.0[lane] = Bucket::tag(hash);
        bucket.set_place(lane, at);
        self.rows += 1;
        (index * LANES + lane) as u32
    }

    /// Where its rows start. They come in no order, so all of them are fetched first.
    fn places(&self) -> Vec<u32> {
        let mut places = vec![0; self.rows as usize + LANES];
        let (mut len, lines) = (0, self.heap[..self.top as usize].chunks(64));
        lines.for_each(|line| prefetch(line.as_ptr()));
        for bucket in &self.buckets {
            let all: [u32; LANES] = std::array::from_fn(|lane| bucket.place(lane) as u32);
            places[len..][..LANES].copy_from_slice(&all);
            len += bucket.len();
        }
        places.truncate(len);
        places
    }

    /// Each row's key and cells.
    pub fn rows(&self) -> impl Iterator<Item = (Padded<'_>, impl Iterator<Item = Items<'_>>)> {
        self.places().into_iter().map(|at| {
            let row = &self.heap[at as usize..];
            let ((key_len, len), key) = (lengths(row), key_of(row));
            let mut offset = HEAD_BYTES + key_len;
            let cells = std::iter::from_fn(move || {
                let cell = Some(&row[offset..]).filter(|_| offset < len)?;
                offset += Head::read(cell).cell_bytes();
                Some(Items { head: Head::read(cell), cell })
            });
            (key, cells)
        })
    }

    pub fn renumber_columns(&mut self, new: &[Column]) {
        for at in self.places() {
            let row = &mut self.heap[at as usize..];
            let (key_len, len) = lengths(row);
            let mut offset = HEAD_BYTES + key_len;
            while offset < len {
                let head = Head::read(&row[offset..]);
                head.in_column(new[usize::from(head.column())]).write(&mut row[offset..]);
                offset += head.cell_bytes();
            }
        }
    }
}

/// It may write over [`PADDING`] bytes.
#[inline(always)]
fn copy(to: &mut [u8], from: Padded) {
    match from.room.first_chunk::<PADDING>() {
        Some(wide) if from.len <= PADDING => store(to, *wide),
        _ => to[..from.len].copy_from_slice(from.bytes()),
    }
}

/// The rows of a segment that is to be.
#[derive(Default)]
pub struct Draft {
    heap: Vec<u8>,
    top: usize,
    /// Each one's hash, place and length.
    rows: Vec<(u64, u32, u32)>,
}

impl Draft {
    #[inline]
    pub fn weight(&self) -> usize {
        self.rows.len() + self.top / BYTES_PER_ROW
    }

    pub fn clear(&mut self) {
        self.top = 0;
        self.rows.clear();
    }

    /// Copies the cells that `lives` picks, and the rows that have any.
    #[inline]
    pub fn add(
        &mut self,
        from: &Segment,
        hasher: &KeyHasher,
        mut lives: impl FnMut(Items) -> bool,
    ) {
        let room = self.top + from.top as usize + PADDING;
        self.heap.resize(self.heap.len().max(room), 0);
        for at in from.places() {
            let (row, to) = (&from.heap[at as usize..], &mut self.heap[self.top..]);
            let (key_len, len) = lengths(row);
            copy(to, Padded { room: row, len });
            let (mut offset, mut kept) = (HEAD_BYTES + key_len, HEAD_BYTES + key_len);
            while offset < len {
                let (cell, head) = (&row[offset..], Head::read(&row[offset..]));
                let bytes = head.item_at(head.count());
                if kept != offset {
                    copy(&mut to[kept..], Padded { room: cell, len: bytes });
                }
                kept += bytes * usize::from(lives(Items { head, cell }));
                offset += bytes;
            }
            set_lengths(to, key_len, kept);
            // Without a branch, since no pattern tells which rows have died.
            let (rows, is_kept) = (self.rows.len(), usize::from(kept > HEAD_BYTES + key_len));
            let room = kept.next_multiple_of(UNIT);
            self.rows.push((hasher.key(key_of(row)).hash, self.top as u32, room as u32));
            self.rows.truncate(rows + is_kept);
            self.top += room * is_kept;
        }
    }

    /// A segment of all its rows, with room for `extra` bytes at least.
    pub fn whole(&self, extra: usize) -> Segment {
        let mut segment = Segment::with_room(self.rows.len(), self.top + extra);
        segment.heap[..self.top].copy_from_slice(&self.heap[..self.top]);
        segment.top = self.top as u32;
        self.rows.iter().for_each(|&(hash, at, _)| _ = segment.index(hash, at as usize));
        segment
    }

    /// The same for those whose hash `belongs` picks.
    pub fn part(&self, extra: usize, belongs: impl Fn(u64) -> bool) -> Segment {
        let rows = self.rows.iter().filter(|row| belongs(row.0));
        let bytes: usize = rows.clone().map(|row| row.2 as usize).sum();
        let mut segment = Segment::with_room(rows.clone().count(), bytes + extra);
        for &(hash, at, len) in rows {
            let (top, room) = (segment.top as usize, &self.heap[at as usize..]);
            copy(&mut segment.heap[top..], Padded { room, len: len as usize });
            segment.index(hash, top);
            segment.top += len;
        }
        segment
    }
}
