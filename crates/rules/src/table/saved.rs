//! Tables as bytes, and their way to other owners.
//!
//! A saved table is its chunks, each with its start, its end, its records as they lie in memory, and
//! then the items of its long records. Damaged bytes can give wrong items, but no unsound table.

use seine_model::{Addr, Time, put_varint};

use super::key::may_be_digest;
use super::log::{Chunk, MAX_CHUNK_BYTES, PADDING};
use super::long::Long;
use super::record::{Amount, Head, Record};
use super::{Entry, KeyHasher, Spec, Table};
use crate::subscriber::host;
use crate::wire::{Buffer, Decoder, Padded, Repr, StateError, Texts, Word, put_bytes};

/// An entry's items, on their way into a table.
#[derive(Default)]
pub(super) struct Loose {
    bytes: Buffer,
    /// Each one's time, start and length.
    items: Vec<(Time, usize, usize)>,
}

impl Loose {
    pub fn clear(&mut self) {
        self.bytes.truncate(0);
        self.items.clear();
    }

    pub fn push(&mut self, time: Time, item: &[u8]) {
        self.items.push((time, self.bytes.len(), item.len()));
        self.bytes.extend(item);
    }

    fn iter(&self) -> impl Iterator<Item = (Time, Padded<'_>)> + Clone {
        self.items.iter().map(|&(time, at, len)| (time, Padded { len, ..self.bytes.since(at) }))
    }
}

impl Table {
    /// Leaves out spare room, and what has expired at `now`.
    pub fn save(&self, spec: &Spec, now: Time, out: &mut Vec<u8>) {
        let (window, mut longs) = (spec.window(now), Vec::new());
        for (_, chunk) in self.log.walk(0..self.log.chunks.len()) {
            out.extend([chunk.start, chunk.end, 0].map(u64::to_le_bytes).as_flattened());
            let (start, mut copied) = (out.len(), 0);
            // Brief records are copied in runs.
            for (offset, record) in chunk.records().filter(|(_, record)| !record.head.is_brief()) {
                out.extend_from_slice(&chunk.bytes[copied..offset]);
                copied = offset + record.head.record_bytes();
                if record.newest().is_some_and(|newest| window.holds(newest)) {
                    let (head, at) = (record.head.with_room(record.head.item_bytes()), out.len());
                    out.extend_from_slice(&record.bytes[..head.record_bytes()]);
                    head.write(&mut out[at..]);
                    longs.extend(head.is_long().then(|| record.number(0)));
                }
            }
            out.extend_from_slice(&chunk.bytes[copied..chunk.top]);
            let len = (out.len() - start) as u64;
            out[start - 8..start].copy_from_slice(&len.to_le_bytes());
            longs.drain(..).for_each(|number| save_long(self.longs.get(number), out));
        }
    }

    pub fn load(spec: &Spec, hasher: KeyHasher, saved: &[u8]) -> Result<Self, StateError> {
        let (mut table, saved) = (Self::new(hasher), &mut Decoder(saved));
        while !saved.0.is_empty() {
            let [start, end, len] = [saved.array()?, saved.array()?, saved.array()?];
            let [start, end, len] = [start, end, len].map(u64::from_le_bytes);
            let records = saved.0.split_off(..len as usize);
            let records = records.filter(|records| records.len() <= MAX_CHUNK_BYTES - PADDING);
            let records = records.ok_or(StateError::Malformed)?;
            let mut chunk = Chunk { end, ..Chunk::new(records.len(), start) };
            chunk.bytes[..records.len()].copy_from_slice(records);
            while chunk.top < records.len() {
                let record = &mut chunk.bytes[chunk.top..];
                let head = Head::read(record);
                (chunk.top, chunk.records) = (chunk.top + head.record_bytes(), chunk.records + 1);
                if !head.is_sound() || chunk.top > records.len() {
                    return Err(StateError::Malformed);
                }
                if head.is_long() {
                    let newest = Record::at(record).time(0);
                    let number = table.longs.add(load_long(spec, saved)?);
                    head.write_item(record, 0, Amount::new(number).item(), newest);
                }
            }
            if chunk.records > 0 {
                table.log.push(chunk);
            }
        }
        table.index_anew();
        Ok(table)
    }

    /// Reads one as versions up to 0.3.0 saved it. With no `spec` it is only skipped.
    pub fn load_version_1(
        spec: Option<&Spec>,
        hasher: KeyHasher,
        saved: &mut Decoder,
    ) -> Result<Self, StateError> {
        let (mut table, mut key, mut loose) =
            (Self::new(hasher), Buffer::default(), Loose::default());
        let newest = saved.varint()?;
        for _ in 0..saved.varint()? {
            let time = newest.wrapping_sub(saved.varint()?);
            key.truncate(0);
            key.extend(saved.bytes()?);
            hasher.finish(&mut key, 0);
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
            spec.inspect(|spec| table.insert(spec, key.since(0), &loose, newest));
        }
        Ok(table)
    }

