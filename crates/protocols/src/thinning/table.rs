//! The directions that one source remembers.

use hashbrown::HashTable;
use seine_model::{Packet, SECOND, Time, folded_multiply, split_mix};

use super::direction::Direction;

/// As many as fit a table of 2^20 places, which takes 51 MB.
const MAX_DIRECTIONS: usize = 7 << 17;

/// Ages are counted in ticks of about a second.
const TICK_BITS: u32 = 30;
const SWEEP_TICKS: u32 = 8;
/// How long a direction is remembered without data. One that a reader may have is kept until room
/// is needed, since bare ACKs keep its flow alive.
const CLOSED_TICKS: u32 = 4;
const AWAITED_TICKS: u32 = 30;
const IDLE_TICKS: u32 = 300;

/// For this long after a flow begins, a source is sure to remember that a direction's first bytes
/// are still to come.
pub const START_WAIT: Time = (AWAITED_TICKS as Time - 1) * SECOND;

/// Few enough to stay in the cache, and far more than are watched at once.
const WATCH_COUNTS: usize = 1 << 15;

pub(super) struct Entry {
    /// A keyed hash of the addresses, ports and zone. Nobody can choose two that are equal.
    key: u64,
    used_at: u32,
    pub is_closed: bool,
    is_watched: bool,
    pub direction: Direction,
}

/// What was forgotten for want of room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Loss {
    Harmless,
    /// A direction that is in use, and that a reader may have.
    OfReader,
}

pub(super) struct Table {
    secret: [u64; 6],
    entries: HashTable<Entry>,
    /// How many watched entries have each hash. A count that is full stays so until a sweep.
    watched: Box<[u8; WATCH_COUNTS]>,
    /// It changes whenever a key may have come to be watched.
    pub watches_begun: u32,
    capacity: usize,
    swept_at: u32,
}

impl Table {
    pub fn new(secret: u64) -> Self {
        let secret = split_mix(!secret);
        let watched = Box::new([0; WATCH_COUNTS]);
        Self {
            secret,
            entries: HashTable::new(),
            watched,
            watches_begun: 0,
            capacity: MAX_DIRECTIONS,
            swept_at: 0,
        }
    }

    pub fn limit(&mut self, directions: usize) {
        self.capacity = directions.max(1);
    }

    /// The sender's port is the high half of `ports`.
    #[inline(always)]
    pub fn key(&self, packet: &Packet, ports: u32) -> u64 {
        let [a, b, c, d, e, f] = self.secret;
        let (src, dst) = (packet.src.0, packet.dst.0);
        let src = folded_multiply(src as u64 ^ a, (src >> 64) as u64 ^ b);
        let dst = folded_multiply(dst as u64 ^ c, (dst >> 64) as u64 ^ d);
        let rest = u64::from(packet.zone) << 32 | u64::from(ports);
        folded_multiply(src ^ dst ^ e, rest ^ f)
    }

    #[inline(always)]
    pub fn get(&mut self, key: u64, now: Time) -> Option<&mut Entry> {
        let entry = self.entries.find_mut(key, |entry| entry.key == key)?;
        entry.used_at = (now >> TICK_BITS) as u32;
        Some(entry)
    }

    /// Says no for most keys that are not watched, without waiting for their entries to load.
    #[inline(always)]
    pub fn may_be_watched(&self, key: u64) -> bool {
        self.watched[key as usize % WATCH_COUNTS] > 0
    }

    /// Watches a direction from now on if any of its segments could be shipped, and else no more.
    pub fn update_watch(&mut self, key: u64) {
        let Some(entry) = self.entries.find_mut(key, |entry| entry.key == key) else { return };
        let was_watched = std::mem::replace(&mut entry.is_watched, !entry.direction.is_unread());
        let count = &mut self.watched[key as usize % WATCH_COUNTS];
        self.watches_begun =
            self.watches_begun.wrapping_add((entry.is_watched & !was_watched).into());
        if *count < u8::MAX {
            *count = *count + u8::from(entry.is_watched) - u8::from(was_watched);
        }
    }

    /// For a key that it lacks.
    pub fn insert(&mut self, key: u64, direction: Direction, now: Time) -> Loss {
        let now = (now >> TICK_BITS) as u32;
        let is_due =
            self.entries.len() >= self.capacity || now.wrapping_sub(self.swept_at) >= SWEEP_TICKS;
        let loss = if is_due { self.sweep(now) } else { Loss::Harmless };
        let entry = Entry { key, used_at: now, is_closed: false, is_watched: false, direction };
        self.entries.insert_unique(key, entry, |entry| entry.key);
        loss
    }

    #[cold]
    fn sweep(&mut self, now: u32) -> Loss {
        let mut loss = Loss::Harmless;
        self.swept_at = now;
        let time_left = |entry: &Entry| {
            let kept_for = match entry.direction {
                direction if direction.is_known() => u32::MAX,
                direction if direction.is_awaited() => AWAITED_TICKS,
                direction if entry.is_closed && !direction.is_in_doubt() => CLOSED_TICKS,
                _ => IDLE_TICKS,
            };
            kept_for.saturating_sub(now.wrapping_sub(entry.used_at))
        };
        // A full table gives up the half that would have gone first, so a flood pushes out itself.
        if self.entries.len() >= self.capacity {
            let mut times =
                Vec::from_iter(self.entries.iter().map(|each| (time_left(each), each.key)));
            let middle = times.len() / 2;
            let (time, key) = *times.select_nth_unstable(middle).1;
            for entry in
                self.entries.extract_if(|entry| (time_left(entry), entry.key) <= (time, key))
            {
                if entry.direction.is_known() && now.wrapping_sub(entry.used_at) < IDLE_TICKS {
                    loss = Loss::OfReader;
                }
            }
        }
        self.entries.retain(|entry| time_left(entry) > 0);
        self.watched.fill(0);
        for entry in self.entries.iter().filter(|entry| entry.is_watched) {
            let count = &mut self.watched[entry.key as usize % WATCH_COUNTS];
            *count = count.saturating_add(1);
        }
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(2 * self.entries.len(), |entry| entry.key);
        }
        loss
    }
}
