//! How long packets wait until their alerts are saved. Unlike the lag, which starts at the horizon,
//! it includes the wait for the slowest source, and for the journal where frames come at a pace.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::Control;
use crate::message::ledger::Standing;
use crate::message::watch::Schedule;
use crate::time::sources::SourceTracker;
use crate::timers::LONGEST_OVER;

/// Promises whose time is remembered until their alerts are saved.
const TIMED_PROMISES: usize = 4_096;

#[derive(Default)]
pub(crate) struct Delay {
    /// How long the oldest packet whose alerts are not saved has waited.
    pub present: Duration,
    /// Whether frames come at a pace of their own, so that their alerts can be late.
    pub is_paced: bool,
    /// Unsaved times that the furthest source has promised, and when it did.
    promises: VecDeque<(Time, Duration)>,
    /// The earliest time that a frame of the open live sources can have. None came in a pause before.
    live_since: Option<Time>,
    saved: Time,
    /// Whether `saved` has been read. An earlier leader has seen to all before that.
    has_begun: bool,
    /// When the saved time has lately moved, and the delay just before.
    peaks: VecDeque<(Duration, Duration)>,
}

/// Where the sources stand.
#[derive(Default)]
struct Position {
    saved: Time,
    furthest: Time,
    /// The earliest start among the sessions of open live sources.
    live_start: Option<Time>,
    /// The age of the oldest frames in their spools.
    spooled_for: Duration,
    /// Those of the open files that have one.
    schedules: Vec<Schedule>,
}

impl Delay {
    pub fn longest(&self) -> Duration {
        self.peaks.iter().map(|(_, delay)| *delay).fold(self.present, Duration::max)
    }

    /// `clock` is the packet time of a frame that a live tap sees now.
    pub fn read(&mut self, control: &Control, sources: &SourceTracker, now: Duration, clock: Time) {
        let saved = sources.latest_saved(control).until;
        let mut position = Position { saved, furthest: control.horizon, ..Position::default() };
        for (&source, info) in &control.map.sources {
            let progress = sources.latest(control, source);
            position.furthest = position.furthest.max(progress.promised);
            if info.live && !progress.standing.is_sealed() {
                position.live_start = position.live_start.into_iter().chain([info.start]).min();
                let health = sources.health(control, source, now).unwrap_or_default();
                position.spooled_for = position.spooled_for.max(health.spooled_for);
            }
            let is_open = progress.standing == Standing::Open;
            position.schedules.extend(sources.schedule(source, now).filter(|_| is_open));
        }
        self.follow(&position, now, clock);
    }

    fn follow(&mut self, position: &Position, now: Duration, clock: Time) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.saved = position.saved;
            self.live_since = position.live_start.filter(|start| *start < position.saved);
        }
        self.is_paced = position.live_start.is_some() || !position.schedules.is_empty();
        let spooled_from = clock.saturating_sub(position.spooled_for.as_nanos() as Time);
        self.live_since =
            position.live_start.map(|_| self.live_since.unwrap_or(clock).min(spooled_from));
        let timed = self.promises.back().map_or(self.saved, |(time, _)| *time);
        if timed < position.furthest && self.promises.len() < TIMED_PROMISES {
            self.promises.push_back((position.furthest, now));
        }
        while self.peaks.pop_front_if(|(at, _)| now - *at >= LONGEST_OVER).is_some() {}
        if self.saved < position.saved {
            self.peaks.push_back((now, self.wait(position, now, clock)));
            self.saved = position.saved;
            while self.promises.pop_front_if(|(time, _)| *time <= position.saved).is_some() {}
        }
        self.present = self.wait(position, now, clock);
    }

    /// A file's packet time says nothing about the clock, unless it is paced. A live tap's does.
    fn wait(&self, position: &Position, now: Duration, clock: Time) -> Duration {
        let since_promise = self.promises.front().map_or(Duration::ZERO, |(_, at)| now - *at);
        let live = self.live_since.map_or(0, |since| clock.saturating_sub(since.max(self.saved)));
        let overdue = |it: &Schedule| it.due.saturating_sub(it.start.max(self.saved));
        let paced = position.schedules.iter().map(overdue).fold(live, Time::max);
        since_promise.max(Duration::from_nanos(paced))
    }
}

#[cfg(test)]
mod tests {
    use seine_model::MS;

    use super::*;
    use crate::message::tuning::ms;

    const CLOCK: Time = 1_000_000 * MS;

    /// The delay in milliseconds after 10 s and at its worst, from the saved and the furthest time.
    fn delay(live: bool, times: impl Fn(Time) -> (Time, Time)) -> [u128; 2] {
        let (mut delay, mut ever) = (Delay::default(), Duration::ZERO);
        for step in 0..=100 {
            let clock = CLOCK + step * 100 * MS;
            let (saved, furthest) = times(clock);
            delay.follow(
                &Position { saved, furthest, live_start: live.then_some(5), ..Position::default() },
                ms(step * 100),
                clock,
            );
            ever = ever.max(delay.longest());
        }
        [delay.longest(), ever].map(|delay| delay.as_millis())
    }

    #[test]
    fn what_a_slow_source_holds_back_counts_in_files_of_any_age() {
        assert_eq!(delay(false, |clock| (clock / 2 - 1_500 * MS, clock / 2)), [3_000, 3_000]);
    }

    #[test]
    fn a_lone_live_tap_is_measured_against_the_clock() {
        let slow = |clock| (clock - 3_000 * MS, clock - 3_000 * MS);
        assert_eq!((delay(true, slow), delay(false, slow)), ([3_100; 2], [0; 2]));
    }

    #[test]
    fn a_paced_file_is_late_while_its_journal_takes_nothing() {
        let mut delay = Delay::default();
        for (saved, waited) in [(5, 1_500), (CLOCK + 200 * MS, 1_300)] {
            let schedules = vec![Schedule { start: CLOCK, due: CLOCK + 1_500 * MS }];
            delay.follow(
                &Position { saved, furthest: saved, schedules, ..Position::default() },
                ms(0),
                0,
            );
            assert_eq!((delay.present, delay.is_paced), (ms(waited), true));
        }
    }

    #[test]
    fn a_pause_of_all_taps_is_no_delay_but_their_spools_are() {
        for spooled_s in [0, 30] {
            let (mut delay, stopped_at) = (Delay::default(), CLOCK - 85_000 * MS);
            let mut position = Position { saved: stopped_at, ..Position::default() };
            delay.follow(&position, ms(0), CLOCK);
            (position.live_start, position.spooled_for) = (Some(stopped_at), ms(spooled_s * 1_000));
            // The timers of the pause are worked off in steps.
            for (step, saved) in (0..).zip([stopped_at, stopped_at + MS, CLOCK]) {
                position.saved = saved;
                delay.follow(&position, ms(step * 100), CLOCK + step * 100 * MS);
            }
            assert_eq!(delay.longest(), ms(spooled_s * 1_000 + 200));
        }
    }

    #[test]
    fn the_time_before_the_first_tap_is_no_delay_and_a_peak_passes() {
        let times = |clock| if clock < CLOCK + 500 * MS { (5, 5) } else { (clock, clock) };
        assert_eq!(delay(true, times), [100, 500]);
    }
}
