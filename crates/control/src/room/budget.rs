//! Measures how much work the cluster can do, and grants floods what other traffic leaves of that.
//!
//! There are two measures, and the lesser counts.
//!
//! - **The workers** say how busy they are.
//! - **The whole pipeline** shows its load in how long a batch takes to be saved, whichever of its parts is
//!   slow. Each part takes a batch in one go, so that wait grows with the work.
//!
//! Fixed costs make an idle cluster look small by both, so there is a least grant.
//!
//! Lag cannot tell a flood from a fault. So it takes back nothing that has been seen to fit, unless the cluster
//! keeps losing ground with no fault in sight. And little is gained by more of a flood that is refused in part
//! anyway, so that gets a steady sample, until all of it would fit twice.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::pressure::QUIET;
use crate::message::grant::{Demand, FLOW_WORK, Grant, TAKEN_OF_GRANT, fair_share};
use crate::message::map::SourceId;
use crate::message::status::FloodGrant;
use crate::message::tuning::ms;
use crate::timing;

/// How busy the workers may be with whole floods, and with those that are refused in part.
const FITS_UP_TO: f64 = 0.9;
const RATIONED_UP_TO: f64 = 0.6;
/// An idle cluster is taken to do at least this much, which is less than one core does.
const LEAST_CAPACITY: f64 = 2e6;
/// What scans by single hosts may do on any cluster.
const LEAST_FOR_SCANS: f64 = 60_000.0 * FLOW_WORK;
/// A cluster is sized to be half busy, so its floods may be this share of the other work.
const SIZED_SHARE: f64 = 0.5;
/// No source that starts more flows a second is quiet.
const MOST_QUIET: f64 = 10_000.0 * FLOW_WORK;
/// From here on, the workers' load is mostly their packets'.
const LOADED: f64 = 0.35;
/// Floods may lengthen the usual wait by this factor.
const LONGER_WAIT: f64 = 1.25;
/// Work is estimated from samples, so this much more is the same.
const SAME_WORK: f64 = 1.15;

// In seconds.
const MEASURED_OVER: f64 = 1.0;
const USUAL_OVER: f64 = 2.0;
const PEAK_LASTS: f64 = 20.0;
/// With a shorter wait, no part is busy for much over half of a batch's time.
const HALF_BUSY_WAIT: f64 = 0.6 * timing::BATCH as f64 / 1e3;
const LATE_FROM: f64 = 0.5;
/// A longer pause between two saves is a stall, or twice that if the workers are hard at work.
const STALL_FROM: f64 = 1.0;
/// An idle cluster takes a burst of so much of its least grant.
const LEAST_BURST: f64 = 2.0;
/// One save loses no more ground than this, so one hiccup is no backlog.
const HICCUP: f64 = 0.4;

/// The workers as control last heard them.
#[derive(Clone, Copy)]
pub(crate) struct Workers {
    pub busy: f64,
    pub is_saturated: bool,
    /// Shards move or replay, or one node is slow and is about to be relieved.
    pub is_disturbed: bool,
}

/// A mean over time that forgets.
#[derive(Clone, Copy, Default)]
struct Mean {
    sum: f64,
    seconds: f64,
}

impl Mean {
    fn add(&mut self, value: f64, seconds: f64, forgets_in: f64) {
        let kept = (-seconds / forgets_in).exp();
        self.sum = self.sum * kept + value * seconds;
        self.seconds = self.seconds * kept + seconds;
    }

    fn get(self) -> f64 {
        self.sum / self.seconds.max(f64::MIN_POSITIVE)
    }
}

#[derive(Clone, Copy, Default)]
struct Load {
    wait: Mean,
    busy: Mean,
}

impl Load {
    fn add(&mut self, wait: f64, busy: f64, seconds: f64, forgets_in: f64) {
        self.wait.add(wait, seconds, forgets_in);
        self.busy.add(busy, seconds, forgets_in);
    }
}

