//! Which bytes of one HTTP segment the reader could use, wherever in a stream the segment lies.
//!
//! A line end matters only next to a line that matters: without the others, the lines between
//! read as one long header that nobody wants. A message can start in the middle of a line, right
//! after a body, so its first line is searched for by itself. Either edge of the segment can cut
//! any of these.

use memchr::memchr;

use super::syntax::{
    AUTHORIZATION, CONTENT_LENGTH, MAX_METHOD_BYTES, STATUS_BYTES, TRANSFER_ENCODING, VERSION,
    authorization_extent, is_method_byte, starts_target, trim_start,
};
use crate::base64::sextet;
use crate::pairs::for_each_pair;
use crate::thinning::{Kept, is_control, run};

/// The longest Content-Length or Transfer-Encoding line that is read however it is split.
const MAX_FRAMING_LINE_BYTES: usize = 80;
/// The same for the digits of a chunk's size.
const MAX_CHUNK_DIGITS: usize = 32;
/// The same for an Authorization line, up to the end of the longest user name.
const MAX_AUTHORIZATION_BYTES: usize = 400;
/// Enough random bytes to hold a control character, nearly always.
const BINARY_PROBE_BYTES: usize = 32;
/// The bit that puts a letter in lower case.
const LOWER_CASE: u8 = 0x20;

pub(crate) fn keep_of_response(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= MAX_FRAMING_LINE_BYTES {
        return kept.all();
    }
    let in_status = |byte| matches!(byte, b'0'..=b'9' | b'T' | b'P' | b'/' | b'.' | b' ');
    kept.add(0..run(segment, STATUS_BYTES - 1, in_status));
    keep_first_line(segment, kept);

    let could_matter = |byte, next| could_begin_line(byte, next) | (byte == b'H') & (next == b'T');
    for_each_pair(segment, could_matter, |at| match segment[at] {
        b'\n' => keep_line_after(segment, at, false, kept),
        _ if segment[at..].iter().zip(VERSION).all(|(byte, wanted)| byte == wanted) => {
            kept.add(with_line_end_before(segment, at)..at + STATUS_BYTES);
        }
        _ => {}
    });
}

pub(crate) fn keep_of_request(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= MAX_FRAMING_LINE_BYTES {
        return kept.all();
    }
    // This covers the rest of a method too.
    let in_authorization = |byte| sextet(byte).is_some() || b" \t:-_*=".contains(&byte);
    kept.add(0..run(segment, MAX_AUTHORIZATION_BYTES, in_authorization));
    keep_first_line(segment, kept);

    // "CONNECT" is known by its last letter, because any target can follow it.
    let could_matter = |byte, next| {
        could_begin_line(byte, next)
            | (byte == b' ') & starts_target(next)
            | (byte | LOWER_CASE == b't') & (next == b' ')
    };
    for_each_pair(segment, could_matter, |at| match segment[at] {
        b'\n' => keep_line_after(segment, at, true, kept),
        b' ' => keep_method_before(segment, at, kept),
        _ if segment[at.saturating_sub(6)..=at].eq_ignore_ascii_case(b"CONNECT") => {
            keep_method_before(segment, at + 1, kept);
        }
        _ => {}
    });
    keep_method_before(segment, segment.len(), kept);
}

/// Whether these bytes could be a line end and the first byte of a line that matters.
#[inline(always)]
fn could_begin_line(byte: u8, next: u8) -> bool {
    let letter = next | LOWER_CASE;
    let is_hex = (next.wrapping_sub(b'0') < 10) | (letter.wrapping_sub(b'a') < 6);
    (byte == b'\n') & (is_hex | (letter == b't') | (next == b'\r') | (next == b'\n'))
}

fn keep_method_before(segment: &[u8], end: usize, kept: &mut Kept) {
    let before = segment[..end].iter().rev().take(MAX_METHOD_BYTES);
    let start = end - before.take_while(|&&byte| is_method_byte(byte)).count();
    if start < end {
        kept.add(with_line_end_before(segment, start)..end + " /".len());
    }
}

fn with_line_end_before(segment: &[u8], start: usize) -> usize {
    start - usize::from(segment[..start].ends_with(b"\n"))
}

/// Keeps a blank line, a chunk's size or a header that matters, with the line ends around it.
fn keep_line_after(segment: &[u8], line_end: usize, of_request: bool, kept: &mut Kept) {
    let start = line_end + 1;
    let rest = &segment[start..];
    let line = || &rest[..memchr(b'\n', rest).map_or(rest.len(), |end| end + 1)];
    if let Some(size_bytes) = blank_or_chunk_size(rest) {
        kept.add(line_end..start + size_bytes);
        kept.add(memchr(b'\n', rest).map_or(0..0, |end| start + end..start + end + 1));
    } else if could_be(rest, CONTENT_LENGTH) || could_be(rest, TRANSFER_ENCODING) {
        kept.add(line_end..start + line().len());
    } else if of_request && could_be(rest, AUTHORIZATION) {
        kept.add(line_end..start + authorization_extent(line()).unwrap_or(rest.len()));
    }
}

/// The first bytes may finish a line that an earlier segment began.
fn keep_first_line(segment: &[u8], kept: &mut Kept) {
    let digits = run(segment, MAX_CHUNK_DIGITS + 1, |byte| byte.is_ascii_hexdigit());
    if digits <= MAX_CHUNK_DIGITS {
        kept.add(0..digits);
    }
    let text_bytes = run(segment, BINARY_PROBE_BYTES, |byte| !is_control(byte));
    let searched = if text_bytes < BINARY_PROBE_BYTES { &segment[..text_bytes] } else { segment };
    if let Some(end) = memchr(b'\n', searched) {
        // A length ends in a digit, and so does "chunked".
        let could_frame = end <= MAX_FRAMING_LINE_BYTES
            && segment[..end].trim_ascii_end().last().is_none_or(u8::is_ascii_hexdigit);
        kept.add(if could_frame { 0 } else { end }..end + 1);
    }
}

/// How many bytes show that `rest` could start with a blank line or a chunk's size.
fn blank_or_chunk_size(rest: &[u8]) -> Option<usize> {
    let digits = run(rest, MAX_CHUNK_DIGITS, |byte| byte.is_ascii_hexdigit());
    let after = if digits == 0 { rest } else { trim_start(&rest[digits..]) };
    let ends = match after {
        [] | [b'\r'] | [b'\n', ..] | [b'\r', b'\n', ..] => true,
        [next, ..] => digits > 0 && *next == b';',
    };
    ends.then_some(rest.len() - after.len() + 1)
}

/// Whether `rest` starts with `name`, or ends before it could.
fn could_be(rest: &[u8], name: &str) -> bool {
    rest.iter().zip(name.as_bytes()).all(|(byte, wanted)| byte.to_ascii_lowercase() == *wanted)
}
