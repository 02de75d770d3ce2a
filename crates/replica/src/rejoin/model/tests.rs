use rand::{SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use stateright::{Checker, Model};

use super::{Action, Promise, RECOVERS, Rejoining, Rule, SAFE};

const THREE: Rejoining = Rejoining {
    rule: Rule::Whole,
    promise: Promise::Entry,
    size: 3,
    restarts: 1,
    whole_group: false,
    held_messages: 0,
    has_hearsay: false,
};
const FIVE: Rejoining = Rejoining { size: 5, ..THREE };

/// Visits every state.
fn is_safe(model: Rejoining) -> bool {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checked = model.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    assert!(model.rule != Rule::Whole || checked.discovery(RECOVERS).is_some());
    checked.discovery(SAFE).is_none()
}

/// Takes random walks through a model that is too large to visit whole.
fn seems_safe(model: Rejoining, walks: u64) -> bool {
    let properties = model.properties();
    (0..walks).all(|seed| {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut state = model.init_states().remove(0);
        for _ in 0..200 {
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            let weight = |action: &Action| match action {
                Action::Restart { wiped, .. } if *wiped != 0 => 3,
                Action::Restart { .. } => 1,
                _ => 6,
            };
            let Ok(action) = actions.choose_weighted(&mut random, weight) else { break };
            let next = model.next_state(&state, action.clone());
            state = next.filter(|next| model.within_boundary(next)).unwrap_or(state);
            if !(properties[0].condition)(&model, &state) {
                println!("walk {seed} ends in a loss");
                return false;
            }
        }
        true
    })
}

fn both_promises(model: Rejoining) -> [Rejoining; 2] {
    [Promise::Entry, Promise::Vote].map(|promise| Rejoining { promise, ..model })
}

#[test]
fn one_restart_is_safe() {
    for model in [Rejoining { held_messages: 1, ..THREE }, FIVE] {
        assert_eq!(both_promises(model).map(is_safe), [true; 2]);
    }
}

#[test]
fn a_restart_of_all_three_is_safe() {
    assert!(is_safe(Rejoining { whole_group: true, ..THREE }));
}

#[test]
fn without_the_rule_three_lose_a_promise() {
    for whole_group in [false, true] {
        let model = Rejoining { rule: Rule::None, whole_group, ..THREE };
        assert_eq!(both_promises(model).map(is_safe), [false; 2]);
    }
}

#[test]
fn without_rounds_five_lose_a_promise_but_three_do_not() {
    let three = Rejoining { rule: Rule::WithoutRounds, held_messages: 1, ..THREE };
    assert_eq!(both_promises(three).map(is_safe), [true; 2]);
    let five = Rejoining { rule: Rule::WithoutRounds, ..FIVE };
    assert_eq!(both_promises(five).map(is_safe), [false; 2]);
}

#[test]
fn five_that_restart_together_lose_a_promise_if_any_answer_counts() {
    let model = Rejoining { whole_group: true, ..FIVE };
    assert!(!seems_safe(Rejoining { rule: Rule::AnyAnswerCounts, ..model }, 500));
    assert!(seems_safe(model, 500));
}

#[test]
fn answers_may_be_passed_on_only_if_they_are_newer_than_the_asker() {
    for (size, whole_group) in [(3, false), (3, true), (5, false), (5, true)] {
        let (restarts, held_messages, has_hearsay) = (3, 2, true);
        let model = Rejoining { size, whole_group, restarts, held_messages, has_hearsay, ..THREE };
        assert!(seems_safe(model, 5_000));
    }
    let model = Rejoining { restarts: 3, has_hearsay: true, ..THREE };
    assert!(!seems_safe(Rejoining { rule: Rule::StaleHearsay, ..model }, 5_000));
    assert!(seems_safe(model, 5_000));
}

#[test]
#[ignore = "takes minutes"]
fn larger_models_are_safe_takes_minutes() {
    let larger = [
        Rejoining { held_messages: 2, ..THREE },
        Rejoining { restarts: 2, held_messages: 1, ..THREE },
        Rejoining { whole_group: true, ..THREE },
        Rejoining { held_messages: 1, ..FIVE },
    ];
    assert!(larger.into_iter().flat_map(both_promises).all(is_safe));
}

#[test]
#[ignore = "takes minutes"]
fn walks_through_five_with_many_restarts_are_safe_takes_minutes() {
    for whole_group in [false, true] {
        let model = Rejoining { whole_group, restarts: 4, held_messages: 3, ..FIVE };
        assert!(both_promises(model).into_iter().all(|model| seems_safe(model, 100_000)));
    }
}
