//! Runs one actor with real time and real connections: a client's on the calling thread, and a
//! node's as a task of its endpoint.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::RwLock;
use seine_cluster::message::timers::SECOND_POLL_ANSWERED;
use seine_cluster::status::RefusedPeer;
use seine_cluster::{Actor, Address, EARLY, Input, Message, Now, Outbox, Peer};
use seine_net::{
    ConnectionId, Endpoint, Frame, Greeting, Incoming, OtherBuild, Role, Task, max_frame_bytes,
};
use seine_replica::MAX_ENTRY_BYTES;

use crate::inbox::{Inbox, Inputs};
use crate::silence::why_silent;
use crate::timers::{CLOCKS_READ_WITHIN, NODE_TURN, SAY_EVERY};
use crate::vitals::Publisher;
use crate::{Access, Error, program};

pub const MOST_CLOCK_READS: u32 = 4;
/// Stands for the connection from a keeper to itself. No real one has this id.
const OWN_CONNECTION: ConnectionId = 0;
/// A larger frame is worth a write of its own.
const MOST_HELD_BYTES: usize = 32 << 10;

pub fn random() -> u64 {
    getrandom::u64().expect("the system gives random numbers")
}

pub fn uptime() -> Duration {
    static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);
    STARTED.elapsed()
}

/// Reads again if the thread was preempted between the clocks, which would look like their jump.
pub fn now() -> Now {
    let mut tries = 0;
    loop {
        let now = Now { uptime: uptime(), wall: seine_detect::wall_clock() };
        tries += 1;
        if uptime() - now.uptime < CLOCKS_READ_WITHIN || tries == MOST_CLOCK_READS {
            return now;
        }
    }
}

type Divert = Box<dyn Fn(ConnectionId, Role, &Bytes) -> bool + Send + Sync>;

/// A process's connections, which its actors share.
#[derive(Clone)]
pub struct Wire {
    pub access: Access,
    endpoint: Endpoint,
    dialed: Arc<RwLock<HashMap<Address, ConnectionId>>>,
    deliver: Arc<dyn Fn(Input) + Send + Sync>,
    /// Frames for this keeper need no socket.
    pub own_address: Option<Address>,
    /// Whether small frames wait for each other.
    pub holds_frames: bool,
    max_frame_bytes: usize,
}

impl Wire {
    /// Peers of another build report this process under `name`, or else under its credential's.
    pub fn start(
        access: &Access,
        name: &str,
        listen: Option<&str>,
        deliver: impl Fn(Input) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        Self::start_diverting(access, name, listen, deliver, None)
    }

    /// `divert` sees each frame of a caller first, and says whether it has taken it.
    pub(crate) fn start_diverting(
        access: &Access,
        name: &str,
        listen: Option<&str>,
        deliver: impl Fn(Input) + Send + Sync + 'static,
        divert: Option<Divert>,
    ) -> Result<Self, Error> {
        let dialed = Arc::new(RwLock::new(HashMap::<Address, ConnectionId>::new()));
        let (known, own) = (dialed.clone(), Arc::new(deliver));
        let deliver = own.clone();
        let greeting = Greeting { build: program::build().into(), name: name.into() };
        let endpoint =
            Endpoint::start(&access.credential_path(), greeting, listen, move |incoming| {
                match incoming {
                    Incoming::Frame { connection, role, frame } => {
                        let is_caller = || !known.read().values().any(|id| *id == connection);
                        if !divert
                            .as_ref()
                            .is_some_and(|it| is_caller() && it(connection, role, &frame))
                        {
                            receive(connection, role, &frame, &*deliver)
                        }
                    }
                    Incoming::Closed { connection } => {
                        let keeper = known
                            .read()
                            .iter()
                            .find(|(_, id)| **id == connection)
                            .map(|(at, _)| at.clone());
                        deliver(Input::Lost(keeper.map_or(Peer::Caller(connection), Peer::Keeper)));
                    }
                }
            })?;
        let access = access.clone();
        // A command becomes an entry of a log.
        let max_frame_bytes = max_frame_bytes(endpoint.role()).min(MAX_ENTRY_BYTES);
        Ok(Self {
            access,
            endpoint,
            dialed,
            deliver: own,
            own_address: None,
            holds_frames: false,
            max_frame_bytes,
        })
    }

    pub fn task(&self) -> Task {
        self.endpoint.task()
    }

