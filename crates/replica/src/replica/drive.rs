//! A replica's timers, writes and sends, in the order that keeps them safe.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;

use super::Replica;
use crate::{
    Error, MemberId,
    leader::Leader,
    rejoin::Notes,
    rounds::Rounds,
    wire::{Body, Fitness, Message},
};

/// For how many election timeouts a compaction waits for a follower that is catching up.
const COMPACTION_PATIENCE_ELECTIONS: u32 = 5;
/// Commits wait for each step in which a snapshot is written.
const SAVING_STEPS_IN_WINDOW: usize = 4;
/// Only leading shows whether a member's link is too slow for that, so this is how often it is tried.
const CONGESTED_FOR: Duration = Duration::from_secs(600);

type Outbox<'a> = &'a mut dyn FnMut(MemberId, Vec<Bytes>, usize);

impl Replica {
    /// Runs the timers, writes all that is pending with one sync, and sends. A message is its parts
    /// end to end, so that entries are never copied, and comes with the number of enveloped bytes at its
    /// end. After an error, drop the replica and open it again later.
    pub fn drive(&mut self, now: Duration, send: Outbox) -> Result<(), Error> {
        (self.now, self.has_input) = (now, false);
        let result = self.failure.take().map_or_else(|| self.work(send), Err);
        if result.is_err() {
            // The promises stay as they were, since nothing was sent that rests on the failed write.
            self.memo.set_failed(true);
            _ = self.memo.save(None, self.consensus.store_mut());
        }
        if let (Err(_), Some(leader)) = (&result, &self.leader)
            && let Some(successor) = leader.successor(&self.config, &self.consensus, now)
        {
            self.sender(send)(successor, Body::TimeoutNow { term: leader.term });
        }
        result
    }

    fn work(&mut self, send: Outbox) -> Result<(), Error> {
        self.try_failed_disk();
        self.save_memo()?;
        self.ask_and_answer(send);
        if self.is_unreadable() {
            return self.give_up_unreadable_if_safe();
        }
        self.introduce(send);
        self.give_tails(send)?;
        let (is_behind, sync_time) = (self.is_behind(), self.sync_time());
        if let Some(leader) = &mut self.leader {
            if leader.has_quorum(
                &self.config,
                &self.consensus,
                self.now.saturating_sub(self.election.grace()),
            ) {
                (leader.is_behind, leader.sync_time) = (is_behind, sync_time);
                leader.reconfigure(&self.config, &mut self.consensus, self.now, &self.wanted);
                if leader.is_congested(&self.config, self.now) {
                    self.congested_until = self.now + CONGESTED_FOR;
                }
                if leader.is_handing_over() {
                    self.crowding.step_down(&self.config, self.now);
                }
                let candidates = if self.wants_standby { &self.wanted[..] } else { &[] };
                leader.choose_standbys(&self.config, self.now, candidates);
            } else {
                self.consensus.drop_leader();
                self.track_role();
            }
        }
        // Followers write while the leader does.
        self.replicate(send)?;
        self.flush()?;
        self.campaign_if_due();
        self.flush()?;
        for (to, body) in self.consensus.take_messages() {
            self.sender(send)(to, body);
        }
        self.replicate(send)?;
        self.save_snapshot()?;
        if let Some((to, index, blocks)) = self.snapshot_ack.take() {
            self.sender(send)(to, Body::SnapshotAck { index, blocks });
        }
        if let Some((to, term, number)) = self.roll_call.take()
            && term >= self.consensus.term()
        {
            self.sender(send)(to, Body::Present { term, number });
        }
        Ok(())
    }

    /// A run that resumed on a disk which still fails would stop again at once, and never stay long
    /// enough to answer a peer that needs all the others.
    fn try_failed_disk(&mut self) {
        let is_due = self.now >= self.disk_tried_at + self.config.election;
        if self.memo.has_failed() && is_due && !self.is_unreadable() {
            self.disk_tried_at = self.now;
            let works = self.rejoin.is_settled() || self.consensus.store_mut().takes_a_write();
            self.memo.set_failed(!works);
        }
    }

    fn save_memo(&mut self) -> Result<(), Error> {
        self.memo.save(self.rejoin.floor(), self.consensus.store_mut())
    }

    fn sender<'a>(&'a self, send: Outbox<'a>) -> impl FnMut(MemberId, Body) + 'a {
        with_header(&self.rounds, self.fitness(), self.resting(), send)
    }

