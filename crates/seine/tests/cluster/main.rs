//! The cluster as a user meets it: real processes, driven through the binary.

#[path = "../fixture/mod.rs"]
mod fixture;
#[path = "../offline/mod.rs"]
mod offline;

mod access;
mod exact;
mod faults;
mod ingest;
mod live;
mod operate;
