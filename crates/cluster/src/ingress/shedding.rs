//! How many frames a source that cannot wait gives up. It refuses only while the cluster is up and
//! loses ground: at once in a surge that the [`Trend`] shows, and otherwise when the [`Backlog`] says
//! so. It then keeps only as many frames unsaved as the cluster saves in half a second.

use std::time::Duration;

use seine_model::Time;

use super::backlog::{Backlog, FAULT_FROM, Step};
use super::ration::Budget;
use super::trend::{PROVEN_OVER, Sample, Trend};
use crate::message::map::{Pressure, ShardId};
use crate::message::tuning::ms;

/// The work that may queue: enough to keep every stage busy, and half of the promised delay.
const QUEUE_FOR: Duration = ms(500);
/// On top of that, so that a quiet source loses nothing to a loud one.
const QUEUE_FRAMES: u64 = 500;
/// A cluster that is less behind than this has nearly run dry. Its rate then only reflects what
/// it was given, so it gets a longer queue.
const DRY: Duration = ms(250);
const DRY_QUEUE_FOR: Duration = ms(750);
/// A source with twice its queue takes this many times less, until that has drained.
const DRAINING: u64 = 4;
/// The second is for a source that is overloaded from its start.
const RATE_OVER: [Duration; 2] = [ms(1_200), ms(500)];
/// Overload is over when nothing has been refused for this long.
const OVER_AFTER: Duration = ms(2_000);
/// It is also over once the traffic is under this share of what was saved at best during it.
/// Without that, a cluster whose latency alone fills the queue would never be trusted again.
const EASY: f64 = 0.8;
const OFFERED_OVER: Duration = ms(400);
/// A short queue that stays slower than `LATE` for this long is held up by a fault, not by load.
const FUTILE_AFTER: Duration = ms(3_000);
const LATE: Duration = ms(1_000);
/// How long the hot shards alone get to make room.
const HOT_ONLY_FOR: Duration = ms(3_000);
/// A reader that is this far behind its schedule is the bottleneck itself.
pub(super) const STALE_AFTER: Duration = ms(200);
/// Frames must be read to be refused. Where that alone is too slow to catch up, it would only
/// starve detection, so it is tried for a fifth of the time.
const SKIP_FOR: Duration = ms(200);
const REST_FOR: Duration = ms(800);

/// Where a source stands.
pub(super) struct Position<'a> {
    pub sample: Sample,
    pub refused_frames: u64,
    /// Accepted, but with alerts yet to be saved.
    pub unsaved_frames: u64,
    /// The packet time that a batch spans.
    pub batch: Duration,
    /// How far reading is behind the schedule.
    pub behind: Duration,
    /// How long the journal has kept the oldest batch waiting.
    pub journal_wait: Duration,
    /// Full batches wait for their turn to be sent.
    pub journal_is_full: bool,
    /// It is well ahead of the merged time, which another source holds back.
    pub waits_for_another: bool,
    pub pressure: &'a Pressure,
}

#[derive(Debug, PartialEq)]
pub(super) struct Allowance {
    /// `None` unless there is overload.
    pub budget: Option<Budget>,
    /// Refuse what was due more than [`STALE_AFTER`] ago.
    pub skips_stale: bool,
    /// The cluster is away, or works off what it missed.
    pub has_backlog: bool,
}

impl Allowance {
    pub const ALL: Self = Self { budget: None, skips_stale: false, has_backlog: false };
}

#[derive(Default)]
pub(super) struct Shedder {
    trend: Trend,
    overload: Option<Overload>,
    backlog: Backlog,
}

#[derive(Default)]
struct Overload {
    /// A stall of twice this is a fault, and ends it.
    usual_stall: Duration,
    /// The count of refused frames, and when it last grew.
    refused: (u64, Duration),
    /// When the queue last had room.
    roomy_at: Duration,
    late_since: Option<Duration>,
    best_frames_per_s: f64,
    hot_shards: Vec<ShardId>,
    /// When skipping began, and the time that had been read.
    skipping: Option<(Duration, Time)>,
    resting_until: Duration,
}

impl Shedder {
    pub fn starting(with_backlog: bool) -> Self {
        let backlog = if with_backlog { Backlog::after_fault() } else { Backlog::default() };
        Self { backlog, ..Self::default() }
    }

