//! What the mail protocols need of any segment, where the starts of its lines do not show that.

use crate::lines::{after, is_blank, run_of};
use crate::sasl::is_mechanism;
use crate::thinning::{Kept, Mark, Scan};

/// Enough for a mechanism's name.
const MAX_WORD_BYTES: usize = 32;

pub(super) const MARKS: &[Mark] = &[
    [b"a", b"u", b"t", b"h"],
    [b" \t", b"lb", b"oa", b"gd"],
    [b" \t", b"on", b"ko", b" \t\r\n\x0b\x0c"],
];

/// The end of a line that announces a literal.
pub(super) const LINE_MARKS: &[Mark] = &[[b"}\r", b"", b"", b""]];

/// Keeps what announces a literal, and all of a segment with a login or a status of IMAP, whatever its tag, or with
/// an AUTH, which may follow a chunk at once.
#[inline]
pub(super) fn keep(scan: &Scan, kept: &mut Kept) {
    let segment = scan.bytes;
    for (at, mark) in scan.marked() {
        let word = match mark {
            [b' ' | b'\t', b'O', b'K', _]
            | [b' ' | b'\t', b'N', b'O', _]
            | [b' ' | b'\t', b'B', b'A', _] => at + 1,
            [b' ' | b'\t', b'L' | b'l', ..] => at + 1,
            [b'A' | b'a', b'U' | b'u', ..] => at,
            _ => continue,
        };
        let (before, rest) = segment.split_at(word);
        if is_tagged_word(before, rest) || is_auth(rest) {
            return kept.all();
        }
    }
    for end in scan.line_ends() {
        let returns = segment[..end].iter().rev().take_while(|&&byte| byte == b'\r').count();
        if let [before @ .., b'}'] = &segment[..end - returns]
            && let Some(open) = before.iter().rposition(|byte| !matches!(byte, b'0'..=b'9' | b'+'))
            && before[open] == b'{'
        {
            kept.add(open..end + 1);
        }
    }
}

fn is_tagged_word(before: &[u8], rest: &[u8]) -> bool {
    let is_word =
        |word| after(rest, word).is_some_and(|it| it.first().is_none_or(|&it| is_blank(it)));
    let starts_line = || {
        let tagged = before.trim_ascii_end();
        let indent = tagged.iter().rev().skip_while(|&&byte| !is_blank(byte));
        indent
            .copied()
            .find(|&byte| byte == b'\n' || !is_blank(byte))
            .is_none_or(|byte| byte == b'\n')
    };
    before.last().is_some_and(|&byte| is_blank(byte))
        && ["LOGIN", "AUTHENTICATE", "OK", "NO", "BAD"].into_iter().any(is_word)
        && starts_line()
}

/// The segment's end may cut its mechanism.
fn is_auth(rest: &[u8]) -> bool {
    let Some(rest) = after(rest, "AUTH") else { return false };
    let words = &rest[run_of(rest, is_blank)..];
    let word = words[..words.len().min(MAX_WORD_BYTES)].split(|&byte| is_blank(byte)).next();
    words.len() < rest.len() && word.is_some_and(|it| it.len() == words.len() || is_mechanism(it))
}
