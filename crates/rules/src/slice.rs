//! Splits a handler into the code of each tier.
//!
//! A tier runs the effects on its own tables, and computes pure values as they are first needed.
//! It ends by sending the handler on if, as far as it can tell, a later tier has work. The last
//! tier is written first, so that each knows what the next needs of it.

use std::collections::BTreeSet;

use crate::Tier;
use crate::analysis::{Classes, Layout, live, may_hold};
use crate::check::{Handler, Table, Trigger};
use crate::code::{Compiled, Encoding, OnEvent, Op, RaiseOp, Slot, Stage, TableOp, Test};
use crate::graph::{Action, Condition, Effect, Entry, FALSE, Node, TRUE, Value, field};
use crate::operators::{Binary, Unary};
use crate::wire::{Repr, Word, int};

/// The rule that a handler belongs to.
pub struct Context<'a> {
    pub rule: usize,
    pub tables: &'a [Table],
    /// The index of the rule's first table among all of the program's.
    pub first_table: usize,
    pub layout: &'a Layout,
    pub in_order: bool,
    pub zoned: bool,
}

/// When a tier sends a handler on.
struct Gate {
    /// What all work in later tiers requires. They need not test it again.
    certain: Vec<Condition>,
    /// Whether the further conditions of any of that work hold.
    any: Value,
}

pub fn slice(handler: &mut Handler, route: Option<Value>, context: &Context) -> Compiled {
    let gates = [Tier::Shard, Tier::Keyed].map(|tier| gate(handler, tier, context.layout));
    let slicer = Slicer {
        handler,
        context,
        tiers: context.layout.value_tiers(handler),
        live: live(handler),
        cheap: cheap(handler),
    };
    let known = |tier: Option<Tier>| {
        let gate = tier.and_then(|tier| gates[(tier as usize).checked_sub(1)?].as_ref());
        gate.map_or(&[][..], |gate| &gate.certain)
    };
    let write = |tier: Option<Tier>, needed: Vec<Value>, decided: &[Option<Word>]| {
        let mut writer = Writer::new(&slicer, tier, known(tier), decided);
        // A shard runs one event at a time, and alerts come in the middle of a batch.
        if tier != Some(Tier::Shard) && !matches!(slicer.handler.trigger, Trigger::Alert(_)) {
            writer.prepare();
        }
        writer.effects();
        if let Some(Some(gate)) = tier.and_then(|tier| gates.get(tier as usize)) {
            writer.send(gate, &needed);
        }
        writer.finish()
    };
    // Without a keyed table any partition will do, and the client's is the likeliest to be shared.
    let route = slicer.slot(route.unwrap_or(field::CLIENT));
    let central = write(Some(Tier::Central), Vec::new(), &[]);
    let keyed = write(Some(Tier::Keyed), needs(&central).collect(), &[]);
    let on_event = |decided: &[Option<Word>]| {
        let needed = needs(&keyed).chain([route.register]).collect();
        let shard = write(Some(Tier::Shard), needed, decided).code;
        OnEvent { whole: write(None, Vec::new(), decided), shard }
    };
    let (general, classes) = (on_event(&[]), Classes::of_handler(slicer.handler));
    let by_class = classes.known_by_class(&slicer.handler.graph).into_iter();
    let specialised = by_class.map(|decided| decided.as_deref().map(on_event)).collect();
    let registers = slicer.handler.graph.values().len();
    let event = slicer.handler.trigger.kind();
    let in_order = context.in_order;
    Compiled { event, in_order, registers, classes, general, specialised, route, keyed, central }
}

fn needs(stage: &Stage) -> impl Iterator<Item = Value> {
    stage.fields.iter().chain(&stage.inputs).map(|slot| slot.register)
}

