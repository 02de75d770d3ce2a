//! Responses are *quiet* while their reader is outside any head and any chunks. It then skips a body or
//! seeks a status line, and in both only a status line can matter.
//!
//! A source need not know the lengths of bodies for this, nor the requests. It takes every status line
//! for a real one, and stays sure only if that head ends within its segment and asks for no chunks.

use seine_model::with_wide_vectors;

use super::syntax::{STATUS_BYTES, VERSION, status};
use super::thinning::with_line_ends_before;
use crate::thinning::Kept;

pub(crate) struct Quiet {
    pub has_status: bool,
    /// Whether it ends in the first letters of a status line.
    pub may_begin_status: bool,
}

/// Of the next segment of quiet responses. Gives `None` unless they are sure to be quiet after it.
pub(crate) fn quiet_after(segment: &[u8]) -> Option<Quiet> {
    let may_begin_status = version_begun(segment) > 0;
    let (mut rest, mut has_status) = (segment, false);
    if may_hold_version(segment) {
        while let Some(at) = find_version(rest) {
            let line = Some(&rest[at..]).filter(|line| line.len() >= STATUS_BYTES)?;
            has_status = true;
            rest = if status(line).is_some() { after_plain_head(line)? } else { &line[1..] };
        }
    }
    Some(Quiet { has_status, may_begin_status })
}

/// Of a quiet segment with no status line: what could come before one in the next.
pub(crate) fn keep_of_quiet(segment: &[u8], kept: &mut Kept) {
    let end = segment.len();
    kept.add(with_line_ends_before(segment, end - version_begun(segment))..end);
}

/// How many of its last bytes could be the first of a version.
#[inline]
fn version_begun(segment: &[u8]) -> usize {
    match segment {
        [.., b'H'] => 1,
        [.., b'H', b'T'] => 2,
        [.., b'H', b'T', b'T'] => 3,
        [.., b'H', b'T', b'T', b'P'] => 4,
        _ => 0,
    }
}

/// One pass with no branch that depends on the bytes.
#[inline]
fn may_hold_version(segment: &[u8]) -> bool {
    const BLOCK_BYTES: usize = 64;
    let Some(last) = segment.len().checked_sub(BLOCK_BYTES + VERSION.len() - 1) else {
        return true;
    };
    with_wide_vectors(
        #[inline(always)]
        || {
            // The least that any place differs from a version, in three of its bytes.
            let mut least = [u8::MAX; BLOCK_BYTES];
            // Hiding that they overlap makes each a plain load, and not a shuffle of another.
            let (ps, slashes) = std::hint::black_box((&segment[3..], &segment[4..]));
            for start in (0..last + BLOCK_BYTES).step_by(BLOCK_BYTES) {
                let block = start.min(last)..start.min(last) + BLOCK_BYTES;
                let (a, b, c) = (&segment[block.clone()], &ps[block.clone()], &slashes[block]);
                for at in 0..BLOCK_BYTES {
                    least[at] = least[at].min((a[at] ^ b'H') | (b[at] ^ b'P') | (c[at] ^ b'/'));
                }
            }
            least.iter().fold(false, |any, &byte| any | (byte == 0))
        },
    )
}

fn find_version(bytes: &[u8]) -> Option<usize> {
    memchr::memchr_iter(VERSION[0], bytes).find(|&at| bytes[at..].starts_with(VERSION))
}

/// What follows a head, if that ends here and could ask for no chunks.
fn after_plain_head(head: &[u8]) -> Option<&[u8]> {
    for end in memchr::memchr_iter(b'\n', head) {
        let rest = &head[end + 1..];
        let mut text = rest.iter().filter(|&&byte| byte != b'\r').map(u8::to_ascii_lowercase);
        match text.next()? {
            b'\n' => return Some(rest),
            b't' if text.take(9).eq(*b"ransfer-e") => return None,
            _ => {}
        }
    }
    None
}
