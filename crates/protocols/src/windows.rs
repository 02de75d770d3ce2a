//! Finds rare runs of bytes in one pass, written so that the compiler vectorises it.

use seine_model::with_wide_vectors;

const BLOCK_BYTES: usize = 64;

/// Visits each place from which the next bytes pass `test`, in order. `test` must have no branches.
#[inline(always)]
pub(crate) fn for_each_window<const N: usize>(
    bytes: &[u8],
    test: impl Fn([u8; N]) -> bool,
    mut visit: impl FnMut(usize),
) {
    find_window(bytes, test, |at| {
        visit(at);
        false
    });
}

/// Whether the bytes from any place on pass such a test.
#[inline(always)]
pub(crate) fn has_window<const N: usize>(bytes: &[u8], test: impl Fn([u8; N]) -> bool) -> bool {
    find_window(bytes, test, |_| true).is_some()
}

/// Visits such places until one `is_last`, and gives that.
#[inline(always)]
pub(crate) fn find_window<const N: usize>(
    bytes: &[u8],
    test: impl Fn([u8; N]) -> bool,
    mut is_last: impl FnMut(usize) -> bool,
) -> Option<usize> {
    let last = bytes.len().checked_sub(N)?;
    let mut padded;
    let blocks = match last + 1 < BLOCK_BYTES {
        true => {
            padded = [0; 2 * BLOCK_BYTES];
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded[..BLOCK_BYTES + N - 1]
        }
        false => bytes,
    };
    with_wide_vectors(
        #[inline(always)]
        || scan(blocks, test, |at| at <= last && is_last(at)),
    )
}

/// There must be a block of windows.
#[inline(always)]
fn scan<const N: usize>(
    bytes: &[u8],
    test: impl Fn([u8; N]) -> bool,
    mut is_last: impl FnMut(usize) -> bool,
) -> Option<usize> {
    let windows = bytes.len() + 1 - N;
    // Hiding that they overlap makes each a plain load, and not a shuffle of another.
    let shifted: [_; N] = std::hint::black_box(std::array::from_fn(|by| bytes[by..].as_ptr()));
    assert!(windows >= BLOCK_BYTES);
    for unseen in (0..windows).step_by(BLOCK_BYTES) {
        // The last block overlaps the one before it.
        let start = unseen.min(windows - BLOCK_BYTES);
        let mut blocks = [&[0; BLOCK_BYTES]; N];
        for by in 0..N {
            // SAFETY: its last byte is one of the last window's at most. Checks would double the work.
            blocks[by] = unsafe { &*shifted[by].add(start).cast() };
        }
        let mut flags = [0; BLOCK_BYTES];
        for at in 0..BLOCK_BYTES {
            let mut window = [0; N];
            (0..N).for_each(|by| window[by] = blocks[by][at]);
            flags[at] = u8::from(test(window)).wrapping_neg();
        }
        let mut places = 0;
        for (nth, &flags) in flags.as_chunks().0.iter().enumerate() {
            places |= u64::from(high_bits(flags)) << (16 * nth);
        }
        places >>= unseen - start;
        while places != 0 {
            let place = unseen + places.trailing_zeros() as usize;
            if is_last(place) {
                return Some(place);
            }
            places &= places - 1;
        }
    }
    None
}

/// A bit for each of these bytes that passes `test`, which must have no branches.
#[inline(always)]
pub(crate) fn passing(bytes: &[u8; 16], test: impl Fn(u8) -> bool) -> u16 {
    let mut flags = [0; 16];
    for (flag, &byte) in flags.iter_mut().zip(bytes) {
        *flag = u8::from(test(byte)).wrapping_neg();
    }
    high_bits(flags)
}

/// The same for the last few of any bytes, in the form of their places.
#[inline(always)]
pub(crate) fn passing_of_last<const N: usize>(
    bytes: &[u8],
    test: impl Fn(u8) -> bool,
) -> impl Iterator<Item = usize> {
    let mut padded;
    let last = match bytes.last_chunk() {
        Some(last) => last,
        None => {
            padded = [0; 16];
            padded[16 - bytes.len()..].copy_from_slice(bytes);
            &padded
        }
    };
    let count = bytes.len().min(N);
    let (mut bits, from) = (u32::from(passing(last, test)) >> (16 - count), bytes.len() - count);
    std::iter::from_fn(move || {
        let at = from + std::num::NonZero::new(bits)?.trailing_zeros() as usize;
        bits &= bits - 1;
        Some(at)
    })
}

#[inline(always)]
fn high_bits(bytes: [u8; 16]) -> u16 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has SSE2, and the load takes just these bytes.
    unsafe {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
        _mm_movemask_epi8(_mm_loadu_si128(bytes.as_ptr().cast())) as u16
    }
    #[cfg(not(target_arch = "x86_64"))]
    high_bits_plainly(bytes)
}

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
fn high_bits_plainly(bytes: [u8; 16]) -> u16 {
    // The product gathers them in its highest byte.
    let of = |word: u64| (word & 0x8080_8080_8080_8080).wrapping_mul(0x0002_0408_1020_4081) >> 56;
    let both = u128::from_le_bytes(bytes);
    (of(both as u64) | of((both >> 64) as u64) << 8) as u16
}

#[test]
fn bits_stand_for_the_bytes_that_pass() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for len in (0..3000).map(|nth| nth % 30) {
        let bytes = Vec::from_iter((0..len).map(|_| rng.u8(..)));
        let plain = (bytes.len().saturating_sub(6)..len).filter(|&at| bytes[at] < 99);
        assert!(passing_of_last::<6>(&bytes, |byte| byte < 99).eq(plain), "{bytes:?}");
        bytes.first_chunk().inspect(|&&it| assert_eq!(high_bits(it), high_bits_plainly(it)));
    }
}

#[test]
fn it_visits_what_a_plain_search_finds() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for len in 0..300 {
        let (bytes, mut found) = (Vec::from_iter((0..len).map(|_| rng.u8(..3))), Vec::new());
        for_each_window(&bytes, |[a, _, c]| (a == 0) & (c == 0), |at| found.push(at));
        let plain = bytes.windows(3).enumerate().filter(|(_, it)| it[0] == 0 && it[2] == 0);
        assert_eq!(found, Vec::from_iter(plain.map(|(at, _)| at)), "{len}");
    }
}
