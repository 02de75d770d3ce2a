//! Appends to a file past the page cache, which would cost more than all else that a replica does.

use std::{
    fs::File,
    io::{self, IoSlice},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

use memmap2::{Advice, MmapMut};
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::Part;

/// Disks that take smaller writes mostly have sectors of this size behind them.
pub const MIN_BLOCK_BYTES: usize = 4096;
/// The largest sector that Linux supports.
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// So many zeros at least follow the data, to part it from what a reused file held.
const GUARD_BYTES: usize = 8;
/// Only the pages that writes reach are taken.
const SMALL_BUFFER_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A buffer that one record made larger than this is given back after the write. A busy
/// group's full messages are a little over half as large.
const MAX_KEPT_BUFFER_BYTES: usize = 16 << 20;
/// To write more twice would cost more than a second sync.
const MAX_COPIED_BYTES: usize = 256 << 10;

/// Aligned memory to write from. It is small until a large write comes, and then huge pages.
pub struct Buffer {
    memory: MmapMut,
    len: usize,
}

impl Buffer {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            memory: MmapMut::map_anon(SMALL_BUFFER_BYTES + MAX_BLOCK_BYTES)?,
            len: SMALL_BUFFER_BYTES,
        })
    }

    /// Room for all of a small write, and at least for `least` bytes of a large one.
    fn for_write(&mut self, all: usize, least: usize) -> io::Result<&mut [u8]> {
        if all > self.len && least.next_multiple_of(HUGE_PAGE_BYTES) > self.len {
            let len = least.next_multiple_of(HUGE_PAGE_BYTES);
            *self = Self { memory: MmapMut::map_anon(len + HUGE_PAGE_BYTES)?, len };
            // Only advice: a kernel without huge pages refuses it.
            let _ = self.memory.advise(Advice::HugePage);
        }
        let start = self.memory.as_ptr().addr().wrapping_neg() % (self.memory.len() - self.len);
        Ok(&mut self.memory[start..start + self.len])
    }
}

/// A file does not depend on the size of the blocks that it was written in. An append rewrites the
/// last block with the same bytes up to the old end.
pub struct Appender {
    file: File,
    /// Writes start and end on a multiple of this.
    block_bytes: usize,
    /// The start and content of the block that the data ends in.
    tail_offset: u64,
    tail: Vec<u8>,
    /// The whole blocks that were written since it began to keep them.
    kept: Option<Vec<u8>>,
}

impl Appender {
    /// Goes on from byte `len` of a file, over whatever is there.
    pub fn open(path: &Path, len: u64) -> io::Result<Self> {
        let mut options = File::options();
        let plain = options.read(true).write(true).create(true).open(path)?;
        let Some(block_bytes) = direct_block_bytes(&plain)? else {
            return Self::at(plain, len, MIN_BLOCK_BYTES);
        };
        let buffered = Self::at(plain, len, block_bytes)?;
        match options.custom_flags(libc::O_DIRECT).open(path) {
            // This file system has no direct writes.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(buffered),
            file => Ok(Self { file: file?, ..buffered }),
        }
    }

