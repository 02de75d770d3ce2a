//! What a table holds for one key: a head, the key, and then items of one size, oldest first. An item
//! is a member, a value or an amount, padded with zeros to the record's stride, and then its time.
//!
//! Most keys are seen once, and get a *brief* record: its small item is in its head, and its time
//! counts from the start of its chunk. Items that outgrow a record move to a
//! [`Long`](super::long::Long), whose number is then the one item.

use seine_model::Time;

use super::Spec;
use crate::wire::{Padded, load, load_first, store};

pub const HEAD_BYTES: usize = 4;
/// Records start at multiples of this.
pub const UNIT: usize = 4;
pub const BRIEF_ITEM_BYTES: usize = 3;
const TIME_BYTES: usize = 8;
const MAX_ITEMS: usize = 31;
const MAX_STRIDE: usize = 511;
pub const MAX_ITEM_BYTES: usize = 768;

/// From the low bits up: 6 of the key's length, whether it is brief, and whether it is long. Then a
/// brief record has its item. Any other has 5 bits of count, 9 of stride and 10 of its size in units.
#[derive(Clone, Copy)]
pub struct Head(u32);

impl Head {
    const BRIEF: u32 = 1 << 6;
    const LONG: u32 = 1 << 7;
    const ITEMS: u32 = (1 << 22) - Self::LONG;

    #[inline(always)]
    pub fn brief(key_len: usize, item: u32) -> Self {
        Self(item << 8 | Self::BRIEF | key_len as u32)
    }

    /// With room for that many bytes of items.
    #[inline(always)]
    pub fn empty(key_len: usize, room: usize) -> Self {
        Self(((HEAD_BYTES + key_len + room).div_ceil(UNIT) << 22 | key_len) as u32)
    }

    /// `None` if no record can hold that much.
    #[inline(always)]
    pub fn holding(self, stride: usize, count: usize) -> Option<Self> {
        let fits = count <= MAX_ITEMS && count * (stride + TIME_BYTES) <= MAX_ITEM_BYTES;
        let items = (stride << 13 | count << 8) as u32;
        (fits && stride <= MAX_STRIDE).then_some(Self(self.0 & !Self::ITEMS | items))
    }

    pub fn long(self) -> Self {
        Self(self.0 & !Self::ITEMS | 4 << 13 | 1 << 8 | Self::LONG)
    }

    #[inline(always)]
    pub fn with_room(self, room: usize) -> Self {
        Self(Self::empty(self.key_len(), room).0 | self.0 & Self::ITEMS)
    }

    #[inline(always)]
    pub fn emptied(self) -> Self {
        Self::empty(self.key_len(), self.room())
    }

    /// The same with only its first items.
    #[inline(always)]
    pub fn cut_to(self, count: usize) -> Self {
        Self(self.0 & !(0x1f << 8) | (count as u32) << 8)
    }

    #[inline(always)]
    pub fn read(record: &[u8]) -> Self {
        Self(u32::from_le_bytes(load(record)))
    }

    #[inline(always)]
    pub fn write(self, record: &mut [u8]) {
        store(record, self.0.to_le_bytes());
    }

    #[inline(always)]
    pub fn key_len(self) -> usize {
        self.0 as usize & 0x3f
    }

    #[inline(always)]
    pub fn is_brief(self) -> bool {
        self.0 & Self::BRIEF != 0
    }

    #[inline(always)]
    pub fn brief_item(self) -> u32 {
        self.0 >> 8
    }

    #[inline(always)]
    pub fn is_long(self) -> bool {
        self.0 & Self::LONG != 0
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        self.0 as usize >> 8 & MAX_ITEMS
    }

    #[inline(always)]
    pub fn stride(self) -> usize {
        self.0 as usize >> 13 & MAX_STRIDE
    }

    #[inline(always)]
    pub fn record_bytes(self) -> usize {
        let brief = (HEAD_BYTES + self.key_len() + size_of::<u32>()).div_ceil(UNIT);
        UNIT * if self.is_brief() { brief } else { self.0 as usize >> 22 }
    }

    /// For items.
    #[inline(always)]
    pub fn room(self) -> usize {
        self.record_bytes() - self.item_at(0)
    }

    #[inline(always)]
    pub fn item_bytes(self) -> usize {
        self.count() * (self.stride() + TIME_BYTES)
    }

    /// Where an item starts in the record.
    #[inline(always)]
    pub fn item_at(self, nth: usize) -> usize {
        HEAD_BYTES + self.key_len() + nth * (self.stride() + TIME_BYTES)
    }

    /// Whether this code could have written it.
    pub fn is_sound(self) -> bool {
        let is_short = !self.is_long() && self.holding(self.stride(), self.count()).is_some();
        let fits = self.item_at(self.count()) <= self.record_bytes();
        if self.is_brief() {
            !self.is_long()
        } else {
            fits && (is_short || self.0 == self.long().0)
        }
    }

