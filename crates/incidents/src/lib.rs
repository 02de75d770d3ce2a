//! Incidents: one for each actor, made of its alerts and its tallies of attempts.
//!
//! [`Incidents`] is a function of what it is given, and asks no clock. So each keeper gets the same
//! from the alert log, and the reference gets the same from its rules. All that it serialises is stored.

mod actor;
mod block_list;
mod decision;
pub mod earlier;
mod listing;
mod ours;
mod pieces;
mod record;
mod records;
mod saved_keys;
mod shelves;
mod tally;
mod timeline;
mod view;

pub use actor::{Actor, Attempts, Id, Side};
pub use block_list::{BlockListing, Blocked};
pub use decision::{Decision, Note, Refusal, Scope, Silence};
pub use listing::{Clocks, Incident, Lister, Listing, Selection};
pub use pieces::Piece;
pub use record::first_seen;
pub use timeline::Plot;
pub use view::Incidents;
