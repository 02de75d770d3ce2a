//! Finds out that a mirror has stopped with its link up, by the frames that another copy of it has.
//!
//! Either copy can be the later one, so proof takes over 5 s. By then time would have passed those
//! frames. So a writer that is in doubt sends nothing, and the other takes over as from any that stalls.

use std::collections::VecDeque;

use seine_model::{SECOND, Time};

use crate::message::tap::{FAR, Traffic, Volume};

const SAMPLE_EVERY: Time = SECOND / 10;
const SAMPLES_KEPT: usize = 128;
/// A port has a few frames of its own, so the other must have had more than this, and so many times as many.
const CHATTER: u64 = 16;
/// Long enough for a takeover.
const DOUBT_LASTS: Time = 4 * SECOND;

#[derive(Default)]
pub(super) struct Deafness {
    /// The frames that had come by each time, since its link has been up.
    samples: VecDeque<(Time, u64)>,
    frames: u64,
    /// What another copy has had while this one was silent, until the last of that comes here too.
    doubt: Option<Traffic>,
    /// Until a frame comes, or another copy says otherwise.
    is_deaf: bool,
}

impl Deafness {
    /// The time from which it may lack frames.
    pub fn doubt(&self) -> Option<Time> {
        self.doubt.filter(|_| !self.is_deaf).map(|it| it.newest.from)
    }

    pub fn is_deaf(&self) -> bool {
        self.is_deaf
    }

    /// So many frames have come before this time.
    pub fn note(
        &mut self,
        (time, frames): (Time, u64),
        has_seen: impl Fn(u32) -> bool,
        copies: impl Iterator<Item = Traffic> + Clone,
    ) {
        if self.samples.back().is_none_or(|(at, _)| at + SAMPLE_EVERY <= time) {
            self.samples.push_back((time, frames));
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLES_KEPT));
        }
        let is_still = std::mem::replace(&mut self.frames, frames) == frames;
        let verdicts = copies.clone().filter_map(|it| self.lacks(it.older, FAR, time));
        self.is_deaf = verdicts.max().unwrap_or(self.is_deaf && is_still);
        let news = copies.filter(|it| self.lacks(it.newest, 0, time) == Some(true));
        let is_open = |it: &Traffic| {
            time < it.newest.until.saturating_add(DOUBT_LASTS) && !has_seen(it.last_hash)
        };
        self.doubt = self.doubt.into_iter().chain(news).find(is_open);
    }

    /// Whether it has had next to none of these frames, give or take `margin`, if that can be told.
    fn lacks(&self, theirs: Volume, margin: Time, time: Time) -> Option<bool> {
        let from = (theirs.frames > CHATTER).then(|| theirs.from.saturating_sub(margin))?;
        let lacks = self.frames.saturating_sub(self.sample_by(from)?.1) < theirs.frames / CHATTER;
        (!lacks || theirs.until.saturating_add(margin) <= time).then_some(lacks)
    }

    pub fn traffic(&self, last_hash: u32) -> Option<Traffic> {
        let time = self.samples.back()?.0;
        let newest = self.volume(time, SECOND / 2)?;
        let older = self.volume(time.saturating_sub(FAR), SECOND).unwrap_or_default();
        Some(Traffic { newest, last_hash, older, sample: None })
    }

    fn volume(&self, until: Time, span: Time) -> Option<Volume> {
        let (until, by_then) = self.sample_by(until)?;
        let (from, before) = self.sample_by(until.saturating_sub(span))?;
        Some(Volume { from, until, frames: by_then.saturating_sub(before) })
    }

    fn sample_by(&self, time: Time) -> Option<(Time, u64)> {
        self.samples.iter().rfind(|(at, _)| *at <= time).copied()
    }
}

#[test]
fn only_a_mirror_that_lacks_most_frames_of_another_is_deaf() {
    let bursts: fn(Time) -> u64 = |tenth| tenth / 100 * 500;
    let late: fn(Time) -> u64 = |tenth| tenth.saturating_sub(20) / 100 * 500;
    let steady: fn(Time) -> u64 = |tenth| tenth * 50;
    let stopped: fn(Time) -> u64 = |tenth| tenth.min(100) * 50 + tenth / 20;
    let chatter: fn(Time) -> u64 = |tenth| tenth / 20 * 5;
    // For each mirror, the seconds in which it is first in doubt and first deaf.
    let found = [[bursts, late], [chatter, |_| 0], [steady, stopped]].map(|wires| {
        let (mut both, mut found) = ([(); 2].map(|()| Deafness::default()), [[None; 2]; 2]);
        for (tenth, it) in (0..400).flat_map(|tenth| [(tenth, 0), (tenth, 1)]) {
            let (frames, theirs) = (wires[it](tenth), wires[1 - it](tenth));
            let copy = both[1 - it].traffic(theirs as u32).into_iter();
            both[it].note((tenth * SECOND / 10, frames), |nth| u64::from(nth) <= frames, copy);
            for (first, is) in
                found[it].iter_mut().zip([both[it].doubt().is_some(), both[it].is_deaf])
            {
                *first = first.or(is.then_some(tenth / 10));
            }
        }
        found
    });
    let sound = [None; 2];
    assert_eq!(found, [[sound, [Some(10), None]], [sound; 2], [sound, [Some(10), Some(15)]]]);
}
