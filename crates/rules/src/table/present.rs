//! The work on an entry that has a record, which may grow, move, or become long.

use seine_model::Time;

use super::Spec;
use super::key::Key;
use super::log::Found;
use super::long::Long;
use super::record::{Amount, Head, MAX_ITEM_BYTES, Record};
use super::records::Table;
use crate::wire::{Decoder, Padded};

pub struct Present<'a> {
    pub table: &'a mut Table,
    pub found: Found,
    pub head: Head,
    pub key: &'a Key<'a>,
    pub spec: &'a Spec,
    pub now: Time,
}

/// What a record that is not brief holds, from its first item that is in the window.
pub enum Held<'a> {
    Short(Record<'a>, usize),
    Long(u64),
}

impl Present<'_> {
    #[inline(never)]
    pub fn count(mut self) -> u128 {
        match self.held() {
            Held::Short(record, first) if self.spec.kind.holds_amounts() => record.sum(first),
            Held::Short(record, first) => (record.head.count() - first) as u128,
            Held::Long(number) => self.long(number, |long| long.count()),
        }
    }

    #[inline(never)]
    pub fn raise(mut self, amount: u64) -> u128 {
        let (spec, now) = (self.spec, self.now);
        loop {
            let (record, mut first) = match self.held() {
                Held::Short(record, first) => (record, first),
                Held::Long(number) => {
                    return self.add_to_long(number, |long| long.raise(spec, now, amount));
                }
            };
            let (count, mut sum) = (record.head.count(), record.sum(first) + u128::from(amount));
            while spec.is_full(sum)
                && first < count
                && spec.is_full(sum - u128::from(record.number(first)))
            {
                (sum, first) = (sum - u128::from(record.number(first)), first + 1);
            }
            if self.push(first, count, Amount::new(amount).item(), now) {
                return sum;
            }
        }
    }

    #[inline(never)]
    pub fn lower(mut self, mut amount: u64) {
        let (record, first) = match self.held() {
            Held::Short(record, first) => (record, first),
            Held::Long(number) => return self.take_from_long(number, |it| it.lower(amount)),
        };
        for nth in (first..record.head.count()).rev() {
            let (held, time) = (record.number(nth), record.time(nth));
            if held > amount {
                let head = self.head.cut_to(nth + 1);
                self.set_head(head);
                return head.write_item(self.bytes(), nth, Amount::new(held - amount).item(), time);
            }
            amount -= held;
        }
        self.clear();
    }

    #[inline(never)]
    pub fn add(mut self, member: Padded) -> u128 {
        let (keep, now) = (self.spec.keep, self.now);
        loop {
            let (record, mut first) = match self.held() {
                Held::Short(record, first) => (record, first),
                Held::Long(number) => {
                    return self.add_to_long(number, |long| long.add(now, member, keep));
                }
            };
            let count = record.head.count();
            let found = record.position(first, member).unwrap_or(count);
            let mut others = count - first - usize::from(found < count);
            if others as u64 >= keep && found + 1 != count {
                let excess = others + 1 - keep as usize;
                first += excess + usize::from(found < first + excess);
                others -= excess;
            }
            if self.push(first, if found < first { count } else { found }, member, now) {
                return others as u128 + 1;
            }
        }
    }

    pub fn clear(&mut self) {
        if self.head.is_long() {
            self.table.longs.free(self.record().number(0));
        }
        self.set_head(self.head.emptied());
    }

    #[inline(always)]
    fn record(&self) -> Record<'_> {
        Record { head: self.head, bytes: self.table.log.bytes(self.found) }
    }

    #[inline(always)]
    fn bytes(&mut self) -> &mut [u8] {
        self.table.log.bytes_mut(self.found)
    }

    #[inline(always)]
    pub fn set_head(&mut self, head: Head) {
        self.head = head;
        head.write(self.bytes());
    }

    #[inline(always)]
    fn brief_time(&self) -> Time {
        self.record().brief_time(self.table.log.chunks[self.found.chunk].start)
    }

    #[inline(always)]
    pub fn is_brief_held(&self) -> bool {
        let start = self.table.log.chunks[self.found.chunk].start;
        self.record().brief_held(start, self.spec, self.now).is_some()
    }

    /// Turns a brief record into a full one, with room for another item.
    #[inline(always)]
    pub fn unfolded(mut self) -> Self {
        if self.head.is_brief() {
            self.unfold();
        }
        self
    }

    fn unfold(&mut self) {
        let (item, time) = (Amount::of_brief(self.head), self.brief_time());
        let item = match self.spec.kind.holds_amounts() {
            true => Amount::new(item.item().number()),
            false => item,
        };
        self.head = self.head.emptied();
        let head = self.head.holding(item.item().len, 1).expect("one short item fits");
        let (head, bytes) = self.resize(head, 2 * head.item_bytes());
        head.write_item(bytes, 0, item.item(), time);
    }

    #[inline(always)]
    pub fn held(&self) -> Held<'_> {
        let record = self.record();
        match record.expired(self.spec, self.now) {
            0 if self.head.is_long() => Held::Long(record.number(0)),
            first => Held::Short(record, first),
        }
    }

    /// Drops the items before `first` and the one at `gap`, if there is one, and adds one. Returns
    /// false if it has only made room instead, and must be asked again.
    #[inline(always)]
    fn push(&mut self, first: usize, gap: usize, item: Padded, time: Time) -> bool {
        let old = self.head;
        let kept = old.count() - first - usize::from(gap < old.count());
        let stride = if kept > 0 { item.len.max(old.stride()) } else { item.len };
        let Some(head) = old.holding(stride, kept + 1).filter(|_| !old.is_long()) else {
            self.overflow(first);
            return false;
        };
        if kept > 0 && (first > 0 || gap < kept) {
            self.close_up(first, gap);
        }
        self.head = old.cut_to(kept);
        let (head, bytes) = self.resize(head, 2 * old.room());
        if kept > 0 && stride > old.stride() {
            head.widen(bytes, old.cut_to(kept));
        }
        head.write_item(bytes, kept, item, time);
        true
    }

    /// Keeps those from `first` on, but the one at `gap`.
    pub fn close_up(&mut self, first: usize, gap: usize) {
        let (head, count) = (self.head, self.head.count());
        let (bytes, after) = (self.bytes(), count.min(gap + 1));
        bytes.copy_within(head.item_at(first)..head.item_at(gap), head.item_at(0));
        bytes.copy_within(head.item_at(after)..head.item_at(count), head.item_at(gap - first));
        self.set_head(head.cut_to(gap - first + count - after));
    }

    /// Gives the record a new head, and leaves the bytes of its items as they were. If it must move
    /// for that, it gets `room` at least.
    #[inline(always)]
    pub fn resize(&mut self, mut head: Head, room: usize) -> (Head, &mut [u8]) {
        if head.item_bytes() > head.room() {
            head = head.with_room(head.item_bytes().max(room.min(MAX_ITEM_BYTES)));
            self.move_to(head);
        }
        self.set_head(head);
        (head, self.bytes())
    }

    #[inline(never)]
    fn move_to(&mut self, head: Head) {
        self.found = self.table.relocate(self.found, self.key, (self.head, head), self.now);
    }

    /// Makes a record long that cannot take another item, or drops a long one that has expired.
    #[cold]
    fn overflow(&mut self, first: usize) {
        if self.head.is_long() {
            return self.clear();
        }
        let record = self.record();
        let held = (first..self.head.count()).map(|nth| (record.time(nth), record.item(nth)));
        self.lengthen(self.long_of(held));
    }

    #[inline(never)]
    pub fn long_of<'i>(&self, items: impl Iterator<Item = (Time, Padded<'i>)>) -> (Long, Time) {
        let mut newest = None;
        let items = items.inspect(|item| newest = Some(item.0));
        let long = match self.spec.kind.holds_amounts() {
            true => Long::Counter(items.map(|(time, item)| (time, item.number())).collect()),
            false => Long::Members(items.map(|(time, it)| (time, self.unpadded(it))).collect()),
        };
        // One that is still empty is about to get an item.
        (long, newest.unwrap_or(self.now))
    }

    fn unpadded<'i>(&self, item: Padded<'i>) -> &'i [u8] {
        let mut rest = Decoder(item.bytes());
        let words = self.spec.item.iter().try_for_each(|&repr| rest.word(repr).map(drop));
        &item.room[..item.len - words.map_or(0, |()| rest.0.len())]
    }

    #[inline(never)]
    pub fn lengthen(&mut self, (long, newest): (Long, Time)) {
        let number = self.table.longs.add(long);
        self.head = self.head.emptied();
        let (head, bytes) = self.resize(self.head.long(), 0);
        head.write_item(bytes, 0, Amount::new(number).item(), newest);
    }

    #[inline(never)]
    pub fn long<T>(&mut self, number: u64, work: impl FnOnce(&mut Long) -> T) -> T {
        self.table.longs.change(number, self.spec, self.now, work)
    }

    fn add_to_long(&mut self, number: u64, add: impl FnOnce(&mut Long)) -> u128 {
        let (head, now) = (self.head, self.now);
        head.write_time(self.bytes(), 0, now);
        self.long(number, |long| (add(long), long.count()).1)
    }

    pub fn take_from_long(&mut self, number: u64, take: impl FnOnce(&mut Long)) {
        if self.long(number, |long| (take(long), long.count()).1) == 0 {
            self.clear();
        }
    }
}
