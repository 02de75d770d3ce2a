//! How long a reader rests. A small ring needs short rests, but on a machine that wakes it late anyway
//! they save no frame, and many idle readers would starve all else there.

use std::time::Duration;

use super::HANDOVER_DELAY;

const IDLE_AFTER: Duration = Duration::from_millis(200);
const RESTS_PER_LATENESS: u32 = 8;

/// The time since the last frame.
#[derive(Default)]
pub(super) struct Lull {
    lasted: Duration,
    /// A moving average.
    lateness: Duration,
}

impl Lull {
    pub fn rest(&self, fills_in: Duration) -> Duration {
        let least = self.lateness * RESTS_PER_LATENESS * u32::from(self.lasted >= IDLE_AFTER);
        fills_in.max(least).min(HANDOVER_DELAY)
    }

    pub fn note(&mut self, asked: Duration, took: Duration) {
        self.lasted += took;
        self.lateness = (self.lateness * 15 + took.saturating_sub(asked).min(HANDOVER_DELAY)) / 16;
    }
}

#[test]
fn only_an_idle_reader_on_a_crowded_machine_rests_longer_than_its_ring_allows() {
    let rest = |wakes, late_us| {
        let (mut lull, fills_in) = (Lull::default(), Duration::from_micros(500));
        (0..wakes).for_each(|_| lull.note(fills_in, fills_in + Duration::from_micros(late_us)));
        lull.rest(fills_in).as_micros()
    };
    assert_eq!([rest(999, 55), rest(20, 5_000), rest(999, 5_000)], [500, 500, 20_000]);
}
