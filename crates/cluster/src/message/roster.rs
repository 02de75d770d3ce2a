//! The ingresses of a live source that may hold its frames.
//!
//! Control commits this list, so every leader goes by the same one. While another ingress is on it,
//! none ends the source, and none goes on past a gap that the other may fill.

use std::collections::BTreeMap;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::message::tap::CaptureId;

pub(crate) type Members = BTreeMap<CaptureId, Attendance>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub members: Members,
    /// Control's index when one last left.
    pub shrank_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Attendance {
    Heard,
    /// Its connection closed at once, as at the end of a process.
    HungUp,
    /// It is cut off, paused or dead, since its source stood at this time.
    Silent {
        since: Time,
    },
}

impl Roster {
    /// Only one that is heard can join, so no change undoes a seal that has overtaken it.
    pub fn change(&mut self, mut members: Members, index: u64) {
        members.retain(|id, it| *it == Attendance::Heard || self.members.contains_key(id));
        if self.members.keys().any(|id| !members.contains_key(id)) {
            self.shrank_at = index;
        }
        self.members = members;
    }

    pub fn has(&self, capture: CaptureId) -> bool {
        self.members.contains_key(&capture)
    }
}
