//! Compares copies of a request, of which thinning has left only what it picks.
//!
//! A copy has all that could matter in it. So if it lacks something that another has there, they disagree,
//! however they are cut and whatever their sums.

use super::thinning::keep;
use crate::thinning::{FILLER, Kept, Scanner};

/// More than the longest name or method that makes a line matter.
const CONTEXT_BYTES: usize = 32;

/// Fills a thinned segment in with what another has from `at` on, and says whether it lacked something that matters.
pub fn fill_in_request(own: &mut [u8], at: usize, other: &[u8]) -> bool {
    let adds = |(&own, &other): (&u8, &u8)| (own == FILLER) & (other != FILLER);
    if !own[at..].iter().zip(other).any(adds) {
        return false;
    }
    let around = at.saturating_sub(CONTEXT_BYTES)..own.len().min(at + other.len() + CONTEXT_BYTES);
    // Nothing is picked for lying at an edge.
    let picks = |own: &[u8]| {
        let (padded, mut ranges) =
            ([&[b'\n', FILLER], &own[around.clone()], &[FILLER]].concat(), Vec::new());
        keep(&Scanner::default().scan(&padded), &mut Kept::new(&mut ranges, padded.len()));
        let bytes = ranges.into_iter().flatten().map(|at| (at, padded[at as usize]));
        Vec::from_iter(bytes.filter(|&(_, byte)| byte != FILLER))
    };
    let before = picks(own);
    own[at..]
        .iter_mut()
        .zip(other)
        .filter(|(own, _)| **own == FILLER)
        .for_each(|(own, other)| *own = *other);
    picks(own) != before
}
