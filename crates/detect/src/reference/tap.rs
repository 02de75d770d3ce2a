use std::cmp::Reverse;
use std::ops::Range;

use seine_capture::{
    BurstDigests, Digests, Frame, Frames, LastSecond, Offered, Part, Refusal, Source, offer_bursts,
};
use seine_model::{Arrival, Bodies, Body, Burst, SECOND, Time};

use super::ahead::Ahead;
use super::numbering::{Numbering, Position};
use super::{Options, Progress, SourceSummary};
use crate::{Grouper, Redated, RefusedRange};

/// How many frames are decoded before the first is applied.
const LOOK_AHEAD: usize = 256;

/// How far an idle live source's time stays behind the clock. The kernel stamps a frame some
/// time before it hands it over, and such a frame must not be late.
const LIVE_LAG: Time = SECOND / 4;

/// One source of the reference, with the few packets that it has read ahead.
pub(super) struct Tap {
    rank: u16,
    /// `None` once it has ended.
    frames: Option<Box<dyn Frames>>,
    source: Source,
    live: bool,
    /// Its frames were captured live, here or by a cluster, and keep their stamps however many share one.
    is_of_tap: bool,
    /// Frames before this are late.
    clock_time: Time,
    /// From the receipt: how far ingress moved this source's time.
    promised: Time,
    /// From the receipt: the ranges not yet passed, latest first.
    listed: Vec<RefusedRange>,
    redated: Vec<Redated>,
    /// From the receipt: how many frames it has a verdict on.
    judged: u64,
    numbering: Option<Numbering>,
    /// How many frames came before the part that is being read.
    part_began_at: u64,
    /// The part that is being read, and what those before it brought, if they can overlap.
    overlaps: Option<(Part, LastSecond)>,
    digests: Box<BurstDigests>,
    grouper: Grouper,
    ahead: Ahead,
    summary: SourceSummary,
}

/// Taps in the order of their ranks.
pub(super) struct Taps<'a>(pub &'a [Tap]);

impl Bodies for Taps<'_> {
    fn body(&self, arrival: &Arrival) -> Body<'_> {
        let Tap { frames, ahead, .. } = &self.0[usize::from(arrival.source)];
        ahead.body(arrival, frames.as_ref().map_or(&[], |frames| frames.buffer()))
    }
}

impl Tap {
    pub fn new(
        rank: u16,
        (name, mut frames): (String, Box<dyn Frames>),
        options: &Options,
    ) -> Self {
        let mut receipts = options.receipt.iter().flat_map(|receipt| &receipt.sources);
        let receipt = receipts.find(|source| source.name == name).cloned().unwrap_or_default();
        let live = options.live.contains(&name);
        let is_of_tap = live || receipt.offered > 0 && receipt.files.is_empty();
        let runs = &receipt.overlapped_runs;
        let is_in_runs = !runs.is_empty() && frames.sort_in_runs(runs);
        let (numbering, mut listed) =
            (Numbering::of(&receipt, frames.sorted_frames(), is_in_runs), receipt.refusals);
        listed.sort_by_key(|range| Reverse(range.first));
        Self {
            rank,
            overlaps: frames.may_overlap_itself().then(|| (frames.part(), LastSecond::default())),
            frames: Some(frames),
            source: Source::new(options.zones),
            live,
            is_of_tap,
            clock_time: 0,
            promised: receipt.promised_ns,
            listed,
            redated: receipt.redated.into_iter().rev().collect(),
            judged: receipt.offered,
            numbering,
            part_began_at: 0,
            digests: BurstDigests::new(),
            grouper: Grouper::new(receipt.group_key.unwrap_or(0)),
            ahead: Ahead::new(rank, &options.schedule),
            summary: SourceSummary { name, ..SourceSummary::default() },
        }
    }

    /// The time of the last accepted frame.
    pub fn latest(&self) -> Option<Time> {
        self.source.latest()
    }

    pub fn promised(&self) -> Time {
        self.promised
    }

    /// Once a file has been read.
    pub fn file_end(&self) -> Option<Time> {
        let last = self.latest().filter(|_| self.frames.is_none() && !self.live);
        Some(crate::FileEnd::of(&self.summary.name, last, self.promised)?.at_ns)
    }

