//! When a source that cannot wait gives up frames, and how many.
//!
//! A frame cannot be had again, and a rate says nothing of how long it will last. So nothing is
//! refused until the cluster has really fallen [`TOO_LATE`] behind while it worked.
//!
//! What the journal has accepted must be applied, however long that takes. So a cluster that falls
//! behind gets only some seconds of work, and the rest waits where it can still be refused.
//!
//! The rates say only how many, by the window law of FAST TCP. By Little's law a new frame waits
//! `unsaved frames / save rate` for its alerts, and the source takes `save rate × AIM / wait` frames
//! a second. That is more than is saved whenever the wait is under the [`AIM`], so the law probes
//! upward, and no rate that it has itself reduced can hold it down. The wait is reckoned at the
//! slowest recent rate, so that an uneven cluster gets a shorter queue.
//!
//! Only the groups that are kept for minutes show their attacks. So once the delay is under control, the law goes by
//! the mean rate, corrects only half of an error, and leaves the share alone where it is nearly right.

use std::time::Duration;

use seine_detect::GROUPS;
use seine_model::Time;

use super::backlog::{Backlog, Sample};
use super::ration::Budget;
use crate::message::demand::Cut;
use crate::message::map::ShardId;
use crate::message::tuning::ms;
use crate::message::watch::{Arrears, Rates};
use crate::timers::{
    AIM, DOUBLES_IN, LAST_MOMENT, LAST_MOMENT_FOR_FLOODS, LATE_FOR_FLOODS, LONGEST_HOLD,
    LOSING_FROM, MEASURED_OVER, ON_TIME, OVERDUE, QUEUED_FROM, RELIEVED, SAVED_WITHIN,
    SETTLED_WAITS_S, SETTLES_OVER, TOO_LATE, UNCOUNTED,
};
use crate::timing;

/// Busy workers may get slower still, so they get no longer queue than their latency needs. A frame
/// waits for about this many pauses of a node that stutters.
const PAUSES_IN_LATENCY: u32 = 7;
/// It also waits for so many commits, which count on slow disks.
pub(crate) const COMMITS_IN_LATENCY: u32 = 6;
/// A settled share is changed only by this factor or more.
const LEAST_CHANGE: f64 = 1.1;
/// Saves come in bursts, but a rate of so many times the mean shows more capacity.
const MOST_CHANCE_RISE: f64 = 2.2;
/// Taken on top, so that there is always a rate to measure.
const FREE_FRAMES_PER_S: f64 = 20.0;

/// Frames that wait in a spool or a file, and how long the oldest have.
#[derive(Clone, Copy, Default)]
pub struct Spooled {
    pub frames: u64,
    pub waited: Duration,
}

/// The frames that are accepted but not saved, and those of the next batch, which has `waited` so long.
pub struct Head {
    pub unsaved: u64,
    pub next: u64,
    pub waited: Duration,
    /// What the journal takes to accept one.
    pub commit: Duration,
    pub may_be_flood: bool,
    /// The cluster has had no time yet to show what it can take.
    pub follows_outage: bool,
    pub quiet_frames_per_s: u64,
}

/// Where a source stands.
pub struct Position<'a> {
    pub sample: Sample,
    /// Accepted, but with alerts yet to be saved.
    pub unsaved_frames: u64,
    /// `None` for a source that cannot keep frames back.
    pub spooled: Option<Spooled>,
    /// The packet time of a frame that comes now. A file that is held back has not read so far.
    pub present: Time,
    /// The lag as control sees it, which is only that of accepted frames.
    pub queued: Duration,
    /// How long the oldest frame has waited for the cluster, and not for another source.
    pub lag: Duration,
    /// The packet time that a batch spans, and the frames of the last.
    pub batch: Duration,
    pub batch_frames: u64,
    pub hot_shards: &'a [ShardId],
    /// Whether some worker node says that it has no time to spare.
    pub is_saturated: bool,
    /// Whether all are known to have some.
    pub is_idle: bool,
    pub used_share: f64,
    /// So few are no burden to the cluster, whoever keeps it busy.
    pub quiet_frames_per_s: u64,
    pub refuses_flood: bool,
    pub has_large_flood: bool,
}

