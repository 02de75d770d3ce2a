//! mimalloc, but a small node takes its large blocks from the C library.
//!
//! mimalloc gives each thread a page for each size, of up to 4 MiB for large blocks, and one block keeps
//! its page resident. So the threads of a keeper with many replicas held 284 MiB for a heap of 100.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const LARGE_BYTES: usize = 1 << 10;
static SHARES_LARGE_BLOCKS: AtomicBool = AtomicBool::new(false);

/// From now on, all threads take their large blocks from one heap.
pub fn share_large_blocks() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the calls take no pointer.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // Unless it is set, it rises with each large block that is freed.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
    }
    SHARES_LARGE_BLOCKS.store(true, Relaxed);
}

/// By itself, that heap gives back only its end.
pub fn trim_shared_blocks() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and any thread may make it.
    unsafe {
        libc::malloc_trim(0);
    }
}

struct Allocator;

#[inline(always)]
fn is_shared(bytes: usize) -> bool {
    bytes >= LARGE_BYTES && SHARES_LARGE_BLOCKS.load(Relaxed)
}

/// A large block may be older than the sharing.
#[inline(always)]
fn was_shared(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: any address may be asked about.
    is_shared(layout.size()) && !unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

// SAFETY: each call goes to one of two allocators, and a block goes back to the one that made it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: both have the caller's contract.
        unsafe {
            if is_shared(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            match is_shared(layout.size()) {
                true => System.alloc_zeroed(layout),
                false => MiMalloc.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            match was_shared(block, layout) {
                true => System.dealloc(block, layout),
                false => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout, and both blocks hold what is copied.
        unsafe {
            if !is_shared(layout.size().max(bytes)) {
                return MiMalloc.realloc(block, layout, bytes);
            } else if is_shared(bytes) && was_shared(block, layout) {
                return System.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(bytes));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[test]
fn a_block_keeps_its_bytes_as_it_moves_between_the_heaps() {
    let mut block = vec![7_u8; 2 * LARGE_BYTES];
    share_large_blocks();
    for bytes in [3 * LARGE_BYTES, 1 << 20, 100, 200, LARGE_BYTES] {
        block.resize(bytes, 7);
        block.shrink_to_fit();
        assert!(block.iter().all(|&byte| byte == 7));
        let layout = Layout::for_value(&block[..]);
        assert_eq!(was_shared(block.as_mut_ptr(), layout), bytes >= LARGE_BYTES);
    }
}
