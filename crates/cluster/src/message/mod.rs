//! Everything that nodes send to each other or write to a log. The parts of the pipeline share
//! these types, and know nothing else of each other.

pub(crate) mod alert_log;
pub(crate) mod backup;
mod blind_spots;
pub(crate) mod checkpoint;
pub mod control;
pub mod file_mark;
pub(crate) mod history;
pub(crate) mod incidents;
pub mod journal;
pub(crate) mod layout;
pub mod ledger;
pub(crate) mod lists;
pub mod map;
pub(crate) mod memory;
mod number;
pub(crate) mod once;
pub(crate) mod problem;
pub(crate) mod provisional;
pub mod scout;
pub(crate) mod search;
pub(crate) mod size;
pub mod status;
pub(crate) mod store;
pub mod stored;
pub mod streams;
pub(crate) mod survey;
pub mod tap;
pub mod tuning;
pub mod watch;
pub mod wire;
