//! Flows in slots that do not move, behind an index that can be loaded ahead.

use std::ops::{Index, IndexMut};

use seine_model::{Wide, folded_multiply, prefetch, split_mix};

use crate::flow::{Flow, bit};
use crate::text::Texts;

pub type Slot = u32;

const LEAST_PLACES: usize = 16;
/// A smaller table is never rebuilt.
const LEAST_SPARSE_SLOTS: usize = 256;
const SPENT_TEXT_BYTES_PER_FLOW: usize = 8;

pub struct Table {
    pub secret: u64,
    seeds: [u64; 5],
    /// Probed in a line. A place holds a hash above one more than a slot, or else 0.
    index: Vec<u64>,
    flows: Vec<Flow>,
    free: Vec<Slot>,
    pub texts: Texts,
    /// Of those that flows still have, which change only through [`Self::edit`].
    pub text_bytes: usize,
}

impl Table {
    pub fn new(secret: u64) -> Self {
        let (index, flows, free) = (vec![0; LEAST_PLACES], Vec::new(), Vec::new());
        let (seeds, texts) = (split_mix(!secret), Texts::default());
        Self { secret, seeds, index, flows, free, texts, text_bytes: 0 }
    }

    #[inline(always)]
    pub fn hash(&self, &Wide { low, high, ports, zone, proto }: &Wide) -> u64 {
        let [a, b, c, d, e] = self.seeds;
        let of =
            |end: u128, [x, y]: [u64; 2]| folded_multiply(end as u64 ^ x, (end >> 64) as u64 ^ y);
        let rest = u64::from(ports) << 32 | u64::from(zone);
        folded_multiply(of(low, [a, b]) ^ rest ^ e, of(high, [c, d]) ^ u64::from(proto))
    }

    #[inline(always)]
    fn mask(&self) -> usize {
        self.index.len() - 1
    }

    /// Gives the key's hash.
    #[inline(always)]
    pub fn prefetch_index(&self, key: &Wide) -> u32 {
        let hash = self.hash(key) as u32;
        prefetch(self.index.as_ptr().wrapping_add(hash as usize & self.mask()));
        hash
    }

    /// The first slot with this hash that passes a test, or else the empty place that ends the search.
    #[inline(always)]
    fn probe(&self, hash: u32, is_it: impl Fn(Slot) -> bool) -> Result<(Slot, usize), usize> {
        let mut at = hash as usize;
        loop {
            at &= self.mask();
            match self.index[at] {
                0 => return Err(at),
                held if (held >> 32) as u32 == hash && is_it(held as u32 - 1) => {
                    return Ok((held as u32 - 1, at));
                }
                _ => at += 1,
            }
        }
    }

    #[inline(always)]
    pub fn prefetch_flow_of(&self, hash: u32) {
        self.probe(hash, |_| true).into_iter().for_each(|(slot, _)| self.prefetch(slot));
    }

    #[inline(always)]
    pub fn prefetch(&self, slot: Slot) {
        let start = self.flows.as_ptr().wrapping_add(slot as usize).cast::<u8>();
        prefetch(start);
        prefetch(start.wrapping_add(64));
    }

    pub fn find(&self, key: &Wide) -> Option<Slot> {
        self.probe(self.hash(key) as u32, |slot| self[slot].key == *key).ok().map(|it| it.0)
    }

    #[inline(always)]
    pub fn find_or_add(&mut self, key: &Wide, hash: u32) -> Slot {
        match self.probe(hash, |slot| self[slot].key == *key) {
            Ok((slot, _)) => slot,
            Err(at) => self.add_blank(key, hash, at),
        }
    }

    #[inline(never)]
    fn add_blank(&mut self, key: &Wide, hash: u32, at: usize) -> Slot {
        let slot = self.add_apart(Flow::blank(*key));
        self.index[at] = u64::from(hash) << 32 | u64::from(slot + 1);
        if self.len() * 2 > self.index.len() {
            self.grow();
        }
        slot
    }

