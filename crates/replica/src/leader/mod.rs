//! A leader's duties for one term: replicate to the followers, change the membership, and know when to go.

mod follower;
mod roll_call;

use std::{collections::BTreeMap, time::Duration};

use follower::Follower;
use roll_call::RollCall;

use crate::{
    Config, Error, MemberId,
    consensus::Consensus,
    election::syncs_of_an_election,
    encoding::serialize,
    rounds::PeerChange,
    wire::{Body, Fitness},
};

/// For how many election timeouts a leader and its successor must have been steady before a
/// handover by choice. It keeps a member that fails in a loop from taking the group with it.
const STEADY_ELECTIONS: u32 = 2;
/// For how many a newcomer may take to open its files and rejoin.
const JOINING_ELECTIONS: u32 = 6;
/// For how many its appends must queue for every follower, before it blames its own link.
const CONGESTED_ELECTIONS: u32 = 4;
/// A follower outpaces a leader whose syncs take so many times as long as its own, and at least one
/// part in so many of a slow one. Half of that keeps a preferred member from taking the lead back.
const OUTPACED_FROM: u32 = 4;
/// An idle group's last syncs say nothing of the present, so that must last for so many entries too.
const OUTPACED_ENTRIES: u64 = 8;

fn outpaces(config: &Config, quick_sync: Duration, slow_sync: Duration) -> bool {
    slow_sync > (quick_sync * OUTPACED_FROM).max(config.slow_sync / OUTPACED_FROM)
}

pub struct Leader {
    pub term: u64,
    /// Its user has too much to load or apply before it can serve.
    pub is_behind: bool,
    pub sync_time: Duration,
    pub roll_call: RollCall,
    /// The followers that keep ready to take over.
    pub standbys: Vec<MemberId>,
    /// Who is to take over, once it has applied its backlog.
    heir: Option<MemberId>,
    since: Duration,
    reconfigured_at: Duration,
    /// By how much its turns have lately missed the heartbeat. One long turn counts for little.
    lateness: Duration,
    /// When some follower last had no queue.
    clear_at: Duration,
    /// The index of the term's first entry.
    opening: u64,
    /// The user leads once it has been handed everything up to here.
    ready_at: u64,
    followers: BTreeMap<MemberId, Follower>,
    /// The index of the membership that `followers` were last told of.
    announced: u64,
    handover: Option<LeadershipTransfer>,
    no_handover_until: Duration,
}

struct LeadershipTransfer {
    to: MemberId,
    until: Duration,
    /// What the heir had acknowledged when `until` was set.
    matched: u64,
    invited: bool,
}

impl Leader {
    pub fn new(config: &Config, consensus: &Consensus, now: Duration) -> Self {
        let opening = consensus.last().index;
        let mut leader = Self {
            term: consensus.term(),
            is_behind: false,
            sync_time: Duration::ZERO,
            roll_call: RollCall::default(),
            standbys: Vec::new(),
            heir: None,
            since: now,
            reconfigured_at: now,
            lateness: Duration::ZERO,
            clear_at: now,
            opening,
            ready_at: opening,
            followers: BTreeMap::new(),
            announced: consensus.members().index,
            handover: None,
            no_handover_until: now + config.election * STEADY_ELECTIONS,
        };
        leader.list_followers(config, consensus, now);
        leader
    }

