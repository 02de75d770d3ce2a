//! What a replica says about itself.

use serde::{Deserialize, Serialize};

use crate::{GroupState, MemberId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub term: u64,
    pub leader: Option<MemberId>,
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    /// The members that answer, hold nearly all of the log and are not behind. Only the leader knows.
    pub caught_up: Vec<MemberId>,
    /// The members that have not answered for some seconds. Only the leader knows.
    pub out_of_reach: Vec<MemberId>,
    /// The followers that apply the log all along. Only the leader knows.
    pub standbys: Box<[MemberId]>,
    /// Has not yet got back all that it may have held before it started.
    pub rejoining: bool,
    /// Should be able to lead soon, and has too much to load or apply first.
    pub is_behind: bool,
    /// The voters whose silence keeps this replica from rejoining.
    pub waiting_for: Vec<MemberId>,
    /// The newest that it knows of, which may be beyond its own log.
    pub group_state: GroupState,
    pub commit_index: u64,
    pub last_index: u64,
    pub snapshot_index: u64,
    pub disk_bytes: u64,
}
