//! What can go wrong in a replica.

use std::io;

/// After any error but `NoEntry`, drop the replica and open it again later.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    #[error("{0} is damaged; opening the replica again repairs it from the others")]
    Corrupt(String),
    #[error("a part of {0} cannot be read, and it is kept until the others show a whole copy")]
    Unreadable(String),
    #[error("committed data is damaged on disk, and the group has no other replica to repair it")]
    Lost,
    #[error("{file} has format version {version}, which this program cannot read")]
    Version { file: String, version: u8 },
    #[error("{file} cannot be read: {error}")]
    Key { file: String, error: seine_encryption::Error },
    #[error("the leader contradicts committed entry {0}: too many of the group's disks were lost")]
    Diverged(u64),
    #[error("entry {0} is not committed, or is compacted")]
    NoEntry(u64),
    #[error("bad replica settings: {0}")]
    Config(&'static str),
}
