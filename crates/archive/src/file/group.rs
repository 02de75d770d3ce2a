//! One row group: what its statistics rule out, which rows pass a test, and those rows as records.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use parquet::bloom_filter::Sbbf;
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int32Type, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use seine_history::Record;
use seine_model::{Addr, Hosts, Time};

use super::Reader;
use super::columns::{COLUMNS, DURATION, End, NAME, START, Values};
use crate::Error;

/// To read so many rows between two that are wanted costs less than to skip them.
const READ_THROUGH_ROWS: u32 = 32;
/// So many records stay in the cache while each column sets its part.
const BLOCK_ROWS: usize = 256;

/// Some of a group's rows, in order.
#[derive(Clone)]
pub(crate) enum Rows {
    All,
    Only(Vec<u32>),
}

impl Rows {
    pub const NONE: Self = Self::Only(Vec::new());

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Only(rows) if rows.is_empty())
    }

    pub fn or(self, other: Self) -> Self {
        let (Self::Only(mut rows), Self::Only(others)) = (self, other) else { return Self::All };
        rows.extend(others);
        rows.sort();
        rows.dedup();
        Self::Only(rows)
    }

    /// `verdicts` has one for each of its rows.
    fn keep(&self, verdicts: impl Iterator<Item = bool>) -> Self {
        let kept = verdicts.zip(0..).filter_map(|(passes, nth)| passes.then_some(nth));
        Self::Only(match self {
            Self::All => kept.collect(),
            Self::Only(rows) => kept.map(|nth| rows[nth as usize]).collect(),
        })
    }
}

pub(crate) struct Group<'a> {
    file: &'a Reader<'a>,
    nth: usize,
    metadata: &'a RowGroupMetaData,
    is_wide: bool,
    chunks: [Option<Bytes>; COLUMNS.len()],
}

impl<'a> Group<'a> {
    pub(super) fn new(file: &'a Reader<'a>, nth: usize) -> Self {
        let (metadata, chunks) = (file.metadata.row_group(nth), Default::default());
        let mut group = Self { file, nth, metadata, is_wide: false, chunks };
        group.is_wide = group.bounds(End::Client.column(false)).is_none();
        group
    }

    fn bounds(&self, column: usize) -> Option<RangeInclusive<u64>> {
        Some(match self.metadata.column(column).statistics()? {
            Statistics::Int32(it) => {
                (*it.min_opt()? as u32).into()..=(*it.max_opt()? as u32).into()
            }
            Statistics::Int64(it) => *it.min_opt()? as u64..=*it.max_opt()? as u64,
            _ => return None,
        })
    }

    /// All its packets are in this.
    pub fn span(&self) -> RangeInclusive<Time> {
        let bounds = self.bounds(START).zip(self.bounds(DURATION));
        bounds.map_or(0..=Time::MAX, |(starts, durations)| {
            let last = starts.end().saturating_add(*durations.end());
            starts.start().saturating_mul(1000)..=last.saturating_mul(1000)
        })
    }

    /// False only if no row has one of them at that end. It reads no column.
    pub fn may_hold(&self, end: End, hosts: &Hosts) -> bool {
        let [first, last] = match (self.is_wide, hosts.first.is_v4()) {
            (true, _) => [hosts.first, hosts.last].map(|addr| addr.halves()[0]),
            (false, true) => [hosts.first, hosts.last].map(|addr| u64::from(addr.0 as u32)),
            (false, false) => return false,
        };
        let column = end.column(self.is_wide);
        if self.bounds(column).is_some_and(|it| last < *it.start() || *it.end() < first) {
            return false;
        }
        let is_filtered = first == last && end == End::Server;
        let filter = is_filtered.then(|| self.file.filter(self.metadata.column(column))).flatten();
        filter.and_then(|bytes| Sbbf::from_bytes(&bytes).ok()).is_none_or(|filter| {
            match self.is_wide {
                true => filter.check(&(first as i64)),
                false => filter.check(&(first as i32)),
            }
        })
    }

