//! The ingress that holds a live source's session sends the spool's chunks, in the wire's order and
//! each frame once, from wherever the journal stands.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seine_batch::{Sharder, SliceError};
use seine_detect::{BlindSpan, BlindSpot, Blindness};
use seine_model::{SECOND, Time};
use seine_rules::{Program, RuleSet};

use super::chunk::{Chunk, Fate, Outline, uncounted};
use super::originals::Reencoder;
use super::redating::Search;
use super::seam::{Seam, Settled, Window};
use super::spool::{Run, Spool};
use crate::actor::Now;
use crate::ingress::outgoing::Outgoing;
use crate::message::ledger::{Batch, Close, FileMark, Ledger, RefusedRun};
use crate::message::map::{Map, Session, in_force};
use crate::message::tap::{Boot, CaptureId, FAR, NEAR, OVERLAP, TapBatch, TapMark};
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

/// A clock that leaps parts tries from their answers. Any election can move it by nearly this much.
const LONGEST_STEP: i64 = SECOND as i64 * 3 / 10;

pub(super) struct Writer {
    pub outgoing: Outgoing,
    /// Where the source will stand once the journal has all that was sent.
    mark: TapMark,
    /// How far captures have been sent, by their own times, and what that has promised.
    until: Time,
    promised: Time,
    /// The earliest time that the next frame can have.
    floor: Time,
    /// Time has gone on to here without the source.
    passed: Time,
    offered: u64,
    rules: u32,
    /// Whether the journal's newest file is this tap, which then goes on across all its captures.
    has_begun: bool,
    /// The capture that it last looked through for the mark, and how far that went.
    sought: Option<(CaptureId, Time)>,
    search: Option<Search>,
    /// Where the mark stood before a search dated it later, until that leap has been listed.
    leapt_from: Option<Time>,
    reencoder: Reencoder,
}

/// How a capture's chunks enter the source.
struct Entry {
    seam: Time,
    delay: Time,
    /// Which of their first frames the journal has.
    settled: Vec<bool>,
    /// What may have been lost before them.
    gap: Option<BlindSpan>,
}

/// What the writer chooses from.
pub(super) struct Holdings<'a> {
    pub spool: &'a mut Spool,
    /// The capture that is still growing, and how far it has been read.
    pub running: Option<(CaptureId, Time)>,
    /// Control has found that no other ingress holds the frames from this time on.
    pub gap_at: Option<Time>,
    /// Whether the source has another ingress.
    pub has_others: bool,
    pub map: &'a Map,
    /// Each version of the rules that a chunk may name.
    pub known_rules: &'a BTreeMap<u32, Arc<RuleSet>>,
}

