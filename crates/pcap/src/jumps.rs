//! Looks beyond a frame whose stamp is in doubt, since wild stamps can come several in a row.

use std::collections::VecDeque;

use seine_model::{BURST, Time};

use super::record::{MAX_RECORD_BYTES, witness};
use seine_capture::{Borrower, Doubted, Fault, Frame, Frames, Next, Part, ReadError};
use seine_capture::{Clock, at_end, is_jump, is_leap, is_unconfirmed};

/// How far it looks. A run of wild stamps is found out if it is at most half as long.
pub const AHEAD_FRAMES: usize = 4_096;
const AHEAD_BYTES: usize = 2 * MAX_RECORD_BYTES as usize;

/// Gives a first or jumping frame an earlier `next_time` if the input comes back from there.
/// On a pipe such a frame waits for the next one, and is then judged by what is at hand.
pub struct Jumps<F> {
    input: F,
    /// Follows the source's clock, to know which frames are in doubt.
    clock: Clock,
    /// The source's time before this input, and then before the last leap, which a cluster may refuse.
    sure_time: Option<Time>,
    /// The stamp and the part of the last frame that was given.
    last_time: Option<Time>,
    last_part: Option<Part>,
    /// How many it has given.
    frames: usize,
    /// Its name and the present, if it is to stop before an unconfirmed jump.
    stops_as: Option<(String, Time)>,
    ahead: VecDeque<Copied>,
    ahead_bytes: usize,
    /// The bytes of the last frame that was given from `ahead`.
    given: Vec<u8>,
    /// The pipe ran dry behind those frames, so the call after them must not wait.
    owes_idle: bool,
    has_ended: bool,
    /// Given after the last frame.
    error: Option<ReadError>,
}

struct Copied {
    head: Frame<'static>,
    data: Vec<u8>,
    part: Part,
}

impl Copied {
    fn frame(&self) -> Frame<'_> {
        Frame { data: &self.data, ..self.head }
    }
}

impl<F: Frames> Jumps<F> {
    pub fn new(input: F) -> Self {
        let (clock, sure_time, last_time, ahead, ahead_bytes, given, owes_idle, has_ended, error) =
            Default::default();
        Self {
            input,
            clock,
            sure_time,
            last_time,
            last_part: None,
            frames: 0,
            stops_as: None,
            ahead,
            ahead_bytes,
            given,
            owes_idle,
            has_ended,
            error,
        }
    }

    /// Copies one more frame, and says whether there was one at hand.
    fn read_on(&mut self) -> bool {
        if !self.has_ended {
            let part = self.input.part();
            match self.input.next() {
                Ok(Next::Frame(frame)) => {
                    let mut data = std::mem::take(&mut self.given);
                    frame.data.clone_into(&mut data);
                    self.ahead_bytes += data.len();
                    self.ahead.push_back(Copied { head: Frame { data: &[], ..frame }, data, part });
                    self.owes_idle = false;
                    return true;
                }
                Ok(Next::Idle) => self.owes_idle = true,
                end => (self.has_ended, self.error) = (true, end.err()),
            }
        }
        false
    }

    /// The `next_time` of the first frame, or `None` while that must wait.
    fn judge_first(&mut self) -> Option<Time> {
        let has_room = |it: &Self| it.ahead.len() <= AHEAD_FRAMES && it.ahead_bytes <= AHEAD_BYTES;
        while has_room(self) && !(self.owes_idle && self.ahead.len() > 1) && self.read_on() {}
        let first = self.ahead.front()?.frame();
        let next_time = match (first.next_time, self.ahead.get(1)) {
            (Some(next_time), _) => next_time,
            (None, Some(next)) => witness(&first, &next.frame()),
            (None, None) if self.has_ended => at_end(self.last_time, first.time),
            (None, None) => return None,
        };
        let is_borne_out = next_time != Frame::NO_NEXT && !is_jump(next_time, first.time);
        // Before a leap stale frames have a say, since it may be one that an earlier run has refused.
        let sure_time = self.sure_time.filter(|&sure| !is_leap(sure, first.time));
        let back = self.return_from(first.time, self.clock.latest().or(sure_time));
        Some(back.filter(|_| is_borne_out).unwrap_or(next_time))
    }

    /// Ends the input here if the first frame would be admitted after an unconfirmed jump.
    fn stop_if_unconfirmed(&mut self) -> Option<()> {
        let ((name, present), latest) = (self.stops_as.as_ref()?, self.clock.latest()?);
        let Copied { head, part, .. } = self.ahead.front().filter(|_| self.has_ended)?;
        let is_new = self.clock.admit_from(0, head).is_ok() && self.sure_time < Some(head.time);
        if is_new
            && self.last_part == Some(*part)
            && is_unconfirmed(latest..head.time, [self.frames, self.ahead.len()], *present)
        {
            let frames = self.ahead.iter().map(|it| Doubted::of(&it.frame())).collect();
            self.error.get_or_insert(Fault::unconfirmed(frames, head.time - latest).of(name));
            self.ahead.clear();
        }
        Some(())
    }

