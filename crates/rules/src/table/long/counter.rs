//! A counter over a sliding window.

use std::collections::VecDeque;

use seine_model::Time;

use super::packed_amounts::PackedAmounts;
use crate::table::Spec;

/// A key with this many amounts packs the older half of them.
const MOST_UNPACKED: usize = 1_024;

#[derive(Default)]
pub struct Counter {
    /// Oldest first.
    amounts: VecDeque<(Time, u64)>,
    /// Those before `amounts`, which is never empty beside them.
    older: Option<Box<PackedAmounts>>,
    sum: u128,
}

impl Counter {
    #[inline]
    pub fn sum(&self) -> u128 {
        self.sum
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Time, u64)> {
        self.older.iter().flat_map(|older| older.iter()).chain(self.amounts.iter().copied())
    }

    /// Keeps the fewest amounts, from the newest back, that reach `keep`.
    #[inline]
    pub fn add(&mut self, spec: &Spec, now: Time, amount: u64) {
        self.sum += u128::from(amount);
        self.drop_while(|_, rest| spec.is_full(rest));
        match self.amounts.back_mut() {
            Some((time, newest)) if *time == now => {
                let joined = newest.saturating_add(amount);
                self.sum -= u128::from(amount - (joined - *newest));
                *newest = joined;
            }
            _ => self.push((now, amount)),
        }
    }

    pub fn restore(&mut self, time: Time, amount: u64) {
        self.sum += u128::from(amount);
        self.push((time, amount));
    }

    /// Takes from the newest amounts, so that what is left is the greatest sum of any span that
    /// ends now.
    pub fn lower(&mut self, mut amount: u64) {
        while let Some((_, newest)) = self.amounts.back_mut().filter(|_| amount > 0) {
            let taken = amount.min(*newest);
            (*newest, amount) = (*newest - taken, amount - taken);
            self.sum -= u128::from(taken);
            self.amounts.pop_back_if(|(_, left)| *left == 0);
            if self.amounts.is_empty() {
                self.amounts.extend(self.older.as_mut().and_then(|older| older.pop_back()));
            }
        }
    }

    #[inline]
    pub fn trim(&mut self, spec: &Spec, now: Time) {
        let (window, newest) = (spec.window(now), self.amounts.back().map_or(0, |it| it.0));
        if window.holds(newest) {
            self.drop_while(|time, _| !window.holds(time));
        }
        if !window.holds(newest) || spec.forgets(newest, || self.sum, now) {
            *self = Self::default();
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.amounts.capacity() * size_of::<(Time, u64)>()
            + self.older.as_ref().map_or(0, |older| older.memory_bytes())
    }

    #[inline]
    fn push(&mut self, newest: (Time, u64)) {
        if self.amounts.len() == MOST_UNPACKED {
            let older = self.older.get_or_insert_default();
            self.amounts.drain(..MOST_UNPACKED / 2).for_each(|it| older.push_back(it));
        }
        self.amounts.push_back(newest);
    }

    /// `goes` is given the oldest amount's time, and the sum without it.
    #[inline]
    fn drop_while(&mut self, goes: impl Fn(Time, u128) -> bool) {
        while let Some(older) = &mut self.older {
            let oldest = older.iter().next();
            match oldest {
                Some((time, amount)) if goes(time, self.sum - u128::from(amount)) => {
                    self.sum -= u128::from(amount);
                    older.drop_front();
                }
                Some(_) => return,
                None => self.older = None,
            }
        }
        while let Some(&(time, amount)) = self.amounts.front()
            && goes(time, self.sum - u128::from(amount))
        {
            self.sum -= u128::from(amount);
            self.amounts.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl FromIterator<(Time, u64)> for Counter {
        fn from_iter<I: IntoIterator<Item = (Time, u64)>>(oldest_first: I) -> Self {
            let mut counter = Self::default();
            oldest_first.into_iter().for_each(|(time, amount)| counter.restore(time, amount));
            counter
        }
    }

    #[test]
    fn a_flooded_key_takes_a_few_bytes_for_each_amount() {
        let counter: Counter = (0..60_000).map(|n| (n * 20_000 + n * n % 997, 4)).collect();
        assert_eq!(counter.sum(), 4 * 60_000);
        assert!(counter.heap_bytes() < 5 * 60_000, "{}", counter.heap_bytes());
    }

    #[test]
    fn packed_amounts_leave_either_end_as_they_came() {
        let (gaps, sizes) =
            ([1, 63, 64, 1_000, 64_000, 1 << 50, 999], [1, 127, 128, 1 << 40, u64::MAX]);
        let mut plain = VecDeque::from([(Time::MAX - 5_000, 1)]);
        for n in 0..3 * MOST_UNPACKED {
            plain.push_back((plain[n].0.wrapping_add(gaps[n % 7]), sizes[n % 5]));
        }
        for lowered_of_four in 0..=4 {
            let (mut plain, mut counter) = (plain.clone(), Counter::from_iter(plain.clone()));
            while let Some(&(oldest, _)) = plain.front() {
                if plain.len() % 4 < lowered_of_four {
                    counter.lower(plain.pop_back().unwrap().1);
                } else {
                    counter.drop_while(|time, _| time == oldest);
                    plain.pop_front();
                }
                assert!(counter.iter().eq(plain.iter().copied()));
                assert_eq!(counter.sum(), plain.iter().map(|it| u128::from(it.1)).sum::<u128>());
            }
        }
    }
}
