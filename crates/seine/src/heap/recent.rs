//! Each thread keeps the few small blocks that it freed last, and takes those first.
//!
//! mimalloc uses a freed block again only once its page has no other. By then the block has left the cache, and
//! taking it waits for the link that it holds.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

const WORD_BYTES: usize = size_of::<usize>();
pub const LARGEST_BYTES: usize = 512;
/// With their count they fill a cache line.
const KEPT: usize = 7;

/// Blocks of mimalloc's that have one number of words. It gives no parts of words.
#[repr(align(64))]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; KEPT],
}

struct Stacks([Stack; LARGEST_BYTES / WORD_BYTES + 1]);

thread_local!(static STACKS: Stacks = const {
    Stacks([const { Stack { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] } }; _])
});

impl Drop for Stacks {
    fn drop(&mut self) {
        for block in self.0.iter().flat_map(|stack| &stack.blocks[..stack.len.take()]) {
            // SAFETY: it was given up to be freed.
            unsafe { libmimalloc_sys::mi_free(block.get().cast()) };
        }
    }
}

/// `None` for a large block, and while the thread ends.
#[inline(always)]
fn with_stack<T>(bytes: usize, work: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
    STACKS.try_with(|stacks| work(stacks.0.get(bytes.div_ceil(WORD_BYTES))?)).ok()?
}

#[inline(always)]
pub fn take(layout: Layout) -> Option<*mut u8> {
    with_stack(layout.size(), |stack| {
        let last = stack.len.get().wrapping_sub(1);
        let block = stack.blocks.get(last)?.get();
        (block.addr() & (layout.align() - 1) == 0).then(|| (stack.len.set(last), block).1)
    })
}

/// Returns false if it has no room, and the block is still the caller's.
///
/// # Safety
/// The block must be mimalloc's, have so many bytes, and be used no more.
#[inline(always)]
pub unsafe fn keep(block: *mut u8, bytes: usize) -> bool {
    with_stack(bytes, |stack| {
        stack.blocks.get(stack.len.get())?.set(block);
        stack.len.update(|len| len + 1);
        Some(())
    })
    .is_some()
}

#[test]
fn the_last_block_comes_back_first_and_only_for_a_layout_that_it_fits() {
    let test = || {
        let layout = |bytes, align| Layout::from_size_align(bytes, align).unwrap();
        while take(layout(496, 1)).is_some() {}
        // SAFETY: the call takes no pointer.
        let blocks = [(); KEPT + 1].map(|()| unsafe { libmimalloc_sys::mi_malloc(490) }.cast());
        // SAFETY: they are mimalloc's, and nothing reads them.
        let kept = blocks.map(|block| unsafe { keep(block, 490) });
        assert_eq!(kept.iter().position(|is_kept| !is_kept), Some(KEPT));
        let last = blocks[KEPT - 1];
        // SAFETY: the call only reads the size of a block.
        assert!(unsafe { libmimalloc_sys::mi_usable_size(last.cast()) } >= 496);
        assert_ne!(take(layout(497, 1)), Some(last));
        assert_eq!(take(layout(496, 2 << last.addr().trailing_zeros())), None);
        assert_eq!([(); 2].map(|()| take(layout(496, 8))), [Some(last), Some(blocks[KEPT - 2])]);
    };
    std::thread::spawn(test).join().unwrap();
}
