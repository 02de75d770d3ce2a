//! How much ground a cluster has lost on a source, and the rates at which it saves its frames.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::message::tuning::ms;
use crate::timing;

/// A cluster that is less behind than this has no backlog.
pub(super) const ON_TIME: Duration = ms(500);
/// Rates are measured over this long, and a longer stall is a fault.
const MEASURED_OVER: Duration = ms(2_000);
/// Saves come in bursts, so no less than this shows a trend.
const STRETCH: Duration = ms(1_000);
/// No fault that the cluster mends by itself takes longer.
const LONGEST_FAULT: Duration = ms(timing::RECOVERY_DELAY - timing::VERDICT);

/// A source's counts at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    pub at: Duration,
    pub saved: Time,
    pub saved_frames: u64,
    /// How far the source has been read, refused frames included.
    pub read: Time,
    pub read_frames: u64,
}

/// Frames a second.
pub(super) struct Rates {
    pub saved: f64,
    pub offered: f64,
}

impl Rates {
    fn between(from: &Sample, to: &Sample) -> Option<Self> {
        let read = Duration::from_nanos(to.read.saturating_sub(from.read));
        // A takeover passes over frames that were counted as read.
        let read_frames = to.read_frames.saturating_sub(from.read_frames);
        let saved_frames = to.saved_frames.saturating_sub(from.saved_frames);
        // Until a frame of this session is saved, the cluster works on those of the one before.
        (read_frames > 0 && !read.is_zero() && from.saved_frames > 0).then(|| Self {
            saved: saved_frames as f64 / (to.at - from.at).as_secs_f64(),
            offered: read_frames as f64 / read.as_secs_f64(),
        })
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The part of the lag that has built up while the cluster worked. A fault is one stall, which
    /// adds no more than [`MEASURED_OVER`], however long it is.
    pub ground_lost: Duration,
    /// The save up to which that is counted.
    counted: Option<Sample>,
    /// The newest saves, of which only the first is older than [`MEASURED_OVER`].
    saves: VecDeque<Sample>,
    /// Since the cluster was last on time.
    has_stalled: bool,
}

impl Backlog {
    fn stalled_for(&self, now: Duration) -> Duration {
        self.saves.back().map_or(Duration::ZERO, |last| now - last.at)
    }

    pub fn follows_fault(&self, now: Duration) -> bool {
        self.has_stalled || self.stalled_for(now) >= MEASURED_OVER
    }

    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.stalled_for(now) >= LONGEST_FAULT
    }

    pub fn add(&mut self, sample: Sample, lag: Duration) {
        if self.saves.back().is_some_and(|last| sample.saved <= last.saved) {
            return;
        }
        self.has_stalled = lag >= ON_TIME && self.follows_fault(sample.at);
        let from = *self.counted.get_or_insert(sample);
        let took = sample.at - from.at;
        if took >= STRETCH {
            let saved = Duration::from_nanos(sample.saved - from.saved);
            let lost = (self.ground_lost + took).saturating_sub(saved);
            self.ground_lost = lost.min(self.ground_lost + MEASURED_OVER);
            self.counted = Some(sample);
        }
        self.ground_lost = self.ground_lost.min(lag);
        self.saves.push_back(sample);
        while self.saves.get(1).is_some_and(|next| sample.at - next.at >= MEASURED_OVER) {
            self.saves.pop_front();
        }
    }

    /// A rise is believed sooner than a fall.
    pub fn rates(&self, now: Duration) -> Option<Rates> {
        let newest = self.rates_over(STRETCH).filter(|_| self.stalled_for(now) < ON_TIME);
        newest.filter(|it| it.saved >= it.offered).or_else(|| self.rates_over(MEASURED_OVER))
    }

    fn rates_over(&self, span: Duration) -> Option<Rates> {
        let last = self.saves.back()?;
        Rates::between(self.saves.iter().rfind(|it| last.at - it.at >= span)?, last)
    }
}
