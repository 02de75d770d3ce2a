//! A buffer over a stream of bytes.

use std::io::{self, BufReader, Cursor, Read};

/// Small enough to stay in a core's cache between the kernel's copy and the decoder's reads.
const READ_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;

pub struct Input {
    stream: Box<dyn Read + Send>,
    is_decompressed: bool,
    buffer: Vec<u8>,
    /// The unread part of `buffer`.
    start: usize,
    end: usize,
    /// The stream's offset at `end`.
    end_offset: u64,
}

impl Input {
    pub fn new(stream: impl Read + Send + 'static) -> Self {
        let stream = Box::new(stream);
        Self { stream, is_decompressed: false, buffer: Vec::new(), start: 0, end: 0, end_offset: 0 }
    }

    #[inline(always)]
    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    /// Returns where the bytes are for [`Self::taken`], until the next [`Self::refill`].
    #[inline(always)]
    pub fn take(&mut self, bytes: usize) -> usize {
        self.start += bytes;
        self.start - bytes
    }

    #[inline(always)]
    pub fn taken(&self, at: usize, bytes: usize) -> &[u8] {
        &self.buffer[at..at + bytes]
    }

    /// The stream's offset at the first unread byte.
    pub fn offset(&self) -> u64 {
        self.end_offset - (self.end - self.start) as u64
    }

    /// Adds to the unread bytes. Returns false at the stream's end.
    pub fn refill(&mut self) -> io::Result<bool> {
        let kept = self.end - self.start;
        // A file's first read is short, so that a look at its first frames is cheap.
        let wanted = if self.end_offset == 0 { PAGE_BYTES } else { READ_BYTES };
        if self.buffer.len() < kept + PAGE_BYTES + wanted {
            self.buffer.resize(kept + 2 * PAGE_BYTES + wanted, 0);
        }
        // The kernel copies fastest between page boundaries.
        let start = self.buffer[kept..].as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        self.buffer.copy_within(self.start..self.end, start);
        (self.start, self.end) = (start, start + kept);
        let bytes = self.stream.read(&mut self.buffer[self.end..][..wanted])?;
        self.end += bytes;
        self.end_offset += bytes as u64;
        Ok(bytes > 0)
    }

    /// If the unread bytes begin a compressed stream, starts again on what that holds.
    pub fn decompress(&mut self) -> io::Result<bool> {
        let is_gzip = match self.unread() {
            _ if self.is_decompressed => return Ok(false),
            [0x1f, 0x8b, ..] => true,
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => false,
            _ => return Ok(false),
        };
        let rest = std::mem::replace(&mut self.stream, Box::new(io::empty()));
        let whole = Cursor::new(self.unread().to_vec()).chain(rest);
        let whole = BufReader::with_capacity(READ_BYTES / 4, whole);
        *self = match is_gzip {
            true => Self::new(flate2::bufread::MultiGzDecoder::new(whole)),
            false => Self::new(zstd::Decoder::with_buffer(whole)?),
        };
        self.is_decompressed = true;
        Ok(true)
    }
}
