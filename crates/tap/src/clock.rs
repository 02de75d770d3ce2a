//! Turns a machine's stamps into the cluster's time.
//!
//! That time is the machine's uptime plus an offset, so no jump of its wall clock moves it. The
//! offset starts as the wall clock's, and changes only where an exchange with control proves it
//! wrong. So a machine whose clock is right keeps its stamps to the nanosecond.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use seine_capture::{Frame, Frames, MAX_STEP_BACK};
use seine_model::{SECOND, Time};

use super::dating::{Calibration, JUMP, NEGLIGIBLE};
use crate::actor::Now;
use crate::message::tap::{Boot, TimeReading};
use crate::message::tuning::ms;

const MILLISECOND: i64 = 1_000_000;
/// A wall clock this near the cluster's is left alone.
const TOLERANCE: i64 = 2 * MILLISECOND;
/// A correction is renewed when it is off by more than this.
const PRECISION: u64 = 5_000;
/// Frames from before a jump are read within this time of catching up.
const JUMP_SETTLES_IN: Duration = ms(100);
/// So many wrong stamps in a row may be strays, which say nothing about the next.
const STRAYS: u32 = 2;
/// Frames that are yet to be read can be this much earlier than the latest possible time.
const UNREAD_WITHIN: Time = SECOND / 5;

/// The first reading that is this exact sets the clock, or else the third.
const NARROW_READING: i64 = 20 * MILLISECOND;
const MOST_FIRST_READINGS: usize = 3;
/// More readings would hold quicker exchanges, but also more of the machine's drift.
const READINGS_KEPT: usize = 32;

/// Packet time never goes back. Where it is a little ahead, it stands still.
const LONGEST_STANDSTILL: i64 = 100 * MILLISECOND;
/// A new leader's first answer can be too early, since the question was old.
const STANDSTILL_AT_ONCE: i64 = 30 * MILLISECOND;
/// Where it is far ahead it runs slower, by one part in this many.
const SLEW: u32 = 20;
/// It begins that once the error has lasted so long.
const SLEW_AFTER: Duration = ms(5_000);

/// The machine that a process runs on.
#[derive(Clone, Copy, Default)]
pub struct Machine {
    /// New at each boot.
    pub boot_id: u64,
    /// The machine's uptime when the process's was zero.
    pub uptime_before: Duration,
}

#[derive(Clone)]
pub(super) struct TapClock {
    /// The cluster's time less the uptime.
    offset: i64,
    /// The wall clock less the uptime, as last read.
    wall_offset: i64,
    /// What is added to the stamps that are being read.
    correction: i64,
    /// The same for stamps that it does not fit, from a jump that was over before they were read.
    guess: Option<i64>,
    /// How many stamps in a row it has not fitted.
    misfits: u32,
    /// Since when the reader has been idle with a correction that the wall clock has outdated.
    outdated_since: Option<Duration>,
    /// The offsets that each of the latest exchanges allows, newest first.
    readings: VecDeque<RangeInclusive<i64>>,
    /// What the first good reading added to all times before it.
    first_step: Option<i64>,
    machine: Machine,
    /// What the kernel last said of the wall clock.
    pub is_synchronised: bool,
    /// The offset comes from the readings, which are less exact than a clock that was right.
    is_estimated: bool,
    /// Since when readings have shown it to be wrong, and when the last of them came.
    wrong: Option<(Duration, Duration)>,
    /// It has been far ahead, and has yet to creep all the way back.
    creeps: bool,
}

fn nanos(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}

fn offset_of(time: Time, uptime: Duration) -> i64 {
    i64::try_from(time).unwrap_or(i64::MAX) - nanos(uptime)
}

#[inline(always)]
fn corrected(stamp: Time, correction: i64, possible: &RangeInclusive<Time>) -> Option<Time> {
    let time = stamp.saturating_add_signed(correction);
    (time <= *possible.end() && time.saturating_add(MAX_STEP_BACK) >= *possible.start())
        .then_some(time.max(*possible.start()))
}

