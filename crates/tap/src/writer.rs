//! In its turn, a stream sends the spool's chunks in the wire's order and each frame once, from
//! wherever the journal stands. It stops at a gap until it may pass.

use std::ops::Range;

use seine_batch::{Sharder, SliceError};
use seine_detect::{BlindSpan, BlindSpot, Blindness, Reach, Redated};
use seine_model::Time;

use super::chunk::{Chunk, Fate, Flaw, Outline, uncounted};
use super::holdings::Holdings;
use super::originals::Reencoder;
use super::spool::{Run, Spool};
use super::takeover::{Seam, Settled, Window};
use crate::actor::Now;
use crate::message::ledger::{Batch, FileMark, Ledger, RefusedRun};
use crate::message::map::Session;
use crate::message::streams::{Gap, Terms, Turn};
use crate::message::tap::{
    Boot, CaptureId, FAR, LONGEST_ABSENCE, LONGEST_STEP, NEAR, OVERLAP, TapBatch, TapMark,
};
use crate::outgoing::Outgoing;
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

pub(super) struct Writer {
    pub outgoing: Outgoing,
    pub turn: Turn,
    /// The source's refused frames before this turn.
    refused_before: u64,
    /// The gap before the next chunk, and whether another look would find the same.
    gap: Option<(Gap, bool)>,
    /// That of the next chunk, while another stream may fill in for it.
    flaw: Option<Flaw>,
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
    /// The ends of the runs in which it has found nothing to send.
    pub useless: Vec<(CaptureId, Time)>,
    /// The frames after the mark that the bounds of its gaps have covered so far.
    bounded: u64,
    /// The port that it has just taken over from, and how much later the next chunk's mirror is.
    pub crossed: Option<(u64, i64)>,
    reencoder: Reencoder,
}

/// How a capture's chunks enter the source.
#[derive(Default)]
struct Entry {
    seam: Time,
    delay: Time,
    /// Which of their first frames the journal has.
    settled: Vec<bool>,
    /// What may have been lost before them.
    gap: Option<BlindSpan>,
    /// The same amid frames that both captures had, which no counter can settle.
    doubt: Option<BlindSpan>,
    /// The time of their first new frame, if the last capture had let it pass in silence.
    overdue_from: Option<Time>,
    /// The part of that which another stream may hold.
    unproved: Option<Gap>,
}

/// What the writer knows of the source's other streams.
#[derive(Clone, Copy)]
pub(super) struct Others<'a> {
    /// Whether all of them lack a gap's frames.
    pub lack: &'a dyn Fn(Gap) -> bool,
    /// Whether one of them may have all the frames of a flawed chunk.
    pub may_fill: &'a dyn Fn(Time, Flaw) -> bool,
}

