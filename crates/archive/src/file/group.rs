//! One row group: what its statistics rule out, which rows pass a test, and those rows as records.

use std::cell::OnceCell;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use parquet::bloom_filter::Sbbf;
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::{ColumnReader, get_column_reader};
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::statistics::Statistics;
use seine_history::Record;
use seine_model::{Addr, Hosts, Time};

use super::Reader;
use super::chunk::{Pages, texts, values};
use super::columns::{ANSWERS, COLUMNS, DURATION, End, NAME, START, Values};
use crate::Error;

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
    dictionaries: [OnceCell<Bytes>; COLUMNS.len()],
}

impl<'a> Group<'a> {
    pub(super) fn new(file: &'a Reader<'a>, nth: usize) -> Self {
        let (metadata, (chunks, dictionaries)) = (file.metadata.row_group(nth), Default::default());
        let mut group = Self { file, nth, metadata, is_wide: false, chunks, dictionaries };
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
        if self.metadata.column(column).dictionary_page_offset().is_none() {
            let values = self.numbers(column, rows)?;
            return Ok(rows.keep(values.into_iter().map(|it| passes(Addr::v4(it as u32)))));
        }
        let dictionary = self.dictionary(column)?;
        let values = dictionary.as_chunks().0.iter().map(|it| Addr::v4(u32::from_le_bytes(*it)));
        self.with_verdicts(rows, column, values.map(passes).collect())
    }

    /// Those of `rows` whose name passes.
    pub fn with_name(
        &mut self,
        rows: &Rows,
        passes: impl Fn(&[u8]) -> bool,
    ) -> Result<Rows, Error> {
        self.with_text(rows, NAME, passes)
    }

    /// Those of `rows` that have an answer which passes.
    pub fn with_answer(
        &mut self,
        rows: &Rows,
        passes: impl Fn(Addr) -> bool,
    ) -> Result<Rows, Error> {
        self.with_text(rows, ANSWERS, |all| Record::addresses(all).map(Addr::from).any(&passes))
    }

    fn with_text(
        &mut self,
        rows: &Rows,
        column: usize,
        passes: impl Fn(&[u8]) -> bool,
    ) -> Result<Rows, Error> {
        if rows.is_empty() {
            return Ok(Rows::NONE);
        }
        self.fetch(column..column + 1)?;
        self.with_verdicts(rows, column, texts(self.dictionary(column)?).map(passes).collect())
    }

    /// There is one for each value in the column's dictionary.
    fn with_verdicts(
        &self,
        rows: &Rows,
        column: usize,
        verdicts: Vec<bool>,
    ) -> Result<Rows, Error> {
        if !verdicts.contains(&true) {
            return Ok(Rows::NONE);
        }
        Ok(rows.keep(
            self.places(column, verdicts.len(), rows)?.iter().map(|&at| verdicts[at as usize]),
        ))
    }

    /// Gives all of them or none.
    pub fn records(&mut self, rows: &Rows, mut take: impl FnMut(Record)) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        self.fetch(0..COLUMNS.len())?;
        let (mut numbers, mut words) = (Vec::new(), Vec::new());
        for (at, column) in COLUMNS.iter().enumerate().filter(|it| !it.1.is_null(self.is_wide)) {
            match column.values {
                Values::Number { set, .. } => numbers.push((set, self.numbers(at, rows)?)),
                Values::Text { set, .. } => {
                    let all = Vec::from_iter(texts(self.dictionary(at)?));
                    let text = |at: i32| str::from_utf8(all[at as usize]).unwrap_or_default();
                    words.push((
                        set,
                        Vec::from_iter(self.places(at, all.len(), rows)?.into_iter().map(text)),
                    ));
                }
            }
        }
        let (count, mut block) = (numbers[0].1.len(), Vec::new());
        for first in (0..count).step_by(BLOCK_ROWS) {
            block.resize(BLOCK_ROWS.min(count - first), Record::default());
            for (set, values) in &numbers {
                block.iter_mut().zip(&values[first..]).for_each(|(it, value)| set(it, *value));
            }
            for (set, values) in &words {
                block.iter_mut().zip(&values[first..]).for_each(|(it, value)| set(it, value));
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

    fn pages(&self, column: usize) -> Result<Pages, ParquetError> {
        let bytes = self.chunks[column].clone().expect("it was fetched");
        Pages::new(self.metadata.column(column), bytes, self.metadata.num_rows() as usize)
    }

    /// Each of the chunk's values once, in Parquet's plain encoding.
    fn dictionary(&self, column: usize) -> Result<&Bytes, Error> {
        if let Some(known) = self.dictionaries[column].get() {
            return Ok(known);
        }
        match self.pages(column).and_then(|mut pages| pages.get_next_page()) {
            Ok(Some(Page::DictionaryPage { buf, .. })) => {
                Ok(self.dictionaries[column].get_or_init(|| buf))
            }
            Ok(_) => Err(self.file.damaged("a column has no dictionary")),
            Err(why) => Err(self.file.damaged(why)),
        }
    }

    /// Of those rows' values in the column's dictionary, which has so many.
    fn places(&self, column: usize, count: usize, rows: &Rows) -> Result<Vec<i32>, Error> {
        let places = self.pages(column).and_then(|pages| {
            let reader = pages.places(self.metadata.column(column).column_descr(), count)?;
            values(reader, self.metadata.num_rows() as u32, rows)
        });
        places.map_err(|why| self.file.damaged(why))
    }

    fn numbers(&self, column: usize, rows: &Rows) -> Result<Vec<u64>, Error> {
        let (chunk, count) = (self.metadata.column(column), self.metadata.num_rows() as u32);
        let numbers = self.pages(column).and_then(|pages| {
            Ok(match get_column_reader(chunk.column_descr_ptr(), Box::new(pages)) {
                ColumnReader::Int32ColumnReader(reader) => {
                    values(reader, count, rows)?.into_iter().map(|it| it as u32 as u64).collect()
                }
                ColumnReader::Int64ColumnReader(reader) => {
                    values(reader, count, rows)?.into_iter().map(|it| it as u64).collect()
                }
                _ => return Err(ParquetError::General("a column has the wrong type".into())),
            })
        });
        numbers.map_err(|why| self.file.damaged(why))
    }
}