/// `None` where the tiers after `tier` never have work.
fn gate(handler: &mut Handler, tier: Tier, layout: &Layout) -> Option<Gate> {
    let tiers = layout.value_tiers(handler);
    let is_later =
        |effect: &&Effect| !effect.is_read() && layout.effect_tier(handler, effect) > tier;
    let decidable = |effect: &Effect| -> Vec<Condition> {
        effect.guard.iter().filter(|c| tiers[usize::from(c.value)] <= tier).copied().collect()
    };
    let guards: Vec<_> = handler.effects.iter().filter(is_later).map(decidable).collect();
    let mut certain = guards.first()?.clone();
    certain.retain(|condition| guards.iter().all(|guard| guard.contains(condition)));
    let graph = &mut handler.graph;
    let mut any = FALSE;
    for guard in &guards {
        let mut all = TRUE;
        for &Condition { value, holds } in guard.iter().filter(|c| !certain.contains(c)) {
            let value = if holds { value } else { graph.not(value) };
            all = graph.binary(Binary::And, all, value);
        }
        any = graph.binary(Binary::Or, any, all);
    }
    Some(Gate { certain, any })
}

/// For each value, whether it follows from the endpoints and the time. An alert needs those
/// anyway, so computing it again costs no bytes.
fn cheap(handler: &Handler) -> Vec<bool> {
    let mut cheap: Vec<bool> = Vec::new();
    for value in handler.graph.values() {
        cheap.push(match handler.graph.node(value) {
            Node::Field => value <= field::TIME,
            Node::Result(_) => false,
            node => node.operands().all(|operand| cheap[usize::from(operand)]),
        });
    }
    cheap
}

/// Whether all that `later` needs is the key of `earlier`, and it runs only if that one has.
fn asks_again(earlier: &Effect, later: &Effect) -> bool {
    let same_key =
        |((a, _), (b, _)): ((&Entry, _), (&Entry, _))| a.key == b.key && b.key == later.operands();
    earlier.access().zip(later.access()).is_some_and(same_key)
        && earlier.guard.iter().all(|condition| later.guard.contains(condition))
}

struct Slicer<'a> {
    handler: &'a Handler,
    context: &'a Context<'a>,
    tiers: Vec<Tier>,
    live: Vec<bool>,
    cheap: Vec<bool>,
}

impl Slicer<'_> {
    fn slot(&self, register: Value) -> Slot {
        Slot { register, repr: self.handler.graph.repr(register) }
    }

    fn slots(&self, values: &[Value]) -> Vec<Slot> {
        values.iter().map(|&value| self.slot(value)).collect()
    }

    fn op(&self, effect: &Effect, encoding: Encoding) -> Op {
        let Context { rule, tables, first_table, zoned, .. } = *self.context;
        match &effect.action {
            Action::Access { entry, how, item } => Op::Access(Box::new(TableOp {
                table: first_table + entry.table,
                how: *how,
                encoding,
                key: self.slots(&entry.key[..entry.key.len() - usize::from(zoned)]),
                zoned,
                item: self.slots(item),
                item_type: tables[entry.table].item.clone(),
                results: self.slots(&effect.results),
            })),
            Action::Raise { subject, sentence, evidence } => Op::Raise(Box::new(RaiseOp {
                zoned,
                rule,
                subject: subject.clone(),
                sentence: sentence.clone(),
                evidence: evidence.clone(),
            })),
            Action::CountIgnored => Op::CountIgnored { rule },
        }
    }
}

/// Writes the code of one tier, or of the unsliced handler.
struct Writer<'a> {
    slicer: &'a Slicer<'a>,
    tier: Option<Tier>,
    known: &'a [Condition],
    /// For each value, what it is in the class of events that this code is for. It may be empty.
    decided: &'a [Option<Word>],
    stage: Stage,
    /// Each guard that the next op is under: its op, and how many values were ready before it.
    open: Vec<(Condition, usize, usize)>,
    /// The values that the next op can count on being in their registers.
    ready: Vec<Value>,
    /// Results that are used where their effect may not have run.
    zeroed: BTreeSet<Value>,
    /// For each value, whether the stage's `prepare` can have it. Empty if there is no `prepare`.
    early: Vec<bool>,
}

impl<'a> Writer<'a> {
    fn new(
        slicer: &'a Slicer,
        tier: Option<Tier>,
        known: &'a [Condition],
        decided: &'a [Option<Word>],
    ) -> Self {
        let (open, ready, zeroed, early) = Default::default();
        Self { slicer, tier, known, decided, stage: Stage::default(), open, ready, zeroed, early }
    }

