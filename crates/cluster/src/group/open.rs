//! A replica that is running: it applies what commits, follows leadership and takes snapshots.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use seine_replica::{Committed, Replica};

use super::background::{Loan, POLL_EVERY};
use super::snapshots::SnapshotTimer;
use super::term::Term;
use super::{NewMachine, ReplicaEnv, is_near};
use crate::actor::{Now, Outbox, Peer};
use crate::group::state_machine::{LeaderTag, Rejection, StateMachine};
use crate::message::control::{Note, Query};
use crate::message::map::GroupId;
use crate::message::stored;
use crate::message::tuning::ms;
use crate::message::wire::{self, Kind, Port, Response};

const HEALTH_EVERY: Duration = ms(1_000);

pub(super) struct Open<M: StateMachine> {
    pub replica: Replica,
    /// An empty one while the real one is on loan.
    pub machine: M,
    pub new_machine: NewMachine<M>,
    pub loan: Option<Loan<M>>,
    pub applied: u64,
    pub term: Option<Term<M>>,
    /// Snapshots that wait until the machine no longer reads the entries they would replace.
    pub snapshots: VecDeque<(u64, Bytes)>,
    pub snapshot_timer: SnapshotTimer,
    pub presumed_until: Option<Duration>,
}

impl<M: StateMachine> Open<M> {
    pub fn observe(&mut self, env: &ReplicaEnv) {
        self.replica.want_members(&env.view.map.groups[&env.group].wanted);
        self.machine.observe(&env.view);
        if let Some(term) = &mut self.term {
            term.calls.set_map(env.view.map.clone());
        }
    }

    pub fn drive(
        &mut self,
        env: &ReplicaEnv,
        now: Now,
        out: &mut dyn Outbox,
    ) -> Result<Duration, Rejection> {
        if let Some(until) = self.term.as_mut().and_then(|t| t.group_commit.waits_until(now.uptime))
        {
            return Ok(until);
        }
        if self.presumed_until.take_if(|until| *until <= now.uptime).is_some() {
            self.replica.presume_lost(&[]);
        }
        let will_sync = self.term.is_some() && !self.replica.is_written();
        self.replica.drive(now.uptime, &mut |member, message, sealed_bytes| {
            if let Some(address) = env.view.map.address(member) {
                let kind = Kind::Raft { from: env.keeper };
                let frame = wire::frame(Port::Group(env.group), kind, message);
                let to = Peer::Keeper(address.clone());
                match sealed_bytes {
                    0 if will_sync => out.send_at_once(to, frame),
                    0 => out.send(to, frame),
                    _ => out.send_sealed(to, frame, sealed_bytes),
                }
            }
        })?;
        // Before applying: once deposed, an index may hold another leader's entry.
        self.follow_leadership(env, now, out);
        self.take_back(env)?;
        let has_work = self.apply_some(env, out)?;
        self.follow_leadership(env, now, out);
        let leader_due = self.lead(env, now, out);
        self.compact(env)?;
        if M::IS_COSTLY {
            self.replica.want_standbys(self.snapshot_timer.standbys(env));
        }
        Ok(match self.loan {
            Some(_) => self.replica.deadline().min(now.uptime + POLL_EVERY),
            None if has_work => now.uptime,
            None => self.replica.deadline().min(leader_due),
        })
    }

    /// Returns whether more may be left. A costly machine gets one piece, so that a long replay
    /// holds up no vote or commit.
    fn apply_some(&mut self, env: &ReplicaEnv, out: &mut dyn Outbox) -> Result<bool, Rejection> {
        let mut bytes = 0;
        while self.loan.is_none() {
            if self.machine.work() || M::IS_COSTLY && bytes >= env.piece_bytes() {
                return Ok(true);
            }
            match self.replica.poll_committed()? {
                Some(Committed::Snapshot { index, data }) => self.restore(env, index, data)?,
                Some(Committed::Entry { index, data }) => {
                    bytes += data.len() as u64;
                    self.apply(index, data, out)?;
                }
                None if self.replica.has_snapshot_waiting() && self.applied > 0 => {
                    let obsolete = self.replace_machine(env);
                    (env.background)(Box::new(|| drop(obsolete)));
                    (self.applied, self.snapshot_timer) = Default::default();
                }
                None => break,
            }
            self.replica.expect_reads_from(self.machine.oldest_expected().unwrap_or(u64::MAX));
        }
        Ok(false)
    }

    fn replace_machine(&mut self, env: &ReplicaEnv) -> M {
        std::mem::replace(&mut self.machine, (self.new_machine)(&env.view))
    }

