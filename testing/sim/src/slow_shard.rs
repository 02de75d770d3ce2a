//! A worker node whose packets can cost time, and that one shard can hold up for seconds while its
//! watchdog's thread goes on.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::{Actor, Input, Now, Outbox, Port, Vitals, Watchdog, WorkerNode};

use crate::world::{Program, SimulatedRunners};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// What a node seems to use, which is little, since that must decide nothing.
const CORES: f64 = 0.03;

/// It follows the shard to any node.
#[derive(Clone, Copy, Default)]
pub struct SlowShard {
    pub shard: u16,
    /// What it adds to each turn.
    pub turn: Duration,
    pub until: Duration,
}

/// A time in which the workers can take only a share of the traffic.
#[derive(Clone, Debug, Default)]
pub struct Overload {
    pub span: Range<Duration>,
    pub packet_cost: Duration,
    /// A flow that stays open costs as much as so many packets more.
    pub flow_packets: u32,
    /// The traffic is so many times what they can take.
    #[cfg_attr(not(test), expect(dead_code, reason = "a seed's story shows it"))]
    pub factor: f64,
}

thread_local! {
    static PACKET_COST: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static FLOW_PACKETS: Cell<u32> = const { Cell::new(0) };
    /// What the present turn's packets have cost.
    static BILL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The most of them that one shard had, and that shard. The turn's time is put down to it.
    static BUSIEST: Cell<(u64, u16)> = const { Cell::new((0, 0)) };
}

pub fn bill_packets(shard: u16, packets: u64, new_flows: u64) {
    let packets = packets + new_flows * u64::from(FLOW_PACKETS.get());
    BILL.set(billed() + PACKET_COST.get() * packets as u32);
    BUSIEST.set(BUSIEST.get().max((packets, shard)));
}

pub fn billed() -> Duration {
    BILL.get()
}

pub struct WatchedWorker {
    node: WorkerNode,
    runners: SimulatedRunners,
    watchdog: Watchdog,
    fault: Arc<Mutex<SlowShard>>,
    peak_state_bytes: Arc<Mutex<u64>>,
    overload: Overload,
    slowdown: Arc<Mutex<u32>>,
    started: Duration,
    /// The shard that holds it up, and until what uptime.
    stall: Option<(u16, Duration)>,
    look_at: Duration,
    unread: Vec<Input>,
}

impl WatchedWorker {
    pub fn new(
        (node, runners): (WorkerNode, SimulatedRunners),
        fault: Arc<Mutex<SlowShard>>,
        peak_state_bytes: Arc<Mutex<u64>>,
        (overload, slowdown): (Overload, Arc<Mutex<u32>>),
        started: Duration,
    ) -> Self {
        Self {
            watchdog: node.watchdog(),
            node,
            runners,
            fault,
            peak_state_bytes,
            overload,
            slowdown,
            started,
            stall: None,
            look_at: Duration::ZERO,
            unread: Vec::new(),
        }
    }

    fn drive_shards(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Some((shard, _)) = self.stall.take_if(|(_, until)| *until <= now.uptime) {
            self.watchdog.end(shard, now.uptime);
        }
        if self.stall.is_none() {
            self.unread.drain(..).for_each(|input| self.node.handle(now, input, out));
            let time = self.started + now.uptime;
            let cost = self.overload.packet_cost * (1 + *self.slowdown.lock());
            PACKET_COST.set(cost * self.overload.span.contains(&time).into());
            FLOW_PACKETS.set(self.overload.flow_packets);
            let due = self.node.drive(now, out);
            if let Some(Vitals::Worker(vitals)) = self.node.vitals() {
                let mut peak = self.peak_state_bytes.lock();
                *peak = vitals.state_bytes.max(*peak);
            }
            let (_, busiest) = BUSIEST.take();
            let (shard, turn, until) = match (BILL.take(), *self.fault.lock()) {
                (Duration::ZERO, SlowShard { shard, turn, until }) => (shard, turn, until),
                (cost, _) => (busiest, cost, self.overload.span.end),
            };
            let left = until.saturating_sub(time);
            if left.is_zero() || !self.node.has_loaded(shard) {
                return due;
            }
            self.watchdog.begin(shard, now.uptime);
            self.stall = Some((shard, now.uptime + turn.min(left)));
        }
        self.stall.map_or(self.look_at, |(_, until)| until.min(self.look_at))
    }
}

impl Actor for WatchedWorker {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        match &input {
            Input::Message { message, .. } if message.to == Port::Runners => {
                self.runners.handle(now, input, out)
            }
            _ => self.unread.push(input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if self.look_at <= now.uptime {
            self.watchdog.look(now.uptime, now.uptime.mul_f64(CORES), out);
            self.look_at = now.uptime + LOOK_EVERY;
        }
        let resumes = self.runners.alone_until();
        let due = if now.uptime < resumes { resumes } else { self.drive_shards(now, out) };
        due.min(self.runners.drive(now, out))
    }
}

impl Program for WatchedWorker {
    fn has_exited(&self) -> bool {
        self.node.may_stop()
    }
}
