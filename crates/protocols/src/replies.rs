//! The three-digit replies of FTP and SMTP.

use std::borrow::Cow;
use std::mem::replace;

use serde::{Deserialize, Serialize};

use crate::Probe;
use crate::lines::{Lines, number};
use crate::mail::USEFUL_TEXT_BYTES;

pub(crate) struct Reply<'a> {
    pub code: u64,
    /// The start of its last line.
    line: Cow<'a, [u8]>,
}

impl Reply<'_> {
    /// Whether it may be a farewell, or one of several complaints about a line.
    pub fn may_be_unasked(&self) -> bool {
        matches!(self.code, 421 | 500 | 554)
    }

    pub fn text(&self) -> &[u8] {
        self.line.get("000 ".len()..).unwrap_or_default()
    }
}

/// Knows a greeting, and the replies in and around a login.
pub(crate) fn probe(bytes: &[u8]) -> Probe {
    Probe::line(
        bytes,
        &["22# ", "22#-", "23# ", "23#-", "25# ", "25#-", "33# ", "33#-", "53# ", "53#-"],
    )
    .up_to(Probe::DIALOGUE_BYTES)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replies {
    lines: Lines,
    /// The code of the multi-line reply that is being read.
    open: Option<u16>,
    greeted: bool,
}

impl Replies {
    /// Reads to the end of the next reply that answers a command.
    pub fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Reply<'a>> {
        loop {
            let line = self.lines.next(bytes, |_| USEFUL_TEXT_BYTES)?;
            let digits = line.get(..3).filter(|digits| digits.iter().all(u8::is_ascii_digit));
            let Some(code) = digits.and_then(|digits| number(digits, 10)) else { continue };
            match line.get(3) {
                Some(b'-') if self.open.is_none() => self.open = Some(code as u16),
                Some(b' ') | None if self.open.is_none_or(|open| open == code as u16) => {
                    self.open = None;
                    if code / 100 != 1 && (replace(&mut self.greeted, true) || code != 220) {
                        return Some(Reply { code, line });
                    }
                }
                _ => {}
            }
        }
    }

    pub fn gap(&mut self) {
        *self = Self { greeted: self.greeted, ..Self::default() };
    }

    pub fn heap_bytes(&self) -> usize {
        self.lines.heap_bytes()
    }
}
