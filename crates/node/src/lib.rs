//! Runs the cluster's logic on threads, sockets and disks.

pub mod access;
mod archiver;
pub mod client;
mod copy_mark;
mod desk;
pub mod driver;
mod error;
pub mod files;
mod founding;
mod guarded;
mod historian;
pub mod inbox;
mod job_threads;
mod keeper;
mod layouts;
pub mod memory;
mod memos;
pub mod program;
pub mod silence;
mod start_mark;
mod stopwatch;
pub mod switch;
pub mod thread_pool;
pub mod vitals;
mod worker;

pub use access::{Access, found, make_private};
pub use archiver::run_archiver;
pub use client::{Alerts, Client, Patience, ProvisionalAlerts, problems};
pub use desk::Desk;
pub use driver::{Driver, random};
pub use error::{At, Error};
pub use historian::Historian;
pub use keeper::{check_keeper, mark_restored, run_keeper, saved_holder};
pub use layouts::check_layouts;
pub use silence::describe_keepers;
pub use worker::run_worker;
