//! A handler after type checking: a list of guarded effects over a graph of pure values.
//!
//! Variables and branches are gone. A value that a branch chose is a `Select` node, and what a
//! branch did carries its conditions as a guard. Equal expressions are one node, so the analysis
//! can tell that two keys are the same by comparing their numbers.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;

use crate::diagnostics::Span;
use crate::lookup::Lookup;
use crate::operators::{Binary, Unary};
use crate::sentence::Sentence;
use crate::types::Type;
use crate::wire::{Repr, Texts, Word};

/// How many values one handler can compute, which is also the number of registers.
pub const MAX_VALUES: usize = 1024;

/// A node of a [`Graph`], and the register that holds it. Operands have lower numbers.
pub type Value = u16;

/// What an event carries. These are every graph's first values, in this order.
pub mod field {
    use seine_model::{EventKind, Field, FieldType};

    use super::{Repr, Value};

    pub const CLIENT: Value = 0;
    pub const SERVER: Value = 1;
    pub const CLIENT_PORT: Value = 2;
    pub const SERVER_PORT: Value = 3;
    pub const PROTO: Value = 4;
    pub const ZONE: Value = 5;
    pub const TIME: Value = 6;
    /// The ports and the protocol, packed.
    pub const FLOW_PORTS: Value = 7;
    /// The zone and the flow's serial number, packed.
    pub const FLOW_SERIAL: Value = 8;
    /// The fields that are an event's own follow, in the order in which it declares them.
    pub const FIRST_OWN: Value = 9;
    pub const COUNT: Value = own(EventKind::MAX_FIELDS);
    /// The one field of an alert.
    pub const SUBJECT: Value = own(0);
    /// Which lists hold an alert's client and server, a bit for each that a handler asks about.
    pub const LISTED_ENDS: Value = own(1);

    pub type Fields = [super::Word; COUNT as usize];

    /// Some fields, one bit each.
    pub type Set = u64;
    const _: () = assert!(COUNT as u32 <= Set::BITS);

    /// What every alert reports of its flow.
    pub const ENDPOINTS: [Value; 6] = [CLIENT, SERVER, CLIENT_PORT, SERVER_PORT, PROTO, ZONE];

    pub const fn own(index: usize) -> Value {
        FIRST_OWN + index as Value
    }

    pub fn repr(field: Value, own: &[Field]) -> Repr {
        match field.checked_sub(FIRST_OWN).and_then(|index| own.get(usize::from(index))) {
            Some(own) if own.ty == FieldType::Text => Repr::Text,
            Some(own) if own.ty == FieldType::Addr => Repr::Addr,
            _ if [CLIENT, SERVER].contains(&field) => Repr::Addr,
            _ => Repr::Int,
        }
    }
}

pub const FALSE: Value = field::COUNT;
pub const TRUE: Value = FALSE + 1;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    Field,
    Constant(Word),
    Text(Arc<[u8]>),
    Unary(Unary, Value),
    Binary(Binary, Value, Value),
    /// The condition, then the two choices.
    Select([Value; 3]),
    /// An index into [`Graph::lookups`], and what to look up.
    Lookup(usize, Value),
    /// What the effect with this index gives. It is zero if the effect's guard fails.
    Result(usize),
}

impl Node {
    pub fn operands(&self) -> impl Iterator<Item = Value> + use<> {
        let (operands, count) = match *self {
            Self::Unary(_, a) | Self::Lookup(_, a) => ([a; 3], 1),
            Self::Binary(_, a, b) => ([a, b, b], 2),
            Self::Select(operands) => (operands, 3),
            _ => ([0; 3], 0),
        };
        operands.into_iter().take(count)
    }
}

#[derive(Debug)]
pub struct Graph {
    nodes: Vec<(Node, Repr)>,
    known: HashMap<(Node, Repr), Value>,
    pub lookups: Vec<Arc<Lookup>>,
    /// Set when a value did not fit. The graph is then wrong, and the handler is refused.
    pub overflowed: bool,
}

