//! The cluster's time, which live taps follow. No one clock decides it, and it ignores a short jump.
//!
//! A tap that is out of touch cannot follow a correction, and would date answers apart from their
//! tries on other taps. So packet time nears the keepers' clocks only while every tap is heard.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::Control;
use super::clock_trust::{Trust, WRONG_FROM};
use super::taps::Taps;
use crate::actor::Now;
use crate::group::state_machine::Context;
use crate::message::control::Command;
use crate::message::ledger::Standing;
use crate::message::map::KeeperId;
use crate::message::tap::{
    FAR, LONGEST_ABSENCE, LONGEST_SLEWED, LONGEST_STEP, Lead, MOST_AHEAD, NEAR, SLEW_AFTER,
    TAPS_RETURN_WITHIN,
};
use crate::message::tuning::ms;
use crate::timing;

/// A reading is old when it arrives, so the latest time among recent ones is nearest the truth.
const READINGS_LAST: Duration = ms(2_000);
const OVERDUE_AFTER: Duration = ms(timing::POLL_ANSWERED);
/// So many are kept however old, so that one stall leaves an earlier reading.
const LEAST_READINGS: usize = 2;
/// How long a new leader waits for all keepers before a majority will do.
const ALL_HEARD_WITHIN: Duration = ms(timing::LEADER_INFORMED);
/// This near the median, the leader's own clock is the better one, since it needs no message.
/// Two leaders can differ by twice as much, which a tap must not take for a leap.
const OWN_CLOCK_WITHIN: Time = SECOND / 8;
/// A lead over the clocks, or theirs over the taps, shrinks by one part in this many. Taps can slow down by more.
const LEAD_SHRINKS: Time = 25;
/// Taps that are ahead of that time lose one part in this many.
const TAPS_CREEP: u32 = 20;
/// A lead under this passes by itself. So no live source can start one.
const LEAST_LEAD: Time = MOST_AHEAD + SECOND / 10;

#[derive(Clone, Copy)]
pub(super) struct ClusterTime {
    /// What no live source can move, and so what journals hold them to.
    pub keepers: Time,
    /// What taps follow. It is never before a time that they have reached.
    pub taps: Time,
    /// The taps may yet balk at it, so one that starts must not go by it.
    pub is_in_doubt: bool,
    /// The keepers' clocks alone, however far packet time has run ahead of them.
    pub wall: Time,
    /// See [`TimeReading::keeps_pace`](crate::message::tap::TimeReading::keeps_pace).
    pub keeps_pace: bool,
    /// Whether most of the clocks that have been heard are near that.
    pub is_agreed: bool,
}

/// What a keeper's clock said, at some moment between two uptimes of this leader's.
struct Reading {
    time: Time,
    /// When its watch before was answered, if that is known to have been by this leader.
    taken_after: Option<Duration>,
    came_at: Duration,
}

impl Reading {
    fn earliest(&self, now: Duration) -> Time {
        carried(self.time, now - self.came_at)
    }

    fn latest(&self, now: Duration) -> Option<Time> {
        Some(carried(self.time, now - self.taken_after?))
    }
}

/// The least and the most that a keeper's clock says now.
type Bounds = (Time, Time, KeeperId);

#[derive(Default)]
pub(super) struct ClusterClock {
    pub trust: Trust,
    readings: BTreeMap<KeeperId, VecDeque<Reading>>,
    /// An uptime of this leader's, and the packet time then, if that was ahead of the clocks.
    led_from: Option<(Duration, Time)>,
    /// How far it has moved that since, to meet the taps. A tap that runs fast must not draw it on.
    met_taps_by: Time,
    /// The lead that was stored when this leader began.
    inherited: Option<Lead>,
    /// When that was, and the packet time that had been reached.
    found: Option<(Duration, Time)>,
    /// When the taps last balked at a leap, and their time then, until they have caught up.
    slewed_from: Option<(Duration, Time)>,
    /// When all taps were found to be ahead, and their time then, until they have crept back.
    crept_from: Option<(Duration, Time)>,
    doubted_since: Option<Duration>,
    /// While time keeps its pace: from the last reading, until a tap that has returned would follow.
    steady: Option<Range<Duration>>,
}

