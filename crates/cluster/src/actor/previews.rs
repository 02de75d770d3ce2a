//! Whether a report to the store is only previewed, or committed with the previews before it.
//!
//! A commit costs three syncs, and only checkpoints need it. A preview gets no answer, so it is
//! trusted only while control shows that alerts keep up with it.

use std::ops::Range;
use std::time::Duration;

use seine_model::Time;

use crate::actor::Now;
use crate::message::map::View;
use crate::message::tuning::ms;

/// All commit whenever packet time passes a multiple of this many batches, so they share a sync.
const BATCHES_PER_COMMIT: u64 = 10;
const MOST_PREVIEWS: u64 = 2 * BATCHES_PER_COMMIT;
/// A larger share of a transfer piece costs more to send twice than to commit at once.
const PREVIEWS_PER_PIECE: u64 = 8;
/// Rounds that stop for this long may have done so for a failed keeper.
const PAUSE: Duration = ms(500);

/// Those to one group since the last commit.
#[derive(Default)]
pub(crate) struct Previews {
    /// Where the last one ended.
    pub until: Option<Time>,
    count: u64,
    /// When the last preview or commit left.
    sent_at: Duration,
}

impl Previews {
    /// Whether a report of this span and size may be one more.
    pub fn allow(&self, now: Now, view: &View, span: Range<Time>, bytes: usize) -> bool {
        let tuning = &view.map.shape.tuning;
        let period = (tuning.batch_ms * BATCHES_PER_COMMIT).saturating_mul(1_000_000);
        now.uptime < self.sent_at + PAUSE
            && self.until <= Some(view.clock.saved)
            && span.start / period == span.end / period
            && bytes as u64 <= tuning.transfer_piece_bytes / PREVIEWS_PER_PIECE
            && self.count < MOST_PREVIEWS
    }

    pub fn add(&mut self, now: Now, until: Time) {
        let until = self.until.max(Some(until));
        *self = Self { until, count: self.count + 1, sent_at: now.uptime };
    }

    pub fn commit(&mut self, now: Now) {
        *self = Self { sent_at: now.uptime, ..Self::default() };
    }

    /// When they are committed if no further report comes.
    pub fn due(&self) -> Duration {
        self.until.map_or(Duration::MAX, |_| self.sent_at + PAUSE)
    }
}

#[test]
fn a_report_is_committed_unless_it_is_small_and_prompt_and_alerts_keep_up() {
    use crate::message::map::{Clock, Map};
    const MS: Time = 1_000_000;
    let at = |uptime| Now { uptime: ms(uptime), wall: 0 };
    let mut previews = Previews::default();
    previews.add(at(1_000), 200 * MS);
    let allows = |uptime, saved, to, bytes| {
        let clock = Clock { saved: saved * MS, ..Clock::default() };
        let view = View { map: Map::guessed().into(), clock };
        previews.allow(at(uptime), &view, 200 * MS..to * MS, bytes)
    };
    assert!(allows(1_200, 200, 400, 1_000));
    assert!(!allows(1_500, 200, 400, 1_000) && previews.due() == ms(1_500));
    assert!(!allows(1_200, 199, 400, 1_000));
    assert!(!allows(1_200, 200, 2_000, 1_000));
    assert!(!allows(1_200, 200, 400, 1 << 20));
}
