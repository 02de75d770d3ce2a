//! What a replicated group runs: a deterministic state machine, plus what its leader does unasked.

use std::collections::BTreeMap;
use std::convert::identity;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;
use seine_model::{ConnectionId, Role, Time};
pub use seine_replica::Excerpt;
use seine_replica::Replica;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::actor::calls::{Answer, Calls};
use crate::actor::{Now, Outbox, Peer};
use crate::message::control::{Note, Query};
use crate::message::map::{GroupId, KeeperId, Shape, View};
use crate::message::wire::{self, CallId, Response, WireError};
use crate::stored::{self, Stored};
use crate::timers::{NEWS_AGAIN_AFTER, NOTE_AGAIN_AFTER};
use crate::{Background, is_near};

/// In the place of a packed answer, it leaves the call [unanswered](Waiting::put_off).
pub const PUT_OFF: &[u8] = &[];

pub trait StateMachine: Send + 'static {
    type Command: Serialize + Stored;
    type Query: DeserializeOwned + Send;
    /// What only a leader knows. It starts afresh with each term.
    type Leader: Default + Send;

    /// Whether commands come from many callers at once.
    const GROUP_COMMIT: bool = false;

    /// Whether bytes may follow a command. They are stored with it.
    const TAKES_BULK: bool = true;

    fn permits_command(role: Role, command: &Self::Command) -> bool;

    fn permits_query(role: Role, query: &Self::Query) -> bool;

    /// Whether a deposed leader's answer would mislead. The query then waits for a roll call.
    fn needs_quorum(_: &Self::Query) -> bool {
        false
    }

    /// The envelope of the bytes that follow a command.
    fn envelope(_: &Self::Command) -> Option<Envelope> {
        None
    }

    /// The leader's reason to refuse a command. An entry of the log has to keep its effect.
    fn screen(&self, _: &Self::Command) -> Result<(), Rejection> {
        Ok(())
    }

    /// The same, by what only the leader knows.
    fn admit(&self, _: &Self::Leader, _: &Self::Command) -> Result<(), Rejection> {
        Ok(())
    }

    /// Refuses a command before it is proposed. Only the leader does this, so it may be costly.
    fn inspect(&self, _: &Shape, _: &Self::Command, _bulk: &Bytes) -> Result<(), Rejection> {
        Ok(())
    }

    /// The leader's packed answer to a command that must not be proposed now.
    fn answer_at_once(
        &self,
        _: &mut Self::Leader,
        _now: Duration,
        _: &Self::Command,
    ) -> Option<Bytes> {
        None
    }

    /// Returns the packed answer. An error must leave the state as it was.
    fn apply(
        &mut self,
        index: u64,
        command: Self::Command,
        bulk: Bytes,
    ) -> Result<Bytes, Rejection>;

    /// Does a piece of any work beside the log, so that a long job holds up no heartbeat. Returns how
    /// soon there is more.
    fn work(&mut self, _: &mut Replica, _: &Background) -> Result<Option<Duration>, Rejection> {
        Ok(None)
    }

    fn query(
        &mut self,
        leader: &mut Self::Leader,
        context: &mut Context,
        caller: Caller,
        query: Self::Query,
    ) -> Result<(), Rejection>;

    /// What the leader does unasked. Returns the uptime at which more is due.
    fn lead(&mut self, leader: &mut Self::Leader, context: &mut Context) -> Duration;

    /// Gets the answer to each [`LeaderTag::Handover`].
    fn handed_over(_leader: &mut Self::Leader, _: Answer) {}

    /// Every replica hears what its keeper hears from control. Each does so at another point of
    /// the log, so it must not change what an entry does.
    fn observe(&mut self, _view: &View) {}

    fn caller_lost(_leader: &mut Self::Leader, _connection: ConnectionId) {}

    /// What every replica must have alike at this place of the log.
    #[cfg(feature = "planted-bugs")]
    fn agreed_state(&self) -> Option<Bytes> {
        Some(self.snapshot())
    }

    /// The state, less whatever is read from the log by index.
    /// What every replica holds in memory for good, as far as control does not know that.
    fn lasting_bytes(&self) -> u64 {
        0
    }

    fn snapshot(&self) -> Bytes;

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection>;

    /// The oldest entry that is still read from the log.
    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    /// The oldest entry that a leader is likely to read soon, and so keeps in memory.
    fn oldest_expected(&self) -> Option<u64> {
        self.oldest_needed()
    }
}