impl Writer {
    pub fn new(session: Session, ledger: Ledger) -> Self {
        let (progress, mut mark) = (&ledger.progress, ledger.tap.clone().unwrap_or_default());
        let (until, promised) = (progress.observed(), progress.promised);
        let delay = *mark.delay.get_or_insert(until.saturating_sub(promised));
        Self {
            mark,
            until,
            promised,
            floor: progress.last.map_or(0, |last| last + 1).max(promised),
            passed: if promised > until.saturating_sub(delay) { promised } else { 0 },
            offered: ledger.tap.as_ref().map_or(0, |_| ledger.file.mark.frames),
            rules: 0,
            has_begun: ledger.tap.is_some(),
            sought: None,
            search: None,
            leapt_from: None,
            reencoder: Reencoder::default(),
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
        let TapMark { capture, next_chunk, seam, link_down, .. } = self.mark;
        if let Some(chunk) = held.spool.load(capture, next_chunk) {
            // Another ingress may hold what passed while this link was down.
            if chunk.tap.mark.link_down && !link_down && held.gap_at != Some(self.until) {
                return Ok(None);
            }
            let entry = Entry { seam, delay: self.delay(), settled: Vec::new(), gap: None };
            return self.enter(vec![chunk], entry, held).map(Some);
        }
        let (runs, until) = (held.spool.runs(), self.until);
        let covering = runs.iter().filter(|run| run.span().contains(&until));
        let later =
            runs.iter().filter(|run| run.span().start > until && held.gap_at == Some(until));
        let run = covering.max_by_key(|run| run.span().end);
        let run = run.or(later.min_by_key(|run| run.span().start));
        let Some(run) = run.map(|run| (run.capture, run.span())) else { return Ok(None) };
        self.search.take_if(|search| search.capture != run.0);
        match self.search.get_or_insert(Search::new(run.0)).go_on(held.spool, &self.mark)? {
            Some(0) => {}
            Some(error) => {
                self.leapt_from = Some(self.promised);
                self.mark.shift(error as i64);
                (self.mark.latest, self.until) = (None, self.until.max(self.mark.until));
            }
            None => return Ok(None),
        }
        // A look costs much, and finds nothing new until the capture has grown.
        let grows = held.running == Some((run.0, run.1.end));
        if grows && self.sought == held.running {
            return Ok(None);
        }
        self.sought = Some((run.0, run.1.end));
        let Some(chunks) = self.load(held.spool, &run) else {
            // The spool has given up chunks, so the next look is at another run.
            self.sought = Some((run.0, 0));
            return Ok(None);
        };
        self.splice(Window { chunks, span: run.1, grows }, held)
    }

    /// Whether it has yet to find its place in a capture.
    pub fn is_seeking(&self) -> bool {
        self.sought.is_some() || self.search.is_some()
    }

    fn delay(&self) -> Time {
        self.mark.delay.unwrap_or(0)
    }

    /// The chunks of a run in which the seam can lie. `None` if one could not be read.
    fn load(&self, spool: &mut Spool, run: &(CaptureId, Range<Time>)) -> Option<Vec<Chunk>> {
        let is_it = |it: &&Run| (it.capture, it.span()) == *run;
        let outlines = spool.runs().iter().find(is_it)?.outlines();
        let mut spans = outlines.map(|it| (it.number, it.span_for(&self.mark))).peekable();
        let from = self.mark.until.min(self.until).saturating_sub(OVERLAP);
        let until = self.until.max(spans.peek()?.1.start) + OVERLAP;
        let near = spans.skip_while(|it| it.1.end <= from).take_while(|it| it.1.start < until);
        let numbers = Vec::from_iter(near.map(|(number, _)| number));
        // All are tried, so that the spool gives up a harmed stretch in few looks.
        let chunks = Vec::from_iter(numbers.into_iter().map(|number| spool.load(run.0, number)));
        chunks.into_iter().collect::<Option<Vec<_>>>().filter(|chunks| !chunks.is_empty())
    }

    /// Goes over to another capture.
    fn splice(&mut self, window: Window, held: &mut Holdings) -> Result<Option<Chunk>, SliceError> {
        let (mark, start) = (&self.mark, window.span.start);
        let (seam, lag) = match mark.next_chunk {
            0 if start > self.until => (Seam::Gap(Settled::default(), start), None),
            0 => (Seam::Whole(window.before(self.until)?), None),
            _ => window.seam(mark)?,
        };
        tracing::debug!(?seam, ?lag, span = ?window.span, mark = mark.until, "looks for the mark");
        // A later copy of the mirror keeps the source's times, so no try is parted from its answer.
        let delay = match lag.map(|lag| self.delay().saturating_add_signed(lag)) {
            _ if window.skew(mark).is_some() => self.delay(),
            delay => delay.filter(|delay| *delay > NEAR).map_or(0, |delay| delay.min(FAR)),
        };
        #[cfg(feature = "planted-bugs")]
        let delay = if Bug::JumpAtSeam.is_planted() { 0 } else { delay };
        let mut from = self.until.saturating_sub(self.delay());
        if !self.has_begun {
            // If its first chunks are lost, so is the time at which the source began.
            let batch = held.map.shape.tuning.batch_ms * 1_000_000;
            from = start.saturating_sub(window.chunks[0].outline.number * batch);
        }
        let gap_until =
            |end: Time| uncounted(from..end.saturating_sub(delay), Blindness::NoCapture);
        let (settled, seam, gap) = match seam {
            Seam::Unknown { passed, is_gap } => {
                // It has ended with no frame that is surely new.
                let (its, end) = (window.chunks[0].tap.mark.capture, window.span.end);
                held.spool.discard(|capture, chunk| {
                    !window.grows && capture == its && chunk.until <= end
                });
                let gap = is_gap.then(|| gap_until(passed));
                return Ok(self.pass(window, passed.saturating_sub(delay), gap));
            }
            Seam::Whole(settled) => {
                let seam = lag.map_or(self.until, |lag| mark.until.saturating_add_signed(lag));
                let gap = mark.unlisted_from.map(|_| uncounted(from..from, Blindness::KernelDrops));
                (settled, seam, gap)
            }
            Seam::Gap(settled, end) => {
                (settled, end, (self.has_begun || from < end).then(|| gap_until(end)))
            }
        };
        #[cfg(feature = "planted-bugs")]
        let settled =
            if Bug::SpliceWithoutOverlap.is_planted() { Settled::default() } else { settled };
        // One batch takes it past all that is settled, so its mark alone says how to go on.
        let (edge, past) = (window.chunks_of(settled.edge()), self.until.max(seam));
        let behind = window.chunks.iter().take_while(|chunk| chunk.outline.until <= past).count();
        let taken = edge.start..edge.end.max(behind + 1).min(window.chunks.len());
        let places =
            window.placed().take(taken.end).skip(taken.start).flat_map(|(places, _)| places);
        let settled = places.map(|place| settled.has(place)).collect();
        let chunks = window.chunks[taken].to_vec();
        self.enter(chunks, Entry { seam, delay, settled, gap }, held).map(Some)
    }

    /// A chunk that lets time go on while the mark stays, so that no alert waits for the seam.
    fn pass(&mut self, mut window: Window, until: Time, gap: Option<BlindSpan>) -> Option<Chunk> {
        let is_news = until > self.promised || gap.is_some() && !window.grows;
        let last = window.chunks.pop().filter(|_| is_news)?.refuse_all_as_late();
        self.passed = self.passed.max(until);
        let (mark, blind_spans) = (self.mark.clone(), Vec::from_iter(gap));
        Some(Chunk {
            outline: Outline { until, ..last.outline },
            batch: Batch { rules: last.batch.rules, ..Batch::default() },
            tap: TapBatch { mark, blind_spans, is_one_way: None },
            offered: 0,
            ..last
        })
    }

    /// Makes one chunk of these in the source's time, with no frame that is settled or too early.
    fn enter(
        &mut self,
        mut chunks: Vec<Chunk>,
        Entry { seam, delay, settled, gap }: Entry,
        held: &mut Holdings,
    ) -> Result<Chunk, SliceError> {
        let shape = &held.map.shape;
        for chunk in &mut chunks {
            chunk.begin_at(seam);
            chunk.adopt_groups_of(shape);
            chunk.shift_books(-(delay as i64));
            if !is_complete(chunk, self.floor, held)
                && let Some(originals) = held.spool.originals(chunk)
            {
                self.reencoder.encode(chunk, &originals, held.map);
            }
        }
        // A frame may wait for the source's own last one, which another clock stamped. But where
        // time has gone on, that would put it out of order with the other taps' frames.
        let passed = self.passed.max(self.floor.saturating_sub(FAR));
        let late_before = match chunks.iter().all(|chunk| is_complete(chunk, self.floor, held)) {
            true => passed,
            false => Time::MAX,
        };
        let fits = |only: &Chunk| {
            let is_as_encoded = delay == 0 && only.encoding.is_sharded_for(shape);
            only.first.is_none_or(|first| is_as_encoded && first >= self.floor.max(late_before))
        };
        let fate = |(at, time): (usize, Time)| match time.saturating_sub(delay) {
            _ if settled.get(at) == Some(&true) => Fate::Duplicate,
            time if time < late_before => Fate::Late,
            time => Fate::Accepted(self.floor.max(time)),
        };
        let mut chunk = match (&chunks[..], settled.contains(&true)) {
            ([only], false) if fits(only) => chunks.remove(0),
            ([only], false) if only.outline.until <= late_before => {
                chunks.remove(0).refuse_all_as_late()
            }
            _ => Chunk::rewrite(chunks, Sharder::new(shape.secret, shape.shards), fate)?,
        };
        chunk.tap.mark.delay = Some(delay);
        chunk.tap.blind_spans.splice(..0, gap);
        chunk.balance(self.mark.count);
        chunk.tap.mark.latest = held.spool.latest_of(&chunk.tap.mark);
        // They may only seem late, and be in time by a standby's clock.
        if held.has_others && chunk.tap.mark.latest.is_some() && chunk.outline.until <= passed {
            chunk.disown();
        }
        if !chunk.has_lost_frames() {
            chunk.tap.mark.recall(&self.mark);
        }
        if Boot::step_from(chunk.tap.mark.boot, self.mark.boot) > LONGEST_STEP {
            chunk.batch.blind_spots.push(BlindSpot::of_all(self.promised..chunk.outline.until));
        }
        Ok(chunk)
    }

    /// What the module's opening says of each chunk that is sent.
    fn assert_follows(&self, chunk: &Chunk) {
        let Chunk { batch, tap: TapBatch { mark, .. }, .. } = chunk;
        let refused: u64 = batch.refusals.iter().map(RefusedRun::count).sum();
        assert_eq!(chunk.offered, batch.accepted + refused, "a frame is accepted or refused");
        assert!(chunk.first.is_none_or(|first| first >= self.floor), "time does not go back");
        let is_next = mark.capture != self.mark.capture || mark.next_chunk >= self.mark.next_chunk;
        assert!(is_next, "a capture's chunks are sent in order");
    }

    /// Returns the batch's number.
    pub fn send(&mut self, now: Now, chunk: Chunk) -> u64 {
        self.assert_follows(&chunk);
        let Chunk { outline, batch, mut tap, offered, slices, .. } = chunk;
        let leap = self.leapt_from.take().map(|from| from..self.until);
        tap.blind_spans.splice(..0, leap.map(|leap| uncounted(leap, Blindness::NoCapture)));
        tracing::trace!(?outline, capture = tap.mark.capture, offered, "sends a chunk");
        if tap.mark != self.mark {
            (self.sought, self.search) = (None, None);
        }
        self.until = self.until.max(tap.mark.until);
        self.promised = self.promised.max(outline.until);
        self.floor = batch.last.map_or(0, |last| last + 1).max(self.floor).max(self.promised);
        (self.mark, self.rules) = (tap.mark.clone(), batch.rules);
        // Its spans count the drops, also in an earlier release's spool.
        let mut batch = Batch { tap: Some(tap), kernel_drops: 0, ..batch };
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
