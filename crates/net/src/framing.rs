//! Frames in a connection. Within TLS, each has its length and that of its enveloped end as
//! little-endian `u32`s, and then its other bytes. The enveloped end follows bare, between two records.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes};

use crate::buffers::{Buffer, Buffers};

const HEADER_BYTES: usize = 4;
/// Set in the length if the frame has an enveloped end. A greeting never has, so every build reads it.
const HAS_ENVELOPED_END: u32 = 1 << 31;
/// Charged for each queued part, so that a queue of tiny frames is bounded too.
const PART_OVERHEAD_BYTES: usize = 64;

/// Parts that go end to end.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    pub parts: Vec<Bytes>,
    /// So many bytes at the end are already encrypted, and their receiver authenticates them. The
    /// connection does neither.
    pub enveloped_bytes: usize,
}

impl From<Vec<Bytes>> for Frame {
    fn from(parts: Vec<Bytes>) -> Self {
        Self { parts, enveloped_bytes: 0 }
    }
}

impl Frame {
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }
}

/// How bytes go to the socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Tls,
    Bare,
}

/// Frames that wait for the socket.
#[derive(Default)]
pub struct Outbox {
    parts: VecDeque<(Way, Bytes)>,
    bytes: usize,
}

impl Outbox {
    /// The frame's length must fit the header.
    pub fn push(&mut self, frame: Frame) {
        let length = frame.bytes();
        let enveloped = frame.enveloped_bytes.min(length);
        let header = match enveloped {
            0 => Bytes::copy_from_slice(&(length as u32).to_le_bytes()),
            _ => [length as u32 | HAS_ENVELOPED_END, enveloped as u32]
                .map(u32::to_le_bytes)
                .concat()
                .into(),
        };
        self.bytes += header.len() + length;
        self.parts.push_back((Way::Tls, header));
        let mut within_tls = length - enveloped;
        for mut part in frame.parts {
            let front = part.split_to(within_tls.min(part.len()));
            within_tls -= front.len();
            let halves = [(Way::Tls, front), (Way::Bare, part)];
            self.parts.extend(halves.into_iter().filter(|(_, half)| !half.is_empty()));
        }
    }

    /// Puts finished records ahead of all else.
    pub fn put_back(&mut self, records: Vec<u8>) {
        self.bytes += records.len();
        self.parts.push_front((Way::Bare, records.into()));
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.parts.len() * PART_OVERHEAD_BYTES
    }

    pub fn next_way(&self) -> Option<Way> {
        self.parts.front().map(|(way, _)| *way)
    }

