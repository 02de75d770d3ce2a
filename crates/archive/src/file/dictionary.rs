//! Writes a column chunk that has a dictionary, no nulls and no statistics. The `parquet` crate's writer takes a
//! counted reference to each text, and compares each value through a call.

use std::cell::RefCell;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parquet::basic::{Compression, Encoding, Type as Physical, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::ColumnDescPtr;
use seine_model::put_varint;
use zstd::bulk::Compressor;

use super::write::{PAGE_ROWS, ZSTD_LEVEL};

/// Places are packed so many at a time.
const PACK: usize = 8;
const RECENT_VALUES: usize = 256;

thread_local!(static ZSTD: RefCell<Option<Compressor<'static>>> = const { RefCell::new(None) });

pub(super) trait Value: Copy {
    /// Values with the same one are equal.
    fn identity(self) -> (u64, usize);

    fn put_plain(self, physical: Physical, out: &mut Vec<u8>);
}

impl Value for i64 {
    fn identity(self) -> (u64, usize) {
        (self as u64, 0)
    }

    fn put_plain(self, physical: Physical, out: &mut Vec<u8>) {
        out.extend(&self.to_le_bytes()[..if physical == Physical::INT32 { 4 } else { 8 }]);
    }
}

impl Value for &str {
    fn identity(self) -> (u64, usize) {
        (self.as_ptr().addr() as u64, self.len())
    }

    fn put_plain(self, _: Physical, out: &mut Vec<u8>) {
        out.extend((self.len() as u32).to_le_bytes());
        out.extend(self.as_bytes());
    }
}

/// A value in the dictionary.
struct Known {
    hash: u64,
    place: u32,
    /// In the plain encoding, in which none starts with another.
    at: u32,
}

pub(super) struct Dictionary<'a> {
    column: ColumnDescPtr,
    sink: Box<dyn PageWriter + 'a>,
    hasher: RandomState,
    known: HashTable<Known>,
    plain: Vec<u8>,
    /// Some identities with their places. Most columns have a few values.
    recent: Vec<((u64, usize), u32)>,
    /// The places of the next page's rows.
    places: Vec<u32>,
    pages: Vec<CompressedPage>,
}

impl<'a> Dictionary<'a> {
    pub fn new(column: ColumnDescPtr, sink: Box<dyn PageWriter + 'a>) -> Self {
        let (hasher, known, plain, places, pages) = Default::default();
        let recent = vec![((0, usize::MAX), 0); RECENT_VALUES];
        Self { column, sink, hasher, known, plain, recent, places, pages }
    }

    pub fn add(&mut self, values: &[impl Value]) -> Result<()> {
        let Self { column, hasher, known, plain, recent, places, .. } = self;
        places.extend(values.iter().map(|&value| {
            let identity = value.identity();
            let recent = &mut recent[identity.0 as usize % RECENT_VALUES];
            if recent.0 != identity {
                let (at, next) = (plain.len(), known.len() as u32);
                value.put_plain(column.physical_type(), plain);
                let hash = hasher.hash_one(&plain[at..]);
                let is_same = |it: &Known| {
                    it.hash == hash && plain[it.at as usize..].starts_with(&plain[at..])
                };
                let new = Known { hash, place: next, at: at as u32 };
                let place = known.entry(hash, is_same, |it| it.hash).or_insert(new).get().place;
                if place < next {
                    plain.truncate(at);
                }
                *recent = (identity, place);
            }
            recent.1
        }));
        if places.len() >= PAGE_ROWS { self.end_page() } else { Ok(()) }
    }

    fn end_page(&mut self) -> Result<()> {
        let packed = pack(&self.places, (self.known.len() as u32 - 1).max(1).ilog2() + 1);
        let page = Page::DataPage {
            buf: compress(&packed)?.into(),
            num_values: self.places.len() as u32,
            encoding: Encoding::RLE_DICTIONARY,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        self.pages.push(CompressedPage::new(page, packed.len()));
        self.places.clear();
        Ok(())
    }

    pub fn close(mut self) -> Result<ColumnCloseResult> {
        if !self.places.is_empty() {
            self.end_page()?;
        }
        let dictionary = Page::DictionaryPage {
            buf: compress(&self.plain)?.into(),
            num_values: self.known.len() as u32,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        let first = self.sink.write_page(CompressedPage::new(dictionary, self.plain.len()))?;
        let (mut bytes, mut unpacked, mut rows) =
            (first.compressed_size, first.uncompressed_size, 0);
        for page in self.pages {
            rows += u64::from(page.num_values());
            let written = self.sink.write_page(page)?;
            bytes += written.compressed_size;
            unpacked += written.uncompressed_size;
        }
        self.sink.close()?;
        let metadata = ColumnChunkMetaData::builder(self.column)
            .set_compression(Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL)?))
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE_DICTIONARY])
            .set_total_compressed_size(bytes as i64)
            .set_total_uncompressed_size(unpacked as i64)
            .set_num_values(rows as i64)
            .set_dictionary_page_offset(Some(0))
            .set_data_page_offset(first.compressed_size as i64)
            .build()?;
        Ok(ColumnCloseResult {
            bytes_written: bytes as u64,
            rows_written: rows,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        })
    }
}

