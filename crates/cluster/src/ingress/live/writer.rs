//! The ingress that holds a live source's session sends the spool's chunks, in the wire's order and
//! each frame once, from wherever the journal stands.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seine_batch::{Sharder, SliceError};
use seine_capture::Refusal;
use seine_detect::{BlindSpan, Blindness};
use seine_model::Time;
use seine_rules::{Program, RuleSet};

use super::chunk::{Chunk, Fate, Outline};
use super::overlap::{Seam, Settled, Window};
use super::slew::Slew;
use super::spool::{Run, Spool};
use crate::actor::Now;
use crate::ingress::outgoing::Outgoing;
use crate::message::ledger::{Batch, Close, FileMark, Ledger};
use crate::message::map::{Map, Session, Shape, in_force};
use crate::message::tap::{CaptureId, FAR, OVERLAP, TapBatch, TapMark};
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

pub(super) struct Writer {
    pub outgoing: Outgoing,
    /// Where the source will stand once the journal has all that was sent.
    mark: TapMark,
    until: Time,
    promised: Time,
    /// Where the last takeover found the mark, by the time of the capture that went on.
    seam_at: Time,
    /// From when that capture's losses are the source's.
    ours_from: Time,
    /// The earliest time that the next frame can have.
    floor: Time,
    offered: u64,
    rules: u32,
    /// Whether the journal's newest file is this tap, which then goes on across all its captures.
    has_begun: bool,
    /// The capture that it last looked through for the mark, and how far that went.
    sought: Option<(CaptureId, Time)>,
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
            seam_at: 0,
            ours_from: 0,
            floor: progress.last.map_or(0, |last| last + 1).max(progress.promised),
            offered: ledger.tap.as_ref().map_or(0, |_| ledger.file.mark.frames),
            rules: 0,
            has_begun: ledger.tap.is_some(),
            sought: None,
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
        if let Some(mut chunk) = held.spool.load(capture, next_chunk) {
            chunk.forget_losses_before(self.ours_from);
            let slew = self.slew(self.seam_at.max(self.mark.until), &chunk, held);
            return self.fit(vec![slew.apply(chunk)?], &[], held).map(Some);
        }
        let (runs, until) = (held.spool.runs(), self.until);
        let covering = runs.iter().filter(|run| run.span().contains(&until));
        let later =
            runs.iter().filter(|run| run.span().start > until && held.gap_at == Some(until));
        let run = covering.max_by_key(|run| run.span().end);
        let run = run.or(later.min_by_key(|run| run.span().start));
        let Some(run) = run.map(|run| (run.capture, run.span())) else { return Ok(None) };
        // A look costs much, and finds nothing new until the capture has grown.
        let grows = held.running == Some((run.0, run.1.end));
        if grows && self.sought == held.running {
            return Ok(None);
        }
        self.sought = Some((run.0, run.1.end));
        // The count or a landmark can put the seam as far as this from the mark.
        let reach =
            self.mark.until.min(until).saturating_sub(OVERLAP)..until.max(run.1.start) + OVERLAP;
        match load(held.spool, &run, reach) {
            Some(chunks) => self.splice(Window { chunks, span: run.1, grows }, held),
            None => Ok(None),
        }
    }

    /// Whether it has yet to find its place in a capture.
    pub fn is_seeking(&self) -> bool {
        self.sought.is_some()
    }

    /// What nothing captured before this chunk, if it is the first of the frames that are not settled.
    fn gap_before(&self, chunk: &Chunk, shape: &Shape) -> Option<BlindSpan> {
        let until_ns = chunk.outline.from.max(chunk.tap.mark.since).max(self.until);
        let (from_ns, frames) = match chunk.outline.number {
            _ if self.has_begun => (self.until, chunk.count_before().since(self.mark.count)),
            0 => return None,
            // The source's first chunks are lost, and with them the time at which it began.
            lost => (until_ns.saturating_sub(lost * shape.tuning.batch_ms * 1_000_000), None),
        };
        let span = BlindSpan { from_ns, until_ns, frames, cause: Blindness::NoCapture };
        (frames != Some(0)).then_some(span)
    }

    /// Goes over to another capture.
    fn splice(&mut self, window: Window, held: &mut Holdings) -> Result<Option<Chunk>, SliceError> {
        let seam = match self.mark.next_chunk {
            0 if window.span.start > self.until => Seam::Counted,
            0 => Seam::Whole(window.before(self.until)?),
            _ => window.seam(&self.mark)?,
        };
        tracing::debug!(?seam, span = ?window.span, mark = self.mark.until, "looks for the mark");
        let (settled, gap) = match seam {
            Seam::Unknown { passed, is_gap } => {
                // It has ended with no frame that is surely new.
                let (its, end) = (window.chunks[0].tap.mark.capture, window.span.end);
                held.spool.discard(|capture, chunk| {
                    !window.grows && capture == its && chunk.until <= end
                });
                return Ok(self.pass(window, passed, is_gap));
            }
            Seam::Whole(settled) => (settled, None),
            Seam::Counted => {
                (Settled::default(), self.gap_before(&window.chunks[0], &held.map.shape))
            }
            Seam::Gap(settled, until) => (settled, Some(uncounted(self.until..until))),
        };
        #[cfg(feature = "planted-bugs")]
        let settled =
            if Bug::SpliceWithoutOverlap.is_planted() { Settled::default() } else { settled };
        let passed = gap.filter(|gap| gap.frames.is_none()).map_or(self.until, |gap| gap.until_ns);
        let edge = window.chunks_of(settled.edge());
        let behind = window.chunks.iter().take_while(|chunk| chunk.outline.until <= passed).count();
        let taken = edge.start..edge.end.max(behind + 1).min(window.chunks.len());
        let places =
            window.placed().take(taken.end).skip(taken.start).flat_map(|(places, _)| places);
        let settled: Vec<_> = places.map(|place| settled.has(place)).collect();
        let skew = window.skew(&self.mark);
        let delay = window.delay(&self.mark).filter(|_| gap.is_none() || skew.is_some());
        #[cfg(feature = "planted-bugs")]
        let delay = delay.filter(|_| !Bug::JumpAtSeam.is_planted());
        self.seam_at = delay.map_or(0, |delay| self.mark.until.saturating_add_signed(delay));
        self.ours_from = match skew {
            Some(_) if gap.is_some_and(|gap| gap.frames.is_none()) => passed,
            Some(skew) => passed.saturating_add_signed(skew),
            None => delay.map_or(passed, |_| self.seam_at),
        };
        // What it refused before the seam was the other capture's to count.
        let mut chunks = window.chunks;
        let earlier = chunks.iter_mut().take_while(|chunk| chunk.outline.until <= self.ours_from);
        earlier.for_each(Chunk::forget_refusals);
        chunks.iter_mut().for_each(|chunk| chunk.forget_losses_before(self.ours_from));
        let slew = self.slew(self.seam_at, &chunks[taken.start], held);
        let chunks = chunks.drain(taken).map(|it| slew.apply(it)).collect::<Result<_, _>>()?;
        let mut joined = self.fit(chunks, &settled, held)?;
        // A drop is dated late, so either capture may have left some to the other.
        if gap.is_none() && self.mark.last_drop.or(joined.tap.mark.last_drop).is_some() {
            joined.batch.kernel_drops += joined.count_before().since(self.mark.count).unwrap_or(0);
        }
        joined.add_gap(gap.map(|gap| {
            let [from_ns, until_ns] = [gap.from_ns, gap.until_ns].map(|time| slew.stamp(time));
            BlindSpan { from_ns, until_ns, ..gap }
        }));
        Ok(Some(joined))
    }

    /// A chunk that lets time go on while the mark stays, so that no alert waits for the seam.
    fn pass(&self, mut window: Window, until: Time, is_gap: bool) -> Option<Chunk> {
        let is_news = until > self.promised || is_gap && !window.grows;
        let Chunk { outline, encoding, batch, .. } = window.chunks.pop().filter(|_| is_news)?;
        let blind_spans = Vec::from_iter(is_gap.then(|| uncounted(self.until..until)));
        Some(Chunk {
            outline: Outline { until, accepted: 0, ..outline },
            encoding,
            batch: Batch { rules: batch.rules, ..Batch::default() },
            tap: TapBatch { mark: self.mark.clone(), blind_spans, ..TapBatch::default() },
            first: None,
            offered: 0,
            slices: Bytes::new(),
            hashes: Bytes::new(),
        })
    }

    /// How to stamp what goes on from the promise, for which `from` is the capture's time.
    fn slew(&self, from: Time, next: &Chunk, held: &Holdings) -> Slew {
        let slew = Slew::new(from, self.promised, next.tap.is_one_way == Some(false));
        // An earlier time may fall under rules that it was no longer encoded for.
        let earlier = || Chunk { first: next.first.map(|time| slew.stamp(time)), ..next.clone() };
        let is_usable = slew.sets_back() && is_complete(&earlier(), self.floor, held);
        if is_usable { slew } else { Slew::default() }
    }

    /// Makes one chunk of these, without the frames that are `settled`, and with none too early.
    fn fit(
        &self,
        mut chunks: Vec<Chunk>,
        settled: &[bool],
        held: &Holdings,
    ) -> Result<Chunk, SliceError> {
        let shape = &held.map.shape;
        let is_usable = chunks.iter().all(|chunk| is_complete(chunk, self.floor, held));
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
        for unsettled in chunks.iter().rev().take_while(|it| it.tap.mark.until > self.ours_from) {
            joined.add_losses_of(unsettled);
        }
        Ok(joined)
    }

    /// Returns the batch's number.
    pub fn send(&mut self, now: Now, chunk: Chunk) -> u64 {
        let Chunk { outline, batch, tap, offered, slices, .. } = chunk;
        tracing::trace!(?outline, capture = tap.mark.capture, offered, "sends a chunk");
        self.sought.take_if(|_| tap.mark != self.mark);
        self.until = self.until.max(tap.mark.until);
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

    fn push(&mut self, now: Now, batch: Batch, slices: Bytes, close: Option<Close>) -> u64 {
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
/// ingress could not hear of a change may not. No frame's time will be before `floor`.
fn is_complete(chunk: &Chunk, floor: Time, Holdings { map, known_rules, .. }: &Holdings) -> bool {
    let (Some(first), Some(last)) = (chunk.first, chunk.batch.last) else { return true };
    let needs =
        |rules: &RuleSet| Program::shared(rules).ok().map(|program| program.needs().clone());
    let covered =
        || chunk.encoding.rules.iter().filter_map(|number| needs(known_rules.get(number)?));
    let from = in_force(&map.rules, first).map_or(0, |(from, _)| from);
    chunk.encoding.zones == map.shape.zones
        && map.rules.range(from..=last.max(floor).max(from)).all(|(_, version)| {
            chunk.encoding.rules.contains(&version.number)
                || needs(&version.rules)
                    .is_some_and(|wanted| covered().any(|had| had.covers(&wanted)))
        })
}

fn uncounted(Range { start, end }: Range<Time>) -> BlindSpan {
    BlindSpan {
        from_ns: start,
        until_ns: end.max(start),
        frames: None,
        cause: Blindness::NoCapture,
    }
}

/// The chunks of a run that reach into a span. `None` if one could not be read.
fn load(
    spool: &mut Spool,
    (capture, span): &(CaptureId, Range<Time>),
    reach: Range<Time>,
) -> Option<Vec<Chunk>> {
    let is_it = |run: &&Run| run.capture == *capture && run.span() == *span;
    let outlines = spool.runs().iter().find(is_it)?.outlines();
    let reaching =
        outlines.skip_while(|o| o.until <= reach.start).take_while(|o| o.from < reach.end);
    let numbers: Vec<_> = reaching.map(|outline| outline.number).collect();
    numbers.into_iter().map(|number| spool.load(*capture, number)).collect()
}
