//! Finds where one capture goes on from another's mark.
//!
//! It cuts in time. The mark's time, plus the [`lag`] of this capture's mirror, is the seam. Two
//! captures date a frame a little apart, so near the seam stamps decide nothing. There the mark's
//! [`edge`] lists each frame that the journal has, and this capture strikes out one of its own for
//! each. None of that needs the two to hold their frames in the same order.
//!
//! Equal frames also get a [`count`]. Where the lag is unknown or the edge does not fit, it starts where it is surely later, and that
//! is a gap.

mod count;
mod edge;
mod lag;
mod sums;
mod window;

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::HashSet;
use seine_batch::SliceError;
use seine_model::Time;

pub(super) use self::edge::LONGEST_REACH;
use self::edge::Subtracted;
use self::lag::Lag;
use self::sums::Balance;
pub(super) use self::window::Window;
use super::chunk::Chunk;
use crate::message::tap::{FAR, NEAR, Pace, TapMark};

/// No mirror leaves out so many frames in a row unnoticed.
const SURELY_SEEN: usize = 16;

#[derive(Debug, PartialEq)]
pub(super) enum Seam {
    /// Each frame counts once.
    Whole(Settled),
    /// The two captures differ at the seam, by at most so many frames if that can be told.
    Doubtful(Settled, Option<u64>),
    /// Up to this time, frames may be missing or may be in the journal, so they are given up.
    Gap(Settled, Time),
    /// More must be read. No frame before `passed` will be sent, and there may be a gap already.
    Unknown { passed: Time, is_gap: bool },
}

const WAIT: Seam = Seam::Unknown { passed: 0, is_gap: false };

/// The places of the frames that are not to be sent.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Settled {
    /// All before it are, and this one is not.
    end: usize,
    later: BTreeSet<usize>,
}

impl Settled {
    fn before(end: usize) -> Self {
        Self { end, later: BTreeSet::new() }
    }

    pub fn has(&self, place: usize) -> bool {
        place < self.end || self.later.contains(&place)
    }

    fn insert(&mut self, place: usize) {
        self.later.extend((place >= self.end).then_some(place));
        while self.later.remove(&self.end) {
            self.end += 1;
        }
    }

    fn remove(&mut self, place: usize) {
        self.later.extend(place..self.end);
        self.later.remove(&place);
        self.end = self.end.min(place);
    }

    /// All before these places are settled, and none after them.
    pub fn edge(&self) -> Range<usize> {
        self.end.saturating_sub(1)..self.later.last().map_or(self.end, |last| last + 1)
    }
}

impl Window {
    /// Also says how much later it dates a frame than the mark's capture, if that can be told.
    pub fn seam(&self, mark: &TapMark) -> Result<(Seam, Option<i64>), SliceError> {
        if let Some(skew) = self.skew(mark) {
            let seam = match self.cut(mark, skew, false)? {
                Some(seam) => seam,
                None => {
                    self.gap_until(mark.until.saturating_add_signed(skew).saturating_add(NEAR))?
                }
            };
            return Ok((seam, Some(skew)));
        }
        let (seam, lag) = match self.lag(mark)? {
            Lag::Awaited => (WAIT, None),
            Lag::Unknown => (self.without_lag(mark)?, None),
            found @ (Lag::Known(lag) | Lag::Told(lag)) => {
                let mut cut = self.cut(mark, lag, matches!(found, Lag::Told(_)))?;
                // Equal frames that come at even steps fit just as well one step further.
                let has_twins =
                    HashSet::from_iter(mark.last_hashes()).len() < mark.last_hashes().count();
                if matches!(cut, None | Some(Seam::Doubtful(..)))
                    || has_twins && matches!(cut, Some(Seam::Whole(_)))
                {
                    cut = self.count(mark, lag)?.map(Seam::Whole).or(cut);
                }
                match cut {
                    Some(seam) => (seam, Some(lag)),
                    None => (self.without_lag(mark)?, Some(lag)),
                }
            }
            // Nothing is doubled either way, but it may pass over a whole round.
            Lag::OrNextRound(lag) => match self.cut(mark, lag, false)? {
                Some(Seam::Whole(settled) | Seam::Doubtful(settled, _)) => {
                    (Seam::Gap(settled, mark.until.saturating_add_signed(lag.max(0))), None)
                }
                Some(seam) => (seam, None),
                None => (self.without_lag(mark)?, None),
            },
        };
        Ok(self.dated_apart(&seam, mark)?.map_or((seam, lag), |gap| (gap, None)))
    }