fn compress(bytes: &[u8]) -> std::io::Result<Vec<u8>> {
    ZSTD.with_borrow_mut(|zstd| match zstd {
        Some(zstd) => zstd.compress(bytes),
        None => zstd.insert(Compressor::new(ZSTD_LEVEL)?).compress(bytes),
    })
}

/// In Parquet's hybrid of runs and packs, with so many bits for each.
fn pack(mut places: &[u32], bits: u32) -> Vec<u8> {
    let mut out = Vec::with_capacity(places.len() * bits as usize / 8 + 64);
    out.push(bits as u8);
    // A shorter run would save less than it costs to part the packs around it.
    let least_run = (64 / bits as usize).max(PACK);
    let starts_run = |rest: &[u32]| {
        let same = |run: &[u32]| run.iter().fold(true, |all, it| all & (*it == run[0]));
        rest.get(..PACK).is_some_and(same) && rest.get(..least_run).is_some_and(same)
    };
    while let Some(&first) = places.first() {
        let packs = (0..places.len()).step_by(PACK).take_while(|&at| !starts_run(&places[at..]));
        let taken = match packs.count() {
            0 => {
                let run = places.iter().take_while(|it| **it == first).count();
                put_varint(&mut out, (run as u64) << 1);
                out.extend(&first.to_le_bytes()[..bits.div_ceil(8) as usize]);
                run
            }
            packs => {
                put_varint(&mut out, (packs as u64) << 1 | 1);
                let taken = places.len().min(packs * PACK);
                put_bits(&places[..taken], (bits, packs * bits as usize), &mut out);
                taken
            }
        };
        places = &places[taken..];
    }
    out
}

/// Adds so many bytes, which end in zeros where the places fall short.
fn put_bits(places: &[u32], (bits, bytes): (u32, usize), out: &mut Vec<u8>) {
    let end = out.len() + bytes;
    let (mut word, mut filled) = (0_u64, 0);
    for &place in places {
        (word, filled) = (word | u64::from(place) << filled, filled + bits);
        if filled >= u32::BITS {
            out.extend((word as u32).to_le_bytes());
            (word, filled) = (word >> u32::BITS, filled - u32::BITS);
        }
    }
    out.extend((word as u32).to_le_bytes());
    out.resize(end, 0);
}

#[test]
fn the_crates_reader_gets_any_values_back() {
    use std::sync::Arc;

    use parquet::column::reader::ColumnReaderImpl;
    use parquet::data_type::Int64Type;
    use parquet::file::serialized_reader::SerializedPageReader;
    use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
    use parquet::schema::types::{ColumnDescriptor, Type};

    let kind = Arc::new(Type::primitive_type_builder("it", Physical::INT64).build().unwrap());
    let column = Arc::new(ColumnDescriptor::new(kind, 0, 0, "it".into()));
    let rng = &mut fastrand::Rng::with_seed(1);
    for bits in (0..18).flat_map(|bits| [bits; 4]) {
        let (rows, longest_run) =
            (rng.usize(1..4 * PAGE_ROWS) >> rng.u32(..12) | 1, 1 << rng.u32(..9));
        let runs =
            std::iter::repeat_with(|| vec![rng.i64(0..1 << bits); rng.usize(1..=longest_run)]);
        let (values, mut sink) =
            (Vec::from_iter(runs.flatten().take(rows)), TrackedWrite::new(vec![]));
        let mut writer =
            Dictionary::new(column.clone(), Box::new(SerializedPageWriter::new(&mut sink)));
        values.chunks(500).for_each(|block| writer.add(block).unwrap());
        let metadata = writer.close().unwrap().metadata;
        let bytes = Arc::new(bytes::Bytes::from(sink.into_inner().unwrap()));
        let pages = Box::new(SerializedPageReader::new(bytes, &metadata, rows, None).unwrap());
        let (mut reader, mut read) =
            (ColumnReaderImpl::<Int64Type>::new(column.clone(), pages), vec![]);
        reader.read_records(rows + 1, None, None, &mut read).unwrap();
        assert_eq!(read, values);
    }
}
