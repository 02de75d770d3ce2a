//! The cluster's logic, with no sockets, disks or clocks of its own.
//!
//! Every part is an [`Actor`]: it is handed its input and its time, and writes to an [`Outbox`].
//! `seine-node` runs actors on threads and sockets, and the simulator runs the same ones on a
//! fake network.

mod actor;
mod alert_log;
mod calls;
mod client;
mod control;
mod group;
mod ingress;
mod journal;
mod keeper;
mod machine;
#[cfg(test)]
mod malformed;
mod map;
mod memory;
#[cfg(feature = "planted-bugs")]
mod planted;
mod rumours;
mod store;
mod survey;
mod tuning;
mod vault;
mod vitals;
mod watch;
mod wire;
mod worker;

pub use actor::{Actor, Address, Input, Now, Outbox, Peer};
pub use alert_log::{PAGE_ALERTS, SavedAlert};
pub use client::{AlertReader, Operator};
pub use control::{Claim, Reply, Request, Session, status};
pub use ingress::{Cut, Ingress, IngressError, IngressOptions, Opener, Pace, Phase, Reading, Tap};
pub use keeper::{DiskOpener, Keeper, Premises};
pub use map::{Charter, GroupId, KeeperInfo, Map, PoolSize, Shape, View};
pub use memory::MemoryLimit;
#[cfg(feature = "planted-bugs")]
pub use planted::Bug;
pub use survey::{Survey, SurveyedKeeper};
pub use tuning::Tuning;
pub use vitals::{Vitals, WorkerVitals};
pub use wire::{Message, Port, WireError};
pub use worker::{Clocks, WorkerNode, WorkerOptions};
