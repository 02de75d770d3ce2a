//! Rows as bytes, and their way to other owners. All of them come back through the code that rules
//! write with, so damaged bytes can give wrong items, but no unsound table.
//!
//! After the counts of rows and of their bytes in memory, a row is its key and its cells. A cell is
//! its column and the count of its items, each of which has a step in time and its bytes.

use seine_model::{Time, put_varint};

use super::cell::{Amount, HEAD_BYTES, Items};
use super::key::{MAX_KEY_BYTES, may_be_digest};
use super::{Column, Entry, Group, Row, Rows, Spec, Window};
use crate::wire::{Buffer, Decoder, Padded, Repr, StateError, Texts, put_bytes};

/// The two low bits of a saved column: whether another cell follows, and whether it has one item.
const MORE: u64 = 1;
const SINGLE: u64 = 2;

/// What takes over the cells of an earlier table's column.
#[derive(Clone, Copy)]
pub struct Successor<'a> {
    pub spec: &'a Spec,
    pub column: Column,
    pub earlier_group: Group,
}

/// A cell's items, on their way into a row.
#[derive(Default)]
struct Loose {
    bytes: Buffer,
    /// Each one's time, start and length.
    items: Vec<(Time, usize, usize)>,
}

impl Loose {
    fn clear(&mut self) {
        self.bytes.truncate(0);
        self.items.clear();
    }

    #[inline]
    fn push(&mut self, time: Time, item: &[u8]) {
        self.items.push((time, self.bytes.len(), item.len()));
        self.bytes.extend(item);
    }
}

impl Rows {
    /// Leaves out what has expired at `now`.
    pub fn save(&self, now: Time, out: &mut Vec<u8>) {
        let (counts_at, mut rows, mut bytes) = (out.len(), 0_u64, 0_u64);
        out.extend([0; 16]);
        let mut buffer = Buffer::default();
        for (segment, _) in &self.segments {
            for (key, cells) in segment.rows() {
                let (start, mut last_cell) = (buffer.len(), None);
                buffer.text(key);
                for (items, window) in cells.filter_map(|it| Some((it, self.window_of(it, now)?))) {
                    last_cell.inspect(|&at| buffer.bytes_mut()[at] |= MORE as u8);
                    last_cell = Some(buffer.len());
                    bytes += items.head.cell_bytes() as u64;
                    self.save_cell(items, window, now, &mut buffer);
                }
                match last_cell {
                    Some(_) => {
                        (rows, bytes) = (rows + 1, bytes + (HEAD_BYTES + key.len + 2) as u64)
                    }
                    None => buffer.truncate(start),
                }
            }
            out.extend_from_slice(buffer.since(0).bytes());
            buffer.truncate(0);
        }
        out[counts_at..][..16].copy_from_slice([rows, bytes].map(u64::to_le_bytes).as_flattened());
    }

    #[inline(always)]
    fn save_cell(&self, items: Items, window: Window, now: Time, out: &mut Buffer) {
        let (column, mut previous) = (u64::from(items.head.column()) << 2, now);
        if items.head.is_long() {
            let (mut count, mut bytes) = (0_u64, Vec::new());
            self.longs.get(items.number(0)).for_each(|time, item| {
                let step = time.wrapping_sub(std::mem::replace(&mut previous, time)) as i64;
                put_varint(&mut bytes, (step << 1 ^ step >> 63) as u64);
                put_bytes(&mut bytes, item);
                count += 1;
            });
            [column, count].into_iter().for_each(|number| out.varint(number));
            return out.extend(&bytes);
        }
        let live = items.expired(window)..items.head.count();
        match live.len() {
            1 => out.varint(column | SINGLE),
            count => [column, count as u64].into_iter().for_each(|number| out.varint(number)),
        }
        for nth in live {
            let time = items.time(nth);
            out.int(time.wrapping_sub(std::mem::replace(&mut previous, time)) as i64);
            out.text(items.item(nth));
        }
    }

    /// `successors` has an entry for each saved column.
    pub fn load(
        &mut self,
        saved: &mut Decoder,
        now: Time,
        successors: &[Option<Successor>],
    ) -> Result<(), StateError> {
        let [rows, bytes] = [saved.array()?, saved.array()?].map(u64::from_le_bytes);
        let most = saved.0.len() as u64;
        self.reserve(rows.min(most / 4) as usize, bytes.min(8 * most) as usize, now);
        let (mut key, mut loose) = (Buffer::default(), Loose::default());
        for _ in 0..rows {
            key.truncate(0);
            let bytes = Some(saved.bytes()?).filter(|key| key.len() <= MAX_KEY_BYTES);
            key.extend(bytes.ok_or(StateError::Malformed)?);
            let key = self.hasher.key(key.since(0));
            let (mut row, mut head) = (self.find(key), MORE);
            while head & MORE != 0 {
                head = saved.varint()?;
                loose.clear();
                let mut time = now;
                for _ in 0..if head & SINGLE != 0 { 1 } else { saved.varint()? } {
                    time = time.wrapping_add_signed(saved.int()?);
                    loose.push(time, saved.bytes()?);
                }
                let Some(&Some(Successor { spec, column, earlier_group })) =
                    successors.get(head as usize >> 2)
                else {
                    continue;
                };
                if spec.group == earlier_group {
                    Entry { rows: self, row: &mut row, key, spec, column, now }.insert(&loose)?;
                } else {
                    let mut moved = Buffer::default();
                    moved.extend(earlier_group.words(key.bytes.bytes()));
                    self.hasher.finish(&mut moved, 0, spec.group);
                    self.insert(moved.since(0), (spec, column), now, &loose)?;
                    row = self.find(key);
                }
            }
        }
        Ok(())
    }