    /// Where a live one ends, if it stops now.
    pub fn stop(&self) -> Option<Time> {
        let last = self.latest().filter(|_| self.live)?;
        Some(last.saturating_add(seine_model::SECOND).max(self.promised))
    }

    /// The time of the next packet that it has read.
    pub fn next_time(&self) -> Option<Time> {
        self.ahead.next_time()
    }

    /// The least time and rank that a packet can have which it has yet to read. `None` at its end.
    pub fn unread(&self) -> Option<(Time, u16)> {
        self.frames.is_some().then(|| (self.latest().unwrap_or(0).max(self.clock_time), self.rank))
    }

    /// Adds the packets up to and including a time and rank.
    pub fn take(&mut self, last: (Time, u16), burst: &mut Burst) {
        self.ahead.take(|time| (time, self.rank) <= last, burst);
    }

    /// Replaces the packets taken with the next few. Says whether the source went idle.
    pub fn read_ahead(&mut self, progress: &mut Progress) -> bool {
        self.ahead.clear();
        let Some(mut frames) = self.frames.take() else { return false };
        let (buffer, mut left) = (frames.buffer().as_ptr_range(), LOOK_AHEAD);
        let buffer = buffer.start.addr()..buffer.end.addr();
        self.follow_part(frames.part());
        while left > 0
            && let read @ 1.. = frames.lend(left, &mut |burst| {
                self.take_frames(burst, &buffer, progress);
                burst.len()
            })
        {
            left -= read;
            self.follow_part(frames.part());
        }
        // Reading on could move the buffer.
        if left < LOOK_AHEAD {
            self.frames = Some(frames);
            return false;
        }
        // Read before waiting: a pause after the wait says nothing about the tap.
        let asked_at = self.live.then(crate::wall_clock);
        // After one frame the reader's buffer is full again, and the next need no copying.
        let offered = offer_bursts(&mut *frames, 1, |burst| {
            self.take_frames(burst, &(0..0), progress);
            None::<(usize, ())>
        });
        self.frames = Some(frames);
        match offered {
            Ok(Offered::Stopped(()) | Offered::Enough) => {}
            Ok(Offered::Idle) => {
                let passed = asked_at.unwrap_or(0).saturating_sub(LIVE_LAG);
                self.clock_time = self.clock_time.max(passed);
                return true;
            }
            end => {
                self.summary.error = end.err();
                self.end();
            }
        }
        false
    }

    fn follow_part(&mut self, next: Part) {
        if let Some((part, last_second)) = &mut self.overlaps
            && std::mem::replace(part, next) != next
        {
            last_second.begin_file(self.source.latest());
            self.part_began_at = self.summary.frames;
        }
    }

    /// Bytes at the addresses of `buffer` stay there until their packet has been taken.
    fn take_frames(
        &mut self,
        frames: &mut [Frame],
        buffer: &Range<usize>,
        progress: &mut Progress,
    ) {
        progress.frames += frames.len() as u64;
        progress.captured_bytes += frames.iter().map(|it| it.data.len() as u64).sum::<u64>();
        let is_unlisted =
            self.numbering.is_none() && self.listed.is_empty() && self.redated.is_empty();
        let (decoded, accepted) = if is_unlisted
            && self.source.clock().admits_all(self.clock_time, frames)
            && self.overlaps.as_ref().is_none_or(|(_, last)| last.is_past(frames[0].time))
        {
            if let Some((_, last_second)) = &mut self.overlaps {
                self.digests.set(frames);
                last_second.own.add_burst(&self.digests);
            }
            self.summary.frames += frames.len() as u64;
            (0, frames.len())
        } else {
            self.admit_each(frames, buffer)
        };
        self.summary.first_ns =
            self.summary.first_ns.or(frames[..accepted].first().map(|it| it.time));
        self.summary.last_ns =
            self.summary.last_ns.max(frames[..accepted].last().map(|it| it.time));
        self.source.sample(&frames[..accepted]);
        self.ahead.accept(&mut self.source, &frames[decoded..accepted], buffer);
    }

