//! Reads a pool's lanes as one stream, in the order of their frames' stamps.
//!
//! It goes in *passes*. A pass looks at every lane twice, and ends with the last frame that the
//! first look showed. Whatever came before such a frame shows in the second look, so no frame
//! overtakes its cause, whichever processors they came by. No clock is trusted for that.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::{Duration, Instant};

use seine_model::{SECOND, Time};

use super::cursor::{Cursor, STEP_FRAMES};
use super::pool::Pool;
use crate::live::feed::{Found, Ring};
use crate::live::memory::BLOCK_BYTES;

/// A reader whose pass took less has caught up. To chase the lanes would take their lines from them.
const SHORT_PASS: Duration = Duration::from_millis(1);
/// A frame that is further behind the last one was stamped after the clock had been set back. So
/// it comes after those that are not.
const SET_BACK: Time = SECOND;
/// A frame's *rank* is its stamp, its lane and its place in the lane's step, from high bits to low.
/// So it wraps after ten hours.
const LANE_BITS: u32 = 13;
const PLACE_BITS: u32 = (STEP_FRAMES + 1).ilog2();
const NO_FRAME: u64 = u64::MAX;

#[repr(align(4096))]
struct Lane {
    cursor: Cursor,
    /// The frames of its last step, until all have been given, and their ranks with [`NO_FRAME`].
    frames: [Found; STEP_FRAMES],
    count: usize,
    ranks: [u64; STEP_FRAMES + 1],
    /// How many frames the pass's two looks showed.
    due: u64,
    shown: u64,
    /// Its node in the tournament.
    leaf: usize,
}

pub struct Merge {
    pool: Arc<Pool>,
    lanes: Vec<Lane>,
    /// Among the lanes that have frames: each node has the lesser rank of the two below.
    tournament: Vec<u64>,
    /// Ranks count from this time.
    origin: Time,
    last: Time,
    /// How many lanes must still give frames in the pass, and when it began.
    lanes_due: usize,
    began: Option<Instant>,
    /// The blocks that the last run has used up, and how many all before it have.
    spent: Vec<u32>,
    freed: u64,
}

impl Lane {
    /// It takes one at a time of the frames that are not due, so a pass leaves no step half given.
    #[inline(never)]
    fn step(&mut self, pool: &Pool, spent: &mut Vec<u32>) -> io::Result<()> {
        let until = self.due.max(self.shown.min(self.cursor.found + 1));
        self.count = match self.cursor.found < until {
            // SAFETY: one of the looks showed so many.
            true => unsafe { self.cursor.step(pool, until, &mut self.frames, spent) }?,
            false => 0,
        };
        Ok(())
    }

    /// Returns the first frame's.
    #[inline(never)]
    fn rank(&mut self, number: usize, origin: Time) -> u64 {
        let places = (number as u64) << PLACE_BITS..;
        for ((rank, found), place) in
            self.ranks.iter_mut().zip(&self.frames[..self.count]).zip(places)
        {
            *rank = found.time.wrapping_sub(origin) << (LANE_BITS + PLACE_BITS) | place;
        }
        self.ranks[self.count] = NO_FRAME;
        self.ranks[0]
    }
}

impl Merge {
    pub fn new(pool: Arc<Pool>) -> io::Result<Self> {
        let lane = |number| {
            let (frames, ranks) = ([Found::default(); _], [NO_FRAME; _]);
            let (cursor, (count, due, shown, leaf)) =
                (Cursor::new(&pool, number)?, Default::default());
            Ok(Lane { cursor, frames, count, ranks, due, shown, leaf })
        };
        let lanes = (0..pool.lane_count).map(lane).collect::<io::Result<_>>()?;
        let (tournament, origin, last, lanes_due, began, spent, freed) = Default::default();
        Ok(Self { pool, lanes, tournament, origin, last, lanes_due, began, spent, freed })
    }

    fn begin_pass(&mut self) -> io::Result<()> {
        let Self { pool, lanes, tournament, spent, .. } = self;
        self.began = Some(Instant::now());
        let look = || pool.lanes().iter().map(|lane| lane.frames.load(Acquire));
        lanes.iter_mut().zip(look()).for_each(|(lane, frames)| lane.due = frames);
        lanes.iter_mut().zip(look()).for_each(|(lane, frames)| lane.shown = frames);
        self.lanes_due = lanes.iter().filter(|it| it.count > 0 || it.cursor.found < it.due).count();
        lanes.iter_mut().filter(|it| it.count == 0).try_for_each(|it| it.step(pool, spent))?;

        let busy = Vec::from_iter(lanes.iter_mut().enumerate().filter(|(_, it)| it.count > 0));
        let earliest = self.last.wrapping_sub(SET_BACK);
        let heads = busy.iter().map(|(_, lane)| lane.frames[0].time);
        let first = heads.min_by_key(|time| time.wrapping_sub(earliest));
        self.origin = first.unwrap_or(self.last).wrapping_sub(SET_BACK);

        let width = busy.len().next_power_of_two();
        tournament.clear();
        tournament.resize(2 * width, NO_FRAME);
        for (leaf, (number, lane)) in (width..).zip(busy) {
            lane.leaf = leaf;
            replay(tournament, leaf, lane.rank(number, self.origin));
        }
        Ok(())
    }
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
        self.pool.free(&self.spent);
        self.freed += self.spent.drain(..).len() as u64;
        if self.lanes_due == 0 {
            if self.began.take().is_some_and(|began| began.elapsed() < SHORT_PASS) {
                return Ok(());
            }
            self.begin_pass()?;
            self.began.take_if(|_| self.lanes_due == 0);
        }
        let (lanes, tournament) = (&mut self.lanes[..], &mut self.tournament[..]);
        let (mut least, mut lanes_due, mut given) = (tournament[1], self.lanes_due, 0);
        run.resize(wanted, Found::default());
        for found in run.iter_mut() {
            if lanes_due == 0 {
                break;
            }
            let number = (least >> PLACE_BITS) as usize % (1 << LANE_BITS);
            let (lane, place) = (&mut lanes[number], least as usize % (1 << PLACE_BITS));
            let mut next = lane.ranks[place + 1];
            (*found, given) = (lane.frames[place], given + 1);
            if next == NO_FRAME {
                lanes_due -= usize::from(lane.cursor.found == lane.due);
                lane.step(&self.pool, &mut self.spent)?;
                next = lane.rank(number, self.origin);
            }
            least = replay(tournament, lane.leaf, next);
        }
        run.truncate(given);
        self.lanes_due = lanes_due;
        self.last = run.last().map_or(self.last, |found| found.time);
        Ok(())
    }

    fn bytes(&self) -> u64 {
        (self.pool.spare_blocks() * BLOCK_BYTES) as u64
    }

    fn percent_full(&self) -> u8 {
        let taken: u64 = self.pool.lanes().iter().map(|lane| lane.blocks.load(Relaxed)).sum();
        (100 * taken.saturating_sub(self.freed) / self.pool.spare_blocks() as u64).min(100) as u8
    }
}
