//! Says which parts of the log a search can skip unread. It only ever rules out: the filter itself
//! judges each alert that is read.
//!
//! It is never stored. Each replica builds it as it applies the log, a block at a time on other threads.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use seine_model::{Alert, Hosts, PortBlock, Time, Way};

use super::postings::{Postings, Slots};
use crate::group::Background;
use crate::group::background::{JobKind, Loan};
use crate::group::state_machine::Rejection;
use crate::message::search::{Filter, Term, Word, ends, for_each_term};
use crate::message::size::packed_bytes;

/// The index tells slots apart, and a search reads whole slots.
const SLOT_ALERTS: u64 = 32;
const BLOCK_SLOTS: usize = Slots::BITS as usize;
const BLOCK_ALERTS: u64 = SLOT_ALERTS * BLOCK_SLOTS as u64;
/// A name is kept as a hash of this size, among the addresses `::0.x.x.x` that nobody has. So a
/// search reads one slot in vain for each million names.
const NAME_BITS: u32 = 20;
/// Ports follow the names.
const FIRST_PORT_KEY: u128 = 1 << NAME_BITS;
/// With more blocks than this to index, or more bytes of alerts in one, the log's own thread does it.
const MOST_WAITING_BLOCKS: usize = 8;
const MOST_WAITING_BYTES: usize = 2 << 20;

/// A block's alerts of one rule, severity and direction. Those are kept apart, so that a search for a
/// rule and an address skips the blocks in which only another rule names that address.
struct Part<P = Postings> {
    kind: Kind,
    alerts: u32,
    slots: Slots,
    postings: P,
}

struct Kind {
    rule: Arc<str>,
    severity: u8,
    way: Option<Way>,
    /// The open bits of each size of prefix that they have named.
    prefix_sizes: Vec<u128>,
    /// The most ports that follow the first of a block that they have named.
    widest_block: u16,
}

/// A block's parts in the making.
#[derive(Default)]
struct Draft {
    parts: Vec<Part<Vec<(u128, u8)>>>,
    /// Those that are in no part yet, each with its slot and its rule.
    waiting: Vec<(u8, Arc<str>, Alert)>,
    waiting_bytes: usize,
}

pub(super) struct Block {
    pub offsets: Range<u64>,
    earliest: Time,
    latest: Time,
    /// How far before the end of its entry each slot's first alert begins, in bytes.
    tails: [u32; BLOCK_SLOTS],
    /// Empty until the block is full and indexed.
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
    rules: BTreeSet<Arc<str>>,
    blocks: VecDeque<Block>,
    /// The last block's, until it is full.
    filling: Draft,
    /// Those of full blocks, each after its first offset.
    full: Vec<(u64, Draft)>,
    lent: Vec<(u64, Loan<Box<[Part]>>)>,
}

impl Draft {
    fn post_waiting(&mut self) {
        self.waiting_bytes = 0;
        for (slot, rule, alert) in self.waiting.drain(..) {
            let (severity, way) = (alert.severity, alert.way());
            let is_it = |Part { kind, .. }: &Part<_>| {
                kind.rule == rule && (kind.severity, kind.way) == (severity, way)
            };
            let nth = self.parts.iter().position(is_it).unwrap_or(self.parts.len());
            if nth == self.parts.len() {
                let kind = Kind { rule, severity, way, prefix_sizes: Vec::new(), widest_block: 0 };
                self.parts.push(Part { kind, alerts: 0, slots: 0, postings: Vec::new() });
            }
            let Part { kind, alerts, slots, postings } = &mut self.parts[nth];
            *alerts += 1;
            *slots |= 1 << slot;
            for_each_term(&alert, |term| match term {
                Term::Name(name) => postings.push((name_key(name), slot)),
                Term::Addresses(hosts) => {
                    let open = Some(hosts.open()).filter(|it| *it != 0);
                    postings.push((hosts.first.0, slot));
                    kind.prefix_sizes.extend(open.filter(|it| !kind.prefix_sizes.contains(it)));
                }
            });
            for PortBlock { first, last } in ends(&alert).iter().flat_map(|end| end.ports) {
                kind.widest_block = (last - first).max(kind.widest_block);
                postings.push((FIRST_PORT_KEY + u128::from(first), slot));
            }
        }
    }

    fn finish(mut self) -> Box<[Part]> {
        self.post_waiting();
        let sort = |Part { kind, alerts, slots, postings }| Part {
            kind,
            alerts,
            slots,
            postings: Postings::new(postings),
        };
        self.parts.into_iter().map(sort).collect()
    }
}

