//! An event's marks say which of the rules' sets hold its addresses and names: the networks, constant
//! prefixes and lists. They are found once for all handlers, and are part of its [case](super::Cases).
//! By themselves they often show that no handler can act.

use std::collections::BTreeSet;
use std::sync::Arc;

use seine_model::{Addr, Event, Value as FieldValue};

use crate::graph::{Node, Value, field};
use crate::lookup::Lookup;
use crate::slice::Sliced;
use crate::stretches::Stretches;

/// Searches in any further sets stay in the code.
const END_SETS: usize = u8::BITS as usize;
const OWN_SEARCHES: usize = 4;
/// So do those in a larger one, since each event would pay for its size.
const MOST_STRETCHES: usize = 1 << 14;

/// The client's bits, the server's, and then one for each search of another field.
pub type Marks = u32;
pub const MARK_BITS: usize = 2 * END_SETS + OWN_SEARCHES;

/// A field, and the set in which it is sought.
pub type Question = (Value, Arc<Lookup>);

/// The sets in which a program most often seeks a client or a server.
#[derive(Default)]
pub struct EndSets {
    all: Vec<Arc<Lookup>>,
    /// A bit for each that holds an address, unless it is a list.
    constant: Stretches<u8>,
    /// The others, each after the number of its bit.
    lists: Vec<(u8, Arc<Lookup>)>,
}

impl EndSets {
    pub fn new<'a>(handlers: impl Iterator<Item = &'a Sliced>) -> Self {
        // It bounds the comparing, where each of many rules has a set of its own.
        const MOST_COUNTED: usize = 8 * END_SETS;
        let mut counted = Vec::<(&Arc<Lookup>, usize)>::new();
        for (_, set) in handlers.flat_map(questions).filter(|(field, _)| is_end(*field)) {
            match counted.iter().position(|(known, _)| known.is_same(set)) {
                Some(known) => counted[known].1 += 1,
                None => counted.extend((counted.len() < MOST_COUNTED).then_some((set, 1))),
            }
        }
        counted.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let all = Vec::from_iter(counted.iter().take(END_SETS).map(|(set, _)| Arc::clone(set)));
        let constants = || (0..).zip(&all).filter_map(|(bit, set)| Some((bit, set.stretches()?)));
        let starts = constants().flat_map(|(_, it)| it.starts().iter().copied());
        let bits_at = |addr| constants().map(|(bit, it)| (it.at(addr) as u8) << bit).sum();
        let edges = BTreeSet::from_iter(starts.chain([0])).into_iter().map(|it| (it, bits_at(it)));
        let lists = (0..).zip(all.iter().cloned()).filter(|(_, set)| set.is_on_workers());
        Self { constant: Stretches::of_edges(edges), lists: lists.collect(), all }
    }

    /// Those of a client and of a server.
    #[inline(always)]
    pub fn marks(&self, [client, server]: [Addr; 2]) -> [u8; 2] {
        let mut marks = self.constant.at_each([client.0, server.0]);
        for (bit, list) in &self.lists {
            marks[0] |= u8::from(list.lists_addr(client)) << bit;
            marks[1] |= u8::from(list.lists_addr(server)) << bit;
        }
        marks
    }
}

/// The marks that the handlers of one kind of event ask about.
pub struct Marker {
    pub mask: Marks,
    /// Each after the number of its bit.
    asked: Vec<(usize, Question)>,
    /// Those of the event's own fields.
    own: Vec<(usize, Question)>,
}

impl Marker {
    pub fn new<'a>(sets: &EndSets, handlers: impl Iterator<Item = &'a Sliced>) -> Self {
        let (mut asked, mut own_bits) = (Vec::<(usize, Question)>::new(), 2 * END_SETS..MARK_BITS);
        for (field, set) in handlers.flat_map(questions) {
            let bit = match sets.all.iter().position(|known| known.is_same(set)) {
                _ if asked.iter().any(|(_, it)| it.0 == field && it.1.is_same(set)) => None,
                nth if is_end(field) => nth.map(|nth| usize::from(field) * END_SETS + nth),
                _ if set.is_on_workers() => own_bits.next(),
                _ => None,
            };
            asked.extend(bit.map(|bit| (bit, (field, set.clone()))));
        }
        let own = asked.iter().filter(|(_, (field, _))| !is_end(*field)).cloned().collect();
        Self { mask: asked.iter().map(|(bit, _)| 1 << bit).sum(), asked, own }
    }

    pub fn asks_of_own_fields(&self) -> bool {
        !self.own.is_empty()
    }

    #[inline(never)]
    pub fn own_marks(&self, event: &Event) -> Marks {
        let (mut values, mut count) = ([FieldValue::Number(0); field::COUNT as usize], 0);
        event.data.for_each_value(|value| (values[count], count) = (value, count + 1));
        let mark = |(bit, (field, list)): &(usize, Question)| {
            let is_listed = match values[usize::from(field - field::FIRST_OWN)] {
                FieldValue::Number(number) => list.lists_addr(Addr(number.into())),
                FieldValue::Addr(addr) => list.lists_addr(*addr),
                FieldValue::Text(name) => list.lists_name(name),
            };
            Marks::from(is_listed) << bit
        };
        self.own.iter().map(mark).sum()
    }

    pub fn answers(&self, marks: Marks) -> Vec<(Question, bool)> {
        self.asked.iter().map(|(bit, question)| (question.clone(), marks >> bit & 1 != 0)).collect()
    }
}

fn is_end(field: Value) -> bool {
    [field::CLIENT, field::SERVER].contains(&field)
}

/// Its tests of whether a set of addresses or a list holds one of the event's fields.
fn questions(handler: &Sliced) -> impl Iterator<Item = (Value, &Arc<Lookup>)> {
    let graph = &handler.source.graph;
    graph.values().filter_map(move |value| {
        let Node::Lookup(nth, field @ ..field::COUNT) = *graph.node(value) else { return None };
        let set = &graph.lookups[nth];
        let is_fit = |it: &Stretches<i64>| (2..=MOST_STRETCHES).contains(&it.starts().len());
        (set.tests_membership() && set.stretches().is_none_or(is_fit)).then_some((field, set))
    })
}
