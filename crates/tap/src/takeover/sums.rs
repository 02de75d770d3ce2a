//! A processor that stalls can give a frame to one capture long after another, so that it lies
//! beyond the edge. The mark's sums of hashes then differ from this capture's by just that frame.

use std::collections::BTreeSet;

use foldhash::HashMap;
use seine_batch::SliceError;
use seine_model::Time;

use super::{Settled, Window};
use crate::chunk::Chunk;
use crate::message::tap::{FAR, NEAR, TapMark};

/// Frames near the start of a sum may be on either side of it. With more than these, the surpluses
/// of two sums would meet by chance.
const MOST_BLURRED: usize = 128;

pub(super) enum Balance {
    Even,
    /// The sums tell nothing.
    Unknown,
    /// The journal has or lacks the frame at this place, against what the edge shows.
    Has(usize),
    Lacks(usize),
    Uneven,
}

impl Window {
    pub(super) fn balance(
        &self,
        settled: &Settled,
        mark: &TapMark,
        lag: i64,
    ) -> Result<Balance, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(lag);
        let seam = ours(mark.until);
        let mut oldest = self.comparable(mark, lag).filter(|_| mark.unlisted_from.is_none());
        let Some((older, newer)) = oldest.next().zip(oldest.next()) else {
            return Ok(Balance::Unknown);
        };
        // A frame that is held up across the start of one sum looks the same, but only in that one.
        let [first, second] = [older, newer].map(|it| self.surpluses(settled, ours(it.0), it.1));
        let (first, second) = (first?, second?);
        if first.contains(&0) || second.contains(&0) {
            return Ok(Balance::Even);
        } else if first.is_disjoint(&second) {
            return Ok(Balance::Unknown);
        }
        let surpluses = &first & &second;
        let frames = || self.hashes_around(ours(newer.0)..seam.saturating_add(FAR));
        let is_suspect = |&(place, hash): &(usize, u32)| {
            surpluses.contains(&if settled.has(place) { hash.wrapping_neg() } else { hash })
        };
        let Some((place, hash)) = frames().find(is_suspect) else { return Ok(Balance::Uneven) };
        // One that is further back has sooner been held up here, since before both sums.
        let halfway = self.frames_before(ours(newer.0).midpoint(seam))?;
        Ok(match settled.has(place) {
            // A frame that comes again and again can lie across the starts of both.
            _ if frames().any(|other| other.1 == hash && other.0 != place) => Balance::Even,
            false => Balance::Has(place),
            true if place >= halfway => Balance::Lacks(place),
            true => Balance::Uneven,
        })
    }

    /// Whether the mark's capture has every frame since its unlisted drops began, but for those that
    /// this one will send. So it is if they all came after its last frame.
    pub fn makes_up_drops(
        &self,
        settled: &Settled,
        mark: &TapMark,
        lag: i64,
    ) -> Result<bool, SliceError> {
        if self.has_only_edge_since_drops(settled, mark, lag)? {
            return Ok(true);
        }
        let is_before =
            |(time, _): &(Time, u32)| Some(time.saturating_add(NEAR / 2)) <= mark.unlisted_from;
        for (time, sum) in self.comparable(mark, lag).take_while(is_before) {
            if self.surpluses(settled, time.saturating_add_signed(lag), sum)?.contains(&0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the edge lists each of its settled frames since then. That needs no sum, so it also
    /// serves a young capture.
    fn has_only_edge_since_drops(
        &self,
        settled: &Settled,
        mark: &TapMark,
        lag: i64,
    ) -> Result<bool, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(lag);
        let Some(from) = mark.unlisted_from.map(|it| ours(it).saturating_sub(NEAR / 2)) else {
            return Ok(false);
        };
        let mut listed = HashMap::<u32, usize>::default();
        for (hash, _) in mark.edge.frames(ours(mark.tail_time)).filter(|it| from <= it.1) {
            *listed.entry(hash).or_default() += 1;
        }
        let mut strike =
            |hash| listed.get_mut(&hash).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
        let places = self.frames_before(from)?..settled.edge().end;
        let since = self.hashes_around(from..Time::MAX).take_while(|it| it.0 < places.end);
        let mut since = since.filter(|it| places.contains(&it.0) && settled.has(it.0));
        Ok(self.is_whole_in(from..ours(mark.until)) && since.all(|(_, hash)| strike(hash)))
    }

    /// The sums of a time in which neither capture is known to lack frames, oldest first.
    fn comparable(&self, mark: &TapMark, lag: i64) -> impl Iterator<Item = (Time, u32)> {
        let ours = move |time: Time| time.saturating_add_signed(lag);
        let (seam, own_from) = (ours(mark.until), mark.seam.max(mark.last_drop.unwrap_or(0)));
        // A silence of its own mirror, which the other need not have had
        let is_hole =
            |it: &&Chunk| it.tap.mark.silence.is_some() && it.outline.from < ours(mark.tail_time);
        let mut holes = self.chunks.iter().filter(|_| self.skew(mark).is_none());
        let hole_end = holes.rfind(is_hole).map_or(0, |it| it.outline.until);
        mark.sums.iter().copied().filter(move |&(time, _)| {
            own_from < time
                && mark.sample().iter().all(|anchor| anchor.time != time)
                && hole_end <= ours(time)
                && self.is_whole_in(ours(time).saturating_sub(NEAR / 2)..seam)
        })
    }

    /// What their sum since this time has beyond that of the settled frames, wherever it begins.
    fn surpluses(
        &self,
        settled: &Settled,
        from: Time,
        theirs: u32,
    ) -> Result<BTreeSet<u32>, SliceError> {
        let (start, from) = (self.frames_before(from)?, from.saturating_sub(NEAR / 2));
        let starts = self.frames_before(from)?.max(start.saturating_sub(MOST_BLURRED))
            ..self.frames_before(from.saturating_add(NEAR))?.min(start + MOST_BLURRED);
        let since = self.hashes_around(from..Time::MAX).skip_while(|it| it.0 < starts.start);
        let (end, mut sum, mut skipped) = (settled.edge().end, 0u32, vec![0]);
        for (place, hash) in since.take_while(|it| it.0 < end).filter(|it| settled.has(it.0)) {
            sum = sum.wrapping_add(hash);
            skipped.extend(starts.contains(&place).then_some(sum));
        }
        Ok(skipped.into_iter().map(|it| theirs.wrapping_sub(sum).wrapping_add(it)).collect())
    }
}
