//! Frames in a byte stream: a little-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::{io, mem};

use bytes::{Buf, Bytes};

const HEADER_BYTES: usize = 4;
/// Charged for each queued part, so that a queue of tiny frames is bounded too.
const PART_OVERHEAD_BYTES: usize = 64;

/// Frames that wait to be encrypted.
#[derive(Default)]
pub struct Outbox {
    parts: VecDeque<Bytes>,
    bytes: usize,
}

impl Outbox {
    /// The frame's length must fit the header.
    pub fn push(&mut self, length: u32, parts: Vec<Bytes>) {
        self.parts.push_back(Bytes::copy_from_slice(&length.to_le_bytes()));
        self.parts.extend(parts.into_iter().filter(|part| !part.is_empty()));
        self.bytes += HEADER_BYTES + length as usize;
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.parts.len() * PART_OVERHEAD_BYTES
    }

    /// The stream's next bytes, in pieces.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| &part[..])
    }

    /// Removes the stream's next `count` bytes.
    pub fn advance(&mut self, mut count: usize) {
        self.bytes -= count;
        while let Some(part) = self.parts.front_mut() {
            if count < part.len() {
                return part.advance(count);
            }
            count -= part.len();
            self.parts.pop_front();
        }
    }
}

/// Puts frames together again. It holds at most one unfinished frame.
#[derive(Default)]
pub struct Assembler {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    frame: Vec<u8>,
}

impl Assembler {
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        max_frame_bytes: usize,
        frames: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let count = bytes.len().min(HEADER_BYTES - self.header_filled);
            bytes.copy_to_slice(&mut self.header[self.header_filled..][..count]);
            self.header_filled += count;
            if self.header_filled < HEADER_BYTES {
                break;
            }
            let length = u32::from_le_bytes(self.header) as usize;
            if length > max_frame_bytes {
                let why = format!("a frame of {length} bytes is over the limit, {max_frame_bytes}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, why));
            }
            let missing = length - self.frame.len();
            // Address space only: pages are touched as the bytes arrive.
            self.frame.try_reserve_exact(missing)?;
            let (body, rest) = bytes.split_at(missing.min(bytes.len()));
            self.frame.extend_from_slice(body);
            bytes = rest;
            if self.frame.len() == length {
                frames.push(mem::take(&mut self.frame).into());
                self.header_filled = 0;
            }
        }
        Ok(())
    }
}
