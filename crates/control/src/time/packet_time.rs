//! The time that live taps follow. A step would part tries from their answers, so it takes none
//! while a tap is open. It nears the keepers' clocks at one rate in both directions, and only while
//! every tap is heard, since one that is out of touch counts on at its own pace.
//!
//! The taps carry it from one leader to the next: each counts on by its uptime through any outage.
//! So a new leader tells no tap the time before it has seen where they stand. Only if it hears none
//! that has counted does it go by the clocks, and then a tap that returns may have to step.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::clock::Reading;
use super::taps::Taps;
use crate::Control;
use crate::group::state_machine::Context;
use crate::message::control::Command;
use crate::message::ledger::Standing;
use crate::message::tap::{
    CaptureId, FAR, LONGEST_ABSENCE, Lead, NEAR, TAPS_RETURN_WITHIN, TapReport,
};
use crate::message::timers::POLL_ANSWERED;
use crate::time::timers::{HEARD_WITHIN, LEAST_LEAD, NARROW_COUNT, STEADY_FOR};

/// Its distance from the clocks shrinks by one part in this many of the time that passes.
const NEARS_BY: Time = 25;

#[derive(Default)]
pub(crate) struct PacketTime {
    /// An uptime of this leader's and the time then, while taps follow it.
    followed: Option<(Duration, Time)>,
    /// The same for the least that it can be, while none does.
    floor: Option<(Duration, Time)>,
    start: Option<Start>,
    /// What each tap has counted, until the time is found.
    counts: BTreeMap<CaptureId, Reading>,
    /// Since when taps have waited for that.
    asked_since: Option<Duration>,
    steady_until: Duration,
}

/// What a leader found when it began.
#[derive(Clone, Copy)]
struct Start {
    at: Duration,
    reached: Time,
    lead: Lead,
}

impl PacketTime {
    pub fn hear(&mut self, report: &TapReport, context: &Context) {
        if let Some(time) = report.counted.filter(|_| self.followed.is_none()) {
            let taken_after = report.follows.filter(|(run, _)| *run == context.run).map(|it| it.1);
            self.counts.insert(report.capture, Reading::new(time, taken_after, context.now.uptime));
        }
    }

    /// Whether taps may be told it.
    pub fn is_found(&self) -> bool {
        self.followed.is_some()
    }

    /// `clock` is what the keepers' clocks say.
    pub fn read(
        &mut self,
        control: &Control,
        taps: &Taps,
        clock: Time,
        context: &mut Context,
    ) -> Time {
        let (now, reached) = (context.now.uptime, reached(control));
        let start = *self.start.get_or_insert(Start { at: now, reached, lead: control.lead });
        self.steady_until = self.steady_until.max(steady_until(control, taps, reached, context));
        self.followed.take_if(|_| !has_open_tap(control, reached) && !taps.are_heard(now));
        let least = reached.max(witnessed(control, taps, start, clock, now));
        // Clocks cannot tell a correction from an outage, so a stored lead counts only as far as a
        // tap has counted too. Those that are still behind leave a new ingress no more than its age.
        let stored = time_at(control.lead, clock);
        let untold =
            |age| if clock < reached { stored.min(reached.saturating_add(age)) } else { 0 };
        let shown =
            least.max(taps.furthest_time(untold).unwrap_or(0).min(time_at(start.lead, clock)));
        let time = match self.followed {
            Some((at, time)) => {
                let steady = self.steady_until.clamp(at, now);
                let time = near(time.saturating_add(nanos(steady - at)), now - steady, clock);
                let time = if shown >= time.saturating_add(LEAST_LEAD) { shown } else { time };
                self.followed.insert((now, time)).1
            }
            None => {
                let free = if has_open_tap(control, reached) { stored.min(clock) } else { clock };
                let floor = self.raise_floor(control, least, now);
                self.find(control, taps, (floor, free.max(floor).max(shown)), now)
            }
        };
        if self.is_found() && context.settled && stored.abs_diff(time) >= LEAST_LEAD {
            context.propose(&Command::Lead(Lead { time, clock }));
            context.settled = false;
        }
        time
    }

    /// Time goes on after the last tap, also if that had run ahead of the clocks.
    fn raise_floor(&mut self, control: &Control, least: Time, now: Duration) -> Time {
        let has_had_tap = control.map.sources.values().any(|info| info.live);
        let earlier = self.floor.filter(|_| has_had_tap);
        let floor = earlier.map_or(0, |(at, time)| near(time, now - at, 0)).max(least);
        self.floor.insert((now, floor)).1
    }

    /// Takes the furthest tap's count where that belies the `guess`. Taps follow once it is sure.
    fn find(
        &mut self,
        control: &Control,
        taps: &Taps,
        (floor, guess): (Time, Time),
        now: Duration,
    ) -> Time {
        self.counts.retain(|_, it| now - it.came_at < HEARD_WITHIN);
        let counts = self.counts.values().map(|it| (it.earliest(now), it.latest(now)));
        // One that others have passed since was left out of a correction.
        let is_possible = |latest: Time| latest.saturating_add(LEAST_LEAD) >= floor;
        let count = counts.filter(|(_, latest)| latest.is_none_or(is_possible)).max();
        let time = match count {
            Some((earliest, _)) if earliest > guess.saturating_add(NEAR / 2) => {
                earliest.min(guess.saturating_add(LEAST_LEAD))
            }
            Some((earliest, Some(latest))) if guess > latest.saturating_add(NEAR / 2) => {
                earliest.max(floor)
            }
            _ => guess,
        };
        let has_heard_all = control.map.sources.iter().all(|(id, info)| {
            let (source, ingresses) = (&control.progress[id], taps.of(&info.name));
            // A successor that has counted nothing cannot speak for the one that it is to replace.
            source.streams.open.is_empty()
                || ingresses.is_recent(now)
                    && (ingresses.have_counted() || ingresses.have_all_spoken(source))
        });
        let is_sure = count.map_or(has_heard_all, |(earliest, latest)| {
            latest.is_some_and(|latest| latest.saturating_sub(earliest) <= NARROW_COUNT)
                && (time == guess || has_heard_all)
        });
        self.asked_since = taps.are_heard(now).then(|| self.asked_since.unwrap_or(now));
        if self.asked_since.is_some_and(|since| is_sure || now - since >= TAPS_RETURN_WITHIN) {
            (self.followed, self.floor, self.asked_since) = (Some((now, time)), None, None);
            self.counts.clear();
        }
        time
    }
}