impl Graph {
    pub fn new(own_fields: &[seine_model::Field]) -> Self {
        let nodes =
            (0..field::COUNT).map(|field| (Node::Field, field::repr(field, own_fields))).collect();
        let mut graph =
            Self { nodes, known: HashMap::default(), lookups: vec![], overflowed: false };
        graph.add(Node::Constant(0), Repr::Int);
        graph.add(Node::Constant(1), Repr::Int);
        graph
    }

    pub fn node(&self, value: Value) -> &Node {
        &self.nodes[usize::from(value)].0
    }

    pub fn repr(&self, value: Value) -> Repr {
        self.nodes[usize::from(value)].1
    }

    pub fn values(&self) -> std::ops::Range<Value> {
        0..self.nodes.len() as Value
    }

    pub fn constant(&self, value: Value) -> Option<Word> {
        if let Node::Constant(word) = self.node(value) { Some(*word) } else { None }
    }

    pub fn searches_list(&self, value: Value) -> bool {
        matches!(*self.node(value), Node::Lookup(it, _) if self.lookups[it].is_on_workers())
    }

    /// The value for `node`: a simpler one if there is one, or an equal one that exists.
    pub fn add(&mut self, node: Node, repr: Repr) -> Value {
        if let Some(simpler) = self.simplify(&node, repr) {
            return simpler;
        }
        let entry = (node, repr);
        if let Some(&known) = self.known.get(&entry).filter(|_| !matches!(entry.0, Node::Result(_)))
        {
            return known;
        }
        if self.nodes.len() == MAX_VALUES {
            self.overflowed = true;
            return FALSE;
        }
        let value = self.nodes.len() as Value;
        self.nodes.push(entry.clone());
        self.known.insert(entry, value);
        value
    }

    fn simplify(&mut self, node: &Node, repr: Repr) -> Option<Value> {
        use Binary::{And, Or};
        Some(match *node {
            Node::Select([TRUE, chosen, _] | [FALSE, _, chosen] | [chosen, TRUE, FALSE]) => chosen,
            Node::Select([_, a, b]) | Node::Binary(And | Or, a, b) if a == b => a,
            Node::Select([condition, FALSE, TRUE]) => self.not(condition),
            Node::Binary(And, TRUE, other) | Node::Binary(And, other, TRUE) => other,
            Node::Binary(Or, FALSE, other) | Node::Binary(Or, other, FALSE) => other,
            Node::Binary(And, FALSE, _) | Node::Binary(And, _, FALSE) => FALSE,
            Node::Binary(Or, TRUE, _) | Node::Binary(Or, _, TRUE) => TRUE,
            Node::Unary(operator, a) if repr != Repr::Text => {
                let word = operator.apply(self.constant(a)?, &mut Texts::default());
                self.add(Node::Constant(word), repr)
            }
            Node::Binary(operator, a, b) => {
                let word = operator.apply(self.constant(a)?, self.constant(b)?, &Texts::default());
                self.add(Node::Constant(word), repr)
            }
            _ => return None,
        })
    }

    /// A node whose result is a number or a truth value.
    pub fn binary(&mut self, operator: Binary, a: Value, b: Value) -> Value {
        self.add(Node::Binary(operator, a, b), Repr::Int)
    }

    pub fn not(&mut self, a: Value) -> Value {
        self.add(Node::Unary(Unary::Not, a), Repr::Int)
    }

    pub fn select(&mut self, condition: Value, then: Value, otherwise: Value) -> Value {
        self.add(Node::Select([condition, then, otherwise]), self.repr(then))
    }

    pub fn look_up(&mut self, lookup: &Arc<Lookup>, value: Value) -> Value {
        let known = self.lookups.iter().position(|known| Arc::ptr_eq(known, lookup));
        let index = known.unwrap_or_else(|| {
            self.lookups.push(lookup.clone());
            self.lookups.len() - 1
        });
        self.add(Node::Lookup(index, value), lookup.gives())
    }

