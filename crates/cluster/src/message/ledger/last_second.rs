//! The frames of a source's last second, which another file could bring again.
//!
//! A source takes frames up to a second behind its latest time. In input that is not known to
//! continue it, such a frame counts only if this record proves it new.

use std::collections::{BTreeSet, VecDeque};

use seine_capture::MAX_STEP_BACK;
use seine_model::Time;
use serde::{Deserialize, Serialize};

/// How many frames are remembered of the present file, and of those before it.
const REMEMBERED_FRAMES: usize = 16_384;

/// A frame's own stamp, and its digest.
type Seen = (Time, u64);

/// The last frames of one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tail {
    frames: VecDeque<Seen>,
    /// It lacks no frame that is stamped at or after this.
    whole_from: Time,
}

impl Tail {
    /// Of a file whose frames are not known, but for the latest time.
    pub fn unknown(latest: Option<Time>) -> Self {
        Self { whole_from: latest.map_or(0, |time| time.saturating_add(1)), ..Self::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, stamp: Time, digest: u64) {
        if self.frames.len() >= REMEMBERED_FRAMES
            && let Some((oldest, _)) = self.frames.pop_front()
        {
            self.whole_from = self.whole_from.max(oldest.saturating_add(1));
        }
        self.frames.push_back((stamp, digest));
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastSecond {
    /// Of the files before the present one.
    earlier: BTreeSet<Seen>,
    /// `earlier` lacks no frame that is stamped at or after this.
    whole_from: Time,
    /// No frame of those files is stamped at or after this.
    until: Time,
    /// A file may hold a frame twice, as a mirror gave it, so these bar only the next file's.
    pub own: Tail,
}

impl LastSecond {
    /// Whether an earlier file may have brought this frame.
    #[inline(always)]
    pub fn may_repeat(&self, stamp: Time, digest: u64) -> bool {
        stamp < self.until && (stamp < self.whole_from || self.earlier.contains(&(stamp, digest)))
    }

    pub fn has(&self, stamp: Time, digest: u64) -> bool {
        self.earlier.contains(&(stamp, digest)) || self.own.frames.contains(&(stamp, digest))
    }

    /// The present file becomes an earlier one. `latest` is the source's time.
    pub fn begin_file(&mut self, latest: Option<Time>) {
        self.forget_before(latest);
        let own = std::mem::take(&mut self.own);
        self.earlier.extend(own.frames);
        self.whole_from = self.whole_from.max(own.whole_from);
        self.until = latest.map_or(0, |time| time.saturating_add(1));
        while self.earlier.len() > REMEMBERED_FRAMES
            && let Some((oldest, _)) = self.earlier.pop_first()
        {
            self.whole_from = self.whole_from.max(oldest.saturating_add(1));
        }
    }

    /// Drops the frames that the source would now refuse for their time.
    pub fn forget_before(&mut self, latest: Option<Time>) {
        let from = latest.unwrap_or(0).saturating_sub(MAX_STEP_BACK);
        self.earlier = self.earlier.split_off(&(from, 0));
        self.own.frames.retain(|&(stamp, _)| stamp >= from);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_new_only_where_all_of_its_time_are_remembered() {
        let (mut last, count) = (LastSecond::default(), REMEMBERED_FRAMES as u64 + 10);
        for frames_per_file in [count, 1_000] {
            for stamp in 0..count {
                if stamp % frames_per_file == 0 {
                    last.begin_file(stamp.checked_sub(1));
                }
                last.own.add(stamp, 7);
                assert!(!last.may_repeat(stamp, 7), "a file may repeat its own frames");
            }
            last.begin_file(Some(count - 1));
            assert!((0..count).all(|stamp| last.may_repeat(stamp, 7)));
            assert!((0..count).all(|stamp| last.may_repeat(stamp, 8) == (stamp < 10)));
            assert!(!last.may_repeat(count, 7));
            last = LastSecond::default();
        }
    }
}