    pub fn is_ready(&self, applied: u64) -> bool {
        self.handover.is_none() && applied >= self.ready_at
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    pub fn next_heartbeat(&self, config: &Config) -> Option<Duration> {
        self.followers.values().map(|follower| follower.sent_at + config.heartbeat).min()
    }

    pub fn new_round(&mut self, now: Duration, from: MemberId, change: PeerChange) {
        self.followers.values_mut().for_each(|follower| follower.probed = None);
        if let Some(follower) =
            self.followers.get_mut(&from).filter(|_| change == PeerChange::Started)
        {
            *follower = Follower::new(now);
        }
    }

    pub fn heard(&mut self, config: &Config, now: Duration, from: MemberId, fitness: Fitness) {
        if let Some(follower) = self.followers.get_mut(&from) {
            // One that answers in fits and starts would lose the lead again, whatever its disk.
            // The gap is only its own if this leader was running meanwhile.
            let was_running = now <= self.reconfigured_at + config.heartbeat * 5 / 4;
            let silent_since = follower.heard_at.unwrap_or(follower.steady_since);
            // One answer can wait for the sync that is under way, and for its own.
            let sync_time = Duration::from_millis(fitness.sync_ms.into());
            let syncs = config.slow_sync.max(sync_time * 2);
            if was_running && now > silent_since + config.heartbeat + syncs {
                follower.steady_since = now;
            }
            follower.heard_at = Some(now);
            follower.sync_time = sync_time;
            follower.backlog_bytes = fitness.backlog_bytes;
        }
    }

    pub fn received(&mut self, now: Duration, from: MemberId, index: u64, blocks: u64) {
        if let Some(follower) = self.followers.get_mut(&from)
            && let Some(sending) =
                follower.snapshot.as_mut().filter(|sending| sending.index == index)
            && sending.acknowledge(now, blocks)
        {
            follower.probed = None;
        }
    }

    /// Raft's check-quorum: false once a majority has been silent for as long as the slowest of
    /// them would wait before an election.
    pub fn has_quorum(&self, config: &Config, consensus: &Consensus, now: Duration) -> bool {
        consensus.members().has_majority(|id| {
            let (heard_at, sync_time) =
                self.followers.get(&id).map(|it| (it.heard_at, it.sync_time)).unwrap_or_default();
            let syncs =
                syncs_of_an_election(config.election, sync_time.min(consensus.store().sync_time()));
            id == config.id || now < heard_at.unwrap_or(self.since) + config.election * 2 + syncs
        })
    }

    /// Whether a member answers, has written in this term, and has been sent all that is committed.
    pub fn is_caught_up(
        &self,
        config: &Config,
        consensus: &Consensus,
        now: Duration,
        id: MemberId,
    ) -> bool {
        let progress = consensus.progress(id);
        id == config.id
            || self.followers.get(&id).is_some_and(|follower| follower.answers(config, now))
                && progress.matched >= self.opening.max(consensus.members().index)
                && progress.next > consensus.committed().index
    }

    pub fn is_out_of_reach(&self, config: &Config, now: Duration, id: MemberId) -> bool {
        self.followers.get(&id).is_some_and(|follower| {
            let silent_since = follower.heard_at.unwrap_or(follower.steady_since);
            now >= silent_since + config.election * JOINING_ELECTIONS
        })
    }

    /// Whether a follower that answers has yet to acknowledge `index`.
    pub fn is_awaited(
        &self,
        config: &Config,
        consensus: &Consensus,
        now: Duration,
        index: u64,
    ) -> bool {
        let lacks = |id| consensus.progress(id).matched < index;
        self.followers.iter().any(|(&id, follower)| follower.answers(config, now) && lacks(id))
    }

    /// The first entry that a follower which answers has yet to be sent.
    pub fn oldest_unsent(&self, config: &Config, consensus: &Consensus, now: Duration) -> u64 {
        let answering = self.followers.iter().filter(|(_, follower)| follower.answers(config, now));
        answering.map(|(&id, _)| consensus.progress(id).next).min().unwrap_or(u64::MAX)
    }

    /// The first candidate that answers, and the next ones for as long as none before them is ready.
    pub fn choose_standbys(&mut self, config: &Config, now: Duration, candidates: &[MemberId]) {
        self.standbys.clear();
        for &id in candidates {
            let Some(follower) = self.followers.get(&id).filter(|it| it.answers(config, now))
            else {
                continue;
            };
            self.standbys.push(id);
            if follower.has_applied(config) {
                break;
            }
        }
    }

    fn lets_rest(&self, id: MemberId) -> bool {
        !self.is_behind && self.heir != Some(id) && !self.standbys.contains(&id)
    }

    /// The followers that may leave their backlogs undone.
    pub fn resting(&self) -> Vec<MemberId> {
        self.followers.keys().copied().filter(|&id| self.lets_rest(id)).collect()
    }

    /// Whether a follower should be able to lead soon, and is not.
    pub fn is_behind(&self, config: &Config, id: MemberId) -> bool {
        let follower = self.followers.get(&id).filter(|_| !self.lets_rest(id));
        follower.is_some_and(|follower| follower.backlog_bytes > config.quick_bytes)
    }

    pub fn is_congested(&self, config: &Config, now: Duration) -> bool {
        now >= self.clear_at + config.election * CONGESTED_ELECTIONS
    }

    pub fn is_sending_snapshot(&self) -> bool {
        self.followers.values().any(|follower| follower.snapshot.is_some())
    }

    /// Takes the next step towards the `wanted` members, or towards a better leader.
    pub fn reconfigure(
        &mut self,
        config: &Config,
        consensus: &mut Consensus,
        now: Duration,
        wanted: &[MemberId],
    ) {
        let late =
            now.saturating_sub(self.reconfigured_at + config.heartbeat).min(config.slow_sync * 2);
        // It counts as slow after four late turns at the soonest, when late followers have said so too.
        (self.reconfigured_at, self.lateness) = (now, (self.lateness * 5 + late) / 6);
        if self.followers.len() < 2 || !self.followers.values().all(|it| it.has_queue(config, now))
        {
            self.clear_at = now;
        }
        // Nothing is proposed meanwhile, so an heir that keeps acknowledging will have all.
        if let Some(LeadershipTransfer { to, until, matched, invited: false }) = &mut self.handover
            && consensus.progress(*to).matched > *matched
        {
            (*matched, *until) =
                (consensus.progress(*to).matched, (*until).max(now + config.election));
        }
        if self.handover.take_if(|handover| now >= handover.until).is_some() {
            // The user saw its leadership end, so it starts again as in a new term.
            self.ready_at = consensus.last().index;
            self.no_handover_until = now + config.election * STEADY_ELECTIONS * 2;
        }
        let (members, last) = (consensus.members(), consensus.last().index);
        for follower in self.followers.values_mut() {
            let since = follower.outpaces_since.or(Some((now, last)));
            follower.outpaces_since =
                since.filter(|_| outpaces(config, follower.sync_time, self.sync_time));
        }
        let changing = consensus.store().metadata().members_at(last).index != members.index;
        if changing || self.handover.is_some() || consensus.committed().index < self.opening {
            return;
        }
        let caught_up = |id| self.is_caught_up(config, consensus, now, id);
        let step = (!wanted.is_empty()).then(|| members.step_towards(wanted, config.id, caught_up));
        if let Some(mut next) = step.flatten() {
            next.index = last + 1;
            consensus.propose(true, serialize(&next).into(), None);
        } else {
            self.heir = self.better_leader(config, consensus, now, wanted);
            let syncs = |to| syncs_of_an_election(config.election, self.followers[&to].sync_time);
            let until = |to| now + config.election + syncs(to);
            self.handover =
                (self.heir.filter(|id| self.followers[id].has_applied(config))).map(|to| {
                    LeadershipTransfer {
                        to,
                        until: until(to),
                        matched: consensus.progress(to).matched,
                        invited: false,
                    }
                });
        }
    }

    fn better_leader(
        &self,
        config: &Config,
        consensus: &Consensus,
        now: Duration,
        wanted: &[MemberId],
    ) -> Option<MemberId> {
        let own_sync = self.sync_time.max(self.lateness);
        let is_slow = own_sync > config.slow_sync;
        let leaves = !wanted.is_empty() && !wanted.contains(&config.id);
        // One that leaves must make do with the fastest of those that stay.
        let staying = wanted.iter().filter_map(|id| self.followers.get(id));
        let fastest = staying.filter(|it| it.answers(config, now)).map(|it| it.sync_time).min();
        let bearable = config.slow_sync.max(own_sync).max(fastest.unwrap_or_default());
        let is_better = |id: &MemberId| {
            let Some(follower) = self.followers.get(id) else { return false };
            let is_preferred = wanted.first() == Some(id)
                && follower.sync_time < config.slow_sync / 2
                && !outpaces(config, self.sync_time, follower.sync_time * 2);
            let is_faster = is_slow && follower.sync_time < own_sync / 2
                || follower.outpaces_since.is_some_and(|(since, index)| {
                    now >= since + config.election * STEADY_ELECTIONS
                        && consensus.last().index >= index + OUTPACED_ENTRIES
                });
            let would_hand_back = wanted.contains(&config.id) && !wanted.contains(id);
            let is_wanted_now = (is_preferred
                || is_faster && !would_hand_back
                || leaves && wanted.contains(id) && follower.sync_time <= bearable)
                && now
                    >= self
                        .no_handover_until
                        .max(follower.steady_since + config.election * STEADY_ELECTIONS);
            (is_wanted_now || self.is_behind && follower.has_applied(config))
                && consensus.members().voters.contains(id)
                && self.is_caught_up(config, consensus, now, *id)
        };
        let better = wanted.iter().chain(&consensus.members().voters).copied().filter(is_better);
        better.min_by_key(|id| !self.followers[id].has_applied(config))
    }

    /// The voter to invite when this leader's disk has failed.
    pub fn successor(
        &self,
        config: &Config,
        consensus: &Consensus,
        now: Duration,
    ) -> Option<MemberId> {
        let voters = consensus.members().voters.iter().copied();
        voters
            .filter(|&id| id != config.id && self.is_caught_up(config, consensus, now, id))
            .max_by_key(|&id| (consensus.progress(id).next, consensus.progress(id).matched))
    }

    /// Sends entries, snapshots and heartbeats. Entries may go before this leader's own sync.
    pub fn replicate(
        &mut self,
        config: &Config,
        consensus: &mut Consensus,
        now: Duration,
        send: &mut dyn FnMut(MemberId, Body),
    ) -> Result<(), Error> {
        // If a follower dropped entries for a term that no disk has, a floor could be out of reach.
        if consensus.store().durable().term != self.term {
            return Ok(());
        }
        let announce = self.announced != consensus.members().index;
        if announce {
            self.list_followers(config, consensus, now);
        }
        for (&id, follower) in &mut self.followers {
            // Heartbeats that are nearly due go along, to save a wake-up.
            let beat = announce || now >= follower.sent_at + config.heartbeat / 2;
            follower.replicate(id, config, consensus, now, beat, send)?;
        }
        if let Some(number) = self.roll_call.due(config, consensus.members(), now) {
            self.followers
                .keys()
                .for_each(|&id| send(id, Body::RollCall { term: self.term, number }));
        }
        if let Some(handover) = self.handover.as_mut().filter(|handover| !handover.invited)
            && consensus.progress(handover.to).matched == consensus.last().index
        {
            handover.invited = true;
            send(handover.to, Body::TimeoutNow { term: self.term });
        }
        Ok(())
    }

    fn list_followers(&mut self, config: &Config, consensus: &Consensus, now: Duration) {
        let members = consensus.members();
        self.announced = members.index;
        self.followers.retain(|&id, _| members.contains(id));
        for id in members.all().filter(|&id| id != config.id) {
            self.followers.entry(id).or_insert_with(|| Follower::new(now));
        }
    }
}
