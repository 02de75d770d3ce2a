//! Finds the tuples that a slice has already.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::Deref;

use memmap2::{Advice, MmapMut};

use crate::format::{NARROW_TUPLE_BYTES, WIDE_TUPLE_BYTES};

pub const NARROW_TUPLES: usize = 1 << 16;
pub const WIDE_TUPLES: usize = 1 << 14;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// By a tuple's hash.
pub struct Tables {
    pub narrow: [Written<NARROW_TUPLE_BYTES>; NARROW_TUPLES],
    pub wide: [Written<WIDE_TUPLE_BYTES>; WIDE_TUPLES],
}

/// The tables on one huge page. Each packet reads a random place, and would wait for the address of a small page.
pub struct Tuples(MmapMut, PhantomData<Tables>);

impl Tuples {
    pub fn new() -> Self {
        const { assert!(size_of::<Tables>() <= HUGE_PAGE_BYTES) };
        let page = MmapMut::map_anon(HUGE_PAGE_BYTES).expect("there is memory");
        // Only advice: a kernel without huge pages refuses it.
        let _ = page.advise(Advice::HugePage);
        Self(page, PhantomData)
    }
}

impl Deref for Tuples {
    type Target = Tables;

    #[inline(always)]
    fn deref(&self) -> &Tables {
        // SAFETY: the page is writable, large enough and read only so, and its first zeros are unused entries.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

/// A tuple, and where its shard's writer last spelled it out.
#[repr(C, align(8))]
pub struct Written<const BYTES: usize> {
    tuple: Cell<[u8; BYTES]>,
    pub at: Cell<u32>,
}

impl<const BYTES: usize> Written<BYTES> {
    pub fn unused() -> Self {
        Self { tuple: [0; BYTES].into(), at: 0.into() }
    }

    /// Takes the tuple that these bytes begin with, and says whether it had that already, and where.
    #[inline(always)]
    pub fn replace(&self, record: &[u8]) -> (bool, &Cell<u32>) {
        let tuple = *record.first_chunk().expect("a spill is padded");
        let earlier = self.tuple.replace(tuple);
        // With no branch, and no call.
        let ((ours, our_ports), (theirs, their_ports)) = (tuple.as_chunks(), earlier.as_chunks());
        let ports = |rest: &[u8]| rest.first_chunk().copied().map_or(0, u32::from_ne_bytes);
        let mut differ = u64::from(ports(our_ports) ^ ports(their_ports));
        for (ours, theirs) in ours.iter().zip(theirs) {
            differ |= u64::from_ne_bytes(*ours) ^ u64::from_ne_bytes(*theirs);
        }
        (differ == 0, &self.at)
    }
}
