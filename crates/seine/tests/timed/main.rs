//! Tests that the clock can fail. They are a program of their own, so that no other runs beside them.

#[path = "../fixture/mod.rs"]
mod fixture;
#[path = "../offline/mod.rs"]
mod offline;

mod bench;
mod faults;
