//! Keeps packet time from jumping when a later copy of the mirror takes over, which would part
//! tries from their answers. The new capture's times are set back by its delay.

use seine_batch::SliceError;
use seine_model::Time;

use super::chunk::Chunk;
use crate::message::tap::NEAR;

/// While it catches up, time gains this share, so an answer within 0.8 s stays within a second.
const GAINS_ONE_IN: Time = 4;

/// A capture's time, and the packet time that it stands for.
#[derive(Clone, Copy, Default)]
pub(super) struct Slew {
    captured: Time,
    stamped: Time,
    gains: bool,
}

impl Slew {
    /// All alerts wait for a tap that is set back. So it catches up, unless it may carry halves of
    /// conversations, which must stay in step with other taps.
    pub fn new(captured: Time, stamped: Time, is_two_way: bool) -> Self {
        Self { captured, stamped, gains: is_two_way || captured.saturating_sub(stamped) <= NEAR }
    }

    /// Never later than the capture's time.
    pub fn stamp(self, time: Time) -> Time {
        let since = time.saturating_sub(self.captured);
        let gained = if self.gains { since / GAINS_ONE_IN } else { 0 };
        time.min(self.stamped.saturating_add(since).saturating_add(gained))
    }

    pub fn sets_back(self) -> bool {
        self.stamped < self.captured
    }

    pub fn apply(self, chunk: Chunk) -> Result<Chunk, SliceError> {
        if self.sets_back() { chunk.restamped(|time| self.stamp(time)) } else { Ok(chunk) }
    }
}
