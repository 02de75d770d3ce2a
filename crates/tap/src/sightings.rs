//! Remembers when a capture first saw a share of its frames. Another capture that saw the same
//! frames can tell by those how late its mirror is.

use std::cmp::Reverse;
use std::ops::Range;

use foldhash::HashMap;
use seine_model::{SECOND, Time};

use crate::message::tap::{FAR, OVERLAP, Sighting};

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
    /// As [`Sightings::sum`], just before it first came.
    sum_before: u32,
}

impl Seen {
    fn sighting(&self, hash: u32) -> Option<Sighting> {
        let Self { first: time, recurs, is_watched, .. } = *self;
        (is_watched || !recurs).then_some(Sighting { hash, time, recurs })
    }
}

/// A capture's first sighting of a frame, and the time in which it has had every frame.
#[derive(Clone)]
pub(super) struct Witness {
    pub saw: Sighting,
    pub watched: Range<Time>,
}

impl Witness {
    /// A capture tells of a frame that recurs only if it saw it begin.
    pub fn told(saw: Sighting, Range { start, end }: Range<Time>) -> Self {
        Self { saw, watched: if saw.recurs { 0 } else { start }..end }
    }

    /// Whether the other's frame cannot be an earlier twin of this one's. This one would have seen
    /// that too, or else the other would have seen this one's come after it.
    ///
    /// Two sightings are of one frame on the wire, and so tell a lag, only if this holds both ways.
    pub fn is_no_later_twin_of(&self, other: &Self) -> bool {
        self.watched.start.saturating_add(FAR) <= other.saw.time
            || !other.saw.recurs
                && other.watched.start <= other.saw.time
                && self.saw.time.saturating_add(FAR) <= other.watched.end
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
    /// The wrapping sum of all hashes so far.
    pub sum: u32,
}

impl Sightings {
    pub fn new() -> Self {
        Self {
            by_hash: HashMap::default(),
            limit: u32::MAX,
            raised_at: 0,
            low_limit: u32::MAX,
            sum: 0,
        }
    }

    /// The capture has had every frame since `whole_since`.
    pub fn note(&mut self, hashes: &[u32], times: &[Time], whole_since: Time) {
        let watched_from = whole_since.max(self.raised_at).saturating_add(OVERLAP);
        let mut sum = self.sum;
        for (&hash, &time) in hashes.iter().zip(times) {
            if hash <= self.limit {
                self.sight(hash, time, watched_from <= time, sum);
            }
            sum = sum.wrapping_add(hash);
        }
        self.sum = sum;
    }

    #[inline(never)]
    fn sight(&mut self, hash: u32, time: Time, is_watched: bool, sum_before: u32) {
        match self.by_hash.get_mut(&hash).filter(|seen| time <= seen.last + OVERLAP) {
            Some(seen) => (seen.last, seen.recurs) = (time, true),
            None => {
                let seen = Seen { first: time, last: time, recurs: false, is_watched, sum_before };
                self.by_hash.insert(hash, seen);
            }
        }
        if self.by_hash.len() > MOST_FOLLOWED {
            self.limit /= 2;
            self.low_limit = self.low_limit.min(self.limit);
            self.by_hash.retain(|hash, _| *hash <= self.limit);
        }
    }

    /// The wrapping sum of the hashes from a sampled frame on.
    pub fn sum_from(&self, hash: u32) -> Option<u32> {
        Some(self.sum.wrapping_sub(self.by_hash.get(&hash)?.sum_before))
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
    pub fn find(&self, theirs: &Witness, whole: Range<Time>) -> Finding {
        let Sighting { hash, time: at, .. } = theirs.saw;
        let [from, until] = [at.saturating_sub(FAR), at.saturating_add(FAR)];
        match self.by_hash.get(&hash).filter(|it| it.first <= until && from <= it.last) {
            Some(&Seen { first: time, recurs, is_watched, .. }) => {
                let start = if is_watched { 0 } else { whole.start.max(self.raised_at) };
                let ours =
                    Witness { saw: Sighting { hash, time, recurs }, watched: start..whole.end };
                if ours.is_no_later_twin_of(theirs) && theirs.is_no_later_twin_of(&ours) {
                    Finding::Seen(time.checked_signed_diff(at).filter(|_| from <= time))
                } else if whole.end <= until.max(time + OVERLAP) && !recurs && !theirs.saw.recurs {
                    Finding::Awaited
                } else {
                    Finding::Seen(None)
                }
            }
            None if whole.end <= until => Finding::Awaited,
            None if hash <= self.low_limit
                && whole.start.max(whole.end.saturating_sub(KEPT_FOR)) <= from =>
            {
                Finding::Missing
            }
            None => Finding::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT: Time = 100 * SECOND;

    /// Their frame comes at [`AT`], and they have watched for so many seconds before and after.
    fn theirs([before, after]: [Time; 2]) -> Witness {
        let saw = Sighting { hash: 7, time: AT, recurs: false };
        Witness::told(saw, AT - before * SECOND..AT + after * SECOND)
    }

    #[test]
    fn a_young_peer_gives_no_lag_from_another_round_of_a_loop() {
        for start in [AT - SECOND, 0] {
            let mut sightings = Sightings::new();
            sightings.note(&[7], &[AT - SECOND / 2], start);
            assert_eq!(sightings.find(&theirs([1, 0]), start..AT), Finding::Awaited);
            sightings.note(&[7], &[AT + SECOND], start);
            assert_eq!(
                sightings.find(&theirs([1, 3]), start..AT + 3 * SECOND),
                Finding::Seen(None)
            );
        }
    }

    #[test]
    fn a_young_capture_takes_no_twin_for_a_late_copy() {
        let find = |began, theirs| {
            let mut sightings = Sightings::new();
            sightings.note(&[7], &[AT + 3 * SECOND / 10], began);
            sightings.find(&theirs, began..AT + 5 * SECOND)
        };
        for began in [AT + SECOND / 5, AT - SECOND] {
            assert_eq!(find(began, theirs([9, 0])), Finding::Seen(None));
        }
        assert_eq!(find(0, theirs([9, 0])), Finding::Seen(Some(300_000_000)));
        // A twin would have come to them too.
        assert_eq!(find(AT - SECOND, theirs([9, 3])), Finding::Seen(Some(300_000_000)));
    }
}
