//! What every part of the cluster is: input and time go in, and frames come out.

pub mod builder;
pub mod calls;
pub mod pulse;
pub mod runners;
pub mod steal;
pub mod subscription;
pub mod vitals;

use std::time::Duration;

use bytes::Bytes;
use seine_model::{ConnectionId, Role, Time};

// The lower layers, as `crate::message` and so on.
use seine_message as message;

use crate::message::map::{Address, KeeperId, View};
use crate::message::wire::Message;
use crate::vitals::Vitals;

/// A node that is awake anyway drives an actor up to this long before its deadline. Chores that are
/// done then share that wake-up, and their frames share its writes.
pub const EARLY: Duration = Duration::from_millis(130);

/// One thread's part of a turn.
pub type Job<'a> = Box<dyn FnOnce() -> Result<(), String> + Send + 'a>;

/// The threads that an actor may share a turn among.
pub trait Executor: Send {
    /// Runs the jobs on this many threads, and returns once all are done or one has failed.
    fn run(&mut self, threads: usize, jobs: Vec<Job>) -> Result<(), String>;
}

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic. Every timeout uses this.
    pub uptime: Duration,
    /// May jump. It only labels records and moves a live source's time.
    pub wall: Time,
}

impl Now {
    /// What its clock shows at a later uptime, if it does not jump.
    pub fn wall_at(self, uptime: Duration) -> Time {
        self.wall.saturating_add(uptime.saturating_sub(self.uptime).as_nanos() as Time)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Keeper(Address),
    /// Its loss need not be told.
    Archiver(Address),
    Caller(ConnectionId),
}

#[allow(clippy::large_enum_variant, reason = "few inputs wait at a time")]
pub enum Input {
    Message {
        connection: ConnectionId,
        role: Role,
        message: Message,
    },
    /// The connection to or from this peer has closed.
    Lost(Peer),
    /// A keeper passes on to its groups what it hears from control.
    View(Box<View>),
    Handicaps(Handicaps),
    /// And the time on which the keepers' clocks agreed at an uptime.
    Time(Now),
    /// Where else keepers may be, for an actor that hears from none.
    Seeds(Vec<Address>),
    /// A job that it gave to another thread has ended.
    JobDone,
    /// Finish in good order, as on SIGTERM.
    Stop,
}

/// What a keeper tells its groups of why it may be a poor leader.
#[derive(Clone, Debug)]
pub struct Handicaps {
    pub is_starved: bool,
    pub lateness: Duration,
    /// How long its input has lately waited for a turn, and whether alerts are behind.
    pub input_wait: Duration,
    pub is_behind: bool,
    /// The processor time that its host withholds, for each second that it gets.
    pub steal: f32,
    pub unheard: Vec<KeeperId>,
}

impl Input {
    /// The memory that it ties up while it waits.
    pub fn body_bytes(&self) -> usize {
        match self {
            Self::Message { message, .. } => message.body.len(),
            _ => 0,
        }
    }
}

/// Frames may be lost, repeated, delayed and reordered.
pub trait Outbox {
    fn send(&mut self, to: Peer, parts: Vec<Bytes>);

    /// The same before a long wait. Other frames may be held back until the end of the turn.
    fn send_at_once(&mut self, to: Peer, parts: Vec<Bytes>) {
        self.send(to, parts);
    }

    /// The same for a frame that ends in enveloped bytes. They may arrive changed.
    fn send_enveloped(&mut self, to: Peer, parts: Vec<Bytes>, _enveloped_bytes: usize) {
        self.send_at_once(to, parts);
    }

    /// The largest frame that peers take from this process.
    fn max_frame_bytes(&self) -> usize {
        usize::MAX
    }
}

/// Counts frames, for tests.
impl Outbox for usize {
    fn send(&mut self, _: Peer, _: Vec<Bytes>) {
        *self += 1;
    }
}

impl dyn Outbox + '_ {
    /// Why a frame can never arrive. Its call must then fail, or it would be repeated for ever.
    pub fn refusal(&self, frame: &[Bytes]) -> Option<String> {
        let (bytes, most) = (frame.iter().map(Bytes::len).sum::<usize>(), self.max_frame_bytes());
        (bytes > most).then(|| {
            format!("this role may not send {bytes} bytes, which is over the limit of {most}")
        })
    }
}

pub trait Actor: Send {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox);

    /// The same for input that has been queued since an earlier uptime, which most actors ignore.
    fn handle_queued(&mut self, now: Now, _since: Duration, input: Input, out: &mut dyn Outbox) {
        self.handle(now, input, out);
    }

    /// Does what is due, and returns the uptime at which to call again if no input comes first.
    /// It follows every run of calls to `handle`.
    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration;

    /// `None` for a client.
    fn vitals(&self) -> Option<Vitals> {
        None
    }
}