impl ClusterClock {
    pub fn hear(
        &mut self,
        keeper: KeeperId,
        time: Time,
        taken_after: Option<Duration>,
        now: Duration,
    ) {
        let readings = self.readings.entry(keeper).or_default();
        // One that is overdue may have waited for a paused leader, and then says too early a time.
        let is_overdue = readings.back().is_some_and(|it| now - it.came_at > OVERDUE_AFTER);
        let known = readings.iter().filter(|_| is_overdue).map(|it| it.earliest(now));
        readings.push_back(Reading {
            time: known.fold(time, Time::max),
            taken_after,
            came_at: now,
        });
        while readings.len() > LEAST_READINGS && now - readings[0].came_at > READINGS_LAST {
            readings.pop_front();
        }
    }

    /// `None` until this leader has heard enough keepers. Packet time never goes back, so where it
    /// has run ahead of their clocks, taps go on from there, a little slower.
    pub fn read(
        &mut self,
        control: &Control,
        taps: &Taps,
        context: &mut Context,
    ) -> Option<ClusterTime> {
        let (clock, reached) =
            (self.median(control, taps, context.now, context.since)?, reached(control));
        self.keep_pace(steady_until(control, taps, reached, context), context.now.uptime);
        // A new ingress is no witness, and dates its frames by the answer. Clocks that are still
        // behind may have been put partly right, so no more has surely passed than its own age.
        let stored = control.lead.time_at(clock);
        let untold =
            |age| if clock < reached { stored.min(reached.saturating_add(age)) } else { 0 };
        let taps_time = taps.furthest_time(untold);
        // Clocks that were set back in an outage hide its length, but the taps' frames are dated
        // across it. The bound keeps one tap from throwing time far ahead, unless the clocks
        // themselves show that they have gone back.
        let found = *self.found.get_or_insert((context.now.uptime, reached));
        let dated = witnessed(control, taps, found, clock, context.now.uptime);
        let explained = self.inherited.unwrap_or(control.lead).time_at(clock);
        let were_set_back = explained.saturating_add(FAR) < found.1;
        let dated = dated.filter(|it| {
            were_set_back || *it <= reached.max(clock).saturating_add(LONGEST_ABSENCE)
        });
        let least = reached.max(dated.max().unwrap_or(0));
        let time = self.carry(clock, control.lead, least, taps_time, context.now.uptime);
        let is_stored = stored.abs_diff(time) < LEAST_LEAD;
        if !is_stored && context.settled && taps_time.is_some() {
            context.propose(&Command::Lead(Lead { time, clock }));
            context.settled = false;
        }
        let slewed = self.slew(least..time, taps, context.now.uptime);
        let is_agreed = self.most_are_near(clock, context.now.uptime);
        if (is_agreed || self.trust.has_decided)
            && context.settled
            && let Some(verdict) = self.trust.news(&control.clocks, clock)
        {
            context.propose(&Command::Clocks(verdict));
        }
        let is_in_doubt = self
            .doubts(slewed.is_none() && may_balk(control, taps, time, context), context.now.uptime);
        let taps = self.creep(slewed.unwrap_or(time), taps, context.now.uptime).max(reached);
        let keeps_pace = self.steady.is_some();
        Some(ClusterTime { keepers: time, taps, is_in_doubt, wall: clock, keeps_pace, is_agreed })
    }

    fn doubts(&mut self, has_reason: bool, now: Duration) -> bool {
        self.doubted_since = has_reason.then(|| self.doubted_since.unwrap_or(now));
        self.doubted_since.is_some_and(|since| now - since < TAPS_RETURN_WITHIN)
    }

    /// Takes the time in which a tap is missed out of both corrections.
    fn keep_pace(&mut self, until: Option<Duration>, now: Duration) {
        let steady = self.steady.take();
        let passed = steady.as_ref().map_or(Duration::ZERO, |it| now - it.start);
        let corrections = [&mut self.led_from, &mut self.slewed_from, &mut self.crept_from];
        for (since, from) in corrections.into_iter().flatten() {
            (*since, *from) = (*since + passed, carried(*from, passed));
        }
        self.steady =
            until.max(steady.map(|it| it.end)).map(|end| now..end).filter(|it| !it.is_empty());
    }

    fn most_are_near(&self, time: Time, now: Duration) -> bool {
        let newest = self.readings.values().filter_map(VecDeque::back);
        2 * newest.filter(|it| it.earliest(now).abs_diff(time) < SECOND).count()
            > self.readings.len()
    }