    /// No key leads to it.
    #[inline(always)]
    pub fn add_apart(&mut self, flow: Flow) -> Slot {
        self.text_bytes += flow.text.len();
        let Some(slot) = self.free.pop() else {
            self.flows.push(flow);
            return self.flows.len() as Slot - 1;
        };
        self.free.iter().rev().nth(3).into_iter().for_each(|&later| self.prefetch(later));
        self[slot] = flow;
        slot
    }

    pub fn adopt(&mut self, flow: Flow) -> Slot {
        if flow.has(bit::APART) {
            return self.add_apart(flow);
        }
        let slot = self.find_or_add(&flow.key, self.hash(&flow.key) as u32);
        self.edit(slot, |blank, _| *blank = flow);
        slot
    }

    #[inline(always)]
    pub fn edit<T>(&mut self, slot: Slot, edit: impl FnOnce(&mut Flow, &mut Texts) -> T) -> T {
        let flow = &mut self.flows[slot as usize];
        self.text_bytes -= flow.text.len();
        let outcome = edit(flow, &mut self.texts);
        self.text_bytes += flow.text.len();
        outcome
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![0; 2 * self.index.len()];
        for held in std::mem::replace(&mut self.index, larger).into_iter().filter(|it| *it != 0) {
            let at = self.probe((held >> 32) as u32, |_| false).expect_err("it finds none");
            self.index[at] = held;
        }
    }

    /// Takes one that is blank, and on no wheel.
    #[inline]
    pub fn remove(&mut self, slot: Slot, hash: u32) {
        self.free.push(slot);
        let Ok((_, mut hole)) = self.probe(hash, |it| it == slot) else { return };
        let (mask, mut at) = (self.mask(), hole);
        loop {
            at = (at + 1) & mask;
            let held = self.index[at];
            if held == 0 {
                return self.index[hole] = 0;
            }
            let from_home = at.wrapping_sub((held >> 32) as usize) & mask;
            if from_home >= at.wrapping_sub(hole) & mask {
                (self.index[hole], hole) = (held, at);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.flows.len() - self.free.len()
    }

    pub fn is_sparse(&self) -> bool {
        self.flows.len() >= LEAST_SPARSE_SLOTS && self.len() < self.flows.len() / 4
    }

    /// Each that is on the wheel. Between bursts that is all of them.
    pub fn iter(&self) -> impl Iterator<Item = &Flow> {
        self.flows.iter().filter(|flow| flow.armed != 0)
    }

    pub fn edit_each(&mut self, mut edit: impl FnMut(&mut Flow, &mut Texts)) {
        for slot in 0..self.flows.len() as Slot {
            if self[slot].armed != 0 {
                self.edit(slot, &mut edit);
            }
        }
    }

    /// Drops the texts that no flow has, once they are enough to pay for that.
    pub fn sweep_texts(&mut self) {
        if self.texts.len() > 2 * self.text_bytes + SPENT_TEXT_BYTES_PER_FLOW * self.len() {
            let old = std::mem::take(&mut self.texts);
            for flow in self.flows.iter_mut().filter(|flow| !flow.text.is_empty()) {
                flow.text = self.texts.add_copy(&old, flow.text);
            }
        }
    }

    /// It keeps their texts.
    pub fn take_all(&mut self) -> impl Iterator<Item = Flow> + use<> {
        let old = std::mem::replace(self, Self::new(self.secret));
        self.texts = old.texts;
        old.flows.into_iter().filter(|flow| flow.armed != 0)
    }

    /// Room that no flow has had yet is not resident.
    pub fn memory_bytes(&self) -> usize {
        let slots = size_of_val(&self.flows[..]) + size_of_val(&self.free[..]);
        slots + size_of_val(&self.index[..]) + self.texts.len()
    }
}

impl Index<Slot> for Table {
    type Output = Flow;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &Flow {
        &self.flows[slot as usize]
    }
}

impl IndexMut<Slot> for Table {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut Flow {
        &mut self.flows[slot as usize]
    }
}
