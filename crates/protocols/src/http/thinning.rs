//! Which bytes of one HTTP segment the reader could use, wherever in a stream the segment lies.
//!
//! A line end matters only next to a line that matters: without the others, the lines between
//! read as one long header that nobody wants. A message can start in the middle of a line, right
//! after a body, so its first line is searched for by itself. Either edge of the segment can cut
//! any of these.

use memchr::memchr;

use super::syntax::{
    Header, MAX_CHUNK_DIGITS, MAX_METHOD_BYTES, MAX_WORD_BYTES, STALE, STALE_NAME_BYTES,
    STATUS_BYTES, VERSION, is_blank, is_line_end, starts_target,
};
use crate::lines::run_of;
use crate::pairs::for_each_pair;
use crate::thinning::{Kept, is_control, run};

/// A segment up to this long is not worth searching.
pub(super) const SHORT_BYTES: usize = 80;
/// The bit that puts a letter in lower case.
const LOWER_CASE: u8 = 0x20;

pub(super) fn keep_of_response(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= SHORT_BYTES {
        return kept.all();
    }
    // These could finish a status, a chunk's size, a header that matters or its value.
    let mut letters = 0;
    let continues = |&&byte: &&u8| {
        letters += usize::from(byte.is_ascii_alphabetic());
        byte.is_ascii_alphanumeric() && letters <= MAX_WORD_BYTES
            || b" \t\r-:+/.=\";".contains(&byte)
    };
    kept.add(0..segment.iter().take_while(continues).count());
    keep_line_end_from(segment, 0, kept);

    let could_matter = |byte, next| {
        could_begin_line(byte, next)
            | (byte == b'H') & (next == b'T')
            | (byte | LOWER_CASE == b'e') & (next == b'=')
    };
    let mut from = 0;
    for_each_pair(segment, could_matter, |at| match segment[at] {
        _ if at < from => {}
        b'\n' => from = keep_lines_after(segment, at, false, kept),
        b'H' if segment[at..].iter().zip(VERSION).all(|(byte, wanted)| byte == wanted) => {
            kept.add(with_line_ends_before(segment, at)..at + STATUS_BYTES);
        }
        _ => keep_stale_at(segment, at.saturating_sub(STALE_NAME_BYTES - 2), kept),
    });
    let end = segment.len();
    (end - STALE_NAME_BYTES..end).for_each(|at| keep_stale_at(segment, at, kept));
    kept.add(with_line_ends_before(segment, end)..end);
}

