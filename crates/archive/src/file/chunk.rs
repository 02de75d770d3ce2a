//! Some rows of one column chunk, through the `parquet` crate's decoders.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{DataType, Int32Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescriptor, Type};

use zstd::bulk::Decompressor;

use super::Rows;

/// To read so many rows between two that are wanted costs less than to skip them.
const READ_THROUGH_ROWS: u32 = 32;

// The crate would make one for each chunk, which costs as much as to unpack a page.
thread_local!(static ZSTD: RefCell<Decompressor<'static>> = RefCell::default());

/// Its bytes, at their place in the file.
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

/// A chunk's pages, unpacked.
pub(super) struct Pages {
    /// It stands in for the dictionary.
    numbers: Option<Page>,
    packed: SerializedPageReader<Chunk>,
    most_bytes: usize,
}

impl Pages {
    pub fn new(metadata: &ColumnChunkMetaData, bytes: Bytes, rows: usize) -> Result<Self> {
        let chunk = Arc::new(Chunk { start: metadata.byte_range().0, bytes });
        let as_it_is = metadata.clone().into_builder().set_compression(Compression::UNCOMPRESSED);
        let packed = SerializedPageReader::new(chunk, &as_it_is.build()?, rows, None)?;
        Ok(Self { numbers: None, packed, most_bytes: metadata.uncompressed_size() as usize })
    }

    fn next_unpacked(&mut self) -> Result<Option<Page>> {
        let mut page = self.packed.get_next_page()?;
        if let Some(Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. }) = &mut page {
            let size = zstd::zstd_safe::get_frame_content_size(buf).ok().flatten();
            let room = self.most_bytes.min(size.map_or(usize::MAX, |size| size as usize));
            *buf = ZSTD.with_borrow_mut(|zstd| zstd.decompress(buf, room))?.into();
        }
        Ok(page)
    }

    /// Reads each value's place in its dictionary of so many. So a value is tested once, and no text is copied.
    pub fn places(
        mut self,
        column: &ColumnDescriptor,
        count: usize,
    ) -> Result<ColumnReaderImpl<Int32Type>> {
        self.skip_next_page()?;
        self.numbers = Some(Page::DictionaryPage {
            buf: Vec::from_iter((0..count as u32).map(u32::to_le_bytes)).into_flattened().into(),
            num_values: count as u32,
            encoding: Encoding::PLAIN,
            is_sorted: true,
        });
        let kind = Arc::new(Type::primitive_type_builder("place", Physical::INT32).build()?);
        let column = ColumnDescriptor::new(kind, column.max_def_level(), 0, column.path().clone());
        Ok(ColumnReaderImpl::new(Arc::new(column), Box::new(self)))
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.numbers.take().map_or_else(|| self.next_unpacked(), |page| Ok(Some(page)))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        match self.numbers {
            Some(_) => Ok(Some(PageMetadata { num_rows: None, num_levels: None, is_dict: true })),
            None => self.packed.peek_next_page(),
        }
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.numbers.take().map_or_else(|| self.packed.skip_next_page(), |_| Ok(()))
    }
}
