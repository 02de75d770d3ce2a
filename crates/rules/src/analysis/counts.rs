//! Which tables give an alert the `count` that its incident's attempts begin with.

use std::collections::BTreeSet;

use super::uses;
use crate::check::{Handler, Rule};
use crate::graph::{Access, Action, Entry, Node, Value};
use crate::table::Kind;

/// The accesses that give an alert its `count`, each with the index of its effect.
pub fn counted_entries(handler: &Handler, alert: usize) -> Vec<(usize, &Entry, Access)> {
    let effects = &handler.effects;
    let Action::Raise { evidence, .. } = &effects[alert].action else { return Vec::new() };
    let counts = evidence.iter().filter(|(name, _)| name == "count");
    let behind = effects_behind(handler, counts.flat_map(|(_, it)| &it.words));
    behind.filter_map(|it| effects[it].access().map(|(entry, how)| (it, entry, how))).collect()
}

pub fn effects_behind<'a>(
    handler: &Handler,
    values: impl IntoIterator<Item = &'a Value>,
) -> impl Iterator<Item = usize> {
    let mut unvisited = BTreeSet::from_iter(values.into_iter().copied());
    // A value's operands come before it.
    let nodes = std::iter::from_fn(move || {
        let node = handler.graph.node(unvisited.pop_last()?);
        unvisited.extend(node.operands());
        Some(node)
    });
    nodes.filter_map(|node| if let Node::Result(effect) = node { Some(*effect) } else { None })
}

/// Pairs each access to a count that outlasts the rule's window with its alert's claim of the key.
/// Only where both are at hand can a firing tell what the count has gained since the last.
pub(super) fn lasting_counts(rule: &Rule, handler: &Handler) -> Vec<[usize; 2]> {
    let table_of = |effect: usize| handler.effects[effect].access().map(|(entry, _)| entry.table);
    let is_claim = |it: &usize| table_of(*it).is_some_and(|it| rule.tables[it].kind == Kind::Fired);
    let lasts = |table: usize| {
        rule.tables[table].window_ns > rule.facts.window_ns
            && !uses(rule, table).any(|used| used.how == Access::Clear)
    };
    let mut pairs = Vec::new();
    for alert in 0..handler.effects.len() {
        for (count, entry, how) in counted_entries(handler, alert) {
            if matches!(how, Access::Count | Access::Add) && lasts(entry.table) {
                pairs.extend((0..alert).rfind(is_claim).map(|claim| [count, claim]));
            }
        }
    }
    pairs
}
