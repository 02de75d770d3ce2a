//! All tables of one runtime, and the rows that they share.

use std::ops::Range;

use seine_model::{SECOND, Time, prefetch, prefetch_whole};

use super::record::{Cursor, WORD_BYTES};
use super::saved::Loose;
use super::shelves::{Shelves, Stems, row_key};
use super::{Entry, Family, Key, KeyHasher, Schema, Spec};

/// All rows are swept in this time.
const LAP: Time = 8 * SECOND;
/// About what a key and its place in the index take.
const KEY_BYTES: usize = 20;

/// It must always be used with the same schema, until it [changes](Self::change) to another.
pub struct Tables {
    /// Those of the schema's that hold something.
    pub(super) families: Vec<Option<Box<Family>>>,
    pub hasher: KeyHasher,
    /// They know a table by its identity. A key that has a record has no rows in any table of that family.
    pub rows: Shelves,
    swept_at: Time,
}

impl Tables {
    pub fn new(hasher: KeyHasher) -> Self {
        Self { families: Vec::new(), hasher, rows: Shelves::new(hasher.seed), swept_at: 0 }
    }

    #[inline(always)]
    pub fn family(&self, number: u32) -> Option<&Family> {
        self.families.get(number as usize)?.as_deref()
    }

    /// The first step to any family.
    #[inline]
    pub fn prefetch(&self) {
        /// Beyond them, most would be fetched in vain.
        const MOST_LINES: usize = 32;
        self.families
            .iter()
            .step_by(64 / size_of::<usize>())
            .take(MOST_LINES)
            .for_each(|it| prefetch(it));
    }

    #[inline(always)]
    pub fn family_mut(&mut self, number: u32) -> Option<&mut Family> {
        self.families.get_mut(number as usize)?.as_deref_mut()
    }

    #[inline(always)]
    pub(super) fn family_or_new(&mut self, schema: &Schema, number: usize) -> &mut Family {
        if self.family(number as u32).is_none() {
            self.set(Family::new(number, schema.families[number].starts, self.hasher));
        }
        self.families[number].as_deref_mut().expect("it was just added")
    }

    #[cold]
    pub(super) fn set(&mut self, family: Family) {
        let number = family.number;
        self.families.resize_with(self.families.len().max(number + 1), || None);
        self.families[number] = Some(Box::new(family));
    }

    /// Finds a key's record in a family. If its entries were packed, they get one again.
    pub fn open(&mut self, schema: &Schema, family: u32, key: &Key, now: Time) -> Cursor {
        let mut cursor = Cursor::NONE;
        self.open_at(&mut cursor, (schema, family), key, now);
        cursor
    }

    /// The same for a cursor that has no record. Returns false if the family holds nothing.
    #[inline(always)]
    pub fn open_at(
        &mut self,
        cursor: &mut Cursor,
        (schema, family): (&Schema, u32),
        key: &Key,
        now: Time,
    ) -> bool {
        let Some(Some(family)) = self.families.get_mut(family as usize) else { return false };
        if !family.find(key, cursor) && family.packed != 0 {
            *cursor = unpack((family, &mut self.rows), schema, key, now);
        }
        true
    }

    /// Gives the key a record with these words. Any other cursor of that key then no longer holds.
    ///
    /// # Safety
    /// The cursor must be the key's in this family, and still hold. The words must be whole entries.
    #[inline(always)]
    pub unsafe fn widen(
        &mut self,
        key: (&Key, &mut Cursor),
        (schema, family): (&Schema, u32),
        words: Range<u8>,
        now: Time,
    ) {
        self.family_or_new(schema, family as usize).widen(key, (schema, words), now);
    }

    /// Works on one entry. Gives `None` if the key lacks it, unless the work `adds`.
    pub fn with_entry<T>(
        &mut self,
        (schema, table): (&Schema, usize),
        (key, adds): (&Key, bool),
        now: Time,
        work: impl FnOnce(Entry) -> T,
    ) -> Option<T> {
        let spec = &schema[table];
        let mut cursor = self.open(schema, spec.column.family, key, now);
        // SAFETY: the cursor is new, and the tables are borrowed.
        unsafe {
            if !cursor.has(spec.column.word) {
                adds.then(|| {
                    self.widen(
                        (key, &mut cursor),
                        (schema, spec.column.family),
                        spec.column.words(),
                        now,
                    )
                })?;
            }
            Some(work(Entry::new(&cursor, spec, now)))
        }
    }

