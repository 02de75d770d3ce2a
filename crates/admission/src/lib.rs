//! Whether a source's frames are accepted, refused or made to wait. It does no I/O.

pub mod admission;
mod backlog;
pub mod flood;
pub mod ration;
pub mod shedding;

#[cfg(feature = "planted-bugs")]
use seine_cluster::planted;
use seine_cluster::{actor, message, timing};
use seine_intake::{intake, lanes, outgoing, refusals};
