//! The way of entries to other schemas and to other owners.

use std::collections::{HashMap, HashSet};

use seine_model::{Addr, Time};
use seine_rows::{Entry as Row, MOST_ITEMS};

use super::entry::{amount_of, points};
use super::key::may_be_digest;
use super::record::{Cursor, WORD_BYTES};
use super::saved::Loose;
use super::{Entry, Family, Key, Schema, Spec, Tables, Window};
use crate::subscriber::host;
use crate::wire::{Buffer, Decoder, Padded, Repr, Texts, Word};

/// A family of another schema.
pub(super) struct Stored {
    pub tables: Vec<StoredTable>,
    pub family: Family,
}

pub(super) struct StoredTable {
    pub identity: u64,
    pub word: u8,
    pub width: u8,
}

impl Tables {
    /// Tables keep their state, also in another window. Those that do not outlive a program keep it only if all tables can.
    pub fn change(&mut self, old: &Schema, new: &Schema, now: Time) {
        let unchanged = HashSet::<u64>::from_iter(new.iter().map(|spec| spec.identity));
        let all_stay = old.iter().all(|it| it.outlives_program || unchanged.contains(&it.identity));
        let may_stay = |spec: &Spec| spec.outlives_program || all_stay;
        let heirs = HashMap::<u64, usize>::from_iter(new.iter().map(|spec| spec.lineage).zip(0..));
        let heir = |spec: &Spec| {
            let is_changed = may_stay(spec) && !unchanged.contains(&spec.identity);
            heirs.get(&spec.lineage).copied().filter(|_| is_changed)
        };
        let changed = || old.iter().filter_map(|spec| Some([spec, &new[heir(spec)?]]));
        // A record takes six times the room of a row, so the keys of a flood stay where they are.
        for specs in changed() {
            self.unpack_if(old, specs[0], now, |row| !is_carried_as_it_lies(row, specs, now));
        }
        let mut carried = Self::new(self.hasher);
        self.for_each_entry(
            old,
            |spec| heir(spec).is_some(),
            now,
            |spec, key, loose, _| {
                if let Some(heir) =
                    heir(spec).filter(|&it| carry(key, loose, [spec, &new[it]], now))
                {
                    carried.insert((new, heir), key, loose, now);
                }
            },
        );
        for [old, new] in changed() {
            let stays_forgettable = old.forget.amount <= new.forget.amount;
            let lifetime = |had| match had < old.lifetime_ns && stays_forgettable {
                true => new.shortest_life(),
                false => new.lifetime_ns,
            };
            self.rows.hand_over([old.identity, new.identity], now, lifetime);
        }
        let stored =
            |schema: &Schema, family: Box<Family>| {
                let tables =
                    schema.specs_of(family.number).map(|&Spec { identity, column, .. }| {
                        StoredTable { identity, word: column.word, width: column.width }
                    });
                Stored { tables: tables.collect(), family: *family }
            };
        let families = Vec::from_iter(self.families.drain(..).flatten().map(|it| stored(old, it)));
        self.adopt(new, families, may_stay);
        for family in carried.families.drain(..).flatten() {
            let heirs = new.families[family.number].tables.iter().copied().map(Some);
            let Stored { tables, family } = stored(new, family);
            self.take_entries(new, family, &Vec::from_iter(tables.into_iter().zip(heirs)));
        }
    }

