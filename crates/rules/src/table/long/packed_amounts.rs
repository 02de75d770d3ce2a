//! A queue of a busy key's amounts, in a few bytes each and without loss.

use std::collections::VecDeque;
use std::iter::from_fn;

use seine_model::Time;

/// Most captures have no finer stamps. The lowest bit of a gap says whether it is in this unit.
const MICROSECOND: Time = 1_000;
/// Set in each byte of a number but its last, so the queue can be read from either end.
const MORE: u8 = 0x80;

#[derive(Default)]
pub struct PackedAmounts {
    /// For each amount, oldest first, the gap since the one before it and then its size.
    bytes: VecDeque<u8>,
    /// The times at which the first gap begins and the last one ends.
    start: Time,
    end: Time,
}

impl PackedAmounts {
    pub fn push_back(&mut self, (time, amount): (Time, u64)) {
        let gap = time.wrapping_sub(std::mem::replace(&mut self.end, time));
        for mut number in [pack_gap(gap), amount.into()] {
            while number >= MORE.into() {
                self.bytes.push_back(number as u8 | MORE);
                number >>= 7;
            }
            self.bytes.push_back(number as u8);
        }
    }

    pub fn pop_back(&mut self) -> Option<(Time, u64)> {
        let mut last_bytes = (0..self.bytes.len()).filter(|&at| self.bytes[at] < MORE);
        let from = last_bytes.nth_back(2).map_or(0, |at| at + 1);
        let (gap, amount) = read(&mut self.bytes.drain(from..))?;
        let time = self.end;
        self.end = time.wrapping_sub(gap);
        Some((time, amount))
    }

    pub fn drop_front(&mut self) {
        if let Some((gap, _)) = read(&mut from_fn(|| self.bytes.pop_front())) {
            self.start = self.start.wrapping_add(gap);
        }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Time, u64)> {
        let (mut bytes, mut time) = (self.bytes.iter().copied(), self.start);
        from_fn(move || {
            let (gap, amount) = read(&mut bytes)?;
            time = time.wrapping_add(gap);
            Some((time, amount))
        })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }
}

fn pack_gap(gap: Time) -> u128 {
    let is_coarse = gap.is_multiple_of(MICROSECOND);
    u128::from(if is_coarse { gap / MICROSECOND } else { gap }) << 1 | u128::from(is_coarse)
}

/// A gap and an amount.
fn read(bytes: &mut impl Iterator<Item = u8>) -> Option<(Time, u64)> {
    let (gap, amount) = (read_number(bytes)?, read_number(bytes)?);
    Some(((gap >> 1) as Time * if gap & 1 == 1 { MICROSECOND } else { 1 }, amount as u64))
}

fn read_number(bytes: &mut impl Iterator<Item = u8>) -> Option<u128> {
    let mut number = 0;
    for (place, byte) in bytes.enumerate() {
        number |= u128::from(byte & !MORE) << (7 * place);
        if byte < MORE {
            return Some(number);
        }
    }
    None
}