impl Writer {
    pub fn new(session: Session, turn: Turn, ledger: Ledger) -> Self {
        let (progress, mut mark) = (&ledger.progress, ledger.tap.clone().unwrap_or_default());
        let (until, promised) = (progress.observed(), progress.promised);
        let delay = *mark.delay.get_or_insert(until.saturating_sub(promised));
        Self {
            turn,
            refused_before: refused_in(&ledger),
            gap: None,
            flaw: None,
            mark,
            until,
            promised,
            floor: progress.last.map_or(0, |last| last + 1).max(promised),
            passed: if promised > until.saturating_sub(delay) { promised } else { 0 },
            offered: ledger.tap.as_ref().map_or(0, |_| ledger.file.mark.frames),
            rules: 0,
            has_begun: ledger.tap.is_some(),
            sought: None,
            useless: Vec::new(),
            bounded: 0,
            crossed: None,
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

    pub fn has_appended(&self) -> bool {
        self.outgoing.ledger().progress.next_batch > self.turn.first_batch
    }

    /// The frames that the journal lists as refused in this turn.
    pub fn refusals(&self) -> u64 {
        refused_in(self.outgoing.ledger()).saturating_sub(self.refused_before)
    }

    /// The gap that it may not pass yet.
    pub fn waits_at(&self) -> Option<Gap> {
        self.gap.map(|(gap, _)| gap)
    }

    pub fn holds_back(&self) -> Option<Flaw> {
        self.flaw
    }

    /// The time of the newest frame that it has sent.
    pub fn newest(&self) -> Time {
        self.mark.tail_time
    }

    /// Whether its mark says how late the mirror on this port is.
    pub fn has_told_lag(&self, port: u64) -> bool {
        self.mark.lags.iter().any(|(its, _)| *its == port)
    }

    /// The spool has gained chunks of another capture.
    pub fn look_again(&mut self) {
        (self.gap, self.sought) = (None, None);
    }

    /// The chunk that goes on from the last, as the journal can take it.
    pub fn next(
        &mut self,
        held: &mut Holdings,
        others: Others,
    ) -> Result<Option<Chunk>, SliceError> {
        match self.gap {
            Some((gap, _)) if (others.lack)(gap) => self.look_again(),
            Some((_, true)) => return Ok(None),
            _ => {}
        }
        match self.flaw {
            Some(flaw) if (others.may_fill)(self.until, flaw) => return Ok(None),
            Some(_) => (self.flaw, self.sought) = (None, None),
            None => {}
        }
        let TapMark { capture, next_chunk, seam, .. } = self.mark;
        if let Some(chunk) = held.spool.load(capture, next_chunk) {
            let entry = Entry { seam, delay: self.delay(), ..Entry::default() };
            return self.enter(vec![chunk], entry, held, others);
        }
        let is_useful = |run: &&Run| !self.useless.contains(&(run.capture, run.span().end));
        let (runs, until) = (held.spool.runs().iter().filter(is_useful), self.until);
        let covering = runs.clone().filter(|run| run.span().contains(&until));
        let later = runs.filter(|run| run.span().start > until);
        let oldest =
            covering.clone().map(|run| (run.capture, run.span())).min_by_key(|it| it.1.start);
        let run = covering.max_by_key(|run| run.span().end);
        let run = run.or(later.min_by_key(|run| run.span().start));
        let Some(run) = run.map(|run| (run.capture, run.span())) else { return Ok(None) };
        // On another mirror, only frames from before the mark give the place. A young capture may
        // have none, where the one that it has replaced has them all.
        let is_young = run.1.start.saturating_add(OVERLAP) > until;
        let run = match oldest.filter(|it| is_young && it.1.start < run.1.start) {
            Some(oldest) if !self.shares_interface(held.spool, &run) => oldest,
            _ => run,
        };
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
        self.splice(Window::new(chunks, run.1, grows), held, others)
    }

    /// Whether it has yet to find its place in a capture.
    pub fn is_seeking(&self) -> bool {
        self.sought.is_some()
    }

    fn delay(&self) -> Time {
        self.mark.delay.unwrap_or(0)
    }

    fn shares_interface(&self, spool: &mut Spool, run: &(CaptureId, Range<Time>)) -> bool {
        let at_mark = spool.next_after(self.until).find(|(capture, _)| *capture == run.0);
        let chunk = at_mark.and_then(|(capture, outline)| spool.load(capture, outline.number));
        chunk.is_some_and(|it| it.tap.mark.shares_interface_with(&self.mark))
    }

    /// The chunks of a run in which the seam can lie. `None` if one could not be read.
    fn load(&self, spool: &mut Spool, run: &(CaptureId, Range<Time>)) -> Option<Vec<Chunk>> {
        let is_it = |it: &&Run| (it.capture, it.span()) == *run;
        let found = spool.runs().iter().find(is_it)?;
        let lead = spool.lead_of(found.outlines().next()?);
        let mut spans = found.outlines().map(|it| (it.number, it.span_for(&self.mark))).peekable();
        let from = self.mark.until.min(self.until).saturating_sub(OVERLAP);
        let until = self.until.max(spans.peek()?.1.start).saturating_add(OVERLAP + lead);
        let near = spans.skip_while(|it| it.1.end <= from).take_while(|it| it.1.start < until);
        let numbers = Vec::from_iter(near.map(|(number, _)| number));
        // All are tried, so that the spool gives up a harmed stretch in few looks.
        let chunks = Vec::from_iter(numbers.into_iter().map(|number| spool.load(run.0, number)));
        chunks.into_iter().collect::<Option<Vec<_>>>().filter(|chunks| !chunks.is_empty())
    }

    /// Goes over to another capture.
    fn splice(
        &mut self,
        window: Window,
        held: &mut Holdings,
        others: Others,
    ) -> Result<Option<Chunk>, SliceError> {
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
        let gap_until = |end: Time| BlindSpan {
            at_most: window.most_frames_until(mark, end).map(|it| it.saturating_sub(self.bounded)),
            ..uncounted(from..end.saturating_sub(delay), Blindness::NoCapture)
        };
        // The mark's own stream has none of the frames that it dropped.
        let has_dropped = lag.is_some() && mark.last_drop > Some(mark.tail_time);
        let unproved = |end: Time| {
            let until = end.saturating_add_signed(lag.unwrap_or(0).max(0).saturating_neg());
            let known = self.until.saturating_add(if has_dropped { NEAR } else { 0 });
            (until > known).then_some(Gap::until(until))
        };
        let is_proved = matches!(seam, Seam::Whole(_)) && window.skew(mark).is_none();
        self.crossed = mark.port.zip(lag).filter(|_| is_proved);
        let mut doubt = None;
        if let Seam::Doubtful(_, at_most) = seam {
            doubt = Some(BlindSpan { at_most, ..uncounted(from..from, Blindness::NoCapture) });
        }
        let (settled, seam, gap, unproved) = match seam {
            Seam::Unknown { passed, is_gap } => {
                // Time would pass frames that another stream holds, or that this one is yet to see.
                let unproved = unproved(passed);
                self.gap =
                    unproved.filter(|_| is_gap || !window.grows).map(|it| (it, !window.grows));
                if unproved.is_some_and(|gap| !(others.lack)(gap)) {
                    return Ok(None);
                }
                // If it has ended, it has no frame that is surely new.
                let run = (window.chunks[0].tap.mark.capture, window.span.end);
                self.useless.extend((!window.grows).then_some(run));
                let gap = is_gap.then(|| gap_until(passed));
                let chunk = self.pass(window, passed.saturating_sub(delay), gap);
                self.gap = unproved.filter(|_| chunk.is_some()).map(|gap| (gap, false));
                return Ok(chunk);
            }
            Seam::Whole(settled) | Seam::Doubtful(settled, _) => {
                let seam = lag.map_or(self.until, |lag| mark.until.saturating_add_signed(lag));
                // On one interface, its count settles them.
                let is_made_up = match lag.filter(|_| window.skew(mark).is_none()) {
                    Some(lag) => window.makes_up_drops(&settled, mark, lag)?,
                    None => false,
                };
                let drops = mark.unlisted_from.filter(|_| !is_made_up);
                let gap = drops.map(|_| uncounted(from..from, Blindness::KernelDrops));
                (settled, seam, gap, None)
            }
            Seam::Gap(settled, end) => (
                settled,
                end,
                (self.has_begun || from < end).then(|| gap_until(end)),
                unproved(end),
            ),
        };
        #[cfg(feature = "planted-bugs")]
        let settled =
            if Bug::SpliceWithoutOverlap.is_planted() { Settled::default() } else { settled };
        let overdue_from = lag.and_then(|lag| window.overdue_from(&settled, mark, lag));
        // One batch takes it past all that is settled, so its mark alone says how to go on. An earlier
        // copy of the mirror is then still behind the source, and joins its chunks while they fit.
        let edge = window.chunks_of(settled.edge());
        let [least, most] = [seam, self.until.max(seam)].map(|past| {
            let behind =
                window.chunks.iter().take_while(|chunk| chunk.outline.until <= past).count();
            edge.end.max(behind + 1).min(window.chunks.len())
        });
        // Where no frame measures how early it is, seconds of new ones can lie before the seam.
        let with_news = (edge.end..least).find(|&nth| window.chunks[nth].first.is_some());
        let least = with_news.map_or(least, |nth| nth + 1);
        let bytes = |end: usize| {
            window.chunks[edge.start..end].iter().map(|it| it.slices.len()).sum::<usize>()
        };
        let is_full = |end: &usize| bytes(end + 1) > held.map.shape.tuning.full_batch_bytes();
        let taken = edge.start..(least..most).find(is_full).unwrap_or(most);
        let places =
            window.placed().take(taken.end).skip(taken.start).flat_map(|(places, _)| places);
        let settled = places.map(|place| settled.has(place)).collect();
        let chunks = window.chunks[taken].to_vec();
        let overdue_from = overdue_from.map(|time| time.saturating_sub(delay));
        let entry = Entry { seam, delay, settled, gap, doubt, overdue_from, unproved };
        self.enter(chunks, entry, held, others)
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
            tap: TapBatch { mark, blind_spans, ..TapBatch::default() },
            offered: 0,
            ..last
        })
    }

