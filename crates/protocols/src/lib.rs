//! Reads logins, names and patterns from reassembled streams.

mod conversation;
mod finding;
mod ftp;
mod lines;
mod readers;
mod waiting;

pub use conversation::Conversation;
pub use finding::Finding;
pub use readers::{Error, FILLER, Readers};
