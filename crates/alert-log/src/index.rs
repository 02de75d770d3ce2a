//! Says which parts of the log a search can skip unread. It only ever rules out: the filter itself
//! judges each alert that is read.
//!
//! It is never stored. Each replica builds it as it applies the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use postcard::experimental::serialized_size;
use seine_model::{Alert, Hosts, PortBlock, Time, Way};

use super::postings::{Postings, Slots};
use crate::message::search::{Filter, Term, Word, ends, for_each_term};

/// The index tells slots apart, and a search reads whole slots.
const SLOT_ALERTS: u64 = 32;
const BLOCK_SLOTS: usize = Slots::BITS as usize;
const BLOCK_ALERTS: u64 = SLOT_ALERTS * BLOCK_SLOTS as u64;
/// A name is kept as a hash of this size, among the addresses `::0.x.x.x` that nobody has. So a
/// search reads one slot in vain for each million names.
const NAME_BITS: u32 = 20;
/// Ports follow the names.
const FIRST_PORT_KEY: u128 = 1 << NAME_BITS;

/// The alerts that one rule has raised with one severity and direction.
struct Kind {
    rule: String,
    severity: u8,
    way: Option<Way>,
    /// The open bits of each size of prefix that they have named.
    prefix_sizes: BTreeSet<u128>,
    /// The most ports that follow the first of a block that they have named.
    widest_block: u16,
}

/// A block's alerts of one kind. Kinds are kept apart, so that a search for a rule and an address
/// skips the blocks in which only another rule names that address.
struct Part<P = Postings> {
    kind: u32,
    alerts: u32,
    slots: Slots,
    postings: P,
}

pub(super) struct Block {
    pub offsets: Range<u64>,
    earliest: Time,
    latest: Time,
    /// How far before the end of its entry each slot's first alert begins, in bytes.
    tails: [u32; BLOCK_SLOTS],
    /// Empty until the block is full.
    parts: Box<[Part]>,
}

/// Alerts that are worth reading.
pub(super) struct Slot {
    pub offsets: Range<u64>,
    /// Of the first.
    pub tail_bytes: usize,
}

#[derive(Default)]
pub(super) struct Index {
    kinds: Vec<Kind>,
    blocks: VecDeque<Block>,
    /// The last block's parts, until it is full.
    filling: BTreeMap<u32, Part<Vec<(u128, u8)>>>,
}

impl Index {
    /// Takes the new alerts of one entry, which are its last.
    pub fn extend(&mut self, first: u64, alerts: &[Alert]) {
        let size = |alert| serialized_size(alert).expect("an alert can be packed") as u32;
        let sizes: Vec<_> = alerts.iter().map(size).collect();
        let mut tail = sizes.iter().sum();
        for ((offset, alert), size) in (first..).zip(alerts).zip(sizes) {
            self.push(offset, alert, tail);
            tail -= size;
        }
    }

    fn push(&mut self, offset: u64, alert: &Alert, tail: u32) {
        if self.blocks.back().is_none_or(|last| !last.parts.is_empty()) {
            let (earliest, latest, tails) = (Time::MAX, 0, [0; BLOCK_SLOTS]);
            let offsets = offset..offset;
            self.blocks.push_back(Block { offsets, earliest, latest, tails, parts: [].into() });
        }
        let kind = self.kind_of(alert);
        let block = self.blocks.back_mut().expect("one is being filled");
        let nth = offset - block.offsets.start;
        let slot = (nth / SLOT_ALERTS) as u8;
        if nth.is_multiple_of(SLOT_ALERTS) {
            block.tails[slot as usize] = tail;
        }
        block.offsets.end += 1;
        block.earliest = block.earliest.min(alert.time);
        block.latest = block.latest.max(alert.time);

        let empty = Part { kind, alerts: 0, slots: 0, postings: Vec::new() };
        let part = self.filling.entry(kind).or_insert(empty);
        part.alerts += 1;
        part.slots |= 1 << slot;
        for_each_term(alert, |term| match term {
            Term::Name(name) => part.postings.push((name_key(name), slot)),
            Term::Addresses(hosts) => {
                let open = hosts.open();
                part.postings.push((hosts.first.0, slot));
                self.kinds[kind as usize].prefix_sizes.extend((open != 0).then_some(open));
            }
        });
        for PortBlock { first, last } in ends(alert).iter().flat_map(|end| end.ports) {
            let widest = &mut self.kinds[kind as usize].widest_block;
            *widest = (last - first).max(*widest);
            part.postings.push((FIRST_PORT_KEY + u128::from(first), slot));
        }
        if nth + 1 == BLOCK_ALERTS {
            let sort = |Part { kind, alerts, slots, postings }| Part {
                kind,
                alerts,
                slots,
                postings: Postings::new(postings),
            };
            block.parts = std::mem::take(&mut self.filling).into_values().map(sort).collect();
        }
    }

