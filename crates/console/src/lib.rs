//! What a cluster shows the outside: the console, metrics, and alerts for other systems.

mod alerts;
mod cluster;
mod error;
mod health;
mod http;
mod metrics;
mod site;

pub use alerts::{Filter, eve_line, parse_time};
pub use error::Error;
pub use http::{DEFAULT_ADDRESS, KeyFiles, Server};
pub use site::Site;
