//! A cell's updates that wait for the slowest input. They are sorted only when some are due.

use seine_model::{Order, Time, sort_by_time};
use seine_rules::is_closing;

/// Buffers beyond this size are left over from a backlog, and are not kept.
const USUAL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
struct Waiting {
    order: Order,
    start: usize,
    len: u32,
    cell: u16,
}

#[derive(Default)]
pub struct Pending {
    updates: Vec<Waiting>,
    bytes: Vec<u8>,
    /// How many of the first updates have been applied.
    done: usize,
}

impl Pending {
    #[inline]
    pub fn push(&mut self, cell: u16, order: Order, update: &[u8]) {
        let (start, len) = (self.bytes.len(), update.len() as u32);
        self.updates.push(Waiting { order, start, len, cell });
        self.bytes.extend_from_slice(update);
    }

    pub fn count(&self) -> usize {
        self.updates.len() - self.done
    }

    pub fn iter(&self) -> impl Iterator<Item = (u16, Order, &[u8])> {
        let bytes = |it: &Waiting| &self.bytes[it.start..][..it.len as usize];
        self.updates[self.done..].iter().map(move |it| (it.cell, it.order, bytes(it)))
    }

    /// Takes all from `fresh`, which gets a buffer to fill in return.
    pub fn sort_in(&mut self, fresh: &mut Self) {
        if fresh.updates.is_empty() {
            return;
        }
        let (old, shift) = (self.updates.len(), self.bytes.len());
        fresh.updates.iter_mut().for_each(|it| it.start += shift);
        self.updates.extend_from_slice(&fresh.updates);
        let (time, order) = (|it: &Waiting| it.order.moment.time, |it: &Waiting| it.order);
        sort_by_time(&fresh.updates, &mut self.updates[old..], time, order);
        match shift {
            0 => std::mem::swap(&mut self.bytes, &mut fresh.bytes),
            _ => self.bytes.extend_from_slice(&fresh.bytes),
        }
        fresh.clear();
        // Two sorted runs, which this merges as far as they overlap.
        let first = self.updates[old].order;
        let earlier = self.updates[self.done..old].partition_point(|it| it.order <= first);
        if self.done + earlier < old {
            self.updates[self.done + earlier..].sort_by_key(|it| it.order);
        }
    }

    /// `until`, or the first new time after `most` updates if that is sooner.
    pub fn stop(&self, until: Time, most: usize) -> Time {
        let last = self.updates.get(self.done.saturating_add(most));
        last.map_or(until, |last| until.min(last.order.moment.time.saturating_add(1)))
    }

    pub fn count_before(&self, until: Time) -> usize {
        self.updates[self.done..].partition_point(|it| it.order.moment.time < until)
    }

    /// Returns how many belong to the rules that end at this time, before which it has none.
    pub fn put_closing_first(&mut self, time: Time) -> usize {
        let count = self.count_before(time.saturating_add(1));
        let instant = &mut self.updates[self.done..][..count];
        instant.sort_by_key(|it| !is_closing(it.order));
        instant.partition_point(|it| is_closing(it.order))
    }

    /// Takes out the first so many, in order.
    pub fn drain<R>(&mut self, count: usize, apply: impl FnOnce(&[(Order, &[u8])]) -> R) -> R {
        let due = self.iter().take(count).map(|(_, order, update)| (order, update));
        let result = apply(&Vec::from_iter(due));
        self.done += count;
        if self.done == self.updates.len() {
            self.clear();
        } else if self.done > self.updates.len() / 2 {
            let bytes = self.updates[self.done..].iter().map(|it| it.len as usize).sum();
            let (updates, bytes) = (Vec::with_capacity(self.count()), Vec::with_capacity(bytes));
            let mut rest = Self { updates, bytes, done: 0 };
            self.iter().for_each(|(cell, order, update)| rest.push(cell, order, update));
            *self = rest;
        }
        result
    }

    fn clear(&mut self) {
        if self.bytes.capacity().max(self.updates.capacity() * size_of::<Waiting>() / 2)
            > USUAL_BYTES
        {
            *self = Self::default();
        }
        self.updates.clear();
        self.bytes.clear();
        self.done = 0;
    }
}

#[test]
fn updates_come_out_once_and_in_order_and_no_stop_splits_an_instant() {
    use seine_model::{Moment, Stamp};
    let rng = &mut fastrand::Rng::with_seed(1);
    let order = |nth: u8| {
        let time = Time::from(nth / 3);
        Order {
            moment: Moment { time, cause: Stamp { time, source: 0, tie: nth.into() } },
            step: 0,
        }
    };
    for _ in 0..200 {
        let (mut unsent, mut applied) = (Vec::from_iter(0..90), Vec::new());
        let (mut pending, mut fresh) = (Pending::default(), Pending::default());
        while applied.len() < 90 {
            for _ in 0..rng.usize(..20).min(unsent.len()) {
                let nth = unsent.remove(rng.usize(..unsent.len().min(12)));
                fresh.push(0, order(nth), &[nth]);
            }
            pending.sort_in(&mut fresh);
            let (until, most) = (unsent.first().map_or(99, |nth| nth / 3), rng.usize(..30));
            pending.drain(pending.count_before(pending.stop(until.into(), most)), |updates| {
                assert!(updates.len() <= most + 3 && updates.len() % 3 == 0);
                applied.extend(updates.iter().map(|(_, update)| update[0]));
            });
        }
        assert_eq!((applied, pending.bytes.len()), (Vec::from_iter(0..90), 0));
    }
}