    pub fn allowance(&mut self, position: &Position) -> Allowance {
        let Position { sample, behind, pressure, .. } = *position;
        let (now, lag) = (sample.at, position.journal_wait.saturating_add(pressure.lag));
        let saturated = pressure.saturated || position.journal_is_full || behind > STALE_AFTER;
        let step = self.trend.add(Sample { recovering: pressure.recovering, saturated, ..sample });
        let (moved, stall) = (step.is_some(), self.trend.stalled_for(now));
        self.overload.take_if(|overload| overload.is_over(now, &self.trend));
        if let Some(step) = step.filter(|_| self.overload.is_none()) {
            self.overload = self.judge(step, position, behind.saturating_add(lag));
        }
        let Some(overload) = &mut self.overload else {
            let has_backlog = self.backlog.follows_fault() || stall >= FAULT_FROM;
            return Allowance { has_backlog, ..Allowance::ALL };
        };

        let rate = RATE_OVER.iter().find_map(|&span| self.trend.saved_frames_per_s(span));
        let queue_for = if lag < DRY { DRY_QUEUE_FOR } else { QUEUE_FOR };
        let queue = (rate.unwrap_or(0.0) * queue_for.as_secs_f64()) as u64 + QUEUE_FRAMES;
        let frames = match position.waits_for_another && lag < QUEUE_FOR {
            true => u64::MAX,
            false => queue.saturating_sub(position.unsaved_frames),
        };
        let saved_per_s = self.trend.saved_frames_per_s(PROVEN_OVER).unwrap_or(0.0);
        if moved {
            overload.best_frames_per_s = overload.best_frames_per_s.max(saved_per_s);
        }
        overload.follow(position, frames > 0, lag);
        let skips_stale = overload.skips_stale(now, behind, sample.read);
        let in_batch =
            |per_s: Option<f64>| (per_s.unwrap_or(0.0) * position.batch.as_secs_f64()) as u64;
        let is_far_behind = position.unsaved_frames > 2 * queue;
        let hot_only = now - overload.roomy_at < HOT_ONLY_FOR;
        let budget = Budget {
            // Halfway to what the cluster saves meanwhile. So the share changes gently, and never
            // falls to nothing, which would cut every conversation.
            frames: frames.midpoint(in_batch(rate) / if is_far_behind { DRAINING } else { 1 }),
            offered: in_batch(self.trend.offered_frames_per_s(OFFERED_OVER)),
            hot_shards: if hot_only { overload.hot_shards.clone() } else { Vec::new() },
        };
        Allowance { budget: Some(budget), skips_stale, has_backlog: false }
    }

    fn judge(&mut self, step: Step, position: &Position, lag: Duration) -> Option<Overload> {
        let Position { sample, pressure, refused_frames, .. } = *position;
        let span = Duration::from_nanos(sample.read.saturating_sub(sample.saved));
        if span.max(lag) < LATE {
            self.backlog = Backlog::default();
        } else {
            self.backlog.add(step, pressure.recovering);
        }
        let is_overload = self.backlog.shows_overload(lag)
            || !self.backlog.follows_fault() && self.trend.shows_surge(lag);
        is_overload.then(|| Overload {
            usual_stall: std::mem::take(&mut self.backlog).usual_stall(),
            refused: (refused_frames, sample.at),
            roomy_at: sample.at,
            ..Overload::default()
        })
    }
}

impl Overload {
    fn is_over(&self, now: Duration, trend: &Trend) -> bool {
        let offered = trend.offered_frames_per_s(OFFERED_OVER);
        now - self.refused.1 > OVER_AFTER
            || trend.stalled_for(now) >= FAULT_FROM.max(2 * self.usual_stall)
            || offered.is_some_and(|offered| offered < EASY * self.best_frames_per_s)
            || self.late_since.is_some_and(|since| now - since > FUTILE_AFTER)
    }

    fn follow(&mut self, position: &Position, has_room: bool, lag: Duration) {
        let now = position.sample.at;
        if position.refused_frames > self.refused.0 {
            self.refused = (position.refused_frames, now);
        }
        if has_room {
            self.roomy_at = now;
        }
        self.late_since = self.late_since.or(has_room.then_some(now)).filter(|_| lag > LATE);
        // A shard cools as it is refused, and must not come off the list for that.
        if !position.pressure.hot_shards.is_empty() {
            self.hot_shards.clone_from(&position.pressure.hot_shards);
        }
    }

    fn skips_stale(&mut self, now: Duration, behind: Duration, read: Time) -> bool {
        if behind <= 2 * STALE_AFTER || now < self.resting_until {
            self.skipping = None;
        } else if let (since, read_then) = *self.skipping.get_or_insert((now, read))
            && now - since >= SKIP_FOR
        {
            let gained = Duration::from_nanos(read - read_then) > (now - since) * 11 / 10;
            (self.skipping, self.resting_until) = (None, now + REST_FOR * u32::from(!gained));
        }
        self.resting_until <= now
    }
}

#[cfg(test)]
mod tests;
