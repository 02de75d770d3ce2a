//! Finds the files that a receipt describes in a source's input, which may hold others too.

use seine_capture::fold_digest;

use crate::{ListedFile, SourceReceipt};

/// Why a source's input is not what the cluster had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// A file of the receipt is missing or differs.
    Files,
    /// It is just the receipt's files, but the cluster had accepted so many frames before them.
    Earlier(u64),
    /// The cluster had accepted so many frames in all, which is another number.
    Accepted(u64),
}

pub(super) struct Numbering {
    /// The next is last.
    unmet: Vec<ListedFile>,
    /// How many frames of the next have been read, and their digest.
    read: (u64, u64),
    number: u64,
    differs: bool,
    accepted: u64,
    accepted_before: u64,
}

impl Numbering {
    /// `None` if the receipt lists no files.
    pub fn of(receipt: &SourceReceipt) -> Option<Self> {
        (!receipt.files.is_empty()).then(|| Self {
            unmet: receipt.files.iter().rev().copied().collect(),
            read: (0, 0),
            number: 0,
            differs: false,
            accepted: receipt.accepted,
            accepted_before: receipt.accepted_before,
        })
    }

    /// The number that the next frame has in the receipt, unless it is of another file.
    #[inline]
    pub fn next(&mut self, digest: u64) -> Option<u64> {
        if let Some(&file) = self.unmet.last() {
            if self.read.0 == 0 && digest != file.first_digest {
                return None;
            }
            self.read = (self.read.0 + 1, fold_digest(self.read.1, digest));
            if self.read.0 == file.frames {
                self.differs |= std::mem::take(&mut self.read).1 != file.digest;
                self.unmet.pop();
            }
        }
        self.number += 1;
        Some(self.number)
    }

    /// At the input's end, with the frames that were accepted of it.
    pub fn mismatch(&self, accepted: u64) -> Option<Mismatch> {
        let in_all = self.accepted.saturating_add(self.accepted_before);
        if self.differs || !self.unmet.is_empty() {
            Some(Mismatch::Files)
        } else if accepted == in_all {
            None
        } else if accepted == self.accepted {
            Some(Mismatch::Earlier(self.accepted_before))
        } else {
            Some(Mismatch::Accepted(in_all))
        }
    }
}
