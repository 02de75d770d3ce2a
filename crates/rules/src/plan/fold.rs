//! What is left of a handler in one tier, once the facts of a case are put in.

use std::cell::Cell;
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
    /// For each value, the last of this tier's effects that it needs.
    last_effects: Vec<Option<usize>>,
    pub facts: &'a Facts,
    /// How many conditions it may have compared, in guards that did not start alike.
    pub compared: Cell<usize>,
}

impl<'a> Folding<'a> {
    pub fn new(handler: &'a Sliced, tier: Option<Tier>, facts: &'a Facts) -> Self {
        let mut folding = Self {
            handler,
            tier,
            values: Vec::new(),
            last_effects: Vec::new(),
            facts,
            compared: Cell::new(0),
        };
        let graph = &handler.source.graph;
        for value in graph.values() {
            let simpler =
                || facts.decide(graph, value).map(Folded::Constant).or(folding.fold(value));
            let given = facts.given.get(&value).copied().map(Folded::Constant);
            let folded = given.or_else(|| folding.node(value).and_then(|_| simpler()));
            folding.values.push(folded.unwrap_or(Folded::Value(value)));
            folding.last_effects.push(match folding.node(value) {
                Some(&Node::Result(effect)) => Some(effect),
                node => {
                    node.and_then(|node| node.operands().map(|it| folding.last_effect(it)).max()?)
                }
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

    pub fn last_effect(&self, value: Value) -> Option<usize> {
        let Folded::Value(value) = self.of(value) else { return None };
        self.last_effects[usize::from(value)]
    }

    fn fold(&self, value: Value) -> Option<Folded> {
        use Binary::{Add, And, Equal, Or};
        let (graph, texts) = (&self.handler.source.graph, &mut Texts::default());
        Some(Folded::Constant(match *graph.node(value) {
            Node::Constant(word) => word,
            Node::Unary(operator, a) if graph.repr(value) != Repr::Text => {
                operator.apply(self.constant(a)?, texts)
            }
            Node::Binary(operator, a, b) => match (operator, self.constant(a), self.constant(b)) {
                (_, Some(a), Some(b)) => operator.apply(a, b, texts),
                (Equal, Some(addr), _) if self.facts.rules_out(b, addr) => 0,
                (Equal, _, Some(addr)) if self.facts.rules_out(a, addr) => 0,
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
            Node::Lookup(lookup, a)
                if graph.repr(value) != Repr::Text && !graph.searches_list(value) =>
            {
                graph.lookups[lookup].find(self.constant(a)?, texts)
            }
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
        let mut weakest: Vec<Vec<Condition>> = Vec::new();
        for guard in guards {
            if !weakest.iter().any(|known| self.implies(&guard, known)) {
                weakest.retain(|known| !self.implies(known, &guard));
                weakest.push(guard);
            }
        }
        // A claim seldom holds, so it is tested first.
        weakest
            .iter_mut()
            .for_each(|all| all.sort_by_key(|it| !(it.holds && self.is_claim(it.value))));
        weakest
    }

    /// The effects that matter, each with its guard. A read also gets those conditions of all its
    /// uses that are known before it, so that it runs only if it is needed.
    pub fn effects(&self, sends: &[Vec<Condition>]) -> Vec<(usize, Vec<Condition>)> {
        let (mut uses, mut effects) = (vec![None; self.values.len()], Vec::new());
        sends
            .iter()
            .for_each(|guard| self.use_under(guard, self.handler.sent(self.tier), &mut uses));
        for (index, effect) in self.handler.source.effects.iter().enumerate().rev() {
            let mut needs = effect.results.iter().filter_map(|&at| uses[usize::from(at)].as_ref());
            if self.handler.runs_in(self.tier, index)
                && let Some(mut guard) = self.guard_of(index)
            {
                if effect.is_read() {
                    let Some(first): Option<&Vec<_>> = needs.next() else { continue };
                    let is_new = |it: &Condition| !guard.contains(it);
                    let is_known = |it: &Condition| self.last_effect(it.value) < Some(index);
                    let is_shared = |it: &Condition| needs.clone().all(|need| need.contains(it));
                    let more =
                        first.iter().filter(|it| is_new(it) && is_known(it) && is_shared(it));
                    guard.extend(Vec::from_iter(more.copied()));
                }
                self.use_under(&guard, effect.operands(), &mut uses);
                effects.push((index, guard));
            }
        }
        effects.reverse();
        effects
    }

    /// Notes that a guard is tested, in its order, and that the values are then used. `uses` has, for
    /// each value that is used, what holds wherever it is.
    fn use_under(
        &self,
        guard: &[Condition],
        values: Vec<Value>,
        uses: &mut [Option<Vec<Condition>>],
    ) {
        let tested = guard.iter().enumerate().map(|(nth, it)| (it.value, &guard[..nth]));
        let mut pending = Vec::from_iter(tested.chain(values.into_iter().map(|it| (it, guard))));
        while let Some((value, holding)) = pending.pop() {
            let Folded::Value(value) = self.of(value) else { continue };
            match &mut uses[usize::from(value)] {
                _ if self.last_effect(value).is_none() => continue,
                Some(known) if self.implies(holding, known) => continue,
                Some(known) => known.retain(|it| holding.contains(it)),
                unused => *unused = Some(holding.to_vec()),
            }
            let operands = self.node(value).into_iter().flat_map(Node::operands);
            pending.extend(operands.map(|operand| (operand, holding)));
        }
    }

    fn implies(&self, guard: &[Condition], other: &[Condition]) -> bool {
        // Nested statements' guards start alike.
        let shared = guard.iter().zip(other).take_while(|(a, b)| a == b).count();
        other[shared..].iter().all(|it| {
            self.compared.update(|compared| compared + guard.len());
            guard.contains(it)
        })
    }

    /// Whether it is true only for the first of an alert's firings, and so seldom.
    fn is_claim(&self, value: Value) -> bool {
        let effect = self.handler.source.source_of(value).and_then(|effect| effect.access());
        effect.is_some_and(|(_, how)| how == Access::Claim)
    }
}