    /// Takes over the entries and rows of the tables that the schema has too, and that may stay. A family
    /// that the schema has alike is kept as it lies. There must be none yet.
    pub(super) fn adopt(
        &mut self,
        schema: &Schema,
        families: Vec<Stored>,
        may_stay: impl Fn(&Spec) -> bool,
    ) {
        let staying = schema.iter().enumerate().filter(|(_, spec)| may_stay(spec));
        let indexes =
            foldhash::HashMap::from_iter(staying.map(|(index, spec)| (spec.identity, index)));
        let mut others = Vec::new();
        for Stored { tables, mut family } in families {
            let column = |it: &StoredTable| indexes.get(&it.identity).map(|&it| schema[it].column);
            let number = tables.first().and_then(column).map(|it| it.family);
            let is_alike = |(nth, it): (u8, &StoredTable)| {
                column(it).is_some_and(|own| {
                    (Some(own.family), own.nth, own.width) == (number, nth, it.width)
                })
            };
            // A table that joins must have no rows, or keys would have both.
            let has_rows =
                |spec: &Spec| !self.rows.is_empty() && self.rows.memory_bytes_of(spec.identity) > 0;
            match number.filter(|&it| self.family(it).is_none()).map(|it| it as usize) {
                Some(number)
                    if (0..).zip(&tables).all(is_alike)
                        && !schema.specs_of(number).skip(tables.len()).any(has_rows) =>
                {
                    let shape = &schema.families[number];
                    (family.number, family.starts) = (number, shape.starts);
                    family.usage.resize(shape.tables.len(), Default::default());
                    self.set(family);
                }
                _ => others.push(Stored { tables, family }),
            }
        }
        self.claim_rows(schema, may_stay);
        for Stored { tables, family } in others {
            let heirs = Vec::from_iter(tables.iter().map(|it| indexes.get(&it.identity).copied()));
            self.take_entries(schema, family, &Vec::from_iter(tables.into_iter().zip(heirs)));
        }
    }

    /// Moves each entry to the table that is given for it. Blocks stay as they are.
    fn take_entries(
        &mut self,
        schema: &Schema,
        mut family: Family,
        tables: &[(StoredTable, Option<usize>)],
    ) {
        let mut words = Vec::new();
        for chunk in
            family.log.chunks.iter_mut().take_while(|_| tables.iter().any(|it| it.1.is_some()))
        {
            for offset in Vec::from_iter(chunk.offsets()) {
                let (head, key) =
                    (chunk.record(offset).head, self.hasher.key(chunk.record(offset).key()));
                let (epoch, end) = (chunk.epoch, chunk.end);
                let mut cursor = (u32::MAX, Cursor::NONE);
                for (old, heir) in tables.iter().filter(|it| head.word_set() >> it.0.word & 1 != 0)
                {
                    let first = chunk.record(offset).word(old.word);
                    let Some(spec) = heir.map(|it| &schema[it]).filter(|_| first != 0) else {
                        continue;
                    };
                    if cursor.0 != spec.column.family {
                        cursor =
                            (spec.column.family, self.open(schema, spec.column.family, &key, end));
                    }
                    let own = &mut chunk.bytes_mut()[offset as usize + head.offset_of(old.word)..];
                    words.clear();
                    words.extend_from_slice(&own[..WORD_BYTES * usize::from(old.width)]);
                    if points(first) {
                        own[..WORD_BYTES].fill(0);
                    }
                    // SAFETY: the cursor is the key's latest, and the old word no longer owns its block.
                    unsafe {
                        if !cursor.1.has(spec.column.word) {
                            self.widen(
                                (&key, &mut cursor.1),
                                (schema, spec.column.family),
                                spec.column.words(),
                                end,
                            );
                        }
                        Entry::new(&cursor.1, spec, end).take_over(&mut words, epoch);
                    }
                }
            }
        }
    }

    /// Hands each entry of the chosen tables to the part that `part_of` picks for the word that routes its
    /// key. Where that is not known, all parts get it, and those that are never asked for it let it expire.
    pub fn split(
        mut self,
        (schema, is_chosen): (&Schema, impl Fn(&Spec) -> bool),
        (parts, now): (usize, Time),
        part_of: impl Fn((Repr, Word), bool, &Texts) -> usize,
    ) -> Vec<Self> {
        let (mut parts, mut texts) =
            (Vec::from_iter((0..parts).map(|_| Self::new(self.hasher))), Texts::default());
        for spec in schema.iter().filter(|spec| is_chosen(spec)) {
            self.unpack_if(schema, spec, now, |_| true);
        }
        self.for_each_entry(schema, is_chosen, now, |spec, key, loose, end| {
            texts.clear();
            let route = route_of(key.bytes(), spec, &mut texts);
            let chosen = route.map(|value| part_of(value, spec.spreads_hosts, &texts));
            let table =
                schema.families[spec.column.family as usize].tables[usize::from(spec.column.nth)];
            for part in chosen.map_or(0..parts.len(), |part| part..part + 1) {
                parts[part].insert((schema, table), key, loose, end);
            }
        });
        parts
    }

