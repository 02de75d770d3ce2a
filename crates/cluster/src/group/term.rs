//! What a replica keeps only while it leads.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_model::GOLDEN_RATIO;
use seine_replica::Replica;

use super::ReplicaEnv;
use super::group_commit::GroupCommit;
use crate::actor::calls::Calls;
use crate::actor::{Now, Outbox};
use crate::group::state_machine::{Caller, Context, LeaderTag, StateMachine, Waiting};
use crate::message::wire::Port;

/// A spell as leader.
pub(super) struct Term<M: StateMachine> {
    pub number: u64,
    pub since: Duration,
    pub leader: M::Leader,
    pub waiting: Waiting,
    pub proposers: BTreeMap<u64, Caller>,
    pub proposed: u64,
    pub group_commit: GroupCommit,
    pub forwarded: Bytes,
    pub calls: Calls<LeaderTag>,
    pub health_at: Duration,
}

impl<M: StateMachine> Term<M> {
    pub fn new(number: u64, env: &ReplicaEnv, now: Now) -> Self {
        // Not from the term's number, which comes again after a handover that fails.
        let nonce = env.seed.wrapping_add(now.uptime.as_nanos() as u64).wrapping_mul(GOLDEN_RATIO);
        let mut calls = Calls::new(Port::Group(env.group), Vec::new(), nonce);
        calls.set_map(env.view.map.clone());
        Self {
            number,
            since: now.uptime,
            leader: M::Leader::default(),
            waiting: Waiting::default(),
            proposers: BTreeMap::new(),
            proposed: 0,
            group_commit: GroupCommit::default(),
            forwarded: Bytes::new(),
            calls,
            health_at: now.uptime,
        }
    }

    pub fn context<'a>(
        &'a mut self,
        env: &'a ReplicaEnv,
        now: Now,
        replica: &'a mut Replica,
        applied: u64,
        out: &'a mut dyn Outbox,
    ) -> (&'a mut M::Leader, Context<'a>) {
        let context = Context {
            now,
            view: &env.view,
            since: self.since,
            forwarded: &self.forwarded,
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
