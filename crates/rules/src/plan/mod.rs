//! Writes the code of one tier of handlers, for one case of event. Pure values are computed where
//! they are first needed.

mod cases;
mod fold;

use std::collections::BTreeSet;
use std::mem::take;

pub use self::cases::{Cases, Facts};
use self::fold::{Folded, Folding};
use crate::code::{Amount, KeyCode, Op, Part, Piece, Plan, Probe, Target, Test};
use crate::graph::{Access, Action, Condition, Entry, Node, Value, field};
use crate::operators::{Binary, Unary};
use crate::run::{count_outlasts_window, recounted_entries};
use crate::table::Spec;
use crate::wire::{Buffer, Repr, Texts, int};
use crate::{Program, Tier};

/// A step is one comparison of two conditions, and folding a value takes as long as several.
const STEPS_PER_VALUE: usize = 4;

/// Adds a handler's code to the plan. With no tier, it is the code of the unsliced handler.
/// Returns about how many steps that took.
pub fn write(
    program: &Program,
    index: usize,
    tier: Option<Tier>,
    facts: &Facts,
    plan: &mut Plan,
) -> usize {
    let folding = &Folding::new(&program.handlers[index], tier, facts);
    let (sends, mut writer) = (folding.sends(), Writer::new(folding, index as u32));
    for (effect, guard) in folding.effects(&sends) {
        writer.enter(&guard);
        writer.effect(effect, program, plan);
        writer.ran.push((effect, guard));
    }
    for guard in &sends {
        writer.enter(guard);
        let part = Box::new(writer.part());
        writer.code.push(Op::Send { skip: 0, part });
    }
    let guards = writer.ran.iter().map(|(_, guard)| guard).chain(&sends);
    let steps = guards.map(|guard| guard.len().pow(2)).sum::<usize>()
        + (writer.ran.len() + sends.len()).pow(2)
        + folding.compared.get()
        + STEPS_PER_VALUE * folding.handler.source.graph.values().count();
    let code = Vec::from_iter(writer.finish());
    if let [Op::Send { part, .. }] = &code[..]
        && let Some(Op::Send { part: earlier, .. }) = plan.sure_send.map(|at| &mut plan.code[at])
        && earlier.absorb(part)
    {
        return steps;
    }
    plan.code.extend(code);
    if let [first, ..] = &sends[..] {
        plan.sure_send = first.is_empty().then(|| plan.code.len() - 1);
    }
    steps
}

struct Writer<'a> {
    folding: &'a Folding<'a>,
    handler: u32,
    code: Vec<Op>,
    /// Each guard that the next op is under: its op, and how many values were ready before it.
    open: Vec<(Condition, usize, usize)>,
    /// The values that the next op can count on being in their registers.
    ready: Vec<Value>,
    /// Results that are an entry's count, since its table has not changed.
    counts: Vec<(&'a Entry, Value)>,
    /// The effects so far, with their guards.
    ran: Vec<(usize, Vec<Condition>)>,
    /// Results that are used where their effect may not have run.
    zeroed: BTreeSet<Value>,
}

impl<'a> Writer<'a> {
    fn new(folding: &'a Folding, handler: u32) -> Self {
        let (code, open, ready, counts, ran, zeroed) = Default::default();
        Self { folding, handler, code, open, ready, counts, ran, zeroed }
    }

