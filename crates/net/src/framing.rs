//! Frames in a connection. Within TLS, each has its length and that of its enveloped end as
//! little-endian `u32`s, and then its other bytes. The enveloped end follows bare, between two records.
//! A large frame with no such end is *in transit*: only its length and a key are within TLS, and its pieces follow bare.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes};
use seine_encryption::Transit;

use crate::buffers::{Buffer, Buffers};

const HEADER_BYTES: usize = 4;
/// Set in the length if the frame has an enveloped end. A greeting never has, so every build reads it.
const HAS_ENVELOPED_END: u32 = 1 << 31;
/// In the place of the enveloped end's length. The key follows.
const IN_TRANSIT: u32 = u32::MAX;
/// A key costs as much as TLS does for a few thousand bytes.
const IN_TRANSIT_FROM_BYTES: usize = 32 << 10;
/// Enough to spread a system call, and little enough to stay in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;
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
    /// Those with no way are yet to be encrypted for transit.
    parts: VecDeque<(Option<Way>, Bytes)>,
    /// For each frame that has such parts: its cipher, and how long they are.
    transits: VecDeque<(Transit, usize)>,
    bytes: usize,
}

impl Outbox {
    /// The frame's length must fit the header.
    pub fn push(&mut self, frame: Frame) {
        let length = frame.bytes();
        let enveloped = frame.enveloped_bytes.min(length);
        let lengths =
            |second: u32| [length as u32 | HAS_ENVELOPED_END, second].map(u32::to_le_bytes);
        let (header, mut within_tls, rest) = match (enveloped, length) {
            (0, ..IN_TRANSIT_FROM_BYTES) => ((length as u32).to_le_bytes().into(), length, None),
            (0, _) => {
                let (transit, key) = Transit::begin();
                self.transits.push_back((transit, length));
                ([lengths(IN_TRANSIT).as_flattened(), &key].concat(), 0, None)
            }
            _ => (lengths(enveloped as u32).concat(), length - enveloped, Some(Way::Bare)),
        };
        self.bytes += header.len() + length;
        self.parts.push_back((Some(Way::Tls), header.into()));
        for mut part in frame.parts {
            let front = part.split_to(within_tls.min(part.len()));
            within_tls -= front.len();
            let halves = [(Some(Way::Tls), front), (rest, part)];
            self.parts.extend(halves.into_iter().filter(|(_, half)| !half.is_empty()));
        }
    }

    /// Encrypts the next piece, if the stream goes on with a frame in transit. So only one piece is held twice.
    fn encrypt_next(&mut self) {
        let is_next = matches!(self.parts.front(), Some((None, _)));
        let Some((transit, left)) = self.transits.front_mut().filter(|_| is_next) else { return };
        let bytes = PIECE_BYTES.min(*left);
        let mut piece = Vec::with_capacity(bytes + Transit::PIECE_OVERHEAD);
        while let Some((_, part)) = self.parts.front_mut().filter(|_| piece.len() < bytes) {
            piece.extend_from_slice(&part.split_to(part.len().min(bytes - piece.len())));
            self.parts.pop_front_if(|(_, part)| part.is_empty());
        }
        transit.encrypt(&mut piece);
        *left -= bytes;
        self.transits.pop_front_if(|(_, left)| *left == 0);
        self.bytes += Transit::PIECE_OVERHEAD;
        self.parts.push_front((Some(Way::Bare), piece.into()));
    }

    /// Puts finished records ahead of all else.
    pub fn put_back(&mut self, records: Vec<u8>) {
        self.bytes += records.len();
        self.parts.push_front((Some(Way::Bare), records.into()));
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.parts.len() * PART_OVERHEAD_BYTES
    }

    pub fn next_way(&self) -> Option<Way> {
        self.parts.front().and_then(|(way, _)| *way)
    }

    /// The stream's next bytes, as far as they go the same way.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let next = self.next_way();
        self.parts.iter().take_while(move |(way, _)| *way == next).map(|(_, part)| &part[..])
    }

    /// Removes the stream's next `count` bytes.
    pub fn advance(&mut self, mut count: usize) {
        self.bytes -= count;
        while let Some((_, part)) = self.parts.pop_front_if(|(_, part)| part.len() <= count) {
            count -= part.len();
        }
        self.parts.front_mut().into_iter().for_each(|(_, part)| part.advance(count));
        self.encrypt_next();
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
    /// Its cipher, and how much that has opened. A piece's tag lies where the next piece will.
    transit: Option<(Transit, usize)>,
}

