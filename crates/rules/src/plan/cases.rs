//! Sorts events into cases that the rules cannot tell apart by any test of one field against
//! constants. Ports, protocols, flags and lengths then cost one look-up each, however many rules
//! test them, and each case gets code from which those tests are gone.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use seine_model::{Addr, EventKind, FieldType, split_mix};

use super::marks::{MARK_BITS, Marker, Marks, Question};
use crate::Tier;
use crate::analysis::{PROTOCOLS, server_ports};
use crate::graph::field::Fields;
use crate::graph::{Graph, Node, Value, field};
use crate::lookup::Lookup;
use crate::operators::{Binary, Unary};
use crate::slice::Sliced;
use crate::wire::{Repr, Word, int};

/// Tests against greater constants stay in the code.
const MAX_EDGE: i64 = 1 << 16;
const PAGE: usize = 64;
/// The fields that choose handlers. A coarse case knows only these, the addresses' families, and
/// whether there is a zone.
const ESSENTIAL: [Value; 2] = [field::PROTO, field::SERVER_PORT];
const COARSE: u64 = 1 << 63;
/// The truth values of an event are the top bits of its number.
const FIRST_FLAG: u64 = COARSE >> EventKind::MAX_FIELDS;
/// Its marks come below those.
const FIRST_MARK: u64 = FIRST_FLAG >> MARK_BITS;

/// A test of one field, or of its length if it is a text. It holds for a number if an odd count of
/// the edges is at or below that.
struct Atom {
    field: Value,
    edges: Vec<i64>,
}

impl Atom {
    fn one_of(field: Value, numbers: impl IntoIterator<Item = i64>) -> Self {
        Self {
            field,
            edges: numbers.into_iter().flat_map(|it| [it, it.saturating_add(1)]).collect(),
        }
    }

    fn of(graph: &Graph, value: Value) -> Option<Self> {
        let is_field = |value: Value, repr| value < field::COUNT && graph.repr(value) == repr;
        let tested = |value: Value| match *graph.node(value) {
            Node::Unary(Unary::Length, text) => Some(text).filter(|&it| is_field(it, Repr::Text)),
            _ => Some(value).filter(|&it| is_field(it, Repr::Int)),
        };
        let compared = |a, b| Some((tested(a)?, int(graph.constant(b)?)));
        let is_empty = |text| match graph.node(text) {
            Node::Text(text) => text.is_empty(),
            node => *node == Node::Constant(0),
        };
        let atom = match *graph.node(value) {
            Node::Binary(Binary::Equal, a, b) => {
                let (field, number) = compared(a, b).or(compared(b, a))?;
                Self::one_of(field, [number])
            }
            Node::Binary(Binary::Less, a, b) => match compared(a, b) {
                Some((field, limit)) => Self { field, edges: vec![i64::MIN, limit] },
                None => compared(b, a)
                    .map(|(field, n)| Self { field, edges: vec![n.saturating_add(1)] })?,
            },
            Node::Binary(Binary::TextEqual, text, other) if is_field(text, Repr::Text) => {
                is_empty(other).then(|| Self::one_of(text, [0]))?
            }
            Node::Lookup(lookup, operand) => match &*graph.lookups[lookup] {
                Lookup::Ints(numbers, _) => Self::one_of(tested(operand)?, numbers.iter().copied()),
                _ => return None,
            },
            _ => return None,
        };
        atom.edges.iter().all(|edge| *edge <= MAX_EDGE).then_some(atom)
    }

    fn holds(&self, number: u64) -> bool {
        self.edges.iter().filter(|edge| **edge <= number as i64).count() % 2 == 1
    }
}

/// Numbers the classes of one field's values.
struct Selector {
    field: Value,
    is_text: bool,
    /// All values from this one on are alike.
    last: u64,
    /// What one step of its class adds to the case's number.
    stride: u64,
    /// For each [`PAGE`] of values, which page has their classes. Equal pages are one, and small, since all of
    /// this must stay in the cache beside the state that streams through it.
    pages: Box<[u16]>,
    classes: Box<[[u16; PAGE]]>,
    /// By class, whether it has only one value.
    is_single: Vec<bool>,
}