    /// A leap would part tries from their answers, so taps that balk at one run a little faster
    /// instead. They must stay in step, so that ends once any has gone ahead.
    fn slew(&mut self, span: Range<Time>, taps: &Taps, now: Duration) -> Option<Time> {
        let balked_at = taps.all_balk(now).then(|| taps.present_time(now)).flatten();
        let (since, from) = balked_at.map(|time| (now, time)).or(self.slewed_from.take())?;
        let elapsed = (now - since).as_nanos() as Time;
        let time = from.saturating_add(elapsed + elapsed / LEAD_SHRINKS);
        let furthest = taps.present_time(now).unwrap_or(0).max(span.start);
        let may_last = self.steady.is_some() || span.end.saturating_sub(time) <= LONGEST_SLEWED;
        let goes_on = may_last && time < span.end && furthest < time.saturating_add(LEAST_LEAD);
        self.slewed_from = goes_on.then_some((since, from));
        goes_on.then_some(time)
    }

    /// Taps that are all ahead are led back together. Left to itself, one would step back while
    /// another, a little further ahead, still waited to see whether the jump lasts.
    fn creep(&mut self, time: Time, taps: &Taps, now: Duration) -> Time {
        let are_ahead = taps.present_times(now).min() > Some(time.saturating_add(NEAR));
        let start = are_ahead.then_some((now, time));
        let Some((since, from)) = self.crept_from.or(start) else { return time };
        let crept = (now - since).saturating_sub(SLEW_AFTER) / TAPS_CREEP;
        let counted = carried(from, now - since - crept);
        // A report can be old, so the first does not settle where they are.
        let furthest = taps.present_time(now).filter(|_| crept.is_zero());
        let led = counted.max(furthest.unwrap_or(0)).min(time.saturating_add(MOST_AHEAD));
        self.crept_from =
            (led > time).then(|| (since, from.saturating_add(led).saturating_sub(counted)));
        led.max(time)
    }

    /// A clock that is put right must not carry the lead with it, so a leader goes by its uptime.
    /// For the time before it led, clocks cannot tell a correction from an outage. So the lead that
    /// it found counts only as far as a tap has counted too.
    fn carry(
        &mut self,
        clock: Time,
        stored: Lead,
        reached: Time,
        taps_time: Option<Time>,
        now: Duration,
    ) -> Time {
        let most = self.inherited.get_or_insert(stored).time_at(clock);
        let (since, from) = *self.led_from.get_or_insert((now, most.min(reached)));
        let time = clock.max(slowed(from, (now - since).as_nanos() as Time));
        let Some(counted) = taps_time else { return time };
        let least = counted.min(most).max(reached);
        if least >= time.saturating_add(LEAST_LEAD) {
            self.met_taps_by = 0;
            return self.led_from.insert((now, least)).1;
        }
        // A lead is stored only roughly. Each tap would make up for the rest at a time of its own.
        let rest = counted.min(most.saturating_add(LEAST_LEAD)).max(reached).saturating_sub(time);
        let has_lead = time.max(most) > clock.saturating_add(2 * OWN_CLOCK_WITHIN);
        if has_lead && rest > NEAR / 2 && self.met_taps_by < LEAST_LEAD {
            self.met_taps_by += rest;
            return self.led_from.insert((now, time + rest)).1;
        }
        time
    }

    fn median(
        &mut self,
        control: &Control,
        taps: &Taps,
        now: Now,
        since: Duration,
    ) -> Option<Time> {
        let bounds = |(keeper, readings): (&KeeperId, &VecDeque<Reading>)| {
            let earliest = readings.iter().map(|it| it.earliest(now.uptime)).max()?;
            let latest = readings.iter().filter_map(|it| it.latest(now.uptime)).min()?;
            Some((earliest, latest.max(earliest), *keeper))
        };
        let mut all = Vec::from_iter(self.readings.iter().filter_map(bounds));
        all.sort_unstable();
        let (times, mut latest): (Vec<_>, Vec<_>) = all.iter().map(|it| (it.0, it.1)).unzip();
        let keepers = control.map.keepers.len() - control.retired.len();
        let majority = keepers.min(control.map.shape.replicas.into()) / 2 + 1;
        let needed = if now.uptime - since < ALL_HEARD_WITHIN { keepers } else { majority };
        if times.len() < needed.max(1) {
            return None;
        }
        let trusted = self.trusted_middle(control, &all);
        let middle = trusted.unwrap_or_else(|| middle_of(&times, || taps.present_time(now.uptime)));
        let (median, latest) = (times[middle], *latest.select_nth_unstable(middle).1);
        // Readings that were held up, as by a slow disk, are no evidence against its own clock.
        let off_by = now.wall.abs_diff(now.wall.clamp(median, latest));
        let (time, latest) =
            if off_by < OWN_CLOCK_WITHIN { (now.wall, now.wall) } else { (median, latest) };
        let offset = |&(least, most, keeper): &Bounds| {
            (keeper, least.saturating_sub(latest).wrapping_sub(time.saturating_sub(most)) as i64)
        };
        self.trust.offsets.extend(all.iter().map(offset));
        self.trust.has_decided = trusted.is_some();
        Some(time)
    }

