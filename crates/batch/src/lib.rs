//! The journal's encoding of packets. Ingress sorts a source's frames into one slice for each
//! shard and keeps only what can change an event; a worker reads its slices back.
//!
//! Every byte here is written to three disks and crosses the network four times, so the format
//! (see `format.rs`) spends processor time to save bytes.

mod body;
mod crew;
mod cursor;
mod desk;
mod draft;
mod encoder;
mod format;
mod gauges;
mod last_release;
mod packing;
mod rooms;
mod series;
mod sharder;
mod slices;
mod spill;
mod summing;
mod tuple;
mod unpacked;
mod unsharded;
mod walk;
mod writer;
mod written;

pub use crew::{Run, Task};
pub use cursor::{Cursor, Record};
pub use encoder::{Batch, Encoder};
pub use format::{SliceError, Sum, checksum};
pub use gauges::with_plain_gauges;
pub use last_release::for_last_release;
pub use sharder::Sharder;
pub use unpacked::Unpacked;
pub use unsharded::Unsharded;
