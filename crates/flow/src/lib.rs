//! Tracks flows and turns packets into events.
//!
//! [`Flows`] gives the same events whether it holds all traffic or one shard's address pairs, and
//! wherever calls to `advance`, `save` and `load` fall. Each flow carries the exact time at which
//! it is forgotten, and lookups honour that time; the sweep that frees memory changes no answer.
//!
//! Packets come in bursts. `plan` finds a burst's flows and applies the packets that only keep them
//! alive. `turns` takes the rest in order, by the rules in `life` and `contact`, and `tcp` reads their streams.

mod acquaintance;
mod config;
mod contact;
mod counts;
mod earlier;
mod family;
mod flow;
mod flows;
mod fragments;
mod group;
mod history;
mod key;
mod life;
mod memories;
mod output;
mod plan;
mod ranking;
mod saved;
mod seen_twice;
mod sightings;
mod steps;
mod table;
mod tcp;
mod timers;
mod turns;
mod wrapped;

pub use config::{Config, Subscribers};
pub use counts::{Counts, Handshakes};
pub use flow::age_of_flow;
pub use flows::Flows;
pub use ranking::Ranking;
pub use saved::LoadError;
pub use seine_protocols::{Error, Service};
