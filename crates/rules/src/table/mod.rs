//! Rule state: keyed sets, counters, scores and values over sliding windows.
//!
//! Keys and items are encoded bytes. Time never goes back, and every operation first discounts
//! what has left the window, so no answer depends on when memory is freed.

mod chains;
mod counter;
mod entries;
mod entry;
mod index;
mod members;
mod query;
mod saved;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use seine_model::{SECOND, Time, prefetch_whole};

use self::entries::Entries;
use self::entry::{Entry, Items, Window};
pub use self::query::{Padded, Query, equal};

/// How many of a set's newest members evidence shows.
pub const MAX_SAMPLES: usize = 10;

/// A sweep goes round a table this many times in a window, or in [`MAX_SWEEP_WINDOW_NS`].
const SWEEPS_PER_WINDOW: u64 = 8;
const MAX_SWEEP_WINDOW_NS: u64 = 600 * SECOND;
/// What one call may visit beyond what was lately added, which bounds its pause.
const SWEEP_ALLOWANCE: usize = 1 << 15;

/// Its numbers are part of the saved format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Set = 0,
    Counter = 1,
    Value = 2,
    /// The subjects that have fired, each with its time.
    Fired = 3,
    /// A counter that can be lowered, and joins the amounts of one tick so that it needs no cap.
    Score = 4,
}

/// How many ticks a score's window has.
const SCORE_TICKS: u64 = 64;

impl Kind {
    /// How long a table with this window holds a value. A score's points are dated by the first
    /// of their tick, and none may fade early.
    pub fn lifetime_ns(self, window_ns: u64) -> u64 {
        window_ns + if self == Self::Score { window_ns / SCORE_TICKS } else { 0 }
    }

