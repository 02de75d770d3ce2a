//! All rows of one owner. Linear hashing spreads them over segments, so the table grows and shrinks
//! by one segment at a time.

use std::cell::RefCell;
use std::sync::Arc;

use seine_model::{SECOND, Time};

use super::cell::{Head, Items};
use super::key::{Key, KeyHasher};
use super::long::Longs;
use super::segment::{Cell, Draft, Row, Segment};
use super::{Column, Window};

/// A segment with more rows adds one to the table. With a sixth as many in each, it loses one.
const MOST_ROWS: usize = 1536;
const FEWEST_ROWS: usize = MOST_ROWS / 6;
/// A row counts as one more for each so many of its bytes.
pub(super) const BYTES_PER_ROW: usize = 256;
/// A segment that has not filled up for this long is copied anyway, to free what has expired.
const COPY_AFTER: Time = 40 * SECOND;
/// Each is looked at for that once in this time.
const SWEEP_ROUND: Time = 8 * SECOND;
/// The most that one sweep copies, which bounds its pause.
const SWEEP_SEGMENTS: usize = 128;

thread_local!(static DRAFT: RefCell<Draft> = RefCell::default());

pub struct Rows {
    /// Each with the time at which it was made.
    pub(super) segments: Vec<(Segment, Time)>,
    /// The bits of a hash that can choose a segment.
    mask: usize,
    pub hasher: KeyHasher,
    segment_bytes: usize,
    pub(super) longs: Longs,
    /// By column.
    lifetimes: Arc<[u64]>,
    /// The segment that is swept next, and when its turn began.
    cursor: (usize, Time),
}

impl Rows {
    pub fn new(seed: u64, lifetimes: Arc<[u64]>) -> Self {
        let (segments, longs, cursor) = Default::default();
        let hasher = KeyHasher::new(seed);
        Self { segments, mask: 0, hasher, segment_bytes: 0, longs, lifetimes, cursor }
    }

    /// Makes room in an empty table.
    pub(super) fn reserve(&mut self, rows: usize, bytes: usize, now: Time) {
        let count = (rows + bytes / BYTES_PER_ROW).div_ceil(MOST_ROWS).next_power_of_two();
        let bytes = (bytes / count).min(1 << 20);
        (0..count * rows.min(1))
            .for_each(|at| self.set(at, Segment::with_room(rows / count, bytes), now));
    }

    pub fn memory_bytes(&self) -> usize {
        self.segment_bytes + self.longs.memory_bytes()
    }

    /// Moves each column's cells to the one that `new` names.
    pub fn renumber_columns(&mut self, new: &[Column], lifetimes: Arc<[u64]>) {
        if new.iter().enumerate().any(|(old, new)| old != usize::from(*new)) {
            self.segments.iter_mut().for_each(|(segment, _)| segment.renumber_columns(new));
        }
        self.lifetimes = lifetimes;
    }

    #[inline(always)]
    fn segment_of(&self, hash: u64) -> Option<(usize, &Segment)> {
        let wide = hash as usize & self.mask;
        let is_split = wide < self.segments.len();
        let at = std::hint::select_unpredictable(is_split, wide, wide & self.mask >> 1);
        Some((at, &self.segments.get(at)?.0))
    }

