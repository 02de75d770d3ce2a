//! What is left of a handler in one tier, once the facts of a case are put in.

use std::collections::BTreeSet;

use super::Facts;
use crate::Tier;
use crate::graph::{Access, Condition, Node, Value};
use crate::operators::{Binary, Unary};
use crate::slice::Sliced;
use crate::wire::{Repr, Texts, Word};

#[derive(Clone, Copy, PartialEq)]
pub enum Folded {
    Constant(Word),
    /// The simplest value that equals it.
    Value(Value),
}

pub struct Folding<'a> {
    pub handler: &'a Sliced,
    pub tier: Option<Tier>,
    values: Vec<Folded>,
    /// For each value, whether it needs one of this tier's tables.
    is_late: Vec<bool>,
}

impl<'a> Folding<'a> {
    pub fn new(handler: &'a Sliced, tier: Option<Tier>, facts: &Facts) -> Self {
        let mut folding = Self { handler, tier, values: Vec::new(), is_late: Vec::new() };
        let graph = &handler.source.graph;
        for value in graph.values() {
            let simpler =
                || facts.decide(graph, value).map(Folded::Constant).or(folding.fold(value));
            let folded = folding.node(value).and_then(|_| simpler());
            folding.values.push(folded.unwrap_or(Folded::Value(value)));
            folding.is_late.push(match folding.node(value) {
                Some(Node::Result(_)) => true,
                node => node.is_some_and(|node| node.operands().any(|it| folding.is_late(it))),
            });
        }
        folding
    }

    pub fn of(&self, value: Value) -> Folded {
        self.values[usize::from(value)]
    }

    pub fn constant(&self, value: Value) -> Option<Word> {
        if let Folded::Constant(word) = self.of(value) { Some(word) } else { None }
    }

