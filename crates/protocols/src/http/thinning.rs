//! Which bytes of one HTTP segment the reader could use, wherever in a stream the segment lies.
//!
//! A line end matters only next to a line that matters: without the others, the lines between
//! read as one long header that nobody wants. A message can start in the middle of a line, right
//! after a body, so its first line is searched for by itself. Either edge of the segment can cut
//! any of these.

use std::sync::LazyLock;

use memchr::{memchr, memchr_iter, memmem};

use super::syntax::{
    AUTHORIZATION, CONTENT_LENGTH, MAX_METHOD_BYTES, STATUS_BYTES, TRANSFER_ENCODING, VERSION,
    authorization_extent, is_method_byte, starts_target, trim_start,
};
use crate::base64::sextet;
use crate::thinning::{Kept, is_control, run};

/// The longest Content-Length or Transfer-Encoding line that is read however it is split.
const MAX_FRAMING_LINE_BYTES: usize = 80;
/// The same for the digits of a chunk's size.
const MAX_CHUNK_DIGITS: usize = 32;
/// The same for an Authorization line, up to the end of the longest user name.
const MAX_AUTHORIZATION_BYTES: usize = 400;
/// Enough random bytes to hold a control character, nearly always.
const BINARY_PROBE_BYTES: usize = 32;

static VERSION_FINDER: LazyLock<memmem::Finder> = LazyLock::new(|| memmem::Finder::new(VERSION));

pub(crate) fn keep_of_response(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= MAX_FRAMING_LINE_BYTES {
        return kept.all();
    }
    let in_status = |byte: u8| byte.is_ascii_digit() || b"TP/. ".contains(&byte);
    kept.add(0..run(segment, STATUS_BYTES - 1, in_status));
    keep_lines(segment, false, kept);

    let cut_version = (segment.len() + 1 - VERSION.len()..segment.len())
        .find(|&start| segment[start] == VERSION[0] && VERSION.starts_with(&segment[start..]));
    for start in VERSION_FINDER.find_iter(segment).chain(cut_version) {
        kept.add(with_line_end_before(segment, start)..start + STATUS_BYTES);
    }
}

pub(crate) fn keep_of_request(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= MAX_FRAMING_LINE_BYTES {
        return kept.all();
    }
    // This covers the rest of a method too.
    let in_authorization = |byte| sextet(byte).is_some() || b" \t:-_*=".contains(&byte);
    kept.add(0..run(segment, MAX_AUTHORIZATION_BYTES, in_authorization));
    keep_lines(segment, true, kept);

    let could_end_method = |&space: &usize| {
        segment.get(space + 1).is_none_or(|&byte| starts_target(byte))
            || segment[space.saturating_sub(7)..space].eq_ignore_ascii_case(b"CONNECT")
    };
    for end in memchr_iter(b' ', segment).filter(could_end_method).chain([segment.len()]) {
        let before = segment[..end].iter().rev().take(MAX_METHOD_BYTES);
        let start = end - before.take_while(|&&byte| is_method_byte(byte)).count();
        if start < end {
            kept.add(with_line_end_before(segment, start)..end + " /".len());
        }
    }
}

fn with_line_end_before(segment: &[u8], start: usize) -> usize {
    start - usize::from(segment[..start].ends_with(b"\n"))
}

/// Keeps blank lines, chunk sizes and the headers that matter, each with its line ends.
fn keep_lines(segment: &[u8], of_request: bool, kept: &mut Kept) {
    let digits = run(segment, MAX_CHUNK_DIGITS + 1, |byte| byte.is_ascii_hexdigit());
    if digits <= MAX_CHUNK_DIGITS {
        kept.add(0..digits);
    }
    let mut ends = memchr_iter(b'\n', segment).peekable();
    if let Some(&first) = ends.peek() {
        keep_first_line(&segment[..first], kept);
    }
    while let Some(before) = ends.next() {
        let start = before + 1;
        let rest = &segment[start..];
        if rest.first().is_some_and(|&byte| !STARTS_LINE[usize::from(byte)]) {
            continue;
        }
        if let Some(size_bytes) = blank_or_chunk_size(rest) {
            kept.add(before..start + size_bytes);
            kept.add(ends.peek().map_or(0..0, |&end| end..end + 1));
        } else if could_be(rest, CONTENT_LENGTH) || could_be(rest, TRANSFER_ENCODING) {
            kept.add(before..ends.peek().map_or(segment.len(), |end| end + 1));
        } else if of_request && could_be(rest, AUTHORIZATION) {
            let line = &rest[..memchr(b'\n', rest).map_or(rest.len(), |end| end + 1)];
            kept.add(before..start + authorization_extent(line).unwrap_or(line.len()));
        }
    }
}

/// The bytes before the first line end may finish a line that an earlier segment began.
fn keep_first_line(line: &[u8], kept: &mut Kept) {
    if line.iter().take(BINARY_PROBE_BYTES).any(|&byte| is_control(byte)) {
        return;
    }
    // A length ends in a digit, and so does "chunked".
    let could_frame = line.len() <= MAX_FRAMING_LINE_BYTES
        && line.trim_ascii_end().last().is_none_or(u8::is_ascii_hexdigit);
    kept.add(if could_frame { 0 } else { line.len() }..line.len() + 1);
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

/// The first bytes of the lines that matter.
const STARTS_LINE: [bool; 256] = {
    let mut table = [false; 256];
    let mut byte = 0u8;
    while byte < 128 {
        table[byte as usize] =
            byte.is_ascii_hexdigit() || matches!(byte, b'\r' | b'\n' | b'T' | b't');
        byte += 1;
    }
    table
};
