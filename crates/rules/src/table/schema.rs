//! Which tables share their records, and where in those each has its entry.
//!
//! No answer and nothing stored depends on this: saved state names its own layout.

use std::collections::{BTreeSet, HashMap};
use std::ops::{Deref, DerefMut};

use seine_model::EventKind;

use super::record::{INLINE_HEAD_BYTES, MAX_WORDS, WORD_BYTES};
use super::{Kind, Spec};
use crate::Tier;
use crate::types::Type;
use crate::wire::Repr;

/// A set outgrows its first member, so its entry is narrower than a value's.
const WIDEST_SET: usize = 3;
const WIDEST_VALUE: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Column {
    pub family: u32,
    /// Among the family's tables.
    pub nth: u8,
    /// The words of a record that are its entry.
    pub word: u8,
    pub width: u8,
}

impl Column {
    #[inline(always)]
    pub fn words(self) -> std::ops::Range<u8> {
        self.word..self.word + self.width
    }

    /// From a record's word 0.
    #[inline(always)]
    pub fn offset(self) -> usize {
        WORD_BYTES * usize::from(self.word)
    }
}

/// Where a table lives, and the events whose handlers add to it. An alert counts as `None`.
pub struct Writers {
    pub tier: Tier,
    pub events: BTreeSet<Option<EventKind>>,
}

#[derive(Default)]
pub struct Shape {
    pub tables: Vec<usize>,
    /// For each word of a record, the table that has it.
    pub owners: Vec<u32>,
    /// A bit for the first word of each entry.
    pub starts: u64,
}

/// A program's tables.
#[derive(Default)]
pub struct Schema {
    specs: Vec<Spec>,
    pub(super) families: Vec<Shape>,
}

impl Schema {
    /// Comes once all tables are there. A table with no writers gets a family of its own.
    ///
    /// A table joins the first family that fits, so one more at the end moves no other.
    pub fn arrange(&mut self, writers: impl Fn(usize) -> Option<Writers>) {
        type Likeness = (Tier, Vec<Repr>, [u64; 2], bool);
        let mut open = HashMap::<Likeness, Vec<(usize, BTreeSet<_>)>>::new();
        for (index, spec) in self.specs.iter_mut().enumerate() {
            let (width, mut family) = (width_of(spec), self.families.len());
            if let Some(Writers { tier, events }) = writers(index) {
                let lives = [spec.lifetime_ns, spec.shortest_life()];
                let like = (tier, spec.key.clone(), lives, spec.kind == Kind::Fired);
                let like = open.entry(like).or_default();
                // Tables that no event fills together would only leave gaps in each other's records.
                let fits = |(it, own): &&mut (usize, BTreeSet<_>)| {
                    self.families[*it].owners.len() + width <= MAX_WORDS
                        && !own.is_disjoint(&events)
                };
                match like.iter_mut().find(fits) {
                    Some((it, own)) => (family, ()) = (*it, own.extend(events)),
                    None => like.push((family, events)),
                }
            }
            self.families.resize_with(self.families.len().max(family + 1), Shape::default);
            let shape = &mut self.families[family];
            let (nth, word) = (shape.tables.len() as u8, shape.owners.len() as u8);
            spec.column = Column { family: family as u32, nth, word, width: width as u8 };
            shape.tables.push(index);
            shape.owners.extend(std::iter::repeat_n(index as u32, width));
            shape.starts |= 1 << word;
        }
    }

    pub(super) fn specs_of(&self, family: usize) -> impl Iterator<Item = &Spec> + Clone {
        self.families[family].tables.iter().map(|&table| &self.specs[table])
    }

    /// The tables whose entries start at these words.
    #[inline(always)]
    pub(super) fn specs_at(&self, family: usize, words: u64) -> impl Iterator<Item = &Spec> {
        let Shape { owners, starts, .. } = &self.families[family];
        super::bits(words & starts).map(|word| &self.specs[owners[usize::from(word)] as usize])
    }
}

impl Deref for Schema {
    type Target = Vec<Spec>;

    #[inline(always)]
    fn deref(&self) -> &Vec<Spec> {
        &self.specs
    }
}

impl DerefMut for Schema {
    fn deref_mut(&mut self) -> &mut Vec<Spec> {
        &mut self.specs
    }
}

/// Enough for one usual item, unless that is long.
fn width_of(spec: &Spec) -> usize {
    let words = (INLINE_HEAD_BYTES + usual_bytes(&spec.item_type)).div_ceil(WORD_BYTES);
    match spec.kind {
        // Several names seldom fit, and would only leave the words unused.
        _ if spec.item.iter().filter(|&&repr| repr == Repr::Text).count() > 1 => 1,
        Kind::Set if words <= WIDEST_SET => words,
        Kind::Value => words.min(WIDEST_VALUE),
        _ => 1,
    }
}

fn usual_bytes(ty: &Type) -> usize {
    match ty {
        Type::Bool => 1,
        Type::Int => 3,
        Type::Addr | Type::Duration => 5,
        Type::Prefix => 6,
        Type::Time | Type::Digest => 9,
        Type::Text | Type::Samples => 10,
        Type::Flow => 18,
        Type::Tuple(parts) => parts.iter().map(usual_bytes).sum(),
    }
}
