//! A counter over a sliding window.

use std::collections::VecDeque;

use seine_model::Time;

use crate::table::Spec;

#[derive(Default)]
pub struct Counter {
    /// Oldest first.
    amounts: VecDeque<(Time, u64)>,
    sum: u128,
}

impl Counter {
    #[inline]
    pub fn sum(&self) -> u128 {
        self.sum
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Time, u64)> {
        self.amounts.iter().copied()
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
            _ => self.amounts.push_back((now, amount)),
        }
    }

    /// Takes from the newest amounts, so that what is left is the greatest sum of any span that
    /// ends now.
    pub fn lower(&mut self, mut amount: u64) {
        while let Some((_, newest)) = self.amounts.back_mut().filter(|_| amount > 0) {
            let taken = amount.min(*newest);
            (*newest, amount) = (*newest - taken, amount - taken);
            self.sum -= u128::from(taken);
            self.amounts.pop_back_if(|(_, left)| *left == 0);
        }
    }

    #[inline]
    pub fn trim(&mut self, spec: &Spec, now: Time) {
        self.drop_while(|time, _| !spec.window(now).holds(time));
        if self.amounts.back().is_some_and(|newest| spec.forgets(newest.0, || self.sum, now)) {
            *self = Self::default();
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.amounts.capacity() * size_of::<(Time, u64)>()
    }

    /// `goes` is given the oldest amount's time, and the sum without it.
    #[inline]
    fn drop_while(&mut self, goes: impl Fn(Time, u128) -> bool) {
        while let Some(&(time, amount)) = self.amounts.front()
            && goes(time, self.sum - u128::from(amount))
        {
            self.sum -= u128::from(amount);
            self.amounts.pop_front();
        }
    }
}

impl FromIterator<(Time, u64)> for Counter {
    fn from_iter<I: IntoIterator<Item = (Time, u64)>>(oldest_first: I) -> Self {
        let amounts: VecDeque<_> = oldest_first.into_iter().collect();
        Self { sum: amounts.iter().map(|&(_, amount)| u128::from(amount)).sum(), amounts }
    }
}
