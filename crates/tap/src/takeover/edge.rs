//! Subtracts a mark's edge from another capture's frames.
//!
//! Each frame of the edge strikes out the equal one whose time fits best. What is left is new from
//! the edge's middle on: the mark's capture would have listed it, had it come before the mark.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use seine_batch::SliceError;
use seine_model::Time;

use super::window::Held;
use super::{Settled, Window};
use crate::message::tap::{NEAR, TapMark};

/// The edge of a quiet tap is long, and lets two captures date a frame up to this far apart.
pub(crate) const LONGEST_REACH: Time = 5 * NEAR;

/// No two captures are taken to agree more closely.
const LEAST_JITTER: Time = NEAR / 100;

/// So many frames that fit badly show a stalled queue. Fewer may have wrong stamps.
const STALLED: usize = 3;

pub(super) struct Subtracted {
    pub settled: Settled,
    /// From this time on, only the struck frames are settled.
    pub from: Time,
    pub struck: usize,
    /// The edge's frames since then that this capture should have, and lacks.
    pub missing: usize,
    /// The places of new frames that, for all that their times show, may be the edge's equal ones.
    pub alike: Vec<usize>,
    /// One of the mirrors holds frames up for longer than the edge reaches.
    pub is_unsteady: bool,
}

/// How the frames of one hash have fitted.
#[derive(Default)]
struct Fit {
    worst: Time,
    /// The times of the first and the last that were struck.
    struck: Option<[Time; 2]>,
}

impl Window {
    pub(super) fn subtract(&self, mark: &TapMark, lag: i64) -> Result<Subtracted, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(lag);
        let (seam, newest) = (ours(mark.until), ours(mark.tail_time));
        let (mut edge, span) = match mark.tail.is_empty() {
            true => (Vec::from_iter(mark.edge.frames(newest)), mark.edge.span.into()),
            false => (self.date_tail(&mark.tail, newest)?, 0),
        };
        edge.sort_by_key(|(_, time)| *time);
        let oldest = edge.first().map_or(newest, |it| it.1).min(newest.saturating_sub(span));
        let mut counts = HashMap::<u32, usize>::default();
        edge.iter().for_each(|(hash, _)| *counts.entry(*hash).or_default() += 1);
        let near = oldest.saturating_sub(LONGEST_REACH)..seam.saturating_add(LONGEST_REACH);
        let mut left =
            BTreeSet::from_iter(self.frames_in(near, |hash| counts.contains_key(&hash))?);
        let (mut struck, mut unmatched) = (Vec::new(), Vec::new());
        let (mut fits, mut jitter) = (BTreeMap::<u32, Fit>::new(), LEAST_JITTER);
        let (mut misfits, mut last_theirs) = (Vec::new(), None);
        let is_one_interface = self.skew(mark).is_some();
        let around = |time: Time| time.saturating_sub(NEAR)..time.saturating_add(NEAR);
        let held = self.chunks[0].outline.from.saturating_sub(NEAR)..self.span.end + NEAR;
        // The newest go first, so that one whose copy is missing takes an older frame instead.
        for (hash, time) in edge.into_iter().rev().filter(|(_, time)| held.contains(time)) {
            let ideal = Held { hash, time, place: usize::MAX };
            let sides =
                left.range(..ideal).next_back().into_iter().chain(left.range(ideal..).next());
            // Where its copy may be missing, it must not take a new frame for that.
            let reach = || match (counts[&hash] > 1, self.is_whole_in(around(time))) {
                // One interface gives both captures the same stamp.
                (_, false) if is_one_interface => 2 * LEAST_JITTER,
                (true, false) => 2 * jitter,
                (false, true) => Time::MAX,
                _ => NEAR,
            };
            let may_be_it = |it: &&Held| {
                it.hash == hash && (it.time < seam || it.time.abs_diff(time) <= reach())
            };
            let nearest = sides.filter(may_be_it).min_by_key(|it| it.time.abs_diff(time));
            let Some(&copy) = nearest else {
                unmatched.push(time);
                continue;
            };
            left.remove(&copy);
            struck.push(copy);
            misfits.extend((counts[&hash] == 1).then(|| copy.time.saturating_sub(time)));
            last_theirs = last_theirs.max((copy.time <= newest).then_some(copy.place));
            let fit = fits.entry(hash).or_default();
            let [first, last] = fit.struck.unwrap_or([copy.time; 2]);
            fit.struck = Some([first.min(copy.time), last.max(copy.time)]);
            fit.worst = fit.worst.max(copy.time.abs_diff(time));
            jitter = jitter.max(fit.worst.min(NEAR / 2));
        }

