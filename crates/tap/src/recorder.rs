//! Reads an interface into chunks. It goes on whatever the cluster does.

use std::collections::VecDeque;
use std::time::Duration;

use seine_capture::{Counters, Frame, Frames, HANDOVER_DELAY, Offered, hash_frames, offer_bursts};
use seine_detect::{BlindSpan, BlindSpot, Redated};
use seine_model::{SECOND, Time};

use super::chunk::{Chunk, Encoding, Outline};
use super::clock::TapClock;
use super::losses::Losses;
use super::originals;
use super::trail::Trail;
use crate::admission::Permit;
use crate::intake::Intake;
use crate::message::ledger::Ledger;
use crate::message::map::{Map, Shape};
use crate::message::tap::{Boot, CaptureId, FAR, NEAR, TapBatch, TapMark};
use crate::staffing::{Staffing, Threads};
use crate::symmetry::Symmetry;
use crate::timing;
use crate::{Cut, IngressError};
use seine_intake::ReadAhead;

/// How long a stamped frame can take to become readable, and how long one turn can read.
const SLACK: Time = timing::span(timing::CAPTURE);
/// A loss that is known this soon falls within the second for which a try waits.
const IN_TIME_FOR_A_TRY: Time = SECOND * 7 / 10;
/// Frames read between two looks at the clock and the network.
pub(super) const FRAMES_AT_ONCE: usize = 32_768;
/// Between two looks at a chunk's size, it takes frames of at most this many times its size.
const SIZES_AT_ONCE: usize = 8;
/// Frames can wait in the ring for this long before the first is read.
const WAIT_IN_RING: Time = 60 * SECOND;
/// Beyond this many times its size, a chunk ends even among frames of one time.
const OVERFULL: usize = 4;
/// That moves the later ones by a nanosecond, and a receipt lists only so many such moves, so tiny batches get more room.
const LEAST_OVERFULL_BYTES: usize = 40 << 10;
/// Originals that will hardly be needed end no chunk below this, or small batches would be far more.
const DEFERRED_BYTES: usize = 2 << 20;

pub(super) struct Recorder {
    frames: Box<dyn Frames>,
    /// A frame that was stamped later than the turn in which it was read.
    early: Option<ReadAhead>,
    builder: Builder,
    pub has_read: bool,
    /// Whether the last read found the ring empty.
    pub is_idle: bool,
    pub failure: Option<Cut>,
}

/// The chunk so far.
struct Builder {
    intake: Intake,
    staffing: Staffing,
    shape: Shape,
    /// The versions of the rules whose needs have been covered since it began.
    rules: Vec<u32>,
    from: Time,
    /// No frame is given an earlier time.
    floor: Time,
    /// The next line of the grid on which the chunks of all taps end.
    ends_at: Time,
    first: Option<Time>,
    /// One of each for each frame, and the places of those that were refused.
    hashes: Vec<u32>,
    times: Vec<Time>,
    refused: Vec<usize>,
    /// `None` once the capture has stopped keeping them.
    originals: Option<Vec<u8>>,
    defers_originals: bool,
    trail: Trail,
    /// The frames that were read before it.
    read_before: u64,
    read_bytes: u64,
    /// Where the capture stood at its start, but for the time of its newest frame.
    mark: TapMark,
    losses: Losses,
    symmetry: Symmetry,
    is_calibrated: bool,
    done: Vec<Chunk>,
    in_ring: VecDeque<InRing>,
}

/// A chunk that the ring still keeps, with the frames and drops up to its end.
#[derive(Clone, Copy)]
struct InRing {
    number: u64,
    until: Time,
    frames: u64,
    drops: u64,
}

