//! A member that reaches all the voters can ask them for one that does not.
//!
//! The others then never hear the asker's run, and go on vouching for whichever [line](super::lineage)
//! they have noted. So their answers count only as far as that is no other line.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Run;
use crate::{MemberId, Membership, Position};

/// What all the voters have told one member since it saw the asker start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hearsay {
    pub best_log: Position,
    /// What each has noted of the asker.
    pub noted: BTreeMap<MemberId, Run>,
}

impl Hearsay {
    /// Whether a memo on another machine will lack witnesses, as if a majority had heard `run`.
    pub fn outdoes_other_lines(&self, asker: MemberId, run: Run, members: &Membership) -> bool {
        let has_rival = |id| self.noted.get(&id).is_some_and(|noted| !noted.is_in_line_with(run));
        members.has_majority(|id| id != asker && !has_rival(id))
    }
}
