//! The lines of a file that make up some of its rules.

use crate::RuleInfo;

/// The indexes of the lines of the chosen rules, with their comments and whatever the file declares
/// before them, so that they can be edited and used. `rules` are those of the file, in its order.
pub fn excerpt<'a>(
    lines: &[&str],
    rules: impl IntoIterator<Item = &'a RuleInfo>,
    is_chosen: impl Fn(&RuleInfo) -> bool,
) -> Vec<usize> {
    let (mut chosen, mut declared, mut end) = (Vec::new(), Vec::new(), 0);
    for rule in rules {
        let start = rule.first_line as usize - 1;
        let comment = (end..start)
            .rfind(|&at| !lines[at].starts_with('#'))
            .map_or(end.min(start), |at| at + 1);
        declared.extend(end..comment);
        end = start + rule.source.lines().count();
        if is_chosen(rule) {
            declared.dedup_by(|a, b| lines[*a].is_empty() && lines[*b].is_empty());
            chosen.extend(declared.drain(..).chain(comment..end));
        }
    }
    // Two rules may share a line.
    chosen.dedup();
    chosen
}
