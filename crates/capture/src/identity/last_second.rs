//! The frames of a source's last second, which another file could bring again.
//!
//! A source takes frames up to a second behind its latest time. In input that is not known to
//! continue it, such a frame counts only if this record proves it new. Stamps here are microseconds.

use std::collections::VecDeque;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::{BurstDigests, Digests, micros};
use crate::MAX_STEP_BACK;

/// How many frames are remembered of the present file, and of those before it: a full second of
/// 10 Gbit/s in large frames.
const REMEMBERED_FRAMES: usize = 1 << 20;
/// Frames are forgotten a span at a time, and a span ends with either of these.
const SPAN_FRAMES: usize = 4_096;
const SPAN_MICROS: u64 = 125_000;
/// Of a file that goes on, no more frames than this are told at once. More would slow bulk input.
const TOLD_FRAMES: usize = 16_384;

/// Frames that came one after another.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    earliest: u64,
    latest: u64,
    /// Sorted, once their file is an earlier one.
    #[serde(with = "words")]
    digests: Vec<u64>,
}

/// Each replica of a journal reads every digest, and random numbers make slow and long varints.
mod words {
    use serde::de::{Deserializer, Error, SeqAccess, Visitor};

    pub fn serialize<S: serde::Serializer>(words: &[u64], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(Vec::from_iter(words.iter().map(|it| it.to_le_bytes())).as_flattened())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<u64>, D::Error> {
        from.deserialize_bytes(Words)
    }

    struct Words;

    impl<'a> Visitor<'a> for Words {
        type Value = Vec<u64>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("words of 8 bytes")
        }

        fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
            match bytes.as_chunks() {
                (words, []) => Ok(words.iter().copied().map(u64::from_le_bytes).collect()),
                _ => Err(E::invalid_length(bytes.len(), &self)),
            }
        }

        /// Up to format 7 they were numbers.
        fn visit_seq<A: SeqAccess<'a>>(self, mut words: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| words.next_element().transpose()).collect()
        }
    }
}

impl Span {
    /// Frames of one stamp stay together, so that a search has few spans to look in.
    #[inline(always)]
    fn takes(&self, stamp: u64) -> bool {
        let most = if stamp == self.latest { REMEMBERED_FRAMES } else { SPAN_FRAMES };
        self.digests.len() < most && stamp.saturating_sub(self.earliest) < SPAN_MICROS
    }
}

/// The last frames of some files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    spans: VecDeque<Span>,
    /// It lacks no frame that is stamped at or after this.
    whole_from: u64,
    /// How many frames were added since [`Self::take_untold`].
    #[serde(skip)]
    untold: usize,
}