    /// The peers that were refused for their build in the last seconds.
    pub fn refused_peers(&self) -> Vec<RefusedPeer> {
        let mut peers = self.endpoint.other_builds();
        peers.retain(|(peer, _)| peer.build != crate::switch::waiting_build());
        let peer =
            |(OtherBuild { role, name, build }, host)| RefusedPeer { name, role, host, build };
        peers.into_iter().map(peer).collect()
    }

    /// What has last gone wrong with each keeper.
    pub fn troubles(&self) -> Vec<String> {
        let dialed = self.dialed.read().clone();
        let trouble = |(address, id)| Some(format!("{address}: {}", self.endpoint.last_error(id)?));
        let mut troubles: Vec<_> = dialed.into_iter().filter_map(trouble).collect();
        troubles.sort();
        troubles
    }
}

fn receive(connection: ConnectionId, role: Role, frame: &Bytes, deliver: &dyn Fn(Input)) {
    match Message::decode(frame) {
        Ok(message) => deliver(Input::Message { connection, role, message }),
        Err(error) => tracing::debug!(%error, ?role, "ignored a frame"),
    }
}

impl Wire {
    fn connection(&self, to: Peer) -> ConnectionId {
        match to {
            Peer::Caller(connection) => connection,
            Peer::Archiver(address) => self.endpoint.dial_archiver(&address),
            Peer::Keeper(address) if self.own_address.as_ref() == Some(&address) => OWN_CONNECTION,
            Peer::Keeper(address) => {
                let known = self.dialed.read().get(&address).copied();
                let dial = |at: &Address| self.endpoint.dial(at);
                known
                    .unwrap_or_else(|| *self.dialed.write().entry(address).or_insert_with_key(dial))
            }
        }
    }

    fn pass_on(&self, to: Peer, frame: Frame, may_wait: bool) {
        match self.connection(to) {
            OWN_CONNECTION => {
                receive(OWN_CONNECTION, Role::Keeper, &frame.parts.concat().into(), &*self.deliver)
            }
            connection if may_wait => self.endpoint.send_soon(connection, frame),
            connection => self.endpoint.send(connection, frame),
        }
    }
}

impl Outbox for Wire {
    fn send(&mut self, to: Peer, parts: Vec<Bytes>) {
        let is_small = parts.iter().map(Bytes::len).sum::<usize>() <= MOST_HELD_BYTES;
        self.pass_on(to, parts.into(), self.holds_frames && is_small);
    }

    fn send_at_once(&mut self, to: Peer, parts: Vec<Bytes>) {
        self.pass_on(to, parts.into(), false);
    }

    fn send_enveloped(&mut self, to: Peer, parts: Vec<Bytes>, enveloped_bytes: usize) {
        self.pass_on(to, Frame { parts, enveloped_bytes }, false);
    }

    fn max_frame_bytes(&self) -> usize {
        self.max_frame_bytes
    }
}

pub struct Driver<A: ?Sized> {
    pub actor: Box<A>,
    pub wire: Wire,
    inputs: Inputs,
    due: Duration,
    /// When a keeper last spoke, and when one that leads a group did.
    heard_at: Duration,
    led_at: Duration,
    /// Whether a cluster of this build has ever answered.
    pub was_admitted: bool,
    warned_at: Duration,
    seeded_at: Duration,
    publisher: Publisher,
}

impl<A: Actor + ?Sized> Driver<A> {
    pub fn new(actor: Box<A>, wire: Wire, inputs: Inputs) -> Self {
        Self {
            actor,
            wire,
            inputs,
            due: Duration::ZERO,
            heard_at: uptime(),
            led_at: uptime(),
            was_admitted: false,
            warned_at: Duration::ZERO,
            seeded_at: Duration::ZERO,
            publisher: Publisher::default(),
        }
    }

    /// For an actor that only dials, with connections of its own.
    pub fn dialing(actor: Box<A>, access: &Access) -> Result<Self, Error> {
        Self::dialing_as("", actor, access)
    }

    pub fn dialing_as(name: &str, actor: Box<A>, access: &Access) -> Result<Self, Error> {
        let (inbox, inputs) = Inbox::new();
        Ok(Self::new(
            actor,
            Wire::start(access, name, None, move |input| inbox.put(input))?,
            inputs,
        ))
    }

