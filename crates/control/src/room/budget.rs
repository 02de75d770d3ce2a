//! Measures how much work the cluster can do, and grants floods what other traffic leaves of that.
//!
//! There are two measures, and the lesser counts.
//!
//! - **The workers** say how many packets they apply, and how busy that keeps them.
//! - **The whole pipeline** shows its load in how long a batch takes to be saved, whichever of its parts is
//!   slow. As in any queue, a wait `w` stands for a load of `w / (w + HALF_BUSY_WAIT)`. A long wait thus
//!   gives the rate at which work is really saved.
//!
//! Fixed costs make an idle cluster look small by both, and a far-flung one by the second. So each has a
//! least grant, which holds until the cluster has really fallen behind.
//!
//! What a flood costs shows only once it is let in. A new one therefore gets a part of the room, which
//! grows by what it has taken.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::pressure::QUIET;
use crate::message::grant::{Demand, Grant, fair_share};
use crate::message::map::SourceId;
use crate::message::tuning::ms;
use crate::timing;

/// Floods fit while they leave the cluster less busy than this. Those that do not get half of that room.
const FITS_UP_TO: f64 = 0.9;
/// A scanner of 60,000 probes a second.
const LEAST_GRANT: f64 = 660_000.0;
/// A cluster is sized to be half busy, so its floods may be this share of the other work.
const SIZED_SHARE: f64 = 0.5;
/// No source that starts over 10,000 flows a second is quiet.
const MOST_QUIET: f64 = 110_000.0;
const PART_FOR_NEW: f64 = 1.0 / 3.0;
/// From here on, the workers' load is mostly their packets'.
const LOADED: f64 = 0.35;

// In seconds.
const PEAK_LASTS: f64 = 20.0;
const HALF_BUSY_WAIT: f64 = 0.12;
/// Rates forget in this long, and a backlog as long leaves no least grant.
const MEASURED_OVER: f64 = 2.0;
/// A longer wait that keeps rising is a backlog, and so is a longer pause between two saves a stall.
const BEHIND_FROM: f64 = 0.5;

/// The workers as control last heard them.
#[derive(Clone, Copy)]
pub(crate) struct Workers {
    pub packets_per_s: f64,
    pub busy: f64,
    pub is_saturated: bool,
    /// Shards move or replay, or one node is slow and is about to be relieved.
    pub is_disturbed: bool,
}

/// A quotient of two sums that forget.
#[derive(Clone, Copy, Default)]
struct Ratio([f64; 2]);

impl Ratio {
    fn add(&mut self, terms: [f64; 2], seconds: f64) {
        let kept = (-seconds / MEASURED_OVER).exp();
        self.0 = [0, 1].map(|at| self.0[at] * kept + terms[at]);
    }

    fn get(self) -> f64 {
        self.0[0] / self.0[1].max(f64::MIN_POSITIVE)
    }
}

#[derive(Default)]
pub(crate) struct Budget {
    demands: BTreeMap<SourceId, (Demand, Duration)>,
    /// The last save, and when it was heard.
    saved: Option<(Time, Duration)>,
    /// The seconds that it has measured, which leave out stalls.
    worked: f64,
    /// Packet time that is saved in a second, and how long that has waited.
    speed: Ratio,
    wait: Ratio,
    last_wait: f64,
    busy: Ratio,
    /// Their work, once it has had the time to show its price.
    floods: Ratio,
    packets_per_busy_s: Ratio,
    /// What `worked`, the wait and the saved time were as the wait began to rise.
    behind: Option<(f64, f64, Time)>,
    /// The most that it has fallen behind by, for as long as floods have been rationed since.
    backlog: f64,
    /// The most work a second that all sources have lately offered.
    most_offered: f64,
    /// What all floods together may take in a second.
    room: Option<f64>,
}

impl Budget {
    pub fn hear(&mut self, source: SourceId, demand: Option<Demand>, now: Duration) {
        self.demands.extend(demand.filter(Demand::is_sound).map(|it| (source, (it, now))));
    }

