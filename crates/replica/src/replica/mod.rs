//! The replica as its owner sees it.

mod backlog;
mod crowding;
mod drive;
mod receive;
#[cfg(test)]
mod tests;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;

use crate::{
    Config, Disk, Error, MemberId, Status,
    consensus::Consensus,
    election::ElectionTimer,
    leader::Leader,
    log::{Excerpt, LogStore, SnapshotHead},
    membership::MAX_MEMBERS,
    position::{Entry, Position},
    rejoin::{GroupState, Introductions, Memo, Rejoin},
    rounds::{Round, Rounds},
    transfer::SnapshotReceiver,
};

pub const MAX_ENTRY_BYTES: usize = 1 << 30;
/// How far off the deadline is when nothing is due.
const IDLE: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Committed {
    Snapshot {
        index: u64,
        data: Bytes,
    },
    /// Indexes have gaps: the group's own entries are not handed out.
    Entry {
        index: u64,
        data: Bytes,
    },
}

/// One member's copy of a group's log. Call [`drive`](Self::drive) after any input and at each
/// [`deadline`](Self::deadline), then [`poll_committed`](Self::poll_committed) until it is empty.
pub struct Replica {
    config: Config,
    consensus: Consensus,
    rounds: Rounds,
    rejoin: Rejoin,
    memo: Memo,
    election: ElectionTimer,
    leader: Option<Leader>,
    opened_at: Duration,
    disk_tried_at: Duration,
    lateness: Duration,
    crowding: crowding::Crowding,
    now: Duration,
    has_input: bool,
    /// Of the latest message, which for a follower is its leader's.
    senders_sync_time: Duration,
    /// Found while taking a message or reading, and returned by the next `drive`.
    failure: Option<Error>,
    wanted: Vec<MemberId>,
    lost: Vec<MemberId>,
    /// The round of the last call for answers, and when it was made.
    asked: Option<(Round, Duration)>,
    /// When each member was first asked since its last answer.
    unanswered: BTreeMap<MemberId, Duration>,
    rejoin_requesters: BTreeSet<MemberId>,
    /// Where the logs end of those who have answered from below their floors.
    below_floor: BTreeMap<MemberId, Position>,
    introductions: Introductions,
    /// The term whose leader has invited this member to take over.
    timeout_now_term: Option<u64>,
    receiving: Option<SnapshotReceiver>,
    /// Who is owed word of the blocks received, of which snapshot, and how many.
    snapshot_ack: Option<(MemberId, u64, u64)>,
    /// The leader that is owed an answer to its roll call, its term, and the number.
    roll_call: Option<(MemberId, u64, u64)>,
    compaction: Option<Compaction>,
    /// The last index that `poll_committed` has handed out.
    applied: u64,
    backlog_bytes: u64,
    is_unfit: bool,
    congested_until: Duration,
    wants_standby: bool,
    rests_until: Duration,
    read_from: u64,
    /// The stored snapshot's data, until it is handed out.
    snapshot: Option<Bytes>,
}

/// A snapshot from the user that is not yet being written.
struct Compaction {
    head: SnapshotHead,
    data: Bytes,
    waiting_since: Duration,
}

impl Replica {
    /// Reads and checks all files, drops what is damaged, and starts to rejoin the group.
    pub fn open(config: Config, disk: Box<dyn Disk>, now: Duration) -> Result<Self, Error> {
        config.check()?;
        let (mut store, snapshot) = LogStore::open(&config, disk)?;
        let memo = Memo::inherit(&mut store, config.seed);
        let consensus = Consensus::new(config.id, store);
        let replica = Self {
            rounds: Rounds::new(config.seed),
            rejoin: Rejoin::new(config.id, memo.run(), consensus.group_state()),
            election: ElectionTimer::new(&config, now),
            config,
            consensus,
            memo,
            leader: None,
            opened_at: now,
            disk_tried_at: now,
            lateness: Duration::ZERO,
            crowding: Default::default(),
            now,
            has_input: true,
            senders_sync_time: Duration::ZERO,
            failure: None,
            wanted: Vec::new(),
            lost: Vec::new(),
            asked: None,
            unanswered: BTreeMap::new(),
            rejoin_requesters: BTreeSet::new(),
            below_floor: BTreeMap::new(),
            introductions: Introductions::default(),
            timeout_now_term: None,
            receiving: None,
            snapshot_ack: None,
            roll_call: None,
            compaction: None,
            applied: 0,
            backlog_bytes: 0,
            is_unfit: false,
            congested_until: Duration::ZERO,
            wants_standby: false,
            rests_until: Duration::ZERO,
            read_from: 0,
            snapshot,
        };
        #[cfg(feature = "planted-bugs")]
        let replica = replica.with_planted_bugs();
        Ok(replica)
    }

