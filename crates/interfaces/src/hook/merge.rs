//! Reads a pool's lanes as one stream, in the order of their frames' stamps.
//!
//! It goes in *passes*. A pass looks at every lane twice, and ends with the last frame that the
//! first look showed. Whatever came before such a frame shows in the second look, so no frame
//! overtakes its cause, whichever processors they came by. No clock is trusted for that.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::{Duration, Instant};

use seine_model::{SECOND, Time, prefetch};

use super::bookmark::{Bookmark, Stops};
use super::pool::{Pool, SENT, SHELF_BYTES, Slot};
use crate::feed::{Found, LINE_BYTES, Ring, Safe};
use crate::memory::BLOCK_BYTES;
use seine_capture::link;

const PREFETCHED_SLOTS: usize = 32;
/// A reader whose pass took less has caught up. To chase the lanes would take their lines from them.
const SHORT_PASS: Duration = Duration::from_millis(1);
/// A frame that is further behind the last one was stamped after the clock had been set back. So
/// it comes after those that are not.
const SET_BACK: Time = SECOND;
/// A lane's rank has its next stamp above so many bits, and its number in them.
const LANE_BITS: u32 = 14;
const NO_FRAME: u64 = u64::MAX;

/// How far a lane has been read.
struct Cursor {
    block: u32,
    /// A pointer into its shelf is this far beyond its place.
    origin: usize,
    /// The next frame and its slot. The frames end before their slots begin.
    data: *const u8,
    slot: *const Slot,
    /// How many frames it has given, and how many the pass's two looks showed.
    found: u64,
    due: u64,
    shown: u64,
}

/// The blocks that were used up before some place, and that place if a holder may need it.
struct Passed(Vec<u32>, Option<Bookmark>);

pub struct Merge {
    pool: Arc<Pool>,
    cursors: Vec<Cursor>,
    /// A tournament among the lanes that have frames: each node has the lesser rank of the two below.
    ranks: Vec<u64>,
    /// Each lane's node in it.
    leaves: Vec<usize>,
    /// Ranks count from this time.
    origin: Time,
    last: Time,
    /// The frames that the pass must still give, and when it began.
    due: u64,
    began: Option<Instant>,
    /// The blocks that the last run has used up, and how many all before it have.
    spent: Vec<u32>,
    freed: u64,
    /// What lies before the last run, if the run before that was still being read when it was found.
    withheld: Option<Passed>,
    /// With these, spent blocks are kept until their frames are released.
    stops: Option<Stops>,
    /// What earlier readers have dealt with.
    skipped: Safe,
}

// SAFETY: it points into its pool's mappings, which any thread may read.
unsafe impl Send for Merge {}

impl Cursor {
    fn enter(&mut self, pool: &Pool, place: usize, bytes: usize) -> io::Result<()> {
        self.data = pool.shelf(place, bytes).ok_or_else(malformed)?;
        self.slot = self.data.wrapping_add(bytes - size_of::<Slot>()).cast();
        (self.block, self.origin) =
            ((place / BLOCK_BYTES) as u32, self.data.addr().wrapping_sub(place));
        // Each shelf's first load waits for the page tables, so a block's shelves wait together.
        if place.is_multiple_of(BLOCK_BYTES) {
            for slot in (0..PREFETCHED_SLOTS).step_by(4).map(|ahead| self.slot.wrapping_sub(ahead))
            {
                (0..BLOCK_BYTES)
                    .step_by(SHELF_BYTES)
                    .for_each(|at| prefetch(slot.wrapping_byte_add(at)));
            }
        }
        Ok(())
    }

    /// The lane must have a frame that has not been found.
    #[inline(always)]
    fn next_slot(&mut self, pool: &Pool, spent: &mut Vec<u32>) -> io::Result<Slot> {
        loop {
            // SAFETY: it lies on its shelf, and the kernel wrote it before it counted the frame.
            let slot = unsafe { self.slot.read() };
            if slot.len != 0 {
                return Ok(slot);
            }
            let block = self.block;
            self.enter(pool, slot.time as usize, slot.wire_len as usize)?;
            spent.extend((block != self.block).then_some(block));
        }
    }

