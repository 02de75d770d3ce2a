//! When a source that cannot wait gives up frames, and how many.
//!
//! A frame cannot be had again, and a rate says nothing of how long it will last. So nothing is
//! refused until the cluster has really fallen [`TOO_LATE`] behind while it worked.
//!
//! The rates say only how many, by the window law of FAST TCP. By Little's law a new frame waits
//! `unsaved frames / save rate` for its alerts, and the source takes `save rate × AIM / wait` frames
//! a second. That is more than is saved whenever the wait is under the [`AIM`], so the law probes
//! upward, and no rate that it has itself reduced can hold it down. The wait is reckoned at the
//! slowest recent rate, so that an uneven cluster gets a shorter queue.

use std::time::Duration;

use seine_detect::GROUPS;
use seine_model::Time;

use super::backlog::{Backlog, ON_TIME, Rates, Sample};
use super::ration::Budget;
use crate::message::map::ShardId;
use crate::message::tuning::ms;

/// More than any one stall counts for. A flood is refused from here on, before anything else is.
const LOSING_FROM: Duration = ms(3_000);
const TOO_LATE: Duration = ms(10_000);
/// Where shards are hot, only their elephants pay until this much ground is lost.
const OVERDUE: Duration = ms(15_000);
const AIM: Duration = ms(5_500);
/// A shorter wait may be all latency. The save rate then only reflects what the cluster was given.
const QUEUED_FROM: Duration = ms(4_000);
/// The slowest recent rate is at least half of the present one, and doubles in this time.
const FORGOTTEN_IN: Duration = ms(15_000);
/// Taken on top, so that there is always a rate to measure.
const FREE_FRAMES_PER_S: f64 = 20.0;

/// Where a source stands.
pub(super) struct Position<'a> {
    pub sample: Sample,
    /// Accepted, but with alerts yet to be saved.
    pub unsaved_frames: u64,
    /// How long the oldest frame has waited for the cluster, and not for another source.
    pub lag: Duration,
    /// The packet time that a batch spans.
    pub batch: Duration,
    pub hot_shards: &'a [ShardId],
    /// Whether some worker node says that it has no time to spare.
    pub is_saturated: bool,
    /// So few are no burden to the cluster, whoever keeps it busy.
    pub quiet_frames_per_s: u64,
    pub refuses_flood: bool,
}

#[derive(Default)]
pub(super) struct Shedder {
    backlog: Backlog,
    overload: Option<Overload>,
    budget: Option<Budget>,
    /// When its frames were last a small part of what the workers got through, if that was lately.
    quiet_at: Option<Duration>,
    /// While ground is being lost: the packet time from which a flood is left out of the backlog.
    relieved_from: Option<Time>,
}

struct Overload {
    /// The only ones that pay, if there are any. A shard cools as it is refused, and must not come
    /// off the list for that.
    hot_shards: Vec<ShardId>,
    /// When it began, or last cost frames.
    felt_at: Duration,
    /// The slowest recent save rate, and when that was worked out.
    slowest: Option<(f64, Duration)>,
}

impl Overload {
    fn slowest_rate(&mut self, rate: f64, at: Duration) -> f64 {
        let (before, since) = self.slowest.unwrap_or((rate, at));
        let ages = (at - since).min(FORGOTTEN_IN).div_duration_f64(FORGOTTEN_IN);
        self.slowest.insert(((before * ages.exp2()).max(rate / 2.0).min(rate), at)).0
    }
}

impl Shedder {
    /// Whether the cluster is away, or works off what it missed.
    pub fn awaits_recovery(&self, now: Duration) -> bool {
        self.budget.is_none() && self.backlog.follows_fault(now)
    }

    /// Not if the workers spend their time on other sources' frames.
    pub fn is_losing_ground(&self) -> bool {
        self.backlog.ground_lost >= LOSING_FROM && self.quiet_at.is_none()
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    /// `None` unless there is overload.
    pub fn budget(&mut self, position: &Position) -> Option<&Budget> {
        let Position { sample: Sample { at, .. }, lag, hot_shards, .. } = *position;
        self.backlog.add(position.sample, lag);
        self.excuse_flood(position);
        self.quiet_at.take_if(|quiet_at| at - *quiet_at >= LOSING_FROM);
        if self.backlog.rates(at).is_some_and(|it| it.saved < position.quiet_frames_per_s as f64) {
            self.quiet_at = Some(at);
        }
        let has_passed = self.overload.as_ref().is_some_and(|it| at - it.felt_at >= TOO_LATE);
        if has_passed || lag < ON_TIME || self.backlog.is_in_outage(at) {
            (self.overload, self.backlog.ground_lost) = (None, Duration::ZERO);
        } else if self.backlog.ground_lost >= TOO_LATE && self.overload.is_none() {
            let hot_shards = hot_shards.to_vec();
            self.overload = Some(Overload { hot_shards, felt_at: at, slowest: None });
        }
        self.budget = self.plan(position);
        self.budget.as_ref()
    }

    /// What a flood has cost before it was refused does not show that the rest is too much.
    fn excuse_flood(&mut self, &Position { sample, refuses_flood, .. }: &Position) {
        let lost = &mut self.backlog.ground_lost;
        let from = self.relieved_from.or(refuses_flood.then_some(sample.read));
        self.relieved_from = from.filter(|_| *lost >= LOSING_FROM);
        if self.relieved_from.is_some_and(|from| sample.saved < from) {
            *lost = LOSING_FROM;
        }
    }

    fn plan(&mut self, position: &Position) -> Option<Budget> {
        let (overload, at) = (self.overload.as_mut()?, position.sample.at);
        if self.backlog.ground_lost >= OVERDUE {
            overload.hot_shards.clear();
        } else if !(overload.hot_shards.is_empty() || position.hot_shards.is_empty()) {
            overload.hot_shards = position.hot_shards.to_vec();
        }
        let is_queued = position.is_saturated || position.lag >= QUEUED_FROM;
        let Rates { saved, offered } = self.backlog.rates(at).filter(|_| is_queued)?;
        let wait = position.unsaved_frames.max(1) as f64 / overload.slowest_rate(saved, at);
        // A cluster that nearly keeps up loses little, however long the queue that a fault has left.
        let by_law = saved * (AIM.as_secs_f64() / wait).max(saved / offered);
        // One group more draws the shares of all taps together.
        let taken = by_law + offered / GROUPS as f64 + FREE_FRAMES_PER_S;
        let taken = taken.max(position.quiet_frames_per_s as f64);
        tracing::debug!(lag = ?position.lag, wait, saved, offered, taken, "overload");
        let in_batch = |per_s: f64| (per_s * position.batch.as_secs_f64()) as u64;
        (taken < offered).then(|| {
            overload.felt_at = at;
            let hot_shards = overload.hot_shards.clone();
            Budget { frames: in_batch(taken), offered: in_batch(offered), hot_shards }
        })
    }
}

#[cfg(test)]
mod tests;
