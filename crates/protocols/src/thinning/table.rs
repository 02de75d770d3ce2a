//! The directions that one source remembers.
//!
//! It is an extendible hash table: a key's first bits choose a segment, which is probed linearly. A
//! segment that fills drops what has expired, and splits if that is not enough. So no step touches
//! more than 128 KiB, and memory grows with the traffic.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{MmapOptions, MmapRaw};
use seine_model::{Time, prefetch};

use super::direction::{Direction, Phase};

const SEGMENT_SLOTS: usize = 1 << 12;
const SEGMENT_BYTES: usize = SEGMENT_SLOTS * size_of::<Slot>();
const SLOTS_PER_LINE: usize = 64 / size_of::<Slot>();
const FULL_SLOTS: usize = SEGMENT_SLOTS * 3 / 4;
/// A small table stays on small pages.
const HUGE_PAGE_BYTES: usize = 2 << 20;
const AHEAD_BYTES: usize = 3 * HUGE_PAGE_BYTES;
/// A table with no more segments keeps a direction that a reader may have however long it is idle,
/// since bare ACKs keep its flow alive.
const SPARE_SEGMENTS: usize = 512;
const DETAILS_PER_BLOCK: usize = 1024;
const BLOCK_BYTES: usize = DETAILS_PER_BLOCK * size_of::<Direction>();

/// Ages are counted in ticks of about two seconds. They wrap, which only makes a slot last longer.
const TICK_BITS: u32 = 31;
const AGE_BITS: u32 = 9;
/// How long a direction is remembered without data.
const CLOSED_TICKS: u32 = 3;
const AWAITED_TICKS: u32 = 15;
const IDLE_TICKS: u32 = 141;

/// What the tables of this process may take together, and what they have taken.
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(1 << 30);
static TAKEN_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Sets the memory in which all later thinners of this process remember their directions.
pub fn limit_thinning_memory(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
}

/// A keyed hash of a direction's addresses, ports and zone. Nobody can choose two that are equal.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Key(u64);

impl Key {
    #[inline(always)]
    pub fn new(hash: u64) -> Self {
        Self(hash & !flag::ALL)
    }

    #[inline(always)]
    pub fn some_bits(self) -> u8 {
        self.home() as u8
    }

    #[inline(always)]
    fn home(self) -> usize {
        (self.0 >> 8) as usize % SEGMENT_SLOTS
    }
}

mod flag {
    /// Never 0 in a slot that is used.
    pub const PHASE: u64 = 7;
    pub const KEEPS_DOUBT: u64 = 1 << 3;
    pub const CLOSED: u64 = 1 << 4;
    pub const DISTRUSTED: u64 = 1 << 5;
    /// The direction does not fit, and `seq` is its place among the details.
    pub const DETAILED: u64 = 1 << 6;
    pub const KNOWN: u64 = 1 << 7;
    pub const ALL: u64 = 0xff;
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Slot {
    /// The key, and flags.
    head: u64,
    seq: u32,
    /// The direction's run, and below it the tick of its last use.
    run_and_tick: u32,
}

const _: () = assert!(Direction::MAX_RUN_BYTES.leading_zeros() >= AGE_BITS);

impl Slot {
    #[inline(always)]
    fn key(self) -> Key {
        Key(self.head & !flag::ALL)
    }

    #[inline(always)]
    fn has(self, flag: u64) -> bool {
        self.head & flag != 0
    }

    #[inline(always)]
    fn plain(self) -> Direction {
        Direction::plain(
            Phase::of(self.head & flag::PHASE),
            self.seq,
            self.run_and_tick >> AGE_BITS,
        )
    }

    fn may_be_read(self) -> bool {
        self.has(flag::KNOWN | flag::KEEPS_DOUBT)
            || Phase::of(self.head & flag::PHASE) == Phase::Missed
    }

    fn age(self, now: Time) -> u32 {
        tick(now).wrapping_sub(self.run_and_tick) % (1 << AGE_BITS)
    }

