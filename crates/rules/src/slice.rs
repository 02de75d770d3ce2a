//! Splits a handler into the code of each tier.
//!
//! A tier runs the effects on its own tables, and computes pure values as they are first needed.
//! It ends by sending the handler on if, as far as it can tell, a later tier has work. The last
//! tier is written first, so that each knows what the next needs of it.

use std::collections::BTreeSet;

use crate::Tier;
use crate::analysis::{Layout, live};
use crate::check::{Handler, Table};
use crate::code::{Compiled, Op, RaiseOp, Slot, Stage, TableOp};
use crate::graph::{Action, Condition, Effect, FALSE, Node, TRUE, Value, field};
use crate::operators::Binary;

/// The rule that a handler belongs to.
pub struct Context<'a> {
    pub rule: usize,
    pub tables: &'a [Table],
    /// The index of the rule's first table among all of the program's.
    pub first_table: usize,
    pub layout: &'a Layout,
    pub in_order: bool,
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
    let write = |tier: Option<Tier>, needed: Vec<Value>| {
        let [mut writer, mut ahead] = [(); 2].map(|()| Writer::new(&slicer, tier, known(tier)));
        writer.effects();
        if let Some(Some(gate)) = tier.and_then(|tier| gates.get(tier as usize)) {
            writer.send(gate, &needed);
        }
        ahead.prefetches();
        Stage { prefetch: ahead.finish().code, ..writer.finish() }
    };
    // Without a keyed table any partition will do, and the client's is the likeliest to be shared.
    let route = slicer.slot(route.unwrap_or(field::CLIENT));
    let central = write(Some(Tier::Central), Vec::new());
    let keyed = write(Some(Tier::Keyed), needs(&central).collect());
    let shard = write(Some(Tier::Shard), needs(&keyed).chain([route.register]).collect()).code;
    let whole = write(None, Vec::new());
    Compiled { in_order: context.in_order, whole, shard, route, keyed, central }
}

fn needs(stage: &Stage) -> impl Iterator<Item = Value> {
    let fields = (0..field::COUNT).filter(|field| stage.fields & 1 << field != 0);
    fields.chain(stage.inputs.iter().map(|slot| slot.register))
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

    fn op(&self, effect: &Effect) -> Op {
        let Context { rule, tables, first_table, .. } = *self.context;
        match &effect.action {
            Action::Access { entry, how, item } => Op::Access(Box::new(TableOp {
                table: first_table + entry.table,
                how: *how,
                key: self.slots(&entry.key),
                item: self.slots(item),
                item_type: tables[entry.table].item.clone(),
                results: self.slots(&effect.results),
            })),
            Action::Raise { subject, evidence } => Op::Raise(Box::new(RaiseOp {
                rule,
                subject: subject.clone(),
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
    stage: Stage,
    /// Each guard that the next op is under: its op, and how many values were ready before it.
    open: Vec<(Condition, usize, usize)>,
    /// The values that the next op can count on being in their registers.
    ready: Vec<Value>,
    /// Results that are used where their effect may not have run.
    zeroed: BTreeSet<Value>,
}

impl<'a> Writer<'a> {
    fn new(slicer: &'a Slicer, tier: Option<Tier>, known: &'a [Condition]) -> Self {
        let (open, ready, zeroed) = Default::default();
        Self { slicer, tier, known, stage: Stage::default(), open, ready, zeroed }
    }

    /// The effects of this tier that matter.
    fn own_effects(&self) -> impl Iterator<Item = &'a Effect> + use<'a> {
        let (Slicer { handler, context, live, .. }, tier) = (self.slicer, self.tier);
        handler.effects.iter().filter(move |effect| {
            let here = tier.is_none_or(|tier| context.layout.effect_tier(handler, effect) == tier);
            here && (!effect.is_read() || effect.results.iter().any(|&at| live[usize::from(at)]))
        })
    }

    fn effects(&mut self) {
        for effect in self.own_effects() {
            self.enter(&effect.guard);
            effect.operands().into_iter().for_each(|operand| self.provide(operand));
            self.stage.code.push(self.slicer.op(effect));
            self.ready.extend(&effect.results);
        }
    }

    /// A prefetch for each access whose key and guard follow from the endpoints.
    fn prefetches(&mut self) {
        let cheap = |value: Value| self.slicer.cheap[usize::from(value)];
        for effect in self.own_effects().filter(|effect| effect.conditions().all(cheap)) {
            if let Op::Access(op) = self.slicer.op(effect)
                && op.key.iter().all(|slot| cheap(slot.register))
            {
                self.enter(&effect.guard);
                op.key.iter().for_each(|slot| self.provide(slot.register));
                self.stage.code.push(Op::Prefetch(op));
            }
        }
    }

    fn send(&mut self, gate: &Gate, needed: &[Value]) {
        let any = Some(Condition { value: gate.any, holds: true }).filter(|any| any.value != TRUE);
        self.enter(&[&gate.certain, any.as_slice()].concat());
        needed.iter().for_each(|&value| self.provide(value));
        self.stage.code.push(Op::Send);
    }

    /// Closes and opens guards until the next op is under what this tier can test of `guard`.
    fn enter(&mut self, guard: &[Condition]) {
        let testable = |condition: &&Condition| {
            let tier = self.slicer.tiers[usize::from(condition.value)];
            self.tier.is_none_or(|own| tier <= own) && !self.known.contains(condition)
        };
        let guard: Vec<Condition> = guard.iter().filter(testable).copied().collect();
        let shared = guard.iter().zip(&self.open).take_while(|(a, b)| **a == b.0).count();
        while self.open.len() > shared {
            self.close();
        }
        for &condition in &guard[shared..] {
            self.provide(condition.value);
            self.open.push((condition, self.stage.code.len(), self.ready.len()));
            self.stage.code.push(Op::Guard {
                condition: condition.value,
                holds: condition.holds,
                end: 0,
            });
        }
    }

    fn close(&mut self) {
        let here = self.stage.code.len();
        if let Some((Condition { value, holds }, op, ready)) = self.open.pop() {
            self.stage.code[op] = Op::Guard { condition: value, holds, end: here };
            self.ready.truncate(ready);
        }
    }

    /// Sees to it that `to` is in its register.
    fn provide(&mut self, to: Value) {
        let Slicer { handler, tiers, cheap, .. } = self.slicer;
        let node = handler.graph.node(to);
        if *node == Node::Field {
            // An update's order holds its time.
            self.stage.fields |= u16::from(to != field::TIME) << to;
            return;
        }
        let earlier = self.tier.is_some_and(|tier| tiers[usize::from(to)] < tier);
        if earlier && !cheap[usize::from(to)] {
            return self.stage.inputs.push(self.slicer.slot(to));
        }
        if self.ready.contains(&to) {
            return;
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
        for op in &mut self.stage.code {
            if let Op::Guard { end, .. } = op {
                *end += self.zeroed.len();
            }
        }
        self.stage.code.splice(..0, self.zeroed.iter().map(|&to| Op::Constant { to, word: 0 }));
        self.stage.inputs.sort();
        self.stage.inputs.dedup();
        self.stage
    }
}
