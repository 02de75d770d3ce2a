//! Splits a stream into lines, and holds only the useful start of an unfinished one.

use std::borrow::Cow;
use std::collections::BTreeSet;

use regex_automata::Anchored;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::util::primitives::StateID;
use regex_automata::util::syntax;
use serde::{Deserialize, Serialize};

use crate::commands::FIRST_TELNET_COMMAND;
use crate::windows::{find_window, passing};

/// No reader looks further into a line than this.
const MAX_LINE_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lines {
    held: Box<[u8]>,
    /// Whether the rest of the unfinished line is being dropped.
    cut: bool,
}

impl Lines {
    /// Takes the next line off `bytes` and returns it without its line end, or takes all that is
    /// left and returns `None`.
    ///
    /// `useful` says how many bytes of a line that starts so are worth having, which keeps
    /// passwords out of the state. Once it has cut a start, it must cut every longer one alike.
    pub fn next<'a>(
        &mut self,
        bytes: &mut &'a [u8],
        useful: impl Fn(&[u8]) -> usize,
    ) -> Option<Cow<'a, [u8]>> {
        if bytes.is_empty() {
            return None;
        }
        let (piece, ends_line) = next_piece(bytes);
        let piece = if self.cut { &[] } else { &piece[..piece.len().min(MAX_LINE_BYTES + 1)] };
        let mut line = Cow::Borrowed(piece);
        if !self.held.is_empty() {
            line = Cow::Owned([&std::mem::take(&mut self.held), piece].concat());
        }
        let useful_bytes = useful(&line).min(MAX_LINE_BYTES);
        self.cut |= line.len() > useful_bytes;
        truncate(&mut line, useful_bytes);
        if !ends_line {
            self.held = line.into();
            return None;
        }
        if !std::mem::take(&mut self.cut) && line.ends_with(b"\r") {
            let text_bytes = line.len() - 1;
            truncate(&mut line, text_bytes);
        }
        Some(line)
    }

    pub fn unfinished(&self) -> &[u8] {
        &self.held
    }

    pub fn heap_bytes(&self) -> usize {
        self.held.len()
    }
}

/// Takes bytes up to a line feed and that too, and says whether there was one.
#[inline(always)]
pub(crate) fn next_piece<'a>(bytes: &mut &'a [u8]) -> (&'a [u8], bool) {
    take_until(b'\n', bytes)
}

/// The same for any byte.
#[inline(always)]
pub(crate) fn take_until<'a>(last: u8, bytes: &mut &'a [u8]) -> (&'a [u8], bool) {
    // A search takes long to start, and short pieces cost most for their bytes.
    const NEAR_BYTES: usize = 16;
    let near = run_of(&bytes[..bytes.len().min(NEAR_BYTES)], |byte| byte != last);
    let end = match near {
        NEAR_BYTES => memchr::memchr(last, bytes),
        _ => (near < bytes.len()).then_some(near),
    };
    let piece = &bytes[..end.unwrap_or(bytes.len())];
    *bytes = &bytes[end.map_or(bytes.len(), |end| end + 1)..];
    (piece, end.is_some())
}

/// White space as C knows it, which is how most servers split a line.
#[inline(always)]
pub(crate) fn is_blank(byte: u8) -> bool {
    (byte == b' ') | (byte.wrapping_sub(b'\t') <= b'\r' - b'\t')
}

/// How many of the first bytes pass `test`, which must have no branches.
#[inline(always)]
pub(crate) fn run_of(bytes: &[u8], test: impl Fn(u8) -> bool) -> usize {
    let (blocks, rest) = bytes.as_chunks::<16>();
    for (nth, block) in blocks.iter().enumerate() {
        if let marks @ 1.. = passing(block, |byte| !test(byte)) {
            return nth * 16 + marks.trailing_zeros() as usize;
        }
    }
    blocks.len() * 16 + rest.iter().take_while(|&&byte| test(byte)).count()
}

#[inline(always)]
pub(crate) fn is_graphic(byte: u8) -> bool {
    byte.wrapping_sub(b'!') <= b'~' - b'!'
}

/// Whether `words` are in `text`, in either case.
pub(crate) fn contains(text: &[u8], words: &str) -> bool {
    let Some(first) = words.bytes().next() else { return true };
    memchr::memchr2_iter(first.to_ascii_lowercase(), first.to_ascii_uppercase(), text)
        .any(|at| after(&text[at..], words).is_some())
}

/// Some words, with a quick test of whether a text can hold them.
pub(crate) struct Phrase {
    words: &'static str,
    bytes: u64,
}

