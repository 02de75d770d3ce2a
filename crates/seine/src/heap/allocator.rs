//! mimalloc, but a node takes its large blocks from the C library.
//!
//! mimalloc gives each thread a page for each size, of up to 4 MiB for large blocks, and one block keeps
//! its page resident. So a node's threads touch several times the memory that they hold, and fresh pages
//! are dear. The C library has one heap for all sizes, in which free neighbours join.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

use super::recent;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const LARGE_BYTES: usize = 1 << 10;
/// Smaller ones are too frequent for a lock. Larger ones share no page in mimalloc, and would be copied under that lock.
const MIDDLING_BYTES: Range<usize> = 8 << 10..(512 << 10) + 1;
/// mimalloc aligns every block so.
const LEAST_ALIGNMENT: usize = 8;

/// The sizes that the shared heap gives.
static SHARED_FROM: AtomicUsize = AtomicUsize::new(usize::MAX);
static SHARED_UNTIL: AtomicUsize = AtomicUsize::new(0);
/// Where that heap starts, if it is to lie on huge pages, and where it ended when it last asked for them.
static DENSE_FROM: AtomicUsize = AtomicUsize::new(0);
static DENSE_UNTIL: AtomicUsize = AtomicUsize::new(0);

/// The largest blocks that threads keep for themselves.
static RECENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// From now on, threads [keep a few small blocks](recent). Each holds a page, so it is for a process with room.
pub fn keep_recent_blocks() {
    const { assert!(recent::LARGEST_BYTES < LARGE_BYTES, "all of them are mimalloc's") };
    RECENT_BYTES.store(recent::LARGEST_BYTES, Relaxed);
}

/// From now on, all threads take their large blocks from one heap, which keeps little that is free.
/// A process may share its blocks in one way only.
pub fn share_large_blocks() {
    share(LARGE_BYTES..usize::MAX, 256 << 10, 128 << 10);
}

/// The same for a node with room, whose heap is kept for speed.
pub fn share_middling_blocks() {
    if cfg!(target_env = "gnu") {
        share(MIDDLING_BYTES, 32 << 20, 16 << 20);
        DENSE_FROM.store(end_of_shared_heap().next_multiple_of(super::HUGE_PAGE_BYTES), Relaxed);
    }
}

/// The heap has no block of `mapped_from` bytes or more, and grows and shrinks in steps of `step_bytes`.
fn share(sizes: Range<usize>, mapped_from: libc::c_int, step_bytes: libc::c_int) {
    #[cfg(target_env = "gnu")]
    // SAFETY: the calls take no pointer.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // Unless it is set, it rises with each large block that is freed.
        libc::mallopt(libc::M_MMAP_THRESHOLD, mapped_from);
        libc::mallopt(libc::M_TOP_PAD, step_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, step_bytes);
    }
    SHARED_UNTIL.store(sizes.end, Relaxed);
    SHARED_FROM.store(sizes.start, Relaxed);
}

fn end_of_shared_heap() -> usize {
    // SAFETY: with 0 it only reads.
    unsafe { libc::sbrk(0) }.expose_provenance()
}

/// Takes each block of the shared heap, which may have grown for it. That heap is dense, so huge pages waste nothing.
#[inline]
fn keep_on_huge_pages(block: *mut u8) -> *mut u8 {
    if let from @ 1.. = DENSE_FROM.load(Relaxed)
        && let end = end_of_shared_heap()
        && end != DENSE_UNTIL.load(Relaxed)
    {
        DENSE_UNTIL.store(end, Relaxed);
        super::advise(from, end.saturating_sub(from), libc::MADV_HUGEPAGE);
    }
    block
}

/// Whether most of the shared heap is free, as after a flood.
pub fn is_shared_heap_sparse() -> bool {
    const NEGLIGIBLE_BYTES: usize = 64 << 20;
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and any thread may make it.
    return matches!(unsafe { libc::mallinfo2() }, it if it.fordblks > it.uordblks.max(NEGLIGIBLE_BYTES));
    #[cfg(not(target_env = "gnu"))]
    false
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
    bytes >= SHARED_FROM.load(Relaxed) && bytes < SHARED_UNTIL.load(Relaxed)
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
        if layout.size() <= RECENT_BYTES.load(Relaxed)
            && let Some(block) = recent::take(layout)
        {
            return block;
        }
        // SAFETY: all have the caller's contract.
        unsafe {
            match layout.align() {
                _ if is_shared(layout.size()) => keep_on_huge_pages(System.alloc(layout)),
                ..=LEAST_ALIGNMENT => libmimalloc_sys::mi_malloc(layout.size()).cast(),
                _ => MiMalloc.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            match is_shared(layout.size()) {
                true => keep_on_huge_pages(System.alloc_zeroed(layout)),
                false => MiMalloc.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if layout.size() <= RECENT_BYTES.load(Relaxed) && recent::keep(block, layout.size()) {
                return;
            }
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
            if !is_shared(layout.size()) && !is_shared(bytes) {
                return MiMalloc.realloc(block, layout, bytes);
            } else if is_shared(bytes) && was_shared(block, layout) {
                return keep_on_huge_pages(System.realloc(block, layout, bytes));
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
