//! The rates at which a cluster that is behind saves a source's frames. A fault is one stall, so the
//! longest counts only as long as the next longest.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::message::tuning::ms;

/// A cluster that is less behind than this has no backlog.
const ON_TIME: Duration = ms(500);
/// Rates are measured over this much work, and a longer stall is a fault.
const MEASURED_OVER: Duration = ms(2_000);
/// No fault that the cluster mends by itself takes longer. Measuring starts afresh after one.
const OUTAGE_FROM: Duration = ms(14_000);
/// Saving a smaller share of what is offered is losing ground.
const KEEPING_PACE: f64 = 0.95;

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

/// From one save to a later one. Times are in seconds.
#[derive(Clone, Copy, Default)]
struct Step {
    took: Duration,
    saved: f64,
    saved_frames: u64,
    read: f64,
    read_frames: u64,
}

impl Step {
    fn between(from: &Sample, to: &Sample) -> Self {
        let seconds = |from, to: Time| Duration::from_nanos(to.saturating_sub(from)).as_secs_f64();
        Self {
            took: to.at - from.at,
            saved: seconds(from.saved, to.saved),
            saved_frames: to.saved_frames.saturating_sub(from.saved_frames),
            read: seconds(from.read, to.read),
            // A takeover passes over frames that were counted as read.
            read_frames: to.read_frames.saturating_sub(from.read_frames),
        }
    }

    fn add(&mut self, other: Self) {
        self.took += other.took;
        self.saved += other.saved;
        self.saved_frames += other.saved_frames;
        self.read += other.read;
        self.read_frames += other.read_frames;
    }
}

pub(super) struct Rates {
    /// The packet time that is saved in a second.
    pub pace: f64,
    /// Frames a second.
    pub saved: f64,
    pub offered: f64,
}

impl Rates {
    pub fn loses_ground(&self) -> bool {
        self.saved < KEEPING_PACE * self.offered
    }
}

/// The saves since the cluster was last on time.
#[derive(Default)]
pub(super) struct Backlog {
    last_save: Option<Sample>,
    steps: VecDeque<Step>,
    longest_stall: Duration,
}

impl Backlog {
    pub fn after_fault() -> Self {
        Self { longest_stall: MEASURED_OVER, ..Self::default() }
    }

    fn stalled_for(&self, now: Duration) -> Duration {
        self.last_save.map_or(Duration::ZERO, |last| now - last.at)
    }

    pub fn follows_fault(&self, now: Duration) -> bool {
        self.longest_stall.max(self.stalled_for(now)) >= MEASURED_OVER
    }

    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.stalled_for(now) >= OUTAGE_FROM
    }

    /// Returns whether the saved time has moved.
    pub fn add(&mut self, sample: Sample, lag: Duration) -> bool {
        let last = *self.last_save.get_or_insert(sample);
        if sample.saved <= last.saved {
            return false;
        }
        let step = Step::between(&last, &sample);
        self.last_save = Some(sample);
        self.longest_stall = self.longest_stall.max(step.took);
        self.steps.push_back(step);
        if lag < ON_TIME {
            self.longest_stall = Duration::ZERO;
        }
        // Until a frame of this session is saved, the cluster works on those of the one before.
        if lag < ON_TIME || step.took >= OUTAGE_FROM || sample.saved_frames == 0 {
            self.steps.clear();
        }
        if let Some((needed, _)) = self.newest_over(self.grace().max(MEASURED_OVER)) {
            self.steps.drain(..self.steps.len() - needed);
        }
        true
    }

    /// Work can be slow at first after a stall, so it gets about as long again to show its speed.
    fn grace(&self) -> Duration {
        self.longest_stall.clamp(MEASURED_OVER / 2, 2 * OUTAGE_FROM)
    }

    /// The fewest of the newest steps that take this long without their longest, and their sum.
    fn newest_over(&self, span: Duration) -> Option<(usize, Step)> {
        let (mut sum, mut longest, mut next) = (Step::default(), Duration::ZERO, Duration::ZERO);
        (1..).zip(self.steps.iter().rev()).find_map(|(steps, &step)| {
            sum.add(step);
            (longest, next) = (longest.max(step.took), next.max(longest.min(step.took)));
            let rest = sum.took - longest;
            (rest >= span).then_some((steps, Step { took: rest + next, ..sum }))
        })
    }

    /// `None` until there has been enough work to tell. A rise is believed sooner than a fall.
    pub fn rates(&self, with_grace: bool, now: Duration) -> Option<Rates> {
        let longer = self.rates_over(MEASURED_OVER).filter(|_| !with_grace);
        let lasting = longer.or_else(|| self.rates_over(self.grace()))?;
        let newest = self.rates_over(MEASURED_OVER / 2).filter(|_| self.stalled_for(now) < ON_TIME);
        Some(newest.filter(|it| it.saved >= it.offered).unwrap_or(lasting))
    }

    fn rates_over(&self, span: Duration) -> Option<Rates> {
        let (_, step) = self.newest_over(span)?;
        let took = step.took.as_secs_f64();
        (step.read_frames > 0 && step.read > 0.0).then(|| Rates {
            pace: step.saved / took,
            saved: step.saved_frames as f64 / took,
            offered: step.read_frames as f64 / step.read,
        })
    }
}
