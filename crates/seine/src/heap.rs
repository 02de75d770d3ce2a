//! The allocator. Fresh pages are dear, above all on a virtual machine, so it takes few of them.

mod allocator;
mod recent;

use std::ffi::c_long;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::with_exposed_provenance_mut;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use seine_node::timers::TURN;

const OPTIONS: [libmimalloc_sys::mi_option_t; 2] =
    include!(concat!(env!("OUT_DIR"), "/heap_options.rs"));
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = OPTIONS[0];
const LEAST_PURGE_KIB: libmimalloc_sys::mi_option_t = OPTIONS[1];

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// So much of the heap, from `START` on, begins on small pages.
const SMALL_BYTES: usize = 256 << 20;
const ROOMY_BYTES: u64 = 1 << 30;
static START: AtomicUsize = AtomicUsize::new(0);

/// Call it before any other thread starts.
pub fn tune() {
    // Nodes free and take the same buffers many times a second.
    keep_freed_memory(60_000);
    // Giving back a part of a huge page splits it. This makes that rare, though mimalloc still does it.
    set_least_purge(2048);
    start_on_small_pages();
}

fn keep_freed_memory(ms: c_long) {
    // SAFETY: the call takes no pointer, and no other thread exists yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, ms) };
}

fn set_least_purge(kib: c_long) {
    // SAFETY: as above.
    unsafe { libmimalloc_sys::mi_option_set(LEAST_PURGE_KIB, kib) };
}

/// Huge pages speed up large tables. But a small heap is sparse, and on a virtual machine a fresh huge page
/// costs several times as much as its small ones. The heap grows upwards, so only a large one reaches them.
fn start_on_small_pages() {
    let first_block = Box::new(0_u8);
    let start = (&raw const *first_block).expose_provenance();
    START.store(start, Relaxed);
    advise(start - start % rustix::param::page_size(), SMALL_BYTES, libc::MADV_NOHUGEPAGE);
}

fn take_huge_pages_after(bytes: usize) {
    let from = (START.load(Relaxed) + bytes).next_multiple_of(HUGE_PAGE_BYTES);
    advise(from, SMALL_BYTES - bytes, libc::MADV_HUGEPAGE);
}

/// The reference fills its heap densely, and its few large tables would wait for the addresses of small pages.
/// It packs them only as the memory fills.
pub fn fit_reference() {
    take_huge_pages_after(32 << 20);
    allocator::keep_recent_blocks();
    settle_on_huge_pages();
    watch_share_of(seine_node::memory::usable_bytes(), seine_rows::Packing::set_memory_share);
}

/// Memory that is kept for later, and the unused parts of huge pages, came to a quarter of a gigabyte on a
/// keeper in recovery. A node with no room for that does without both. Call it before any other thread starts.
pub fn fit_node(limit_bytes: u64) {
    if limit_bytes >= ROOMY_BYTES {
        allocator::share_middling_blocks();
        allocator::keep_recent_blocks();
        give_back_near(limit_bytes);
        return settle_on_huge_pages();
    }
    allocator::share_large_blocks();
    keep_freed_memory(10);
    set_least_purge(0);
    // SAFETY: the call takes no pointer. Without it, the purge that is due in a minute would hold up all others.
    unsafe { libmimalloc_sys::mi_collect(true) };
    forgo_huge_pages();
    give_back_near(limit_bytes);
}

/// A worker node reads its heap at random, and would wait for the addresses of small pages.
pub fn expect_random_reads(limit_bytes: u64) {
    if limit_bytes >= ROOMY_BYTES {
        take_huge_pages_after(32 << 20);
    }
}

/// Freed memory is kept for a minute, but not once the process comes near its limit.
fn give_back_near(limit_bytes: u64) {
    watch_share_of(limit_bytes, |share| {
        if share > 0.75 {
            forgo_huge_pages();
            // SAFETY: the call takes no pointer, and any thread may make it.
            unsafe { libmimalloc_sys::mi_collect(true) };
            allocator::trim_shared_blocks();
        }
    });
}