    /// Takes the saved time, and how long its oldest part had waited.
    pub fn review(&mut self, (saved, wait): (Time, Duration), workers: Workers, now: Duration) {
        let (before, at) = *self.saved.get_or_insert((saved, now));
        if saved <= before || now <= at {
            return;
        }
        self.saved = Some((saved, now));
        self.demands.retain(|_, (_, at)| now - *at < ms(timing::TAP_MISSING));
        let (seconds, wait) = ((now - at).as_secs_f64(), wait.as_secs_f64());
        let is_at_work = workers.is_saturated && !workers.is_disturbed;
        let is_stall = seconds > if is_at_work { MEASURED_OVER } else { 2.0 * BEHIND_FROM };
        let last_wait = std::mem::replace(&mut self.last_wait, wait);
        if is_stall || before == 0 {
            return self.behind = None;
        }
        self.worked += seconds;
        self.most_offered *= (-seconds / PEAK_LASTS).exp();
        let (slowed, lost) = self.note_wait(wait, saved).unzip();
        if workers.is_disturbed && slowed.is_none() && self.room.is_some() {
            return;
        }
        self.speed.add([(saved - before) as f64 / SECOND as f64, seconds], seconds);
        // A backlog that shrinks says nothing of the usual wait, but it shows what the cluster can do.
        if (BEHIND_FROM..last_wait).contains(&wait) && slowed.is_none() && self.room.is_some() {
            let room = self.room_for_floods(Some((self.speed.get(), wait)));
            return self.room = self.room.map(|before| before.max(room));
        }
        let floods: f64 = self.demands.values().map(|(it, _)| it.flood_taken).sum();
        self.floods.add([floods * seconds, seconds], seconds);
        self.wait.add([wait * seconds, seconds], seconds);
        self.busy.add([workers.busy * seconds, seconds], seconds);
        let applied = [workers.packets_per_s, workers.busy].map(|it| it * seconds);
        self.packets_per_busy_s.add(applied, seconds);

        let is_rationed = self.demands.values().any(|(it, _)| it.is_rationed);
        // Saturated workers leave no doubt that the machines are the limit.
        let weight = if workers.is_saturated { 2.0 } else { 1.0 };
        let goes_on = is_rationed || wait >= BEHIND_FROM;
        self.backlog = lost
            .map_or(0.0, |lost| (BEHIND_FROM + lost) * weight)
            .max(self.backlog * f64::from(goes_on));
        let room = self.room_for_floods(slowed.map(|it| (it, wait)));
        tracing::debug!(room, wait, slowed, busy = workers.busy, "measured the room for floods");
        self.room = Some(room).filter(|_| self.worked >= MEASURED_OVER / 2.0);
    }

    /// If it keeps rising as the cluster loses ground: the packet time that is saved in a second, and the seconds lost. It also
    /// rises as a spool's backlog is worked off, but ground is then gained.
    fn note_wait(&mut self, wait: f64, saved: Time) -> Option<(f64, f64)> {
        let rising = self.behind.filter(|(_, least, _)| wait >= *least);
        let (since, least, from) = rising.unwrap_or((self.worked, wait, saved));
        let took = self.worked - since;
        let covered = (saved - from) as f64 / SECOND as f64;
        // Its start moves on, so that an old gain hides no new loss.
        let start = if covered > took { (self.worked, wait, saved) } else { (since, least, from) };
        self.behind = Some(start).filter(|_| wait >= BEHIND_FROM);
        let lost = (wait - least).min(took - covered);
        // One hiccup must not pass for its speed.
        let speed = (covered + self.speed.get() * BEHIND_FROM) / (took + BEHIND_FROM);
        (took >= BEHIND_FROM / 2.0 && lost >= HALF_BUSY_WAIT).then_some((speed, lost))
    }

    fn room_for_floods(&self, rising: Option<(f64, f64)>) -> f64 {
        let sum = |part: fn(&Demand) -> f64| self.demands.values().map(|(it, _)| part(it)).sum();
        let [frames, other, floods]: [f64; 3] =
            [sum(|it| it.frames), sum(|it| it.other), sum(|it| it.flood_taken)];
        let (speed, wait) =
            rising.unwrap_or((self.speed.get(), self.wait.get().max(HALF_BUSY_WAIT / 100.0)));
        let of_pipeline = (other + floods) * speed * (1.0 + HALF_BUSY_WAIT / wait);
        let of_workers = self.packets_per_busy_s.get() * (other + floods) / frames.max(1.0);

        let least = if self.backlog < MEASURED_OVER { LEAST_GRANT } else { 0.0 };
        let as_sized = least.max(if self.backlog == 0.0 { other * SIZED_SHARE } else { 0.0 });
        let left_by = |capacity: f64| capacity * FITS_UP_TO - other;
        let by_workers = match self.busy.get() {
            0.0 => f64::INFINITY,
            busy => left_by(of_workers).max(if busy < LOADED { as_sized } else { 0.0 }),
        };
        let room = left_by(of_pipeline).max(as_sized).min(by_workers);
        room.min(as_sized.max(room * PART_FOR_NEW) + 2.0 * self.floods.get())
    }

    /// `None` until it has measured for a while.
    pub fn grant(&mut self, open_sources: u64) -> Option<Grant> {
        let offered = self.demands.values().map(|(it, _)| it.other + it.flood_offered);
        self.most_offered = self.most_offered.max(offered.sum());
        let (room, open) = (self.room?, open_sources as f64);
        let wants = self.demands.values().map(|(it, _)| it.flood_offered);
        let (share, largest) =
            (fair_share(wants.clone().collect(), room), wants.fold(0.0, f64::max));
        // A new flood may come over one source or over all, and control hears of it a batch later.
        let per_s = share.min((room / open.sqrt()).max(2.0 * largest));
        let grant = Grant::new(per_s, per_s.min(largest).max(room / open), share.min(LEAST_GRANT));
        Some(Grant { quiet: MOST_QUIET.min(self.most_offered / (open * QUIET as f64)), ..grant })
    }
}

#[cfg(test)]
mod tests;
