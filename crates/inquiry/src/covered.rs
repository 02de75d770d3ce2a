//! How much of the span in question an answer rests on. Without this, "nobody" would be worthless.

use std::fmt;
use std::ops::Range;

use seine_history::{Cause, Coverage, Gap, LONGEST_WAIT, Origin, eve_timestamp};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Filter;

/// A healthy history is no further behind.
const STORED_WITHIN: Time = 60 * seine_model::SECOND;
const SHOWN_GAPS: usize = 20;
/// Further ones are only gaps.
const MOST_UNREAD: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered {
    /// The span in question. An end that was left open is the history's.
    pub asked: Range<Time>,
    /// When the history's first and last records were due.
    pub held: Range<Time>,
    /// Those that meet `asked`, each as the span of the packets that it may have cost.
    pub gaps: Vec<Gap>,
    pub unread: Vec<Unread>,
    /// The missing taps without which no later record is written.
    pub waits_for: Vec<String>,
}

/// A file that the answer needs and could not be read, or not all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// It names the file.
    pub why: String,
    /// Of its packets.
    pub span: Range<Time>,
}

impl Covered {
    pub fn new<'a>(
        filter: &Filter,
        clusters: impl Iterator<Item = (Origin, &'a Coverage)> + Clone,
    ) -> Self {
        let spans = clusters.clone().map(|(origin, coverage)| coverage.span(origin.shards));
        let mut spans = Vec::from_iter(spans.filter(|span| !span.is_empty()));
        spans.sort_by_key(|span| span.start);
        let mut held = spans.first().cloned().unwrap_or_default();
        let mut gaps = Vec::from_iter(clusters.flat_map(|(origin, it)| it.all_gaps(origin.shards)));
        for span in spans {
            gaps.push(Gap::of(held.end..span.start, Cause::NotRecorded));
            held.end = held.end.max(span.end);
        }
        let start = filter.since.unwrap_or(held.start.min(filter.until.unwrap_or(Time::MAX)));
        let asked = start..filter.until.unwrap_or(held.end).max(start);
        let mut covered = Self { asked, held, ..Self::default() };
        for mut gap in gaps.into_iter().filter(|gap| !gap.span.is_empty()) {
            if matches!(gap.cause, Cause::GivenUp | Cause::NotRecorded | Cause::Damaged) {
                gap.span.start = gap.span.start.saturating_sub(LONGEST_WAIT);
            }
            covered.add_gap(gap);
        }
        covered
    }

    /// For a question with no end. A history that is far behind the detector must not pass for whole.
    pub fn reach_for(&mut self, present: Time) {
        if !self.waits_for.is_empty() || present > self.held.end.saturating_add(STORED_WITHIN) {
            self.asked.end = self.asked.end.max(present);
        }
    }

    /// For an answer that was cut to a part of its span.
    pub fn narrow(&mut self, span: Range<Time>) {
        let start = self.asked.start.max(span.start);
        self.asked = start..self.asked.end.min(span.end).max(start);
        std::mem::take(&mut self.gaps).into_iter().for_each(|gap| self.add_gap(gap));
    }

    fn add_gap(&mut self, gap: Gap) {
        let span = gap.span.start.max(self.asked.start)..gap.span.end.min(self.asked.end);
        Gap { span, ..gap }.add_to(&mut self.gaps);
    }

    pub fn add_unread(&mut self, unread: Unread) {
        self.add_gap(Gap::of(unread.span.clone(), Cause::Damaged));
        if self.unread.len() < MOST_UNREAD && !self.unread.contains(&unread) {
            self.unread.push(unread);
        }
    }

    /// Of the span in question, what the history reaches and no gap touches, from 0 to 1.
    pub fn share(&self) -> f64 {
        let Range { start: mut at, end } = self.reached();
        let mut gaps = Vec::from_iter(self.gaps.iter().map(|gap| &gap.span));
        gaps.sort_by_key(|span| span.start);
        let mut whole = 0;
        for gap in gaps {
            whole += gap.start.min(end).saturating_sub(at);
            at = at.max(gap.end);
        }
        (whole + end.saturating_sub(at)) as f64 / (self.asked.end - self.asked.start).max(1) as f64
    }

    fn reached(&self) -> Range<Time> {
        self.asked.start.max(self.held.start)..self.asked.end.min(self.held.end)
    }

    /// Never rounded up to all, or down to nothing.
    fn percent(&self) -> String {
        match self.share() {
            share @ (0.0 | 1.0) => format!("{}%", share * 100.0),
            share if share < 1e-4 => "under 0.01%".into(),
            share => format!("{:.2}%", (share * 1e4).floor() / 100.0),
        }
    }
}

