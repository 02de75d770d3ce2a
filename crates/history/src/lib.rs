//! The records of flows, and what an archive of them covers.
//!
//! A shard's records for a span of packet time are a pure function of its packets. So an archive that
//! remembers how far each shard has come can take any [`Delivery`] any number of times, from anybody.

mod backlog;
mod community_id;
mod coverage;
mod eve;
mod packed;
mod record;
mod storage;

pub use backlog::Backlog;
pub use community_id::community_id;
pub use coverage::{Cause, Coverage, Delivery, Gap, Milestone};
pub use eve::{eve_timestamp, protocol_name};
pub use packed::{Mark, Packed, Packer};
pub use record::{Count, Ending, LONGEST_WAIT, NameKind, Outcome, Record};
pub use storage::{Origin, Timeline};