impl Selector {
    fn new(field: Value, is_text: bool, atoms: &BTreeSet<Vec<i64>>) -> Self {
        // Each atom has a long random mark, and a value's class is the sum of the marks that hold.
        let mut toggled = BTreeMap::from([(0, 0)]);
        for (nth, edges) in (0..).zip(atoms) {
            let [low, high] = split_mix(nth << 32);
            let mark = u128::from(high) << 64 | u128::from(low);
            edges
                .iter()
                .for_each(|&edge| *toggled.entry(edge.max(0) as usize).or_default() ^= mark);
        }
        let last = toggled.last_key_value().map_or(0, |(edge, _)| *edge);
        let ends = toggled.keys().copied().skip(1).chain([(last + 2).next_multiple_of(PAGE)]);
        let (mut by_marks, mut marks) = (HashMap::new(), 0);
        let (mut all, mut is_single) = (Vec::new(), Vec::new());
        for (toggle, end) in toggled.values().zip(ends) {
            marks ^= toggle;
            let class = *by_marks.entry(marks).or_insert(is_single.len());
            match is_single.get_mut(class) {
                Some(is_single) => *is_single = false,
                None => is_single.push(end == all.len() + 1),
            }
            all.resize(end, class as u16);
        }
        let (mut pages, mut classes) = (Vec::new(), Vec::new());
        let mut starts = foldhash::HashMap::default();
        for page in all.as_chunks().0 {
            pages.push(*starts.entry(page).or_insert_with(|| {
                classes.push(*page);
                (classes.len() - 1) as u16
            }));
        }
        let (pages, classes) = (pages.into(), classes.into());
        Self { field, is_text, last: last as u64, stride: 0, pages, classes, is_single }
    }

    #[inline(always)]
    fn number(&self, fields: &Fields) -> u64 {
        // SAFETY: an atom tests a field.
        let word = unsafe { *fields.get_unchecked(usize::from(self.field)) };
        // A text's halves are its start and its end, and a number's upper half is 0.
        (word as u64).abs_diff((word >> 64) as u64).min(self.last)
    }

    #[inline(always)]
    fn class(&self, fields: &Fields) -> u16 {
        let number = self.number(fields) as usize;
        // SAFETY: there is a page for each number up to the last.
        unsafe {
            self.classes.get_unchecked(usize::from(*self.pages.get_unchecked(number / PAGE)))
                [number % PAGE]
        }
    }
}

/// The cases of one kind of event.
pub struct Cases {
    /// The essential ones come first.
    selectors: Vec<Selector>,
    /// How many of them are of the endpoints, which is all that later tiers can count on having.
    of_endpoints: usize,
    flags: Vec<Value>,
    coarse_cases: u64,
    pub marker: Marker,
}

impl Cases {
    pub fn new<'a>(
        kind: EventKind,
        handlers: impl Iterator<Item = &'a Sliced>,
        marker: Marker,
    ) -> Self {
        let mut atoms = Vec::from(PROTOCOLS.map(|it| Atom::one_of(field::PROTO, [it.into()])));
        atoms.push(Atom::one_of(field::SERVER_PORT, []));
        for Sliced { source, .. } in handlers {
            let graph = &source.graph;
            atoms.extend(graph.values().filter_map(|value| Atom::of(graph, value)));
            let ports = server_ports(source).into_iter().flatten().map(i64::from);
            atoms.push(Atom::one_of(field::SERVER_PORT, ports));
        }
        let own = (0..).zip(kind.fields()).filter(|(_, own)| own.ty == FieldType::Bool);
        let flags = Vec::from_iter(own.map(|(nth, _)| field::own(nth)));
        atoms.retain(|atom| !flags.contains(&atom.field));
        let mut by_field = BTreeMap::<_, BTreeSet<_>>::new();
        for Atom { field, edges } in atoms {
            by_field.entry((!ESSENTIAL.contains(&field), field)).or_default().insert(edges);
        }
        let (mut selectors, mut count, mut coarse_cases) = (Vec::new(), 8_u64, 0);
        for ((is_extra, field), atoms) in by_field {
            let is_text = field::repr(field, kind.fields()) == Repr::Text;
            let selector = Selector { stride: count, ..Selector::new(field, is_text, &atoms) };
            if let Some(more @ ..FIRST_MARK) = count.checked_mul(selector.is_single.len() as u64)
                && (!is_extra || selector.is_single.len() <= 1 << u16::BITS)
            {
                count = more;
                coarse_cases = if is_extra { coarse_cases } else { count };
                selectors.push(selector);
            }
        }
        let of_endpoints = selectors.iter().take_while(|it| it.field < field::TIME).count();
        Self { selectors, of_endpoints, flags, coarse_cases, marker }
    }

    #[inline(always)]
    fn known_in(&self, tier: Option<Tier>) -> (&[Selector], &[Value]) {
        match tier {
            None | Some(Tier::Shard) => (&self.selectors, &self.flags),
            _ => (&self.selectors[..self.of_endpoints], &[]),
        }
    }

    /// The tiers that have whole events know their marks too.
    #[inline(always)]
    pub fn marked_number(&self, tier: Option<Tier>, fields: &Fields, marks: Marks) -> u64 {
        self.number(tier, fields) + FIRST_MARK * u64::from(marks & self.marker.mask)
    }

    #[inline(always)]
    pub fn number(&self, tier: Option<Tier>, fields: &Fields) -> u64 {
        let ([client, server], (selectors, flags)) =
            (families(fields).map(u64::from), self.known_in(tier));
        let mut number = client + 2 * server + 4 * u64::from(fields[usize::from(field::ZONE)] != 0);
        for selector in selectors {
            number += selector.stride * u64::from(selector.class(fields));
        }
        number
            + FIRST_FLAG
                * flags.iter().fold(0, |bits, &it| 2 * bits + fields[usize::from(it)] as u64)
    }

    /// The number of the coarse case that holds this one. Traffic can bring about very many cases,
    /// but only as many coarse ones as the rules name ports.
    pub fn coarse(&self, number: u64) -> u64 {
        (number % FIRST_MARK % self.coarse_cases) | COARSE
    }

    /// What holds in the case with this number, of which `fields` are an example.
    pub fn facts(&self, tier: Option<Tier>, number: u64, fields: &Fields) -> Facts {
        let (selectors, flags) = match number & COARSE {
            0 => self.known_in(tier),
            _ => (&self.selectors[..ESSENTIAL.len()], &[][..]),
        };
        let zone = Some(field::ZONE).filter(|&zone| fields[usize::from(zone)] == 0);
        let exact = flags
            .iter()
            .copied()
            .chain(zone)
            .map(|it| (it, (fields[usize::from(it)] as u64, true)));
        let examples = selectors.iter().map(|selector| {
            let number = selector.number(fields);
            // Ports that the rules treat alike then come to one plan, which stays in the cache.
            let is_port = [field::CLIENT_PORT, field::SERVER_PORT].contains(&selector.field);
            let is_only = selector.is_single[selector.class(fields) as usize]
                && !selector.is_text
                && !is_port;
            (selector.field, (number, is_only))
        });
        let is_marked = number & COARSE == 0 && matches!(tier, None | Some(Tier::Shard));
        let marks = is_marked.then_some((number % FIRST_FLAG / FIRST_MARK) as Marks);
        Facts {
            is_v6: Some(families(fields)),
            examples: examples.chain(exact).collect(),
            ..marks.map(|marks| self.facts_of_marks(marks)).unwrap_or_default()
        }
    }

    pub fn facts_of_marks(&self, marks: Marks) -> Facts {
        Facts { answers: self.marker.answers(marks), ..Facts::default() }
    }
}