    /// If the two halves disagree, the middle one of the half that has more credit.
    fn trusted_middle(&self, control: &Control, sorted: &[Bounds]) -> Option<usize> {
        let (earlier, later) = ((sorted.len() - 1) / 2, sorted.len() / 2);
        (sorted[later].0 >= sorted[earlier].1.saturating_add(WRONG_FROM)).then_some(())?;
        let gap = i64::try_from(sorted[later].0 - sorted[earlier].1).ok()?;
        let [slow, fast] =
            [(&sorted[..later], -gap), (&sorted[later..], gap)].map(|(half, ahead)| {
                let credit = |it: &Bounds| self.trust.credit(&control.clocks, it.2, it.1, ahead);
                half.iter().map(credit).sum::<i32>()
            });
        (slow != fast).then_some(if slow > fast { earlier } else { later })
    }
}

/// Of two that disagree, the one that the taps have been following. If in doubt, the earlier: packet
/// time can leap forward, but only creep back.
fn middle_of(sorted: &[Time], counted: impl FnOnce() -> Option<Time>) -> usize {
    let (earlier, later) = ((sorted.len() - 1) / 2, sorted.len() / 2);
    let follows_later = |counted: Time| {
        counted.abs_diff(sorted[later]) < counted.abs_diff(sorted[earlier]).min(FAR)
    };
    let disagree = sorted[later] - sorted[earlier] >= OWN_CLOCK_WITHIN;
    if disagree && counted().is_some_and(follows_later) { later } else { earlier }
}

fn carried(time: Time, elapsed: Duration) -> Time {
    time.saturating_add(elapsed.as_nanos() as Time)
}

/// The times to which taps have counted across the outage before this leader. A source that has
/// gone on since has nothing to add.
fn witnessed(
    control: &Control,
    taps: &Taps,
    (found_at, found): (Duration, Time),
    clock: Time,
    now: Duration,
) -> impl Iterator<Item = Time> {
    let standing = control.progress.iter().filter(move |(_, it)| it.observed() <= found + FAR);
    standing.filter_map(move |(id, progress)| {
        let counted = taps.of(&control.map.sources[id].name).counted_since(
            found,
            progress,
            clock.saturating_add(LEAST_LEAD),
        )?;
        // While the cluster ran without it, it may have counted faster than the others.
        let apart = found.saturating_sub(progress.observed()) + (now - found_at).as_nanos() as Time;
        Some(counted.saturating_sub(apart / LEAD_SHRINKS))
    })
}

/// Whether this time would be a leap for the open taps, or may be since none has been heard.
fn may_balk(control: &Control, taps: &Taps, time: Time, context: &Context) -> bool {
    let now = context.now.uptime;
    match taps.present_time(now) {
        Some(counted) => time > counted.saturating_add_signed(LONGEST_STEP),
        None => control.map.sources.iter().any(|(id, info)| {
            info.live
                && control.progress[id].standing == Standing::Open
                && !taps.of(&info.name).is_recent(now)
        }),
    }
}