    /// Moves the frames that it accepts to the front. Gives how many of them it has decoded, and how many there are.
    fn admit_each(&mut self, frames: &mut [Frame], buffer: &Range<usize>) -> (usize, usize) {
        let (mut clock, mut accepted) = (self.source.clock(), 0);
        // How many of those are decoded, and whether the others were all sifted.
        let (mut decoded, mut are_sifted) = (0, true);
        for at in 0..frames.len() {
            let frame = &mut frames[at];
            let position = Position {
                is_border: self.overlaps.is_none() || self.summary.frames == self.part_began_at,
                accepted: self.summary.frames - self.summary.refused,
            };
            self.summary.frames += 1;
            let is_digested = self.numbering.is_some() || self.overlaps.is_some();
            let digests = is_digested.then(|| Digests::of(frame));
            let number = match self.numbering.as_mut().zip(digests) {
                Some((numbering, digests)) => numbering.next(digests.exact, position),
                None => Some(self.summary.frames),
            };
            // The cluster may have judged its stamp by other frames than those that follow it here.
            if number.is_some_and(|number| number <= self.judged) {
                frame.next_time = None;
            }
            if let Some(time) = Redated::time_of(&mut self.redated, &clock, frame.time) {
                (frame.time, frame.next_time) = (time, None);
            }
            let admitted = match self.is_of_tap {
                true => clock.admit_from(self.clock_time, frame),
                false => clock.admit_spread(self.clock_time, frame),
            };
            let listed =
                number.and_then(|number| self.range_of(number).map(|it| (number, it.sifts())));
            let is_sifted = listed.is_some_and(|(_, sifts)| sifts);
            if is_sifted && !are_sifted {
                self.ahead.accept(&mut self.source, &frames[decoded..accepted], buffer);
                (decoded, are_sifted) = (accepted, true);
            }
            let frame = &mut frames[at];
            let listed =
                listed.and_then(|(number, _)| self.listed_refusal(frame, admitted.ok(), number));
            match (listed, admitted) {
                (Some(reason), _) => self.refuse(*frame, reason, true),
                (_, Err(reason)) => self.refuse(*frame, reason, false),
                (_, Ok(time)) => {
                    if let Some(((_, last_second), digests)) = self.overlaps.as_mut().zip(digests) {
                        if last_second.may_repeat(digests) {
                            self.refuse(*frame, Refusal::OutOfOrder, false);
                            continue;
                        }
                        last_second.own.add(digests);
                    }
                    frame.time = clock.stamp(time).time;
                    if accepted < at {
                        frames.swap(accepted, at);
                    }
                    accepted += 1;
                    are_sifted &= is_sifted;
                }
            }
        }
        (decoded, accepted)
    }

    #[inline]
    fn range_of(&mut self, number: u64) -> Option<&RefusedRange> {
        while self.listed.pop_if(|range| range.last < number).is_some() {}
        self.listed.last().filter(|range| range.first <= number)
    }

    #[inline(never)]
    fn listed_refusal(
        &mut self,
        frame: &Frame,
        time: Option<Time>,
        number: u64,
    ) -> Option<Refusal> {
        let range = self.listed.last()?;
        // A frame that is refused in any case must leave the source as it is.
        let mut unused = time.is_none().then(|| Source::new(self.source.zones()));
        let (frame, source) = (
            Frame { time: time.unwrap_or(frame.time), ..*frame },
            unused.as_mut().unwrap_or(&mut self.source),
        );
        range.has(number, &frame, source, &self.grouper).then_some(range.reason)
    }

    #[cold]
    fn refuse(&mut self, frame: Frame, reason: Refusal, listed: bool) {
        self.summary.ip_frames += u64::from(frame.has_ip());
        self.summary.count_refusal(reason, listed);
    }

    pub fn end(&mut self) {
        if let Some(mut frames) = self.frames.take() {
            self.summary.kernel_drops = frames.kernel_drops();
        }
    }

    pub fn summary(mut self) -> SourceSummary {
        self.summary.ip_frames += self.source.counts().ip_frames;
        self.summary.undecoded = self.source.counts().undecoded().collect();
        self.summary.unopened = self.source.unopened_frames();
        let accepted = self.summary.frames - self.summary.refused;
        self.summary.mismatch = self.numbering.and_then(|numbering| numbering.mismatch(accepted));
        self.summary
    }
}
