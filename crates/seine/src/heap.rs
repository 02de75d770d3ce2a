//! The allocator. Fresh pages are dear, above all on a virtual machine, so it takes few of them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t =
    include!(concat!(env!("OUT_DIR"), "/purge_delay.rs"));

/// Call it before any other thread starts.
pub fn tune() {
    keep_freed_memory();
    start_on_small_pages();
}

/// Nodes free and take the same buffers many times a second. So freed memory is kept for 10 s
/// instead of 1.
fn keep_freed_memory() {
    // SAFETY: the call takes no pointer, and no other thread exists yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, 10_000) };
}

/// Huge pages speed up large tables, but a small heap is sparse, and pays more to zero them than
/// it gains. The heap grows upwards, so only a large one reaches them.
fn start_on_small_pages() {
    const SMALL_BYTES: usize = 256 << 20;
    let first_block = Box::new(0_u8);
    let start = (&raw const *first_block).map_addr(|at| at - at % rustix::param::page_size());
    // SAFETY: this advice leaves contents alone, and a kernel that refuses it changes nothing.
    unsafe { libc::madvise(start.cast_mut().cast(), SMALL_BYTES, libc::MADV_NOHUGEPAGE) };
    allow_huge_pages(!HUGE_PAGES_WERE_OFF.load(Relaxed));
}

static HUGE_PAGES_WERE_OFF: AtomicBool = AtomicBool::new(false);

/// The heap is made before `main`, and would at once take two huge pages. To zero them was a
/// quarter of a node's start.
#[used]
// SAFETY: the function needs nothing of the runtime, and makes only system calls.
#[unsafe(link_section = ".preinit_array")]
static BEFORE_THE_HEAP: extern "C" fn() = {
    extern "C" fn forbid_huge_pages() {
        HUGE_PAGES_WERE_OFF.store(!allow_huge_pages(false), Relaxed);
    }
    forbid_huge_pages
};

/// Returns whether they were allowed.
fn allow_huge_pages(allows: bool) -> bool {
    // SAFETY: the calls take no pointer, and a kernel that refuses them changes nothing.
    unsafe {
        let were_allowed =
            libc::prctl(libc::PR_GET_THP_DISABLE, 0_usize, 0_usize, 0_usize, 0_usize) <= 0;
        libc::prctl(libc::PR_SET_THP_DISABLE, usize::from(!allows), 0_usize, 0_usize, 0_usize);
        were_allowed
    }
}

/// Each of many threads has a small heap, which is as sparse. With huge pages, an ingest of 500
/// sources took four times the memory.
pub fn expect_threads(count: usize) {
    const MANY: usize = 32;
    if count >= MANY {
        allow_huge_pages(false);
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
