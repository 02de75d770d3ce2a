//! Splits a handler into the work of each tier, and finds what updates must carry between them.
//!
//! A tier runs the effects on its own tables. It ends by sending the handler on if, as far as it can
//! tell, a later tier has work. Stored updates rest on what is carried, so that never changes.

use std::collections::BTreeSet;

use seine_model::EventKind;

use crate::Tier;
use crate::analysis::{Layout, live};
use crate::check::Handler;
use crate::code::Slot;
use crate::graph::{Action, Condition, Effect, FALSE, Node, TRUE, Typed, Value, field};
use crate::operators::Binary;
use crate::wire::Repr;

/// The rule that a handler belongs to.
#[derive(Clone, Copy)]
pub struct Context {
    pub rule: usize,
    /// The index of the rule's first table among all of the program's.
    pub first_table: usize,
    /// Whether it matters that it runs after the handlers before it. Rules share nothing but
    /// alerts, so that is only for a rule that handles alerts, or whose alerts are handled.
    pub in_order: bool,
    /// Whether the event's zone ends every key.
    pub zoned: bool,
    /// Whether an IPv6 address chooses its partition by all of its bits.
    pub spreads_hosts: bool,
}

pub struct Sliced {
    pub context: Context,
    /// What it handles, unless that is an alert.
    pub event: Option<EventKind>,
    /// Chooses the partition in which the keyed tier runs.
    pub route: Slot,
    pub keyed: Carried,
    pub central: Carried,
    pub source: Handler,
    effect_tiers: Vec<Tier>,
    /// For each value: the earliest tier that knows it, and whether an update would have to carry it.
    tiers: Vec<Tier>,
    costly: Vec<bool>,
    /// Of the shard and of the keyed tier.
    gates: [Option<Gate>; 2],
}

/// When a tier sends a handler on.
pub struct Gate {
    /// What all work in later tiers requires. They need not test it again.
    pub certain: Vec<Condition>,
    /// Whether the further conditions of any of that work hold.
    pub any: Value,
}

/// What a tier needs from the one before.
pub struct Carried {
    /// An update carries each of the event's fields only once.
    pub fields: field::Set,
    pub reprs: [Repr; field::COUNT as usize],
    /// The other values, ascending.
    pub inputs: Vec<Slot>,
}

impl Carried {
    /// The fields that are left once earlier parts have `given` some.
    #[inline(always)]
    pub fn fields(&self, given: &mut field::Set) -> impl Iterator<Item = Slot> + use<'_> {
        let mut left = self.fields & !*given;
        *given |= left;
        std::iter::from_fn(move || {
            let register = left.trailing_zeros() as Value;
            let repr = *self.reprs.get(usize::from(register))?;
            left &= left - 1;
            Some(Slot { register, repr })
        })
    }

    pub fn registers(&self) -> impl Iterator<Item = Value> {
        self.fields(&mut 0).chain(self.inputs.iter().copied()).map(|slot| slot.register)
    }
}

impl Sliced {
    pub fn new(
        mut source: Handler,
        route: Option<Value>,
        layout: &Layout,
        context: Context,
    ) -> Self {
        let gates = [Tier::Shard, Tier::Keyed].map(|tier| gate(&mut source, tier, layout));
        // Without a keyed table any partition will do, and the client's is the likeliest to be shared.
        let register = route.unwrap_or(field::CLIENT);
        let reprs = std::array::from_fn(|field| source.graph.repr(field as Value));
        let nothing = || Carried { fields: 0, reprs, inputs: Vec::new() };
        let mut sliced = Self {
            context,
            event: source.trigger.kind(),
            route: Slot { register, repr: source.graph.repr(register) },
            keyed: nothing(),
            central: nothing(),
            effect_tiers: source.effects.iter().map(|it| layout.effect_tier(&source, it)).collect(),
            tiers: layout.value_tiers(&source),
            costly: costly(&source),
            gates,
            source,
        };
        sliced.central = sliced.carried_to(Tier::Central);
        sliced.keyed = sliced.carried_to(Tier::Keyed);
        sliced
    }

    /// What comes to a tier of the store.
    #[inline(always)]
    pub fn carried(&self, tier: Option<Tier>) -> &Carried {
        if tier == Some(Tier::Keyed) { &self.keyed } else { &self.central }
    }

