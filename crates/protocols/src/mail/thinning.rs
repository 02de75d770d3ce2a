//! What the mail protocols need of any segment, where the starts of its lines do not show that.

use crate::lines::{after, is_blank};
use crate::sasl::is_mechanism;
use crate::thinning::Kept;
use crate::windows::for_each_window;

const LOWER_CASE: u8 = 0x20;
/// Enough for a mechanism's name.
const MAX_WORD_BYTES: usize = 32;

/// Keeps what announces a literal, and all of a segment with a login or a status of IMAP, whatever its tag, or with
/// an AUTH, which may follow a chunk at once.
pub(super) fn keep(segment: &[u8], kept: &mut Kept) {
    let could_matter = |[first, a, b, c]: [u8; 4]| {
        let is = |byte: u8, letter: u8| byte | LOWER_CASE == letter;
        let is_status = ((a == b'O') & (b == b'K') | (a == b'N') & (b == b'O')) & (c <= b' ')
            | (a == b'B') & (b == b'A');
        ((first == b' ') | (first == b'\t')) & (is_status | is(a, b'l') & is(b, b'o') & is(c, b'g'))
            | is(a, b'a') & is(b, b'u') & is(c, b't')
            | (a == b'}') & ((b == b'\r') & ((c == b'\n') | (c == b'\r')) | (b == b'\n'))
    };
    for_each_window(segment, could_matter, |at| {
        let (before, rest) = segment.split_at(at + 1);
        if rest[0] == b'}' {
            let open = before.iter().rposition(|byte| !matches!(byte, b'0'..=b'9' | b'+'));
            if let Some(open) = open.filter(|&open| before[open] == b'{') {
                kept.add(open..at + 4);
            }
        } else if is_tagged_word(before, rest) || is_auth(rest) {
            kept.all();
        }
    });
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

fn is_auth(rest: &[u8]) -> bool {
    let words = after(rest, "AUTH ").map(|it| &it[..it.len().min(MAX_WORD_BYTES)]);
    words.and_then(|it| it.split(|&byte| is_blank(byte)).next()).is_some_and(is_mechanism)
}
