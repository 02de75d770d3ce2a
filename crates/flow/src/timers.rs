//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer is never cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{
    Endpoints, Moment, Narrow, Stamp, Time, Tuple, Wide, Wrapper, prefetch, prefetch_whole,
};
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
    /// Stops the client's segment at this position waiting for a server that has still shown nothing. A `Hole` follows.
    Unheard(u32),
}

impl Purpose {
    #[inline(always)]
    pub fn needs_flow(self) -> bool {
        self != Self::Answer
    }

    pub fn is_of_stream(self) -> bool {
        matches!(
            self,
            Self::Hole(_)
                | Self::Silence(_)
                | Self::Rest(_)
                | Self::Copies
                | Self::Handshake
                | Self::Unheard(_)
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

/// A timer as it waits, in half the room.
#[derive(Clone, Copy)]
struct Waiting {
    set_at: Time,
    tie: u32,
    serial: u32,
    purpose: Purpose,
    source: u16,
    /// Unless it is wide.
    tuple: Narrow,
    bits: u8,
}

impl Waiting {
    const FROM_HIGH: u8 = 1;
    const WIDE: u8 = 2;

    #[inline(always)]
    fn cause(&self) -> Stamp {
        Stamp { time: self.set_at, source: self.source, tie: self.tie }
    }

    #[inline(always)]
    fn moment(&self, delay: Time) -> Moment {
        Moment { time: self.set_at.saturating_add(delay), cause: self.cause() }
    }

    #[inline(always)]
    fn timer(&self, next_wide: impl FnOnce() -> Option<Wide>) -> Timer {
        let ends = match self.bits & Self::WIDE {
            0 => self.tuple.ends(),
            _ => next_wide().unwrap_or_default().ends(),
        };
        let sender = Side::high_if(self.bits & Self::FROM_HIGH != 0);
        Timer { ends, sender, serial: self.serial, purpose: self.purpose, cause: self.cause() }
    }
}

/// Holds one timer for each packet that set one within its delay.
#[derive(Default)]
pub struct Queue {
    pub delay: Time,
    timers: VecDeque<Waiting>,
    /// The tuples of those that are wide.
    wide: VecDeque<Wide>,
}

impl Queue {
    #[inline(always)]
    fn first(&self) -> Option<Moment> {
        Some(self.timers.front()?.moment(self.delay))
    }

    #[inline(always)]
    fn push(&mut self, Timer { ends, sender, serial, purpose, cause }: Timer) {
        let is_wide = !Narrow::fits(&ends);
        if is_wide {
            self.wide.push_back(Wide::of(&ends));
        }
        // A write that waits for memory holds up every later one.
        let last = self.timers.back().map_or(std::ptr::null(), std::ptr::from_ref);
        prefetch(last.wrapping_add(LOADED_AHEAD));
        let Stamp { time: set_at, source, tie } = cause;
        let bits = (sender as u8 * Waiting::FROM_HIGH) | (u8::from(is_wide) * Waiting::WIDE);
        let tuple = Narrow::of(&ends);
        self.timers.push_back(Waiting { set_at, tie, serial, purpose, source, tuple, bits });
    }

    pub fn timers(&self) -> impl ExactSizeIterator<Item = Timer> {
        let mut wide = self.wide.iter().copied();
        self.timers.iter().map(move |it| it.timer(|| wide.next()))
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
        let at = self.queues.iter().position(|queue| queue.delay == delay).unwrap_or_else(|| {
            self.queues.push(Queue {
                delay,
                timers: VecDeque::with_capacity(1),
                ..Queue::default()
            });
            self.queues.len() - 1
        });
        self.queues[at].push(timer);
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
            let Queue { delay, timers, wide } = &mut self.queues[first.1];
            while let Some(next) = timers.pop_front() {
                due.push((next.moment(*delay).time, next.timer(|| wide.pop_front())));
                if due.len() >= most || timers.front().is_none_or(|it| it.moment(*delay) >= end) {
                    break;
                }
            }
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
        for queue in &mut self.queues {
            let old = std::mem::replace(queue, Queue { delay: queue.delay, ..Queue::default() });
            for timer in old.timers() {
                match timer.purpose.is_of_stream() && test(timer.cause) {
                    true => due.push((now, timer)),
                    false => queue.push(timer),
                }
            }
        }
        due.sort_by_key(|(_, timer)| (timer.cause, timer.purpose.is_of_stream()));
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.queues.iter().for_each(prefetch_whole);
    }

    #[inline]
    pub fn prefetch_first(&self) {
        for Queue { timers, wide, .. } in &self.queues {
            timers.iter().take(2 * LOADED_AHEAD).for_each(|it| prefetch(it));
            wide.iter().take(LOADED_AHEAD).for_each(|it| prefetch(it));
            let last = timers.back().map_or(std::ptr::null(), std::ptr::from_ref);
            (1..LOADED_AHEAD).for_each(|ahead| prefetch(last.wrapping_add(ahead)));
        }
    }

    /// Gives back the memory of a flood that has passed.
    pub fn trim(&mut self) {
        self.wrappers.shrink_to(2 * self.wrappers.len());
        self.queues.retain(|queue| !queue.timers.is_empty());
        if self.queues.is_empty() {
            self.queues = Vec::new();
        }
        for Queue { timers, wide, .. } in &mut self.queues {
            shrink(timers);
            shrink(wide);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let queues = self.queues.iter().map(|it| room_bytes(&it.timers) + room_bytes(&it.wide));
        queues.sum::<usize>() + room_bytes(&self.wrappers)
    }
}

fn shrink<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 4 * queue.len() + 16 {
        queue.shrink_to(2 * queue.len());
    }
}

fn room_bytes<T>(queue: &VecDeque<T>) -> usize {
    queue.capacity() * size_of::<T>()
}