    fn ticks_left(self, now: Time, has_spare_room: bool) -> u32 {
        let life = match Phase::of(self.head & flag::PHASE) {
            _ if self.has(flag::KNOWN) && (has_spare_room || self.age(now) < IDLE_TICKS) => {
                u32::MAX
            }
            Phase::Awaited | Phase::AwaitedUnsummed => AWAITED_TICKS,
            phase if self.has(flag::CLOSED) && phase != Phase::Missed => CLOSED_TICKS,
            _ => IDLE_TICKS,
        };
        life.saturating_sub(self.age(now))
    }
}

#[inline(always)]
fn tick(now: Time) -> u32 {
    (now >> TICK_BITS) as u32 % (1 << AGE_BITS)
}

/// A slot's place, until the table next changes.
#[derive(Clone, Copy)]
pub(super) struct Place(usize);

#[derive(Clone, Copy)]
struct Segment {
    used: u16,
    /// How many first bits its keys share.
    depth: u8,
}

pub(super) struct Table {
    /// All the room that it may ever use. Only the segments so far take memory.
    room: Arc<MmapRaw>,
    /// By a key's first `depth` bits: its segment.
    directory: Vec<u32>,
    depth: u8,
    segments: Vec<Segment>,
    full_slots: usize,
    details: Details,
    /// Until then, a direction that it lacks may be one that has readers.
    forgetful_until: Time,
}

impl Default for Table {
    fn default() -> Self {
        Self::new(LIMIT_BYTES.load(Relaxed))
    }
}

impl Clone for Table {
    fn clone(&self) -> Self {
        let (mut copy, used) = (Self::new(self.room.len()), self.segments.len() * SEGMENT_SLOTS);
        copy.slots_mut()[..used].copy_from_slice(&self.slots()[..used]);
        (copy.directory, copy.depth) = (self.directory.clone(), self.depth);
        (copy.segments, copy.full_slots) = (self.segments.clone(), self.full_slots);
        (copy.details, copy.forgetful_until) = (self.details.clone(), self.forgetful_until);
        TAKEN_BYTES.fetch_add(copy.taken_bytes(), Relaxed);
        copy
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        TAKEN_BYTES.fetch_sub(self.taken_bytes(), Relaxed);
    }
}

impl Table {
    fn taken_bytes(&self) -> usize {
        (self.segments.len() - 1) * SEGMENT_BYTES + self.details.blocks.len() * BLOCK_BYTES
    }

    fn new(bytes: usize) -> Self {
        let bytes = (bytes / SEGMENT_BYTES).max(1) * SEGMENT_BYTES;
        let room = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
        let room = room.expect("there is no address space for the table of directions");
        #[cfg(target_os = "linux")]
        if let Some(len @ 1..) = bytes.checked_sub(HUGE_PAGE_BYTES) {
            _ = room.advise_range(memmap2::Advice::HugePage, HUGE_PAGE_BYTES, len);
        }
        Self {
            room: Arc::new(room.into()),
            directory: vec![0],
            depth: 0,
            segments: vec![Segment { used: 0, depth: 0 }],
            full_slots: FULL_SLOTS,
            details: Details::default(),
            forgetful_until: 0,
        }
    }

    /// One with room for about this many directions.
    pub fn for_directions(directions: usize) -> Self {
        let mut table = Self::new(directions / FULL_SLOTS * SEGMENT_BYTES);
        table.full_slots = directions.clamp(1, FULL_SLOTS);
        table
    }

    #[inline(always)]
    fn slots(&self) -> &[Slot] {
        // SAFETY: a mapping is aligned to a page, and any bytes are a slot.
        unsafe {
            std::slice::from_raw_parts(
                self.room.as_ptr().cast(),
                self.room.len() / size_of::<Slot>(),
            )
        }
    }

    #[inline(always)]
    fn slots_mut(&mut self) -> &mut [Slot] {
        let len = self.room.len() / size_of::<Slot>();
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts_mut(self.room.as_mut_ptr().cast(), len) }
    }

    #[inline(always)]
    fn directory_index(&self, key: Key) -> usize {
        (key.0 >> 1 >> (63 - self.depth)) as usize
    }

    #[inline(always)]
    fn home(&self, key: Key) -> usize {
        self.directory[self.directory_index(key)] as usize * SEGMENT_SLOTS + key.home()
    }

    #[inline(always)]
    pub fn prefetch(&self, key: Key, line: usize) {
        prefetch(self.slots().as_ptr().wrapping_add(self.home(key) + line * SLOTS_PER_LINE));
    }

    #[inline(always)]
    pub fn find(&self, key: Key) -> Option<Place> {
        let at = self.probe(key);
        (self.slots()[at].head != 0).then_some(Place(at))
    }

    /// Whether it has lately lacked room for a direction that a reader may have.
    #[inline(always)]
    pub fn may_have_lost(&self, now: Time) -> bool {
        now < self.forgetful_until
    }

    /// The slot that has the key, or else the empty one that would.
    #[inline(always)]
    fn probe(&self, key: Key) -> usize {
        let mut at = self.home(key);
        while let slot = self.slots()[at]
            && (slot.head != 0) & (slot.key().0 != key.0)
        {
            at = next(at);
        }
        at
    }

