//! Writes the code of one tier of handlers, for one case of event. Pure values are computed where
//! they are first needed, and those that follow from the event alone only once for all handlers.

mod absence;
mod cases;
mod fold;
mod inputs;
mod marks;
mod needs;

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;

use foldhash::HashMap;

pub use self::cases::{Cases, Facts};
use self::fold::{Folded, Folding};
pub use self::inputs::Inputs;
pub use self::marks::{EndSets, Marker, Marks};
use crate::code::{Amount, KeyCode, Op, Part, Piece, Plan, Probe, Target, Test, register};
use crate::graph::{Access, Action, Condition, Entry, Node, Value, field};
use crate::operators::{Binary, Unary};
use crate::run::{begin_firing_key, count_outlasts_window, recounted_entries};
use crate::slice::Sliced;
use crate::table::Spec;
use crate::wire::{Buffer, Repr, Texts, int};
use crate::{Program, Tier};

/// A step is one comparison of two conditions, and folding a value takes as long as several.
const STEPS_PER_VALUE: usize = 4;

/// A plan that is being written.
#[derive(Default)]
pub struct Draft {
    plan: Plan,
    /// The last op that sends, if it always runs.
    sure_send: Option<usize>,
    handlers: usize,
    /// The register of each op whose operands are no handler's own, and the bit of a dear one.
    shared: HashMap<Op, (Value, u64)>,
    bits: u32,
    /// Those that the next handler can count on.
    ready: Vec<Value>,
}

/// Adds a handler's code to the plan. With no tier, it is the code of the unsliced handler. `inputs` has
/// the register of each that is not given. Returns about how many steps that took.
pub fn write(
    program: &Program,
    (index, inputs): (usize, &[Value]),
    tier: Option<Tier>,
    facts: &Facts,
    draft: &mut Draft,
) -> usize {
    let folding = &Folding::new(&program.handlers[index], tier, facts);
    let part = (program, index as u32, inputs);
    let (Written { code, sends, .. }, steps) = absence::write(part, folding, draft)
        .unwrap_or_else(|| Writer::for_part(part, folding, draft).write(program));
    draft.handlers += 1;
    let plan = &mut draft.plan;
    if let [Op::Send { part, .. }] = &code[..]
        && let Some(Op::Send { part: earlier, .. }) = draft.sure_send.map(|at| &mut plan.code[at])
        && earlier.absorb(part)
    {
        return steps;
    }
    plan.code.extend(code);
    if let Some(is_sure) = sends {
        draft.sure_send = is_sure.then(|| plan.code.len() - 1);
    }
    steps
}

/// Whether the handler does nothing where these facts hold. Also gives about how many steps that took.
pub fn is_idle(handler: &Sliced, tier: Option<Tier>, facts: &Facts) -> (bool, usize) {
    let folding = Folding::new(handler, tier, facts);
    let is_idle = folding.sends().is_empty() && folding.effects(&[]).is_empty();
    (is_idle, folding.compared.get() + STEPS_PER_VALUE * handler.source.graph.values().count())
}

/// A program, one of its handlers, and the registers of that one's inputs.
type Whose<'a> = (&'a Program, u32, &'a [Value]);

struct Written {
    code: Vec<Op>,
    /// If it may send, whether its last op always does.
    sends: Option<bool>,
    /// The fields and inputs that it reads.
    loaded: BTreeSet<Value>,
}

struct Writer<'a> {
    folding: &'a Folding<'a>,
    handler: u32,
    draft: &'a mut Draft,
    /// The register of each value that has been needed, and of each input.
    homes: HashMap<Value, Value>,
    code: Vec<Op>,
    /// If there is such a list, it takes the shared ops that are under no guard.
    hoisted: Option<&'a mut Vec<Op>>,
    /// Each guard that the next op is under: its op, and how many values were ready before it.
    open: Vec<(Condition, usize, usize)>,
    /// The registers that the next op can count on.
    ready: Vec<Value>,
    /// Results that are an entry's count, since its table has not changed.
    counts: Vec<(&'a Entry, Value)>,
    /// The effects so far, with their guards.
    ran: Vec<(usize, Vec<Condition>)>,
    /// Results that are used where their effect may not have run.
    zeroed: BTreeSet<Value>,
    loaded: BTreeSet<Value>,
    /// While it writes a shard's sends: what the store will read.
    needed: Option<BTreeSet<Value>>,
}

