//! What to do about each kind of problem. It is written once, in the manual's table.

use std::collections::BTreeMap;

use seine_cluster::status::ProblemKind;

const MANUAL: &str = include_str!("../../../docs/monitoring.md");

pub(crate) fn by_kind() -> BTreeMap<&'static str, String> {
    let advice = |kind: &ProblemKind| {
        let start = format!("| `{}` |", kind.name());
        let cells = MANUAL.lines().find_map(|line| line.strip_prefix(&start))?;
        Some((kind.name(), cells.split(" | ").nth(1)?.into()))
    };
    ProblemKind::ALL.iter().filter_map(advice).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_problem_has_advice() {
        let advice = by_kind();
        assert_eq!(advice.len(), ProblemKind::ALL.len());
        assert!(advice["no_workers"].starts_with("Start worker nodes"));
    }
}
