//! What a cluster shows the outside: the console, metrics, and the alert API.

mod advice;
mod alerts;
mod cluster;
mod error;
mod health;
mod history;
mod http;
mod metrics;
mod site;
mod timers;
mod triage;

pub use alerts::{Period, Results, SearchError, When, read_severity};
pub use error::Error;
pub use history::{
    Asked, Evidence, Findings, read_community_id, read_name, shown_ends, shown_exactly,
};
pub use http::{DEFAULT_ADDRESS, DEFAULT_WORKER_ADDRESS, KeyFiles, Server};
pub use site::Site;
pub use triage::{
    BlockFormat, DEFAULT_BLOCK_FOR, NewSilence, ShownIncident, ShownSilence, as_actor, decide,
    handling, read_duration,
};
