use serde::{Deserialize, Serialize};

use crate::{Coverage, Delivery};

/// The cluster whose records these are. One archive may outlive several, and covers each apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: u64,
    pub shards: u16,
}

pub type StorageError = Box<dyn std::error::Error + Send + Sync>;

/// Where an archiver keeps records. Calls may block. Several archivers may use one archive at once, and
/// any of them may die or stand still in the middle of a call.
pub trait Storage: Send {
    /// Saves what [`Coverage::admit`] lets in of these, in their order, together with the new coverage:
    /// all or nothing, and only on top of the coverage that it has judged them by. Returns the coverage
    /// that is durable then. So with no deliveries it tells where to go on after a restart.
    ///
    /// After an error they may or may not be saved, and can be given again.
    fn commit(&mut self, origin: Origin, deliveries: &[Delivery])
    -> Result<Coverage, StorageError>;
}
