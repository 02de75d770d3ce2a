//! Decides which taps are missing, and when a scout goes ahead without them. Unlike giving a tap up,
//! none of this is final, so timers may do it.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_detect::Reach;
use seine_model::{SECOND, Time};

use super::sources::{SourceTracker, journal_bytes};
use crate::group::state_machine::Context;
use crate::keepers::placement::Placer;
use crate::message::control::Command;
use crate::message::map::{GroupId, SourceId};
use crate::message::scout::{Hole, LONGEST_REPLAY, Previews, Scout, Scouted, Wait};
use crate::message::status::NoScout;
use crate::message::tap::FAR;
use crate::state::merged_time;
use crate::time::timers::{
    COPY_AFTER, LONGEST_STEP, MISSING_AFTER, MOST_SHORTFALL, PREVIEW_PAUSE, TAPS_HEARD_WITHIN,
};
use crate::timers::REVIEW_EVERY;
use crate::{Control, total};

/// Beside a scout, a repair must be this much faster than the traffic. That takes a load of under a
/// third, in whichever tier is the busiest.
const LEAST_REPAIR_SPEED: f64 = 2.0;

/// The exact run must later take the same frames, even if the missing ones have filled its memory by
/// then. So a scout's state may grow by only this part of the room.
const GROWTH_SHARE: u64 = 3;

/// What the exact run leaves for a scout.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spare {
    pub worker_bytes: u64,
    pub store_bytes: u64,
    pub has_disk: bool,
    pub has_time: bool,
}

#[derive(Default)]
pub(crate) struct Lookout {
    heard: Scouted,
    /// The furthest that all sources but the missing ones have been.
    front: Time,
    /// The front and the journals' bytes when this leader first saw the wait.
    first_seen: Option<(Time, u64)>,
    /// The front when the last scout was no longer needed.
    ends_at: Option<Time>,
    /// Each open tap's promise, and since when it has been free to go on from there.
    stands: BTreeMap<SourceId, (Time, Duration)>,
    previews: BTreeMap<SourceId, Previewed>,
    /// The exact run's last step, when it came, and how far the repair is short of its speed.
    repair: (Time, Duration, Duration),
    pub hindrance: Option<NoScout>,
    review_at: Duration,
}

/// What a tap's streams say of the frames beyond a gap.
#[derive(Default)]
struct Previewed {
    until: Time,
    heard_at: Duration,
    /// When it last went on, or was waiting for the scout.
    moved_at: Duration,
}

impl Lookout {
    pub fn hear_preview(&mut self, source: SourceId, until: Option<Time>, now: Duration) {
        let Some(until) = until else { return };
        let known = self.previews.entry(source).or_default();
        known.heard_at = now;
        if until > known.until {
            (known.until, known.moved_at) = (until, now);
        }
    }

    pub fn previews(&self) -> Previews {
        self.previews.iter().map(|(source, it)| (*source, it.until)).collect()
    }

    pub fn hear(&mut self, scouted: Scouted) {
        let passed = if scouted.id == self.heard.id { self.heard.passed } else { 0 };
        self.heard = Scouted { passed: scouted.passed.max(passed), ..scouted };
    }

    /// Follows what control has committed.
    pub fn follow(&mut self, control: &Control, now: Duration) {
        let (holes, scout) = (&control.wait.holes, self.scout(control));
        self.previews.retain(|source, it| {
            if scout.is_some_and(|scout| scout.passed < it.until) {
                it.moved_at = now;
            }
            holes.0.contains_key(source) || now - it.heard_at < PREVIEW_PAUSE
        });
        let present = control.progress.iter().filter(|(source, _)| !holes.is_missing(**source));
        let present = present.map(|(_, progress)| progress);
        let previewed = self.previews.iter().filter(|(source, it)| {
            holes.is_missing(**source) && it.until > 0 && now - it.moved_at < PREVIEW_PAUSE
        });
        self.front = match previewed.map(|(_, it)| it.until).min() {
            _ if holes.0.is_empty() => 0,
            Some(until) => {
                let open = present.filter(|it| !it.standing.is_sealed());
                open.map(|it| it.promised).fold(until, Time::min).max(self.front)
            }
            None => merged_time(present).max(self.front),
        }
        .max(control.horizon);
        let first_seen = || self.first_seen.unwrap_or((self.front, journal_bytes(control)));
        self.first_seen = (!holes.0.is_empty()).then(first_seen);
    }

    /// What the journals have taken in this wait, and in how much packet time.
    pub fn growth(&self, control: &Control) -> Option<(u64, Duration)> {
        let (front, bytes) = self.first_seen?;
        Some((
            journal_bytes(control).saturating_sub(bytes),
            Duration::from_nanos(self.front - front),
        ))
    }

