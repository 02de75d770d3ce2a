//! Where a file lies in time, by its first stamps, of which any may be wild.

use std::cmp::Reverse;

use seine_model::Time;

use super::file::{CaptureFile, Step};
use seine_capture::{is_jump, is_leap};

/// It samples so many frames, and goes on to so many bytes, which one read brings anyway.
const SAMPLED_FRAMES: usize = 64;
const SAMPLED_BYTES: usize = 256 << 10;
const RECORD_HEADER_BYTES: usize = 16;

#[derive(Clone)]
pub struct Stamps {
    /// Leaps part the stamps into groups. This is where the largest starts. A file with none goes last.
    pub usual: Time,
    /// Where the group of the first two frames starts, if they are of one.
    opening: Option<Time>,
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
        let groups = stamps.chunk_by(|a, b| !is_leap(a.0, b.0));
        let opens = |group: &&[(Time, usize)]| group.iter().filter(|it| it.1 < 2).count() == 2;
        let opening = groups.clone().find(opens).map(start_of);
        let usual = groups.min_by_key(|group| Reverse(group.len())).map_or(Time::MAX, start_of);
        Self { usual, opening, is_short }
    }

    /// Wild stamps may outnumber the sound ones before them, but lie a leap away from the other files too.
    pub fn start_among(&self, others: impl Iterator<Item = Time> + Clone) -> Time {
        let is_near = |a: Time, b: Time| !is_leap(a.min(b), a.max(b));
        let has_company = |&start: &Time| others.clone().any(|other| is_near(start, other));
        let rival = self.opening.filter(|&start| start != self.usual && !has_company(&self.usual));
        rival.filter(has_company).unwrap_or(self.usual)
    }
}

/// The median of the first three stamps, which one bad stamp cannot move far, without those that
/// jump ahead of most of the first ones. Each comes with its place in the file.
fn start_of(stamps: &[(Time, usize)]) -> Time {
    let mut stamps = stamps.to_vec();
    stamps.sort_unstable_by_key(|&(_, place)| place);
    let first = stamps.iter().take(SAMPLED_FRAMES).map(|&(time, _)| time);
    let usual = median(first.clone().collect());
    median(first.filter(|&time| !is_jump(usual, time)).take(3).collect())
}

fn median(mut times: Vec<Time>) -> Time {
    times.sort_unstable();
    times[(times.len() - 1) / 2]
}
