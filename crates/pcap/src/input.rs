//! The bytes of a capture, a part at a time. They are copied, since a mapped file that another
//! program cuts or rewrites would end the process or change frames that have been read.

use std::io::{self, BufReader, Cursor, Read};

use super::compression::{Compression, is_skippable, skippable_bytes};

const PAGE_BYTES: usize = 4096;
/// Small enough to stay in a core's cache between the kernel's copy and the decoder's reads.
const READ_BYTES: usize = 256 << 10;

pub struct Input {
    stream: Box<dyn Read + Send>,
    is_decompressed: bool,
    /// Where the skippable frames end that it has begun with.
    skipped_until: u64,
    /// Where the zeros begin that a packed file ends in.
    pub zeros_from: Option<u64>,
    buffer: Vec<u8>,
    /// The unread part of `buffer`.
    start: usize,
    end: usize,
    /// The stream's offset at `end`.
    end_offset: u64,
}

impl Input {
    pub fn new(stream: impl Read + Send + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            is_decompressed: false,
            skipped_until: 0,
            zeros_from: None,
            buffer: Vec::new(),
            start: 0,
            end: 0,
            end_offset: 0,
        }
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        &self.buffer
    }

    #[inline(always)]
    pub fn unread(&self) -> &[u8] {
        &self.bytes()[self.start..self.end]
    }

    /// Returns where they are in [`Self::bytes`], until the next [`Self::refill`].
    #[inline(always)]
    pub fn take(&mut self, bytes: usize) -> usize {
        self.start += bytes;
        self.start - bytes
    }

    /// What it has read of [`Self::bytes`], and where the unread ones begin.
    #[inline(always)]
    pub fn in_memory(&self) -> (&[u8], usize) {
        (&self.buffer[..self.end], self.start)
    }

    /// The stream's offset at the first unread byte.
    pub fn offset(&self) -> u64 {
        self.end_offset - (self.end - self.start) as u64
    }

    /// Moves on in the stream, keeping the unread bytes. Returns false at its end.
    pub fn refill(&mut self) -> io::Result<bool> {
        let kept = self.end - self.start;
        // The first read is short, so that a look at a file's first frames is cheap.
        let most = if self.end_offset == 0 { PAGE_BYTES } else { READ_BYTES };
        if self.buffer.len() < kept + PAGE_BYTES + most {
            self.buffer.resize(kept + 2 * PAGE_BYTES + most, 0);
        }
        // Pages of the file land on pages of the buffer, which keeps the kernel's copies aligned.
        let lead = self.end_offset as usize % PAGE_BYTES;
        let start = lead.wrapping_sub(self.buffer[kept..].as_ptr().addr()) % PAGE_BYTES;
        self.buffer.copy_within(self.start..self.end, start);
        (self.start, self.end) = (start, start + kept);
        let bytes = self.stream.read(&mut self.buffer[self.end..][..most - lead])?;
        self.end += bytes;
        self.end_offset += bytes as u64;
        Ok(bytes > 0)
    }

    /// That of the stream which the unread bytes begin, if they begin one.
    pub fn compression(&self) -> Option<Compression> {
        Compression::of(self.unread())
    }

    /// Only what follows such frames tells the format. Returns false while one has yet to end.
    pub fn pass_skippable_frames(&mut self) -> bool {
        loop {
            let left = self.skipped_until.saturating_sub(self.offset());
            self.take(left.min(self.unread().len() as u64) as usize);
            if self.is_decompressed || !is_skippable(self.unread()) {
                return self.offset() >= self.skipped_until;
            }
            let Some(bytes) = skippable_bytes(self.unread()) else { return false };
            self.skipped_until = self.offset() + bytes;
        }
    }

    /// Whether it has ended before a compressed stream could show its format.
    pub fn is_stump(&self) -> bool {
        self.skipped_until > 0
            || is_skippable(self.unread())
            || Compression::is_stump(self.unread())
    }

    /// If the unread bytes begin a compressed stream, starts again on what that holds.
    pub fn decompress(&mut self) -> io::Result<bool> {
        let Some(compression) = self.compression().filter(|_| !self.is_decompressed) else {
            return Ok(false);
        };
        let rest = std::mem::replace(&mut self.stream, Box::new(io::empty()));
        let zeros_from = self.zeros_from.map(|from| from.saturating_sub(self.offset()));
        let whole = Cursor::new(self.unread().to_vec()).chain(rest);
        let whole = BufReader::with_capacity(READ_BYTES / 4, whole);
        *self = Self::new(match zeros_from {
            Some(from) => super::zeroed::unpack(compression, whole, from)?,
            None => compression.unpack(whole)?,
        });
        self.is_decompressed = true;
        Ok(true)
    }
}
