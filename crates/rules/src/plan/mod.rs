//! Writes the code of one tier of a handler, for one case of event. Pure values are computed where
//! they are first needed.

mod cases;
mod fold;

use std::collections::BTreeSet;
use std::mem::take;

pub use self::cases::{Cases, Facts};
use self::fold::{Folded, Folding};
use crate::Tier;
use crate::code::{Item, KeyCode, KeyPart, Op, Plan, TableOp, Test};
use crate::graph::{Access, Action, Condition, Entry, Node, Value, field};
use crate::operators::{Binary, Unary};
use crate::slice::Sliced;
use crate::table::{Column, Spec};
use crate::wire::{Buffer, Repr, Texts, int};

/// With no tier, it is the code of the unsliced handler.
pub fn write(handler: &Sliced, tables: &[Spec], tier: Option<Tier>, facts: &Facts) -> Plan {
    let folding = &Folding::new(handler, tier, facts);
    let (sends, sent) = (folding.sends(), handler.sent(tier));
    let used = sends.iter().flat_map(|guard| guard.iter().map(|it| it.value).chain(sent.clone()));
    let mut writer = Writer::new(folding, tables);
    for (effect, guard) in folding.effects(used.collect()) {
        writer.enter(&guard);
        writer.effect(effect);
    }
    for mut guard in sends {
        guard.sort_by_key(|condition| !(condition.holds && folding.is_claim(condition.value)));
        writer.enter(&guard);
        sent.iter().for_each(|&value| writer.put_in_place(value));
        writer.code.push(Op::Send);
    }
    writer.finish()
}

struct Writer<'a> {
    folding: &'a Folding<'a>,
    tables: &'a [Spec],
    code: Vec<Op>,
    keys: Vec<KeyCode>,
    /// Each guard that the next op is under: its op, and how many values were ready before it.
    open: Vec<(Condition, usize, usize)>,
    /// The values that the next op can count on being in their registers.
    ready: Vec<Value>,
    /// Results that are an entry's count, since its table has not changed.
    counts: Vec<(&'a Entry, Value)>,
    /// Results that are used where their effect may not have run.
    zeroed: BTreeSet<Value>,
}

impl<'a> Writer<'a> {
    fn new(folding: &'a Folding, tables: &'a [Spec]) -> Self {
        let (code, keys, open, ready, counts, zeroed) = Default::default();
        Self { folding, tables, code, keys, open, ready, counts, zeroed }
    }

    fn effect(&mut self, index: usize) {
        let effect = &self.folding.handler.source.effects[index];
        let op = match &effect.action {
            Action::Access { entry, how, item } => self.access(entry, *how, item, &effect.results),
            Action::Raise { .. } => {
                effect.operands().into_iter().for_each(|value| self.put_in_place(value));
                Op::Raise { effect: index as u16 }
            }
            Action::CountIgnored => Op::CountIgnored,
        };
        self.code.push(op);
        self.ready.extend(&effect.results);
    }

    fn access(&mut self, entry: &'a Entry, how: Access, item: &[Value], results: &[Value]) -> Op {
        let (folding, result) = (self.folding, results.first().copied().unwrap_or_default());
        let is_same = |other: &Entry| {
            let mut words = other.key.iter().zip(&entry.key);
            other.table == entry.table && words.all(|(&a, &b)| folding.of(a) == folding.of(b))
        };
        let known = self.counts.iter().find(|it| is_same(it.0) && self.ready.contains(&it.1));
        if let (Access::Count, Some(&(_, from))) = (how, known) {
            return Op::Copy { to: result, from };
        }
        self.counts.retain(|(other, _)| how.is_read() || other.table != entry.table);
        self.counts.extend(matches!(how, Access::Count | Access::Add).then_some((entry, result)));

        let table = folding.handler.context.first_table + entry.table;
        let spec = &self.tables[table];
        let (mut column, mut flags) = (spec.column, [None; 2]);
        for (bit, flag) in spec.shape.flags.iter().map(|&at| entry.key[at]).enumerate() {
            match folding.constant(flag) {
                Some(truth) => column += Column::from(truth != 0) << bit,
                None => flags[bit] = Some(self.register(flag)),
            }
        }
        let item = match item {
            &[amount] if spec.kind.holds_amounts() => match folding.constant(amount) {
                Some(amount) => Item::Amount(int(amount).max(0) as u64),
                None => Item::AmountIn(self.register(amount)),
            },
            _ => Item::Words(
                item.iter().map(|&it| folding.handler.slot(self.register(it))).collect(),
            ),
        };
        let (key, results) = (self.key(entry, spec), results.len() as u8);
        Op::Access(TableOp { how, table: table as u16, key, column, flags, result, results, item })
    }

