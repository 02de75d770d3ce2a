//! What a rule can do with one key of one table.

use seine_model::Time;

use super::key::Key;
use super::log::Found;
use super::present::{Held, Present};
use super::record::{Amount, BRIEF_ITEM_BYTES, Head, Record};
use super::records::Table;
use super::{MAX_SAMPLES, Spec};
use crate::wire::Padded;

pub struct Entry<'a> {
    pub table: &'a mut Table,
    /// As [`Table::find`] gave it for `key`.
    pub found: Option<Found>,
    pub key: &'a Key<'a>,
    pub spec: &'a Spec,
    pub now: Time,
}

impl<'a> Entry<'a> {
    pub fn new(table: &'a mut Table, key: &'a Key<'a>, spec: &'a Spec, now: Time) -> Self {
        Self { found: table.find(key), table, key, spec, now }
    }

    /// A set's members, a counter's or a score's sum, or whether there is a value.
    #[inline(never)]
    pub fn count(self) -> u64 {
        let spec = self.spec;
        let Some(entry) = self.present() else { return 0 };
        let count = match entry.head.is_brief() {
            true if !entry.is_brief_held() => 0,
            true if spec.kind.holds_amounts() => entry.head.brief_item().into(),
            true => 1,
            false => entry.count(),
        };
        reported(spec, count)
    }

    /// Adds to a counter or a score, and returns its count. It keeps the fewest amounts, from the
    /// newest back, that reach `keep`.
    #[inline(always)]
    pub fn raise(self, amount: u64) -> u64 {
        let (spec, now) = (self.spec, self.now);
        match self.found {
            _ if amount == 0 => self.count(),
            None if amount >> (8 * BRIEF_ITEM_BYTES) == 0
                && self.table.start_brief(self.key, amount as u32, now) =>
            {
                reported(spec, amount.into())
            }
            _ => reported(spec, self.raise_in_full(amount)),
        }
    }

    #[inline(never)]
    fn raise_in_full(self, amount: u64) -> u128 {
        if self.found.is_some() {
            return self.opened().raise(amount);
        }
        self.put(Amount::new(amount).item());
        amount.into()
    }

    /// Takes from a score's newest amounts, so that what is left is the greatest sum of any span
    /// that ends now.
    #[inline(never)]
    pub fn lower(self, amount: u64) {
        let Some(mut entry) = self.present() else { return };
        let head = entry.head;
        match u64::from(head.brief_item()).saturating_sub(amount) {
            _ if !head.is_brief() => entry.lower(amount),
            0 => entry.set_head(head.emptied()),
            left => entry.set_head(Head::brief(head.key_len(), left as u32)),
        }
    }

    /// Adds to a set, which keeps its newest `keep` members. Returns its count.
    #[inline(always)]
    pub fn add(self, member: Padded) -> u64 {
        let spec = self.spec;
        if self.found.is_none() || spec.keep == 1 {
            self.put(member);
            return reported(spec, 1);
        }
        reported(spec, self.opened().add(member))
    }

    /// Replaces all that it holds.
    #[inline(always)]
    pub fn put(self, item: Padded) {
        let now = self.now;
        self.put_at(item, now);
    }

    #[inline(always)]
    pub(super) fn put_at(self, item: Padded, time: Time) {
        if self.found.is_some() || !self.table.start(self.key, item, time, self.now) {
            self.fill([(time, item)].into_iter());
        }
    }

    pub fn remove(self, member: Padded) {
        let Some(mut entry) = self.present().map(Present::unfolded) else { return };
        match entry.held() {
            Held::Short(record, first) => {
                if let Some(found) = record.position(first, member) {
                    entry.close_up(first, found);
                }
            }
            Held::Long(number) => entry.take_from_long(number, |long| long.remove(member)),
        }
    }

    pub fn contains(self, member: Padded) -> bool {
        let Some(mut entry) = self.present().map(Present::unfolded) else { return false };
        match entry.held() {
            Held::Short(record, first) => record.position(first, member).is_some(),
            Held::Long(number) => entry.long(number, |long| long.contains(member)),
        }
    }

    pub fn clear(self) {
        if let Some(mut entry) = self.present() {
            entry.clear();
        }
    }

    /// Whether this is the key's first claim in the fixed window that holds the present.
    pub fn claim(self) -> bool {
        let start = self.now - self.now % self.spec.lifetime_ns;
        let is_first = self.newest_time() != Some(start);
        if is_first {
            self.put_at(Padded::EMPTY, start);
        }
        is_first
    }

