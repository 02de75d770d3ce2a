//! Puts a cluster through faults from outside, and holds the record against each promise.
//!
//! Nothing here shares code with the cluster. It sees only what any user sees: commands, their
//! output, and `nodes.json`.

mod alerts;
mod check;
mod delay;
mod error;
mod outside;
pub mod record;
mod run;
pub mod taps;

pub use alerts::{Comparison, Seen, compare, unix_now};
pub use check::{Limits, Promise, Report, check};
pub use delay::{Delays, delay_s};
pub use error::Error;
pub use outside::{
    Cluster, Ended, Node, Process, Signal, another_build, process_cpu, wait_for, within,
};
pub use record::Record;
pub use run::{FAULTS, Kind, Plan, drill};
