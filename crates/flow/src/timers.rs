//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer need not be cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{Moment, Stamp, Time, prefetch, prefetch_whole};
use serde::{Deserialize, Serialize};

use crate::key::Side;

/// How far from the end of its queue a timer is looked for. In a shard, most answers come sooner.
const RECENT: usize = 16;

/// How many timers are announced at a time, and how many before the first of them fires.
const ANNOUNCED: usize = 32;
const NOTICE: usize = 4;
/// How far beyond those the queue itself is prefetched.
const LOADED_AHEAD: usize = 12;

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
pub struct Timer<K> {
    pub key: K,
    /// Which side sent the packet that set it.
    pub sender: Side,
    pub serial: u32,
    pub purpose: Purpose,
    pub cause: Stamp,
}

/// Holds one timer for each packet that set one within its delay.
pub struct Queue<K> {
    pub delay: Time,
    pub timers: VecDeque<Timer<K>>,
    /// About how many of the first have been announced.
    announced: usize,
}

impl<K> Queue<K> {
    #[inline]
    fn first(&self) -> Option<Moment> {
        let cause = self.timers.front()?.cause;
        Some(Moment { time: cause.time.saturating_add(self.delay), cause })
    }
}

#[derive(Default)]
pub struct Timers<K> {
    queues: Vec<Queue<K>>,
    first: Option<(Moment, usize)>,
}

impl<K: Copy + Eq> Timers<K> {
    #[inline]
    pub fn set(&mut self, delay: Time, timer: Timer<K>) {
        match self.queues.iter_mut().find(|queue| queue.delay == delay) {
            Some(queue) if !queue.timers.is_empty() => return queue.timers.push_back(timer),
            Some(queue) => queue.timers.push_back(timer),
            None => self.queues.push(Queue { delay, timers: [timer].into(), announced: 0 }),
        }
        self.find_first();
    }

    /// Drops a flow's timer for its attempt or probe, if that is one of the last few of its delay.
    /// It would otherwise have to load the flow again, only to find that it is stale.
    #[inline]
    pub fn cancel_recent(&mut self, delay: Time, key: K, serial: u32) {
        let Some(queue) = self.queues.iter_mut().find(|queue| queue.delay == delay) else { return };
        let is_meant = |timer: &Timer<K>| {
            timer.serial == serial && timer.key == key && !matches!(timer.purpose, Purpose::Hole(_))
        };
        if let Some(back) = queue.timers.iter().rev().take(RECENT).position(is_meant) {
            queue.timers.remove(queue.timers.len() - 1 - back);
            self.find_first();
        }
    }

    pub fn queues(&self) -> &[Queue<K>] {
        &self.queues
    }

    /// When the next timer fires.
    #[inline]
    pub fn first(&self) -> Option<Moment> {
        self.first.map(|(moment, _)| moment)
    }

    #[inline]
    pub fn should_announce(&self) -> bool {
        self.first.is_some_and(|(_, queue)| matches!(self.queues[queue].announced, 0 | NOTICE))
    }

    /// Takes the next timer.
    #[inline]
    pub fn pop(&mut self) -> Option<(Moment, Timer<K>)> {
        let (moment, queue) = self.first?;
        let Queue { timers, announced, .. } = &mut self.queues[queue];
        let timer = timers.pop_front()?;
        *announced = announced.saturating_sub(1);
        self.find_first();
        Some((moment, timer))
    }

    #[inline]
    fn find_first(&mut self) {
        self.first = None;
        for (index, queue) in self.queues.iter().enumerate() {
            if let Some(moment) = queue.first()
                && self.first.is_none_or(|(first, _)| moment < first)
            {
                self.first = Some((moment, index));
            }
        }
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.queues.iter().for_each(prefetch_whole);
    }

    /// Starts loading the first timers themselves, if any is due before `end`.
    #[inline]
    pub fn prefetch_first(&self, end: Time) {
        if let Some((_, queue)) = self.first.filter(|(first, _)| first.time < end) {
            self.queues[queue].timers.iter().take(LOADED_AHEAD).for_each(|timer| prefetch(timer));
        }
    }

    /// Shows some more of the first timers, if they are due before `end`.
    #[inline(always)]
    pub fn announce(&mut self, end: Time, mut show: impl FnMut(&Timer<K>)) {
        if self.first().is_none_or(|first| first.time >= end) {
            return;
        }
        for Queue { delay, timers, announced } in &mut self.queues {
            let set_before = end.saturating_sub(*delay);
            while *announced < NOTICE + ANNOUNCED
                && let Some(timer) =
                    timers.get(*announced).filter(|next| next.cause.time < set_before)
            {
                timers.get(*announced + LOADED_AHEAD).into_iter().for_each(|later| prefetch(later));
                show(timer);
                *announced += 1;
            }
        }
    }

    /// Gives back the memory of a flood that has passed.
    pub fn trim(&mut self) {
        self.queues.retain(|queue| !queue.timers.is_empty());
        self.find_first();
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
        self.queues.iter().map(|queue| queue.timers.capacity() * size_of::<Timer<K>>()).sum()
    }
}
