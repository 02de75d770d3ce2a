//! Mutually authenticated connections between nodes and clients.
//!
//! An [`Authority`] issues each party a [`Credential`] that names its [`Role`]. An [`Endpoint`]
//! moves opaque frames over TLS 1.3 between holders of the same authority's credentials who run the
//! same build. Frames on one connection arrive whole and in order, or not at all; the caller
//! retries what it needs.

mod authority;
mod buffers;
mod connection;
mod credential;
mod dialer;
mod endpoint;
mod error;
mod framing;
mod gate;
mod greeting;
mod health;
mod limits;
mod pool;
mod reactor;
mod record_ends;
mod session;
mod socket;
pub mod timers;
mod tls;

pub use authority::Authority;
pub use credential::Credential;
pub use endpoint::{Endpoint, Incoming, Task};
pub use error::Error;
pub use framing::Frame;
pub use greeting::{Greeting, OtherBuild};
pub use limits::{max_frame_bytes, max_queue_bytes};
pub use seine_model::{ConnectionId, Role};
pub use tls::{RESTORE_MARK, assume_cluster, credential_in_use};
