//! The ingress that holds a live source's session sends the spool's chunks, in the wire's order and
//! each frame once, from wherever the journal stands.

use std::collections::BTreeMap;
use std::sync::Arc;

use seine_batch::{Sharder, SliceError};
use seine_capture::Refusal;
use seine_detect::{BlindSpan, Blindness};
use seine_model::Time;
use seine_rules::{Program, RuleSet};

use super::chunk::{Chunk, Fate};
use super::overlap::{self, FAR, NEAR};
use super::spool::{Run, Spool};
use crate::actor::Now;
use crate::ingress::outgoing::Outgoing;
use crate::message::ledger::{Batch, Close, FileMark, Ledger};
use crate::message::map::{Map, Session, Shape, in_force};
use crate::message::tap::{CaptureId, TapBatch, TapMark};
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

pub(super) struct Writer {
    pub outgoing: Outgoing,
    /// Where the source will stand once the journal has all that was sent.
    mark: TapMark,
    until: Time,
    promised: Time,
    /// The earliest time that the next frame can have.
    floor: Time,
    offered: u64,
    rules: u32,
    /// Whether the journal's newest file is this tap, which then goes on across all its captures.
    has_begun: bool,
}

/// What the writer chooses from.
pub(super) struct Holdings<'a> {
    pub spool: &'a mut Spool,
    /// The capture that is still growing, and how far it has been read.
    pub running: Option<(CaptureId, Time)>,
    /// Control has found that no other ingress holds the frames from this time on.
    pub gap_at: Option<Time>,
    pub map: &'a Map,
    /// Each version of the rules that a chunk may name.
    pub known_rules: &'a BTreeMap<u32, Arc<RuleSet>>,
}

impl Writer {
    pub fn new(session: Session, ledger: Ledger) -> Self {
        let progress = &ledger.progress;
        Self {
            mark: ledger.tap.clone().unwrap_or_default(),
            until: progress.observed(),
            promised: progress.promised,
            floor: progress.last.map_or(0, |last| last + 1).max(progress.promised),
            offered: ledger.tap.as_ref().map_or(0, |_| ledger.file.mark.frames),
            rules: 0,
            has_begun: ledger.tap.is_some(),
            outgoing: Outgoing::new(session, ledger),
        }
    }

    /// The one whose chunk was sent last.
    pub fn capture(&self) -> CaptureId {
        self.mark.capture
    }

    /// The frames before this time have been sent.
    pub fn until(&self) -> Time {
        self.until
    }

    /// The chunk that goes on from the last, as the journal can take it.
    pub fn next(&mut self, held: &mut Holdings) -> Result<Option<Chunk>, SliceError> {
        let TapMark { capture, next_chunk, .. } = self.mark;
        if let Some(chunk) = held.spool.load(capture, next_chunk) {
            return self.fit(vec![chunk], &[], held).map(Some);
        }
        let (runs, until) = (held.spool.runs(), self.until);
        let covering = runs.iter().filter(|run| run.span().contains(&until));
        if let Some(run) = covering.max_by_key(|run| run.span().end) {
            let window = Window::of(run, held.running);
            return self.splice(&window, held);
        }
        let later = runs.iter().filter(|run| run.span().start > until);
        let after_gap =
            later.min_by_key(|run| run.span().start).filter(|_| held.gap_at == Some(until));
        let first = after_gap.map(|run| (run.capture, run.numbers().start));
        let Some(mut chunk) = first.and_then(|(capture, number)| held.spool.load(capture, number))
        else {
            return Ok(None);
        };
        let gap = self.gap_before(&chunk, &held.map.shape);
        chunk.add_gap(gap);
        self.fit(vec![chunk], &[], held).map(Some)
    }