fn nanos(span: Duration) -> Time {
    span.as_nanos() as Time
}

/// Where a time is after so long, if it has been nearing a clock that now says this.
fn near(time: Time, elapsed: Duration, clock: Time) -> Time {
    let (counted, most) = (time.saturating_add(nanos(elapsed)), nanos(elapsed) / NEARS_BY);
    clock.clamp(counted - most, counted.saturating_add(most))
}

/// If the clocks have not been set since.
fn time_at(lead: Lead, clock: Time) -> Time {
    near(lead.time, Duration::from_nanos(clock.saturating_sub(lead.clock)), clock)
}

pub(crate) fn reached(control: &Control) -> Time {
    let live = control.progress.iter().filter(|(id, _)| control.map.sources[id].live);
    // When the last source ends, the horizon goes on for a second.
    let horizon = control.horizon.saturating_sub(SECOND + 1);
    live.map(|(_, progress)| progress.observed()).fold(horizon, Time::max)
}

/// One that was lately left behind may still be counting.
fn has_open_tap(control: &Control, reached: Time) -> bool {
    let mut taps = control.map.sources.iter().filter(|(_, info)| info.live && !info.abandoned);
    taps.any(|(id, _)| match &control.progress[id] {
        it if it.standing == Standing::LeftBehind => {
            reached.saturating_sub(it.observed()) < LONGEST_ABSENCE
        }
        it => !it.streams.open.is_empty(),
    })
}

/// Clocks that were set back in an outage hide its length, but the taps' frames are dated across it.
/// This is the latest time to which one has counted. A source that has gone on since adds nothing.
fn witnessed(control: &Control, taps: &Taps, start: Start, clock: Time, now: Duration) -> Time {
    let standing = control
        .progress
        .iter()
        .filter(|(_, it)| it.observed() <= start.reached.saturating_add(FAR));
    let counts = standing.filter_map(|(id, progress)| {
        let info = &control.map.sources[id];
        let counted = taps.of(&info.name).counted_since(
            start.reached,
            progress,
            clock.saturating_add(LEAST_LEAD),
        )?;
        // While the cluster ran without it, it may have counted faster than the others.
        let in_step_until = progress.observed().max(info.start);
        let apart =
            start.reached.saturating_sub(in_step_until).saturating_add(nanos(now - start.at));
        Some(counted.saturating_sub(apart / NEARS_BY))
    });
    // No one tap throws time far ahead, unless the clocks themselves show that they have gone back.
    let were_set_back = time_at(start.lead, clock).saturating_add(FAR) < start.reached;
    let most = reached(control).max(clock).saturating_add(LONGEST_ABSENCE);
    counts.filter(|it| were_set_back || *it <= most).max().unwrap_or(0)
}

/// Until when time must keep its pace. A new leader cannot tell at first which taps it will hear.
fn steady_until(control: &Control, taps: &Taps, reached: Time, context: &Context) -> Duration {
    let now = context.now.uptime;
    let mut live = control.map.sources.iter().filter(|(_, info)| info.live && !info.abandoned);
    let is_one_expected = control.progress.keys().any(|&source| control.is_expected(source));
    // An ingress that is still expected back may be dating frames unheard.
    let misses_one = live.any(|(id, info)| {
        let (progress, ingresses) = (&control.progress[id], taps.of(&info.name));
        let is_missed = |silence: Duration| {
            silence > POLL_ANSWERED
                && (nanos(silence) < LONGEST_ABSENCE || ingresses.are_away(progress, now))
        };
        match progress.standing {
            Standing::LeftBehind => reached.saturating_sub(progress.observed()) < LONGEST_ABSENCE,
            _ => ingresses.silences(progress, context.since, now).any(is_missed),
        }
    });
    if is_one_expected || misses_one { now + STEADY_FOR } else { context.since + POLL_ANSWERED }
}

#[cfg(test)]
mod tests {
    use seine_model::DAY;

    use super::*;
    use crate::message::tuning::ms;

    const REACHED: Time = 100 * DAY;

    #[test]
    fn it_nears_the_clocks_at_one_rate_from_both_sides_and_stays_with_them() {
        let after_50_s = |clock| near(REACHED, ms(50_000), clock) - REACHED;
        let clocks = [0, REACHED + 49 * SECOND, REACHED + 51 * SECOND, Time::MAX];
        assert_eq!(clocks.map(after_50_s), [48, 49, 51, 52].map(|it| it * SECOND));
    }

    #[test]
    fn a_stored_lead_or_lag_shrinks_and_ends() {
        for (time, later) in
            [(REACHED + 2 * DAY, REACHED + 26 * DAY), (REACHED - 2 * DAY, REACHED + 24 * DAY)]
        {
            let lead = Lead { time, clock: REACHED };
            let times = [0, 25, 60].map(|days| time_at(lead, REACHED + days * DAY));
            assert_eq!(times, [time, later, REACHED + 60 * DAY]);
        }
        assert_eq!(time_at(Lead::default(), REACHED), REACHED);
    }
}