    /// Has the key last until a window after `time`, at least. Returns whether it is new.
    pub fn hold(self, time: Time) -> bool {
        let held = self.newest_time().filter(|held| self.spec.window(self.now).holds(*held));
        self.put_at(Padded::EMPTY, time.max(held.unwrap_or(0)));
        held.is_none()
    }

    /// The time of the oldest value that the key keeps, or 0.
    pub fn first_seen(self) -> Time {
        let Some(mut entry) = self.present().map(Present::unfolded) else { return 0 };
        match entry.held() {
            Held::Short(record, first) if first < record.head.count() => record.time(first),
            Held::Short(..) => 0,
            Held::Long(number) => entry.long(number, |long| long.oldest()),
        }
    }

    /// How much of its count has come after that time, and all of it.
    pub fn share_after(self, after: Option<Time>) -> [u64; 2] {
        let (spec, window, mut sums) = (self.spec, self.spec.window(self.now), [0; 2]);
        let Some(mut entry) = self.present().map(Present::unfolded) else { return [0; 2] };
        let mut add = |time: Time, item: &[u8]| {
            let amount = if spec.kind.holds_amounts() { Amount::read(item).into() } else { 1 };
            if window.holds(time) {
                sums = [sums[0] + if Some(time) > after { amount } else { 0 }, sums[1] + amount];
            }
        };
        match entry.held() {
            Held::Short(record, first) => (first..record.head.count())
                .for_each(|nth| add(record.time(nth), record.item(nth).bytes())),
            Held::Long(number) => entry.long(number, |long| long.for_each(&mut add)),
        }
        sums.map(|sum| reported(spec, sum))
    }

    /// Visits the key's value, or its set's newest members, oldest first. Zeros may follow each.
    #[inline]
    pub fn newest(self, mut visit: impl FnMut(&[u8])) {
        let Some(mut entry) = self.present() else { return };
        if entry.head.is_brief() {
            let item = entry.is_brief_held().then(|| Amount::of_brief(entry.head));
            return item.into_iter().for_each(|item| visit(item.item().bytes()));
        }
        match entry.held() {
            Held::Short(record, first) => {
                let count = record.head.count();
                let shown = first.max(count.saturating_sub(MAX_SAMPLES))..count;
                shown.for_each(|nth| visit(record.item(nth).bytes()));
            }
            Held::Long(number) => entry.long(number, |long| long.newest(MAX_SAMPLES, &mut visit)),
        }
    }

    /// Replaces all that it holds by these items, oldest first, which may be padded.
    #[inline(never)]
    pub(super) fn fill<'i>(self, items: impl Iterator<Item = (Time, Padded<'i>)> + Clone) {
        let (count, stride) =
            items.clone().fold((0, 0), |(count, len), item| (count + 1, item.1.len.max(len)));
        let mut entry = self.created();
        entry.clear();
        let Some(head) = entry.head.holding(stride, count) else {
            return entry.lengthen(entry.long_of(items));
        };
        let (head, bytes) = entry.resize(head, 0);
        (0..).zip(items).for_each(|(nth, (time, it))| head.write_item(bytes, nth, it, time));
    }

    fn newest_time(&self) -> Option<Time> {
        let found = self.found?;
        let chunk = &self.table.log.chunks[found.chunk];
        let record = Record::at(&chunk.bytes[found.offset..]);
        if record.head.is_brief() { Some(record.brief_time(chunk.start)) } else { record.newest() }
    }

    #[inline(always)]
    fn present(self) -> Option<Present<'a>> {
        let Self { table, found: Some(found), key, spec, now } = self else { return None };
        let head = Head::read(table.log.bytes(found));
        Some(Present { table, found, head, key, spec, now })
    }

    fn created(self) -> Present<'a> {
        let Self { table, found, key, spec, now } = self;
        let found = found.unwrap_or_else(|| table.add(key, Head::empty(key.bytes.len, 0), now));
        Present { head: Head::read(table.log.bytes(found)), table, found, key, spec, now }
    }

    /// With a record that is not brief.
    #[inline(always)]
    fn opened(self) -> Present<'a> {
        self.created().unfolded()
    }
}

#[inline(always)]
fn reported(spec: &Spec, count: u128) -> u64 {
    count.min(spec.keep.min(i64::MAX as u64).into()) as u64
}