    /// If the cluster's time has stepped, two captures can be dated further apart than any mirrors
    /// are. The mark's whole edge then lies after a gap, as would the next round of a loop.
    fn dated_apart(&self, seam: &Seam, mark: &TapMark) -> Result<Option<Seam>, SliceError> {
        let Seam::Gap(settled, _) = seam else { return Ok(None) };
        let Some(lag) = self.lag_beyond(mark, settled.end)? else { return Ok(None) };
        let Subtracted { settled, struck, missing, .. } = self.subtract(mark, lag)?;
        let end = mark.until.saturating_add_signed(lag).min(self.span.end);
        Ok((struck >= SURELY_SEEN && missing == 0).then_some(Seam::Gap(settled, end)))
    }

    /// `None` if the edge does not fit, or if the frames speak against a lag that `is_hearsay`.
    fn cut(&self, mark: &TapMark, lag: i64, is_hearsay: bool) -> Result<Option<Seam>, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(lag);
        let (seam, is_one_interface) = (ours(mark.until), self.skew(mark).is_some());
        let margin = if is_one_interface { 0 } else { NEAR };
        let awaits = |time: Time| self.grows && self.span.end < time;
        if awaits(seam.saturating_add(NEAR)) {
            return Ok(Some(WAIT));
        } else if self.span.end < seam {
            return Ok(Some(Seam::Unknown { passed: self.span.end, is_gap: false }));
        } else if is_one_interface && self.span.start > seam {
            return self.gap_until(seam).map(Some);
        }
        let Subtracted { mut settled, from, struck, missing, alike, is_unsteady } =
            self.subtract(mark, lag)?;
        let began = if struck > 0 { self.span.start } else { self.began()? + margin };
        // What the mark's capture dropped after its last frame is counted, so it is not sent too.
        let dropped = mark.last_drop.filter(|time| *time > mark.tail_time);
        let dropped = dropped.map_or(0, |time| ours(time.min(mark.until)).saturating_add(margin));
        if missing > 0 && awaits(seam.saturating_add(LONGEST_REACH)) {
            return Ok(Some(WAIT));
        } else if 3 * missing > struck {
            return Ok(None);
        } else if began > seam || self.is_remade(ours(mark.tail_time)..seam, mark) {
            return Ok(Some(Seam::Gap(settled, seam.max(self.began()?))));
        } else if dropped > 0 && self.frames_before(dropped)? > self.frames_before(from)? {
            let end = self.frames_before(dropped)?;
            if (settled.end..end).any(|place| !settled.has(place)) {
                return self.gap_until(dropped).map(Some);
            }
        }
        let mut doubtful = missing as u64;
        // Captures of one interface stamp too closely for that.
        for place in alike.into_iter().filter(|_| !is_one_interface) {
            settled.insert(place);
            doubtful += 1;
        }
        let is_balanced = match self.balance(&settled, mark, lag)? {
            Balance::Even => true,
            Balance::Has(place) => (settled.insert(place), true).1,
            Balance::Lacks(place) => (settled.remove(place), true).1,
            Balance::Unknown => is_one_interface || !is_unsteady || mark.unlisted_from.is_some(),
            // The frames in doubt are why.
            Balance::Uneven if !is_one_interface && doubtful > 0 => true,
            Balance::Uneven if awaits(seam.saturating_add(FAR)) => return Ok(Some(WAIT)),
            Balance::Uneven => false,
        };
        if is_hearsay && (!is_balanced || doubtful > 0) {
            return Ok(None);
        }
        let has_lost_more = self.overdue_from(&settled, mark, lag).is_some() && from < began
            || !is_one_interface && self.has_refused_just_before(seam);
        Ok(Some(match doubtful {
            _ if has_lost_more || !is_balanced => Seam::Doubtful(settled, None),
            0 => Seam::Whole(settled),
            _ => Seam::Doubtful(settled, Some(doubtful)),
        }))
    }

    /// A refused frame leaves no hash, so nothing tells on which side of the seam it lies.
    fn has_refused_just_before(&self, seam: Time) -> bool {
        let refusing = self.chunks.iter().filter(|chunk| !chunk.batch.refusals.is_empty());
        let mut ends = refusing.flat_map(|chunk| &chunk.batch.blind_spots).map(|it| it.until_ns);
        ends.any(|end| (seam.saturating_sub(NEAR / 2)..=seam).contains(&end))
    }

    /// Each capture finds an interface that is made anew at a time of its own.
    fn is_remade(&self, span: Range<Time>, mark: &TapMark) -> bool {
        self.skew(mark).is_some()
            && self.chunks.iter().any(|chunk| {
                chunk.tap.mark.count.series != mark.count.series
                    && chunk.tap.mark.link_down
                    && chunk.reaches_into(span.clone())
            })
    }

    /// The time of its first new frame, if the mark's mirror had fallen silent before that.
    pub fn overdue_from(&self, settled: &Settled, mark: &TapMark, lag: i64) -> Option<Time> {
        let first = self.time_at(settled.end).ok()??;
        let was_silent = mark.tail_time.saturating_add(Pace::Steady.least_silence()) <= mark.until;
        (was_silent && first + NEAR < mark.until.saturating_add_signed(lag)).then_some(first)
    }

    fn without_lag(&self, mark: &TapMark) -> Result<Seam, SliceError> {
        // A frame is surely new from `later` on, and surely settled before `earlier`.
        let later = mark.tail_time.max(mark.since).saturating_add(FAR);
        let earlier = mark.until.saturating_sub(FAR);
        // An earlier mirror may have lost frames just before the mark, which came to the other after it.
        let is_in_doubt = |chunk: &&Chunk| chunk.reaches_into(earlier..later.max(mark.until));
        let is_silent = self.frames_before(later)? <= self.frames_before(earlier)?
            && !self.chunks.iter().filter(is_in_doubt).any(Chunk::has_lost_frames);
        // A mirror that has stopped is silent too, but lacks the mark's last frame.
        let soonest = mark.tail_time.saturating_sub(FAR);
        let is_deaf = mark.has_frames()
            && self.span.start <= soonest
            && self.frames_before(later)? == self.frames_before(soonest)?;
        let is_clear = is_silent && !is_deaf && self.span.start <= earlier;
        let margin = if self.grows { NEAR } else { 0 };
        let is_read = self.span.end >= later.max(mark.until).saturating_add(margin);
        let may_come = |time: Time| self.span.end < time.saturating_add(FAR);
        let hole_end = self.end_of_hole_with(mark, later)?;
        if is_read && is_clear {
            Ok(Seam::Whole(self.before(later)?))
        } else if is_read {
            self.gap_until(hole_end.unwrap_or(later))
        } else if self.grows
            && (hole_end.is_some() || mark.sample().iter().any(|it| may_come(it.time)))
        {
            Ok(WAIT)
        } else {
            Ok(Seam::Unknown { passed: self.span.end.min(later), is_gap: !is_clear })
        }
    }

    /// Where it began or its last loss ended, if the mark lies before that. However late its mirror,
    /// it would else have shown the mark's last frames since.
    fn end_of_hole_with(&self, mark: &TapMark, later: Time) -> Result<Option<Time>, SliceError> {
        let in_doubt = &self.chunks[..self.chunks.partition_point(|it| it.outline.from < later)];
        let (end, since) = match in_doubt.iter().rposition(Chunk::has_lost_frames) {
            Some(last) => (in_doubt[last].outline.until, &in_doubt[last + 1..]),
            None => (self.began()?, in_doubt),
        };
        let known = mark.last_hashes().chain(mark.sample().iter().map(|it| it.hash));
        let known = HashSet::from_iter(known);
        let is_in_it = (mark.until..later).contains(&end)
            && mark.last_hashes().count() >= SURELY_SEEN
            && mark.last_drop <= Some(mark.tail_time)
            && mark.unlisted_from.is_none()
            && !since.iter().flat_map(Chunk::hashes).any(|hash| known.contains(&hash));
        Ok(is_in_it.then_some(end))
    }

    /// The most frames that can lie between the mark and this time. `None` unless it has seen or
    /// counted all that the earliest copy of the wire can have had since the mark.
    pub fn most_frames_until(&self, mark: &TapMark, end: Time) -> Option<u64> {
        let earlier = mark.until.min(mark.unlisted_from.unwrap_or(Time::MAX)).saturating_sub(FAR);
        let (first, last) = (self.chunks.first()?, self.chunks.last()?);
        // Under clocks that were set back, a later capture can seem to have covered the mark.
        let known = HashSet::from_iter(mark.last_hashes());
        let has_overlapped = self.skew(mark).is_some()
            || self.chunks.iter().flat_map(Chunk::hashes).any(|hash| known.contains(&hash));
        let is_covered = first.outline.from.max(first.tap.mark.since) <= earlier
            && end <= last.outline.until
            && has_overlapped;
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
        Ok(Settled::before(self.frames_before(time)?))
    }

    fn gap_until(&self, time: Time) -> Result<Seam, SliceError> {
        // Its first frames may be stamped before it began.
        let began = self.began()?;
        let settled = if time > began { self.before(time)? } else { Settled::default() };
        Ok(Seam::Gap(settled, time.max(began).min(self.span.end)))
    }
}

#[cfg(test)]
mod tests;