impl Recorder {
    /// The capture is known to be running.
    pub fn new(
        capture: CaptureId,
        frames: Box<dyn Frames>,
        map: &Map,
        clock: &TapClock,
        now: Duration,
        threads: Threads,
    ) -> Result<Self, IngressError> {
        let adopted_since = frames.adoption().map_or(Time::MAX, |it| clock.time_of(it.since));
        let since = clock.time_at(now).min(adopted_since);
        let builder = Builder {
            staffing: Staffing::new(threads),
            intake: Intake::new(&map.shape, &Ledger::default())?,
            shape: map.shape.clone(),
            rules: Vec::new(),
            from: since,
            floor: since.saturating_sub(WAIT_IN_RING),
            ends_at: next_line(&map.shape, since),
            first: None,
            hashes: Vec::new(),
            times: Vec::new(),
            refused: Vec::new(),
            originals: Some(Vec::new()),
            defers_originals: false,
            trail: Trail::new(since),
            read_before: 0,
            read_bytes: 0,
            mark: TapMark { capture, since, boot: Some(clock.boot()), ..TapMark::default() },
            losses: Losses::new(since),
            symmetry: Symmetry::new(),
            is_calibrated: clock.is_calibrated(),
            done: Vec::new(),
            in_ring: VecDeque::new(),
        };
        let (early, has_read, is_idle, failure) = Default::default();
        let mut recorder = Self { frames, early, builder, has_read, is_idle, failure };
        recorder.count(clock, clock.time_at(now));
        recorder.follow(map, None)?;
        Ok(recorder)
    }

    pub fn intake(&self) -> &Intake {
        &self.builder.intake
    }

    pub fn since(&self) -> Time {
        self.builder.mark.since
    }

    pub fn losses(&self) -> &Losses {
        &self.builder.losses
    }

    pub fn trail(&self) -> &Trail {
        &self.builder.trail
    }

    /// Whether another stream may go on from its marks.
    pub fn set_paired(&mut self, is_paired: bool) {
        self.builder.trail.is_paired = is_paired;
    }

    /// Where the last chunk that it has given out ended.
    pub fn cut_until(&self) -> Time {
        self.builder.done.first().map_or(self.builder.from, |chunk| chunk.outline.from)
    }

    pub fn batch_bytes(&self) -> usize {
        self.builder.shape.tuning.full_batch_bytes()
    }

    /// The frames that it has read, and about their bytes.
    pub fn volume(&self) -> (u64, u64) {
        (self.builder.read_before + self.builder.hashes.len() as u64, self.builder.read_bytes)
    }

    /// The frames refused since the last chunk.
    pub fn refused(&self) -> u64 {
        self.builder.refused.len() as u64
    }

    /// Every frame before this time has been read.
    pub fn passed(&self) -> Time {
        self.builder.floor
    }

    /// The time that a reader who keeps up would have passed.
    pub fn due(clock: &TapClock, now: Duration) -> Time {
        clock.time_at(now).saturating_sub(SLACK)
    }

    /// Where a card counts its drops late, chunks wait until a drop is still in time to excuse a try.
    pub fn take_chunks(&mut self, time_now: Time) -> Vec<Chunk> {
        let Builder { done, losses: Losses { counters, read_at, unseen, .. }, .. } =
            &mut self.builder;
        let (wait, read_at) = (counters.card_lag.saturating_sub(IN_TIME_FOR_A_TRY), *read_at);
        let is_due = |chunk: &mut Chunk| wait == 0 || chunk.outline.until + wait <= time_now;
        let mut chunks = Vec::from_iter(done.extract_if(.., is_due));
        chunks.iter_mut().for_each(|chunk| chunk.tap.blind_spans.append(unseen));
        if !chunks.is_empty() && self.frames.kernel_drops() > counters.kernel_drops {
            for chunk in chunks.iter_mut().filter(|chunk| chunk.outline.until > read_at) {
                chunk.tap.mark.unlisted_from.get_or_insert(read_at);
            }
        }
        chunks
    }

    pub fn ring(&mut self) -> &mut dyn Frames {
        &mut *self.frames
    }

    /// Lets the ring forget the chunks that it has given out, up to the first that a crash would lose.
    pub fn release(&mut self, first_unwritten: Option<u64>) {
        let Builder { done, in_ring, .. } = &mut self.builder;
        let kept = first_unwritten.or(done.first().map(|it| it.outline.number)).unwrap_or(u64::MAX);
        let Some(&last) = in_ring.iter().take_while(|it| it.number < kept).last() else { return };
        // The next capture must hold the edge of that chunk's mark, or it takes twins for its frames.
        let old = in_ring.partition_point(|it| it.until + 3 * NEAR <= last.until);
        in_ring.drain(..old.saturating_sub(1));
        let frames = if old > 0 { in_ring[0].frames } else { 0 };
        self.frames.release(frames, last.drops);
    }

