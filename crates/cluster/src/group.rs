//! One keeper's replica of one group: the glue between Raft and a [`Machine`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seine_net::Role;
use seine_replica::{Committed, Config, Replica};

use crate::calls::Calls;
use crate::control::{Note, Query};
use crate::machine::{Caller, Context, Denial, Errand, Machine, Waiting};
use crate::map::KeeperId;
use crate::survey::Seen;
use crate::tuning::ms;
use crate::wire::{self, CallId, Kind, Path, Response, Verb};
use crate::{
    Actor, Address, DiskOpener, GroupId, Input, MemoryLimit, Message, Now, Outbox, Peer, Port,
    View, Vitals,
};

const REOPEN_AFTER: Duration = ms(1_000);
/// Longer than a round, so that a busy group sends none.
const HEARTBEAT_EVERY: Duration = ms(260);
const HEALTH_EVERY: Duration = ms(1_000);
/// A round's commands come from all nodes at nearly the same time. Waiting for the rest lets one
/// sync and one message to each follower cover them all.
const LINGER: Duration = ms(8);
/// An operator's word that keepers are lost lapses, so that it cannot excuse a later silence.
const PRESUMED_FOR: Duration = ms(10_000);
/// What an entry costs in the log beyond its bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 256;

/// Where a replica sits, and what it needs to open.
pub(crate) struct Seat {
    pub group: GroupId,
    pub keeper: KeeperId,
    pub memory: Option<MemoryLimit>,
    pub view: View,
    pub disk: DiskOpener,
    pub seed: u64,
}

impl Seat {
    /// One journal's share of what its keeper may cache.
    fn journal_cache_bytes(&self) -> u64 {
        let here = self.view.map.groups.iter().filter(|(group, placement)| {
            matches!(group, GroupId::Journal(_)) && placement.holders().any(|k| k == self.keeper)
        });
        self.memory.map_or(u64::MAX, MemoryLimit::keeper_cache_bytes) / here.count().max(1) as u64
    }
}

pub(crate) struct Group<M: Machine> {
    seat: Seat,
    new_machine: Box<dyn Fn(&View) -> M + Send>,
    /// `None` after a disk error, until `reopen_at`.
    open: Option<Open<M>>,
    reopen_at: Duration,
}

struct Open<M: Machine> {
    replica: Replica,
    machine: M,
    applied: u64,
    term: Option<Term<M>>,
    /// Snapshots that wait until the machine no longer reads the entries they would replace.
    snapshots: VecDeque<(u64, Bytes)>,
    bytes_until_snapshot: u64,
    presumed_until: Option<Duration>,
}

/// A spell as leader.
struct Term<M: Machine> {
    number: u64,
    since: Duration,
    leader: M::Leader,
    waiting: Waiting,
    proposers: BTreeMap<u64, Caller>,
    proposed: u64,
    /// When the first command that is not yet written came.
    lingering_since: Option<Duration>,
    forwarded: u64,
    calls: Calls<Errand>,
    health_at: Duration,
}

impl<M: Machine> Group<M> {
    pub fn new(seat: Seat, new_machine: impl Fn(&View) -> M + Send + 'static) -> Self {
        Self { seat, new_machine: Box::new(new_machine), open: None, reopen_at: Duration::ZERO }
    }

    fn reopen(&mut self, now: Now) -> Result<Open<M>, Denial> {
        let seat = &mut self.seat;
        seat.seed = seat.seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let tuning = &seat.view.map.shape.tuning;
        let founders = seat.view.map.groups[&seat.group].founders.clone();
        let mut config = Config::new(seat.keeper, founders, seat.seed);
        let cache_bytes = tuning.journal_cache_bytes.min(seat.journal_cache_bytes()) as usize;
        if matches!(seat.group, GroupId::Journal(_)) || cache_bytes < config.cache_bytes {
            config.cache_bytes = cache_bytes;
        }
        config.heartbeat = HEARTBEAT_EVERY;
        config.segment_bytes = tuning.log_file_bytes;
        config.chunk_bytes = tuning.transfer_piece_bytes as usize;
        #[cfg(feature = "planted-bugs")]
        {
            config.acknowledge_before_sync = crate::Bug::AcknowledgeBeforeSync.is_planted();
            config.skip_rejoin = crate::Bug::VoteFromOldDisk.is_planted();
        }
        let mut open = Open {
            replica: Replica::open(config, (seat.disk)()?, now.uptime)?,
            machine: (self.new_machine)(&seat.view),
            applied: 0,
            term: None,
            snapshots: VecDeque::new(),
            bytes_until_snapshot: tuning.snapshot_after_bytes,
            presumed_until: None,
        };
        open.observe(seat);
        Ok(open)
    }
}

