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
    let mut padded = [0; 2 * BLOCK_BYTES];
    let blocks = match last + 1 < BLOCK_BYTES {
        true => {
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
    let shifted: [_; N] = std::hint::black_box(std::array::from_fn(|by| &bytes[by..]));
    for unseen in (0..windows).step_by(BLOCK_BYTES) {
        // The last block overlaps the one before it.
        let start = unseen.min(windows - BLOCK_BYTES);
        let mut blocks = [&[0; BLOCK_BYTES]; N];
        for by in 0..N {
            blocks[by] = shifted[by][start..].first_chunk().expect("the last window is whole");
        }
        let passes = |at: usize| {
            let mut window = [0; N];
            (0..N).for_each(|by| window[by] = blocks[by][at]);
            u8::from(test(window))
        };
        if (0..BLOCK_BYTES).fold(0, |any, at| any | passes(at)) == 0 {
            continue;
        }
        let flags: [u8; BLOCK_BYTES] = std::array::from_fn(passes);
        let mut places = flags.as_chunks().0.iter().rev().fold(0, |places, &eight| {
            // Gathers the lowest bit of each byte in the highest byte.
            places << 8 | u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56
        }) >> (unseen - start);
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
