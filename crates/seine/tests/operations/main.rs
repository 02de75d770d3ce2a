//! What an operator does to a cluster, through the binary.

#[path = "../fixture/mod.rs"]
mod fixture;
#[path = "../offline/mod.rs"]
mod offline;

mod config;
mod folders;
mod mistakes;
mod nodes;
mod releases;
mod rules;
mod saved;
mod upgrade;