    /// The three steps in which a row comes from memory. Each should wait for the one before.
    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        self.segment_of(hash).inspect(|(_, segment)| segment.prefetch_bucket(hash));
    }

    #[inline(always)]
    pub fn prefetch_row(&self, hash: u64) -> u32 {
        self.segment_of(hash).map_or(0, |(_, segment)| segment.prefetch_row(hash) as u32)
    }

    #[inline(always)]
    pub fn prefetch_cells(&self, hash: u64, row: u32) {
        self.segment_of(hash).inspect(|(_, segment)| segment.prefetch_cells(row as usize));
    }

    #[inline(always)]
    pub fn find(&self, key: Key) -> Row {
        match self.segment_of(key.hash) {
            Some((at, segment)) => segment.find(at, key),
            None => Row::absent(0, key),
        }
    }

    #[inline(always)]
    pub(super) fn segment(&mut self, row: &Row) -> &mut Segment {
        &mut self.segments[row.segment as usize].0
    }

    #[inline(always)]
    pub(super) fn cell(&self, row: &Row, column: Column) -> (Cell, Items<'_>) {
        match self.segments.get(row.segment as usize) {
            Some((segment, _)) => segment.cell(row, column),
            None => (Cell::first_of(row), Items { head: Head::NONE, cell: &[] }),
        }
    }

    /// Whether the row has room for a cell with this head. If not, room is made, the row is found
    /// anew, and its cells must be too.
    #[inline(always)]
    pub(super) fn has_room(&mut self, row: &mut Row, key: Key, head: Head, now: Time) -> bool {
        let segment = self.segments.get(row.segment as usize);
        let lacking = segment.map_or(Some(row.bytes_with(head)), |(it, _)| it.lacks(row, head));
        if let Some(bytes) = lacking {
            self.make_room(row, key, bytes, now);
        }
        lacking.is_none()
    }

    #[cold]
    fn make_room(&mut self, row: &mut Row, key: Key, bytes: usize, now: Time) {
        match self.segments.is_empty() {
            true => self.set(0, Segment::with_room(1, 2 * bytes), now),
            false => self.copy(row.segment as usize, bytes, now),
        }
        *row = self.find(key);
    }

    /// Frees some of what has expired.
    pub fn sweep(&mut self, now: Time) {
        let mut copied = 0;
        self.cursor.1 = self.cursor.1.max(now.saturating_sub(SWEEP_ROUND));
        while let count @ 1.. = self.segments.len()
            && let turn = (SWEEP_ROUND / count as Time).max(1)
            && now.saturating_sub(self.cursor.1) >= turn
            && copied < SWEEP_SEGMENTS
        {
            let at = self.cursor.0 % count;
            self.cursor = (at + 1, self.cursor.1 + turn);
            if now.saturating_sub(self.segments[at].1) >= COPY_AFTER {
                self.copy(at, 0, now);
                copied += 1;
            }
        }
        let rows = self.segments.iter().map(|(segment, _)| segment.weight());
        let rows: usize = if copied > 0 { rows.sum() } else { return };
        while self.segments.len() > rows.div_ceil(FEWEST_ROWS) && copied < 2 * SWEEP_SEGMENTS {
            self.shrink(now);
            copied += 1;
        }
    }

    fn copy(&mut self, at: usize, extra: usize, now: Time) {
        DRAFT.with_borrow_mut(|draft| {
            self.draft(draft, &[at], now);
            let (is_crowded, count) = (draft.weight() > MOST_ROWS, self.segments.len());
            let next = Self::parent(count);
            if !is_crowded || at != next {
                self.set(at, draft.whole(extra), now);
            }
            if is_crowded {
                if at != next {
                    self.draft(draft, &[next], now);
                }
                let is_moved = |hash: u64| hash as usize & (count - next) != 0;
                self.set(next, draft.part(extra, |hash| !is_moved(hash)), now);
                self.set(count, draft.part(extra, is_moved), now);
            }
        });
    }

    /// Joins the last segment to the one that it came from.
    fn shrink(&mut self, now: Time) {
        let last = self.segments.len() - 1;
        if last > 0 {
            DRAFT.with_borrow_mut(|draft| {
                self.draft(draft, &[Self::parent(last), last], now);
                self.set(Self::parent(last), draft.whole(0), now);
            });
        }
        self.segment_bytes -= self.segments.pop().map_or(0, |(it, _)| it.memory_bytes());
        self.mask = self.segments.len().next_power_of_two() - 1;
    }

    fn parent(segment: usize) -> usize {
        segment - (1 << segment.ilog2())
    }

    /// These segments must then be replaced, since the long collections that have died are freed.
    fn draft(&mut self, draft: &mut Draft, segments: &[usize], now: Time) {
        let Self { longs, lifetimes, .. } = self;
        draft.clear();
        for &at in segments {
            draft.add(&self.segments[at].0, &self.hasher, |items| {
                let lives = Self::lives(lifetimes, items, now);
                if items.head.is_long() && !lives {
                    longs.free(items.number(0));
                }
                lives
            });
        }
    }

    #[inline(always)]
    fn lives(lifetimes: &[u64], items: Items, now: Time) -> bool {
        let lifetime_ns = lifetimes[usize::from(items.head.column())];
        (lifetime_ns > 0) & Window::at(now, lifetime_ns).holds(items.newest())
    }

    pub(super) fn window_of(&self, items: Items, now: Time) -> Option<Window> {
        let window = Window::at(now, self.lifetimes[usize::from(items.head.column())]);
        Self::lives(&self.lifetimes, items, now).then_some(window)
    }

    fn set(&mut self, at: usize, segment: Segment, now: Time) {
        self.segment_bytes += segment.memory_bytes();
        match self.segments.get_mut(at) {
            Some(old) => {
                self.segment_bytes -= std::mem::replace(old, (segment, now)).0.memory_bytes()
            }
            None => self.segments.push((segment, now)),
        }
        self.mask = self.segments.len().next_power_of_two() - 1;
    }
}
