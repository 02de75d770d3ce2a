//! Finds where one capture goes on from another's mark.
//!
//! Captures of one interface share its stamps and its count, which give the place. Two machines'
//! copies of a wire can be [`FAR`] apart, so there only a frame that both saw just once gives it.
//! The mark's tail must bear a place out, and sorts neighbours that two rings hold in different
//! orders. Where nothing proves the place, it starts where it is surely later, and that is a gap.

mod straggler;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seine_batch::SliceError;
use seine_model::Time;

use super::chunk::Chunk;
use super::recorder::TAIL_FRAMES;
use crate::message::tap::{Boot, FAR, Landmark, NEAR, OVERLAP, TapMark};

/// Two captures that date their machine's boot this closely give a frame the same time.
const SAME_CLOCK: u64 = 5_000;
/// A mirror is seldom later by this much than it is for most frames.
const JITTER: Time = NEAR / 5;

/// Neighbouring chunks of the capture that is to go on. A frame's place is its number among their
/// accepted frames.
pub(super) struct Window {
    pub chunks: Vec<Chunk>,
    /// All that is held of the capture.
    pub span: Range<Time>,
    pub grows: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Seam {
    /// Each frame counts once.
    Whole(Settled),
    /// Up to this time, frames may be missing or may be in the journal, so they are given up.
    Gap(Settled, Time),
    /// More must be read. No frame before `passed` will be sent, and there may be a gap already.
    Unknown { passed: Time, is_gap: bool },
}

/// Which frames are not to be sent: those before `end`, except that two rings can hold neighbours
/// in different orders.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Settled {
    pub end: usize,
    swapped: Vec<usize>,
}

impl Settled {
    pub fn has(&self, place: usize) -> bool {
        (place < self.end) != self.swapped.contains(&place)
    }

    /// All before these places are settled, and none after them.
    pub fn edge(&self) -> Range<usize> {
        let last = self.end.saturating_sub(1)..self.end;
        self.swapped.iter().fold(last, |edge, &at| edge.start.min(at)..edge.end.max(at + 1))
    }
}

const WAIT: Seam = Seam::Unknown { passed: 0, is_gap: false };

impl Window {
    /// Also says how much later it dates a frame than the mark's capture, if that can be told.
    pub fn seam(&self, mark: &TapMark) -> Result<(Seam, Option<i64>), SliceError> {
        let skew = self.skew(mark);
        let mut seam = match skew {
            Some(skew) => self.on_one_interface(mark, skew)?,
            None => self.on_another_copy(mark)?,
        };
        // A young capture may have seen only the twins of frames.
        let is_tied = matches!(seam, Seam::Whole(_))
            || seam != WAIT && self.chunks[0].tap.mark.since.saturating_add(FAR) <= mark.until;
        let lag = skew.or_else(|| is_tied.then(|| self.lag(mark))?);
        if let (Seam::Whole(settled), Some(lag), None) = (&mut seam, lag, skew)
            && let Some(time) = self.overshoot(settled.end, mark, lag)?
        {
            seam = Seam::Gap(std::mem::take(settled), time);
        }
        // What the mark's capture dropped after its last frame is counted, so it is not sent too.
        if let (Seam::Whole(settled), Some(lag)) = (&seam, lag)
            && let Some(dropped) = mark.last_drop.filter(|time| *time > mark.tail_time)
        {
            let margin = if skew.is_some() { 0 } else { NEAR };
            let end = dropped.min(mark.until).saturating_add_signed(lag).saturating_add(margin);
            if self.grows && self.span.end < end {
                seam = WAIT;
            } else if self.frames_before(end)? > settled.end {
                seam = self.gap_until(end)?;
            }
        }
        Ok((seam, lag))
    }

    /// How much later its clock is than the mark's, if both captures are of one interface.
    pub fn skew(&self, mark: &TapMark) -> Option<i64> {
        let is_past = |chunk: &&Chunk| chunk.outline.span_for(mark).end >= mark.until;
        let at_mark = self.chunks.iter().find(is_past).or(self.chunks.last())?;
        let is_shared = self.chunks.iter().all(|chunk| chunk.tap.mark.shares_interface_with(mark));
        is_shared.then(|| Boot::step_from(at_mark.tap.mark.boot, mark.boot))
    }

