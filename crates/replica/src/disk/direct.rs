//! Appends to a file past the page cache, which would cost more than all else that a replica does.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use bytes::Bytes;
use memmap2::MmapMut;

/// Direct writes start and end on a multiple of this.
const BLOCK_BYTES: usize = 4096;
/// So many zeros at least follow the data, to part it from what a reused file held.
const GUARD_BYTES: usize = 8;
/// Only the pages that writes reach are taken.
const SMALL_BUFFER_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Aligned memory to write from. It is small until a large write comes, and then one huge page.
pub struct Buffer(MmapMut);

impl Buffer {
    pub fn new() -> io::Result<Self> {
        MmapMut::map_anon(SMALL_BUFFER_BYTES).map(Self)
    }

    fn for_write(&mut self, len: usize) -> io::Result<&mut [u8]> {
        if self.0.len() == SMALL_BUFFER_BYTES {
            if len <= SMALL_BUFFER_BYTES {
                return Ok(&mut self.0);
            }
            self.0 = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
            // Only advice: a kernel without huge pages refuses it.
            #[cfg(target_os = "linux")]
            let _ = self.0.advise(memmap2::Advice::HugePage);
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Ok(&mut self.0[start..start + HUGE_PAGE_BYTES])
    }
}

pub struct Appender {
    file: File,
    /// The start and content of the block that the data ends in. The next append rewrites it.
    tail_offset: u64,
    tail: Vec<u8>,
}

impl Appender {
    /// Goes on from byte `len` of a file, over whatever is there.
    pub fn open(path: &Path, len: u64) -> io::Result<Self> {
        let mut options = File::options();
        let plain = options.read(true).write(true).create(true).open(path)?;
        let mut tail = vec![0; len as usize % BLOCK_BYTES];
        let tail_offset = len - tail.len() as u64;
        plain.read_exact_at(&mut tail, tail_offset)?;
        let file = match options.custom_flags(DIRECT).open(path) {
            // This file system has no direct writes.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => plain,
            file => file?,
        };
        Ok(Self { file, tail_offset, tail })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn append(&mut self, buffer: &mut Buffer, parts: &[Bytes]) -> io::Result<()> {
        let len = self.tail.len() + parts.iter().map(Bytes::len).sum::<usize>();
        let buffer = buffer.for_write(len + GUARD_BYTES)?;
        // The last block is kept free for the guard.
        let room = buffer.len() - BLOCK_BYTES;
        let mut filled = 0;
        for mut part in [&self.tail[..]].into_iter().chain(parts.iter().map(|part| &part[..])) {
            while !part.is_empty() {
                if filled == room {
                    self.file.write_all_at(&buffer[..room], self.tail_offset)?;
                    (self.tail_offset, filled) = (self.tail_offset + room as u64, 0);
                }
                let piece;
                (piece, part) = part.split_at(part.len().min(room - filled));
                buffer[filled..][..piece.len()].copy_from_slice(piece);
                filled += piece.len();
            }
        }
        let padded = (filled + GUARD_BYTES).next_multiple_of(BLOCK_BYTES);
        buffer[filled..padded].fill(0);
        self.file.write_all_at(&buffer[..padded], self.tail_offset)?;
        let whole = filled - filled % BLOCK_BYTES;
        self.tail_offset += whole as u64;
        buffer[whole..filled].clone_into(&mut self.tail);
        Ok(())
    }
}

#[cfg(target_os = "linux")]
const DIRECT: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = 0;
