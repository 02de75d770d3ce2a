//! Processes that take turns on one thread, in virtual time.

mod hardware;
mod limits;
mod links;
mod network;
mod runners;
mod spool;
mod turns;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use seine_cluster::{Actor, Address, Input, Port};
use seine_model::{ConnectionId, Role, Time};

pub use self::hardware::{Hardware, Storage};
pub use self::limits::Limits;
pub use self::links::{LinkFault, Links, Side, up_to};
use self::network::{Connection, Delivery, Incarnation};
pub use self::runners::{RunnersPanel, SimulatedRunners};
pub use self::spool::{SpoolFolder, SpoolState};
#[cfg(test)]
pub use self::turns::slow_clock;
use self::turns::{Body, Task};
pub use self::turns::{TURN_LABEL, processor_times, whose_turn};

pub type ProcessId = usize;
/// May give a changed copy of a frame, which arrives first and keeps its sender's role.
pub type Garble = fn(Role, &[u8], &mut Rng) -> Option<Vec<u8>>;

/// A process's main actor.
pub trait Program: Actor {
    fn has_exited(&self) -> bool {
        false
    }
}

/// A process and its machine.
pub struct Process {
    pub name: Address,
    /// Where a keeper listens. It may change while the process is down.
    pub address: Address,
    pub role: Role,
    pub hardware: Option<Hardware>,
    /// The disk on which it spools a live tap.
    pub spool: Option<Arc<Mutex<SpoolState>>>,
    pub boots: u64,
    pub booted_at: Duration,
    pub paused_until: Duration,
    /// What each turn takes on a starved machine, and until when.
    pub starved: (Duration, Duration),
    /// While this lasts, its host withholds two seconds for each that it gives.
    pub stolen: std::ops::Range<Duration>,
    /// What each byte that one of its keyed partitions sends adds to that turn.
    pub store_byte_cost: Duration,
    pub wall_error_ns: i64,
    /// Without power, nothing says that its connections are gone.
    powered: bool,
    started: Duration,
    deaths: Vec<Duration>,
    tasks: BTreeMap<Port, Task>,
    dialed: BTreeMap<ProcessId, ConnectionId>,
}

enum Event {
    Wake(ProcessId, Port),
    Deliver(Delivery),
    Imitate(ProcessId, Role, Bytes),
    LateCopy(ProcessId, Bytes),
}

pub struct World {
    pub now: Duration,
    pub rng: Rng,
    pub links: Links,
    pub processes: Vec<Process>,
    /// Until then, malformed and forbidden frames come with the real ones.
    pub strangers_until: Duration,
    pub garble: Garble,
    /// Each frame of an operator's comes again, up to so much later.
    pub copies_within: Option<Duration>,
    pub turns: u64,
    /// A frame that was dropped for its size.
    pub oversized: Option<String>,
    pub limits: Limits,
    /// The true wall clock at the start.
    epoch: Time,
    connections: Vec<Connection>,
    /// When each event is due, in which order it was scheduled, and where it is in `events`.
    queue: BinaryHeap<Reverse<(u64, u32, u32)>>,
    events: Vec<Option<Event>>,
    free: Vec<u32>,
    scheduled: u32,
    fingerprint: crc32fast::Hasher,
}

impl World {
    pub fn new(rng: Rng, epoch: Time, links: Links, limits: Limits) -> Self {
        Self {
            now: Duration::ZERO,
            rng,
            links,
            processes: Vec::new(),
            strangers_until: Duration::ZERO,
            garble: |_, _, _| None,
            copies_within: None,
            turns: 0,
            oversized: None,
            limits,
            epoch,
            connections: Vec::new(),
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free: Vec::new(),
            scheduled: 0,
            fingerprint: crc32fast::Hasher::new(),
        }
    }

