//! Turns the readings of an interface's counters into the spans in which frames were lost.

use std::collections::VecDeque;

use seine_capture::Counters;
use seine_detect::{BlindSpan, BlindSpot, Blindness, Reach};
use seine_model::Time;

use super::chunk::Chunk;
use crate::message::tap::{InterfaceCount, LONGEST_ABSENCE, TapMark, Unlisted};

/// The readings show a link's return this long after its first frame.
const RETURN_SHOWS_IN: Time = seine_model::SECOND * 3 / 10;

pub(super) struct Losses {
    pub counters: Counters,
    pub read_at: Time,
    /// Oldest first. A drop comes after the frames that were in the ring, so it waits for their chunks.
    unlisted: Vec<BlindSpan>,
    pub listed_drops: u64,
    /// No frame that the kernel has dropped is later.
    dropped_until: Time,
    /// These go with the next chunk that leaves the recorder.
    pub unseen: Vec<BlindSpan>,
    /// The last time in which the link was down, from the reading before to the one after.
    down: Option<[Time; 2]>,
    /// Within that, the pause in the frames: where it began and ended, as far as that is known.
    pause: [Option<Time>; 2],
    was_ever_up: bool,
    pub link_spots: Vec<BlindSpot>,
}

impl Losses {
    pub fn new(since: Time) -> Self {
        let counters = Counters { is_up: true, ..Counters::default() };
        let (unlisted, unseen, link_spots) = Default::default();
        Self {
            counters,
            read_at: since,
            unlisted,
            listed_drops: 0,
            dropped_until: 0,
            unseen,
            down: None,
            pause: [None; 2],
            was_ever_up: false,
            link_spots,
        }
    }

    /// The reading may have ended as late as `done_at`, if the process stalled after `time_now`.
    pub fn read(
        &mut self,
        counters: Counters,
        [time_now, done_at]: [Time; 2],
        is_one_way: Option<bool>,
    ) {
        let before = std::mem::replace(&mut self.counters, counters);
        let from_ns = std::mem::replace(&mut self.read_at, time_now);
        self.was_ever_up |= counters.is_up;
        // With no sample it may carry the answers to other taps' tries, unless it was never plugged in.
        let may_answer = is_one_way.unwrap_or(self.was_ever_up);
        if !(counters.is_up && before.is_up) {
            let since = self.down.filter(|_| !before.is_up).map_or(from_ns, |[since, _]| since);
            self.down = Some([since, time_now]);
            if before.is_up || self.pause[1].is_some_and(|end| end + RETURN_SHOWS_IN < time_now) {
                self.pause = [None; 2];
            }
            if counters.is_up != before.is_up || may_answer && time_now < since + LONGEST_ABSENCE {
                self.link_spots.push(BlindSpot::of_all(from_ns..time_now));
            }
        }
        if counters.partial_looks > before.partial_looks {
            self.link_spots.push(BlindSpot::of_all(from_ns..time_now).reaching(Reach::Answers));
        }
        if counters.kernel_drops > before.kernel_drops {
            self.dropped_until = done_at;
        }
        let span = |cause, frames: fn(&Counters) -> u64, [from_ns, until_ns]: [Time; 2]| {
            let frames = Some(frames(&counters) - frames(&before));
            (frames > Some(0)).then_some(BlindSpan {
                from_ns,
                until_ns,
                frames,
                cause,
                at_most: None,
            })
        };
        self.unlisted.extend(span(
            Blindness::KernelDrops,
            |it| it.kernel_drops,
            [from_ns, done_at],
        ));
        self.unseen.extend(span(Blindness::NoCapture, |it| it.missed, [from_ns, time_now]));
        let card_from = from_ns.saturating_sub(counters.card_lag);
        self.unseen.extend(span(Blindness::CardDrops, |it| it.card_drops, [card_from, time_now]));
    }

    /// Those that begin before a chunk's end. A seam may leave that chunk out, so what lasts much
    /// longer goes with the next too.
    pub fn take_link_spots(&mut self, until: Time) -> Vec<BlindSpot> {
        let begun = Vec::from_iter(self.link_spots.extract_if(.., |it| it.from_ns < until));
        let lasting = begun.iter().filter(|it| it.until_ns > until + RETURN_SHOWS_IN);
        self.link_spots.extend(lasting.map(|it| BlindSpot { from_ns: until, ..*it }));
        begun
    }

    pub fn link_up_since(&self) -> Time {
        if self.counters.is_up { self.down.map_or(0, |[_, until]| until) } else { Time::MAX }
    }

