//! Tables as bytes.
//!
//! A saved family is the identity and width of each table, and then its chunks. Each has its epoch, its
//! end, and its records as they lie in memory, but with only the kind in a word that points. What those
//! words own follows. Damaged bytes can give wrong items, but no unsound table.

use seine_model::{Time, put_varint};

use super::block::{Amounts, Block, Header, KIND_MASK, Members, Single};
use super::change::{Stored, StoredTable};
use super::entry::{Owned, points, word_of_long};
use super::log::{Chunk, MAX_CHUNK_BYTES, PADDING};
use super::long::Long;
use super::record::{Head, MAX_WORDS, WORD_BYTES};
use super::{Entry, Family, KeyHasher, Schema, Tables, bits};
use crate::wire::{Buffer, Decoder, Padded, StateError, load, put_bytes, store};

/// A long collection's word has no kind, so these stand for one.
const LONG_AMOUNTS: u64 = 8;
const LONG_MEMBERS: u64 = 16;

/// So much stays in the cache, and its memory is used again.
const TRIED_AT_ONCE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Use,
    /// It reads and builds every record alike, but keeps none, and so needs no index.
    Trial,
}

/// An entry's items, on their way into a table.
#[derive(Default)]
pub(super) struct Loose {
    bytes: Buffer,
    /// Each one's time, start and length.
    pub items: Vec<(Time, usize, usize)>,
}

impl Loose {
    pub fn of(entry: &Entry) -> Self {
        let mut loose = Self::default();
        loose.read(entry);
        loose
    }

    #[inline]
    pub fn read(&mut self, entry: &Entry) {
        self.clear();
        entry.for_each(|time, item| self.push(time, item));
    }

    pub fn clear(&mut self) {
        self.bytes.truncate(0);
        self.items.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    #[inline]
    pub fn push(&mut self, time: Time, item: &[u8]) {
        self.items.push((time, self.bytes.len(), item.len()));
        self.bytes.extend(item);
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Time, Padded<'_>)> + Clone {
        self.items.iter().map(|&(time, at, len)| (time, Padded { len, ..self.bytes.since(at) }))
    }

    /// Replaces all that it holds.
    pub fn restore(&self, mut entry: Entry) {
        entry.clear();
        self.iter().for_each(|(time, item)| entry.restore(time, item));
    }
}

impl Tables {
    /// The count of families, each of those after its length, and the rows.
    pub fn save(&self, schema: &Schema, out: &mut Vec<u8>) {
        put_varint(out, self.iter().count() as u64);
        for family in self.iter() {
            out.push(family.usage.len() as u8);
            for spec in schema.specs_of(family.number) {
                out.extend(spec.identity.to_le_bytes());
                out.push(spec.column.width);
            }
            put_varint(out, family.log.chunks.len() as u64);
            family.save_chunks(out);
        }
        self.rows.save(out);
    }

    /// Reads all of the bytes. Tables that the schema lacks are dropped.
    pub fn load(
        schema: &Schema,
        hasher: KeyHasher,
        (saved, purpose): (&mut Decoder, Purpose),
    ) -> Result<Self, StateError> {
        let (mut tables, mut families) = (Self::new(hasher), Vec::new());
        for _ in 0..saved.varint()? {
            let (mut own, mut words, mut starts) = (Vec::new(), 0, 0);
            for _ in 0..saved.array::<1>()?[0] {
                let (identity, [width]) = (u64::from_le_bytes(saved.array()?), saved.array()?);
                if width == 0 || words + usize::from(width) > MAX_WORDS {
                    return Err(StateError::Malformed);
                }
                own.push(StoredTable { identity, word: words as u8, width });
                (starts, words) = (starts | 1 << words, words + usize::from(width));
            }
            let mut family = Family::new(0, starts, hasher);
            for _ in 0..saved.varint()? {
                family.load_chunk(u128::from(starts) | 1 << words, saved)?;
                if purpose == Purpose::Trial && family.log.memory_bytes() >= TRIED_AT_ONCE_BYTES {
                    family = Family::new(0, starts, hasher);
                }
            }
            if purpose == Purpose::Use {
                family.index_anew();
                families.push(Stored { tables: own, family });
            }
        }
        saved.0 = tables.rows.load(saved.0).map_err(|_| StateError::Malformed)?;
        tables.adopt(schema, families, |_| true);
        Ok(tables)
    }
}

impl Family {
    fn save_chunks(&self, out: &mut Vec<u8>) {
        let (has_blocks, mut owners) = (self.usage.iter().any(|it| it.heap_bytes > 0), Vec::new());
        for (_, chunk) in self.log.walk(0..self.log.chunks.len()) {
            out.extend([chunk.epoch, chunk.end].map(u64::to_le_bytes).as_flattened());
            out.extend([0; 2]);
            // Records are copied in runs, up to one that has moved.
            let (start, mut run) = (out.len(), 0..0);
            for offset in chunk.offsets() {
                let (record, offset) = (chunk.record(offset), offset as usize);
                if offset != run.end {
                    out.extend_from_slice(
                        &chunk.bytes()[std::mem::replace(&mut run, offset..offset)],
                    );
                }
                for word in bits(if has_blocks { self.starts & record.head.word_set() } else { 0 })
                {
                    let (at, word) = (record.head.offset_of(word), record.word(word));
                    if points(word) {
                        seine_model::prefetch(std::ptr::without_provenance::<u8>(word as usize));
                        owners.push((out.len() + run.len() + at, word));
                    }
                }
                run.end += record.head.record_bytes();
            }
            out.extend_from_slice(&chunk.bytes()[run]);
            let len = (out.len() - start) as u16;
            store(&mut out[start - size_of::<u16>()..], len.to_le_bytes());
            for (at, word) in owners.drain(..) {
                // SAFETY: it is the first word of an entry, and what it owns is only read.
                let kind = save_owned(&unsafe { Owned::by(word) }, out);
                store(&mut out[at..], kind.unwrap_or(word & KIND_MASK).to_le_bytes());
            }
        }
    }