/// Until when time must keep its pace. A new leader cannot tell at first which taps it will hear.
fn steady_until(
    control: &Control,
    taps: &Taps,
    reached: Time,
    context: &Context,
) -> Option<Duration> {
    if misses_a_tap(control, taps, reached, context) {
        return Some(context.now.uptime + SLEW_AFTER + READINGS_LAST);
    }
    let mut live = control.map.sources.iter().filter(|(_, info)| info.live && !info.abandoned);
    let overdue_at = context.since + OVERDUE_AFTER + Duration::from_nanos(1);
    let awaits_one = context.now.uptime < overdue_at
        && live.any(|(id, info)| !taps.of(&info.name).have_all_spoken(&control.progress[id]));
    awaits_one.then_some(overdue_at)
}

/// Whether an ingress that is still expected back may be dating frames unheard.
fn misses_a_tap(control: &Control, taps: &Taps, reached: Time, context: &Context) -> bool {
    let mut live = control.map.sources.iter().filter(|(_, info)| info.live && !info.abandoned);
    let is_one_expected = control.progress.keys().any(|&source| control.is_expected(source));
    is_one_expected
        || live.any(|(id, info)| {
            let (progress, ingresses) = (&control.progress[id], taps.of(&info.name));
            let is_missed = |silence: Duration| {
                silence > OVERDUE_AFTER
                    && (silence < Duration::from_nanos(LONGEST_ABSENCE)
                        || ingresses.are_away(progress, context.now.uptime))
            };
            match progress.standing {
                Standing::LeftBehind => {
                    reached.saturating_sub(progress.observed()) < LONGEST_ABSENCE
                }
                _ => ingresses.silences(progress, context.since, context.now.uptime).any(is_missed),
            }
        })
}

fn reached(control: &Control) -> Time {
    let live = control.progress.iter().filter(|(id, _)| control.map.sources[id].live);
    // When the last source ends, the horizon goes on for a second.
    let horizon = control.horizon.saturating_sub(SECOND + 1);
    live.map(|(_, progress)| progress.observed()).fold(horizon, Time::max)
}

impl Lead {
    /// If the clocks have not been set since.
    fn time_at(self, clock: Time) -> Time {
        clock.max(slowed(self.time, clock.saturating_sub(self.clock)))
    }
}

fn slowed(from: Time, elapsed: Time) -> Time {
    from.saturating_add(elapsed - elapsed / LEAD_SHRINKS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::map::{Charter, Shape};

    const DAY: Time = 86_400 * SECOND;
    const REACHED: Time = 100 * DAY;
    const LEAD: Lead = Lead { time: REACHED, clock: REACHED - DAY };

    /// In seconds since `REACHED`, with the clocks so far behind and a tap that has counted so far.
    fn time(leader: &mut ClusterClock, now_s: u64, behind: Time, counted_s: u64) -> u64 {
        let (clock, counted) = (REACHED + now_s * SECOND - behind, REACHED + counted_s * SECOND);
        let time = leader.carry(clock, LEAD, REACHED, Some(counted), Duration::from_secs(now_s));
        (time - REACHED) / SECOND
    }

    #[test]
    fn a_lead_does_not_grow_when_slow_clocks_are_put_right() {
        let leader = &mut ClusterClock::default();
        assert_eq!(time(leader, 25, DAY, 25), 24);
        assert_eq!(time(leader, 50, DAY / 2, 48), 48);
        assert_eq!(time(leader, 75, 0, 72), 75);
        for behind in [0, 100 * SECOND, DAY / 2] {
            assert_eq!(time(&mut ClusterClock::default(), 75, behind, 75), 75, "a later leader");
        }
    }

    #[test]
    fn a_reading_that_was_held_up_does_not_set_time_back_but_a_prompt_one_does() {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), Default::default());
        let control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        let now = Now { uptime: ms(2_000), wall: REACHED };
        let times = [None, Some(1_500), Some(1_990)].map(|answered_ms| {
            let mut leader = ClusterClock::default();
            leader.hear(1, REACHED - 9 * SECOND, None, ms(1_400));
            leader.hear(1, REACHED - SECOND / 2, answered_ms.map(ms), now.uptime);
            leader.median(&control, &Taps::default(), now, Duration::ZERO)
        });
        assert_eq!(times, [None, Some(REACHED), Some(REACHED - SECOND / 2)]);
    }

    #[test]
    fn a_lead_outlasts_a_long_outage_and_no_tap_adds_to_it() {
        let outage_s = 250_000;
        for counted_s in [outage_s, 2 * outage_s] {
            assert_eq!(time(&mut ClusterClock::default(), outage_s, DAY, counted_s), 240_000);
        }
    }
}