    pub fn lossless_since(&self) -> Time {
        self.link_up_since().max(self.dropped_until)
    }

    /// The frames have stopped at this time. Says whether that is news of where the link fell.
    pub fn note_fall(&mut self, time: Time) -> bool {
        let is_fall = !self.counters.is_up && self.pause == [None; 2];
        self.pause[0] = self.pause[0].or(is_fall.then_some(time));
        is_fall
    }

    /// The first frame of the chunk that began at `from` ends a pause in which the link was down.
    /// Says whether that is news of its return.
    pub fn note_return(&mut self, from: Time, time: Time) -> bool {
        let is_return = self.pause[1].is_none() && from < self.link_up_since();
        self.pause[1] = self.pause[1].or(is_return.then_some(time));
        is_return
    }

    /// No loss so far is later than this.
    pub fn end_by(&mut self, time: Time) {
        self.unlisted.iter_mut().for_each(|span| span.until_ns = span.until_ns.min(time));
        self.dropped_until = self.dropped_until.min(time);
    }

    pub fn shift(&mut self, shift: i64) {
        let spans = self.unlisted.iter_mut().chain(&mut self.unseen);
        let spans = spans.flat_map(|it| [&mut it.from_ns, &mut it.until_ns]);
        let spots = self.link_spots.iter_mut().flat_map(|it| [&mut it.from_ns, &mut it.until_ns]);
        let times = spans
            .chain(spots)
            .chain(self.down.iter_mut().flatten())
            .chain(self.pause.iter_mut().flatten())
            .chain((self.dropped_until > 0).then_some(&mut self.dropped_until));
        times.chain([&mut self.read_at]).for_each(|time| *time = time.saturating_add_signed(shift));
    }

    /// The oldest drops that wait for their chunk.
    pub fn next_drops(&self) -> Option<&BlindSpan> {
        self.unlisted.first()
    }

    /// Gives the drops of the chunk that began at `from`, and completes its mark. `read` frames are
    /// before that.
    pub fn list(&mut self, from: Time, mark: &mut TapMark, read: u64) -> Vec<BlindSpan> {
        let until = mark.until;
        let spans = Vec::from_iter(self.unlisted.extract_if(.., |span| span.until_ns <= until));
        for span in &spans {
            self.listed_drops += span.frames.unwrap_or(0);
            mark.last_drop = Some(span.until_ns);
        }
        let up_since = self.pause[1].unwrap_or(self.link_up_since());
        mark.link_down = up_since > from
            && self.down.is_some_and(|[since, _]| {
                self.pause[0].map_or(since, |fall| fall.max(since)) < until
            });
        mark.last_drop =
            mark.last_drop.max((from < up_since && up_since <= until).then_some(up_since));
        mark.unlisted_from =
            self.next_drops().map(|span| span.from_ns).filter(|from| *from < until);
        let Counters { series, extends, port, seen_before, .. } = self.counters;
        let frames = seen_before.saturating_add_unsigned(read + self.listed_drops);
        (mark.count, mark.port) = (InterfaceCount { series, frames }, Some(port));
        mark.extends = extends.into_iter().filter(|series| *series != 0).collect();
        spans
    }
}

/// What this process's chunks have lost, until the journal has passed them.
#[derive(Default)]
pub(super) struct SpooledLosses {
    /// Each one's end, and its refused and dropped frames.
    chunks: VecDeque<(Time, u64, u64)>,
    sum: Unlisted,
}

impl SpooledLosses {
    pub fn note(&mut self, chunk: &Chunk) {
        let refused = chunk.offered - chunk.outline.accepted;
        let dropped = chunk.tap.lost(Blindness::KernelDrops) + chunk.tap.lost(Blindness::CardDrops);
        self.chunks.extend((refused + dropped > 0).then_some((
            chunk.outline.until,
            refused,
            dropped,
        )));
        self.sum.refused += refused;
        self.sum.dropped += dropped;
    }

    pub fn shift(&mut self, shift: i64) {
        self.chunks.iter_mut().for_each(|(end, ..)| *end = end.saturating_add_signed(shift));
    }

    /// The spool forgets a gap with the frames before it, which is before control hears of it.
    pub fn after(&mut self, settled: Time, gap_until: Option<Time>) -> Unlisted {
        self.sum.gap_until = gap_until.unwrap_or(self.sum.gap_until);
        while let Some((_, refused, dropped)) = self.chunks.pop_front_if(|it| it.0 <= settled) {
            self.sum.refused -= refused;
            self.sum.dropped -= dropped;
        }
        self.sum
    }
}
