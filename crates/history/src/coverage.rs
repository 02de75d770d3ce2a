use std::collections::BTreeMap;
use std::ops::Range;

use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::{Packed, Record};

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
}

/// A span in which the history may lack something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub span: Range<Time>,
    pub cause: Cause,
    /// The one that it concerns, or `""` for all.
    pub tap: String,
    /// At most so many were given up. Other causes have no count.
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
}

impl Coverage {
    /// Takes in the part of a delivery that is new, and gives its records.
    pub fn admit<'a>(&mut self, new: &'a Delivery) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let Range { start, end } = new.span;
        let known = self.shards.entry(new.shard).or_insert(start..start);
        let from = known.end;
        known.end = from.max(end);
        self.add_gap(Gap::of(from..start, Cause::NotRecorded));
        for gap in &new.gaps {
            self.add_gap(Gap { span: gap.span.start.max(from)..gap.span.end, ..gap.clone() });
        }
        new.heard.iter().for_each(|span| self.hear(span.clone()));
        let records = (from < end).then(|| new.records.iter());
        records.into_iter().flatten().filter(move |record| record.due >= from)
    }

    /// That shard's records that were due before this are all in.
    pub fn progress(&self, shard: u16) -> Option<Time> {
        self.shards.get(&shard).map(|span| span.end)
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
    use crate::Packer;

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