#[inline(always)]
fn families(fields: &Fields) -> [bool; 2] {
    [field::CLIENT, field::SERVER].map(|field| !Addr(fields[usize::from(field)]).is_v4())
}

/// What is known beforehand. By default that is nothing.
#[derive(Clone, Default)]
pub struct Facts {
    /// Of the client and the server.
    is_v6: Option<[bool; 2]>,
    /// By field: a number that passes the same tests, and whether the code may hold it as the only one.
    examples: BTreeMap<Value, (u64, bool)>,
    answers: Vec<(Question, bool)>,
    /// Fields and inputs of an update, which are then not put in their registers.
    pub given: BTreeMap<Value, Word>,
}

impl Facts {
    /// Those that still hold where other fields may have been left out.
    pub fn of_endpoints(&self) -> Self {
        let examples =
            self.examples.range(..field::TIME).map(|(field, example)| (*field, *example));
        Self { is_v6: self.is_v6, examples: examples.collect(), ..Self::default() }
    }

    pub fn is_v6(&self, addr: Value) -> Option<bool> {
        let side = [field::CLIENT, field::SERVER].iter().position(|&field| field == addr)?;
        Some(self.is_v6?[side])
    }

    /// Whether the value is an address of the other family.
    pub fn rules_out(&self, value: Value, addr: Word) -> bool {
        self.is_v6(value) == Some(Addr(addr).is_v4())
    }

    pub fn decide(&self, graph: &Graph, value: Value) -> Option<Word> {
        let is_v6 = |addr| self.is_v6(addr);
        if let Node::Lookup(lookup, operand) = *graph.node(value)
            && let Some((_, holds)) = (self.answers.iter())
                .find(|((field, set), _)| *field == operand && set.is_same(&graph.lookups[lookup]))
        {
            return Some((*holds).into());
        }
        match *graph.node(value) {
            Node::Field => self.examples.get(&value).filter(|it| it.1).map(|it| it.0.into()),
            Node::Unary(Unary::IsV6, addr) => is_v6(addr).map(Word::from),
            Node::Unary(Unary::NetworkBits { v4_bits, v6_bits }, addr) => {
                Some(if is_v6(addr)? { v6_bits } else { v4_bits }.into())
            }
            Node::Lookup(lookup, addr) if graph.repr(addr) == Repr::Addr => {
                graph.lookups[lookup].for_all_of_family(is_v6(addr)?)
            }
            _ => {
                let atom = Atom::of(graph, value)?;
                Some(atom.holds(self.examples.get(&atom.field)?.0).into())
            }
        }
    }
}