    /// Runs a job on a snapshot of about this size: at once if that is small or this replica leads.
    fn run_job(
        &mut self,
        env: &ReplicaEnv,
        bytes: u64,
        job: impl FnOnce(&mut M) -> Result<Option<Bytes>, Rejection> + Send + 'static,
    ) -> Result<(), Rejection> {
        if bytes < env.piece_bytes() || self.term.is_some() {
            let made = job(&mut self.machine)?;
            self.keep(made);
        } else {
            self.loan = Some(Loan::start(&env.background, self.replace_machine(env), job));
            self.replica.set_busy(bytes);
        }
        Ok(())
    }

    fn take_back(&mut self, env: &ReplicaEnv) -> Result<(), Rejection> {
        if let Some((machine, made)) = self.loan.as_ref().map_or(Ok(None), Loan::poll)? {
            (self.machine, self.loan) = (machine, None);
            self.machine.observe(&env.view);
            self.replica.set_busy(0);
            self.keep(made);
        }
        Ok(())
    }

    fn keep(&mut self, made: Option<Bytes>) {
        if let Some(snapshot) = made {
            self.snapshot_timer = SnapshotTimer::after(&snapshot);
            self.snapshots.push_back((self.applied, snapshot));
        }
    }

    fn follow_leadership(&mut self, env: &ReplicaEnv, now: Now, out: &mut dyn Outbox) {
        let leading = self.replica.leading().filter(|_| self.loan.is_none());
        if leading == self.term.as_ref().map(|term| term.number) {
            return;
        }
        tracing::info!(group = %env.group, term = leading, leads = leading.is_some(), "leadership");
        let next = leading.map(|number| Term::new(number, env, now));
        if let Some(ended) = std::mem::replace(&mut self.term, next) {
            for caller in ended.waiting.into_callers() {
                caller.respond(
                    Response::NotLeader { hint: self.leader_address(env) },
                    Vec::new(),
                    out,
                );
            }
        }
    }

    fn restore(&mut self, env: &ReplicaEnv, index: u64, data: Bytes) -> Result<(), Rejection> {
        self.applied = index;
        self.snapshots.clear();
        self.snapshot_timer = SnapshotTimer::after(&data);
        self.run_job(env, data.len() as u64, |machine| machine.restore(data).map(|()| None))
    }

    fn apply(&mut self, index: u64, data: Bytes, out: &mut dyn Outbox) -> Result<(), Rejection> {
        self.applied = index;
        self.snapshot_timer.count_entry(&data);
        // The leader unpacked this before proposing it, so only a newer format fails here, and to
        // skip that would split the replicas.
        let (command, bulk) = stored::load(&data)?;
        let answer = self.machine.apply(index, command, bulk);
        if let Some(term) = &mut self.term
            && let Some(caller) = term.proposers.remove(&index)
        {
            term.waiting.answer(caller, answer.map(|body| vec![body]), out);
        }
        Ok(())
    }

    fn lead(&mut self, env: &ReplicaEnv, now: Now, out: &mut dyn Outbox) -> Duration {
        let Some(term) = &mut self.term else { return Duration::MAX };
        while let Some((tag, answer)) = term.calls.poll_answer() {
            match answer.body() {
                Ok(forwarded) if tag == LeaderTag::Forward => term.forwarded = forwarded,
                Err(error) if tag == LeaderTag::Forward => tracing::error!(error, "not forwarded"),
                _ => {}
            }
        }
        if is_near(term.health_at, now) {
            term.health_at = now.uptime + HEALTH_EVERY;
            let note = Note::Health {
                group: env.group,
                leader: env.keeper,
                placed_since: env.view.map.groups[&env.group].since,
                replica: self.replica.status(),
            };
            term.calls.cancel(|tag| *tag == LeaderTag::Health);
            term.calls.query(GroupId::Control, wire::pack(&Query::Note(note)), LeaderTag::Health);
        }
        let (leader, mut context) = term.context(env, now, &mut self.replica, self.applied, out);
        let due = self.machine.lead(leader, &mut context);
        due.min(term.calls.drive(now, out)).min(term.health_at)
    }

    fn compact(&mut self, env: &ReplicaEnv) -> Result<(), Rejection> {
        self.snapshot_timer.hinted_bytes = self.machine.snapshot_bytes_hint();
        if self.loan.is_none() && self.snapshot_timer.is_time(env, M::IS_COSTLY, &mut self.replica)
        {
            let bytes = self.snapshot_timer.expected_bytes();
            self.run_job(env, bytes, |machine| Ok(Some(machine.snapshot())))?;
        }
        if self.snapshots.is_empty() || self.loan.is_some() {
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
