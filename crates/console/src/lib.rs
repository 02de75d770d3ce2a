//! What a cluster shows the outside: the console, metrics, and alerts for other systems.

mod alerts;
mod cluster;
mod error;
mod forward;
mod health;
mod http;
mod metrics;
mod site;

pub use alerts::{Filter, eve_line, parse_time};
pub use error::Error;
pub use forward::{EveFile, Written, forward};
pub use http::{DEFAULT_ADDRESS, KeyFiles, Server};
pub use site::Site;
