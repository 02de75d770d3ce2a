//! Reads tables as versions 1 to 3 of rule state had them, each by itself.

use seine_model::Time;

use super::saved::{Loose, read_long};
use super::{KeyHasher, Schema, Tables};
use crate::wire::{Buffer, Decoder, StateError};

/// From the low bits up, a record's head has 6 of its key's length and these two. Then a brief record
/// has its item. Any other has 5 bits of count, 9 of stride, and 10 of its size in units.
const BRIEF: usize = 1 << 6;
const LONG: usize = 1 << 7;
const UNIT: usize = 4;

impl Tables {
    /// Reads all of the bytes. `index_of` finds a table by its identity.
    pub fn load_earlier(
        (schema, hasher): (&Schema, KeyHasher),
        index_of: impl Fn(u64) -> Option<usize>,
        version: u8,
        saved: &mut Decoder,
    ) -> Result<Self, StateError> {
        let (mut tables, mut all) = (Self::new(hasher), Vec::new());
        for _ in 0..saved.varint()? {
            let table = index_of(u64::from_le_bytes(saved.array()?)).map(|index| (schema, index));
            if version == 1 {
                tables.load_entries(table, saved)?;
            } else {
                let len = u64::from_le_bytes(saved.array()?) as usize;
                all.extend(table.zip(Some(saved.take(len)?)));
            }
        }
        // A key that gets a record takes all of its rows back, so those come first.
        if version > 2 {
            saved.0 = tables.rows.load(saved.0).map_err(|_| StateError::Malformed)?;
            tables.claim_rows(schema, |_| true);
        }
        all.into_iter().try_for_each(|(table, it)| tables.load_chunks(table, &mut Decoder(it)))?;
        Ok(tables)
    }

    /// As versions up to 0.3.0 saved them. With no table, they are only skipped.
    fn load_entries(
        &mut self,
        table: Option<(&Schema, usize)>,
        saved: &mut Decoder,
    ) -> Result<(), StateError> {
        let (mut key, mut loose, newest) = (Buffer::default(), Loose::default(), saved.varint()?);
        for _ in 0..saved.varint()? {
            let time = newest.wrapping_sub(saved.varint()?);
            key.truncate(0);
            key.extend(saved.bytes()?);
            loose.clear();
            match saved.array()? {
                [0] if table.is_some_and(|(schema, it)| schema[it].kind.holds_amounts()) => {
                    loose.push(time, &Decoder(saved.bytes()?).int()?.max(0).to_le_bytes());
                }
                [0] => loose.push(time, saved.bytes()?),
                [form @ (1 | 2)] => {
                    for _ in 0..saved.varint()? {
                        let time = time.wrapping_sub(saved.varint()?);
                        match form {
                            1 => loose.push(time, saved.bytes()?),
                            _ => loose.push(time, &saved.varint()?.to_le_bytes()),
                        }
                    }
                }
                _ => return Err(StateError::Malformed),
            }
            let key = self.hasher.key(key.since(0));
            table.inspect(|&table| self.insert(table, &key, &loose, newest));
        }
        Ok(())
    }

    /// Each chunk has its start, its end, its records, and then the items of its long records. A record
    /// is a head, a key, and items of one stride, each before its time. A brief one's time counts from the start.
    fn load_chunks(
        &mut self,
        table: (&Schema, usize),
        saved: &mut Decoder,
    ) -> Result<(), StateError> {
        let (mut key, mut loose) = (Buffer::default(), Loose::default());
        while !saved.0.is_empty() {
            let [start, end, len] =
                [saved.array()?, saved.array()?, saved.array()?].map(u64::from_le_bytes);
            let records = &mut Decoder(saved.take(len as usize)?);
            while !records.0.is_empty() {
                let head_bytes: [u8; UNIT] = records.array()?;
                let head = u32::from_le_bytes(head_bytes) as usize;
                let key_len = head % BRIEF;
                let units = if head & BRIEF != 0 { 2 + key_len.div_ceil(UNIT) } else { head >> 22 };
                let len = units.checked_sub(1).ok_or(StateError::Malformed)? * UNIT;
                let record = &mut Decoder(records.take(len)?);
                key.truncate(0);
                key.extend(record.take(key_len)?);
                loose.clear();
                if head & BRIEF != 0 {
                    loose.push(
                        start.wrapping_add(u32::from_le_bytes(record.array()?).into()),
                        &head_bytes[1..],
                    );
                } else if head & LONG != 0 {
                    read_long(saved, |time, item| loose.push(time, item))?;
                } else {
                    for _ in 0..head >> 8 & 0x1f {
                        let item = record.take(head >> 13 & 0x1ff)?;
                        loose.push(Time::from_le_bytes(record.array()?), item);
                    }
                }
                self.insert(table, &self.hasher.key(key.since(0)), &loose, end);
            }
        }
        Ok(())
    }
}
