//! Arguments that several commands share.

mod cluster;
mod history;
mod http;
mod inputs;
mod lists;
mod rules;

pub use cluster::{ANSWER_WITHIN, ClusterArgs, ShapeArgs, memory, patience, settings};
pub use history::{HistoryArgs, conclude};
pub use http::HttpArgs;
pub use inputs::{Input, InputArgs, RingArgs, keep_former_names, source_from};
pub use lists::ListFile;
pub use rules::{RuleArgs, check_new, compile, compile_without_lists, program};
