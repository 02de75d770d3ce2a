//! Times the work on each shard, and speaks for a node that is held up in one. Such a node would
//! otherwise be taken for dead, and the shard would go on to stall one node after another. These
//! heartbeats have no load, by which control knows a node that spins.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::actor::{Outbox, Peer};
use crate::message::control::Query;
use crate::message::map::{GroupId, Map, ShardId};
use crate::message::watch::{Heartbeat, Watch, Watcher};
use crate::message::wire::{self, CallId, Kind, Port, Verb};
use crate::timers::{LONG_TURN, STALLED_AFTER, STOPPED_FROM};

/// With less than this share of the processor time that it has been getting, it is the machine that stalls.
const LEAST_OF_USUAL: f32 = 0.1;
/// A shard that takes this share of the time is what its node waits for.
const SLOW_SHARE: f32 = 0.75;

/// Its clones share one state, so that another thread can [`look`](Self::look).
#[derive(Clone, Default)]
pub struct Watchdog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The shards that are being worked on, and since when, oldest first.
    running: Vec<(ShardId, Duration)>,
    /// By shard, since the last measurement.
    spent: Vec<Duration>,
    /// When work on a shard last began.
    began_at: Duration,
    last_beat: Option<(Heartbeat, Arc<Map>)>,
    /// The first look since that.
    silent_since: Option<Duration>,
    /// The uptime and the processor time at the last look.
    looked: Option<(Duration, Duration)>,
    /// The cores that the process had between the last two looks at which no shard held it up, up to one.
    usual_cores: f32,
    /// The last look that found the machine stalled.
    stalled_at: Duration,
    beats: u64,
}

impl Watchdog {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn begin(&self, shard: ShardId, now: Duration) {
        let state = &mut *self.state();
        state.running.push((shard, now));
        state.began_at = now;
    }

    pub fn end(&self, shard: ShardId, now: Duration) {
        let State { running, spent, .. } = &mut *self.state();
        spent.resize(spent.len().max(usize::from(shard) + 1), Duration::ZERO);
        for (_, since) in running.extract_if(.., |(running, _)| *running == shard) {
            spent[usize::from(shard)] += now.saturating_sub(since);
        }
    }

    /// Whether any shard has been run, saved or loaded since then.
    pub(super) fn has_worked_since(&self, since: Duration) -> bool {
        self.state().began_at >= since
    }

    /// On all shards, since the last measurement.
    pub(super) fn spent(&self) -> Duration {
        self.state().spent.iter().sum()
    }

    /// The shard that has taken most of the time since the last call, if one has.
    pub(super) fn take_slow_shard(&self, elapsed: Duration) -> Option<ShardId> {
        let mut state = self.state();
        let slowest = state.spent.drain(..).zip(0..=ShardId::MAX).max();
        slowest.filter(|(spent, _)| *spent >= elapsed.mul_f32(SLOW_SHARE)).map(|(_, shard)| shard)
    }

    pub(super) fn remember(&self, beat: Heartbeat, map: Arc<Map>) {
        let state = &mut *self.state();
        (state.last_beat, state.silent_since) = (Some((beat, map)), None);
    }

    /// Repeats the node's last heartbeat if its shards hold it up.
    pub fn look(&self, now: Duration, cpu: Duration, out: &mut dyn Outbox) {
        let state = &mut *self.state();
        let (then, cpu_then) = state.looked.replace((now, cpu)).unwrap_or_default();
        let (gap, used) = (now.saturating_sub(then), cpu.saturating_sub(cpu_then));
        let is_long = *state.silent_since.get_or_insert(now) + LONG_TURN <= now;
        let running = state.running.first().copied();
        let stalled = running.filter(|(_, since)| *since + STALLED_AFTER <= now).map(|it| it.0);
        let is_at_work = running.is_some() || state.began_at > then;
        let is_held_up = stalled.is_some() || is_long && is_at_work;
        let is_starved = used < gap.mul_f32(LEAST_OF_USUAL * state.usual_cores);
        if gap >= STOPPED_FROM || is_held_up && is_starved {
            state.stalled_at = now;
        } else if is_held_up {
            state.repeat_beat(stalled, out);
        } else {
            state.usual_cores = used.div_duration_f32(gap).min(1.0);
        }
    }