/// From now on, `notice` hears what share of so many bytes is resident.
fn watch_share_of(bytes: u64, notice: fn(f64)) {
    let _ = std::thread::Builder::new().name("memory".into()).spawn(move || {
        while let resident @ 1.. = seine_node::memory::resident_bytes() {
            notice(resident as f64 / bytes as f64);
            std::thread::sleep(TURN);
        }
    });
}

/// From now on, the parts of the heap that have filled up move to huge pages, or back to them. That pays within a minute or so.
fn settle_on_huge_pages() {
    const EVERY: Duration = Duration::from_secs(60);
    /// Nearly all that mimalloc reserves at first.
    const FIRST_ARENA_BYTES: usize = 1000 << 20;
    /// A move takes milliseconds, and all at once they held a busy node's alerts up for a second.
    const RESTS_PER_MOVE: u32 = 200;
    const LONGEST_REST: Duration = Duration::from_secs(1);
    const MADV_COLLAPSE: libc::c_int = 25;
    let start = START.load(Relaxed).next_multiple_of(HUGE_PAGE_BYTES);
    let _ =
        std::thread::Builder::new().name("huge pages".into()).spawn(move || -> io::Result<()> {
            // `mincore` says the same, but systemd's filter for services kills whoever calls it.
            let page_map = File::open("/proc/self/pagemap")?;
            loop {
                std::thread::sleep(EVERY);
                if allocator::is_shared_heap_sparse() {
                    allocator::trim_shared_blocks();
                }
                let stretches = (start..start + FIRST_ARENA_BYTES).step_by(HUGE_PAGE_BYTES);
                for at in stretches.filter(|&at| is_mostly_used(&page_map, at)) {
                    let began = Instant::now();
                    advise(at, HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE);
                    advise(at, HUGE_PAGE_BYTES, MADV_COLLAPSE);
                    std::thread::sleep((began.elapsed() * RESTS_PER_MOVE).min(LONGEST_REST));
                }
            }
        });
}

/// Of the stretch of a huge page's size that starts here. Its unused pages would become resident too.
fn is_mostly_used(page_map: &File, at: usize) -> bool {
    const IS_RESIDENT: u64 = 1 << 63;
    let page_bytes = rustix::param::page_size();
    let mut pages = vec![[0; size_of::<u64>()]; HUGE_PAGE_BYTES / page_bytes];
    let offset = (at / page_bytes * size_of::<u64>()) as u64;
    let is_resident = |page: &&_| u64::from_ne_bytes(**page) & IS_RESIDENT != 0;
    page_map.read_exact_at(pages.as_flattened_mut(), offset).is_ok()
        && 8 * pages.iter().filter(is_resident).count() > 7 * pages.len()
}

fn advise(at: usize, bytes: usize, size_of_pages: libc::c_int) {
    // SAFETY: such advice leaves contents alone, and a kernel that refuses it changes nothing.
    unsafe { libc::madvise(with_exposed_provenance_mut(at), bytes, size_of_pages) };
}

/// Each of many threads has a small heap, which is as sparse. With huge pages, an ingest of 500
/// sources took four times the memory.
pub fn expect_threads(count: usize) {
    const MANY: usize = 32;
    if count >= MANY {
        forgo_huge_pages();
    }
}

fn forgo_huge_pages() {
    // SAFETY: the call takes no pointer, and a kernel that refuses it changes nothing.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stretch_that_was_written_is_mostly_used() {
        let (page_map, used) =
            (File::open("/proc/self/pagemap").unwrap(), vec![1_u8; HUGE_PAGE_BYTES]);
        assert!(is_mostly_used(&page_map, std::hint::black_box(&used).as_ptr().addr()));
        assert!(!is_mostly_used(&page_map, 0));
    }

    #[test]
    fn the_option_is_the_one_whose_default_is_a_second() {
        // SAFETY: the call takes no pointer, and no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_MS) }, 1_000);
    }
}
