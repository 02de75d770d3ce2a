//! What a rule can do with one key of one table.

use seine_model::Time;

use super::cell::{Amount, Head, Items};
use super::key::Key;
use super::long::Long;
use super::rows::Rows;
use super::segment::{Cell, Row};
use super::{Column, MAX_SAMPLES, Spec};
use crate::wire::{Decoder, Padded};

pub struct Entry<'a> {
    pub rows: &'a mut Rows,
    /// As [`Rows::find`] gave it for `key`. It is kept up to date.
    pub row: &'a mut Row,
    pub key: Key<'a>,
    pub spec: &'a Spec,
    pub column: Column,
    pub now: Time,
}

/// What a cell holds, from its first item that is in the window.
enum Held<'a> {
    Short(Items<'a>, usize),
    Long(u64),
}

impl Entry<'_> {
    /// A set's members, a counter's or a score's sum, or whether there is a value.
    #[inline(always)]
    pub fn count(&mut self) -> u64 {
        let count = match self.held().1 {
            Held::Short(items, first) if self.spec.kind.holds_amounts() => items.sum(first),
            Held::Short(items, first) => (items.head.count() - first) as u128,
            Held::Long(number) => self.long(number, |long| long.count()),
        };
        self.reported(count)
    }

    /// Adds to a counter or a score, and returns its count. It keeps the fewest amounts, from the
    /// newest back, that reach `keep`.
    #[inline(always)]
    pub fn raise(&mut self, amount: u64) -> u64 {
        if amount == 0 {
            return self.count();
        }
        let (spec, now) = (self.spec, self.now);
        loop {
            let (cell, items, mut first) = match self.held() {
                (cell, Held::Short(items, first)) => (cell, items, first),
                (cell, Held::Long(number)) => {
                    return self.add_to_long(cell, number, |long| long.raise(spec, now, amount));
                }
            };
            let (count, mut sum) = (items.head.count(), items.sum(first) + u128::from(amount));
            while sum > spec.keep.into()
                && first < count
                && sum - u128::from(items.number(first)) >= spec.keep.into()
            {
                (sum, first) = (sum - u128::from(items.number(first)), first + 1);
            }
            let (mut item, mut time, mut replaced) = (amount, now, count);
            if first < count && now.wrapping_sub(items.newest()) < spec.tick_ns {
                let newest = items.number(count - 1);
                (item, time, replaced) = (newest.saturating_add(amount), items.newest(), count - 1);
                sum -= u128::from(amount - (item - newest));
            }
            if self.push(cell, first, replaced, Amount::new(item).item(), time) {
                return self.reported(sum);
            }
        }
    }

    /// Takes from a score's newest amounts, so that what is left is the greatest sum of any span
    /// that ends now.
    #[inline(always)]
    pub fn lower(&mut self, mut amount: u64) {
        let (cell, items, first) = match self.held() {
            (cell, Held::Short(items, first)) => (cell, items, first),
            (_, Held::Long(number)) => return self.take_from_long(number, |it| it.lower(amount)),
        };
        for nth in (first..items.head.count()).rev() {
            let (held, time) = (items.number(nth), items.time(nth));
            if held > amount {
                let head = cell.head.cut_to(nth + 1);
                let bytes = self.resize(cell, head);
                return head.write_item(bytes, nth, Amount::new(held - amount).item(), time);
            }
            amount -= held;
        }
        if first < cell.head.count() {
            self.clear();
        }
    }

    /// Adds to a set, which keeps its newest `keep` members. Returns its count.
    #[inline(always)]
    pub fn add(&mut self, member: Padded) -> u64 {
        let (keep, now) = (self.spec.keep, self.now);
        if keep == 1 {
            self.put(member);
            return 1;
        }
        loop {
            let (cell, items, mut first) = match self.held() {
                (cell, Held::Short(items, first)) => (cell, items, first),
                (cell, Held::Long(number)) => {
                    return self.add_to_long(cell, number, |long| long.add(now, member, keep));
                }
            };
            let count = items.head.count();
            let found = items.position(first, member).unwrap_or(count);
            let mut others = count - first - usize::from(found < count);
            if others as u64 >= keep && found + 1 != count {
                let excess = others + 1 - keep as usize;
                first += excess + usize::from(found < first + excess);
                others -= excess;
            }
            if self.push(cell, first, if found < first { count } else { found }, member, now) {
                return self.reported(others as u128 + 1);
            }
        }
    }

    pub fn remove(&mut self, member: Padded) {
        match self.held() {
            (cell, Held::Short(items, first)) => {
                if let Some(found) = items.position(first, member) {
                    let kept = self.close_up(cell, first, found);
                    self.resize(cell, kept);
                }
            }
            (_, Held::Long(number)) => self.take_from_long(number, |long| long.remove(member)),
        }
    }

    pub fn contains(&mut self, member: Padded) -> bool {
        match self.held().1 {
            Held::Short(items, first) => items.position(first, member).is_some(),
            Held::Long(number) => self.long(number, |long| long.contains(member)),
        }
    }

    /// Replaces all that it holds.
    #[inline]
    pub fn put(&mut self, item: Padded) {
        self.fill([(self.now, item)].into_iter());
    }

    pub fn clear(&mut self) {
        let cell = self.emptied();
        if cell.head.count() > 0 {
            self.resize(cell, Head::NONE);
        }
    }

    /// Whether this is the key's first claim in the fixed window that holds the present.
    pub fn claim(&mut self) -> bool {
        let start = self.now - self.now % self.spec.lifetime_ns;
        let is_first = self.newest_time() != Some(start);
        if is_first {
            self.fill([(start, Padded::EMPTY)].into_iter());
        }
        is_first
    }

    /// Has the key last until a window after `time`, at least. Returns whether it is new.
    pub fn hold(&mut self, time: Time) -> bool {
        let held = self.newest_time().filter(|held| self.spec.window(self.now).holds(*held));
        self.fill([(time.max(held.unwrap_or(0)), Padded::EMPTY)].into_iter());
        held.is_none()
    }

    /// The time of the oldest value that the key keeps, or 0.
    pub fn first_seen(&mut self) -> Time {
        match self.held().1 {
            Held::Short(items, first) if first < items.head.count() => items.time(first),
            Held::Short(..) => 0,
            Held::Long(number) => self.long(number, |long| long.oldest()),
        }
    }

    /// Visits the key's value, or its set's newest members, oldest first. Zeros may follow each.
    #[inline]
    pub fn newest(&mut self, mut visit: impl FnMut(&[u8])) {
        match self.held().1 {
            Held::Short(items, first) => {
                let count = items.head.count();
                let shown = first.max(count.saturating_sub(MAX_SAMPLES))..count;
                shown.for_each(|nth| visit(items.item(nth).bytes()));
            }
            Held::Long(number) => self.long(number, |long| long.newest(MAX_SAMPLES, &mut visit)),
        }
    }

    /// Replaces all that it holds by these items, oldest first, which may be padded.
    #[inline(always)]
    pub(super) fn fill<'i>(&mut self, items: impl Iterator<Item = (Time, Padded<'i>)> + Clone) {
        let (count, stride) =
            items.clone().fold((0, 0), |(count, len), item| (count + 1, item.1.len.max(len)));
        match Head::new(self.column, stride, count) {
            _ if count == 0 => self.clear(),
            Some(head) => {
                let cell = self.emptied_for(head);
                (0..).zip(items).for_each(|(nth, (time, it))| head.write_item(cell, nth, it, time));
            }
            None => self.lengthen(self.long_of(items)),
        }
    }

    #[inline(always)]
    fn held(&self) -> (Cell, Held<'_>) {
        let (cell, items) = self.rows.cell(self.row, self.column);
        let first = items.expired(self.spec.window(self.now));
        let is_long = cell.head.is_long() && first == 0;
        (cell, if is_long { Held::Long(items.number(0)) } else { Held::Short(items, first) })
    }

    #[inline(always)]
    fn reported(&self, count: u128) -> u64 {
        count.min(self.spec.keep.min(i64::MAX as u64).into()) as u64
    }

    fn newest_time(&self) -> Option<Time> {
        let items = self.rows.cell(self.row, self.column).1;
        (items.head.count() > 0).then(|| items.newest())
    }

    /// Drops the items before `first` and the one at `gap`, if there is one, and adds one. Returns
    /// false if it has only made room instead, and must be asked again.
    #[inline(always)]
    fn push(&mut self, cell: Cell, first: usize, gap: usize, item: Padded, time: Time) -> bool {
        let kept = cell.head.count() - first - usize::from(gap < cell.head.count());
        let stride = if kept > 0 { item.len.max(cell.head.stride()) } else { item.len };
        let Some(head) = Head::new(self.column, stride, kept + 1).filter(|_| !cell.head.is_long())
        else {
            self.overflow(cell, first);
            return false;
        };
        if !self.rows.has_room(self.row, self.key, head, self.now) {
            return false;
        }
        if kept > 0 && (first > 0 || gap < kept) {
            self.close_up(cell, first, gap);
        }
        let bytes = self.resize(cell, head);
        if kept > 0 && stride > cell.head.stride() {
            head.widen(bytes, cell.head.cut_to(kept));
        }
        head.write_item(bytes, kept, item, time);
        true
    }

    /// Moves those from `first` on, but the one at `gap`, to the front. Returns a head for them.
    fn close_up(&mut self, cell: Cell, first: usize, gap: usize) -> Head {
        let (head, count) = (cell.head, cell.head.count());
        let (bytes, after) =
            (self.rows.segment(self.row).cell_mut(self.row, cell), count.min(gap + 1));
        bytes.copy_within(head.item_at(first)..head.item_at(gap), head.item_at(0));
        bytes.copy_within(head.item_at(after)..head.item_at(count), head.item_at(gap - first));
        head.cut_to(gap - first + count - after)
    }

    #[inline(always)]
    fn resize(&mut self, cell: Cell, head: Head) -> &mut [u8] {
        self.rows.segment(self.row).resize(self.row, self.key, cell, head)
    }

    /// Frees what the cell points to. It must then be resized.
    #[inline(always)]
    fn emptied(&mut self) -> Cell {
        let (cell, items) = self.rows.cell(self.row, self.column);
        if cell.head.is_long() {
            let number = items.number(0);
            self.rows.longs.free(number);
        }
        cell
    }

    #[inline(always)]
    fn emptied_for(&mut self, head: Head) -> &mut [u8] {
        while !self.rows.has_room(self.row, self.key, head, self.now) {}
        let cell = self.emptied();
        self.resize(cell, head)
    }

    /// Makes a cell long that cannot take another item, or drops a long one that has expired.
    #[cold]
    fn overflow(&mut self, cell: Cell, first: usize) {
        if cell.head.is_long() {
            return self.clear();
        }
        let items = self.rows.cell(self.row, self.column).1;
        let held = (first..cell.head.count()).map(|nth| (items.time(nth), items.item(nth)));
        self.lengthen(self.long_of(held));
    }

    #[inline(never)]
    fn long_of<'i>(&self, items: impl Iterator<Item = (Time, Padded<'i>)>) -> (Long, Time) {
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
        let words = self.spec.shape.item.iter().try_for_each(|&repr| rest.word(repr).map(drop));
        &item.room[..item.len - words.map_or(0, |()| rest.0.len())]
    }

    #[inline(never)]
    fn lengthen(&mut self, (long, newest): (Long, Time)) {
        let (head, number) = (Head::long(self.column), self.rows.longs.add(long));
        head.write_item(self.emptied_for(head), 0, Amount::new(number).item(), newest);
    }

    #[inline(never)]
    fn long<T>(&mut self, number: u64, work: impl FnOnce(&mut Long) -> T) -> T {
        self.rows.longs.change(number, self.spec.window(self.now), work)
    }

    #[inline(never)]
    fn add_to_long(&mut self, cell: Cell, number: u64, add: impl FnOnce(&mut Long)) -> u64 {
        cell.head.write_time(self.rows.segment(self.row).cell_mut(self.row, cell), 0, self.now);
        let count = self.long(number, |long| (add(long), long.count()).1);
        self.reported(count)
    }

    #[inline(never)]
    fn take_from_long(&mut self, number: u64, take: impl FnOnce(&mut Long)) {
        if self.long(number, |long| (take(long), long.count()).1) == 0 {
            self.clear();
        }
    }
}
