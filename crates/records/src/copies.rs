//! Tells a second sight of a packet from a packet that was sent again.
//!
//! It is a copy if one with its flow, side and content was counted at another place within the skew. While each
//! side of a flow shows at one place none can be, so its packets only go into a log. Once a second place shows, they
//! are looked up by their content.

use std::collections::{HashMap, VecDeque};

use foldhash::fast::FixedState;
use seine_model::{GOLDEN_RATIO, SKEW, Time, folded_multiply};

use crate::flow::{Flow, Sight, bit};
use crate::table::{Slot, Table};

/// The distance to a packet that no log holds.
const FAR: u32 = 1 << 30;
const KEPT_ROOM: usize = 1024;

#[derive(Clone, Copy)]
pub struct Logged {
    pub time: Time,
    pub content: u32,
    /// How far back its flow's packet before is, above its side.
    pub link: u32,
}

#[derive(Default)]
pub struct Copies {
    pub log: VecDeque<Logged>,
    /// The number of the next packet in it.
    pub logged: u32,
    /// So many at its front are no later than this time. To look for the old ones would miss the cache.
    marked: (usize, Time),
    /// When and where each content of the flows that are shared was last counted.
    pub shared: HashMap<u64, (Time, u16), FixedState>,
}

fn is_recent(time: Time, now: Time) -> bool {
    now.saturating_sub(time) <= SKEW
}

impl Copies {
    /// For a flow with no recent packet.
    #[inline(always)]
    pub fn begin(&self, flow: &mut Flow) {
        flow.set(bit::SHARED, false);
        flow.logged = self.logged.wrapping_sub(FAR);
    }

    /// Takes a packet at its side's present place.
    #[inline(always)]
    pub fn note(&mut self, flow: &mut Flow, sight: &Sight) {
        let back = self.logged.wrapping_sub(std::mem::replace(&mut flow.logged, self.logged));
        let link = back.min(FAR) << 1 | sight.side as u32;
        self.log.push_back(Logged { time: sight.stamp.time, content: sight.content, link });
        self.logged = self.logged.wrapping_add(1);
    }

    #[inline(always)]
    pub fn is_copy(&mut self, table: &mut Table, slot: Slot, sight: &Sight) -> bool {
        !self.note_if_alone(&mut table[slot], sight) && self.is_copy_elsewhere(table, slot, sight)
    }

    /// Takes a packet whose side has lately shown at no other place. Says whether it is one.
    #[inline(always)]
    pub fn note_if_alone(&mut self, flow: &mut Flow, sight: &Sight) -> bool {
        if !is_recent(flow.last, sight.stamp.time) | !flow.has(bit::KNOWN) {
            self.begin(flow);
        } else if flow.has(bit::SHARED) | (flow.places[sight.side] != sight.place) {
            return false;
        }
        flow.places[sight.side] = sight.place;
        self.note(flow, sight);
        true
    }

    #[inline(never)]
    fn is_copy_elsewhere(&mut self, table: &mut Table, slot: Slot, sight: &Sight) -> bool {
        let now = sight.stamp.time;
        let (log, newest) = (&self.log, self.logged.wrapping_sub(table[slot].logged));
        let held = |back: usize| Some((back, *log.get(log.len().checked_sub(back)?)?));
        let chain = std::iter::successors(held(newest as usize), |(back, it)| {
            held(back + (it.link >> 1).max(1) as usize)
        });
        let recent = chain.map(|(_, it)| it).filter(|it| is_recent(it.time, now));
        let side_of = |it: &Logged| (it.link & 1) as usize;
        if !table[slot].has(bit::SHARED) && recent.clone().all(|it| side_of(&it) != sight.side) {
            table[slot].places[sight.side] = sight.place;
            self.note(&mut table[slot], sight);
            return false;
        }
        let of_flow = table.hash(&table[slot].key);
        let name = |side: usize, content: u32| {
            folded_multiply(of_flow ^ (u64::from(content) << 1 | side as u64), GOLDEN_RATIO)
        };
        let flow = &mut table[slot];
        if !flow.has(bit::SHARED) {
            for it in recent {
                let counted = (it.time, flow.places[side_of(&it)]);
                let known = self.shared.entry(name(side_of(&it), it.content)).or_insert(counted);
                *known = counted.max(*known);
            }
            flow.set(bit::SHARED, true);
        }
        let counted = (now, sight.place);
        let known = self.shared.entry(name(sight.side, sight.content)).or_insert(counted);
        let is_copy = known.1 != sight.place && is_recent(known.0, now);
        if !is_copy {
            *known = counted;
        }
        is_copy
    }

    #[inline]
    pub fn trim(&mut self, now: Time) {
        if !is_recent(self.marked.1, now.saturating_sub(1)) {
            self.log.drain(..self.marked.0);
            self.marked = (self.log.len(), now);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        self.shared.retain(|_, (time, _)| is_recent(*time, now - 1));
        self.shared.shrink_to(4 * self.shared.len());
        self.log.shrink_to(KEPT_ROOM.max(4 * self.log.len()));
    }

    pub fn memory_bytes(&self) -> usize {
        self.log.capacity() * size_of::<Logged>()
            + self.shared.capacity() * size_of::<(u64, (Time, u16))>()
    }
}
