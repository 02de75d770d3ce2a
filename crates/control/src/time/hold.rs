//! Holds the horizon back for the frames of taps that have yet to register.
//!
//! A session starts at the horizon, and its earlier frames are late. So time does not leap at the
//! end of an outage, in which a tap may have started, nor ahead of the clock when the last one ends.
//! Once the cluster has had a tap, no file draws it ahead of the clock either.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::sources::SourceTracker;
use crate::Control;
use crate::group::state_machine::Context;
use crate::message::ledger::Progress;
use crate::message::map::SourceId;
use crate::message::tap::{LONGEST_ABSENCE, LONGEST_STALL, TAPS_RETURN_WITHIN, TapReport};
use crate::time::timers::{
    KEEPERS_AWAY_FROM, OUTAGE_FROM, RECOVERY_LIMIT, REGISTERS_WITHIN, STOPPED_TAPS_JOIN_WITHIN,
};
use crate::timers::INFORMED_AFTER;

#[derive(Default)]
pub(crate) struct Hold {
    /// How far each open tap had come when it was missed. `None` until this leader first looks.
    away: Option<BTreeMap<SourceId, Time>>,
    /// The same for those that have just returned, and when they did.
    returns: Vec<(Time, Duration)>,
    /// Where the last source ended, and when that was heard.
    end: Option<(Time, Duration)>,
    /// When each tap that has just started was first heard.
    starts: BTreeMap<String, Duration>,
    /// When each tap that an operator has sealed was first seen so.
    seals: BTreeMap<SourceId, Duration>,
    /// When this leader last did not know the time.
    pub untold_at: Duration,
}

impl Hold {
    pub fn hear(&mut self, report: &TapReport, now: Duration) {
        if !report.knows_time && !report.stance.is_standby {
            self.starts.entry(report.source.clone()).or_insert(now);
        }
    }

    /// The latest time to which the horizon may go. `present` is that of a frame captured now.
    pub fn limit(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        present: Time,
        context: &Context,
    ) -> Time {
        self.note_returns(control, sources, present, context);
        let now = context.now.uptime;
        let least = OUTAGE_FROM + control.map.shape.tuning.batch_ms * 1_000_000;
        // A new leader may learn the time only after the return, so this is worked out each time.
        let outages = self.returns.iter().map(|&(observed, at)| {
            present.saturating_sub(nanos(now - at)).saturating_sub(observed)
        });
        // No tap could register while its leader did not know the time. A handover takes only a moment.
        let untold_for = self.untold_at.saturating_sub(context.since);
        let is_elected = !self.returns.is_empty()
            && now < self.untold_at + untold_for.min(Duration::from_nanos(REGISTERS_WITHIN));
        let after_outage = match outages.max().unwrap_or(0) {
            outage if outage < least && !is_elected => Time::MAX,
            outage if outage < RECOVERY_LIMIT => present.saturating_sub(nanos(LONGEST_STALL)),
            _ => 0,
        };
        let after_start = self.after_start(control, sources, present, now);
        let after_seal = self.after_seal(control, sources, now);
        let for_files = self.for_files(control, sources, present, now);
        let after_end = self.after_end(control, sources, now);
        after_outage.min(after_start).min(after_seal).min(for_files).min(after_end)
    }

    /// Frames from the future wait in their journal until the present has reached them.
    fn for_files(
        &self,
        control: &Control,
        sources: &SourceTracker,
        present: Time,
        now: Duration,
    ) -> Time {
        let taps = control.map.sources.iter().filter(|(_, info)| info.live);
        let furthest = taps.map(|(&id, _)| sources.latest(control, id).promised).max();
        let present = if self.untold_at < now { present } else { 0 };
        furthest.map_or(Time::MAX, |furthest| furthest.max(present))
    }

    /// A seal ends only the appender. Any other ingress opens the source again, and goes on from there.
    fn after_seal(&mut self, control: &Control, sources: &SourceTracker, now: Duration) -> Time {
        let (earlier, mut limit) = (std::mem::take(&mut self.seals), Time::MAX);
        for (&id, info) in control.map.sources.iter().filter(|(_, it)| it.live && it.abandoned) {
            let progress = sources.latest(control, id);
            if progress.standing.is_sealed() {
                let at = *self.seals.entry(id).or_insert(*earlier.get(&id).unwrap_or(&now));
                let is_expected = now < at.max(self.untold_at) + TAPS_RETURN_WITHIN
                    && sources.taps.of(&info.name).has_heir(progress, now);
                limit = limit.min(if is_expected { progress.promised } else { Time::MAX });
            }
        }
        limit
    }