    /// Reads one table as versions up to 0.3.0 saved it. They had a table for each, and its keys
    /// held their flags.
    pub fn load_version_1(
        &mut self,
        saved: &mut Decoder,
        spec: Option<&Spec>,
    ) -> Result<(), StateError> {
        let (newest, mut key, mut loose) = (saved.varint()?, Buffer::default(), Loose::default());
        for _ in 0..saved.varint()? {
            let (time, whole_key) = (newest.wrapping_sub(saved.varint()?), saved.bytes()?);
            loose.clear();
            match saved.array()? {
                [0] if spec.is_some_and(|spec| spec.kind.holds_amounts()) => {
                    let amount = Decoder(saved.bytes()?).int()?.max(0) as u64;
                    loose.push(time, Amount::new(amount).item().bytes());
                }
                [0] => loose.push(time, saved.bytes()?),
                [form @ (1 | 2)] => {
                    for _ in 0..saved.varint()? {
                        let time = time.wrapping_sub(saved.varint()?);
                        match form {
                            1 => loose.push(time, saved.bytes()?),
                            _ => loose.push(time, Amount::new(saved.varint()?).item().bytes()),
                        }
                    }
                }
                _ => return Err(StateError::Malformed),
            }
            let Some(spec) = spec else { continue };
            let (mut rest, mut column) = (Decoder(whole_key), spec.column);
            key.truncate(0);
            for (at, &repr) in spec.shape.key.iter().enumerate() {
                match spec.shape.flags.iter().position(|&flag| flag == at) {
                    Some(bit) => column += Column::from(rest.int()? != 0) << bit,
                    None => key.extend(rest.word(repr)?),
                }
            }
            key.extend(rest.0);
            self.hasher.finish(&mut key, 0, spec.group);
            // The state's time is not known, so nothing may expire yet.
            self.insert(key.since(0), (spec, column), 0, &loose)?;
        }
        Ok(())
    }

    /// Hands each cell to the part that `part_of` picks for the word that routes its key. Where that
    /// is not known, all parts get the cell, and those that are never asked for it let it expire.
    pub fn split<'s>(
        &self,
        parts: &mut [&mut Self],
        table_of: impl Fn(Column) -> Option<&'s Spec>,
        part_of: impl Fn(Repr, u128, &Texts) -> usize,
    ) {
        let (mut loose, mut texts) = (Loose::default(), Texts::default());
        for (key, cells) in self.segments.iter().flat_map(|(segment, _)| segment.rows()) {
            for items in cells {
                let column = items.head.column();
                let Some(spec) = table_of(column) else { continue };
                loose.clear();
                texts.clear();
                match items.head.is_long() {
                    true => self.longs.get(items.number(0)).for_each(|at, it| loose.push(at, it)),
                    false => (0..items.head.count())
                        .for_each(|nth| loose.push(items.time(nth), items.item(nth).bytes())),
                }
                let route = route_of(spec.group.words(key.bytes()), spec, column, &mut texts);
                let chosen = route.map(|(repr, word)| part_of(repr, word, &texts));
                for part in chosen.map_or(0..parts.len(), |part| part..part + 1) {
                    _ = parts[part].insert(key, (spec, column), 0, &loose);
                }
            }
        }
    }

    fn insert(
        &mut self,
        key: Padded,
        (spec, column): (&Spec, Column),
        now: Time,
        loose: &Loose,
    ) -> Result<(), StateError> {
        let key = self.hasher.key(key);
        let row: &mut Row = &mut self.find(key);
        Entry { rows: self, row, key, spec, column, now }.insert(loose)
    }
}

impl Entry<'_> {
    #[inline(always)]
    fn insert(&mut self, Loose { bytes, items }: &Loose) -> Result<(), StateError> {
        if self.spec.kind.holds_amounts() && items.iter().any(|item| item.2 > size_of::<u64>()) {
            return Err(StateError::Malformed);
        }
        self.fill(items.iter().map(|&(time, at, len)| (time, Padded { len, ..bytes.since(at) })));
        Ok(())
    }
}

fn route_of(key: &[u8], spec: &Spec, column: Column, texts: &mut Texts) -> Option<(Repr, u128)> {
    let (route, mut rest) = (spec.shape.route.filter(|_| !may_be_digest(key))?, Decoder(key));
    let words = spec.shape.key.iter().enumerate().map(|(at, &repr)| {
        match spec.shape.flags.iter().position(|&flag| flag == at) {
            Some(bit) => Some((repr, ((column - spec.column) >> bit & 1).into())),
            None => Some((repr, rest.value(repr, texts).ok()?)),
        }
    });
    words.take(route + 1).collect::<Option<Vec<_>>>()?.pop()
}
