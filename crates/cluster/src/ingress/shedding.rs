//! How many frames a source that cannot wait gives up, by the window law of FAST TCP.
//!
//! By Little's law a new frame waits `unsaved frames / save rate` for its alerts. Nothing is refused
//! until the cluster loses ground and that wait is [`TOO_LATE`]. From then on the source takes
//! `save rate × AIM / wait` frames a second. That is more than is saved whenever the wait is under
//! the [`AIM`], so the law probes upward, and no rate that it has itself reduced can hold it down.

use std::time::Duration;

use seine_detect::GROUPS;

use super::backlog::{Backlog, Rates, Sample};
use super::ration::Budget;
use crate::message::map::ShardId;
use crate::message::tuning::ms;

/// Late is better than missing, up to the 15 s that are promised for a recovery.
const TOO_LATE: Duration = ms(10_000);
const AIM: Duration = ms(7_000);
/// A shorter wait may be all latency. The save rate then only reflects what the cluster was given.
const QUEUED_FROM: Duration = ms(4_000);
/// Taken on top, so that a quiet source loses nothing to a loud one.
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
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Sheds {
    #[default]
    Nothing,
    /// They pay from the [`AIM`] on, so that others need not.
    Elephants,
    Anything,
}

#[derive(Default)]
pub(super) struct Shedder {
    backlog: Backlog,
    sheds: Sheds,
    /// A shard cools as it is refused, and must not come off the list for that.
    hot_shards: Vec<ShardId>,
    budget: Option<Budget>,
}

impl Shedder {
    pub fn starting(with_backlog: bool) -> Self {
        let backlog = if with_backlog { Backlog::after_fault() } else { Backlog::default() };
        Self { backlog, ..Self::default() }
    }

    /// Whether the cluster is away, or works off what it missed.
    pub fn awaits_recovery(&self, now: Duration) -> bool {
        self.budget.is_none() && self.backlog.follows_fault(now)
    }

    /// `None` unless there is overload. It changes only when alerts are saved.
    pub fn budget(&mut self, position: &Position) -> Option<&Budget> {
        if self.backlog.add(position.sample, position.lag) {
            self.budget = self.plan(position);
        } else if self.backlog.is_in_outage(position.sample.at) {
            (self.sheds, self.budget) = (Sheds::Nothing, None);
        }
        self.budget.as_ref()
    }

    fn plan(&mut self, position: &Position) -> Option<Budget> {
        let rates = self.backlog.rates(self.sheds == Sheds::Nothing);
        let is_queued = |rates: &Rates| position.lag >= QUEUED_FROM.mul_f64(rates.pace.min(1.0));
        let Some(rates) = rates.filter(is_queued) else {
            (self.sheds, self.hot_shards) = (Sheds::Nothing, Vec::new());
            return None;
        };
        if !position.hot_shards.is_empty() {
            self.hot_shards = position.hot_shards.to_vec();
        }
        let Rates { saved, offered, .. } = rates;
        let wait = position.unsaved_frames.max(1) as f64 / saved;
        if rates.loses_ground() && wait >= TOO_LATE.as_secs_f64() {
            self.sheds = Sheds::Anything;
        } else if rates.loses_ground() && wait >= AIM.as_secs_f64() && !self.hot_shards.is_empty() {
            self.sheds = self.sheds.max(Sheds::Elephants);
        }
        // A cluster that nearly keeps up loses little, however long the queue that a fault has left.
        let by_law = saved * (AIM.as_secs_f64() / wait).max(saved / offered);
        // One group more draws the shares of all taps together.
        let taken = by_law + offered / GROUPS as f64 + FREE_FRAMES_PER_S;
        tracing::debug!(lag = ?position.lag, wait, rates.pace, saved, offered, taken, "alerts lag");
        let in_batch = |per_s: f64| (per_s * position.batch.as_secs_f64()) as u64;
        (self.sheds != Sheds::Nothing && taken < offered).then(|| Budget {
            frames: in_batch(taken),
            offered: in_batch(offered),
            hot_shards: match self.sheds {
                Sheds::Elephants => self.hot_shards.clone(),
                _ => Vec::new(),
            },
        })
    }
}

#[cfg(test)]
mod tests;