    fn fitness(&self) -> Fitness {
        // A starved leader must hear in time that this member would do no better.
        let late = self.lateness.min(self.config.slow_sync * 2) * u32::from(self.leader.is_none());
        Fitness {
            sync_ms: self.sync_time().max(late).as_millis() as u32,
            backlog_bytes: self.backlog_bytes,
        }
    }

    /// An unfit member holds up its group as a slow disk does. A congested one is still its better.
    fn sync_time(&self) -> Duration {
        let leaders = self.senders_sync_time * u32::from(self.leader.is_none());
        let unfit = match () {
            _ if self.is_unfit => self.config.slow_sync * 2,
            _ if self.now < self.congested_until || self.crowding.rests(self.now) => {
                self.config.slow_sync * 3 / 4
            }
            _ => self.crowding.as_sync_time(&self.config, leaders),
        };
        self.consensus.store().sync_time().max(unfit)
    }

    fn resting(&self) -> Vec<MemberId> {
        self.leader.as_ref().map_or(Vec::new(), Leader::resting)
    }

    fn flush(&mut self) -> Result<(), Error> {
        // Until it is settled a member writes nothing, so a full disk does not keep it from answering.
        if self.rejoin.is_settled() {
            self.consensus.flush()?;
            self.save_memo()?;
            self.track_role();
        }
        Ok(())
    }

    fn replicate(&mut self, send: Outbox) -> Result<(), Error> {
        let mut send = with_header(&self.rounds, self.fitness(), self.resting(), send);
        let Some(leader) = &mut self.leader else { return Ok(()) };
        leader.replicate(&self.config, &mut self.consensus, self.now, &mut send)
    }

    fn ask_and_answer(&mut self, send: Outbox) {
        if !self.needs_answers() {
            self.unanswered.clear();
            if self.rejoin_requesters.is_empty() {
                return;
            }
        }
        self.rejoin.learn(self.consensus.group_state());
        self.conclude_rejoin();
        let round = self.rounds.current();
        // The askers may not reach each other.
        let asks_for_others = !self.rejoin_requesters.is_empty()
            && self.leader().is_none()
            && self.rejoin.silent(round).next().is_some();
        for to in std::mem::take(&mut self.rejoin_requesters) {
            let log = self.consensus.store().durable();
            let answer = self.rejoin.answer(to, log, round, self.memo.noted_runs().clone());
            if let Some((hearsay, run)) = answer.hearsay.as_ref().zip(self.memo.noted_run_of(to))
                && self.leader().is_none()
                && !hearsay.outdoes_other_lines(to, run, &answer.group_state.members)
            {
                for (voter, noted) in hearsay.rivals(run) {
                    self.sender(send)(voter, Body::Forget { member: to, noted });
                }
            }
            self.sender(send)(to, Body::RejoinResponse(answer));
            if let Some(noted) = self.memo.noted_run_of(to) {
                self.sender(send)(to, Body::Witness { own: self.memo.run(), noted });
            }
        }
        let is_due = self.asked.is_none_or(|(asked_in, asked_at)| {
            self.now >= asked_at + self.config.heartbeat
                || asked_in != round && !self.rejoin.is_settled()
        });
        if is_due && self.needs_answers() {
            self.asked = Some((round, self.now));
            // The voters on an old disk may all be gone, so whoever else is known is asked too.
            let voters = self.rejoin.answerers().chain(self.wanted.iter().copied());
            let other_peers = self.rounds.peers().filter(|_| !self.rejoin.is_settled());
            let known: BTreeSet<_> = voters.chain(other_peers).collect();
            self.unanswered.retain(|id, _| known.contains(id));
            for to in known.into_iter().filter(|&id| id != self.config.id) {
                self.unanswered.entry(to).or_insert(self.now);
                self.sender(send)(to, Body::RejoinRequest(self.memo.run()));
            }
        } else if is_due && asks_for_others {
            self.asked = Some((round, self.now));
            for to in self.rejoin.silent(round) {
                self.sender(send)(to, Body::RejoinRequest(self.memo.run()));
            }
        }
    }

