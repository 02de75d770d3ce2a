//! Everything that nodes send to each other or write to a log. The parts of the pipeline share
//! these types, and know nothing else of each other.

pub(crate) mod alert_log;
pub(crate) mod backup;
mod blind_spots;
pub(crate) mod checkpoint;
pub(crate) mod control;
pub(crate) mod file_mark;
pub(crate) mod history;
pub(crate) mod incidents;
pub(crate) mod journal;
pub(crate) mod layout;
pub(crate) mod ledger;
pub(crate) mod lists;
pub(crate) mod map;
pub(crate) mod memory;
mod number;
pub(crate) mod problem;
pub(crate) mod provisional;
pub(crate) mod scout;
pub(crate) mod search;
pub(crate) mod size;
pub mod status;
pub(crate) mod store;
pub(crate) mod stored;
pub(crate) mod streams;
pub(crate) mod survey;
pub(crate) mod tap;
pub(crate) mod tuning;
pub(crate) mod watch;
pub(crate) mod wire;
