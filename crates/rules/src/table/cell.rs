//! What one column holds in one row: a head, and then items of one size, oldest first. An item is a
//! member, a value or an amount, padded with zeros to the cell's stride, and then its time.
//!
//! What outgrows that moves to a [`Long`](super::long::Long), whose number is then the one item.

use seine_model::Time;

use super::{Column, Window};
use crate::wire::{Padded, load, load_first, store};

pub const HEAD_BYTES: usize = 4;
const TIME_BYTES: usize = 8;
const MAX_ITEMS: usize = 31;
const MAX_BYTES: usize = 768;

/// From the low bits up: 5 of the count, 10 of the stride, whether it is long, and the column.
#[derive(Clone, Copy)]
pub struct Head(u32);

impl Head {
    const LONG: u32 = 1 << 15;
    pub const NONE: Self = Self(0);

    /// `None` if a row cannot hold that much.
    #[inline(always)]
    pub fn new(column: Column, stride: usize, count: usize) -> Option<Self> {
        let fits = count <= MAX_ITEMS && count.max(1) * (stride + TIME_BYTES) <= MAX_BYTES;
        fits.then_some(Self(u32::from(column) << 16 | (stride as u32) << 5 | count as u32))
    }

    pub fn long(column: Column) -> Self {
        Self(u32::from(column) << 16 | Self::LONG | 4 << 5 | 1)
    }

    #[inline(always)]
    pub fn read(bytes: &[u8]) -> Self {
        Self(u32::from_le_bytes(load(bytes)))
    }

    #[inline(always)]
    pub fn write(self, bytes: &mut [u8]) {
        store(bytes, self.0.to_le_bytes());
    }

    #[inline(always)]
    pub fn column(self) -> Column {
        (self.0 >> 16) as Column
    }

    pub fn in_column(self, column: Column) -> Self {
        Self(self.0 & 0xffff | u32::from(column) << 16)
    }

    #[inline(always)]
    pub fn is_long(self) -> bool {
        self.0 & Self::LONG != 0
    }

    #[inline(always)]
    pub fn stride(self) -> usize {
        self.0 as usize >> 5 & 0x3ff
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        self.0 as usize & MAX_ITEMS
    }

    /// The same with only its first items.
    #[inline(always)]
    pub fn cut_to(self, count: usize) -> Self {
        Self(self.0 & !(MAX_ITEMS as u32) | count as u32)
    }

    /// Where an item starts in the cell.
    #[inline(always)]
    pub fn item_at(self, nth: usize) -> usize {
        HEAD_BYTES + nth * (self.stride() + TIME_BYTES)
    }

    /// A cell with no item is left out of its row.
    #[inline(always)]
    pub fn cell_bytes(self) -> usize {
        if self.count() == 0 { 0 } else { self.item_at(self.count()) }
    }

    #[inline(always)]
    pub fn write_item(self, cell: &mut [u8], nth: usize, item: Padded, time: Time) {
        let (place, stride) = (&mut cell[self.item_at(nth)..], self.stride());
        // What a wide store puts beyond the stride, the time then covers.
        match stride {
            0..=8 => store(place, (load_first(item.room, item.len) as u64).to_le_bytes()),
            _ => {
                place[..item.len].copy_from_slice(item.bytes());
                if item.len < stride {
                    place[item.len..stride].fill(0);
                }
            }
        }
        self.write_time(cell, nth, time);
    }

    #[inline(always)]
    pub fn write_time(self, cell: &mut [u8], nth: usize, time: Time) {
        store(&mut cell[self.item_at(nth + 1) - TIME_BYTES..], time.to_le_bytes());
    }

    /// Spreads the items that `narrow` laid out over this stride.
    #[cold]
    pub fn widen(self, cell: &mut [u8], narrow: Self) {
        for nth in (0..narrow.count()).rev() {
            let time = Items { head: narrow, cell }.time(nth);
            let (from, to) = (narrow.item_at(nth), self.item_at(nth));
            cell.copy_within(from..from + narrow.stride(), to);
            cell[to + narrow.stride()..to + self.stride()].fill(0);
            self.write_time(cell, nth, time);
        }
    }
}

/// A cell to read. Its bytes are padded.
#[derive(Clone, Copy)]
pub struct Items<'a> {
    pub head: Head,
    pub cell: &'a [u8],
}

impl<'a> Items<'a> {
    #[inline(always)]
    pub fn item(self, nth: usize) -> Padded<'a> {
        Padded { room: &self.cell[self.head.item_at(nth)..], len: self.head.stride() }
    }

    #[inline(always)]
    pub fn time(self, nth: usize) -> Time {
        Time::from_le_bytes(load(&self.cell[self.head.item_at(nth + 1) - TIME_BYTES..]))
    }

    #[inline(always)]
    pub fn newest(self) -> Time {
        self.time(self.head.count() - 1)
    }

    /// An amount, or the number of a long collection.
    #[inline(always)]
    pub fn number(self, nth: usize) -> u64 {
        let item = self.item(nth);
        load_first(item.room, item.len) as u64
    }

    /// How many of the oldest have left the window.
    #[inline(always)]
    pub fn expired(self, window: Window) -> usize {
        let count = self.head.count();
        (0..count).find(|&nth| window.holds(self.time(nth))).unwrap_or(count)
    }

    #[inline(always)]
    pub fn sum(self, first: usize) -> u128 {
        (first..self.head.count()).map(|nth| u128::from(self.number(nth))).sum()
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
    #[inline(always)]
    pub fn new(amount: u64) -> Self {
        Self(u128::from(amount).to_le_bytes(), (amount | 1).ilog2() as usize / 8 + 1)
    }

    #[inline(always)]
    pub fn item(&self) -> Padded<'_> {
        Padded { room: &self.0, len: self.1 }
    }
}