impl<M: Machine> Actor for Group<M> {
    fn vitals(&self) -> Option<Vitals> {
        let open = self.open.as_ref();
        Some(Vitals::Replica {
            group: self.seat.group,
            leads: open.is_some_and(|open| open.term.is_some()),
            status: open.map(|open| open.replica.status()),
        })
    }

    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        if let Input::View(view) = &input {
            self.seat.view = view.clone();
        }
        if let Some(open) = &mut self.open {
            open.handle(&self.seat, now, input, out);
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let open = match self.open.take() {
            Some(open) => Ok(open),
            None if now.uptime < self.reopen_at => return self.reopen_at,
            None => self.reopen(now),
        };
        match open.and_then(|mut open| Ok((open.drive(&self.seat, now, out)?, open))) {
            Ok((deadline, open)) => {
                self.open = Some(open);
                deadline
            }
            Err(Denial(error)) => {
                tracing::error!(group = %self.seat.group, error, "replica stopped; it will reopen");
                self.reopen_at = now.uptime + REOPEN_AFTER;
                self.reopen_at
            }
        }
    }
}

impl<M: Machine> Open<M> {
    fn observe(&mut self, seat: &Seat) {
        self.replica.want_members(&seat.view.map.groups[&seat.group].wanted);
        self.machine.observe(&seat.view);
        if let Some(term) = &mut self.term {
            term.calls.set_map(seat.view.map.clone());
        }
    }

