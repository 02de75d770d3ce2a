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
use crate::timers::{LONG_TURN, STALLED_AFTER};

/// With less of a core than this, it is the machine that stalls.
pub(super) const LEAST_CORES: f32 = 0.1;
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
    last_beat: Option<(Heartbeat, Arc<Map>)>,
    /// The first look since that.
    silent_since: Option<Duration>,
    /// The uptime and the processor time at the last look.
    looked: (Duration, Duration),
    beats: u64,
}

impl Watchdog {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn begin(&self, shard: ShardId, now: Duration) {
        self.state().running.push((shard, now));
    }

    pub fn end(&self, shard: ShardId, now: Duration) {
        let State { running, spent, .. } = &mut *self.state();
        spent.resize(spent.len().max(usize::from(shard) + 1), Duration::ZERO);
        for (_, since) in running.extract_if(.., |(running, _)| *running == shard) {
            spent[usize::from(shard)] += now.saturating_sub(since);
        }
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
        let (then, cpu_then) = std::mem::replace(&mut state.looked, (now, cpu));
        let is_working = cpu - cpu_then >= (now - then).mul_f32(LEAST_CORES);
        let is_long = *state.silent_since.get_or_insert(now) + LONG_TURN <= now;
        if let Some(&(shard, since)) = state.running.first().filter(|_| is_working) {
            let stalled = (since + STALLED_AFTER <= now).then_some(shard);
            if stalled.is_some() || is_long {
                state.repeat_beat(stalled, out);
            }
        }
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
