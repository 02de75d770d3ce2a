//! Segments that pass for ciphertext.
//!
//! Anyone can forge such a segment, and a source that has missed a direction's start cannot tell who reads
//! it. So away from its usual ports no reader gets the middle of one, in the reference as on a worker, and no
//! source needs to ship it. Thinning only takes signs away, so an opaque segment is still opaque after it.

use std::ops::Range;

use seine_model::with_wide_vectors;

use crate::commands::FIRST_TELNET_COMMAND;
use crate::lines::is_blank;
use crate::protocol::is_text;
use crate::thinning::{FILLER, run};

/// A segment up to this long cannot be told from the binary message of a login.
const SHORT_BYTES: usize = 128;
/// These can hold the header of a TLS hello's name, and the start of one before its three zeros.
const HEAD_BYTES: usize = 9;
const TAIL_BYTES: usize = 4;
/// No login has a shorter one.
const VERB_BYTES: usize = 4;
/// Lines that average less are no ciphertext, and each would cost its readers two more calls.
const LINE_BYTES: usize = 16;

/// All but the edges of a segment that has no text and no small number: no 16 bytes of ASCII at a multiple
/// of 8, and no two zeros before a 0 or a 1. One in 350 full segments of ciphertext has either.
#[inline]
pub(crate) fn opaque_middle(segment: &[u8]) -> Option<Range<usize>> {
    let is_opaque = segment.len() > SHORT_BYTES && !segment[..16].is_ascii() && !has_signs(segment);
    // A name that the segment before began goes on here.
    let text_bytes = || run(&segment[HEAD_BYTES..], usize::MAX, |byte| byte.is_ascii());
    is_opaque.then(|| HEAD_BYTES + text_bytes()..segment.len() - TAIL_BYTES)
}

/// What is left out of that `middle`, in order: all but its line ends and the words next to them. So noise
/// hides no command, and changes no count of lines.
pub(crate) fn omitted_parts(
    segment: &[u8],
    middle: Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    let mut next_line = 0;
    memchr::memchr_iter(b'\n', segment).chain([segment.len()]).filter_map(move |end| {
        let start = std::mem::replace(&mut next_line, end + 1);
        let line = &segment[start..end];
        let text_bytes = line.iter().rev().take_while(|&&byte| is_text(byte)).count();
        let text_bytes = if text_bytes >= line.len().min(VERB_BYTES) { text_bytes } else { 0 };
        let part = middle.start.max(start)..middle.end.min(end - text_bytes);
        (!part.is_empty() && !starts_as_command(line)).then_some(part)
    })
}

/// Its argument may be in any encoding.
fn starts_as_command(line: &[u8]) -> bool {
    let may_lead = |byte| is_text(byte) || (FIRST_TELNET_COMMAND..FILLER).contains(&byte);
    let mut words = line[..run(line, usize::MAX, may_lead)].windows(VERB_BYTES + 1);
    words.any(|word| is_blank(word[VERB_BYTES]) && word.is_ascii())
}

fn has_signs(segment: &[u8]) -> bool {
    with_wide_vectors(
        #[inline(always)]
        || {
            let high_bits = |word: &[u8; 8]| u64::from_le_bytes(*word) & 0x8080_8080_8080_8080;
            let words = segment.as_chunks().0;
            let pairs = words.iter().zip(&words[1..]);
            let has_text =
                pairs.fold(false, |any, (a, b)| any | (high_bits(a) | high_bits(b) == 0));
            let triples = segment.iter().zip(&segment[1..]).zip(&segment[2..]);
            let lines = segment.iter().map(|&byte| u32::from(byte == b'\n')).sum::<u32>();
            has_text
                | (lines as usize > segment.len() / LINE_BYTES)
                | (triples.fold(u8::MAX, |least, ((a, b), c)| least.min(a | b | c & !1)) == 0)
        },
    )
}
