use std::fmt;
use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use seine_model::{SECOND, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::Frame;

/// A frame at most this far behind its source's latest time takes that time.
pub const MAX_STEP_BACK: Time = SECOND;
/// A frame further ahead than this is believed only if the next frame bears it out.
const MAX_JUMP: Time = 60 * SECOND;
/// A longer silence is more likely a wild stamp than a quiet link, and would end all detection.
const MAX_LEAP: Time = 30 * 86_400 * SECOND;
/// A jump is borne out by a quarter as many frames as came before it, within these bounds.
const CONFIRMING_FRAMES: RangeInclusive<usize> = 8..=4_096;
/// The more frames a link has shown, the shorter is a silence that is in doubt, down to this.
const BUSY_LINKS_SILENCE: Time = 3_600 * SECOND;

/// No stage can stop within an instant, so each holds all that so many frames cause.
const MOST_TIES: u32 = 8_192;

/// Why a frame was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    OutOfOrder,
    Future,
    Late,
    Overload,
    NoMemory,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::OutOfOrder => "out_of_order",
            Self::Future => "future",
            Self::Late => "late",
            Self::Overload => "overload",
            Self::NoMemory => "no_memory",
        })
    }
}

/// Whether a frame after one at `latest` is admitted at its own time, whatever comes next.
#[inline]
fn follows(latest: Time, time: Time) -> bool {
    time >= latest && time - latest <= MAX_JUMP
}

/// The coarse stamp that [`Clock::admit_spread`] may have given this time.
pub fn unspread(time: Time) -> Time {
    time - time % 1_000
}

#[inline]
pub fn is_jump(from: Time, to: Time) -> bool {
    to.saturating_sub(from) > MAX_JUMP
}

pub fn is_leap(from: Time, to: Time) -> bool {
    to.saturating_sub(from) > MAX_LEAP
}

/// Whether so few frames are left to bear a jump out that wild stamps may have made it. A leap
/// beyond the present needs no such doubt, since a cluster refuses it.
pub fn is_unconfirmed(jump: Range<Time>, [before, left]: [usize; 2], present: Time) -> bool {
    let usual = (MAX_LEAP / before.max(1) as Time).max(BUSY_LINKS_SILENCE);
    let is_doubted = match is_leap(jump.start, jump.end) {
        true => !is_jump(present, jump.end),
        false => jump.end.saturating_sub(jump.start) > usual,
    };
    is_doubted && left < (before / 4).clamp(*CONFIRMING_FRAMES.start(), *CONFIRMING_FRAMES.end())
}

/// The `next_time` of an input's last frame. The one before bears it out, even if that was late.
pub fn at_end(before: Option<Time>, time: Time) -> Time {
    if before.is_some_and(|before| before.abs_diff(time) <= MAX_JUMP) {
        time
    } else {
        Frame::NO_NEXT
    }
}

/// A source's latest time, which never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    latest: Time,
    /// How many frames were accepted at `latest`: 0 only before the first.
    ties: u32,
}

impl Clock {
    #[inline]
    pub fn latest(&self) -> Option<Time> {
        (self.ties > 0).then_some(self.latest)
    }

    /// How many frames it has accepted at this time, if that is its latest.
    pub fn frames_at(&self, time: Time) -> u32 {
        if time == self.latest { self.ties } else { 0 }
    }

    /// Whether the verdict on a frame depends on the stamp of the next.
    #[inline]
    pub fn doubts(&self, time: Time) -> bool {
        self.ties == 0 || is_jump(self.latest, time)
    }

    /// Whether a frame is weeks ahead of the source's time.
    pub fn is_leap(&self, time: Time) -> bool {
        self.latest().is_some_and(|latest| is_leap(latest, time))
    }