    /// What nothing captured before this chunk, if it is the first of the frames that are not settled.
    fn gap_before(&self, chunk: &Chunk, shape: &Shape) -> Option<BlindSpan> {
        let until_ns = chunk.outline.from.max(self.until);
        let (from_ns, frames) = match chunk.outline.number {
            _ if self.has_begun => (self.until, chunk.count_before().since(self.mark.count)),
            0 => return None,
            // The source's first chunks are lost, and with them the time at which it began.
            lost => (until_ns.saturating_sub(lost * shape.tuning.batch_ms * 1_000_000), None),
        };
        let span = BlindSpan { from_ns, until_ns, frames, cause: Blindness::NoCapture };
        (frames != Some(0)).then_some(span)
    }

    /// Goes over to another capture. `None` until that has been read far enough to tell where.
    fn splice(&self, window: &Window, held: &mut Holdings) -> Result<Option<Chunk>, SliceError> {
        let (mark, until) = (&self.mark, self.until);
        let holds_tail = !mark.tail.is_empty() && window.from + NEAR <= mark.tail_time;
        for reach in [NEAR, FAR] {
            if window.grows && window.until < until + reach {
                return Ok(None);
            }
            let from = if holds_tail { mark.tail_time.min(until) } else { until };
            let span = from.max(until.saturating_sub(FAR)).saturating_sub(reach)..until + reach;
            let Some(mut chunks) = window.load(held.spool, span) else { return Ok(None) };
            chunks
                .iter_mut()
                .filter(|chunk| chunk.outline.until <= until)
                .for_each(Chunk::forget_refusals);
            let times = Chunk::unshard(&chunks, Sharder::new(0, 1))?;
            let frames: Vec<_> = times.times().zip(chunks.iter().flat_map(Chunk::hashes)).collect();
            let settled = match overlap::by_content(&frames, mark, reach) {
                Some(settled) => settled,
                None if reach == NEAR && holds_tail => continue,
                // The interface's count can show that two captures overlap only in their times.
                None if chunks[0].count_before().follows(mark.count) => {
                    let gap = self.gap_before(&chunks[0], &held.map.shape);
                    let mut joined = self.fit(chunks, &[], held)?;
                    joined.add_gap(gap);
                    return Ok(Some(joined));
                }
                None => overlap::by_time(&frames, mark, until),
            };
            #[cfg(feature = "planted-bugs")]
            let settled = if Bug::SpliceWithoutOverlap.is_planted() { Vec::new() } else { settled };
            let mut joined = self.fit(chunks, &settled, held)?;
            // A drop is dated late, so either capture may have left some to the other.
            if mark.has_kernel_drops || joined.tap.mark.has_kernel_drops {
                joined.batch.kernel_drops += joined.count_before().since(mark.count).unwrap_or(0);
            }
            return Ok(Some(joined));
        }
        unreachable!("the last reach always gives an answer")
    }

    /// Makes one chunk of these, without the frames that are `settled`, and with none too early.
    fn fit(
        &self,
        mut chunks: Vec<Chunk>,
        settled: &[bool],
        held: &Holdings,
    ) -> Result<Chunk, SliceError> {
        let shape = &held.map.shape;
        let is_usable = chunks.iter().all(|chunk| is_complete(chunk, held));
        let late_before = match is_usable {
            false => Time::MAX,
            // Time has gone on without the source. A later time would put a frame out of order
            // with the other taps' frames.
            true if self.promised > self.until => self.promised,
            // It only has to follow the source's own last frame, which another clock stamped.
            true => self.floor.saturating_sub(FAR),
        };
        chunks.iter_mut().for_each(|chunk| chunk.adopt_groups_of(shape));
        if let ([only], []) = (&chunks[..], settled) {
            let fits = only.first >= Some(self.floor) && only.encoding.is_sharded_for(shape);
            if only.first.is_none() || fits && is_usable {
                return Ok(chunks.remove(0));
            } else if only.outline.until <= late_before {
                return Ok(chunks.remove(0).refuse_all(Refusal::Late));
            }
        }
        let frames = Chunk::unshard(&chunks, Sharder::new(shape.secret, shape.shards))?;
        let fate = |(at, time)| match settled.get(at) {
            Some(true) => Fate::Duplicate,
            _ if time < late_before => Fate::Refused(Refusal::Late),
            _ => Fate::Accepted(self.floor.max(time)),
        };
        let fates: Vec<_> = frames.times().enumerate().map(fate).collect();
        let mut joined = Chunk::rewrite(&chunks, frames, &fates);
        chunks.pop();
        for unsettled in chunks.iter().rev().take_while(|chunk| chunk.outline.until > self.until) {
            joined.add_losses_of(unsettled);
        }
        Ok(joined)
    }