    /// The effects of this tier that matter.
    fn own_effects(&self) -> impl Iterator<Item = &'a Effect> + use<'a> {
        let (Slicer { handler, context, live, .. }, tier) = (self.slicer, self.tier);
        let decided = self.decided;
        handler.effects.iter().filter(move |effect| may_hold(&effect.guard, decided)).filter(
            move |effect| {
                let here =
                    tier.is_none_or(|tier| context.layout.effect_tier(handler, effect) == tier);
                here && (!effect.is_read()
                    || effect.results.iter().any(|&at| live[usize::from(at)]))
            },
        )
    }

    fn effects(&mut self) {
        let mut last_prepared = None;
        for effect in self.own_effects() {
            self.enter(&effect.guard);
            let encoding = if self.is_prepared(effect) {
                last_prepared = Some(effect);
                Encoding::Prepared
            } else if last_prepared.is_some_and(|last| asks_again(last, effect)) {
                Encoding::SameKey
            } else {
                effect.operands().into_iter().for_each(|operand| self.provide(operand));
                Encoding::Late
            };
            self.stage.code.push(self.slicer.op(effect, encoding));
            self.ready.extend(&effect.results);
        }
    }

    /// Prepares each access whose guard, key and item need none of this tier's tables. The guard
    /// then holds for the access exactly if it held here.
    fn prepare(&mut self) {
        let Slicer { handler, tiers, .. } = self.slicer;
        for value in handler.graph.values() {
            let earlier = self.tier.is_some_and(|tier| tiers[usize::from(value)] < tier);
            let is_early = match handler.graph.node(value) {
                _ if earlier => true,
                Node::Result(_) => false,
                node => node.operands().all(|operand| self.early[usize::from(operand)]),
            };
            self.early.push(is_early);
        }
        for effect in self.own_effects() {
            if let (true, Op::Access(op)) =
                (self.is_prepared(effect), self.slicer.op(effect, Encoding::Prepared))
            {
                self.enter(&effect.guard);
                effect.operands().into_iter().for_each(|operand| self.provide(operand));
                self.stage.code.push(Op::Prepare(op));
            }
        }
        self.enter(&[]);
        self.stage.prepare = std::mem::take(&mut self.stage.code);
    }

    fn is_prepared(&self, effect: &Effect) -> bool {
        let conditions = self.testable(&effect.guard).into_iter().map(|condition| condition.value);
        let is_early = |value: Value| self.early.get(usize::from(value)) == Some(&true);
        !self.early.is_empty()
            && effect.access().is_some()
            && conditions.chain(effect.operands()).all(is_early)
    }

    fn send(&mut self, gate: &Gate, needed: &[Value]) {
        let any = Some(Condition { value: gate.any, holds: true }).filter(|any| any.value != TRUE);
        let guard = [&gate.certain, any.as_slice()].concat();
        if !may_hold(&guard, self.decided) {
            return;
        }
        self.enter(&guard);
        needed.iter().for_each(|&value| self.provide(value));
        self.stage.code.push(Op::Send);
    }

    /// What this tier can and must test of `guard`.
    fn testable(&self, guard: &[Condition]) -> Vec<Condition> {
        let is_testable = |condition: &&Condition| {
            let tier = self.slicer.tiers[usize::from(condition.value)];
            self.tier.is_none_or(|own| tier <= own)
                && !self.known.contains(condition)
                && self.decided(condition.value).is_none()
        };
        guard.iter().filter(is_testable).copied().collect()
    }

    fn decided(&self, value: Value) -> Option<Word> {
        *self.decided.get(usize::from(value))?
    }

    /// Closes and opens guards until the next op is under what this tier can test of `guard`.
    fn enter(&mut self, guard: &[Condition]) {
        let guard = self.testable(guard);
        let shared = guard.iter().zip(&self.open).take_while(|(a, b)| **a == b.0).count();
        while self.open.len() > shared {
            self.close();
        }
        for &condition in &guard[shared..] {
            let test = self.test(condition.value);
            let test = if condition.holds { test } else { test.opposite() };
            self.provide(test.value);
            self.open.push((condition, self.stage.code.len(), self.ready.len()));
            self.stage.code.push(Op::Guard { test, end: 0 });
        }
    }