    /// Whether the machine, and not the node's work, has held it up since then.
    pub(super) fn has_stalled_since(&self, since: Duration, now: Duration) -> bool {
        let state = self.state();
        state.stalled_at > since || state.looked.is_some_and(|(at, _)| at + STOPPED_FROM <= now)
    }

    pub(super) fn repeat_beat(&self, out: &mut dyn Outbox) {
        self.state().repeat_beat(None, out);
    }
}

impl State {
    /// It goes to all of control's members, and nobody waits for the answer.
    fn repeat_beat(&mut self, stalled: Option<ShardId>, out: &mut dyn Outbox) {
        let Self { last_beat: Some((beat, map)), beats, .. } = self else { return };
        *beats += 1;
        let slow_shard = stalled.or(beat.slow_shard);
        let beat = Heartbeat { slow_shard, released: Vec::new(), ..beat.clone() };
        let number = beat.id.wrapping_add(*beats);
        let call = CallId::single(Port::Node, number);
        let watch = Watch {
            who: Watcher::Worker(beat),
            map_version: Some(map.moment()),
            seen: 0,
            prepared: None,
        };
        let (to, body) = (Port::Group(GroupId::Control), wire::pack(&Query::Watch(watch)));
        for keeper in map.holders(GroupId::Control) {
            let frame = wire::frame(to, Kind::Request(Verb::Query, call), [body.clone()]);
            out.send(Peer::Keeper(keeper.clone()), frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::map::{Charter, KeeperInfo, Shape};
    use crate::message::tuning::ms;

    fn map() -> Arc<Map> {
        let founders = vec![KeeperInfo { name: "k".into(), address: "k".into() }];
        let (shape, rules) = (Shape::smallest(), Default::default());
        Map::founding(&Charter { id: 0, shape, founders, rules, workers: None }).into()
    }

    #[test]
    fn it_speaks_through_a_long_turn_of_quick_shards() {
        let watchdog = Watchdog::default();
        let beats = [0, 1, 2, 3, 4, 5].map(|shard| {
            let (now, mut sent) = (ms(320) * u32::from(shard), 0);
            if shard % 4 == 0 {
                watchdog.remember(Heartbeat::default(), map());
            }
            watchdog.begin(shard, now);
            watchdog.look(now, now, &mut sent);
            watchdog.end(shard, now);
            sent
        });
        assert_eq!(beats, [0, 0, 1, 1, 0, 0]);
    }

    /// The beats that it sends in three looks so far apart, while a shard holds up a node that has had
    /// these cores, and whether it blames the machine.
    fn held_up(apart_ms: u64, cores_before: f32, cores: f32) -> (u32, bool) {
        let (watchdog, mut sent) = (Watchdog::default(), 0);
        watchdog.remember(Heartbeat::default(), map());
        let (began, cpu_before) = (ms(320), ms(320).mul_f32(cores_before));
        watchdog.look(began, cpu_before, &mut sent);
        watchdog.begin(3, began);
        let since = [1, 2, 3].map(|nth| ms(apart_ms * nth));
        for it in since {
            watchdog.look(began + it, cpu_before + it.mul_f32(cores), &mut sent);
        }
        (sent as u32, watchdog.has_stalled_since(began, began + since[2]))
    }

    #[test]
    fn a_node_that_needs_little_of_a_core_is_not_taken_for_stalled() {
        assert_eq!([held_up(320, 0.06, 0.03), held_up(320, 7.0, 0.5)], [(3, false); 2]);
    }

    #[test]
    fn one_that_is_stopped_at_times_or_gets_far_less_than_before_is() {
        assert_eq!([held_up(600, 0.01, 0.5), held_up(320, 0.6, 0.03)], [(0, true); 2]);
    }

    #[test]
    fn it_speaks_while_one_shard_takes_long_and_the_process_runs() {
        let watchdog = Watchdog::default();
        watchdog.remember(Heartbeat::default(), map());
        let beats = |now, cpu| {
            let mut sent = 0;
            watchdog.look(ms(now), ms(cpu), &mut sent);
            sent
        };
        watchdog.begin(3, ms(0));
        assert_eq!([beats(200, 200), beats(400, 400), beats(600, 405)], [0, 1, 0]);
        watchdog.end(3, ms(700));
        assert_eq!(beats(800, 600), 0);
        assert_eq!(
            [800, 800].map(|elapsed| watchdog.take_slow_shard(ms(elapsed))),
            [Some(3), None]
        );
    }
}