    #[inline(always)]
    pub fn write_item(self, record: &mut [u8], nth: usize, item: Padded, time: Time) {
        let (place, stride) = (&mut record[self.item_at(nth)..], self.stride());
        // What a wide store puts beyond the stride, the time then covers.
        match stride {
            0..=8 => store(place, item.number().to_le_bytes()),
            _ => {
                place[..item.len].copy_from_slice(item.bytes());
                if item.len < stride {
                    place[item.len..stride].fill(0);
                }
            }
        }
        store(&mut place[stride..], time.to_le_bytes());
    }

    #[inline(always)]
    pub fn write_time(self, record: &mut [u8], nth: usize, time: Time) {
        store(&mut record[self.item_at(nth + 1) - TIME_BYTES..], time.to_le_bytes());
    }

    /// Spreads the items that `narrow` laid out over this stride.
    #[cold]
    pub fn widen(self, bytes: &mut [u8], narrow: Self) {
        for nth in (0..narrow.count()).rev() {
            let time = Record { head: narrow, bytes }.time(nth);
            let (from, to) = (narrow.item_at(nth), self.item_at(nth));
            bytes.copy_within(from..from + narrow.stride(), to);
            bytes[to + narrow.stride()..to + self.stride()].fill(0);
            self.write_time(bytes, nth, time);
        }
    }
}

/// A record to read. Its bytes are padded.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub head: Head,
    pub bytes: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub fn at(bytes: &'a [u8]) -> Self {
        Self { head: Head::read(bytes), bytes }
    }

    #[inline(always)]
    pub fn key(self) -> Padded<'a> {
        Padded { room: &self.bytes[HEAD_BYTES..], len: self.head.key_len() }
    }

    #[inline(always)]
    pub fn brief_time(self, chunk_start: Time) -> Time {
        let offset = u32::from_le_bytes(load(&self.bytes[self.head.item_at(0)..]));
        chunk_start.wrapping_add(offset.into())
    }

    #[inline(always)]
    pub fn item(self, nth: usize) -> Padded<'a> {
        Padded { room: &self.bytes[self.head.item_at(nth)..], len: self.head.stride() }
    }

    #[inline(always)]
    pub fn time(self, nth: usize) -> Time {
        Time::from_le_bytes(load(&self.bytes[self.head.item_at(nth + 1) - TIME_BYTES..]))
    }

    #[inline(always)]
    pub fn newest(self) -> Option<Time> {
        Some(self.time(self.head.count().checked_sub(1)?))
    }

    /// An amount, or the number of a long collection.
    #[inline(always)]
    pub fn number(self, nth: usize) -> u64 {
        self.item(nth).number()
    }

    /// How many of the oldest have left the window, or are forgotten.
    #[inline(always)]
    pub fn expired(self, spec: &Spec, now: Time) -> usize {
        let (count, window) = (self.head.count(), spec.window(now));
        let first = (0..count).find(|&nth| window.holds(self.time(nth)));
        let is_forgotten = |first| spec.forgets(self.time(count - 1), || self.sum(first), now);
        first.filter(|&first| self.head.is_long() || !is_forgotten(first)).unwrap_or(count)
    }

    /// The time of a brief record's item, if it still holds that.
    #[inline(always)]
    pub fn brief_held(self, chunk_start: Time, spec: &Spec, now: Time) -> Option<Time> {
        let time = self.brief_time(chunk_start);
        let is_forgotten = spec.forgets(time, || self.head.brief_item().into(), now);
        (spec.window(now).holds(time) && !is_forgotten).then_some(time)
    }

    #[inline(always)]
    pub fn sum(self, first: usize) -> u128 {
        let mask = load_first(&[0xff; 16], self.head.stride()) as u64;
        let items =
            (first..self.head.count()).map(|nth| load(&self.bytes[self.head.item_at(nth)..]));
        items.map(|item| u128::from(u64::from_le_bytes(item) & mask)).sum()
    }

    /// No member's encoding starts with another's, so the padding need not be compared.
    #[inline(always)]
    pub fn position(self, first: usize, member: Padded) -> Option<usize> {
        let mut fitting =
            first..if member.len <= self.head.stride() { self.head.count() } else { 0 };
        fitting.find(|&nth| member.starts(self.item(nth).room))
    }
}

/// An amount as an item, in as few bytes as it takes.
pub struct Amount([u8; 16], usize);

impl Amount {
    pub fn read(item: &[u8]) -> u64 {
        item.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
    }

    #[inline(always)]
    pub fn new(amount: u64) -> Self {
        Self(u128::from(amount).to_le_bytes(), (amount | 1).ilog2() as usize / 8 + 1)
    }

    /// The item in a brief record's head.
    #[inline(always)]
    pub fn of_brief(head: Head) -> Self {
        Self(u128::from(head.brief_item()).to_le_bytes(), BRIEF_ITEM_BYTES)
    }

    #[inline(always)]
    pub fn item(&self) -> Padded<'_> {
        Padded { room: &self.0, len: self.1 }
    }
}