    /// Adds to `guard` what follows from `value` being `holds`, with `and`, `or` and `not` taken
    /// apart, so that each tier can test the parts that it knows.
    pub fn assume(&self, value: Value, holds: bool, guard: &mut Vec<Condition>) {
        let (mut pending, mut seen) = (vec![Condition { value, holds }], BTreeSet::new());
        while let Some(condition @ Condition { value, holds }) = pending.pop() {
            match (self.node(value), holds) {
                _ if !seen.insert(condition) || guard.contains(&condition) => {}
                (&Node::Unary(Unary::Not, value), _) => {
                    pending.push(Condition { value, holds: !holds });
                }
                (&Node::Binary(Binary::And, a, b), true)
                | (&Node::Binary(Binary::Or, a, b), false) => {
                    pending.extend([b, a].map(|value| Condition { value, holds }));
                }
                (&Node::Constant(word), _) if (word != 0) == holds => {}
                _ => guard.push(condition),
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Condition {
    pub value: Value,
    pub holds: bool,
}

/// A value of the language: its type, and one graph value for each of its words.
#[derive(Clone, Debug, PartialEq)]
pub struct Typed {
    pub ty: Type,
    pub words: Vec<Value>,
}

/// Something that a handler does, in order, if all of its guard holds.
#[derive(Debug)]
pub struct Effect {
    pub guard: Vec<Condition>,
    pub action: Action,
    pub results: Vec<Value>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Action {
    Access {
        entry: Entry,
        how: Access,
        item: Vec<Value>,
    },
    Raise {
        subject: Typed,
        sentence: Option<Sentence>,
        evidence: Vec<(String, Typed)>,
        /// What its handlers get as [`field::LISTED_ENDS`].
        listed_ends: Option<Value>,
    },
    CountIgnored,
}

/// One key of one of the rule's tables.
#[derive(Clone, Debug)]
pub struct Entry {
    pub table: usize,
    pub key: Vec<Value>,
    /// Where it is named.
    pub span: Span,
    /// The assignments and branches that its key came through.
    pub trail: BTreeSet<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// Gives the new count, which saves looking the key up again.
    Add,
    Remove,
    Clear,
    Put,
    /// Gives whether this is the key's first claim in the current fixed window.
    Claim,
    Count,
    Contains,
    Exists,
    Get,
    FirstSeen,
    Samples,
}

impl Access {
    /// Whether it can give a key that holds nothing something.
    #[inline]
    pub fn adds(self) -> bool {
        matches!(self, Self::Add | Self::Put | Self::Claim)
    }

    pub fn has_result(self) -> bool {
        !matches!(self, Self::Put | Self::Remove | Self::Clear)
    }

    pub fn is_read(self) -> bool {
        !matches!(self, Self::Add | Self::Remove | Self::Clear | Self::Put | Self::Claim)
    }
}

impl Effect {
    pub fn access(&self) -> Option<(&Entry, Access)> {
        match &self.action {
            Action::Access { entry, how, .. } => Some((entry, *how)),
            _ => None,
        }
    }

    /// A read changes nothing, so it can run without the parts of its guard that a later tier
    /// decides, and need not run if nothing uses it.
    pub fn is_read(&self) -> bool {
        self.access().is_some_and(|(_, how)| how.is_read())
    }

    pub fn operands(&self) -> Vec<Value> {
        match &self.action {
            Action::Access { entry, item, .. } => [&entry.key[..], item].concat(),
            Action::Raise { subject, sentence, evidence, listed_ends } => {
                let evidence = evidence.iter().flat_map(|(_, value)| &value.words);
                let shown = field::ENDPOINTS.iter().chain(&subject.words).chain(evidence).copied();
                shown
                    .chain(sentence.iter().flat_map(Sentence::operands))
                    .chain(*listed_ends)
                    .collect()
            }
            Action::CountIgnored => Vec::new(),
        }
    }

    pub fn conditions(&self) -> impl Iterator<Item = Value> {
        self.guard.iter().map(|condition| condition.value)
    }
}