    #[cfg(feature = "planted-bugs")]
    fn with_planted_bugs(mut self) -> Self {
        // An unreadable one runs no timers, so it would spin once settled.
        if self.config.skip_rejoin && !self.is_unreadable() {
            self.rejoin.trust_disk();
        }
        self
    }

    /// Appends `data` and returns its index. None when not [`leading`](Self::leading), or if `data`
    /// is empty or over [`MAX_ENTRY_BYTES`].
    pub fn propose(&mut self, data: Bytes) -> Option<u64> {
        self.propose_enveloped(data, None)
    }

    /// The same for data that may end in enveloped bytes. It is also refused if they are not intact.
    pub fn propose_enveloped(&mut self, data: Bytes, envelope: Option<Envelope>) -> Option<u64> {
        self.leading().filter(|_| (1..=MAX_ENTRY_BYTES).contains(&data.len()))?;
        envelope.is_none_or(|envelope| envelope.is_intact(&data)).then_some(())?;
        self.has_input = true;
        Some(self.consensus.propose(false, data, envelope))
    }

    /// Whether it has no entry, not even one that it cannot read.
    pub fn is_blank(&self) -> bool {
        self.consensus.last().index == 0 && !self.is_unreadable()
    }

    /// False while the next `drive` has entries to write and sync.
    pub fn is_written(&self) -> bool {
        self.consensus.store().is_written()
    }

    /// When `drive` is next due. It is in the past if there is work to do.
    pub fn deadline(&self) -> Duration {
        if self.has_input || self.consensus.store().saving().is_some() {
            return self.now;
        }
        let timer = match &self.leader {
            Some(leader) => leader.next_heartbeat(&self.config),
            None => self.rejoin.is_settled().then(|| self.election.due()),
        };
        let asking = self.asked.filter(|_| self.needs_answers());
        let retry = asking.map(|(_, asked_at)| asked_at + self.config.heartbeat);
        let lapse = (!self.may_lead_soon()).then_some(self.rests_until);
        timer.into_iter().chain(retry).chain(lapse).min().unwrap_or(self.now + IDLE)
    }

    /// What is committed, in order. A snapshot replaces all that came before it.
    pub fn poll_committed(&mut self) -> Result<Option<Committed>, Error> {
        if let Some(data) = self.snapshot.take() {
            self.applied = self.snapshot_index();
            return Ok(Some(Committed::Snapshot { index: self.applied, data }));
        }
        while self.applied < self.consensus.committed().index {
            let (index, committed) = (self.applied + 1, self.consensus.committed().index);
            let data = self.fetch(|store| store.committed_entry(index, committed))?;
            self.applied = index;
            if !data.is_empty() {
                return Ok(Some(Committed::Entry { index, data }));
            }
        }
        self.expect_reads_from(self.read_from);
        Ok(None)
    }

    /// Says that entries before `index` are unlikely to be read again. They leave the cache early, so
    /// that the next ones reuse their memory.
    pub fn expect_reads_from(&mut self, index: u64) {
        self.read_from = index;
        // Only a leader is read from.
        let wanted = self.leader.as_ref().map_or(u64::MAX, |leader| {
            leader.oldest_unsent(&self.config, &self.consensus, self.now).min(index)
        });
        self.consensus.store_mut().shrink_cache(self.applied, wanted);
    }

    /// A committed entry after the snapshot. The group's own entries read as empty.
    pub fn read(&mut self, index: u64) -> Result<Bytes, Error> {
        self.read_ahead(index, 0)
    }

    /// The same for a reader that goes on to the next ones. One read of the disk brings so many bytes of them.
    pub fn read_ahead(&mut self, index: u64, bytes: usize) -> Result<Bytes, Error> {
        let committed = self.committed_from(index)?;
        self.fetch(|store| store.reread_entry(committed.clone(), bytes))
    }

    /// Some runs of such an entry's end. If that is enveloped and only on the disk, they alone are read,
    /// and **not checked**. A reader that finds them damaged must [`read`](Self::read) the entry.
    pub fn read_excerpt(&mut self, excerpt: Excerpt) -> Result<Option<Vec<Bytes>>, Error> {
        self.committed_from(excerpt.index)?;
        self.consensus.store_mut().read_excerpt(excerpt).inspect_err(|error| self.fail(error))
    }

