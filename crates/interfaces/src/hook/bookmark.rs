//! Where a pool's reader would go on if its process were killed now.
//!
//! The bookmark lies in the pool's own memory. A block is given back to the kernel only once the
//! bookmark has passed it, and the bookmark moves only past frames that are safe elsewhere, or for lack of room.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant};

use seine_model::Time;

use super::pool::Pool;
use crate::adoption::KEEPS_ONE_BLOCK_IN;

/// So much is read again beyond what was not safe.
const STOP_EVERY: Duration = Duration::from_millis(10);
const HEAD_WORDS: usize = 3;

#[derive(Clone, Default)]
pub struct Bookmark {
    /// The stamp of the last frame before it, or else when the pool was made.
    pub time: Time,
    /// The drops that have been told of, and the blocks that have been given back.
    pub drops: u64,
    pub freed: u64,
    /// For each lane: the places of its next frame and slot, and how many frames are before those.
    pub lanes: Vec<[u64; 3]>,
}

impl Bookmark {
    /// A pool has room for two, and for a word that says which counts. So a kill tears neither.
    pub fn words(lane_count: usize) -> usize {
        1 + 2 * (HEAD_WORDS + 3 * lane_count)
    }

    pub fn load(pool: &Pool) -> Self {
        let (choice, both) = pool.bookmarks().split_first().expect("it has room");
        let own = both.chunks(both.len() / 2).nth(choice.load(Acquire) as usize % 2);
        let words = Vec::from_iter(own.into_iter().flatten().map(|word| word.load(Relaxed)));
        let lanes = words[HEAD_WORDS..].as_chunks().0.into();
        Self { time: words[0], drops: words[1], freed: words[2], lanes }
    }

    pub fn save(&self, pool: &Pool) {
        let (choice, both) = pool.bookmarks().split_first().expect("it has room");
        let next = (choice.load(Relaxed) + 1) % 2;
        let words = [self.time, self.drops, self.freed].into_iter();
        let room = &both[next as usize * both.len() / 2..];
        for (word, room) in words.chain(self.lanes.iter().flatten().copied()).zip(room) {
            room.store(word, Relaxed);
        }
        choice.store(next, Release);
    }

    pub fn frames(&self) -> u64 {
        self.lanes.iter().map(|[.., frames]| frames).sum()
    }
}

/// The places that the reader has passed and the bookmark has not.
pub struct Stops {
    saved: Bookmark,
    /// Each with the blocks that were used up before it.
    ahead: VecDeque<(Bookmark, Vec<u32>)>,
    kept_blocks: usize,
    last_at: Instant,
}

impl Stops {
    pub fn new(saved: Bookmark) -> Self {
        Self { saved, ahead: VecDeque::new(), kept_blocks: 0, last_at: Instant::now() }
    }

    pub fn is_due(&self, spent_blocks: usize, pool: &Pool) -> bool {
        self.last_at.elapsed() >= STOP_EVERY
            || spent_blocks * KEEPS_ONE_BLOCK_IN * 4 > pool.spare_blocks()
    }

    pub fn add(&mut self, stop: Bookmark, spent: Vec<u32>, pool: &Pool) {
        self.last_at = Instant::now();
        let last = self.ahead.back().map_or(&self.saved, |(last, _)| last);
        if stop.frames() > last.frames() || !spent.is_empty() {
            self.kept_blocks += spent.len();
            self.ahead.push_back((stop, spent));
        }
        let is_full = pool.control().is_full.load(Relaxed) != 0;
        let most = if is_full { 0 } else { pool.spare_blocks() / KEEPS_ONE_BLOCK_IN };
        while self.kept_blocks > most {
            self.pass(pool);
        }
    }

    /// The pool's first so many frames and drops are safe.
    pub fn release(&mut self, frames: u64, drops: u64, pool: &Pool) {
        if drops > self.saved.drops {
            self.saved.drops = drops;
            self.saved.save(pool);
        }
        while self.ahead.front().is_some_and(|(stop, _)| stop.frames() <= frames) {
            self.pass(pool);
        }
    }

    fn pass(&mut self, pool: &Pool) {
        let Some((stop, spent)) = self.ahead.pop_front() else { return };
        self.saved = Bookmark { drops: self.saved.drops, ..stop };
        self.saved.save(pool);
        pool.free(&spent);
        self.kept_blocks -= spent.len();
    }
}
