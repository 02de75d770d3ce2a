//! Reassembles one direction of a TCP flow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::segment::distance;
use super::squeezed;

/// What a waiting piece costs beyond its bytes.
const PIECE_OVERHEAD_BYTES: usize = 80;

/// The next part of a stream.
pub enum Read<'a> {
    Data {
        bytes: &'a [u8],
        starts_segment: bool,
    },
    Urgent(u8),
    /// Bytes that a snap length cut off.
    Cut(u32),
    /// Bytes that never came.
    Hole {
        seq: u32,
        len: u32,
    },
}

/// A segment's payload: `len` bytes on the wire, of which the first were captured.
#[derive(Clone, Copy)]
pub struct Payload<'a> {
    captured: &'a [u8],
    len: u32,
    /// Only such bytes are probed, as in thinning.
    starts_segment: bool,
    /// The offset of its urgent byte.
    urgent: Option<u32>,
}

impl<'a> Payload<'a> {
    #[inline]
    pub fn new(captured: &'a [u8], len: u32, urgent: Option<u32>) -> Self {
        let captured = &captured[..captured.len().min(len as usize)];
        Self { captured, len, starts_segment: true, urgent }
    }

    fn slice(self, start: u32, end: u32) -> Self {
        let clamp = |at: u32| (at as usize).min(self.captured.len());
        Self {
            captured: &self.captured[clamp(start)..clamp(end)],
            len: end - start,
            starts_segment: self.starts_segment && start == 0,
            urgent: self.urgent.and_then(|at| at.checked_sub(start)),
        }
    }

