//! Chooses among a capture's rings, so that their frames are read in the order of their stamps.

use std::time::{Duration, Instant};

use seine_model::{SECOND, Time};

/// A frame that is further behind the last one was stamped after the clock had been set back. So
/// it comes after those that are not.
const SET_BACK: Time = SECOND;
/// A frame that is passed over for this long by a reader who keeps up has a stray stamp.
const STRAY_AFTER: Duration = Duration::from_millis(60);
const NO_FRAME: u64 = u64::MAX;

/// Frames in the order of their arrival, which become readable a block at a time.
pub trait Queue {
    /// The stamp of the next frame in the open block.
    fn open_head(&self) -> Option<Time>;
    /// Where no block is open, the stamp of a frame that will be readable soon.
    fn coming_head(&self) -> Option<Time>;
}

#[derive(Default)]
pub struct Merge {
    /// The queue that is to be read, or waited for.
    pub current: usize,
    /// How far each queue's next frame is after `origin`, as of the last look at it.
    heads: Vec<u64>,
    origin: Time,
    /// The least of the other queues' heads.
    rival: u64,
    last: Time,
    /// The latest of the frames that were left waiting, and since when it has been that.
    waiting: Option<(Time, Instant)>,
}

impl Merge {
    /// Whether the next frame is at the head of the current queue. If not, [`Self::look`] knows.
    #[inline(always)]
    pub fn has_frame(&mut self, queues: &[impl Queue]) -> bool {
        let Some(stamp) = queues.get(self.current).and_then(Queue::open_head) else { return false };
        let head = stamp.wrapping_sub(self.origin);
        if head <= self.rival {
            self.last = stamp;
            return true;
        }
        self.heads[self.current] = head;
        self.choose(queues)
    }

    /// The same after a look at every queue. It must follow the opening of any block.
    pub fn look(&mut self, queues: &[impl Queue], now: Instant) -> bool {
        if self.look_from(self.last.wrapping_sub(SET_BACK), queues) {
            return true;
        }
        let stamps = queues.iter().filter_map(Queue::open_head);
        let latest = stamps.max_by_key(|stamp| stamp.wrapping_sub(self.origin));
        let same = self.waiting.filter(|&(stamp, _)| Some(stamp) == latest);
        self.waiting = same.or(latest.map(|stamp| (stamp, now)));
        same.is_some_and(|(stamp, since)| {
            now - since >= STRAY_AFTER && self.look_from(stamp, queues)
        })
    }

    fn look_from(&mut self, origin: Time, queues: &[impl Queue]) -> bool {
        let stamps = queues.iter().map(|queue| queue.open_head().or_else(|| queue.coming_head()));
        let head = |stamp: Time| stamp.wrapping_sub(origin).min(NO_FRAME - 1);
        self.heads.clear();
        self.heads.extend(stamps.map(|stamp| stamp.map_or(NO_FRAME, head)));
        self.origin = origin;
        self.choose(queues)
    }

    #[inline]
    fn choose(&mut self, queues: &[impl Queue]) -> bool {
        let (mut least, mut rival) = (NO_FRAME, NO_FRAME);
        for (queue, &head) in self.heads.iter().enumerate() {
            self.current = std::hint::select_unpredictable(head < least, queue, self.current);
            (least, rival) = (least.min(head), rival.min(least.max(head)));
        }
        self.rival = rival;
        let stamp = queues.get(self.current).and_then(Queue::open_head);
        stamp.inspect(|&stamp| self.last = stamp).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Time = SECOND / 1000;
    const HOUR: Time = 3600 * SECOND;
    const START: Time = 1000 * HOUR;

    /// Stamps, each with its frame's number. The last block is still being filled.
    #[derive(Default)]
    struct Blocks {
        open: VecDeque<(Time, u64)>,
        later: VecDeque<Vec<(Time, u64)>>,
    }

    impl Blocks {
        fn open(&mut self) {
            while self.open.is_empty() && self.later.len() > 1 {
                self.open = self.later.pop_front().unwrap().into();
            }
        }
    }

    impl Queue for Blocks {
        fn open_head(&self) -> Option<Time> {
            Some(self.open.front()?.0)
        }

        fn coming_head(&self) -> Option<Time> {
            Some(self.later.front()?.first()?.0)
        }
    }

    /// Sends a frame each millisecond, unevenly to four queues, and reads each `read_every`.
    fn read_order(read_every: u64, stamp: impl Fn(u64) -> Time) -> Vec<u64> {
        let mut queues = [(); 4].map(|()| Blocks { later: [vec![]].into(), ..Blocks::default() });
        let (mut merge, mut read, began) = (Merge::default(), Vec::new(), Instant::now());
        for ms in 0..=5_000 {
            if ms < 4_000 {
                let [draw] = seine_model::split_mix(ms);
                let queue = &mut queues[draw.trailing_zeros().min(3) as usize];
                queue.later.back_mut().unwrap().push((stamp(ms), ms));
            }
            for (phase, queue) in (0..).step_by(5).zip(&mut queues) {
                if ms % 20 == phase || queue.later.back().unwrap().len() == 4 {
                    queue.later.push_back(Vec::new());
                }
            }
            let now = began + Duration::from_millis(ms);
            if ms % read_every != 0 {
                continue;
            }
            while merge.has_frame(&queues) || {
                queues.iter_mut().for_each(Blocks::open);
                merge.look(&queues, now)
            } {
                read.push(queues[merge.current].open.pop_front().unwrap().1);
            }
            assert!(read.len() as u64 + 100 >= ms.min(4_000), "it is behind at {ms}");
        }
        read
    }

    #[test]
    fn frames_are_read_as_they_came_also_when_the_clock_jumps() {
        for read_every in [1, 10, 2_500] {
            for jump in [0, HOUR as i64, -(HOUR as i64), -2 * SECOND as i64] {
                let jumped = |ms| if ms > 2_490 { jump } else { 0 };
                let read = read_order(read_every, |ms| {
                    (START + ms * MS).saturating_add_signed(jumped(ms))
                });
                assert!(read.into_iter().eq(0..4_000), "{read_every} {jump}");
            }
        }
    }

    #[test]
    fn a_stray_stamp_holds_its_queue_only_briefly() {
        for stray in [START - HOUR, START + HOUR] {
            let mut read = read_order(1, |ms| if ms % 500 == 7 { stray } else { START + ms * MS });
            read.sort_unstable();
            assert!(read.into_iter().eq(0..4_000));
        }
    }
}
