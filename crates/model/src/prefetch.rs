/// Starts loading a cache line. It changes speed only.
#[inline]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing and cannot fault, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, preserves_flags));
    }
    let _ = address;
}

/// The same for every line of a value.
#[inline]
pub fn prefetch_whole<T>(value: &T) {
    let (start, last) = (std::ptr::from_ref(value).cast::<u8>(), size_of::<T>() - 1);
    (0..last).step_by(64).chain([last]).for_each(|offset| prefetch(start.wrapping_add(offset)));
}

/// The same for a line that is about to be written, and that another core may have.
#[inline]
pub fn prefetch_to_write<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above. A processor without the instruction skips it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch(address);
}