impl TapClock {
    pub fn new(now: Now, machine: Machine) -> Self {
        let offset = offset_of(now.wall, now.uptime);
        Self {
            offset,
            wall_offset: offset,
            correction: 0,
            guess: None,
            misfits: 0,
            outdated_since: None,
            readings: VecDeque::new(),
            first_step: None,
            machine,
            is_synchronised: false,
            is_estimated: false,
            wrong: None,
            creeps: false,
        }
    }

    /// The same for a ring whose first stamps may be from before a step of the wall clock.
    pub fn for_ring(&self, ring: &dyn Frames) -> Self {
        let step = ring.adoption().map_or(0, |adoption| adoption.clock_step);
        Self { correction: step.saturating_sub(self.error()), guess: None, ..self.clone() }
    }

    pub fn is_calibrated(&self) -> bool {
        self.first_step.is_some()
    }

    pub fn calibration(&self, now: Duration) -> Option<Calibration> {
        let (shift, lead) =
            (self.first_step?, if self.is_synchronised { -self.error() } else { 0 });
        Some(Calibration { shift, boot: self.boot(), present: self.time_at(now), lead })
    }

    pub fn boot(&self) -> Boot {
        let at = self.offset.saturating_sub(nanos(self.machine.uptime_before));
        Boot { id: self.machine.boot_id, at }
    }

    pub fn boot_by_wall(&self) -> Boot {
        Boot {
            at: self.wall_offset.saturating_sub(nanos(self.machine.uptime_before)),
            ..self.boot()
        }
    }

    /// The time by the clock of another process, if that was of this boot.
    pub fn time_by(&self, other: Boot, uptime: Duration) -> Option<Time> {
        let ahead = other.at.saturating_sub(self.boot().at);
        (other.id == self.machine.boot_id)
            .then(|| self.time_at(uptime).saturating_add_signed(ahead))
    }

    pub fn time_at(&self, uptime: Duration) -> Time {
        nanos(uptime).saturating_add(self.offset).max(0) as Time
    }

    /// The wall clock less the cluster's.
    pub fn error(&self) -> i64 {
        let error = self.wall_offset.saturating_sub(self.offset);
        if error.abs() < NEGLIGIBLE { 0 } else { error }
    }

    pub fn read_wall(&mut self, now: Now) {
        let before = std::mem::replace(&mut self.wall_offset, offset_of(now.wall, now.uptime));
        self.guess.take_if(|_| before.abs_diff(self.wall_offset) > JUMP as u64);
        if self.correction == 0 && self.error().abs() < JUMP {
            (self.offset, self.is_estimated) = (self.wall_offset, false);
        }
    }

    /// The reader has no more frames just now.
    pub fn catch_up(&mut self, now: Duration) {
        self.guess = None;
        let fitting = -self.error();
        let is_outdated = (fitting == 0) != (self.correction == 0)
            || fitting.abs_diff(self.correction) > PRECISION;
        self.outdated_since = is_outdated.then(|| self.outdated_since.unwrap_or(now));
        if self.outdated_since.take_if(|since| now - *since >= JUMP_SETTLES_IN).is_some() {
            self.correction = fitting;
        }
    }

    /// Gives frames their times, as far as their stamps tell no jump, and says how many have one.
    pub fn date(&mut self, frames: &mut [Frame], possible: RangeInclusive<Time>) -> usize {
        let (mut floor, ceiling) = possible.into_inner();
        let dated = frames.iter_mut().map_while(|frame| {
            floor = self.plain_time(frame.time, &(floor..=ceiling))?;
            frame.time = floor;
            Some(())
        });
        dated.count()
    }

    /// A frame's time if its stamp tells no jump. `possible` is from its source's time to now.
    #[inline(always)]
    pub fn plain_time(&mut self, stamp: Time, possible: &RangeInclusive<Time>) -> Option<Time> {
        let time = corrected(stamp, self.correction, possible)
            .inspect(|_| (self.guess, self.misfits) = (None, 0));
        // A guess must not push the frames with true stamps that may follow.
        let surely_passed = possible.end().saturating_sub(UNREAD_WITHIN).max(*possible.start());
        time.or_else(|| Some(corrected(stamp, self.guess?, possible)?.min(surely_passed)))
    }