    #[inline(always)]
    fn take(&mut self, Slot { time, wire_len, len }: Slot) -> io::Result<Found> {
        let (data, is_sent, len) = (self.data, len & SENT != 0, len & !SENT);
        self.slot = self.slot.wrapping_sub(1);
        if data.wrapping_add(len as usize) > self.slot.cast() {
            return Err(malformed());
        }
        prefetch(self.slot.wrapping_sub(PREFETCHED_SLOTS));
        self.data = data.wrapping_add((len as usize).next_multiple_of(LINE_BYTES));
        self.found += 1;
        Ok(Found { time, data, len, wire_len, link: link::ETHERNET, is_sent })
    }
}

#[cold]
fn malformed() -> io::Error {
    io::Error::other("the kernel's ring holds a malformed frame")
}

impl Merge {
    /// Goes on from the pool's bookmark.
    pub fn new(pool: Arc<Pool>, is_held: bool) -> io::Result<Self> {
        let from = Bookmark::load(&pool);
        let cursor = |&[data, slot, found]: &[u64; 3]| {
            let [data, slot] = [data, slot].map(|place| place as usize);
            let start = slot - slot % BLOCK_BYTES;
            let block = pool.shelf(start, BLOCK_BYTES).filter(|_| (start..=slot).contains(&data));
            let block = block.ok_or_else(malformed)?;
            Ok(Cursor {
                block: (start / BLOCK_BYTES) as u32,
                origin: block.addr().wrapping_sub(start),
                data: block.wrapping_add(data - start),
                slot: block.wrapping_add(slot - start).cast(),
                found,
                due: found,
                shown: found,
            })
        };
        let cursors = from.lanes.iter().map(cursor).collect::<io::Result<_>>()?;
        let (ranks, origin, due, began, spent) = Default::default();
        let (leaves, last, freed) = (vec![0; pool.lane_count], from.time, from.freed);
        let skipped = Safe { frames: from.frames(), drops: from.drops };
        let stops = is_held.then(|| Stops::new(from));
        Ok(Self {
            pool,
            cursors,
            ranks,
            leaves,
            origin,
            last,
            due,
            began,
            spent,
            freed,
            withheld: None,
            stops,
            skipped,
        })
    }

    /// Where it stands, if it is time to give back what lies before that.
    fn take_passed(&mut self) -> Option<Passed> {
        let Self { pool, cursors, spent, freed, stops, .. } = self;
        stops.as_ref().is_none_or(|stops| stops.is_due(spent.len(), pool)).then_some(())?;
        *freed += spent.len() as u64;
        let lane = |it: &Cursor| {
            let [data, slot] =
                [it.data.addr(), it.slot.addr()].map(|at| at.wrapping_sub(it.origin));
            [data as u64, slot as u64, it.found]
        };
        let stop = |_: &Stops| {
            let lanes = cursors.iter().map(lane).collect();
            Bookmark { time: self.last, drops: 0, freed: *freed, lanes }
        };
        Some(Passed(std::mem::take(spent), stops.as_ref().map(stop)))
    }

    fn give_back(&mut self, passed: Option<Passed>) {
        let Some(Passed(spent, stop)) = passed else { return };
        match self.stops.as_mut().zip(stop) {
            Some((stops, stop)) => stops.add(stop, spent, &self.pool),
            None => self.pool.free(&spent),
        }
    }

    /// Goes on with the pass.
    fn merge(&mut self, wanted: usize, run: &mut Vec<Found>) -> io::Result<()> {
        let Self { pool, cursors, ranks, leaves, spent, .. } = self;
        let (mut least, mut due) = (ranks[1], self.due);
        while due > 0 && run.len() < wanted {
            let lane = (least % (1 << LANE_BITS)) as usize;
            let cursor = &mut cursors[lane];
            due -= u64::from(cursor.found < cursor.due);
            let slot = cursor.next_slot(pool, spent)?;
            run.push(cursor.take(slot)?);
            let next = match cursor.found < cursor.shown {
                true => rank(cursor.next_slot(pool, spent)?.time, self.origin, lane),
                false => NO_FRAME,
            };
            least = replay(ranks, leaves[lane], next);
        }
        (self.due, self.last) = (due, run.last().map_or(self.last, |found| found.time));
        Ok(())
    }

