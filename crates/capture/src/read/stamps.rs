//! Where a file lies in time, by its first stamps, of which any may be wild.

use std::cmp::Reverse;

use seine_model::Time;

use super::file::{CaptureFile, Step};
use crate::clock::{is_jump, is_leap};

/// It samples so many frames, and goes on to so many bytes, which one read brings anyway.
const SAMPLED_FRAMES: usize = 64;
const SAMPLED_BYTES: usize = 256 << 10;
const RECORD_HEADER_BYTES: usize = 16;

#[derive(Clone)]
pub struct Stamps {
    /// Leaps part the stamps into groups. This is where each starts, the largest first.
    starts: Vec<Time>,
    /// Whether the file has no further frames.
    pub is_short: bool,
}

impl Stamps {
    /// What is wrong with a file is reported when its turn comes.
    pub fn of(mut file: CaptureFile) -> Self {
        let (mut stamps, mut bytes) = (Vec::new(), 0);
        let is_short = loop {
            let Ok(Step::Record(record)) = file.step() else { break true };
            stamps.push((record.time, stamps.len()));
            bytes += RECORD_HEADER_BYTES + record.data(file.buffer()).len();
            if stamps.len() >= SAMPLED_FRAMES && bytes >= SAMPLED_BYTES {
                break false;
            }
        };
        stamps.sort_unstable();
        let mut groups = Vec::from_iter(stamps.chunk_by(|a, b| !is_leap(a.0, b.0)));
        groups.sort_by_key(|group| Reverse(group.len()));
        Self { starts: groups.into_iter().map(start_of).collect(), is_short }
    }

    /// Where most of its stamps start. A file with none goes last.
    pub fn usual(&self) -> Time {
        self.starts.first().copied().unwrap_or(Time::MAX)
    }

    /// Wild stamps may outnumber the sound ones, but lie a leap away from the other files too.
    pub fn start_among(&self, others: impl Iterator<Item = Time> + Clone) -> Time {
        let is_near = |a: Time, b: Time| !is_leap(a.min(b), a.max(b));
        let has_company = |&start: &Time| others.clone().any(|other| is_near(start, other));
        match self.starts[..] {
            [only] => only,
            _ => self.starts.iter().copied().find(has_company).unwrap_or(self.usual()),
        }
    }
}

/// The median of the first three stamps, which one bad stamp cannot move far, without those that
/// jump ahead of most. They come sorted, each with its place in the file.
fn start_of(stamps: &[(Time, usize)]) -> Time {
    let median = |sorted: &[(Time, usize)]| sorted[(sorted.len() - 1) / 2].0;
    let usual = median(stamps);
    let mut first = Vec::from_iter(stamps.iter().copied().filter(|it| !is_jump(usual, it.0)));
    first.sort_unstable_by_key(|&(_, place)| place);
    first.truncate(3);
    first.sort_unstable();
    median(&first)
}