    fn effect(&mut self, index: usize, program: &Program, plan: &mut Plan) {
        let (context, effect) =
            (self.folding.handler.context, &self.folding.handler.source.effects[index]);
        let op = match &effect.action {
            Action::Access { entry, how, item } => {
                let result = effect.results.first().copied().unwrap_or_default();
                self.known_count(entry, *how, result).unwrap_or_else(|| {
                    let target = Target { probe: self.probe(entry, program, plan), result };
                    let spec = &program.tables[context.first_table + entry.table];
                    self.access(spec, target, *how, item, effect.results.len() as u8)
                })
            }
            Action::Raise { .. } => {
                effect.operands().into_iter().for_each(|value| self.put_in_place(value));
                Op::Alert { handler: self.handler, effect: index as u16 }
            }
            Action::CountIgnored => Op::CountIgnored { rule: context.rule as u32 },
        };
        self.code.push(op);
        self.ready.extend(&effect.results);
        if let (Some((entry, Access::Claim)), &[is_first]) = (effect.access(), &effect.results[..])
            && self.folding.handler.counts_attempts()
            && let Some((effect, subject)) = self.folding.handler.next_subject(index)
            && self.folding.handler.source.effects[effect].conditions().last() == Some(is_first)
        {
            entry.key.iter().for_each(|&word| self.put_in_place(word));
            let (handler, subject_type) = (self.handler, subject.ty.tag());
            self.code.push(Op::Fire { handler, effect: effect as u16, subject_type });
            if count_outlasts_window(program, context.rule)
                && let Some(entries) = recounted_entries(self.folding.handler, index, effect)
            {
                let probes = entries.iter().map(|entry| self.probe(entry, program, plan));
                let targets = probes.map(|probe| Target { probe, result: 0 }).collect();
                self.code.push(Op::Recount {
                    handler,
                    effect: effect as u16,
                    subject_type,
                    targets,
                });
            }
        }
    }

    fn probe(&mut self, entry: &Entry, program: &Program, plan: &mut Plan) -> u32 {
        let table = self.folding.handler.context.first_table + entry.table;
        let key = position(self.key(&entry.key[..program.tables[table].key.len()]), &mut plan.keys);
        position(Probe { key, table: table as u32 }, &mut plan.probes)
    }

    /// Saves looking an entry up again for the count that an earlier access gave.
    fn known_count(&mut self, entry: &'a Entry, how: Access, result: Value) -> Option<Op> {
        let is_same = |other: &Entry| {
            let mut words = other.key.iter().zip(&entry.key);
            other.table == entry.table
                && words.all(|(&a, &b)| self.folding.of(a) == self.folding.of(b))
        };
        let known = self.counts.iter().find(|it| is_same(it.0) && self.has_run(it.1));
        if let (Access::Count, Some(&(_, from))) = (how, known) {
            return Some(Op::Copy { to: result, from });
        }
        self.counts.retain(|(other, _)| how.is_read() || other.table != entry.table);
        self.counts.extend(matches!(how, Access::Count | Access::Add).then_some((entry, result)));
        None
    }

    /// Whether the effect with this result has run wherever the next op runs.
    fn has_run(&self, result: Value) -> bool {
        let is_open = |condition: &Condition| self.open.iter().any(|open| open.0 == *condition);
        let mut ran =
            self.ran.iter().filter(|ran| self.folding.node(result) == Some(&Node::Result(ran.0)));
        ran.any(|(_, guard)| guard.iter().all(is_open))
    }

    fn access(
        &mut self,
        spec: &Spec,
        target: Target,
        how: Access,
        item: &[Value],
        results: u8,
    ) -> Op {
        match (how, item) {
            (Access::Count | Access::Exists, _) => Op::Count(target),
            (_, &[amount]) if spec.kind.holds_amounts() => {
                let amount = match self.folding.constant(amount) {
                    Some(amount) => Amount::Constant(int(amount).max(0) as u64),
                    None => Amount::In(self.register(amount)),
                };
                if how == Access::Add {
                    Op::Raise(target, amount)
                } else {
                    Op::Lower(target, amount)
                }
            }
            _ => Op::Access { how, results, target, item: self.pieces(None, item).into() },
        }
    }

    fn key(&mut self, words: &[Value]) -> KeyCode {
        let (folding, mut ahead) = (self.folding, Self::new(self.folding, self.handler));
        let is_early = words.iter().all(|&word| folding.last_effect(word).is_none());
        ahead.pieces(None, words);
        let mut pieces = self.pieces(None, words);
        let has_zone = folding.handler.context.zoned && folding.constant(field::ZONE) != Some(0);
        pieces.extend(has_zone.then_some(Piece::Zone));
        KeyCode { pieces: pieces.into(), early: is_early.then_some(ahead.code) }
    }