    fn unread_blocks(&self) -> usize {
        let taken: u64 = self.pool.lanes().iter().map(|lane| lane.blocks.load(Relaxed)).sum();
        taken.saturating_sub(self.freed) as usize
    }

    fn begin_pass(&mut self) -> io::Result<()> {
        let lanes = self.pool.lanes();
        self.began = Some(Instant::now());
        self.cursors
            .iter_mut()
            .zip(lanes)
            .for_each(|(it, lane)| it.due = lane.frames.load(Acquire));
        self.cursors
            .iter_mut()
            .zip(lanes)
            .for_each(|(it, lane)| it.shown = lane.frames.load(Acquire));
        self.due = self.cursors.iter().map(|it| it.due - it.found).sum();

        let mut heads = Vec::new();
        for (lane, cursor) in
            self.cursors.iter_mut().enumerate().filter(|(_, it)| it.found < it.shown)
        {
            heads.push((lane, cursor.next_slot(&self.pool, &mut self.spent)?.time));
        }
        let earliest = self.last.wrapping_sub(SET_BACK);
        let first = heads.iter().map(|head| head.1).min_by_key(|time| time.wrapping_sub(earliest));
        self.origin = first.unwrap_or(self.last).wrapping_sub(SET_BACK);

        let width = heads.len().next_power_of_two();
        self.ranks.clear();
        self.ranks.resize(2 * width, NO_FRAME);
        for (leaf, (lane, time)) in (width..).zip(heads) {
            self.leaves[lane] = leaf;
            replay(&mut self.ranks, leaf, rank(time, self.origin, lane));
        }
        Ok(())
    }
}

/// It wraps after 13 days.
#[inline(always)]
fn rank(time: Time, origin: Time, lane: usize) -> u64 {
    time.wrapping_sub(origin) << LANE_BITS | lane as u64
}

/// Gives a leaf a new rank, and returns the least of all.
#[inline(always)]
fn replay(ranks: &mut [u64], mut node: usize, mut rank: u64) -> u64 {
    while node > 1 {
        ranks[node] = rank;
        (node, rank) = (node / 2, rank.min(ranks[node ^ 1]));
    }
    ranks[1] = rank;
    rank
}

impl Ring for Merge {
    fn find(&mut self, wanted: usize, run: &mut Vec<Found>) -> io::Result<()> {
        let withheld = self.withheld.take();
        self.give_back(withheld);
        let passed = self.take_passed();
        self.give_back(passed);
        self.pool.reopen();
        if self.due == 0 {
            if self.began.take().is_some_and(|began| began.elapsed() < SHORT_PASS) {
                return Ok(());
            }
            self.begin_pass()?;
            self.began.take_if(|_| self.due == 0);
        }
        self.merge(wanted, run)
    }

    fn has_more(&self) -> bool {
        self.due > 0
    }

    fn find_ahead(&mut self, wanted: usize, run: &mut Vec<Found>) -> io::Result<()> {
        let withheld = self.withheld.take();
        self.give_back(withheld);
        self.withheld = self.take_passed();
        self.pool.reopen();
        self.merge(wanted, run)
    }

    fn release(&mut self, Safe { frames, drops }: Safe) {
        if let Some(stops) = &mut self.stops {
            stops.release(self.skipped.frames + frames, self.skipped.drops + drops, &self.pool);
        }
    }

    fn bytes(&self) -> u64 {
        (self.pool.spare_blocks() * BLOCK_BYTES) as u64
    }

    fn percent_full(&self) -> u8 {
        (100 * self.unread_blocks() / self.pool.spare_blocks()).min(100) as u8
    }
}
