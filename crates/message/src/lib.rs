//! Everything that nodes send to each other or write to a log. The parts of the pipeline share
//! these types, and know nothing else of each other.

pub mod alert_log;
pub mod archive;
pub mod backup;
pub mod band;
mod blind_spots;
pub mod checkpoint;
pub mod compressed;
pub mod control;
pub mod demand;
pub mod file_mark;
pub mod history;
pub mod incidents;
pub mod journal;
pub mod layout;
pub mod ledger;
pub mod lists;
pub mod map;
pub mod memory;
mod number;
pub mod once;
#[cfg(feature = "planted-bugs")]
pub mod planted;
pub mod problem;
pub mod provisional;
mod refused;
pub mod scout;
pub mod search;
pub mod size;
pub mod status;
pub mod store;
pub mod streams;
pub mod survey;
pub mod tap;
pub mod timers;
pub mod timing;
pub mod tuning;
pub mod watch;
pub mod wire;
