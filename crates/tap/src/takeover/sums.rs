//! A processor that stalls can give a frame to one capture long after another, so that it lies
//! beyond the edge. The mark's sums of hashes then differ from this capture's by just that frame.

use std::collections::BTreeSet;

use seine_batch::SliceError;
use seine_model::{SECOND, Time};

use super::{Settled, Window};
use crate::message::tap::{FAR, TapMark};

/// Frames this near to the start of a sum may be on either side of it.
const BLUR: Time = SECOND / 1_000;
/// With more on either side, the surpluses of two sums would meet by chance.
const MOST_BLURRED: usize = 128;

pub(super) enum Balance {
    /// The sums agree, or tell nothing.
    Even,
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
        let (seam, own_from) = (ours(mark.until), mark.seam.max(mark.last_drop.unwrap_or(0)));
        let is_comparable = |(time, _): &&(Time, u32)| {
            own_from < *time
                && mark.unlisted_from.is_none()
                && self.is_whole_in(ours(*time).saturating_sub(BLUR)..seam)
        };
        let mut oldest = mark.sums.iter().filter(is_comparable);
        let Some((older, newer)) = oldest.next().zip(oldest.next()) else {
            return Ok(Balance::Even);
        };
        // A frame that is held up across the start of one sum looks the same, but only in that one.
        let [first, second] = [older, newer].map(|it| self.surpluses(settled, ours(it.0), it.1));
        let (first, second) = (first?, second?);
        if first.contains(&0) || second.contains(&0) || first.is_disjoint(&second) {
            return Ok(Balance::Even);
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

    /// What their sum since this time has beyond that of the settled frames, wherever it begins.
    fn surpluses(
        &self,
        settled: &Settled,
        from: Time,
        theirs: u32,
    ) -> Result<BTreeSet<u32>, SliceError> {
        let (start, from) = (self.frames_before(from)?, from.saturating_sub(BLUR));
        let starts = self.frames_before(from)?.max(start.saturating_sub(MOST_BLURRED))
            ..self.frames_before(from + 2 * BLUR)?.min(start + MOST_BLURRED);
        let since = self.hashes_around(from..Time::MAX).skip_while(|it| it.0 < starts.start);
        let (end, mut sum, mut skipped) = (settled.edge().end, 0u32, vec![0]);
        for (place, hash) in since.take_while(|it| it.0 < end).filter(|it| settled.has(it.0)) {
            sum = sum.wrapping_add(hash);
            skipped.extend(starts.contains(&place).then_some(sum));
        }
        Ok(skipped.into_iter().map(|it| theirs.wrapping_sub(sum).wrapping_add(it)).collect())
    }
}
