//! What a replica keeps only while it leads.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::GOLDEN_RATIO;
use seine_replica::Replica;

use super::Seat;
use super::gathering::Gathering;
use crate::calls::Calls;
use crate::machine::{Caller, Context, Errand, Machine, Waiting};
use crate::{Now, Outbox, Port};

/// A spell as leader.
pub(super) struct Term<M: Machine> {
    pub number: u64,
    pub since: Duration,
    pub leader: M::Leader,
    pub waiting: Waiting,
    pub proposers: BTreeMap<u64, Caller>,
    pub proposed: u64,
    pub gathering: Gathering,
    pub forwarded: u64,
    pub calls: Calls<Errand>,
    pub health_at: Duration,
}

impl<M: Machine> Term<M> {
    pub fn new(number: u64, seat: &Seat, now: Now) -> Self {
        let nonce = seat.seed.wrapping_add(number).wrapping_mul(GOLDEN_RATIO);
        let mut calls = Calls::new(Port::Group(seat.group), Vec::new(), nonce);
        calls.set_map(seat.view.map.clone());
        Self {
            number,
            since: now.uptime,
            leader: M::Leader::default(),
            waiting: Waiting::default(),
            proposers: BTreeMap::new(),
            proposed: 0,
            gathering: Gathering::default(),
            forwarded: 0,
            calls,
            health_at: now.uptime,
        }
    }

    pub fn context<'a>(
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