/// Why a request was turned down, in words for the caller.
#[derive(Debug)]
pub struct Rejection(pub String);

impl<E: std::error::Error> From<E> for Rejection {
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub connection: ConnectionId,
    pub call: CallId,
}

impl Caller {
    pub fn respond(self, response: Response, body: Vec<Bytes>, out: &mut dyn Outbox) {
        out.send(
            Peer::Caller(self.connection),
            self.frame(response, body, out).unwrap_or_else(identity),
        );
    }

    /// The error is a denial, to send in place of an answer that is too large.
    fn frame(
        self,
        response: Response,
        body: Vec<Bytes>,
        out: &dyn Outbox,
    ) -> Result<Vec<Bytes>, Vec<Bytes>> {
        let frame = wire::response(self.call, response, body);
        let Some(why) = out.refusal(&frame) else { return Ok(frame) };
        Err(wire::response(
            self.call,
            Response::Denied(format!("cannot answer: {why}")),
            Vec::new(),
        ))
    }
}

/// The callers that a leader still owes an answer, by the numbers of their calls.
#[derive(Default)]
pub struct Waiting(BTreeMap<u64, Caller>);

impl Waiting {
    pub fn holds(&self, caller: Caller) -> bool {
        self.0.contains_key(&caller.call.number)
    }

    pub fn hold(&mut self, caller: Caller) {
        self.0.insert(caller.call.number, caller);
    }

    pub fn answer(
        &mut self,
        caller: Caller,
        answer: Result<Vec<Bytes>, Rejection>,
        out: &mut dyn Outbox,
    ) {
        self.0.remove(&caller.call.number);
        let (response, body) = match answer {
            Ok(body) => (Response::Done, body),
            Err(Rejection(why)) => (Response::Denied(why), Vec::new()),
        };
        caller.respond(response, body, out);
    }

    /// Leaves a call unanswered. Its caller's next probe finds that out, and it is sent again.
    pub fn put_off(&mut self, caller: Caller) {
        self.0.remove(&caller.call.number);
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_values()
    }
}

/// A leader's calls to other groups. At most one of each is open, but for handovers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderTag {
    Health,
    Note,
    Forward,
    Scout,
    Handover,
}

/// What a leading machine can do.
pub struct Context<'a> {
    pub now: Now,
    /// The time on which the keepers' clocks agree, once it is known. Only the alert log is told.
    pub time: Option<Time>,
    pub view: &'a View,
    /// Whose replica it is.
    pub seat: (GroupId, KeeperId),
    /// When this leader's term began.
    pub since: Duration,
    /// Random, and new each time that the replica opens.
    pub run: u64,
    /// Whether all that this leader has proposed is applied.
    pub settled: bool,
    pub background: &'a Background,
    pub forwarded: &'a Bytes,
    pub proposed: &'a mut u64,
    pub replica: &'a mut Replica,
    pub waiting: &'a mut Waiting,
    pub calls: &'a mut Calls<LeaderTag>,
    pub out: &'a mut dyn Outbox,
}

