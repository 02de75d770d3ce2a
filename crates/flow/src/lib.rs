//! Tracks flows and turns packets into events.
//!
//! [`Flows`] gives the same events whether it holds all traffic or one shard's address pairs, and
//! wherever calls to `advance`, `save` and `load` fall. Each flow carries the exact time at which
//! it is forgotten, and lookups honour that time; the sweep that frees memory changes no answer.

mod config;
mod contact;
mod counts;
mod credit;
mod duplex;
mod family;
mod flow;
mod flows;
mod head;
mod held;
mod history;
mod huge_pages;
mod key;
mod output;
mod saved;
mod session;
mod session_v1;
mod session_v2;
mod sessions;
mod stream;
mod table;
mod timers;

pub use config::Config;
pub use contact::CONVERSATION_PACKETS;
pub use counts::Counts;
pub use flows::Flows;
pub use head::{Head, Rest};
pub use saved::LoadError;
pub use seine_protocols::Error;