    /// `edges` are as for [`Head::is_sound`].
    fn load_chunk(&mut self, edges: u128, saved: &mut Decoder) -> Result<(), StateError> {
        let [epoch, end] = [saved.array()?, saved.array()?].map(u64::from_le_bytes);
        let len = usize::from(u16::from_le_bytes(saved.array()?));
        let records = Some(saved.take(len)?).filter(|_| len <= MAX_CHUNK_BYTES - PADDING);
        let records = records.ok_or(StateError::Malformed)?;
        let (mut chunk, mut outcome) = (Chunk::new(len, end), Ok(()));
        chunk.epoch = epoch;
        chunk.bytes_mut()[..len].copy_from_slice(records);
        // A record joins its chunk whole, so that each of its blocks is freed whatever follows.
        while (chunk.top as usize) < len && outcome.is_ok() {
            let (top, rest) = (chunk.top as usize, len - chunk.top as usize);
            let record = &mut chunk.bytes_mut()[top..];
            let head = Head::read(record);
            if !head.is_sound(edges) || head.record_bytes() > rest {
                outcome = Err(StateError::Malformed);
                break;
            }
            let mut nth = (self.starts & !(u64::MAX << head.first)).count_ones() as usize;
            for word in bits(self.starts & head.word_set()) {
                let (place, usage) =
                    (&mut record[head.offset_of(word)..][..WORD_BYTES], &mut self.usage[nth]);
                let mut word = u64::from_le_bytes(load(place));
                if points(word) {
                    let (owner, bytes) = load_owned(word, saved).unwrap_or_else(|error| {
                        outcome = Err(error);
                        (0, 0)
                    });
                    (word, usage.heap_bytes) = (owner, usage.heap_bytes + bytes);
                    store(place, word.to_le_bytes());
                }
                (nth, usage.entries) = (nth + 1, usage.entries + usize::from(word != 0));
            }
            (chunk.top, chunk.records) =
                (chunk.top + head.record_bytes() as u32, chunk.records + 1);
        }
        if chunk.records > 0 {
            self.log.push(chunk);
        }
        outcome
    }
}

/// Gives the kind of a long collection. That is the count of its items, and for each a step in time and its bytes.
#[inline]
fn save_owned(owned: &Owned, out: &mut Vec<u8>) -> Option<u64> {
    match owned {
        Owned::Amounts(block) => block.save(out),
        Owned::Members(block) => block.save(out),
        Owned::Single(block) => {
            out.extend(block.get().0.to_le_bytes());
            put_bytes(out, block.get().1);
        }
        Owned::Long(long) => {
            let (count_at, mut count, mut previous) = (out.len(), 0_u64, 0);
            out.extend([0; 8]);
            long.for_each(|time, item| {
                put_varint(out, time.wrapping_sub(std::mem::replace(&mut previous, time)));
                put_bytes(out, item);
                count += 1;
            });
            store(&mut out[count_at..], count.to_le_bytes());
            return Some(if matches!(long, Long::Counter(_)) {
                LONG_AMOUNTS
            } else {
                LONG_MEMBERS
            });
        }
    }
    None
}

/// Gives the word that owns it, and its bytes of memory.
#[inline]
fn load_owned(kind: u64, saved: &mut Decoder) -> Result<(u64, usize), StateError> {
    fn owner<H: Header>(block: Block<H>) -> (u64, usize) {
        let bytes = block.memory_bytes();
        (block.into_word(), bytes)
    }
    match kind {
        Amounts::KIND => Block::<Amounts>::load(saved).map(owner),
        Members::KIND => Block::<Members>::load(saved).map(owner),
        Single::KIND => Ok(owner(Block::new(Time::from_le_bytes(saved.array()?), saved.bytes()?))),
        LONG_AMOUNTS | LONG_MEMBERS => {
            let mut long = Long::new(kind == LONG_AMOUNTS);
            read_long(saved, |time, item| long.restore(time, item))?;
            let bytes = long.memory_bytes();
            Ok((word_of_long(long), bytes))
        }
        _ => Err(StateError::Malformed),
    }
}

pub(super) fn read_long(
    saved: &mut Decoder,
    mut visit: impl FnMut(Time, &[u8]),
) -> Result<(), StateError> {
    let mut time: Time = 0;
    for _ in 0..u64::from_le_bytes(saved.array()?) {
        time = time.wrapping_add(saved.varint()?);
        visit(time, saved.bytes()?);
    }
    Ok(())
}