    /// Those of `rows` whose address at that end passes.
    pub fn with_address(
        &mut self,
        rows: &Rows,
        end: End,
        passes: impl Fn(Addr) -> bool,
    ) -> Result<Rows, Error> {
        let column = end.column(self.is_wide);
        if rows.is_empty() {
            return Ok(Rows::NONE);
        } else if self.is_wide {
            self.fetch(column..column + 2)?;
            let halves =
                self.numbers(column, rows)?.into_iter().zip(self.numbers(column + 1, rows)?);
            return Ok(rows.keep(halves.map(|(high, low)| passes(Addr::from_halves([high, low])))));
        }
        self.fetch(column..column + 1)?;
        let distinct = self.dictionary(column)?.map(|page| {
            let values = page.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
            HashSet::from_iter(values.filter(|&it| passes(Addr::v4(it))))
        });
        if distinct.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(Rows::NONE);
        }
        let values = self.values::<Int32Type>(column, rows)?.into_iter().map(|it| it as u32);
        Ok(match distinct {
            Some(passed) => rows.keep(values.map(|it| passed.contains(&it))),
            None => rows.keep(values.map(|it| passes(Addr::v4(it)))),
        })
    }

    /// Those of `rows` whose name passes.
    pub fn with_name(
        &mut self,
        rows: &Rows,
        passes: impl Fn(&[u8]) -> bool,
    ) -> Result<Rows, Error> {
        if rows.is_empty() {
            return Ok(Rows::NONE);
        }
        self.fetch(NAME..NAME + 1)?;
        let page = self.dictionary(NAME)?.ok_or_else(|| self.file.damaged("it has no names"))?;
        let mut rest = &page[..];
        let names = std::iter::from_fn(|| {
            let (length, after) = rest.split_first_chunk()?;
            rest = after;
            rest.split_off(..u32::from_le_bytes(*length) as usize)
        });
        let passed = HashSet::from_iter(names.filter(|name| passes(name)));
        if passed.is_empty() {
            return Ok(Rows::NONE);
        }
        let names = self.values::<ByteArrayType>(NAME, rows)?;
        Ok(rows.keep(names.iter().map(|name| passed.contains(name.data()))))
    }

    /// Gives all of them or none.
    pub fn records(&mut self, rows: &Rows, mut take: impl FnMut(Record)) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        self.fetch(0..COLUMNS.len())?;
        let (mut numbers, mut texts) = (Vec::new(), Vec::<(_, Vec<ByteArray>)>::new());
        for (at, column) in COLUMNS.iter().enumerate().filter(|it| !it.1.is_null(self.is_wide)) {
            match column.values {
                Values::Number { set, .. } => numbers.push((set, self.numbers(at, rows)?)),
                Values::Text { set, .. } => {
                    texts.push((set, self.values::<ByteArrayType>(at, rows)?))
                }
            }
        }
        let (count, mut block) = (numbers[0].1.len(), Vec::new());
        for first in (0..count).step_by(BLOCK_ROWS) {
            block.resize(BLOCK_ROWS.min(count - first), Record::default());
            for (set, values) in &numbers {
                block.iter_mut().zip(&values[first..]).for_each(|(it, value)| set(it, *value));
            }
            for (set, values) in &texts {
                for (record, value) in block.iter_mut().zip(&values[first..]) {
                    set(record, value.as_utf8().unwrap_or_default());
                }
            }
            block.drain(..).for_each(&mut take);
        }
        Ok(())
    }

    fn fetch(&mut self, columns: Range<usize>) -> Result<(), Error> {
        if let Some(first) = columns.clone().find(|&column| self.chunks[column].is_none()) {
            let chunks = self.file.chunks(self.nth, first..columns.end)?;
            self.chunks[first..].iter_mut().zip(chunks).for_each(|(place, it)| *place = Some(it));
        }
        Ok(())
    }

    fn pages(&self, column: usize) -> Result<SerializedPageReader<Chunk>, ParquetError> {
        let (metadata, bytes) = (self.metadata.column(column), self.chunks[column].clone());
        let chunk = Chunk { start: metadata.byte_range().0, bytes: bytes.expect("it was fetched") };
        SerializedPageReader::new(
            Arc::new(chunk),
            metadata,
            self.metadata.num_rows() as usize,
            None,
        )
    }

    /// Each of the chunk's values once, in Parquet's plain encoding.
    fn dictionary(&self, column: usize) -> Result<Option<Bytes>, Error> {
        if self.metadata.column(column).dictionary_page_offset().is_none() {
            return Ok(None);
        }
        match self.pages(column).and_then(|mut pages| pages.get_next_page()) {
            Ok(Some(Page::DictionaryPage { buf, .. })) => Ok(Some(buf)),
            Ok(_) => Ok(None),
            Err(why) => Err(self.file.damaged(why)),
        }
    }

    fn numbers(&self, column: usize, rows: &Rows) -> Result<Vec<u64>, Error> {
        Ok(match self.metadata.column(column).column_type() {
            parquet::basic::Type::INT32 => self
                .values::<Int32Type>(column, rows)?
                .into_iter()
                .map(|it| it as u32 as u64)
                .collect(),
            _ => self.values::<Int64Type>(column, rows)?.into_iter().map(|it| it as u64).collect(),
        })
    }

    fn values<T: DataType>(&self, column: usize, rows: &Rows) -> Result<Vec<T::T>, Error> {
        let read = || {
            let descriptor = self.metadata.column(column).column_descr_ptr();
            let mut reader = ColumnReaderImpl::<T>::new(descriptor, Box::new(self.pages(column)?));
            let mut levels = Vec::new();
            let mut read = |skipped: u32, count: u32, values: &mut Vec<T::T>| {
                reader.skip_records(skipped as usize)?;
                match reader.read_records(count as usize, Some(&mut levels), None, values)?.1 {
                    read if read == count as usize => Ok(()),
                    _ => Err(ParquetError::General("a column is too short".into())),
                }
            };
            let (mut values, mut run, mut at) = (Vec::new(), Vec::new(), 0);
            let Rows::Only(rows) = rows else {
                return read(0, self.metadata.num_rows() as u32, &mut values).map(|()| values);
            };
            for near in rows.chunk_by(|row, next| next - row <= READ_THROUGH_ROWS) {
                let (first, end) = (near[0], near[near.len() - 1] + 1);
                run.clear();
                read(first - at, end - first, &mut run)?;
                values.extend(near.iter().map(|row| run[(row - first) as usize].clone()));
                at = end;
            }
            Ok(values)
        };
        read().map_err(|why| self.file.damaged(why))
    }
}

/// A column chunk, at its place in the file.
struct Chunk {
    start: u64,
    bytes: Bytes,
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Chunk {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.bytes.get_read(start.wrapping_sub(self.start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.bytes.get_bytes(start.wrapping_sub(self.start), length)
    }
}