    /// Whether its firings are tallied. A packet is no attempt, and must not cost an update.
    pub fn counts_attempts(&self) -> bool {
        self.event != Some(EventKind::Packet)
    }

    /// The first alert from this effect on: its index, and its subject.
    pub fn next_subject(&self, effect: usize) -> Option<(usize, &Typed)> {
        (effect..).zip(&self.source.effects[effect..]).find_map(|(index, it)| match &it.action {
            Action::Raise { subject, .. } => Some((index, subject)),
            _ => None,
        })
    }

    pub fn slot(&self, register: Value) -> Slot {
        Slot { register, repr: self.source.graph.repr(register) }
    }

    /// Here and below, no tier stands for the unsliced handler.
    pub fn runs_in(&self, tier: Option<Tier>, effect: usize) -> bool {
        tier.is_none_or(|tier| self.effect_tiers[effect] == tier)
    }

    /// Whether it would search a named list in the store, which has none.
    pub fn searches_list_in_store(&self) -> bool {
        let graph = &self.source.graph;
        graph
            .values()
            .any(|it| graph.searches_list(it) && self.tiers[usize::from(it)] > Tier::Shard)
    }

    /// Whether it comes in the update, and is not one of the event's fields.
    pub fn is_input(&self, tier: Option<Tier>, value: Value) -> bool {
        let at = usize::from(value);
        value >= field::COUNT && self.costly[at] && tier.is_some_and(|tier| self.tiers[at] < tier)
    }

    pub fn gate(&self, tier: Option<Tier>) -> Option<&Gate> {
        self.gates.get(tier? as usize)?.as_ref()
    }

    /// What must be in its register when the tier sends the handler on.
    pub fn sent(&self, tier: Option<Tier>) -> Vec<Value> {
        match tier {
            Some(Tier::Shard) => self.keyed.registers().chain([self.route.register]).collect(),
            Some(Tier::Keyed) => self.central.registers().collect(),
            _ => Vec::new(),
        }
    }

    /// What the tier can and must test of `guard`.
    pub fn testable(&self, tier: Option<Tier>, guard: &[Condition]) -> Vec<Condition> {
        let before = tier.and_then(|tier| self.gates[(tier as usize).checked_sub(1)?].as_ref());
        let is_testable = |condition: &&Condition| {
            tier.is_none_or(|own| self.tiers[usize::from(condition.value)] <= own)
                && before.is_none_or(|gate| !gate.certain.contains(condition))
        };
        guard.iter().filter(is_testable).copied().collect()
    }

    fn carried_to(&self, tier: Tier) -> Carried {
        let (tier, live, graph) = (Some(tier), live(&self.source), &self.source.graph);
        let tested = |guard| self.testable(tier, guard).into_iter().map(|it| it.value);
        let mut pending = Vec::new();
        for (index, effect) in self.source.effects.iter().enumerate() {
            let is_used = effect.results.iter().any(|&result| live[usize::from(result)]);
            if self.runs_in(tier, index) && (is_used || !effect.is_read()) {
                pending.extend(tested(&effect.guard).chain(effect.operands()));
            }
        }
        if let Some(gate) = self.gate(tier) {
            pending.extend(tested(&gate.certain).chain([gate.any]).chain(self.sent(tier)));
        }
        let mut needed = BTreeSet::new();
        while let Some(value) = pending.pop() {
            if needed.insert(value) && !self.is_input(tier, value) {
                pending.extend(graph.node(value).operands());
            }
        }
        // An update's order holds its time.
        let fields = needed.range(..field::COUNT).filter(|&&field| field != field::TIME);
        let inputs = needed.iter().filter(|&&value| self.is_input(tier, value));
        Carried {
            fields: fields.fold(0, |set, field| set | 1 << field),
            reprs: self.keyed.reprs,
            inputs: inputs.map(|&value| self.slot(value)).collect(),
        }
    }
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

/// For each value, whether it takes more than the endpoints and the time. An alert needs those
/// anyway, so computing the rest again costs no bytes.
fn costly(handler: &Handler) -> Vec<bool> {
    let mut costly: Vec<bool> = Vec::new();
    for value in handler.graph.values() {
        costly.push(match handler.graph.node(value) {
            Node::Field => value > field::TIME,
            Node::Result(_) => true,
            _ if handler.graph.searches_list(value) => true,
            node => node.operands().any(|operand| costly[usize::from(operand)]),
        });
    }
    costly
}
