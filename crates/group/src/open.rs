//! A replica that is running: it applies what commits, follows leadership and takes snapshots.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use seine_replica::{Committed, GroupState, Replica, Status};

use super::term::Term;
use super::{ReplicaEnv, is_near};
use crate::actor::{Now, Outbox, Peer};
use crate::message::control::{Note, Query};
use crate::message::map::{GroupId, KeeperId, Placement};
use crate::message::wire::{self, Kind, Port, Response};
use crate::state_machine::{LeaderTag, PUT_OFF, Rejection, StateMachine};
use crate::stored;
use crate::timers::HEALTH_EVERY;

/// What lasts is told as soon as it has grown by this much, since a file can add megabytes in a second.
const TOLD_WITHIN_BYTES: u64 = 1 << 20;
/// What an entry costs in the log beyond its bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
const WAITING_SNAPSHOT_BYTES: u64 = 16 << 20;

pub(super) struct Open<M: StateMachine> {
    pub replica: Replica,
    pub machine: M,
    pub applied: u64,
    pub term: Option<Term<M>>,
    /// Snapshots that wait until the machine no longer reads the entries they would replace.
    pub snapshots: VecDeque<(u64, Bytes)>,
    /// The size of the last snapshot, and of the log since.
    pub snapshot_bytes: u64,
    pub log_bytes: u64,
    pub presumed_until: Option<Duration>,
}

/// Those who may have become voters. That leaves out a minority of newcomers whom a `log` from this
/// very move shows as learners, since most voters would have logged their promotion.
fn witnesses(placement: &Placement, log: Option<Status>) -> Vec<KeeperId> {
    let holders = Vec::from_iter(placement.holders());
    let is_of_this_move = |Status { voters, learners, .. }: &Status| {
        learners.len() <= voters.len() / 2
            && learners.iter().all(|learner| placement.wanted.contains(learner))
            && holders.iter().all(|holder| voters.contains(holder) != learners.contains(holder))
    };
    log.filter(is_of_this_move).map_or(holders, |log| log.voters)
}

/// On tight disks, logs are trimmed in steps of no more than this.
fn most_step_bytes(env: &ReplicaEnv) -> u64 {
    env.view.clock.pressure.trim_after_bytes.unwrap_or(u64::MAX)
}

