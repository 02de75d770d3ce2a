//! Reads logins, names and patterns from reassembled streams.
//!
//! [`Readers`] is compiled from what a rule set needs, and says which payload bytes matter.
//! A [`Conversation`] is the state of one flow.

mod base64;
mod conversation;
mod dns;
mod ftp;
mod http;
mod lines;
mod mail;
mod pairs;
mod patterns;
mod protocol;
mod readers;
mod replies;
mod ssh;
mod telnet;
mod thinning;
mod tls;
mod waiting;

pub use conversation::Conversation;
pub use patterns::Error;
pub use protocol::Finding;
pub use readers::Readers;
pub use thinning::FILLER;
