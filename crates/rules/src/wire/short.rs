//! Work on a few bytes, for which a call would cost more than the work.

/// A bit for each place at which they are equal.
#[inline(always)]
pub fn equal_lanes(a: &[u8; 16], b: &[u8; 16]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has SSE2, and the loads may be unaligned.
    unsafe {
        use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8};
        let (a, b) = (_mm_loadu_si128(a.as_ptr().cast()), _mm_loadu_si128(b.as_ptr().cast()));
        _mm_movemask_epi8(_mm_cmpeq_epi8(a, b)) as u32
    }
    #[cfg(not(target_arch = "x86_64"))]
    a.iter().zip(b).rev().fold(0, |lanes, (a, b)| lanes << 1 | u32::from(a == b))
}

#[inline(always)]
pub fn lanes_with(bytes: &[u8; 16], byte: u8) -> u32 {
    equal_lanes(bytes, &[byte; 16])
}

/// The first `N` and the last `N`, which may overlap.
#[inline(always)]
fn ends<const N: usize>(bytes: &[u8]) -> [[u8; N]; 2] {
    [super::load(bytes), super::load(&bytes[bytes.len() - N..])]
}

/// To the start of `to`.
#[inline(always)]
pub fn copy(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn copy_ends<const N: usize>(to: &mut [u8], from: &[u8]) {
        let [first, last] = ends::<N>(from);
        to[..N].copy_from_slice(&first);
        to[from.len() - N..].copy_from_slice(&last);
    }
    let to = &mut to[..from.len()];
    match from.len() {
        4..8 => copy_ends::<4>(to, from),
        8..16 => copy_ends::<8>(to, from),
        16..=32 => copy_ends::<16>(to, from),
        _ => to.copy_from_slice(from),
    }
}

#[inline(always)]
pub fn starts_with(bytes: &[u8], start: &[u8]) -> bool {
    bytes.get(..start.len()).is_some_and(|bytes| match start.len() {
        4..8 => ends::<4>(bytes) == ends(start),
        8..=16 => ends::<8>(bytes) == ends(start),
        _ => bytes == start,
    })
}

#[test]
fn every_length_is_copied_and_compared_to_its_last_byte() {
    let all = Vec::from_iter(1..40);
    for bytes in (0..=all.len()).map(|len| &all[..len]) {
        let mut copied = [0; 40];
        copy(&mut copied, bytes);
        assert_eq!((&copied[..bytes.len()], copied[bytes.len()]), (bytes, 0));
        assert!(starts_with(&copied, bytes) && !starts_with(bytes, &copied));
        for at in 0..bytes.len() {
            let mut other = copied;
            other[at] = 0;
            assert!(!starts_with(&other, bytes));
        }
    }
}
