//! Compares copies of a request, of which a worker has only what thinning picks.
//!
//! A copy has all that could matter in it. So if it lacks something that another has there, they disagree,
//! however they are cut and whatever their sums.

use super::thinning::{SHORT_BYTES, keep_of_request};
use crate::thinning::{FILLER, Kept};

/// More than the longest name or method that makes a line matter.
const CONTEXT_BYTES: usize = 32;

/// Leaves of a client's segment what every source ships.
pub fn thin_request(segment: &[u8]) -> Box<[u8]> {
    let (mut ranges, mut least) = (Vec::new(), vec![FILLER; segment.len()]);
    let mut kept = Kept::new(&mut ranges, segment.len());
    keep_of_request(segment, &mut kept);
    kept.finish();
    kept.start(segment, &mut least);
    least.into()
}

/// Adds to a thinned segment what another has from `at` on, and says whether the two agree.
pub fn merge_requests(own: &mut [u8], at: usize, other: &[u8]) -> bool {
    let pairs =
        || own[at..].iter().zip(other).filter(|&(own, other)| own != other && *other != FILLER);
    if pairs().any(|(&own, _)| own != FILLER) {
        return false;
    } else if pairs().next().is_none() {
        return true;
    }
    let around = at.saturating_sub(CONTEXT_BYTES)..own.len().min(at + other.len() + CONTEXT_BYTES);
    // Nothing is picked for lying at an edge.
    let picked = |own: &[u8]| {
        let padding = &[FILLER; SHORT_BYTES][around.len().min(SHORT_BYTES - 1)..];
        thin_request(&[&[b'\n', FILLER], &own[around.clone()], padding].concat())
    };
    let before = picked(own);
    own[at..].iter_mut().zip(other).for_each(|(own, other)| *own &= other);
    picked(own) == before
}