pub(super) fn keep_of_request(segment: &[u8], kept: &mut Kept) {
    if segment.len() <= SHORT_BYTES {
        return kept.all();
    }
    keep_line_from(segment, 0, kept);

    // Any target can follow HEAD and CONNECT, which are found by their last letters.
    let could_matter = |byte, next| {
        let (letter, next_letter) = (byte | LOWER_CASE, next | LOWER_CASE);
        could_begin_line(byte, next)
            | (byte == b'\n') & ((next_letter == b'p') | is_blank(next))
            | is_blank(byte) & starts_target(next)
            | ((letter == b'd') | (letter == b't')) & is_blank(next)
    };
    let mut from = 0;
    for_each_pair(segment, could_matter, |at| match segment[at] {
        _ if at < from => {}
        b'\n' => from = keep_lines_after(segment, at, true, kept),
        b' ' | b'\t' => keep_method_before(segment, at + 1, kept),
        _ if ends_with(&segment[..=at], b"HEAD") || ends_with(&segment[..=at], b"CONNECT") => {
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
    (byte == b'\n') & (is_hex | (letter == b't') | is_line_end(next))
}

/// Keeps the word and the blanks before `end`, and the byte there.
fn keep_method_before(segment: &[u8], end: usize, kept: &mut Kept) {
    let word_end = end - run_before(segment, end, usize::MAX, is_blank);
    let letters =
        run_before(segment, word_end, MAX_METHOD_BYTES, |byte| byte.is_ascii_alphabetic());
    if letters > 0 || end == segment.len() {
        kept.add(with_line_ends_before(segment, word_end - letters)..end + 1);
    }
}

/// Any number of them may come between messages.
pub(super) fn with_line_ends_before(segment: &[u8], start: usize) -> usize {
    start - run_before(segment, start, usize::MAX, is_line_end)
}

fn with_returns_before(segment: &[u8], line_end: usize) -> usize {
    line_end - run_before(segment, line_end, usize::MAX, |byte| byte == b'\r')
}

fn run_before(segment: &[u8], end: usize, limit: usize, test: impl Fn(u8) -> bool) -> usize {
    segment[..end].iter().rev().take(limit).take_while(|&&byte| test(byte)).count()
}

/// Keeps a run of empty lines, or else the next line. Gives the first place that it has not dealt with.
fn keep_lines_after(segment: &[u8], line_end: usize, of_request: bool, kept: &mut Kept) -> usize {
    let last =
        with_returns_before(segment, line_end + run_of(&segment[line_end..], is_line_end)) - 1;
    match last > line_end {
        true => kept.add(with_returns_before(segment, line_end)..last + 1),
        false => keep_line_after(segment, line_end, of_request, kept),
    }
    last
}

/// Keeps a chunk's size or a header that matters, with the line ends around it.
fn keep_line_after(segment: &[u8], line_end: usize, of_request: bool, kept: &mut Kept) {
    let (start, rest) = (line_end + 1, &segment[line_end + 1..]);
    let from = with_returns_before(segment, line_end);
    let text = || rest.iter().copied().filter(|&byte| byte != b'\r');
    let is_fold = of_request && text().next().is_some_and(is_blank);
    let is_named = |(_, name): &(Header, &str)| could_be(text(), name.as_bytes());
    if is_fold || Header::names(of_request).iter().any(is_named) {
        kept.add(from..start);
        keep_line_from(segment, start, kept);
    } else if let Some(size_bytes) = chunk_size(rest) {
        kept.add(from..start + size_bytes);
        keep_line_end_from(segment, start, kept);
    }
}

/// Keeps the text of a line, the byte that ends it, and its line end.
fn keep_line_from(segment: &[u8], start: usize, kept: &mut Kept) {
    let text_bytes = run_of(&segment[start..], |byte| (byte != b'\n') & !is_control(byte));
    kept.add(start..start + text_bytes + 1);
    keep_line_end_from(segment, start + text_bytes, kept);
}

fn keep_line_end_from(segment: &[u8], start: usize, kept: &mut Kept) {
    let rest = &segment[start..];
    let end = if rest.first() == Some(&b'\n') { Some(0) } else { memchr(b'\n', rest) };
    if let Some(end) = end.map(|end| start + end) {
        kept.add(with_returns_before(segment, end)..end + 1);
    }
}

/// How many bytes show that `rest` could start with a chunk's size.
fn chunk_size(rest: &[u8]) -> Option<usize> {
    let zeros = run(rest, usize::MAX, |byte| byte == b'0');
    let digits = zeros + run(&rest[zeros..], MAX_CHUNK_DIGITS, |byte| byte.is_ascii_hexdigit());
    let ends = rest.get(digits).is_none_or(|byte| b" \t\r\n;".contains(byte));
    (digits > 0 && ends).then_some(digits + 1)
}

fn keep_stale_at(segment: &[u8], start: usize, kept: &mut Kept) {
    if could_be(segment[start..].iter().copied(), &STALE[..STALE_NAME_BYTES]) {
        kept.add(start..start + STALE.len() + 1);
    }
}

/// Whether `rest` starts with `word`, or ends before it could.
fn could_be(rest: impl Iterator<Item = u8>, word: &[u8]) -> bool {
    rest.zip(word).all(|(byte, wanted)| byte.to_ascii_lowercase() == *wanted)
}

fn ends_with(text: &[u8], word: &[u8]) -> bool {
    text[text.len().saturating_sub(word.len())..].eq_ignore_ascii_case(word)
}