impl Unfinished {
    /// Where the bytes end that are due before anything is opened.
    fn due_end(&self) -> usize {
        let piece_end =
            |opened: usize| self.length.min(opened + PIECE_BYTES) + Transit::PIECE_OVERHEAD;
        self.transit.as_ref().map_or(self.length, |(_, opened)| piece_end(*opened))
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

impl Assembler {
    /// How much of the unfinished frame is known to be still to come.
    pub fn missing_bytes(&self) -> usize {
        self.frame.as_ref().map_or(0, |frame| frame.length.saturating_sub(frame.filled))
    }

    /// Where the socket's next bytes belong, if they are bare.
    pub fn bare_room(&mut self) -> Option<&mut [u8]> {
        let frame = self.frame.as_mut().filter(|frame| frame.filled >= frame.enveloped_from)?;
        let end = frame.due_end();
        Some(&mut frame.buffer.room()[frame.filled..end])
    }

    pub fn note_filled(&mut self, count: usize, arrivals: &mut Arrivals) -> io::Result<()> {
        let Some(frame) = &mut self.frame else { return Ok(()) };
        frame.filled += count;
        if frame.filled < frame.due_end() {
            return Ok(());
        } else if let Some((transit, opened)) = &mut frame.transit {
            if !transit.decrypt(&mut frame.buffer.room()[*opened..frame.filled]) {
                return Err(invalid("a frame was changed on its way".into()));
            }
            frame.filled -= Transit::PIECE_OVERHEAD;
            *opened = frame.filled;
        }
        if let Some(Unfinished { buffer, length, .. }) =
            self.frame.take_if(|it| it.filled == it.length)
        {
            let mut whole = buffer.into_frame();
            whole.truncate(length);
            arrivals.frames.push(whole);
        }
        Ok(())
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
            self.note_filled(count, arrivals)?;
        }
        Ok(())
    }

    /// Makes room for the frame, if its header is whole.
    fn begin(&mut self, max_frame_bytes: usize, buffers: &Buffers) -> io::Result<()> {
        let mut words =
            self.header.as_chunks::<HEADER_BYTES>().0.iter().map(|it| u32::from_le_bytes(*it));
        let key = self.header.get(2 * HEADER_BYTES..).and_then(<[u8]>::first_chunk);
        let (length, enveloped) = match (words.next(), words.next()) {
            (Some(length @ ..HAS_ENVELOPED_END), _) => (length as usize, 0),
            (Some(length), Some(enveloped)) if enveloped != IN_TRANSIT || key.is_some() => {
                ((length - HAS_ENVELOPED_END) as usize, enveloped as usize)
            }
            _ => return Ok(()),
        };
        if length > max_frame_bytes {
            let why = format!("a frame of {length} bytes is over the limit, {max_frame_bytes}");
            return Err(invalid(why));
        }
        let enveloped_from = length.saturating_sub(enveloped);
        let transit = key.map(|key| (Transit::of(key), 0));
        let room = length + usize::from(key.is_some()) * Transit::PIECE_OVERHEAD;
        let buffer = buffers.take(room, enveloped_from)?;
        self.frame = Some(Unfinished { buffer, filled: 0, enveloped_from, length, transit });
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

    /// Gives the frames that arrive, or why the connection ends. `change` gets each bare write.
    fn carry(
        sent: &[Vec<u8>],
        step: usize,
        mut change: impl FnMut(&mut Vec<u8>),
    ) -> io::Result<Vec<Bytes>> {
        let (mut outbox, mut assembler, mut got) = <(Outbox, Assembler, Arrivals)>::default();
        for frame in sent {
            outbox.push(Vec::from_iter(frame.chunks(70_001).map(Bytes::copy_from_slice)).into());
        }
        while let Some(way) = outbox.next_way() {
            let mut written: Vec<u8> = outbox.pieces().flatten().copied().take(step).collect();
            outbox.advance(written.len());
            if way == Way::Tls {
                assembler.feed(&written, 1 << 20, &mut got)?;
                continue;
            }
            change(&mut written);
            let mut unread = &written[..];
            while let Some(room) = assembler.bare_room().filter(|_| !unread.is_empty()) {
                let count = io::Read::read(&mut unread, room)?;
                assembler.note_filled(count, &mut got)?;
            }
        }
        assert_eq!(outbox.memory_bytes(), 0);
        Ok(got.frames)
    }

    #[test]
    fn a_large_frame_goes_bare_under_its_own_key_and_any_change_ends_the_connection() {
        let lengths =
            [9, IN_TRANSIT_FROM_BYTES, PIECE_BYTES, PIECE_BYTES + 1, 0, 3 * PIECE_BYTES - 7];
        let sent = lengths.map(|len| Vec::from_iter(b"secret".iter().copied().cycle().take(len)));
        for step in [1_009, usize::MAX] {
            let mut bare = Vec::new();
            assert_eq!(carry(&sent, step, |it| bare.extend_from_slice(it)).unwrap(), sent);
            assert!(bare.len() > 5 * PIECE_BYTES && !bare.windows(6).any(|it| it == b"secret"));
        }
        for (nth, from_end) in (0..7).flat_map(|nth| [(nth, 1), (nth, 17)]) {
            let mut pieces = 0..;
            let flip = |piece: &mut Vec<u8>| {
                let at = piece.len() - from_end;
                piece[at] ^= u8::from(pieces.next() == Some(nth));
            };
            assert!(carry(&sent, usize::MAX, flip).is_err(), "{nth}");
        }
        let mut first = None;
        let replay = |piece: &mut Vec<u8>| *piece = first.get_or_insert(piece.clone()).clone();
        assert!(carry(&[vec![0; 2 * PIECE_BYTES]], usize::MAX, replay).is_err());
    }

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
                    assembler.note_filled(piece.len(), &mut received).unwrap();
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