    /// Either mirror can hold some frames up, so this is the median of a few that lie apart.
    fn lag(&self, mark: &TapMark) -> Option<i64> {
        let lag_of = |(landmark, place): (Landmark, i64)| {
            let in_chunk = || self.time_at(usize::try_from(place).ok()?);
            let time = self.listed(&landmark).map(|own| own.time).or_else(in_chunk)?;
            time.checked_signed_diff(landmark.time)
        };
        let found =
            mark.landmarks().into_iter().filter_map(|it| Some((it, self.place_of(&it, mark)?)));
        let mut lags = Vec::from_iter(found.step_by(2).take(5).filter_map(lag_of));
        lags.sort_unstable();
        lags.get(lags.len().saturating_sub(1) / 2).copied()
    }

    /// Counting on across equal frames goes too far if this mirror has left some out, and then only
    /// the stamps show it. Gives the time up to which it may have passed over new frames.
    fn overshoot(&self, end: usize, mark: &TapMark, lag: i64) -> Result<Option<Time>, SliceError> {
        if end
            <= self.frames_before(mark.until.saturating_add_signed(lag).saturating_add(JITTER))?
        {
            return Ok(None);
        }
        let mut sightings = BTreeMap::from_iter(mark.tail.iter().map(|hash| (*hash, 0)));
        for hash in self.chunks.iter().flat_map(Chunk::hashes) {
            sightings.entry(hash).and_modify(|seen| *seen += 1);
        }
        let is_proved = sightings.values().any(|seen| *seen == 1);
        Ok(if is_proved { None } else { self.time_at(end - 1) })
    }

    fn on_one_interface(&self, mark: &TapMark, skew: i64) -> Result<Seam, SliceError> {
        // A mark can be a nanosecond after its last frame, and no boot is dated that exactly.
        let skew = if skew.unsigned_abs() > SAME_CLOCK { skew } else { 0 };
        let ours = |time: Time| time.saturating_add_signed(skew);
        let until = ours(mark.until);
        if self.grows && self.span.end < until.saturating_add(NEAR) {
            return Ok(WAIT);
        }
        // No frame came between these two times, so any time between them will do.
        let between = ours(mark.tail_time.max(mark.since).midpoint(mark.until)).saturating_add(1);
        let by_time = Some(self.frames_before(between.min(until))?);
        let first = &self.chunks[0];
        let by_count = mark.count.frames.saturating_sub(first.tap.mark.count.frames);
        let by_count = usize::try_from(by_count.saturating_add_unsigned(first.offered)).ok();
        let is_recounted = |chunk: &Chunk| chunk.tap.mark.count.series != mark.count.series;
        let by_count = by_count
            .filter(|_| !self.chunks.iter().any(|it| it.has_lost_frames() || is_recounted(it)));
        // A corrected clock is less exact than the count, but some cards update that late.
        let near = self.frames_before(until.saturating_sub(NEAR))?
            ..=self.frames_before(until.saturating_add(NEAR))?;
        let finer = by_count.filter(|end| skew != 0 && near.contains(end));
        let mut ends = [finer, by_time, by_count].into_iter().flatten();
        let is_lossy = self.has_losses_since(mark, mark.tail_time.saturating_sub(FAR), NEAR);
        // With nothing lost, each frame of the tail is here, though either may have held it up.
        let (reach, count) = (near.end() - near.start(), mark.tail.len());
        let settle = |end: usize| match is_lossy {
            true => self.settle(end, mark, count / 2, false).filter(|it| it.swapped.is_empty()),
            false => {
                let found = self.find_tail(end, mark, reach.max(count / 2));
                let half = found.len() / 2;
                let end = found.get(half).map_or(end, |middle| middle + found.len() - half);
                self.settle(end, mark, reach.max(count / 2), false)
            }
        };
        // Each capture finds an interface that is made anew at a time of its own.
        let finds_it = |chunk: &Chunk| {
            is_recounted(chunk)
                && chunk.tap.mark.link_down
                && chunk.reaches_into(ours(mark.tail_time)..until)
        };
        let is_remade = self.chunks.iter().any(finds_it);
        Ok(match ends.find_map(settle) {
            Some(settled) if settled.end == 0 || is_remade => {
                Seam::Gap(settled, until.max(self.span.start))
            }
            Some(settled) if is_lossy => Seam::Whole(settled),
            Some(settled) => Seam::Whole(self.with_straggler(settled, mark)),
            None => self.gap_until(until.saturating_add(NEAR))?,
        })
    }

