//! What has happened of late, which totals do not show. It is replicated, so an election changes nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seine_capture::Refusal;
use seine_detect::{BlindSpan, Blindness};
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::message::control::{Saved, Witness};
use crate::message::ledger::{Progress, Totals};
use crate::message::map::SourceId;
use crate::timers::{FADES_OVER, SHOWS_FOR};
use crate::{Control, total};

/// A tap is silent once it pauses for this many times its longest recent pause, within these bounds.
const PAUSES: Time = 4;
const SILENT_AFTER: (Time, Time) = (10 * SECOND, 60 * SECOND);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Activities {
    sources: BTreeMap<SourceId, Activity>,
    pub saved: Saved,
    withheld: LastLoss,
    #[serde(default)]
    pub most_alerts: u64,
    /// The offsets that the alert log has last lost, and whether an operator has acknowledged that.
    #[serde(default)]
    pub lost_alerts: Option<(Range<u64>, bool)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Activity {
    pub late: LastLoss,
    pub shed: LastLoss,
    pub dropped: LastLoss,
    pub pauses: Pauses,
    #[serde(default)]
    pub missed: LastLoss,
}

impl Control {
    /// Before the progress that was `heard` replaces what is known.
    pub(crate) fn record_activity(&mut self, heard: &[(SourceId, Progress)], witness: Witness) {
        for (source, progress) in heard {
            if self.is_news(*source, progress) {
                let mut activity = self.activity_after(*source, progress, witness.at);
                activity.pauses.is_fault |= witness.links_down.contains(source);
                self.activities.sources.insert(*source, activity);
            }
        }
        self.activities.withheld = self.activities.withheld_after(&witness.saved, witness.at);
        self.activities.most_alerts = self.activities.most_alerts.max(witness.saved.alerts);
        self.activities.saved = witness.saved;
    }

    /// With progress that may be newer than what is committed.
    pub(crate) fn activity_after(
        &self,
        source: SourceId,
        progress: &Progress,
        at: Time,
    ) -> Activity {
        let Activity { late, shed, dropped, mut pauses, missed } =
            self.activities.sources.get(&source).cloned().unwrap_or_default();
        let before = &self.progress[&source];
        let grew = |count: fn(&Totals) -> u64| count(&progress.totals) > count(&before.totals);
        // A loss may have no count.
        let is_listed = |is_meant: fn(&BlindSpan) -> bool| {
            progress.blind_spans.iter().any(|it| is_meant(it) && !before.blind_spans.contains(it))
        };
        let has_drops = is_listed(|it| it.cause != Blindness::NoCapture && it.frames != Some(0));
        pauses.reopen(before.promised, progress.session);
        pauses.read(progress, self.map.sources[&source].start);
        Activity {
            late: late.after(grew(late_frames), at),
            shed: shed.after(grew(shed_frames), at),
            dropped: dropped
                .after(grew(|it| total([it.kernel_drops, it.card_drops])) || has_drops, at),
            missed: missed.after(grew(|it| it.missed) || is_listed(is_gap), at),
            pauses,
        }
    }
}

impl Activities {
    pub fn forget(&mut self, source: SourceId) {
        self.sources.remove(&source);
    }

    pub fn withheld_after(&self, saved: &Saved, at: Time) -> LastLoss {
        // The first total after an upgrade may be of any age.
        let grew = self.saved.until > 0 && saved.tally.withheld > self.saved.tally.withheld;
        self.withheld.after(grew, at)
    }
}

pub(crate) fn is_gap(span: &BlindSpan) -> bool {
    span.cause == Blindness::NoCapture && span.frames != Some(0)
}

pub(crate) fn late_frames(totals: &Totals) -> u64 {
    total(totals.refused.get(&Refusal::Late).copied())
}

/// Refused for overload, a full spool or full memory.
pub(crate) fn shed_frames(totals: &Totals) -> u64 {
    total(
        [Refusal::Overload, Refusal::NoMemory]
            .iter()
            .filter_map(|it| totals.refused.get(it))
            .copied(),
    )
}

/// When a total that should stay as it is last grew, by the keepers' clocks, while that still shows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LastLoss(Option<Time>);

impl LastLoss {
    fn after(self, grew: bool, now: Time) -> Self {
        Self(grew.then_some(now).or(self.0.filter(|_| self.is_within(SHOWS_FOR, now))))
    }

    pub fn is_recent(self) -> bool {
        self.0.is_some()
    }

    pub fn is_within(self, span: Duration, now: Time) -> bool {
        self.0.is_some_and(|at| Duration::from_nanos(at.abs_diff(now)) < span)
    }
}

/// In packet time, so that a tap whose frames are only held up is not taken for a silent one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pauses {
    session: u64,
    frames: u64,
    /// The time of its last frame, or of the start of its session. `None` until it has a time.
    since: Option<Time>,
    longest: Time,
    /// The present pause has a known cause, so it says nothing about the tap's traffic.
    is_fault: bool,
}

