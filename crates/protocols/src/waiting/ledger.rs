//! The tries and successes of a pairing that is in doubt, by their places.
//!
//! If some replies were owed to missed commands, as many are stray in the end. So each stray reply moves
//! every success to the command before.

use std::collections::VecDeque;

use seine_model::Digest;
use serde::{Deserialize, Serialize};

use super::Answer;
use crate::credentials::Credentials;

/// A success is moved by fewer commands than this.
const MAX_SHIFT: u64 = 64;
/// A success beyond this many takes the place of the oldest.
const MAX_SUCCESSES: usize = 256;
/// The same for a list of tries, of which each takes its user's name and `TRY_BYTES`.
const MAX_LIST_BYTES: usize = 6144;
const TRY_BYTES: usize = 12;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ledger {
    /// The place of the latest reply. That of its command is less by `strays`.
    replies: u64,
    strays: u64,
    /// The successes before this place have been moved.
    moved_before: u64,
    tries: Tries<u64>,
    successes: VecDeque<(u64, Answer)>,
    /// The pairs from before the latest gap, which no stray reply can put right.
    earlier: Tries<Answer>,
    /// Whether some success could be the reply to another command than a login.
    pub is_vague: bool,
    /// The latest try, unless it has been refused.
    pub unrefused: Option<Credentials>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tries<T> {
    list: VecDeque<(T, Credentials)>,
    bytes: usize,
}

impl Ledger {
    pub fn reply(&mut self, is_stray: bool) {
        self.replies = self.replies.wrapping_add(1);
        if is_stray {
            self.strays = self.strays.wrapping_add(1);
            self.moved_before = self.replies.wrapping_add(1);
            self.drop_earlier();
        }
        if self.strays >= MAX_SHIFT {
            self.start_over(false);
        }
    }

    /// Notes that the latest reply found a try.
    pub fn note_try(&mut self, tried: Credentials) {
        // The successes so far come before this one, and later ones are out of its reach.
        if let Some(at) = self.tries.list.len().checked_sub(MAX_SHIFT as usize)
            && self.successes.back().is_none_or(|latest| latest.0 < self.tries.list[at].0)
        {
            self.tries.remove(at);
        }
        self.tries.push(self.replies.wrapping_sub(self.strays), tried);
    }

    /// Notes that the latest reply would let a try in.
    pub fn note_success(&mut self, answer: Answer) {
        let is_in_reach = |&(place, _): &(u64, _)| self.replies.wrapping_sub(place) < MAX_SHIFT;
        if self.tries.list.back().is_some_and(is_in_reach) {
            self.successes.drain(..usize::from(self.successes.len() >= MAX_SUCCESSES));
            self.successes.push_back((self.replies, answer));
            self.is_vague |= answer != Answer::LoginAccepted;
        }
    }

    /// Whether every try that a success could be moved to has this user.
    pub fn has_only(&self, user: &[u8]) -> bool {
        self.tries.list.iter().rev().take(MAX_SHIFT as usize).all(|(_, it)| *it.user == *user)
    }

    pub fn has_successes(&self) -> bool {
        !self.successes.is_empty() || !self.earlier.list.is_empty()
    }

    /// Takes the successes that have a try, oldest first. Those that were moved stay unless `with_moved`.
    pub fn take_pairs(&mut self, with_moved: bool, mut take: impl FnMut(Answer, &Credentials)) {
        std::mem::take(&mut self.earlier).list.iter().for_each(|(it, tried)| take(*it, tried));
        let first = self.successes.partition_point(|it| !with_moved && it.0 < self.moved_before);
        for (place, answer) in self.successes.drain(first..) {
            if let Some(tried) = self.tries.at(place.wrapping_sub(self.strays)) {
                take(answer, tried);
            }
        }
    }

    /// Starts the count anew. With `keeps_pairs`, those that were not moved wait for its proof.
    pub fn start_over(&mut self, keeps_pairs: bool) {
        let mut earlier = std::mem::take(&mut self.earlier);
        if keeps_pairs {
            let unmoved = self.successes.iter().filter(|it| it.0 >= self.moved_before);
            unmoved
                .filter(|it| self.tries.at(it.0.wrapping_sub(self.strays)).is_none())
                .for_each(|it| earlier.push_orphan(it.1));
            self.take_pairs(false, |answer, tried| earlier.push(answer, tried.clone()));
        }
        self.successes.iter().for_each(|&(_, answer)| earlier.push_orphan(answer));
        let unrefused = self.unrefused.take();
        *self = Self { earlier, is_vague: self.is_vague, unrefused, ..Self::default() };
    }

    /// The successes since the last gap were for commands that it held.
    pub fn drop_successes(&mut self) {
        self.successes.clear();
        self.start_over(false);
    }

    pub fn drop_earlier(&mut self) {
        let dropped = std::mem::take(&mut self.earlier).list;
        dropped.into_iter().for_each(|(answer, _)| self.earlier.push_orphan(answer));
    }

    /// An orphan is a success that only a login gets, and whose try can no longer be told.
    pub fn has_orphans(&self) -> bool {
        self.earlier.list.iter().any(is_orphan)
    }

    pub fn take_orphans(&mut self) -> usize {
        let before = self.earlier.list.len();
        self.earlier.list.retain(|it| !is_orphan(it));
        let taken = before - self.earlier.list.len();
        self.earlier.bytes = self.earlier.bytes.saturating_sub(taken * TRY_BYTES);
        taken
    }

    pub fn heap_bytes(&self) -> usize {
        let tries = self.tries.list.len() + self.earlier.list.len();
        tries * size_of::<(u64, Credentials)>()
            + self.tries.bytes.saturating_add(self.earlier.bytes).min(2 * MAX_LIST_BYTES)
            + self.successes.len() * size_of::<(u64, Answer)>()
            + self.unrefused.as_ref().map_or(0, |tried| tried.user.len())
    }
}

fn is_orphan((answer, tried): &(Answer, Credentials)) -> bool {
    *answer == Answer::LoginAccepted && tried.user.is_empty() && tried.password == Digest::UNKNOWN
}

impl Tries<u64> {
    fn at(&self, place: u64) -> Option<&Credentials> {
        Some(&self.list[self.list.binary_search_by_key(&place, |it| it.0).ok()?].1)
    }
}

impl Tries<Answer> {
    fn push_orphan(&mut self, answer: Answer) {
        if answer == Answer::LoginAccepted && !self.list.back().is_some_and(is_orphan) {
            self.push(answer, Credentials::default());
        }
    }
}

impl<T> Default for Tries<T> {
    fn default() -> Self {
        Self { list: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Tries<T> {
    fn push(&mut self, mark: T, tried: Credentials) {
        self.bytes = self.bytes.saturating_add(TRY_BYTES + tried.user.len());
        self.list.push_back((mark, tried));
        while self.bytes > MAX_LIST_BYTES && !self.list.is_empty() {
            self.remove(0);
        }
    }

    fn remove(&mut self, at: usize) {
        let removed = self.list.remove(at).map_or(0, |(_, tried)| TRY_BYTES + tried.user.len());
        self.bytes = self.bytes.saturating_sub(removed);
    }
}
