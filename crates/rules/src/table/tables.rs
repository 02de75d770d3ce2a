//! All tables of one runtime, and the rows that they share.

use seine_model::{SECOND, Time};

use super::saved::Loose;
use super::shelves::{Shelves, row_key};
use super::{Entry, Key, KeyHasher, Spec, Table};
use crate::wire::{Buffer, Padded};

/// All rows are swept in this time.
const LAP: Time = 8 * SECOND;

/// Those of the program's tables that hold something.
pub struct Tables {
    all: Vec<Option<Box<Table>>>,
    pub hasher: KeyHasher,
    /// They know a table by its identity. A key is never both here and in its table's log.
    pub rows: Shelves,
    swept_at: Time,
}

impl Tables {
    pub fn new(hasher: KeyHasher) -> Self {
        Self { all: Vec::new(), hasher, rows: Shelves::new(hasher.seed), swept_at: 0 }
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&Table> {
        self.all.get(index)?.as_deref()
    }

    /// One that [has rows](Table::has_rows) must [`unpack`](Self::unpack) a key before it is used.
    #[inline(always)]
    pub fn get_or_add(&mut self, index: usize) -> &mut Table {
        if self.get(index).is_none() {
            self.set(index, Table::new(self.hasher));
        }
        self.all[index].as_deref_mut().expect("it was just added")
    }

    pub fn entry<'a>(
        &'a mut self,
        index: usize,
        key: &'a Key<'a>,
        spec: &'a Spec,
        now: Time,
    ) -> Entry<'a> {
        self.unpack(index, key, spec, now);
        Entry::new(self.get_or_add(index), key, spec, now)
    }

    /// Gives a key its record back, if it was packed.
    #[inline(never)]
    pub fn unpack(&mut self, index: usize, key: &Key, spec: &Spec, now: Time) {
        let mut loose = None;
        if let Some(packed) = row_key(spec.identity, key.bytes.bytes()) {
            self.rows.take(packed, |entry| {
                loose.get_or_insert_with(Loose::default).push(entry.time, entry.item);
            });
        }
        if let Some(loose) = loose {
            self.get_or_add(index).insert(spec, key.bytes, &loose, now);
        }
    }

    /// The same for all keys of some tables.
    pub fn unpack_all(&mut self, specs: &[Spec], is_chosen: impl Fn(&Spec) -> bool, now: Time) {
        for (index, spec) in specs.iter().enumerate() {
            if !(self.get(index).is_some_and(Table::has_rows) && is_chosen(spec)) {
                continue;
            }
            let (mut keys, mut lens) = (Buffer::default(), Vec::new());
            self.rows.for_each(|entry| {
                if entry.key.table == spec.identity {
                    keys.extend(entry.key.bytes);
                    lens.push(entry.key.bytes.len() as u8);
                }
            });
            let mut start = 0;
            for len in lens.into_iter().map(usize::from) {
                let key = self.hasher.key(Padded { len, ..keys.since(start) });
                self.unpack(index, &key, spec, now);
                start += len;
            }
        }
    }

    #[cold]
    pub fn set(&mut self, index: usize, table: Table) {
        self.all.resize_with(self.all.len().max(index + 1), || None);
        self.all[index] = Some(Box::new(table));
    }

    /// The rows stay, until [`Self::claim_rows`].
    pub fn take_all(&mut self) -> Vec<Option<Box<Table>>> {
        std::mem::take(&mut self.all)
    }

    /// Gives each table its rows, and drops those of any other.
    pub fn claim_rows(&mut self, specs: &[Spec]) {
        let present = Vec::from_iter(self.iter().map(|(index, _)| specs[index].identity));
        self.rows.retain_tables(|identity| present.contains(&identity));
        for (place, spec) in self.all.iter_mut().zip(specs) {
            let has_rows = || self.rows.memory_bytes_of(spec.identity) > 0;
            place.iter_mut().for_each(|table| table.has_rows = has_rows());
        }
    }

    pub fn retain(&mut self, specs: &[Spec], stays: impl Fn(usize) -> bool) {
        (0..).zip(&mut self.all).for_each(|(index, place)| _ = place.take_if(|_| !stays(index)));
        self.claim_rows(specs);
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Table)> {
        self.all.iter().enumerate().filter_map(|(index, table)| Some((index, table.as_deref()?)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.iter().map(|(_, table)| table.memory_bytes()).sum::<usize>() + self.rows.memory_bytes()
    }

    /// Returns false if some table has more to free.
    pub fn sweep(&mut self, specs: &[Spec], now: Time) -> bool {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.swept_at, now));
        self.rows.sweep(now, elapsed as f64 / LAP as f64);
        let mut is_done = true;
        for (place, spec) in self.all.iter_mut().zip(specs) {
            place.take_if(|table| {
                is_done &= table.sweep(spec, now) && table.pack(&mut self.rows, spec, now);
                table.is_empty()
            });
        }
        is_done
    }
}