impl Pauses {
    /// The time without an ingress is no pause, but only a frame ends a silence.
    fn reopen(&mut self, reached: Time, session: u64) {
        if std::mem::replace(&mut self.session, session) != session {
            self.is_fault = self.unusual(reached).is_some();
            self.since = self.since.filter(|_| self.is_fault);
        }
    }

    fn read(&mut self, progress: &Progress, session_start: Time) {
        let totals = &progress.totals;
        let frames = total(totals.refused.values().copied().chain([totals.accepted]));
        let has_frames = std::mem::replace(&mut self.frames, frames) != frames;
        match self.since {
            // Until its first batch, a session stands at a horizon that may be old.
            _ if progress.promised <= session_start => {}
            None => {
                // A silence may have begun before an upgrade.
                let last =
                    progress.last.filter(|last| *last > session_start && totals.refused.is_empty());
                self.since = last.or(Some(progress.promised));
            }
            Some(since) if has_frames => {
                let pause = progress.promised.saturating_sub(since);
                let kept = self.longest as f64 / (1.0 + pause as f64 / FADES_OVER as f64);
                let usual = if std::mem::take(&mut self.is_fault) { 0 } else { pause };
                self.longest = (kept as Time).max(usual).min(SILENT_AFTER.1);
                self.since = Some(progress.promised);
            }
            Some(_) => {}
        }
    }

    /// How long the tap has had no frame at `time`, if that is too long for this tap.
    pub fn unusual(&self, time: Time) -> Option<Time> {
        let limit = (PAUSES * self.longest).clamp(SILENT_AFTER.0, SILENT_AFTER.1);
        Some(time.saturating_sub(self.since?)).filter(|pause| *pause >= limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a tap is called silent, which has a frame in each fifth of a second
    /// that `has_frame` picks.
    fn silent_at(seconds: u64, mut has_frame: impl FnMut(u64) -> bool) -> Vec<u64> {
        let (mut pauses, mut progress, mut silent) =
            (Pauses::default(), Progress::default(), vec![]);
        for fifth in 1..=5 * seconds {
            progress.promised = fifth * SECOND / 5;
            progress.totals.accepted += u64::from(has_frame(fifth));
            pauses.read(&progress, 0);
            silent.extend(pauses.unusual(progress.promised).map(|_| fifth / 5));
        }
        silent.dedup();
        silent
    }

    #[test]
    fn a_tap_with_a_frame_a_second_at_random_is_never_silent_in_a_week() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let chance = 1.0 - (-0.2f64).exp();
        assert_eq!(silent_at(7 * 86_400, |_| rng.f64() < chance), [0; 0]);
    }

    #[test]
    fn a_steady_tap_that_stops_and_one_that_never_starts_are_silent_after_ten_seconds() {
        assert_eq!(silent_at(42, |fifth| fifth % 5 == 0 && fifth <= 150), [40, 41, 42]);
        assert_eq!(silent_at(11, |_| false), [10, 11]);
    }

    #[test]
    fn a_bursty_tap_is_silent_only_in_its_first_pause_and_a_minute_after_its_last_burst() {
        let silent = silent_at(660, |fifth| fifth % 100 == 0 && fifth <= 3_000);
        assert_eq!(silent, Vec::from_iter((10..20).chain([660])));
    }

    #[test]
    fn a_pause_with_the_link_down_does_not_excuse_the_next() {
        for is_fault in [true, false] {
            let (mut pauses, mut progress) = (Pauses::default(), Progress::default());
            for second in [1, 2, 27] {
                (progress.promised, progress.totals.accepted) = (second * SECOND, second);
                pauses.is_fault = is_fault && second == 27;
                pauses.read(&progress, 0);
            }
            assert_eq!(pauses.unusual(37 * SECOND).is_some(), is_fault);
        }
    }

    #[test]
    fn a_loss_shows_for_a_while_even_by_a_clock_that_is_a_little_behind() {
        let loss = LastLoss::default().after(true, 100 * SECOND);
        let shows = [60, 99, 129, 130].map(|second| loss.after(false, second * SECOND).is_recent());
        assert_eq!(shows, [false, true, true, false]);
    }
}