    #[inline(always)]
    pub fn get(&self, Place(at): Place) -> Direction {
        let slot = self.slots()[at];
        let direction = match slot.has(flag::DETAILED) {
            true => self.details.get(slot.seq),
            false => slot.plain(),
        };
        direction.with_marks(
            slot.has(flag::KEEPS_DOUBT),
            slot.has(flag::CLOSED),
            slot.has(flag::DISTRUSTED),
        )
    }

    #[inline(always)]
    pub fn set(&mut self, Place(at): Place, direction: &Direction, now: Time) {
        let old = self.slots()[at];
        let bit = |is_set: bool, flag: u64| u64::from(is_set) * flag;
        let mut head = old.head & !flag::ALL
            | direction.phase as u64
            | bit(direction.keeps_doubt, flag::KEEPS_DOUBT)
            | bit(direction.is_closed, flag::CLOSED)
            | bit(direction.is_distrusted, flag::DISTRUSTED);
        let mut seq = direction.next_seq;
        if !direction.is_plain() {
            seq = self.details.set(old.has(flag::DETAILED).then_some(old.seq), direction);
            head |= flag::DETAILED | bit(direction.is_known(), flag::KNOWN);
        } else {
            self.release(old);
        }
        let run_and_tick = direction.run_bytes << AGE_BITS | tick(now);
        self.slots_mut()[at] = Slot { head, seq, run_and_tick };
    }

    /// The short cut for [`Direction::pass`]. It says no for a direction that may have expired, so that it
    /// does not matter whether room is made before or after.
    #[inline(always)]
    pub fn pass(&mut self, key: Key, (seq, len): (u32, u32), now: Time) -> bool {
        let at = self.probe(key);
        let slot = self.slots()[at];
        if slot.has(flag::DETAILED | flag::DISTRUSTED) {
            return slot.age(now) < CLOSED_TICKS && self.pass_in_detail(Place(at), (seq, len), now);
        }
        let mut direction = slot.plain();
        let passes = slot.age(now) < CLOSED_TICKS && direction.pass(seq, len);
        if passes {
            let run_and_tick = direction.run_bytes << AGE_BITS | tick(now);
            self.slots_mut()[at] = Slot { seq: direction.next_seq, run_and_tick, ..slot };
        }
        passes
    }

    #[inline(never)]
    fn pass_in_detail(&mut self, place: Place, (seq, len): (u32, u32), now: Time) -> bool {
        let mut direction = self.get(place);
        direction.pass(seq, len).then(|| self.set(place, &direction, now)).is_some()
    }

    /// For a key that it lacks.
    #[inline]
    pub fn insert(&mut self, key: Key, direction: &Direction, now: Time) {
        while usize::from(self.segments[self.home(key) / SEGMENT_SLOTS].used) >= self.full_slots {
            self.make_room(key, now);
        }
        let place = self.put(Slot { head: key.0, ..Slot::default() });
        self.set(place, direction, now);
    }

    #[inline(always)]
    fn put(&mut self, slot: Slot) -> Place {
        let at = self.probe(slot.key());
        self.slots_mut()[at] = slot;
        self.segments[at / SEGMENT_SLOTS].used += 1;
        Place(at)
    }

    #[inline(always)]
    fn release(&mut self, slot: Slot) {
        if slot.has(flag::DETAILED) {
            self.details.free.push(slot.seq);
        }
    }

    /// Empties the key's segment, and puts back what is still needed.
    #[cold]
    fn make_room(&mut self, key: Key, now: Time) {
        let index = self.home(key) / SEGMENT_SLOTS;
        let has_spare_room = self.segments.len() <= SPARE_SEGMENTS;
        let mut slots = Vec::with_capacity(SEGMENT_SLOTS);
        let segment = &mut self.slots_mut()[index * SEGMENT_SLOTS..][..SEGMENT_SLOTS];
        slots.extend(segment.iter_mut().map(std::mem::take).filter(|slot| slot.head != 0));
        self.segments[index].used = 0;
        slots.retain(|&slot| {
            let stays = slot.ticks_left(now, has_spare_room) > 0;
            if !stays {
                self.release(slot);
            }
            stays
        });
        if slots.len() > self.full_slots * 2 / 3 && !self.split(index, key) {
            // It gives up the half that would have gone first, so a flood pushes out itself.
            let kept = slots.len() / 2;
            slots.select_nth_unstable_by_key(kept, |slot| (!slot.ticks_left(now, true), slot.head));
            for slot in slots.split_off(kept) {
                if slot.may_be_read() {
                    self.forgetful_until = now.saturating_add(Time::from(IDLE_TICKS) << TICK_BITS);
                }
                self.release(slot);
            }
        }
        slots.into_iter().for_each(|slot| _ = self.put(slot));
    }

