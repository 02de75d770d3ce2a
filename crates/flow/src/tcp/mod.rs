//! Reads from a TCP connection the bytes that its receivers took, once and in their order.
//!
//! A tap also sees segments that their receiver ignores, and either end can send those at will. But
//! neither can forge what the other says. So **no segment ends or moves a stream on its sender's word
//! alone**: the receiver's numbers decide, and a timer stands in for them where no tap shows them.
//! What they leave open is an [`Anomaly`](anomaly::Anomaly).
//!
//! A flow starts and ends by flags, since that is how a scanner's tries are counted. Its
//! [`Connection`] goes by numbers, and may outlive it.
//!
//! | A segment passes | which decides |
//! |---|---|
//! | [`unopened`] | whether it is one of the few that need nothing more |
//! | [`link`] | whether its flow has or needs a connection |
//! | [`overtakers`] | whether it waits one skew for its handshake |
//! | [`handshake`], [`successor`], [`closing`] | which connection it belongs to, and whether that ends |
//! | [`padding`] | whether its zeros are data |
//! | [`routes`] | whether it may prove an address |
//! | [`strays`] | what becomes of it outside the window |
//! | [`admission`] | whether a stream takes it |
//! | [`overlaps`] | whether another copy disagrees |
//! | [`doubt`], [`order`] | whether it waits in the [`queue`] for the other direction |
//! | [`reassembly`] | whether it waits behind a hole |
//! | [`audience`] | what it means |
//!
//! Each segment comes [thinned](seine_protocols::Thinner), in the reference as on a worker.

mod admission;
mod anomaly;
mod audience;
mod closing;
mod connection;
mod doubt;
#[path = "../earlier/tcp.rs"]
pub mod earlier;
#[path = "../earlier/tcp_v6.rs"]
pub mod earlier_v6;
mod half;
mod handshake;
mod identity;
mod link;
mod order;
mod overlaps;
mod overtakers;
mod padding;
mod pool;
mod queue;
mod reassembly;
mod recent;
mod rest;
mod routes;
mod segment;
mod squeezed;
mod strays;
mod successor;
mod unopened;

pub use connection::{Connection, Wait};
pub use link::{await_start, is_telling};
pub use pool::{Connections, PREFETCH_DEPTH};
pub use unopened::Unopened;
