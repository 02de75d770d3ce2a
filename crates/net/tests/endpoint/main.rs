//! Endpoints on loopback. One program, so that the tests that wait overlap with the others.

mod builds;
#[path = "../common/mod.rs"]
mod common;
mod credentials;
mod frames;
mod strangers;
mod tasks;
