//! What Raft needs to know of a log without reading it: terms, and changes of membership.

use crate::{
    membership::Membership,
    position::{Entry, Position},
};

pub struct LogMetadata {
    /// The entry before the first.
    base: Position,
    /// The last entry of each term after the base.
    term_ends: Vec<Position>,
    /// The membership at the base, then each that follows.
    memberships: Vec<Membership>,
}

impl LogMetadata {
    pub fn new(base: Position, members: Membership) -> Self {
        Self { base, term_ends: Vec::new(), memberships: vec![members] }
    }

    /// For a log that starts before its snapshot. It must be rebased before it is used.
    pub fn bare(base: Position) -> Self {
        Self { base, term_ends: Vec::new(), memberships: Vec::new() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.term_ends.last().copied().unwrap_or(self.base)
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        if index <= self.base.index {
            return Some(self.base).filter(|base| base.index == index);
        }
        let end = self.term_ends.get(self.term_ends.partition_point(|end| end.index < index))?;
        Some(Position { term: end.term, index })
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The last position that it holds of those up to `bound`.
    pub fn last_up_to(&self, bound: Position) -> Option<Position> {
        let whole_terms = self.term_ends.iter().rfind(|end| **end <= bound).unwrap_or(&self.base);
        Some(if self.holds(bound) { bound } else { *whole_terms }).filter(|last| *last <= bound)
    }

    pub fn members_at(&self, index: u64) -> &Membership {
        let later = self.memberships.partition_point(|members| members.index <= index);
        &self.memberships[later.saturating_sub(1)]
    }

    /// An index that is committed whatever else is known: a membership is proposed only once the
    /// one before it is committed.
    pub fn surely_committed(&self) -> u64 {
        let last_but_one = self.memberships.iter().nth_back(1);
        last_but_one.map_or(0, |members| members.index).max(self.base.index)
    }

    pub fn push(&mut self, entry: &Entry) {
        let end = Position { term: entry.term, index: self.last().index + 1 };
        self.term_ends.pop_if(|last| last.term == end.term);
        self.term_ends.push(end);
        if entry.is_membership {
            self.memberships.extend(Membership::decode(&entry.data));
        }
    }

    /// Drops the entries after `last`, which it holds.
    pub fn cut(&mut self, last: Position) {
        self.term_ends.retain(|end| end.index < last.index);
        self.term_ends.extend((last != self.base).then_some(last));
        self.memberships.retain(|members| members.index <= last.index);
    }

    /// Starts after a snapshot. Later entries stay only if they follow from it.
    pub fn rebase(&mut self, base: Position, members: Membership) {
        let follows = self.holds(base);
        self.term_ends.retain(|end| follows && end.index > base.index);
        self.memberships.retain(|members| follows && members.index > base.index);
        self.memberships.insert(0, members);
        self.base = base;
    }
}
