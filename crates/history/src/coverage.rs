use std::collections::BTreeMap;
use std::ops::Range;

use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::{Mark, Packed, Record};

/// Like gaps that are closer than this are listed as one.
const JOINED_WITHIN: Time = SECOND;
/// A silence of all taps that is shorter is no gap.
const LEAST_SILENCE: Time = 60 * SECOND;
/// Beyond so many, the closest are joined.
const MOST_GAPS: usize = 4096;

/// All of one shard's records that were due in a span of packet time, but for those that its gaps name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub shard: u16,
    pub span: Range<Time>,
    pub records: Packed,
    pub gaps: Vec<Gap>,
    /// When the shard had packets, but for short silences.
    pub heard: Vec<Range<Time>>,
    /// As in the [`Milestone`] at its end.
    pub made: u64,
}

/// A time at which a shard's records were cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub time: Time,
    /// The records that were due before it, since the history was last turned on. A replay cuts at other times,
    /// but counts the same.
    pub made: u64,
}

impl Delivery {
    /// Its gaps, without the records that were due before that.
    pub fn gaps_after(&self, known: Milestone) -> impl Iterator<Item = Gap> {
        let is_within = known.time > self.span.start;
        let mut left = if is_within { self.made.saturating_sub(known.made) } else { u64::MAX };
        self.gaps.iter().rev().filter_map(move |gap| {
            // A tap may tell only later that it was away.
            let from = if gap.cause == Cause::LostFrames { 0 } else { known.time };
            let (span, records) = (gap.span.start.max(from)..gap.span.end, gap.records.min(left));
            left -= records;
            (!span.is_empty() && (records > 0 || gap.records == 0)).then(|| Gap {
                span,
                records,
                ..gap.clone()
            })
        })
    }
}

/// A span in which the history may lack something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub span: Range<Time>,
    pub cause: Cause,
    /// The one that it concerns, or `""` for all.
    pub tap: String,
    /// So many were given up. Other causes have no count.
    pub records: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// No archiver took the records that were due then. They have packets from up to
    /// [`LONGEST_WAIT`](crate::LONGEST_WAIT) before.
    GivenUp,
    /// The history was off, or those records went to another archive.
    NotRecorded,
    /// Frames of that time were refused or lost, or a tap was away.
    LostFrames,
    /// No frame came on any tap.
    NoInput,
    /// The archive had those records, and has lost them.
    Damaged,
    /// Some frames were spooled before their ingress knew of the history, so they add no bytes and no names.
    Unmeasured,
    /// They were read again after a restore, and gave other records, which are kept beside the first.
    Repeated,
}

/// What an archive has of one cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// For each shard that has delivered: from its first delivery's start to its last one's end.
    pub shards: BTreeMap<u16, Range<Time>>,
    /// Of all shards together, by cause, tap and time. Those of no input are only in [`Self::all_gaps`].
    pub gaps: Vec<Gap>,
    /// When any shard had packets.
    #[serde(default)]
    pub heard: Vec<Range<Time>>,
    /// As in each shard's last [`Milestone`].
    #[serde(default)]
    pub made: BTreeMap<u16, u64>,
}