    fn introduce(&mut self, send: Outbox) {
        let (own, me) = (self.memo.run(), self.config.id);
        for to in std::mem::take(&mut self.introductions.owed_replies) {
            let reply = Some(Notes::of(&self.memo, self.consensus.members()));
            self.sender(send)(to, Body::Introduction { own, reply });
        }
        self.introductions.inherit(me, self.consensus.members(), &mut self.memo);
        // Without a leader it may have been removed, and would call for ever.
        if self.leader().is_some() {
            let others = self.consensus.members().all().filter(|id| *id != me);
            for to in self.introductions.strangers(others, self.now, self.config.heartbeat) {
                self.sender(send)(to, Body::Introduction { own, reply: None });
            }
        }
    }

    /// Only a log that reaches the others' floor can be elected. If that is on a disk which fails, its member
    /// cannot lead, so it passes the log's end on before it next writes.
    fn give_tails(&mut self, send: Outbox) -> Result<(), Error> {
        for (to, log) in std::mem::take(&mut self.below_floor) {
            let mut next = self.consensus.store().metadata().last_up_to(log);
            next.take_if(|_| !self.memo.has_failed());
            for _ in 0..self.config.window_bytes / self.config.chunk_bytes {
                let store = self.consensus.store_mut();
                let Some(previous) = next.filter(|it| *it < store.metadata().last()) else { break };
                let entries = store.entries(previous.index + 1, self.config.chunk_bytes)?;
                next = store.metadata().position(previous.index + entries.len() as u64);
                self.sender(send)(to, Body::Tail { previous, entries });
            }
        }
        Ok(())
    }

    fn campaign_if_due(&mut self) {
        let invited = self.timeout_now_term.take() == Some(self.consensus.term());
        let is_due = invited || self.now >= self.election.due();
        if !is_due || self.leader.is_some() || !self.rejoin.is_settled() {
            return;
        }
        match invited {
            true => self.election.await_outcome(self.now, self.consensus.store().sync_time()),
            false => self.election.restart(self.now),
        }
        let is_voter = self.consensus.members().voters.contains(&self.config.id);
        if is_voter && self.rejoin.backs(self.consensus.last()) {
            self.consensus.campaign(invited);
            self.track_role();
        } else if !self.election.in_leader_lease(self.now) {
            self.consensus.drop_leader();
        }
    }

    fn save_snapshot(&mut self) -> Result<(), Error> {
        let held = self.consensus.committed().index;
        self.receiving.take_if(|receiving| receiving.head.last.index <= held);
        if self.consensus.store().saving().is_none() {
            if let Some(whole) = self.receiving.take_if(|receiving| receiving.is_whole()) {
                self.consensus.store_mut().start_saving(whole.head, whole.data.into());
            } else if !self.compaction_waits()
                && let Some(compaction) = self.compaction.take()
            {
                self.consensus.store_mut().start_saving(compaction.head, compaction.data);
            }
        }
        let store = self.consensus.store_mut();
        if let Some(data) =
            store.save_some(self.config.window_bytes.div_ceil(SAVING_STEPS_IN_WINDOW))?
        {
            self.consensus.snapshot_saved();
            if self.applied < self.snapshot_index() {
                self.snapshot = Some(data);
            }
            // Another may be waiting its turn.
            self.has_input |= self.compaction.is_some() || self.receiving.is_some();
        }
        Ok(())
    }

    /// A follower that lost the entries after a large snapshot would need the next one, and so on
    /// for ever.
    fn compaction_waits(&mut self) -> bool {
        let (Some(leader), Some(compaction)) = (&self.leader, &mut self.compaction) else {
            return false;
        };
        if leader.is_sending_snapshot() {
            compaction.waiting_since = self.now;
        }
        self.now < compaction.waiting_since + self.config.election * COMPACTION_PATIENCE_ELECTIONS
            && leader.is_awaited(
                &self.config,
                &self.consensus,
                self.now,
                compaction.head.last.index,
            )
    }
}

fn with_header<'a>(
    rounds: &'a Rounds,
    sender: Fitness,
    resting: Vec<MemberId>,
    send: Outbox<'a>,
) -> impl FnMut(MemberId, Body) + 'a {
    move |to, body| {
        let may_rest = resting.contains(&to);
        let enveloped_bytes = body.envelope().map_or(0, |envelope| envelope.bytes());
        send(
            to,
            Message { header: rounds.header(to), sender, may_rest, body }.encode(),
            enveloped_bytes,
        )
    }
}
