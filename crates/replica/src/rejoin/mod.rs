//! The rule by which a member returns to its group with a disk that it cannot trust.
//!
//! It neither votes nor acknowledges until it is *settled*: until answers to its fresh nonce bound
//! all that it may have promised in earlier runs. It then casts no vote in their highest term, and
//! backs no candidate, itself included, whose log ends below their best, the *floor*.

mod blank;
mod earlier;
mod hearsay;
mod introductions;
mod lineage;
mod memo;
#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

pub use blank::Blank;
pub use hearsay::Hearsay;
pub use introductions::{Introductions, Notes};
pub use lineage::Run;
pub use memo::Memo;
use serde::{Deserialize, Serialize};

use crate::{
    MemberId,
    membership::Membership,
    position::Position,
    rounds::Round,
    wire::{MAX_NUMBER, exists},
};

/// What a member knows of the group. None of it ever goes back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupState {
    pub term: u64,
    pub committed: Position,
    /// The newest membership that is known to be committed.
    pub members: Membership,
}

impl GroupState {
    /// All that is known of a group that has once had a leader: its log is not empty.
    pub fn founded() -> Self {
        Self { term: 1, committed: Position { term: 1, index: 1 }, members: Membership::default() }
    }

    pub fn is_valid(&self) -> bool {
        self.term < MAX_NUMBER && exists(self.committed) && self.members.is_valid()
    }

