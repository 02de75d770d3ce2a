//! One Parquet file of records, sorted by client. Each row group is all of IPv4, or all *wide*.
//!
//! The `parquet` crate writes no checksums, and a changed bit must not change an answer. So a *seal*
//! lies before the footer, where other readers do not look:
//!
//! ```text
//! row groups | Bloom filters | note | checksums | note's start:u64 | count:u32 | seal:u32 | footer
//! ```
//!
//! There is a CRC-32 for each column chunk, one for the filters and one for the note. `seal` covers
//! the checksums, the two numbers and the footer. The [note](crate::note) is JSON in zstd.

mod chunk;
mod columns;
mod contents;
mod dictionary;
mod group;
mod read;
mod write;

pub(crate) use columns::End;
pub(crate) use contents::Contents;
pub(crate) use group::{Group, Rows};
pub(crate) use read::Reader;
pub(crate) use write::write;

const FORMAT_KEY: &str = "seine.format";
/// The notes of format 1 have only the coverage.
const FORMAT: u32 = 2;
/// A footer's length, and `PAR1`.
const FOOTER_END_BYTES: usize = 8;
/// The seal's three numbers.
const SEAL_END_BYTES: usize = 16;

/// With its end. `None` if the file is too short to tell.
fn footer_bytes(file: &[u8]) -> Option<usize> {
    let end: &[u8; FOOTER_END_BYTES] = file.last_chunk()?;
    Some(u32::from_le_bytes(*end.first_chunk()?) as usize + FOOTER_END_BYTES)
}

fn seal(checksums_and_numbers: &[u8], footer: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [checksums_and_numbers, footer].iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