impl Context<'_> {
    pub fn propose(&mut self, command: &impl Serialize) {
        self.propose_packed(wire::pack(command));
    }

    /// False if the leader is handing over.
    pub fn propose_packed(&mut self, entry: Bytes) -> bool {
        self.replica.propose(entry).map(|index| *self.proposed = index).is_some()
    }

    pub fn answer(&mut self, caller: Caller, value: &impl Serialize, bulk: Vec<Bytes>) {
        let body = std::iter::once(wire::pack(value)).chain(bulk).collect();
        self.waiting.answer(caller, Ok(body), self.out);
    }

    /// The same for bulk that ends in enveloped bytes.
    pub fn answer_enveloped(
        &mut self,
        caller: Caller,
        value: &impl Serialize,
        bulk: Vec<Bytes>,
        enveloped_bytes: usize,
    ) {
        if enveloped_bytes == 0 {
            return self.answer(caller, value, bulk);
        }
        self.waiting.0.remove(&caller.call.number);
        let body = std::iter::once(wire::pack(value)).chain(bulk).collect();
        let to = Peer::Caller(caller.connection);
        match caller.frame(Response::Done, body, self.out) {
            Ok(frame) => self.out.send_enveloped(to, frame, enveloped_bytes),
            Err(denial) => self.out.send(to, denial),
        }
    }

    /// An applied command and its bulk bytes.
    pub fn read<C: Stored>(&mut self, index: u64) -> Result<(C, Bytes), Rejection> {
        Ok(stored::load(&self.replica.read(index)?)?)
    }

    /// The last `len` bytes of an applied entry.
    pub fn read_tail(&mut self, index: u64, len: usize) -> Result<Bytes, Rejection> {
        let entry = self.replica.read(index)?;
        Ok(entry.slice(entry.len().checked_sub(len).ok_or(WireError::Malformed)?..))
    }

    /// Some runs of such bytes. Unless they are to be checked here, see [`Replica::read_excerpt`].
    pub fn read_excerpt(
        &mut self,
        excerpt: Excerpt,
        is_checked: bool,
    ) -> Result<Vec<Bytes>, Rejection> {
        if !is_checked && let Some(parts) = self.replica.read_excerpt(excerpt)? {
            return Ok(parts);
        }
        let end = self.read_tail(excerpt.index, excerpt.end_bytes)?;
        Ok(excerpt.runs.iter().map(|run| end.slice(run.clone())).collect())
    }

    pub fn is_running(&self, tag: LeaderTag) -> bool {
        self.calls.any(|open| *open == tag)
    }

    pub fn forward(&mut self, group: GroupId, body: Vec<Bytes>) {
        self.calls.command(group, body, LeaderTag::Forward);
    }

    /// The answer to this term's last [`LeaderTag::Forward`], which says what is safe downstream.
    pub fn forwarded<T: DeserializeOwned>(&self) -> Option<T> {
        wire::unpack(self.forwarded).ok().map(|(answer, _)| answer)
    }
}

/// Tells control something whenever it changes, and again now and then for a new leader.
#[derive(Default)]
pub struct Notifier {
    last: Option<Note>,
    again_at: Duration,
    is_repeated: bool,
}

impl Notifier {
    pub fn tell(&mut self, context: &mut Context, note: Note) -> Duration {
        self.tell_lazily(context, |last| *last == note, || note.clone())
    }

    /// The same for a note that costs more to make than to compare.
    pub fn tell_lazily(
        &mut self,
        context: &mut Context,
        is_same: impl FnOnce(&Note) -> bool,
        make: impl FnOnce() -> Note,
    ) -> Duration {
        if context.is_running(LeaderTag::Note) {
            return Duration::MAX;
        }
        let is_news = !self.last.as_ref().is_some_and(is_same);
        let may_ride = self.is_repeated && is_near(self.again_at, context.now);
        if is_news || may_ride || self.again_at <= context.now.uptime {
            self.is_repeated = !is_news;
            let again_after = if is_news { NEWS_AGAIN_AFTER } else { NOTE_AGAIN_AFTER };
            let note = make();
            let query = wire::pack(&Query::Note(note.clone()));
            context.calls.query(GroupId::Control, query, LeaderTag::Note);
            (self.last, self.again_at) = (Some(note), context.now.uptime + again_after);
        }
        self.again_at
    }
}