    /// The time of a stamp, unless the clock has jumped.
    pub fn time_of(&self, stamp: Time) -> Time {
        stamp.saturating_add_signed(self.correction)
    }

    /// The time of a frame that was stamped after a jump, and before the last [`Self::read_wall`].
    #[cold]
    pub fn time_after_jump(&mut self, stamp: Time, possible: &RangeInclusive<Time>) -> Time {
        // The clock may have been right for a while since the last reading.
        for correction in [-self.error(), 0] {
            if let Some(time) = corrected(stamp, correction, possible) {
                self.correction = correction;
                return time;
            }
        }
        // The frame is put right after the one before.
        self.misfits = self.misfits.saturating_add(1);
        self.guess = (self.misfits > STRAYS).then_some(possible.start().wrapping_sub(stamp) as i64);
        *possible.start()
    }

    /// Takes the answer to a question that was sent at `asked_at`, and came at `now`. The one
    /// that calibrates the clock returns what must be added to all times so far.
    pub fn hear(&mut self, reading: TimeReading, asked_at: Duration, now: Duration) -> Option<i64> {
        let least = offset_of(reading.sent, now);
        let most = offset_of(reading.sent, asked_at.saturating_add(reading.held)).max(least);
        self.readings.truncate(READINGS_KEPT - 1);
        self.readings.push_front(least..=most);
        let latest = most.saturating_add_unsigned(reading.blur);
        let is_right = (!self.is_estimated || self.error() == 0)
            && self.offset.clamp(least, latest).abs_diff(self.offset) <= TOLERANCE as u64;
        #[cfg(feature = "planted-bugs")]
        let is_right = is_right || crate::planted::Bug::TrustOwnClock.is_planted();
        let step = if is_right { 0 } else { self.likeliest_offset().saturating_sub(self.offset) };
        if self.is_calibrated() {
            let step = self.damp(step, now);
            self.step(step);
            return None;
        }
        let is_enough = most.saturating_sub(least) <= NARROW_READING
            || self.readings.len() >= MOST_FIRST_READINGS;
        self.first_step = is_enough.then(|| self.step(step));
        self.first_step
    }

    /// The middle of what the readings allow, back to the first that disagrees with later ones.
    fn likeliest_offset(&self) -> i64 {
        let allowed = self.readings.iter().scan((i64::MIN, i64::MAX), |(least, most), reading| {
            (*least, *most) = (*reading.start().max(least), *reading.end().min(most));
            (least <= most).then_some((*least, *most))
        });
        let (least, most) = allowed.last().unwrap_or((self.offset, self.offset));
        // After a cut the readings are so wide that their middle says nothing.
        if most.saturating_sub(least) <= NARROW_READING {
            least.midpoint(most)
        } else {
            self.offset.clamp(least, most)
        }
    }

    fn damp(&mut self, step: i64, now: Duration) -> i64 {
        let earlier = self.wrong.take().filter(|_| step != 0);
        self.wrong = (step != 0).then(|| (earlier.map_or(now, |(since, _)| since), now));
        // To take the last part at once would part it from the taps that are a little further ahead.
        let slewed = earlier.map_or(0, |(_, last)| -nanos((now - last) / SLEW));
        self.creeps = step < if self.creeps { slewed } else { -LONGEST_STANDSTILL };
        match earlier {
            // One reading alone may come from a clock that was read late.
            None if self.error() == 0 => 0,
            _ if !self.creeps && step >= -LONGEST_STANDSTILL => step.max(-STANDSTILL_AT_ONCE),
            Some((since, _)) if now - since >= SLEW_AFTER => step.max(slewed),
            _ => 0,
        }
    }

    fn step(&mut self, step: i64) -> i64 {
        self.is_estimated |= step != 0;
        self.offset = self.offset.saturating_add(step);
        self.correction = self.correction.saturating_add(step);
        step
    }
}

#[cfg(test)]
mod tests;