    pub fn learn(&mut self, other: Self) {
        self.term = self.term.max(other.term);
        self.committed = self.committed.max(other.committed);
        if other.members.index > self.members.index {
            self.members = other.members;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RejoinResponse {
    pub group_state: GroupState,
    /// The end of the log on its disk.
    pub log: Position,
    /// Its own floor, once it is settled.
    pub floor: Option<Position>,
    /// The runs of its peers that it would vouch from.
    pub noted: BTreeMap<MemberId, Run>,
    pub hearsay: Option<Hearsay>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PeerState {
    round: Round,
    log: Position,
    floor: Option<Position>,
    noted: BTreeMap<MemberId, Run>,
    /// Its hearsay, if this run may rely on it, with the index of the membership that it is of.
    best_of_all: Option<(Position, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rejoin {
    id: MemberId,
    run: Run,
    group_state: GroupState,
    /// Those who may be voters, though no membership that is known says so.
    witnesses: BTreeSet<MemberId>,
    floor: Option<Position>,
    heard: BTreeMap<MemberId, PeerState>,
}

impl Rejoin {
    pub fn new(id: MemberId, run: Run, group_state: GroupState) -> Self {
        let (witnesses, heard) = Default::default();
        Self { id, run, group_state, witnesses, floor: None, heard }
    }

    pub fn group_state(&self) -> &GroupState {
        &self.group_state
    }

    pub fn is_settled(&self) -> bool {
        self.floor.is_some()
    }

    pub fn floor(&self) -> Option<Position> {
        self.floor
    }

    /// Settles as the last run was, if its memo allows that.
    pub fn resume(&mut self, memo: &Memo) {
        let inherited = memo.inherited_floor(self.id, &self.group_state.members);
        self.floor = self.floor.or(inherited.map(|floor| floor.max(self.group_state.committed)));
    }

    /// Whether a log that ends at `last` has all that this member may have helped to commit.
    pub fn backs(&self, last: Position) -> bool {
        self.floor.is_some_and(|floor| last >= floor)
    }

    pub fn learn(&mut self, change: GroupState) {
        self.group_state.learn(change);
        self.forget_outsiders();
    }

    pub fn set_witnesses(&mut self, witnesses: &[MemberId]) {
        self.witnesses = witnesses.iter().copied().collect();
        self.forget_outsiders();
    }

    /// Those whose answers count.
    pub fn answerers(&self) -> impl Iterator<Item = MemberId> {
        self.group_state.members.voters.union(&self.witnesses).copied()
    }

    fn forget_outsiders(&mut self) {
        let voters = &self.group_state.members.voters;
        self.heard.retain(|id, _| voters.contains(id) || self.witnesses.contains(id));
    }

    /// `round` is the present one, which began no sooner than the asker was first heard.
    pub fn answer(
        &self,
        asker: MemberId,
        log: Position,
        round: Round,
        noted: BTreeMap<MemberId, Run>,
    ) -> RejoinResponse {
        let hearsay = self.silent(round).next().is_none().then(|| {
            let notes = self.heard.iter().map(|(&id, heard)| (id, &heard.noted));
            let notes = notes.chain([(self.id, &noted)]);
            Hearsay {
                best_log: self.heard.values().map(|heard| heard.log).fold(log, Position::max),
                noted: notes.filter_map(|(id, noted)| Some((id, *noted.get(&asker)?))).collect(),
            }
        });
        RejoinResponse {
            group_state: self.group_state.clone(),
            log,
            floor: self.floor,
            noted,
            hearsay,
        }
    }

    /// Takes an answer that was given in `round`, a round of this run.
    pub fn hear(&mut self, from: MemberId, round: Round, answer: RejoinResponse) {
        let RejoinResponse { group_state, log, floor, noted, hearsay } = answer;
        let members = &group_state.members;
        let hearsay = hearsay.filter(|it| it.outdoes_other_lines(self.id, self.run, members));
        let best_of_all = hearsay.map(|it| (it.best_log, members.index));
        self.learn(group_state);
        let newest = self.heard.get(&from).is_none_or(|old| old.round.number <= round.number);
        if newest && self.answerers().any(|id| id == from) {
            self.heard.insert(from, PeerState { round, log, floor, noted, best_of_all });
        }
    }

    /// The other voters and witnesses that have not answered in `round`.
    pub fn silent(&self, round: Round) -> impl Iterator<Item = MemberId> {
        self.answerers().filter(move |id| {
            *id != self.id && self.heard.get(id).is_none_or(|heard| heard.round != round)
        })
    }

    /// The voters that answered in `round` with a log that ends beyond `last`.
    pub fn ahead(&self, round: Round, last: Position) -> impl Iterator<Item = MemberId> {
        let ahead = self.heard.iter().filter(move |(_, h)| h.round == round && h.log > last);
        ahead.map(|(id, _)| *id)
    }

    /// Whether every quorum has a voter that has answered, and some answer's log reaches `committed`
    /// and all else that is known to be. An empty log shows nothing.
    pub fn others_hold(&self, committed: u64) -> bool {
        let least = committed.max(self.group_state.committed.index).max(1);
        !self.group_state.members.has_majority(|id| !self.heard.contains_key(&id))
            && self.heard.values().any(|heard| heard.log.index >= least)
    }

    /// Whether some answer's log has all that a log which ends at `last` has helped to commit.
    pub fn another_reaches(&self, last: Position) -> bool {
        self.heard.values().any(|heard| heard.log >= last)
    }

    /// Settles if the answers allow, without those of the voters that are `lost` for good. A
    /// settled member's floor only sinks, when the entry at the floor has left every disk.
    ///
    /// No wait makes it safe to do without a silent voter: the two other disks that had an entry
    /// may be old, and then look just like two that never had it.
    pub fn conclude(&mut self, round: Round, lost: &[MemberId]) {
        let settled = |id| self.heard.get(&id).is_some_and(|heard| heard.floor.is_some());
        let best = if self.silent(round).all(|id| lost.contains(&id)) {
            // Any answerer may have lost its disk too, but some disk has each committed entry.
            // What a lost voter said before it went is out of reach.
            let present = self.heard.iter().filter(|(id, _)| !lost.contains(id));
            present.map(|(_, heard)| heard.log).max()
        } else if let Some(best) = self.best_of_all_by_hearsay() {
            Some(best)
        } else if self.group_state.members.has_majority(settled) {
            // Every quorum has one of these in it, and each vouches for its own earlier runs.
            self.heard.values().filter_map(|heard| Some(heard.floor?.max(heard.log))).max()
        } else {
            return;
        };
        let floor = best.unwrap_or_default().max(self.group_state.committed);
        self.floor = Some(self.floor.map_or(floor, |old| old.min(floor)));
    }

    fn best_of_all_by_hearsay(&self) -> Option<Position> {
        let members = &self.group_state.members;
        self.witnesses.is_subset(&members.voters).then_some(())?;
        let told = self.heard.values().filter_map(|heard| heard.best_of_all);
        told.filter(|(_, index)| *index == members.index).map(|(best, _)| best).min()
    }

    /// Settles on no evidence.
    #[cfg(any(test, feature = "planted-bugs"))]
    pub fn trust_disk(&mut self) {
        self.floor = Some(Position::default());
    }
}