    /// Returns the batch's number.
    pub fn send(&mut self, now: Now, chunk: Chunk) -> u64 {
        let Chunk { outline, batch, tap, offered, slices, .. } = chunk;
        tracing::trace!(?outline, capture = tap.mark.capture, offered, "sends a chunk");
        self.until = self.until.max(outline.until);
        self.promised = self.promised.max(outline.until);
        self.floor = batch.last.map_or(0, |last| last + 1).max(self.floor).max(self.promised);
        (self.mark, self.rules) = (tap.mark.clone(), batch.rules);
        let mut batch = Batch { tap: Some(tap), ..batch };
        batch.refusals.iter_mut().for_each(|run| run.first += self.offered);
        self.offered += offered;
        self.push(now, batch, slices, None)
    }

    /// Ends the source, so that time does not wait for it.
    pub fn close(&mut self, now: Now) {
        let tap = TapBatch { mark: self.mark.clone(), ..TapBatch::default() };
        let batch = Batch { tap: Some(tap), rules: self.rules, ..Batch::default() };
        self.push(now, batch, Default::default(), Some(Close::End));
    }

    fn push(&mut self, now: Now, batch: Batch, slices: bytes::Bytes, close: Option<Close>) -> u64 {
        let batch = Batch {
            promised: self.promised,
            file: FileMark {
                frames: self.offered,
                frames_before: self.offered,
                ..FileMark::default()
            },
            starts_file: !std::mem::replace(&mut self.has_begun, true),
            close,
            ..batch
        };
        self.outgoing.push(now, batch, slices, close.is_some())
    }
}

/// Whether a chunk holds all that the rules of its time can read. One that was encoded while its
/// ingress could not hear of a change may not.
fn is_complete(chunk: &Chunk, Holdings { map, known_rules, .. }: &Holdings) -> bool {
    let (Some(first), Some(last)) = (chunk.first, chunk.batch.last) else { return true };
    let needs =
        |rules: &RuleSet| Program::compile(rules).ok().map(|program| program.needs().clone());
    let covered =
        || chunk.encoding.rules.iter().filter_map(|number| needs(known_rules.get(number)?));
    let from = in_force(&map.rules, first).map_or(0, |(from, _)| from);
    chunk.encoding.zones == map.shape.zones
        && map.rules.range(from..=last.max(from)).all(|(_, version)| {
            chunk.encoding.rules.contains(&version.number)
                || needs(&version.rules)
                    .is_some_and(|wanted| covered().any(|had| had.covers(&wanted)))
        })
}

/// A run of the spool, to be spliced onto the source.
struct Window {
    capture: CaptureId,
    from: Time,
    until: Time,
    grows: bool,
}

impl Window {
    fn of(run: &Run, running: Option<(CaptureId, Time)>) -> Self {
        let grows = running == Some((run.capture, run.span().end));
        Self { capture: run.capture, from: run.span().start, until: run.span().end, grows }
    }

    /// The chunks that reach into a span. `None` if one could not be read.
    fn load(&self, spool: &mut Spool, span: std::ops::Range<Time>) -> Option<Vec<Chunk>> {
        let is_it = |run: &&Run| run.capture == self.capture && run.span().end == self.until;
        let outlines = spool.runs().iter().find(is_it)?.outlines();
        let reaching =
            outlines.skip_while(|o| o.until <= span.start).take_while(|o| o.from < span.end);
        let numbers: Vec<_> = reaching.map(|outline| outline.number).collect();
        numbers.into_iter().map(|number| spool.load(self.capture, number)).collect()
    }
}
