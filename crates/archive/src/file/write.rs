use std::sync::{Arc, mpsc};
use std::thread;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{KeyValue, ParquetMetaData};
use parquet::file::properties::{BloomFilterPosition, EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};
use seine_history::Record;

use super::columns::{COLUMNS, Column, DURATION, End, Packing, START, Values};
use super::{FORMAT, FORMAT_KEY, footer_bytes, seal};
use crate::note::Note;

/// A search reads whole column chunks, and unpacks whole pages.
const GROUP_ROWS: usize = 1 << 16;
const PAGE_ROWS: usize = 1 << 13;
/// So many records stay in the cache while each column takes its part.
const BLOCK_ROWS: usize = 256;
const MOST_THREADS: usize = 4;
const FALSE_HITS: f64 = 0.02;

/// A row group's column chunks.
type Encoded = Vec<(Bytes, ColumnCloseResult)>;

pub(crate) fn write(records: &[Record], note: &Note) -> Result<Vec<u8>> {
    let fields = String::from_iter(COLUMNS.iter().map(|column| column.declaration()));
    let schema = Arc::new(parse_message_type(&format!("message flow {{ {fields} }}"))?);
    let (file, properties) = (Vec::with_capacity(records.len() * 32), Arc::new(properties()?));
    let mut writer = SerializedFileWriter::new(file, schema, properties.clone())?;
    let (schema, orders) = (writer.schema_descr().clone(), by_client(records));
    let groups = [false, true].into_iter().zip(&orders).flat_map(|(is_wide, order)| {
        let rows = order.len().div_ceil(order.len().div_ceil(GROUP_ROWS).max(1));
        order.chunks(rows.max(1)).map(move |rows| (is_wide, rows))
    });
    let (groups, cores) = (Vec::from_iter(groups), thread::available_parallelism());
    let threads = cores.map_or(1, usize::from).min(MOST_THREADS).min(groups.len());
    thread::scope(|scope| {
        // Each thread takes every so many groups, and they are appended in turn.
        let start = |first| {
            let ((done, encoded), own) = (mpsc::channel(), groups[first..].iter().step_by(threads));
            let (schema, properties) = (&schema, &properties);
            scope.spawn(move || {
                let mut cells = COLUMNS.each_ref().map(|_| Cells::default());
                own.copied().try_for_each(|(is_wide, rows)| {
                    gather(records, rows, is_wide, &mut cells);
                    done.send(encode(&mut cells, rows.len(), is_wide, schema, properties)).ok()
                })
            });
            encoded
        };
        let encoders = Vec::from_iter((0..threads).map(start));
        encoders.iter().cycle().map_while(|encoded| encoded.recv().ok()).try_for_each(|chunks| {
            let mut group = writer.next_row_group()?;
            chunks?
                .into_iter()
                .try_for_each(|(bytes, chunk)| group.append_column(&bytes, chunk))?;
            group.close().map(drop)
        })
    })?;
    let metadata = writer.finish()?;
    sealed(std::mem::take(writer.inner_mut()), &metadata, note)
}

fn encode(
    cells: &mut [Cells],
    rows: usize,
    is_wide: bool,
    schema: &SchemaDescriptor,
    properties: &Arc<WriterProperties>,
) -> Result<Encoded> {
    let encode = |((column, cells), descriptor): ((&Column, &mut Cells), &ColumnDescPtr)| {
        let mut chunk = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut chunk));
        let mut writer = get_column_writer(descriptor.clone(), properties.clone(), pages);
        let levels = column.only_if_wide.map(|it| vec![i16::from(it == is_wide); rows]);
        cells.write(&mut writer, levels.as_deref())?;
        let closed = writer.close()?;
        Ok((chunk.into_inner()?.into(), closed))
    };
    COLUMNS.iter().zip(cells).zip(schema.columns()).map(encode).collect()
}

fn properties() -> Result<WriterProperties> {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(1)?))
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_write_batch_size(PAGE_ROWS)
        // A search takes a dictionary for all of its chunk's values.
        .set_dictionary_page_size_limit(usize::MAX)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_bloom_filter_position(BloomFilterPosition::End)
        .set_key_value_metadata(Some(vec![KeyValue::new(FORMAT_KEY.into(), FORMAT.to_string())]));
    for (at, column) in COLUMNS.iter().enumerate() {
        let path = || column.name.into();
        if let Values::Number { packing, .. } = column.values {
            let encoding = if packing == Packing::Delta {
                Encoding::DELTA_BINARY_PACKED
            } else {
                Encoding::PLAIN
            };
            builder = builder
                .set_column_dictionary_enabled(path(), packing == Packing::Dictionary)
                .set_column_encoding(path(), encoding);
        }
        if column.only_if_wide.is_some() || [START, DURATION].contains(&at) {
            builder = builder.set_column_statistics_enabled(path(), EnabledStatistics::Chunk);
        }
        if [false, true].map(|is_wide| End::Server.column(is_wide)).contains(&at) {
            builder = builder
                .set_column_bloom_filter_fpp(path(), FALSE_HITS)
                .set_column_bloom_filter_max_ndv(path(), GROUP_ROWS as u64);
        }
    }
    Ok(builder.build())
}

