//! Remembers when a capture first saw a share of its frames. Another capture that saw the same
//! frames can tell by those how late its mirror is.

use std::cmp::Reverse;

use foldhash::HashMap;
use seine_model::{SECOND, Time};

use crate::message::tap::{FAR, NEAR, OVERLAP, Sighting};

/// It follows only the hashes under a limit, which it moves to keep about this many. So a busy
/// tap pays a comparison for each frame, and a rare frame among repeated ones is still found.
const MOST_FOLLOWED: usize = 4_096;
/// Another mirror's copy can be [`FAR`] away on either side, and word of it can be as late again.
const KEPT_FOR: Time = 2 * OVERLAP;
/// A sample has this many of the newest, and then one for each doubling of age from the second on.
const NEWEST_SAMPLED: usize = 3;
const LEAST_AGE: Time = SECOND / 100;

struct Seen {
    first: Time,
    last: Time,
    recurs: bool,
    /// No earlier twin can have escaped the capture.
    is_watched: bool,
}

impl Seen {
    fn sighting(&self, hash: u32) -> Option<Sighting> {
        let Self { first: time, recurs, is_watched, .. } = *self;
        (is_watched || !recurs).then_some(Sighting { hash, time, recurs })
    }
}

/// What a capture knows of a frame that another has seen.
#[derive(Debug, PartialEq)]
pub(super) enum Finding {
    /// It came so much later here, if that can be told.
    Seen(Option<i64>),
    Missing,
    /// It may yet come.
    Awaited,
    Unknown,
}

pub(super) struct Sightings {
    by_hash: HashMap<u32, Seen>,
    limit: u32,
    /// When that was last raised, and the lowest that it has lately been.
    raised_at: Time,
    low_limit: u32,
}

impl Sightings {
    pub fn new() -> Self {
        Self { by_hash: HashMap::default(), limit: u32::MAX, raised_at: 0, low_limit: u32::MAX }
    }

    /// The capture has had every frame since `whole_since`.
    pub fn note(&mut self, hashes: &[u32], times: &[Time], whole_since: Time) {
        let watched_from = whole_since.max(self.raised_at).saturating_add(OVERLAP);
        for (&hash, &time) in hashes.iter().zip(times) {
            if hash <= self.limit {
                self.sight(hash, time, watched_from <= time);
            }
        }
    }

    #[inline(never)]
    fn sight(&mut self, hash: u32, time: Time, is_watched: bool) {
        match self.by_hash.get_mut(&hash).filter(|seen| time <= seen.last + OVERLAP) {
            Some(seen) => (seen.last, seen.recurs) = (time, true),
            None => {
                self.by_hash
                    .insert(hash, Seen { first: time, last: time, recurs: false, is_watched });
            }
        }
        if self.by_hash.len() > MOST_FOLLOWED {
            self.limit /= 2;
            self.low_limit = self.low_limit.min(self.limit);
            self.by_hash.retain(|hash, _| *hash <= self.limit);
        }
    }

    pub fn shift(&mut self, shift: i64) {
        let times = self.by_hash.values_mut().flat_map(|seen| [&mut seen.first, &mut seen.last]);
        let raised_at = (self.raised_at > 0).then_some(&mut self.raised_at);
        times.chain(raised_at).for_each(|time| *time = time.saturating_add_signed(shift));
    }

    /// That of a mark at this time, newest first. It forgets what is too old, but for the newest.
    pub fn sample(&mut self, until: Time) -> Vec<Sighting> {
        let all = self.by_hash.iter().filter_map(|(hash, seen)| seen.sighting(*hash));
        let (mut sample, mut older) = (Vec::<Sighting>::new(), [None::<Sighting>; 12]);
        let recency = |it: &Sighting| (Reverse(it.time), it.hash);
        for sighting in all {
            let at = sample.partition_point(|it| recency(it) < recency(&sighting));
            sample.insert(at, sighting);
            sample.truncate(NEWEST_SAMPLED);
            let doublings = (until.saturating_sub(sighting.time) / LEAST_AGE).checked_ilog2();
            if let Some(slot) = doublings.and_then(|it| older.get_mut(it as usize)) {
                *slot = slot.filter(|it| it.hash < sighting.hash).or(Some(sighting));
            }
        }
        let is_newest = |hash: u32| sample.iter().any(|it| it.hash == hash);
        self.by_hash.retain(|hash, seen| until <= seen.last + KEPT_FOR || is_newest(*hash));
        if self.by_hash.len() < MOST_FOLLOWED / 4 && self.limit < u32::MAX {
            (self.limit, self.raised_at) = (self.limit << 1 | 1, until);
        } else if self.raised_at + KEPT_FOR < until {
            self.low_limit = self.limit;
        }
        let older = older.into_iter().flatten().filter(|it| until <= it.time + OVERLAP);
        let older = Vec::from_iter(older.filter(|it| !is_newest(it.hash)));
        sample.extend(older);
        sample
    }

    /// The capture has had every frame of the span.
    pub fn find(&self, theirs: Sighting, whole: std::ops::Range<Time>) -> Finding {
        let [from, until] = [theirs.time.saturating_sub(FAR), theirs.time.saturating_add(FAR)];
        match self.by_hash.get(&theirs.hash).filter(|it| it.first <= until && from <= it.last) {
            // A young capture has yet to see whether the two saw different rounds of a loop.
            Some(seen) if !seen.is_watched && whole.end <= until => Finding::Awaited,
            Some(seen) => {
                // The true copy of their frame may have come before this capture, and this be its twin.
                let has_watched = whole.start.saturating_add(NEAR) <= theirs.time
                    || seen.first.abs_diff(theirs.time) <= NEAR;
                let is_same = has_watched
                    && seen.recurs == theirs.recurs
                    && seen.sighting(0).is_some()
                    && from <= seen.first;
                Finding::Seen(seen.first.checked_signed_diff(theirs.time).filter(|_| is_same))
            }
            None if whole.end <= until => Finding::Awaited,
            None if theirs.hash <= self.low_limit
                && whole.start.max(whole.end.saturating_sub(KEPT_FOR)) <= from =>
            {
                Finding::Missing
            }
            None => Finding::Unknown,
        }
    }
}

#[test]
fn two_young_captures_take_no_lag_from_different_rounds_of_a_loop() {
    let (mut sightings, start) = (Sightings::new(), 100 * SECOND);
    let theirs = Sighting { hash: 7, time: start + SECOND, recurs: false };
    sightings.note(&[7], &[start + SECOND / 2], start);
    assert_eq!(sightings.find(theirs, start..start + SECOND), Finding::Awaited);
    sightings.note(&[7], &[start + 2 * SECOND], start);
    assert_eq!(sightings.find(theirs, start..start + 4 * SECOND), Finding::Seen(None));
}

#[test]
fn a_young_capture_takes_no_twin_for_a_late_copy() {
    let (mut sightings, at) = (Sightings::new(), 100 * SECOND);
    let theirs = Sighting { hash: 7, time: at - 3 * SECOND / 10, recurs: false };
    sightings.note(&[7], &[at], 0);
    let find = |began| sightings.find(theirs, began..at + 3 * SECOND);
    assert_eq!(find(at - SECOND / 10), Finding::Seen(None));
    assert_eq!(find(0), Finding::Seen(Some(300_000_000)));
}
