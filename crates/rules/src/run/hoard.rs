//! Which rule's tables take the most memory.

use serde::{Deserialize, Serialize};

/// A rule, by its place among [`Program::rule_names`](crate::Program::rule_names), and the least
/// that its tables take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hoard {
    pub rule: u32,
    pub bytes: u64,
}

/// Keeps one rule, so it is exact only if that one is the largest in every part.
impl std::iter::Sum for Hoard {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| match a.rule == b.rule {
            true => Self { bytes: a.bytes.saturating_add(b.bytes), ..a },
            false => std::cmp::max_by_key(a, b, |it| it.bytes),
        })
    }
}
