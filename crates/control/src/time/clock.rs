//! The time on which the keepers' clocks agree. No one clock decides it, and it ignores a short jump.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::clock_trust::Trust;
use super::packet_time::{PacketTime, reached};
use super::taps::Taps;
use crate::Control;
use crate::actor::Now;
use crate::group::state_machine::Context;
use crate::message::control::Command;
use crate::message::map::KeeperId;
use crate::message::tap::{FAR, NEAR};
use crate::message::timers::{OWN_CLOCK_WITHIN, POLL_ANSWERED, READING_LASTS};
use crate::time::timers::WRONG_FROM;
use crate::timers::INFORMED_AFTER;

/// So many are kept however old, so that one stall leaves an earlier reading.
const LEAST_READINGS: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct ClusterTime {
    /// What no live source can move, and so what journals hold them to.
    pub keepers: Time,
    /// What taps follow. It is never before a time that they have reached.
    pub taps: Time,
    /// It has yet to be held against what the taps have counted, so none may go by it.
    pub is_in_doubt: bool,
    /// The keepers' clocks alone, however far packet time is from them.
    pub wall: Time,
    /// Whether most of the clocks that have been heard are near that.
    pub is_agreed: bool,
    /// See [`TimeReading::blur`](crate::message::tap::TimeReading::blur).
    pub blur: Time,
}

/// What a keeper's or tap's clock said, at some moment between two uptimes of this leader's.
pub(crate) struct Reading {
    time: Time,
    /// When its watch before was answered, if that is known to have been by this leader.
    taken_after: Option<Duration>,
    pub came_at: Duration,
}

impl Reading {
    pub fn new(time: Time, taken_after: Option<Duration>, came_at: Duration) -> Self {
        Self { time, taken_after, came_at }
    }

    pub fn earliest(&self, now: Duration) -> Time {
        carried(self.time, now - self.came_at)
    }

    pub fn latest(&self, now: Duration) -> Option<Time> {
        Some(carried(self.time, now.saturating_sub(self.taken_after?)))
    }
}

/// The least and the most that a keeper's clock says now.
type Bounds = (Time, Time, KeeperId);

#[derive(Default)]
pub(crate) struct ClusterClock {
    pub trust: Trust,
    readings: BTreeMap<KeeperId, VecDeque<Reading>>,
    pub packet_time: PacketTime,
    /// How far that was last ahead of the clocks, while taps followed it.
    pub lead: i64,
    blur: Time,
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
        let is_overdue = readings.back().is_some_and(|it| now - it.came_at > POLL_ANSWERED);
        let known = readings.iter().filter(|_| is_overdue).map(|it| it.earliest(now));
        readings.push_back(Reading::new(known.fold(time, Time::max), taken_after, now));
        while readings.len() > LEAST_READINGS && now - readings[0].came_at > READING_LASTS {
            readings.pop_front();
        }
    }

    /// `None` until this leader has heard enough keepers.
    pub fn read(
        &mut self,
        control: &Control,
        taps: &Taps,
        context: &mut Context,
    ) -> Option<ClusterTime> {
        let clock = self.median(control, taps, context.now, context.since)?;
        let time = self.packet_time.read(control, taps, clock, context);
        let is_in_doubt = !self.packet_time.is_found();
        self.lead = if is_in_doubt { 0 } else { time.wrapping_sub(clock) as i64 };
        let is_agreed = self.most_are_near(clock, context.now.uptime);
        if (is_agreed || self.trust.has_decided)
            && context.settled
            && let Some(verdict) = self.trust.news(&control.clocks, clock)
        {
            context.propose(&Command::Clocks(verdict));
        }
        let taps = time.max(reached(control));
        Some(ClusterTime {
            keepers: time,
            taps,
            is_in_doubt,
            wall: clock,
            is_agreed,
            blur: self.blur,
        })
    }

    fn most_are_near(&self, time: Time, now: Duration) -> bool {
        let newest = self.readings.values().filter_map(VecDeque::back);
        2 * newest.filter(|it| it.earliest(now).abs_diff(time) < SECOND).count()
            > self.readings.len()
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
        let needed = if now.uptime - since < INFORMED_AFTER { keepers } else { majority };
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
        self.blur = (latest - time).min(NEAR / 2);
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

/// Of two that disagree, the one that the taps have been following. If in doubt, the earlier: a
/// lag ends once all taps are stopped, but a lead never ends at once.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::map::{Charter, Shape};
    use crate::message::tuning::ms;

    const REACHED: Time = 8_640_000 * SECOND;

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
}