    /// Makes one chunk of these in the source's time, with no frame that is settled or too early.
    /// `None` if that would pass a gap too soon.
    fn enter(
        &mut self,
        mut chunks: Vec<Chunk>,
        Entry { seam, delay, settled, gap, doubt, overdue_from, unproved }: Entry,
        held: &mut Holdings,
        others: Others,
    ) -> Result<Option<Chunk>, SliceError> {
        let shape = &held.map.shape;
        let new = chunks.iter().filter(|chunk| chunk.outline.until > seam);
        // Once it has passed some of them, it must go on to where the drops are counted.
        let flaw = new.clone().find_map(Chunk::flaw).filter(|_| self.mark.unlisted_from.is_none());
        self.flaw = flaw.filter(|flaw| self.has_begun && (others.may_fill)(self.until, *flaw));
        let mut gaps = Vec::from_iter(new.filter_map(Chunk::gap).chain(unproved));
        for chunk in &mut chunks {
            chunk.begin_at(seam);
            chunk.adopt_groups_of(shape);
            chunk.shift_books(-(delay as i64));
            // A guess has no gauges.
            let lacks_gauges =
                held.map.newest_rules().rules.history && !chunk.encoding.is_sharded_for(shape);
            if (lacks_gauges || !held.is_complete(chunk, self.floor))
                && let Some(originals) = held.spool.originals(chunk)
            {
                self.reencoder.encode(chunk, &originals, held.map);
            }
        }
        // A frame may wait for the source's own last one, which another clock stamped. So may the
        // first ones of a capture, for which time could not wait. Any other keeps its place among
        // the other taps' frames, or is late.
        let mark = &chunks[0].tap.mark;
        let is_new = self.passed <= mark.since.saturating_add(FAR);
        let passed = self.floor.saturating_sub(FAR).max(if is_new { 0 } else { self.passed });
        let first = chunks.iter().find_map(|chunk| chunk.first);
        let is_thinned = chunks.iter().any(|chunk| !held.is_complete(chunk, self.floor));
        gaps.extend(
            chunks.last().filter(|_| is_thinned).map(|last| Gap::until(last.tap.mark.until)),
        );
        self.gap = gaps.into_iter().reduce(Gap::join).map(|gap| (gap, true));
        if self.flaw.is_some() || self.waits_at().is_some_and(|gap| !(others.lack)(gap)) {
            return Ok(None);
        }
        // Refusals keep the frames' numbers only where the chunk has lost none in another way.
        let is_intact = |only: &Chunk| only.batch.refusals.is_empty() && only.first >= Some(passed);
        let patterns = match (&chunks[..], settled.contains(&true)) {
            ([only], false) if is_thinned && is_intact(only) => {
                held.lacking_patterns(only, self.floor)
            }
            _ => None,
        };
        let late_before = if is_thinned && patterns.is_none() { Time::MAX } else { passed };
        let thinned = patterns.map_or(Ok(Vec::new()), |it| chunks[0].read_by(&it))?;
        let fits = |only: &Chunk| {
            let is_as_encoded = delay == 0 && only.encoding.is_sharded_for(shape);
            only.first.is_none_or(|first| is_as_encoded && first >= self.floor.max(late_before))
        };
        let fate = |(at, time): (usize, Time)| match time.saturating_sub(delay) {
            _ if settled.get(at) == Some(&true) => Fate::Duplicate,
            time if time < late_before || thinned.get(at) == Some(&true) => Fate::Late,
            time => Fate::Accepted(self.floor.max(time)),
        };
        let mut chunk = match (&chunks[..], settled.contains(&true)) {
            ([only], false) if fits(only) && !thinned.contains(&true) => chunks.remove(0),
            ([only], false) if only.outline.until <= late_before => {
                chunks.remove(0).refuse_all_as_late()
            }
            _ => Chunk::rewrite(chunks, Sharder::new(shape.secret, shape.shards), fate)?,
        };
        if thinned.contains(&true) {
            chunk.list_thinned(&thinned);
        }
        if let Some(from_ns) = first.filter(|first| is_new && *first < self.passed).or(overdue_from)
            && chunk.first == Some(self.floor)
        {
            let (at_ns, until_ns) = (self.floor, chunk.outline.until.min(self.floor));
            chunk.tap.redated = Some(Redated { from_ns, until_ns, at_ns, after_frames: 0 });
            // Their answers on another tap now come before them.
            chunk.batch.blind_spots.push(BlindSpot::of_all(at_ns..at_ns).reaching(Reach::Answers));
        }
        chunk.tap.mark.delay = Some(delay);
        chunk.tap.blind_spans.splice(..0, gap);
        chunk.balance(self.mark.count);
        chunk.tap.blind_spans.splice(..0, doubt);
        if !chunk.has_lost_frames() {
            chunk.tap.mark.recall(&self.mark);
        }
        if chunk.tap.mark.link_down && self.may_have_answered(&chunk) {
            chunk.batch.blind_spots.push(BlindSpot::of_all(self.promised..chunk.outline.until));
        }
        // Its machine has slept, or the cluster has gone on by its clocks while no tap was heard.
        if Boot::step_from(chunk.tap.mark.boot, self.mark.boot) > LONGEST_STEP {
            chunk.batch.blind_spots.push(BlindSpot::of_all(self.promised..chunk.outline.until));
        }
        Ok(Some(chunk))
    }