    /// Encodes what follows as the map asks. `shift` is how calibration has moved the clock.
    pub fn follow(&mut self, map: &Map, shift: Option<i64>) -> Result<(), IngressError> {
        let builder = &mut self.builder;
        if !builder.shape.is_like(&map.shape) || shift.is_some() {
            builder.cut_now();
            let by = shift.unwrap_or(0);
            builder.mark.shift(by);
            builder.trail.shift(by);
            builder.losses.shift(by);
            for time in [&mut builder.from, &mut builder.floor] {
                *time = time.saturating_add_signed(by);
            }
            builder.is_calibrated |= shift.is_some();
            builder.intake = Intake::new(&map.shape, &Ledger::default())?;
            builder.ends_at = next_line(&map.shape, builder.from);
            builder.shape = map.shape.clone();
        } else if builder.shape != map.shape {
            builder.ends_at = next_line(&map.shape, builder.floor.max(builder.from));
            builder.shape = map.shape.clone();
        }
        // Its times may yet be set back, to where earlier rules apply.
        builder.intake.follow_rules(map, FAR)?;
        if builder.first.is_none() {
            builder.rules.clear();
            builder.rules.extend(builder.intake.rule_digests());
        }
        Ok(())
    }

    /// Ends the chunk if the wire has been silent since its last frame.
    pub fn cut_after_silence(&mut self) {
        if self.builder.floor > self.builder.mark.tail_time {
            self.builder.cut_now();
        }
    }

    pub fn next_chunk(&self) -> u64 {
        self.builder.mark.next_chunk
    }

    /// The next [`follow`](Self::follow) goes by the rules themselves, and not by their numbers.
    pub fn forget_rules(&mut self) {
        self.builder.intake.forget_rules();
    }

    pub fn keeps_originals(&self) -> bool {
        self.builder.originals.is_some()
    }

    /// A chunk that has begun is ended at a change, so that it has all of its originals or none.
    pub fn keep_originals(&mut self, keeps: bool, defers: bool) {
        self.builder.defers_originals = defers;
        if self.keeps_originals() != keeps {
            self.builder.cut_now();
            self.builder.originals = keeps.then(Vec::new);
        }
    }

    pub fn count_if_due(&mut self, clock: &TapClock, now: Duration) {
        let (losses, time_now) = (&mut self.builder.losses, clock.time_at(now));
        // A jump of the clock can have dated them later than they can be.
        losses.end_by(time_now);
        if losses.read_at + SLACK <= time_now || !self.has_read {
            self.count(clock, time_now);
        }
    }

    fn count(&mut self, clock: &TapClock, time_now: Time) {
        let Builder { losses, symmetry, .. } = &mut self.builder;
        let counters: Counters = self.frames.counters().unwrap_or(losses.counters);
        let done_at = clock.time_of(counters.read_at).max(time_now);
        losses.read(counters, [time_now, done_at], symmetry.is_one_way());
    }

    /// Reads what is at hand. An idle tap ends an empty chunk only if that spans `quiet_span`.
    pub fn read(
        &mut self,
        clock: &mut TapClock,
        now: Duration,
        mut permit: Permit,
        quiet_span: Time,
    ) {
        let time_now = clock.time_at(now);
        self.count_if_due(clock, now);
        let builder = &mut self.builder;
        // A chunk has one time base.
        let step = Boot::step_from(Some(clock.boot()), builder.mark.boot);
        if step.unsigned_abs() > NEAR {
            builder.cut(builder.floor.max(builder.from) + 1);
            builder.redate_last_frames(step);
        }
        let was_idle = self.is_idle;
        builder.staffing.begin_turn(now);
        self.frames.set_run_frames(builder.staffing.run_frames().min(FRAMES_AT_ONCE));
        let read_from = builder.floor;
        (builder.mark.boot, self.has_read) = (Some(clock.boot()), true);
        let ceiling = time_now + SLACK;
        if let Some(early) = self.early.take() {
            let (frame, possible) = (early.frame(), builder.floor..=ceiling);
            let time = clock.plain_time(frame.time, &possible);
            let possible = builder.floor.max(builder.mark.since)..=ceiling;
            let time = time.unwrap_or_else(|| clock.time_after_jump(frame.time, &possible));
            builder.take(&mut [Frame { time, ..frame }], &mut permit);
        }
        let offered = offer_bursts(&mut *self.frames, FRAMES_AT_ONCE, |burst| {
            let dated = clock.date(burst, builder.floor..=ceiling);
            builder.take(&mut burst[..dated], &mut permit);
            // The process may have been paused since `now`, so the next turn must judge it.
            Some((dated, ReadAhead::new(burst.get(dated)?)))
        });
        self.is_idle = matches!(offered, Ok(Offered::Idle));
        match offered {
            Ok(Offered::Stopped(early)) => self.early = Some(early),
            Ok(Offered::Enough) if was_idle => {}
            Ok(Offered::Enough) => builder.staffing.note_full_turn(now, builder.floor - read_from),
            Ok(Offered::Idle) => {
                clock.catch_up(now);
                builder.pass(Self::due(clock, now), quiet_span);
            }
            Ok(Offered::End) => {
                self.failure =
                    Some(Cut { message: "the capture has ended".into(), mid_frame: false });
            }
            Err(error) => self.failure = Some(Cut::from(&error)),
        }
    }