    /// The stream's next bytes, as far as they go the same way.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let next = self.next_way();
        self.parts.iter().take_while(move |(way, _)| Some(*way) == next).map(|(_, part)| &part[..])
    }

    /// Removes the stream's next `count` bytes.
    pub fn advance(&mut self, mut count: usize) {
        self.bytes -= count;
        while let Some((_, part)) = self.parts.front_mut() {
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
    header: Vec<u8>,
    frame: Option<Unfinished>,
}

struct Unfinished {
    buffer: Buffer,
    filled: usize,
    enveloped_from: usize,
    length: usize,
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

impl Assembler {
    /// How much of the unfinished frame is known to be still to come.
    pub fn missing_bytes(&self) -> usize {
        self.frame.as_ref().map_or(0, |frame| frame.length - frame.filled)
    }

    /// Where the socket's next bytes belong, if they are bare.
    pub fn bare_room(&mut self) -> Option<&mut [u8]> {
        let frame = self.frame.as_mut().filter(|frame| frame.filled >= frame.enveloped_from)?;
        Some(&mut frame.buffer.room()[frame.filled..])
    }

    pub fn note_filled(&mut self, count: usize, arrivals: &mut Arrivals) {
        self.frame.iter_mut().for_each(|frame| frame.filled += count);
        let whole = self.frame.take_if(|frame| frame.filled == frame.length);
        arrivals.frames.extend(whole.map(|frame| frame.buffer.into_frame()));
    }

    /// Takes what came within TLS.
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        max_frame_bytes: usize,
        arrivals: &mut Arrivals,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let count = match &mut self.frame {
                None => {
                    self.header.extend(bytes.split_off(..1).unwrap_or_default());
                    self.begin(max_frame_bytes, &arrivals.buffers)?;
                    0
                }
                Some(frame) if frame.filled >= frame.enveloped_from => {
                    return Err(invalid("a record goes on where enveloped bytes were due".into()));
                }
                Some(Unfinished { buffer, filled, enveloped_from, .. }) => {
                    let count = bytes.len().min(*enveloped_from - *filled);
                    bytes.copy_to_slice(&mut buffer.room()[*filled..][..count]);
                    count
                }
            };
            self.note_filled(count, arrivals);
        }
        Ok(())
    }

    /// Makes room for the frame, if its header is whole.
    fn begin(&mut self, max_frame_bytes: usize, buffers: &Buffers) -> io::Result<()> {
        let mut words =
            self.header.as_chunks::<HEADER_BYTES>().0.iter().map(|it| u32::from_le_bytes(*it));
        let (length, enveloped) = match (words.next(), words.next()) {
            (Some(length @ ..HAS_ENVELOPED_END), _) => (length as usize, 0),
            (Some(length), Some(enveloped)) => {
                ((length - HAS_ENVELOPED_END) as usize, enveloped as usize)
            }
            _ => return Ok(()),
        };
        if length > max_frame_bytes {
            let why = format!("a frame of {length} bytes is over the limit, {max_frame_bytes}");
            return Err(invalid(why));
        }
        let enveloped_from = length.saturating_sub(enveloped);
        let buffer = buffers.take(length, enveloped_from)?;
        self.frame = Some(Unfinished { buffer, filled: 0, enveloped_from, length });
        self.header.clear();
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
        fn frames_survive_any_cuts_and_only_their_enveloped_ends_go_bare(
            sent in vec((vec(vec(any::<u8>(), 0..40), 0..4), prop_oneof![Just(0), 0..60usize]), 0..20),
            cuts in vec(1..50usize, 1..10),
        ) {
            let (mut outbox, mut enveloped, mut bare) = (Outbox::default(), Vec::new(), Vec::new());
            for (parts, enveloped_bytes) in sent.clone() {
                let whole = parts.concat();
                enveloped.extend_from_slice(&whole[whole.len().saturating_sub(enveloped_bytes)..]);
                outbox.push(Frame { parts: parts.into_iter().map(Bytes::from).collect(), enveloped_bytes });
            }
            let (mut assembler, mut received) = (Assembler::default(), Arrivals::default());
            for &cut in cuts.iter().cycle() {
                let Some(way) = outbox.next_way() else { break };
                let piece: Vec<u8> = outbox.pieces().flatten().copied().take(cut).collect();
                outbox.advance(piece.len());
                if way == Way::Bare {
                    assembler.bare_room().unwrap()[..piece.len()].copy_from_slice(&piece);
                    assembler.note_filled(piece.len(), &mut received);
                    bare.extend(piece);
                } else {
                    assembler.feed(&piece, 120, &mut received).unwrap();
                }
            }
            let whole: Vec<_> = sent.iter().map(|(parts, _)| parts.concat()).collect();
            prop_assert_eq!(received.frames, whole);
            prop_assert_eq!((bare, outbox.memory_bytes()), (enveloped, 0));
        }

        #[test]
        fn noise_never_holds_more_than_the_limit(
            noise in vec(prop_oneof![4 => Just(0u8), 1 => any::<u8>()], 0..400),
        ) {
            let (mut assembler, mut got) = (Assembler::default(), Arrivals::default());
            let _ = noise.chunks(7).try_for_each(|piece| assembler.feed(piece, 100, &mut got));
            prop_assert!(assembler.frame.is_none_or(|frame| frame.length <= 100));
            prop_assert!(got.frames.iter().all(|frame| frame.len() <= 100));
        }
    }
}
