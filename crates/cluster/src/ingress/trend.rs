//! The rates at which a source is read and saved, and whether a surge of traffic is more than the
//! cluster can take.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::backlog::Step;
use crate::message::tuning::ms;

const KEPT_FOR: Duration = ms(10_000);
/// A rate that the cluster has held for this long is one that it can take.
pub(super) const PROVEN_OVER: Duration = ms(2_000);
/// Traffic this far above any proven rate is a surge.
const SURGE: f64 = 1.25;

/// For how long a surge must cost ground, how far behind the alerts must be, and the packet time
/// saved in a second that counts as losing.
const VERDICTS: [(Duration, Duration, f64); 2] =
    [(ms(600), ms(300), 0.65), (ms(1_200), ms(450), 0.9)];
/// A wait for the next save that is longer than this is a stall.
const STALL: Duration = ms(450);

/// A source's position when the saved time moved.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    pub at: Duration,
    pub saved: Time,
    pub saved_frames: u64,
    /// How far the source has been read, refused frames included.
    pub read: Time,
    pub read_frames: u64,
    pub recovering: bool,
    pub saturated: bool,
}

#[derive(Default)]
pub(super) struct Trend {
    samples: VecDeque<Sample>,
    proven_frames_per_s: f64,
}

impl Trend {
    /// `None` unless the saved time has moved.
    pub fn add(&mut self, sample: Sample) -> Option<Step> {
        let step = match self.samples.back() {
            Some(last) if last.saved >= sample.saved => return None,
            Some(last) => Step {
                took: sample.at - last.at,
                gained: Duration::from_nanos(sample.saved - last.saved),
            },
            None => Step::default(),
        };
        self.samples.retain(|old| sample.at - old.at < KEPT_FOR);
        self.samples.push_back(sample);
        let rate = self.saved_frames_per_s(PROVEN_OVER).unwrap_or(0.0);
        self.proven_frames_per_s = self.proven_frames_per_s.max(rate);
        Some(step)
    }

    pub fn stalled_for(&self, now: Duration) -> Duration {
        self.samples.back().map_or(Duration::ZERO, |last| now - last.at)
    }

    /// The newest sample that is at least `span` older than the last.
    fn start_of(&self, span: Duration) -> Option<usize> {
        let last = self.samples.back()?;
        self.samples.iter().rposition(|sample| last.at - sample.at >= span)
    }

    pub fn saved_frames_per_s(&self, span: Duration) -> Option<f64> {
        let (first, last) = (self.samples[self.start_of(span)?], self.samples.back()?);
        Some((last.saved_frames - first.saved_frames) as f64 / (last.at - first.at).as_secs_f64())
    }

    /// For each second of packet time.
    pub fn offered_frames_per_s(&self, span: Duration) -> Option<f64> {
        Some(offered_between(&self.samples[self.start_of(span)?], self.samples.back()?))
    }

    /// Whether load is plainly the cause of the lag: the traffic is above any rate held so far, a
    /// stage works without a break, and no shards move.
    pub fn shows_surge(&self, lag: Duration) -> bool {
        VERDICTS.iter().any(|&(span, least_lag, pace)| {
            let Some(start) = self.start_of(span).filter(|_| lag >= least_lag) else {
                return false;
            };
            let samples: Vec<_> = self.samples.range(start..).collect();
            let (first, last) = (samples[0], samples[samples.len() - 1]);
            last.saturated
                && offered_between(first, last) > SURGE * self.proven_frames_per_s
                && !samples.iter().any(|sample| sample.recovering)
                && loses_steadily(&samples, pace)
        })
    }
}

fn offered_between(first: &Sample, last: &Sample) -> f64 {
    let span = last.read.saturating_sub(first.read).max(1);
    // A takeover passes over frames that were counted as read.
    last.read_frames.saturating_sub(first.read_frames) as f64 * SECOND as f64 / span as f64
}

/// Whether both halves lose ground, with no stall. One step up in latency loses only in one.
fn loses_steadily(samples: &[&Sample], pace: f64) -> bool {
    let (first, last) = (samples[0], samples[samples.len() - 1]);
    let half_time = (first.at + last.at) / 2;
    let inner = samples.get(1..samples.len() - 1).unwrap_or_default();
    let middle = inner.iter().min_by_key(|sample| sample.at.abs_diff(half_time));
    let loses = |from: &Sample, to: &Sample| {
        ((to.saved - from.saved) as f64) < pace * (to.at - from.at).as_nanos() as f64
    };
    samples.windows(2).all(|pair| pair[1].at - pair[0].at <= STALL)
        && middle.is_some_and(|middle| loses(first, middle) && loses(middle, last))
}
