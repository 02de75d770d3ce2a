//! Which bytes of one segment HTTP's reader could use, wherever in a stream it lies, and whoever sent it.
//!
//! A line end matters only next to a line that matters: without the others, the lines between
//! read as one long header that nobody wants. A message can start in the middle of a line, right
//! after a body, so its first line is searched for by itself. The segment's end can cut any of these.
//! What its start cuts is among the edges that every segment keeps.

use memchr::memchr;

use super::syntax::{
    Header, MAX_CHUNK_DIGITS, MAX_METHOD_BYTES, STALE, STALE_NAME_BYTES, STATUS_BYTES, VERSION,
    after_host, ends_with_method, is_blank, is_line_end, starts_target,
};
use crate::lines::{after, run_of};
use crate::thinning::{Kept, LINE_START_BYTES, Mark, Scan, capped, is_control, run};
use crate::windows::passing_of_last;

/// The bit that puts a letter in lower case.
const LOWER_CASE: u8 = 0x20;

pub(super) const MARKS: &[Mark] = &[
    [b"H", b"T", b"T", b"P"],
    // The last letter of a method, or one of the blanks after it, and the start of a target.
    [b"", b"tdeshlyk \t", b" \t", b"/*h"],
    // Any target can follow HEAD and CONNECT. The last is the end of `stale=`.
    [b"ea", b"acl", b"dte", b" \t="],
];

pub(super) const LINE_MARKS: &[Mark] = &[
    [b"", b"\r\n", b"", b""],
    // The name of a header, in which returns do not count.
    [b"", b"ctap", b"oru\r", b"natoru\r"],
    [b"", b"h", b"o", b"s"],
    // A chunk's size.
    [b"", b"0123456789abcdef", b" \t\r\n;", b""],
    [b"", b"0123456789abcdef", b"0123456789abcdef", b"0123456789abcdef \t\r\n;"],
];

#[inline]
pub(super) fn keep(scan: &Scan, kept: &mut Kept) {
    let (segment, end) = (scan.bytes, scan.bytes.len());
    let mut from = scan.first_line_end.map_or(0, |first| keep_first_folds(segment, first, kept));
    for at in scan.line_ends() {
        if at >= from && (at + 2 >= end || could_begin_line(segment[at + 1])) {
            from = keep_lines_after(segment, at, kept);
        }
    }
    for (at, [_, letter, before, last]) in scan.marked() {
        // Any target can follow HEAD and CONNECT.
        let takes_any =
            matches!([letter, before].map(|it| it | LOWER_CASE), [b'a', b'd'] | [b'c', b't']);
        match last {
            b'=' => keep_stale_at(segment, (at + 4).saturating_sub(STALE_NAME_BYTES), kept),
            b'P' | b'p' => keep_status_at(segment, at, kept),
            _ if is_blank(before) && starts_target(last) || takes_any && is_blank(last) => {
                keep_method_before(segment, at + 3, kept)
            }
            _ => {}
        }
    }
    let may_start = |byte| (byte == VERSION[0]) | (byte | LOWER_CASE == STALE[0]);
    for at in passing_of_last::<STALE_NAME_BYTES>(segment, may_start) {
        keep_status_at(segment, at, kept);
        keep_stale_at(segment, at, kept);
    }
    keep_last_word(segment, kept);
}

/// Keeps each line that starts as `Host` does, with the line ends around it. Any other cut of one is an edge.
#[inline]
pub(crate) fn keep_hosts(segment: &[u8], line_ends: impl Iterator<Item = usize>, kept: &mut Kept) {
    for at in line_ends.filter(|at| after_host(&segment[at + 1..]).is_some()) {
        let end = memchr(b'\n', &segment[at + 1..]).map_or(segment.len(), |len| at + 1 + len);
        keep_text(segment, at..end, usize::MAX, kept);
    }
}

/// Whether a line after its first is a header with credentials.
#[inline]
pub(crate) fn has_credentials(scan: &Scan) -> bool {
    let is_named = |line| ["authorization", "proxy-authorization"].map(|name| after(line, name));
    scan.line_ends().any(|end| is_named(&scan.bytes[end + 1..]) != [None; 2])
}

#[inline(always)]
fn keep_status_at(segment: &[u8], at: usize, kept: &mut Kept) {
    if segment[at] == VERSION[0] && could_be(segment[at..].iter().copied(), VERSION) {
        kept.add(with_line_ends_before(segment, at)..at + STATUS_BYTES);
    }
}

/// Whether this could be the first byte of a line that matters.
#[inline(always)]
fn could_begin_line(next: u8) -> bool {
    let letter = next | LOWER_CASE;
    let is_hex = (next.wrapping_sub(b'0') < 10) | (letter.wrapping_sub(b'a') < 6);
    is_hex | (letter == b't') | (letter == b'p') | is_line_end(next)
}

/// Keeps a known method and the blanks before `end`, and the byte there.
fn keep_method_before(segment: &[u8], end: usize, kept: &mut Kept) {
    let (start, word_end) = word_before(segment, end);
    if ends_with_method(&segment[start..word_end]) {
        kept.add(with_line_ends_before(segment, start)..end + 1);
    }
}