    /// Returns its index among the plan's keys.
    fn key(&mut self, entry: &Entry, spec: &Spec) -> u16 {
        let words = (0..spec.shape.key.len()).filter(|at| !spec.shape.flags.contains(at));
        let words = Vec::from_iter(words.map(|at| entry.key[at]));
        let mut ahead = Self::new(self.folding, self.tables);
        ahead.key_parts(&words);
        let is_early = !words.iter().any(|&word| self.folding.is_late(word));
        let (parts, early) = (self.key_parts(&words), is_early.then_some(ahead.code));
        let key = KeyCode { parts, group: spec.group, early };
        self.keys.iter().position(|known| *known == key).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        }) as u16
    }

    fn key_parts(&mut self, words: &[Value]) -> Vec<KeyPart> {
        let (folding, mut parts) = (self.folding, Vec::new());
        for &word in words {
            let (repr, mut constant) = (folding.handler.slot(word).repr, Buffer::default());
            match folding.of(word) {
                Folded::Constant(word) => constant.value(repr, word, &Texts::default()),
                Folded::Value(value) => match (folding.node(value), repr) {
                    (Some(Node::Text(text)), _) => {
                        constant.varint(text.len() as u64);
                        constant.extend(text);
                    }
                    (Some(&Node::Unary(Unary::Network { v4_bits, v6_bits }, addr)), _) => {
                        parts.push(KeyPart::Network {
                            addr: self.register(addr),
                            v4_bits,
                            v6_bits,
                        });
                    }
                    (_, Repr::Addr) => parts.push(KeyPart::Addr(self.register(value))),
                    (_, Repr::Int) => parts.push(KeyPart::Int(self.register(value))),
                    (_, Repr::Text) => parts.push(KeyPart::Text(self.register(value))),
                },
            }
            for &byte in constant.since(0).bytes() {
                match parts.last_mut() {
                    Some(KeyPart::Constant { bytes, len: len @ ..8 }) => {
                        (*bytes, *len) = (*bytes | u64::from(byte) << (8 * *len), *len + 1);
                    }
                    _ => parts.push(KeyPart::Constant { bytes: byte.into(), len: 1 }),
                }
            }
        }
        let has_zone = folding.handler.context.zoned && folding.constant(field::ZONE) != Some(0);
        parts.extend(has_zone.then_some(KeyPart::Zone));
        parts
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
                self.code.push(Op::Guard { test, end: 0 });
            }
        }
    }

    fn close(&mut self) {
        let here = self.code.len() as u32;
        if let Some((_, op, ready)) = self.open.pop() {
            if let Op::Guard { end, .. } = &mut self.code[op] {
                *end = here;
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
        let Some(node) = self.folding.node(to).filter(|_| to >= field::COUNT) else { return to };
        if self.ready.contains(&to) {
            return to;
        }
        let op = match (self.folding.constant(to), node) {
            (Some(word), _) => Op::Constant { to, word },
            _ if self.test(to).value != to => {
                let test = self.test(to);
                self.register(test.value);
                Op::Test { to, test }
            }
            (_, Node::Text(_)) => Op::Text { to },
            (_, &Node::Unary(operator, a)) => Op::Unary { to, operator, operand: self.register(a) },
            (_, &Node::Binary(operator, a, b)) => {
                Op::Binary { to, operator, a: self.register(a), b: self.register(b) }
            }
            (_, Node::Select(operands)) => {
                let [condition, then, otherwise] = operands.map(|operand| self.register(operand));
                Op::Select { to, condition, then, otherwise }
            }
            (_, &Node::Lookup(lookup, a)) => {
                Op::Lookup { to, lookup: lookup as u16, operand: self.register(a) }
            }
            (_, Node::Result(_) | Node::Field | Node::Constant(_)) => {
                self.zeroed.insert(to);
                return to;
            }
        };
        self.code.push(op);
        self.ready.push(to);
        to
    }

    fn finish(mut self) -> Plan {
        self.enter(&[]);
        if !self.zeroed.is_empty() {
            for op in &mut self.code {
                if let Op::Guard { end, .. } = op {
                    *end += 1;
                }
            }
            self.code.insert(0, Op::Zero(take(&mut self.zeroed).into_iter().collect()));
        }
        Plan { code: self.code, keys: self.keys }
    }
}
