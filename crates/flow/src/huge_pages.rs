//! A hint to the kernel. It changes speed only.

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Allocates a table on huge pages where it spans any, which spares a page walk for each lookup.
pub fn table_of<T: Clone + Default>(len: usize) -> Vec<T> {
    let mut table = Vec::<T>::with_capacity(len);
    let start = table.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE_BYTES);
    let pages = (len * size_of::<T>()).saturating_sub(skipped) / HUGE_PAGE_BYTES;
    #[cfg(target_os = "linux")]
    if pages > 0 {
        // SAFETY: the range lies inside the allocation, and this advice leaves contents alone.
        unsafe {
            libc::madvise(start.add(skipped).cast(), pages * HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE);
        }
    }
    table.resize(len, T::default());
    table
}
