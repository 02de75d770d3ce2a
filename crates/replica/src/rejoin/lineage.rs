//! How a member learns that it has not run on another machine since it left its memo.
//!
//! The runs that hand one memo on form a *line*. A run of another line was settled by most of the
//! other voters, so every majority has one that heard it. Each member therefore notes since which
//! run it has heard only one line of a peer.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    /// The nonce of the line's first run.
    line: u64,
    number: u64,
}

impl Run {
    pub fn first(nonce: u64) -> Self {
        Self { line: nonce, number: 0 }
    }

    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }

    pub fn is_in_line_with(self, other: Self) -> bool {
        self.line == other.line
    }

    /// What a peer that had noted `noted` notes on hearing this run.
    pub fn noted_after(self, noted: Option<Self>) -> Self {
        noted.filter(|noted| noted.is_in_line_with(self)).unwrap_or(self)
    }

    /// Whether a peer that has noted this has heard no other line since that run began.
    pub fn vouches_for(self, settled: Self) -> bool {
        self.is_in_line_with(settled) && self.number <= settled.number
    }

    /// The earliest run from which a member could resume, if the other voters have noted these.
    pub fn earliest_vouched(noted: &[Self], voters: usize) -> Option<Self> {
        let witnesses = |run: Self| noted.iter().filter(|it| it.vouches_for(run)).count();
        noted.iter().copied().filter(|&run| witnesses(run) >= voters / 2).min_by_key(|it| it.number)
    }
}
