//! What a run leaves to the next one in its machine's memory, where no old copy of the disk can
//! bring it back.
//!
//! A disk that has all that the memo says is intact, so the next run may go on as after a pause.
//! But the member may have run elsewhere meanwhile. Such a run was settled by most of the other
//! voters, so every majority has one that heard it. The next run therefore *resumes* only once a
//! majority, counting itself, have heard no run of it between the memo's and its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Error, MemberId, Membership, Position, encoding::serialize, log::LogStore, rounds::MAX_PEERS,
};

const VERSION: u8 = 1;

/// A bound on all that a settled run, and those before it, have promised.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Promises {
    run: u64,
    term: u64,
    log: Position,
    floor: Position,
}

impl Promises {
    fn are_kept_by(&self, store: &LogStore) -> bool {
        let log = store.metadata();
        self.term <= store.state().term && (self.log <= log.base() || log.holds(self.log))
    }
}

/// The nonces of the last two runs that were heard of another member.
#[derive(Serialize, Deserialize)]
struct Runs {
    former: Option<u64>,
    latest: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Memo {
    promises: Option<Promises>,
    peers: BTreeMap<MemberId, Runs>,
    /// Those who have heard this run follow the one that left the promises.
    #[serde(skip)]
    witnesses: BTreeSet<MemberId>,
    #[serde(skip)]
    is_saved: bool,
}

impl Memo {
    pub fn inherit(store: &mut LogStore) -> Self {
        let stored = store.disk().load_memo();
        let decoded = stored.strip_prefix(&[VERSION]).and_then(|it| postcard::from_bytes(it).ok());
        let mut memo: Self = decoded.unwrap_or_default();
        memo.promises.take_if(|promises| !promises.are_kept_by(store));
        memo
    }

    pub fn hear_run(&mut self, member: MemberId, latest: u64) {
        let former = self.peers.get(&member).map(|runs| runs.latest);
        if former != Some(latest) {
            if former.is_none() && self.peers.len() >= MAX_PEERS {
                self.peers.pop_first();
            }
            self.peers.insert(member, Runs { former, latest });
            self.is_saved = false;
        }
    }

    pub fn former_run_of(&self, member: MemberId) -> Option<u64> {
        self.peers.get(&member)?.former
    }

    pub fn hear_witness(&mut self, member: MemberId, former_run: u64) {
        if self.promises.is_some_and(|promises| promises.run == former_run) {
            self.witnesses.insert(member);
        }
    }

    /// The last run's floor, if this one may resume.
    pub fn inherited_floor(&self, me: MemberId, members: &Membership) -> Option<Position> {
        let is_witnessed = members.has_majority(|id| id == me || self.witnesses.contains(&id));
        self.promises.filter(|_| is_witnessed).map(|promises| promises.floor)
    }

    /// Must come before any message that rests on what has been heard or written.
    pub fn save(
        &mut self,
        run: u64,
        floor: Option<Position>,
        store: &mut LogStore,
    ) -> Result<(), Error> {
        if let Some(floor) = floor {
            let promises = Promises { run, term: store.state().term, log: store.durable(), floor };
            self.is_saved &= self.promises.replace(promises) == Some(promises);
        }
        if !self.is_saved {
            store.disk().save_memo(&serialize(&(VERSION, &*self)))?;
            self.is_saved = true;
        }
        Ok(())
    }
}
