//! The commands for which a queue has no room. Each keeps its place and its kind, and what all of that
//! kind have in common.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// They take 2 MiB.
const MAX_RUNS: usize = 1 << 18;

/// A command that can stand for others of its kind. There are few kinds.
pub(crate) trait Alike: Clone {
    /// If `other` is of its kind, it forgets whatever they differ in, and says so.
    fn absorb(&mut self, other: &Self) -> bool;
}

impl<K: Clone, T: Alike> Alike for (K, T) {
    fn absorb(&mut self, other: &Self) -> bool {
        self.1.absorb(&other.1)
    }
}

impl<T: Alike> Alike for Option<T> {
    fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Some(own), Some(other)) => own.absorb(other),
            (own, other) => own.is_none() && other.is_none(),
        }
    }
}

/// A user's name.
impl Alike for Box<[u8]> {
    fn absorb(&mut self, other: &Self) -> bool {
        if !self.is_empty() && self != other {
            *self = Self::default();
        }
        true
    }
}

impl Alike for seine_model::Digest {
    fn absorb(&mut self, other: &Self) -> bool {
        if self != other {
            *self = Self::UNKNOWN;
        }
        true
    }
}

impl Alike for crate::credentials::Credentials {
    fn absorb(&mut self, other: &Self) -> bool {
        self.user.absorb(&other.user) & self.password.absorb(&other.password)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Overflow<T> {
    pub kinds: Vec<T>,
    /// Oldest first.
    runs: VecDeque<Run>,
    len: usize,
}

/// Commands in a row that have one kind, and got the same number from their queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    number: u32,
    kind: u8,
    further: u16,
}

impl<T> Default for Overflow<T> {
    fn default() -> Self {
        Self { kinds: Vec::new(), runs: VecDeque::new(), len: 0 }
    }
}

impl<T: Alike> Overflow<T> {
    pub fn push(&mut self, number: u32, command: T) {
        let known = self.kinds.iter_mut().position(|kind| kind.absorb(&command));
        let kind = known.unwrap_or(self.kinds.len()) as u8;
        self.kinds.extend(known.is_none().then_some(command));
        match self.runs.back_mut().filter(|run| run.further < u16::MAX) {
            Some(run) if (run.number, run.kind) == (number, kind) => run.further += 1,
            _ => self.runs.push_back(Run { number, kind, further: 0 }),
        }
        self.len = self.len.saturating_add(1);
    }

    /// Takes a command of the run `at` this place.
    pub fn remove(&mut self, at: usize) -> Option<(u32, T)> {
        let Run { number, kind, further } = *self.runs.get(at)?;
        match further {
            0 => _ = self.runs.remove(at),
            _ => self.runs[at].further -= 1,
        }
        self.len = self.len.saturating_sub(1);
        Some((number, self.kinds.get(usize::from(kind))?.clone()))
    }

    /// Of the oldest run with this number, among the first `within`.
    pub fn position(&self, number: u32, within: usize) -> Option<usize> {
        self.runs.iter().take(within).position(|run| run.number == number)
    }

    pub fn is_full(&self) -> bool {
        self.runs.len() >= MAX_RUNS
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn heap_bytes(&self, bytes_of: impl Fn(&T) -> usize) -> usize {
        let kinds: usize = self.kinds.iter().map(|kind| size_of::<T>() + bytes_of(kind)).sum();
        size_of::<Self>() + kinds + self.runs.len() * size_of::<Run>()
    }
}