impl<M: StateMachine> Open<M> {
    pub fn observe(&mut self, env: &ReplicaEnv) {
        let placement = &env.view.map.groups[&env.group];
        let mut wanted = placement.wanted.clone();
        // The first era goes by its leader's charter, and a later keeper may have got another.
        if env.group == GroupId::Control && env.view.map.history.is_empty() {
            wanted.sort_by_key(|keeper| !placement.founders.contains(keeper));
        }
        self.replica.want_members(&wanted);
        self.replica.set_cache_bytes(env.cache_bytes());
        match &placement.reached {
            Some(reached) => self.replica.recall(reached.clone(), &[]),
            // A map from before format 5 says only that the group has moved, and who may hold it.
            None if placement.since > 0 => {
                let is_current = env.placed_before_upgrade == Some(placement.since);
                let log = is_current.then(|| self.replica.status());
                self.replica.recall(GroupState::founded(), &witnesses(placement, log))
            }
            None => {}
        }
        self.machine.observe(&env.view);
        if let Some(term) = &mut self.term {
            term.calls.speak_for(env.keeper, &env.view);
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
        self.replica.drive(now.uptime, &mut |member, message, enveloped_bytes| {
            if let Some(address) = env.view.map.address(member) {
                let kind = Kind::Raft(env.route(env.keeper, env.seed, member));
                let frame = wire::frame(Port::Group(env.group), kind, message);
                let to = Peer::Keeper(address.clone());
                match enveloped_bytes {
                    0 if will_sync => out.send_at_once(to, frame),
                    0 => out.send(to, frame),
                    _ => out.send_enveloped(to, frame, enveloped_bytes),
                }
            }
        })?;
        // Before applying: once deposed, an index may hold another leader's entry.
        self.follow_leadership(env, now, out);
        let applied_before = self.applied;
        while let Some(committed) = self.replica.poll_committed()? {
            match committed {
                Committed::Snapshot { index, data } => self.restore(index, data)?,
                Committed::Entry { index, data } => self.apply(index, data, out)?,
            }
            #[cfg(feature = "planted-bugs")]
            super::audit::note(env.group, self.applied, || self.machine.agreed_state());
            // A restart applies the whole log in one turn, and it can be trimmed only at a snapshot.
            self.take_snapshot_if_due(env);
            // To ask the machine after each entry would cost more than applying it.
            self.replica.expect_reads_from(0);
        }
        if self.applied != applied_before {
            self.replica.expect_reads_from(self.machine.oldest_expected().unwrap_or(u64::MAX));
        }
        self.follow_leadership(env, now, out);
        let more_in = self.machine.work(&mut self.replica, &env.background)?;
        let leader_due = self.lead(env, now, out);
        self.compact(env)?;
        let work_due = more_in.map_or(Duration::MAX, |wait| now.uptime + wait);
        Ok(self.replica.deadline().min(leader_due).min(work_due))
    }

    fn follow_leadership(&mut self, env: &ReplicaEnv, now: Now, out: &mut dyn Outbox) {
        let leading = self.replica.leading();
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

    fn restore(&mut self, index: u64, data: Bytes) -> Result<(), Rejection> {
        (self.applied, self.snapshot_bytes, self.log_bytes) = (index, data.len() as u64, 0);
        self.snapshots.clear();
        self.machine.restore(data)
    }

    fn apply(&mut self, index: u64, data: Bytes, out: &mut dyn Outbox) -> Result<(), Rejection> {
        self.applied = index;
        self.log_bytes += data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        // The leader unpacked this before proposing it, so only a newer format fails here, and to
        // skip that would split the replicas.
        let (command, bulk) = stored::load(&data)?;
        let answer = self.machine.apply(index, command, bulk);
        if let Some(term) = &mut self.term
            && let Some(caller) = term.proposers.remove(&index)
        {
            match answer {
                Ok(body) if body == PUT_OFF => term.waiting.put_off(caller),
                answer => term.waiting.answer(caller, answer.map(|body| vec![body]), out),
            }
        }
        Ok(())
    }

    fn lead(&mut self, env: &ReplicaEnv, now: Now, out: &mut dyn Outbox) -> Duration {
        let Some(term) = &mut self.term else { return Duration::MAX };
        while let Some((tag, answer)) = term.calls.poll_answer() {
            if tag == LeaderTag::Handover {
                M::handed_over(&mut term.leader, answer);
                continue;
            }
            match answer.body() {
                Ok(forwarded) if tag == LeaderTag::Forward => term.forwarded = forwarded,
                Err(error) if tag == LeaderTag::Forward => {
                    tracing::error!(error, "not forwarded");
                    env.report_stop(format!("its output was refused: {error}"), out);
                }
                _ => {}
            }
        }
        while let Some((_, caller, query)) =
            term.unconfirmed.pop_front_if(|(number, ..)| self.replica.is_confirmed(*number))
        {
            let (leader, mut context) = term.context(env, now, &mut self.replica, 0, out);
            if let Err(rejection) = self.machine.query(leader, &mut context, caller, query) {
                term.waiting.answer(caller, Err(rejection), out);
            }
        }
        let lasting_bytes = self.machine.lasting_bytes();
        if is_near(term.health_at, now) || lasting_bytes > term.told_bytes + TOLD_WITHIN_BYTES {
            (term.health_at, term.told_bytes) = (now.uptime + HEALTH_EVERY, lasting_bytes);
            let note = Note::Health {
                group: env.group,
                leader: env.keeper,
                placed_since: env.view.map.groups[&env.group].since,
                replica: self.replica.status(),
                snapshot_bytes: self.snapshot_bytes,
                lasting_bytes,
            };
            term.calls.cancel(|tag| *tag == LeaderTag::Health);
            term.calls.query(GroupId::Control, wire::pack(&Query::Note(note)), LeaderTag::Health);
        }
        let (leader, mut context) = term.context(env, now, &mut self.replica, self.applied, out);
        let due = self.machine.lead(leader, &mut context);
        due.min(term.calls.drive(now, out)).min(term.health_at)
    }

    fn take_snapshot_if_due(&mut self, env: &ReplicaEnv) {
        let least_bytes = env.view.map.shape.tuning.snapshot_after_bytes.min(most_step_bytes(env));
        // A snapshot must cost less than the log that it replaces.
        if self.log_bytes < least_bytes.max(2 * self.snapshot_bytes).max(1) {
            return;
        }
        // They wait in memory until the log can be trimmed, so large ones are spread over its length.
        let waiting_bytes: u64 = self.snapshots.iter().map(|(_, it)| it.len() as u64).sum();
        let fitting = (WAITING_SNAPSHOT_BYTES / self.snapshot_bytes.max(1)).max(1);
        if self.snapshots.is_empty()
            || waiting_bytes < WAITING_SNAPSHOT_BYTES
                && self.log_bytes >= self.replica.status().disk_bytes / fitting
        {
            let snapshot = self.machine.snapshot();
            (self.snapshot_bytes, self.log_bytes) = (snapshot.len() as u64, 0);
            self.snapshots.push_back((self.applied, snapshot));
        }
    }

    fn compact(&mut self, env: &ReplicaEnv) -> Result<(), Rejection> {
        let file_bytes = env.view.map.shape.tuning.log_file_bytes;
        self.replica.set_segment_bytes(file_bytes.min(most_step_bytes(env)));
        self.take_snapshot_if_due(env);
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

#[test]
fn after_an_upgrade_only_a_few_learners_of_the_present_move_are_not_waited_for() {
    let awaited = |wanted: &[u64], outgoing: &[u64], log: Option<(&[u64], &[u64])>| {
        let (founders, wanted, outgoing) = (Vec::new(), wanted.into(), outgoing.into());
        let log = log.map(|(voters, learners)| Status {
            voters: voters.into(),
            learners: learners.into(),
            ..Status::default()
        });
        witnesses(&Placement { founders, wanted, outgoing, since: 1, reached: None }, log).len()
    };
    let adding = Some((&[1, 2, 3][..], &[4][..]));
    assert_eq!(awaited(&[1, 2, 4], &[3], adding), 3);
    assert_eq!(awaited(&[1, 2, 4], &[3], None), 4);
    // The start of a log that is being copied back to its founders.
    assert_eq!(awaited(&[1, 2, 3], &[4], adding), 4);
    assert_eq!(awaited(&[1, 2, 4], &[3, 5], adding), 5);
    assert_eq!(awaited(&[4], &[1], Some((&[1], &[4]))), 2);
}
