//! Tells which packets of a slice share a series, by where their tuples lie.

use std::hint::select_unpredictable;

use crate::walk::Form;

/// Two tuples share a slot only if they are 32 KiB apart, and then cost one more series.
const SLOTS: usize = 1 << 12;

/// What the packets of a series share. From the low end: their [family](Form::family), and the tuple's place
/// among the bytes of all slices so far.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Id(u64);

impl Id {
    const PLACE_AT: u32 = 9;

    #[inline(always)]
    pub fn new(place: u64, family: u16) -> Self {
        Self(place << Self::PLACE_AT | u64::from(family))
    }

    #[inline(always)]
    pub fn place(self) -> u64 {
        self.0 >> Self::PLACE_AT
    }

    #[inline(always)]
    pub fn is_wide(self) -> bool {
        self.0 as u16 & Form::WIDE != 0
    }

    #[inline(always)]
    pub fn proto(self) -> u8 {
        self.0 as u8
    }
}

/// By a tuple's place, the series that it last had. Ids are compared, so it is never cleared.
pub struct Latest {
    ids: [Id; SLOTS],
    series: [u32; SLOTS],
}

impl Latest {
    pub fn new() -> Box<Self> {
        Box::new(Self { ids: [Id::default(); SLOTS], series: [0; SLOTS] })
    }

    /// The series of a packet: its tuple's latest, or else `next`. Says whether that is new.
    #[inline(always)]
    pub fn series(&mut self, id: Id, next: u32) -> (u32, bool) {
        let slot = (id.place() >> 3) as usize % SLOTS;
        let is_new = std::mem::replace(&mut self.ids[slot], id) != id;
        self.series[slot] = select_unpredictable(is_new, next, self.series[slot]);
        (self.series[slot], is_new)
    }
}