    /// Where the input goes on, if at least as many frames come back from this time as stay there.
    /// Those up to `latest` are stale either way, and have no say.
    fn return_from(&self, time: Time, latest: Option<Time>) -> Option<Time> {
        let later = self.ahead.iter().skip(1).map(|it| it.head.time);
        first_to_return(time, later.filter(|&later| Some(later) > latest))
    }
}

/// The first of the later stamps that comes back from this time, if at least half of them do.
pub fn first_to_return(time: Time, later: impl Iterator<Item = Time> + Clone) -> Option<Time> {
    let mut back = later.clone().filter(|&later| is_jump(later, time));
    (2 * back.clone().count() >= later.count()).then(|| back.next())?
}

impl<F: Frames> Frames for Jumps<F> {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.ahead.is_empty() && !self.owes_idle {
            self.read_on();
        }
        if let Some((sure, first)) = self.sure_time.zip(self.ahead.front())
            && is_back(&self.clock, sure, first.head.time)
        {
            self.clock.stamp(sure);
        }
        if self.ahead.front().is_some_and(|first| self.clock.doubts(first.head.time)) {
            let Some(next_time) = self.judge_first() else { return Ok(Next::Idle) };
            self.ahead[0].head.next_time = Some(next_time);
            self.stop_if_unconfirmed();
        }
        // The wild start of a file that the source knows must not blind this clock.
        let first = self.ahead.front().filter(|_| self.clock.latest().is_none());
        let is_contested = first.is_some_and(|it| self.return_from(it.head.time, None).is_some());
        let Some(Copied { head, data, part }) = self.ahead.pop_front() else {
            self.owes_idle = false;
            let nothing = if self.has_ended { Next::End } else { Next::Idle };
            return self.error.take().map_or(Ok(nothing), Err);
        };
        if let Ok(time) = self.clock.admit_from(0, &head)
            && !is_contested
        {
            if self.clock.is_leap(time) {
                self.sure_time = self.clock.latest();
            }
            self.clock.stamp(time);
        }
        self.ahead_bytes -= data.len();
        self.frames += 1;
        (self.last_time, self.last_part, self.given) = (Some(head.time), Some(part), data);
        Ok(Next::Frame(Frame { data: &self.given, ..head }))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        if !self.ahead.is_empty() || self.owes_idle {
            return 0;
        }
        let Self { input, clock, sure_time, last_time, last_part, frames, .. } = self;
        let part = input.part();
        input.lend(most, &mut |burst| {
            // The borrower may change the frames, and leave some unread.
            let mut times = [0; BURST];
            times.iter_mut().zip(&*burst).for_each(|(time, frame)| *time = frame.time);
            let plain = count_plain(*clock, *sure_time, &times[..burst.len()]);
            let read = if plain == 0 { 0 } else { borrower(&mut burst[..plain]) };
            times[..read].iter().copied().reduce(Time::max).inspect(|&latest| clock.pass(latest));
            *last_time = times[..read].last().copied().or(*last_time);
            *last_part = (read > 0).then_some(part).or(*last_part);
            *frames += read;
            read
        })
    }

    fn buffer(&self) -> &[u8] {
        self.input.buffer()
    }

    fn part(&self) -> Part {
        self.ahead.front().map_or_else(|| self.input.part(), |next| next.part)
    }

    fn go_on_from(&mut self, latest: Time) {
        self.sure_time.get_or_insert(latest);
    }

    fn stop_before_unconfirmed_jump(&mut self, name: &str, present: Time) {
        self.stops_as = Some((name.into(), present));
    }

    fn may_overlap_itself(&self) -> bool {
        self.input.may_overlap_itself()
    }
}

/// How many of these times come before one that is in doubt, or that comes back from a leap.
#[inline]
fn count_plain(mut clock: Clock, sure_time: Option<Time>, times: &[Time]) -> usize {
    let near = |latest: Time| times.iter().fold(0, |all, time| all | time.wrapping_sub(latest));
    // As a rule, all follow its latest time closely.
    if clock.latest().is_some_and(|latest| !is_jump(0, near(latest))) {
        return times.len();
    }
    let is_plain = |time: &&Time| {
        let is_odd =
            clock.doubts(**time) || sure_time.is_some_and(|it| is_back(&clock, it, **time));
        clock.pass(**time);
        !is_odd
    };
    times.iter().take_while(is_plain).count()
}

/// Whether a frame goes on from the time before a leap.
#[inline]
fn is_back(clock: &Clock, before_leap: Time, time: Time) -> bool {
    clock.latest().is_some_and(|latest| is_leap(time, latest)) && time >= before_leap
}
