//! The only module that knows the `raft` crate, which decides elections, matching and commits.
//!
//! Entries move from the library to the store as soon as it takes them, and it is never given any
//! back. So it does no I/O and sends no appends: `leader` does that, within a window of bytes. It is
//! never ticked either, since it would draw its timeouts from the thread's random numbers.

mod translate;

use bytes::Bytes;
use raft::{
    GetEntriesContext, ProgressState, Raft, RaftState, StateRole, StorageError,
    eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2},
};
use seine_encryption::Envelope;

use crate::{
    Error, MemberId,
    log::{HardState, LogStore},
    membership::Membership,
    position::{Entry, Position},
    rejoin::GroupState,
    wire::{Body, CampaignKind, RaftMessage},
};

/// Stands as the vote of a term in which an earlier run may have voted.
const NOBODY: MemberId = MemberId::MAX;

pub struct Consensus {
    raft: Raft<LogStore>,
    members: Membership,
    /// How the present candidacy asks for votes.
    campaign_kind: CampaignKind,
    must_ask_again: bool,
}

/// What a leader knows of a follower's log.
#[derive(Clone, Copy)]
pub struct Progress {
    pub matched: u64,
    pub next: u64,
    /// It is not yet known where the two logs part.
    pub probing: bool,
}

impl Consensus {
    pub fn new(id: MemberId, store: LogStore) -> Self {
        let config = raft::Config {
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_inflight_msgs: 1,
            ..raft::Config::new(id)
        };
        let members = store.metadata().members_at(0).clone();
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, store, &silent).expect("the id and members are valid");
        let mut consensus =
            Self { raft, members, campaign_kind: CampaignKind::Election, must_ask_again: false };
        consensus.store_unstable();
        consensus
    }

    pub fn store(&self) -> &LogStore {
        self.raft.store()
    }

    pub fn store_mut(&mut self) -> &mut LogStore {
        self.raft.mut_store()
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn last(&self) -> Position {
        self.store().metadata().last()
    }

    pub fn committed(&self) -> Position {
        self.store().position(self.raft.raft_log.committed)
    }

    /// The newest committed membership, which is the one in force.
    pub fn members(&self) -> &Membership {
        &self.members
    }

    pub fn group_state(&self) -> GroupState {
        GroupState { term: self.term(), committed: self.committed(), members: self.members.clone() }
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<MemberId> {
        Some(self.raft.leader_id).filter(|&id| id != raft::INVALID_ID)
    }

    /// Follows nobody, and so is free to vote.
    pub fn drop_leader(&mut self) {
        self.raft.become_follower(self.term(), raft::INVALID_ID);
    }

    /// Moves to `term` at least, and casts no vote in that term.
    pub fn abstain(&mut self, term: u64) {
        self.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
        self.raft.vote = NOBODY;
    }

    pub fn learn_commit(&mut self, committed: Position) {
        if !self.is_leader() && self.store().metadata().holds(committed) {
            self.raft.raft_log.commit_to(committed.index);
            self.store_unstable();
        }
    }

    /// Stands for election. All entries must have been flushed.
    pub fn campaign(&mut self, invited: bool) {
        self.campaign_kind = if invited { CampaignKind::Transfer } else { CampaignKind::Election };
        let kind = if invited { raft::CAMPAIGN_TRANSFER } else { raft::CAMPAIGN_PRE_ELECTION };
        self.raft.campaign(kind);
        self.store_unstable();
    }

    /// Forgets every vote and acknowledgement of others, because a new round has begun.
    pub fn recount(&mut self) {
        let id = self.raft.id;
        if self.is_leader() {
            for (_, progress) in self.raft.mut_prs().iter_mut().filter(|(other, _)| **other != id) {
                (progress.matched, progress.state) = (0, ProgressState::Probe);
            }
        } else if self.raft.state == StateRole::Candidate {
            self.raft.mut_prs().reset_votes();
            self.raft.mut_prs().record_vote(id, true);
            self.must_ask_again = true;
        }
    }

    /// Takes a message from another member, unless it is one that the library would panic at.
    pub fn step(&mut self, from: MemberId, term: u64, step: RaftMessage) -> Result<(), Error> {
        let (is_current, mut acknowledged) = (term == self.term(), None);
        match &step {
            RaftMessage::Append { previous, entries, .. } if term >= self.term() => {
                self.check_history(*previous, entries)?;
            }
            RaftMessage::Appended { index } | RaftMessage::AppendRejected { index, .. }
                if is_current && *index > self.last().index =>
            {
                return Ok(());
            }
            RaftMessage::Appended { index } if is_current => acknowledged = Some(*index),
            RaftMessage::Vote { .. } if !self.store().is_written() => return Ok(()),
            RaftMessage::RequestVote { committed, .. } | RaftMessage::Vote { committed, .. } => {
                self.learn_commit(*committed);
            }
            _ => {}
        }
        // It fails only for proposals, which do not come this way.
        let _ = self.raft.step(translate::to_raft(from, self.raft.id, term, step));
        // The library ends a probe only on news, and an empty probe may bring none.
        if let Some(progress) = self.raft.mut_prs().get_mut(from)
            && progress.state == ProgressState::Probe
            && acknowledged.is_some_and(|index| index + 1 == progress.next_idx)
        {
            progress.become_replicate();
        }
        self.store_unstable();
        Ok(())
    }

    /// Takes entries from a member that does not lead, if they make this log more up to date. It is then still the
    /// start of some leader's log, which is all that elections rest on. Nobody is told, so they commit nothing.
    pub fn adopt(&mut self, previous: Position, entries: Vec<Entry>) -> Result<(), Error> {
        let (before, index) = (self.last(), previous.index + entries.len() as u64);
        let is_gain =
            |last: &Entry| last.term <= self.term() && Position { term: last.term, index } > before;
        if !self.store().metadata().holds(previous) || !entries.last().is_some_and(is_gain) {
            return Ok(());
        }
        self.check_history(previous, &entries)?;
        let numbered = (previous.index + 1..).zip(entries);
        let entries = Vec::from_iter(numbered.map(|(at, it)| translate::to_raft_entry(at, it)));
        self.raft.raft_log.maybe_append(previous.index, previous.term, 0, &entries);
        self.store_unstable();
        // A leader that is out of sight may count on the entries that have just been dropped.
        let term = self.term() + u64::from(!self.store().metadata().holds(before));
        self.raft.become_follower(term, raft::INVALID_ID);
        Ok(())
    }

    fn check_history(&self, previous: Position, entries: &[Entry]) -> Result<(), Error> {
        let (metadata, committed) = (self.store().metadata(), self.raft.raft_log.committed);
        let terms = [previous.term].into_iter().chain(entries.iter().map(|entry| entry.term));
        let contradicts = |&(index, term): &(u64, u64)| {
            metadata.position(index).is_some_and(|held| held.term != term)
        };
        let conflict = (previous.index..=committed).zip(terms).find(contradicts);
        conflict.map_or(Ok(()), |(index, _)| Err(Error::Diverged(index)))
    }

    /// Appends to a leader's log, and returns the index.
    pub fn propose(&mut self, is_membership: bool, data: Bytes, envelope: Option<Envelope>) -> u64 {
        let entry = translate::to_raft_entry(0, Entry { term: 0, is_membership, data, envelope });
        // It refuses only over a limit on uncommitted bytes, and none is set.
        let _ = self.raft.append_entry(&mut [entry]);
        self.store_unstable();
        self.last().index
    }

    pub fn progress(&self, id: MemberId) -> Progress {
        let progress = self.raft.prs().get(id);
        Progress {
            matched: progress.map_or(0, |progress| progress.matched),
            next: progress.map_or(1, |progress| progress.next_idx),
            probing: progress.is_none_or(|progress| progress.state != ProgressState::Replicate),
        }
    }

    pub fn sent_through(&mut self, id: MemberId, index: u64) {
        if let Some(progress) = self.raft.mut_prs().get_mut(id) {
            progress.optimistic_update(index);
        }
    }

    /// A commit index alone is not worth a sync, unless it puts a membership in force.
    fn needs_flush(&self) -> bool {
        let saved = self.store().state();
        !self.store().is_written()
            || (saved.term, saved.vote) != (self.raft.term, self.raft.vote)
            || saved.commit < self.members.index
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        while self.needs_flush() {
            let (term, vote, commit) = (self.term(), self.raft.vote, self.raft.raft_log.committed);
            self.store_mut().flush(HardState { term, vote, commit })?;
            let last = self.last();
            self.raft.on_persist_entries(last.index, last.term);
            self.store_unstable();
        }
        Ok(())
    }

    /// Catches up with a snapshot that has just taken its place in the store.
    pub fn snapshot_saved(&mut self) {
        let (base, last) = (self.store().metadata().base(), self.last());
        let log = &mut self.raft.raft_log;
        (log.persisted, log.unstable.offset) = (last.index, last.index + 1);
        log.committed = log.committed.clamp(base.index, last.index);
        self.store_unstable();
    }

    /// The messages that may be sent once everything is flushed.
    pub fn take_messages(&mut self) -> Vec<(MemberId, Body)> {
        let mut messages: Vec<_> =
            self.raft.msgs.drain(..).filter_map(translate::from_raft).collect();
        if std::mem::take(&mut self.must_ask_again) && self.raft.state == StateRole::Candidate {
            let (kind, last, committed) = (self.campaign_kind, self.last(), self.committed());
            let body = Body::Raft {
                term: self.term(),
                step: RaftMessage::RequestVote { kind, last, committed },
            };
            let others = self.members.voters.iter().filter(|&&id| id != self.raft.id);
            messages.extend(others.map(|&id| (id, body.clone())));
        }
        messages.sort_by_key(|(to, _)| *to);
        messages.dedup_by(|later, earlier| {
            let covers = later.0 == earlier.0 && covers(&later.1, &earlier.1);
            if covers {
                std::mem::swap(later, earlier);
            }
            covers
        });
        messages
    }

    /// Moves new entries to the store, and puts the committed membership in force.
    fn store_unstable(&mut self) {
        let log = &mut self.raft.raft_log;
        if let Some((index, term)) = log.unstable.entries.last().map(|last| (last.index, last.term))
        {
            for entry in &log.unstable.entries {
                log.store.put(entry.index, translate::from_raft_entry(entry));
            }
            log.stable_entries(index, term);
        }
        let members = log.store.metadata().members_at(log.committed);
        if members.index != self.members.index {
            let members = members.clone();
            self.enforce(members);
        }
    }

    fn enforce(&mut self, members: Membership) {
        // Votes were counted among the old voters, and a leader that is out must stop.
        let stays = self.is_leader() && members.voters.contains(&self.raft.id);
        if !stays && self.raft.state != StateRole::Follower {
            self.drop_leader();
        }
        let old = std::mem::replace(&mut self.members, members);
        let new = &self.members;
        let voters = new.voters.difference(&old.voters).map(|&id| (ConfChangeType::AddNode, id));
        let learners =
            new.learners.difference(&old.learners).map(|&id| (ConfChangeType::AddLearnerNode, id));
        let gone =
            old.all().filter(|&id| !new.contains(id)).map(|id| (ConfChangeType::RemoveNode, id));
        for (change_type, node_id) in voters.chain(learners).chain(gone) {
            let change = ConfChangeSingle { change_type, node_id, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft
                .apply_conf_change(&change)
                .expect("one change at a time, and a voter is left");
        }
    }
}

/// Whether `earlier` need not be sent if `later` is.
fn covers(later: &Body, earlier: &Body) -> bool {
    match (later, earlier) {
        (
            Body::Raft { term, step: RaftMessage::Appended { index } },
            Body::Raft { term: old_term, step: RaftMessage::Appended { index: old_index } },
        ) => term == old_term && index >= old_index,
        _ => later == earlier,
    }
}

impl raft::Storage for LogStore {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (saved, metadata) = (self.state(), self.metadata());
        let (members, last) = (metadata.members_at(0), metadata.last());
        let state = eraftpb::HardState {
            term: saved.term.max(last.term),
            vote: saved.vote,
            commit: saved.commit.min(last.index).max(metadata.surely_committed()),
            ..Default::default()
        };
        Ok(RaftState::new(state, (members.voters.clone(), members.learners.clone()).into()))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.metadata().position(index).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.metadata().base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.metadata().last().index)
    }

    fn entries(
        &self,
        _low: u64,
        _high: u64,
        _max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