impl<'a> Writer<'a> {
    fn new(folding: &'a Folding, handler: u32, draft: &'a mut Draft) -> Self {
        let (homes, code, open, ready, counts, ran, zeroed, loaded) = Default::default();
        Self {
            folding,
            handler,
            draft,
            homes,
            hoisted: None,
            code,
            open,
            ready,
            counts,
            ran,
            zeroed,
            loaded,
            needed: None,
        }
    }

    fn for_part((_, handler, inputs): Whose, folding: &'a Folding, draft: &'a mut Draft) -> Self {
        let mut writer = Self::new(folding, handler, draft);
        let carried = folding.handler.carried(folding.tier).inputs.iter().map(|slot| slot.register);
        writer.homes.extend(carried.zip(inputs.iter().copied()));
        writer.ready.clone_from(&writer.draft.ready);
        writer
    }

    /// Also gives about how many steps that took.
    fn write(mut self, program: &Program) -> (Written, usize) {
        let (folding, sends) = (self.folding, self.folding.sends());
        for (effect, guard) in folding.effects(&sends) {
            self.enter(&guard);
            self.effect(effect, program);
            self.ran.push((effect, guard));
        }
        let sure = self.open.first().map_or(self.ready.len(), |outermost| outermost.2);
        let mut steps_for_store = 0;
        if folding.tier == Some(Tier::Shard) && !sends.is_empty() {
            let (needed, steps) = needs::of_store(program, self.handler, folding);
            (self.needed, steps_for_store) = (Some(needed), steps);
        }
        for guard in &sends {
            self.enter(guard);
            let part = Box::new(self.part());
            self.code.push(Op::Send { skip: 0, part });
        }
        let guards = self.ran.iter().map(|(_, guard)| guard).chain(&sends);
        let steps = guards.map(|guard| guard.len().pow(2)).sum::<usize>()
            + (self.ran.len() + sends.len()).pow(2)
            + folding.compared.get()
            + steps_for_store
            + STEPS_PER_VALUE * folding.handler.source.graph.values().count();
        let (loaded, sends) = (take(&mut self.loaded), sends.first().map(Vec::is_empty));
        (Written { code: self.finish(sure), sends, loaded }, steps)
    }

