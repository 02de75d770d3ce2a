//! What a cluster shows the outside: the console, metrics, and the alert API.

mod advice;
mod alerts;
mod cluster;
mod error;
mod health;
mod http;
mod metrics;
mod site;
mod triage;

pub use alerts::{Results, SearchError, When, read_severity, time_range};
pub use error::Error;
pub use http::{DEFAULT_ADDRESS, KeyFiles, Server};
pub use site::Site;
pub use triage::{
    BlockFormat, DEFAULT_BLOCK_FOR, NewSilence, ShownIncident, ShownSilence, read_duration,
};