#[derive(Default)]
pub struct Shedder {
    backlog: Backlog,
    overload: Option<Overload>,
    budget: Option<Budget>,
    /// When its frames were last a small part of what the workers got through, if that was lately.
    quiet_at: Option<Duration>,
    /// While ground is being lost: the packet time from which a flood is left out of the backlog.
    relieved_from: Option<Time>,
    /// The packet time at which that began.
    losing_from: Option<Time>,
    /// When the cluster last had a queue, unless it has since been waiting for some source.
    queued_at: Option<Duration>,
    /// Whether frames have been kept back since that began.
    has_held_back: bool,
    held_at: Duration,
    /// Whether that has slowed the start on an outage's backlog.
    meters_backlog: bool,
    /// In frames. The rate of a cluster that is given too little says nothing of what it can take.
    least_queue: f64,
    /// The queue at which it has kept frames back since the last save.
    held_at_frames: Option<u64>,
    is_saturated: bool,
    lag: Duration,
    /// What the next batch can expect.
    delay: Duration,
}

struct Overload {
    /// The only ones that pay, if there are any. A shard cools as it is refused, and must not come
    /// off the list for that.
    hot_shards: Vec<ShardId>,
    began: Duration,
    /// That, or when it last cost frames.
    felt_at: Duration,
    /// The slowest recent save rate, and when that was worked out.
    slowest: Option<(f64, Duration)>,
    /// The mean one, and the frames that were saved by then.
    mean: Option<(f64, Duration, u64)>,
    /// What it takes of the offered frames while the delay is under control.
    settled_share: Option<f64>,
}

impl Overload {
    fn new(hot_shards: &[ShardId], at: Duration) -> Self {
        Self {
            hot_shards: hot_shards.to_vec(),
            began: at,
            felt_at: at,
            slowest: None,
            mean: None,
            settled_share: None,
        }
    }

    fn mean_rate(&mut self, first: f64, Sample { at, saved_frames, .. }: Sample) -> f64 {
        let (before, since, frames) = self.mean.unwrap_or((first, at, saved_frames));
        let added = saved_frames.saturating_sub(frames) as f64 / SETTLES_OVER.as_secs_f64();
        let mean = before * (-(at - since).div_duration_f64(SETTLES_OVER)).exp() + added;
        self.mean.insert((mean, at, saved_frames)).0
    }

    fn settle(&mut self, share: f64) -> f64 {
        let is_near = |old: &f64| (old / LEAST_CHANGE..old * LEAST_CHANGE).contains(&share);
        *self.settled_share.insert(self.settled_share.filter(is_near).unwrap_or(share))
    }

    /// It is at least half of the present one, and doubles in the time that a recovery may take.
    fn slowest_rate(&mut self, rate: f64, at: Duration) -> f64 {
        let (before, since) = self.slowest.unwrap_or((rate, at));
        let ages = (at - since)
            .min(ms(timing::RECOVERY_DELAY))
            .div_duration_f64(ms(timing::RECOVERY_DELAY));
        self.slowest.insert(((before * ages.exp2()).max(rate / 2.0).min(rate), at)).0
    }
}

impl Shedder {
    /// Goes on where another ingress of the source stood.
    pub fn after(arrears: Arrears, now: Duration) -> Self {
        Self {
            backlog: Backlog::after(arrears),
            overload: arrears.is_overloaded.then(|| Overload::new(&[], now)),
            queued_at: Some(now),
            has_held_back: true,
            held_at: now,
            lag: arrears.lag,
            ..Self::default()
        }
    }

    pub fn arrears(&self, now: Duration, cut: Option<Cut>) -> Option<Arrears> {
        (self.has_held_back || cut.is_some()).then(|| Arrears {
            lag: self.lag,
            ground_lost: self.backlog.ground_lost,
            is_overloaded: self.is_overloaded(),
            is_holding: now - self.held_at < LOSING_FROM,
            rates: self.backlog.rates(now),
            cut,
        })
    }

    pub fn note_hold(&mut self, now: Duration) {
        (self.has_held_back, self.held_at) = (true, now);
    }

    /// Whether the next batch is to stay out of the journal.
    pub fn holds_back(&mut self, now: Duration, head: Head) -> bool {
        let Head {
            unsaved,
            next,
            waited,
            commit,
            may_be_flood,
            follows_outage,
            quiet_frames_per_s,
        } = head;
        let ground_lost = self.backlog.ground_lost;
        // In an outage all should go there, where they are safe.
        let has_stalled = self.backlog.is_in_outage(now)
            || ground_lost < LOSING_FROM && self.backlog.stalled_for(now) >= LONGEST_HOLD;
        // Any other backlog of an outage is no sign of overload.
        let drains_flood = may_be_flood && waited >= LOSING_FROM;
        let is_pressed = self.is_behind() || drains_flood;
        let is_at_work = self.queued_at.is_some() && !has_stalled || follows_outage && drains_flood;
        if !(is_at_work && is_pressed) {
            return false;
        }
        let mut queue = SAVED_WITHIN.saturating_sub(waited.min(ground_lost));
        if self.is_saturated {
            queue = queue.min(self.backlog.longest_pause(now) * PAUSES_IN_LATENCY);
        }
        let rate = self.backlog.proven_rate(now).max(quiet_frames_per_s as f64) + FREE_FRAMES_PER_S;
        let queue = queue.max(MEASURED_OVER) + commit * COMMITS_IN_LATENCY;
        let most = (rate * queue.as_secs_f64()).max(self.least_queue) as u64;
        // The workers must not run dry, however large a batch is.
        let holds_back = unsaved + next > most && unsaved > most / 2;
        if holds_back {
            self.note_hold(now);
        }
        self.meters_backlog |= holds_back && follows_outage && drains_flood;
        self.held_at_frames = holds_back.then_some(unsaved + next).or(self.held_at_frames);
        holds_back
    }

