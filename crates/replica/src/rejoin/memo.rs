//! What a run leaves to the next one in its machine's memory, where no old copy of the disk can
//! bring it back.
//!
//! A disk that has all that the memo says is intact, so the next run may go on as after a pause.
//! But the member may have run elsewhere meanwhile. The next run therefore *resumes* only once a
//! majority, counting itself, have heard no [other line](super::lineage) of its runs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Run, earlier};
use crate::{
    Error, MemberId, Membership, Position, encoding::serialize, log::LogStore, rounds::MAX_PEERS,
};

const VERSION: u8 = 2;

/// A bound on all that a settled run, and those before it, have promised.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Promises {
    pub run: Run,
    pub term: u64,
    pub log: Position,
    pub floor: Position,
}

impl Promises {
    fn are_kept_by(&self, store: &LogStore) -> bool {
        let log = store.metadata();
        self.term <= store.state().term && (self.log <= log.base() || log.holds(self.log))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    pub run: Run,
    pub promises: Option<Promises>,
    /// For each peer, the run since which only one line of it has been heard.
    pub peers: BTreeMap<MemberId, Run>,
    /// A run has ended in an error, and the disk has taken no write since.
    pub has_failed: bool,
}

pub struct Memo {
    stored: Stored,
    /// Those who vouch for the run that left the promises.
    witnesses: BTreeSet<MemberId>,
    is_saved: bool,
}

impl Memo {
    pub fn inherit(store: &mut LogStore, nonce: u64) -> Self {
        let last = match store.disk().load_memo().split_first() {
            Some((&VERSION, bytes)) => postcard::from_bytes(bytes).ok(),
            Some((1, bytes)) => earlier::read_v1(bytes, nonce),
            _ => None,
        };
        let (run, peers) = (Run::first(nonce), BTreeMap::new());
        let first = Stored { run, promises: None, peers, has_failed: false };
        let mut stored = last.map_or(first, |last| Stored { run: last.run.next(), ..last });
        stored.promises.take_if(|promises| !promises.are_kept_by(store));
        Self { stored, witnesses: BTreeSet::new(), is_saved: false }
    }

    pub fn run(&self) -> Run {
        self.stored.run
    }

    pub fn hear_run(&mut self, member: MemberId, run: Run) {
        let (before, peers) = (self.noted_run_of(member), &mut self.stored.peers);
        if before.is_none() && peers.len() >= MAX_PEERS {
            peers.pop_first();
        }
        let noted = run.noted_after(before);
        self.is_saved &= peers.insert(member, noted) == Some(noted);
    }

    pub fn forget(&mut self, member: MemberId, noted: Run) {
        if self.noted_run_of(member) == Some(noted) {
            self.stored.peers.remove(&member);
            self.is_saved = false;
        }
    }

    pub fn noted_run_of(&self, member: MemberId) -> Option<Run> {
        self.stored.peers.get(&member).copied()
    }

    pub fn noted_runs(&self) -> &BTreeMap<MemberId, Run> {
        &self.stored.peers
    }

    pub fn hear_witness(&mut self, member: MemberId, noted: Run) {
        if self.stored.promises.is_some_and(|promises| noted.vouches_for(promises.run)) {
            self.witnesses.insert(member);
        }
    }

    pub fn has_failed(&self) -> bool {
        self.stored.has_failed
    }

    pub fn set_failed(&mut self, has_failed: bool) {
        self.is_saved &= std::mem::replace(&mut self.stored.has_failed, has_failed) == has_failed;
    }

    /// The last run's floor, if this one may resume.
    pub fn inherited_floor(&self, me: MemberId, members: &Membership) -> Option<Position> {
        let is_witnessed = members.has_majority(|id| id == me || self.witnesses.contains(&id));
        let promises = self.stored.promises.filter(|_| is_witnessed && !self.has_failed());
        promises.map(|promises| promises.floor)
    }

    /// Must come before any message that rests on what has been heard or written.
    pub fn save(&mut self, floor: Option<Position>, store: &mut LogStore) -> Result<(), Error> {
        if let Some(floor) = floor {
            let (run, term, log) = (self.run(), store.state().term, store.durable());
            let promises = Promises { run, term, log, floor };
            self.is_saved &= self.stored.promises.replace(promises) == Some(promises);
        }
        if !self.is_saved {
            store.disk().save_memo(&serialize(&(VERSION, &self.stored)))?;
            self.is_saved = true;
        }
        Ok(())
    }
}