    fn on_another_copy(&self, mark: &TapMark) -> Result<Seam, SliceError> {
        // A frame is surely new from `later` on, and surely settled before `earlier`.
        let later = mark.tail_time.max(mark.since).saturating_add(FAR);
        let earlier = mark.until.saturating_sub(FAR);
        let is_in_doubt = |chunk: &&Chunk| chunk.reaches_into(earlier..later);
        let is_silent = self.frames_before(later)? <= self.frames_before(earlier)?
            && !self.chunks.iter().filter(is_in_doubt).any(Chunk::has_lost_frames);
        let is_clear = is_silent && self.span.start <= earlier;
        let margin = if self.grows { NEAR } else { 0 };
        let is_read = self.span.end >= later.max(mark.until).saturating_add(margin);
        if is_clear && is_read {
            return Ok(Seam::Whole(self.before(later)?));
        }
        let landmarks = mark.landmarks();
        // A capture that began after a frame's time may have seen only its twin.
        let since = self.chunks[0].tap.mark.since;
        let mut found = landmarks.iter().filter_map(|it| Some((it, self.settle_by(it, mark)?)));
        let newest = found.next().filter(|(landmark, settled)| {
            since <= landmark.time
                || found.any(|(_, other)| other.end.abs_diff(settled.end) < mark.tail.len())
        });
        if let Some((_, settled)) = newest {
            // Two young captures have yet to see whether the frame recurs.
            let is_young =
                (self.span.end - self.span.start).max(mark.until.saturating_sub(mark.since)) < FAR;
            let is_open = self.chunks_of(settled.edge()).end == self.chunks.len() && !is_read;
            return Ok(match self.end_of_twins(&settled, mark) {
                _ if self.grows && (is_young || is_open) => WAIT,
                Some(end) => Seam::Gap(settled, end),
                None => Seam::Whole(settled),
            });
        }
        let may_come = |it: &Landmark| {
            self.span.end < it.time.saturating_add(FAR) || self.place_of(it, mark).is_some()
        };
        let is_final = !self.grows || !landmarks.iter().any(may_come);
        let hole_end = self.end_of_hole_with(mark, later);
        if is_read {
            self.gap_until(hole_end.unwrap_or(later))
        } else if is_final && !(self.grows && hole_end.is_some()) {
            Ok(Seam::Unknown { passed: self.span.end.min(later), is_gap: !is_clear })
        } else {
            Ok(WAIT)
        }
    }

    /// A capture that began too late for the mark's last frames takes their next round for a late
    /// copy of them, unless many different ones speak against that.
    /// Gives the end of the frames that it would so pass over unawares.
    fn end_of_twins(&self, settled: &Settled, mark: &TapMark) -> Option<Time> {
        let since = self.chunks[0].tap.mark.since;
        let is_varied = BTreeSet::from_iter(&mark.tail).len() * 2 >= *TAIL_FRAMES.start();
        let may_have_missed = !is_varied && since.saturating_add(FAR) > mark.tail_time;
        let is_in_doubt = may_have_missed && self.lag(mark) > Some(NEAR as i64);
        is_in_doubt.then(|| self.time_at(settled.end.checked_sub(1)?))?
    }

    /// Where its link came back, if the mark lies before that: its mirror is known to show the same
    /// frames, and has since lost none and shown none of the mark's last ones.
    fn end_of_hole_with(&self, mark: &TapMark, later: Time) -> Option<Time> {
        let in_doubt = self.chunks.partition_point(|chunk| chunk.outline.from < later);
        let last = self.chunks[..in_doubt].iter().rposition(Chunk::has_lost_frames)?;
        let (hole, tail) = (&self.chunks[last], BTreeSet::from_iter(&mark.tail));
        let mut since = self.chunks[last + 1..in_doubt].iter().flat_map(Chunk::hashes);
        let is_in_it = (mark.tied_to == Some(hole.tap.mark.capture) || self.lag(mark).is_some())
            && hole.tap.mark.link_down
            && (mark.until..later).contains(&hole.outline.until)
            && mark.tail.len() >= *TAIL_FRAMES.start()
            && mark.last_drop <= Some(mark.tail_time)
            && mark.unlisted_from.is_none()
            && !since.any(|hash| tail.contains(&hash));
        is_in_it.then_some(hole.outline.until)
    }