/// The places of the IPv4 records and of the wide ones, each by client and time.
fn by_client(records: &[Record]) -> [Vec<u32>; 2] {
    let (mut narrow, mut wide) = (Vec::with_capacity(records.len()), Vec::new());
    for (record, at) in records.iter().zip(0..) {
        let (client, rest) = (record.ends.client, u128::from(record.start) << 32 | at);
        match client.is_v4() && record.ends.server.is_v4() {
            true => narrow.push(client.0 << 96 | rest),
            false => wide.push((client, rest)),
        }
    }
    narrow.sort_unstable();
    wide.sort_unstable();
    [narrow.iter().map(|key| *key as u32).collect(), wide.iter().map(|key| key.1 as u32).collect()]
}

/// One column's values in a row group.
#[derive(Default)]
struct Cells {
    /// For a text, where it ends in `text`.
    numbers: Vec<i64>,
    text: Vec<u8>,
}

fn gather(records: &[Record], rows: &[u32], is_wide: bool, cells: &mut [Cells]) {
    let mut block = Vec::with_capacity(BLOCK_ROWS);
    for rows in rows.chunks(BLOCK_ROWS) {
        block.clear();
        block.extend(rows.iter().map(|&at| records[at as usize]));
        block.iter().for_each(|record| seine_model::prefetch(record.name.as_ptr()));
        for (column, Cells { numbers, text }) in COLUMNS.iter().zip(&mut *cells) {
            match column.values {
                _ if column.is_null(is_wide) => {}
                Values::Number { get, .. } => numbers.extend(block.iter().map(|it| get(it) as i64)),
                Values::Text { get, .. } => numbers.extend(block.iter().map(|it| {
                    text.extend_from_slice(get(it).as_bytes());
                    text.len() as i64
                })),
            }
        }
    }
}

impl Cells {
    /// Leaves it empty.
    fn write(&mut self, writer: &mut ColumnWriter, levels: Option<&[i16]>) -> Result<()> {
        match writer {
            ColumnWriter::Int64ColumnWriter(writer) => {
                writer.write_batch(&self.numbers, levels, None)
            }
            ColumnWriter::Int32ColumnWriter(writer) => {
                let numbers = Vec::from_iter(self.numbers.iter().map(|&number| number as i32));
                writer.write_batch(&numbers, levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                let (text, mut start) = (Bytes::from(std::mem::take(&mut self.text)), 0);
                let cut =
                    |&end: &i64| text.slice(std::mem::replace(&mut start, end as usize)..start);
                let texts = Vec::from_iter(self.numbers.iter().map(cut).map(ByteArray::from));
                writer.write_batch(&texts, levels, None)
            }
            _ => unreachable!("no column has another type"),
        }?;
        self.numbers.clear();
        Ok(())
    }
}

fn sealed(mut file: Vec<u8>, metadata: &ParquetMetaData, note: &Note) -> Result<Vec<u8>> {
    let footer = file.split_off(file.len() - footer_bytes(&file).expect("it was just written"));
    let (mut checksums, mut end) = (Vec::new(), 0);
    for chunk in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        let (start, bytes) = chunk.byte_range();
        end = (start + bytes) as usize;
        checksums.push(crc32fast::hash(&file[start as usize..end]));
    }
    let note = serde_json::to_vec(note).map_err(|why| ParquetError::External(why.into()))?;
    let note = zstd::encode_all(&note[..], 1)?;
    checksums.extend([&file[end..], &note].map(crc32fast::hash));
    let mut covered = Vec::from_iter(checksums.iter().flat_map(|it| it.to_le_bytes()));
    covered.extend((file.len() as u64).to_le_bytes());
    covered.extend((checksums.len() as u32).to_le_bytes());
    for part in [&note[..], &covered, &seal(&covered, &footer).to_le_bytes(), &footer] {
        file.extend_from_slice(part);
    }
    Ok(file)
}
