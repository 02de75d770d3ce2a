//! A member that reaches all the voters can ask them for one that does not.
//!
//! The others then never hear the asker's run, and go on vouching for whichever [line](super::lineage)
//! they have noted. So their answers count only as far as that is no other line, and they are asked to
//! forget any other. To tell them of the run instead would let a late message bring an old note back.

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
        members.has_majority(|id| id != asker && self.rivals(run).all(|(voter, _)| voter != id))
    }

    /// The voters that have noted another line, with their notes.
    pub fn rivals(&self, run: Run) -> impl Iterator<Item = (MemberId, Run)> {
        let notes = self.noted.iter().map(|(&voter, &noted)| (voter, noted));
        notes.filter(move |(_, noted)| !noted.is_in_line_with(run))
    }
}