    /// The most frames that can lie between the mark and this time. `None` unless it has seen or
    /// counted all that the earliest copy of the wire can have had since the mark.
    pub fn most_frames_until(&self, mark: &TapMark, end: Time) -> Option<u64> {
        let earlier = mark.until.min(mark.unlisted_from.unwrap_or(Time::MAX)).saturating_sub(FAR);
        let (first, last) = (self.chunks.first()?, self.chunks.last()?);
        let is_covered =
            first.outline.from.max(first.tap.mark.since) <= earlier && end <= last.outline.until;
        let unheld = |chunk: &Chunk| {
            let TapMark { link_down, unlisted_from, .. } = chunk.tap.mark;
            let lost: Option<u64> = chunk.tap.blind_spans.iter().map(|span| span.frames).sum();
            (!link_down && unlisted_from.is_none())
                .then_some(lost? + chunk.offered - chunk.batch.accepted)
        };
        let around = self.chunks.iter().filter(|chunk| chunk.reaches_into(earlier..end));
        let unheld = around.map(unheld).sum::<Option<u64>>().filter(|_| is_covered)?;
        let [from, until] = [earlier, end.saturating_add(1)].map(|it| self.frames_before(it).ok());
        Some(unheld + until?.saturating_sub(from?) as u64)
    }

    pub fn before(&self, time: Time) -> Result<Settled, SliceError> {
        Ok(Settled { end: self.frames_before(time)?, swapped: Vec::new() })
    }

    fn gap_until(&self, time: Time) -> Result<Seam, SliceError> {
        let settled = self.before(time)?;
        // A frame that is stamped too early stretches the span back, to a time when nothing was captured.
        let since = self.chunks[0].tap.mark.since;
        let began = self.time_at(settled.end).map_or(since, |next| next.min(since));
        Ok(Seam::Gap(settled, time.max(self.span.start).max(began).min(self.span.end)))
    }

    /// Counts on from a landmark to the mark.
    fn settle_by(&self, landmark: &Landmark, mark: &TapMark) -> Option<Settled> {
        let place = self.place_of(landmark, mark)?;
        let end = usize::try_from(place.checked_add_unsigned(landmark.frames_after)? + 1).ok()?;
        // If frames were lost on the way, the count holds only where the tail bears it out.
        let last =
            self.time_at(end.saturating_sub(1)).map_or(Time::MAX, |it| it.saturating_add(NEAR));
        let is_lossy = self.has_losses_in(mark, landmark.time..last, FAR);
        if is_lossy && landmark.frames_after >= mark.tail.len() as u64 {
            return None;
        }
        self.settle(end, mark, mark.tail.len() / 2, is_lossy)
    }

    /// Whether either capture may have lost a frame from this time on, which is the mark's.
    fn has_losses_since(&self, mark: &TapMark, time: Time, reach: Time) -> bool {
        self.has_losses_in(mark, time..Time::MAX, reach)
    }

    /// The same up to a time of this capture's.
    fn has_losses_in(
        &self,
        mark: &TapMark,
        Range { start: time, end }: Range<Time>,
        reach: Time,
    ) -> bool {
        let since = time.saturating_sub(reach);
        let loses_from = |Chunk { outline, tap, .. }: &Chunk| {
            let listed = tap.blind_spans.iter().map(|span| span.from_ns);
            listed.chain(tap.mark.unlisted_from).fold(outline.from, Time::min)
        };
        let mut later = self
            .chunks
            .iter()
            .filter(|chunk| chunk.outline.until > since && loses_from(chunk) < end);
        mark.last_drop >= Some(time)
            || mark.unlisted_from.is_some()
            || later.any(Chunk::has_lost_frames)
    }

