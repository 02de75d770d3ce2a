//! A model of the real [`Run`]: one member runs on two machines in turn, and any run may be heard by
//! any of the others, know of them only by hearsay, or end before it settles. It must resume only from
//! its last promises.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, Model, Property};

use crate::{
    Membership,
    rejoin::{Hearsay, Run},
};

const SAFE: &str = "no run resumes from promises that another machine has outdone";
const GOES_ON: &str = "a member that stays on its machine has all the others as witnesses";

type Trust = fn(&Hearsay, u64, Run, &Membership) -> bool;

struct Lines {
    others: usize,
    starts: u8,
    vouches: fn(Run, Run) -> bool,
    /// None if nothing is passed on.
    trusts: Option<Trust>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// On each machine, the last run and the last that was settled.
    memos: [Option<(Run, Option<Run>)>; 2],
    machine: usize,
    noted: Vec<Option<Run>>,
    /// What the others have said of their notes since the present run began.
    told: BTreeMap<usize, Option<Run>>,
    /// Those who have answered the present run.
    answered: BTreeSet<usize>,
    last_settled: Run,
    starts: u8,
    is_unsafe: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Start {
        machine: usize,
        has_rebooted: bool,
    },
    Ask(usize),
    /// A newcomer takes the place of the first of the others, on the word of the rest.
    Replace,
    /// One of the others answers the last of them, which passes that on once it has heard all.
    Tell(usize),
    /// One of the others reboots, or is told to forget, however late.
    Forget(usize),
}

impl Lines {
    fn vouches(&self, noted: Option<Run>, settled: Option<Run>) -> bool {
        noted.zip(settled).is_some_and(|(noted, settled)| (self.vouches)(noted, settled))
    }
}

impl Model for Lines {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let run = Run::first(0);
        vec![State {
            memos: [Some((run, Some(run))), None],
            machine: 0,
            noted: vec![Some(run); self.others],
            told: BTreeMap::new(),
            answered: BTreeSet::new(),
            last_settled: run,
            starts: 0,
            is_unsafe: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.others).map(Action::Ask).chain([Action::Replace]));
        if self.trusts.is_some() {
            actions.extend((0..self.others).flat_map(|it| [Action::Tell(it), Action::Forget(it)]));
        }
        for machine in (0..2).filter(|_| state.starts < self.starts) {
            actions.extend([false, true].map(|it| Action::Start { machine, has_rebooted: it }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Start { machine, has_rebooted } => {
                state.starts += 1;
                let memo = state.memos[machine].filter(|_| !has_rebooted);
                let fresh = (Run::first(state.starts.into()), None);
                state.memos[machine] = Some(memo.map_or(fresh, |(run, it)| (run.next(), it)));
                (state.machine, state.answered, state.told) = (machine, [].into(), [].into());
            }
            Action::Replace => {
                let noted = Vec::from_iter(state.noted[1..].iter().flatten().copied());
                state.noted[0] = Some(Run::earliest_vouched(&noted, self.others + 1)?);
                state.answered.remove(&0);
                state.told.clear();
            }
            Action::Forget(other) => {
                state.noted[other] = None;
                state.answered.remove(&other);
            }
            Action::Tell(other) => {
                state.answered.contains(&(self.others - 1)).then_some(())?;
                state.told.insert(other, state.noted[other]);
                let (run, settled) = state.memos[state.machine].as_mut()?;
                let noted = state.told.iter().filter_map(|(&id, it)| Some((id as u64 + 2, (*it)?)));
                let hearsay = Hearsay { noted: noted.collect(), ..Default::default() };
                let members = Membership::founding(&Vec::from_iter(1..=self.others as u64 + 1));
                if state.told.len() == self.others && self.trusts?(&hearsay, 1, *run, &members) {
                    (*settled, state.last_settled) = (Some(*run), *run);
                }
            }
            Action::Ask(other) => {
                let (run, settled) = state.memos[state.machine].as_mut()?;
                state.noted[other] = Some(run.noted_after(state.noted[other]));
                state.answered.insert(other);
                let vouches = |it: &&usize| self.vouches(state.noted[**it], *settled);
                let majority = self.others.div_ceil(2) + 1;
                let resumes = state.answered.iter().filter(vouches).count() + 1 >= majority;
                state.is_unsafe |= resumes && *settled != Some(state.last_settled);
                if resumes || state.answered.len() >= majority {
                    (*settled, state.last_settled) = (Some(*run), *run);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let goes_on = Property::always(GOES_ON, |model: &Self, state: &State| {
            let has_stayed =
                matches!(state.memos, [Some((run, _)), None] if Run::first(0).vouches_for(run));
            let vouches = |noted: &Option<Run>| model.vouches(*noted, Some(state.last_settled));
            !has_stayed || state.noted.iter().all(vouches)
        });
        vec![Property::always(SAFE, |_, state: &State| !state.is_unsafe), goes_on]
    }
}

fn holds(others: usize, vouches: fn(Run, Run) -> bool) -> [bool; 2] {
    let lines = Lines { others, starts: 8 - others as u8, vouches, trusts: None };
    let checked = lines.checker().spawn_dfs().join();
    [SAFE, GOES_ON].map(|property| checked.discovery(property).is_none())
}

#[test]
fn witnesses_of_a_line_are_safe_and_never_lacking() {
    assert_eq!([2, 3, 4].map(|others| holds(others, Run::vouches_for)), [[true; 2]; 3]);
}

#[test]
fn witnesses_of_one_run_are_lacking_and_those_of_any_run_of_the_line_are_unsafe() {
    assert_eq!(holds(2, |noted, settled| noted == settled), [true, false]);
    assert_eq!(holds(2, |noted, it| it.noted_after(Some(noted)) == noted), [false, true]);
}

#[test]
fn hearsay_is_safe_only_if_most_have_noted_no_other_line() {
    for others in 2..=4 {
        let is_safe = |trusts| {
            let (starts, vouches) = (6 - others as u8, Run::vouches_for);
            let lines = Lines { others, starts, vouches, trusts: Some(trusts) };
            let checked = lines.checker().spawn_dfs().join();
            println!("{} states", checked.unique_state_count());
            checked.discovery(SAFE).is_none()
        };
        assert!(is_safe(Hearsay::outdoes_other_lines));
        assert!(!is_safe(|_, _, _, _| true));
    }
}
