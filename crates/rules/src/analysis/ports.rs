//! The server ports on which a handler can do anything, so that other events skip it.

use std::collections::BTreeSet;

use super::acts;
use crate::check::Handler;
use crate::graph::{Effect, Node, field};
use crate::lookup::Lookup;
use crate::operators::Binary;
use crate::wire::int;

/// `None` stands for every port.
type Ports = Option<BTreeSet<u16>>;

pub fn server_ports(handler: &Handler) -> Ports {
    let graph = &handler.graph;
    let listed = |ints: &[i64]| Some(ints.iter().filter_map(|&int| int.try_into().ok()).collect());
    // For each value, the ports on which it can be true.
    let mut true_on: Vec<Ports> = Vec::new();
    for value in graph.values() {
        let of = |operand| true_on[usize::from(operand)].clone();
        true_on.push(match *graph.node(value) {
            Node::Binary(Binary::Equal, field::SERVER_PORT, port)
            | Node::Binary(Binary::Equal, port, field::SERVER_PORT) => {
                graph.constant(port).and_then(|port| listed(&[int(port)]))
            }
            Node::Lookup(lookup, field::SERVER_PORT) => match &*graph.lookups[lookup] {
                Lookup::Ints(ports, _) => listed(ports),
                _ => None,
            },
            Node::Binary(Binary::And, a, b) => both(of(a), of(b)),
            Node::Binary(Binary::Or, a, b) => either(of(a), of(b)),
            _ => None,
        });
    }
    let runs_on = |effect: &Effect| {
        let required = effect.guard.iter().filter(|condition| condition.holds);
        required.map(|condition| true_on[usize::from(condition.value)].clone()).fold(None, both)
    };
    handler
        .effects
        .iter()
        .filter(|effect| acts(effect))
        .map(runs_on)
        .fold(Some(BTreeSet::new()), either)
}

fn both(a: Ports, b: Ports) -> Ports {
    match (a, b) {
        (Some(a), Some(b)) => Some(&a & &b),
        (a, b) => a.or(b),
    }
}

fn either(a: Ports, b: Ports) -> Ports {
    Some(&a? | &b?)
}
