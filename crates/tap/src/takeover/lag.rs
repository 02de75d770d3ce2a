//! Measures how much later another mirror gets a frame, by the frames of the mark's sample.

use seine_batch::SliceError;
use seine_model::Time;

use super::Window;
use crate::message::tap::{FAR, NEAR, OVERLAP, Sighting, TapMark};
use crate::sightings::Witness;

/// Either mirror can hold a frame up, so the lag is the median of so many.
const VOTES: usize = 5;

#[derive(Clone, Copy)]
pub(super) enum Lag {
    Known(i64),
    /// No frame bears it out. It may be that of an earlier capture of this port, with another clock.
    Told(i64),
    /// The capture began too late to rule out that the wire has repeated the mark's last frames.
    OrNextRound(i64),
    /// The mark's capture was young, and this one has yet to see whether its frames recur.
    Awaited,
    Unknown,
}

struct Vote {
    at: Time,
    lag: i64,
    /// Its frame may be an earlier twin of theirs, so that the lag is greater, or a later one.
    may_be_earlier: bool,
    may_be_later: bool,
}

impl Window {
    pub(super) fn lag(&self, mark: &TapMark) -> Result<Lag, SliceError> {
        let own = &self.chunks[0].tap.mark;
        let told = mark.lags.iter().find(|(port, _)| own.port == Some(*port)).map(|(_, lag)| *lag);
        let mut votes = Vec::<Vote>::new();
        for theirs in mark.sample() {
            // An old one tells of a lag that may have changed.
            if votes.len() < VOTES
                && votes.first().is_none_or(|it| it.at <= theirs.time.saturating_add(FAR))
            {
                votes.extend(self.vote(theirs, mark)?);
            }
        }
        votes.sort_by_key(|vote| vote.lag);
        let Some(&Vote { lag, .. }) = votes.get(votes.len().saturating_sub(1) / 2) else {
            return Ok(told.map_or(Lag::Unknown, Lag::Told));
        };
        let agrees = |other: i64| other.abs_diff(lag) <= NEAR;
        let agreeing = || votes.iter().filter(|vote| agrees(vote.lag));
        let may_double = agreeing().all(|vote| vote.may_be_earlier);
        let may_skip = agreeing().all(|vote| vote.may_be_later);
        Ok(match told {
            _ if !(may_double || may_skip) => Lag::Known(lag),
            Some(told) if agrees(told) => Lag::Known(lag),
            Some(told) => Lag::Told(told),
            None if may_double && self.grows && self.span.end < mark.until.saturating_add(FAR) => {
                Lag::Awaited
            }
            // A twin would have had to come just where a mirror with no lag has the frame.
            None if agrees(0) => Lag::Known(lag),
            None if may_double => Lag::Unknown,
            None => Lag::OrNextRound(lag),
        })
    }

    /// `None` unless it saw the frame just once, or both captures saw it begin to recur.
    fn vote(&self, theirs: &Sighting, mark: &TapMark) -> Result<Option<Vote>, SliceError> {
        let Sighting { hash, time: at, .. } = *theirs;
        let own = &self.chunks[0].tap.mark;
        let around = at.saturating_sub(OVERLAP)..at.saturating_add(OVERLAP);
        let mut copies = self.hashes_around(around).filter(|(_, its)| *its == hash);
        let first = copies.next().map(|(place, _)| self.time_at(place)).transpose()?.flatten();
        // Its own sample knows of frames from before the window.
        let listed = own.sample().iter().find(|it| it.hash == hash && it.time.abs_diff(at) <= FAR);
        let Some(time) = listed.map(|it| it.time).or(first) else { return Ok(None) };
        let mut ours = match listed {
            Some(it) => Witness::told(*it, own.since..self.whole_around(time).end),
            None => Witness {
                saw: Sighting { hash, time, recurs: false },
                watched: self.whole_around(time),
            },
        };
        ours.saw.recurs |= copies.next().is_some() || first > Some(time);
        let watched =
            mark.since.max(mark.last_drop.unwrap_or(0))..mark.unlisted_from.unwrap_or(mark.until);
        let theirs = Witness::told(*theirs, watched);
        let (may_be_earlier, may_be_later) =
            (!theirs.is_no_later_twin_of(&ours), !ours.is_no_later_twin_of(&theirs));
        let is_same = !(theirs.saw.recurs || ours.saw.recurs) || !(may_be_earlier || may_be_later);
        let lag = time.checked_signed_diff(at).filter(|lag| is_same && lag.unsigned_abs() <= FAR);
        Ok(lag.map(|lag| Vote { at, lag, may_be_earlier, may_be_later }))
    }

    /// How much later than any mirror it has the mark's newest sampled frame, among those that it would send.
    pub(super) fn lag_beyond(
        &self,
        mark: &TapMark,
        from: usize,
    ) -> Result<Option<i64>, SliceError> {
        let Some(theirs) = mark.sample().iter().find(|it| !it.recurs) else { return Ok(None) };
        let mut later = self.hashes_around(theirs.time.saturating_add(FAR)..Time::MAX);
        let copy = later.find(|&(place, hash)| hash == theirs.hash && place >= from);
        let time = copy.map(|(place, _)| self.time_at(place)).transpose()?.flatten();
        Ok(time
            .and_then(|time| time.checked_signed_diff(theirs.time))
            .filter(|lag| *lag > FAR as i64))
    }
}