    /// Ends the capture, and gives its last chunks.
    pub fn finish(&mut self, clock: &TapClock, now: Duration) -> Vec<Chunk> {
        self.count(clock, clock.time_at(now));
        let builder = &mut self.builder;
        let until = builder.floor.max(builder.from) + 1;
        builder.losses.end_by(until);
        builder.cut(until);
        self.take_chunks(Time::MAX)
    }
}

/// Few chunks are sent between two of the reader's rests, so none is much shorter than a rest.
fn next_line(shape: &Shape, time: Time) -> Time {
    let length = (shape.tuning.batch_ms * 1_000_000).max(HANDOVER_DELAY.as_nanos() as Time);
    shape.tuning.on_grid(time + length)
}

impl Builder {
    /// Their times must not descend.
    fn take(&mut self, mut frames: &mut [Frame], permit: &mut Permit) {
        while let Some(first) = frames.first() {
            self.cut_before(first.time, permit.batch_bytes);
            let floor = self.floor;
            frames.iter_mut().take_while(|it| it.time < floor).for_each(|it| it.time = floor);
            let mut bytes = 0;
            let is_within = |frame: &&Frame| {
                bytes += frame.data.len();
                frame.time < self.ends_at && bytes <= SIZES_AT_ONCE * permit.batch_bytes
            };
            let within = frames.iter().take_while(is_within).count().max(1);
            self.read_bytes += bytes as u64;
            self.add(frames.split_off_mut(..within).unwrap_or_default(), permit);
        }
    }

    /// Adds frames that are all of this chunk.
    fn add(&mut self, mut frames: &mut [Frame], permit: &mut Permit) {
        let Some(last) = frames.last() else { return };
        (self.floor, self.mark.tail_time) = (last.time, last.time);
        let before = self.hashes.len();
        self.hashes.resize(before + frames.len(), 0);
        self.times.extend(frames.iter().map(|frame| frame.time));
        let mut hashes = &mut self.hashes[before..];
        if !permit.takes_all() {
            hash_frames(frames, std::mem::take(&mut hashes));
            let refused = permit.sift(&mut self.intake, frames, before);
            let kept = frames.len() - refused.len();
            frames = &mut frames[..kept];
            self.refused.extend(refused);
        }
        self.first = self.first.or(frames.first().map(|frame| frame.time));
        self.intake.accept_by(&mut self.staffing, frames, hashes);
        self.originals.iter_mut().for_each(|kept| originals::keep(frames, kept));
    }

    /// No two chunks share a time, so that each can be encoded again by itself.
    fn cut_before(&mut self, time: Time, full_bytes: usize) {
        let most = if time > self.floor {
            full_bytes
        } else {
            (OVERFULL * full_bytes).max(LEAST_OVERFULL_BYTES)
        };
        let kept = self.originals.as_ref().map(Vec::len);
        let counted = kept.filter(|bytes| !self.defers_originals || *bytes >= DEFERRED_BYTES);
        let bytes = self.intake.bytes() + counted.unwrap_or(0);
        if time >= self.ends_at {
            self.cut(self.shape.tuning.on_grid(time));
        } else if bytes >= most {
            let (from_ns, at_ns) = (self.floor, time.max(self.floor + 1));
            let after_frames = self.intake.clock().frames_at(from_ns);
            self.cut(at_ns);
            if let Some(chunk) = self.done.last_mut().filter(|_| time < at_ns && after_frames > 0) {
                chunk.tap.redated = Some(Redated { from_ns, until_ns: at_ns, at_ns, after_frames });
            }
        }
        let ends_pause =
            self.mark.link_down && self.hashes.is_empty() && self.mark.tail_time + SLACK < time;
        if ends_pause
            && time > self.floor.max(self.from)
            && self.losses.note_return(self.from, time)
        {
            self.cut(time);
        }
    }