    /// Hands each entry to the part that `part_of` picks for the word that routes its key. Where that
    /// is not known, all parts get it, and those that are never asked for it let it expire.
    pub fn split(
        &self,
        spec: &Spec,
        parts: usize,
        part_of: impl Fn((Repr, Word), bool, &Texts) -> usize,
    ) -> Vec<Self> {
        let mut parts = Vec::from_iter((0..parts).map(|_| Self::new(self.hasher)));
        let (mut loose, mut texts) = (Loose::default(), Texts::default());
        for chunk in &self.log.chunks {
            for (_, record) in chunk.records() {
                texts.clear();
                self.loosen(chunk, record, &mut loose);
                let route = route_of(record.key().bytes(), spec, &mut texts);
                let chosen = route.map(|value| part_of(value, spec.spreads_hosts, &texts));
                for part in chosen.map_or(0..parts.len(), |part| part..part + 1) {
                    parts[part].insert(spec, record.key(), &loose, chunk.end);
                }
            }
        }
        parts
    }

    /// What it holds at `now` under `old`, as a table of `new`. What has expired by then must not
    /// come back in a wider window, or answers would depend on when memory was freed. A key that now belongs
    /// to another partition starts afresh there, and so it must in the reference.
    pub fn carried_over(&self, old: &Spec, new: &Spec, now: Time) -> Self {
        let stays = |(_, record): &(usize, Record)| {
            let route = || route_of(record.key().bytes(), old, &mut Texts::default());
            old.spreads_hosts == new.spreads_hosts
                || route().is_some_and(|(_, word)| Addr(host(word)).is_v4())
        };
        let (mut table, mut loose) = (Self::new(self.hasher), Loose::default());
        for chunk in &self.log.chunks {
            for (_, record) in chunk.records().filter(stays) {
                self.loosen(chunk, record, &mut loose);
                loose.items.retain(|&(time, ..)| old.window(now).holds(time));
                let sum = || loose.iter().map(|(_, item)| u128::from(item.number())).sum();
                if loose.items.last().is_some_and(|newest| !old.forgets(newest.0, sum, now)) {
                    table.insert(new, record.key(), &loose, now);
                }
            }
        }
        table
    }

    fn loosen(&self, chunk: &Chunk, record: Record, loose: &mut Loose) {
        loose.clear();
        match record.head {
            head if head.is_brief() => {
                loose.push(record.brief_time(chunk.start), Amount::of_brief(head).item().bytes());
            }
            head if head.is_long() => {
                self.longs.get(record.number(0)).for_each(|time, it| loose.push(time, it));
            }
            head => (0..head.count())
                .for_each(|nth| loose.push(record.time(nth), record.item(nth).bytes())),
        }
    }

    pub(super) fn insert(&mut self, spec: &Spec, key: Padded, loose: &Loose, now: Time) {
        let (key, mut items) = (self.hasher.key(key), loose.iter());
        match (Entry::new(self, &key, spec, now), items.next(), items.next()) {
            (_, None, _) => {}
            (entry, Some((time, only)), None) => entry.put_at(only, time),
            (entry, ..) => entry.fill(loose.iter()),
        }
    }
}

/// The count of its items, and for each a step in time and its bytes.
fn save_long(long: &Long, out: &mut Vec<u8>) {
    let (count_at, mut count, mut previous) = (out.len(), 0_u64, 0);
    out.extend([0; 8]);
    long.for_each(|time, item| {
        put_varint(out, time.wrapping_sub(std::mem::replace(&mut previous, time)));
        put_bytes(out, item);
        count += 1;
    });
    out[count_at..][..8].copy_from_slice(&count.to_le_bytes());
}

fn load_long(spec: &Spec, saved: &mut Decoder) -> Result<Long, StateError> {
    let mut time: Time = 0;
    let items = (0..u64::from_le_bytes(saved.array()?)).map(|_| {
        time = time.wrapping_add(saved.varint()?);
        Ok((time, saved.bytes()?))
    });
    match spec.kind.holds_amounts() {
        true => {
            let amounts = items.map(|item| item.map(|(time, item)| (time, Amount::read(item))));
            amounts.collect::<Result<_, _>>().map(Long::Counter)
        }
        false => items.collect::<Result<_, _>>().map(Long::Members),
    }
}

fn route_of(key: &[u8], spec: &Spec, texts: &mut Texts) -> Option<(Repr, Word)> {
    let (route, mut rest) = (spec.route.filter(|_| !may_be_digest(key))?, Decoder(key));
    spec.key[..route].iter().try_for_each(|&repr| rest.word(repr).map(drop)).ok()?;
    Some((spec.key[route], rest.value(spec.key[route], texts).ok()?))
}
