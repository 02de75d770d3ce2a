//! Some rows of one column chunk, through the `parquet` crate's decoders.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{DataType, Int32Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescriptor, Type};

use super::Rows;

/// To read so many rows between two that are wanted costs less than to skip them.
const READ_THROUGH_ROWS: u32 = 32;

/// Its bytes, at their place in the file.
pub(super) struct Chunk {
    pub start: u64,
    pub bytes: Bytes,
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Chunk {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        self.bytes.get_read(start.wrapping_sub(self.start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.bytes.get_bytes(start.wrapping_sub(self.start), length)
    }
}

/// Of a chunk of `count` rows with no nulls. A page with none of those rows is not unpacked.
pub(super) fn values<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    count: u32,
    rows: &Rows,
) -> Result<Vec<T::T>> {
    let mut levels = Vec::new();
    let mut read = |skipped: u32, count: u32, values: &mut Vec<T::T>| {
        reader.skip_records(skipped as usize)?;
        match reader.read_records(count as usize, Some(&mut levels), None, values)?.1 {
            read if read == count as usize => Ok(()),
            _ => Err(ParquetError::General("a column is too short".into())),
        }
    };
    let (mut values, mut run, mut at) = (Vec::new(), Vec::new(), 0);
    let Rows::Only(rows) = rows else { return read(0, count, &mut values).map(|()| values) };
    for near in rows.chunk_by(|row, next| next - row <= READ_THROUGH_ROWS) {
        let (first, end) = (near[0], near[near.len() - 1] + 1);
        run.clear();
        read(first - at, end - first, &mut run)?;
        values.extend(near.iter().map(|row| run[(row - first) as usize].clone()));
        at = end;
    }
    Ok(values)
}

/// Those of a dictionary.
pub(super) fn texts(mut plain: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = plain.split_first_chunk()?;
        plain = rest;
        plain.split_off(..u32::from_le_bytes(*length) as usize)
    })
}

/// A chunk's pages, with the numbers from 0 in place of its dictionary. So a value is tested once,
/// and no text is copied.
pub(super) struct Places {
    numbers: Option<Page>,
    pages: SerializedPageReader<Chunk>,
}

impl Places {
    pub fn reader(
        column: &ColumnDescriptor,
        mut pages: SerializedPageReader<Chunk>,
        count: usize,
    ) -> Result<ColumnReaderImpl<Int32Type>> {
        pages.skip_next_page()?;
        let numbers = Some(Page::DictionaryPage {
            buf: Vec::from_iter((0..count as u32).map(u32::to_le_bytes)).into_flattened().into(),
            num_values: count as u32,
            encoding: Encoding::PLAIN,
            is_sorted: true,
        });
        let kind = Arc::new(Type::primitive_type_builder("place", Physical::INT32).build()?);
        let column = ColumnDescriptor::new(kind, column.max_def_level(), 0, column.path().clone());
        Ok(ColumnReaderImpl::new(Arc::new(column), Box::new(Self { numbers, pages })))
    }
}

impl Iterator for Places {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

impl PageReader for Places {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.numbers.take().map_or_else(|| self.pages.get_next_page(), |page| Ok(Some(page)))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        match self.numbers {
            Some(_) => Ok(Some(PageMetadata { num_rows: None, num_levels: None, is_dict: true })),
            None => self.pages.peek_next_page(),
        }
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.numbers.take().map_or_else(|| self.pages.skip_next_page(), |_| Ok(()))
    }
}
