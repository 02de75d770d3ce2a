//! The shared store. Shards report to keyed [`Partition`]s, and those to [`Central`]. Each
//! applies its updates in the order of one big box, once all its inputs have passed their time.
//!
//! What is replicated is only the `Catalog`, which says where the reports are in the log. The rule
//! state is divided into cells that share no key. A *runner* computes a band of them from the committed
//! entries: on a worker node, among its [`Runners`], or else at *home*, beside the leader.
//!
//! 1. No replica's thread applies, saves or loads a cell.
//! 2. Runners read only committed entries, so they go on under a new leader with no replay.
//! 3. A runner keeps its output until the next stage has it.
//! 4. The leader takes each band's output once, by place and with no gap. So two runners of one band
//!    need no fence, and in a move the old one works until the new one is level.
//! 5. The leader logs an image of one cell after another, once it has loaded on trial and all earlier
//!    output is safe. A new runner loads those, and replays the reports since.
//!
//! A [reshape](seine_message::layout) deals the cells to new partitions. These run beside the old
//! ones from the time at which their copies were made, and drop their output up to the switch.

// What every replica keeps.
mod catalog;
mod earlier;
mod supply;

// The rule state, and where it runs.
mod cell;
mod cells;
mod home;
mod keyed;
mod pending;
mod runner;
mod runners;
mod scout;

// What leaders do.
mod attempts;
mod bands;
mod central;
mod handover;
mod partition;
mod relay;
mod upload;

mod timers;

#[cfg(test)]
mod tests;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use {
    seine_actor as actor, seine_group as group, seine_message as message, seine_stored as stored,
};

pub use self::central::Central;
pub use self::partition::Partition;
pub use self::runners::{Runners, RunnersOptions};