    fn part(&mut self) -> Part {
        let (sliced, handler) = (self.folding.handler, self.handler);
        let is_routed = self.folding.tier == Some(Tier::Shard);
        let carried = if is_routed { &sliced.keyed } else { &sliced.central };
        let route = is_routed.then_some(sliced.route);
        route.inspect(|route| self.put_in_place(route.register));
        let all = Vec::from_iter(carried.registers());
        let (fields, inputs) = all.split_at(all.len() - carried.inputs.len());
        let fields = fields
            .iter()
            .flat_map(|&it| self.pieces(None, &[it]).into_iter().map(move |piece| (it, piece)));
        Part {
            fields: fields.collect(),
            route,
            in_order: sliced.context.in_order,
            spreads_hosts: route.is_some() && sliced.context.spreads_hosts,
            handler,
            field_set: carried.fields,
            inputs: self.pieces(None, inputs).into(),
            as_first: self.pieces(Some(handler), &all).into(),
            without_fields: self.pieces(Some(handler), inputs).into(),
        }
    }

    /// What encodes a handler's index, if there is one, and then these words.
    fn pieces(&mut self, handler: Option<u32>, words: &[Value]) -> Vec<Piece> {
        let (mut pieces, mut constant) = (Vec::new(), Buffer::default());
        handler.inspect(|&handler| constant.varint(handler.into()));
        for &word in words {
            if let Some(piece) = self.piece(word, &mut constant) {
                pieces.extend(constant_pieces(&take(&mut constant)).chain([piece]));
            }
        }
        pieces.extend(constant_pieces(&constant));
        pieces
    }

    /// `None` for a word that it has added to `constant`.
    fn piece(&mut self, word: Value, constant: &mut Buffer) -> Option<Piece> {
        let repr = self.folding.handler.slot(word).repr;
        match self.folding.of(word) {
            Folded::Constant(word) => constant.value(repr, word, &Texts::default()),
            Folded::Value(value) => match (self.folding.node(value), repr) {
                (Some(Node::Text(text)), _) => constant.text(text),
                (Some(&Node::Unary(Unary::Network { v4_bits, v6_bits }, addr)), _) => {
                    return Some(Piece::Network { addr: self.register(addr), v4_bits, v6_bits });
                }
                (_, Repr::Addr) => return Some(Piece::Addr(self.register(value))),
                (_, Repr::Int) => return Some(Piece::Int(self.register(value))),
                (_, Repr::Text) => return Some(Piece::Text(self.register(value))),
            },
        }
        None
    }

    /// Closes and opens guards until the next op is under just these.
    fn enter(&mut self, guard: &[Condition]) {
        let shared = self.open.iter().take_while(|open| guard.contains(&open.0)).count();
        while self.open.len() > shared {
            self.close();
        }
        for &condition in guard {
            if !self.open.iter().any(|open| open.0 == condition) {
                let test = self.test(condition.value);
                let test = if condition.holds { test } else { test.opposite() };
                self.register(test.value);
                self.open.push((condition, self.code.len(), self.ready.len()));
                self.code.push(Op::Guard { test, skip: 0 });
            }
        }
    }

    fn close(&mut self) {
        let here = self.code.len();
        if let Some((_, op, ready)) = self.open.pop() {
            if let Op::Guard { skip, .. } = &mut self.code[op] {
                *skip = (here - op - 1) as u32;
            }
            self.ready.truncate(ready);
        }
    }

