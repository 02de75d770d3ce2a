//! Finds where one capture goes on from another's mark.
//!
//! Two machines' copies of a wire can be [`FAR`] apart, so only a frame that both saw just once
//! ties them together. Captures of one interface also share its stamps and its count. Where
//! nothing proves the place, it starts where it is surely later, and that is a gap.

use std::collections::BTreeMap;
use std::ops::Range;

use seine_batch::{Sharder, SliceError};
use seine_model::Time;

use super::chunk::Chunk;
pub(super) use crate::message::tap::NEAR;
use crate::message::tap::{FAR, Landmark, OVERLAP, TapMark};

/// Two captures that date their machine's boot this closely give a frame the same time.
const SAME_CLOCK: u64 = 5_000;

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
    /// The window has none of the mark's frames. The interface's count says what lies between.
    Counted,
    /// Its frames before this time may or may not be in the journal, so they are given up.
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
    pub fn seam(&self, mark: &TapMark) -> Result<Seam, SliceError> {
        match self.skew(mark) {
            Some(skew) => self.on_one_interface(mark, skew),
            None => self.on_another_copy(mark),
        }
    }

    /// How much later it dates a frame than the mark's capture, if both are of one interface.
    pub fn skew(&self, mark: &TapMark) -> Option<i64> {
        let boots = self.chunks[0].tap.mark.boot.zip(mark.boot);
        let mut series = self.chunks.iter().map(|chunk| chunk.tap.mark.count.series);
        let is_shared = series.all(|series| series == mark.count.series);
        is_shared.then(|| boots.map_or(0, |(own, its)| own.at.saturating_sub(its.at)))
    }

    /// How much later its copy of the mirror is than the mark's. Either can hold one frame up, so
    /// this is the median of a few.
    pub fn delay(&self, mark: &TapMark) -> Option<i64> {
        if self.skew(mark).is_some() {
            return Some(0);
        }
        let delay_of = |landmark: Landmark| {
            let place = usize::try_from(self.place_of(&landmark, FAR)?).ok()?;
            let (places, chunk) = self.placed().find(|(places, _)| places.contains(&place))?;
            let frames = Chunk::unshard(std::slice::from_ref(chunk), Sharder::new(0, 1)).ok()?;
            frames.times().nth(place - places.start)?.checked_signed_diff(landmark.time)
        };
        let mut delays = Vec::from_iter(mark.landmarks().into_iter().filter_map(delay_of).take(3));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied()
    }

    fn on_one_interface(&self, mark: &TapMark, skew: i64) -> Result<Seam, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(skew);
        let until = ours(mark.until);
        if self.grows && self.span.end < until.saturating_add(NEAR) {
            return Ok(WAIT);
        }
        let mut landmarks = mark.landmarks();
        landmarks.iter_mut().for_each(|landmark| landmark.time = ours(landmark.time));
        landmarks.retain(|landmark| self.span.start <= landmark.time);
        if let Some(settled) = landmarks.iter().find_map(|it| self.settle_by(it, mark, NEAR)) {
            return Ok(Seam::Whole(settled));
        }
        // No frame came between these two times, so any time between them will do.
        let between = ours(mark.tail_time.max(mark.since).midpoint(mark.until)).saturating_add(1);
        let by_time = Some(self.frames_before(between.min(until))?);
        let by_count = mark.count.since(self.chunks[0].count_before()).map(|count| count as usize);
        let by_count = by_count.filter(|_| !self.chunks.iter().any(Chunk::has_lost_frames));
        // A corrected clock is less exact than the count, but some cards update that late.
        let near = self.frames_before(until.saturating_sub(NEAR))?
            ..=self.frames_before(until.saturating_add(NEAR))?;
        let finer = by_count.filter(|end| skew.unsigned_abs() > SAME_CLOCK && near.contains(end));
        let mut ends = [finer, by_time, by_count].into_iter().flatten();
        let is_lossy = self.has_losses_since(mark, mark.tail_time.saturating_sub(FAR), NEAR);
        let is_sure = |settled: &Settled| !is_lossy || settled.swapped.is_empty();
        Ok(match ends.find_map(|end| self.settle(end, mark, false).filter(is_sure)) {
            Some(settled) if settled == Settled::default() => Seam::Counted,
            Some(settled) => Seam::Whole(settled),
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
        let mut found =
            landmarks.iter().filter_map(|it| Some((it, self.settle_by(it, mark, FAR)?)));
        let newest = found.next().filter(|(landmark, settled)| {
            since <= landmark.time
                || found.any(|(_, other)| other.end.abs_diff(settled.end) < mark.tail.len())
        });
        if let Some((_, settled)) = newest {
            // Two young captures have yet to see whether the frame recurs.
            let is_young =
                (self.span.end - self.span.start).max(mark.until.saturating_sub(mark.since)) < FAR;
            let is_open = self.chunks_of(settled.edge()).end == self.chunks.len() && !is_read;
            return Ok(if self.grows && (is_young || is_open) {
                WAIT
            } else {
                Seam::Whole(settled)
            });
        }
        let may_come = |it: &Landmark| {
            self.span.end < it.time.saturating_add(FAR) || self.place_of(it, FAR).is_some()
        };
        let is_final = !self.grows || !landmarks.iter().any(may_come);
        if is_read {
            self.gap_until(later)
        } else if is_final {
            Ok(Seam::Unknown { passed: self.span.end.min(later), is_gap: is_final && !is_clear })
        } else {
            Ok(WAIT)
        }
    }

    pub fn before(&self, time: Time) -> Result<Settled, SliceError> {
        Ok(Settled { end: self.frames_before(time)?, swapped: Vec::new() })
    }

    fn gap_until(&self, time: Time) -> Result<Seam, SliceError> {
        Ok(Seam::Gap(self.before(time)?, time.max(self.span.start).min(self.span.end)))
    }

    /// Counts on from a landmark to the mark.
    fn settle_by(&self, landmark: &Landmark, mark: &TapMark, reach: Time) -> Option<Settled> {
        let place = self.place_of(landmark, reach)?;
        let end = usize::try_from(place.checked_add_unsigned(landmark.frames_after)? + 1).ok()?;
        // If frames were lost on the way, the count holds only where the tail bears it out.
        let is_lossy = self.has_losses_since(mark, landmark.time, reach);
        if is_lossy && landmark.frames_after >= mark.tail.len() as u64 {
            return None;
        }
        self.settle(end, mark, is_lossy)
    }

    /// Whether either capture may have lost a frame from this time on, which is the mark's.
    fn has_losses_since(&self, mark: &TapMark, time: Time, reach: Time) -> bool {
        let since = time.saturating_sub(reach);
        let mut later = self.chunks.iter().filter(|chunk| chunk.outline.until > since);
        mark.last_drop >= Some(time)
            || later.any(|it| it.has_lost_frames() || it.tap.mark.last_drop >= Some(since))
    }

    /// `None` unless this capture too saw it just once. It may be before the window.
    fn place_of(&self, landmark: &Landmark, reach: Time) -> Option<i64> {
        let around = |by: Time| landmark.time.saturating_sub(by)..landmark.time.saturating_add(by);
        let chunks = self.placed().filter(|(_, chunk)| chunk.reaches_into(around(OVERLAP)));
        let mut sightings = chunks.flat_map(|(places, chunk)| {
            let alike = places.zip(chunk.hashes()).filter(|(_, hash)| *hash == landmark.hash);
            alike.map(move |(place, _)| (place, chunk))
        });
        if let Some((place, chunk)) = sightings.next() {
            let is_it = sightings.next().is_none() && chunk.reaches_into(around(reach));
            return is_it.then_some(place as i64);
        }
        let first = &self.chunks[0];
        let is_it = |it: &&Landmark| it.hash == landmark.hash && around(reach).contains(&it.time);
        let own = first.tap.mark.landmarks.iter().flatten().find(is_it)?;
        (first.hashes().count() as i64 - 1).checked_sub_unsigned(own.frames_after)
    }

    /// Holds a place for the mark against its tail. `None` if they disagree.
    fn settle(&self, end: usize, mark: &TapMark, is_strict: bool) -> Option<Settled> {
        let tail = &mark.tail[mark.tail.len().saturating_sub(end)..];
        let (count, start) = (tail.len(), end - tail.len());
        let around = start.saturating_sub(count / 2)..end.saturating_add(count / 2 + 1);
        let hashes: BTreeMap<_, _> = self.hashes(around.clone()).collect();
        if end > 0 && !hashes.contains_key(&(end - 1)) {
            return None;
        }
        let mut unmatched = BTreeMap::<u32, usize>::new();
        tail.iter().for_each(|hash| *unmatched.entry(*hash).or_default() += 1);
        let is_in_tail = |place: &usize| {
            let left = hashes.get(place).and_then(|hash| unmatched.get_mut(hash));
            left.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
        };
        let mut nearest_first = Vec::from_iter(around);
        nearest_first
            .sort_by_key(|&place| start.saturating_sub(place).max((place + 1).saturating_sub(end)));
        let matched: Vec<_> = nearest_first.into_iter().filter(is_in_tail).collect();
        // A mirror may leave out a frame, and no counter shows it.
        if matched.len() < if is_strict { count } else { count - count / 4 } {
            return None;
        }
        let newer_half = matched.iter().min().map_or(end, |&oldest| oldest.max(end - count / 2));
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

    fn hashes(&self, places: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        self.placed().flat_map(move |(its, chunk)| {
            let wanted = its.start.max(places.start)..its.end.min(places.end);
            wanted.clone().zip(chunk.hashes().skip(wanted.start - its.start))
        })
    }

    fn frames_before(&self, time: Time) -> Result<usize, SliceError> {
        let Some((places, chunk)) = self.placed().find(|(_, chunk)| chunk.outline.until > time)
        else {
            return Ok(self.placed().last().map_or(0, |(places, _)| places.end));
        };
        let frames = Chunk::unshard(std::slice::from_ref(chunk), Sharder::new(0, 1))?;
        Ok(places.start + frames.times().take_while(|its| *its < time).count())
    }
}

#[cfg(test)]
mod tests;