    pub fn front(&self) -> Time {
        self.front
    }

    fn scouted(&self, control: &Control) -> Option<Scouted> {
        control.wait.scout.filter(|(id, _)| *id == self.heard.id).map(|_| self.heard)
    }

    pub fn scout(&self, control: &Control) -> Option<Scout> {
        let passed = self.scouted(control).map_or(0, |it| it.passed.min(self.front));
        let (id, _) = control.wait.scout?;
        let due_from = passed.max(self.front.saturating_sub(LONGEST_REPLAY));
        let replay_from = due_from.min(self.affordable_from(control));
        Some(Scout { id, horizon: self.front, passed, replay_from })
    }

    /// From when on the workers have the time to replay the wait, or 0 if they have for all of it.
    fn affordable_from(&self, control: &Control) -> Time {
        let saved = &control.activities.saved;
        let totals =
            control.progress.values().map(|it| &it.totals).chain([&control.map.former_totals]);
        let waiting =
            total(totals.map(|it| it.accepted)).saturating_sub(saved.tally.packets) as f64;
        let worker_seconds = u64::from(control.pool.workers()) * (LONGEST_REPLAY / SECOND);
        let most = worker_seconds as f64 * control.map.shape.tuning.worker_packets_per_s as f64;
        // No journal keeps the previews that the scout has passed.
        if self.previews.values().any(|it| it.until > 0) {
            self.front
        } else if waiting <= most {
            0
        } else {
            self.front.saturating_sub(
                (self.front.saturating_sub(saved.until) as f64 * most / waiting) as Time,
            )
        }
    }

    /// `present` is the time of a frame that is captured now.
    pub fn plan(
        &mut self,
        control: &Control,
        (sources, placer): (&SourceTracker, &Placer),
        (spare, present): (Spare, Time),
        context: &mut Context,
    ) {
        let now = context.now.uptime;
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        let (mut wait, saved) = (control.wait.clone(), sources.latest_saved(control).until);
        self.close_holes(control, &mut wait);
        let stalled = self.stalled(control, sources, present, context);
        for &source in &stalled {
            let progress = &control.progress[&source];
            if present.saturating_sub(progress.promised) >= MISSING_AFTER {
                // A tap that sees both sides of its conversations carries no answer to another's.
                let is_two_way = progress.is_one_way == Some(false);
                let reach = if is_two_way { Reach::Own } else { Reach::Everyone };
                wait.holes.0.insert(source, Hole { from: progress.promised, until: None, reach });
            }
        }
        // Frames that were only previewed may never come.
        let has_ended = control.progress.values().all(|it| it.standing.is_sealed())
            && sources.saved.until >= merged_time(control.progress.values());
        let is_over = |hole: &Hole| hole.until.is_some() && (self.is_level(saved) || has_ended);
        let is_wanted = !(wait.holes.0.values().all(is_over) && stalled.is_empty());
        // The wait ends only once the exact run has passed every provisional alert.
        let is_ending = !(is_wanted || wait.scout.is_some() || wait.holes.0.is_empty());
        self.ends_at = is_ending.then(|| self.ends_at.unwrap_or(self.front));
        if self.ends_at.is_some_and(|end| sources.saved.until >= end || has_ended) {
            let front = wait.holes.0.values().filter_map(|it| it.until).fold(self.front, Time::max);
            wait.void_until = if has_ended { front } else { 0 };
            wait.holes.0.clear();
        }
        let found = self.hindrance(control, sources, spare, now);
        // A wait that is ending gets no scout, so the status keeps the reason why it has none.
        let kept = self.hindrance.filter(|_| !control.wait.holes.0.is_empty());
        self.hindrance = if is_wanted { found } else { kept };
        if self.hindrance == Some(NoScout::Memory) {
            wait.barred_until = self.scout(control).map_or(wait.barred_until, |it| it.passed);
        }
        // A store's new leader gets its counts back only if every shard replays the whole wait.
        let terms = store_terms(control, placer).unwrap_or(wait.store_terms);
        if terms != wait.store_terms && self.affordable_from(control) == 0 {
            wait.scout = None;
        }
        // New rules may start at a time that the scout has passed, so they get a new one.
        let rules = control.map.rules.values().next_back().map_or(0, |it| it.number);
        let scout = wait.scout.filter(|it| it.1 == rules).unwrap_or((control.index, rules));
        wait.scout = (is_wanted && self.hindrance.is_none()).then_some(scout);
        wait.store_terms = if wait.scout.is_some() { terms } else { 0 };
        if wait != control.wait {
            tracing::info!(?wait, hindrance = ?self.hindrance, "the wait for taps has changed");
            context.propose(&Command::Wait(wait));
        }
    }

