//! What a capture keeps of its last frames, for its marks and for the other streams.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use seine_model::{SECOND, Time};

use super::losses::Losses;
use super::sightings::{Finding, Sightings, Witness};
use crate::message::tap::{Edge, FAR, Glimpse, NEAR, Pace, Sighting, TapMark};

/// An edge has the frames of the last [`NEAR`], but no fewer or more than these.
const LEAST_IN_EDGE: usize = 32;
const MOST_IN_EDGE: usize = 65_536;
/// While no other stream is known, it takes little of the spool and the journal: one in so many of
/// a chunk's frames, within these bounds.
const LONE_SHARE: usize = 100;
const LONE_EDGE: RangeInclusive<usize> = 16..=512;
const SUMS_APART: Time = SECOND / 5;
/// So many frames are more than a port's own chatter.
const BURST: usize = 16;

pub(super) struct Trail {
    pub is_paired: bool,
    since: Time,
    until: Time,
    /// The hash and time of each frame since `edge_from`.
    edge: VecDeque<(u32, Time)>,
    edge_from: Time,
    /// What the wrapping sum of all hashes was at earlier times.
    sums: VecDeque<(Time, u32)>,
    sightings: Sightings,
    probe: Option<Sighting>,
    /// The first frame after the last pause that broke each pace.
    steady_from: [Option<Time>; 2],
}

impl Trail {
    pub fn new(since: Time) -> Self {
        Self {
            is_paired: false,
            since,
            until: since,
            edge: VecDeque::new(),
            edge_from: since,
            sums: VecDeque::new(),
            sightings: Sightings::new(),
            probe: None,
            steady_from: [None; 2],
        }
    }

    /// Takes a chunk's frames, and describes them in its mark.
    pub fn add(
        &mut self,
        hashes: &[u32],
        times: &[Time],
        lossless_since: Time,
        mark: &mut TapMark,
    ) {
        mark.silence = self.follow_pace(times, mark.until);
        self.until = mark.until;
        if let Some(&newest) = times.last() {
            self.move_edge(hashes, times, newest);
            mark.edge = Edge::new(self.edge_from..newest, self.edge.iter().copied());
        }
        self.sightings.note(hashes, times, self.since.max(lossless_since));
        let sample = self.sightings.sample(self.until);
        self.probe = sample.first().copied();
        mark.sums = self.sum_up(&sample);
        mark.sample = Some(sample);
    }

    /// The slowest pace that was broken by a silence which shows or ends in this chunk.
    fn follow_pace(&mut self, times: &[Time], until: Time) -> Option<Pace> {
        let (mut last, mut broken) = (self.edge.back().map_or(0, |(_, time)| *time), None);
        for &time in times {
            if time > last + Pace::Brisk.longest_pause() {
                broken = broken.max(self.broken_by(last..time));
                for pace in Pace::ALL.into_iter().filter(|it| time > last + it.longest_pause()) {
                    self.steady_from[pace as usize] = Some(time);
                }
            }
            last = time;
        }
        let shown = self.broken_by(last..self.until);
        broken.max(self.broken_by(last..until).filter(|pace| Some(*pace) > shown))
    }

    fn broken_by(&self, pause: Range<Time>) -> Option<Pace> {
        Pace::ALL.into_iter().rfind(|&pace| {
            pause.start + pace.least_silence() <= pause.end
                && self.kept_since(pace, pause.start).is_some()
        })
    }

    /// `last` is the newest frame.
    fn kept_since(&self, pace: Pace, last: Time) -> Option<Time> {
        self.steady_from[pace as usize].filter(|from| from + SECOND <= last)
    }

    fn move_edge(&mut self, hashes: &[u32], times: &[Time], newest: Time) {
        let lone = (times.len() / LONE_SHARE).clamp(*LONE_EDGE.start(), *LONE_EDGE.end());
        let most = if self.is_paired { MOST_IN_EDGE } else { lone };
        let recent = times.len() - times.partition_point(|time| time + NEAR < newest);
        // One more shows where the edge begins.
        let skipped = times.len().saturating_sub(recent.max(LEAST_IN_EDGE).min(most) + 1);
        self.edge_from = self.edge_from.min(times[0]);
        self.edge.extend(hashes[skipped..].iter().copied().zip(times[skipped..].iter().copied()));
        while let Some(&(_, time)) = self.edge.front()
            && (self.edge.len() > most
                || self.edge.len() > LEAST_IN_EDGE && time + NEAR < newest
                || time + FAR < newest)
        {
            self.edge.pop_front();
            self.edge_from = time + 1;
        }
    }

    /// Some begin at chunks' ends, and the others with those frames of the sample that came only once.
    fn sum_up(&mut self, sample: &[Sighting]) -> Vec<(Time, u32)> {
        self.sums.retain(|(time, _)| time + FAR + SUMS_APART > self.until);
        let since = |&(time, sum): &(Time, u32)| (time, self.sightings.sum.wrapping_sub(sum));
        let single = sample.iter().filter(|it| !it.recurs && it.time + FAR > self.until);
        let anchored = single.filter_map(|it| Some((it.time, self.sightings.sum_from(it.hash)?)));
        // A lone writer makes way as soon as it hears of a better one, so its marks need anchors too.
        let blurred = self.sums.iter().filter(|_| self.is_paired).map(since);
        let mut sums = Vec::from_iter(blurred.chain(anchored));
        sums.sort_by_key(|(time, _)| *time);
        if self.sums.back().is_none_or(|(time, _)| time + SUMS_APART <= self.until) {
            self.sums.push_back((self.until, self.sightings.sum));
        }
        sums
    }

    pub fn shift(&mut self, shift: i64) {
        let edge = self.edge.iter_mut().map(|(_, time)| time);
        let sums = self.sums.iter_mut().map(|(time, _)| time);
        let own = [&mut self.since, &mut self.until, &mut self.edge_from];
        let probe = self.probe.iter_mut().map(|probe| &mut probe.time);
        let paces = self.steady_from.iter_mut().flatten();
        for time in edge.chain(sums).chain(own).chain(probe).chain(paces) {
            *time = time.saturating_add_signed(shift);
        }
        self.sightings.shift(shift);
    }

    pub fn glimpse(&self, losses: &Losses) -> Glimpse {
        let newest = self.edge.back().map_or(self.since, |(_, time)| *time);
        let busy_since = |pace: Pace| {
            self.kept_since(pace, newest).filter(|_| self.until < newest + pace.longest_pause())
        };
        Glimpse {
            read_until: self.until,
            probe: self.probe,
            newest,
            burst_from: self.edge.iter().nth_back(BURST - 1).map(|(_, time)| *time),
            lossless_since: self.since.max(losses.lossless_since()),
            busy_since: Pace::ALL.map(busy_since),
        }
    }

    pub fn find(&self, theirs: &Witness, losses: &Losses) -> Finding {
        self.sightings.find(theirs, self.since.max(losses.lossless_since())..self.until)
    }
}
