//! The way in for the fuzz target of the spool's files.

use std::io;

use seine_encryption::Keyring;

use super::chunk::Chunk;
use super::segment::{Segment, SpoolDisk};

/// Reads every chunk of a segment, down to its frames.
pub fn count_spooled_chunks(
    disk: &mut dyn SpoolDisk,
    keys: &Keyring,
    name: &str,
) -> io::Result<usize> {
    let Some((segment, contents)) = Segment::open(disk, keys, name.into())? else { return Ok(0) };
    for (_, extent) in &contents {
        let chunk: Chunk = segment.read(disk, *extent)?;
        Chunk::unshard(&[chunk], seine_batch::Sharder::new(0, 1)).map_err(io::Error::other)?;
    }
    Ok(contents.len())
}