    fn handle(&mut self, seat: &Seat, now: Now, input: Input, out: &mut dyn Outbox) {
        match input {
            Input::View(_) => return self.observe(seat),
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Raft { from }, body, .. },
                ..
            } => return self.replica.handle(now.uptime, from, body),
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Request(Verb::Visit, call), body, .. },
            } => {
                let (response, body) = match self.visit(seat, now, role, &body) {
                    Ok(seen) => (Response::Done, vec![wire::pack(&seen)]),
                    Err(Denial(why)) => (Response::Denied(why), Vec::new()),
                };
                return Caller { connection, call }.respond(response, body, out);
            }
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Request(verb, call), body, .. },
            } => {
                return self.request(
                    seat,
                    now,
                    (Caller { connection, call }, role),
                    verb,
                    body,
                    out,
                );
            }
            Input::Lost(Peer::Keeper(ref address)) => {
                let keepers = seat.view.map.keepers.iter();
                for (&id, _) in keepers.filter(|(_, keeper)| keeper.address == *address) {
                    self.replica.peer_down(now.uptime, id);
                }
            }
            _ => {}
        }
        if let Some(term) = &mut self.term {
            match input {
                Input::Lost(Peer::Caller(connection)) => {
                    M::caller_lost(&mut term.leader, connection)
                }
                input => term.calls.handle(now, input),
            }
        }
    }

    fn visit(&mut self, seat: &Seat, now: Now, role: Role, body: &Bytes) -> Result<Seen, Denial> {
        let (mut lost, _): (Vec<KeeperId>, _) = wire::unpack(body)?;
        if !lost.is_empty() && role != Role::Operator {
            return Err(forbidden(role));
        }
        let status = self.replica.status();
        lost.retain(|keeper| status.waiting_for.contains(keeper));
        if !lost.is_empty() {
            tracing::warn!(group = %seat.group, "rejoining without keepers that are presumed lost");
            self.replica.presume_lost(&lost);
            self.presumed_until = Some(now.uptime + PRESUMED_FOR);
        }
        Ok(Seen::Replica(seat.keeper, seat.group, status))
    }

    fn request(
        &mut self,
        seat: &Seat,
        now: Now,
        (caller, role): (Caller, Role),
        verb: Verb,
        body: Bytes,
        out: &mut dyn Outbox,
    ) {
        let leading = self.replica.leading();
        let Some(term) = self.term.as_mut().filter(|term| Some(term.number) == leading) else {
            return match self.leader_address(seat) {
                Some(leader) if caller.call.path == Path::Relayed => {
                    let call = CallId { path: Path::For(caller.connection, role), ..caller.call };
                    let relayed = Kind::Request(verb, call);
                    out.send(
                        Peer::Keeper(leader),
                        wire::frame(Port::Group(seat.group), relayed, [body]),
                    );
                }
                hint => caller.respond(Response::NotLeader { hint }, Vec::new(), out),
            };
        };
        let role = match (role, caller.call.path) {
            (Role::Keeper, Path::For(_, role)) | (role, _) => role,
        };
        if term.waiting.holds(caller) {
            return;
        }
        let forbidden = || forbidden(role);
        let taken = match verb {
            Verb::Probe | Verb::Visit => {
                if let Some(here) = seat.view.map.address(seat.keeper) {
                    caller.respond(
                        Response::Resend { to: here.clone(), relay: false },
                        Vec::new(),
                        out,
                    );
                }
                return;
            }
            Verb::Command => wire::unpack(&body).map_err(Denial::from).and_then(|(command, _)| {
                M::permits_command(role, &command).then_some(()).ok_or_else(forbidden)?;
                // A leader that is handing over drops proposals; the caller's probe finds out.
                if let Some(index) = self.replica.propose(body) {
                    term.waiting.hold(caller);
                    term.proposers.insert(index, caller);
                    term.lingering_since.get_or_insert(now.uptime);
                }
                Ok(())
            }),
            Verb::Query => wire::unpack(&body).map_err(Denial::from).and_then(|(query, _)| {
                M::permits_query(role, &query).then_some(()).ok_or_else(forbidden)?;
                term.waiting.hold(caller);
                let (leader, mut context) = term.context(seat, now, &mut self.replica, 0, out);
                self.machine.query(leader, &mut context, caller, query)
            }),
        };
        if let Err(denial) = taken {
            term.waiting.answer(caller, Err(denial), out);
        }
    }

    fn leader_address(&self, seat: &Seat) -> Option<Address> {
        let leader = self.replica.leader().filter(|leader| *leader != seat.keeper)?;
        seat.view.map.address(leader).cloned()
    }

    fn drive(&mut self, seat: &Seat, now: Now, out: &mut dyn Outbox) -> Result<Duration, Denial> {
        if let Some(term) = &mut self.term
            && let Some(since) = term.lingering_since.take()
            && M::GATHERS
            && now.uptime < since + LINGER
        {
            return Ok(*term.lingering_since.insert(since) + LINGER);
        }
        if self.presumed_until.take_if(|until| *until <= now.uptime).is_some() {
            self.replica.presume_lost(&[]);
        }
        self.replica.drive(now.uptime, &mut |member, message| {
            if let Some(address) = seat.view.map.address(member) {
                let kind = Kind::Raft { from: seat.keeper };
                let frame = wire::frame(Port::Group(seat.group), kind, message);
                out.send(Peer::Keeper(address.clone()), frame);
            }
        })?;
        // Before applying: once deposed, an index may hold another leader's entry.
        self.follow_leadership(seat, now, out);
        let mut has_work = self.machine.work();
        while !has_work && let Some(committed) = self.replica.poll_committed()? {
            self.apply(seat, committed, out)?;
            has_work = self.machine.work();
        }
        self.follow_leadership(seat, now, out);
        let errands_due = self.lead(seat, now, out);
        self.compact(seat)?;
        Ok(if has_work { now.uptime } else { errands_due.min(self.replica.deadline()) })
    }

    fn follow_leadership(&mut self, seat: &Seat, now: Now, out: &mut dyn Outbox) {
        let leading = self.replica.leading();
        if leading == self.term.as_ref().map(|term| term.number) {
            return;
        }
        tracing::info!(group = %seat.group, term = leading, leads = leading.is_some(), "leadership");
        let next = leading.map(|number| Term::new(number, seat, now));
        if let Some(ended) = std::mem::replace(&mut self.term, next) {
            for caller in ended.waiting.into_callers() {
                caller.respond(
                    Response::NotLeader { hint: self.leader_address(seat) },
                    Vec::new(),
                    out,
                );
            }
        }
    }

    fn apply(
        &mut self,
        seat: &Seat,
        committed: Committed,
        out: &mut dyn Outbox,
    ) -> Result<(), Denial> {
        match committed {
            Committed::Snapshot { index, data } => {
                self.applied = index;
                self.snapshots.clear();
                self.bytes_until_snapshot = snapshot_interval_bytes(seat, &data);
                self.machine.restore(data)?;
            }
            Committed::Entry { index, data } => {
                self.applied = index;
                let cost = data.len() as u64 + ENTRY_OVERHEAD_BYTES;
                self.bytes_until_snapshot = self.bytes_until_snapshot.saturating_sub(cost);
                // The leader unpacked this before proposing it, so only a newer format fails here,
                // and to skip that would split the replicas.
                let (command, bulk) = wire::unpack(&data)?;
                let answer = self.machine.apply(index, command, bulk);
                if let Some(term) = &mut self.term
                    && let Some(caller) = term.proposers.remove(&index)
                {
                    term.waiting.answer(caller, answer.map(|body| vec![body]), out);
                }
            }
        }
        Ok(())
    }

    fn lead(&mut self, seat: &Seat, now: Now, out: &mut dyn Outbox) -> Duration {
        let Some(term) = &mut self.term else { return Duration::MAX };
        while let Some((errand, answer)) = term.calls.poll_answer() {
            match answer.value() {
                Ok(forwarded) if errand == Errand::Forward => term.forwarded = forwarded,
                Err(error) if errand == Errand::Forward => tracing::error!(error, "not forwarded"),
                _ => {}
            }
        }
        if term.health_at <= now.uptime {
            term.health_at = now.uptime + HEALTH_EVERY;
            let note = Note::Health {
                group: seat.group,
                leader: seat.keeper,
                placed_since: seat.view.map.groups[&seat.group].since,
                replica: self.replica.status(),
            };
            term.calls.cancel(|errand| *errand == Errand::Health);
            term.calls.query(GroupId::Control, wire::pack(&Query::Note(note)), Errand::Health);
        }
        let (leader, mut context) = term.context(seat, now, &mut self.replica, self.applied, out);
        let due = self.machine.lead(leader, &mut context);
        due.min(term.calls.drive(now, out)).min(term.health_at)
    }

    fn compact(&mut self, seat: &Seat) -> Result<(), Denial> {
        if self.bytes_until_snapshot == 0 {
            let snapshot = self.machine.snapshot();
            self.bytes_until_snapshot = snapshot_interval_bytes(seat, &snapshot);
            self.snapshots.push_back((self.applied, snapshot));
        }
        if self.snapshots.is_empty() {
            return Ok(());
        }
        let needed = self.machine.oldest_needed().unwrap_or(u64::MAX);
        let usable = self.snapshots.partition_point(|(index, _)| *index < needed);
        match self.snapshots.drain(..usable).next_back() {
            Some((index, snapshot)) => Ok(self.replica.compact(index, snapshot)?),
            None => Ok(()),
        }
    }
}

