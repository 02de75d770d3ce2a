//! The cluster as a user meets it: real processes, driven through the binary.

#[path = "../fixture/mod.rs"]
mod fixture;
#[path = "../offline/mod.rs"]
mod offline;

mod access;
mod alerts_out;
mod asking;
mod backup;
mod elastic;
mod encryption;
mod exact;
mod file_model;
mod history;
mod http;
mod identity;
mod incidents;
mod ingest;
mod lists;
mod live;
mod networks;
mod operate;
mod overlap;
mod places;
mod problems;
mod provisional;
mod quorum;
mod receipts;
mod receivers;
mod reload;
mod reshape;
mod restore;
mod seen_twice;
mod verdicts;