    /// Tests the operand of a comparison with a constant, if this tier is the one to compare.
    fn test(&self, condition: Value) -> Test {
        let graph = &self.slicer.handler.graph;
        let number = |value| graph.constant(value).or(self.decided(value)).map(int);
        let compared = match *graph.node(condition) {
            _ if self.is_input(condition) => None,
            ref node if node.operands().any(|operand| graph.repr(operand) != Repr::Int) => None,
            Node::Unary(Unary::Not, operand) => Some(self.test(operand).opposite()),
            Node::Binary(operator, a, b) => match (operator, number(a), number(b)) {
                (Binary::And, Some(1), _) | (Binary::Or, Some(0), _) => Some(self.test(b)),
                (Binary::And, _, Some(1)) | (Binary::Or, _, Some(0)) => Some(self.test(a)),
                (Binary::Equal, Some(only), _) => Some(Test::between(b, only, only)),
                (Binary::Equal, _, Some(only)) => Some(Test::between(a, only, only)),
                (Binary::Less, Some(limit), _) => {
                    limit.checked_add(1).map(|first| Test::between(b, first, i64::MAX))
                }
                (Binary::Less, _, Some(limit)) => {
                    limit.checked_sub(1).map(|last| Test::between(a, i64::MIN, last))
                }
                _ => None,
            },
            _ => None,
        };
        compared.unwrap_or(Test::between(condition, 0, 0).opposite())
    }

    fn close(&mut self) {
        let here = self.stage.code.len();
        if let Some((_, op, ready)) = self.open.pop() {
            if let Op::Guard { end, .. } = &mut self.stage.code[op] {
                *end = here;
            }
            self.ready.truncate(ready);
        }
    }

    /// Whether it comes in the update.
    fn is_input(&self, value: Value) -> bool {
        let Slicer { tiers, cheap, .. } = self.slicer;
        self.tier.is_some_and(|tier| tiers[usize::from(value)] < tier) && !cheap[usize::from(value)]
    }

    /// Sees to it that `to` is in its register.
    fn provide(&mut self, to: Value) {
        let handler = self.slicer.handler;
        let node = handler.graph.node(to);
        if *node == Node::Field {
            // An update's order holds its time.
            return self.stage.fields.extend((to != field::TIME).then(|| self.slicer.slot(to)));
        }
        if self.is_input(to) {
            return self.stage.inputs.push(self.slicer.slot(to));
        }
        if self.ready.contains(&to) {
            return;
        }
        if let Some(word) = self.decided(to) {
            self.stage.code.push(Op::Constant { to, word });
            return self.ready.push(to);
        }
        let test = self.test(to);
        if test.value != to {
            self.provide(test.value);
            self.stage.code.push(Op::Test { to, test });
            return self.ready.push(to);
        }
        node.operands().for_each(|operand| self.provide(operand));
        self.stage.code.push(match *node {
            Node::Constant(word) => Op::Constant { to, word },
            Node::Text(ref text) => Op::Text { to, text: text.clone() },
            Node::Unary(operator, operand) => Op::Unary { to, operator, operand },
            Node::Binary(operator, a, b) => Op::Binary { to, operator, a, b },
            Node::Select([condition, then, otherwise]) => {
                Op::Select { to, condition, then, otherwise }
            }
            Node::Lookup(lookup, operand) => {
                Op::Lookup { to, lookup: handler.graph.lookups[lookup].clone(), operand }
            }
            Node::Result(_) | Node::Field => {
                self.zeroed.insert(to);
                return;
            }
        });
        self.ready.push(to);
    }

    fn finish(mut self) -> Stage {
        self.enter(&[]);
        if !self.zeroed.is_empty() {
            for op in &mut self.stage.code {
                if let Op::Guard { end, .. } = op {
                    *end += 1;
                }
            }
            self.stage.code.insert(0, Op::Zero(self.zeroed.iter().copied().collect()));
        }
        for slots in [&mut self.stage.fields, &mut self.stage.inputs] {
            slots.sort();
            slots.dedup();
        }
        self.stage
    }
}
