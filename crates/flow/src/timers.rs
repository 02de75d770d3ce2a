//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer need not be cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{Moment, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::key::Side;

/// How far from the end of its queue a timer is looked for. In a shard, most answers come sooner.
const RECENT: usize = 16;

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
            None => self.queues.push(Queue { delay, timers: [timer].into() }),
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

    /// The timer that is this many places behind the next one in its queue.
    #[inline]
    pub fn later(&self, places: usize) -> Option<&Timer<K>> {
        self.queues[self.first?.1].timers.get(places)
    }

    /// Takes the next timer.
    #[inline]
    pub fn pop(&mut self) -> Option<(Moment, Timer<K>)> {
        let (moment, queue) = self.first?;
        let timer = self.queues[queue].timers.pop_front()?;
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

    /// The timers due before `end`, but no more than `most` of each queue.
    #[inline]
    pub fn due(&self, end: Time, most: usize) -> impl Iterator<Item = &Timer<K>> {
        let any = self.first().is_some_and(|first| first.time < end);
        self.queues.iter().filter(move |_| any).flat_map(move |queue| {
            let set_before = end.saturating_sub(queue.delay);
            let timers = queue.timers.iter().take(most);
            timers.take_while(move |timer| timer.cause.time < set_before)
        })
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