    /// Leaves the actor to the endpoint's threads. `go_on` follows each turn, and turns are at most
    /// `limit` apart. The task ends once that returns false.
    pub(crate) fn spawn(
        mut self,
        limit: Duration,
        mut go_on: impl FnMut(&mut Self) -> bool + Send + 'static,
    ) -> Task
    where
        A: 'static,
    {
        let task = self.wire.task();
        self.inputs.wake_on_input(task.clone());
        self.wire.holds_frames = true;
        let turn = move || {
            let goes_on = self.turn(Duration::ZERO) && go_on(&mut self);
            goes_on.then(|| Instant::now() + self.time_to_turn().min(limit))
        };
        task.start(EARLY, turn).expect("a node cannot run without threads");
        task
    }

    /// The same, and waits until `outcome` gives one.
    pub(crate) fn run<T: Send + 'static>(
        self,
        mut outcome: impl FnMut(&mut Self) -> Option<T> + Send + 'static,
    ) -> T
    where
        A: 'static,
    {
        // The endpoint is flushed when this goes, which its own threads could not wait for.
        let (_wire, (ending, ended)) = (self.wire.clone(), mpsc::channel());
        let go_on = move |driver: &mut Self| outcome(driver).map(|it| ending.send(it)).is_none();
        let task = self.spawn(NODE_TURN, go_on);
        let outcome = ended.recv().expect("the endpoint runs, so input can come");
        task.end();
        outcome
    }

    pub fn time_to_turn(&self) -> Duration {
        self.due.saturating_sub(uptime())
    }

    /// Makes the next turn start at once, after the actor was changed from outside.
    pub fn wake(&mut self) {
        self.due = Duration::ZERO;
    }

    /// Logs why, each time that nothing has come for a while.
    pub fn warn_of_silence(&mut self) {
        let now = uptime();
        if now.saturating_sub(self.heard_at.max(self.warned_at)) > SAY_EVERY {
            self.warned_at = now;
            tracing::warn!(why = why_silent(&self.wire), "waiting for the cluster");
        }
    }

    /// The other builds that keepers run, if no keeper of this one answers. Or else those that several run,
    /// if no quorum of this one does. One may only have come back empty; see [`crate::switch`] for the others.
    pub fn refused_by(&self) -> Vec<String> {
        let is_past = |at| uptime().saturating_sub(at) > SECOND_POLL_ANSWERED;
        let peers = if is_past(self.led_at) { self.wire.refused_peers() } else { Vec::new() };
        let keepers = || peers.iter().filter(|it| it.role == Role::Keeper);
        let has_company = |peer: &&RefusedPeer| {
            keepers().any(|other| other.build == peer.build && other.name != peer.name)
        };
        let switched = keepers().filter(|it| is_past(self.heard_at) || has_company(it));
        switched.map(|peer| peer.build.clone()).collect()
    }

    /// Fails once the cluster has switched to the build that is now installed here.
    pub fn check_build(&self) -> Result<(), Error> {
        let refused_by = self.refused_by();
        let installed = refused_by.first().and_then(|_| program::installed_build());
        match installed.filter(|build| refused_by.contains(build)) {
            Some(build) => Err(Error::Superseded(build)),
            None => Ok(()),
        }
    }

    pub fn stop_actor(&mut self) {
        self.actor.handle(now(), Input::Stop, &mut self.wire);
        self.wake();
    }

    /// Waits at most `limit` for input or the actor's deadline, and lets the actor work. All that
    /// has queued up is handled first, so that one sync covers it. Returns whether input can
    /// still come.
    pub fn turn(&mut self, limit: Duration) -> bool {
        let wait = self.time_to_turn().min(limit);
        let Some(inputs) = self.inputs.take_within(wait) else { return false };
        let now = now();
        for (since, input) in inputs {
            if let Input::Message { message, role: Role::Keeper, .. } = &input {
                self.heard_at = now.uptime;
                if message.is_from_a_leader() {
                    (self.was_admitted, self.led_at) = (true, now.uptime);
                }
            }
            self.actor.handle_queued(now, since, input, &mut self.wire);
        }
        self.reseed_if_alone(now);
        self.due = self.actor.drive(now, &mut self.wire);
        if self.publisher.is_due(now.uptime) {
            self.publisher.publish(now.uptime, self.actor.vitals(), self.inputs.len());
        }
        true
    }

    /// The keepers that the actor knows may all have been replaced. A keeper needs no help: the
    /// others come to it.
    fn reseed_if_alone(&mut self, now: Now) {
        let waited = now.uptime.saturating_sub(self.heard_at.max(self.seeded_at));
        if waited > SECOND_POLL_ANSWERED && self.wire.own_address.is_none() {
            self.seeded_at = now.uptime;
            self.actor.handle(now, Input::Seeds(self.wire.access.keepers()), &mut self.wire);
        }
    }
}