    /// `None` unless this capture too saw it just once, or both saw its first time. It may be before
    /// the window.
    fn place_of(&self, landmark: &Landmark, mark: &TapMark) -> Option<i64> {
        let around = |by: Time| landmark.time.saturating_sub(by)..landmark.time.saturating_add(by);
        let chunks = self.placed().filter(|(_, chunk)| chunk.reaches_into(around(OVERLAP)));
        let mut sightings = chunks.flat_map(|(places, chunk)| {
            let alike = places.zip(chunk.hashes()).filter(|(_, hash)| *hash == landmark.hash);
            alike.map(move |(place, _)| (place, chunk))
        });
        if let Some((place, chunk)) = sightings.next() {
            // Neither saw a twin for as long before as any copy of this one can lie.
            let is_first = || {
                let watched_from = landmark.time.saturating_sub(OVERLAP);
                mark.landmarks.is_some()
                    && mark.since <= watched_from
                    && self.chunks[0].outline.from.saturating_add(FAR)
                        <= chunk.outline.from.min(landmark.time)
                    && !self.has_losses_since(mark, watched_from, 0)
            };
            let is_it =
                chunk.reaches_into(around(FAR)) && (sightings.next().is_none() || is_first());
            return is_it.then_some(place as i64);
        }
        let frames_after = self.listed(landmark)?.frames_after;
        (self.chunks[0].hashes().len() as i64 - 1).checked_sub_unsigned(frames_after)
    }

    /// The same frame among the landmarks of the window's first chunk.
    fn listed(&self, landmark: &Landmark) -> Option<&Landmark> {
        let mut own = self.chunks[0].tap.mark.landmarks.iter().flatten();
        own.find(|it| it.hash == landmark.hash && it.time.abs_diff(landmark.time) < FAR)
    }

    /// The places of the tail's frames, ascending. Each is as near to those before `end` as it can be.
    fn find_tail(&self, end: usize, mark: &TapMark, reach: usize) -> Vec<usize> {
        let tail = &mark.tail[mark.tail.len().saturating_sub(end)..];
        let start = end - tail.len();
        let first = start.saturating_sub(reach);
        let hashes = self.chunks.iter().flat_map(Chunk::hashes).skip(first);
        let hashes = Vec::from_iter(hashes.take((end - first).saturating_add(reach + 1)));
        let mut unmatched = BTreeMap::<u32, usize>::new();
        tail.iter().for_each(|hash| *unmatched.entry(*hash).or_default() += 1);
        let is_in_tail = |place: &usize| {
            let hash = place.checked_sub(first).and_then(|at| hashes.get(at));
            let left = hash.and_then(|hash| unmatched.get_mut(hash));
            left.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
        };
        let outside = (0..=reach).flat_map(|by| [start.checked_sub(by + 1), end.checked_add(by)]);
        let nearest_first = (start..end).chain(outside.flatten());
        let mut found = Vec::from_iter(nearest_first.filter(is_in_tail).take(tail.len()));
        found.sort_unstable();
        found
    }

    /// Holds a place for the mark against its tail. `None` if they disagree.
    fn settle(&self, end: usize, mark: &TapMark, reach: usize, is_strict: bool) -> Option<Settled> {
        self.placed().last().filter(|(places, _)| end <= places.end)?;
        let (count, matched) = (mark.tail.len().min(end), self.find_tail(end, mark, reach));
        // A mirror may leave out a frame, and no counter shows it.
        if matched.len() < if is_strict { count } else { count - count / 4 } {
            return None;
        }
        let newer_half = matched.first().map_or(end, |&oldest| oldest.max(end - count / 2));
        let early = (newer_half..end).filter(|place| !matched.contains(place));
        let swapped = early.chain(matched.iter().copied().filter(|&place| place >= end)).collect();
        // Amid losses, a frame that looks swapped is as likely one that a capture lacks.
        Some(Settled { end, swapped }).filter(|settled| !is_strict || settled.swapped.is_empty())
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

    fn time_at(&self, place: usize) -> Option<Time> {
        let (places, chunk) = self.placed().find(|(places, _)| places.contains(&place))?;
        chunk.times().ok()?.get(place - places.start).copied()
    }

    fn frames_before(&self, time: Time) -> Result<usize, SliceError> {
        let Some((places, chunk)) = self.placed().find(|(_, chunk)| chunk.outline.until > time)
        else {
            return Ok(self.placed().last().map_or(0, |(places, _)| places.end));
        };
        Ok(places.start + chunk.times()?.partition_point(|its| *its < time))
    }
}

#[cfg(test)]
mod tests;
