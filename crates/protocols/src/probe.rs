//! How a protocol is known by its content.

use crate::lines::is_blank;

/// A probe sees no more than this many bytes. One that still wants more of a stream's first bytes gets
/// the stream, so that padding hides nothing.
pub(crate) const PROBE_BYTES: usize = 64;

/// Ciphertext all but never passes for a word this long, or for a shorter one and this much text.
const CONVINCING_WORD_BYTES: usize = 5;
const CONVINCING_TEXT_BYTES: usize = 16;

/// In which the two cases of a letter differ.
const CASE_BIT: u8 = b'a' ^ b'A';

/// What some first bytes say of a protocol. Only `More` may change when further bytes are added.
///
/// A wrong `Yes` makes a reader take up a transfer, so random bytes must not get one more than
/// about once in a billion times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Probe {
    No,
    More,
    /// The reader gets this many bytes of the direction, from the first that was probed.
    Yes(u32),
}

impl Probe {
    /// For the rest of the direction.
    pub const YES: Self = Self::Yes(u32::MAX);

    /// How far a text protocol is read from a line that shows it. A TLS handshake fits in this.
    pub const DIALOGUE_BYTES: u32 = 16_384;

    /// Whether `bytes` start with `prefix`.
    pub fn prefix(bytes: &[u8], prefix: &[u8]) -> Self {
        match bytes.iter().zip(prefix).all(|(byte, wanted)| byte == wanted) {
            false => Self::No,
            true if bytes.len() < prefix.len() => Self::More,
            true => Self::YES,
        }
    }

    /// Whether `bytes` start a line of text with one of `starts`, in either case. In those, `#`
    /// stands for any digit, and a space for any white space or line end.
    pub fn line(bytes: &[u8], starts: &[&str]) -> Self {
        let fits = |(byte, wanted): (&u8, u8)| match wanted {
            b'#' => byte.is_ascii_digit(),
            b' ' => byte.is_ascii_whitespace(),
            _ => byte.eq_ignore_ascii_case(&wanted),
        };
        let of_start = |start: &&str| match bytes.iter().zip(start.bytes()).all(fits) {
            false => Self::No,
            true if bytes.len() < start.len() => Self::More,
            true if start.len() >= CONVINCING_WORD_BYTES && !start.contains('#') => Self::YES,
            true => Self::text(&bytes[start.len() - 1..]),
        };
        // Nearly every start fails at its first byte.
        let Some(&first) = bytes.first() else { return Self::More };
        let may_fit = |start: &&&str| match start.as_bytes().first() {
            Some(b'#' | b' ') | None => true,
            Some(wanted) => wanted | CASE_BIT == first | CASE_BIT,
        };
        starts.iter().filter(may_fit).map(of_start).max().unwrap_or(Self::No)
    }

    /// As [`Self::line`], but after any white space, and only for the length of a dialogue.
    pub fn command(bytes: &[u8], starts: &[&str]) -> Self {
        let blanks = bytes.iter().take_while(|&&byte| is_blank(byte)).count();
        Self::line(&bytes[blanks..], starts).up_to(Self::DIALOGUE_BYTES)
    }

    /// Whether `bytes` start with one of `patterns`, in either case. In those, `?` stands for any
    /// byte, `#` for any digit and `~` for any letter.
    pub fn pattern(bytes: &[u8], patterns: &[&[u8]]) -> Self {
        let fits = |(byte, wanted): (&u8, &u8)| match wanted {
            b'?' => true,
            b'#' => byte.is_ascii_digit(),
            b'~' => byte.is_ascii_alphabetic(),
            _ => byte.eq_ignore_ascii_case(wanted),
        };
        let of_pattern = |pattern: &&[u8]| match bytes.iter().zip(*pattern).all(fits) {
            false => Self::No,
            true if bytes.len() < pattern.len() => Self::More,
            true => Self::YES,
        };
        patterns.iter().map(of_pattern).max().unwrap_or(Self::No)
    }

    /// Whether `bytes` start with enough text, or with text and a line end.
    pub fn text(bytes: &[u8]) -> Self {
        let start = &bytes[..bytes.len().min(CONVINCING_TEXT_BYTES)];
        let is_text = |byte: u8| (b' '..=b'~').contains(&byte) || byte == b'\t' || byte == b'\r';
        match start.iter().position(|&byte| !is_text(byte)) {
            Some(end)
                if start[end] == b'\n'
                    && (end >= CONVINCING_WORD_BYTES || start[..end].ends_with(b"\r")) =>
            {
                Self::YES
            }
            Some(_) => Self::No,
            None if start.len() < CONVINCING_TEXT_BYTES => Self::More,
            None => Self::YES,
        }
    }

    /// The same answer, but the reader gets only the first `depth` bytes.
    pub fn up_to(self, depth: u32) -> Self {
        self.min(Self::Yes(depth))
    }
}
