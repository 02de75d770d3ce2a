//! The flow table: linear probing over slots that hold whole flows, so that a lookup waits for
//! memory once, at an address known in advance.

use std::hint::select_unpredictable;

use seine_model::{SECOND, Time, prefetch, prefetch_whole};

use crate::flow::Flow;
use crate::huge_pages;
use crate::key::{Key, Seed};

/// Few probes run past this many cache lines.
const PREFETCH_LINES: usize = 3;

const MIN_SLOTS: usize = 8;
/// Loads, in percent. A table is resized when a full sweep leaves it outside `SPARSE..=ROOMY`, and
/// gets that sweep when it reaches `CROWDED`. At `SPARSE` a 32-byte slot costs 80 bytes a flow.
const SPARSE: usize = 40;
const GROWN: usize = 44;
const SHRUNK: usize = 52;
const ROOMY: usize = 62;
const CROWDED: usize = 70;

/// A sweep of the whole table takes this much packet time: as long as lets a tenth of it expire.
const SHORTEST_LAP: Time = SECOND;
const LONGEST_LAP: Time = 16 * SECOND;

/// A table of this many flows splits into [`PARTS`], each of which resizes alone, so that neither
/// the pause nor the spare copy is ever that of the whole.
const SPLIT_FLOWS: usize = 1 << 20;
const PARTS: usize = 16;

#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
pub struct Slot<K> {
    pub key: K,
    pub flow: Flow,
}

impl<K> Slot<K> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.flow.state == 0
    }
}

/// Frees the flows that were forgotten before `now`, and tells `release` of each.
pub struct Reaper<'a, F> {
    pub seed: &'a Seed,
    pub now: Time,
    pub release: F,
}

/// Where a key is, or else where it would go. It holds until the table changes.
#[derive(Clone, Copy)]
pub struct Spot {
    part: usize,
    at: Result<usize, usize>,
}

#[derive(Default)]
pub struct Table<K> {
    /// None, one or [`PARTS`], chosen by a hash's low bits.
    parts: Vec<Part<K>>,
}

impl<K: Key> Table<K> {
    /// A table with room for this many flows.
    pub fn with_room(flows: usize) -> Self {
        let parts = if flows >= SPLIT_FLOWS { PARTS } else { flows.min(1) };
        Self { parts: (0..parts).map(|_| Part::new(slots_for(flows / parts, SHRUNK))).collect() }
    }

    #[inline]
    fn part_index(&self, hash: u64) -> usize {
        hash as usize & self.parts.len().wrapping_sub(1)
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.parts.first().into_iter().for_each(prefetch_whole);
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        if let Some(part) = self.parts.get(self.part_index(hash)) {
            let home = part.slots.as_ptr().wrapping_add(part.home(hash));
            (0..PREFETCH_LINES).for_each(|line| prefetch(home.wrapping_byte_add(64 * line)));
        }
    }

    #[inline(always)]
    pub fn find(&mut self, key: &K, hash: u64) -> Spot {
        self.find_flow(key, hash).0
    }

    /// Both [`Self::find`] and [`Self::flow`].
    #[inline(always)]
    pub fn find_flow(&mut self, key: &K, hash: u64) -> (Spot, Option<&mut Flow>) {
        let part = self.part_index(hash);
        let Some(held) = self.parts.get_mut(part) else { return (Spot { part, at: Err(0) }, None) };
        let at = held.bring_home(key, hash);
        (Spot { part, at }, at.ok().map(|at| &mut held.slots[at].flow))
    }

    /// The flow at a spot, which may be a forgotten one.
    #[inline]
    pub fn flow(&mut self, Spot { part, at }: Spot) -> Option<&mut Flow> {
        at.ok().map(|at| &mut self.parts[part].slots[at].flow)
    }

    /// Adds a flow at its key's spot, or replaces the one there.
    #[inline]
    pub fn insert(
        &mut self,
        slot: Slot<K>,
        mut spot: Spot,
        reaper: &mut Reaper<impl FnMut(&Flow)>,
    ) -> &mut Flow {
        if self.parts.get(spot.part).is_none_or(Part::is_crowded) {
            let hash = slot.key.hash(reaper.seed);
            self.make_room(hash, reaper);
            spot = self.find(&slot.key, hash);
        }
        self.parts[spot.part].put(slot, spot.at)
    }

    #[inline]
    pub fn add(&mut self, slot: Slot<K>, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        let spot = self.find(&slot.key, slot.key.hash(reaper.seed));
        self.insert(slot, spot, reaper);
    }

    #[cold]
    fn make_room(&mut self, hash: u64, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        if self.parts.is_empty() {
            self.parts = vec![Part::new(MIN_SLOTS)];
        } else if self.parts.len() == 1 && self.len() >= SPLIT_FLOWS {
            self.parts[0].sweep_all(reaper);
            let whole = std::mem::replace(self, Self::with_room(self.len().max(SPLIT_FLOWS)));
            for slot in whole.slots() {
                self.add(*slot, reaper);
            }
        }
        let index = self.part_index(hash);
        if self.parts[index].is_crowded() {
            self.parts[index].fit(reaper);
        }
    }

    /// Does the sweeping that `elapsed` packet time calls for.
    pub fn sweep(&mut self, elapsed: Time, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        for part in &mut self.parts {
            part.sweep(elapsed, reaper);
        }
        if self.len() == 0 {
            *self = Self::default();
        }
    }

    /// The slots in use, in an order that depends on the secret.
    pub fn slots(&self) -> impl Iterator<Item = &Slot<K>> {
        self.parts.iter().flat_map(|part| &part.slots).filter(|slot| !slot.is_empty())
    }

