//! Measures how much later another mirror gets a frame, by the frames of the mark's sample.

use seine_batch::SliceError;
use seine_model::Time;

use super::Window;
use crate::message::tap::{FAR, NEAR, OVERLAP, Sighting, TapMark};

/// Either mirror can hold a frame up, so the lag is the median of so many.
const VOTES: usize = 5;

pub(super) enum Lag {
    Known(i64),
    /// The capture began too late to rule out that the wire has repeated the mark's last frames.
    OrNextRound(i64),
    /// Two young captures have yet to see whether their frames recur.
    Awaited,
    Unknown,
}

struct Vote {
    at: Time,
    lag: i64,
    /// It saw all the time in which the frame's true copy can lie.
    is_sure: bool,
}

impl Window {
    pub(super) fn lag(&self, mark: &TapMark) -> Result<Lag, SliceError> {
        let own = &self.chunks[0].tap.mark;
        let told = mark.lags.iter().find(|(port, _)| own.port == Some(*port)).map(|(_, lag)| *lag);
        let mut votes = Vec::<Vote>::new();
        for theirs in mark.sample() {
            // An old one tells of a lag that may have changed.
            if votes.len() < VOTES && votes.first().is_none_or(|it| it.at <= theirs.time + FAR) {
                votes.extend(self.vote(theirs, mark)?);
            }
        }
        votes.sort_by_key(|vote| vote.lag);
        let Some(&Vote { lag, .. }) = votes.get(votes.len().saturating_sub(1) / 2) else {
            return Ok(told.map_or(Lag::Unknown, Lag::Known));
        };
        let agrees = |other: i64| other.abs_diff(lag) <= NEAR;
        let is_young =
            (self.span.end - self.span.start).max(mark.until.saturating_sub(mark.since)) < FAR;
        Ok(match told {
            _ if votes.iter().any(|vote| vote.is_sure && agrees(vote.lag)) => Lag::Known(lag),
            Some(told) => Lag::Known(if agrees(told) { lag } else { told }),
            None if is_young && self.grows => Lag::Awaited,
            None if agrees(0) => Lag::Known(lag),
            None => Lag::OrNextRound(lag),
        })
    }

    /// `None` unless it saw the frame just once, or both captures saw it begin to recur.
    fn vote(&self, theirs: &Sighting, mark: &TapMark) -> Result<Option<Vote>, SliceError> {
        let Sighting { hash, time: at, recurs } = *theirs;
        let (own, earliest) = (&self.chunks[0].tap.mark, at.saturating_sub(FAR));
        let around = at.saturating_sub(OVERLAP)..at.saturating_add(OVERLAP);
        let mut copies = self.hashes_around(around).filter(|(_, its)| *its == hash);
        let first = copies.next().map(|(place, _)| self.time_at(place)).transpose()?.flatten();
        // Its own sample knows of frames from before the window.
        let listed = own.sample().iter().find(|it| it.hash == hash && it.time.abs_diff(at) <= FAR);
        let (time, is_sure, recurs_here) = match (listed, first) {
            (Some(it), _) => (it.time, it.recurs || own.since <= earliest, it.recurs),
            (None, Some(time)) => (time, self.is_whole_in(earliest..time), copies.next().is_some()),
            (None, None) => return Ok(None),
        };
        let they_watched = recurs || mark.since.max(mark.last_drop.unwrap_or(0)) + FAR <= time;
        let is_same = !(recurs || recurs_here) || is_sure && they_watched;
        let lag = time.checked_signed_diff(at).filter(|lag| is_same && lag.unsigned_abs() <= FAR);
        Ok(lag.map(|lag| Vote { at, lag, is_sure }))
    }
}
