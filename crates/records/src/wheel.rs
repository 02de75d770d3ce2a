//! Records are due at ticks, so a timer is only a slot in a tick's list.

use std::collections::VecDeque;

use seine_model::{SECOND, Time};

use crate::table::Slot;

const TICK: Time = SECOND / 2;

#[inline(always)]
pub fn tick_at_or_before(time: Time) -> Time {
    time - time % TICK
}

#[inline(always)]
pub fn tick_after(time: Time) -> Time {
    tick_at_or_before(time).saturating_add(TICK)
}

#[inline(always)]
pub fn tick_from(time: Time) -> Time {
    tick_after(time.saturating_sub(1))
}

/// No two of its timers are much more than five minutes apart.
#[derive(Default)]
pub struct Wheel {
    /// The number of the first list's tick.
    first: u64,
    lists: VecDeque<Vec<Slot>>,
    timers: usize,
}

impl Wheel {
    #[inline]
    pub fn add(&mut self, tick: Time, slot: Slot) {
        let number = tick / TICK;
        if number.wrapping_sub(self.first) >= self.lists.len() as u64 {
            self.reach(number);
        }
        self.lists[(number - self.first) as usize].push(slot);
        self.timers += 1;
    }

    #[cold]
    fn reach(&mut self, number: u64) {
        if self.lists.is_empty() {
            self.first = number;
        }
        while self.first > number {
            self.first -= 1;
            self.lists.push_front(Vec::new());
        }
        let len = self.lists.len().max((number - self.first) as usize + 1);
        self.lists.resize_with(len, Vec::new);
    }

    #[inline]
    pub fn next_tick(&self) -> Time {
        if self.lists.is_empty() { Time::MAX } else { self.first * TICK }
    }

    pub fn take_before(&mut self, until: Time) -> Option<(Time, Vec<Slot>)> {
        let tick = Some(self.next_tick()).filter(|&tick| tick < until)?;
        let slots = self.lists.pop_front()?;
        (self.first, self.timers) = (self.first + 1, self.timers - slots.len());
        Some((tick, slots))
    }

    pub fn memory_bytes(&self) -> usize {
        self.lists.capacity() * size_of::<Vec<Slot>>() + self.timers * size_of::<Slot>() * 3 / 2
    }
}
