//! Timers. Those with equal delays fall due in the order in which they were set, so each delay
//! has a plain queue. A timer is never cancelled: it finds out when it fires that it is stale.

use std::collections::VecDeque;

use seine_model::{Moment, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::key::Side;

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
    pub queues: Vec<Queue<K>>,
}

impl<K: Copy> Timers<K> {
    #[inline]
    pub fn set(&mut self, delay: Time, timer: Timer<K>) {
        match self.queues.iter_mut().find(|queue| queue.delay == delay) {
            Some(queue) => queue.timers.push_back(timer),
            None => self.queues.push(Queue { delay, timers: [timer].into() }),
        }
    }

    /// When the next timer fires, and its queue.
    #[inline]
    pub fn first(&self) -> Option<(Moment, usize)> {
        self.queues.iter().zip(0..).filter_map(|(queue, index)| Some((queue.first()?, index))).min()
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
        self.queues.iter().map(|queue| queue.timers.capacity() * size_of::<Timer<K>>()).sum()
    }
}
