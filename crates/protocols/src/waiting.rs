//! Commands that wait for their replies, in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A notable command beyond this many waits as a plain one.
const MAX_NOTABLE: usize = 4096;

/// Plain commands are only counted, so a flow without logins holds no memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<T> {
    /// Each with the number of plain commands just before it.
    notable: VecDeque<(u32, T)>,
    plain_after: u32,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { notable: VecDeque::new(), plain_after: 0 }
    }
}

impl<T> Waiting<T> {
    pub fn push(&mut self, command: Option<T>) {
        match command {
            Some(command) if self.notable.len() < MAX_NOTABLE => {
                self.notable.push_back((std::mem::take(&mut self.plain_after), command));
            }
            _ => self.plain_after = self.plain_after.saturating_add(1),
        }
    }

    /// Answers the oldest command, if any waits, and returns it if it is notable.
    pub fn pop(&mut self) -> Option<T> {
        match self.notable.front_mut() {
            Some((0, _)) => {
                let (_, command) = self.notable.pop_front()?;
                if self.notable.is_empty() {
                    self.notable = VecDeque::new();
                }
                return Some(command);
            }
            Some((plain_before, _)) => *plain_before -= 1,
            None => self.plain_after = self.plain_after.saturating_sub(1),
        }
        None
    }

    /// The oldest command, if it is notable.
    pub fn front(&self) -> Option<&T> {
        self.notable
            .front()
            .filter(|(plain_before, _)| *plain_before == 0)
            .map(|(_, command)| command)
    }

    pub fn front_mut(&mut self) -> Option<&mut T> {
        self.notable
            .front_mut()
            .filter(|(plain_before, _)| *plain_before == 0)
            .map(|(_, command)| command)
    }

    /// The newest command, if it is notable.
    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.notable.back_mut().filter(|_| self.plain_after == 0).map(|(_, command)| command)
    }

    /// The newest notable command that `pick` gives anything for.
    pub fn into_last<U>(self, pick: impl Fn(T) -> Option<U>) -> Option<U> {
        self.notable.into_iter().rev().find_map(|(_, command)| pick(command))
    }

    /// Drops all before the oldest command that passes `test`, if it is among the first `within`.
    pub fn skip_to(&mut self, within: usize, test: impl Fn(&T) -> bool) -> bool {
        let index = self.notable.iter().take(within).position(|(_, command)| test(command));
        if let Some(index) = index {
            self.notable.drain(..index);
            self.notable[0].0 = 0;
        }
        index.is_some()
    }

    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> Waiting<U> {
        let notable = self.notable.into_iter().map(|(plain, command)| (plain, convert(command)));
        Waiting { notable: notable.collect(), plain_after: self.plain_after }
    }

    /// Makes the last `most` of each run of plain commands notable, as `command`.
    pub fn with_plain_as(self, command: T, most: usize) -> Self
    where
        T: Clone,
    {
        let mut all = Self::default();
        let runs = self.notable.into_iter().map(|(plain, notable)| (plain, Some(notable)));
        for (plain, notable) in runs.chain([(self.plain_after, None)]) {
            let few = plain.min(most as u32);
            all.plain_after = all.plain_after.saturating_add(plain - few);
            (0..few).map(|_| command.clone()).chain(notable).for_each(|each| all.push(Some(each)));
        }
        all
    }

    pub fn any(&self, test: impl Fn(&T) -> bool) -> bool {
        self.notable.iter().any(|(_, command)| test(command))
    }

    /// Whether there is room for at most one more notable command.
    pub fn is_nearly_full(&self) -> bool {
        self.notable.len() >= MAX_NOTABLE - 1
    }

    pub fn is_empty(&self) -> bool {
        self.notable.is_empty() && self.plain_after == 0
    }

    pub fn heap_bytes(&self, bytes_of: impl Fn(&T) -> usize) -> usize {
        let held: usize = self.notable.iter().map(|(_, command)| bytes_of(command)).sum();
        held + self.notable.len() * size_of::<(u32, T)>()
    }
}