pub fn explain(gap: &Gap) -> String {
    match (gap.cause, gap.tap.as_str()) {
        (Cause::GivenUp, _) => format!("up to {} records found no archiver", gap.records),
        (Cause::NotRecorded, _) => "the history was off, or went to another archive".into(),
        (Cause::LostFrames, "") => "frames were refused or lost".into(),
        (Cause::LostFrames, tap) => format!("frames of {tap:?} were refused or lost"),
        (Cause::NoInput, _) => "no frame came on any tap".into(),
        (Cause::Unmeasured, _) => "some packets add no bytes and no names".into(),
        (Cause::Repeated, _) => {
            "some packets were read again after a restore, and may count twice".into()
        }
        (Cause::Damaged, _) => "a file of the archive could not be read".into(),
    }
}

fn shown(time: Time) -> String {
    eve_timestamp(time).replace('T', " ").split('.').take(1).collect()
}

/// A line, and an indented one for each thing that is missing.
impl fmt::Display for Covered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { asked, held, gaps, unread, waits_for } = self;
        let span = |span: &Range<Time>| format!("{} to {}", shown(span.start), shown(span.end));
        if held.is_empty() {
            write!(f, "Coverage: none, since the history holds no span yet.")?;
        } else {
            write!(f, "Coverage: {} of {} UTC.", self.percent(), span(asked))?;
            if asked.start < held.start || asked.end <= held.start {
                write!(f, "\n  The history begins at {}.", shown(held.start))?;
            }
            if asked.end.saturating_add(LONGEST_WAIT) > held.end {
                let late = "flows that were open then may show up to 5 minutes later";
                write!(f, "\n  The history has reached {}; {late}.", shown(held.end))?;
            }
        }
        if !waits_for.is_empty() && asked.end > held.end {
            write!(f, "\n  Later records wait for a missing tap: {waits_for:?}.")?;
        }
        let mut longest = Vec::from_iter(gaps);
        longest.sort_by_key(|gap| std::cmp::Reverse(gap.span.end - gap.span.start));
        longest.truncate(SHOWN_GAPS);
        longest.sort_by_key(|gap| gap.span.start);
        for gap in &longest {
            write!(f, "\n  Gap from {}: {}.", span(&gap.span), explain(gap))?;
        }
        if gaps.len() > longest.len() {
            write!(f, "\n  Shorter gaps: {}.", gaps.len() - longest.len())?;
        }
        unread.iter().take(SHOWN_GAPS).try_for_each(|it| write!(f, "\n  Not read: {}", it.why))?;
        if unread.len() > SHOWN_GAPS {
            write!(f, "\n  Other files that were not read: {}.", unread.len() - SHOWN_GAPS)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use expect_test::expect;

    use seine_model::HOUR;

    use super::*;

    fn covered(since: Option<Time>, until: Option<Time>) -> Covered {
        let of = |span, gaps| Coverage { shards: [(0, span)].into(), gaps, ..Coverage::default() };
        let lost = Gap { tap: "east".into(), ..Gap::of(3 * HOUR..4 * HOUR, Cause::LostFrames) };
        let clusters = [of(2 * HOUR..6 * HOUR, vec![lost]), of(7 * HOUR..12 * HOUR, vec![])];
        let origin = Origin { cluster: 1, shards: 1 };
        let filter = Filter { since, until, ..Filter::default() };
        Covered::new(&filter, clusters.iter().map(|coverage| (origin, coverage)))
    }

    #[test]
    fn an_answer_names_all_that_its_span_lacks() {
        let mut all = covered(Some(0), None);
        all.add_unread(Unread { why: "a.parquet is missing".into(), span: 8 * HOUR..9 * HOUR });
        expect![[r#"
            Coverage: 57.63% of 1970-01-01 00:00:00 to 1970-01-01 12:00:00 UTC.
              The history begins at 1970-01-01 02:00:00.
              The history has reached 1970-01-01 12:00:00; flows that were open then may show up to 5 minutes later.
              Gap from 1970-01-01 03:00:00 to 1970-01-01 04:00:00: frames of "east" were refused or lost.
              Gap from 1970-01-01 05:55:00 to 1970-01-01 07:00:00: the history was off, or went to another archive.
              Gap from 1970-01-01 08:00:00 to 1970-01-01 09:00:00: a file of the archive could not be read.
              Not read: a.parquet is missing"#]].assert_eq(&all.to_string());
    }

    #[test]
    fn a_span_beside_the_gaps_is_whole_and_one_beside_the_history_is_not() {
        let share =
            |hours: Range<Time>| covered(Some(hours.start * HOUR), Some(hours.end * HOUR)).share();
        assert_eq!(
            [2..3, 2..4, 8..9, 0..1, 11..13, 20..21].map(share),
            [1.0, 0.5, 1.0, 0.0, 0.5, 0.0]
        );
        assert_eq!(covered(Some(20 * HOUR), None).share(), 0.0);
        assert_eq!(covered(None, Some(HOUR)).share(), 0.0);
    }
}
