//! Gives actors their turns, as the threads of a real process would.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use seine_cluster::GroupId;
use seine_cluster::{Actor, Address, Input, Now, Outbox, Peer, Port, ProcessorTimes};
use tracing_subscriber::fmt::format::Writer;

use super::hardware::{Hardware, HostRequest};
use super::{Event, ProcessId, Program, World};

/// The least that a turn takes. Input that comes meanwhile is handled together.
const TURN: Duration = Duration::from_micros(100);

thread_local! {
    static WHOSE_TURN: RefCell<Option<(Duration, Address)>> = const { RefCell::new(None) };
    static MACHINE: Cell<ProcessorTimes> = Cell::default();
    static WORKED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A worker node looks at its clock three times for each shard of a round. With this one, that
/// takes time.
#[cfg(test)]
pub fn slow_clock() -> Duration {
    WORKED.set(WORKED.get() + Duration::from_millis(20));
    WORKED.get()
}

/// Those of the machine whose turn it is. It always uses one core.
pub fn processor_times() -> ProcessorTimes {
    MACHINE.get()
}

/// The time and the process of the present turn.
pub fn whose_turn() -> Option<(Duration, Address)> {
    WHOSE_TURN.with_borrow(Clone::clone)
}

/// Begins a line of the logs with those.
pub const TURN_LABEL: fn(&mut Writer<'_>) -> std::fmt::Result = |line| match whose_turn() {
    Some((at, name)) => write!(line, "{:7.3} {name}", at.as_secs_f64()),
    None => Ok(()),
};

pub(super) enum Body {
    Main(Box<dyn Program>),
    Replica(Box<dyn Actor>),
}

pub(super) struct Task {
    body: Body,
    /// Each with the time at which it came.
    inbox: Vec<(Duration, Input)>,
    busy_until: Duration,
    due: Duration,
    /// Its earliest event in the queue.
    alarm: Duration,
}

/// What a turn has sent, each with the time that its syncs had reached.
struct Sent<'a> {
    hardware: Option<&'a Hardware>,
    now: Duration,
    frames: Vec<(Duration, Peer, Vec<Bytes>, usize)>,
}

impl Outbox for Sent<'_> {
    fn send(&mut self, to: Peer, parts: Vec<Bytes>) {
        self.send_enveloped(to, parts, 0);
    }

    fn send_enveloped(&mut self, to: Peer, parts: Vec<Bytes>, enveloped_bytes: usize) {
        let state = self.hardware.map(Hardware::state);
        if !state.as_ref().is_some_and(|state| state.has_blown()) {
            self.frames.push((
                state.map_or(self.now, |state| state.now),
                to,
                parts,
                enveloped_bytes,
            ));
        }
    }
}

impl World {
    pub(super) fn spawn(&mut self, process: ProcessId, port: Port, body: Body) {
        let (busy_until, due) = (self.now + TURN, self.now);
        let task = Task { body, inbox: Vec::new(), busy_until, due, alarm: Duration::MAX };
        self.processes[process].tasks.insert(port, task);
        self.attend(process, port);
    }

    pub(super) fn put(&mut self, process: ProcessId, port: Port, input: Input) {
        if let Some(task) = self.processes[process].tasks.get_mut(&port) {
            task.inbox.push((self.now, input));
            task.due = self.now;
            self.attend(process, port);
        }
    }

    pub(super) fn wake(&mut self, process: ProcessId, port: Port) {
        let task = self.processes[process].tasks.get_mut(&port);
        if let Some(task) = task.filter(|task| task.alarm == self.now) {
            task.alarm = Duration::MAX;
            self.attend(process, port);
        }
    }

    /// Gives the task its turn if that has come, and sets an alarm for its next.
    fn attend(&mut self, id: ProcessId, port: Port) {
        let process = &mut self.processes[id];
        let Some(task) = process.tasks.get_mut(&port) else { return };
        let at = task.due.max(task.busy_until).max(process.paused_until);
        if at <= self.now {
            self.turn(id, port);
            self.attend(id, port);
        } else if at < task.alarm {
            task.alarm = at;
            self.schedule(at, Event::Wake(id, port));
        }
    }

    fn turn(&mut self, id: ProcessId, port: Port) {
        self.turns += 1;
        let (wall, process) = (self.wall(), &mut self.processes[id]);
        WHOSE_TURN.set(Some((self.now, process.name.clone())));
        let stolen = 2 * process.stolen.end.min(self.now).saturating_sub(process.stolen.start);
        MACHINE.set(ProcessorTimes { used: self.now, stolen });
        let wall = wall.saturating_add_signed(process.wall_error_ns);
        let now = Now { uptime: self.now - process.started, wall };
        let task = process.tasks.get_mut(&port).expect("it was just found");
        let hardware = process.hardware.as_ref();
        hardware.inspect(|hardware| hardware.begin_turn(self.now));

        let mut sent = Sent { hardware, now: self.now, frames: Vec::new() };
        let actor: &mut dyn Actor = match &mut task.body {
            Body::Main(program) => program.as_mut(),
            Body::Replica(replica) => replica.as_mut(),
        };
        for (at, input) in task.inbox.drain(..) {
            actor.handle_queued(now, at.saturating_sub(process.started), input, &mut sent);
        }
        task.due = actor.drive(now, &mut sent).saturating_add(process.started);
        if let (Some(hardware), Port::Group(group)) = (hardware, port) {
            task.due = task.due.min(hardware.job_due(group));
        }

        let has_exited = matches!(&task.body, Body::Main(program) if program.has_exited());
        let (done_at, has_blown, requests) = match hardware.map(Hardware::state) {
            Some(mut state) => (state.now, state.has_blown(), std::mem::take(&mut state.requests)),
            None => (self.now + WORKED.take(), false, Vec::new()),
        };
        let (slow_turn, starved_until) = process.starved;
        task.busy_until = done_at + if self.now < starved_until { slow_turn } else { TURN };
        if let Port::Group(GroupId::Partition(_)) = port {
            let bytes: usize = sent.frames.iter().flat_map(|it| &it.2).map(Bytes::len).sum();
            task.busy_until += process.store_byte_cost * bytes as u32;
        }
        for (at, to, parts, enveloped_bytes) in sent.frames {
            let sender = &self.processes[id];
            match self.limits.excess((sender.role, port), &parts) {
                Some(len) => {
                    self.oversized = Some(format!("{} {port:?}: {len} bytes", sender.name))
                }
                None => self.send(id, at, to, parts, enveloped_bytes),
            }
        }
        for order in requests {
            match order {
                _ if !self.is_up(id) => {}
                HostRequest::Start(group, replica) => {
                    self.spawn(id, Port::Group(group), Body::Replica(replica));
                }
                HostRequest::Tell(group, input) => self.put(id, Port::Group(group), *input),
                HostRequest::Remove(group) => {
                    _ = self.processes[id].tasks.remove(&Port::Group(group))
                }
            }
        }
        if has_blown {
            self.cut_power(id);
        } else if has_exited {
            self.kill(id);
        }
    }
}
