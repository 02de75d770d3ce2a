//! A file's footer, and its other parts on demand. No byte is used before its checksum has held.

use std::cell::{Cell, OnceCell};
use std::fmt::Display;
use std::ops::Range;

use bytes::{Buf, Bytes};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};

use super::columns::COLUMNS;
use super::{FOOTER_END_BYTES, FORMAT, FORMAT_KEY, Group, SEAL_END_BYTES, footer_bytes, seal};
use crate::Error;
use crate::objects::Objects;

/// Enough for the footer of a few million records.
const FIRST_READ_BYTES: u64 = 128 << 10;
/// Of a footer and its seal.
const MOST_TAIL_BYTES: usize = 64 << 20;

pub(crate) struct Reader<'a> {
    source: Source<'a>,
    pub format: u32,
    pub(super) metadata: ParquetMetaData,
    checksums: Vec<u32>,
    note: Range<u64>,
    filters: OnceCell<Bytes>,
}

/// A file may move on while it is read: from pending to its place, and from there to retired.
struct Source<'a> {
    objects: &'a Objects,
    keys: Vec<String>,
    at: Cell<usize>,
    bytes: u64,
}

impl Source<'_> {
    fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        // Trouble at one of its places does not hide it at the next.
        let mut trouble = None;
        for (at, key) in self.keys.iter().enumerate().skip(self.at.get()) {
            match self.objects.get_range(key, range.clone()) {
                Err(Error::Missing(_)) => {}
                Err(error) => trouble = Some(error),
                Ok(bytes) if bytes.len() as u64 != range.end - range.start => {
                    return Err(self.damaged("it is cut short"));
                }
                read => {
                    self.at.set(at);
                    return read;
                }
            }
        }
        Err(trouble.unwrap_or_else(|| Error::Missing(self.shown())))
    }

    fn shown(&self) -> String {
        self.objects.shown(&self.keys[self.at.get()])
    }

    fn damaged(&self, why: impl Display) -> Error {
        Error::damaged(self.shown(), why)
    }

    /// Makes `tail` at least so long.
    fn reach_back(&self, tail: &mut Bytes, bytes: usize) -> Result<(), Error> {
        if bytes as u64 > self.bytes || bytes > MOST_TAIL_BYTES {
            return Err(self.damaged("it has no whole footer"));
        } else if bytes > tail.len() {
            *tail =
                self.read(self.bytes.saturating_sub(bytes as u64 + FIRST_READ_BYTES)..self.bytes)?;
        }
        Ok(())
    }
}

impl<'a> Reader<'a> {
    /// `keys` are where it may be, in the order in which it moves.
    pub fn open(objects: &'a Objects, keys: Vec<String>, bytes: u64) -> Result<Self, Error> {
        let (source, mut tail) = (Source { objects, keys, at: Cell::new(0), bytes }, Bytes::new());
        source.reach_back(&mut tail, FOOTER_END_BYTES)?;
        let footer_bytes = footer_bytes(&tail).expect("the tail is long enough");
        source.reach_back(&mut tail, footer_bytes + SEAL_END_BYTES)?;
        let mut numbers = &tail[tail.len() - footer_bytes - SEAL_END_BYTES..];
        let (note_start, count) = (numbers.get_u64_le(), numbers.get_u32_le() as usize);
        let (expected, tail_bytes) =
            (numbers.get_u32_le(), count * 4 + SEAL_END_BYTES + footer_bytes);
        source.reach_back(&mut tail, tail_bytes)?;
        let (sealed, footer) = tail[tail.len() - tail_bytes..].split_at(tail_bytes - footer_bytes);
        if seal(&sealed[..sealed.len() - 4], footer) != expected {
            return Err(source.damaged("its footer's checksum is wrong"));
        }
        let metadata =
            ParquetMetaDataReader::decode_metadata(&footer[..footer_bytes - FOOTER_END_BYTES]);
        let metadata = metadata.map_err(|why| source.damaged(why))?;
        let mut pairs = metadata.file_metadata().key_value_metadata().into_iter().flatten();
        let format = pairs.find(|pair| pair.key == FORMAT_KEY).and_then(|it| it.value.as_ref());
        let is_whole = count == metadata.num_row_groups() * COLUMNS.len() + 2;
        let format = match format.and_then(|format| format.parse().ok()) {
            Some(format @ 1..=FORMAT) if is_whole => format,
            Some(format) if format > FORMAT => {
                return Err(Error::Newer { file: source.shown(), format });
            }
            _ => return Err(source.damaged("it is no file of records")),
        };
        let checksums = sealed[..count * 4].as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        let (checksums, note) = (checksums.collect(), note_start..bytes - tail_bytes as u64);
        if note.is_empty() {
            return Err(source.damaged("it is cut short"));
        }
        Ok(Self { source, format, metadata, checksums, note, filters: OnceCell::new() })
    }

    pub fn groups(&self) -> impl Iterator<Item = Group<'_>> {
        (0..self.metadata.num_row_groups()).map(|nth| Group::new(self, nth))
    }

    pub(super) fn damaged(&self, why: impl Display) -> Error {
        self.source.damaged(why)
    }

    fn checked(&self, bytes: Bytes, nth: usize) -> Result<Bytes, Error> {
        let holds = crc32fast::hash(&bytes) == self.checksums[nth];
        if holds { Ok(bytes) } else { Err(self.damaged("a checksum is wrong")) }
    }

    pub fn note<T: serde::de::DeserializeOwned>(&self) -> Result<T, Error> {
        let note = self.checked(self.source.read(self.note.clone())?, self.checksums.len() - 1)?;
        let json = zstd::decode_all(&note[..]).map_err(|why| self.damaged(why))?;
        serde_json::from_slice(&json).map_err(|why| self.damaged(why))
    }

    /// Of neighbouring columns, in one read.
    pub(super) fn chunks(&self, group: usize, columns: Range<usize>) -> Result<Vec<Bytes>, Error> {
        let chunks = &self.metadata.row_group(group).columns()[columns.clone()];
        let [start, end] = [place(&chunks[0]).start, place(&chunks[chunks.len() - 1]).end];
        let all = self.source.read(start..end)?;
        let cut = |(chunk, column)| {
            let Range { start: from, end: to } = place(chunk);
            let bytes = all.slice((from - start) as usize..(to - start) as usize);
            self.checked(bytes, group * COLUMNS.len() + column)
        };
        chunks.iter().zip(columns).map(cut).collect()
    }

    /// One read brings those of all groups. Damaged filters cost only time, so then there is none.
    pub(super) fn filter(&self, chunk: &ColumnChunkMetaData) -> Option<Bytes> {
        let start = place(self.metadata.row_groups().last()?.columns().last()?).end;
        let all = self.filters.get_or_init(|| {
            let read = self.source.read(start..self.note.start);
            let all = read.and_then(|all| self.checked(all, self.checksums.len() - 2));
            all.inspect_err(|error| tracing::warn!("{error}")).unwrap_or_default()
        });
        let from = (chunk.bloom_filter_offset()? as u64).checked_sub(start)? as usize;
        Some(all.slice_ref(all.get(from..from + chunk.bloom_filter_length()? as usize)?))
    }
}

fn place(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let (start, bytes) = chunk.byte_range();
    start..start + bytes
}
