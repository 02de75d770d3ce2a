//! One replica of a Raft group, with its log on disk.
//!
//! A [`Replica`] has no sockets, threads or clocks. Its owner hands it messages and the time, calls
//! [`Replica::drive`], and takes what is committed. It never trusts the disk that it starts from:
//! The crate's README gives the rule by which it returns to its group.

mod config;
mod consensus;
mod disk;
mod election;
mod encoding;
mod error;
mod leader;
mod log;
mod membership;
mod position;
mod rejoin;
mod replica;
mod rounds;
mod status;
mod transfer;
mod wire;

pub use config::{Config, MemberId};
pub use disk::{Disk, FileDisk, MemoryDisk, Part, Reserve};
pub use error::Error;
pub use log::{Excerpt, peruse};
pub use membership::Membership;
pub use position::Position;
pub use rejoin::{Blank, GroupState};
pub use replica::{Committed, MAX_ENTRY_BYTES, Replica};
pub use status::Status;