    /// The time that a frame would take, or why it is refused. Below `promised`, it is late.
    #[inline]
    pub fn admit_from(&self, promised: Time, frame: &Frame) -> Result<Time, Refusal> {
        let time = match self.ties > 0 && follows(self.latest, frame.time) {
            true => frame.time,
            false => self.admit_unusual(promised, frame.time, frame.next_time)?,
        };
        if time < promised { Err(Refusal::Late) } else { Ok(time) }
    }

    /// Whether [`Self::admit_spread`] gives each of these frames its own time, if all are accepted.
    #[inline]
    pub fn admits_all(&self, promised: Time, frames: &[Frame]) -> bool {
        let (mut latest, mut all_follow) = (self.latest, true);
        for frame in frames {
            all_follow &= follows(std::mem::replace(&mut latest, frame.time), frame.time);
        }
        all_follow
            && (1..MOST_TIES.saturating_sub(frames.len() as u32)).contains(&self.ties)
            && frames.first().is_some_and(|first| first.time >= promised)
    }

    /// As [`Self::admit_from`], for a file or a pipe, whose time moves on by a nanosecond once an instant is full.
    #[inline]
    pub fn admit_spread(&self, promised: Time, frame: &Frame) -> Result<Time, Refusal> {
        let latest = self.latest.saturating_add((self.ties >= MOST_TIES).into());
        Self { latest, ..*self }.admit_from(promised, frame)
    }

    #[inline]
    fn admit_unusual(
        &self,
        promised: Time,
        time: Time,
        next_time: Option<Time>,
    ) -> Result<Time, Refusal> {
        // Stamps of whole seconds may step back by one, though their instants were spread.
        let latest = if time.is_multiple_of(SECOND) { unspread(self.latest) } else { self.latest };
        if latest.saturating_sub(time) > MAX_STEP_BACK {
            return Err(Refusal::OutOfOrder);
        }
        let witness = match next_time {
            Some(Frame::NO_NEXT) if time < promised => None,
            // A source with no time of its own has the one at which it joined, if there was any.
            Some(Frame::NO_NEXT) => self.latest().or((promised > 0).then_some(promised)),
            next_time => next_time,
        };
        let refutes =
            |witness| is_jump(witness, time) || self.is_leap(time) && is_leap(time, witness);
        if self.doubts(time) && witness.is_some_and(refutes) {
            return Err(Refusal::Future);
        }
        Ok(time.max(self.latest))
    }

    /// Moves on with a frame that is not in doubt, and is not stamped here.
    #[inline]
    pub fn pass(&mut self, time: Time) {
        self.latest = self.latest.max(time);
    }

    /// What it will be once it has stamped these frames, whose times must not descend.
    pub fn after(mut self, frames: &[Frame]) -> Self {
        if let Some(&Frame { time, .. }) = frames.last() {
            let tied = frames.len() - frames.partition_point(|frame| frame.time < time);
            self = Self { latest: time, ties: self.frames_at(time).saturating_add(tied as u32) };
        }
        self
    }

    #[inline]
    pub fn stamp(&mut self, time: Time) -> Stamp {
        let tie = select_unpredictable(time == self.latest, self.ties, 0);
        *self = Self { latest: time, ties: tie.saturating_add(1) };
        Stamp { time, source: 0, tie }
    }
}

#[test]
fn a_file_never_has_more_frames_in_an_instant_than_every_stage_can_hold() {
    let mut clock = Clock::default();
    let mut take = |time| {
        let frame = Frame { time, link: 1, data: &[], wire_len: 0, next_time: None };
        clock.admit_spread(0, &frame).map(|time| clock.stamp(time))
    };
    for nth in 0..3 * MOST_TIES {
        let Stamp { time, tie, .. } = take(9 * SECOND).unwrap();
        assert_eq!((time, tie), (9 * SECOND + Time::from(nth / MOST_TIES), nth % MOST_TIES));
    }
    let times = [8, 7, 10].map(|s| take(s * SECOND).map(|it| it.time));
    assert_eq!(times, [Ok(9 * SECOND + 3), Err(Refusal::OutOfOrder), Ok(10 * SECOND)]);
}
