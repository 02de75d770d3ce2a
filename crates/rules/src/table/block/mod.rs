//! What an entry holds beyond its own words: a header and then bytes, in one allocation.

mod amounts;
mod members;

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::mem::ManuallyDrop;
use std::ptr::{NonNull, with_exposed_provenance_mut};

use seine_model::Time;

pub use self::amounts::Amounts;
pub use self::members::{Members, Tagged};
use crate::wire::copy;

/// The low bits of an entry's first word say what the others point to.
pub const KIND_MASK: u64 = 7;

/// # Safety
/// What `tail_bytes` gives must not change while the header is in a block.
pub unsafe trait Header {
    const KIND: u64;

    fn tail_bytes(&self) -> usize;
}

pub struct Block<H: Header>(NonNull<H>);

impl<H: Header> Block<H> {
    /// Its bytes are zero.
    #[inline(always)]
    fn with(header: H) -> Self {
        let layout = Self::layout(&header);
        // SAFETY: the layout is not empty, and starts with that of a header.
        unsafe {
            let room = NonNull::new(alloc(layout).cast::<H>());
            let room = room.unwrap_or_else(|| handle_alloc_error(layout));
            // The allocator's own way to zeroed memory takes twice as long.
            room.cast::<u8>().write_bytes(0, layout.size());
            room.write(header);
            Self(room)
        }
    }

    #[inline(always)]
    fn layout(header: &H) -> Layout {
        const { assert!(align_of::<H>() as u64 > KIND_MASK) };
        Layout::from_size_align(Self::bytes_for(header), align_of::<H>()).expect("a block is small")
    }

    #[inline(always)]
    pub fn memory_bytes(&self) -> usize {
        Self::bytes_for(self.header())
    }

    /// The allocator has a quick way for such sizes.
    #[inline(always)]
    fn bytes_for(header: &H) -> usize {
        (size_of::<H>() + header.tail_bytes()).next_multiple_of(16)
    }

    #[inline(always)]
    fn header(&self) -> &H {
        // SAFETY: it owns a header.
        unsafe { self.0.as_ref() }
    }

    #[inline(always)]
    fn tail(&self) -> &[u8] {
        // SAFETY: so many bytes follow that.
        unsafe {
            std::slice::from_raw_parts(self.0.add(1).as_ptr().cast(), self.header().tail_bytes())
        }
    }

    #[inline(always)]
    fn parts(&mut self) -> (&mut H, &mut [u8]) {
        let len = self.header().tail_bytes();
        // SAFETY: as above, and the two do not overlap.
        unsafe {
            (self.0.as_mut(), std::slice::from_raw_parts_mut(self.0.add(1).as_ptr().cast(), len))
        }
    }

    #[inline(always)]
    pub fn into_word(self) -> u64 {
        ManuallyDrop::new(self).0.as_ptr().expose_provenance() as u64 | H::KIND
    }

    /// # Safety
    /// The word must be from [`Self::into_word`] for this kind. It keeps owning the block, which
    /// nothing else may use meanwhile.
    #[inline(always)]
    pub unsafe fn lent_by(word: u64) -> ManuallyDrop<Self> {
        let header = with_exposed_provenance_mut((word - H::KIND) as usize);
        // SAFETY: it was an allocation's address.
        ManuallyDrop::new(Self(unsafe { NonNull::new_unchecked(header) }))
    }
}

impl<H: Header> Drop for Block<H> {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: it was allocated with this layout.
        unsafe { dealloc(self.0.as_ptr().cast(), Self::layout(self.header())) };
    }
}

/// One item that its entry has no room for.
#[repr(C)]
pub struct Single {
    time: Time,
    len: usize,
}

// SAFETY: nothing changes `len`.
unsafe impl Header for Single {
    const KIND: u64 = 6;

    #[inline(always)]
    fn tail_bytes(&self) -> usize {
        self.len
    }
}

impl Block<Single> {
    #[inline]
    pub fn new(time: Time, item: &[u8]) -> Self {
        let mut block = Self::with(Single { time, len: item.len().next_multiple_of(16) });
        copy(block.parts().1, item);
        block
    }

    /// Zeros may follow the item.
    #[inline(always)]
    pub fn get(&self) -> (Time, &[u8]) {
        (self.header().time, self.tail())
    }

    /// Returns false unless the item fills most of it.
    #[inline]
    pub fn replace(&mut self, time: Time, item: &[u8]) -> bool {
        let (header, tail) = self.parts();
        let fits = (item.len()..=2 * item.len() + 16).contains(&tail.len());
        if fits {
            let (own, rest) = tail.split_at_mut(item.len());
            (header.time, (), ()) = (time, own.copy_from_slice(item), rest.fill(0));
        }
        fits
    }
}

/// The places of a ring that are in use, oldest first.
#[derive(Clone, Copy)]
#[repr(C)]
struct Ring {
    start: u8,
    len: u8,
    room: u8,
}

impl Ring {
    #[inline(always)]
    fn place(self, nth: u8) -> usize {
        let place = usize::from(self.start) + usize::from(nth);
        place.checked_sub(self.room.into()).unwrap_or(place)
    }

    #[inline(always)]
    fn drop_oldest(&mut self) {
        (self.start, self.len) = (self.place(1) as u8, self.len - 1);
    }

    /// All of them, as two stretches.
    #[inline(always)]
    fn halves(self) -> [std::ops::Range<usize>; 2] {
        let [start, len, room] = [self.start, self.len, self.room].map(usize::from);
        [start..room.min(start + len), 0..(start + len).saturating_sub(room)]
    }
}