    /// Has the disk fetch what will soon be read so. Returns how much that is.
    pub fn expect_excerpt(&mut self, excerpt: Excerpt) -> usize {
        let committed = self.committed_from(excerpt.index);
        committed.map_or(0, |_| self.consensus.store_mut().expect_excerpt(excerpt))
    }

    fn committed_from(&self, index: u64) -> Result<RangeInclusive<u64>, Error> {
        let committed = self.consensus.committed().index;
        let is_held = index > self.snapshot_index() && index <= committed;
        is_held.then_some(index..=committed).ok_or(Error::NoEntry(index))
    }

    /// Only opening again repairs it, so the next `drive` fails as well.
    fn fail(&mut self, error: &Error) {
        self.failure = Some(std::io::Error::other(error.to_string()).into());
        self.has_input = true;
    }

    fn fetch(
        &mut self,
        get: impl Fn(&mut LogStore) -> Result<Entry, Error>,
    ) -> Result<Bytes, Error> {
        let entry = get(self.consensus.store_mut()).inspect_err(|error| self.fail(error))?;
        Ok(if entry.is_membership { Bytes::new() } else { entry.data })
    }

    /// Takes the place of [`Config::segment_bytes`], if it is less.
    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.consensus.store_mut().set_segment_bytes(bytes.min(self.config.segment_bytes));
    }

    /// Takes the place of [`Config::cache_bytes`].
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        self.consensus.store_mut().cache_bytes = bytes;
    }

    /// How much `read` has had to fetch from the disk so far.
    pub fn reread_bytes(&self) -> u64 {
        self.consensus.store().reread_bytes
    }

    /// Offers the state as of `index`, which has been handed out. Later calls of `drive` write it,
    /// and then drop the entries up to it. A leader first waits a little for followers that need them.
    pub fn compact(&mut self, index: u64, snapshot: Bytes) -> Result<(), Error> {
        let waiting = self.compaction.as_ref();
        if index <= waiting.map_or(0, |waiting| waiting.head.last.index).max(self.snapshot_index())
        {
            return Ok(());
        }
        if index > self.applied {
            return Err(Error::NoEntry(index));
        }
        let store = self.consensus.store();
        let head = SnapshotHead {
            last: store.position(index),
            members: store.metadata().members_at(index).clone(),
            data_bytes: snapshot.len() as u64,
            block_bytes: self.config.chunk_bytes as u32,
        };
        let waiting_since = waiting.map_or(self.now, |waiting| waiting.waiting_since);
        self.compaction = Some(Compaction { head, data: snapshot, waiting_since });
        self.has_input = true;
        Ok(())
    }

    /// The term in which this member leads, once all earlier entries have been handed out. It is
    /// None during a handover; if that fails, the same term returns, again with all handed out.
    pub fn leading(&self) -> Option<u64> {
        self.leader
            .as_ref()
            .filter(|leader| leader.is_ready(self.applied))
            .map(|leader| leader.term)
    }

    /// Asks the voters whether this member still leads, which costs no write. The number that it
    /// returns holds for this term.
    pub fn call_roll(&mut self) -> Option<u64> {
        self.has_input = true;
        Some(self.leader.as_mut()?.roll_call.request())
    }

    /// Whether no other leader had been elected when that call was made.
    pub fn is_confirmed(&self, number: u64) -> bool {
        let members = self.consensus.members();
        self.leader
            .as_ref()
            .is_some_and(|it| it.roll_call.is_answered(&self.config, members, number))
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.consensus.leader()
    }

    /// Says who should be in the group, with the preferred leader first. Tell every member: whichever
    /// leads gets there step by step. An empty list leaves the group as it is.
    pub fn want_members(&mut self, wanted: &[MemberId]) {
        let mut seen = BTreeSet::from([0]);
        let wanted: Vec<_> =
            wanted.iter().copied().filter(|&id| seen.insert(id)).take(MAX_MEMBERS).collect();
        self.has_input |= wanted != self.wanted;
        self.wanted = wanted;
    }

    /// Says whether this member would hold its group up, as on a starved machine. It then leaves the
    /// lead to others.
    pub fn set_unfit(&mut self, is_unfit: bool) {
        self.is_unfit = is_unfit;
    }

    /// Says how long input has lately waited for a turn on this machine, and whether anybody is the worse
    /// for it. If so, it hands over to a member whose input waits far less.
    pub fn set_input_wait(&mut self, now: Duration, wait: Duration, matters: bool) {
        self.crowding.set(&self.config, now, wait, matters);
    }

    /// Says how much processor time this machine's host withholds, for each second that it gives. From
    /// 1 on, it hands over to a member that loses half as much.
    pub fn set_steal(&mut self, steal: f32) {
        self.crowding.set_steal(&self.config, steal);
    }

    /// Says how late this machine's turns have lately come. It waits longer for others accordingly,
    /// since it would do no better, and their word may only be waiting for its turn.
    pub fn set_lateness(&mut self, lateness: Duration) {
        let ahead = self.wanted.iter().take_while(|id| **id != self.config.id).count();
        self.lateness = lateness;
        self.has_input |= self.election.set_lateness(lateness, ahead);
    }

    /// Says how far the group is known to have come. A disk that is empty, or holds only the start of
    /// the log, names voters of the past. Without this they could start the group again from there.
    /// Call it before the first `drive`. The `witnesses` are those who may have become voters unknown
    /// to `reached`, and are waited for as voters are.
    pub fn recall(&mut self, reached: GroupState, witnesses: &[MemberId]) {
        self.rejoin.learn(reached);
        self.rejoin.set_witnesses(witnesses);
    }

    /// Rejoins without the answers of these members. It is an operator's last resort when they are
    /// gone for good: it loses entries if only they and this member's lost disk had them.
    pub fn presume_lost(&mut self, lost: &[MemberId]) {
        self.has_input |= lost != self.lost;
        self.lost = lost.to_vec();
    }

    pub fn status(&self) -> Status {
        let (consensus, members) = (&self.consensus, self.consensus.members());
        let caught_up = |id: &MemberId| {
            let leader = self.leader.as_ref();
            leader.is_some_and(|leader| {
                leader.is_caught_up(&self.config, consensus, self.now, *id)
                    && !leader.is_behind(&self.config, *id)
            })
        };
        let is_out_of_reach = |id: &MemberId| {
            self.leader.as_ref().is_some_and(|it| it.is_out_of_reach(&self.config, self.now, *id))
        };
        let mut group_state = consensus.group_state();
        group_state.learn(self.rejoin.group_state().clone());
        Status {
            term: consensus.term(),
            leader: self.leader(),
            voters: members.voters.iter().copied().collect(),
            learners: members.learners.iter().copied().collect(),
            caught_up: members.all().filter(caught_up).collect(),
            out_of_reach: members.all().filter(is_out_of_reach).collect(),
            standbys: self.leader.iter().flat_map(|leader| &leader.standbys).copied().collect(),
            rejoining: !self.rejoin.backs(consensus.store().durable()),
            is_behind: self.is_behind(),
            waiting_for: self.awaited().filter(|_| self.needs_answers()).collect(),
            group_state,
            commit_index: consensus.committed().index,
            last_index: consensus.last().index,
            snapshot_index: self.snapshot_index(),
            disk_bytes: consensus.store().disk_bytes(),
        }
    }

    /// The voters that have not answered, and those whose answer holds the floor up and that have
    /// since gone quiet.
    fn awaited(&self) -> impl Iterator<Item = MemberId> {
        let is_quiet = |id: &MemberId| {
            self.unanswered.get(id).is_some_and(|&since| self.now >= since + self.config.election)
        };
        let round = self.rounds.current();
        let ahead = self.rejoin.ahead(round, self.consensus.last());
        self.rejoin.silent(round).chain(ahead.filter(is_quiet))
    }

    fn snapshot_index(&self) -> u64 {
        self.consensus.store().metadata().base().index
    }

    /// Without a leader to catch up from, a member below its floor checks that it is still in reach.
    fn needs_answers(&self) -> bool {
        self.leader().is_none() && !self.rejoin.backs(self.consensus.last())
    }

    /// Starts or ends the leader's duties, after anything that may have changed the role.
    fn track_role(&mut self) {
        let term = self.consensus.is_leader().then(|| self.consensus.term());
        if self.leader.take_if(|leader| Some(leader.term) != term).is_some() {
            self.election.restart(self.now);
        }
        if term.is_some() && self.leader.is_none() {
            self.leader = Some(Leader::new(&self.config, &self.consensus, self.now));
        }
    }

    /// Stands for election soon.
    fn expedite(&mut self, absent: Option<MemberId>) {
        self.election.expedite(self.now, self.rank(absent));
    }

    /// Its place in the order of preference, which `absent` is left out of. An unfit member comes last.
    fn rank(&self, absent: Option<MemberId>) -> usize {
        let preferred = if self.wanted.is_empty() { &self.config.founders } else { &self.wanted };
        let ahead = preferred.iter().take_while(|&&id| id != self.config.id || self.is_unfit);
        ahead.filter(|&&id| Some(id) != absent).count()
    }
}
