//! Hands a family's short records over to the [`Shelves`], where many of them are alike.

use seine_model::Time;
use seine_rows::{MOST_ITEMS, PUTS_AHEAD, Packing, SAMPLED};

use super::entry::amount_of;
use super::record::Cursor;
use super::saved::Loose;
use super::shelves::{Shelves, Stems, row_key};
use super::{Entry, Family, Schema, Spec};

/// Few in tests, so that they meet it.
const LEAST_KEYS: usize = if cfg!(test) { 2 } else { Packing::LEAST_KEYS };
/// One sweep reads so many records, and so many more for each that is new since the last. So its pause
/// is in proportion to the updates before it, and packing still overtakes any flood.
const STEP_RECORDS: usize = if cfg!(test) { 8 } else { 8_192 };
const READ_PER_NEW_RECORD: usize = 3;
/// A table with entries in fewer than one of so many records learns no type, of which there are few.
const RARE: usize = 8;

impl Family {
    /// Returns false if it has more to pack than one sweep may.
    pub(super) fn pack(&mut self, rows: &mut Shelves, schema: &Schema, now: Time) -> bool {
        if self.to_pack == 0 && self.packing.is_due(self.log.records, LEAST_KEYS, &mut rows.onset) {
            (self.to_pack, self.packing.kept) = (self.log.chunks.len(), self.log.records);
        }
        if self.to_pack > 0 && (self.log.records == 0 || !self.is_alike(rows, schema, now)) {
            self.to_pack = 0;
        }
        let new = self.log.records.saturating_sub(self.packing.kept);
        let (mut to_read, mut loose) = (STEP_RECORDS + READ_PER_NEW_RECORD * new, None);
        while self.to_pack > 0 && to_read > 0 {
            self.to_pack -= 1;
            let Some(chunk) = self.pop_if(|_| true) else { continue };
            to_read = to_read.saturating_sub(chunk.records as usize);
            let stems = Vec::from_iter(chunk.records().map(|it| Stems::of(it.key().bytes())));
            let stems = |ahead| stems.iter().skip(ahead).copied();
            let (mut far, mut near) = (stems(2 * PUTS_AHEAD), stems(PUTS_AHEAD));
            let (number, loose) = (self.number, loose.get_or_insert_with(Loose::default));
            self.keep_living(&chunk, schema, now, |key, cursor| {
                rows.prefetch(far.next().flatten(), near.next().flatten());
                let specs = || schema.specs_at(number, cursor.word_set());
                put_all(rows, (key, cursor), specs, (loose, now))
            });
            self.packing.kept = self.log.records;
        }
        if self.to_pack == 0 {
            self.fit_index();
        }
        self.packed = 0;
        for spec in schema.specs_of(self.number).take_while(|_| !rows.is_empty()) {
            self.packed |= u64::from(rows.have_table(spec.identity)) << spec.column.word;
        }
        self.to_pack == 0
    }

    fn is_alike(&mut self, rows: &mut Shelves, schema: &Schema, now: Time) -> bool {
        let usage = self.usage.as_mut_ptr();
        let chunks = self.log.chunks.iter().step_by(self.log.chunks.len().div_ceil(SAMPLED));
        let step =
            chunks.clone().map(|chunk| chunk.records as usize).sum::<usize>().div_ceil(SAMPLED);
        let records = chunks.flat_map(|chunk| chunk.offsets().map(move |offset| (chunk, offset)));
        let records = Vec::from_iter(records.step_by(step.max(1)));
        let mut is_alike = false;
        for spec in schema.specs_of(self.number) {
            let (mut held, mut items) = (0, Vec::new());
            for &(chunk, offset) in &records {
                let cursor = Cursor::at(chunk, offset, usage);
                // SAFETY: the record has the entry.
                let entry =
                    cursor.has(spec.column.word).then(|| unsafe { Entry::new(&cursor, spec, now) });
                if let Some(entry) = entry.filter(|entry| entry.items() != Some(0)) {
                    held += 1;
                    items.extend(
                        is_short(&entry)
                            .then(|| (chunk.record(offset).key().bytes(), Loose::of(&entry))),
                    );
                }
            }
            let sample = items.iter().filter_map(|(key, loose)| {
                let (key, (time, item)) = (row_key(spec.identity, key)?, loose.iter().next()?);
                Some(row_entry(key, (time, item.bytes()), loose.items.len() == 1, spec))
            });
            let is_rare = held * RARE < records.len();
            let sampled = if is_rare { records.len() } else { held };
            is_alike |= rows.learn(spec.identity, sample.collect(), sampled) && !is_rare;
        }
        is_alike
    }
}

fn is_short(entry: &Entry) -> bool {
    entry.items().is_some_and(|items| items <= MOST_ITEMS)
}

/// Packs and empties all of a record's entries, or else none.
#[inline(always)]
fn put_all<'a, I: Iterator<Item = &'a Spec>>(
    rows: &mut Shelves,
    (key, cursor): (&[u8], &Cursor),
    specs: impl Fn() -> I,
    (loose, now): (&mut Loose, Time),
) -> bool {
    // SAFETY: the record has these entries, and each is used alone.
    let entries = || specs().map(|spec| unsafe { Entry::new(cursor, spec, now) });
    let Some(stemmed) = row_key(0, key) else { return false };
    let key_in = |spec: &Spec| seine_rows::Key { table: spec.identity, ..stemmed };
    for (nth, entry) in entries().enumerate() {
        let (key, spec) = (key_in(entry.spec), entry.spec);
        let is_put = match (entry.lone_item(), entry.items()) {
            (Some(item), _) => rows.put(std::iter::once(row_entry(key, item, true, spec))),
            (_, Some(0)) => true,
            (_, Some(items @ ..=MOST_ITEMS)) => {
                loose.read(&entry);
                rows.put(
                    loose
                        .iter()
                        .map(|(time, it)| row_entry(key, (time, it.bytes()), items == 1, spec)),
                )
            }
            _ => false,
        };
        if !is_put {
            specs().take(nth).for_each(|spec| rows.take(key_in(spec), |_| {}));
            return false;
        }
    }
    entries().for_each(|mut entry| entry.clear());
    true
}

#[inline(always)]
fn row_entry<'a>(
    key: seine_rows::Key<'a>,
    (time, item): (Time, &'a [u8]),
    is_alone: bool,
    spec: &Spec,
) -> seine_rows::Entry<'a> {
    // Several amounts are forgotten together, which their entry sees when it is back.
    let most = spec.forget.amount;
    let is_forgettable = is_alone && most > 0 && (1..=most).contains(&amount_of(item));
    let lifetime = if is_forgettable { spec.shortest_life() } else { spec.lifetime_ns };
    seine_rows::Entry { key, item, time, lifetime }
}