    /// A capture that began on a dead link cannot tell that from a spare which was never plugged in.
    fn may_have_answered(&self, chunk: &Chunk) -> bool {
        let Ledger { progress, is_two_way, .. } = self.outgoing.ledger();
        chunk.tap.is_one_way.is_none()
            && !is_two_way
            && progress.last.is_some_and(|last| chunk.outline.from < last + LONGEST_ABSENCE)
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
        let Chunk { outline, batch, tap, offered, slices, .. } = chunk;
        tracing::trace!(?outline, capture = tap.mark.capture, offered, "sends a chunk");
        self.bounded += tap.blind_spans.iter().filter_map(|span| span.at_most).sum::<u64>();
        if tap.mark != self.mark {
            (self.sought, self.bounded) = (None, 0);
        }
        self.until = self.until.max(tap.mark.until);
        self.promised = self.promised.max(outline.until);
        self.floor = batch.last.map_or(0, |last| last + 1).max(self.floor).max(self.promised);
        (self.mark, self.rules) = (tap.mark.clone(), batch.rules);
        // Its spans count the drops, also in an earlier release's spool.
        let mut batch = Batch { tap: Some(tap), kernel_drops: 0, ..batch };
        batch.refusals.iter_mut().for_each(|run| run.first += self.offered);
        self.offered += offered;
        let file =
            FileMark { frames: self.offered, frames_before: self.offered, ..FileMark::default() };
        let starts_file = !std::mem::replace(&mut self.has_begun, true);
        let terms = Terms { turn: self.turn, gap: self.gap.take().map(|(gap, _)| gap) };
        let batch = Batch { promised: self.promised, file, starts_file, ..batch };
        self.outgoing.offer(now, batch, slices, terms)
    }
}

fn refused_in(ledger: &Ledger) -> u64 {
    ledger.progress.totals.refused.values().copied().fold(0, u64::saturating_add)
}