    /// From its first word, a tap needs several more exchanges to open its source.
    fn after_start(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        present: Time,
        now: Duration,
    ) -> Time {
        let is_open = |(source, _)| !sources.latest(control, source).standing.is_sealed();
        self.starts.retain(|name, at| {
            nanos(now - *at) < REGISTERS_WITHIN
                && !control.map.source_named(name).is_some_and(is_open)
        });
        let first = self.starts.values().min();
        first.map_or(Time::MAX, |at| present.saturating_sub(nanos(now - *at) + REGISTERS_WITHIN))
    }

    fn note_returns(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        present: Time,
        context: &Context,
    ) {
        let now = context.now.uptime;
        // A new leader has missed every tap, though it may have heard some again by now.
        let (is_first_look, away) = (self.away.is_none(), self.away.get_or_insert_default());
        for (&source, known) in &control.progress {
            let is_open_tap = control.map.sources[&source].live && !known.standing.is_sealed();
            let is_missed = is_first_look || sources.is_away(control, source, now);
            if is_open_tap && known.next_batch > 0 && is_missed {
                away.entry(source).or_insert(known.observed());
            }
        }
        // With all sources ended, no return tells of an outage, in which a tap may have started.
        if is_first_look && control.progress.values().all(|known| known.standing.is_sealed()) {
            let taps = control.progress.iter().filter(|(id, _)| control.map.sources[id].live);
            let last = taps.map(|(_, known)| known.observed()).max();
            // The timers of one that has only just ended do not wait.
            let last = last.filter(|it| present.saturating_sub(*it) > nanos(TAPS_RETURN_WITHIN));
            self.returns.extend(last.map(|observed| (observed, now)));
        }
        away.retain(|&source, &mut observed| {
            let latest = sources.latest(control, source);
            let is_sealed = latest.standing.is_sealed();
            // A seal may be what another of its ingresses has waited for.
            let is_back =
                latest.observed() > observed || is_sealed && sources.is_heard(control, source, now);
            self.returns.extend(is_back.then_some((observed, now)));
            !is_back && !is_sealed
        });
        // No tap registers until its leader knows the time.
        let informed_at = context.since + INFORMED_AFTER;
        let led_for = now - context.since;
        let awaits_stopped =
            led_for < STOPPED_TAPS_JOIN_WITHIN && expects_a_tap_back(control, sources);
        let led_from = present.saturating_sub(nanos(led_for));
        self.returns.retain(|&(observed, at)| {
            now < at.max(informed_at) + TAPS_RETURN_WITHIN
                || awaits_stopped && led_from.saturating_sub(observed) >= KEEPERS_AWAY_FROM
        });
    }

    /// Timers run on for a second after the last source, and after a tap that second is yet to come.
    fn after_end(&mut self, control: &Control, sources: &SourceTracker, now: Duration) -> Time {
        let latest =
            control.map.sources.iter().map(|(&id, it)| (it.live, sources.latest(control, id)));
        if !latest.clone().all(|(_, progress)| progress.standing.is_sealed()) {
            self.end = None;
            return Time::MAX;
        }
        let passed = |(live, it): (bool, &Progress)| if live { it.promised } else { it.end() };
        let passed = latest.map(passed).fold(control.horizon, Time::max);
        let (end, at) = *self.end.get_or_insert((passed, now));
        // No tap can register while its leader does not know the time.
        let open_for = now.saturating_sub(at.max(self.untold_at));
        passed.max(end.saturating_add(nanos(open_for).saturating_sub(REGISTERS_WITHIN)))
    }
}

/// Whether a tap had lately been stopped or left behind, and no operator has called it gone.
fn expects_a_tap_back(control: &Control, sources: &SourceTracker) -> bool {
    let taps = control.map.sources.iter().filter(|(_, info)| info.live && !info.abandoned);
    taps.map(|(&id, _)| sources.latest(control, id)).any(|tap| {
        tap.standing.is_sealed() && control.horizon.saturating_sub(tap.promised) < LONGEST_ABSENCE
    })
}

fn nanos(span: Duration) -> Time {
    span.as_nanos() as Time
}
