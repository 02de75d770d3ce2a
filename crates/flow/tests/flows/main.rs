//! Holds flows to the rules in `docs/flows.md` and this crate's README.

mod attempts;
mod contacts;
mod copies;
mod dialogues;
mod disputes;
mod early_data;
mod faults;
mod harness;
mod linux;
mod memory;
mod model;
mod numbers;
mod omissions;
mod order;
mod padding;
mod pairing;
mod proofs;
mod random;
mod readers;
mod sampling;
mod saved;
mod sip;
mod starts;
mod streams;
mod thinned_fragments;
mod thinning;
