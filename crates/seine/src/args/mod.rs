//! Arguments that several commands share.

mod inputs;
mod rules;

pub use inputs::{Input, InputArgs};
pub use rules::{RuleArgs, compile};
