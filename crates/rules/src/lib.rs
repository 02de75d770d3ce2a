//! The rule language: compiler, scope analysis and evaluator.

mod explain;
mod pending;

pub use explain::{Explanation, Line, Placement, RuleInfo, Scope, Setting, Tier};
pub use pending::*;
