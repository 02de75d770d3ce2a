//! The readers' states as earlier releases saved them. The file for a protocol is declared in that
//! protocol's module, whose private fields it fills.

pub mod v1;
pub mod v2;