#[derive(Default)]
pub(crate) struct Budget {
    demands: BTreeMap<SourceId, (Demand, Duration)>,
    /// The last save, when it was heard, and how long it had waited.
    saved: Option<(Time, Duration, f64)>,
    /// The ground that it has lost while it worked, and whether a fault has a part in the present lag.
    lost: f64,
    follows_fault: bool,
    /// It has lost ground, and has been late or has had floods rationed ever since.
    has_fallen_behind: bool,
    load: Load,
    /// The same when it last had no floods to speak of.
    usual: Option<Load>,
    /// Packet time that is saved in a second.
    speed: Mean,
    /// Work a second: that of the floods which are taken, and all that is offered.
    floods: Mean,
    offered: Mean,
    /// The most that has lately been saved on time, and the most that has been offered.
    fitted: f64,
    most_offered: f64,
    /// What all floods together may take in a second.
    room: Option<f64>,
}

impl Budget {
    pub fn hear(&mut self, source: SourceId, demand: Option<Demand>, now: Duration) {
        self.demands.extend(demand.filter(Demand::is_sound).map(|it| (source, (it, now))));
    }

    fn demand(&self) -> Demand {
        self.demands.values().map(|(it, _)| *it).sum()
    }

    /// Takes the saved time, and how long its oldest part had waited.
    pub fn review(&mut self, (saved, wait): (Time, Duration), workers: Workers, now: Duration) {
        let wait = wait.as_secs_f64();
        let (before, at, last_wait) = *self.saved.get_or_insert((saved, now, wait));
        if saved <= before || now <= at {
            return;
        }
        self.saved = Some((saved, now, wait));
        self.demands.retain(|_, (_, at)| now - *at < ms(timing::TAP_MISSING));
        let (seconds, demand) = ((now - at).as_secs_f64(), self.demand());
        let covered = (saved - before) as f64 / SECOND as f64;
        self.offered.add(demand.other + demand.flood_offered, seconds, MEASURED_OVER);
        let is_at_work = workers.is_saturated && !workers.is_disturbed;
        if before == 0 || seconds > if is_at_work { 2.0 * STALL_FROM } else { STALL_FROM } {
            return (self.lost, self.follows_fault) = (0.0, true);
        }
        self.most_offered *= (-seconds / PEAK_LASTS).exp();
        self.lost = (self.lost + (seconds - covered).min(HICCUP)).clamp(0.0, wait);
        let (is_late, is_losing) = (wait >= LATE_FROM, self.lost > HICCUP);
        let has_recovered = !is_late && wait >= last_wait * 0.9;
        self.follows_fault = workers.is_disturbed || self.follows_fault && !has_recovered;
        self.has_fallen_behind =
            is_losing || self.has_fallen_behind && (is_late || demand.is_rationed);
        if self.lost > 2.0 * HICCUP && !self.follows_fault {
            self.fitted = 0.0;
        }
        // A new leader knows nothing of what has fitted, and leaves the sources their last grant.
        let is_excused = self.follows_fault && (self.room.is_none() || self.has_fitted());
        if is_excused || (is_late || self.follows_fault) && !is_losing {
            return;
        }

        self.speed.add(covered / seconds, seconds, MEASURED_OVER);
        self.floods.add(demand.flood_taken, seconds, MEASURED_OVER);
        // A batch may be saved in parts.
        let wait = wait.max(last_wait);
        self.load.add(wait, workers.busy, seconds, MEASURED_OVER);
        if !is_late {
            let faded = self.fitted * (-seconds / PEAK_LASTS).exp();
            self.fitted = faded.max(demand.other + self.floods.get());
            if demand.flood_offered <= demand.other * SIZED_SHARE / 4.0 {
                self.usual.get_or_insert_default().add(wait, workers.busy, seconds, USUAL_OVER);
            }
        }
        let room = self.room_for_floods(demand);
        tracing::debug!(room, wait, busy = workers.busy, ?demand, "measured the room for floods");
        self.room = Some(room).filter(|_| self.speed.seconds >= 0.8 * MEASURED_OVER);
    }

