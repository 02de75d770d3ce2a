//! The bytes of a segment that waits, without its filler. That is most of a long one, and whatever waits has left
//! the cache by its turn, and goes into checkpoints.
//!
//! ```text
//! squeezed = (mask:u64, the blocks with a bit in it)*, the bytes after the last whole block
//! ```

use std::cell::Cell;

use seine_protocols::FILLER;

const BLOCK_BYTES: usize = 32;
const MASK_BYTES: usize = size_of::<u64>();
const MASKED_BYTES: usize = u64::BITS as usize * BLOCK_BYTES;
const LEAST_BYTES: usize = 4 * BLOCK_BYTES;
/// A thread gives up its buffer after a longer segment.
const KEPT_SCRATCH_BYTES: usize = 1 << 16;

thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

#[inline(always)]
fn with_scratch<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let mut scratch = SCRATCH.take();
    scratch.clear();
    let outcome = work(&mut scratch);
    if scratch.len() <= KEPT_SCRATCH_BYTES {
        SCRATCH.set(scratch);
    }
    outcome
}

/// Gives what to store of a segment that has `len` bytes on the wire, and whether that is squeezed. A cut one never is.
#[inline]
pub fn store(captured: &[u8], len: u32) -> (Box<[u8]>, bool) {
    let may_gain = captured.len() >= LEAST_BYTES && captured.len() == len as usize;
    match may_gain.then(|| squeeze(captured)).flatten() {
        Some(squeezed) => (squeezed, true),
        None => (captured.into(), false),
    }
}

#[inline(never)]
fn squeeze(bytes: &[u8]) -> Option<Box<[u8]>> {
    let (blocks, rest) = bytes.as_chunks::<BLOCK_BYTES>();
    with_scratch(|out| {
        for blocks in blocks.chunks(u64::BITS as usize) {
            let is_kept = |block: &[u8; BLOCK_BYTES]| u64::from(*block != [FILLER; _]);
            let mask = blocks.iter().rfold(0, |mask, block| mask << 1 | is_kept(block));
            out.extend(mask.to_le_bytes());
            bits(mask).for_each(|nth| out.extend(blocks[nth]));
        }
        out.extend(rest);
        (out.len() < bytes.len()).then(|| out[..].into())
    })
}

/// Lends the bytes that were captured.
#[inline(always)]
pub fn with_bytes<T>(
    (stored, is_squeezed): (&[u8], bool),
    len: u32,
    read: impl FnOnce(&[u8]) -> T,
) -> T {
    with_scratch(|scratch| read(if is_squeezed { fill_in(stored, len, scratch) } else { stored }))
}

#[inline(never)]
fn fill_in<'a>(squeezed: &[u8], len: u32, out: &'a mut Vec<u8>) -> &'a [u8] {
    out.resize(len as usize, FILLER);
    walk(squeezed, len, |at, bytes| out[at..][..bytes.len()].copy_from_slice(bytes));
    out
}

/// Whether loaded bytes are what [`store`] could have given.
pub fn is_sound((stored, is_squeezed): (&[u8], bool), len: u32) -> bool {
    !is_squeezed || walk(stored, len, |_, _| {}).is_some()
}

/// Visits each kept part, with its place.
#[inline(always)]
fn walk(mut squeezed: &[u8], len: u32, mut visit: impl FnMut(usize, &[u8])) -> Option<()> {
    let whole = len as usize / BLOCK_BYTES * BLOCK_BYTES;
    for first in (0..whole).step_by(MASKED_BYTES) {
        let mask = u64::from_le_bytes(squeezed.split_off(..MASK_BYTES)?.try_into().ok()?);
        for at in bits(mask).map(|nth| first + nth * BLOCK_BYTES) {
            visit(at, squeezed.split_off(..BLOCK_BYTES).filter(|_| at < whole)?);
        }
    }
    (whole + squeezed.len() == len as usize).then(|| visit(whole, squeezed))
}

#[inline(always)]
fn bits(mask: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(mask), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

#[test]
fn any_bytes_come_back_and_no_others_are_sound() {
    let (rng, mut squeezed) = (&mut fastrand::Rng::with_seed(1), 0);
    for _ in 0..3_000 {
        let mut bytes = vec![FILLER; rng.usize(1..7_000) >> rng.u32(..6) | 1];
        for _ in 0..rng.usize(..400) >> rng.u32(..8) {
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..);
        }
        let len = bytes.len() as u32 + u32::from(rng.u8(..10) == 0);
        let (stored, is_squeezed) = store(&bytes, len);
        assert!(stored.len() <= bytes.len() && is_sound((&stored, is_squeezed), len));
        with_bytes((&stored, is_squeezed), len, |back| assert_eq!(back, bytes));
        assert!(!is_squeezed || !is_sound((&stored[..stored.len() - 1], true), len));
        squeezed += usize::from(is_squeezed);
    }
    assert!(squeezed > 1_000, "{squeezed}");
}