impl Tail {
    /// Of frames that are not known, but for the latest time.
    pub fn unknown(latest: Option<Time>) -> Self {
        Self { whole_from: after(latest), ..Self::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, Digests { coarse, micros: stamp, .. }: Digests) {
        self.untold += 1;
        match self.spans.back_mut() {
            Some(span) if span.takes(stamp) => {
                (span.earliest, span.latest) = (span.earliest.min(stamp), span.latest.max(stamp));
                span.digests.push(coarse);
            }
            _ => self.begin_span(stamp, coarse),
        }
    }

    /// As [`Self::add`] for each. Their stamps must not descend.
    pub fn add_burst(&mut self, burst: &BurstDigests) {
        let (digests, stamps) = (&burst.coarse[..burst.len], &burst.micros[..burst.len]);
        match (self.spans.back_mut(), stamps.first().zip(stamps.last())) {
            (Some(span), Some((&first, &last)))
                if span.digests.len() + digests.len() <= SPAN_FRAMES
                    && last - span.earliest.min(first) < SPAN_MICROS =>
            {
                (span.earliest, span.latest) = (span.earliest.min(first), span.latest.max(last));
                span.digests.extend_from_slice(digests);
                self.untold += digests.len();
            }
            _ => burst.each().for_each(|digests| self.add(digests)),
        }
    }

    #[cold]
    fn begin_span(&mut self, stamp: u64, digest: u64) {
        let likely = self.spans.back().map_or(0, |span| span.digests.len().min(SPAN_FRAMES));
        self.forget_before(stamp);
        let mut digests = Vec::with_capacity(likely);
        digests.push(digest);
        self.spans.push_back(Span { earliest: stamp, latest: stamp, digests });
    }

    /// Those frames as far as it has them, unless they are too many.
    fn take_untold(&mut self) -> Option<Self> {
        let (mut left, mut spans) = (std::mem::take(&mut self.untold), VecDeque::new());
        if left.min(self.frames()) > TOLD_FRAMES {
            return None;
        }
        for span in self.spans.iter().rev() {
            let digests = &span.digests[span.digests.len().saturating_sub(left)..];
            left -= digests.len();
            if !digests.is_empty() {
                spans.push_front(Span { digests: digests.to_vec(), ..*span });
            }
        }
        Some(Self { spans, whole_from: self.whole_from, untold: 0 })
    }

    fn frames(&self) -> usize {
        self.spans.iter().map(|span| span.digests.len()).sum()
    }

    fn append(&mut self, later: Self) {
        self.spans.extend(later.spans);
        self.whole_from = self.whole_from.max(later.whole_from);
    }

    /// Drops the frames that a source with this latest stamp refuses, and those beyond the limit.
    #[inline(never)]
    fn forget_before(&mut self, latest: u64) {
        let mut frames = self.frames();
        while let Some(oldest) = self
            .spans
            .pop_front_if(|span| span.latest < second_before(latest) || frames > REMEMBERED_FRAMES)
        {
            frames -= oldest.digests.len();
            self.whole_from = self.whole_from.max(oldest.latest.saturating_add(1));
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastSecond {
    /// Of the files before the present one.
    earlier: Tail,
    /// No frame of those files is stamped at or after this.
    until: u64,
    /// The present file was seen not to overlap them, so only what is remembered bars its frames.
    pub is_apart: bool,
    /// A file may hold a frame twice, as a mirror gave it, so these bar only the next file's.
    pub own: Tail,
    /// How many of the last spans in `earlier` came after the last [`Self::take_news`].
    #[serde(skip)]
    untold: usize,
    /// The copy has the start of `own`, so news need only add to that.
    is_own_told: bool,
}

impl LastSecond {
    /// Of a source that has kept no record.
    pub fn unknown(latest: Option<Time>) -> Self {
        Self { earlier: Tail::unknown(latest), own: Tail::unknown(latest), ..Self::default() }
    }

    /// Of a source whose frames up to its latest time are all to be refused.
    pub fn forgotten(latest: Option<Time>) -> Self {
        Self { own: Tail::unknown(latest), ..Self::default() }
    }

    /// Whether no earlier file has brought a frame of this time, or of a later one.
    #[inline]
    pub fn is_past(&self, time: Time) -> bool {
        micros(time) >= self.until
    }

    /// Whether an earlier file may have brought this frame.
    #[inline(always)]
    pub fn may_repeat(&self, frame: Digests) -> bool {
        frame.micros < self.until
            && (frame.micros < self.earlier.whole_from && !self.is_apart || self.had_earlier(frame))
    }

    #[inline(never)]
    fn had_earlier(&self, frame: Digests) -> bool {
        self.earlier.spans.iter().any(|Span { earliest, latest, digests }| {
            (*earliest..=*latest).contains(&frame.micros)
                && frame.copies().iter().any(|copies| {
                    let first = digests.partition_point(|digest| digest < copies.start());
                    digests.get(first).is_some_and(|digest| copies.contains(digest))
                })
        })
    }

    pub fn has(&self, frame: Digests) -> bool {
        let (mut own, copies) = (self.own.spans.iter().flat_map(|it| &it.digests), frame.copies());
        self.had_earlier(frame) || own.any(|digest| copies.iter().any(|it| it.contains(digest)))
    }

    /// Whether it lacks frames of earlier files that a source with this time would take again.
    pub fn has_gap(&self, latest: Time) -> bool {
        self.earlier.whole_from > second_before(micros(latest))
    }

    /// The present file becomes an earlier one. `latest` is the source's time.
    pub fn begin_file(&mut self, latest: Option<Time>) {
        let mut own = std::mem::take(&mut self.own);
        own.spans.iter_mut().for_each(|span| span.digests.sort_unstable());
        self.untold += own.spans.len();
        self.earlier.append(own);
        (self.until, self.is_apart, self.is_own_told) = (after(latest), false, false);
        self.earlier.forget_before(self.until.saturating_sub(1));
    }

    /// Takes up the end of the present file, which has been read again.
    pub fn restore_own(&mut self, own: Tail) {
        (self.own, self.is_own_told) = (own, false);
    }

    /// What a copy needs in order to [`Self::follow`]. A busy file's own frames are left out until
    /// it is done, since reading it again restores them.
    pub fn take_news(&mut self, latest: Option<Time>, is_file_done: bool) -> Self {
        let Tail { spans, whole_from, .. } = &self.earlier;
        let told = spans.len().saturating_sub(std::mem::take(&mut self.untold));
        let spans = spans.range(told..).cloned().collect();
        let earlier = Tail { spans, whole_from: *whole_from, untold: 0 };
        let is_own_told = std::mem::replace(&mut self.is_own_told, true) && !is_file_done;
        if !is_own_told {
            self.own.untold = usize::MAX;
        }
        let own = match self.own.take_untold() {
            None if is_file_done => self.own.clone(),
            untold => untold.unwrap_or(Tail::unknown(latest)),
        };
        Self { earlier, own, is_own_told, ..*self }
    }

    /// Takes in what a source with this time has told, if anything, with its new frames.
    pub fn follow(&mut self, news: Option<Self>, latest: Option<Time>) {
        match news {
            Some(Self { earlier, own, until, is_apart, is_own_told, .. }) => {
                if !is_own_told {
                    self.own = Tail::default();
                }
                self.earlier.append(earlier);
                self.own.append(own);
                (self.until, self.is_apart) = (until, is_apart);
            }
            None => self.own = Tail::unknown(latest),
        }
        for tail in [&mut self.earlier, &mut self.own] {
            tail.forget_before(latest.map_or(0, micros));
        }
    }
}

fn after(time: Option<Time>) -> u64 {
    time.map_or(0, |time| micros(time) + 1)
}

fn second_before(stamp: u64) -> u64 {
    stamp.saturating_sub(micros(MAX_STEP_BACK))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(micros: u64, coarse: u64) -> Digests {
        Digests { exact: 0, coarse: coarse * (crate::identity::NANOS_MASK + 1), micros }
    }

    #[test]
    fn equal_frames_of_one_microsecond_differ_unless_one_stamp_is_the_other_cut() {
        let at = |time| {
            Digests::of(&crate::Frame { time, link: 1, data: &[7], wire_len: 1, next_time: None })
        };
        for (first, second, is_repeat) in [
            (5_100, 5_500, false),
            (5_500, 5_100, false),
            (5_100, 5_100, true),
            (5_100, 5_000, true),
            (5_000, 5_100, true),
        ] {
            let mut last = LastSecond::default();
            last.own.add(at(first));
            assert_eq!(last.has(at(second)), is_repeat, "{first} {second}");
            last.begin_file(Some(first));
            assert_eq!(last.may_repeat(at(second)), is_repeat, "{first} {second}");
        }
    }

    #[test]
    fn a_frame_is_new_only_where_all_of_its_time_are_remembered() {
        // Two frames in each microsecond, and one span too many.
        let count = (REMEMBERED_FRAMES + SPAN_FRAMES) as u64;
        for frames_per_file in [count, 16 * SPAN_FRAMES as u64] {
            let (mut last, mut copy) = (LastSecond::default(), LastSecond::default());
            for nth in 0..count {
                last.own.add(frame(nth / 2, nth));
                assert!(!last.may_repeat(frame(nth / 2, nth)), "a file may repeat its own frames");
                if (nth + 1) % frames_per_file == 0 || nth + 1 == count {
                    let latest = Some(nth / 2 * 1_000);
                    last.begin_file(latest);
                    copy.follow(Some(last.take_news(latest, false)), latest);
                }
            }
            for record in [last, copy] {
                for nth in (0..count).step_by(97) {
                    let is_forgotten = nth < SPAN_FRAMES as u64;
                    assert!(record.may_repeat(frame(nth / 2, nth)));
                    assert_eq!(record.may_repeat(frame(nth / 2, count)), is_forgotten);
                }
                assert!(!record.may_repeat(frame(count / 2, 7)));
            }
        }
    }
}
