//! Whole groups, on a fake network, disks and clock.

mod harness;
mod scenarios;
mod simulation;
mod standbys;