    fn at(file: File, len: u64, block_bytes: usize) -> io::Result<Self> {
        let mut tail = vec![0; len as usize % block_bytes];
        let tail_offset = len - tail.len() as u64;
        file.read_exact_at(&mut tail, tail_offset)?;
        Ok(Self { file, block_bytes, tail_offset, tail, kept: None })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// The offset and content of what the next append writes again.
    pub fn tail(&self) -> (u64, &[u8]) {
        (self.tail_offset, &self.tail)
    }

    pub fn keep_writes(&mut self) {
        self.kept.get_or_insert_default();
    }

    /// The offset and content of all that was written since then, unless that is too much.
    pub fn take_writes(&mut self) -> Option<(u64, Vec<u8>)> {
        let mut bytes = self.kept.take()?;
        let offset = self.tail_offset - bytes.len() as u64;
        bytes.extend(&self.tail);
        Some((offset, bytes))
    }

    /// Drops the blocks after the last. To cut within that would write it again.
    pub fn drop_later_blocks(&self) -> io::Result<()> {
        let end = self.tail_offset + self.tail.len().next_multiple_of(self.block_bytes) as u64;
        self.file.set_len(end.min(self.file.metadata()?.len()))
    }

    pub fn append(&mut self, buffer: &mut Buffer, parts: &[&dyn Part]) -> io::Result<()> {
        let block_bytes = self.block_bytes;
        // The whole blocks that a part can lend, because they are aligned as in the file.
        let lending = parts.iter().scan(self.tail.len(), |end, part| {
            let start = std::mem::replace(end, *end + part.size());
            let is_aligned =
                |bytes: &&[u8]| (start | bytes.as_ptr().addr()).is_multiple_of(block_bytes);
            let ready = part.ready().filter(is_aligned).unwrap_or_default();
            Some((*part, &ready[..ready.len() - ready.len() % block_bytes]))
        });
        let sizes = || lending.clone().map(|(part, lent)| part.size() - lent.len());
        let padding = GUARD_BYTES + block_bytes;
        let margins = block_bytes + padding;
        let room = buffer
            .for_write(sizes().sum::<usize>() + margins, sizes().max().unwrap_or(0) + margins)?;
        let (mut filled, mut loans) = (self.tail.len(), Vec::new());
        room[..filled].copy_from_slice(&self.tail);
        for (part, lent) in lending {
            let size = part.size() - lent.len();
            if filled + size + padding > room.len() {
                let whole = filled - filled % block_bytes;
                self.tail_offset += self.write(&room[..whole], &std::mem::take(&mut loans))?;
                room.copy_within(whole..filled, 0);
                filled -= whole;
            }
            match part.ready() {
                Some(bytes) => room[filled..][..size].copy_from_slice(&bytes[lent.len()..]),
                None => part.fill(&mut room[filled..][..size]),
            }
            loans.extend((!lent.is_empty()).then_some((filled, lent)));
            filled += size;
        }
        let padded = (filled + GUARD_BYTES).next_multiple_of(block_bytes);
        room[filled..padded].fill(0);
        let whole = filled - filled % block_bytes;
        self.tail_offset += self.write(&room[..padded], &loans)? - (padded - whole) as u64;
        if let Some(kept) = &mut self.kept {
            kept.truncate(kept.len() - (padded - whole));
        }
        room[whole..filled].clone_into(&mut self.tail);
        if buffer.len > MAX_KEPT_BUFFER_BYTES {
            *buffer = Buffer::new()?;
        }
        Ok(())
    }

    fn keep(&mut self, bytes: &[u8]) {
        self.kept.take_if(|kept| kept.len() + bytes.len() > MAX_COPIED_BYTES);
        self.kept.iter_mut().for_each(|kept| kept.extend(bytes));
    }

    /// Writes `own` with each loan put in at its place, and returns how much that is.
    fn write(&mut self, own: &[u8], loans: &[(usize, &[u8])]) -> io::Result<u64> {
        if loans.is_empty() {
            self.keep(own);
            return self.file.write_all_at(own, self.tail_offset).map(|()| own.len() as u64);
        }
        let (mut pieces, mut from, mut written) = (Vec::new(), 0, 0);
        for &(at, lent) in loans {
            pieces.extend([&own[std::mem::replace(&mut from, at)..at], lent].map(IoSlice::new));
        }
        pieces.push(IoSlice::new(&own[from..]));
        pieces.iter().for_each(|piece| self.keep(piece));
        let mut rest = &mut pieces[..];
        while !rest.is_empty() {
            let write = || rustix::io::pwritev(&self.file, rest, self.tail_offset + written);
            let count = rustix::io::retry_on_intr(write)?;
            if count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut rest, count);
            written += count as u64;
        }
        Ok(written)
    }
}

/// The alignment that direct writes to this file need. None if it takes none that can be met.
fn direct_block_bytes(file: &File) -> io::Result<Option<usize>> {
    let reported = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .ok()
        .filter(|answer| answer.stx_mask & StatxFlags::DIOALIGN.bits() != 0);
    let needed = match reported {
        Some(answer) if answer.stx_dio_offset_align == 0 => return Ok(None),
        Some(answer) => answer.stx_dio_offset_align.max(answer.stx_dio_mem_align) as usize,
        // Before Linux 6.1, and on some file systems. Their blocks are never smaller than a sector.
        None => (file.metadata()?.blksize() as usize).min(MAX_BLOCK_BYTES),
    };
    Ok(Some(needed.max(MIN_BLOCK_BYTES)).filter(|&bytes| MAX_BLOCK_BYTES.is_multiple_of(bytes)))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{Rng, RngCore, SeedableRng, seq::IndexedRandom};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn a_file_goes_on_under_any_block_size_and_an_append_changes_no_byte_before_it() {
        let (file, mut buffer) = (tempfile::NamedTempFile::new().unwrap(), Buffer::new().unwrap());
        let (mut random, mut expected) = (Pcg64Mcg::seed_from_u64(1), Vec::new());
        for block_bytes in [4096, 16_384, 4096, 65_536, 16_384] {
            let len = expected.len() as u64;
            let mut appender = Appender::at(file.reopen().unwrap(), len, block_bytes).unwrap();
            for _ in 0..8 {
                let parts = [(); 3].map(|()| {
                    let most = *[10, 5000, 70_000, 2_500_000].choose(&mut random).unwrap();
                    let mut part = vec![0; random.random_range(0..most)];
                    random.fill_bytes(&mut part);
                    part
                });
                appender.append(&mut buffer, &parts.each_ref().map(|part| part as _)).unwrap();
                expected.extend(parts.concat());
                let written = fs::read(&file).unwrap();
                assert!(written.starts_with(&expected));
                assert_eq!(written[expected.len()..][..GUARD_BYTES], [0; GUARD_BYTES]);
                assert_eq!(appender.tail_offset % block_bytes as u64, 0);
            }
            let mut memory = MmapMut::map_anon(4 * MAX_BLOCK_BYTES).unwrap();
            random.fill_bytes(&mut memory);
            let aligned = &memory[memory.as_ptr().addr().wrapping_neg() % block_bytes..];
            let (lent, gap) = (&aligned[..2 * block_bytes + 7], vec![1; block_bytes - 7]);
            let first = vec![2; expected.len().wrapping_neg() % block_bytes];
            appender.append(&mut buffer, &[&first, &lent, &gap, &lent]).unwrap();
            expected.extend([&first, lent, &gap, lent].concat());
            assert!(fs::read(&file).unwrap().starts_with(&expected));
        }
    }
}
