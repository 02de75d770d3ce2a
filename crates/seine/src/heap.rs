//! The allocator. Fresh pages are dear, above all on a virtual machine, so it takes few of them.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OPTIONS: [libmimalloc_sys::mi_option_t; 2] =
    include!(concat!(env!("OUT_DIR"), "/heap_options.rs"));
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = OPTIONS[0];
const LEAST_PURGE_KIB: libmimalloc_sys::mi_option_t = OPTIONS[1];

/// Call it before any other thread starts.
pub fn tune() {
    keep_freed_memory();
    keep_huge_pages_whole();
    start_on_small_pages();
}

/// Nodes free and take the same buffers many times a second. So freed memory is kept for 10 s
/// instead of 1.
fn keep_freed_memory() {
    // SAFETY: the call takes no pointer, and no other thread exists yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, 10_000) };
}

/// Giving back a part of a huge page splits it for good, and an aged heap would have few left.
fn keep_huge_pages_whole() {
    // SAFETY: as above.
    unsafe { libmimalloc_sys::mi_option_set(LEAST_PURGE_KIB, 2048) };
}

/// Huge pages speed up large tables, but a small heap is sparse, and pays more to zero them than
/// it gains. The heap grows upwards, so only a large one reaches them.
fn start_on_small_pages() {
    const SMALL_BYTES: usize = 64 << 20;
    let first_block = Box::new(0_u8);
    let start = (&raw const *first_block).map_addr(|at| at - at % rustix::param::page_size());
    // SAFETY: this advice leaves contents alone, and a kernel that refuses it changes nothing.
    unsafe { libc::madvise(start.cast_mut().cast(), SMALL_BYTES, libc::MADV_NOHUGEPAGE) };
}

/// Each of many threads has a small heap, which is as sparse. With huge pages, an ingest of 500
/// sources took four times the memory.
pub fn expect_threads(count: usize) {
    const MANY: usize = 32;
    if count >= MANY {
        // SAFETY: the call takes no pointer, and a kernel that refuses it changes nothing.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize) };
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_option_is_the_one_whose_default_is_a_second() {
        // SAFETY: the call takes no pointer, and no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_MS) }, 1_000);
    }
}
