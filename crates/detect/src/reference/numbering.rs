//! Finds the files that a receipt describes in a source's input, which may hold others too.

use seine_capture::{Refusal, fold_digest};

use crate::{ListedFile, RefusedRange, SourceReceipt};

/// Why a source's input is not what the cluster had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// A file of the receipt is missing or differs.
    Files,
    /// It is just the receipt's files, but the cluster had accepted so many frames before them.
    Earlier(u64),
    /// It is what the cluster had, but that sorted it in several runs, which the receipt does not place.
    Resorted,
    /// The cluster had accepted so many frames in all, which is another number.
    Accepted(u64),
}

pub(super) struct Numbering {
    /// The next is last.
    unmet: Vec<ListedFile>,
    /// How many frames of the next have been read, and their digest.
    read: (u64, u64),
    number: u64,
    /// The frames of the receipt's first files, if the input begins behind them.
    skipped: u64,
    /// Whether the last frame was of one of the receipt's files.
    is_within: bool,
    differs: bool,
    is_resorted: bool,
    /// The input has been given the order in which those runs took it.
    is_in_runs: bool,
    accepted: u64,
    accepted_before: u64,
}

/// Where a frame is in the input.
#[derive(Clone, Copy)]
pub(super) struct Position {
    /// No file that began earlier can hold a copy of it here.
    pub is_border: bool,
    /// How many frames were accepted before it.
    pub accepted: u64,
}

impl Numbering {
    /// `None` if the receipt lists no files.
    pub fn of(
        receipt: &SourceReceipt,
        sorted_frames: Option<u64>,
        is_in_runs: bool,
    ) -> Option<Self> {
        let accepted_before = receipt.accepted_before.unwrap_or(0);
        let in_all = receipt.accepted.saturating_add(accepted_before);
        let is_resorted = sorted_frames.is_some_and(|frames| is_resorted(receipt, in_all, frames));
        // Its earlier files were sorted without their later neighbours, so they are not found again.
        let sought = if is_resorted { 1 } else { usize::MAX };
        (!receipt.files.is_empty()).then(|| Self {
            unmet: receipt.files.iter().rev().take(sought).copied().collect(),
            read: (0, 0),
            number: 0,
            skipped: 0,
            is_within: false,
            differs: false,
            is_resorted,
            is_in_runs,
            accepted: receipt.accepted,
            accepted_before,
        })
    }

    /// The number that the next frame has in the receipt, unless it is of another file.
    #[inline]
    pub fn next(&mut self, digest: u64, position: Position) -> Option<u64> {
        if self.number == 0 && position.is_border && position.accepted == 0 {
            self.skip_to(digest);
        }
        if let Some(&file) = self.unmet.last() {
            // An earlier file that overlaps this one has its first frame too.
            let may_begin =
                self.is_within || position.is_border || position.accepted >= self.accepted_before;
            self.is_within = self.read.0 > 0 || may_begin && digest == file.first_digest;
            if !self.is_within {
                return None;
            }
            self.read = (self.read.0 + 1, fold_digest(self.read.1, digest));
            if self.read.0 == file.frames {
                self.differs |= std::mem::take(&mut self.read).1 != file.digest;
                self.unmet.pop();
            }
        }
        self.number = self.number.saturating_add(1);
        (!self.is_resorted).then_some(self.number)
    }

    /// A ring may have lost the receipt's first files since.
    #[cold]
    fn skip_to(&mut self, digest: u64) {
        if let Some(at) = self.unmet.iter().rposition(|file| file.first_digest == digest) {
            let gone = self.unmet.drain(at + 1..).map(|file| file.frames);
            self.skipped = gone.fold(0, u64::saturating_add);
            self.number = self.skipped;
        }
    }

    /// At the input's end, with the frames that were accepted of it.
    pub fn mismatch(&self, accepted: u64) -> Option<Mismatch> {
        let in_all = self.accepted.saturating_add(self.accepted_before);
        if self.differs || !self.unmet.is_empty() {
            Some(Mismatch::Files)
        } else if self.skipped > 0 && accepted <= in_all {
            Some(Mismatch::Earlier(in_all - accepted))
        } else if accepted == in_all {
            (self.is_resorted && !self.is_in_runs).then_some(Mismatch::Resorted)
        } else if accepted == self.accepted {
            Some(Mismatch::Earlier(self.accepted_before))
        } else {
            Some(Mismatch::Accepted(in_all))
        }
    }
}

/// Whether sorted input has just the frames that the cluster accepted, and its wild stamps, though
/// the receipt lists repeats. Sorting has then left one copy of each, which must not be skipped.
fn is_resorted(receipt: &SourceReceipt, accepted: u64, frames: u64) -> bool {
    let refused = |reason| {
        let ranges = receipt.refusals.iter().filter(|range| range.reason == reason);
        ranges.map(RefusedRange::count).fold(0, u64::saturating_add)
    };
    let extra = frames.checked_sub(accepted);
    refused(Refusal::OutOfOrder) > 0 && extra.is_some_and(|extra| extra <= refused(Refusal::Future))
}