impl Index {
    /// Takes the new alerts of one entry, which are its last.
    pub fn extend(&mut self, first: u64, alerts: Vec<Alert>) {
        let sizes = Vec::from_iter(alerts.iter().map(packed_bytes));
        let mut tail = sizes.iter().sum();
        for ((offset, alert), size) in (first..).zip(alerts).zip(sizes) {
            self.push(offset, alert, (size, tail));
            tail -= size;
        }
    }

    fn push(&mut self, offset: u64, alert: Alert, (size, tail): (usize, usize)) {
        let is_full = |block: &Block| block.offsets.end - block.offsets.start == BLOCK_ALERTS;
        if self.blocks.back().is_none_or(is_full) {
            let (earliest, latest, tails) = (Time::MAX, 0, [0; BLOCK_SLOTS]);
            let offsets = offset..offset;
            self.blocks.push_back(Block { offsets, earliest, latest, tails, parts: [].into() });
        }
        let block = self.blocks.back_mut().expect("one is being filled");
        let (first, nth) = (block.offsets.start, offset - block.offsets.start);
        let slot = (nth / SLOT_ALERTS) as u8;
        if nth.is_multiple_of(SLOT_ALERTS) {
            block.tails[slot as usize] = tail as u32;
        }
        block.offsets.end += 1;
        block.earliest = block.earliest.min(alert.time);
        block.latest = block.latest.max(alert.time);

        let rule = self.rules.get(&*alert.rule).cloned().unwrap_or_else(|| {
            let rule = Arc::<str>::from(&*alert.rule);
            self.rules.insert(rule.clone());
            rule
        });
        self.filling.waiting.push((slot, rule, alert));
        self.filling.waiting_bytes += size;
        if self.filling.waiting_bytes > MOST_WAITING_BYTES {
            self.filling.post_waiting();
        }
        if is_full(block) {
            let draft = std::mem::take(&mut self.filling);
            match self.full.len() + self.lent.len() < MOST_WAITING_BLOCKS {
                true => self.full.push((first, draft)),
                false => block.parts = draft.finish(),
            }
        }
    }

    /// Has other threads index the blocks that are full, and takes what they have done.
    pub fn work(&mut self, background: &Background) -> Result<(), Rejection> {
        for (first, draft) in self.full.drain(..) {
            self.lent.push((first, Loan::start(background, JobKind::Long, || draft.finish())));
        }
        for (first, loan) in std::mem::take(&mut self.lent) {
            let nth = self.blocks.binary_search_by_key(&first, |block| block.offsets.start);
            match (loan.poll()?, nth) {
                (Some(parts), Ok(nth)) => self.blocks[nth].parts = parts,
                (None, Ok(_)) => self.lent.push((first, loan)),
                (_, Err(_)) => {}
            }
        }
        Ok(())
    }

    /// Returns whether a block went.
    pub fn forget_before(&mut self, offset: u64) -> bool {
        let old = self.blocks.partition_point(|block| block.offsets.end <= offset);
        self.blocks.drain(..old).len() > 0
    }

    pub fn has_rule(&self, rule: &str) -> bool {
        self.rules.contains(rule)
    }

    pub fn block_of(&self, offset: u64) -> Option<&Block> {
        self.blocks.get(self.blocks.partition_point(|block| block.offsets.end <= offset))
    }
}

impl Block {
    /// Its slots that may hold a match. Adds the number of its look-ups to `work`.
    pub fn candidates(&self, filter: &Filter, work: &mut usize) -> Vec<Slot> {
        let in_time = filter.since.is_none_or(|since| since <= self.latest)
            && filter.until.is_none_or(|until| self.earliest < until);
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
        let slots = match (in_time, self.parts.is_empty()) {
            (false, _) => 0,
            (true, true) => Slots::MAX,
            (true, false) => self.parts(filter).map(in_part).fold(0, |all, it| all | it),
        };
        let slot = |nth: usize| {
            let first = self.offsets.start + nth as u64 * SLOT_ALERTS;
            Slot { offsets: first..first + SLOT_ALERTS, tail_bytes: self.tails[nth] as usize }
        };
        (0..BLOCK_SLOTS).filter(|nth| slots >> nth & 1 == 1).map(slot).collect()
    }

    /// How many of its alerts pass, by rule, if that is known without reading them.
    pub fn counts(&self, filter: &Filter) -> Option<impl Iterator<Item = (&str, u64)>> {
        let is_known = !self.parts.is_empty()
            && !filter.looks_inside()
            && filter.passes_time(self.earliest)
            && filter.passes_time(self.latest);
        is_known.then(|| self.parts(filter).map(|(kind, part)| (&*kind.rule, part.alerts.into())))
    }

    fn parts(&self, filter: &Filter) -> impl Iterator<Item = (&Kind, &Part)> {
        let parts = self.parts.iter().map(|part| (&part.kind, part));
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
