//! Puts each table in the earliest tier in which it is exact.
//!
//! A table starts on the shard if its key holds the address pair, and in a keyed partition if
//! not. It only ever moves later: when it depends on a later tier, or when no part of its key can
//! choose a partition for the whole of each handler that uses it. The result depends on this rule
//! alone, so state stays where it is while other rules come and go.

use super::counts::lasting_counts;
use super::scope::{is_constant, pair_columns};
use super::{Use, uses};
use crate::Tier;
use crate::check::{Handler, Rule, Trigger};
use crate::diagnostics::Span;
use crate::graph::{Action, Effect, Graph, Node, Value};
use crate::operators::{Binary, Unary};
use crate::table::Kind;
use crate::types::Type;

/// An address chooses its partition by its prefix of this length. Tables keyed by a client and by
/// its subnet then meet in one partition, and one update serves them all. A /64 can hold any number of
/// hosts, so those are spread wherever a rule does not [need them together](Layout::joins_networks).
pub const ROUTE_V4_BITS: u8 = 24;
pub const ROUTE_V6_BITS: u8 = 64;

pub struct Layout {
    pub tables: Vec<Placed>,
    /// For each handler that uses a keyed table: the value that chooses the partition.
    pub routes: Vec<Option<Value>>,
}

#[derive(Clone, Copy)]
pub struct Placed {
    pub tier: Tier,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug)]
pub enum Reason {
    /// These words of the key are the address pair.
    Pair([usize; 2]),
    /// This word of the key chooses the partition.
    Routed(usize),
    /// A record of firings, which is safe anywhere and so lives where they are decided.
    Decided,
    /// No part of the key can choose a partition.
    NoRoute,
    /// The handler with this trigger runs on alerts.
    OnAlert(Span),
    /// What is done at `used` needs what is read at `source`, in this tier.
    Depends { used: Span, source: Span },
    /// The handler goes to the partition of the key at `first`, which `second` need not share.
    SecondKey { first: Span, second: Span },
}

impl Layout {
    pub fn of(rule: &Rule) -> Self {
        let tables = (0..rule.tables.len()).map(|table| {
            let on_alert = uses(rule, table).find(|used| first_tier(used.handler) == Tier::Central);
            let (tier, reason) = match (on_alert, pair_columns(rule, table)) {
                (Some(used), _) => (Tier::Central, Reason::OnAlert(used.handler.span)),
                (None, Some(columns)) => (Tier::Shard, Reason::Pair(columns)),
                _ if rule.tables[table].kind == Kind::Fired => (Tier::Shard, Reason::Decided),
                _ => (Tier::Keyed, Reason::NoRoute),
            };
            Placed { tier, reason }
        });
        let mut layout = Self { tables: tables.collect(), routes: Vec::new() };
        while layout.follow_dependencies(rule)
            || layout.join_counts(rule)
            || !layout.choose_routes(rule)
        {}
        layout
    }

    /// The word of a keyed table's key that chooses its partition.
    pub fn route(&self, table: usize) -> Option<usize> {
        if let Reason::Routed(word) = self.tables[table].reason { Some(word) } else { None }
    }

    /// Whether a partition must have the tables of a network together with those of its hosts.
    /// Up to format 6, a NAT address passed for the network of its subscribers.
    pub fn joins_networks(&self, rule: &Rule, is_nat_a_network: bool) -> bool {
        (0..self.tables.len()).any(|table| {
            let is_network = |used: Use, column: usize| {
                let (graph, key) = (&used.handler.graph, used.entry.key[column]);
                routes_as(graph, key) != if is_nat_a_network { key } else { address_of(graph, key) }
            };
            self.route(table)
                .is_some_and(|column| uses(rule, table).any(|used| is_network(used, column)))
        })
    }

    /// Equal for two tables exactly when equal keys have the same owner in both.
    pub fn home(&self, table: usize) -> String {
        match self.tables[table] {
            Placed { reason: Reason::Pair([a, b]), .. } => format!("shard by {a} and {b}"),
            Placed { reason: Reason::Routed(column), .. } => format!("keyed by {column}"),
            Placed { tier, .. } => tier.to_string(),
        }
    }

    /// The earliest tier in which each of the handler's values is known.
    pub fn value_tiers(&self, handler: &Handler) -> Vec<Tier> {
        let mut tiers: Vec<Tier> = Vec::new();
        for value in handler.graph.values() {
            let operands = handler.graph.node(value).operands().map(|at| tiers[usize::from(at)]);
            let own = handler.source_of(value).map(|effect| self.effect_tier(handler, effect));
            tiers.push(operands.chain(own).fold(first_tier(handler), Tier::max));
        }
        tiers
    }

    pub fn effect_tier(&self, handler: &Handler, effect: &Effect) -> Tier {
        match &effect.action {
            Action::Access { entry, .. } => self.tables[entry.table].tier,
            Action::Raise { .. } => Tier::Central,
            Action::CountIgnored => first_tier(handler),
        }
    }

