//! One direction of IMAP: lines, any of which may end by announcing a literal, as in `{12}`.

use serde::{Deserialize, Serialize};

use crate::lines::next_piece;
use crate::protocol::take;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Literals {
    announcement: Announcement,
    left: u64,
    /// Whether no byte of the literal has come, so that the other side can still refuse it.
    refusable: bool,
    /// Whether the line at hand goes on from a literal, or the one just ended announced one.
    pub continues: bool,
}

pub(super) enum Piece<'a> {
    /// Part of a line, and whether the line ends with it.
    Text(&'a [u8], bool),
    Literal(&'a [u8]),
}

/// How much of an announcement the unfinished line ends with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Announcement {
    #[default]
    None,
    Open {
        size: Size,
        digits: u8,
    },
    Closed {
        size: Size,
    },
}

/// Unaligned, it keeps an idle reader 16 bytes smaller.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(Rust, packed)]
struct Size(u64);

impl Announcement {
    fn then(self, byte: u8) -> Option<Self> {
        match (self, byte) {
            (_, b'{') => Some(Self::Open { size: Size(0), digits: 0 }),
            (Self::Open { size, .. }, b'0'..=b'9') => {
                let size = Size(size.0.checked_mul(10)?.checked_add((byte - b'0').into())?);
                Some(Self::Open { size, digits: 1 })
            }
            (Self::Open { size, digits: 1.. }, b'}') => Some(Self::Closed { size }),
            (Self::Open { digits: 1.., .. }, b'+') | (Self::Closed { .. }, b'\r') => Some(self),
            _ => None,
        }
    }
}

impl Literals {
    /// Of the literal at hand.
    pub fn left(&self) -> u64 {
        self.left
    }

    pub fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> Piece<'a> {
        self.refusable = false;
        if self.left > 0 {
            return Piece::Literal(take(bytes, &mut self.left));
        }
        let (text, ends_line) = next_piece(bytes);
        let mut end = text[memchr::memrchr(b'{', text).unwrap_or(0)..].iter();
        let announcement = end.try_fold(self.announcement, |state, &byte| state.then(byte));
        self.announcement = announcement.unwrap_or_default();
        if ends_line {
            (self.left, self.continues) = match std::mem::take(&mut self.announcement) {
                Announcement::Closed { size: Size(size) } => (size, true),
                _ => (0, false),
            };
            self.refusable = self.continues;
        }
        Piece::Text(text, ends_line)
    }

    /// Forgets a literal that was announced but not begun, and says whether there was one.
    pub fn refuse(&mut self) -> bool {
        let is_refused = self.refusable;
        if is_refused {
            *self = Self::default();
        }
        is_refused
    }

    /// Returns whether the gap lay wholly inside a literal.
    pub fn gap(&mut self, len: u64) -> bool {
        let left = self.left.checked_sub(len);
        match left {
            Some(left) => (self.left, self.refusable) = (left, false),
            None => *self = Self::default(),
        }
        left.is_some()
    }
}