    /// `None` for an input, whose operands this tier may not know.
    pub fn node(&self, value: Value) -> Option<&'a Node> {
        (!self.handler.is_input(self.tier, value)).then(|| self.handler.source.graph.node(value))
    }

    pub fn is_late(&self, value: Value) -> bool {
        matches!(self.of(value), Folded::Value(value) if self.is_late[usize::from(value)])
    }

    fn fold(&self, value: Value) -> Option<Folded> {
        use Binary::{Add, And, Or};
        let (graph, texts) = (&self.handler.source.graph, &mut Texts::default());
        Some(Folded::Constant(match *graph.node(value) {
            Node::Constant(word) => word,
            Node::Unary(operator, a) if graph.repr(value) != Repr::Text => {
                operator.apply(self.constant(a)?, texts)
            }
            Node::Binary(operator, a, b) => match (operator, self.constant(a), self.constant(b)) {
                (_, Some(a), Some(b)) => operator.apply(a, b, texts),
                (And, Some(0), _) | (And, _, Some(0)) => 0,
                (Or, Some(1), _) | (Or, _, Some(1)) => 1,
                (And, Some(1), _) | (Or | Add, Some(0), _) => return Some(self.of(b)),
                (And, _, Some(1)) | (Or | Add, _, Some(0)) => return Some(self.of(a)),
                _ => return None,
            },
            Node::Select([condition, a, b]) => {
                return match (self.constant(condition), self.of(a), self.of(b)) {
                    (Some(0), _, chosen) | (Some(_), chosen, _) => Some(chosen),
                    (None, Folded::Constant(1), Folded::Constant(0)) => Some(self.of(condition)),
                    (None, a, b) => (a == b).then_some(a),
                };
            }
            Node::Lookup(lookup, a) => graph.lookups[lookup].find(self.constant(a)?, texts),
            Node::Result(effect) if self.handler.runs_in(self.tier, effect) => {
                return self.guard_of(effect).is_none().then_some(Folded::Constant(0));
            }
            _ => return None,
        }))
    }

    /// What must still be tested before an effect. `None` if it never runs.
    pub fn guard_of(&self, effect: usize) -> Option<Vec<Condition>> {
        self.conjuncts(self.handler.testable(self.tier, &self.handler.source.effects[effect].guard))
    }

    /// The same conditions, taken apart as far as they go. `None` if they cannot all hold.
    fn conjuncts(&self, mut pending: Vec<Condition>) -> Option<Vec<Condition>> {
        let (mut conjuncts, mut seen) = (Vec::new(), BTreeSet::new());
        pending.reverse();
        while let Some(Condition { value, holds }) = pending.pop() {
            let value = match self.of(value) {
                Folded::Constant(word) if (word != 0) == holds => continue,
                Folded::Constant(_) => return None,
                Folded::Value(value) => value,
            };
            let is = |value, holds| Condition { value, holds };
            let fails = |value| self.constant(value) == Some((!holds).into());
            match (self.node(value), holds) {
                _ if seen.contains(&is(value, !holds)) => return None,
                _ if !seen.insert(is(value, holds)) => {}
                (Some(&Node::Unary(Unary::Not, a)), _) => pending.push(is(a, !holds)),
                (Some(&Node::Binary(Binary::And, a, b)), true)
                | (Some(&Node::Binary(Binary::Or, a, b)), false) => {
                    pending.extend([is(b, holds), is(a, holds)]);
                }
                (Some(&Node::Select([condition, a, b])), _) if fails(a) || fails(b) => {
                    let other = if fails(a) { b } else { a };
                    pending.extend([is(other, holds), is(condition, !fails(a))]);
                }
                _ => conjuncts.push(is(value, holds)),
            }
        }
        Some(conjuncts)
    }

    /// The tier sends the handler on if any of these guards holds. The latest come first.
    pub fn sends(&self) -> Vec<Vec<Condition>> {
        let Some(gate) = self.handler.gate(self.tier) else { return Vec::new() };
        let certain = self.handler.testable(self.tier, &gate.certain);
        let (mut guards, mut pending, mut seen) = (Vec::new(), vec![gate.any], BTreeSet::new());
        while let Some(value) = pending.pop() {
            let node =
                if let Folded::Value(value) = self.of(value) { self.node(value) } else { None };
            match node {
                _ if !seen.insert(value) => {}
                Some(&Node::Binary(Binary::Or, a, b)) => pending.extend([a, b]),
                _ => {
                    let any = Condition { value, holds: true };
                    guards.extend(self.conjuncts([&certain[..], &[any]].concat()));
                }
            }
        }
        let implies = |a: &[Condition], b: &[Condition]| b.iter().all(|it| a.contains(it));
        let mut weakest: Vec<Vec<Condition>> = Vec::new();
        for guard in guards {
            if !weakest.iter().any(|known| implies(&guard, known)) {
                weakest.retain(|known| !implies(known, &guard));
                weakest.push(guard);
            }
        }
        weakest
    }

    /// The effects that matter, each with its guard. `used` is what the tier needs beside them.
    pub fn effects(&self, mut used: Vec<Value>) -> Vec<(usize, Vec<Condition>)> {
        let (mut is_used, mut effects) = (vec![false; self.values.len()], Vec::new());
        for (index, effect) in self.handler.source.effects.iter().enumerate().rev() {
            while let Some(value) = used.pop() {
                if let Folded::Value(value) = self.of(value)
                    && !std::mem::replace(&mut is_used[usize::from(value)], true)
                {
                    used.extend(self.node(value).into_iter().flat_map(Node::operands));
                }
            }
            if self.handler.runs_in(self.tier, index)
                && (!effect.is_read() || effect.results.iter().any(|&at| is_used[usize::from(at)]))
                && let Some(guard) = self.guard_of(index)
            {
                used.extend(guard.iter().map(|condition| condition.value).chain(effect.operands()));
                effects.push((index, guard));
            }
        }
        effects.reverse();
        effects
    }

    /// Whether it is true only for the first of an alert's firings, and so seldom.
    pub fn is_claim(&self, value: Value) -> bool {
        let effect = self.handler.source.source_of(value).and_then(|effect| effect.access());
        effect.is_some_and(|(_, how)| how == Access::Claim)
    }
}
