//! A run stops asking once it is settled. A member that was away then, or joins later, must still
//! note it, or could not be its next run's witness.
//!
//! One that joins while a peer is down takes the others' word for that peer's line. They must know it
//! as a voter by then, so that any line which settles later has to reckon with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Memo, Run};
use crate::{MemberId, Membership};

/// What a member has noted of the voters, in the membership with that index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    membership: u64,
    runs: BTreeMap<MemberId, Run>,
}

impl Notes {
    pub fn of(memo: &Memo, members: &Membership) -> Self {
        let runs = members.voters.iter().filter_map(|&id| Some((id, memo.noted_run_of(id)?)));
        Self { membership: members.index, runs: runs.collect() }
    }
}

#[derive(Default)]
pub struct Introductions {
    /// The members whose present runs have noted this one.
    pub acquainted: BTreeSet<MemberId>,
    pub owed_replies: BTreeSet<MemberId>,
    pub replies: BTreeMap<MemberId, Notes>,
    /// It settled before it could vote. A voter that has lost its memo may have forgotten a line.
    pub is_newcomer: bool,
    due: Duration,
}

impl Introductions {
    /// Notes the voters that a newcomer has never heard, and asks again while it lacks one.
    pub fn inherit(&mut self, me: MemberId, members: &Membership, memo: &mut Memo) {
        if !self.is_newcomer || !members.voters.contains(&me) {
            return self.replies.clear();
        }
        self.replies.retain(|id, it| members.voters.contains(id) && it.membership == members.index);
        for &peer in members.voters.iter().filter(|&&id| id != me) {
            if memo.noted_run_of(peer).is_none() {
                let noted = self.replies.values().filter_map(|it| it.runs.get(&peer).copied());
                match Run::earliest_vouched(&Vec::from_iter(noted), members.voters.len()) {
                    Some(run) => memo.hear_run(peer, run),
                    None => self.acquainted.clear(),
                }
            }
        }
    }

    /// Those to tell now.
    pub fn strangers(
        &mut self,
        members: impl Iterator<Item = MemberId>,
        now: Duration,
        again_after: Duration,
    ) -> Vec<MemberId> {
        if now < self.due {
            return Vec::new();
        }
        let (known, strangers): (Vec<_>, _) = members.partition(|id| self.acquainted.contains(id));
        (self.acquainted, self.due) = (known.into_iter().collect(), now + again_after);
        strangers
    }
}
