//! One cache line that says which of 31 records may have a key.

pub const SLOTS: usize = 31;

/// A free slot's.
pub const NO_TAG: u16 = 0;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Group {
    /// Sixteen bits of each record's hash.
    pub tags: [u16; SLOTS],
    /// How many records found it full, and lie beyond it.
    pub passed: u16,
}

const ALL: u32 = (1 << SLOTS) - 1;

impl Group {
    /// A bit for each slot with this tag.
    #[inline(always)]
    #[cfg(target_arch = "x86_64")]
    pub fn having(&self, tag: u16) -> u32 {
        use std::arch::x86_64::*;
        // SAFETY: SSE2 is part of x86-64, and a group is four aligned vectors of plain numbers.
        unsafe {
            let (lanes, tag) = (std::ptr::from_ref(self).cast(), _mm_set1_epi16(tag as i16));
            let equal =
                |at: usize| _mm_cmpeq_epi16(_mm_load_si128(<*const __m128i>::add(lanes, at)), tag);
            let half = |at| _mm_movemask_epi8(_mm_packs_epi16(equal(at), equal(at + 1))) as u32;
            (half(0) | half(2) << 16) & ALL
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    pub fn having(&self, tag: u16) -> u32 {
        self.having_portably(tag)
    }

    #[cfg(any(test, not(target_arch = "x86_64")))]
    fn having_portably(&self, tag: u16) -> u32 {
        (0..SLOTS).fold(0, |bits, slot| bits | u32::from(self.tags[slot] == tag) << slot)
    }

    #[inline(always)]
    pub fn used(&self) -> u32 {
        !self.having(NO_TAG) & ALL
    }
}

/// The places of a word's bits, from the lowest.
#[inline(always)]
pub fn bits(mut word: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (word != 0).then_some(word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        lowest
    })
}

#[test]
fn vectors_find_what_a_loop_does() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..1000 {
        let mut draw = || [0, 1, 0x100, 0x8000, u16::MAX][rng.usize(..5)];
        let (group, tag) = (Group { tags: [(); SLOTS].map(|()| draw()), passed: draw() }, draw());
        assert_eq!(group.having(tag), group.having_portably(tag));
    }
}
