//! A worker node that one shard can hold up for seconds, while its watchdog's thread goes on.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::{Actor, Input, Now, Outbox, Watchdog, WorkerNode};

use crate::world::Program;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// It follows the shard to any node.
#[derive(Clone, Copy, Default)]
pub struct SlowShard {
    pub shard: u16,
    /// What it adds to each turn.
    pub turn: Duration,
    pub until: Duration,
}

pub struct WatchedWorker {
    node: WorkerNode,
    watchdog: Watchdog,
    fault: Arc<Mutex<SlowShard>>,
    started: Duration,
    /// The shard that holds it up, and until what uptime.
    stall: Option<(u16, Duration)>,
    look_at: Duration,
    unread: Vec<Input>,
}

impl WatchedWorker {
    pub fn new(node: WorkerNode, fault: Arc<Mutex<SlowShard>>, started: Duration) -> Self {
        Self {
            watchdog: node.watchdog(),
            node,
            fault,
            started,
            stall: None,
            look_at: Duration::ZERO,
            unread: Vec::new(),
        }
    }
}

impl Actor for WatchedWorker {
    fn handle(&mut self, _: Now, input: Input, _: &mut dyn Outbox) {
        self.unread.push(input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Some((shard, _)) = self.stall.take_if(|(_, until)| *until <= now.uptime) {
            self.watchdog.end(shard, now.uptime);
        }
        if self.stall.is_none() {
            self.unread.drain(..).for_each(|input| self.node.handle(now, input, out));
            let due = self.node.drive(now, out);
            let SlowShard { shard, turn, until } = *self.fault.lock();
            let left = until.saturating_sub(self.started + now.uptime);
            if left.is_zero() || !self.node.has_loaded(shard) {
                return due;
            }
            self.watchdog.begin(shard, now.uptime);
            (self.stall, self.look_at) = (Some((shard, now.uptime + turn.min(left))), now.uptime);
        }
        if self.look_at <= now.uptime {
            self.watchdog.look(now.uptime, now.uptime, out);
            self.look_at = now.uptime + LOOK_EVERY;
        }
        self.stall.map_or(self.look_at, |(_, until)| until.min(self.look_at))
    }
}

impl Program for WatchedWorker {
    fn has_exited(&self) -> bool {
        self.node.may_stop()
    }
}