    /// A mark gives all its times by one clock, since another capture looks for its frames by them.
    fn redate_last_frames(&mut self, step: i64) {
        let has_frames = self.mark.has_frames();
        let TapMark { tail_time, last_drop, .. } = &mut self.mark;
        for time in last_drop.iter_mut().chain(has_frames.then_some(tail_time)) {
            *time = time.saturating_add_signed(step);
        }
        self.trail.shift(step);
    }

    /// Ends the chunk, if it has frames.
    fn cut_now(&mut self) {
        if !self.hashes.is_empty() {
            self.cut(self.floor.max(self.from) + 1);
        }
    }

    fn pass(&mut self, time: Time, quiet_span: Time) {
        let line = self.shape.tuning.on_grid(time);
        if line >= self.ends_at && (!self.hashes.is_empty() || line - self.from >= quiet_span) {
            // Another stream passes over a chunk in which the link was down, so the frames beside that get their own.
            let after_last = self.mark.tail_time.max(self.from) + 1;
            if !self.hashes.is_empty() && after_last < line && self.losses.note_fall(after_last) {
                let link_spots = std::mem::take(&mut self.losses.link_spots);
                self.cut(after_last);
                self.losses.link_spots = link_spots;
            }
            self.cut(line);
        }
        self.floor = self.floor.max(time);
        self.intake.pass(time);
    }

    fn cut(&mut self, until: Time) {
        let (mut batch, slices) = self.intake.cut(until);
        // Another process never resumes this one's decoder: it has a capture of its own.
        batch.carry.clear();
        let number = self.mark.next_chunk;
        (self.mark.next_chunk, self.mark.until) = (number + 1, until);
        let offered = self.hashes.len() as u64;
        self.read_before += offered;
        let blind_spans = self.losses.list(self.from, &mut self.mark, self.read_before);
        let (frames, drops) = (self.read_before, self.losses.listed_drops);
        self.in_ring.push_back(InRing { number, until, frames, drops });
        // Time is about to pass the drops that still wait. A full ring leaves a hole in the stamps.
        if let Some(&BlindSpan { from_ns, frames: Some(dropped), .. }) = self.losses.next_drops() {
            let hole = from_ns.max(self.mark.tail_time.saturating_add(SLACK))..until;
            let spots = BlindSpot::of_drops(hole, dropped, offered);
            batch.blind_spots.extend(spots.filter_map(|spot| spot.within(&(self.from..until))));
        }
        // One that is dated later goes with its own chunk, which another capture's may replace.
        batch.blind_spots.extend(self.losses.take_link_spots(until));
        self.symmetry.add(&batch.slices, &slices, until);
        let outline = Outline {
            number,
            from: self.first.map_or(self.from, |first| first.min(self.from)).min(until),
            until,
            accepted: batch.accepted,
            is_calibrated: self.is_calibrated,
            boot: self.mark.boot,
        };
        self.trail.add(&self.hashes, &self.times, self.losses.lossless_since(), &mut self.mark);
        self.times.clear();
        let tap = TapBatch {
            mark: self.mark.clone(),
            blind_spans,
            is_one_way: self.symmetry.is_one_way(),
            redated: None,
        };

        let rules = std::mem::replace(&mut self.rules, self.intake.rule_digests().to_vec());
        let refused = Chunk::bits_of(&batch, &self.refused);
        if !self.refused.is_empty() {
            let (mut refused, mut places) = (self.refused.drain(..).peekable(), 0..);
            self.hashes.retain(|_| {
                let place = places.next();
                refused.next_if(|refused| Some(*refused) == place).is_none()
            });
        }
        let hashes: Vec<_> = self.hashes.drain(..).map(u32::to_le_bytes).collect();
        let originals = self.originals.as_mut().map(std::mem::take).unwrap_or_default();
        self.done.push(Chunk {
            outline,
            encoding: Encoding::of(&self.shape, rules),
            batch,
            tap,
            first: self.first.take(),
            offered,
            slices,
            hashes: hashes.into_flattened().into(),
            refused,
            originals: originals.into_boxed_slice().into(),
        });
        (self.from, self.floor) = (until, self.floor.max(until));
        self.ends_at = next_line(&self.shape, until);
    }
}

#[cfg(test)]
mod tests {
    use seine_capture::{Next, ReadError};

