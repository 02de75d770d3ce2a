//! Says which blocks of the log a search can skip unread. It only ever rules out: the filter
//! itself judges each alert that is read.
//!
//! It is never stored. Each replica builds it as it applies the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use seine_model::{Alert, Time};

use super::key_set::KeySet;
use crate::message::search::{Filter, Term, Word, for_each_term};

/// A block ends with the entry that brings it to this size.
const BLOCK_ALERTS: u64 = 512;
/// A name is kept as a hash of this size, among the addresses `::0.x.x.x` that nobody has. So a
/// block with 2,000 names is read in vain by one search in 2,000.
const NAME_BITS: u32 = 22;

/// The alerts that one rule has raised with one severity.
struct Kind {
    rule: String,
    severity: u8,
    /// The open bits of each size of prefix that they have named.
    prefix_sizes: BTreeSet<u128>,
}

/// A block's alerts of one kind. Kinds are kept apart, so that a search for a rule and an address
/// skips the blocks in which only another rule names that address.
struct Part {
    kind: u32,
    alerts: u32,
    keys: KeySet,
}

pub(super) struct Block {
    pub offsets: Range<u64>,
    earliest: Time,
    latest: Time,
    /// Empty until the block is full.
    parts: Box<[Part]>,
}

#[derive(Default)]
pub(super) struct Index {
    kinds: Vec<Kind>,
    blocks: VecDeque<Block>,
    /// For each kind, the last block's count of alerts and its keys, until it is full.
    filling: BTreeMap<u32, (u32, Vec<u128>)>,
}

impl Index {
    /// Takes the new alerts of one entry.
    pub fn extend(&mut self, offset: u64, alerts: &[Alert]) {
        let mut block = self.blocks.pop_back_if(|last| last.parts.is_empty()).unwrap_or(Block {
            offsets: offset..offset,
            earliest: Time::MAX,
            latest: 0,
            parts: Box::default(),
        });
        for alert in alerts {
            block.offsets.end += 1;
            block.earliest = block.earliest.min(alert.time);
            block.latest = block.latest.max(alert.time);
            let kind = self.kind_of(alert);
            let (count, keys) = self.filling.entry(kind as u32).or_default();
            *count += 1;
            for_each_term(alert, |term| match term {
                Term::Name(name) => keys.push(name_key(name)),
                Term::Addresses { first, open } => {
                    keys.push(first);
                    self.kinds[kind].prefix_sizes.extend((open != 0).then_some(open));
                }
            });
        }
        if block.offsets.end - block.offsets.start >= BLOCK_ALERTS {
            let part = |(kind, (alerts, keys))| Part { kind, alerts, keys: KeySet::new(keys) };
            block.parts = std::mem::take(&mut self.filling).into_iter().map(part).collect();
        }
        self.blocks.push_back(block);
    }

    fn kind_of(&mut self, Alert { rule, severity, .. }: &Alert) -> usize {
        let is_it = |kind: &Kind| kind.rule == *rule && kind.severity == *severity;
        self.kinds.iter().position(is_it).unwrap_or_else(|| {
            let (rule, severity) = (rule.clone(), *severity);
            self.kinds.push(Kind { rule, severity, prefix_sizes: BTreeSet::new() });
            self.kinds.len() - 1
        })
    }

    pub fn forget_before(&mut self, offset: u64) {
        while self.blocks.pop_front_if(|first| first.offsets.end <= offset).is_some() {}
    }

    pub fn has_rule(&self, rule: &str) -> bool {
        self.kinds.iter().any(|kind| kind.rule == rule)
    }

    pub fn block_of(&self, offset: u64) -> Option<&Block> {
        self.blocks.get(self.blocks.partition_point(|block| block.offsets.end <= offset))
    }

    /// Adds the number of sets that it searched to `work`.
    pub fn may_match(&self, block: &Block, filter: &Filter, work: &mut usize) -> bool {
        let in_time = filter.since.is_none_or(|since| since <= block.latest)
            && filter.until.is_none_or(|until| block.earliest < until);
        let mut has = |kind: &Kind, keys: &KeySet, word: &Word| {
            *work += 1;
            let has_key = |key| keys.has_any(key, key);
            match *word {
                Word::Name(ref spellings) => spellings.iter().map(|it| name_key(it)).any(has_key),
                Word::Addresses { first, last } => {
                    keys.has_any(first, last)
                        || kind.prefix_sizes.iter().map(|open| first & !open).any(has_key)
                }
            }
        };
        let may_hold = |(kind, part): (&Kind, &Part)| {
            filter.subject.words().all(|word| has(kind, &part.keys, word))
        };
        in_time && (block.parts.is_empty() || self.parts(block, filter).any(may_hold))
    }

    /// How many of the block's alerts pass, by rule, if that is known without reading them.
    pub fn counts(
        &self,
        block: &Block,
        filter: &Filter,
    ) -> Option<impl Iterator<Item = (&str, u64)>> {
        let is_known = !block.parts.is_empty()
            && filter.subject.words().next().is_none()
            && filter.passes_time(block.earliest)
            && filter.passes_time(block.latest);
        let parts = self.parts(block, filter);
        is_known.then(|| parts.map(|(kind, part)| (kind.rule.as_str(), part.alerts.into())))
    }

    fn parts<'block>(
        &self,
        block: &'block Block,
        filter: &Filter,
    ) -> impl Iterator<Item = (&Kind, &'block Part)> {
        let parts = block.parts.iter().map(|part| (&self.kinds[part.kind as usize], part));
        parts.filter(|(kind, _)| filter.passes_kind(&kind.rule, kind.severity))
    }
}

fn name_key(name: &str) -> u128 {
    (crc32fast::hash(name.as_bytes()) >> (32 - NAME_BITS)).into()
}