    #[inline]
    pub fn holds_amounts(self) -> bool {
        matches!(self, Self::Counter | Self::Score)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Spec {
    /// Equal in two programs when the table can keep its state from one to the other.
    pub identity: u64,
    pub kind: Kind,
    pub window_ns: u64,
    /// A key keeps its newest values up to this count, and reports no higher count.
    pub keep: u64,
}

impl Spec {
    #[inline]
    fn window(&self, now: Time) -> Window {
        Window { first: now.saturating_add(1).saturating_sub(self.window_ns) }
    }

    /// Amounts that come less than this after the newest one join it.
    #[inline]
    fn tick_ns(&self) -> u64 {
        if self.kind == Kind::Score { self.window_ns / (SCORE_TICKS + 1) } else { 0 }
    }
}

#[derive(Default)]
pub struct Table {
    entries: Entries,
    /// No entry is newer.
    newest: Time,
    /// Where the next sweep starts.
    cursor: usize,
    added_since_sweep: usize,
}

impl Table {
    /// Adds a member to a set, or an encoded amount to a counter or a score. Returns the new count.
    #[inline]
    pub fn add(&mut self, spec: &Spec, now: Time, query: &Query) -> u64 {
        let amount =
            if spec.kind.holds_amounts() { counter::amount(query.item().bytes()) } else { 1 };
        if amount == 0 {
            return self.count(spec, now, query);
        }
        let window = spec.window(now);
        let count = self.write(now, query, |entry| {
            if spec.keep == 1 || !window.holds(entry.time) {
                *entry = Entry::new(now, query.joined, query.key_len);
                return amount;
            }
            entry.add(spec, window, now, query.item())
        });
        count.unwrap_or(amount).min(spec.keep)
    }

    pub fn put(&mut self, now: Time, query: &Query) {
        self.write(now, query, |entry| *entry = Entry::new(now, query.joined, query.key_len));
    }

    /// Whether this is the key's first claim in the fixed window that holds `now`.
    #[inline]
    pub fn claim(&mut self, spec: &Spec, now: Time, query: &Query) -> bool {
        let start = now - now % spec.window_ns;
        self.write(start, query, |entry| std::mem::replace(&mut entry.time, start) != start)
            != Some(false)
    }

    /// Has the key last until a window after `time`, at least. Returns whether it is new at `now`.
    pub fn hold(&mut self, spec: &Spec, now: Time, query: &Query, time: Time) -> bool {
        let held = self.write(time, query, |entry| {
            let held = spec.window(now).holds(entry.time);
            entry.time = entry.time.max(time);
            held
        });
        held != Some(true)
    }

    /// Takes a member from a set, or an encoded amount from a score.
    pub fn remove(&mut self, spec: &Spec, now: Time, query: &Query) {
        let item = query.item().bytes();
        let is_empty = self.read(spec, now, query, |entry| match spec.kind {
            Kind::Score => entry.lower(counter::amount(item)),
            _ => entry.remove(item),
        });
        if is_empty {
            self.clear(query);
        }
    }

    pub fn clear(&mut self, query: &Query) {
        if let Some(at) = self.entries.find(query) {
            self.entries.remove(at);
        }
    }

    pub fn count(&mut self, spec: &Spec, now: Time, query: &Query) -> u64 {
        let count = self.read(spec, now, query, |entry| match entry.items() {
            Items::One(item) if spec.kind.holds_amounts() => counter::amount(item),
            Items::One(_) => 1,
            Items::Members(members) => members.len() as u64,
            Items::Counter(counter) => counter.sum(),
        });
        count.min(spec.keep)
    }

    pub fn contains(&mut self, spec: &Spec, now: Time, query: &Query) -> bool {
        let member = query.item().bytes();
        self.read(spec, now, query, |entry| match entry.items() {
            Items::One(only) => only == member,
            Items::Members(members) => members.contains(member),
            Items::Counter(_) => false,
        })
    }

    /// The time of the oldest value that the key keeps, or 0.
    pub fn first_seen(&mut self, spec: &Spec, now: Time, query: &Query) -> Time {
        self.read(spec, now, query, |entry| match (entry.time, entry.items()) {
            (time, Items::One(_)) => time,
            (_, Items::Members(members)) => members.iter().next().map_or(0, |(time, _)| time),
            (_, Items::Counter(counter)) => counter.iter().next().map_or(0, |(time, _)| time),
        })
    }

    /// Visits the key's value, or its set's newest members, oldest first.
    pub fn newest(&mut self, spec: &Spec, now: Time, query: &Query, mut visit: impl FnMut(&[u8])) {
        self.read(spec, now, query, |entry| match entry.items() {
            Items::One(item) => visit(item),
            Items::Members(members) => {
                let newest: Vec<_> = members.iter().rev().take(MAX_SAMPLES).collect();
                newest.into_iter().rev().for_each(|(_, member)| visit(member));
            }
            Items::Counter(_) => {}
        });
    }

    /// Frees a share of the expired entries, in proportion to the time since the last sweep.
    /// Returns whether any entry is left.
    pub fn sweep(&mut self, spec: &Spec, now: Time, elapsed_ns: u64) -> bool {
        let window = spec.window(now);
        let len = self.entries.len();
        if !window.holds(self.newest) && len <= SWEEP_ALLOWANCE {
            return false;
        }
        let round_ns = (spec.window_ns.min(MAX_SWEEP_WINDOW_NS) / SWEEPS_PER_WINDOW).max(1);
        let due = (len as u128 * u128::from(elapsed_ns.min(round_ns))).div_ceil(round_ns.into());
        let allowed = SWEEP_ALLOWANCE + 2 * SWEEPS_PER_WINDOW as usize * self.added_since_sweep;
        self.added_since_sweep = 0;
        let mut left = allowed.min(due as usize);
        while left > 0 && self.entries.len() > 0 {
            // Downwards, so that the entry which fills a hole has already been visited.
            let len = self.entries.len();
            let end = if (1..=len).contains(&self.cursor) { self.cursor } else { len };
            self.cursor = end.saturating_sub(left);
            left -= end - self.cursor;
            self.entries.remove_among(self.cursor..end, |entry| !window.holds(entry.time));
        }
        self.entries.len() > 0
    }

    /// Starts to fetch the first thing that an access to a key with this hash reads.
    #[inline]
    pub fn prefetch_slot(&mut self, hash: u64) {
        self.entries.prefetch_slot(hash);
    }

    /// Once that has come, starts to fetch the entry that most likely has the hash. Returns its
    /// position.
    #[inline]
    pub fn prefetch_entry(&mut self, hash: u64) -> Option<usize> {
        self.entries.guess(hash).inspect(|&at| prefetch_whole(self.entries.get(at)))
    }

    /// The next step. Returns whether there is another.
    #[inline]
    pub fn prefetch_body(&self, at: usize) -> bool {
        self.entries.get(at).prefetch_body()
    }

    #[inline]
    pub fn prefetch_items(&self, at: usize, item: &[u8]) {
        self.entries.get(at).prefetch_items(item);
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.entries.heap_bytes()
    }

    /// Changes the key's entry, or else starts one with the item and returns `None`.
    #[inline]
    fn write<T>(
        &mut self,
        time: Time,
        query: &Query,
        change: impl FnOnce(&mut Entry) -> T,
    ) -> Option<T> {
        self.newest = self.newest.max(time);
        match self.entries.find(query) {
            Some(at) => Some(self.entries.change(at, change)),
            None => {
                self.entries.add(query.hash, Entry::new(time, query.joined, query.key_len));
                self.added_since_sweep += 1;
                None
            }
        }
    }

    /// Looks at what the key has in the window. With nothing there, it gives the default.
    #[inline]
    fn read<T: Default>(
        &mut self,
        spec: &Spec,
        now: Time,
        query: &Query,
        look: impl FnOnce(&mut Entry) -> T,
    ) -> T {
        let window = spec.window(now);
        match self.entries.find(query).filter(|&at| window.holds(self.entries.get(at).time)) {
            Some(at) => self.entries.change(at, |entry| {
                entry.trim(window);
                look(entry)
            }),
            None => T::default(),
        }
    }
}

/// Seeded afresh in each process, since attackers choose the keys. It never reaches an output.
#[inline]
pub fn hash(bytes: &[u8]) -> u64 {
    static SEEDED: LazyLock<foldhash::quality::SeedableRandomState> = LazyLock::new(|| {
        let seed = std::hash::RandomState::new().hash_one(0);
        foldhash::quality::SeedableRandomState::with_seed(
            seed,
            foldhash::SharedSeed::global_random(),
        )
    });
    let mut hasher = SEEDED.build_hasher();
    hasher.write(bytes);
    hasher.finish()
}

/// The same on every machine and in every version.
pub fn stable_hash(secret: u64, bytes: &[u8]) -> u64 {
    siphasher::sip::SipHasher13::new_with_keys(secret, 0).hash(bytes)
}