        struck.sort_by_key(|copy| copy.place);
        let middle = match struck.get(struck.len().saturating_sub(1) / 2) {
            // Such an edge is shorter than the lag is exact.
            Some(median) if span < NEAR => median.time + 1,
            _ if mark.has_frames() => newest.saturating_sub((span / 2).min(LONGEST_REACH)),
            _ => ours(mark.since).saturating_add(NEAR).min(seam),
        };
        // The mark's capture has counted its drops, and knows nothing of what came before its turn.
        let counted = mark.last_drop.filter(|time| *time <= mark.tail_time).unwrap_or(0);
        let from = middle.max(ours(counted.max(mark.seam)).min(seam));
        let mut settled = self.before(from)?;
        // Nor are those made up that it dropped before its last frame, since time has passed them.
        if let Some(last) =
            last_theirs.filter(|last| mark.unlisted_from.is_some() && *last > settled.end)
        {
            settled = Settled::before(last);
        }
        struck.iter().for_each(|copy| settled.insert(copy.place));

        // A stall here brings frames from before the edge after its middle. One there leaves frames
        // out of its older half.
        let older = oldest
            .saturating_add(2 * jitter)
            .max(ours(counted.max(mark.seam)).saturating_add(NEAR))..middle;
        let all = self.frames_before(older.end)?.saturating_sub(self.frames_before(older.start)?);
        let left_out =
            all.saturating_sub(struck.iter().filter(|it| older.contains(&it.time)).count());
        let late =
            misfits.iter().filter(|it| **it > middle.saturating_sub(oldest).max(LEAST_JITTER));
        let is_unsteady = span > 0 && left_out.max(late.count()) >= STALLED;

        let is_due = |time: Time| {
            (from <= time || struck.is_empty())
                && time + NEAR <= self.span.end
                && self.is_whole_in(around(time))
        };
        // Equal frames that lie across both of the edge's ends could as well be taken one further.
        let is_alike = |it: &&Held| {
            let Some(&Fit { worst, struck: Some([first, last]) }) = fits.get(&it.hash) else {
                return false;
            };
            !settled.has(it.place)
                && first < oldest.saturating_add(2 * worst)
                && it.time < last.max(seam).saturating_add(2 * worst)
        };
        let alike = left.iter().filter(is_alike).map(|it| it.place).collect();
        let missing = unmatched.into_iter().filter(|time| is_due(*time)).count();
        Ok(Subtracted { settled, from, struck: struck.len(), missing, alike, is_unsteady })
    }

    /// A mark of an earlier format has no times but its last frame's, so its frames get those of this
    /// capture's last ones before that.
    fn date_tail(&self, tail: &[u32], newest: Time) -> Result<Vec<(u32, Time)>, SliceError> {
        let around = newest.saturating_sub(LONGEST_REACH)..newest.saturating_add(LONGEST_REACH);
        let copies = self.frames_in(around, |hash| tail.last() == Some(&hash))?;
        let end = match copies.into_iter().rev().min_by_key(|it| it.time.abs_diff(newest)) {
            Some(last) => last.place + 1,
            None => self.frames_before(newest.saturating_add(1))?,
        };
        let dated = tail.iter().rev().zip((0..end).rev());
        dated.map(|(hash, place)| Ok((*hash, self.time_at(place)?.unwrap_or(newest)))).collect()
    }
}