    use super::*;
    use crate::actor::Now;
    use crate::clock::Machine;
    use crate::message::ledger::RefusedRun;

    /// It has dropped one more frame at each look, and those are a second apart.
    struct Dropping(Counters);

    impl Frames for Dropping {
        fn next(&mut self) -> Result<Next<'_>, ReadError> {
            Ok(Next::Idle)
        }

        fn counters(&mut self) -> Option<Counters> {
            let counters = self.0;
            self.0.kernel_drops += 1;
            self.0.read_at += SECOND;
            Some(counters)
        }
    }

    /// Its link is down from its third look on.
    struct Falling(u32);

    impl Frames for Falling {
        fn next(&mut self) -> Result<Next<'_>, ReadError> {
            Ok(Next::Idle)
        }

        fn counters(&mut self) -> Option<Counters> {
            self.0 += 1;
            Some(Counters { is_up: self.0 < 3, ..Counters::default() })
        }
    }

    /// A standby's chunks replace only those in which the link was down.
    #[test]
    fn a_link_that_falls_blinds_no_chunk_that_ended_before() {
        let (start, wall) = (Duration::ZERO, 1_700_000_000 * SECOND);
        let mut clock = TapClock::new(Now { uptime: start, wall }, Machine::default());
        let frames = Box::new(Falling(0));
        let mut recorder =
            Recorder::new(1, frames, &Map::guessed(), &clock, start, Threads::default()).unwrap();
        for now in [205, 310, 510].map(Duration::from_millis) {
            recorder.read(&mut clock, now, Permit::all(1 << 20), 0);
        }
        let chunks = recorder.take_chunks(0).into_iter();
        let found =
            Vec::from_iter(chunks.map(|it| (it.tap.mark.link_down, it.batch.blind_spots.len())));
        assert_eq!(found, [(false, 0), (true, 2)]);
    }

    #[test]
    fn a_link_that_has_never_been_up_blinds_only_its_start() {
        let mut losses = Losses::new(0);
        (1..5).for_each(|second| losses.read(Counters::default(), [second * SECOND; 2], None));
        assert_eq!(losses.link_spots.len(), 1);
    }

    /// It begins at the time that is returned, and has refused one frame.
    fn chunk_with_a_refusal() -> (Chunk, Time) {
        let (start, wall) = (Duration::ZERO, 1_700_000_000 * SECOND);
        let clock = TapClock::new(Now { uptime: start, wall }, Machine::default());
        let recorder = Recorder::new(
            1,
            Box::new(Falling(0)),
            &Map::guessed(),
            &clock,
            start,
            Threads::default(),
        );
        let mut chunk = Chunk { offered: 1, ..recorder.unwrap().finish(&clock, start).remove(0) };
        chunk.batch.refusals.push(RefusedRun::whole(1, 1, seine_capture::Refusal::Overload));
        chunk.outline.until = wall + SECOND;
        (chunk, wall)
    }

    #[test]
    fn refusals_before_a_seam_leave_no_gap_after_it() {
        let gaps = [5, 50].map(|refused_at| {
            let (mut chunk, from) = chunk_with_a_refusal();
            chunk.batch.blind_spots.push(BlindSpot::of_all(from..from + refused_at));
            chunk.begin_at(from + 10);
            chunk.tap.blind_spans.len()
        });
        assert_eq!(gaps, [0, 1]);
    }

    #[test]
    fn a_drop_may_be_as_late_as_its_reading_though_the_turn_began_before() {
        let (start, wall) = (Duration::ZERO, 1_700_000_000 * SECOND);
        let mut clock = TapClock::new(Now { uptime: start, wall }, Machine::default());
        let frames =
            Box::new(Dropping(Counters { read_at: wall + SECOND / 2, ..Counters::default() }));
        let mut recorder =
            Recorder::new(1, frames, &Map::guessed(), &clock, start, Threads::default()).unwrap();
        for now in (1..=3).map(Duration::from_secs) {
            recorder.read(&mut clock, now, Permit::all(1 << 20), 0);
        }
        let spans = recorder.take_chunks(0).into_iter().flat_map(|chunk| chunk.tap.blind_spans);
        let times: Vec<_> = spans.map(|span| (span.from_ns - wall, span.until_ns - wall)).collect();
        assert_eq!(times, [(0, SECOND * 3 / 2), (SECOND, SECOND * 5 / 2)]);
    }
}
