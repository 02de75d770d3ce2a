//! What the compiler works out about a rule: authors declare none of it.

mod bounds;
mod chains;
mod classes;
mod counts;
mod placement;
mod ports;
mod report;
mod scope;

pub use self::bounds::{check_bounds, keeps};
pub use self::chains::{chained, check_cycles};
pub use self::classes::{Classes, PROTOCOLS};
pub use self::counts::{counted_entries, effects_behind};
pub use self::placement::{Layout, ROUTE_V4_BITS, ROUTE_V6_BITS};
pub use self::ports::server_ports;
pub use self::report::explain;
use crate::check::{Handler, Rule};
use crate::graph::{Access, Action, Effect, Entry, Node, Value};
use crate::operators::Binary;
use crate::wire::int;

/// One place where a handler reads or changes a table.
struct Use<'a> {
    /// The handler's index.
    at: usize,
    handler: &'a Handler,
    effect: &'a Effect,
    entry: &'a Entry,
    how: Access,
}

fn uses(rule: &Rule, table: usize) -> impl Iterator<Item = Use<'_>> {
    rule.handlers.iter().enumerate().flat_map(move |(at, handler)| {
        handler.effects.iter().filter_map(move |effect| {
            let (entry, how) = effect.access().filter(|(entry, _)| entry.table == table)?;
            Some(Use { at, handler, effect, entry, how })
        })
    })
}

/// Whether an effect is a reason to run its handler.
fn acts(effect: &Effect) -> bool {
    !effect.is_read() && !matches!(effect.action, Action::CountIgnored)
}

/// Whether it does nothing until a list is loaded, so that its events need not be computed.
pub fn awaits_list(handler: &Handler) -> bool {
    handler.list_use.has_idle_search && !handler.effects.iter().any(acts)
}

/// For each value, whether it is among `roots` or goes into one, perhaps through a read.
fn feeding(handler: &Handler, roots: impl Iterator<Item = Value>) -> Vec<bool> {
    let mut marked = vec![false; handler.graph.values().len()];
    let mut pending: Vec<Value> = roots.collect();
    while let Some(value) = pending.pop() {
        if !std::mem::replace(&mut marked[usize::from(value)], true) {
            pending.extend(handler.graph.node(value).operands());
            if let Some(effect) = handler.source_of(value) {
                pending.extend(effect.conditions().chain(effect.operands()));
            }
        }
    }
    marked
}

/// The low bits of a field that the handler can tell apart: all, unless it only ever masks that field.
pub fn bits_read(handler: &Handler, field: Value) -> u8 {
    let graph = &handler.graph;
    let of_node = |value| match *graph.node(value) {
        Node::Binary(Binary::BitAnd, a, b) if a == field || b == field => {
            graph.constant(if a == field { b } else { a }).map_or(u8::MAX, |mask| int(mask) as u8)
        }
        ref node if node.operands().any(|it| it == field) => u8::MAX,
        _ => 0,
    };
    let mut used = handler.effects.iter().flat_map(|it| it.conditions().chain(it.operands()));
    let of_effects = if used.any(|it| it == field) { u8::MAX } else { 0 };
    graph.values().map(of_node).fold(of_effects, |all, bits| all | bits)
}

/// For each value, whether anything that the handler changes or raises depends on it.
pub fn live(handler: &Handler) -> Vec<bool> {
    let changes = handler.effects.iter().filter(|effect| !effect.is_read());
    feeding(handler, changes.flat_map(|effect| effect.conditions().chain(effect.operands())))
}
