//! The programs that this process compiled last. A keeper's replicas and an ingress's sources all
//! need the same one, and it takes milliseconds to compile.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use seine_lists::ListVersion;

use crate::{Diagnostics, Program, RuleSet};

/// The rules in force, the next ones, and those that a replay starts with.
const KEPT: usize = 4;
/// A program takes several times its text. Beyond this, only the newest is kept.
const KEPT_TEXT_BYTES: usize = 1 << 20;

/// Oldest first.
type Programs = Mutex<VecDeque<(RuleSet, Slot)>>;

static PROGRAMS: Programs = Mutex::new(VecDeque::new());

thread_local! {
    static OWN_PROGRAMS: OnceCell<Programs> = const { OnceCell::new() };
}

/// `None` for rules that do not compile.
type Slot = Arc<OnceLock<Option<Arc<Program>>>>;

impl Program {
    /// Like [`compile`](Self::compile), but once in a process. Callers that come together wait
    /// for the first.
    pub fn shared(rules: &RuleSet) -> Result<Arc<Self>, Diagnostics> {
        let rules = &essentials(rules);
        let slot = OWN_PROGRAMS.with(|own| slot_of(own.get().unwrap_or(&PROGRAMS), rules));
        let compile = || Self::compile(rules).map(Arc::new);
        slot.get_or_init(|| compile().ok()).clone().map_or_else(compile, Ok)
    }

    /// From now on this thread shares programs with no other. It is for one that runs a whole
    /// cluster, beside others whose rules would push its own out.
    pub fn keep_apart_on_this_thread() {
        OWN_PROGRAMS.with(|own| _ = own.get_or_init(Programs::default));
    }
}

/// The lock is free again before anything is compiled, so callers with other rules do not wait.
fn slot_of(programs: &Programs, rules: &RuleSet) -> Slot {
    let mut programs = programs.lock().unwrap_or_else(PoisonError::into_inner);
    let known = programs.iter().find(|(known, _)| known == rules).map(|(_, it)| it.clone());
    known.unwrap_or_else(|| {
        let slot = Slot::default();
        programs.retain(|(rules, _)| rules.text_bytes() <= KEPT_TEXT_BYTES);
        if programs.len() == KEPT {
            programs.pop_front();
        }
        programs.push_back((rules.clone(), slot.clone()));
        slot
    })
}

/// Of a list without its entries, a program knows only which kinds it has. So a new version of one
/// costs keepers and ingresses no compiling, and no further program to hold for replays.
fn essentials(rules: &RuleSet) -> RuleSet {
    let mut rules = rules.clone();
    for list in rules.lists.values_mut().filter(|list| list.entries.is_none()) {
        let (prefixes, domains) = (list.prefixes.min(1), list.domains.min(1));
        *list = ListVersion { prefixes, domains, ..ListVersion::default() };
    }
    rules
}

#[test]
fn versions_of_a_list_differ_only_where_they_are_searched() {
    let [one, other, names] = ["192.0.2.1", "192.0.2.2\n192.0.2.3", "a.example"].map(|feed| {
        let list = seine_lists::Feed::read(feed.as_bytes(), None).unwrap().list;
        RuleSet { lists: [("threats".into(), list.into())].into(), ..RuleSet::default() }
    });
    assert_ne!(essentials(&one), essentials(&other));
    let [one, other, names] = [one, other, names].map(|it| essentials(&it.without_entries()));
    assert!(one == other && one != names);
}

#[test]
fn only_equal_rules_share_a_program() {
    let (builtin, mut changed) = (RuleSet::builtin(), RuleSet::builtin());
    changed.settings.push(("address_scan.threshold".into(), "77".into()));
    let [first, other, again] =
        [&builtin, &changed, &builtin].map(|it| Program::shared(it).unwrap());
    assert!(Arc::ptr_eq(&first, &again) && !Arc::ptr_eq(&first, &other));
}
