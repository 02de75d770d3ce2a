//! One direction of IMAP: lines, any of which may end by announcing a literal, as in `{12}`.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::lines::Lines;
use crate::protocol::take;

const MAX_DIGITS: u8 = 18;
/// No announcement is longer, with its line end.
const MAX_ANNOUNCEMENT_BYTES: usize = MAX_DIGITS as usize + "{+}\r\n".len();

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LiteralLines {
    lines: Lines,
    announcement: Announcement,
    literal_left: u64,
    /// Whether no byte of the literal has come, so that the other side can still refuse it.
    refusable: bool,
    /// Whether the next line goes on from a literal.
    continues: bool,
}

pub(super) enum Piece<'a> {
    /// The first line of a command or response.
    Start(Cow<'a, [u8]>),
    Literal(&'a [u8]),
    /// A line that goes on from a literal.
    Rest,
}

/// How much of an announcement the unfinished line ends with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Announcement {
    #[default]
    None,
    Open {
        size: u64,
        digits: u8,
    },
    Closed {
        size: u64,
    },
}

impl Announcement {
    fn then(self, byte: u8) -> Self {
        match (self, byte) {
            (_, b'{') => Self::Open { size: 0, digits: 0 },
            (Self::Open { size, digits: digits @ ..MAX_DIGITS }, b'0'..=b'9') => {
                let size = size.saturating_mul(10).saturating_add((byte - b'0').into());
                Self::Open { size, digits: digits + 1 }
            }
            (Self::Open { size, digits: 1.. }, b'}') => Self::Closed { size },
            (Self::Open { digits: 1.., .. }, b'+') | (Self::Closed { .. }, b'\r' | b'\n') => self,
            _ => Self::None,
        }
    }
}

impl LiteralLines {
    /// Takes the next piece off `bytes`. `useful` is as in [`Lines::next`].
    pub fn next<'a>(
        &mut self,
        bytes: &mut &'a [u8],
        useful: impl Fn(&[u8]) -> usize,
    ) -> Option<Piece<'a>> {
        self.refusable = false;
        if self.literal_left > 0 {
            return Some(Piece::Literal(take(bytes, &mut self.literal_left)));
        }
        let all = *bytes;
        let line = self.lines.next(bytes, |line| if self.continues { 0 } else { useful(line) });
        let mut taken = &all[..all.len() - bytes.len()];
        if let Some(early) = taken.len().checked_sub(MAX_ANNOUNCEMENT_BYTES + 1) {
            (self.announcement, taken) = (Announcement::None, &taken[early..]);
        }
        self.announcement = taken.iter().fold(self.announcement, |state, &byte| state.then(byte));

        let piece =
            if self.continues { line.map(|_| Piece::Rest) } else { line.map(Piece::Start) }?;
        (self.literal_left, self.continues) = match std::mem::take(&mut self.announcement) {
            Announcement::Closed { size } => (size, true),
            _ => (0, false),
        };
        self.refusable = self.continues;
        Some(piece)
    }

    /// Forgets a literal that was announced but not begun.
    pub fn refuse_literal(&mut self) {
        if self.refusable {
            *self = Self::default();
        }
    }

    /// Returns whether the gap lay wholly inside a literal.
    pub fn gap(&mut self, len: u64) -> bool {
        let left = self.literal_left.checked_sub(len);
        match left {
            Some(left) => (self.literal_left, self.refusable) = (left, false),
            None => *self = Self::default(),
        }
        left.is_some()
    }

    pub fn heap_bytes(&self) -> usize {
        self.lines.heap_bytes()
    }
}
