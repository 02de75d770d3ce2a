//! The three-digit replies of FTP and SMTP.

use std::mem::replace;

use serde::{Deserialize, Serialize};

use crate::lines::{Lines, number};

/// A code, its separator, and room to tell a line end from a separator.
const USEFUL_BYTES: usize = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replies {
    lines: Lines,
    /// The code of the multi-line reply that is being read.
    open: Option<u64>,
    greeted: bool,
}

impl Replies {
    /// Reads to the end of the next reply that answers a command, and returns its code.
    pub fn next(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        loop {
            let line = self.lines.next(bytes, |_| USEFUL_BYTES)?;
            let digits = line.get(..3).filter(|digits| digits.iter().all(u8::is_ascii_digit));
            let Some(code) = digits.and_then(|digits| number(digits, 10)) else { continue };
            match line.get(3) {
                Some(b'-') if self.open.is_none() => self.open = Some(code),
                Some(b' ') | None if self.open.is_none_or(|open| open == code) => {
                    self.open = None;
                    if code / 100 != 1 && (replace(&mut self.greeted, true) || code != 220) {
                        return Some(code);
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
