//! What a table's keys are derived from, through variables and branches.

use std::collections::HashMap;

use super::uses;
use crate::Scope;
use crate::check::{Rule, Trigger};
use crate::graph::{Graph, Node, Value, field};
use crate::operators::Binary;
use crate::types::Type;
use crate::wire::Repr;

/// The widest scope of any key with which the table is used.
pub fn scope(rule: &Rule, table: usize) -> Scope {
    if rule.tables[table].key.is_empty() {
        return Scope::Global;
    }
    if pair_columns(rule, table).is_some() {
        let whole_flow = |key: &[Value]| {
            let has = |field| key.contains(&field);
            has(field::FLOW_SERIAL) || has(field::CLIENT_PORT) && has(field::SERVER_PORT)
        };
        let flow = uses(rule, table).all(|used| whole_flow(&used.entry.key));
        return if flow { Scope::Flow } else { Scope::Pair };
    }
    let varying = |column: usize| {
        uses(rule, table).any(|used| !is_constant(&used.handler.graph, used.entry.key[column]))
    };
    let mut whole_addresses = Vec::new();
    rule.tables[table].key.iter().for_each(|ty| mark_addresses(ty, &mut whole_addresses));
    let columns = (0..whole_addresses.len()).filter(|&column| varying(column));
    let scopes = columns.map(|at| if whole_addresses[at] { Scope::Host } else { Scope::CrossFlow });
    scopes.min().unwrap_or(Scope::Global)
}

/// Adds, for each word of `ty`, whether it is a whole address.
fn mark_addresses(ty: &Type, words: &mut Vec<bool>) {
    match ty {
        Type::Tuple(parts) => parts.iter().for_each(|part| mark_addresses(part, words)),
        Type::Flow => words.extend([true, true, false, false]),
        _ => words.extend(ty.reprs().iter().map(|_| *ty == Type::Addr)),
    }
}

pub fn is_constant(graph: &Graph, value: Value) -> bool {
    matches!(graph.node(value), Node::Constant(_) | Node::Text(_))
}

/// Two words of the key that, wherever the table is used, are the event's two addresses in some
/// order. Equal keys then come from one address pair, and so from one shard.
pub fn pair_columns(rule: &Rule, table: usize) -> Option<[usize; 2]> {
    let reprs = Type::Tuple(rule.tables[table].key.clone()).reprs();
    let addresses = || (0..reprs.len()).filter(|&column| reprs[column] == Repr::Addr);
    let mut pairs =
        addresses().flat_map(|a| addresses().filter(move |&b| a < b).map(move |b| [a, b]));
    pairs.find(|columns| {
        uses(rule, table).all(|used| {
            !matches!(used.handler.trigger, Trigger::Event(kind) if !kind.stays_with_its_pair())
                && is_pair(
                    &used.handler.graph,
                    columns.map(|at| used.entry.key[at]),
                    &mut HashMap::new(),
                )
        })
    })
}

fn is_pair(graph: &Graph, pair: [Value; 2], known: &mut HashMap<[Value; 2], bool>) -> bool {
    if let Some(&known) = known.get(&pair) {
        return known;
    }
    let latest = pair[0].max(pair[1]);
    let holds = match *graph.node(latest) {
        // Both are followed into each side of the branch, so that a swap is seen as one.
        Node::Select([condition, ..]) => [1, 2].into_iter().all(|side| {
            let chosen = pair.map(|value| match *graph.node(value) {
                Node::Select(choice) if choice[0] == condition => choice[side],
                _ => value,
            });
            is_pair(graph, chosen, known)
        }),
        Node::Binary(Binary::Subscriber, addr, _) => {
            is_pair(graph, pair.map(|value| if value == latest { addr } else { value }), known)
        }
        _ => pair == [field::CLIENT, field::SERVER] || pair == [field::SERVER, field::CLIENT],
    };
    known.insert(pair, holds);
    holds
}
