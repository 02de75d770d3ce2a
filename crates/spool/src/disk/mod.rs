//! A real disk. The simulator has its own.

pub mod folder;
mod syncer;
pub mod thread;
