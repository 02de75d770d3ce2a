//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer is never cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{Endpoints, Moment, Stamp, Time, prefetch, prefetch_whole};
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
}

impl Timers {
    #[inline(always)]
    pub fn set(&mut self, delay: Time, timer: Timer) {
        match self.queues.iter_mut().find(|queue| queue.delay == delay) {
            Some(queue) => queue.timers.push_back(timer),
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

    /// Takes the next timer, if it is due before `until`, and gives its time.
    #[inline(always)]
    pub fn pop(&mut self, until: Time) -> Option<(Time, Timer)> {
        let firsts = self.queues.iter_mut().filter_map(|queue| Some((queue.first()?, queue)));
        let due = firsts.filter(|(moment, _)| moment.time < until);
        let (moment, queue) = due.min_by_key(|(moment, _)| *moment)?;
        Some((moment.time, queue.timers.pop_front()?))
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.queues.iter().for_each(prefetch_whole);
    }

    #[inline]
    pub fn prefetch_first(&self) {
        for Queue { timers, .. } in &self.queues {
            timers.iter().take(LOADED_AHEAD).for_each(|timer| prefetch(timer));
        }
    }

    /// Gives back the memory of a flood that has passed.
    pub fn trim(&mut self) {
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
        self.queues.iter().map(|queue| queue.timers.capacity() * size_of::<Timer>()).sum()
    }
}
