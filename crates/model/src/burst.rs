//! Frames move in bursts. Each step is a short loop over the frames that need it, so that its
//! branches can be foreseen and its memory loads while the others run.

use std::ops::{BitAnd, BitOr, BitOrAssign, Range, Sub};

/// The most frames in a burst.
pub const BURST: usize = u64::BITS as usize;

/// One word for each place in a burst. The compiler gives up on loops that write columns of several
/// widths, so small values are widened or packed.
pub type Column = [u64; BURST];

/// Those of a burst of this length. The compiler can see that they are within a column.
#[inline(always)]
pub fn places(len: usize) -> Range<usize> {
    0..len.min(BURST)
}

/// Some places in a burst. It gives them in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Places(u64);

impl Places {
    /// The places of a burst of this length.
    #[inline(always)]
    pub fn all(len: usize) -> Self {
        Self(u64::MAX.checked_shr((BURST - len) as u32).unwrap_or(0))
    }

    /// If `test` is inlined and has no branches, it runs on many places at once.
    #[inline(always)]
    pub fn that(len: usize, mut test: impl FnMut(usize) -> bool) -> Self {
        let mut found = Self::default();
        for place in places(len) {
            found.add_if(place, test(place));
        }
        found
    }

    /// It takes no branch.
    #[inline(always)]
    pub fn add_if(&mut self, place: usize, is_added: bool) {
        self.0 |= u64::from(is_added) << place;
    }

    #[inline(always)]
    pub fn has(self, place: usize) -> bool {
        self.0 >> place & 1 != 0
    }

    #[inline(always)]
    pub fn after(self, place: usize) -> Self {
        Self(self.0 & !1 << place)
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl Iterator for Places {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let first = std::num::NonZero::new(self.0)?.trailing_zeros() as usize;
        self.0 &= self.0 - 1;
        Some(first % BURST)
    }
}

impl BitAnd for Places {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Places {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Places {
    #[inline(always)]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Sub for Places {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