    fn kind_of(&mut self, alert @ Alert { rule, severity, .. }: &Alert) -> u32 {
        let way = alert.way();
        let is_it =
            |kind: &Kind| kind.rule == *rule && (kind.severity, kind.way) == (*severity, way);
        self.kinds.iter().position(is_it).unwrap_or_else(|| {
            let (rule, severity) = (rule.clone(), *severity);
            self.kinds.push(Kind {
                rule,
                severity,
                way,
                prefix_sizes: BTreeSet::new(),
                widest_block: 0,
            });
            self.kinds.len() - 1
        }) as u32
    }

    /// Returns whether a block went.
    pub fn forget_before(&mut self, offset: u64) -> bool {
        let old = self.blocks.partition_point(|block| block.offsets.end <= offset);
        self.blocks.drain(..old).len() > 0
    }

    pub fn has_rule(&self, rule: &str) -> bool {
        self.kinds.iter().any(|kind| kind.rule == rule)
    }

    pub fn block_of(&self, offset: u64) -> Option<&Block> {
        self.blocks.get(self.blocks.partition_point(|block| block.offsets.end <= offset))
    }

    /// The block's slots that may hold a match. Adds the number of its look-ups to `work`.
    pub fn candidates(&self, block: &Block, filter: &Filter, work: &mut usize) -> Vec<Slot> {
        let in_time = filter.since.is_none_or(|since| since <= block.latest)
            && filter.until.is_none_or(|until| block.earliest < until);
        let in_part = |(kind, part): (&Kind, &Part)| {
            let hosts = filter.client.iter().chain(&filter.server);
            let by_hosts = hosts.map(|hosts| kind.slots_naming(hosts, &part.postings));
            let by_port = filter.port.map(|ports| kind.slots_at(ports, &part.postings));
            let slots =
                by_hosts.chain(by_port).inspect(|_| *work += 1).fold(part.slots, |a, b| a & b);
            filter.subject.words().fold(slots, |slots, word| {
                *work += 1;
                if slots == 0 { 0 } else { slots & kind.slots_with(word, &part.postings) }
            })
        };
        let slots = match (in_time, block.parts.is_empty()) {
            (false, _) => 0,
            (true, true) => Slots::MAX,
            (true, false) => self.parts(block, filter).map(in_part).fold(0, |all, it| all | it),
        };
        let slot = |nth: usize| {
            let first = block.offsets.start + nth as u64 * SLOT_ALERTS;
            Slot { offsets: first..first + SLOT_ALERTS, tail_bytes: block.tails[nth] as usize }
        };
        (0..BLOCK_SLOTS).filter(|nth| slots >> nth & 1 == 1).map(slot).collect()
    }

    /// How many of the block's alerts pass, by rule, if that is known without reading them.
    pub fn counts(
        &self,
        block: &Block,
        filter: &Filter,
    ) -> Option<impl Iterator<Item = (&str, u64)>> {
        let is_known = !block.parts.is_empty()
            && !filter.looks_inside()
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
        parts.filter(|(kind, _)| filter.passes_kind(&kind.rule, kind.severity, kind.way))
    }
}

impl Kind {
    fn slots_naming(&self, Hosts { first, last, .. }: &Hosts, postings: &Postings) -> Slots {
        let prefixes_around = self.prefix_sizes.iter().map(|open| first.0 & !open);
        prefixes_around
            .fold(postings.slots(first.0, last.0), |all, it| all | postings.slots(it, it))
    }

    fn slots_at(&self, PortBlock { first, last }: PortBlock, postings: &Postings) -> Slots {
        let [low, high] = [first.saturating_sub(self.widest_block), last].map(u128::from);
        postings.slots(FIRST_PORT_KEY + low, FIRST_PORT_KEY + high)
    }

    fn slots_with(&self, word: &Word, postings: &Postings) -> Slots {
        let or_with_key = |slots, key| slots | postings.slots(key, key);
        let by_address = word.addresses.map_or(0, |hosts| self.slots_naming(&hosts, postings));
        word.spellings.iter().flatten().map(|it| name_key(it)).fold(by_address, or_with_key)
    }
}

fn name_key(name: &str) -> u128 {
    (crc32fast::hash(name.as_bytes()) >> (32 - NAME_BITS)).into()
}
