//! Who is in a group, and the next step towards who should be.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::MemberId;

pub const MAX_MEMBERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The index of the entry that set it, or 0 for the founders.
    pub index: u64,
    pub voters: BTreeSet<MemberId>,
    pub learners: BTreeSet<MemberId>,
}

impl Membership {
    pub fn founding(founders: &[MemberId]) -> Self {
        Self { index: 0, voters: founders.iter().copied().collect(), learners: BTreeSet::new() }
    }

    pub fn decode(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data).ok().filter(Self::is_valid)
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && self.all().all(|id| id != 0)
            && self.all().count() <= MAX_MEMBERS
    }

    pub fn all(&self) -> impl Iterator<Item = MemberId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, id: MemberId) -> bool {
        self.voters.contains(&id) || self.learners.contains(&id)
    }

    pub fn has_majority(&self, counts: impl Fn(MemberId) -> bool) -> bool {
        self.voters.iter().filter(|&&id| counts(id)).count() > self.voters.len() / 2
    }

    /// The membership that `leader` should propose next. One voter at most changes, a voter leaves
    /// only after its replacement has joined, and those that stay can commit. The leader never
    /// removes itself: it hands over first.
    pub fn step_towards(
        &self,
        wanted: &[MemberId],
        leader: MemberId,
        caught_up: impl Fn(MemberId) -> bool,
    ) -> Option<Self> {
        let mut next = self.clone();
        next.learners = wanted.iter().copied().filter(|id| !self.voters.contains(id)).collect();
        if next.learners == self.learners {
            let unwanted = self.voters.iter().filter(|&id| *id != leader && !wanted.contains(id));
            match unwanted.min_by_key(|&&id| caught_up(id)) {
                Some(id) if self.voters.len() > wanted.len() => next.voters.remove(id),
                _ => {
                    let id = *self.learners.iter().find(|&&id| caught_up(id))?;
                    next.learners.remove(&id);
                    next.voters.insert(id)
                }
            };
        }
        (next.is_valid() && next.has_majority(caught_up)).then_some(next)
    }
}