    fn is_level(&self, time: Time) -> bool {
        time.saturating_add(FAR) >= self.front
    }

    fn close_holes(&self, control: &Control, wait: &mut Wait) {
        for (source, hole) in wait.holes.0.iter_mut().filter(|(_, hole)| hole.until.is_none()) {
            let is_over = control.progress.get(source).is_none_or(|it| {
                it.standing.is_sealed() || it.promised > hole.from && self.is_level(it.promised)
            });
            hole.until = is_over.then_some(self.front);
        }
    }

    /// The taps that have long kept another source or their own later frames waiting, and are not yet missing.
    fn stalled(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        present: Time,
        context: &Context,
    ) -> Vec<SourceId> {
        let now = context.now.uptime;
        let passed = self.scout(control).map_or(0, |it| it.passed).max(sources.saved.until);
        let (earlier, mut furthest) = (std::mem::take(&mut self.stands), 0);
        let has_tap = control.progress.keys().any(|&source| sources.is_heard(control, source, now));
        for (&source, progress) in &control.progress {
            // Beside a tap, a file that stands is missed as a tap is.
            if !(control.map.sources[&source].live || has_tap) || progress.standing.is_sealed() {
                furthest = furthest.max(progress.promised);
            } else if !control.wait.holes.is_missing(source) {
                let promised = progress.promised;
                let is_heard = match control.map.sources[&source].live {
                    true => sources.is_heard(control, source, now),
                    false => sources.is_attended(control, source, context),
                };
                furthest = furthest.max(if is_heard { promised } else { 0 });
                let may_lack_credit = is_heard && passed < promised;
                let stood = earlier.get(&source).filter(|it| it.0 == promised && !may_lack_credit);
                self.stands.insert(source, stood.copied().unwrap_or((promised, now)));
            }
        }
        let stalled = self.stands.iter().filter(|&(source, &(promised, since))| {
            (promised < furthest || self.previews.contains_key(source))
                && now - since >= TAPS_HEARD_WITHIN
                && present.saturating_sub(promised) >= COPY_AFTER
        });
        stalled.map(|(source, _)| *source).collect()
    }

    /// The exact run's needs come first.
    fn hindrance(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        spare: Spare,
        now: Duration,
    ) -> Option<NoScout> {
        let (saved, runs) = (sources.latest_saved(control), control.wait.scout.is_some());
        let is_idle = saved.until >= control.horizon;
        let (time, at, shortfall) = self.repair;
        if is_idle || !runs {
            self.repair = (saved.until, now, Duration::ZERO);
        } else if saved.until > time {
            // Otherwise it waits for the returned tap, and the scout costs it nothing.
            let is_behind = !spare.has_time || control.horizon - saved.until > FAR;
            let took = if is_behind { (now - at).min(LONGEST_STEP) } else { Duration::ZERO };
            let owed = shortfall + took.mul_f64(LEAST_REPAIR_SPEED);
            let gained = Duration::from_nanos(saved.until - time);
            self.repair = (saved.until, now, owed.saturating_sub(gained));
        }
        let copy = (saved.tally.worker_bytes, saved.tally.store_bytes);
        let (worker_bytes, store_bytes) =
            self.scouted(control).map_or(copy, |it| (it.worker_bytes, it.store_bytes));
        let fits = |scouts: u64, exact: u64, spare: u64| {
            scouts < spare && scouts.saturating_sub(exact) < spare / GROWTH_SHARE
        };
        let lacks_memory = !(fits(worker_bytes, copy.0, spare.worker_bytes)
            && fits(store_bytes, copy.1, spare.store_bytes));
        if lacks_memory || saved.until < control.wait.barred_until {
            Some(NoScout::Memory)
        } else if !spare.has_disk {
            Some(NoScout::Disks)
        } else {
            let is_busy = if runs { self.repair.2 >= MOST_SHORTFALL } else { !is_idle };
            is_busy.then_some(NoScout::Workers)
        }
    }
}

/// `None` until all have been heard.
fn store_terms(control: &Control, placer: &Placer) -> Option<u64> {
    let groups = control.map.groups.keys();
    let stores = groups.filter(|it| matches!(it, GroupId::Partition(_) | GroupId::Central));
    stores.map(|it| Some(placer.health.get(it)?.replica.term)).collect::<Option<Vec<_>>>().map(
        |terms| control.map.bands.values().fold(total(terms), |sum, it| sum.rotate_left(1) ^ it),
    )
}
