//! Some small amounts of a counter or a score, with their sum.

use seine_model::Time;

use super::{Block, Header, Ring};
use crate::table::Spec;
use crate::wire::{Decoder, StateError};

/// Each has the low bits of its time above it.
const AMOUNT_BITS: u32 = u16::BITS;
const LONGEST_SPAN: Time = u64::MAX >> AMOUNT_BITS;
/// With the header, each is a size that allocators have.
const ROOMS: [u8; 6] = [4, 14, 30, 62, 126, 254];
type Packed = [u8; 8];

#[repr(C)]
pub struct Amounts {
    oldest: Time,
    sum: u32,
    ring: Ring,
}

// SAFETY: nothing changes the ring's room.
unsafe impl Header for Amounts {
    const KIND: u64 = 2;

    #[inline(always)]
    fn tail_bytes(&self) -> usize {
        usize::from(self.ring.room) * size_of::<Packed>()
    }
}

impl Block<Amounts> {
    /// `None` if no block has room for so many.
    #[inline(always)]
    pub fn for_amounts(count: usize) -> Option<Self> {
        let room = ROOMS.into_iter().find(|&room| usize::from(room) >= count)?;
        Some(Self::with(Amounts { oldest: 0, sum: 0, ring: Ring { start: 0, len: 0, room } }))
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.header().ring.len.into()
    }

    #[inline(always)]
    pub fn sum(&self) -> u64 {
        self.header().sum.into()
    }

    #[inline(always)]
    pub fn oldest(&self) -> Time {
        self.header().oldest
    }

    #[inline(always)]
    fn get(&self, nth: u8) -> (Time, u64) {
        let Amounts { oldest, ring, .. } = *self.header();
        let packed = u64::from_le_bytes(self.tail().as_chunks().0[ring.place(nth)]);
        let since = (packed >> AMOUNT_BITS).wrapping_sub(oldest) & LONGEST_SPAN;
        (oldest.wrapping_add(since), u64::from(packed as u16))
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Time, u64)> {
        (0..self.header().ring.len).map(|nth| self.get(nth))
    }

    pub fn newest(&self) -> Time {
        self.header().ring.len.checked_sub(1).map_or(0, |last| self.get(last).0)
    }

    /// Returns false if it is full, or the amount or its time is beyond what a block holds.
    #[inline(always)]
    pub fn push(&mut self, time: Time, amount: u64) -> bool {
        let (header, tail) = self.parts();
        if header.ring.len == 0 {
            header.oldest = time;
        }
        let fits = header.ring.len < header.ring.room
            && amount >> AMOUNT_BITS == 0
            && time.wrapping_sub(header.oldest) <= LONGEST_SPAN;
        if fits {
            let place = header.ring.place(header.ring.len);
            tail.as_chunks_mut().0[place] = (time << AMOUNT_BITS | amount).to_le_bytes();
            (header.sum, header.ring.len) = (header.sum + amount as u32, header.ring.len + 1);
        }
        fits
    }

    /// The same amounts with more room, if it is full and a block can have more.
    #[inline]
    pub fn grown(&self) -> Option<Self> {
        let Amounts { oldest, sum, ring } = *self.header();
        let mut grown = (ring.len == ring.room).then(|| Self::for_amounts(self.len() + 1))??;
        let (header, mut rest) = grown.parts();
        (header.oldest, header.sum, header.ring.len) = (oldest, sum, ring.len);
        for half in self.halves().into_iter().filter(|half| !half.is_empty()) {
            rest.split_off_mut(..half.len())?.copy_from_slice(half);
        }
        Some(grown)
    }

    #[inline(always)]
    fn halves(&self) -> [&[u8]; 2] {
        let all: &[Packed] = self.tail().as_chunks().0;
        self.header().ring.halves().map(|half| all[half].as_flattened())
    }

    /// `goes` is given the oldest amount's time, and the sum without it.
    #[inline(always)]
    pub fn drop_while(&mut self, goes: impl Fn(Time, u64) -> bool) {
        while self.len() > 0
            && let (time, amount) = self.get(0)
            && goes(time, self.sum() - amount)
        {
            let next = if self.len() > 1 { self.get(1).0 } else { time };
            let header = self.parts().0;
            header.ring.drop_oldest();
            (header.oldest, header.sum) = (next, header.sum - amount as u32);
        }
    }

    #[inline(always)]
    pub fn is_trim(&self, spec: &Spec, now: Time) -> bool {
        spec.window(now).holds(self.oldest()) && self.sum() > spec.forget.amount
    }

    /// Returns whether any is left.
    pub fn trim(&mut self, spec: &Spec, now: Time) -> bool {
        let (window, newest) = (spec.window(now), self.newest());
        if window.holds(newest) {
            self.drop_while(|time, _| !window.holds(time));
        }
        window.holds(newest) && self.len() > 0 && !spec.forgets(newest, || self.sum().into(), now)
    }

    /// Takes from the newest. Returns whether any is left.
    #[inline]
    pub fn lower(&mut self, mut amount: u64) -> bool {
        let (header, tail) = self.parts();
        if amount >= header.sum.into() {
            return false;
        }
        header.sum -= amount as u32;
        loop {
            let newest = &mut tail.as_chunks_mut().0[header.ring.place(header.ring.len - 1)];
            let packed = u64::from_le_bytes(*newest);
            match amount.checked_sub(u64::from(packed as u16)) {
                Some(rest) => (amount, header.ring.len) = (rest, header.ring.len - 1),
                None => break *newest = (packed - amount).to_le_bytes(),
            }
        }
        true
    }

    /// Its oldest time, the count of its amounts, and those as they are packed.
    #[inline]
    pub fn save(&self, out: &mut Vec<u8>) {
        out.extend(self.oldest().to_le_bytes());
        out.push(self.header().ring.len);
        self.halves()
            .into_iter()
            .filter(|half| !half.is_empty())
            .for_each(|half| out.extend_from_slice(half));
    }

    #[inline]
    pub fn load(saved: &mut Decoder) -> Result<Self, StateError> {
        let (oldest, [len]) = (Time::from_le_bytes(saved.array()?), saved.array()?);
        let all = saved.take(usize::from(len) * size_of::<Packed>())?;
        let block = Self::for_amounts(len.into()).filter(|_| len > 0);
        let mut block = block.ok_or(StateError::Malformed)?;
        let (header, tail) = block.parts();
        tail[..all.len()].copy_from_slice(all);
        let amounts = all.as_chunks().0.iter().map(|it| u32::from(u64::from_le_bytes(*it) as u16));
        (header.oldest, header.sum, header.ring.len) = (oldest, amounts.sum(), len);
        Ok(block)
    }
}
