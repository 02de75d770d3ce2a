//! What a keeper or a replica says about itself.

use serde::{Deserialize, Serialize};

use crate::message::map::{GroupId, KeeperId, KeeperInfo, Map};

/// The answer to an inspection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Inspection {
    Keeper {
        id: KeeperId,
        map: Box<Map>,
        hears_control: bool,
        /// Without their word it takes no later map, or founds no cluster.
        awaited: Vec<KeeperInfo>,
    },
    Replica(KeeperId, GroupId, Box<seine_replica::Status>),
}
