//! Most frames are repeats: bare ACKs or datagrams that differ from an earlier one of their slice only
//! in their stamps. They are recognised without being decoded.

use std::hint::select_unpredictable;
use std::ops::AddAssign;

use seine_model::{Stamp, Time};

use crate::Record;
use crate::format::{Ends, kind};

/// Two tuples share a slot only if they are 32 KiB apart.
const SLOTS: usize = 1 << 13;
const NUMBERS: usize = 1 << u8::BITS;

/// A count of frames, and the wrapping sum of their checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    pub frames: u64,
    pub checksum: u64,
}

impl Sum {
    #[inline(always)]
    pub(crate) fn of(ends: Ends, stamp: Stamp) -> Self {
        Self { frames: 1, checksum: ends.checksum(stamp) }
    }
}

impl AddAssign for Sum {
    #[inline(always)]
    fn add_assign(&mut self, more: Self) {
        // A checkpoint can start the count anywhere.
        self.frames = self.frames.wrapping_add(more.frames);
        self.checksum = self.checksum.wrapping_add(more.checksum);
    }
}

/// Where a packet's tuple is, and the kind that a repeat of it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Id(u64);

impl Id {
    #[inline(always)]
    pub fn of(kind: u8, tuple_at: usize) -> Self {
        Self((tuple_at as u64) << 8 | u64::from(kind & !kind::SAME))
    }

    #[inline(always)]
    fn slot(self) -> usize {
        (self.0 >> 11 << 1 | u64::from(self.0 as u8 & kind::REVERSED != 0)) as usize % SLOTS
    }
}

impl Default for Id {
    /// That of a frame that can have no repeats.
    fn default() -> Self {
        Self(kind::SAME.into())
    }
}

/// The records of one slice whose repeats [`Cursor::pass_repeats`](crate::Cursor::pass_repeats)
/// passes over, each under a number of the caller's choice.
pub struct Repeats {
    /// By an id's slot, the number that may have it. Ids are compared, so it is never cleared.
    numbers: [u8; SLOTS],
    ids: [Id; NUMBERS],
    ends: [Ends; NUMBERS],
    last_times: [Time; NUMBERS],
}

/// No frame that is passed over has this time.
const NEVER: Time = Time::MAX;

impl Default for Repeats {
    fn default() -> Self {
        Self {
            numbers: [0; SLOTS],
            ids: [Id::default(); NUMBERS],
            ends: [Ends::default(); NUMBERS],
            last_times: [NEVER; NUMBERS],
        }
    }
}

impl Repeats {
    /// Each record must be [forgotten](Self::forget) before another slice is read. Unless it
    /// `takes_repeats`, none is passed over.
    #[inline(always)]
    pub fn expect(&mut self, number: u8, record: &Record, takes_repeats: bool) {
        let id = select_unpredictable(takes_repeats, record.id, Id::default());
        self.numbers[id.slot()] = number;
        let at = usize::from(number);
        (self.ids[at], self.ends[at], self.last_times[at]) = (id, record.ends, NEVER);
    }

    /// Gives the time of the record's last repeat.
    #[inline]
    pub fn forget(&mut self, number: u8) -> Option<Time> {
        self.ids[usize::from(number)] = Id::default();
        Some(self.last_times[usize::from(number)]).filter(|&time| time != NEVER)
    }

    /// Notes a frame, if it is a repeat.
    #[inline(always)]
    pub(crate) fn note(&mut self, id: Id, stamp: Stamp) -> Option<Sum> {
        let at = usize::from(self.numbers[id.slot()]);
        (self.ids[at] == id).then(|| {
            self.last_times[at] = stamp.time;
            Sum::of(self.ends[at], stamp)
        })
    }
}