    /// Whether the cluster is away, or works off what it missed.
    pub fn awaits_recovery(&self, now: Duration) -> bool {
        self.budget.is_none() && self.backlog.follows_fault(now)
    }

    /// Whether a flood's frames of this time must pay, since others are about to.
    pub fn is_late_for(&self, time: Time) -> bool {
        let Some(losing_from) = self.losing_from else { return false };
        let (lost, is_new) = (self.backlog.ground_lost, time >= losing_from);
        let is_last_moment = lost >= 2 * LOSING_FROM && self.delay >= LAST_MOMENT_FOR_FLOODS;
        self.budget.is_some() || is_last_moment || is_new && lost >= LATE_FOR_FLOODS
    }

    /// Not if the workers spend their time on other sources' frames.
    fn is_losing_ground(&self) -> bool {
        let own_doing = MEASURED_OVER * self.meters_backlog.into();
        self.backlog.ground_lost >= LOSING_FROM + own_doing && self.quiet_at.is_none()
    }

    /// Only on busy workers is a short lag sure to be more than latency.
    fn is_behind(&self) -> bool {
        self.is_saturated && self.lag >= ON_TIME
            || self.has_held_back && self.backlog.ground_lost >= ON_TIME
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    /// `None` unless there is overload.
    pub fn budget(&mut self, position: &Position) -> Option<&Budget> {
        let Position { sample: Sample { at, .. }, hot_shards, .. } = *position;
        let lag = self.note_lag(position);
        self.meters_backlog &= lag >= ON_TIME;
        self.probe(position);
        self.backlog.add(position.sample, lag);
        self.excuse_flood(position);
        self.quiet_at.take_if(|quiet_at| at - *quiet_at >= LOSING_FROM);
        if self.backlog.rates(at).is_some_and(|it| it.saved < position.quiet_frames_per_s as f64) {
            self.quiet_at = Some(at);
        }
        let frames = (position.unsaved_frames + position.batch_frames) as f64;
        let queue = self.backlog.rates(at).map_or(0.0, |it| frames / it.saved.max(1.0));
        let waited = position.spooled.unwrap_or_default().waited;
        self.delay = waited + Duration::from_secs_f64(queue);
        let may_have_ended = position.sample.read < position.present && self.delay < LAST_MOMENT;
        let has_passed = self.overload.as_ref().is_some_and(|it| at - it.felt_at >= TOO_LATE);
        if has_passed || lag < ON_TIME || self.backlog.is_in_outage(at) {
            (self.overload, self.backlog.ground_lost) = (None, Duration::ZERO);
        } else if self.is_too_late() && self.overload.is_none() && !may_have_ended {
            self.overload = Some(Overload::new(hot_shards, at));
        }
        self.losing_from =
            self.losing_from.or(Some(position.present)).filter(|_| self.is_losing_ground());
        self.budget = self.plan(position);
        self.budget.as_ref()
    }

    fn probe(&mut self, position: &Position) {
        if position.sample.saved > self.backlog.saved() {
            let pause = self.backlog.stalled_for(position.sample.at);
            self.least_queue = match self.held_at_frames.take().filter(|_| position.is_idle) {
                Some(frames) => frames as f64 * pause.div_duration_f64(DOUBLES_IN).min(1.0).exp2(),
                None => self.least_queue / pause.div_duration_f64(MEASURED_OVER).exp2(),
            };
        }
    }

    /// Ground counts as lost only at a save, and its first part passes for latency.
    fn is_too_late(&self) -> bool {
        let uncounted = UNCOUNTED * (self.has_held_back && self.relieved_from.is_none()).into();
        let behind = self.lag.saturating_sub(ms(timing::POLL));
        self.backlog.ground_lost.max(behind.min(self.backlog.ground_lost + uncounted)) >= TOO_LATE
    }

    /// Sources that keep frames back take turns at holding time, so control sees little of their lag.
    fn note_lag(&mut self, position: &Position) -> Duration {
        let Position { sample: Sample { at, saved, .. }, present, queued, .. } = *position;
        // Another source's takeover must not pass for the overload's end.
        let patience = (self.backlog.ground_lost / 2).clamp(MEASURED_OVER, LONGEST_HOLD);
        let recent = self.queued_at.filter(|&queued_at| at - queued_at < patience);
        self.queued_at = (queued >= ON_TIME).then_some(at).or(recent);
        self.has_held_back &= self.queued_at.is_some();
        let saved = saved.max(self.backlog.saved());
        let age = Duration::from_nanos(present.saturating_sub(saved));
        self.lag = if self.has_held_back && saved > 0 { age } else { position.lag };
        self.is_saturated = position.is_saturated;
        self.lag
    }

    /// What a flood has cost before it was refused does not show that the rest is too much.
    fn excuse_flood(&mut self, position: &Position) {
        let Position { sample, refuses_flood, has_large_flood, spooled, .. } = *position;
        let lost = &mut self.backlog.ground_lost;
        let from = match refuses_flood {
            true => self.relieved_from.or(Some(sample.read)),
            // It will pay before anything else does.
            false if has_large_flood && self.delay < LAST_MOMENT_FOR_FLOODS => Some(sample.read),
            false => self.relieved_from,
        };
        self.relieved_from = from.filter(|_| *lost >= LOSING_FROM);
        let judged = sample.saved.saturating_sub(timing::span(timing::VERDICT));
        if self.relieved_from.is_some_and(|from| judged < from) {
            *lost = if spooled.is_some() { SAVED_WITHIN } else { LOSING_FROM }.min(*lost);
        }
    }

    fn plan(&mut self, position: &Position) -> Option<Budget> {
        let (overload, at) = (self.overload.as_mut()?, position.sample.at);
        let Spooled { frames, waited } = position.spooled.unwrap_or_default();
        let delay = self.backlog.ground_lost.max(waited + MEASURED_OVER / 2);
        let regained = (at - overload.began).saturating_sub(MEASURED_OVER) / 2;
        if delay >= OVERDUE.saturating_sub(regained).max(RELIEVED) {
            overload.hot_shards.clear();
        } else if !(overload.hot_shards.is_empty() || position.hot_shards.is_empty()) {
            overload.hot_shards = position.hot_shards.to_vec();
        }
        let is_queued = position.is_saturated || self.lag >= QUEUED_FROM;
        let Rates { saved, offered } = self.backlog.rates(at).filter(|_| is_queued)?;
        let rate = overload.slowest_rate(saved, at);
        // Those that are kept back will be rationed too.
        let wait_at = |rate: f64| {
            position.unsaved_frames.max(1) as f64 / rate
                + (frames as f64 / rate).min(waited.as_secs_f64())
        };
        let mean = overload.mean_rate(saved, position.sample);
        let (wait, mean_wait) = (wait_at(rate), wait_at(mean));
        // A file that is refused at the last moment must catch up at once.
        let is_overdue = position.sample.read < position.present && wait >= OVERDUE.as_secs_f64();
        let share = AIM.as_secs_f64() / wait / if is_overdue { 2.0 } else { 1.0 };
        // A cluster that nearly keeps up loses little, however long the queue that a fault has left.
        let is_usual = saved < mean * MOST_CHANCE_RISE && SETTLED_WAITS_S.contains(&mean_wait);
        let may_settle = overload.settled_share.is_some() || saved < offered;
        let by_law = if is_usual && may_settle && self.lag < RELIEVED {
            offered * overload.settle(mean * (AIM.as_secs_f64() / mean_wait).sqrt() / offered)
        } else {
            overload.settled_share = None;
            saved * share.max(saved / offered)
        };
        // One group more draws the shares of all taps together.
        let taken = by_law + offered / GROUPS as f64 + FREE_FRAMES_PER_S;
        let taken = taken.max(position.quiet_frames_per_s as f64);
        tracing::debug!(lag = ?self.lag, wait, saved, offered, taken, "overload");
        let in_batch = |per_s: f64| (per_s * position.batch.as_secs_f64()) as u64;
        (taken < offered).then(|| {
            overload.felt_at = at;
            let hot_shards = overload.hot_shards.clone();
            let spared = in_batch((saved / position.used_share).max(taken));
            Budget { frames: in_batch(taken), offered: in_batch(offered), hot_shards, spared }
        })
    }
}

#[cfg(test)]
mod tests;