    fn read(self, reader: &mut impl FnMut(Read)) {
        let Self { captured, len, starts_segment, urgent } = self;
        let split = urgent.and_then(|at| captured.split_at_checked(at as usize));
        let (before, rest) = split.unwrap_or((captured, &[]));
        reader(Read::Data { bytes: before, starts_segment });
        if let Some((&byte, after)) = rest.split_first() {
            reader(Read::Urgent(byte));
            reader(Read::Data { bytes: after, starts_segment: false });
        }
        if len as usize > captured.len() {
            reader(Read::Cut(len - captured.len() as u32));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Piece {
    #[serde(with = "serde_bytes")]
    stored: Box<[u8]>,
    len: u32,
    /// Up to version 8 it was a `bool`, for the first.
    bits: u8,
    urgent: Option<u32>,
}

impl Piece {
    const STARTS_SEGMENT: u8 = 1;
    const SQUEEZED: u8 = 2;

    fn of(Payload { captured, len, starts_segment, urgent }: Payload) -> Self {
        let (stored, is_squeezed) = squeezed::store(captured, len);
        let bits = (u8::from(starts_segment) * Self::STARTS_SEGMENT)
            | (u8::from(is_squeezed) * Self::SQUEEZED);
        Self { stored, len, bits, urgent }
    }

    fn stored(&self) -> (&[u8], bool) {
        (&self.stored, self.bits & Self::SQUEEZED != 0)
    }

    fn read(&self, reader: &mut impl FnMut(Read)) {
        let (&Self { len, urgent, .. }, starts_segment) =
            (self, self.bits & Self::STARTS_SEGMENT != 0);
        squeezed::with_bytes(self.stored(), len, |captured| {
            Payload { captured, len, starts_segment, urgent }.read(reader)
        });
    }
}

/// The bytes behind holes. Pieces never overlap, and keep the bounds of their segments.
#[derive(Default, Serialize, Deserialize)]
struct Waiting {
    /// By distance from where the stream stood when the first of them came.
    pieces: BTreeMap<u64, Piece>,
    /// How far the stream has come since then.
    passed: u64,
    bytes: u64,
}

impl Waiting {
    /// Keeps the bytes that have no copy yet, and gives where the last of those starts.
    fn keep(&mut self, start: u64, payload: Payload) -> Option<u64> {
        let end = start + u64::from(payload.len);
        let end_of = |(at, piece): (&u64, &Piece)| at + u64::from(piece.len);
        // Most follow all that wait.
        if start < end && self.pieces.last_key_value().map_or(0, end_of) <= start {
            self.pieces.insert(start, Piece::of(payload));
            self.bytes += u64::from(payload.len);
            return Some(start);
        }
        let mut at = self.pieces.range(..start).next_back().map_or(0, end_of).max(start);
        let mut holes = Vec::new();
        let later = self.pieces.range(at.min(end)..end).map(|next| (*next.0, end_of(next)));
        for (stop, resume) in later.chain([(end, end)]) {
            holes.extend((at < stop).then_some((at, stop)));
            at = resume;
        }
        for &(at, stop) in &holes {
            let new = payload.slice((at - start) as u32, (stop - start) as u32);
            self.pieces.insert(at, Piece::of(new));
            self.bytes += u64::from(new.len);
        }
        holes.last().map(|hole| hole.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Stream {
    /// The sequence number of the next byte to read.
    #[serde(with = "postcard::fixint::le")]
    next_seq: u32,
    waiting: Option<Box<Waiting>>,
}

impl Stream {
    pub fn starting_at(seq: u32) -> Self {
        Self { next_seq: seq, waiting: None }
    }

    #[inline]
    pub fn next_seq(&self) -> u32 {
        self.next_seq
    }

    /// How far `seq` lies after the next byte to read.
    #[inline]
    pub fn ahead(&self, seq: u32) -> i64 {
        distance(self.next_seq, seq)
    }

    #[inline]
    pub fn has_hole(&self) -> bool {
        self.waiting.is_some()
    }

    /// How far after the next byte to read the last waiting one ends.
    #[inline]
    pub fn waiting_to(&self) -> i64 {
        let end = |waiting: &Waiting| {
            let (at, piece) = waiting.pieces.last_key_value()?;
            Some((at + u64::from(piece.len) - waiting.passed) as i64)
        };
        self.waiting.as_deref().and_then(end).unwrap_or(0)
    }

    /// Whether the byte at `seq` is past, or waits.
    pub fn has_had(&self, seq: u32) -> bool {
        let Ok(ahead) = u64::try_from(self.ahead(seq)) else { return true };
        self.waiting.as_ref().is_some_and(|waiting| {
            let at = waiting.passed + ahead;
            let last = waiting.pieces.range(..=at).next_back();
            last.is_some_and(|(start, piece)| at < start + u64::from(piece.len))
        })
    }

    /// Moves past a segment that comes next, if its reader `passes_over` it.
    #[inline]
    pub fn pass_over(&mut self, seq: u32, len: u32, passes_over: impl FnOnce() -> bool) -> bool {
        let passed = seq == self.next_seq && !self.has_hole() && passes_over();
        if passed {
            self.next_seq = seq.wrapping_add(len);
        }
        passed
    }

    /// Reads what a segment completes. If it leaves new bytes waiting, gives the sequence number
    /// of their last run, for [`Self::give_up`].
    #[inline]
    pub fn segment(
        &mut self,
        seq: u32,
        payload: Payload,
        hole_bytes: u32,
        reader: &mut impl FnMut(Read),
    ) -> Option<u32> {
        let ahead = self.ahead(seq);
        if ahead + i64::from(payload.len) <= 0 {
            return None;
        }
        let unread = payload.slice((-ahead).max(0) as u32, payload.len);
        if ahead > 0 || self.has_hole() {
            return self.wait(ahead.max(0) as u64, unread, hole_bytes, reader);
        }
        unread.read(reader);
        self.next_seq = self.next_seq.wrapping_add(unread.len);
        None
    }

    #[inline(never)]
    fn wait(
        &mut self,
        ahead: u64,
        payload: Payload,
        hole_bytes: u32,
        reader: &mut impl FnMut(Read),
    ) -> Option<u32> {
        let waiting = self.waiting.get_or_insert_default();
        let last_new = waiting.keep(waiting.passed + ahead, payload);
        let first_seq = self.next_seq.wrapping_sub(waiting.passed as u32);
        self.read_while(|waiting| waiting.bytes >= hole_bytes.into(), reader);
        let passed = self.waiting.as_ref()?.passed;
        last_new.filter(|&at| at > passed).map(|at| first_seq.wrapping_add(at as u32))
    }

    /// Turns the holes before `seq` into gaps, if bytes still wait there.
    pub fn give_up(&mut self, seq: u32, reader: &mut impl FnMut(Read)) {
        let Some(waiting) = &self.waiting else { return };
        let at = waiting.passed + u64::from(seq.wrapping_sub(self.next_seq));
        let last = waiting.pieces.range(..=at).next_back();
        if let Some((&at, _)) = last.filter(|(start, piece)| at < *start + u64::from(piece.len)) {
            self.read_while(|waiting| waiting.passed < at, reader);
        }
    }

    /// Reads the bytes that wait before `seq`, and turns the holes among them into gaps. Gives the
    /// place of `seq` among those that wait.
    pub fn read_before(&mut self, seq: u32, reader: &mut impl FnMut(Read)) -> u64 {
        let passed = self.waiting.as_ref().map_or(0, |waiting| waiting.passed);
        let to = passed + self.ahead(seq).max(0) as u64;
        self.read_while(|waiting| waiting.pieces.range(..=to).next().is_some(), reader);
        to
    }

    /// Turns whatever is missing before `seq` into gaps.
    pub fn skip_to(&mut self, seq: u32, reader: &mut impl FnMut(Read)) {
        let to = self.read_before(seq, reader);
        if let Ok(len @ 1..) = u32::try_from(self.ahead(seq)) {
            reader(Read::Hole { seq: std::mem::replace(&mut self.next_seq, seq), len });
            self.waiting.iter_mut().for_each(|waiting| waiting.passed = to);
        }
    }

    /// Reads waiting pieces up to the first hole that `skips` does not allow.
    fn read_while(&mut self, skips: impl Fn(&Waiting) -> bool, reader: &mut impl FnMut(Read)) {
        let Some(waiting) = &mut self.waiting else { return };
        while let Some((&at, piece)) = waiting.pieces.first_key_value() {
            let hole = (at - waiting.passed) as u32;
            if hole > 0 {
                if !skips(waiting) {
                    return;
                }
                reader(Read::Hole { seq: self.next_seq, len: hole });
            }
            piece.read(reader);
            self.next_seq = self.next_seq.wrapping_add(hole).wrapping_add(piece.len);
            waiting.passed = at + u64::from(piece.len);
            waiting.bytes -= u64::from(piece.len);
            waiting.pieces.pop_first();
        }
        self.waiting = None;
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let cost = |w: &Waiting| w.bytes as usize + w.pieces.len() * PIECE_OVERHEAD_BYTES;
        self.waiting.as_deref().map_or(0, cost)
    }

    /// Whether a loaded stream is one that reassembly could have left.
    pub fn is_sound(&self) -> bool {
        let Some(waiting) = &self.waiting else { return true };
        let (mut end, mut bytes) = (waiting.passed, 0);
        waiting.pieces.iter().all(|(&at, piece)| {
            let fits = (end..1 << 62).contains(&at)
                && piece.len > 0
                && squeezed::is_sound(piece.stored(), piece.len);
            end = at.saturating_add(piece.len.into());
            bytes += u64::from(piece.len);
            fits
        }) && bytes == waiting.bytes
            && bytes > 0
    }
}

/// A stream as versions 1 and 2 of the saved flows hold it. They differ in their pieces.
#[derive(Deserialize)]
pub struct OldStream<P> {
    #[serde(with = "postcard::fixint::le")]
    next_seq: u32,
    waiting: Option<(BTreeMap<u64, P>, u64, u64)>,
}

impl<P> OldStream<P> {
    /// `parts` gives a piece's captured bytes, its length, and whether it starts a segment.
    pub fn convert(self, parts: impl Fn(P) -> (Box<[u8]>, u32, bool)) -> Stream {
        let piece = |(at, old)| {
            let (captured, len, starts_segment) = parts(old);
            (at, Piece { stored: captured, len, bits: starts_segment.into(), urgent: None })
        };
        let waiting = self.waiting.map(|(pieces, passed, bytes)| {
            Box::new(Waiting { pieces: pieces.into_iter().map(piece).collect(), passed, bytes })
        });
        Stream { next_seq: self.next_seq, waiting }
    }
}