    pub(super) fn insert(&mut self, table: (&Schema, usize), key: &Key, loose: &Loose, now: Time) {
        if !loose.is_empty() {
            self.with_entry(table, (key, true), now, |entry| loose.restore(entry));
        }
    }

    /// Gives each table its rows, and drops those of any that is not among the ones that `stay`.
    pub(super) fn claim_rows(&mut self, schema: &Schema, stays: impl Fn(&Spec) -> bool) {
        self.families.iter_mut().flatten().for_each(|family| family.packed = 0);
        if self.rows.is_empty() {
            return;
        }
        let staying = schema.iter().filter(|spec| stays(spec));
        self.rows.retain_tables(|identity| staying.clone().any(|spec| spec.identity == identity));
        for spec in staying {
            if self.rows.have_table(spec.identity) {
                self.family_or_new(schema, spec.column.family as usize).packed |=
                    1 << spec.column.word;
            }
        }
    }

    /// Empties the families of these tables.
    pub fn drop_families(&mut self, schema: &Schema, goes: impl Fn(usize) -> bool) {
        let goes = |number: usize| goes(schema.families[number].tables[0]);
        self.families.iter_mut().for_each(|place| _ = place.take_if(|it| goes(it.number)));
        self.claim_rows(schema, |spec| !goes(spec.column.family as usize));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Family> {
        self.families.iter().flatten().map(Box::as_ref)
    }

    pub fn memory_bytes(&self) -> usize {
        self.iter().map(Family::memory_bytes).sum::<usize>() + self.rows.memory_bytes()
    }

    /// Each table that holds something, with its share of the memory. Those of one family are together.
    pub fn memory_by_table(&self, schema: &Schema) -> impl Iterator<Item = (usize, usize)> {
        self.iter().flat_map(move |family| {
            let tables = schema.families[family.number].tables.iter().zip(&family.usage);
            let tables = tables.map(|(&table, usage)| {
                let words = WORD_BYTES * usize::from(schema[table].column.width);
                (table, usage.heap_bytes, (usage.entries * (words + KEY_BYTES)) as u128)
            });
            let all = tables.clone().map(|(.., weight)| weight).sum::<u128>().max(1);
            tables.filter_map(move |(table, heap_bytes, weight)| {
                let Spec { identity, column, .. } = schema[table];
                let is_packed = family.packed >> column.word & 1 != 0;
                let packed = if is_packed { self.rows.memory_bytes_of(identity) } else { 0 };
                let own =
                    (weight > 0).then(|| (family.own_bytes() as u128 * weight / all) as usize);
                own.or(is_packed.then_some(0)).map(|own| (table, own + heap_bytes + packed))
            })
        })
    }

    /// Returns false if some family has more to free.
    pub fn sweep(&mut self, schema: &Schema, now: Time) -> bool {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.swept_at, now));
        self.rows.sweep(now, elapsed as f64 / LAP as f64);
        // Few have anything to free, so most of the time would go in waiting for one after another.
        self.iter().for_each(prefetch_whole);
        self.iter().for_each(Family::prefetch_for_sweep);
        let mut is_done = true;
        for place in &mut self.families {
            place.take_if(|family| {
                is_done &= family.sweep(schema, now) && family.pack(&mut self.rows, schema, now);
                family.is_empty()
            });
        }
        is_done
    }
}

/// The key has no record.
#[inline(never)]
fn unpack(
    (family, rows): (&mut Family, &mut Shelves),
    schema: &Schema,
    key: &Key,
    now: Time,
) -> Cursor {
    let mut cursor = Cursor::NONE;
    if !Stems::of(key.bytes()).is_some_and(|stems| rows.have(stems)) {
        return cursor;
    }
    for spec in schema.specs_at(family.number, family.packed) {
        let Some(packed) = row_key(spec.identity, key.bytes()) else { break };
        let mut loose = None;
        rows.take(packed, |it| loose.get_or_insert_with(Loose::default).push(it.time, it.item));
        if let Some(loose) = loose {
            family.widen((key, &mut cursor), (schema, spec.column.words()), now);
            // SAFETY: the record has just been given the entry.
            loose.restore(unsafe { Entry::new(&cursor, spec, now) });
        }
    }
    cursor
}