impl Coverage {
    /// Takes in the part of a delivery that is new, and gives its records.
    pub fn admit<'a>(&mut self, new: &'a Delivery) -> impl Iterator<Item = Record<'a>> + use<'a> {
        self.admit_marked(new).map(|(record, _)| record)
    }

    pub fn admit_marked<'a>(
        &mut self,
        new: &'a Delivery,
    ) -> impl Iterator<Item = (Record<'a>, Mark<'a>)> + use<'a> {
        let Range { start, end } = new.span;
        self.shards.entry(new.shard).or_insert(start..start);
        let known @ Milestone { time: from, .. } = self.milestone(new.shard);
        self.reach(new.shard, Milestone { time: end, made: new.made });
        self.add_gap(Gap::of(from..start, Cause::NotRecorded));
        new.gaps_after(known).for_each(|gap| self.add_gap(gap));
        new.heard.iter().for_each(|span| self.hear(span.clone()));
        new.records.marked().take_while(move |_| from < end).filter(move |it| it.0.due >= from)
    }

    /// That shard's records that were due before this are all in.
    pub fn progress(&self, shard: u16) -> Option<Time> {
        self.shards.get(&shard).map(|span| span.end)
    }

    pub fn milestone(&self, shard: u16) -> Milestone {
        let made = self.made.get(&shard).copied().unwrap_or(0);
        Milestone { time: self.progress(shard).unwrap_or(0), made }
    }

    fn reach(&mut self, shard: u16, Milestone { time, made }: Milestone) {
        if let Some(known) = self.shards.get_mut(&shard).filter(|known| known.end < time) {
            known.end = time;
            self.made.insert(shard, made);
        }
    }

    /// Takes in what the same archive covered at another time.
    pub fn learn(&mut self, other: Self) {
        for (&shard, span) in &other.shards {
            self.shards.entry(shard).or_insert(span.start..span.start);
            self.reach(shard, other.milestone(shard));
        }
        // Gaps only grow, so the wider of two has counted the other's records.
        for gap in other.gaps {
            if !self.gaps.iter().any(|known| known.holds(&gap)) {
                self.gaps.retain(|known| !gap.holds(known));
                self.add_gap(gap);
            }
        }
        other.heard.into_iter().for_each(|span| self.hear(span));
    }

    /// None of its records was due later.
    pub fn furthest(&self) -> Time {
        self.shards.values().map(|span| span.end).max().unwrap_or(0)
    }

    pub fn given_up(&self) -> u64 {
        self.gaps.iter().map(|gap| gap.records).sum()
    }

    /// The span that all of so many shards have delivered, from the first packet on. It may be empty.
    pub fn span(&self, shards: u16) -> Range<Time> {
        let starts = self.shards.values().chain(self.heard.first()).map(|span| span.start);
        let start = starts.max().unwrap_or(0);
        let end = (0..shards).map(|shard| self.progress(shard).unwrap_or(0)).min();
        start..end.unwrap_or(0).max(start)
    }

    /// With the silences within its span.
    pub fn all_gaps(&self, shards: u16) -> Vec<Gap> {
        let span = self.span(shards);
        let next_starts = self.heard.iter().skip(1).map(|it| it.start).chain([span.end]);
        let silences = self.heard.iter().zip(next_starts).filter_map(|(heard, next)| {
            let silence = heard.end.max(span.start)..next.min(span.end);
            (silence.end.saturating_sub(heard.end) > LEAST_SILENCE && !silence.is_empty())
                .then(|| Gap::of(silence, Cause::NoInput))
        });
        self.gaps.iter().cloned().chain(silences).collect()
    }

    pub fn hear(&mut self, span: Range<Time>) {
        add_heard(&mut self.heard, span);
    }

    pub fn add_gap(&mut self, gap: Gap) {
        gap.add_to(&mut self.gaps);
    }

    /// After the records before this time have been deleted.
    pub fn forget_before(&mut self, time: Time) {
        self.gaps.retain(|gap| gap.span.end > time);
        let past = self.heard.partition_point(|span| span.end <= time);
        self.heard.drain(..past.saturating_sub(1));
        for span in self.shards.values_mut() {
            span.start = span.start.max(time).min(span.end);
        }
    }
}

/// Keeps a list in order and within its bound.
pub(crate) fn add_heard(heard: &mut Vec<Range<Time>>, mut new: Range<Time>) {
    let reach = |span: &Range<Time>| span.end.saturating_add(LEAST_SILENCE);
    let first = heard.partition_point(|it| reach(it) < new.start);
    let end = heard.partition_point(|it| it.start <= reach(&new));
    for joined in heard.drain(first..end.max(first)) {
        new = new.start.min(joined.start)..new.end.max(joined.end);
    }
    heard.insert(first, new);
    if heard.len() > MOST_GAPS
        && let Some(at) = (1..heard.len()).min_by_key(|&at| heard[at].start - heard[at - 1].end)
    {
        heard[at - 1].end = heard.remove(at).end;
    }
}

impl Gap {
    pub fn of(span: Range<Time>, cause: Cause) -> Self {
        Self { span, cause, tap: String::new(), records: 0 }
    }

    fn kind(&self) -> (Cause, &str) {
        (self.cause, &self.tap)
    }

    fn holds(&self, other: &Self) -> bool {
        let spans_it = self.span.start <= other.span.start && other.span.end <= self.span.end;
        self.kind() == other.kind() && spans_it && self.records >= other.records
    }

    fn absorb(&mut self, other: Self) {
        self.span = self.span.start.min(other.span.start)..self.span.end.max(other.span.end);
        self.records += other.records;
    }

