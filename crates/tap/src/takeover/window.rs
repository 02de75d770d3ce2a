//! The chunks around a mark, of the capture that is to go on from it.

use std::cell::OnceCell;
use std::ops::Range;

use seine_batch::SliceError;
use seine_model::Time;

use crate::chunk::Chunk;
use crate::message::tap::{Boot, TapMark};

/// Two captures that date their machine's boot this closely give a frame the same time.
const SAME_CLOCK: u64 = 5_000;

/// A frame's place is its number among the accepted frames of these neighbouring chunks.
pub(crate) struct Window {
    pub chunks: Vec<Chunk>,
    /// All that is held of the capture.
    pub span: Range<Time>,
    pub grows: bool,
    /// Those of each chunk's frames. They take long to decode.
    times: Vec<OnceCell<Vec<Time>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Held {
    pub hash: u32,
    pub time: Time,
    pub place: usize,
}

impl Window {
    pub fn new(chunks: Vec<Chunk>, span: Range<Time>, grows: bool) -> Self {
        Self { times: vec![OnceCell::new(); chunks.len()], chunks, span, grows }
    }

    /// How much later its clock is than the mark's, if both captures are of one interface.
    pub fn skew(&self, mark: &TapMark) -> Option<i64> {
        let is_past = |chunk: &&Chunk| chunk.outline.span_for(mark).end >= mark.until;
        let at_mark = self.chunks.iter().find(is_past).or(self.chunks.last())?;
        let is_shared = self.chunks.iter().all(|chunk| chunk.tap.mark.shares_interface_with(mark));
        // A mark can be a nanosecond after its last frame, and no boot is dated that exactly.
        let skew = Boot::step_from(at_mark.tap.mark.boot, mark.boot);
        is_shared.then_some(if skew.unsigned_abs() > SAME_CLOCK { skew } else { 0 })
    }

    /// From when on it holds the capture. A frame that is stamped too early stretches its span back,
    /// to a time when nothing was captured.
    pub(super) fn began(&self) -> Result<Time, SliceError> {
        let since = self.chunks[0].tap.mark.since;
        let second = if self.span.start < since { self.time_at(1)? } else { None };
        Ok(self.span.start.max(second.map_or(since, |time| time.min(since))))
    }

    /// The times in which it may have lost frames.
    fn losses(&self) -> impl Iterator<Item = Range<Time>> {
        self.chunks.iter().filter(|it| it.has_lost_frames()).map(
            |Chunk { outline, tap, .. }| {
                let listed = tap.blind_spans.iter().map(|span| span.from_ns);
                listed.chain(tap.mark.unlisted_from).fold(outline.from, Time::min)..outline.until
            },
        )
    }

    fn start(&self) -> Time {
        self.chunks[0].outline.from.max(self.chunks[0].tap.mark.since)
    }

    /// Whether it has every frame of this time.
    pub(super) fn is_whole_in(&self, span: Range<Time>) -> bool {
        self.start() <= span.start
            && !self.losses().any(|loss| loss.start <= span.end && span.start < loss.end)
    }

    /// From its last loss before this time to its next.
    pub(super) fn whole_around(&self, time: Time) -> Range<Time> {
        let end = self.chunks.last().map_or(0, |chunk| chunk.outline.until);
        self.losses().fold(self.start()..end, |whole, loss| match loss.start <= time {
            true => whole.start.max(loss.end)..whole.end,
            false => whole.start..whole.end.min(loss.start),
        })
    }

    /// Each chunk, with the places of its frames.
    pub fn placed(&self) -> impl Iterator<Item = (Range<usize>, &Chunk)> {
        self.chunks.iter().scan(0, |end, chunk| {
            let start = std::mem::replace(end, *end + chunk.hashes().len());
            Some((start..*end, chunk))
        })
    }

    /// The numbers of the chunks that hold these places.
    pub fn chunks_of(&self, places: Range<usize>) -> Range<usize> {
        let ending_by = |end| self.placed().take_while(|(its, _)| its.end <= end).count();
        match places.is_empty() {
            true => 0..0,
            false => ending_by(places.start)..ending_by(places.end - 1) + 1,
        }
    }

    /// The place and hash of each frame of the chunks that reach into the span.
    pub(super) fn hashes_around(&self, span: Range<Time>) -> impl Iterator<Item = (usize, u32)> {
        let near = self.placed().filter(move |(_, chunk)| chunk.reaches_into(span.clone()));
        near.flat_map(|(places, chunk)| places.zip(chunk.hashes()))
    }

    /// The frames of the span that have a wanted hash.
    pub(super) fn frames_in(
        &self,
        span: Range<Time>,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Result<Vec<Held>, SliceError> {
        let mut frames = Vec::new();
        for (nth, (places, chunk)) in self.placed().enumerate() {
            if chunk.reaches_into(span.clone()) && chunk.hashes().any(&is_wanted) {
                let all = chunk.hashes().zip(self.times_of(nth)?).zip(places);
                let all = all.map(|((hash, &time), place)| Held { hash, time, place });
                frames.extend(all.filter(|it| span.contains(&it.time) && is_wanted(it.hash)));
            }
        }
        Ok(frames)
    }

    fn times_of(&self, nth: usize) -> Result<&[Time], SliceError> {
        if self.times[nth].get().is_none() {
            _ = self.times[nth].set(self.chunks[nth].times()?);
        }
        Ok(self.times[nth].get().map_or(&[], Vec::as_slice))
    }

    pub(super) fn time_at(&self, place: usize) -> Result<Option<Time>, SliceError> {
        match self.placed().enumerate().find(|(_, (places, _))| places.contains(&place)) {
            Some((nth, (places, _))) => Ok(self.times_of(nth)?.get(place - places.start).copied()),
            None => Ok(None),
        }
    }

    pub(super) fn frames_before(&self, time: Time) -> Result<usize, SliceError> {
        Ok(match self.placed().enumerate().find(|(_, (_, chunk))| chunk.outline.until > time) {
            Some((_, (places, chunk))) if time <= chunk.outline.from => places.start,
            Some((nth, (places, _))) => {
                places.start + self.times_of(nth)?.partition_point(|its| *its < time)
            }
            None => self.placed().last().map_or(0, |(places, _)| places.end),
        })
    }
}
