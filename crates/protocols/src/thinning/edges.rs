//! A segment's start may finish a header or a line that matters, and its end may begin one.

use super::{Kept, Scan, is_control};
use crate::commands::FIRST_TELNET_COMMAND;
use crate::lines::{is_blank, is_graphic, run_of};
use crate::probe::PROBE_BYTES;
use crate::windows::{passing, passing_of_last};

/// That of the name in a TLS hello, which is the longest that a pick looks for.
const HEADER_BYTES: usize = 9;
/// Of a line, beside its padding.
const MAX_LINE_BYTES: usize = 256;
/// Of a longer one. A name and the start of its value fit.
pub(crate) const LINE_START_BYTES: usize = 32;
/// Of one that the segment leaves unfinished: a command's name, and a prompt.
const NAME_BYTES: usize = 16;
const MAX_PROMPT_BYTES: usize = 80;

/// Keeps what could be part of a binary header. All that picks look for start with a zero.
#[inline]
pub(super) fn keep_headers(payload: &[u8], is_known: bool, kept: &mut Kept) {
    let (head, rest) = payload.split_at(payload.len().min(HEADER_BYTES));
    // A name may follow.
    let name_bytes = match head.last() {
        Some(byte) if byte.is_ascii() && !is_known => {
            text_bytes(&rest[..rest.len().min(MAX_LINE_BYTES)])
        }
        _ => 0,
    };
    kept.add(0..HEADER_BYTES + name_bytes % MAX_LINE_BYTES);
    if let Some(zero) = passing_of_last::<{ HEADER_BYTES - 1 }>(payload, |byte| byte == 0).next() {
        kept.add(zero..payload.len());
    }
}

/// Keeps the first and the last line end, and the text that the edges cut. A start that `is_known` finishes no line.
#[inline]
pub(super) fn keep_lines(scan: &Scan, is_known: bool, kept: &mut Kept) {
    let (payload, first_end) = (scan.bytes, scan.first_line_end);
    let line = &payload[..first_end.unwrap_or(payload.len())];
    // Lines of text in a transfer seldom end as those of a head do, and are long too.
    let is_whole = first_end.is_some()
        && (line.ends_with(b"\r") || capped(line, MAX_LINE_BYTES) == line.len())
        && run_of(line, |byte| !is_control(byte)) == line.len();
    kept.add(match is_whole {
        _ if is_known => 0..line.len().min(PROBE_BYTES),
        true => 0..line.len(),
        false => 0..capped(line, LINE_START_BYTES),
    });
    let Some(first_end) = first_end else { return };
    let last_end = scan.last_line_end.unwrap_or(first_end);
    kept.add(first_end - usize::from(line.ends_with(b"\r"))..first_end + 1);
    let line = &payload[last_end + 1..];
    let is_prompt = matches!(line.trim_ascii_end().last(), Some(b':' | b'>' | b'#' | b'$'));
    let limit =
        if is_prompt && line.len() <= MAX_PROMPT_BYTES { MAX_PROMPT_BYTES } else { NAME_BYTES };
    kept.add(last_end..last_end + 1 + capped(line, limit));
}

/// Of ciphertext, keeps an edge only if it is such text as could be part of a command.
#[inline]
pub(super) fn keep_cut_words(scan: &Scan, kept: &mut Kept) {
    let payload = scan.bytes;
    kept.add(0..capped(payload, LINE_START_BYTES));
    let Some(last_end) = scan.last_line_end else { return };
    let line = &payload[last_end + 1..];
    let start = &line[..capped(line, NAME_BYTES)];
    if start.last().is_none_or(|&byte| !ends_text(byte)) {
        kept.add(last_end..last_end + 1 + start.len());
    }
}

/// Keeps the word that its end may cut, and the last byte of the one before. In IMAP those are a verb and a tag.
#[inline]
pub(super) fn keep_last_words(payload: &[u8], kept: &mut Kept) {
    const MAX_VERB_BYTES: usize = "AUTHENTICATE".len();
    let letters =
        payload.iter().rev().take(MAX_VERB_BYTES).take_while(|it| it.is_ascii_alphabetic());
    let before = &payload[..payload.len() - letters.count()];
    let blanks = before.iter().rev().take_while(|&&byte| is_blank(byte)).count();
    match before[..before.len() - blanks].last() {
        Some(&byte) if blanks > 0 && is_graphic(byte) => {
            kept.add(before.len() - blanks - 1..payload.len())
        }
        _ if payload.last().is_some_and(|&byte| is_graphic(byte)) => {
            kept.add(payload.len() - 1..payload.len())
        }
        _ => {}
    }
}

#[inline(always)]
fn ends_text(byte: u8) -> bool {
    is_control(byte) | (0x80..FIRST_TELNET_COMMAND).contains(&byte)
}

#[inline]
fn text_bytes(bytes: &[u8]) -> usize {
    run_of(bytes, |byte| byte.is_ascii() & !is_control(byte) & (byte != b'\n'))
}

/// How far `line` goes until it has had `limit` bytes of text, or ends with a byte that is none. Blanks,
/// Telnet's commands and leading zeros do not count, so that no padding hides a word.
#[inline]
pub(crate) fn capped(line: &[u8], limit: usize) -> usize {
    // In noise such a byte comes at once.
    match line.first_chunk().map(|start| passing(start, ends_text)) {
        Some(ends @ 1..) if limit >= 16 => ends.trailing_zeros() as usize + 1,
        _ => capped_plainly(line, limit),
    }
}

fn capped_plainly(line: &[u8], mut limit: usize) -> usize {
    let mut is_leading = true;
    for (at, &byte) in line.iter().enumerate() {
        is_leading = is_blank(byte) | matches!(byte, b':' | b'+') | is_leading & (byte == b'0');
        limit -= usize::from(!is_leading & (byte < FIRST_TELNET_COMMAND));
        if limit == 0 || is_control(byte) || ends_text(byte) && at < LINE_START_BYTES {
            return at + 1;
        }
    }
    line.len()
}

#[test]
fn a_line_is_capped_alike_either_way() {
    let (values, rng) = (b"aaaaaaaaaaaaaaaa0 :\r\x01\x90\xf1", &mut fastrand::Rng::with_seed(1));
    for _ in 0..20_000 {
        let line = Vec::from_iter((0..rng.u8(..50)).map(|_| values[rng.usize(..values.len())]));
        let limit = rng.usize(1..40);
        assert_eq!(capped(&line, limit), capped_plainly(&line, limit), "{line:?} {limit}");
    }
}
