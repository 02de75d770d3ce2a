//! What a replica keeps only while it leads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seine_model::GOLDEN_RATIO;
use seine_replica::Replica;

use super::ReplicaEnv;
use super::group_commit::GroupCommit;
use crate::actor::calls::Calls;
use crate::actor::{Now, Outbox};
use crate::message::wire::Port;
use crate::state_machine::{Caller, Context, LeaderTag, StateMachine, Waiting};

/// A spell as leader.
pub(super) struct Term<M: StateMachine> {
    pub number: u64,
    pub since: Duration,
    pub leader: M::Leader,
    pub waiting: Waiting,
    pub proposers: BTreeMap<u64, Caller>,
    /// Queries that wait for a roll call, with its number.
    pub unconfirmed: VecDeque<(u64, Caller, M::Query)>,
    pub proposed: u64,
    pub group_commit: GroupCommit,
    pub forwarded: Bytes,
    pub calls: Calls<LeaderTag>,
    pub health_at: Duration,
    /// The lasting bytes that control was last told of.
    pub told_bytes: u64,
}

impl<M: StateMachine> Term<M> {
    pub fn new(number: u64, env: &ReplicaEnv, now: Now) -> Self {
        // Not from the term's number, which comes again after a handover that fails.
        let nonce = env.seed.wrapping_add(now.uptime.as_nanos() as u64).wrapping_mul(GOLDEN_RATIO);
        let mut calls = Calls::new(Port::Group(env.group), Vec::new(), nonce);
        calls.speak_for(env.keeper, &env.view);
        Self {
            number,
            since: now.uptime,
            leader: M::Leader::default(),
            waiting: Waiting::default(),
            proposers: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            proposed: 0,
            group_commit: GroupCommit::default(),
            forwarded: Bytes::new(),
            calls,
            health_at: now.uptime,
            told_bytes: 0,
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
            time: env.time.map(|agreed| agreed.wall_at(now.uptime)),
            view: &env.view,
            seat: (env.group, env.keeper),
            since: self.since,
            run: env.seed,
            background: &env.background,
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

#[cfg(test)]
mod tests {
    use seine_model::Role;

    use super::*;
    use crate::actor::Peer;
    use crate::message::map::{Charter, GroupId, KeeperInfo, Map, Shape, View};
    use crate::message::tuning::ms;
    use crate::state_machine::Rejection;

    struct Unused;

    impl StateMachine for Unused {
        type Command = u64;
        type Query = ();
        type Leader = ();

        fn permits_command(_: Role, _: &u64) -> bool {
            unreachable!()
        }
        fn permits_query(_: Role, (): &()) -> bool {
            unreachable!()
        }
        fn apply(&mut self, _: u64, _: u64, _: Bytes) -> Result<Bytes, Rejection> {
            unreachable!()
        }
        fn query(
            &mut self,
            (): &mut (),
            _: &mut Context,
            _: Caller,
            (): (),
        ) -> Result<(), Rejection> {
            unreachable!()
        }
        fn lead(&mut self, (): &mut (), _: &mut Context) -> Duration {
            unreachable!()
        }
        fn snapshot(&self) -> Bytes {
            unreachable!()
        }
        fn restore(&mut self, _: Bytes) -> Result<(), Rejection> {
            unreachable!()
        }
    }

    struct Sent(Vec<Vec<Bytes>>);

    impl Outbox for Sent {
        fn send(&mut self, _: Peer, parts: Vec<Bytes>) {
            self.0.push(parts);
        }

        fn max_frame_bytes(&self) -> usize {
            usize::MAX
        }
    }

    #[test]
    fn a_term_that_comes_again_after_a_failed_handover_numbers_its_calls_anew() {
        let founders = vec![KeeperInfo { name: "k".into(), address: "k".into() }];
        let (shape, rules) = (Shape::smallest(), Default::default());
        let map = Map::founding(&Charter { id: 1, shape, founders, rules, workers: None });
        let env = ReplicaEnv {
            time: None,
            placed_before_upgrade: None,
            group: GroupId::Central,
            keeper: 1,
            memory: None,
            resident_bytes: Default::default(),
            view: View { map: map.into(), clock: Default::default() },
            disk: Box::new(|| unreachable!()),
            background: Box::new(|_, _| {}),
            seed: 1,
        };
        let mut sent = Sent(Vec::new());
        for uptime in [ms(1_000), ms(1_800)] {
            let now = Now { uptime, wall: 0 };
            let mut calls = Term::<Unused>::new(7, &env, now).calls;
            calls.query(GroupId::Control, Bytes::new(), LeaderTag::Health);
            calls.drive(now, &mut sent);
        }
        assert_ne!(sent.0[0], sent.0[1]);
    }
}
