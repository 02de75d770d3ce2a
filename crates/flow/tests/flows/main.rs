//! Holds flows to the rules in `docs/flows.md` and this crate's README.

mod attempts;
mod contacts;
mod disputes;
mod faults;
mod harness;
mod memory;
mod model;
mod order;
mod random;
mod readers;
mod saved;
mod sip;
mod streams;
mod thinned_fragments;
mod thinning;
