//! How many frames a source that cannot wait gives up, by the window law of FAST TCP.
//!
//! By Little's law a new frame waits `unsaved frames / save rate` for its alerts. Nothing is refused
//! until the cluster loses ground and that wait is [`TOO_LATE`]. From then on the source takes
//! `save rate × AIM / wait` frames a second. That is more than is saved whenever the wait is under
//! the [`AIM`], so the law probes upward, and no rate that it has itself reduced can hold it down.
//!
//! No frame can be refused once it is queued. So in a lasting backlog the wait is reckoned at the
//! slowest recent rate, and an uneven cluster gets a shorter queue.

use std::time::Duration;

use seine_detect::GROUPS;

use super::backlog::{Backlog, Rates, Sample};
use super::ration::Budget;
use crate::message::map::ShardId;
use crate::message::tuning::ms;

/// Late is better than missing, up to the 15 s that are promised for a recovery.
const TOO_LATE: Duration = ms(10_000);
const AIM: Duration = ms(5_500);
/// A shorter wait may be all latency. The save rate then only reflects what the cluster was given.
const QUEUED_FROM: Duration = ms(4_000);
/// Control relieves only a straggler that lasts. In an overload of all nodes, one is idle now and then.
const STRAGGLES_FOR: Duration = ms(1_000);
/// The slowest recent rate is at least half of the present one, and doubles in this time.
const FORGOTTEN_IN: Duration = ms(15_000);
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
    /// Whether some worker node says that it has no time to spare.
    pub is_saturated: bool,
    /// Whether the other nodes could take over from that one.
    pub has_straggler: bool,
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
    slowest: Option<Slowest>,
    /// In this backlog. Control no longer sees one once the others are loading its shards.
    has_had_straggler: bool,
    straggles_since: Option<Duration>,
}

/// The slowest recent save rate of one backlog.
struct Slowest {
    rate: f64,
    first_at: Duration,
    at: Duration,
}

impl Slowest {
    fn note(&mut self, rate: f64, at: Duration) {
        let ages = (at - self.at).min(FORGOTTEN_IN).div_duration_f64(FORGOTTEN_IN);
        (self.rate, self.at) = ((self.rate * ages.exp2()).max(rate / 2.0).min(rate), at);
    }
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

    /// `None` unless there is overload.
    pub fn budget(&mut self, position: &Position) -> Option<&Budget> {
        let (at, since) = (position.sample.at, self.straggles_since);
        self.straggles_since = position.has_straggler.then(|| since.unwrap_or(at));
        self.has_had_straggler |=
            self.straggles_since.is_some_and(|since| at - since >= STRAGGLES_FOR);
        let has_saved = self.backlog.add(position.sample, position.lag);
        if self.backlog.is_in_outage(position.sample.at) {
            (self.sheds, self.budget) = (Sheds::Nothing, None);
        } else if has_saved || self.sheds != Sheds::Nothing {
            self.budget = self.plan(position);
        }
        self.budget.as_ref()
    }

    fn plan(&mut self, position: &Position) -> Option<Budget> {
        let at = position.sample.at;
        let Some(rates) = self.backlog.rates(self.sheds == Sheds::Nothing, at) else {
            (self.sheds, self.hot_shards, self.slowest) = Default::default();
            self.has_had_straggler = false;
            return None;
        };
        if !position.is_saturated && position.lag < QUEUED_FROM.mul_f64(rates.pace.min(1.0)) {
            return None;
        }
        if !position.hot_shards.is_empty() {
            self.hot_shards = position.hot_shards.to_vec();
        }
        let Rates { saved, offered, .. } = rates;
        let slowest = self.slowest.get_or_insert(Slowest { rate: saved, first_at: at, at });
        slowest.note(saved, at);
        let is_lasting = self.sheds != Sheds::Nothing || at - slowest.first_at >= AIM;
        let rate = if is_lasting { slowest.rate } else { saved };
        let wait = position.unsaved_frames.max(1) as f64 / rate;
        // While no frame is saved, a short lag may still be one fault's stall.
        let loses_ground = rates.loses_ground() && (saved > 0.0 || position.lag >= QUEUED_FROM);
        // Control moves a straggler's shards in that time, and its rate then says nothing.
        let awaits_relief =
            (self.has_had_straggler || position.has_straggler) && position.lag < AIM;
        let loses_ground = loses_ground && !awaits_relief;
        if loses_ground && wait >= TOO_LATE.as_secs_f64() {
            self.sheds = Sheds::Anything;
        } else if loses_ground && wait >= AIM.as_secs_f64() && !self.hot_shards.is_empty() {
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