    /// Keeps a list in order and within its bound. Its gaps only ever grow.
    pub fn add_to(mut self, gaps: &mut Vec<Self>) {
        if self.span.is_empty() {
            return;
        }
        let reach = |gap: &Self| gap.span.end.saturating_add(JOINED_WITHIN);
        let at = gaps.partition_point(|it| (it.kind(), reach(it)) < (self.kind(), self.span.start));
        while gaps
            .get(at)
            .is_some_and(|it| it.kind() == self.kind() && it.span.start <= reach(&self))
        {
            self.absorb(gaps.remove(at));
        }
        gaps.insert(at, self);
        if gaps.len() > MOST_GAPS {
            let alike = (1..gaps.len()).filter(|&at| gaps[at - 1].kind() == gaps[at].kind());
            if let Some(at) = alike.min_by_key(|&at| gaps[at].span.start - gaps[at - 1].span.end) {
                let later = gaps.remove(at);
                gaps[at - 1].absorb(later);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backlog, Packer};

    /// With a record in each second.
    fn delivery(shard: u16, seconds: Range<Time>) -> Delivery {
        let mut packer = Packer::default();
        for due in seconds.clone().map(|second| second * SECOND) {
            packer.push(&Record { start: due, end: due, due, ..Record::default() });
        }
        let span = seconds.start * SECOND..seconds.end * SECOND;
        Delivery { shard, span, records: packer.finish(), ..Delivery::default() }
    }

    #[test]
    fn each_record_is_admitted_once_and_a_hole_is_a_gap() {
        let mut coverage = Coverage::default();
        let admitted = [1..3, 1..3, 2..5, 0..2, 7..8].map(|seconds| {
            coverage.admit(&delivery(0, seconds)).map(|it| it.due / SECOND).collect::<Vec<_>>()
        });
        assert_eq!(admitted, [vec![1, 2], vec![], vec![3, 4], vec![], vec![7]]);
        assert_eq!(coverage.gaps, [Gap::of(5 * SECOND..7 * SECOND, Cause::NotRecorded)]);
        assert!(coverage.span(2).is_empty());
        assert_eq!(coverage.admit(&delivery(1, 2..6)).count(), 4);
        assert_eq!(coverage.span(2), 2 * SECOND..6 * SECOND);
    }

    #[test]
    fn it_begins_with_the_first_packet_and_lists_what_no_shard_has_heard() {
        let mut coverage = Coverage::default();
        for (shard, heard) in [(0, [50..60, 400..500]), (1, [100..200, 700..701])] {
            let heard = heard.map(|it| it.start * SECOND..it.end * SECOND).into();
            _ = coverage.admit(&Delivery { heard, ..delivery(shard, 0..702) });
        }
        assert_eq!(coverage.span(2), 50 * SECOND..702 * SECOND);
        let silence = |from, until| Gap::of(from * SECOND..until * SECOND, Cause::NoInput);
        assert_eq!(coverage.all_gaps(2), [silence(200, 400), silence(500, 700)]);
    }

    /// A shard that has a record in each second, and has cut them at these.
    fn backlog(cuts: &[Time]) -> Backlog {
        let mut backlog = Backlog::default();
        for (&from, &until) in [0].iter().chain(cuts).zip(cuts) {
            delivery(0, from..until).records.iter().for_each(|record| backlog.push(&record));
            backlog.pass(until * SECOND);
            backlog.close();
        }
        backlog
    }

    fn admit_all(coverage: &mut Coverage, backlog: &Backlog) -> usize {
        backlog.deliveries_after(0).map(|it| coverage.admit(it).count()).sum()
    }

    #[test]
    fn a_record_is_counted_as_given_up_once_and_only_if_it_is_not_stored() {
        let (mut coverage, mut replay) = (Coverage::default(), backlog(&[2, 5, 7, 9]));
        assert_eq!(admit_all(&mut coverage, &backlog(&[3])), 3);
        replay.give_up_until(5 * SECOND);
        assert_eq!(replay.given_up(), 5, "it has yet to hear what is stored");
        _ = coverage.admit(replay.deliveries_after(0).next().unwrap());
        let earlier = coverage.clone();
        replay.give_up_until(7 * SECOND);
        replay.acknowledge(coverage.milestone(0));
        assert_eq!([coverage.given_up(), replay.given_up()], [2, 2]);
        assert_eq!(admit_all(&mut coverage, &replay), 2);
        let gap = Gap { records: 4, ..Gap::of(3 * SECOND..7 * SECOND, Cause::GivenUp) };
        assert_eq!(coverage.gaps, [gap]);
        for [mut one, other] in
            [[&earlier, &coverage], [&coverage, &earlier]].map(|it| it.map(Clone::clone))
        {
            one.learn(other);
            assert_eq!(one, coverage);
        }
    }

    #[test]
    fn like_gaps_are_joined_and_none_is_forgotten() {
        let mut gaps = Vec::new();
        let gap = |from: Time| Gap {
            records: 1,
            ..Gap::of(from * SECOND..(from + 1) * SECOND, Cause::GivenUp)
        };
        [4, 0, 2].into_iter().for_each(|from| gap(from).add_to(&mut gaps));
        assert_eq!(gaps, [Gap { records: 3, ..Gap::of(0..5 * SECOND, Cause::GivenUp) }]);
        (1..5000).for_each(|nth| gap(10 * nth).add_to(&mut gaps));
        assert_eq!(gaps.len(), MOST_GAPS);
        assert_eq!(gaps.iter().map(|gap| gap.records).sum::<u64>(), 5002);
    }
}
