use std::sync::{Arc, mpsc};
use std::thread;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{KeyValue, ParquetMetaData};
use parquet::file::properties::{BloomFilterPosition, EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};

use super::columns::{COLUMNS, Column, DURATION, End, Packing, START, Values};
use super::dictionary::Dictionary;
use super::{Contents, FORMAT, FORMAT_KEY, footer_bytes, seal};
use crate::note::Note;

/// A search reads whole column chunks, and unpacks whole pages.
const GROUP_ROWS: usize = 1 << 16;
pub(super) const PAGE_ROWS: usize = 1 << 13;
/// So many records stay in the cache while each column takes its part.
const BLOCK_ROWS: usize = 512;
/// Those of a block of nulls, and of values.
const LEVELS: [[i16; BLOCK_ROWS]; 2] = [[0; _], [1; _]];
pub(super) const ZSTD_LEVEL: i32 = 1;
const MOST_THREADS: usize = 4;
const FALSE_HITS: f64 = 0.02;

/// A row group's column chunks.
type Encoded = Vec<(Bytes, ColumnCloseResult)>;

pub(crate) fn write(mut contents: Contents, note: &Note) -> Result<Vec<u8>> {
    let fields = String::from_iter(COLUMNS.iter().map(|column| column.declaration()));
    let schema = Arc::new(parse_message_type(&format!("message flow {{ {fields} }}"))?);
    let (file, properties) = (Vec::with_capacity(contents.len() * 32), Arc::new(properties()?));
    let mut writer = SerializedFileWriter::new(file, schema, properties.clone())?;
    let (schema, orders) = (writer.schema_descr().clone(), contents.take_orders());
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
            let (contents, schema, properties) = (&contents, &schema, &properties);
            scope.spawn(move || {
                own.copied().try_for_each(|group| {
                    done.send(encode(contents, group, schema, properties)).ok()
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

/// One column's part of a row group, as it is written.
enum Chunk<'a> {
    Usual(Box<ColumnWriter<'a>>),
    Dictionary(Dictionary<'a>),
}

fn encode(
    contents: &Contents,
    (is_wide, rows): (bool, &[u32]),
    schema: &SchemaDescriptor,
    properties: &Arc<WriterProperties>,
) -> Result<Encoded> {
    let mut sinks = COLUMNS.each_ref().map(|_| TrackedWrite::new(Vec::new()));
    let begin = |((column, descriptor), sink): ((&Column, &ColumnDescPtr), _)| {
        let (pages, descriptor) = (Box::new(SerializedPageWriter::new(sink)), descriptor.clone());
        match column.values {
            Values::Text { .. } => Chunk::Dictionary(Dictionary::new(descriptor, pages)),
            Values::Number { packing: Packing::Dictionary, .. }
                if column.only_if_wide.is_none() =>
            {
                Chunk::Dictionary(Dictionary::new(descriptor, pages))
            }
            _ => Chunk::Usual(get_column_writer(descriptor, properties.clone(), pages).into()),
        }
    };
    let mut chunks =
        Vec::from_iter(COLUMNS.iter().zip(schema.columns()).zip(&mut sinks).map(begin));
    let (mut block, mut numbers, mut texts) = (Vec::new(), Vec::new(), Vec::new());
    for rows in rows.chunks(BLOCK_ROWS) {
        contents.read(rows, &mut block);
        for (column, chunk) in COLUMNS.iter().zip(&mut chunks) {
            match column.values {
                _ if column.is_null(is_wide) => {}
                Values::Number { get, .. } => get(&block, &mut numbers),
                Values::Text { get, .. } => get(&block, &mut texts),
            }
            match chunk {
                Chunk::Dictionary(dictionary) if texts.is_empty() => dictionary.add(&numbers)?,
                Chunk::Dictionary(dictionary) => dictionary.add(&texts)?,
                Chunk::Usual(writer) => {
                    let levels = column.only_if_wide.map(|it| &LEVELS[usize::from(it == is_wide)]);
                    write_numbers(writer, &numbers, levels.map(|it| &it[..rows.len()]))?;
                }
            }
            numbers.clear();
            texts.clear();
        }
    }
    let close = |chunk| match chunk {
        Chunk::Usual(writer) => ColumnWriter::close(*writer),
        Chunk::Dictionary(dictionary) => dictionary.close(),
    };
    let closed = chunks.into_iter().map(close).collect::<Result<Vec<_>>>()?;
    sinks.into_iter().zip(closed).map(|(sink, it)| Ok((sink.into_inner()?.into(), it))).collect()
}

fn write_numbers(
    writer: &mut ColumnWriter,
    numbers: &[i64],
    levels: Option<&[i16]>,
) -> Result<usize> {
    match writer {
        ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(numbers, levels, None),
        ColumnWriter::Int32ColumnWriter(writer) => {
            let numbers = Vec::from_iter(numbers.iter().map(|&number| number as i32));
            writer.write_batch(&numbers, levels, None)
        }
        _ => unreachable!("no column of numbers has another type"),
    }
}

fn properties() -> Result<WriterProperties> {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL)?))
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