    /// Gives half of a segment's keys to a new one, if there is room.
    fn split(&mut self, index: usize, key: Key) -> bool {
        let (new, depth) = (self.segments.len(), self.segments[index].depth + 1);
        let is_spent = TAKEN_BYTES.load(Relaxed) >= LIMIT_BYTES.load(Relaxed);
        if is_spent || (new + 1) * SEGMENT_BYTES > self.room.len() {
            return false;
        }
        TAKEN_BYTES.fetch_add(SEGMENT_BYTES, Relaxed);
        self.prepare_after(new * SEGMENT_BYTES);
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&segment| [segment; 2]).collect();
            self.depth = depth;
        }
        self.segments[index].depth = depth;
        self.segments.push(Segment { used: 0, depth });
        let half = 1 << (self.depth - depth);
        let start = self.directory_index(key) / (2 * half) * (2 * half) + half;
        self.directory[start..][..half].fill(new as u32);
        true
    }

    /// The kernel can take 10 ms to find a huge page, so another thread asks for each ahead of time.
    fn prepare_after(&self, used_bytes: usize) {
        #[cfg(target_os = "linux")]
        if used_bytes % HUGE_PAGE_BYTES == HUGE_PAGE_BYTES / 2
            && used_bytes + AHEAD_BYTES <= self.room.len()
        {
            let (room, advice) = (self.room.clone(), memmap2::Advice::PopulateWrite);
            let prepare = move || _ = room.advise_range(advice, used_bytes, AHEAD_BYTES);
            _ = std::thread::Builder::new().spawn(prepare);
        }
    }
}

#[inline(always)]
fn next(at: usize) -> usize {
    at / SEGMENT_SLOTS * SEGMENT_SLOTS + (at + 1) % SEGMENT_SLOTS
}

/// The few directions that have a hole or a reader off its ports. It grows by blocks, and never moves.
#[derive(Clone, Default)]
struct Details {
    blocks: Vec<Vec<Direction>>,
    free: Vec<u32>,
}

impl Details {
    #[inline]
    fn get(&self, at: u32) -> Direction {
        self.blocks[at as usize / DETAILS_PER_BLOCK][at as usize % DETAILS_PER_BLOCK]
    }

    #[inline]
    fn set(&mut self, at: Option<u32>, direction: &Direction) -> u32 {
        let at = at.or_else(|| self.free.pop()).unwrap_or_else(|| self.grow(direction));
        self.blocks[at as usize / DETAILS_PER_BLOCK][at as usize % DETAILS_PER_BLOCK] = *direction;
        at
    }

    #[cold]
    fn grow(&mut self, filling: &Direction) -> u32 {
        let first = (self.blocks.len() * DETAILS_PER_BLOCK) as u32;
        TAKEN_BYTES.fetch_add(BLOCK_BYTES, Relaxed);
        self.blocks.push(vec![*filling; DETAILS_PER_BLOCK]);
        self.free.extend((first + 1..first + DETAILS_PER_BLOCK as u32).rev());
        first
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use seine_model::SECOND;

    use super::*;

    fn key(nth: u64) -> Key {
        Key::new(seine_model::split_mix::<1>(nth)[0])
    }

    fn seen(seq: u32) -> Direction {
        Direction::plain(Phase::Seen, seq, seq % 1000)
    }

    #[test]
    fn it_agrees_with_a_map_while_it_grows() {
        let (mut table, mut map, mut rng) =
            (Table::new(1 << 24), HashMap::new(), fastrand::Rng::with_seed(1));
        for step in 0..400_000 {
            let nth = rng.u64(..60_000);
            let place = table.find(key(nth));
            assert_eq!(place.map(|place| table.get(place).next_seq), map.get(&nth).copied());
            map.insert(nth, step);
            match place {
                None => table.insert(key(nth), &seen(step), 0),
                Some(place) => table.set(place, &seen(step), 0),
            }
        }
        assert!(table.segments.len() >= 16);
    }

    #[test]
    fn what_has_expired_makes_room_and_nothing_else_does() {
        let mut table = Table::new(1 << 24);
        for nth in 0..300_000 {
            table.insert(key(nth), &Direction::awaited(0), nth * SECOND / 500);
        }
        assert!((300_000 - 29 * 500..300_000).all(|nth| table.find(key(nth)).is_some()));
        assert!(table.segments.len() <= 16, "{}", table.segments.len());
    }

    #[test]
    fn a_flood_that_fills_it_pushes_out_itself() {
        let mut table = Table::new(4 * SEGMENT_BYTES);
        (0..2000).for_each(|nth| table.insert(key(nth), &seen(1), 0));
        (2000..200_000).for_each(|nth| table.insert(key(nth), &Direction::awaited(0), SECOND));
        assert!((0..2000).all(|nth| table.find(key(nth)).is_some()));
        assert_eq!(table.segments.len(), 4);
    }
}
