//! A run stops asking once it is settled. A member that was away then, or joins later, must still
//! note it, or could not be its next run's witness.

use std::{collections::BTreeSet, time::Duration};

use crate::MemberId;

#[derive(Default)]
pub struct Introductions {
    /// The members whose present runs have noted this one.
    pub acquainted: BTreeSet<MemberId>,
    pub owed_replies: BTreeSet<MemberId>,
    due: Duration,
}

impl Introductions {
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
