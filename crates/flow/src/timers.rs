//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer is never cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{Endpoints, Moment, Stamp, Time, Wrapper, prefetch, prefetch_whole};
use serde::{Deserialize, Serialize};

use crate::key::Side;

/// Enough of a queue for the processor to see that the rest will be read too.
const LOADED_AHEAD: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Decides an attempt.
    Attempt,
    /// Decides a probe.
    Probe,
    /// Gives up on every hole before this position of a stream.
    Hole(u32),
    /// Settles what readers hold back, if the server has sent nothing from this position on.
    Silence(u32),
    /// Tells the rules that an answer has had its time. Its `sender` is the client.
    Answer,
    /// Keeps the connection of a closed flow that is forgotten, if that may go on.
    Linger,
    /// Settles the successes that wait for proof, if the server has sent nothing from this position on.
    Rest(u32),
    /// Drops a connection that was kept only to know the copies of its segments.
    Copies,
    /// Stops waiting for a handshake that its segments may have overtaken.
    Handshake,
    /// Reports the next of [`Timers::wrappers`], unless its try has come to something.
    Wrapper,
}

impl Purpose {
    #[inline(always)]
    pub fn needs_flow(self) -> bool {
        self != Self::Answer
    }

    pub fn is_of_stream(self) -> bool {
        matches!(
            self,
            Self::Hole(_) | Self::Silence(_) | Self::Rest(_) | Self::Copies | Self::Handshake
        )
    }
}

#[derive(Clone, Copy)]
pub struct Timer {
    /// With the low side as client.
    pub ends: Endpoints,
    /// Which side sent the packet that set it.
    pub sender: Side,
    pub serial: u32,
    pub purpose: Purpose,
    pub cause: Stamp,
}

/// Holds one timer for each packet that set one within its delay.
pub struct Queue {
    pub delay: Time,
    pub timers: VecDeque<Timer>,
}

impl Queue {
    #[inline(always)]
    fn first(&self) -> Option<Moment> {
        let cause = self.timers.front()?.cause;
        Some(Moment { time: cause.time.saturating_add(self.delay), cause })
    }
}

#[derive(Default)]
pub struct Timers {
    queues: Vec<Queue>,
    /// One for each timer of [`Purpose::Wrapper`], which all have one delay.
    pub wrappers: VecDeque<Wrapper>,
}

impl Timers {
    #[inline(always)]
    pub fn set(&mut self, delay: Time, timer: Timer) {
        match self.queues.iter_mut().find(|queue| queue.delay == delay) {
            Some(Queue { timers, .. }) => {
                // A write that waits for memory holds up every later one.
                let next = timers
                    .back()
                    .map_or(std::ptr::null(), std::ptr::from_ref)
                    .wrapping_add(LOADED_AHEAD);
                [0, 64].into_iter().for_each(|at| prefetch(next.wrapping_byte_add(at)));
                timers.push_back(timer);
            }
            None => self.queues.push(Queue { delay, timers: [timer].into() }),
        }
    }

    pub fn queues(&self) -> &[Queue] {
        &self.queues
    }

    /// When the next one fires, or never.
    #[inline]
    pub fn next_time(&self) -> Time {
        self.queues.iter().filter_map(Queue::first).fold(Time::MAX, |next, due| next.min(due.time))
    }

    /// Moves the next timers that are due before `until` to `due`, with their times, until it has `most`.
    pub fn take_due(&mut self, until: Time, most: usize, due: &mut Vec<(Time, Timer)>) {
        while due.len() < most {
            let mut firsts =
                self.queues.iter().enumerate().filter_map(|(at, queue)| Some((queue.first()?, at)));
            let Some(mut first) = firsts.next() else { return };
            let mut end = Moment { time: until, cause: Stamp::default() };
            for other in firsts {
                end = end.min(first.max(other).0);
                first = first.min(other);
            }
            if first.0.time >= until {
                return;
            }
            let Queue { delay, timers } = &mut self.queues[first.1];
            let moment = |&Timer { cause, .. }: &Timer| Moment {
                time: cause.time.saturating_add(*delay),
                cause,
            };
            let later = timers.iter().skip(1).take(most - due.len() - 1);
            let count = 1 + later.take_while(|timer| moment(timer) < end).count();
            due.extend(timers.drain(..count).map(|timer| (moment(&timer).time, timer)));
        }
    }

    /// Moves those that are due at `now` to `due`, and all that streams have set for packets that pass `test`.
    pub fn take_early(
        &mut self,
        now: Time,
        test: impl Fn(Stamp) -> bool,
        due: &mut Vec<(Time, Timer)>,
    ) {
        self.take_due(now.saturating_add(1), usize::MAX, due);
        // One cause may have set several, and the order of the queues differs from table to table.
        self.queues.sort_by_key(|queue| queue.delay);
        for Queue { timers, .. } in &mut self.queues {
            timers.retain(|timer| {
                let is_taken = timer.purpose.is_of_stream() && test(timer.cause);
                due.extend(is_taken.then_some((now, *timer)));
                !is_taken
            });
        }
        due.sort_by_key(|(_, timer)| (timer.cause, timer.purpose.is_of_stream()));
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.queues.iter().for_each(prefetch_whole);
    }

    #[inline]
    pub fn prefetch_first(&self) {
        for Queue { timers, .. } in &self.queues {
            timers.iter().take(LOADED_AHEAD).for_each(prefetch_whole);
            let last = timers.back().map_or(std::ptr::null(), std::ptr::from_ref);
            let bytes = (0..LOADED_AHEAD * size_of::<Timer>()).step_by(64);
            bytes.for_each(|at| prefetch(last.wrapping_add(1).wrapping_byte_add(at)));
        }
    }

    /// Gives back the memory of a flood that has passed.
    pub fn trim(&mut self) {
        self.wrappers.shrink_to(2 * self.wrappers.len());
        self.queues.retain(|queue| !queue.timers.is_empty());
        if self.queues.is_empty() {
            self.queues = Vec::new();
        }
        for Queue { timers, .. } in &mut self.queues {
            if timers.capacity() > 4 * timers.len() + 16 {
                timers.shrink_to(2 * timers.len());
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let timers = self.queues.iter().map(|queue| queue.timers.capacity());
        timers.sum::<usize>() * size_of::<Timer>() + self.wrappers.capacity() * size_of::<Wrapper>()
    }
}
