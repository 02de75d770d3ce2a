//! Keeps the flow history as Parquet files in a folder or a bucket, and searches it. The README has
//! the layout, and why each record is stored once.

mod clock;
mod error;
mod file;
mod identity;
mod log;
mod names;
mod note;
mod objects;
mod repeats;
mod search;
mod service;
mod synthetic;
mod upkeep;
mod writer;

pub use clock::Clock;
pub use error::Error;
pub use objects::Place;
pub use search::Searcher;
pub use service::Service;
pub use synthetic::Synthetic;
pub use upkeep::{Holdings, Retention};
pub use writer::Archive;

#[cfg(test)]
mod tests;
