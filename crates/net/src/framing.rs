//! Frames in a byte stream: a little-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::{io, mem};

use bytes::{Buf, Bytes};

use crate::buffers::Buffers;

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

/// Frames that have just been put together, and where their memory comes from.
#[derive(Default)]
pub struct Arrivals {
    pub frames: Vec<Bytes>,
    pub buffers: Buffers,
}

/// Puts frames together again. It holds at most one unfinished frame.
#[derive(Default)]
pub struct Assembler {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    frame: Vec<u8>,
}

impl Assembler {
    /// How much of the unfinished frame is known to be still to come.
    pub fn missing_bytes(&self) -> usize {
        match self.header_filled {
            HEADER_BYTES => u32::from_le_bytes(self.header) as usize - self.frame.len(),
            _ => 0,
        }
    }

    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        max_frame_bytes: usize,
        Arrivals { frames, buffers }: &mut Arrivals,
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
            let missing = self.missing_bytes();
            if self.frame.capacity() < length {
                self.frame = buffers.take(length)?;
            }
            let (body, rest) = bytes.split_at(missing.min(bytes.len()));
            self.frame.extend_from_slice(body);
            bytes = rest;
            if self.frame.len() == length {
                frames.push(buffers.lend(mem::take(&mut self.frame)));
                self.header_filled = 0;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn frames_survive_any_cuts(
            sent in vec(vec(vec(any::<u8>(), 0..40), 0..4), 0..20),
            cuts in vec(1..50usize, 1..10),
        ) {
            let mut outbox = Outbox::default();
            for parts in &sent {
                let length = parts.concat().len() as u32;
                outbox.push(length, parts.iter().cloned().map(Bytes::from).collect());
            }
            let (mut assembler, mut received) = (Assembler::default(), Arrivals::default());
            for &cut in cuts.iter().cycle() {
                let piece: Vec<u8> = outbox.pieces().flatten().copied().take(cut).collect();
                outbox.advance(piece.len());
                assembler.feed(&piece, 120, &mut received).unwrap();
                if outbox.is_empty() {
                    break;
                }
            }
            let whole: Vec<_> = sent.iter().map(|parts| parts.concat()).collect();
            prop_assert_eq!(received.frames, whole);
            prop_assert_eq!(outbox.memory_bytes(), 0);
        }

        #[test]
        fn noise_never_holds_more_than_the_limit(
            noise in vec(prop_oneof![4 => Just(0u8), 1 => any::<u8>()], 0..400),
        ) {
            let (mut assembler, mut got) = (Assembler::default(), Arrivals::default());
            let _ = noise.chunks(7).try_for_each(|piece| assembler.feed(piece, 100, &mut got));
            prop_assert!(assembler.frame.capacity() <= 100);
            prop_assert!(got.frames.iter().all(|frame| frame.len() <= 100));
        }
    }
}