    fn has_fitted(&self) -> bool {
        self.offered.get() <= self.fitted * SAME_WORK
    }

    fn is_idle(&self) -> bool {
        self.usual.unwrap_or(self.load).busy.get() < LOADED
    }

    fn least_room(&self, other: f64) -> f64 {
        if self.is_idle() { (LEAST_CAPACITY - other).max(0.0) } else { 0.0 }
    }

    fn room_for_floods(&self, Demand { other, flood_offered, is_rationed, .. }: Demand) -> f64 {
        let is_rationed = is_rationed && !self.has_fitted();
        let (work, Load { wait, busy }) = (other + self.floods.get(), self.load);
        let longest_wait = self.usual.map_or(0.0, |it| it.wait.get() * LONGER_WAIT);
        let by_pipeline =
            work * longest_wait.max(HALF_BUSY_WAIT) / wait.get().max(HALF_BUSY_WAIT / 100.0);
        let most_busy = if is_rationed { RATIONED_UP_TO } else { FITS_UP_TO };
        let by_workers = work * self.speed.get() * most_busy / busy.get().max(1e-3);
        let measured = (by_pipeline.min(by_workers) - other).max(0.0);

        let least = self.least_room(other);
        let as_sized = match self.is_idle() {
            true => other * SIZED_SHARE,
            false => (other * SIZED_SHARE).min(by_workers - other),
        };
        if !is_rationed {
            // It holds the grant and never raises it, or a flood could creep up on the cluster.
            let held = ((self.fitted - other) * SAME_WORK).min(self.room.unwrap_or(f64::INFINITY));
            let as_sized = if self.has_fallen_behind { 0.0 } else { as_sized };
            return measured.max(least).max(as_sized).max(held);
        }
        // No more is tried, since both measures of a throttled node are flat until it is nearly full.
        let sample = least.max(as_sized);
        match self.has_fallen_behind {
            _ if flood_offered <= measured * TAKEN_OF_GRANT => measured.max(sample),
            true => sample.min(measured / 2.0),
            false => sample,
        }
    }

    /// `None` until it has measured for a while.
    pub fn grant(&mut self, open_sources: u64) -> Option<Grant> {
        let Demand { other, flood_offered, is_rationed, .. } = self.demand();
        self.most_offered = self.most_offered.max(other + flood_offered);
        let (room, open) = (self.room?, open_sources as f64);
        let wants = self.demands.values().map(|(it, _)| it.flood_offered);
        let share_of = |total| fair_share(wants.clone().collect(), total);
        let largest = wants.clone().fold(0.0, f64::max);
        // A new flood may come over one source or over all, and control hears of it a batch later.
        let per_s = share_of(room).min((room / open.sqrt()).max(2.0 * largest));
        let grant = Grant::new(per_s, per_s.min(largest).max(room / open));
        let least_burst =
            if is_rationed { 0.0 } else { self.least_room(other) * LEAST_BURST / open };
        Some(Grant {
            burst: grant.burst.max(least_burst),
            for_one_host: share_of(LEAST_FOR_SCANS),
            quiet: MOST_QUIET.min(self.most_offered / (open * QUIET as f64)),
            has_fitted: self.has_fitted(),
            ..grant
        })
    }

    pub fn status(&self) -> Option<FloodGrant> {
        let Demand { flood_offered, flood_taken, .. } = self.demand();
        let [granted_per_s, offered_per_s, taken_per_s] =
            [self.room?, flood_offered, flood_taken].map(|work| (work / FLOW_WORK) as u64);
        Some(FloodGrant { granted_per_s, offered_per_s, taken_per_s })
    }
}

#[cfg(test)]
mod tests;
