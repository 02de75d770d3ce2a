//! A model of a group that has moved off its founders, and is placed back on them.
//!
//! Each founder has deleted its copy, and has since been sent any start of the log, so its disk names
//! any of the group's earlier voters. Everybody has just restarted, and any answer may never come.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use crate::{
    MemberId,
    membership::Membership,
    position::Position,
    rejoin::{GroupState, Rejoin, Run},
    rounds::Round,
};

const SAFE: &str = "nobody backs a log that lacks a committed entry";
const RECOVERS: &str = "the founders back the whole log";

/// What the members are told at their start.
#[derive(Clone, Copy, PartialEq)]
enum Told {
    Nothing,
    OnlyThatItWasFounded,
    WhoMayHoldIt,
    HowFarItCame,
}

struct Moved {
    size: u64,
    told: Told,
}

impl Moved {
    /// Entry `index` adds a later member or removes a founder, in turn. Entry 0 is an empty disk.
    fn disk(&self, index: u64) -> GroupState {
        let voters = BTreeSet::from_iter(1 + index / 2..=self.size + index.div_ceil(2));
        let term = index.min(1);
        let members = Membership { index, voters, learners: BTreeSet::new() };
        GroupState { term, committed: Position { term, index }, members }
    }

    fn whole(&self) -> GroupState {
        self.disk(2 * self.size)
    }

    fn start(&self, id: MemberId, disk: GroupState) -> (Position, Rejoin) {
        let (log, mut rejoin) = (disk.committed, Rejoin::new(id, Run::first(0), disk));
        match self.told {
            Told::Nothing => {}
            Told::HowFarItCame => rejoin.learn(self.whole()),
            Told::OnlyThatItWasFounded | Told::WhoMayHoldIt => rejoin.learn(GroupState::founded()),
        }
        if self.told == Told::WhoMayHoldIt {
            rejoin.set_witnesses(&Vec::from_iter(1..=2 * self.size));
        }
        rejoin.conclude(Round::default(), &[]);
        (log, rejoin)
    }

    fn stays_whole(self) -> bool {
        let checked = self.checker().spawn_dfs().join();
        assert!(checked.discovery(RECOVERS).is_some());
        checked.discovery(SAFE).is_none()
    }
}

impl Model for Moved {
    /// The first founder's rule, and the logs of the other founders. They are alike, so what
    /// holds for the first holds for each.
    type State = (Rejoin, Vec<Position>);
    /// Who answers it.
    type Action = MemberId;

    fn init_states(&self) -> Vec<Self::State> {
        let lengths = 2 * self.size + 1;
        let states = (0..lengths.pow(self.size as u32)).map(|choice| {
            let disk = |nth: u64| self.disk(choice / lengths.pow(nth as u32) % lengths);
            (self.start(1, disk(0)).1, (1..self.size).map(|nth| disk(nth).committed).collect())
        });
        states.collect()
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<MemberId>) {
        actions.extend(2..=2 * self.size);
    }

    fn next_state(&self, state: &Self::State, from: MemberId) -> Option<Self::State> {
        let (mut rejoin, logs) = state.clone();
        let disk = logs.get(from as usize - 2).map_or(self.whole(), |log| self.disk(log.index));
        let (log, answerer) = self.start(from, disk);
        rejoin.hear(from, Round::default(), answerer.answer(1, log, Round::default(), [].into()));
        rejoin.conclude(Round::default(), &[]);
        Some((rejoin, logs))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |model: &Self, (rejoin, _): &Self::State| {
                !rejoin.backs(model.disk(2 * model.size - 1).committed)
            }),
            Property::sometimes(RECOVERS, |model: &Self, (rejoin, _): &Self::State| {
                rejoin.backs(model.whole().committed)
            }),
        ]
    }
}

#[test]
fn founders_must_be_told_how_far_the_group_came_or_who_may_hold_it() {
    let all = [Told::Nothing, Told::OnlyThatItWasFounded, Told::WhoMayHoldIt, Told::HowFarItCame];
    for size in [1, 3] {
        assert_eq!(all.map(|told| Moved { size, told }.stays_whole()), [false, false, true, true]);
    }
}
