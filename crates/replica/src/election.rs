//! When a follower stands for election.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::Config;

/// A pre-vote and a vote each go there and back.
const TURNS_OF_AN_ELECTION: u32 = 4;

/// The candidate's vote, the voters' and the term's first entry are synced in a row. One hang of a
/// disk must not put off the next attempt for long.
pub fn syncs_of_an_election(election: Duration, sync_time: Duration) -> Duration {
    sync_time.min(election) * 3
}

pub struct ElectionTimer {
    random: Pcg64Mcg,
    heartbeat: Duration,
    election: Duration,
    due: Duration,
    /// Until then there is known to be no leader, so a failed attempt is soon repeated.
    expedite_until: Duration,
    /// Until then the leader is thought to be alive, and candidates are ignored.
    lease_until: Duration,
    grace: Duration,
}

impl ElectionTimer {
    pub fn new(config: &Config, now: Duration) -> Self {
        Self {
            random: Pcg64Mcg::seed_from_u64(config.seed),
            heartbeat: config.heartbeat,
            election: config.election,
            due: now + config.election,
            expedite_until: now,
            lease_until: now,
            grace: Duration::ZERO,
        }
    }

    pub fn due(&self) -> Duration {
        self.due + self.grace
    }

    /// What a member whose own turns are late adds to each wait for the others.
    pub fn grace(&self) -> Duration {
        self.grace
    }

    /// Random waits no longer part late members, so each leaves time for those `ahead` of it.
    /// Returns whether that brings the election forward.
    pub fn set_lateness(&mut self, lateness: Duration, ahead: usize) -> bool {
        let turns = TURNS_OF_AN_ELECTION * (1 + ahead.min(4) as u32);
        let grace = lateness.min(self.election) * turns;
        std::mem::replace(&mut self.grace, grace) > grace
    }

    pub fn in_leader_lease(&self, now: Duration) -> bool {
        now < self.lease_until
    }

    /// Should it go silent, members stand in the order of their `rank`. Groups that had one leader
    /// then get one again, sooner than random timeouts would give it. A leader is silent while it syncs,
    /// so `sync_time` is the lesser of its own and this member's, which would do no better.
    pub fn heard_leader(&mut self, now: Duration, rank: usize, sync_time: Duration) {
        let now = now + syncs_of_an_election(self.election, sync_time);
        // A first attempt fails if another member has heard the leader a little later.
        (self.lease_until, self.expedite_until) = (now + self.election, now + self.election * 2);
        let turn = self.election / 5;
        let after_others = turn * rank.min(4) as u32;
        self.due = self.lease_until + after_others + self.random.random_range(turn / 4..=turn / 2);
    }

    /// A new attempt would spoil the election that has begun.
    pub fn await_outcome(&mut self, now: Duration, sync_time: Duration) {
        self.expedite_until = now;
        self.restart(now + syncs_of_an_election(self.election, sync_time));
    }

    pub fn restart(&mut self, now: Duration) {
        let least = if now < self.expedite_until { self.heartbeat / 2 } else { self.election };
        self.due = now + self.random.random_range(least..=least * 2);
    }

    /// Stands soon, after the `rank` members that have a better claim.
    pub fn expedite(&mut self, now: Duration, rank: usize) {
        self.expedite_until = now + self.election;
        let turn = self.heartbeat / 4;
        self.due = now + turn * rank as u32 + self.random.random_range(Duration::ZERO..=turn / 8);
    }
}