/// Keeps what could begin a message that the next segment goes on with.
fn keep_last_word(segment: &[u8], kept: &mut Kept) {
    let (start, _) = word_before(segment, segment.len());
    kept.add(with_line_ends_before(segment, start)..segment.len());
}

/// Where the letters start and end that only blanks part from `end`.
fn word_before(segment: &[u8], end: usize) -> (usize, usize) {
    let word_end = end - run_before(segment, end, usize::MAX, is_blank);
    let is_letter = |byte: u8| byte.is_ascii_alphabetic();
    (word_end - run_before(segment, word_end, MAX_METHOD_BYTES, is_letter), word_end)
}

/// Any number of them may come between messages.
fn with_line_ends_before(segment: &[u8], start: usize) -> usize {
    start - run_before(segment, start, usize::MAX, is_line_end)
}

fn with_returns_before(segment: &[u8], line_end: usize) -> usize {
    line_end - run_before(segment, line_end, usize::MAX, |byte| byte == b'\r')
}

fn run_before(segment: &[u8], end: usize, limit: usize, test: impl Fn(u8) -> bool) -> usize {
    segment[..end].iter().rev().take(limit).take_while(|&&byte| test(byte)).count()
}

/// Keeps a run of empty lines, or else the next line. Gives the first place that it has not dealt with.
fn keep_lines_after(segment: &[u8], line_end: usize, kept: &mut Kept) -> usize {
    let last =
        with_returns_before(segment, line_end + run_of(&segment[line_end..], is_line_end)) - 1;
    if last > line_end {
        kept.add(with_returns_before(segment, line_end)..last + 1);
        return last;
    }
    let (start, rest) = (line_end + 1, &segment[line_end + 1..]);
    let text = || rest.iter().copied().filter(|&byte| byte != b'\r');
    let is_named = |(_, name): &(Header, &str)| could_be(text(), name.as_bytes());
    if Header::names(true).iter().any(is_named) {
        let end = end_of_folds(segment, start);
        kept.add(with_returns_before(segment, line_end)..start);
        keep_text(segment, start..end, usize::MAX, kept);
        return end;
    } else if let Some(size_bytes) = chunk_size(rest) {
        kept.add(with_returns_before(segment, line_end)..start + size_bytes);
        let end = memchr(b'\n', rest).map(|end| start + end);
        end.into_iter().for_each(|end| kept.add(with_returns_before(segment, end)..end + 1));
    }
    line_end
}

/// The first line may finish a header that matters, which those after it then go on with. Most are only
/// indented text. Gives the first place that it has not dealt with.
#[inline]
fn keep_first_folds(segment: &[u8], first_end: usize, kept: &mut Kept) -> usize {
    if is_fold(&segment[first_end + 1..]) {
        let start = with_returns_before(segment, first_end);
        keep_text(segment, start..end_of_folds(segment, first_end + 1), LINE_START_BYTES, kept);
    }
    first_end
}

fn is_fold(line: &[u8]) -> bool {
    line.iter().find(|&&byte| byte != b'\r').is_some_and(|&byte| is_blank(byte))
}

/// Where the line at `start` ends, with those that go on with it.
fn end_of_folds(segment: &[u8], start: usize) -> usize {
    let mut ends = memchr::memchr_iter(b'\n', &segment[start..]).map(|end| start + end);
    ends.find(|&end| !is_fold(&segment[end + 1..])).unwrap_or(segment.len())
}

/// Keeps some lines, up to a `limit` or the byte that ends their text, and the line end after them.
fn keep_text(segment: &[u8], lines: std::ops::Range<usize>, limit: usize, kept: &mut Kept) {
    let text = &segment[lines.clone()];
    let len = match limit {
        usize::MAX => run_of(text, |byte| !is_control(byte)) + 1,
        _ => capped(text, limit),
    };
    kept.add(lines.start..lines.start + len.min(text.len()));
    kept.add(with_returns_before(segment, lines.end)..lines.end + 1);
}

/// How many bytes show that `rest` could start with a chunk's size.
fn chunk_size(rest: &[u8]) -> Option<usize> {
    let zeros = run(rest, usize::MAX, |byte| byte == b'0');
    let digits = zeros + run(&rest[zeros..], MAX_CHUNK_DIGITS, |byte| byte.is_ascii_hexdigit());
    let ends = rest.get(digits).is_none_or(|byte| b" \t\r\n;".contains(byte));
    (digits > 0 && ends).then_some(digits + 1)
}

#[inline(always)]
fn keep_stale_at(segment: &[u8], start: usize, kept: &mut Kept) {
    if segment[start] | LOWER_CASE == STALE[0]
        && could_be(segment[start..].iter().copied(), &STALE[..STALE_NAME_BYTES])
    {
        kept.add(start..start + STALE.len() + 1);
    }
}

/// Whether `rest` starts with `word`, in either case, or ends before it could.
fn could_be(rest: impl Iterator<Item = u8>, word: &[u8]) -> bool {
    rest.zip(word).all(|(byte, wanted)| byte.eq_ignore_ascii_case(wanted))
}