    /// Of the chosen tables' records. Each comes with the end of its chunk.
    fn for_each_entry(
        &mut self,
        schema: &Schema,
        is_chosen: impl Fn(&Spec) -> bool,
        now: Time,
        mut visit: impl FnMut(&Spec, &Key, &mut Loose, Time),
    ) {
        let mut loose = Loose::default();
        for spec in schema.iter().filter(|spec| is_chosen(spec)) {
            let Some(Some(family)) = self.families.get_mut(spec.column.family as usize) else {
                continue;
            };
            for chunk in family.log.chunks.iter() {
                for offset in chunk.offsets() {
                    let cursor = Cursor::at(chunk, offset, family.usage.as_mut_ptr());
                    if cursor.has(spec.column.word) {
                        // SAFETY: the record has the entry.
                        loose.read(&unsafe { Entry::new(&cursor, spec, now) });
                        visit(
                            spec,
                            &self.hasher.key(chunk.record(offset).key()),
                            &mut loose,
                            chunk.end,
                        );
                    }
                }
            }
        }
    }

    /// Gives a record again to each key that has such a row.
    fn unpack_if(
        &mut self,
        schema: &Schema,
        spec: &Spec,
        now: Time,
        is_meant: impl Fn(&Row) -> bool,
    ) {
        if self.family(spec.column.family).is_none_or(|it| it.packed >> spec.column.word & 1 == 0) {
            return;
        }
        let (mut keys, mut lens, mut start) = (Buffer::default(), Vec::new(), 0);
        self.rows.for_each(|entry| {
            if entry.key.table == spec.identity && is_meant(&entry) {
                keys.extend(entry.key.bytes);
                lens.push(entry.key.bytes.len() as u8);
            }
        });
        for len in lens.into_iter().map(usize::from) {
            let key = self.hasher.key(Padded { len, ..keys.since(start) });
            self.open(schema, spec.column.family, &key, now);
            start += len;
        }
    }
}

/// Whether a row that is handed over gives what [`carry`] would, whatever other rows its key has.
fn is_carried_as_it_lies(row: &Row, [old, new]: [&Spec; 2], now: Time) -> bool {
    let has_expired = !Window::at(now, row.lifetime).holds(row.time);
    let may_be_forgotten = old.forgets(row.time, || 0, now);
    let weight = if old.kind.holds_amounts() { amount_of(row.item) } else { 1 };
    let may_be_cut = new.keep < old.keep && weight.saturating_mul(MOST_ITEMS as u64) > new.keep;
    has_expired || old.spreads_hosts == new.spreads_hosts && !may_be_forgotten && !may_be_cut
}

/// Leaves what an entry holds at `now` under the old table, and returns whether the new one gets that.
/// What has expired by then must not come back in a wider window, or answers would depend on when memory
/// was freed. A key that now belongs to another partition starts afresh there, and so it must in the reference.
fn carry(key: &Key, loose: &mut Loose, [old, new]: [&Spec; 2], now: Time) -> bool {
    let route = || route_of(key.bytes(), old, &mut Texts::default());
    let stays = old.spreads_hosts == new.spreads_hosts
        || route().is_some_and(|(_, word)| Addr(host(word)).is_v4());
    loose.items.retain(|&(time, ..)| old.window(now).holds(time));
    let sum = || loose.iter().map(|(_, item)| u128::from(amount_of(item.bytes()))).sum();
    stays && loose.items.last().is_some_and(|newest| !old.forgets(newest.0, sum, now))
}

fn route_of(key: &[u8], spec: &Spec, texts: &mut Texts) -> Option<(Repr, Word)> {
    let (route, mut rest) = (spec.route.filter(|_| !may_be_digest(key))?, Decoder(key));
    spec.key[..route].iter().try_for_each(|&repr| rest.word(repr).map(drop)).ok()?;
    Some((spec.key[route], rest.value(spec.key[route], texts).ok()?))
}