impl Phrase {
    pub const fn all<const N: usize>(all: [&'static str; N]) -> [Self; N] {
        let (mut phrases, mut nth) = ([const { Self { words: "", bytes: 0 } }; N], 0);
        while nth < N {
            phrases[nth] = Self { words: all[nth], bytes: byte_set(all[nth].as_bytes()) };
            nth += 1;
        }
        phrases
    }
}

/// A bit for each of these bytes, which it shares with its other case and a few more.
const fn byte_set(bytes: &[u8]) -> u64 {
    let (mut set, mut at) = (0, 0);
    while at < bytes.len() {
        set |= 1 << (bytes[at] & 0x1f | bytes[at] >> 1 & 0x20);
        at += 1;
    }
    set
}

/// Whether `text` [`contains`] any of these.
pub(crate) fn says_any(text: &[u8], phrases: &[Phrase]) -> bool {
    let lacking = !byte_set(text);
    phrases.iter().any(|it| it.bytes & lacking == 0 && contains(text, it.words))
}

fn truncate(line: &mut Cow<[u8]>, len: usize) {
    match line {
        Cow::Borrowed(bytes) => *bytes = &bytes[..bytes.len().min(len)],
        Cow::Owned(bytes) => bytes.truncate(len),
    }
}

/// What follows `prefix` in `text`, in either case.
pub(crate) fn after<'a>(text: &'a [u8], prefix: &str) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix.as_bytes()).then_some(rest)
}

/// The text before the first space, and the text after it.
pub(crate) fn split_word(text: &[u8]) -> (&[u8], &[u8]) {
    match text.iter().position(|&byte| byte == b' ') {
        Some(space) => (&text[..space], &text[space + 1..]),
        None => (text, &[]),
    }
}

/// Whether `word` is, in either case, one of the space-separated `words`.
#[inline]
pub(crate) fn is_one_of(word: &[u8], words: &str) -> bool {
    words.as_bytes().split(|&byte| byte == b' ').any(|known| word.eq_ignore_ascii_case(known))
}

/// The number that `text` starts with.
pub(crate) fn number(text: &[u8], radix: u32) -> Option<u64> {
    let digits = text.iter().map_while(|&byte| char::from(byte).to_digit(radix)).map(u64::from);
    digits.reduce(|value, digit| value.saturating_mul(radix.into()).saturating_add(digit))
}

/// Finds the lines that follow a line end and start in some way. Most fail within their first bytes.
pub(crate) struct LaterLines {
    starts: dense::DFA<Vec<u32>>,
    first_state: StateID,
}

impl LaterLines {
    /// These are regular expressions for either case. In them, `~` stands for the quotes that may lie anywhere in a
    /// word, `%` likewise for Telnet's commands, and `_` for a blank.
    pub fn new(starts: &[&str]) -> Self {
        let syntax = syntax::Config::new().unicode(false).utf8(false).case_insensitive(true);
        let starts = starts
            .join("|")
            .replace('~', r#"["'\\]*"#)
            .replace('_', r"[^\S\n]")
            .replace('%', r"[\xf0-\xff]*");
        let config = dense::Config::new().start_kind(StartKind::Anchored).accelerate(false);
        let starts = dense::Builder::new().configure(config).syntax(syntax).build(&starts);
        let starts = starts.expect("it is constant");
        let first_state = starts.universal_start_state(Anchored::Yes).expect("it never looks back");
        Self { starts, first_state }
    }

    /// Where the first one starts that also passes `test`.
    #[inline]
    pub fn find(&self, bytes: &[u8], test: impl Fn(&[u8]) -> bool) -> Option<usize> {
        let may_start = |[end, first]: [u8; 2]| {
            (end == b'\n')
                & (first != b'\n')
                & (is_blank(first) | is_graphic(first) | (first >= FIRST_TELNET_COMMAND))
        };
        let fits = |end: usize| self.fits(&bytes[end + 1..]) && test(&bytes[end + 1..]);
        find_window(bytes, may_start, fits).map(|end| end + 1)
    }

    /// Which values a line's first bytes can have if it starts so, place by place. There is one answer for each way to begin.
    pub fn beginnings<const N: usize>(&self) -> Vec<[[bool; 256]; N]> {
        let next = |state, byte| match self.starts.is_match_state(state) {
            true => Some(state),
            false => Some(self.starts.next_state(state, byte))
                .filter(|&next| !self.starts.is_dead_state(next)),
        };
        let ways = BTreeSet::from_iter((0..=u8::MAX).filter_map(|it| next(self.first_state, it)));
        Vec::from_iter(ways.into_iter().map(|way| {
            let mut states = BTreeSet::from([self.first_state]);
            std::array::from_fn(|at| {
                let before = std::mem::take(&mut states);
                std::array::from_fn(|byte| {
                    let after = before.iter().filter_map(|&state| next(state, byte as u8));
                    let after = after.filter(|&state| at > 0 || state == way);
                    after.map(|state| states.insert(state)).count() > 0
                })
            })
        }))
    }

    /// Whether a line starts so.
    #[inline]
    pub fn fits(&self, line: &[u8]) -> bool {
        let mut state = self.first_state;
        for &byte in line {
            state = self.starts.next_state(state, byte);
            if self.starts.is_special_state(state) {
                return self.starts.is_match_state(state);
            }
        }
        self.starts.is_match_state(self.starts.next_eoi_state(state))
    }
}
