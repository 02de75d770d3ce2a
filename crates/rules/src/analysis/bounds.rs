//! How much a set or a counter must keep.
//!
//! A window holds at least N values exactly when the N-th newest is in it. So a table whose count
//! is only compared with numbers up to N keeps its newest N values, and no answer changes.
//! Where a rule declares what a table keeps, it always keeps enough for a threshold to be reached.
//! A declared bound that could decide any other comparison is a cap for attackers to hide behind.

use super::{Use, feeding, live, uses};
use crate::check::{Handler, Rule};
use crate::diagnostics::{Checked, Error};
use crate::graph::{Access, Action, Effect, Graph, Node, Value};
use crate::operators::Binary;
use crate::table::{Kind, MAX_SAMPLES};
use crate::wire::int;

/// For each table, the most that one key keeps, or `None` for everything in the window.
pub fn keeps(rule: &Rule) -> Vec<Option<u64>> {
    let facts: Vec<Facts> = rule.handlers.iter().map(Facts::of).collect();
    let keep = |table: usize| {
        if !matches!(rule.tables[table].kind, Kind::Set | Kind::Counter) {
            return None;
        }
        let counts =
            uses(rule, table).filter(|used| matches!(used.how, Access::Add | Access::Count));
        let limits = counts.flat_map(|used| {
            let compared = &facts[used.at].compared;
            used.effect.results.iter().map(|&count| compared[usize::from(count)])
        });
        if let Some(declared) = rule.tables[table].keep {
            return Some(limits.fold(declared, u64::max));
        }
        let (mut most, mut only_samples, mut shown) = (None, true, 1);
        for used in uses(rule, table) {
            let facts = &facts[used.at];
            let result = used.effect.results.first().map(|&result| usize::from(result));
            match (used.how, result) {
                // A removal would uncover older members.
                (Access::Remove, _) => return None,
                (Access::Add | Access::Count, Some(count)) if facts.decides[count] => {
                    most = most.max(Some(facts.needed[count]?));
                }
                (_, Some(result)) if facts.decides[result] => return None,
                (Access::Contains, Some(result)) if facts.live[result] => return None,
                (Access::Samples, Some(result)) if facts.live[result] && !rule.skimps_evidence => {
                    shown = MAX_SAMPLES as u64;
                }
                (how, Some(result)) => {
                    only_samples &= how == Access::Samples || !facts.live[result]
                }
                (_, None) => {}
            }
        }
        most.or(only_samples.then_some(MAX_SAMPLES as u64))
            .map(|most| limits.fold(most.max(shown), u64::max))
    };
    (0..rule.tables.len()).map(keep).collect()
}

/// Finds a `keep` that can change what the rule decides.
pub fn check_bounds(rule: &Rule) -> Checked<()> {
    let facts: Vec<Facts> = rule.handlers.iter().map(Facts::of).collect();
    for (at, table) in rule.tables.iter().enumerate().filter(|(_, table)| table.keep.is_some()) {
        let loses_members = uses(rule, at).any(|used| used.how == Access::Remove);
        let is_decided_by_bound = |used: &Use| {
            let (facts, is_count) =
                (&facts[used.at], matches!(used.how, Access::Add | Access::Count));
            let mut results = used.effect.results.iter().map(|&result| usize::from(result));
            results.any(|result| {
                facts.decides[result]
                    && (loses_members || !is_count || facts.needed[result].is_none())
            })
        };
        if let Some(used) = uses(rule, at).find(is_decided_by_bound) {
            return Err(Error::new(
                table.span,
                format!("`keep` on `{}` could decide a comparison", table.name),
            )
            .also(used.effect.span, "past the bound, this gives a wrong answer")
            .help("drop `keep`, or weigh failures against successes in a `score`"));
        }
    }
    Ok(())
}

/// About each of a handler's values.
struct Facts {
    live: Vec<bool>,
    /// Whether it matters to anything but evidence.
    decides: Vec<bool>,
    /// A number above which no decision can tell its values apart.
    needed: Vec<Option<u64>>,
    /// The same, for the comparisons with known numbers alone, also in sentences and evidence.
    compared: Vec<u64>,
}

impl Facts {
    fn of(handler: &Handler) -> Self {
        let graph = &handler.graph;
        let changes = handler.effects.iter().filter(|effect| !effect.is_read());
        let decides = feeding(handler, changes.flat_map(deciding_inputs));
        let (most, live) = (upper_bounds(graph), live(handler));
        let mut needed = vec![Some(0); decides.len()];
        let mut compared = vec![0; decides.len()];
        let mut need = |value: Value, bound: Option<i64>, extra: u64, is_decision: bool| {
            let (at, bound) = (usize::from(value), bound.map(|bound| bound.max(0) as u64 + extra));
            if is_decision {
                needed[at] = needed[at].zip(bound).map(|(a, b)| a.max(b));
            }
            compared[at] = compared[at].max(bound.unwrap_or(0));
        };
        for value in graph.values().filter(|&value| live[usize::from(value)]) {
            let is_decision = decides[usize::from(value)];
            match *graph.node(value) {
                Node::Binary(operator @ (Binary::Less | Binary::Equal), a, b) => {
                    need(a, most[usize::from(b)], (operator == Binary::Equal).into(), is_decision);
                    need(b, most[usize::from(a)], 1, is_decision);
                }
                ref node => node.operands().for_each(|operand| need(operand, None, 0, is_decision)),
            }
        }
        handler
            .effects
            .iter()
            .flat_map(deciding_inputs)
            .for_each(|input| need(input, None, 0, true));
        Self { live, decides, needed, compared }
    }
}

fn deciding_inputs(effect: &Effect) -> impl Iterator<Item = Value> {
    let operands = match &effect.action {
        Action::Raise { subject, .. } => subject.words.clone(),
        _ => effect.operands(),
    };
    effect.conditions().chain(operands)
}

/// The most that each value can be, where that is known.
fn upper_bounds(graph: &Graph) -> Vec<Option<i64>> {
    let mut bounds: Vec<Option<i64>> = Vec::new();
    for value in graph.values() {
        let both = |a: Value, b: Value| bounds[usize::from(a)].zip(bounds[usize::from(b)]);
        bounds.push(match *graph.node(value) {
            Node::Constant(word) => Some(int(word)),
            Node::Lookup(lookup, _) => Some(graph.lookups[lookup].max()),
            Node::Select([_, a, b]) => both(a, b).map(|(a, b)| a.max(b)),
            Node::Binary(Binary::Add, a, b) => both(a, b).map(|(a, b)| a.saturating_add(b)),
            Node::Binary(Binary::Multiply, a, b) => {
                let is_factor = |value| graph.constant(value).is_some_and(|word| int(word) >= 0);
                both(a, b)
                    .filter(|_| is_factor(a) || is_factor(b))
                    .map(|(a, b)| a.saturating_mul(b))
            }
            _ => None,
        });
    }
    bounds
}