    fn effect(&mut self, index: usize, program: &Program) {
        let (context, effect) =
            (self.folding.handler.context, &self.folding.handler.source.effects[index]);
        let op = match &effect.action {
            Action::Access { entry, how, item } => {
                let result = effect.results.first().copied().unwrap_or_default();
                self.known_count(entry, *how, result).unwrap_or_else(|| {
                    let target = Target { result, ..self.target(entry, program) };
                    let spec = &program.tables[target.table as usize];
                    let is_sure = |value| self.folding.last_effect(value).is_none();
                    if how.adds()
                        && self.open.iter().all(|open| is_sure(open.0.value))
                        && (!spec.kind.holds_amounts()
                            || item
                                .iter()
                                .all(|&it| self.folding.constant(it).is_some_and(|it| it != 0)))
                    {
                        let Range { start, end } = spec.column.words();
                        let written = &mut self.draft.plan.probes[target.probe as usize].written;
                        *written =
                            Some(written.map_or([start, end - 1], |it| {
                                [it[0].min(start), it[1].max(end - 1)]
                            }));
                    }
                    self.access(spec, target, *how, item)
                })
            }
            Action::Raise { subject, .. } => {
                effect.operands().into_iter().for_each(|value| self.put_in_place(value));
                Op::Alert {
                    handler: self.handler,
                    effect: index as u16,
                    subject_type: subject.ty.tag(),
                }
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
            let (handler, subject_type) = (self.handler, subject.ty.tag());
            let mut head = Buffer::default();
            let words = Vec::from_iter(begin_firing_key(
                self.folding.handler,
                (subject, subject_type),
                &mut head,
            ));
            let key = constant_pieces(&head).chain(self.pieces(&words)).collect();
            self.code.push(Op::Fire(key));
            if count_outlasts_window(program, context.rule)
                && let Some(entries) = recounted_entries(self.folding.handler, index, effect)
            {
                entry.key.iter().for_each(|&word| self.put_in_place(word));
                let targets = entries.iter().map(|entry| self.target(entry, program)).collect();
                self.code.push(Op::Recount {
                    handler,
                    effect: effect as u16,
                    subject_type,
                    targets,
                });
            }
        }
    }

    fn target(&mut self, entry: &Entry, program: &Program) -> Target {
        let table = self.folding.handler.context.first_table + entry.table;
        let Spec { key, column, .. } = &program.tables[table];
        let (key, Plan { keys, probes, .. }) =
            (self.key(&entry.key[..key.len()]), &mut self.draft.plan);
        let (key, family, new) = (position(key, keys), column.family, probes.len() as u32);
        let known = probes.iter().position(|it| (it.key, it.family) == (key, family));
        let probe = known.unwrap_or_else(|| {
            let other = probes.iter_mut().find(|it| it.family == family);
            let sibling = other.map_or(new, |it| std::mem::replace(&mut it.sibling, new));
            probes.push(Probe { key, family, words: 0, written: None, sibling });
            new as usize
        });
        probes[probe].words |= 1 << column.word;
        Target { probe: probe as u32, table: table as u32, result: 0 }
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

    fn access(&mut self, spec: &Spec, target: Target, how: Access, item: &[Value]) -> Op {
        match (how, item) {
            (Access::Count | Access::Exists, _) => Op::Count(target),
            (Access::Get, _) => Op::Get(target, spec.item.as_slice().into()),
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
            (Access::Put, _) => {
                let of_value = |piece| match piece {
                    Piece::Addr(addr) if addr >= field::COUNT => Piece::AddrOrNone(addr),
                    piece => piece,
                };
                Op::Access {
                    how,
                    target,
                    item: self.pieces(item).into_iter().map(of_value).collect(),
                }
            }
            _ => Op::Access { how, target, item: self.pieces(item).into() },
        }
    }

    fn key(&mut self, words: &[Value]) -> KeyCode {
        let folding = self.folding;
        let early = words.iter().all(|&word| folding.last_effect(word).is_none()).then(|| {
            let mut ahead = Writer::new(folding, self.handler, self.draft);
            ahead.homes.extend(self.homes.iter().filter(|it| register::INPUTS.contains(it.1)));
            ahead.pieces(words);
            ahead.code
        });
        let mut pieces = self.pieces(words);
        let is_own = pieces.iter().any(|piece| match *piece {
            Piece::Addr(it)
            | Piece::Network { addr: it, .. }
            | Piece::Int(it)
            | Piece::Text(it) => register::is_own(it),
            _ => false,
        });
        let has_zone = folding.handler.context.zoned && folding.constant(field::ZONE) != Some(0);
        pieces.extend(has_zone.then_some(Piece::Zone));
        KeyCode { pieces: pieces.into(), early, owner: is_own.then_some(self.draft.handlers) }
    }

    fn part(&mut self) -> Part {
        let (sliced, handler) = (self.folding.handler, self.handler);
        let is_routed = self.folding.tier == Some(Tier::Shard);
        let carried = if is_routed { &sliced.keyed } else { &sliced.central };
        let route = is_routed.then_some(sliced.route);
        route.inspect(|route| self.put_in_place(route.register));
        let all = Vec::from_iter(carried.registers());
        let (fields, inputs) = all.split_at(all.len() - carried.inputs.len());
        // An input can be a field by another name.
        let needed = self.needed.iter().flatten().map(|&it| match self.folding.of(it) {
            Folded::Value(it @ ..field::COUNT) => 1 << it,
            _ => 0,
        });
        let needed = needed.fold(0, |all, one| all | one);
        let fields = Vec::from_iter(
            fields
                .iter()
                .flat_map(|&it| self.pieces(&[it]).into_iter().map(move |piece| (it, piece))),
        );
        let mut index = Buffer::default();
        index.varint(handler.into());
        let head = constant_pieces(&index).next();
        Part {
            needed,
            fields: fields.into(),
            route,
            in_order: sliced.context.in_order,
            spreads_hosts: route.is_some() && sliced.context.spreads_hosts,
            head: head.expect("an index is short"),
            field_set: carried.fields,
            inputs: self.pieces(inputs).into(),
        }
    }

    /// What encodes these words.
    fn pieces(&mut self, words: &[Value]) -> Vec<Piece> {
        let (mut pieces, mut constant) = (Vec::new(), Buffer::default());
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
        let (repr, facts) = (self.folding.handler.slot(word).repr, self.folding.facts);
        let is_v4 = |addr| facts.is_v6(addr) == Some(false);
        let is_unread =
            word >= field::COUNT && self.needed.as_ref().is_some_and(|it| !it.contains(&word));
        match self.folding.of(word) {
            Folded::Value(_) if is_unread && repr != Repr::Addr => constant.varint(0),
            Folded::Constant(word) => constant.value(repr, word, &Texts::default()),
            Folded::Value(value) => match (self.folding.node(value), repr) {
                (Some(Node::Text(text)), _) => constant.text(text),
                (Some(&Node::Unary(Unary::Network { v4_bits, .. }, addr)), _) if is_v4(addr) => {
                    return Some(Piece::V4 { addr, mask: !u32::MAX.unbounded_shr(v4_bits.into()) });
                }
                _ if is_v4(value) => return Some(Piece::V4 { addr: value, mask: u32::MAX }),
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
                let test = test.of(self.register(test.value));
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
        let home = self.homes.get(&to).copied();
        let is_loaded = node.is_none() && !self.folding.facts.given.contains_key(&to);
        self.loaded.extend(is_loaded.then_some(to));
        if is_loaded || home.is_some_and(|home| self.ready.contains(&home)) {
            return home.unwrap_or(to);
        }
        let small =
            |word| Value::try_from(word).ok().and_then(|it| register::SMALL.clone().nth(it.into()));
        let mut is_shared = true;
        let mut operand = |writer: &mut Self, value| {
            let register = writer.register(value);
            is_shared &= !register::is_own(register);
            register
        };
        // Its register is filled in below.
        let mut op = match (self.folding.constant(to), node.unwrap_or(&Node::Field)) {
            (Some(word), _) => match small(word) {
                Some(register) => return register,
                None => Op::Constant { to: 0, word },
            },
            _ if self.test(to).value != to => {
                let test = self.test(to);
                Op::Test { to: 0, test: test.of(operand(self, test.value)) }
            }
            (_, Node::Text(text)) if text.is_empty() => return register::SMALL.start,
            (_, Node::Text(text)) => Op::Text { to: 0, text: text.clone() },
            (_, &Node::Unary(operator, a)) => {
                Op::Unary { to: 0, operator, operand: operand(self, a) }
            }
            (_, &Node::Binary(operator, a, b)) => {
                Op::Binary { to: 0, operator, a: operand(self, a), b: operand(self, b) }
            }
            (_, Node::Select(operands)) => {
                let [condition, then, otherwise] = operands.map(|it| operand(self, it));
                Op::Select { to: 0, condition, then, otherwise }
            }
            (_, &Node::Lookup(lookup, a)) => {
                Op::Lookup { to: 0, handler, lookup: lookup as u16, operand: operand(self, a) }
            }
            (_, Node::Result(_) | Node::Field | Node::Constant(_)) => {
                self.zeroed.extend((!self.ready.contains(&to) && !self.has_run(to)).then_some(to));
                return to;
            }
        };
        let (home, bit) = is_shared.then(|| self.draft.share(&op)).flatten().unwrap_or((to, 0));
        self.homes.insert(to, home);
        if !self.ready.contains(&home) {
            op.fill(home);
            let is_hoisted = self.open.is_empty() && !register::is_own(home);
            let code = self.hoisted.as_deref_mut().filter(|_| is_hoisted).unwrap_or(&mut self.code);
            code.extend((bit != 0).then_some(Op::Once(bit)).into_iter().chain([op]));
            self.ready.push(home);
        }
        home
    }

    /// So many registers were ready, under no guard, before it came to its sends.
    fn finish(mut self, sure: usize) -> Vec<Op> {
        self.enter(&[]);
        for (after, op) in self.code.iter_mut().rev().enumerate() {
            if let Op::Send { skip, .. } = op {
                *skip = after as u32;
            }
        }
        let zero = (!self.zeroed.is_empty()).then(|| Op::Zero(self.zeroed.into_iter().collect()));
        let deliver =
            self.code.iter().any(|op| matches!(op, Op::Alert { .. })).then_some(Op::Deliver);
        // A part that is sent skips the rest, and the handlers of alerts use the same registers.
        self.ready.truncate(if deliver.is_some() { 0 } else { sure });
        self.ready.retain(|&register| !register::is_own(register));
        self.draft.ready = self.ready;
        zero.into_iter().chain(self.code).chain(deliver).collect()
    }
}

impl Draft {
    /// `None` once the registers are used up.
    fn share(&mut self, op: &Op) -> Option<(Value, u64)> {
        if !self.shared.contains_key(op) {
            let register = register::SHARED.clone().nth(self.shared.len())?;
            let bit = if op.is_dear() { 1_u64.unbounded_shl(self.bits) } else { 0 };
            self.bits += u32::from(bit != 0);
            self.shared.insert(op.clone(), (register, bit));
        }
        self.shared.get(op).copied()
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
