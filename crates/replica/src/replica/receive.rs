//! What a replica does with input from its peers. None of it touches the disk.

use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use crate::{
    MemberId,
    log::SnapshotHead,
    rounds::{MAX_PEERS, PeerChange},
    transfer::SnapshotReceiver,
    wire::{Body, Message, RaftMessage},
};

impl Replica {
    /// Takes a message, whole. One that is malformed is ignored.
    pub fn handle(&mut self, now: Duration, from: MemberId, message: Bytes) {
        let message = Message::decode(&message).filter(|_| from != 0 && from != self.config.id);
        let Some(Message { header, sender, may_rest, body }) = message else {
            return tracing::debug!(from, "ignored a malformed replication message");
        };
        (self.now, self.has_input) = (now, true);
        self.senders_sync_time = Duration::from_millis(sender.sync_ms.into());
        let change = self.rounds.observe(from, &header);
        if change != PeerChange::None {
            self.consensus.recount();
            // They may name a line that the run which has just started outdoes.
            self.introductions.replies.clear();
            if let Some(leader) = &mut self.leader {
                leader.new_round(now, from, change);
            }
        }
        if let Body::RejoinRequest(run)
        | Body::Witness { own: run, .. }
        | Body::Introduction { own: run, .. } = body
        {
            self.memo.hear_run(from, run);
        }
        if let Body::Forget { member, noted } = body {
            self.memo.forget(member, noted);
        }
        if change == PeerChange::Started {
            self.introductions.acquainted.remove(&from);
        }
        let round = self.rounds.current();
        match body {
            Body::RejoinRequest(_) | Body::Forget { .. }
                if self.rejoin_requesters.len() < MAX_PEERS && !self.is_unreadable() =>
            {
                _ = self.rejoin_requesters.insert(from)
            }
            Body::RejoinResponse(answer) if header.echo.nonce == round.nonce => {
                self.unanswered.remove(&from);
                if answer.floor > Some(answer.log) && self.consensus.members().contains(from) {
                    self.below_floor.insert(from, answer.log);
                }
                self.rejoin.hear(from, header.echo, answer);
                self.conclude_rejoin();
            }
            Body::Witness { noted, .. } if header.echo.nonce == round.nonce => {
                self.memo.hear_witness(from, noted);
                self.introductions.acquainted.insert(from);
                self.conclude_rejoin();
            }
            Body::RejoinRequest(_) | Body::RejoinResponse(_) | Body::Witness { .. } => {}
            Body::Introduction { reply: None, .. } => {
                _ = self.introductions.owed_replies.insert(from)
            }
            Body::Introduction { reply: Some(notes), .. } if header.echo.nonce == round.nonce => {
                self.introductions.acquainted.insert(from);
                self.introductions.replies.extend((header.echo == round).then_some((from, notes)));
            }
            Body::Introduction { .. } | Body::Forget { .. } => {}
            _ if !self.rejoin.is_settled() => {}
            Body::RollCall { term, number } => self.roll_call = Some((from, term, number)),
            Body::Present { term, number } => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term)
                    && header.echo.nonce == round.nonce
                    && self.consensus.members().contains(from)
                {
                    leader.roll_call.hear(from, number);
                }
            }
            Body::Raft { term, step } => {
                if let (
                    Some(leader),
                    RaftMessage::Appended { .. } | RaftMessage::AppendRejected { .. },
                ) = (&mut self.leader, &step)
                {
                    leader.heard(&self.config, now, from, sender);
                }
                self.step(from, term, step, header.echo == round);
                if self.leader() == Some(from) {
                    self.hear_duty(may_rest);
                }
            }
            Body::Tail { previous, entries } => {
                if self.needs_answers()
                    && let Err(error) = self.consensus.adopt(previous, entries)
                {
                    self.failure = Some(error);
                }
            }
            Body::TimeoutNow { term } => self.timeout_now_term = Some(term),
            Body::SnapshotBlock { term, head, number, data } => {
                self.take_block(from, term, head, number, data)
            }
            Body::SnapshotAck { index, blocks } => {
                if let Some(leader) = &mut self.leader {
                    leader.received(now, from, index, blocks);
                }
            }
        }
    }

    /// Says that the connection to `peer` closed. If that was the leader, an election starts soon.
    pub fn peer_down(&mut self, now: Duration, peer: MemberId) {
        if peer != self.config.id && self.leader() == Some(peer) {
            (self.now, self.has_input) = (now, true);
            self.consensus.drop_leader();
            self.expedite(Some(peer));
        }
    }

    pub(super) fn conclude_rejoin(&mut self) {
        if self.is_unreadable() {
            return;
        }
        let was_settled = self.rejoin.is_settled();
        self.rejoin.conclude(self.rounds.current(), &self.lost);
        self.rejoin.resume(&self.memo);
        if self.rejoin.is_settled() && !was_settled {
            let voters = &self.rejoin.group_state().members.voters;
            self.introductions.is_newcomer = !voters.contains(&self.config.id);
            self.consensus.abstain(self.rejoin.group_state().term);
            self.consensus.learn_commit(self.rejoin.group_state().committed);
            self.expedite(None);
        }
    }

    fn step(&mut self, from: MemberId, term: u64, step: RaftMessage, in_round: bool) {
        let is_append = matches!(step, RaftMessage::Append { .. });
        let is_election = matches!(
            step,
            RaftMessage::RequestVote { .. } | RaftMessage::Vote { granted: true, .. }
        );
        match step {
            RaftMessage::Appended { .. }
            | RaftMessage::Vote { pre_vote: false, granted: true, .. }
                if !in_round && term == self.consensus.term() =>
            {
                return;
            }
            RaftMessage::RequestVote { last, committed, .. } if !self.rejoin.backs(last) => {
                return self.consensus.learn_commit(committed);
            }
            RaftMessage::RequestVote { .. }
                if self.leader.is_none()
                    && self.leader().is_some()
                    && !self.election.in_leader_lease(self.now) =>
            {
                self.consensus.drop_leader();
            }
            _ => {}
        }
        let term_before = self.consensus.term();
        if let Err(error) = self.consensus.step(from, term, step) {
            self.failure = Some(error);
        }
        if is_append && term == self.consensus.term() {
            self.heard_leader(from);
        } else if is_election && self.consensus.term() != term_before {
            self.election.await_outcome(self.now, self.consensus.store().sync_time());
        }
        self.track_role();
    }

    fn heard_leader(&mut self, leader: MemberId) {
        let sync_time = self.consensus.store().sync_time().min(self.senders_sync_time);
        self.election.heard_leader(self.now, self.rank(Some(leader)), sync_time);
    }

    fn take_block(
        &mut self,
        from: MemberId,
        term: u64,
        head: SnapshotHead,
        number: u64,
        data: Bytes,
    ) {
        if term != self.consensus.term() || self.leader() != Some(from) {
            return;
        }
        self.heard_leader(from);
        let index = head.last.index;
        let held =
            self.consensus.committed().index.max(self.consensus.store().saving().unwrap_or(0));
        if index <= held {
            self.snapshot_ack = Some((from, index, head.blocks()));
            return;
        }
        self.receiving
            .take_if(|old| old.term != term || old.head != head && old.head.last <= head.last);
        let receiving =
            self.receiving.get_or_insert_with(|| SnapshotReceiver::new(term, head.clone()));
        if receiving.head == head {
            receiving.add(number, data);
            self.snapshot_ack = Some((from, index, receiving.blocks));
        }
    }
}
