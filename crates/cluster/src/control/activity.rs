//! What each source has done of late, which its totals do not show.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_capture::Refusal;
use seine_model::{SECOND, Time};

use super::sources::SourceTracker;
use super::{Control, total};
use crate::message::ledger::{Progress, Standing, Totals};
use crate::message::map::SourceId;
use crate::message::tuning::ms;

const READ_EVERY: Duration = ms(100);
/// A loss shows for longer than Prometheus usually leaves between two scrapes.
pub(super) const SHOWS_FOR: Duration = ms(30_000);
/// A tap is silent once it pauses for this many times its longest recent pause, within these bounds.
const PAUSES: Time = 4;
const SILENT_AFTER: (Time, Time) = (10 * SECOND, 60 * SECOND);
/// A pause counts for half after this much packet time.
const HALF_LIFE: Time = 300 * SECOND;

#[derive(Default)]
pub(super) struct Activities {
    sources: BTreeMap<SourceId, Activity>,
    read_at: Option<Duration>,
    /// `None` until the store has reported to this leader.
    pub withheld: Option<Counter>,
}

#[derive(Default)]
pub(super) struct Activity {
    pub late: Counter,
    /// Refused for overload, a full spool or full memory.
    pub shed: Counter,
    pub dropped: Counter,
    pub pauses: Pauses,
    /// When its ingress last said that most frames give no packet, and what share.
    pub undecoded: Option<(Duration, u8)>,
}

impl Activities {
    pub fn of(&self, source: SourceId) -> Option<&Activity> {
        self.sources.get(&source)
    }

    pub fn hear_undecoded(&mut self, source: SourceId, percent: Option<u8>, now: Duration) {
        if let Some(percent) = percent {
            self.sources.entry(source).or_default().undecoded = Some((now, percent));
        }
    }

    pub fn read(&mut self, control: &Control, sources: &SourceTracker, now: Duration) {
        if self.read_at.is_some_and(|at| now - at < READ_EVERY) {
            return;
        }
        // What a new leader finds may be long past.
        let at = self.read_at.replace(now).map(|_| now);
        if sources.has_heard_saved {
            let at = self.withheld.as_ref().map(|_| now);
            self.withheld.get_or_insert_default().read(sources.saved.tally.withheld, at);
        }
        for (&source, info) in &control.map.sources {
            let activity = self.sources.entry(source).or_default();
            let progress = sources.latest(control, source);
            let Totals { refused, refused_at, kernel_drops, card_drops, .. } = &progress.totals;
            let is_watched = info.live && progress.standing == Standing::Open;
            let recent = progress.promised.saturating_sub(SHOWS_FOR.as_nanos() as Time);
            let read = |counter: &mut Counter, reasons: &[Refusal]| {
                // A tap's own time tells a new leader whether its refusals are past.
                let mut times = reasons.iter().filter_map(|reason| refused_at.get(reason));
                let is_recent = is_watched && times.any(|&time| time > recent);
                let frames = reasons.iter().filter_map(|reason| refused.get(reason).copied());
                counter.read(total(frames), at.or(is_recent.then_some(now)));
            };
            read(&mut activity.late, &[Refusal::Late]);
            read(&mut activity.shed, &[Refusal::Overload, Refusal::NoMemory]);
            activity.dropped.read(total([*kernel_drops, *card_drops]), at);
            let health = sources.taps.of(&info.name).and_then(|taps| taps.health(progress, now));
            activity.pauses.is_fault |= health.is_some_and(|(health, _)| health.link_down);
            activity.pauses.read(progress, info.start);
        }
    }
}

/// A total that should stay as it is.
#[derive(Default)]
pub(super) struct Counter {
    total: u64,
    grew_at: Option<Duration>,
}

impl Counter {
    fn read(&mut self, total: u64, at: Option<Duration>) {
        if total > self.total {
            *self = Self { total, grew_at: at };
        }
    }

    pub fn if_recent(&self, now: Duration) -> Option<u64> {
        self.if_grown_within(SHOWS_FOR, now)
    }

    pub fn if_grown_within(&self, span: Duration, now: Duration) -> Option<u64> {
        self.grew_at.filter(|at| now - *at < span).map(|_| self.total)
    }
}

/// In packet time, so that a tap whose frames are only held up is not taken for a silent one.
#[derive(Default)]
pub(super) struct Pauses {
    session: u64,
    frames: u64,
    /// The time of its last frame, or of the start of its session. `None` until it has a time.
    since: Option<Time>,
    longest: Time,
    /// The present pause has a known cause, so it says nothing about the tap's traffic.
    is_fault: bool,
}

impl Pauses {
    fn read(&mut self, progress: &Progress, session_start: Time) {
        let totals = &progress.totals;
        let frames = total(totals.refused.values().copied().chain([totals.accepted]));
        let has_frames = std::mem::replace(&mut self.frames, frames) != frames;
        if std::mem::replace(&mut self.session, progress.session) != progress.session {
            self.since = None;
        }
        match self.since {
            // Until its first batch, a session stands at a horizon that may be old.
            _ if progress.promised <= session_start => {}
            None => {
                // A new leader goes on with a silence that began before it led.
                let last =
                    progress.last.filter(|last| *last > session_start && totals.refused.is_empty());
                self.since = last.or(Some(progress.promised));
            }
            Some(since) if has_frames => {
                let pause = progress.promised.saturating_sub(since);
                let kept = self.longest as f64 * 0.5f64.powf(pause as f64 / HALF_LIFE as f64);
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
    fn a_loss_shows_for_a_while_unless_it_came_before_this_leader() {
        let mut counter = Counter::default();
        counter.read(5, None);
        counter.read(5, Some(ms(100)));
        assert_eq!(counter.if_recent(ms(100)), None);
        counter.read(7, Some(ms(200)));
        assert_eq!([30_000, 30_200].map(|at| counter.if_recent(ms(at))), [Some(7), None]);
    }
}
