//! What a keeper or a replica says about itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::map::{GroupId, KeeperId, KeeperInfo, Map};

/// An operator's order to an empty keeper.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Founding {
    /// Whether the cluster starts with the backup that its charter names, if that names one.
    pub awaits_backup: bool,
}

/// The answer to an inspection.
#[derive(Serialize, Deserialize)]
pub enum Inspection {
    Keeper {
        id: KeeperId,
        /// New at each start of its process.
        run: u64,
        map: Box<Map>,
        hears_control: bool,
        /// Its replicas would stop at their next write.
        is_disk_full: bool,
        /// Without their word it takes no later map, or founds no cluster.
        awaited: Vec<KeeperInfo>,
        /// Of the keepers that share a group with it.
        unheard: Vec<KeeperId>,
        /// Within this time it has heard all the rest.
        #[serde(deserialize_with = "crate::number::capped")]
        longest_silence: Duration,
    },
    Replica(KeeperId, GroupId, Box<seine_replica::Status>),
}