    pub fn flows_mut(&mut self) -> impl Iterator<Item = &mut Flow> {
        let slots = self.parts.iter_mut().flat_map(|part| &mut part.slots);
        slots.filter(|slot| !slot.is_empty()).map(|slot| &mut slot.flow)
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(|part| part.len).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(|part| size_of_val(part) + size_of_val(&*part.slots)).sum()
    }
}

fn slots_for(flows: usize, load_percent: usize) -> usize {
    (flows * 100 / load_percent).max(MIN_SLOTS)
}

struct Part<K> {
    /// Never full, so that every probe ends.
    slots: Box<[Slot<K>]>,
    len: usize,
    /// The next slot to sweep, and how many flows this lap has freed.
    hand: usize,
    reaped: usize,
    lap: Time,
}

impl<K: Key> Part<K> {
    fn new(slots: usize) -> Self {
        Self {
            slots: huge_pages::table_of(slots),
            len: 0,
            hand: 0,
            reaped: 0,
            lap: LONGEST_LAP / 2,
        }
    }

    /// Homes keep their order at every size, so resizing reads and writes memory in sequence.
    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.slots.len() as u128) >> 64) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// Where the key is, or else where it would go.
    #[inline]
    fn probe(&self, key: &K, hash: u64) -> Result<usize, usize> {
        let mut at = self.home(hash);
        loop {
            let slot = &self.slots[at];
            if slot.key == *key {
                return Ok(at);
            } else if slot.is_empty() {
                return Err(at);
            }
            at = self.after(at);
        }
    }

    /// The same, but a key that is found changes places with the one at its home. So a busy flow is
    /// found at the first try, with no branch mispredicted.
    #[inline(always)]
    fn bring_home(&mut self, key: &K, hash: u64) -> Result<usize, usize> {
        let home = self.home(hash);
        if self.slots[home].key != *key {
            let at = self.probe(key, hash)?;
            self.slots.swap(home, at);
        }
        Ok(home)
    }

    #[inline]
    fn put(&mut self, slot: Slot<K>, at: Result<usize, usize>) -> &mut Flow {
        let at = at.unwrap_or_else(|free| {
            self.len += 1;
            free
        });
        self.slots[at] = slot;
        &mut self.slots[at].flow
    }

    /// Empties a slot, and moves back the flows that had been pushed past it.
    fn vacate(&mut self, mut free: usize, seed: &Seed) {
        let mut at = self.after(free);
        while !self.slots[at].is_empty() {
            let home = self.home(self.slots[at].key.hash(seed));
            // A copy that should not move is overwritten later, which is cheaper than a branch.
            self.slots[free] = self.slots[at];
            free = select_unpredictable(at.wrapping_sub(home) >= at.wrapping_sub(free), at, free);
            at = self.after(at);
        }
        self.slots[free] = Slot::default();
        self.len -= 1;
    }

    /// What this lap has freed still counts: the slots ahead of the hand are as dense as before.
    #[inline]
    fn is_crowded(&self) -> bool {
        (self.len + self.reaped) * 100 >= self.slots.len() * CROWDED
    }

    fn is_sparse(&self) -> bool {
        self.len * 100 < self.slots.len() * SPARSE && self.slots.len() > MIN_SLOTS
    }

    fn sweep(&mut self, elapsed: Time, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        if elapsed >= self.lap {
            self.sweep_all(reaper);
        } else {
            let share = (self.slots.len() as u64).saturating_mul(elapsed).div_ceil(self.lap);
            self.sweep_to((self.hand + share as usize).min(self.slots.len()), reaper);
        }
        if self.is_sparse() {
            self.fit(reaper);
        }
    }

    fn sweep_all(&mut self, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        self.hand = 0;
        self.sweep_to(self.slots.len(), reaper);
    }

    fn sweep_to(&mut self, end: usize, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        // An empty slot's deadline of 0 wraps round, which spares a branch that cannot be foreseen.
        let limit = reaper.now.saturating_sub(1);
        let forgotten = |slot: &Slot<K>| slot.flow.deadline.wrapping_sub(1) < limit;
        while let Some(skipped) = self.slots[self.hand..end].iter().position(forgotten) {
            self.hand += skipped;
            (reaper.release)(&self.slots[self.hand].flow);
            self.vacate(self.hand, reaper.seed);
            self.reaped += 1;
        }
        self.hand = end;
        if end == self.slots.len() {
            let lap = self.lap.saturating_mul(self.len as u64) / (10 * self.reaped as u64 + 1);
            self.lap = lap.clamp(SHORTEST_LAP, LONGEST_LAP);
            (self.hand, self.reaped) = (0, 0);
        }
    }

    /// Resizes to suit the open flows. A half-swept table is lopsided, and would pile up in a
    /// smaller one, so all of it is swept first.
    #[cold]
    fn fit(&mut self, reaper: &mut Reaper<impl FnMut(&Flow)>) {
        self.sweep_all(reaper);
        let load = match self.len * 100 > self.slots.len() * ROOMY {
            true => GROWN,
            false if self.is_sparse() => SHRUNK,
            false => return,
        };
        let resized = Self { lap: self.lap, ..Self::new(slots_for(self.len, load)) };
        let mut old = std::mem::replace(self, resized).slots;
        // Whether a slot is empty is a coin toss, so the flows are gathered without a branch.
        let mut flows = 0;
        for at in 0..old.len() {
            old[flows] = old[at];
            flows += usize::from(!old[at].is_empty());
        }
        for slot in &old[..flows] {
            self.put(*slot, self.probe(&slot.key, slot.key.hash(reaper.seed)));
        }
    }
}
