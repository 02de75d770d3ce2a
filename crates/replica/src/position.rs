//! Entries, and places in the log.

use bytes::Bytes;
use seine_encryption::Envelope;
use serde::{Deserialize, Serialize};

/// Names an entry. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    /// The data is the group's next membership rather than the user's.
    pub is_membership: bool,
    /// Empty in the entry that opens a term. It travels and is stored apart from the rest.
    #[serde(skip)]
    pub data: Bytes,
    /// The end of the data is already encrypted, so it can pass sockets and disks as it is. Without
    /// this it is only slower.
    #[serde(skip)]
    pub envelope: Option<Envelope>,
}

impl Entry {
    /// What the entry counts for against a limit, so that empty ones are not free.
    pub fn weight_bytes(&self) -> usize {
        self.data.len() + size_of::<Self>()
    }
}