    /// Tests the operand of a comparison with a constant, if this tier is the one to compare.
    fn test(&self, condition: Value) -> Test {
        let folding = self.folding;
        let simplest = |value| if let Folded::Value(it) = folding.of(value) { it } else { value };
        let number = |value| folding.constant(value).map(int);
        let compared = match folding.node(condition) {
            Some(&Node::Unary(Unary::Not, operand)) => {
                Some(self.test(simplest(operand)).opposite())
            }
            Some(&Node::Binary(operator, a, b)) if folding.handler.slot(a).repr == Repr::Int => {
                match (operator, number(a), number(b)) {
                    (Binary::Equal, Some(only), _) => Some(Test::between(simplest(b), only, only)),
                    (Binary::Equal, _, Some(only)) => Some(Test::between(simplest(a), only, only)),
                    (Binary::Less, Some(limit), _) => limit
                        .checked_add(1)
                        .map(|first| Test::between(simplest(b), first, i64::MAX)),
                    (Binary::Less, _, Some(limit)) => {
                        limit.checked_sub(1).map(|last| Test::between(simplest(a), i64::MIN, last))
                    }
                    _ => None,
                }
            }
            _ => None,
        };
        compared.unwrap_or(Test::between(condition, 0, 0).opposite())
    }

    /// Sees to it that a value is in its own register, where an update or an alert reads it.
    fn put_in_place(&mut self, to: Value) {
        let from = self.register(to);
        self.code.extend((from != to).then_some(Op::Copy { to, from }));
    }

    /// Sees to it that a value is in some register, and returns that.
    fn register(&mut self, value: Value) -> Value {
        let to =
            if let Folded::Value(simplest) = self.folding.of(value) { simplest } else { value };
        let (node, handler) = (self.folding.node(to).filter(|_| to >= field::COUNT), self.handler);
        let is_loaded = node.is_none() && !self.folding.facts.given.contains_key(&to);
        if is_loaded || self.ready.contains(&to) {
            return to;
        }
        let op = match (self.folding.constant(to), node.unwrap_or(&Node::Field)) {
            (Some(word), _) => Op::Constant { to, word },
            _ if self.test(to).value != to => {
                let test = self.test(to);
                self.register(test.value);
                Op::Test { to, test }
            }
            (_, Node::Text(_)) => Op::Text { to, handler },
            (_, &Node::Unary(operator, a)) => Op::Unary { to, operator, operand: self.register(a) },
            (_, &Node::Binary(operator, a, b)) => {
                Op::Binary { to, operator, a: self.register(a), b: self.register(b) }
            }
            (_, Node::Select(operands)) => {
                let [condition, then, otherwise] = operands.map(|operand| self.register(operand));
                Op::Select { to, condition, then, otherwise }
            }
            (_, &Node::Lookup(lookup, a)) => {
                Op::Lookup { to, handler, lookup: lookup as u16, operand: self.register(a) }
            }
            (_, Node::Result(_) | Node::Field | Node::Constant(_)) => {
                self.zeroed.extend((!self.has_run(to)).then_some(to));
                return to;
            }
        };
        self.code.push(op);
        self.ready.push(to);
        to
    }

    fn finish(mut self) -> impl Iterator<Item = Op> {
        self.enter(&[]);
        for (after, op) in self.code.iter_mut().rev().enumerate() {
            if let Op::Send { skip, .. } = op {
                *skip = after as u32;
            }
        }
        let zero = (!self.zeroed.is_empty()).then(|| Op::Zero(self.zeroed.into_iter().collect()));
        let deliver =
            self.code.iter().any(|op| matches!(op, Op::Alert { .. })).then_some(Op::Deliver);
        zero.into_iter().chain(self.code).chain(deliver)
    }
}

fn constant_pieces(constant: &Buffer) -> impl Iterator<Item = Piece> {
    constant.since(0).bytes().chunks(size_of::<u64>()).map(|bytes| Piece::Constant {
        bytes: bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)),
        len: bytes.len() as u8,
    })
}

/// Adds it, if it is not there.
fn position<T: PartialEq>(item: T, all: &mut Vec<T>) -> u32 {
    all.iter().position(|known| *known == item).unwrap_or_else(|| {
        all.push(item);
        all.len() - 1
    }) as u32
}
