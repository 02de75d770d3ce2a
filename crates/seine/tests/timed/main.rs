//! Tests that the clock can fail. They are a program of their own, so that no other runs beside them.

#[path = "../fixture/mod.rs"]
mod fixture;
#[path = "../offline/mod.rs"]
mod offline;

mod bench;
mod faults;

use std::sync::{Mutex, MutexGuard, PoisonError};

fn alone() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}
