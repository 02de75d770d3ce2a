//! Whether most of a source's recent frames gave no packet, as under a wrapping that Seine does not know.

use std::collections::VecDeque;

use seine_capture::mostly_undecoded;
use seine_model::{SECOND, Time};

const RECENT: Time = 30 * SECOND;

pub struct Undecoded {
    /// The source's count, as of the last batch.
    total: u64,
    /// For each recent second: its frames that were not decoded, and all its frames.
    seconds: VecDeque<(Time, [u64; 2])>,
}

impl Undecoded {
    pub fn after(total: u64) -> Self {
        Self { total, seconds: VecDeque::new() }
    }

    /// Takes a batch of so many frames, after which the source's count is `total`.
    pub fn add(&mut self, until: Time, frames: u64, total: u64) {
        while self.seconds.pop_front_if(|(from, _)| until.saturating_sub(*from) > RECENT).is_some()
        {
        }
        if self.seconds.back().is_none_or(|(from, _)| until.saturating_sub(*from) >= SECOND) {
            self.seconds.push_back((until, [0; 2]));
        }
        let undecoded = total.saturating_sub(std::mem::replace(&mut self.total, total));
        if let Some((_, counts)) = self.seconds.back_mut() {
            *counts = [counts[0] + undecoded, counts[1] + frames];
        }
    }

    pub fn percent_if_most(&self) -> Option<u8> {
        let sum = |at: usize| self.seconds.iter().map(|(_, counts)| counts[at]).sum();
        mostly_undecoded(sum(0), sum(1))
    }
}

#[test]
fn only_a_recent_majority_of_some_size_counts() {
    let mut undecoded = Undecoded::after(5000);
    let mut after = |second, frames, total| {
        undecoded.add(second * SECOND, frames, total);
        undecoded.percent_if_most()
    };
    assert_eq!(after(1, 100, 5100), None);
    assert_eq!(after(2, 300, 5300), Some(75));
    assert_eq!(after(3, 300, 5300), None);
    assert_eq!(after(40, 300, 5600), Some(100));
    assert_eq!(after(80, 0, 5600), None);
}