    /// Moves tables to the tier of what they depend on. Returns whether any moved.
    fn follow_dependencies(&mut self, rule: &Rule) -> bool {
        let mut moved = false;
        for handler in &rule.handlers {
            let tiers = self.value_tiers(handler);
            for effect in &handler.effects {
                let Some((entry, how)) = effect.access() else { continue };
                let conditions = effect.conditions().filter(|_| !how.is_read());
                let inputs = effect.operands().into_iter().chain(conditions);
                let Some(latest) = inputs.max_by_key(|&at| tiers[usize::from(at)]) else {
                    continue;
                };
                let tier = tiers[usize::from(latest)];
                if tier > self.tables[entry.table].tier {
                    let source = origin(handler, &tiers, latest);
                    let reason = Reason::Depends { used: effect.span, source };
                    self.tables[entry.table] = Placed { tier, reason };
                    moved = true;
                }
            }
        }
        moved
    }

    /// Moves a count that outlasts its window, and the record of its alert's firings, to the later
    /// of their tiers. Returns whether any moved.
    fn join_counts(&mut self, rule: &Rule) -> bool {
        let mut moved = false;
        for handler in rule.handlers.iter().filter(|_| !rule.skimps_evidence) {
            for pair in lasting_counts(rule, handler) {
                let mut pair = pair.map(|effect| &handler.effects[effect]);
                pair.sort_by_key(|effect| self.effect_tier(handler, effect));
                let [earlier, later] = pair;
                let tier = self.effect_tier(handler, later);
                if let Some((entry, _)) = earlier.access()
                    && self.tables[entry.table].tier < tier
                {
                    let reason = Reason::Depends { used: earlier.span, source: later.span };
                    self.tables[entry.table] = Placed { tier, reason };
                    moved = true;
                }
            }
        }
        moved
    }

    /// Finds a partition for each keyed table, or moves the first that has none to the central
    /// tier and returns false. Short keys go first, as they leave the least choice.
    fn choose_routes(&mut self, rule: &Rule) -> bool {
        let tiers: Vec<_> = rule.handlers.iter().map(|handler| self.value_tiers(handler)).collect();
        let mut routes: Vec<Option<(Value, Span)>> = vec![None; rule.handlers.len()];
        let mut keyed: Vec<usize> = (0..rule.tables.len())
            .filter(|&at| {
                self.tables[at].tier == Tier::Keyed && rule.tables[at].kind != Kind::Fired
            })
            .collect();
        keyed.sort_by_key(|&table| rule.tables[table].key.len());
        for table in keyed {
            let reprs = Type::Tuple(rule.tables[table].key.clone()).reprs();
            let mut columns: Vec<usize> = (0..reprs.len()).collect();
            columns.sort_by_key(|&column| reprs[column]);
            let mut placed = Placed { tier: Tier::Central, reason: Reason::NoRoute };
            for column in columns {
                match route_by(uses(rule, table), column, &tiers, routes.clone()) {
                    Ok(extended) => {
                        routes = extended;
                        placed = Placed { tier: Tier::Keyed, reason: Reason::Routed(column) };
                        break;
                    }
                    Err(reason) if matches!(placed.reason, Reason::NoRoute) => {
                        placed.reason = reason
                    }
                    Err(_) => {}
                }
            }
            self.tables[table] = placed;
            if placed.tier == Tier::Central {
                return false;
            }
        }
        self.routes = routes.iter().map(|route| route.map(|(value, _)| value)).collect();
        true
    }
}

fn first_tier(handler: &Handler) -> Tier {
    if matches!(handler.trigger, Trigger::Alert(_)) { Tier::Central } else { Tier::Shard }
}

/// The handlers' routes once a table's partition is chosen by `column`, or why it cannot be.
fn route_by<'a>(
    uses: impl Iterator<Item = Use<'a>>,
    column: usize,
    tiers: &[Vec<Tier>],
    mut routes: Vec<Option<(Value, Span)>>,
) -> Result<Vec<Option<(Value, Span)>>, Reason> {
    let mut varies = false;
    for Use { at, handler, entry, .. } in uses {
        let value = routes_as(&handler.graph, entry.key[column]);
        varies |= !is_constant(&handler.graph, value);
        if tiers[at][usize::from(value)] > Tier::Shard {
            return Err(Reason::Depends {
                used: entry.span,
                source: origin(handler, &tiers[at], value),
            });
        }
        match *routes[at].get_or_insert((value, entry.span)) {
            (route, _) if route == value => {}
            (_, first) => return Err(Reason::SecondKey { first, second: entry.span }),
        }
    }
    if varies { Ok(routes) } else { Err(Reason::NoRoute) }
}

fn address_of(graph: &Graph, value: Value) -> Value {
    match *graph.node(value) {
        Node::Unary(Unary::Host, addr) | Node::Binary(Binary::Subscriber, addr, _) => {
            address_of(graph, addr)
        }
        _ => value,
    }
}

/// The simplest value that chooses the same partition.
fn routes_as(graph: &Graph, value: Value) -> Value {
    match *graph.node(value) {
        Node::Unary(
            Unary::Network { v4_bits: ROUTE_V4_BITS.., v6_bits: ROUTE_V6_BITS.. },
            addr,
        )
        | Node::Unary(Unary::Host, addr)
        | Node::Binary(Binary::Subscriber, addr, _) => routes_as(graph, addr),
        _ => value,
    }
}

/// Where the table is read that puts `value` in its tier.
fn origin(handler: &Handler, tiers: &[Tier], mut value: Value) -> Span {
    let tier = tiers[usize::from(value)];
    let in_tier = |operand: &Value| tiers[usize::from(*operand)] == tier;
    while let Some(operand) = handler.graph.node(value).operands().find(in_tier) {
        value = operand;
    }
    handler.source_of(value).map_or(handler.span, |effect| effect.span)
}
