//! The cluster's time, which live taps follow. No one clock decides it, and it ignores a short jump.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::Control;
use crate::actor::Now;
use crate::group::state_machine::Context;
use crate::message::control::Command;
use crate::message::map::KeeperId;
use crate::message::tap::{Lead, MOST_AHEAD};
use crate::message::tuning::ms;

/// A reading is old when it arrives, so the latest time among recent ones is nearest the truth.
const READINGS_LAST: Duration = ms(2_000);
/// A keeper's first reading may have waited for the election.
const LEAST_READINGS: usize = 2;
/// How long a new leader waits for all keepers before a majority will do.
const ALL_HEARD_WITHIN: Duration = ms(1_200);
/// This near the median, the leader's own clock is the better one, since it needs no message.
const OWN_CLOCK_WITHIN: Time = SECOND / 4;
/// A lead over the clocks shrinks by one part in this many. Taps can slow down by more.
const LEAD_SHRINKS: Time = 25;
/// A lead under this passes by itself. So no live source can start one.
const LEAST_LEAD: Time = MOST_AHEAD + SECOND / 10;

#[derive(Clone, Copy)]
pub(super) struct ClusterTime {
    /// What no live source can move, and so what journals hold them to.
    pub keepers: Time,
    /// What taps follow. It is never before a time that they have reached.
    pub taps: Time,
}

#[derive(Default)]
pub(super) struct ClusterClock {
    /// When each keeper's recent readings came, and what they said.
    readings: BTreeMap<KeeperId, VecDeque<(Duration, Time)>>,
    /// An uptime of this leader's, and the packet time then, if that was ahead of the clocks.
    led_from: Option<(Duration, Time)>,
}

impl ClusterClock {
    pub fn hear(&mut self, keeper: KeeperId, time: Time, now: Duration) {
        let readings = self.readings.entry(keeper).or_default();
        readings.push_back((now, time));
        while readings.len() > LEAST_READINGS && now - readings[0].0 > READINGS_LAST {
            readings.pop_front();
        }
    }

    /// `None` until this leader has heard enough keepers. Packet time never goes back, so where it
    /// has run ahead of their clocks, taps go on from there, a little slower.
    pub fn read(
        &mut self,
        control: &Control,
        has_no_taps: bool,
        context: &mut Context,
    ) -> Option<ClusterTime> {
        let (clock, reached) =
            (self.median(control, context.now, context.since)?, reached(control));
        let stored = control.lead.time_at(clock);
        let mut time = self.carry(clock, stored, reached, context.now.uptime);
        if reached >= time.saturating_add(LEAST_LEAD) && !has_no_taps {
            (self.led_from, time) = (Some((context.now.uptime, reached)), reached);
        }
        if stored.abs_diff(time) >= LEAST_LEAD && context.settled {
            context.propose(&Command::Lead(Lead { time, clock }));
            context.settled = false;
        }
        Some(ClusterTime { keepers: time, taps: time.max(reached) })
    }

    /// A clock that is put right must not carry the lead with it, so a leader goes by its uptime.
    /// It takes the stored lead over only while the clocks are still behind packet time.
    fn carry(&mut self, clock: Time, stored: Time, reached: Time, now: Duration) -> Time {
        let inherited = if clock < reached { stored } else { 0 };
        let (since, from) = *self.led_from.get_or_insert((now, inherited));
        clock.max(slowed(from, (now - since).as_nanos() as Time))
    }

    fn median(&self, control: &Control, now: Now, since: Duration) -> Option<Time> {
        let carried = |&(at, time): &(Duration, Time)| {
            time.saturating_add((now.uptime - at).as_nanos() as Time)
        };
        let heard = self.readings.values().filter(|readings| readings.len() >= LEAST_READINGS);
        let mut times: Vec<_> = heard.filter_map(|all| all.iter().map(carried).max()).collect();
        let keepers = control.map.keepers.len() - control.retired.len();
        let majority = keepers.min(control.map.shape.replicas.into()) / 2 + 1;
        let needed = if now.uptime - since < ALL_HEARD_WITHIN { keepers } else { majority };
        if times.len() < needed.max(1) {
            return None;
        }
        // Of two, the earlier: packet time can leap forward, but only creep back.
        let middle = (times.len() - 1) / 2;
        let median = *times.select_nth_unstable(middle).1;
        Some(if median.abs_diff(now.wall) < OWN_CLOCK_WITHIN { now.wall } else { median })
    }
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

    const DAY: Time = 86_400 * SECOND;
    const REACHED: Time = 100 * DAY;
    const LEAD: Lead = Lead { time: REACHED, clock: REACHED - DAY };

    fn ahead(leader: &mut ClusterClock, after_s: u64, behind: Time) -> Time {
        let clock = REACHED + after_s * SECOND - behind;
        leader.carry(clock, LEAD.time_at(clock), REACHED, Duration::from_secs(after_s)) - REACHED
    }

    #[test]
    fn a_lead_does_not_grow_when_slow_clocks_are_put_right() {
        let leader = &mut ClusterClock::default();
        assert_eq!(ahead(leader, 25, DAY), 24 * SECOND, "an election keeps the lead");
        assert_eq!(ahead(leader, 50, DAY / 2), 48 * SECOND);
        assert_eq!(ahead(leader, 75, 0), 75 * SECOND);
        assert_eq!(ahead(&mut ClusterClock::default(), 75, 0), 75 * SECOND, "a later leader");
    }
}
