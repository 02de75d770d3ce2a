//! Memory that holds code. It is never writable and executable at once.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::assembler::Code;

/// For the whole process. The built-in rules take about a hundredth of this.
const MOST_BYTES: usize = 128 << 20;
const PAGE_BYTES: usize = 4 << 10;
const LINE_BYTES: usize = 64;
const TRAP: u8 = 0xcc;

static BYTES: AtomicUsize = AtomicUsize::new(0);

pub struct Pages {
    start: usize,
    len: usize,
    /// Where the code begins.
    lead: usize,
}

impl Pages {
    /// `None` if there is too much code, or the system allows none.
    pub fn with(code: &Code) -> Option<Self> {
        let len = code.bytes.len().next_multiple_of(PAGE_BYTES);
        let before = BYTES.fetch_add(len, Relaxed);
        // If all began at the start of a page, they would compete for the same places in the cache.
        let lead =
            7 * before / PAGE_BYTES % ((len - code.bytes.len()) / LINE_BYTES + 1) * LINE_BYTES;
        let mut pages = Self { start: 0, len, lead };
        (before + len <= MOST_BYTES).then_some(())?;
        let (to_write, to_run) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::PROT_READ | libc::PROT_EXEC);
        // SAFETY: it writes only within the mapping that it has just made.
        unsafe {
            let private = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            let start = libc::mmap(near_the_program(len), len, to_write, private, -1, 0);
            (start != libc::MAP_FAILED).then_some(())?;
            pages.start = start.expose_provenance();
            let bytes = std::slice::from_raw_parts_mut(start.cast(), len);
            bytes.fill(TRAP);
            code.place(&mut bytes[lead..][..code.bytes.len()]);
            (libc::mprotect(start, len, to_run) == 0).then_some(pages)
        }
    }

    pub fn address_of(&self, offset: usize) -> *const () {
        std::ptr::with_exposed_provenance(self.start + self.lead + offset)
    }
}

/// Only a hint. A call with no distance in it is guessed wrong whenever its plan has not run lately.
fn near_the_program(len: usize) -> *mut libc::c_void {
    const BELOW: usize = 1 << 30;
    static TAKEN: AtomicUsize = AtomicUsize::new(0);
    let offset = TAKEN.fetch_add(len, Relaxed) % (BELOW / 2);
    // Tests meet far code too.
    let is_far = cfg!(test) && (offset / PAGE_BYTES).is_multiple_of(4);
    let first = (near_the_program as *const ()).addr().checked_sub(BELOW).filter(|_| !is_far);
    std::ptr::without_provenance_mut(first.map_or(0, |it| it.next_multiple_of(PAGE_BYTES) + offset))
}

impl Drop for Pages {
    fn drop(&mut self) {
        BYTES.fetch_sub(self.len, Relaxed);
        if self.start != 0 {
            // SAFETY: it is this mapping, and whoever runs the code holds its plan, which owns it.
            unsafe { libc::munmap(std::ptr::with_exposed_provenance_mut(self.start), self.len) };
        }
    }
}
