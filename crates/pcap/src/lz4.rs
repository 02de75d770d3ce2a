//! Gives the lz4 decoder only whole headers and blocks, since it cannot stop amid one for a quiet pipe.

use std::io::{self, Cursor, ErrorKind, Read};

use lz4_flex::frame::FrameDecoder;

use super::compression::{SKIPPABLE_HEAD_BYTES, is_skippable, skippable_bytes};

const MAGIC: u32 = 0x184d_2204;
const MOST_BLOCK_BYTES: u32 = 4 << 20;
const IS_STORED: u32 = 1 << 31;
const HAS_DICTIONARY: u8 = 1;
const HAS_CONTENT_SUM: u8 = 4;
const HAS_SIZE: u8 = 8;
const HAS_BLOCK_SUMS: u8 = 16;

pub struct Lz4<R> {
    packed: R,
    /// What has come of the next header, block or end mark.
    part: Vec<u8>,
    /// `None` between two frames.
    flags: Option<u8>,
    /// What is left of a skippable frame.
    skipping: u64,
    decoder: FrameDecoder<Cursor<Vec<u8>>>,
}

impl<R: Read> Lz4<R> {
    pub fn new(packed: R) -> Self {
        Self {
            packed,
            part: Vec::new(),
            flags: None,
            skipping: 0,
            decoder: FrameDecoder::new(Cursor::default()),
        }
    }

    /// The part's length as far as its start tells, and the flags after it.
    fn measure(&self) -> io::Result<(usize, Option<u8>)> {
        let Some(word) = self.part.first_chunk() else { return Ok((4, self.flags)) };
        let flags = self.flags.or(self.part.get(4).copied()).unwrap_or(0);
        let with = |flag, bytes| if flags & flag != 0 { bytes } else { 0 };
        match (self.flags, u32::from_le_bytes(*word)) {
            (None, MAGIC) => Ok((7 + with(HAS_SIZE, 8) + with(HAS_DICTIONARY, 4), Some(flags))),
            (None, _) if is_skippable(word) => Ok((SKIPPABLE_HEAD_BYTES, None)),
            (Some(_), 0) => Ok((4 + with(HAS_CONTENT_SUM, 4), None)),
            (Some(_), word) if word & !IS_STORED <= MOST_BLOCK_BYTES => {
                Ok((4 + (word & !IS_STORED) as usize + with(HAS_BLOCK_SUMS, 4), self.flags))
            }
            _ => Err(io::Error::new(ErrorKind::InvalidData, "the lz4 stream is damaged")),
        }
    }

    fn skip(&mut self) -> io::Result<()> {
        let mut rest = self.packed.by_ref().take(self.skipping);
        let skipped = io::copy(&mut rest, &mut io::sink());
        self.skipping = rest.limit();
        skipped?;
        if self.skipping > 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// False at the stream's end.
    fn feed(&mut self) -> io::Result<bool> {
        loop {
            self.skip()?;
            let (len, flags) = self.measure()?;
            let lacking = (len - self.part.len()) as u64;
            if lacking == 0 && self.flags.is_none() && is_skippable(&self.part) {
                self.skipping = skippable_bytes(&self.part).unwrap_or_default() - len as u64;
                self.part.clear();
            } else if lacking == 0 {
                let fed = self.decoder.get_mut();
                std::mem::swap(fed.get_mut(), &mut self.part);
                fed.set_position(0);
                self.part.clear();
                self.flags = flags;
                return Ok(true);
            } else if self.packed.by_ref().take(lacking).read_to_end(&mut self.part)? == 0 {
                let is_cut = self.flags.is_some() || !self.part.is_empty();
                return if is_cut { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(false) };
            }
        }
    }
}

impl<R: Read> Read for Lz4<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let bytes = match self.decoder.read(buffer) {
                // It has looked for the next block.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => 0,
                outcome => outcome?,
            };
            if bytes > 0 || buffer.is_empty() || !self.feed()? {
                return Ok(bytes);
            }
        }
    }
}
