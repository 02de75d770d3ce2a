//! Equal frames that lie closer than two mirrors agree cannot be told apart by their times. They can be
//! counted, from a frame that came only once: the mark has the sum of the hashes from such an *anchor* on.
//!
//! The count is right if no frame has passed the anchor in one mirror only. So it takes several anchors,
//! and all must end at one place, which the times allow too.

use std::collections::BTreeMap;

use seine_batch::SliceError;
use seine_model::Time;

use super::sums::Balance;
use super::{Settled, Window};
use crate::message::tap::{NEAR, TapMark};

/// Anchors that are closer may have been held up together.
const LEAST_APART: Time = NEAR;

impl Window {
    /// `None` unless the anchors prove a place.
    pub(super) fn count(&self, mark: &TapMark, lag: i64) -> Result<Option<Settled>, SliceError> {
        let ours = |time: Time| time.saturating_add_signed(lag);
        let around = |time: Time| ours(time).saturating_sub(NEAR)..ours(time).saturating_add(NEAR);
        let (mut sums, mut times) = (BTreeMap::new(), Vec::new());
        for anchor in mark.sample().iter().filter(|it| !it.recurs) {
            let is_whole = mark.unlisted_from.is_none()
                && mark.last_drop < Some(anchor.time)
                && self.is_whole_in(around(anchor.time).start..around(mark.until).end);
            let mut its_sums =
                mark.sums.iter().filter(|(time, _)| is_whole && *time == anchor.time);
            // Frames of one time leave it open which sum is whose.
            if let (Some(&(_, sum)), None) = (its_sums.next(), its_sums.next())
                && let [copy] = self.frames_in(around(anchor.time), |it| it == anchor.hash)?[..]
            {
                sums.insert(copy.place, sum);
                times.push(anchor.time);
            }
        }
        let span = times.iter().min().zip(times.iter().max());
        let Some((&oldest, _)) = span.filter(|(oldest, newest)| **oldest + LEAST_APART <= **newest)
        else {
            return Ok(None);
        };
        let last = around(mark.tail_time);
        let ends = self.frames_before(last.start)? + 1..=self.frames_before(last.end)?;
        let (mut sum, mut target, mut found) = (0u32, None, Vec::new());
        for (place, hash) in self.hashes_around(around(oldest).start..last.end) {
            if let Some(theirs) = sums.remove(&place)
                && *target.get_or_insert(sum.wrapping_add(theirs)) != sum.wrapping_add(theirs)
            {
                return Ok(None);
            }
            sum = sum.wrapping_add(hash);
            if sums.is_empty() && target == Some(sum) && ends.contains(&(place + 1)) {
                found.push(place + 1);
            }
        }
        let [end] = found[..] else { return Ok(None) };
        // A frame that one mirror has held up since before all anchors shows only in the other sums.
        let settled = Settled::before(end);
        let balance = self.balance(&settled, mark, lag)?;
        Ok(matches!(balance, Balance::Even | Balance::Unknown).then_some(settled))
    }
}