fn forbidden(role: Role) -> Denial {
    let advice =
        "use the folder that `seine init` or `seine up` made, or get one from `seine grant`";
    Denial(format!("a credential with the role {role:?} may not do this; {advice}"))
}

/// Keeps the cost of snapshots below that of the log that they replace.
fn snapshot_interval_bytes(seat: &Seat, snapshot: &Bytes) -> u64 {
    seat.view.map.shape.tuning.snapshot_after_bytes.max(2 * snapshot.len() as u64)
}

impl<M: Machine> Term<M> {
    fn new(number: u64, seat: &Seat, now: Now) -> Self {
        let nonce = seat.seed.wrapping_add(number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut calls = Calls::new(Port::Group(seat.group), Vec::new(), nonce);
        calls.set_map(seat.view.map.clone());
        Self {
            number,
            since: now.uptime,
            leader: M::Leader::default(),
            waiting: Waiting::default(),
            proposers: BTreeMap::new(),
            proposed: 0,
            lingering_since: None,
            forwarded: 0,
            calls,
            health_at: now.uptime,
        }
    }

    fn context<'a>(
        &'a mut self,
        seat: &'a Seat,
        now: Now,
        replica: &'a mut Replica,
        applied: u64,
        out: &'a mut dyn Outbox,
    ) -> (&'a mut M::Leader, Context<'a>) {
        let context = Context {
            now,
            view: &seat.view,
            since: self.since,
            forwarded: self.forwarded,
            settled: self.proposed <= applied,
            proposed: &mut self.proposed,
            replica,
            waiting: &mut self.waiting,
            calls: &mut self.calls,
            out,
        };
        (&mut self.leader, context)
    }
}