    pub fn add(&mut self, name: &str, role: Role) -> ProcessId {
        self.processes.push(Process {
            name: name.into(),
            address: name.into(),
            role,
            hardware: (role == Role::Keeper).then(Hardware::default),
            spool: None,
            boots: 0,
            booted_at: Duration::ZERO,
            paused_until: Duration::ZERO,
            starved: Default::default(),
            stolen: Default::default(),
            store_byte_cost: Duration::ZERO,
            wall_error_ns: 0,
            powered: true,
            started: Duration::ZERO,
            deaths: Vec::new(),
            tasks: BTreeMap::new(),
            dialed: BTreeMap::new(),
        });
        self.processes.len() - 1
    }

    pub fn find(&self, name: &str) -> Option<ProcessId> {
        self.processes.iter().position(|process| &*process.name == name)
    }

    pub fn is_up(&self, process: ProcessId) -> bool {
        !self.processes[process].tasks.is_empty()
    }

    /// The true wall clock.
    pub fn wall(&self) -> Time {
        self.epoch + self.now.as_nanos() as Time
    }

    /// Sums up when every frame arrived and how long it was.
    pub fn fingerprint(&self) -> u32 {
        self.fingerprint.clone().finalize()
    }

    pub fn start(&mut self, id: ProcessId, program: Box<dyn Program>) {
        let process = &mut self.processes[id];
        (process.powered, process.started, process.paused_until) = (true, self.now, self.now);
        self.spawn(id, Port::Node, Body::Main(program));
    }

    /// As SIGTERM.
    pub fn stop(&mut self, process: ProcessId) {
        self.put(process, Port::Node, Input::Stop);
    }

    pub fn kill(&mut self, process: ProcessId) {
        let incarnation = self.incarnation(process);
        if self.end(process) {
            self.close_all(incarnation);
        }
    }

    pub fn cut_power(&mut self, id: ProcessId) {
        for on_it in self.on_machine_of(id) {
            self.end(on_it);
            self.processes[on_it].powered = false;
            self.processes[on_it].boots += 1;
            self.processes[on_it].booted_at = self.now;
        }
        if let Some(spool) = &self.processes[id].spool {
            spool.lock().lose_power(self.now, &mut self.rng);
        }
        if let Some(hardware) = &self.processes[id].hardware {
            let mut state = hardware.state();
            state.fuse = None;
            state.storage.lose_power(&mut self.rng);
        }
    }

    /// Processes share a machine if they share a spool.
    pub fn on_machine_of(&self, id: ProcessId) -> Vec<ProcessId> {
        let spool = |id: ProcessId| self.processes[id].spool.as_ref().map(Arc::as_ptr);
        let is_on_it =
            |&other: &ProcessId| other == id || spool(id).is_some() && spool(other) == spool(id);
        (0..self.processes.len()).filter(is_on_it).collect()
    }

    /// Says whether it was running.
    fn end(&mut self, id: ProcessId) -> bool {
        let (was_up, process) = (self.is_up(id), &mut self.processes[id]);
        process.deaths.extend(was_up.then_some(self.now));
        process.tasks.clear();
        process.dialed.clear();
        was_up
    }

    fn incarnation(&self, process: ProcessId) -> Incarnation {
        Incarnation { process, number: self.processes[process].deaths.len() }
    }

    fn schedule(&mut self, at: Duration, event: Event) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse((at.as_nanos() as u64, self.scheduled, place)));
    }

    pub fn run_until(&mut self, until: Duration) {
        while let Some(&Reverse((at_ns, _, place))) = self.queue.peek()
            && at_ns <= until.as_nanos() as u64
        {
            self.queue.pop();
            self.free.push(place);
            self.now = Duration::from_nanos(at_ns);
            match self.events[place as usize].take().expect("each place is queued once") {
                Event::Wake(process, port) => self.wake(process, port),
                Event::LateCopy(process, frame) => self.deliver_late_copy(process, &frame),
                Event::Deliver(delivery) => self.deliver(delivery),
                Event::Imitate(process, role, frame) => self.imitate(process, role, &frame),
            }
        }
        self.now = until;
    }
}
