//! Whole groups, on a fake network, disks and clock.

mod backlogs;
mod harness;
mod scenarios;
mod simulation;
