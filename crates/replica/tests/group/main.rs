//! Whole groups, on a fake network, disks and clock.

mod backlogs;
mod bad_sectors;
mod harness;
mod memos;
mod scenarios;
mod simulation;
